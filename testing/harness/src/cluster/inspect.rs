//! Looking inside a running cluster: its nodes' gauges, its database and its bucket.

use std::process::Output;

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;

use super::Cluster;
use crate::admin::{ClusterView, NodeView};

/// A part of a node's answer to `/stats`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Gauges {
    pub shards: u64,
    pub warm_streams: u64,
    pub runs: u64,
    pub merges_due: u64,
    pub unchecked_bytes: u64,
    pub cached_bytes: u64,
}

/// What `freshet verify` found.
#[derive(Clone, Debug, Deserialize)]
pub struct Verification {
    pub clean: bool,
    pub streams: u64,
    pub records: u64,
    pub live_bytes: u64,
    pub problems: Vec<serde_json::Value>,
    pub unreferenced: Vec<serde_json::Value>,
}

impl Cluster {
    pub async fn gauges(&self, node: usize) -> Result<Gauges> {
        self.admin.get(&self.nodes[node].state().admin_url, "/stats").await
    }

    pub async fn metrics<const N: usize>(&self, node: usize, names: [&str; N]) -> Result<[f64; N]> {
        self.admin.metrics(&self.nodes[node].state().admin_url, names).await
    }

    /// How often these nodes, since they started, have outlived an epoch and joined again.
    pub async fn rejoins(&self, nodes: &[usize]) -> Result<u64> {
        let mut rejoins = 0;
        for &node in nodes {
            let stats: serde_json::Value =
                self.admin.get(&self.nodes[node].state().admin_url, "/stats").await?;
            rejoins += stats["events"]["rejoined"].as_u64().context("rejoins are not counted")?;
        }
        Ok(rejoins)
    }

    /// All that a node has logged, over all of its lives.
    pub fn log_of(&self, node: usize) -> Result<String> {
        let log = std::fs::read(self.logs.file(&format!("node-{node}")))?;
        Ok(String::from_utf8_lossy(&log).into_owned())
    }

    pub fn nodes_in_zone(&self, zone: usize) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].zone() == zone).collect()
    }

    /// The nodes that own shards, oldest first.
    pub async fn writers(&self) -> Result<Vec<usize>> {
        self.live_members(|member| member.shards > 0).await
    }

    /// `preferred` if it owns shards, or else the next node that does.
    pub async fn writer_from(&self, preferred: usize) -> Result<usize> {
        let writers = self.writers().await?.into_iter();
        writers.min_by_key(|&node| (node < preferred, node)).context("no node owns shards")
    }

    /// The oldest live node.
    pub async fn coordinator(&self) -> Result<usize> {
        self.live_members(|_| true).await?.first().copied().context("no node is live")
    }

    /// Passes over a node that has only just been started, and does not answer yet.
    async fn view_of_a_well_node(&self) -> Result<ClusterView> {
        let mut view = Err(anyhow!("no node is well"));
        for node in Vec::from_iter(self.well_nodes()) {
            view = self.view(node).await;
            if view.is_ok() {
                break;
            }
        }
        view
    }

    /// The nodes that are live and `is_wanted`, oldest first, as a node that is well sees them.
    async fn live_members(&self, is_wanted: fn(&NodeView) -> bool) -> Result<Vec<usize>> {
        let view = self.view_of_a_well_node().await?;
        let urls = self.state().urls();
        let members = view.nodes.iter().filter(|member| !member.sealed && is_wanted(member));
        let number = |member: &NodeView| urls.iter().position(|url| *url == member.url);
        members.map(|member| number(member).context("a member is not of this cluster")).collect()
    }

    /// The node that owns a stream, as the first node that is awake sees it.
    pub async fn owner(&self, stream: &str) -> Result<usize> {
        let awake = self.nodes.iter().find(|node| node.is_awake()).context("no node is awake")?;
        let url = self.admin.owner_url(&awake.state().admin_url, stream).await?;
        let owner = self.nodes.iter().position(|node| Some(node.state().url) == url);
        owner.with_context(|| format!("{stream} is owned by {url:?}"))
    }

    /// The ID of the shard that a stream is in, as the first node that is awake sees it.
    pub async fn shard(&self, stream: &str) -> Result<String> {
        let awake = self.nodes.iter().find(|node| node.is_awake()).context("no node is awake")?;
        let owner: serde_json::Value =
            self.admin.get(&awake.state().admin_url, &format!("/owner/{stream}")).await?;
        Ok(owner["shard"].as_str().context("the answer names no shard")?.to_owned())
    }

    /// Keeps a stream with its present owner, whatever the load, and returns that node.
    pub async fn pin_to_owner(&self, stream: &str) -> Result<usize> {
        let owner = self.owner(stream).await?;
        let epoch = self.view(owner).await?.node_epoch.context("the owner has no epoch")?;
        let admin_url = self.nodes[owner].state().admin_url;
        self.admin.pin(&admin_url, &self.shard(stream).await?, epoch).await?;
        Ok(owner)
    }

    /// PgBouncer's process ID, and how many statements have gone through it.
    pub async fn bouncer_totals(&self) -> Result<(u32, u64)> {
        self.sql.bouncer_totals().await
    }

    /// All of its tables and indexes, PostgreSQL's own included.
    pub async fn database_bytes(&self) -> Result<u64> {
        Ok(self.sql.query("SELECT pg_database_size(current_database())").await?.parse()?)
    }

    /// Runs `freshet verify`. Problems that it finds are in the result, and are not an error here.
    pub async fn verify(&self) -> Result<Verification> {
        let output = self.run_command(&["verify", "--json"]).await?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!("`freshet verify` said: {}", String::from_utf8_lossy(&output.stderr))
        })
    }

    /// Runs a command of `freshet` on the cluster's database and bucket.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        let locations = ["--sql", &self.sql.url(), "--store", &self.recipe.store.url()];
        self.run(&[arguments, &locations].concat()).await
    }

    /// Runs `freshet backup` from the cluster's bucket to `backups`.
    pub fn back_up(&self, backups: &str) -> impl Future<Output = Result<Output>> + use<> {
        let store = self.recipe.store.url();
        self.run(&["backup", "--json", "--store", &store, "--backups", backups])
    }

    /// Runs `freshet check-store` on the cluster's bucket.
    pub async fn check_store(&self) -> Result<Output> {
        self.run(&["check-store", &self.recipe.store.url()]).await
    }

    /// Runs `freshet` with the store's credentials.
    pub fn run(&self, args: &[&str]) -> impl Future<Output = Result<Output>> + use<> {
        let mut command = tokio::process::Command::new(&self.recipe.server);
        command.args(args).env_clear().envs(self.recipe.store.client_env(self.store.address()));
        async move { Ok(command.kill_on_drop(true).output().await?) }
    }
}
