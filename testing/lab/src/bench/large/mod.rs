//! `bench large` and `bench large-failover`: incompressible records of tens of kilobytes and more,
//! at hundreds of megabytes a second to one node.

mod failover;
mod ingest;
mod load;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use freshet_client::{Client, Config};
use freshet_harness::{Cluster, ClusterOptions, Cores};

pub use self::failover::run as run_failover;
pub use self::ingest::run as run_ingest;
use self::load::LargeLoadOptions;
use super::figures::{Figures, publish_figures};
use super::target::OwnCluster;

#[derive(Args, Debug)]
pub struct LargeOptions {
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    load: LargeLoadOptions,
    /// Cores to pin each node to. With 0, nodes are not pinned
    #[arg(long, default_value_t = 4, help_heading = "Cluster")]
    cores: usize,
    /// Each node's memory budget
    #[arg(long, default_value = "8GiB", help_heading = "Cluster")]
    memory: ByteSize,
    #[command(flatten, next_help_heading = "Cluster")]
    own: OwnCluster,
}

impl LargeOptions {
    /// Runs `benchmark` on a cluster of one node that asks for tokens, with cores for up to `nodes`.
    /// The load, the store and the database keep off those cores.
    async fn run(
        self,
        nodes: usize,
        benchmark: impl AsyncFnOnce(&mut Cluster, LargeLoadOptions) -> Result<Figures> + Send + 'static,
    ) -> Result<()> {
        let Self { json, load, cores, memory, mut own } = self;
        let (pinning, other_cores) = Cores::allowed()?.divide(nodes, cores)?;
        own.node_flags.push(format!("--memory={}", memory.0));
        let options = ClusterOptions { pinning, tenants: 1, ..own.options(1) };
        let run = async move || {
            let mut cluster = Cluster::start(options).await?;
            cluster.wait_balanced().await?;
            publish_figures(benchmark(&mut cluster, load).await?, json);
            cluster.stop().await
        };
        other_cores.run(run).await
    }
}

/// A client with connections of its own.
async fn connect(cluster: &Cluster) -> Result<Client> {
    let state = cluster.state();
    let config = Config { token: state.tokens()?.pop(), ..Config::default() };
    Ok(Client::connect_with(state.urls(), config).await?)
}
