//! What every part of a node shares, for as long as the process lives.

use std::sync::Arc;

use freshet_admission::Admission;
use freshet_core::cluster::{ClusterMap, Command};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, HashSeed, NameHash, NodeEpoch, StreamName};
use freshet_host::{Backoff, Host, Lane, Network, watch};
use freshet_meta::Database;
use freshet_storage::run::Archive;
use freshet_storage::wal::RecoveryBudget;
use freshet_storage::{Bucket, Store, claim};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::brake::{Brake, Fatal, Mismatch};
use crate::catalog::Catalog;
use crate::claims::Claims;
use crate::follower::Follower;
use crate::pulse::Pulse;
use crate::quarantine::Quarantine;
use crate::relay::Reviews;
use crate::table_hash::TableHasher;

/// Everything outside the node.
#[derive(Clone)]
pub struct World {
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
pub(crate) struct Identity {
    pub seed: HashSeed,
}

impl Versioned for Identity {
    const VERSION: u8 = 2;
}

/// What to do if neither the database nor the bucket has been used.
#[derive(Clone, Copy)]
pub(crate) enum IfEmpty {
    CreateCluster,
    Fail,
}

impl Identity {
    async fn load(catalog: &Catalog, bucket: &Bucket, if_empty: IfEmpty) -> Result<Self, Fatal> {
        if let Some(stored) = catalog.identity().await {
            return Ok(Self::from_bytes(&stored)?);
        }
        // In this order: a claim is made only for a database that has its identity.
        let is_bucket_used = claim::is_superseded(bucket, Generation(0)).await;
        let stored = match (catalog.identity().await, if_empty) {
            (Some(stored), _) => stored,
            (None, _) if is_bucket_used => return Err(Mismatch::OtherCluster.into()),
            (None, IfEmpty::Fail) => return Err(Mismatch::NoCluster.into()),
            (None, IfEmpty::CreateCluster) => {
                tracing::info!("the database and the bucket are unused; creating a new cluster");
                catalog.identify(Self { seed: HashSeed(bucket.host().random()) }.to_bytes()).await
            }
        };
        Ok(Self::from_bytes(&stored)?)
    }
}

pub(crate) struct Base {
    pub config: Config,
    pub host: Host,
    pub admission: Arc<Admission>,
    pub bucket: Bucket,
    pub archive: Arc<Archive>,
    pub recovery_budget: RecoveryBudget,
    pub catalog: Catalog,
    pub follower: Follower,
    pub identity: Identity,
    pub hasher: TableHasher,
    pub brake: Brake,
    pub reviews: Reviews,
    pub pulse: Pulse,
    pub quarantine: Quarantine,
    pub claims: Claims,
}

impl Base {
    pub async fn open(
        host: Host,
        store: Arc<dyn Store>,
        database: Arc<dyn Database>,
        config: Config,
        if_empty: IfEmpty,
    ) -> Result<Arc<Self>, Fatal> {
        let brake = Brake::default();
        let follower = Follower::new(host.clone(), database.clone(), brake.clone());
        let catalog = Catalog::new(host.clone(), database, follower.maps(), brake.clone());
        let bucket = Bucket::new(store, host.clone());
        let identity = Identity::load(&catalog, &bucket, if_empty).await?;
        let archive = Arc::new(Archive::new(bucket.clone(), config.cache_sizes()));
        let reviews = Reviews::default();
        Ok(Arc::new(Self {
            admission: Admission::new(&host, config.threads, config.client_memory()),
            recovery_budget: RecoveryBudget::new(config.recovery_bytes()),
            claims: Claims::default(),
            hasher: TableHasher::new(&host),
            pulse: Pulse::new(host.clone()),
            config,
            host,
            bucket,
            archive,
            catalog,
            follower,
            identity,
            brake,
            reviews,
            quarantine: Quarantine::default(),
        }))
    }

    /// Runs `work` for a process that is no member of the cluster, with the map kept up to date.
    pub async fn run_unjoined<T>(
        self: &Arc<Self>,
        work: impl Future<Output = T>,
    ) -> Result<T, Fatal> {
        let this = self.clone();
        let _follower = self.host.spawn(Lane::Live, async move { this.follower.run().await });
        self.brake.guard(work).await
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.follower.map()
    }

    pub fn hash(&self, name: &StreamName) -> NameHash {
        self.identity.seed.hash(name)
    }

    /// Returns once the epoch is sealed, by whomever.
    pub async fn seal(&self, epoch: NodeEpoch) {
        let mut backoff = Backoff::new(&self.host, "sealing a node epoch");
        while let Err(error) = self.catalog.seal(epoch).await {
            backoff.wait(error).await;
        }
    }

    /// Proposes a command, once, and waits for a map that shows it. Only time is lost if that fails.
    pub async fn enact(&self, command: &Command) {
        if let Ok(position) = self.catalog.propose(command).await {
            self.follower.reach(position).await;
        }
    }
}
