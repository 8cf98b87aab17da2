//! The cluster under test: one that the benchmark starts, or one that is already running.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use freshet_client::Token;
use freshet_fake_s3::{Conditions, LogStores};
use freshet_harness::procfs;
use freshet_harness::{Cluster, ClusterOptions, State, StoreChoice};

const OWN_CLUSTER_ONLY: [&str; 10] = [
    "nodes",
    "tenants",
    "logs",
    "store_on_disk",
    "latency",
    "bandwidth_mb_s",
    "put_failure_rate",
    "Limits",
    "LogStores",
    "node_flags",
];

#[derive(Args, Debug)]
#[command(next_help_heading = "Cluster")]
pub struct TargetOptions {
    /// Drive these nodes, each given as http://host:port
    #[arg(long, value_delimiter = ',', conflicts_with_all = OWN_CLUSTER_ONLY)]
    urls: Vec<String>,
    /// The admin ports of --urls, in order, to count the writers and the bytes between zones. With
    /// --clients, a node gets requests only while /ready
    #[arg(long, value_delimiter = ',', requires = "urls")]
    admin_urls: Vec<String>,
    /// A token for --admin-urls, from `freshet token --admin`
    #[arg(long, env = "FRESHET_ADMIN_TOKEN", hide_env_values = true)]
    admin_token: Option<Token>,
    /// Tokens for --urls that may read and write every stream. The load's threads take one each
    #[arg(long, env = "FRESHET_TOKENS", value_delimiter = ',', hide_env_values = true)]
    tokens: Vec<Token>,
    /// The `freshet-lab store` behind --urls, to count its requests and time bare PUTs
    #[arg(long, value_name = "URL", requires = "urls")]
    store_url: Option<String>,
    /// Drive the cluster of a `freshet-lab up` that wrote this file
    #[arg(long, value_name = "FILE", conflicts_with = "urls", conflicts_with_all = OWN_CLUSTER_ONLY)]
    state: Option<PathBuf>,
    /// Otherwise, start a cluster of this many nodes
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Make that cluster ask for tokens, and give the load one for each of this many tenants
    #[arg(long, default_value_t = 0)]
    tenants: usize,
    #[command(flatten)]
    own: OwnCluster,
}

/// The settings of a cluster that a benchmark starts.
#[derive(Args, Clone, Debug)]
pub struct OwnCluster {
    /// Keep the cluster's logs in this directory
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// Keep the store's objects in $TMPDIR, and not in memory
    #[arg(long)]
    store_on_disk: bool,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    log_stores: LogStores,
    /// Flags for each `freshet serve`
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}

/// Where to send a load, and what can be observed besides. What is unknown is empty.
#[derive(Default)]
pub struct Target {
    pub urls: Vec<String>,
    pub admin_urls: Vec<String>,
    pub admin_token: Option<Token>,
    pub tokens: Vec<Token>,
    pub pids: Vec<u32>,
    pub store_url: Option<String>,
}

impl TargetOptions {
    pub async fn with(
        self,
        benchmark: impl AsyncFnOnce(&Target) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        match self.running()? {
            Some(target) => benchmark(&target).await,
            None => with_cluster(self.own(), benchmark).await,
        }
    }

    /// The cluster that is already running, if the flags name one.
    pub fn running(&self) -> anyhow::Result<Option<Target>> {
        if let Some(file) = &self.state {
            let state = fs::read(file).with_context(|| format!("reading {}", file.display()))?;
            return serde_json::from_slice::<State>(&state)?.try_into().map(Some);
        }
        Ok((!self.urls.is_empty()).then(|| Target {
            urls: self.urls.clone(),
            admin_urls: self.admin_urls.clone(),
            admin_token: self.admin_token.clone(),
            tokens: self.tokens.clone(),
            store_url: self.store_url.clone(),
            pids: Vec::new(),
        }))
    }

    /// The cluster to start otherwise.
    pub fn own(self) -> ClusterOptions {
        ClusterOptions { tenants: self.tenants, ..self.own.options(self.nodes) }
    }
}

impl OwnCluster {
    pub fn options(self, nodes: usize) -> ClusterOptions {
        ClusterOptions {
            nodes,
            min_writers: None,
            node_flags: self.node_flags,
            store: StoreChoice::Lab(self.conditions),
            log_stores: self.log_stores,
            store_on_disk: self.store_on_disk,
            log_dir: self.logs,
            ..ClusterOptions::default()
        }
    }

    /// Returns when the shards are balanced.
    pub async fn start(self, nodes: usize) -> anyhow::Result<Cluster> {
        start_balanced(self.options(nodes)).await
    }

    pub async fn with(
        self,
        nodes: usize,
        benchmark: impl AsyncFnOnce(&Target) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        with_cluster(self.options(nodes), benchmark).await
    }
}

pub async fn start_balanced(options: ClusterOptions) -> anyhow::Result<Cluster> {
    let mut cluster = Cluster::start(options).await?;
    cluster.wait_balanced().await?;
    Ok(cluster)
}

/// Starts a cluster, runs the benchmark on it, and stops it.
async fn with_cluster(
    options: ClusterOptions,
    benchmark: impl AsyncFnOnce(&Target) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let cluster = start_balanced(options).await?;
    let target = cluster.state().try_into()?;
    tokio::select! {
        outcome = benchmark(&target) => outcome?,
        _ = tokio::signal::ctrl_c() => {
            cluster.discard();
            anyhow::bail!("interrupted");
        }
    }
    cluster.stop().await
}

impl Target {
    pub fn resident_bytes(&self) -> anyhow::Result<Vec<u64>> {
        self.pids.iter().copied().map(procfs::resident_bytes).collect()
    }
}

impl TryFrom<State> for Target {
    type Error = anyhow::Error;

    fn try_from(state: State) -> anyhow::Result<Self> {
        Ok(Self {
            urls: state.urls(),
            admin_urls: state.admin_urls(),
            admin_token: state.admin_token()?,
            tokens: state.tokens()?,
            pids: state.nodes.iter().map(|node| node.pid).collect(),
            store_url: Some(state.store_url),
        })
    }
}
