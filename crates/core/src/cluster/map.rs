//! The cluster map: the nodes, the shards, and which has which. It does not grow with streams.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};

use super::fingerprint::Fingerprints;
use super::log_damage::AuditedLog;
use super::quarantine::{Attempts, DeferredLog, Job};
use crate::codec::Versioned;
use crate::{BatchNo, HashRange, LogPosition, NameHash, NodeEpoch, StreamEpoch};

/// A new cluster has 2 to the power of this many shards.
const FIRST_SPLITS: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The last command that has been applied.
    pub position: LogPosition,
    /// The node epochs that have joined and are not finished. Every change copies the map, so its
    /// versions share them.
    pub members: BTreeMap<NodeEpoch, Arc<Member>>,
    /// In order, and covering every hash.
    #[serde(deserialize_with = "covering")]
    pub(super) shards: Vec<Shard>,
    pub(super) fingerprints: Fingerprints,
    /// The latest few, newest first.
    pub(super) finished: VecDeque<FinishedLog>,
    /// The jobs that are running, or that have failed.
    pub(super) attempts: BTreeMap<Job, Attempts>,
    pub(super) unaudited: BTreeMap<NodeEpoch, AuditedLog>,
    /// Each with what its audit found. It stays until an operator accepts the loss.
    pub(super) failed_audits: BTreeMap<NodeEpoch, (AuditedLog, String)>,
}

/// Every look-up relies on this, so a map from the database or a peer is held to it.
fn covering<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Shard>, D::Error> {
    let shards = Vec::<Shard>::deserialize(deserializer)?;
    let end = shards.iter().try_fold(0, |next, &Shard { range, .. }| {
        let follows = u128::from(range.start.0) == next && range.start <= range.last;
        follows.then_some(u128::from(range.last.0) + 1)
    });
    if end == Some(1 << 64) { Ok(shards) } else { Err(de::Error::custom("hashes lack a shard")) }
}

impl Versioned for ClusterMap {
    const VERSION: u8 = 4;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where clients reach the node.
    pub url: String,
    /// Where its peers do.
    pub peer_address: String,
    /// Its share of the load, against the others'. A node of weight 0 only relays.
    pub weight: u16,
    /// How far past the durable prefix it may write: the number of fences that stop it.
    pub window: u16,
    pub sealed: bool,
}

/// The log of a node epoch that has been recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedLog {
    pub node: NodeEpoch,
    pub window: u16,
    /// Every batch before this one is part of its streams, and no other.
    pub end: BatchNo,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub range: HashRange,
    pub epoch: StreamEpoch,
    pub ownership: Ownership,
    /// What the owner has been asked to do with it.
    pub plan: Option<Plan>,
    /// Where an operator wants it, whatever the load. Always a live node that has weight.
    pub pin: Option<NodeEpoch>,
    /// Its last owner was sealed while holding it, so its data may be what killed that node.
    pub inherited: bool,
    /// A log that must be replayed into its runs before it is served.
    pub deferred: Option<Box<DeferredLog>>,
    pub damage: Option<Box<Damage>>,
}

/// The state of a shard of whose runs or stream objects some part cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Compaction has met this, and works around it.
    Found(String),
    /// An operator accepted the loss in this epoch. The shard is salvaged in a later one, so that no
    /// head that was loaded before the loss is still in memory.
    Accepted(StreamEpoch),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    Free,
    Owned(NodeEpoch),
    /// Its adoption has failed, so it is given to no node until that is retried.
    Suspended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Plan {
    Move(NodeEpoch),
    Split,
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
            deferred: None,
            damage: None,
        }
    }

    pub fn id(&self) -> NameHash {
        self.range.start
    }

    pub fn owner(&self) -> Option<NodeEpoch> {
        match self.ownership {
            Ownership::Owned(node) => Some(node),
            Ownership::Free | Ownership::Suspended => None,
        }
    }

    /// The epoch in which an operator accepted a loss that has yet to be salvaged.
    pub fn loss_accepted_in(&self) -> Option<StreamEpoch> {
        match self.damage.as_deref()? {
            Damage::Accepted(epoch) => Some(*epoch),
            Damage::Found(_) => None,
        }
    }

    /// Whether it is planned to move to one of these nodes.
    pub fn is_moving_to_one_of(&self, nodes: &BTreeSet<NodeEpoch>) -> bool {
        matches!(self.plan, Some(Plan::Move(to)) if nodes.contains(&to))
    }

    pub fn is_at_its_pin(&self) -> bool {
        self.pin.is_some() && self.pin == self.owner()
    }
}

impl Default for ClusterMap {
    fn default() -> Self {
        let ranges = (0..FIRST_SPLITS).fold(vec![HashRange::ALL], |ranges, _| {
            ranges.into_iter().filter_map(HashRange::halves).flatten().collect()
        });
        let free = |range| Shard::new(range, StreamEpoch(0), Ownership::Free);
        let shards = ranges.into_iter().map(free).collect();
        Self {
            position: LogPosition(0),
            members: BTreeMap::new(),
            shards,
            fingerprints: Fingerprints::default(),
            finished: VecDeque::new(),
            attempts: BTreeMap::new(),
            unaudited: BTreeMap::new(),
            failed_audits: BTreeMap::new(),
        }
    }
}

impl ClusterMap {
    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn shard_of(&self, hash: NameHash) -> &Shard {
        &self.shards[self.index_of(hash)]
    }

    pub(super) fn index_of(&self, hash: NameHash) -> usize {
        self.shards.partition_point(|shard| shard.range.last < hash)
    }

    pub fn shards_of(&self, node: NodeEpoch) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |shard| shard.owner() == Some(node))
    }

    /// Whether `node` has joined and has not been sealed.
    pub fn is_live(&self, node: NodeEpoch) -> bool {
        self.members.get(&node).is_some_and(|member| !member.sealed)
    }

    /// Whether `node` is live and does more than relay.
    pub fn takes_shards(&self, node: NodeEpoch) -> bool {
        self.is_live(node) && self.members[&node].weight > 0
    }

    pub fn live(&self) -> impl Iterator<Item = (NodeEpoch, &Member)> + Clone {
        self.members
            .iter()
            .filter(|(_, member)| !member.sealed)
            .map(|(&node, member)| (node, &**member))
    }

    /// The node that does the cluster's chores. No promise depends on there being only one.
    pub fn coordinator(&self) -> Option<NodeEpoch> {
        self.live().next().map(|(node, _)| node)
    }

    pub fn finished_log(&self, node: NodeEpoch) -> Option<FinishedLog> {
        self.finished.iter().find(|log| log.node == node).copied()
    }
}
