//! The flags that every scenario at peak load takes.

use std::path::PathBuf;

use freshet_fake_s3::LogStores;
use freshet_load::Clients;

/// Changes to a scenario's cluster and load, for experiments.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct PeakOptions {
    /// The kind of client that makes the load
    #[arg(long, value_enum, default_value_t)]
    pub clients: Clients,
    /// How many nodes to start with [default: as many as the scenario wants and the cores allow]
    #[arg(long)]
    pub nodes: Option<usize>,
    /// Idle streams to create beforehand, for each node [default: 1,000,000 at the full size]
    #[arg(long)]
    pub idle_streams_per_node: Option<u64>,
    /// The server to run [default: $FRESHET_BIN, or the `freshet` beside this program]
    #[arg(long, value_name = "FILE")]
    pub server: Option<PathBuf>,
    /// From the flag that all scenarios share
    #[arg(skip)]
    pub log_stores: LogStores,
    /// Further flags for each `freshet serve`
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}
