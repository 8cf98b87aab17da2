//! What every part of a node shares, for as long as the process lives.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command};
use freshet_core::codec::Versioned;
use freshet_core::{HashSeed, NameHash, StreamName};
use freshet_host::{Host, Network, watch};
use freshet_meta::Database;
use freshet_storage::run::Archive;
use freshet_storage::wal::RecoveryBudget;
use freshet_storage::{Bucket, Store};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::brake::{Brake, Fatal};
use crate::catalog::Catalog;
use crate::follower::Follower;
use crate::marks::CheckedIncarnation;
use crate::pairing::Pairing;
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
    pub cluster: u64,
    pub seed: HashSeed,
    /// Whoever can read the database is a peer.
    pub secret: [u64; 4],
}

impl Versioned for Identity {
    const VERSION: u8 = 1;
}

pub(crate) struct Base {
    pub config: Config,
    pub host: Host,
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
    pub checked_incarnation: CheckedIncarnation,
}

impl Base {
    pub async fn open(
        host: Host,
        store: Arc<dyn Store>,
        database: Arc<dyn Database>,
        config: Config,
        pairing: Pairing,
    ) -> Result<Arc<Self>, Fatal> {
        let brake = Brake::default();
        let follower = Follower::new(host.clone(), database.clone(), brake.clone());
        let catalog = Catalog::new(host.clone(), database, follower.maps(), brake.clone());
        let bucket = Bucket::new(store, host.clone());
        let identity = pairing.establish(&catalog, &bucket).await?;
        let archive = Arc::new(Archive::new(bucket.clone(), config.cache_sizes()));
        let reviews = Reviews::default();
        Ok(Arc::new(Self {
            recovery_budget: RecoveryBudget::new(config.recovery_bytes()),
            checked_incarnation: CheckedIncarnation::default(),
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

    pub fn map(&self) -> Arc<ClusterMap> {
        self.follower.map()
    }

    pub fn hash(&self, name: &StreamName) -> NameHash {
        self.identity.seed.hash(name)
    }

    /// Proposes a command, once, and waits for a map that shows it. Only time is lost if that fails.
    pub async fn enact(&self, command: &Command) {
        if let Ok(position) = self.catalog.propose(command).await {
            self.follower.reach(position).await;
        }
    }
}
