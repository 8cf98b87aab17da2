//! Who owns what: the cluster map, the commands that change it, and the choice of those commands.

mod command;
pub mod failover;
pub mod failure_detector;
mod fingerprint;
mod load_model;
mod log_damage;
mod map;
pub mod placement;
mod quarantine;
mod report;

pub use command::{Command, NewOwner, PlanChange, RecoveryOutcome};
pub use fingerprint::Fingerprint;
pub use log_damage::{StopReason, WalGap};
pub use map::{ClusterMap, Damage, FinishedLog, Member, Ownership, Plan, Shard};
pub use quarantine::{DeferredLog, Job, JobEvent, RETRIES_BEFORE_QUARANTINE};
pub use report::{FailingRequest, Heartbeat, Heartbeats, NodeReport, ShardLoad};
