//! The jobs that the cluster map tracks, and what can be reported about them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BatchNo, LogicalTime, NameHash, NodeEpoch};

/// A piece of background work that reads stored data, and so may crash every node that tries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Job {
    /// The fencing of this sealed node's WAL.
    Recovery(NodeEpoch),
    /// The loading of this shard by its new owner, with the replay and the checkpoint of its deferred WALs.
    Adoption(NameHash),
    /// A compaction of this shard's runs, beginning with the run whose rank is `from`.
    Compaction { shard: NameHash, from: LogicalTime },
}

impl Job {
    /// Whether completing this job makes `other` obsolete. A compaction consumes the runs that
    /// follow its first, so compactions that began with those runs will not come again.
    pub(super) fn supersedes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Compaction { shard, from }, Self::Compaction { shard: same, from: later }) => {
                shard == same && from <= later
            }
            _ => self == other,
        }
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Recovery(node) => write!(f, "the recovery of node {node}"),
            Self::Adoption(shard) => write!(f, "the adoption of shard {shard}"),
            Self::Compaction { shard, .. } => write!(f, "a compaction of shard {shard}"),
        }
    }
}

/// What a node or an operator reports about a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEvent {
    /// This node is about to attempt the job.
    Begun(NodeEpoch),
    /// This node's attempt has passed its deadline for this reason, and is still running.
    Overdue(NodeEpoch, String),
    /// This node has given up without crashing. It may report that after it has been sealed.
    Abandoned(NodeEpoch),
    /// This node has given up at a gap in the WAL.
    Stopped(NodeEpoch, WalGap),
    /// The job has succeeded, so its failures are forgotten.
    Completed,
    /// The job gets one more attempt, if it is suspended.
    Retried,
}

/// A part of a WAL that cannot be read, and may hold acknowledged appends.
///
/// A job that finds a gap commits nothing, so the WAL stays as it is. The job is suspended and
/// retried until the missing objects are restored or an operator accepts the loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalGap {
    /// The first batch that cannot be read.
    pub from: BatchNo,
    /// The highest durable prefix that the writer is known to have stated. A retry must read at
    /// least this far, even if the objects that stated it have gone missing too.
    pub stated_end: BatchNo,
    /// A message that names the object and the error.
    pub reason: String,
}
