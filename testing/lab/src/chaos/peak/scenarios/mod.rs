//! The scenarios at peak load, and the nodes that each of them needs.

mod bursts;
mod database_failover;
mod failure;
mod many_nodes;
mod neighbour;
mod resize;
mod short_store;
mod small_cluster;
mod surge;

use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use freshet_harness::Cores;

pub use self::failure::FailureVariant;
pub use self::many_nodes::ManyNodesVariant;
pub use self::neighbour::Flood;
pub use self::short_store::ShortStoreVariant;
use super::stage::{Nodes, Stage};
use super::{PeakOptions, PeakReport};
use crate::chaos::Size;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum PeakScenario {
    /// Nodes fail while the others are busy. No healthy node may be sealed.
    FailureAtPeak {
        /// [default: each in turn]
        #[arg(long, value_enum)]
        variant: Option<FailureVariant>,
        #[command(flatten)]
        options: PeakOptions,
    },
    /// Two and three times the appends that the nodes can take. Clients that wait are never refused.
    Bursts(PeakOptions),
    /// The store is short of bandwidth, throttles, or is slow to list.
    ShortStore {
        /// [default: each in turn]
        #[arg(long, value_enum)]
        variant: Option<ShortStoreVariant>,
        #[command(flatten)]
        options: PeakOptions,
    },
    /// From 8 nodes to 80 and back, under load.
    Resize(PeakOptions),
    /// The load triples within 10 s. Writers must be added, and stay.
    Surge {
        /// The nodes' --writer-load. Appends rise from twice that to six times [default: 5,000 at the full size]
        #[arg(long)]
        writer_load: Option<usize>,
        #[command(flatten)]
        options: PeakOptions,
    },
    /// Three nodes have one writer for 100 appends a second. It is killed, and then the load surges.
    SmallCluster {
        /// The appends a second of the surge [default: 100,000 at the full size]
        #[arg(long, value_name = "N")]
        surge_to: Option<u32>,
        #[command(flatten)]
        options: PeakOptions,
    },
    /// 80 nodes lose a zone, are all restarted, or lose their database.
    ManyNodes {
        /// [default: each in turn]
        #[arg(long, value_enum)]
        variant: Option<ManyNodesVariant>,
        #[command(flatten)]
        options: PeakOptions,
    },
    /// The database is down for 120 s, while each node takes a writer's share of the target load.
    DatabaseFailover(PeakOptions),
    /// One tenant floods the nodes in one way after another. No other may have a request refused.
    NoisyNeighbour {
        /// The floods to run, separated by commas [default: all]
        #[arg(long = "variant", value_enum, value_delimiter = ',')]
        floods: Vec<Flood>,
        #[command(flatten)]
        options: PeakOptions,
    },
}

impl PeakScenario {
    pub fn all() -> Vec<Self> {
        let options = PeakOptions::default;
        vec![
            Self::FailureAtPeak { variant: None, options: options() },
            Self::Bursts(options()),
            Self::ShortStore { variant: None, options: options() },
            Self::Resize(options()),
            Self::Surge { writer_load: None, options: options() },
            Self::SmallCluster { surge_to: None, options: options() },
            Self::ManyNodes { variant: None, options: options() },
            Self::DatabaseFailover(options()),
            Self::NoisyNeighbour { floods: Vec::new(), options: options() },
        ]
    }

    pub fn options_mut(&mut self) -> &mut PeakOptions {
        match self {
            Self::Bursts(options)
            | Self::Resize(options)
            | Self::DatabaseFailover(options)
            | Self::FailureAtPeak { options, .. }
            | Self::ShortStore { options, .. }
            | Self::Surge { options, .. }
            | Self::SmallCluster { options, .. }
            | Self::ManyNodes { options, .. }
            | Self::NoisyNeighbour { options, .. } => options,
        }
    }

    /// Runs each of the scenario's variants, and hands its report to `tell`. Fails only if one
    /// could not be set up.
    pub async fn run(
        self,
        size: Size,
        logs: Option<&Path>,
        mut tell: impl FnMut(PeakReport) -> Result<()>,
    ) -> Result<()> {
        let cores = Cores::allowed()?.count();
        match self {
            Self::FailureAtPeak { variant, options } => {
                for variant in variant.map_or(FailureVariant::ALL.to_vec(), |one| vec![one]) {
                    let nodes = Nodes::Pinned(variant.nodes(size, cores));
                    let stage = Stage::new(variant.name(), size, nodes, &options, logs)?;
                    tell(stage.run(async move |stage| variant.run(stage).await).await?)?;
                }
                Ok(())
            }
            Self::Bursts(options) => {
                let nodes = Nodes::Pinned(bursts::nodes(size, cores));
                tell(Stage::new("bursts", size, nodes, &options, logs)?.run(bursts::run).await?)
            }
            Self::ShortStore { variant, options } => {
                for variant in variant.map_or(ShortStoreVariant::ALL.to_vec(), |one| vec![one]) {
                    let nodes = Nodes::Pinned(ShortStoreVariant::nodes(size, cores));
                    let stage = Stage::new(variant.name(), size, nodes, &options, logs)?;
                    tell(stage.run(async move |stage| variant.run(stage).await).await?)?;
                }
                Ok(())
            }
            Self::ManyNodes { variant, options } => {
                for variant in variant.map_or(ManyNodesVariant::ALL.to_vec(), |one| vec![one]) {
                    let nodes = Nodes::Unpinned(ManyNodesVariant::nodes(size));
                    let stage = Stage::new(variant.name(), size, nodes, &options, logs)?;
                    tell(stage.run(async move |stage| variant.run(stage).await).await?)?;
                }
                Ok(())
            }
            Self::DatabaseFailover(options) => {
                let nodes = Nodes::Unpinned(database_failover::NODES);
                let stage = Stage::new("database-failover", size, nodes, &options, logs)?;
                tell(stage.run(database_failover::run).await?)
            }
            Self::NoisyNeighbour { floods, options } => {
                let floods =
                    if floods.is_empty() { Flood::value_variants().to_vec() } else { floods };
                let nodes = Nodes::Pinned(neighbour::NODES);
                let stage = Stage::new("noisy-neighbour", size, nodes, &options, logs)?;
                tell(stage.run(async move |stage| neighbour::run(stage, floods).await).await?)
            }
            Self::Surge { writer_load, options } => {
                let nodes = Nodes::Unpinned(surge::nodes(size));
                let stage = Stage::new("surge", size, nodes, &options, logs)?;
                tell(stage.run(async move |stage| surge::run(stage, writer_load).await).await?)
            }
            Self::SmallCluster { surge_to, options } => {
                let nodes = Nodes::Unpinned(small_cluster::NODES);
                let stage = Stage::new("small-cluster", size, nodes, &options, logs)?;
                tell(stage.run(async move |stage| small_cluster::run(stage, surge_to).await).await?)
            }
            Self::Resize(options) => {
                let nodes = Nodes::Unpinned(resize::nodes(size));
                tell(Stage::new("resize", size, nodes, &options, logs)?.run(resize::run).await?)
            }
        }
    }
}
