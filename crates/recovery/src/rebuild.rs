//! `freshet rebuild`: writes a new metadata database from the bucket alone.
//!
//! It takes the bucket from the old database, reads the [`Roots`], and recovers the WAL of every node
//! among them as a failover would. Old nodes may still be running: the claim stops them from deleting
//! or adopting anything, and the fences from acknowledging anything. Their reads end with their leases,
//! for which the rebuild waits. The database is written last, in one transaction, so
//! a rebuild that is interrupted can simply be run again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{
    ClusterMap, ClusterVersion, Ownership, Shard, SupportedVersions, TimeSetting, WalGap,
    deferred_logs,
};
use freshet_core::codec::{DecodeError, Versioned};
use freshet_core::stream::ShardOutage;
use freshet_core::{
    BatchNo, ClusterLife, Era, Generation, HashRange, HashSeed, LogPosition, NodeEpoch, Timestamp,
};
use freshet_host::{Host, Instant, ThreadPool};
use freshet_membership::config::NodeConfig;
use freshet_membership::metadata::{ClusterIdentity, retry_until_answered};
use freshet_membership::outage_log::outage_row;
use freshet_membership::run_repair::RunRepair;
use freshet_membership::timing::control::{CLAIM_CONTEST_PERIOD, TAKEOVER_WAIT};
use freshet_meta::{BucketClaim, Database, Incarnation, Pairing, Rebuilt, TableRow, Wanted};
use freshet_storage::keys;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{LostWalEnd, Manifest, RunOrder, RunReader, TableSizes, write_bridges};
use freshet_storage::markers::{
    Adoptions, DatabaseWitness, MarkerBody, ProgressMarker, Root, Roots, UnnamedRuns,
};
use freshet_storage::time_setting;
use freshet_storage::upload_proof::{CommittedObjects, UploadProofs};
use freshet_storage::wal::{
    BatchRange, DeferredReader, EndCopy, GapReport, LogStores, ReadPurpose, RecoveryBudget,
    StoreOpener, WalReader, WantedEntries, add_stored_witnesses, fence_all_keys,
    note_old_log_folders,
};
use freshet_storage::{
    EpochLiveness, ObjectIdAllocator, ObjectIdLease, ReadError, RetryingStore, Store, claim,
};
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Notify;

use crate::database_witness::read_witness;

/// The new command log begins this far beyond the last position in any marker. Node epochs are
/// positions, and name objects, so none may be used twice.
const POSITION_MARGIN: u64 = 1 << 20;
const CONCURRENT_RECOVERIES: usize = 16;

/// What an operator has allowed a rebuild to do.
#[derive(Clone, Copy, Default)]
pub struct RebuildConsent {
    /// Overwrite a database that holds a cluster.
    pub replace: bool,
    /// End a WAL at its first gap, although acknowledged records lay beyond it.
    pub accept_loss: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error("the database holds a cluster already; check --sql, or add --replace to overwrite it")]
    DatabaseInUse,
    #[error(
        "the database belongs to a cluster that was restored or copied; give --sql an empty one"
    )]
    LaterEra,
    #[error("the bucket holds no cluster; check --store")]
    NoCluster,
    #[error(
        "the bucket is in use by running nodes whose database works. Nothing has been changed. \
         Check --store, or stop those nodes"
    )]
    BucketInUse,
    #[error(
        "the nodes knew this bucket as {0}, and their write-ahead logs are in log buckets under that \
         name. Run this again with --store-name {0}. If this is a copy, and its original still \
         runs, add --accept-loss instead, to go on without those logs"
    )]
    OtherName(String),
    #[error("no object in marks/ describes the streams whose hashes begin at {}", .0.start)]
    NoRoot(HashRange),
    #[error("the bucket has been emptied or swapped meanwhile; check --store, and run this again")]
    Swapped,
    #[error("a progress marker cannot be read, so restore it and run this again: {0}")]
    Marker(ReadError),
    #[error("{0}. Restore the object and run this again, or add --accept-loss to go on without it")]
    Gap(String),
    #[error("{0}. Restore the object and run this again, or add --accept-loss to go on without it")]
    DamagedRun(ReadError),
    #[error("{0}. Its streams have gone on, so add --accept-loss to go on without those records")]
    AuditedGap(String),
    #[error(transparent)]
    Format(#[from] DecodeError),
    #[error(
        "the store ignores If-None-Match or If-Match, so old nodes cannot be fenced; see \
         `freshet check-store`"
    )]
    Unconditional,
    #[error("another process has taken the bucket or the database meanwhile; run this again")]
    Overtaken,
}

/// Rebuilds `database` from the bucket that `config` names. `report` is told of each step.
///
/// If the bucket is a copy or a restore's, the streams refuse the offsets that they had yet to reach.
pub async fn rebuild(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    config: NodeConfig,
    consent: RebuildConsent,
    report: impl Fn(String),
) -> Result<(), RebuildError> {
    let bucket = RetryingStore::new(store, host);
    rebuild_in_era(bucket, open_log_store, database, config, consent, None, report).await
}

/// A [`rebuild`] whose cluster goes on in the era that a restore has reserved, if any, and not in a random one.
pub(crate) async fn rebuild_in_era(
    bucket: RetryingStore,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    config: NodeConfig,
    consent: RebuildConsent,
    reserved_era: Option<Era>,
    report: impl Fn(String),
) -> Result<(), RebuildError> {
    let host = bucket.host().clone();
    let (mut old_end, mut old_witness) = (LogPosition(0), None);
    if retry_until_answered(&host, || database.identity()).await.is_some() {
        let old = retry_until_answered(&host, || database.metadata_snapshot(&Wanted::Epochs)).await;
        if old.pairing.has_bucket() && !consent.replace {
            return Err(RebuildError::DatabaseInUse);
        }
        old_end = old.end;
        old_witness = old.pairing.life.zip(Some(read_witness(&host, &*database).await));
    }
    // A release that is too old to finish must not take the bucket from its database.
    let roots = Roots::read(&bucket).await;
    roots.version()?;
    check_log_buckets(&bucket, &open_log_store, &roots, &config.bucket_name, consent).await?;
    report("Claiming the bucket".to_owned());
    let claim = take_bucket(&bucket).await?;
    // No node has run in a bucket that had no claim, such as a restore's.
    let wait = if claim.generation > Generation(1) { TAKEOVER_WAIT } else { Duration::ZERO };
    // The claim had landed before its contest began.
    let leases_end = host.now() + wait.saturating_sub(CLAIM_CONTEST_PERIOD);
    let job = RebuildJob {
        open_log_store,
        database,
        config,
        consent,
        reserved_era,
        claim,
        old_end,
        old_witness,
        leases_end,
    };
    let rebuilt =
        bucket.with_landmark(keys::claim(claim.generation), |it| rebuild_from(it, job, report));
    rebuilt.await.ok_or(RebuildError::Swapped)?
}

/// A rebuild that has taken its bucket.
struct RebuildJob {
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    config: NodeConfig,
    consent: RebuildConsent,
    reserved_era: Option<Era>,
    claim: BucketClaim,
    /// The end of the command log in the database that is replaced.
    old_end: LogPosition,
    /// What that database tells, and of which life. Another cluster's epochs have the same numbers.
    old_witness: Option<(ClusterLife, DatabaseWitness)>,
    /// When no node of the old database answers reads any more.
    leases_end: Instant,
}

/// Does the rest of a rebuild. The `bucket` is tied to the job's claim, since a WAL would seem empty
/// in any other.
async fn rebuild_from(
    bucket: RetryingStore,
    RebuildJob {
        open_log_store,
        database,
        config,
        consent,
        reserved_era,
        claim,
        old_end,
        old_witness,
        leases_end,
    }: RebuildJob,
    report: impl Fn(String),
) -> Result<(), RebuildError> {
    let host = bucket.host().clone();
    let (markers, roots) = read_roots(&bucket).await?;
    // A later rebuild has taken the bucket, and these roots may be the running nodes of its database.
    // Otherwise any later rebuild begins its log later, so that this one cannot replace it.
    if has_later_generation(&markers, claim) {
        return Err(RebuildError::Overtaken);
    }

    let mut gone_on = ranges_with_audited_gaps(&bucket, consent).await?;
    let mut by_node = BTreeMap::<NodeEpoch, Vec<Root>>::new();
    roots.all().iter().for_each(|root| by_node.entry(root.node).or_default().push(root.clone()));
    let wals = by_node.len();
    let outages = join_all(by_node.values().map(|roots| Root::outages_of(roots, &bucket))).await;
    let outages = BTreeMap::from_iter(by_node.keys().copied().zip(outages));
    report(format!("Found {} shards, and {wals} write-ahead logs to recover", roots.all().len()));
    let budget = RecoveryBudget::new(config.recovery_bytes());
    let seed = roots.latest_body().seed;
    let life = life_under_name(&host, &roots, &config.bucket_name, consent)?;
    if let Some(name) = &roots.latest_body().bucket_name
        && *name != config.bucket_name
    {
        note_old_log_folders(&bucket, &roots.log_folders(name)).await;
    }
    let log_stores = LogStores::new(&bucket, open_log_store);
    log_stores.set_folder(keys::log_bucket_folder(seed, &config.bucket_name, life));
    let (runs, unreadable) = UnnamedRuns::read(&bucket, &roots).await;
    match unreadable {
        // It may have shown later numbers of any stream.
        Some(_) if consent.accept_loss => gone_on.extend(roots.all().iter().map(|root| root.range)),
        Some(object) => return Err(RebuildError::DamagedRun(object.into())),
        None => {}
    }
    if let Some(range) = Adoptions::find_stale_root(&bucket, &log_stores, &roots, &runs).await {
        return Err(RebuildError::NoRoot(range));
    }
    let version = roots.version()?.max(SupportedVersions::THIS_RELEASE.oldest);
    let sizes = TableSizes { version, ..config.sizes() };
    let reached = markers.iter().map(|marker| marker.position.max(LogPosition(marker.node.0)));
    let reached = reached.max().unwrap_or_default();
    let lineage = config.bucket_lineage.or_of(&bucket).await;
    let is_copy = life != roots.latest_body().life || roots.latest_body().is_copied_to(lineage);
    let is_same_cluster = !is_copy && !roots.latest_body().is_of_restore();
    let last_era = reached.max(old_end).era();
    let start = match reserved_era.filter(|&reserved| reserved > last_era) {
        Some(reserved) => reserved.start(),
        None if !is_same_cluster => last_era.start_of_later(host.random()),
        None if last_era == Era(0) && roots.version()? == ClusterVersion(0) => {
            Era::of_upgrade(host.random()).start()
        }
        None if last_era.is_of_upgrade() => reached.max(last_era.start()),
        None => reached,
    };
    let own_witness = old_witness.filter(|&(of, _)| Some(of) == life && start == reached);
    let witness = own_witness.map(|(_, witness)| witness).unwrap_or_default();
    for range in witness.stale_roots(&bucket).await {
        if !consent.accept_loss {
            let lost = format!("shard {}: its last owner's object in marks/ is lost", range.start);
            return Err(RebuildError::Gap(lost));
        }
        gone_on.push(range);
    }
    let (claim_key, proofs) = (keys::claim(claim.generation), UploadProofs::default());
    let liveness =
        Arc::new(RebuildLiveness { bucket: bucket.clone(), claim, overtaken: Notify::new() });
    let replayer = Arc::new(Replayer {
        liveness: liveness.clone(),
        era: start.era(),
        witness,
        markers,
        claim_key,
        proofs,
        bucket,
        log_stores,
        runs,
        budget,
        config,
        sizes,
        consent,
    });
    let mut recoveries = futures::stream::iter(by_node.into_values())
        .map(|roots| host.spawn(ThreadPool::Compute, replayer.clone().recover(roots)))
        .buffer_unordered(CONCURRENT_RECOVERIES)
        .enumerate()
        .map(|(done, recovered)| recovered.map(|tables| (done + 1, tables)));
    let mut tables = Vec::new();
    while let Some((done, recovered)) = tokio::select! {
        biased;
        () = liveness.overtaken.notified() => Err(RebuildError::Overtaken),
        next = recoveries.try_next() => next,
    }? {
        tables.extend(recovered);
        report(format!("Recovered {done} of {wals} logs"));
    }
    // A marker of release 0.3.0 or earlier does not tell when its node last served, only that it ran until its last table.
    // A backup's own tables show nothing of that, since it may have been taken during the outage.
    let backed_up = replayer.time_of_backup(&roots.all()[0]).await;
    let last_outage = last_written(&roots, backed_up).map(ShardOutage::since);
    for root in roots.all() {
        let mut outages = outages[&root.node].of(root.range.start);
        let is_marked = root.body.outages.of(root.range.start).is_open_ended();
        last_outage.filter(|_| !is_marked).inspect(|&outage| outages.add(outage));
        let row = |&outage| outage_row(root.range, root.shard().epoch, outage);
        tables.extend(outages.as_slice().iter().map(row));
    }

    let wait = leases_end - host.now();
    if !wait.is_zero() {
        report(format!(
            "Waiting {} s, until any old nodes have stopped answering reads",
            wait.as_secs()
        ));
        host.sleep(wait).await;
    }

    // Only a later position replaces a database, so this orders rebuilds that find the same markers.
    let margin = POSITION_MARGIN + claim.generation.0;
    let position = start.max(old_end) + margin;
    if position.era() != start.era() {
        return Err(RebuildError::LaterEra);
    }
    let shards = roots.all().iter().map(free_shard).collect();
    let mut map = ClusterMap::rebuilt(position, shards, version);
    for Root { body, .. } in roots.all() {
        map.retire_log_buckets(body.log_buckets.iter().map(|bucket| &bucket.url));
        map.retire_log_buckets(&body.uncleared_log_buckets);
    }
    map.require_skip(gone_on);
    // Only the lost database knew whether a change feed was in use, so assume that one was.
    let now = retry_until_answered(&host, || database.time()).await;
    map.keeps_tombstones_until = now + replayer.config.feed_retention;
    map.time = recover_time(&replayer.bucket, &roots, backed_up, now).await;
    let rebuilt = Rebuilt {
        identity: ClusterIdentity { seed }.to_bytes(),
        pairing: Pairing {
            claim,
            bucket_name: replayer.config.bucket_name.clone(),
            // Nodes may reach the database another way, as through a pooler. The first records its own.
            database_addresses: Vec::new(),
            lineage: None,
            adopted_under: None,
            peer_secret: std::array::from_fn(|_| host.random()),
            life,
        },
        position,
        map: map.to_bytes(),
        tables,
    };
    report("Writing the database".to_owned());
    check_is_last_rebuild(&replayer.bucket, claim).await?;
    write(&host, &*database, &rebuilt).await?;
    check_is_last_rebuild(&replayer.bucket, claim).await
}

/// The cluster's last setting of its time. That may have stepped back, so no table says how far it has
/// got since.
///
/// A cluster that has no setting had the true time, and its last table says how late that is at least.
/// But a backup's tables bear the time of any machine, so this is no later than any clock shows now.
///
/// In a directory, no later time will count towards a retention. So there it is the cluster's own last table,
/// unless that may be from before a step back.
async fn recover_time(
    bucket: &RetryingStore,
    roots: &Roots,
    backed_up: Option<Timestamp>,
    database_time: Timestamp,
) -> TimeSetting {
    let last_written = last_written(roots, backed_up.filter(|_| bucket.is_local()))
        .or_else(|| last_written(roots, None))
        .unwrap_or_default();
    let setting = match time_setting::read(bucket).await {
        Some(it) if !bucket.is_local() || last_written <= it.stepped_back_from => return it,
        setting => setting.unwrap_or_default(),
    };
    let clocks =
        [database_time, bucket.host().machine_wall()].into_iter().chain(bucket.time().await);
    TimeSetting { reached: clocks.fold(last_written, Ord::min).max(setting.reached), ..setting }
}

/// When the newest table of the roots was written, of those from `before` a time.
fn last_written(roots: &Roots, before: Option<Timestamp>) -> Option<Timestamp> {
    let times = roots.all().iter().flat_map(|root| &root.shard().tables).map(|table| table.written);
    times.filter(|&time| before.is_none_or(|before| time < before)).max()
}

/// Fails if a later rebuild has taken the bucket, since nodes then refuse this one's database.
async fn check_is_last_rebuild(
    bucket: &RetryingStore,
    own: BucketClaim,
) -> Result<(), RebuildError> {
    let is_of_later_rebuild = |marker: &ProgressMarker| {
        marker.generation > own.generation
            && *marker == ProgressMarker::of_rebuild(marker.generation)
    };
    let is_overtaken = ProgressMarker::list(bucket).await.iter().any(is_of_later_rebuild);
    if is_overtaken { Err(RebuildError::Overtaken) } else { Ok(()) }
}

/// Makes the next claim, which no database has, and then a marker under it, for which every database
/// so far is refused. Running nodes that still have their database get time to outbid the claim first.
///
/// The marker is saved before the last look for a later claim, as a node does it. So a rival either
/// shows here, or sees the marker and stops.
async fn take_bucket(bucket: &RetryingStore) -> Result<BucketClaim, RebuildError> {
    let host = bucket.host();
    if !ProgressMarker::list(bucket).await.iter().any(|marker| marker.shards > 0) {
        return Err(RebuildError::NoCluster);
    }
    if !bucket.honours_conditions(NodeEpoch(0)).await {
        return Err(RebuildError::Unconditional);
    }
    loop {
        // Each attempt follows the whole chain, which would get a gap behind a claim that was not stored.
        let generation = claim::last(bucket, BucketClaim::default()).await.generation + 1;
        let last = BucketClaim { generation, incarnation: Incarnation(host.random()), nonce: 0 };
        claim::create(bucket, last).await;
        if !claim::is_in(bucket, last).await {
            continue;
        }
        host.sleep(CLAIM_CONTEST_PERIOD).await;
        if claim::is_superseded(bucket, generation).await {
            return Err(RebuildError::BucketInUse);
        }
        let marker = ProgressMarker::of_rebuild(generation);
        marker.save(bucket, &MarkerBody::default()).await;
        if !claim::is_in(bucket, last).await {
            return Err(RebuildError::Swapped);
        }
        if !claim::is_superseded(bucket, generation).await && marker.is_in(bucket).await {
            return Ok(last);
        }
    }
}

/// Reads the roots as they were at one moment, with all markers of that moment. Each old node can
/// still save a marker or two, so the reading is repeated until no marker changed during it.
async fn read_roots(bucket: &RetryingStore) -> Result<(Vec<ProgressMarker>, Roots), RebuildError> {
    let mut markers = ProgressMarker::list(bucket).await;
    let roots = loop {
        let roots = Roots::read_checked(bucket).await;
        if std::mem::replace(&mut markers, ProgressMarker::list(bucket).await) == markers {
            break roots;
        }
    };
    if let Some(error) = roots.damaged().first() {
        return Err(RebuildError::Marker(error.clone()));
    }
    roots.uncovered().map_or(Ok((markers, roots)), |range| Err(RebuildError::NoRoot(range)))
}

/// The ranges of the shards that an audit has stopped. Their roots have moved on from the damaged WALs.
async fn ranges_with_audited_gaps(
    bucket: &RetryingStore,
    consent: RebuildConsent,
) -> Result<Vec<HashRange>, RebuildError> {
    let reports = GapReport::read_audited(bucket).await;
    match reports.first() {
        Some(report) if !consent.accept_loss => {
            Err(RebuildError::AuditedGap(report.reason.clone()))
        }
        _ => Ok(reports.into_iter().flat_map(|report| report.gone_on).collect()),
    }
}

/// Fails if the WALs of the `roots` are not in their log buckets. That must show before the claim, which locks out a
/// database that may be sound.
async fn check_log_buckets(
    bucket: &RetryingStore,
    open_log_store: &StoreOpener,
    roots: &Roots,
    name: &str,
    consent: RebuildConsent,
) -> Result<(), RebuildError> {
    if consent.accept_loss || roots.uncovered().is_some() {
        return Ok(());
    }
    let life = life_under_name(bucket.host(), roots, name, consent)?;
    let log_stores = LogStores::new(bucket, open_log_store.clone());
    log_stores.set_folder(keys::log_bucket_folder(roots.latest_body().seed, name, life));
    let in_log_buckets = roots.all().iter().filter(|root| !root.body.log_buckets.is_empty());
    let by_node = BTreeMap::from_iter(in_log_buckets.map(|root| (root.node, root)));
    let log_stores = &log_stores;
    let find_lost = |root: &Root| {
        let (buckets, wal) = (log_stores.buckets(&root.body.log_buckets), root.wal());
        async move {
            let (known, _) = add_stored_witnesses(bucket, &buckets, wal).await;
            buckets.has_lost_recovery_quorum().then_some(known.log.node)
        }
    };
    let looks = Vec::from_iter(by_node.into_values().map(find_lost));
    match join_all(looks).await.into_iter().flatten().next() {
        Some(node) => Err(RebuildError::Gap(format!(
            "nothing has been changed, since most log buckets lack the cookie of node {node}'s WAL"
        ))),
        None => Ok(()),
    }
}

/// The life that the cluster has when its bucket is called `name`. Under another name than its nodes had
/// for it, the bucket may be a copy, which must begin a life of its own.
fn life_under_name(
    host: &Host,
    roots: &Roots,
    name: &str,
    consent: RebuildConsent,
) -> Result<Option<ClusterLife>, RebuildError> {
    let latest = roots.latest_body();
    let Some(other_name) = latest.bucket_name.clone().filter(|recorded| recorded != name) else {
        return Ok(latest.life);
    };
    let needs_log_buckets = roots.all().iter().any(|root| {
        let deferred = root.deferred().iter().map(|log| &log.wal.log_buckets);
        deferred.chain([&root.body.log_buckets]).any(|buckets| !buckets.is_empty())
    });
    if needs_log_buckets && !consent.accept_loss {
        return Err(RebuildError::OtherName(other_name));
    }
    Ok(Some(ClusterLife::new(|| host.random())))
}

fn free_shard(root: &Root) -> Shard {
    Shard::new(root.range, root.shard().epoch, Ownership::Free)
}

/// Whether some database or rebuild has used the bucket under a later claim than this one.
fn has_later_generation(markers: &[ProgressMarker], claim: BucketClaim) -> bool {
    markers.iter().any(|marker| marker.generation > claim.generation)
}

/// Shows that no later rebuild has begun. So a blank that this one has written is older than that rebuild's cluster,
/// whose purges delete it.
struct RebuildLiveness {
    bucket: RetryingStore,
    claim: BucketClaim,
    overtaken: Notify,
}

impl EpochLiveness for RebuildLiveness {
    fn confirm(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if has_later_generation(&ProgressMarker::list(&self.bucket).await, self.claim) {
                self.overtaken.notify_one();
                std::future::pending().await
            }
        })
    }
}

struct Replayer {
    liveness: Arc<RebuildLiveness>,
    /// The era of the new database.
    era: Era,
    /// What the replaced database tells of this cluster.
    witness: DatabaseWitness,
    markers: Vec<ProgressMarker>,
    claim_key: String,
    proofs: UploadProofs,
    bucket: RetryingStore,
    log_stores: LogStores,
    runs: UnnamedRuns,
    budget: RecoveryBudget,
    config: NodeConfig,
    sizes: TableSizes,
    consent: RebuildConsent,
}

impl Replayer {
    fn object_ids(&self, node: NodeEpoch) -> Arc<ObjectIdAllocator> {
        ObjectIdAllocator::on_behalf_while(node, self.bucket.host().random(), self.liveness.clone())
    }

    /// The cluster's time when the backup was taken, if the `root` is a restore's. Its marker has the backup's time in
    /// place of a count of commits.
    async fn time_of_backup(&self, root: &Root) -> Option<Timestamp> {
        let marker =
            self.markers.iter().find(|it| it.node == root.node && root.body.is_of_restore())?;
        let clock_lead = time_setting::read(&self.bucket).await.unwrap_or_default().largest_lead();
        Some(Timestamp(marker.commits.saturating_sub(clock_lead.as_millis() as u64)))
    }

    /// Fences and replays the WAL of one node, given its `roots`. Returns their whole manifests.
    async fn recover(self: Arc<Self>, roots: Vec<Root>) -> Result<Vec<TableRow>, RebuildError> {
        let Self { bucket, log_stores, runs, budget, config, .. } = &*self;
        let node = roots[0].node;
        let MarkerBody { seed, trim, .. } = *roots[0].body;
        let rows = |root: &Root| {
            Vec::from_iter(root.shard().tables.iter().map(|it| it.row(root.range.start)))
        };
        let mut rebuilt = RebuiltShards {
            replayer: &self,
            backed_up: self.time_of_backup(&roots[0]).await,
            node,
            seed,
            lease: self.object_ids(node).lease(),
            tables: roots.iter().flat_map(rows).collect(),
            cut_short: Vec::new(),
            sorted: Vec::new(),
            repair_uploads: Vec::new(),
        };
        let shards = Vec::from_iter(roots.iter().map(Root::free_shard));
        let manifests =
            shards.iter().map(|it| Manifest::from_rows(it.range, &rebuilt.tables).map(Arc::new));
        let manifests = manifests.collect::<Result<_, _>>()?;
        for (log, awaiting) in deferred_logs(&shards) {
            let wanted = WantedEntries::of(seed, &awaiting);
            let mut reader = DeferredReader::open(bucket, log_stores, budget, &log, wanted).await;
            while let Some(range) = reader.next_range(config.largest_checkpoint_bytes()).await? {
                rebuilt.add_checkpoint(&awaiting, range).await;
            }
            if let Some(gap) = reader.gap() {
                rebuilt.cut_short_at(gap, log.wal.node, &awaiting).await?;
            }
        }

        let buckets = log_stores.buckets(&roots[0].body.log_buckets);
        let (mut known, _) = add_stored_witnesses(bucket, &buckets, roots[0].wal()).await;
        // The root may be an older marker than its node's last, with all that follows it trimmed.
        known.stated = known.stated.max(runs.wal_end(node));
        if let Some(wal) = self.witness.wals.get(&node) {
            known = known.witnessed(wal.durable, &wal.rings);
        }
        let log = known.log;
        let mut reader = WalReader::open(&buckets, budget, known, ReadPurpose::Seal).await;
        while let Some(range) = reader.next_range(config.largest_checkpoint_bytes()).await? {
            rebuilt.add_checkpoint(&shards, range).await;
        }
        if let Err(gap) = reader.outcome() {
            rebuilt.cut_short_at(gap, node, &shards).await?;
            fence_all_keys(&buckets, log, trim).await;
        }
        if rebuilt.backed_up.is_none() {
            EndCopy::fence(bucket, node).await;
        }
        rebuilt.make_up_for_gaps().await?;
        rebuilt.sort_runs(&shards).await?;
        // An owner ends a shard's earlier era before it marks the shard in the new one.
        for shards in Vec::from_iter(shards.chunk_by(|a, b| a.epoch.era() == b.epoch.era())) {
            let era = shards[0].epoch.era();
            if era < self.era && !self.era.is_of_upgrade() {
                rebuilt.end_at(BatchNo(0), Some(era), shards).await?;
            }
        }

        // If the address leads to two buckets at once, an upload and its read-back may both have gone astray.
        let run_reader = RunReader::new(bucket.clone(), config.cache_sizes()).into();
        let committed = CommittedObjects { run_reader, seed, manifests };
        let uploads = [rebuilt.lease.unconfirmed_keys(), rebuilt.repair_uploads].concat();
        if !self.proofs.prove(bucket, &self.claim_key, Some(&committed), uploads).await {
            return Err(RebuildError::Swapped);
        }
        Ok(rebuilt.tables)
    }
}

/// The shards of one root's node, while WALs are replayed into them.
struct RebuiltShards<'a> {
    replayer: &'a Replayer,
    node: NodeEpoch,
    /// The time of the backup, if the root is a restore's.
    backed_up: Option<Timestamp>,
    seed: HashSeed,
    lease: Arc<ObjectIdLease>,
    tables: Vec<TableRow>,
    /// The shards that have met a gap. Each has the epoch and the batch of its first.
    cut_short: Vec<(Shard, BatchNo)>,
    /// The shards whose runs have been checked for their order.
    sorted: Vec<HashRange>,
    /// The keys of the objects that repairs of that order have written.
    repair_uploads: Vec<String>,
}

impl RebuiltShards<'_> {
    async fn add_checkpoint(
        &mut self,
        shards: &[Shard],
        BatchRange { mut batches, end }: BatchRange,
    ) {
        let (Replayer { bucket, config, .. }, seed) = (self.replayer, self.seed);
        // The other entries are of shards that have moved on, and are in their new roots.
        for batch in &mut batches {
            batch.retain(|entry| {
                let hash = seed.hash(&entry.name);
                shards.iter().any(|shard| shard.range.contains(hash))
            });
        }
        let checkpoint = Checkpoint {
            seed,
            sizes: self.replayer.sizes,
            stream_object_bytes: config.stream_object_bytes,
            shards,
            end,
        };
        let written = checkpoint.write(bucket, &self.lease, batches).await;
        let written = written.expect("the other shards' entries have been dropped");
        self.tables.extend(written.iter().map(|it| it.table.row(it.table.hashes.start)));
    }

    /// Ends the WAL of `node` at a gap for the `shards`, if the operator has allowed that.
    async fn cut_short_at(
        &mut self,
        gap: WalGap,
        node: NodeEpoch,
        shards: &[Shard],
    ) -> Result<(), RebuildError> {
        if !self.replayer.consent.accept_loss {
            return Err(RebuildError::Gap(gap.reason));
        }
        tracing::warn!(%node, gap = gap.reason, "going on without the rest of this log");
        for shard in shards {
            if self.cut_short.iter().all(|(known, _)| known.range != shard.range) {
                self.cut_short.push((shard.clone(), gap.from));
            }
        }
        // A repair makes one run of all, so it must not meet those beyond the gap.
        self.sort_runs(shards).await
    }

    /// Joins the WALs that follow a gap to what precedes it, and skips the numbers that the gap may have given out.
    async fn make_up_for_gaps(&mut self) -> Result<(), RebuildError> {
        let Replayer { bucket, config, .. } = self.replayer;
        for (shard, from) in std::mem::take(&mut self.cut_short) {
            let run_reader = RunReader::new(bucket.clone(), config.cache_sizes());
            let manifest = Manifest::from_rows(shard.range, &self.tables)?;
            let lost = self.lost_end(&run_reader, from, None);
            let bridges = write_bridges(&lost, &manifest, shard.epoch).await;
            self.tables.extend(bridges);
            self.end_at(from, None, &[shard]).await?;
        }
        Ok(())
    }

    fn lost_end<'a>(
        &'a self,
        run_reader: &'a RunReader,
        from: BatchNo,
        ended_era: Option<Era>,
    ) -> LostWalEnd<'a> {
        LostWalEnd {
            run_reader,
            lease: &self.lease,
            seed: self.seed,
            sizes: self.replayer.sizes,
            from,
            ended_era,
            backed_up: self.backed_up,
            accepts_loss: self.replayer.consent.accept_loss,
        }
    }

    /// Repairs those of the `shards` whose runs are [out of order](RunOrder).
    async fn sort_runs(&mut self, shards: &[Shard]) -> Result<(), RebuildError> {
        let Replayer { bucket, config, sizes, consent, .. } = self.replayer;
        let run_reader = &RunReader::new(bucket.clone(), config.cache_sizes()).into();
        let repair = RunRepair { run_reader, seed: self.seed, sizes: *sizes, config };
        for shard in shards {
            if self.sorted.contains(&shard.range) {
                continue;
            }
            self.sorted.push(shard.range);
            let manifest = Manifest::from_rows(shard.range, &self.tables)?;
            if repair.order_of(&manifest).await != RunOrder::NeedsRepair {
                continue;
            }
            let object_ids = self.replayer.object_ids(self.node);
            let (rows, lease) = match repair.write_run(&manifest, &object_ids).await {
                Err(_) if consent.accept_loss => continue,
                written => written.map_err(RebuildError::DamagedRun)?,
            };
            self.tables.retain(|row| row.key.shard != shard.id());
            self.tables.extend(rows);
            self.repair_uploads.extend(lease.unconfirmed_keys());
        }
        Ok(())
    }

    /// Adds the runs that stand in for the batches `from` this one on.
    async fn end_at(
        &mut self,
        from: BatchNo,
        ended_era: Option<Era>,
        shards: &[Shard],
    ) -> Result<(), RebuildError> {
        self.sort_runs(shards).await?;
        let Replayer { bucket, config, .. } = self.replayer;
        let run_reader = RunReader::new(bucket.clone(), config.cache_sizes());
        let lost = self.lost_end(&run_reader, from, ended_era);
        let mut written = lost.write_runs(shards, &self.tables).await?;
        self.tables.extend(written.rows);
        written.damaged.pop().map_or(Ok(()), |(_, damage)| Err(RebuildError::DamagedRun(damage)))
    }
}

async fn write(
    host: &Host,
    database: &dyn Database,
    rebuilt: &Rebuilt,
) -> Result<(), RebuildError> {
    retry_until_answered(host, || database.identify(rebuilt.identity.clone())).await;
    retry_until_answered(host, || database.replace(rebuilt)).await;
    let written = retry_until_answered(host, || database.metadata_snapshot(&Wanted::Epochs)).await;
    // A node may have started since, and made a claim of its own. It keeps the secret.
    let is_written = written.pairing.peer_secret == rebuilt.pairing.peer_secret;
    is_written.then_some(()).ok_or(RebuildError::Overtaken)
}
