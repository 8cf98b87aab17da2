//! Holding the database against the marks in the bucket, so that an old backup destroys nothing.

use freshet_core::cluster::Fingerprint;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_meta::{Ledger, Wanted};
use freshet_storage::mark::{Manifests, Mark};
use futures::future::join_all;

use crate::base::Base;
use crate::brake::Fatal;

impl Base {
    /// Reads the ledger, and stops the node if it falls short of any of `marks`.
    pub async fn checked_ledger(&self, marks: &[Mark], wanted: &Wanted) -> Ledger {
        let ledger = self.catalog.ledger(wanted).await;
        let check = marks.iter().try_for_each(|mark| mark.check(self.identity.cluster, &ledger));
        self.brake.unless(check).await;
        let furthest = marks.iter().map(|mark| mark.position).max().unwrap_or_default();
        let map = self.follower.reach(furthest).await;
        self.brake.unless(marks.iter().try_for_each(|mark| mark.check_fingerprint(&map))).await;
        // A node that ran on through a restore can leave a snapshot of the log that was lost. In
        // it a sealed node may be live, and then nobody would ever recover that node's shards.
        let is_ghost = |node: NodeEpoch| {
            node.0 <= ledger.end.0 && ledger.epoch(node).is_none_or(|row| row.sealed)
        };
        if map.position >= ledger.end && map.live().any(|(node, _)| is_ghost(node)) {
            self.brake.pull(Fatal::behind("its snapshot is of another command log")).await
        }
        ledger
    }

    /// Makes sure that the marks cover every commit in the ledger. To be done before deleting on
    /// the strength of another node's commit, which that node may not have marked yet.
    pub async fn vouch(&self, marks: &[Mark], ledger: &Ledger) {
        let (cluster, position) = (self.identity.cluster, LogPosition(0));
        let wanted = ledger.epochs.iter().map(|row| Mark {
            cluster,
            node: row.node,
            commits: row.commits,
            position,
            fingerprint: Fingerprint::default(),
        });
        let missing = wanted.filter(|wanted| !marks.iter().any(|mark| mark.covers(wanted)));
        join_all(
            missing.map(|mark| async move { mark.save(&self.bucket, &Manifests::default()).await }),
        )
        .await;

        // Every handoff lists the marks, so the ones that these outdo cannot wait for a sweep.
        let outdone = marks.iter().filter(|mark| {
            let is_behind = ledger.epoch(mark.node).is_some_and(|row| mark.commits < row.commits);
            mark.position == position && is_behind
        });
        self.bucket.delete(&outdone.map(Mark::to_string).collect::<Vec<_>>()).await;
    }

    /// Stops the node unless the database is this bucket's, and has lost nothing.
    pub async fn check_marks(&self) {
        self.checked_ledger(&Mark::list(&self.bucket).await, &Wanted::Epochs).await;
    }
}
