//! The commands of the command log. [`ClusterMap::apply`](super::ClusterMap::apply) applies them.
//!
//! A node appends a command without reading the log first, so the command may be stale by the time
//! it lands. Applying a stale command changes nothing. Commands carry decisions, such as each shard's
//! new owner, and not requests to decide, so that releases with different policies agree on the map.

use serde::{Deserialize, Serialize};

use super::member::{Member, UnversionedMember};
use super::prefix_fences::PrefixFence;
use super::purge::PurgeStage;
use super::quarantine::{Job, JobEvent, WalGap};
use super::rings::Rings;
use super::shard::{NewOwner, PlanChange};
use super::time::TimeSetting;
use crate::codec::{self, DecodeError, Versioned};
use crate::version::ClusterVersion;
use crate::{BatchNo, HashRange, LogPosition, NameHash, NodeEpoch, StreamEpoch, Timestamp};

/// One change to the cluster map. In each command, a shard is named by a hash in its range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Adds a node. The command's position in the log becomes the node's epoch. If the cluster's version
    /// is too old for the node, this is also a [`RaiseVersion`](Self::RaiseVersion) to the node's newest.
    Join(Member),
    /// Changes a node's share of the load. Weight 0 drains the node.
    SetWeight { node: NodeEpoch, weight: u16 },
    /// Declares a node failed. From here on it can commit nothing.
    Seal(NodeEpoch),
    /// Ends the recovery of a sealed node: removes the node, and gives its shards to new owners.
    Finish {
        node: NodeEpoch,
        new_owners: Vec<NewOwner>,
        outcome: RecoveryOutcome,
        /// Competing recoveries commit different checkpoints, so they must give the command log
        /// different fingerprints too.
        nonce: u64,
    },
    /// Ends a handoff: the owner has checkpointed these shards, and gives them up.
    Release { node: NodeEpoch, shards: Vec<NameHash>, new_owners: Vec<NewOwner> },
    /// The owner splits each of these shards in half.
    Split { node: NodeEpoch, shards: Vec<NameHash> },
    /// Gives owners to shards that are free.
    Assign(Vec<NewOwner>),
    /// Asks owners to move or split shards, or withdraws such requests.
    ChangePlans(Vec<PlanChange>),
    /// What earlier releases wrote for [`Resume`](Self::Resume). After a failed audit it skips no numbers.
    FormerResume(NodeEpoch),
    /// An operator pins a shard to a node, or with `None` leaves it to the balancer again.
    Pin { shard: NameHash, node: Option<NodeEpoch> },
    /// Records an event for each of these jobs, so that jobs that crash nodes can be quarantined.
    Jobs(JobEvent, Vec<Job>),
    /// What earlier releases wrote for [`Replayed`](Self::Replayed). Their replays skipped lost numbers too.
    FormerReplayed { node: NodeEpoch, shard: NameHash, gap: Option<WalGap> },
    /// The owner's compaction has met this damage, or no longer meets any.
    ReportDamage { node: NodeEpoch, shard: NameHash, damage: Option<String> },
    /// An operator gives up whatever cannot be read in the shard's runs and stream objects.
    AcceptLoss(NameHash),
    /// The shard's salvage is over: its runs have been rewritten without the loss, or cannot be.
    Salvaged(NameHash),
    /// The WALs of these finished nodes have been audited, each with the damage found in it.
    Audited(Vec<(NodeEpoch, Option<String>)>),
    /// A change feed is in use, and its readers may be away until this time.
    KeepTombstones { until: Timestamp },
    /// An operator asks, at this time, for all deleted records to be removed from the bucket now.
    RequestPurge(Timestamp),
    /// The node has done a stage of the purge `id`, for these shards in these epochs. The last stage
    /// is done for the whole cluster, and names no shard.
    PurgeProgress {
        node: NodeEpoch,
        id: LogPosition,
        stage: PurgeStage,
        shards: Vec<(HashRange, StreamEpoch)>,
    },
    /// A listing of this retired log bucket, begun with the map at `seen`, has found no WAL in it.
    LogBucketCleared { url: String, seen: LogPosition },
    /// An operator accepts the loss in this node's WAL that has stopped shards. The WAL is read once
    /// more, and whatever has been restored before the first gap is kept. If its audit found the loss,
    /// the shards [must skip numbers](super::ClusterMap::must_skip_numbers) instead.
    Resume(NodeEpoch),
    /// The owner has committed the runs in which the streams of these shards skip numbers.
    NumbersSkipped(Vec<HashRange>),
    /// An operator sets a node's weight to 0, provided that another live node has a weight.
    Drain(NodeEpoch),
    /// Replaces the setting of the version before. The `node` is `None` for one that is about to join.
    SetTime { node: Option<NodeEpoch>, setting: TimeSetting },
    /// The cluster's time has reached this. It stands in for the last heartbeat, whose row is about to go.
    TimeReached(Timestamp),
    /// The node has restored the references of the forks in these shards, in these epochs. It began with
    /// the map at `seen`.
    RefsRepaired { node: NodeEpoch, seen: LogPosition, shards: Vec<(HashRange, StreamEpoch)> },
    /// The cluster was created by a release that repaired no references. Begins a repair of all, unless
    /// there has been one.
    Upgraded,
    /// Raises the cluster's version, provided that every live member supports the new one.
    RaiseVersion(ClusterVersion),
    /// Says where the WAL of `node` is. Its writer commits this before it cuts its first slot, and before
    /// any trim point once its rings have changed.
    NameRings { node: NodeEpoch, rings: Rings },
    /// The owner has committed the runs that it has made of these shards' deferred WALs.
    Replayed { node: NodeEpoch, shards: Vec<NameHash>, outcome: ReplayOutcome },
    /// A prefix is being erased, so its free names count as deleted.
    FencePrefix(PrefixFence),
    /// The owner has [ended the earlier era](super::ClusterMap::unended_era) of these shards.
    EraEnded(Vec<NameHash>),
    /// A random number, which changes only the log's fingerprint. A node proposes it before it joins a cluster in which
    /// it could get a shard without a recovery. So two histories that go on from one snapshot differ before either serves.
    Branch(u64),
}

impl Versioned for Command {
    const VERSION: u8 = 11;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        const JOIN: u8 = 0;
        const SET_TIME: u8 = 23;
        match (version, bytes) {
            (9, [JOIN, member @ ..]) => {
                Ok(Self::Join(codec::decode::<UnversionedMember>(member)?.into()))
            }
            // The setting is its last field, and lacks the time before a step back.
            (9, [SET_TIME, ..]) => codec::decode(&[bytes, &[0]].concat()),
            (9 | 10, _) => codec::decode(bytes),
            _ => Err(DecodeError::Version(version)),
        }
    }
}

/// The result of recovering a sealed node's WAL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryOutcome {
    /// The node had no shards, so its WAL was not read.
    Unread,
    /// An earlier release has committed a checkpoint of the batches before this one.
    Ends(BatchNo),
    /// An earlier release has left the batches from `trim` up to `end` to the shards' next owners, because nodes
    /// had died during the recovery.
    Deferred { trim: BatchNo, end: BatchNo },
    /// The batches before the end have taken effect, and no others ever will. The shards' next owners replay them.
    Fenced(FencedLog),
}

/// What a recovery has found of a WAL. [`DeferredLog`](super::DeferredLog) explains the first fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedLog {
    pub trim: BatchNo,
    pub copied: BatchNo,
    pub end: BatchNo,
    /// With those that only the WAL itself names.
    pub rings: Rings,
    /// Whether the end is a gap whose loss has been accepted, so that the shards must skip numbers.
    pub is_cut_short: bool,
}

/// How far the replay of a shard's deferred WALs has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplayOutcome {
    Whole,
    /// Past a gap whose loss has been accepted. The rest of that WAL is given up, and the shard must skip numbers.
    CutShort,
    /// To the WAL of this node, which has a gap. That WAL stays deferred, and the owner gives the shard up.
    Stopped(NodeEpoch, WalGap),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_setting_of_the_last_release_is_read_alone_and_in_its_command() {
        let stored = [3, 1, 1, 4, 0, 0, 0, 9];
        let (other_leads, reached) = (vec![2], Timestamp(9));
        let setting =
            TimeSetting { version: 3, database_lead: -1, other_leads, reached, ..<_>::default() };
        assert_eq!(TimeSetting::from_bytes(&[&[1], &stored[..]].concat()), Ok(setting.clone()));
        let command = Command::from_bytes(&[&[9, 23, 0], &stored[..]].concat());
        assert_eq!(command, Ok(Command::SetTime { node: None, setting }));
    }
}
