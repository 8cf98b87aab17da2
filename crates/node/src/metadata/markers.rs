//! Holding the database against the marks in the bucket, so that an old backup destroys nothing.
//!
//! The check takes a LIST, which can last half a minute, so it must not be on the path of a failover.
//! A database can lose history only by becoming another incarnation, so it is enough to check when
//! the bucket is [claimed](crate::metadata::claims) for that. Starts and sweeps, which can wait, check too.

use std::sync::Arc;

use freshet_core::LogPosition;
use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use futures::future::join_all;

use crate::context::NodeContext;
use crate::fatal::{Fatal, Mismatch};
use crate::metadata::map_watcher::check_history;

impl NodeContext {
    /// The map, once it has come as far as the ledger. Stops the node if they are of different logs.
    pub async fn map_of(&self, ledger: &MetadataSnapshot) -> Arc<ClusterMap> {
        let map = self.map_watcher.reach(ledger.end).await;
        self.fatal.unwrap_or_stop(check_history(&map, ledger.end, ledger.fingerprint)).await;
        map
    }

    /// Stops the node unless the database passes `marks`, which were listed before `ledger` was read.
    pub async fn check_marks(&self, marks: &[ProgressMarker], ledger: &MetadataSnapshot) {
        let map = self.map_of(ledger).await;
        match marks.iter().find(|mark| !mark.is_passed_by(ledger, &map)) {
            Some(mark) if ledger.pairing.has_bucket() => {
                self.fatal.stop_node(Fatal::behind(mark)).await
            }
            Some(_) => self.fatal.stop_node(Mismatch::OtherCluster).await,
            None => {}
        }
    }

    /// Lists the marks, and stops the node unless the database passes them.
    pub async fn check_all_marks(&self) {
        let marks = ProgressMarker::list(&self.bucket).await;
        self.check_marks(&marks, &self.metadata.snapshot(&Wanted::Epochs).await).await;
    }

    /// Makes sure that the marks cover every commit in the ledger. To be done before deleting on
    /// the strength of another node's commit, which that node may not have marked yet.
    pub async fn vouch(&self, marks: &[ProgressMarker], ledger: &MetadataSnapshot) {
        let (generation, position) = (ledger.generation(), LogPosition(0));
        let wanted = ledger.epochs.iter().map(|row| ProgressMarker {
            generation,
            node: row.node,
            commits: row.commits,
            position,
            fingerprint: Fingerprint::default(),
        });
        let missing = wanted.filter(|wanted| !marks.iter().any(|mark| mark.covers(wanted)));
        join_all(
            missing
                .map(|mark| async move { mark.save(&self.bucket, &MarkerBody::default()).await }),
        )
        .await;

        // Every start lists the marks, so the ones that these outdo cannot wait for a sweep.
        let outdone = marks.iter().filter(|mark| {
            let is_behind = ledger.epoch(mark.node).is_some_and(|row| mark.commits < row.commits);
            mark.position == position && (is_behind || mark.generation < generation)
        });
        self.bucket.delete(&outdone.map(ProgressMarker::to_string).collect::<Vec<_>>()).await;
    }
}
