//! Telling the database that this node is alive, and how it is doing.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::suspicion::beat_interval;
use freshet_core::cluster::{ClusterMap, Report};
use freshet_host::Lane;

use super::Watch;

/// A shard that has been free for this long has found no node that is fit.
const UNCLAIMED: Duration = Duration::from_millis(400);

/// A node is reported as behind for this long after it last was, since a backlog comes in waves.
const BEHIND_FOR: Duration = Duration::from_secs(2);

/// Beats further apart than this are a break in this node's contact with the database.
pub(super) fn longest_gap(map: &ClusterMap) -> Duration {
    beat_interval(map) * 4
}

impl Watch {
    /// The node asks for no shards during its `probation`, unless nobody else will have them.
    pub async fn keep_beating(self: Arc<Self>, probation: Duration) {
        let (base, links) = (&self.base, &self.relay.links);
        let (begun, mut settled, mut free_since) = (base.host.now(), false, None);
        let _loads = base.host.spawn(Lane::Live, self.clone().measure_loads());
        loop {
            let map = base.map();
            let paced = base.host.sleep(beat_interval(&map));
            if base.pulse.is_hung() {
                paced.await;
                continue;
            }
            let now = base.host.now();
            let has_free = !settled && map.free_shards().next().is_some();
            free_since = has_free.then(|| free_since.unwrap_or(now));
            let is_needed = free_since.is_some_and(|since| now - since >= UNCLAIMED);
            settled |= (is_needed || now - begun >= probation)
                && links.get(self.owner.epoch).is_some()
                && links.has_tried_neighbours(&map);
            let report = Report {
                settled,
                unreachable: links.unreachable(&map),
                doubted: links.doubted(),
                stalled: base.bucket.stalled(),
                log_lag: self.owner.stalled(),
                behind: self.last_behind.lock().is_some_and(|at| now - at < BEHIND_FOR),
                durable: self.owner.durable(),
                loads: self.loads.lock().clone(),
                ready_for: self.owner.arrivals.ready(),
                failing: base.bucket.failing_requests(),
            };
            if base.catalog.beat(self.owner.epoch, &report).await.is_ok() {
                let (now, mut contact) = (base.host.now(), self.contact.lock());
                let unbroken = contact.filter(|&(_, until)| now - until <= longest_gap(&map));
                *contact = Some((unbroken.map_or(now, |(since, _)| since), now));
            } else {
                // Beats may be arriving though no answer does. A node that cannot hear the
                // database adopts and releases nothing, so it must fall silent and be sealed.
                while base.catalog.survey().await.is_err() {
                    base.host.sleep(beat_interval(&map)).await;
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
                *self.last_behind.lock() = Some(self.base.host.now());
            }
            self.base.host.sleep(self.base.follower.peek(beat_interval)).await;
        }
    }
}
