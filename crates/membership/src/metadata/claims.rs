//! Claims on the bucket, which keep a copy of the database or of the bucket from being taken for
//! the original.
//!
//! A copy has the original's contents, so those prove nothing. Instead the database records the
//! bucket's name, and the bucket is granted to one [`Incarnation`] of the
//! database at a time, by a [chain of claims](freshet_storage::claim). For a new incarnation a node
//!
//! 1. creates the next claim in the bucket,
//! 2. *then* [checks](RollbackCheck) that the database has come as far as the progress markers say,
//! 3. *then* records the claim in the database, by compare-and-swap.
//!
//! A node that relies on the old claim does the opposite: it saves a marker, and then looks for the
//! next claim before it acts. So one of the two sees the other, as in Dekker's algorithm.
//!
//! That keeps every record, but lets an up-to-date copy of the database take over from a cluster that
//! is silent. So the database also records its own addresses and its lineage, and a new incarnation with
//! others gets the bucket only from running nodes, or by an operator's command. It then waits until the
//! [leases](ClaimLease) of the other database's nodes have run out.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_core::cluster::ClusterMap;
use freshet_core::{ClusterLife, Generation, NodeEpoch};
use freshet_host::{Event, Host};
use freshet_meta::{BucketClaim, Incarnation, MetadataSnapshot, Pairing, Wanted};
use freshet_storage::claim::{self, LastClaim};
use freshet_storage::markers::{BucketLineage, MarkerBody, ProgressMarker};
use freshet_storage::{RetryingStore, keys};
use futures::future::join;
use parking_lot::Mutex;

use super::claim_lease::ClaimLease;
use super::client::MetadataClient;
use super::map_watcher::MapWatcher;
use super::rollback_check::RollbackCheck;
use crate::config::{LazyLineage, NodeConfig};
use crate::fatal::{FatalSignal, Mismatch};
use crate::timing::control::{
    CLAIM_CONTEST_PERIOD, CLAIM_POLL_INTERVAL, TAKEOVER_WAIT, UNKNOWN_ADDRESS_WAIT,
};

/// How many of the oldest nodes poll the bucket for rival claims. They do so even when idle.
const POLLING_NODES: usize = 3;

/// Selects a snapshot without rows, for callers that need only its pairing and incarnation.
const NO_ROWS: &Wanted = &Wanted::Objects(NodeEpoch(0), Vec::new());

pub struct BucketClaims {
    host: Host,
    bucket: RetryingStore,
    /// The name that this process was given for the bucket.
    bucket_name: String,
    directory_lineage: LazyLineage,
    /// The lineage of the bucket, once that has been read.
    pub bucket_lineage: OnceLock<BucketLineage>,
    /// The addresses at which this process reaches the database.
    database_addresses: Vec<String>,
    metadata: Arc<MetadataClient>,
    map_watcher: Arc<MapWatcher>,
    rollback_check: Arc<RollbackCheck>,
    fatal: FatalSignal,
    /// The newest pairing that this node has read whose claim was for the database's incarnation.
    pairing: Mutex<Pairing>,
    /// The nonce of each claim that `pairing` has had, oldest first.
    nonces: Mutex<Vec<u64>>,
    /// Held while the bucket is being claimed, so that the node's tasks list the markers only once.
    claiming: tokio::sync::Mutex<()>,
    pub lease: ClaimLease,
}

/// The kind of process that claims the bucket, which decides who wins a contest for it.
#[derive(Clone, Copy, PartialEq)]
pub enum Claimant {
    /// A node that has joined its cluster. It supersedes a rival's claim at once.
    Running,
    /// A node that has not joined yet. It gives way to running nodes.
    Starting,
    /// `freshet adopt-copy`. It gives way too, and begins a new life under a new name and secret.
    AdoptCopy,
    /// `freshet adopt-database`. It is like a starting node, but replaces the database's addresses.
    AdoptDatabase,
}

impl BucketClaims {
    /// Works on the same bucket and database as `rollback_check`.
    pub fn new(rollback_check: Arc<RollbackCheck>, config: &NodeConfig) -> Self {
        Self {
            host: rollback_check.bucket.host().clone(),
            bucket: rollback_check.bucket.clone(),
            bucket_name: config.bucket_name.clone(),
            directory_lineage: config.bucket_lineage.clone(),
            bucket_lineage: OnceLock::new(),
            database_addresses: config.database_addresses.clone(),
            metadata: rollback_check.metadata.clone(),
            map_watcher: rollback_check.map_watcher.clone(),
            fatal: rollback_check.fatal.clone(),
            lease: ClaimLease::new(rollback_check.bucket.host().clone()),
            rollback_check,
            pairing: Mutex::default(),
            nonces: Mutex::default(),
            claiming: tokio::sync::Mutex::default(),
        }
    }

    pub fn pairing(&self) -> Pairing {
        self.pairing.lock().clone()
    }

    /// The claim of [`Self::pairing`].
    pub fn claim(&self) -> BucketClaim {
        self.pairing.lock().claim
    }

    pub async fn read_bucket_lineage(&self) -> Option<BucketLineage> {
        if self.bucket_lineage.get().is_none() {
            _ = self.bucket_lineage.set(self.directory_lineage.or_of(&self.bucket).await?);
        }
        self.bucket_lineage.get().copied()
    }

    pub fn nonces(&self) -> Vec<u64> {
        self.nonces.lock().clone()
    }

    /// Whether `incarnation` of the database has the last claim that this node knows of, and that claim's lease
    /// holds. Any other may have been restored from a backup, and has not been checked against the bucket.
    pub async fn is_held_by(&self, incarnation: Incarnation) -> bool {
        let is_granted = self.pairing.lock().claim.incarnation == incarnation;
        is_granted && self.lease.holds().await
    }

    fn remember(&self, pairing: &Pairing) {
        let mut known = self.pairing.lock();
        if pairing.claim.generation > known.claim.generation {
            *known = pairing.clone();
            self.nonces.lock().push(pairing.claim.nonce);
        }
    }

    /// Reads a snapshot from a database that has a claim on the bucket, making that claim first if
    /// need be. Returns it with a map that is at least as recent. Stops the node if the database has
    /// lost anything.
    pub async fn trusted_snapshot(&self, wanted: &Wanted) -> (MetadataSnapshot, Arc<ClusterMap>) {
        loop {
            let snapshot = self.metadata.snapshot(wanted).await;
            let map = self.map_watcher.reach_snapshot(&snapshot).await;
            if snapshot.has_claim() {
                self.remember(&snapshot.pairing);
                return (snapshot, map);
            }
            self.claim_bucket(Claimant::Running).await;
        }
    }

    /// Whether the claim in `snapshot` is still the last in the bucket, and still the database's.
    ///
    /// Call this between saving markers and acting on them. If the claim is still held, whoever
    /// claims the bucket next will see those markers. If not, decide again from a new snapshot.
    #[must_use]
    pub async fn is_still_held(&self, snapshot: &MetadataSnapshot) -> bool {
        let reclaim = self.reclaim_if_superseded(snapshot.generation());
        let (was_superseded, current) = join(reclaim, self.metadata.snapshot(NO_ROWS)).await;
        !was_superseded && current.incarnation == snapshot.incarnation
    }

    /// Stops the node if another database has taken the bucket over. Call this before reporting a
    /// missing object as lost, since the nodes of that database may rightly have deleted it.
    pub async fn check_not_deposed(&self) {
        self.reclaim_if_superseded(self.pairing().claim.generation).await;
    }

    /// Whether the last claim in the bucket is that of a rebuild which no longer gives way. This makes
    /// no call to the database.
    pub async fn is_taken_by_rebuild(&self) -> bool {
        let own = self.pairing().claim;
        let last = claim::last(&self.bucket, own).await.generation;
        last > own.generation
            && ProgressMarker::list(&self.bucket).await.contains(&ProgressMarker::of_rebuild(last))
    }

    /// Claims the bucket again if it has a claim later than `generation`, and otherwise renews the
    /// lease. Returns whether it had.
    async fn reclaim_if_superseded(&self, generation: Generation) -> bool {
        let sent = self.host.uptime();
        // An empty bucket has no later claim either, so a renewal must also find the node's own.
        let may_renew = claim::is_in(&self.bucket, self.claim());
        let (is_superseded, may_renew) =
            join(claim::is_superseded(&self.bucket, generation), may_renew).await;
        if is_superseded {
            self.claim_bucket(Claimant::Running).await;
        } else if may_renew {
            self.lease.renew(sent);
        }
        is_superseded
    }

    /// Keeps [`Self::pairing`] up to date, since peers compare their claims even while the database
    /// is down. The oldest nodes also claim the bucket after a restart of the database, and supersede
    /// the claims of its copies. The others look at the bucket only to renew their leases.
    pub async fn watch_forever(&self, own_epoch: impl Fn() -> NodeEpoch) -> ! {
        let mut generations = self.map_watcher.generations();
        let must_poll =
            |map: &ClusterMap| map.live().take(POLLING_NODES).any(|(node, _)| node == own_epoch());
        loop {
            let wants_lease = tokio::select! {
                biased;
                () = self.lease.renewal_wanted() => true,
                _ = self.host.timeout(CLAIM_POLL_INTERVAL, generations.changed()) => false,
            };
            let latest = *generations.borrow_and_update();
            if wants_lease || self.map_watcher.peek(must_poll) {
                let generation = self.trusted_snapshot(NO_ROWS).await.0.generation();
                self.reclaim_if_superseded(generation).await;
            } else if latest > self.pairing().claim.generation {
                self.trusted_snapshot(NO_ROWS).await;
            }
        }
    }

    /// Returns once the bucket's last claim is the database's, and is for its present incarnation.
    /// Stops the node if the database is not allowed to have the bucket.
    pub async fn claim_bucket(&self, claimant: Claimant) {
        self.prepare_and_claim(claimant, || async {}).await
    }

    /// Like [`Self::claim_bucket`], and runs `prepare` once nothing speaks against the claim. Only then
    /// is the claim recorded, so a claimant that is killed before it has prepared can be run again.
    pub async fn prepare_and_claim<F>(&self, claimant: Claimant, prepare: impl Fn() -> F)
    where
        F: Future<Output = ()>,
    {
        let _claiming = self.claiming.lock().await;
        loop {
            let snapshot = self.metadata.snapshot(NO_ROWS).await;
            let (eligible, last) = join(
                self.check_eligible(claimant, &snapshot),
                claim::last(&self.bucket, snapshot.pairing.claim),
            )
            .await;
            self.fatal.unwrap_or_stop(eligible).await;
            // Only an adoption gets here with a damaged claim, and makes the next one in its place.
            if snapshot.has_claim()
                && last.generation == snapshot.generation()
                && (claimant != Claimant::AdoptDatabase
                    || claim::is_in(&self.bucket, snapshot.pairing.claim).await)
            {
                return self.remember(&snapshot.pairing);
            }
            let Some(claim) = self.extend_chain(&snapshot, last).await else { continue };
            if self.is_takeover(claimant, &snapshot, claim).await {
                tracing::info!(
                    "waiting {TAKEOVER_WAIT:?} for another database's nodes to stop reading"
                );
                if !self.outlast_leases(claim).await {
                    continue;
                }
            // No node can be running in a bucket that had no claim.
            } else if claimant != Claimant::Running && claim.generation > Generation(1) {
                tracing::info!(
                    "the database has restarted or is a copy; asking any running nodes first"
                );
                self.give_way_to_running_nodes(claim, CLAIM_CONTEST_PERIOD).await;
            }
            prepare().await;
            if let Some(pairing) = self.record(claimant, &snapshot, claim).await {
                return self.remember(&pairing);
            }
        }
    }

    /// Makes the checks that come before any write, so that a mistaken claimant changes nothing.
    async fn check_eligible(
        &self,
        claimant: Claimant,
        snapshot: &MetadataSnapshot,
    ) -> Result<(), Mismatch> {
        let Pairing { claim, bucket_name, .. } = &snapshot.pairing;
        match claimant {
            Claimant::Running => return self.check_is_in_bucket(*claim).await,
            Claimant::Starting if !snapshot.pairing.has_bucket() => {}
            Claimant::AdoptDatabase if !snapshot.pairing.has_bucket() => {
                return Err(Mismatch::NoCluster);
            }
            Claimant::AdoptDatabase
                if *bucket_name == self.bucket_name && self.has_lost(*claim).await =>
            {
                // The chain may have no gap. A damaged claim stays, and counts as a torn one.
                self.rollback_check.list_and_check().await;
                claim::create(&self.bucket, *claim).await;
            }
            Claimant::Starting | Claimant::AdoptDatabase => {
                self.check_pairing(&snapshot.pairing).await?
            }
            Claimant::AdoptCopy if *bucket_name == self.bucket_name => {
                return Err(Mismatch::SameBucket(bucket_name.clone()));
            }
            Claimant::AdoptCopy if snapshot.has_claim() => {
                return Err(Mismatch::OriginalDatabase(bucket_name.clone()));
            }
            Claimant::AdoptCopy => self.check_is_in_bucket(*claim).await?,
        }
        self.rollback_check.list_and_check().await;
        if claimant == Claimant::Starting {
            self.check_is_original(snapshot).await?;
        }
        Ok(())
    }

    /// Whether `claim` is missing or damaged, although a marker shows that nodes have used this bucket under its
    /// generation. An empty bucket has no such marker, and nor has a copy from before the claim.
    async fn has_lost(&self, claim: BucketClaim) -> bool {
        claim::read(&self.bucket, claim.generation).await.is_none_or(|it| it.claim.is_none())
            && ProgressMarker::list(&self.bucket)
                .await
                .iter()
                .any(|it| it.generation == claim.generation)
    }

    /// Fails for a new incarnation of the database at an address that no node has used, or of another
    /// lineage, unless the running nodes claim the bucket for it, and so show it to be theirs.
    async fn check_is_original(&self, snapshot: &MetadataSnapshot) -> Result<(), Mismatch> {
        let recorded = &snapshot.pairing.database_addresses;
        if recorded.is_empty() || snapshot.has_claim() {
            return Ok(());
        }
        let mismatch = if !snapshot.pairing.is_at_any(&self.database_addresses) {
            let given = self.database_addresses.join(", ");
            Mismatch::OtherDatabase { given, recorded: recorded.join(", ") }
        } else if snapshot
            .pairing
            .is_copied_to(self.metadata.lineage(snapshot.pairing.lineage).await)
            && !snapshot.pairing.is_in_one_folder()
        {
            Mismatch::OtherLineage
        } else {
            return Ok(());
        };
        let deadline = self.host.now() + UNKNOWN_ADDRESS_WAIT;
        while self.host.now() < deadline {
            self.host.sleep(CLAIM_POLL_INTERVAL).await;
            if self.metadata.snapshot(NO_ROWS).await.has_claim() {
                return Ok(());
            }
        }
        Err(mismatch)
    }

    /// Adds this node's addresses of the database to those that the database has recorded, and the
    /// lineage if a rebuild or an earlier release has left that out.
    pub async fn record_addresses(&self) {
        let mut pairing = self.pairing();
        let lineage = match pairing.lineage {
            None => self.metadata.lineage(None).await,
            known => known,
        };
        let complete = |pairing: &mut Pairing| {
            let lacks_lineage = pairing.lineage.is_none() && lineage.is_some();
            pairing.lineage = pairing.lineage.or(lineage);
            pairing.add_addresses(&self.database_addresses) || lacks_lineage
        };
        while complete(&mut pairing) {
            // The copy in memory may lack the addresses of other nodes.
            pairing = self.trusted_snapshot(NO_ROWS).await.0.pairing;
            if complete(&mut pairing) {
                self.metadata.pair(pairing.claim.generation, &pairing).await;
                pairing = self.trusted_snapshot(NO_ROWS).await.0.pairing;
            }
        }
    }

    /// Fails unless this is the bucket that the database is paired with, and not a copy of it.
    pub async fn check_pairing(&self, pairing: &Pairing) -> Result<(), Mismatch> {
        self.check_is_in_bucket(pairing.claim).await?;
        let given = self.bucket_name.clone();
        let recorded = pairing.bucket_name.clone();
        if given == recorded { Ok(()) } else { Err(Mismatch::OtherName { given, recorded }) }
    }

    /// Fails unless this is the bucket in which `claim` was made, or a later copy of that bucket.
    pub(super) async fn check_is_in_bucket(&self, claim: BucketClaim) -> Result<(), Mismatch> {
        let is_in_bucket = claim::is_in(&self.bucket, claim).await;
        is_in_bucket
            .then_some(())
            .ok_or_else(|| Mismatch::WrongBucket(keys::claim(claim.generation)))
    }

    /// Step 1: makes the chain end in a claim for the snapshot's incarnation, and returns that claim.
    /// Another node's claim will do, even if that node died before recording it. `None` means that a
    /// race was lost.
    async fn extend_chain(
        &self,
        snapshot: &MetadataSnapshot,
        last: LastClaim,
    ) -> Option<BucketClaim> {
        let incarnation = snapshot.incarnation;
        let is_own = |claim: &BucketClaim| claim.incarnation == incarnation;
        if last.generation > snapshot.generation() && last.claim.as_ref().is_some_and(is_own) {
            return last.claim;
        }
        // Reading the incarnation again, after the chain, keeps a slow node from superseding the
        // claim of a later incarnation of its own database.
        if self.metadata.snapshot(NO_ROWS).await.incarnation != incarnation {
            return None;
        }
        let claim =
            BucketClaim { generation: last.generation + 1, incarnation, nonce: self.host.random() };
        claim::create(&self.bucket, claim).await;
        claim::is_in(&self.bucket, claim).await.then_some(claim)
    }

    /// Whether the nodes of another database may have held leases when `claim` landed.
    async fn is_takeover(
        &self,
        claimant: Claimant,
        snapshot: &MetadataSnapshot,
        claim: BucketClaim,
    ) -> bool {
        match claimant {
            Claimant::AdoptDatabase => true,
            Claimant::AdoptCopy => false,
            // Until an adopted database has a marker, the former one can take the bucket back.
            Claimant::Starting | Claimant::Running => {
                let Some(adopted) = snapshot.pairing.adopted_under else { return false };
                claim::follows_rival(&self.bucket, snapshot.generation(), claim).await
                    && ProgressMarker::list(&self.bucket)
                        .await
                        .iter()
                        .all(|it| it.generation < adopted)
            }
        }
    }

    /// Waits until every lease from before `claim` has run out, and gives way to running nodes meanwhile.
    /// Returns `false` as soon as another node of this database has recorded a claim instead.
    async fn outlast_leases(&self, claim: BucketClaim) -> bool {
        let end = self.host.now() + TAKEOVER_WAIT;
        while self.host.now() < end {
            self.give_way_to_running_nodes(claim, CLAIM_CONTEST_PERIOD).await;
            if self.metadata.snapshot(NO_ROWS).await.generation() >= claim.generation {
                return false;
            }
        }
        true
    }

    /// Gives the running nodes of another database time to supersede `claim`. Stops this node if
    /// they do.
    async fn give_way_to_running_nodes(&self, claim: BucketClaim, time: Duration) {
        self.host.sleep(time).await;
        let winner = claim::last(&self.bucket, claim).await.claim.map(|last| last.incarnation);
        let own = self.metadata.snapshot(NO_ROWS).await.incarnation;
        if own == claim.incarnation && winner != Some(own) {
            self.fatal.stop_node(Mismatch::BucketInUse).await
        }
    }

    /// Steps 2 and 3: checks the database against the markers, and records `claim` in it. Returns
    /// the new pairing, or `None` if the database's pairing has changed since `snapshot`.
    async fn record(
        &self,
        claimant: Claimant,
        snapshot: &MetadataSnapshot,
        claim: BucketClaim,
    ) -> Option<Pairing> {
        self.rollback_check.list_and_check().await;
        let mut pairing = if snapshot.pairing.has_bucket() && claimant != Claimant::AdoptCopy {
            Pairing { claim, ..snapshot.pairing.clone() }
        } else {
            let life = Some(ClusterLife::new(|| self.host.random()));
            let peer_secret = std::array::from_fn(|_| self.host.random());
            Pairing {
                claim,
                bucket_name: self.bucket_name.clone(),
                peer_secret,
                life,
                ..Pairing::default()
            }
        };
        if claimant == Claimant::AdoptDatabase {
            pairing.database_addresses.clear();
            pairing.adopted_under = Some(claim.generation);
        }
        pairing.add_addresses(&self.database_addresses);
        // The pairing is written only to the snapshot's incarnation, so this is the lineage of that.
        pairing.lineage = self.metadata.lineage(None).await;
        if self.is_copy(claimant, &snapshot.pairing, &pairing).await {
            self.begin_era(snapshot.generation()).await;
            // The WALs in log buckets are found by the life.
            if self.map_watcher.peek(|map| map.uncleared_log_buckets().is_empty()) {
                pairing.life = Some(ClusterLife::new(|| self.host.random()));
            }
        }
        self.metadata.pair(snapshot.generation(), &pairing).await;
        if self.metadata.snapshot(NO_ROWS).await.pairing != pairing {
            return None;
        }
        self.host.note(Event::BucketClaimed);
        tracing::info!(generation = %claim.generation, "claimed the bucket");
        Some(pairing)
    }

    /// Whether both the database and the bucket may be copies, whose original has gone on without them.
    async fn is_copy(&self, claimant: Claimant, old: &Pairing, new: &Pairing) -> bool {
        match claimant {
            Claimant::Running => false,
            Claimant::AdoptCopy => true,
            // A folder with both needs no command.
            Claimant::Starting if old.is_in_one_folder() && old.is_copied_to(new.lineage) => true,
            // The database passes for this cluster's own, so only the bucket can tell.
            Claimant::Starting | Claimant::AdoptDatabase => {
                let lineage = self.read_bucket_lineage().await.filter(|_| old.has_bucket());
                lineage.is_some()
                    && MarkerBody::read_youngest(&self.bucket)
                        .await
                        .is_some_and(|it| it.is_copied_to(lineage))
            }
        }
    }

    /// Moves the command log to a new era, so that the original's later offsets are refused. Once another node has
    /// recorded a claim after `generation`, that node has done so, and may be serving.
    async fn begin_era(&self, generation: Generation) {
        let mut old_era = None;
        loop {
            let snapshot = self.metadata.snapshot(NO_ROWS).await;
            let map = self.map_watcher.reach_snapshot(&snapshot).await;
            let is_begun = old_era.is_some_and(|old| old < map.position.era());
            if is_begun || snapshot.generation() != generation {
                return;
            }
            if map.position == snapshot.end {
                old_era = Some(map.position.era());
                self.metadata.skip_log(snapshot.end, &map.in_later_era(self.host.random())).await;
            }
        }
    }
}
