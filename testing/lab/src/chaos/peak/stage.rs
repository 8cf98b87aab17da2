//! What a trial is set up from: its nodes, their cores, and the shape of their load.

use std::path::Path;

use anyhow::{Result, ensure};
use freshet_harness::{ClusterOptions, Cores};
use freshet_load::{Clients, IMPATIENT_TIMEOUT, Plan, Sizes};

use super::PeakOptions;
use super::report::PeakReport;
use crate::chaos::Size;

const TENANTS: usize = 4;

/// How many nodes a scenario wants.
#[derive(Clone, Copy, Debug)]
pub enum Nodes {
    /// Each on a core of its own. The small size does without, if there are too few cores.
    Pinned(usize),
    /// All on the same cores as the load.
    Unpinned(usize),
}

/// A scenario may change the public fields before it starts a trial on this.
pub struct Stage {
    pub name: String,
    pub size: Size,
    pub clients: Clients,
    pub cluster: ClusterOptions,
    pub load: Plan,
    pub idle_streams: u64,
    /// The part of a core that is 100% of a node's CPU: all of one, unless nodes have to share.
    pub(super) cores_per_node: f64,
    /// For everything but pinned nodes.
    other_cores: Cores,
    users_flags: Vec<String>,
}

impl Stage {
    pub fn new(
        name: &str,
        size: Size,
        wanted: Nodes,
        options: &PeakOptions,
        logs: Option<&Path>,
    ) -> Result<Self> {
        let (Nodes::Pinned(usual) | Nodes::Unpinned(usual)) = wanted;
        let nodes = options.nodes.unwrap_or(usual);
        let allowed = Cores::allowed()?;
        let is_to_pin = matches!(wanted, Nodes::Pinned(_));
        let pinning = is_to_pin.then(|| allowed.pin(nodes, 1)).flatten();
        ensure!(
            pinning.is_some() || !is_to_pin || size == Size::Small,
            "{nodes} nodes need {} cores that no other lab has pinned nodes to, and this process \
             may use {}: give fewer --nodes, or --size small",
            2 * nodes,
            allowed.count(),
        );
        let cores_per_node = (allowed.count() as f64 / 2.0 / nodes as f64).min(1.0);
        let other_cores = pinning.as_ref().map_or(allowed, |pinning| pinning.others.clone());

        let cluster = ClusterOptions {
            nodes,
            node_flags: options.node_flags.clone(),
            server: options.server.clone(),
            log_stores: options.log_stores,
            tenants: TENANTS,
            nice_nodes: !is_to_pin,
            pinning,
            log_dir: logs.map(|dir| dir.join(name)),
            ..ClusterOptions::default()
        };
        let per_node = |small: u64, full: u64| size.pick(small, full) * nodes as u64;
        let load = Plan {
            appends_per_s: per_node(1_000, 10_000) as f64,
            streams: per_node(1_000, 50_000),
            tailers: per_node(200, 8_000),
            zipf_exponent: 0.6,
            sizes: Sizes::Mixed,
            clients: options.clients.kinds(IMPATIENT_TIMEOUT),
            workers: size.pick(2, other_cores.count().clamp(2, 8)),
            setup_concurrency: size.pick(512, 2_048),
            ..Plan::for_nodes(nodes)
        };
        let idle_streams = options.idle_streams_per_node.unwrap_or(size.pick(10_000, 1_000_000));
        let mut stage = Self {
            name: name.to_owned(),
            size,
            clients: options.clients,
            cluster,
            load,
            idle_streams: idle_streams * nodes as u64,
            cores_per_node,
            other_cores,
            users_flags: options.node_flags.clone(),
        };
        stage.set_default_flag("--threads=1");
        stage.set_default_flag(size.pick("--memory=1GiB", "--memory=4GiB"));
        Ok(stage)
    }

    /// Gives every node a `--name=value`, unless the user has given it a value already.
    pub fn set_default_flag(&mut self, flag: &str) {
        let (name, _) = flag.split_once('=').expect("a flag with its value");
        if !self.users_flags.iter().any(|given| given.starts_with(name)) {
            self.cluster.node_flags.retain(|earlier| !earlier.starts_with(name));
            self.cluster.node_flags.push(flag.to_owned());
        }
    }

    /// Runs a scenario. Its load, the store and the database stay off the pinned nodes' cores.
    pub async fn run(
        self,
        scenario: impl AsyncFnOnce(Self) -> Result<PeakReport> + Send + 'static,
    ) -> Result<PeakReport> {
        self.other_cores.clone().run(async move || scenario(self).await).await
    }
}
