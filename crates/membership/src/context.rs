//! The services that every part of a node shares, for as long as the process lives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use freshet_admission::Admission;
use freshet_core::cluster::expected_nodes::ExpectedNodes;
use freshet_core::cluster::{ClusterMap, Command, RecentLatencies, WalGap};
use freshet_core::{ClusterLife, NameHash, NodeEpoch, StreamName};
use freshet_host::{Host, Instant, Task, ThreadPool};
use freshet_meta::{Database, Pairing};
use freshet_storage::lsm::{RunReader, TableSizes};
use freshet_storage::wal::{GapReport, LogStores, RecoveryBudget, StoreOpener};
use freshet_storage::{RetryingStore, Store, keys};
use parking_lot::Mutex;

use crate::config::NodeConfig;
use crate::fatal::{Fatal, FatalSignal};
use crate::fork_ref_checks::ForkRefCheckQueue;
use crate::metadata::{
    BucketCheck, BucketClaims, ClusterClock, ClusterIdentity, IfEmpty, MapWatcher, MetadataClient,
    RollbackCheck,
};
use crate::owner_progress::OwnerProgress;
use crate::pause_detector::PauseDetector;
use crate::quarantine::Quarantine;
use crate::receive_memory::ReceiveMemory;
use crate::refusals::Refusals;
use crate::table_hash::TableHasher;
use crate::testimony::Testimonies;

pub struct NodeContext {
    pub config: NodeConfig,
    pub host: Host,
    pub started_at: Instant,
    pub admission: Arc<Admission>,
    pub bucket: RetryingStore,
    pub log_stores: Arc<LogStores>,
    pub run_reader: Arc<RunReader>,
    pub recovery_budget: RecoveryBudget,
    pub receive_memory: ReceiveMemory,
    pub metadata: Arc<MetadataClient>,
    pub map_watcher: Arc<MapWatcher>,
    pub clock: Arc<ClusterClock>,
    pub identity: ClusterIdentity,
    pub hasher: TableHasher,
    pub fatal: FatalSignal,
    pub ref_checks: ForkRefCheckQueue,
    pub refusals: Refusals,
    /// The reports that this node's relay is to pass on: their owners, and when the clients will be back.
    pub cut_off_reports: Mutex<BTreeMap<NodeEpoch, Instant>>,
    /// The nodes that have reported that they reach this one, since the controller last looked, and when.
    pub reach_reports: Mutex<BTreeMap<NodeEpoch, Instant>>,
    /// The latest epoch in which any node has connected to this one. The map may not have reached its `Join`.
    pub newest_caller: Mutex<NodeEpoch>,
    pub expected_nodes: Mutex<ExpectedNodes>,
    pub owner_progress: OwnerProgress,
    pub pause_detector: PauseDetector,
    pub quarantine: Quarantine,
    pub testimonies: Testimonies,
    pub rollback_check: Arc<RollbackCheck>,
    pub claims: Arc<BucketClaims>,
    pub bucket_check: BucketCheck,
    /// The bytes sent and received on the links that this node has dialled to other zones. Only the
    /// dialling end counts, so the sum over all nodes has each byte once.
    pub cross_zone_bytes: AtomicU64,
    /// What the next heartbeat says of this node's latencies.
    pub latencies: Mutex<RecentLatencies>,
}

impl NodeContext {
    /// Tells backups and rebuilds of a gap in the WAL of `node`, unless another database's nodes have deleted it.
    pub async fn report_gap(&self, node: NodeEpoch, gap: &WalGap) {
        self.claims.check_not_deposed().await;
        let reason = gap.reason.clone();
        GapReport { stated_end: gap.stated_end, gone_on: Vec::new(), reason }
            .save(&self.bucket, node)
            .await;
    }

    /// Waits for the database, and reads the cluster's identity from it. Starts no task.
    pub async fn open(
        host: Host,
        store: Arc<dyn Store>,
        open_log_store: StoreOpener,
        database: Arc<dyn Database>,
        config: NodeConfig,
        if_empty: IfEmpty,
    ) -> Result<Arc<Self>, Fatal> {
        let (started_at, fatal) = (host.now(), FatalSignal::default());
        let map_watcher = Arc::new(MapWatcher::new(host.clone(), database.clone(), fatal.clone()));
        let metadata = Arc::new(MetadataClient::new(
            host.clone(),
            database,
            map_watcher.clone(),
            fatal.clone(),
        ));
        let bucket = RetryingStore::new(store, host.clone());
        let identity = ClusterIdentity::load(&metadata, &bucket, if_empty).await?;
        let log_stores = Arc::new(LogStores::new(&bucket, open_log_store));
        let rollback_check = Arc::new(RollbackCheck {
            bucket: bucket.clone(),
            metadata: metadata.clone(),
            map_watcher: map_watcher.clone(),
            fatal: fatal.clone(),
        });
        let claims = Arc::new(BucketClaims::new(rollback_check.clone(), &config));
        let bucket_check = BucketCheck {
            host: host.clone(),
            bucket: bucket.clone(),
            claims: claims.clone(),
            fatal: fatal.clone(),
            proofs: Default::default(),
        };
        let run_reader = RunReader::new(bucket.clone(), config.cache_sizes());
        Ok(Arc::new(Self {
            run_reader: Arc::new(run_reader.with_segments(config.tuning.segment_bytes)),
            admission: Admission::new(&host, config.threads, config.client_memory()),
            recovery_budget: RecoveryBudget::new(config.recovery_bytes()),
            receive_memory: ReceiveMemory::new(
                config.link_windows_bytes(),
                config.link_room_bytes(),
            ),
            clock: Arc::new(ClusterClock::new(
                bucket.clone(),
                metadata.clone(),
                map_watcher.clone(),
            )),
            hasher: TableHasher::new(&host),
            expected_nodes: ExpectedNodes::new(config.writer_load).into(),
            owner_progress: OwnerProgress::default(),
            pause_detector: PauseDetector::new(host.clone()),
            testimonies: Testimonies::new(&host),
            ref_checks: ForkRefCheckQueue::default(),
            refusals: Refusals::new(host.clone(), identity.seed, map_watcher.clone()),
            cut_off_reports: Mutex::default(),
            reach_reports: Mutex::default(),
            newest_caller: Mutex::default(),
            quarantine: Quarantine::new(
                host.clone(),
                log_stores.clone(),
                metadata.clone(),
                map_watcher.clone(),
            ),
            config,
            host,
            started_at,
            bucket,
            log_stores,
            metadata,
            map_watcher,
            identity,
            fatal,
            rollback_check,
            claims,
            bucket_check,
            cross_zone_bytes: AtomicU64::new(0),
            latencies: Mutex::default(),
        }))
    }

    /// Finds the cluster's WALs in the log buckets, given the pairing that has been checked.
    pub fn open_log_folder(&self, Pairing { bucket_name, life, .. }: &Pairing) {
        self.log_stores.set_folder(keys::log_bucket_folder(self.identity.seed, bucket_name, *life));
    }

    /// Keeps the map up to date until the task is dropped. A saturated node must not judge a failure by an old one.
    pub fn spawn_map_watcher(self: &Arc<Self>) -> Task<()> {
        let context = self.clone();
        self.host.spawn(ThreadPool::Control, async move { context.map_watcher.run_forever().await })
    }

    /// Runs `work` for a process that is no member of the cluster, with the map kept up to date.
    pub async fn run_unjoined<T>(
        self: &Arc<Self>,
        work: impl Future<Output = T>,
    ) -> Result<T, Fatal> {
        let _map_watcher = self.spawn_map_watcher();
        self.fatal.run_until_stopped(work).await
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map_watcher.map()
    }

    /// The life with which feed positions are signed, and to which subscriptions belong.
    pub fn life(&self) -> Option<ClusterLife> {
        let era = self.map_watcher.peek(|map| map.position.era());
        ClusterLife::in_era(self.claims.pairing().life, era)
    }

    /// How a table that is begun now is to be written.
    pub fn table_sizes(&self) -> TableSizes {
        TableSizes { version: self.map().version(), ..self.config.sizes() }
    }

    /// For how long the database has not answered this node's reads, heartbeats or commits.
    pub fn database_silence(&self) -> Duration {
        self.map_watcher.silence().max(self.metadata.write_silence())
    }

    /// Logs the upgrade of a cluster with this `pairing`, if an earlier release has created it. The map shows
    /// that by itself only if it comes from a snapshot of that release, which a young cluster lacks.
    pub async fn log_upgrade(&self, pairing: &Pairing) {
        if pairing.life.is_none() && !self.map().has_repaired_all_refs() {
            self.metadata.propose_with_retries(&Command::Upgraded).await;
        }
    }

    pub fn hash(&self, name: &StreamName) -> NameHash {
        self.identity.seed.hash(name)
    }
}
