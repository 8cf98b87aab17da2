//! This node epoch's mark in the bucket, and its own check that the database has lost nothing.

use freshet_core::codec::Versioned;
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use parking_lot::Mutex;

use crate::fatal::Fatal;
use crate::owner::Owner;

#[derive(Default)]
pub(crate) struct Markers {
    latest: Mutex<Option<ProgressMarker>>,
}

impl Owner {
    /// Saves how far this node has seen the database get, and then drops its older mark. The mark
    /// is made under the claim of `decided_on`, the ledger on which the node means to act.
    pub async fn save_mark(&self, decided_on: &MetadataSnapshot) -> ProgressMarker {
        let (generation, map) = (decided_on.generation(), self.context.map());
        let (position, fingerprint) = (map.position, map.fingerprint());
        let mark = ProgressMarker {
            generation,
            node: self.epoch,
            commits: self.commits(),
            position,
            fingerprint,
        };
        if *self.marks.latest.lock() == Some(mark) {
            return mark;
        }
        let holdings = self.holdings();
        let tables = holdings
            .shards
            .iter()
            .flat_map(|h| h.manifest.tables().map(|t| (h.id(), t.to_bytes())));
        mark.save(&self.context.bucket, &MarkerBody(tables.collect())).await;

        let mut latest = self.marks.latest.lock();
        let outdone = match *latest {
            Some(other) if other == mark => None,
            Some(other) if other.covers(&mark) => Some(mark),
            _ => latest.replace(mark).filter(|other| mark.covers(other)),
        };
        if let Some(outdone) = outdone {
            let bucket = self.context.bucket.clone();
            self.context.host.detach(async move { bucket.delete(&[outdone.to_string()]).await });
        }
        mark
    }

    /// A trusted ledger in which this epoch is live and has all its commits.
    pub async fn own_ledger(&self, wanted: Wanted) -> MetadataSnapshot {
        let commits = self.commits();
        let ledger = self.context.claims.trusted_snapshot(&wanted).await.0;
        match ledger.epoch(self.epoch) {
            Some(row) if row.commits < commits => {
                self.context
                    .fatal
                    .stop_node(Fatal::behind("it has lost commits of this node"))
                    .await
            }
            Some(row) if !row.sealed => ledger,
            _ => self.end().await,
        }
    }
}
