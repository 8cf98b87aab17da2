//! Holding the database against the marks in the bucket, so that an old backup destroys nothing.
//!
//! The check takes a LIST, which can last half a minute, so it must not be on the path of a failover.
//! A database can lose history only by becoming another [`Incarnation`], so a node lists the marks
//! once for each incarnation that it meets. That listing sees every mark that anybody has acted on,
//! because a node that saves a mark [confirms](Base::confirm_marks) it before it acts.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_meta::{Incarnation, Ledger, Wanted};
use freshet_storage::mark::{Manifests, Mark};
use futures::future::join_all;

use crate::base::Base;
use crate::follower::check_history;

/// The incarnation of the database that last passed the marks. It is locked during a check.
#[derive(Default)]
pub(crate) struct CheckedIncarnation(tokio::sync::Mutex<Option<Incarnation>>);

impl Base {
    /// Reads the ledger from a database that has passed the marks, and returns it with a map that has
    /// come as far. Stops the node if the database has lost anything.
    pub async fn trusted_ledger(&self, wanted: &Wanted) -> (Ledger, Arc<ClusterMap>) {
        loop {
            let ledger = self.catalog.ledger(wanted).await;
            let mut checked = self.checked_incarnation.0.lock().await;
            if *checked != Some(ledger.incarnation) {
                // If the database has changed again meanwhile, the listing was too early for it.
                if self.check_marks().await != ledger.incarnation {
                    continue;
                }
                *checked = Some(ledger.incarnation);
            }
            drop(checked);
            let map = self.map_of(&ledger).await;
            return (ledger, map);
        }
    }

    /// To be called between saving marks and acting on them, with the ledger on which the action was
    /// decided. If the database is still that incarnation, the marks landed before any restore, and
    /// every check after a restore will see them. If not, it is held to them now.
    pub async fn confirm_marks(&self, decided_on: &Ledger) {
        let now = self.catalog.ledger(&Wanted::Objects(NodeEpoch::default(), Vec::new())).await;
        if now.incarnation != decided_on.incarnation {
            self.check_marks().await;
        }
        self.map_of(&now).await;
    }

    /// The map, once it has come as far as the ledger. Stops the node if they are of different logs.
    pub async fn map_of(&self, ledger: &Ledger) -> Arc<ClusterMap> {
        let map = self.follower.reach(ledger.end).await;
        self.brake.unless(check_history(&map, ledger.end, ledger.fingerprint)).await;
        map
    }

    /// Reads the ledger, and stops the node if it falls short of any of `marks`, or is of another
    /// log than the map.
    pub async fn checked_ledger(&self, marks: &[Mark], wanted: &Wanted) -> Ledger {
        let ledger = self.catalog.ledger(wanted).await;
        let check = marks.iter().try_for_each(|mark| mark.check(self.identity.cluster, &ledger));
        self.brake.unless(check).await;
        // No mark is further on than the ledger, or that check would have failed.
        let map = self.map_of(&ledger).await;
        self.brake.unless(marks.iter().try_for_each(|mark| mark.check_fingerprint(&map))).await;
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

        // Every start lists the marks, so the ones that these outdo cannot wait for a sweep.
        let outdone = marks.iter().filter(|mark| {
            let is_behind = ledger.epoch(mark.node).is_some_and(|row| mark.commits < row.commits);
            mark.position == position && is_behind
        });
        self.bucket.delete(&outdone.map(Mark::to_string).collect::<Vec<_>>()).await;
    }

    /// Stops the node unless the database is this bucket's, and has lost nothing.
    async fn check_marks(&self) -> Incarnation {
        self.checked_ledger(&Mark::list(&self.bucket).await, &Wanted::Epochs).await.incarnation
    }
}
