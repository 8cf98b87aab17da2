//! A whole cluster of real processes on loopback, from its start to its end.

mod harm;
pub mod inspect;

use std::ops::Range;
use std::path::{self, Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context, Result};
use freshet_fake_s3::{LogStores, StoreControl};
use futures::future::try_join_all;
use nix::sys::signal::Signal;

use crate::admin::{self, Admin, ClusterView};
use crate::balancer::Balancer;
use crate::cores::Pinning;
use crate::issuer::Issuer;
use crate::logs::Logs;
use crate::network::Network;
use crate::node::{Node, Recipe};
use crate::programs;
use crate::sql::Postgres;
use crate::state::State;
use crate::store_server::{StoreChoice, StoreServer};
use crate::wait::Patience;

/// The nodes are dealt out to this many zones, in turn.
const ZONES: usize = 3;
/// The flag for a cluster in which every node owns shards, however light the load is.
pub const EVERY_NODE_A_WRITER: &str = "--writer-load=0";
/// The writers of a cluster under test: one to fail, one to take over, and one that must not notice.
pub const FEWEST_WRITERS: usize = 3;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub nodes: usize,
    /// The nodes' `--min-writers`, unless [`Self::node_flags`] has it. With `None` they have their own default.
    pub min_writers: Option<usize>,
    /// Added to every `freshet serve`. A `--sql` among them takes the place of the cluster's database.
    pub node_flags: Vec<String>,
    pub node_env: Vec<(&'static str, String)>,
    /// The `freshet` program. By default, `$FRESHET_BIN` or the one that was built with the lab.
    pub server: Option<PathBuf>,
    /// Cores for each of the first nodes.
    pub pinning: Option<Pinning>,
    /// With more than 0, the nodes ask for tokens, and [`State::tokens`] has one for each tenant.
    pub tenants: usize,
    pub store: StoreChoice,
    /// Only with the lab's own store.
    pub log_stores: LogStores,
    /// Have the lab's own store keep its objects in the temporary directory, and not in memory.
    pub store_on_disk: bool,
    /// Put PgBouncer, in transaction mode, in front of PostgreSQL.
    pub pgbouncer: bool,
    /// Spread connections to [`State::balancer_url`] over the nodes.
    pub balancer: bool,
    /// Send the nodes' traffic through proxies in this process, for [`Cluster::cut`].
    pub cuttable: bool,
    /// Let the database and the store go first when the nodes want all of the machine's cores.
    pub nice_nodes: bool,
    /// Where to keep the logs. By default they are kept only after a failure.
    pub log_dir: Option<PathBuf>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            nodes: 3,
            min_writers: Some(FEWEST_WRITERS),
            node_flags: Vec::new(),
            node_env: Vec::new(),
            server: None,
            pinning: None,
            tenants: 0,
            store: StoreChoice::default(),
            log_stores: LogStores::default(),
            store_on_disk: false,
            pgbouncer: false,
            balancer: false,
            cuttable: false,
            nice_nodes: false,
            log_dir: None,
        }
    }
}

/// PostgreSQL, a store and nodes numbered from 0. None of them outlives this value or the lab.
///
/// A cluster that is dropped without [`Cluster::stop`] has failed, and shows the ends of its logs.
pub struct Cluster {
    // Fields are dropped in this order: first the nodes, then what they need, and the logs last.
    nodes: Vec<Node>,
    balancer: Option<Balancer>,
    network: Option<Network>,
    store: StoreServer,
    sql: Postgres,
    admin: Admin,
    recipe: Recipe,
    pinning: Option<Pinning>,
    issuer: Option<Issuer>,
    tokens: Vec<String>,
    admin_token: Option<String>,
    logs: Logs,
}

impl Cluster {
    /// Returns when every node is ready. Shards may still be moving: see [`Self::wait_balanced`].
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let logs = Logs::new(options.log_dir.as_deref())?;
        let (sql_log, store_log) = (logs.file("sql"), logs.file("store"));
        let (sql, store) = tokio::try_join!(
            Postgres::start(&sql_log, options.pgbouncer),
            StoreServer::start(options.store, options.store_on_disk, &store_log),
        )?;
        if let Some(control) = &store.control {
            control.set_log_latency(options.log_stores.log_latency).await?;
        }
        let issuer = (options.tenants > 0).then(Issuer::new).transpose()?;
        let admin_token = issuer.as_ref().map(Issuer::admin_token).transpose()?;
        let admin = Admin::with_token(admin_token.as_deref().map(str::parse).transpose()?)?;
        // Not a flag, so that older servers still start.
        let min_writers = options.min_writers.map(|it| ("FRESHET_MIN_WRITERS", it.to_string()));
        let recipe = Recipe {
            server: options.server.map_or_else(programs::freshet, |it| Ok(path::absolute(it)?))?,
            store: options.store,
            flags: issuer
                .iter()
                .map(Issuer::node_flag)
                .chain(options.log_stores.node_flag())
                .chain(options.node_flags)
                .collect(),
            env: min_writers.into_iter().chain(options.node_env).collect(),
            nice: options.nice_nodes,
        };
        let mut cluster = Self {
            nodes: Vec::new(),
            balancer: options.balancer.then(Balancer::open).transpose()?,
            network: options.cuttable.then(|| Network::new(admin.clone())),
            store,
            sql,
            admin,
            recipe,
            pinning: options.pinning,
            issuer,
            tokens: Vec::new(),
            admin_token,
            logs,
        };
        for tenant in 0..options.tenants {
            cluster.tokens.push(cluster.token_for(&format!("tenant-{tenant}"))?);
        }
        cluster.add_nodes(options.nodes).await?;
        Ok(cluster)
    }

    /// The addresses in it never change, and no cut affects them.
    pub fn state(&self) -> State {
        State {
            nodes: self.nodes.iter().map(Node::state).collect(),
            store_url: format!("http://{}", self.store.address()),
            store_pid: self.store.process.pid(),
            sql_url: self.sql.url(),
            sql_pid: self.sql.pid(),
            balancer_url: self.balancer.as_ref().map(Balancer::url),
            tokens: self.tokens.clone(),
            admin_token: self.admin_token.clone(),
            signing_key: self.issuer.as_ref().map(Issuer::signing_key),
        }
    }

    /// A token with which `subject` may read and write every stream.
    pub fn token_for(&self, subject: &str) -> Result<String> {
        self.issuer.as_ref().context("the cluster has no tenants")?.tenant_token(subject)
    }

    /// Holds `node-N.log`, `sql.log` and `store.log`.
    pub fn log_dir(&self) -> &Path {
        self.logs.dir()
    }

    pub fn sql(&mut self) -> &mut Postgres {
        &mut self.sql
    }

    /// The store's counts and faults. SeaweedFS and Azurite have neither.
    pub fn store_control(&self) -> Option<&StoreControl> {
        self.store.control.as_ref()
    }

    pub async fn view(&self, node: usize) -> Result<ClusterView> {
        self.admin.view(&self.nodes[node].state().admin_url).await
    }

    /// Waits for a node that is expected to give up by itself.
    pub async fn wait_exit(&mut self, node: usize) -> Result<ExitStatus> {
        self.nodes[node].end(None).await.with_context(about(node))
    }

    /// [`Self::spawn`], then [`Self::wait_ready`].
    pub async fn restart(&mut self, node: usize) -> Result<()> {
        self.spawn(node).await?;
        self.wait_ready(node).await
    }

    /// Starts a node anew, on its ports and in an empty directory. If it still runs, kills it first.
    pub async fn spawn(&mut self, node: usize) -> Result<()> {
        if self.nodes[node].is_up() {
            self.kill(node).await?;
        }
        self.launch(node)
    }

    pub async fn wait_ready(&mut self, node: usize) -> Result<()> {
        self.nodes[node].wait_ready(&self.admin).await.with_context(about(node))
    }

    /// Replaces [`ClusterOptions::server`] for the nodes and commands that are started from now.
    pub fn set_server(&mut self, server: PathBuf) {
        self.recipe.server = server;
    }

    /// Adds to [`ClusterOptions::node_flags`] for the processes that are started from now.
    pub fn add_node_flag(&mut self, flag: &str) {
        self.recipe.flags.push(flag.to_owned());
    }

    /// Leaves one of [`ClusterOptions::node_flags`] out for the processes that are started from now.
    pub fn remove_node_flag(&mut self, flag: &str) {
        self.recipe.flags.retain(|other| other != flag);
    }

    /// Stops all nodes in good order, and starts them anew on these cores.
    pub async fn restart_on(&mut self, pinning: Pinning) -> Result<()> {
        let all = Vec::from_iter(0..self.nodes.len());
        self.terminate_together(&all).await?;
        self.pinning = Some(pinning);
        all.iter().try_for_each(|&node| self.launch(node))?;
        for node in all {
            self.wait_ready(node).await?;
        }
        self.wait_balanced().await
    }

    /// Starts this many more nodes together, and returns their numbers when all are ready.
    pub async fn add_nodes(&mut self, count: usize) -> Result<Range<usize>> {
        let added = self.nodes.len()..self.nodes.len() + count;
        added.clone().try_for_each(|_| self.spawn_new_node())?;
        for node in added.clone() {
            self.wait_ready(node).await?;
        }
        Ok(added)
    }

    /// Waits until all shards are shared fairly among writers that are neither down, paused nor cut.
    pub async fn wait_balanced(&mut self) -> Result<()> {
        let patience = Patience::new();
        loop {
            self.ensure_no_crash()?;
            match self.check_balanced().await {
                Ok(()) => return Ok(()),
                Err(why) => patience.pause(why).await.context("the cluster is not balanced")?,
            }
        }
    }

    /// Asks one node first, and all only if that one sees balance. Each answer lists every shard, so
    /// polling 80 nodes would take several cores from the cluster that is being measured.
    async fn check_balanced(&self) -> Result<()> {
        if let Some(first) = self.well_nodes().next() {
            let is_balanced = self.view(first).await?.balanced;
            anyhow::ensure!(is_balanced, "node {first} still expects shards to move");
        }
        admin::ensure_balanced(&try_join_all(self.well_nodes().map(|node| self.view(node))).await?)
    }

    /// Fails if a node or the store has ended although the lab did not end it.
    pub fn ensure_no_crash(&mut self) -> Result<()> {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            node.ensure_no_crash().with_context(about(number))?;
        }
        self.store.process.ensure_running()
    }

    /// The nodes that have ended by themselves or by another's hand. They count as down from now.
    pub fn reap(&mut self) -> Vec<(usize, ExitStatus)> {
        let nodes = self.nodes.iter_mut().enumerate();
        nodes.filter_map(|(number, node)| Some((number, node.reap()?))).collect()
    }

    /// Ends every process and removes all data. Fails if anything had crashed.
    pub async fn stop(mut self) -> Result<()> {
        self.ensure_no_crash()?;
        Ok(tokio::task::spawn_blocking(|| self.discard()).await?)
    }

    /// Ends every process and removes all data, whatever became of them.
    pub fn discard(mut self) {
        self.logs.dismiss();
    }

    /// Like [`Self::discard`], but leaves the logs on disk, and returns where.
    pub fn abandon(mut self) -> PathBuf {
        self.logs.keep()
    }

    /// The nodes that are neither down, paused nor cut.
    fn well_nodes(&self) -> impl Iterator<Item = usize> {
        let is_cut = |node| self.network.as_ref().is_some_and(|network| network.is_cut(node));
        (0..self.nodes.len()).filter(move |&node| self.nodes[node].is_awake() && !is_cut(node))
    }

    fn spawn_new_node(&mut self) -> Result<()> {
        let number = self.nodes.len();
        let log = self.logs.file(&format!("node-{number}"));
        let network = self.network.as_ref();
        let node =
            Node::new(self.sql.address(), self.store.address(), network, number % ZONES, log)?;
        if let Some(balancer) = &self.balancer {
            balancer.add(node.address());
        }
        self.nodes.push(node);
        self.launch(number)
    }

    fn launch(&mut self, node: usize) -> Result<()> {
        let cores = self.pinning.as_ref().and_then(|pinning| pinning.cores_of(node));
        self.nodes[node].spawn(&self.recipe, cores).with_context(about(node))
    }
}

impl Drop for Cluster {
    /// If the nodes went one by one, the rest would set about recovering them.
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| drop(node.signal(Signal::SIGKILL)));
    }
}

fn about(node: usize) -> impl FnOnce() -> String {
    move || format!("node {node}")
}
