//! The control plane without its I/O: which node owns which shard, and how that changes.
//!
//! It is a replicated state machine. The database holds a log of [`Command`]s, and every node applies
//! them in order to its own copy of the [`ClusterMap`]. The choice of commands is policy, and is
//! kept apart as pure functions of the map and the nodes' [`Heartbeats`]:
//!
//! - [`failure_detector`] decides which nodes to seal;
//! - [`failover`] decides which node recovers a sealed node's WAL;
//! - [`expected_nodes`] decides for how many nodes the shards of failed writers wait;
//! - [`writers`] decides how many nodes own shards, and which;
//! - [`placement`] decides where shards go, and which are split;
//! - [`succession`] decides who takes the shards of a writer that leaves, or has far too many;
//! - [`relief`] decides what a node gives up when it is much busier than its peers, or [later](wake_delay).

mod command;
pub mod expected_nodes;
pub mod failover;
pub mod failure_detector;
mod fingerprint;
mod load_model;
mod map;
mod median;
mod member;
pub mod placement;
mod prefix_fences;
mod purge;
mod quarantine;
mod ref_repair;
pub mod relief;
mod rendezvous;
mod report;
mod rings;
mod shard;
mod shard_table;
mod shards_done;
pub mod succession;
mod time;
pub mod waiver;
pub mod wake_delay;
mod wal_audit;
pub mod writers;

pub use command::{Command, FencedLog, RecoveryOutcome, ReplayOutcome};
pub use fingerprint::Fingerprint;
pub use map::{ClusterMap, StopReason};
pub use member::{FinishedLog, LogBucket, LogBuckets, Member};
pub use prefix_fences::{PrefixFence, PrefixFences, ShardTimes};
pub use purge::{Purge, PurgeRequest, PurgeStage, Purges};
pub use quarantine::{Job, JobEvent, JobStatus, RETRIES_BEFORE_QUARANTINE, WalGap};
pub use ref_repair::RefRepair;
pub use report::{
    AwaitedNode, BilledRequests, FailingRequest, Heartbeat, Heartbeats, NodeReport,
    RecentLatencies, ShardLoad, WakeDelay,
};
pub use rings::{MOST_WAL_BUCKETS, RingKey, Rings};
pub use shard::{Damage, DeferredLog, NewOwner, Ownership, Plan, PlanChange, Shard, deferred_logs};
pub use time::{Moment, TimeSetting};
pub use wal_audit::FailedAudit;

pub use crate::version::{ClusterVersion, SupportedVersions, TooOld};
