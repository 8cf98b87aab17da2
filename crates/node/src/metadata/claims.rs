//! Claiming the bucket, so that no copy of the database or of the bucket passes for the original.
//!
//! A copy has the original's contents, so those prove nothing. Instead the database records the
//! bucket's name, and the bucket is granted to one [`Incarnation`](freshet_meta::Incarnation) of the
//! database at a time, by a [chain of claims](freshet_storage::claim). For a new incarnation a node
//!
//! 1. creates the next claim in the bucket,
//! 2. *then* checks that the database has come as far as the [marks](crate::metadata::markers) say,
//! 3. *then* records the claim in the database, by compare-and-swap.
//!
//! A node that relies on the old claim does the opposite: it saves a mark, and then looks for the
//! next claim before it acts. So one of the two sees the other, as in Dekker's algorithm.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::ClusterMap;
use freshet_core::{Generation, NodeEpoch};
use freshet_host::Event;
use freshet_meta::{BucketClaim, MetadataSnapshot, Pairing, Wanted};
use freshet_storage::claim::{self, LastClaim};
use freshet_storage::keys;
use futures::future::join;
use parking_lot::Mutex;

use crate::context::NodeContext;
use crate::fatal::Mismatch;

/// How many of the oldest nodes look for rival claims, and how often. They do so even when idle.
const WATCHERS: usize = 3;
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How long a node that has not joined yet leaves the watchers to outbid its claim. This decides
/// only who wins: the running cluster, and not a copy of its database.
const TIME_TO_OBJECT: Duration = Duration::from_secs(3);

/// Selects none of the ledger's rows.
const NO_ROWS: &Wanted = &Wanted::Objects(NodeEpoch(0), Vec::new());

/// This node's knowledge of its database's claim.
#[derive(Default)]
pub(crate) struct Claims {
    /// The latest that the database has shown for the incarnation that it then was.
    pairing: Mutex<Pairing>,
    /// Held while the bucket is being claimed, so that a node's tasks share one listing of the marks.
    claiming: tokio::sync::Mutex<()>,
}

impl Claims {
    pub fn pairing(&self) -> Pairing {
        self.pairing.lock().clone()
    }

    fn learn(&self, pairing: &Pairing) {
        let mut known = self.pairing.lock();
        if pairing.claim.generation > known.claim.generation {
            *known = pairing.clone();
        }
    }
}

/// Who wants the bucket.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Claimant {
    /// A node that has joined. It outbids any rival at once.
    Running,
    /// A node that has not. It gives way to running nodes.
    Starting,
    /// `freshet adopt-copy`. It gives way too, and changes the bucket's name and the peers' secret.
    AdoptCopy,
}

impl NodeContext {
    /// Reads the ledger from a database that holds the bucket, and returns it with a map that has
    /// come as far. Stops the node if the database has lost anything.
    pub async fn trusted_snapshot(&self, wanted: &Wanted) -> (MetadataSnapshot, Arc<ClusterMap>) {
        loop {
            let ledger = self.metadata.snapshot(wanted).await;
            let map = self.map_of(&ledger).await;
            if ledger.has_claim() {
                self.claims.learn(&ledger.pairing);
                return (ledger, map);
            }
            self.claim_bucket(Claimant::Running).await;
        }
    }

    /// Whether the ledger's claim is still the last, and the database's. To be asked between saving
    /// marks and acting on them: if so, whoever claims the bucket next will see those marks. If not,
    /// the action must be decided anew from a fresh ledger.
    #[must_use]
    pub async fn confirm_claim(&self, decided_on: &MetadataSnapshot) -> bool {
        let (is_last, now) =
            join(self.defend_claim(decided_on.generation()), self.metadata.snapshot(NO_ROWS)).await;
        is_last && now.incarnation == decided_on.incarnation
    }

    /// Stops the node if another database has taken the bucket over. To be called before a missing
    /// object is reported as lost, since the nodes of that database may rightly have deleted it.
    pub async fn check_not_deposed(&self) {
        self.defend_claim(self.claims.pairing().claim.generation).await;
    }

    /// Returns whether the claim of this generation was the last. If it was not, the database's now is.
    async fn defend_claim(&self, generation: Generation) -> bool {
        let is_last = !claim::is_superseded(&self.bucket, generation).await;
        if !is_last {
            self.claim_bucket(Claimant::Running).await;
        }
        is_last
    }

    /// Keeps this node's claim up to date, since peers compare theirs even while the database is down.
    /// A watcher also claims the bucket after a restart of the database, and outbids its copies.
    pub async fn watch_claims(&self, own_epoch: impl Fn() -> NodeEpoch) {
        let mut generations = self.map_watcher.generations();
        let is_watcher =
            |map: &ClusterMap| map.live().take(WATCHERS).any(|(node, _)| node == own_epoch());
        loop {
            self.host.timeout(WATCH_EVERY, generations.changed()).await;
            let latest = *generations.borrow_and_update();
            if self.map_watcher.peek(is_watcher) {
                self.defend_claim(self.trusted_snapshot(NO_ROWS).await.0.generation()).await;
            } else if latest > self.claims.pairing().claim.generation {
                self.trusted_snapshot(NO_ROWS).await;
            }
        }
    }

    /// Returns once the chain's last claim is the database's, and is for its present incarnation.
    /// Stops the node if the database may not have the bucket.
    pub async fn claim_bucket(&self, claimant: Claimant) {
        let _claiming = self.claims.claiming.lock().await;
        loop {
            let ledger = self.metadata.snapshot(NO_ROWS).await;
            let (eligible, last) = join(
                self.check_eligible(claimant, &ledger),
                claim::last(&self.bucket, ledger.pairing.claim),
            )
            .await;
            self.fatal.unwrap_or_stop(eligible).await;
            if ledger.has_claim() && last.generation == ledger.generation() {
                return self.claims.learn(&ledger.pairing);
            }
            let Some(bid) = self.bid(&ledger, last).await else { continue };
            // Nobody can be running in a bucket that had no claim.
            if claimant != Claimant::Running && bid.generation > Generation(1) {
                self.await_objections(bid).await;
            }
            if let Some(pairing) = self.record(claimant, &ledger, bid).await {
                return self.claims.learn(&pairing);
            }
        }
    }

    /// Refuses what can be refused before anything is written.
    async fn check_eligible(
        &self,
        claimant: Claimant,
        ledger: &MetadataSnapshot,
    ) -> Result<(), Mismatch> {
        let Pairing { claim, bucket_name, .. } = &ledger.pairing;
        match claimant {
            Claimant::Running => return self.check_claim_is_in_bucket(*claim).await,
            Claimant::Starting if !ledger.pairing.has_bucket() => {}
            Claimant::Starting => self.check_pairing(&ledger.pairing).await?,
            Claimant::AdoptCopy if *bucket_name == self.config.bucket_name => {
                return Err(Mismatch::SameBucket(bucket_name.clone()));
            }
            Claimant::AdoptCopy if ledger.has_claim() => {
                return Err(Mismatch::OriginalDatabase(bucket_name.clone()));
            }
            Claimant::AdoptCopy => self.check_claim_is_in_bucket(*claim).await?,
        }
        self.check_all_marks().await;
        Ok(())
    }

    /// Fails unless this is the very bucket that the database goes with.
    pub async fn check_pairing(&self, pairing: &Pairing) -> Result<(), Mismatch> {
        self.check_claim_is_in_bucket(pairing.claim).await?;
        let (given, recorded) = (self.config.bucket_name.clone(), pairing.bucket_name.clone());
        if given == recorded { Ok(()) } else { Err(Mismatch::OtherName { given, recorded }) }
    }

    /// Fails unless this is the bucket in which the claim was made, or a later copy of that.
    pub async fn check_claim_is_in_bucket(&self, claim: BucketClaim) -> Result<(), Mismatch> {
        let is_in_bucket = claim::is_in(&self.bucket, claim).await;
        is_in_bucket
            .then_some(())
            .ok_or_else(|| Mismatch::WrongBucket(keys::claim(claim.generation)))
    }

    /// Makes the chain end in a claim for the ledger's incarnation, and returns that. Another node's
    /// will do, even if it died before it could record it. `None` means that a race was lost.
    async fn bid(&self, ledger: &MetadataSnapshot, last: LastClaim) -> Option<BucketClaim> {
        let incarnation = ledger.incarnation;
        let is_own = |claim: &BucketClaim| claim.incarnation == incarnation;
        if last.generation > ledger.generation() && last.claim.as_ref().is_some_and(is_own) {
            return last.claim;
        }
        // Asking again, after reading the chain, keeps a slow node from outbidding a later
        // incarnation of its own database.
        if self.metadata.snapshot(NO_ROWS).await.incarnation != incarnation {
            return None;
        }
        let bid =
            BucketClaim { generation: last.generation + 1, incarnation, nonce: self.host.random() };
        claim::create(&self.bucket, bid).await;
        claim::is_in(&self.bucket, bid).await.then_some(bid)
    }

    /// Stops the node if the nodes of another database outbid it.
    async fn await_objections(&self, bid: BucketClaim) {
        tracing::info!("the database has restarted or is a copy; asking any running nodes first");
        self.host.sleep(TIME_TO_OBJECT).await;
        let winner = claim::last(&self.bucket, bid).await.claim.map(|claim| claim.incarnation);
        let own = self.metadata.snapshot(NO_ROWS).await.incarnation;
        if own == bid.incarnation && winner != Some(own) {
            self.fatal.stop_node(Mismatch::BucketInUse).await
        }
    }

    /// Holds the database to the marks, and records the claim in it. Returns the new pairing, unless
    /// the database has changed since `ledger`.
    async fn record(
        &self,
        claimant: Claimant,
        ledger: &MetadataSnapshot,
        claim: BucketClaim,
    ) -> Option<Pairing> {
        self.check_all_marks().await;
        let pairing = if ledger.pairing.has_bucket() && claimant != Claimant::AdoptCopy {
            Pairing { claim, ..ledger.pairing.clone() }
        } else {
            let peer_secret = std::array::from_fn(|_| self.host.random());
            Pairing { claim, bucket_name: self.config.bucket_name.clone(), peer_secret }
        };
        self.metadata.pair(ledger.generation(), &pairing).await;
        if self.metadata.snapshot(NO_ROWS).await.pairing != pairing {
            return None;
        }
        self.host.note(Event::BucketClaimed);
        tracing::info!(generation = %claim.generation, "claimed the bucket");
        Some(pairing)
    }
}
