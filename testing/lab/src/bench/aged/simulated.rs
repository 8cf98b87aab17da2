//! A cluster of real nodes on the simulated clock. It has one writer, and a standby for each failover.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use freshet_client::Item;
use freshet_core::StreamName;
use freshet_core::cluster::Command;
use freshet_core::codec::Versioned;
use freshet_core::listing::ListPage;
use freshet_core::stream::{Answer, Refusal};
use freshet_host::Event;
use freshet_meta::{Database, MemoryDatabase, Wanted};
use freshet_node::{Node, NodeConfig};
use freshet_sim::sandbox::{self, Machines, NodeProcess};
use freshet_storage::lsm::{Manifest, Table};
use futures::future::join_all;

use super::population::Servers;
use super::projection::Usage;
use super::reduction::Reduction;
use super::store::CountingStore;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The events that [`Usage`] counts.
const COUNTED: [Event; 3] = [Event::Checkpointed, Event::Compacted, Event::StreamLoaded];

/// Starts a simulation on a thread of its own, and returns the function that waits for it.
pub fn simulate<T: Send + 'static>(
    seed: u64,
    main: impl Future<Output = Result<T>> + Send + 'static,
) -> impl FnOnce() -> Result<T> {
    let thread = thread::spawn(move || sandbox::run(seed, main));
    || thread.join().ok().context("the simulation panicked")?
}

pub struct SimulatedCluster {
    machines: Machines,
    pub store: Arc<CountingStore>,
    database: Arc<MemoryDatabase>,
    config: NodeConfig,
    shards_in_use: usize,
    writer: NodeProcess,
    /// The writer's events when the counting began.
    events_before: [u64; 3],
}

impl SimulatedCluster {
    pub async fn start(full_size: &NodeConfig, reduction: Reduction) -> Result<Self> {
        Self::start_with(reduction.scale(full_size), reduction.shards as usize).await
    }

    pub async fn start_with(config: NodeConfig, shards_in_use: usize) -> Result<Self> {
        let mut machines = Machines::default();
        let store = Arc::<CountingStore>::default();
        let database = Arc::new(MemoryDatabase::new(sandbox::true_time));
        let writer = machines.start(store.clone(), database.clone(), config.clone()).await?;
        let cluster = Self {
            machines,
            store,
            database,
            config,
            shards_in_use,
            writer,
            events_before: [0; 3],
        };
        cluster.until_served().await?;
        Ok(cluster)
    }

    pub fn node(&self) -> &Node {
        &self.writer.node
    }

    /// Starts a standby, and then kills the writer. The standby gets its weight only now, or the
    /// balancer would have shared the shards out.
    pub async fn kill_writer(&mut self) -> Result<()> {
        let config = NodeConfig { weight: 0, ..self.config.clone() };
        self.writer =
            self.machines.start(self.store.clone(), self.database.clone(), config).await?;
        let node = self.node().epoch().context("the standby has been sealed")?;
        Ok(self.node().propose(Command::SetWeight { node, weight: 1 }).await?)
    }

    /// Waits until the writer has every shard.
    async fn until_served(&self) -> Result<()> {
        let deadline = sandbox::now() + FAILOVER_TIMEOUT;
        while self.node().gauges().shards != self.node().map().shards().len() {
            ensure!(sandbox::now() < deadline, "the writer has not got every shard");
            sandbox::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the writer has every shard, and has been idle for long enough to drop its cached
    /// blocks. A new owner fetches whole directories if they are as small as they are here.
    pub async fn until_cold(&self) -> Result<()> {
        self.until_served().await?;
        let mut busy_at = sandbox::now();
        while sandbox::now() - busy_at < self.config.idle_after * 3 / 5 {
            sandbox::sleep(POLL_INTERVAL * 10).await;
            let gauges = self.node().gauges();
            if gauges.compactions_due + gauges.uncheckpointed_bytes > 0 {
                busy_at = sandbox::now();
            }
        }
        Ok(())
    }

    pub fn begin_counting(&mut self) {
        *self.store.usage.lock() = Usage::default();
        self.events_before = COUNTED.map(|event| self.node().host().count(event));
    }

    /// The counts since they began. There must have been no failover since.
    pub fn usage(&self, appended_bytes: u64) -> Usage {
        let since = |at: usize| self.node().host().count(COUNTED[at]) - self.events_before[at];
        let [checkpoints, compactions, cold_loads] = [0, 1, 2].map(|at| since(at) as f64);
        let appended_bytes = appended_bytes as f64;
        Usage { appended_bytes, checkpoints, compactions, cold_loads, ..*self.store.usage.lock() }
    }

    /// The committed manifest of the first shard.
    pub async fn first_manifest(&self) -> Result<Manifest> {
        let rows = self.database.metadata_snapshot(&Wanted::Everything).await?.tables;
        Ok(Manifest::from_rows(self.node().map().shards()[0].range, &rows)?)
    }

    /// The rows of all manifests.
    pub async fn tables(&self) -> Result<Vec<Table>> {
        let rows = self.database.metadata_snapshot(&Wanted::Everything).await?.tables;
        Ok(rows.iter().map(|row| Table::from_bytes(&row.table)).collect::<Result<_, _>>()?)
    }
}

#[async_trait]
impl Servers for SimulatedCluster {
    fn takes(&self, name: &StreamName) -> bool {
        self.node().seed().hash(name) < self.node().map().shards()[self.shards_in_use].id()
    }

    fn now(&self) -> Duration {
        sandbox::now()
    }

    async fn sleep(&self, duration: Duration) {
        sandbox::sleep(duration).await;
    }

    async fn batch(&self, items: Vec<Item>) -> Result<Vec<Result<Answer, Refusal>>> {
        let mut outcomes = Vec::new();
        // Each stream's calls are adjacent, and its producer's counter keeps them in order.
        for group in items.chunks(4096) {
            let calls = group.iter().map(|it| self.node().call(it.name.clone(), it.op.clone()));
            outcomes.extend(join_all(calls).await);
        }
        Ok(outcomes)
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage> {
        Ok(self.node().list(prefix, after, limit).await?)
    }
}
