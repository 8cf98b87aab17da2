//! Telling the database that this node is alive, and how it is doing.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::suspicion::beat_interval;
use freshet_core::cluster::{ClusterMap, Report};

use super::Watch;

/// Beats further apart than this are a break in this node's contact with the database.
pub(super) fn longest_gap(map: &ClusterMap) -> Duration {
    beat_interval(map) * 4
}

impl Watch {
    /// The node asks for no shards during its `probation`.
    pub async fn keep_beating(self: Arc<Self>, probation: Duration) {
        let (base, links) = (&self.base, &self.relay.links);
        let (begun, mut settled) = (base.host.now(), false);
        loop {
            let map = base.map();
            let paced = base.host.sleep(beat_interval(&map));
            settled |= base.host.now() - begun >= probation
                && links.get(self.owner.epoch).is_some()
                && links.has_tried_neighbours(&map);
            let report = Report {
                settled,
                unreachable: links.unreachable(&map),
                doubted: links.doubted(),
                stalled: self.owner.stalled().max(base.bucket.stalled()),
                durable: self.owner.durable(),
                loads: self.owner.loads(),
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
}
