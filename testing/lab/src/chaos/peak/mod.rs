//! Trouble at peak load: scenarios that ask whether a busy cluster gets over a fault by itself.
//!
//! The other scenarios keep a light load's whole history, to catch wrong answers. These run a
//! [`Load`](freshet_load::Load) of real kinds of client, which checks each answer as it comes, against
//! pinned nodes that hold millions of streams. A scenario starts a `trial`, sets the load by
//! `calibration`, divides the run into phases, and adds its own targets to the `report`.
//!
//! To add one, write a file in `scenarios` and give it a line in [`PeakScenario`].

mod ageing;
mod calibration;
mod report;
mod scenarios;
mod seals;
mod stage;
mod trial;

use std::path::PathBuf;

use freshet_load::Clients;

pub use self::report::PeakReport;
pub use self::scenarios::{
    FailureVariant, Flood, ManyNodesVariant, PeakScenario, ShortStoreVariant,
};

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
    /// Further flags for each `freshet serve`
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}
