//! Who owns what: the cluster map, the commands that change it, and the choice of those commands.

mod command;
mod lineage;
mod map;
pub mod placement;
mod report;
pub mod suspicion;

pub use command::{Command, Heir, Order};
pub use lineage::Fingerprint;
pub use map::{ClusterMap, Member, Plan, Shard, Tenure};
pub use report::{Heartbeat, Report, ShardLoad, Survey};
