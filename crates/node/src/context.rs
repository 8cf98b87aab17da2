//! What every part of a node shares, for as long as the process lives.

use std::sync::Arc;

use freshet_admission::Admission;
use freshet_core::cluster::{ClusterMap, Command};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, HashSeed, NameHash, NodeEpoch, StreamName};
use freshet_host::{Backoff, Host, Network, ThreadPool, watch};
use freshet_meta::Database;
use freshet_storage::lsm::RunReader;
use freshet_storage::wal::RecoveryBudget;
use freshet_storage::{RetryingStore, Store, claim};
use serde::{Deserialize, Serialize};

use crate::NodeConfig;
use crate::fatal::{Fatal, FatalSignal, Mismatch};
use crate::fork_ref_checks::ForkRefCheckQueue;
use crate::metadata::MetadataClient;
use crate::metadata::claims::Claims;
use crate::metadata::map_watcher::MapWatcher;
use crate::pause_detector::PauseDetector;
use crate::quarantine::Quarantine;
use crate::table_hash::TableHasher;

/// Everything outside the node.
#[derive(Clone)]
pub struct Environment {
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub store: Arc<dyn Store>,
    pub database: Arc<dyn Database>,
}

/// Waits until `test` finds something in a watched value.
pub(crate) async fn until<T, R>(
    value: &watch::Sender<T>,
    mut test: impl FnMut(&T) -> Option<R>,
) -> R {
    let mut changes = value.subscribe();
    loop {
        if let Some(found) = test(&changes.borrow_and_update()) {
            return found;
        }
        changes.changed().await;
    }
}

/// Drawn by a cluster's first node, and kept in its database.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClusterIdentity {
    pub seed: HashSeed,
}

impl Versioned for ClusterIdentity {
    const VERSION: u8 = 2;
}

/// What to do if neither the database nor the bucket has been used.
#[derive(Clone, Copy)]
pub(crate) enum IfEmpty {
    CreateCluster,
    Fail,
}

impl ClusterIdentity {
    async fn load(
        metadata: &MetadataClient,
        bucket: &RetryingStore,
        if_empty: IfEmpty,
    ) -> Result<Self, Fatal> {
        if let Some(stored) = metadata.identity().await {
            return Ok(Self::from_bytes(&stored)?);
        }
        // In this order: a claim is made only for a database that has its identity.
        let is_bucket_used = claim::is_superseded(bucket, Generation(0)).await;
        let stored = match (metadata.identity().await, if_empty) {
            (Some(stored), _) => stored,
            (None, _) if is_bucket_used => return Err(Mismatch::OtherCluster.into()),
            (None, IfEmpty::Fail) => return Err(Mismatch::NoCluster.into()),
            (None, IfEmpty::CreateCluster) => {
                tracing::info!("the database and the bucket are unused; creating a new cluster");
                metadata.identify(Self { seed: HashSeed(bucket.host().random()) }.to_bytes()).await
            }
        };
        Ok(Self::from_bytes(&stored)?)
    }
}

pub(crate) struct NodeContext {
    pub config: NodeConfig,
    pub host: Host,
    pub admission: Arc<Admission>,
    pub bucket: RetryingStore,
    pub run_reader: Arc<RunReader>,
    pub recovery_budget: RecoveryBudget,
    pub metadata: MetadataClient,
    pub map_watcher: MapWatcher,
    pub identity: ClusterIdentity,
    pub hasher: TableHasher,
    pub fatal: FatalSignal,
    pub ref_checks: ForkRefCheckQueue,
    pub pause_detector: PauseDetector,
    pub quarantine: Quarantine,
    pub claims: Claims,
}

impl NodeContext {
    pub async fn open(
        host: Host,
        store: Arc<dyn Store>,
        database: Arc<dyn Database>,
        config: NodeConfig,
        if_empty: IfEmpty,
    ) -> Result<Arc<Self>, Fatal> {
        let fatal = FatalSignal::default();
        let map_watcher = MapWatcher::new(host.clone(), database.clone(), fatal.clone());
        let metadata =
            MetadataClient::new(host.clone(), database, map_watcher.maps(), fatal.clone());
        let bucket = RetryingStore::new(store, host.clone());
        let identity = ClusterIdentity::load(&metadata, &bucket, if_empty).await?;
        let run_reader = Arc::new(RunReader::new(bucket.clone(), config.cache_sizes()));
        let ref_checks = ForkRefCheckQueue::default();
        Ok(Arc::new(Self {
            admission: Admission::new(&host, config.threads, config.client_memory()),
            recovery_budget: RecoveryBudget::new(config.recovery_bytes()),
            claims: Claims::default(),
            hasher: TableHasher::new(&host),
            pause_detector: PauseDetector::new(host.clone()),
            config,
            host,
            bucket,
            run_reader,
            metadata,
            map_watcher,
            identity,
            fatal,
            ref_checks,
            quarantine: Quarantine::default(),
        }))
    }

    /// Runs `work` for a process that is no member of the cluster, with the map kept up to date.
    pub async fn run_unjoined<T>(
        self: &Arc<Self>,
        work: impl Future<Output = T>,
    ) -> Result<T, Fatal> {
        let this = self.clone();
        let _follower =
            self.host.spawn(ThreadPool::Requests, async move { this.map_watcher.run().await });
        self.fatal.run_until_stopped(work).await
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map_watcher.map()
    }

    pub fn hash(&self, name: &StreamName) -> NameHash {
        self.identity.seed.hash(name)
    }

    /// Returns once the epoch is sealed, by whomever.
    pub async fn seal(&self, epoch: NodeEpoch) {
        let mut backoff = Backoff::new(&self.host, "sealing a node epoch");
        while let Err(error) = self.metadata.seal(epoch).await {
            backoff.wait(error).await;
        }
    }

    /// Proposes a command, once, and waits for a map that shows it. Only time is lost if that fails.
    pub async fn enact(&self, command: &Command) {
        if let Ok(position) = self.metadata.propose(command).await {
            self.map_watcher.reach(position).await;
        }
    }
}
