//! Who owns what: the cluster map, the commands that change it, and the choice of those commands.

mod command;
pub mod failover;
mod fingerprint;
mod log_damage;
mod map;
pub mod placement;
mod quarantine;
mod report;
mod scales;
pub mod suspicion;

pub use command::{Command, Heir, Order, Verdict};
pub use fingerprint::Fingerprint;
pub use log_damage::{Gap, Stop};
pub use map::{ClusterMap, Damage, FinishedLog, Member, Plan, Shard, Tenure};
pub use quarantine::{DeferredLog, Job, JobEvent, RETRIES_BEFORE_QUARANTINE};
pub use report::{FailingRequest, Heartbeat, Report, ShardLoad, Survey};
