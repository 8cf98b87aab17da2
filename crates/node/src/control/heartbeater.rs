//! Telling the database that this node is alive, and how it is doing.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::failure_detector::heartbeat_interval;
use freshet_core::cluster::{ClusterMap, NodeReport};
use freshet_host::ThreadPool;

use super::Controller;

/// A shard that has been free for this long has found no node that is fit.
const UNCLAIMED: Duration = Duration::from_millis(400);

/// A node is reported as behind for this long after it last was, since a backlog comes in waves.
const BEHIND_FOR: Duration = Duration::from_secs(2);

/// Beats further apart than this are a break in this node's contact with the database.
pub(super) fn longest_gap(map: &ClusterMap) -> Duration {
    heartbeat_interval(map) * 4
}

impl Controller {
    /// The node asks for no shards during its `probation`, unless nobody else will have them.
    pub async fn keep_beating(self: Arc<Self>, probation: Duration) {
        let (context, links) = (&self.context, &self.relay.peers);
        let (begun, mut settled, mut free_since) = (context.host.now(), false, None);
        let _loads = context.host.spawn(ThreadPool::Requests, self.clone().measure_loads());
        loop {
            let map = context.map();
            let paced = context.host.sleep(heartbeat_interval(&map));
            if context.pause_detector.is_hung() {
                paced.await;
                continue;
            }
            let now = context.host.now();
            let has_free = !settled && map.free_shards().next().is_some();
            free_since = has_free.then(|| free_since.unwrap_or(now));
            let is_needed = free_since.is_some_and(|since| now - since >= UNCLAIMED);
            settled |= (is_needed || now - begun >= probation)
                && links.link(self.owner.epoch).is_some()
                && links.has_tried_neighbours(&map);
            let report = NodeReport {
                settled,
                unreachable: links.unreachable(&map),
                doubted: links.suspected(),
                stalled: context.bucket.stalled(),
                log_lag: self.owner.stalled(),
                behind: self.last_behind.lock().is_some_and(|at| now - at < BEHIND_FOR),
                durable: self.owner.durable(),
                loads: self.loads.lock().clone(),
                ready_for: self.owner.arrivals.ready(),
                failing: context.bucket.failing_requests(),
            };
            if context.metadata.write_heartbeat(self.owner.epoch, &report).await.is_ok() {
                let (now, mut contact) = (context.host.now(), self.contact.lock());
                let unbroken = contact.filter(|&(_, until)| now - until <= longest_gap(&map));
                *contact = Some((unbroken.map_or(now, |(since, _)| since), now));
            } else {
                // Beats may be arriving though no answer does. A node that cannot hear the
                // database adopts and releases nothing, so it must fall silent and be sealed.
                while context.metadata.read_heartbeats().await.is_err() {
                    context.host.sleep(heartbeat_interval(&map)).await;
                }
            }
            paced.await;
        }
    }

    /// Measures the shards' loads for the heartbeat, which must not wait for the locks that this takes.
    async fn measure_loads(self: Arc<Self>) {
        loop {
            let loads = self.owner.loads();
            *self.loads.lock() = loads;
            if self.owner.is_behind() {
                *self.last_behind.lock() = Some(self.context.host.now());
            }
            self.context.host.sleep(self.context.map_watcher.peek(heartbeat_interval)).await;
        }
    }
}
