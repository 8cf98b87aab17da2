//! One shard's entry in the cluster map.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::member::{FinishedLog, LogBuckets};
use super::rings::Rings;
use crate::{BatchNo, HashRange, NameHash, NodeEpoch, StreamEpoch};

/// The streams whose names hash into one range: the unit of ownership, handoff and compaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub range: HashRange,
    /// The position of the command that last gave the shard an owner.
    pub epoch: StreamEpoch,
    pub ownership: Ownership,
    /// The move or split that the owner has been asked to carry out.
    pub plan: Option<Plan>,
    /// The node on which an operator wants the shard, whatever the load. It is live and has weight.
    pub pin: Option<NodeEpoch>,
    /// Whether the last owner was sealed while it had the shard, whose data may have crashed it.
    pub inherited: bool,
    /// The WALs that follow the shard's runs, oldest first. There are several if an owner has failed before it
    /// had committed its replay of the earlier ones.
    pub deferred: Vec<DeferredLog>,
    pub damage: Option<Box<Damage>>,
}

/// A [`Shard`] as it was stored while only a WAL that had crashed nodes was deferred.
#[derive(Deserialize)]
pub(super) struct EarlierShard {
    range: HashRange,
    epoch: StreamEpoch,
    ownership: Ownership,
    plan: Option<Plan>,
    pin: Option<NodeEpoch>,
    inherited: bool,
    deferred: Option<(NodeEpoch, u16, LogBuckets, BatchNo, BatchNo, StreamEpoch)>,
    damage: Option<Box<Damage>>,
}

impl From<EarlierShard> for Shard {
    fn from(stored: EarlierShard) -> Self {
        let EarlierShard { range, epoch, ownership, plan, pin, inherited, deferred, damage } =
            stored;
        let deferred = deferred.map(|(node, window, log_buckets, trim, end, epoch)| {
            DeferredLog::after_crashes(FinishedLog { node, window, log_buckets, end }, trim, epoch)
        });
        let deferred = Vec::from_iter(deferred);
        Self { range, epoch, ownership, plan, pin, inherited, deferred, damage }
    }
}

/// Whether a shard has an owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    Free,
    /// The owner may be sealed: it keeps its shards until its WAL has been recovered.
    Owned(NodeEpoch),
    /// The shard's adoption has failed, so the shard is given to no node until that job is retried.
    Suspended,
}

/// What a shard's owner is asked to do with the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Plan {
    /// Hand the shard off to this node.
    Move(NodeEpoch),
    /// Split the shard's range in half.
    Split,
}

/// Sets or withdraws a shard's plan. It is a compare-and-set: it has no effect unless the shard
/// still has this range and this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanChange {
    pub range: HashRange,
    pub epoch: StreamEpoch,
    pub plan: Option<Plan>,
}

/// The node that is to own a shard next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewOwner {
    pub shard: NameHash,
    pub node: NodeEpoch,
}

/// A fenced WAL whose entries for a shard are not in the shard's runs yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredLog {
    pub wal: FinishedLog,
    pub rings: Rings,
    /// The first batch to replay.
    pub trim: BatchNo,
    /// The batches from here to the end were not known to be durable, so the recovery has stored a copy of them.
    pub copied: BatchNo,
    /// The shard's epoch while the WAL was written. It orders the replayed runs among the others.
    pub epoch: StreamEpoch,
    /// Whether an earlier release has deferred the WAL, which it did only after two crashes.
    pub has_crashed_nodes: bool,
}

impl DeferredLog {
    pub(super) fn after_crashes(wal: FinishedLog, trim: BatchNo, epoch: StreamEpoch) -> Self {
        Self { copied: wal.end, wal, rings: Rings::default(), trim, epoch, has_crashed_nodes: true }
    }
}

/// The deferred WALs of `shards`, each with the shards that await it, in the epochs that those had in it.
/// Every shard meets its WALs oldest first.
pub fn deferred_logs(shards: &[Shard]) -> Vec<(DeferredLog, Vec<Shard>)> {
    let mut logs = BTreeMap::<_, (DeferredLog, Vec<Shard>)>::new();
    for shard in shards {
        for (place, log) in shard.deferred.iter().enumerate() {
            let (_, awaiting) =
                logs.entry((place, log.wal.node)).or_insert_with(|| (log.clone(), Vec::new()));
            awaiting.push(Shard::new(shard.range, log.epoch, Ownership::Free));
        }
    }
    logs.into_values().collect()
}

/// The state of a shard that has an unreadable run or stream object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Compaction has met the damage that this message describes, and works around it.
    Found(String),
    /// An operator accepted the loss in this epoch. The shard is salvaged in a later epoch, so that
    /// no stream head that was loaded before the loss is still in memory.
    Accepted(StreamEpoch),
}

impl Shard {
    pub fn new(range: HashRange, epoch: StreamEpoch, ownership: Ownership) -> Self {
        Self {
            range,
            epoch,
            ownership,
            plan: None,
            pin: None,
            inherited: false,
            deferred: Vec::new(),
            damage: None,
        }
    }

    /// The first hash of the range. After a split, the lower half keeps it.
    pub fn id(&self) -> NameHash {
        self.range.start
    }

    pub fn owner(&self) -> Option<NodeEpoch> {
        match self.ownership {
            Ownership::Owned(node) => Some(node),
            Ownership::Free | Ownership::Suspended => None,
        }
    }

    /// The node that will own the shard once its planned move, if it has one, is done.
    pub fn destination(&self) -> Option<NodeEpoch> {
        match self.plan {
            Some(Plan::Move(to)) => Some(to),
            _ => self.owner(),
        }
    }

    /// The epoch in which an operator accepted a loss that has yet to be salvaged.
    pub fn loss_accepted_in(&self) -> Option<StreamEpoch> {
        match self.damage.as_deref()? {
            Damage::Accepted(epoch) => Some(*epoch),
            Damage::Found(_) => None,
        }
    }

    /// Whether the shard is planned to move to one of these nodes.
    pub fn is_moving_to_one_of(&self, nodes: &BTreeSet<NodeEpoch>) -> bool {
        matches!(self.plan, Some(Plan::Move(to)) if nodes.contains(&to))
    }

    pub fn is_at_its_pin(&self) -> bool {
        self.pin.is_some() && self.pin == self.owner()
    }

    /// The change that sets this shard's plan, provided that the shard stays as it is now.
    pub fn plan_change(&self, plan: Option<Plan>) -> PlanChange {
        PlanChange { range: self.range, epoch: self.epoch, plan }
    }
}
