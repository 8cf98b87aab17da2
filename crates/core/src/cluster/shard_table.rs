//! All the shards of a cluster map, and the changes that commands make to them.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, de};

use super::member::{Members, is_live};
use super::shard::{EarlierShard, NewOwner, Ownership, Plan, PlanChange, Shard};
use crate::codec::{self, DecodeError};
use crate::{HashRange, LogPosition, NameHash, NodeEpoch, StreamEpoch};

/// A new cluster has 2 to the power of this many shards.
const FIRST_SPLITS: u32 = 4;

/// The shards in the order of their ranges, which cover every hash exactly once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTable(#[serde(deserialize_with = "covering_every_hash")] Vec<Shard>);

/// Rejects a map from the database or a peer whose ranges have a hole or an overlap, since every
/// look-up relies on there being none.
fn covering_every_hash<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Shard>, D::Error> {
    let shards = Vec::<Shard>::deserialize(deserializer)?;
    if covers_every_hash(&shards) {
        Ok(shards)
    } else {
        Err(de::Error::custom("hashes lack a shard"))
    }
}

fn covers_every_hash(shards: &[Shard]) -> bool {
    let end = shards.iter().try_fold(0, |next, &Shard { range, .. }| {
        let follows = u128::from(range.start.0) == next && range.start <= range.last;
        follows.then_some(u128::from(range.last.0) + 1)
    });
    end == Some(1 << 64)
}

impl Default for ShardTable {
    fn default() -> Self {
        let ranges = (0..FIRST_SPLITS).fold(vec![HashRange::ALL], |ranges, _| {
            ranges.into_iter().filter_map(HashRange::halves).flatten().collect()
        });
        let free = |range| Shard::new(range, StreamEpoch(0), Ownership::Free);
        Self(ranges.into_iter().map(free).collect())
    }
}

impl Deref for ShardTable {
    type Target = [Shard];

    fn deref(&self) -> &[Shard] {
        &self.0
    }
}

impl DerefMut for ShardTable {
    fn deref_mut(&mut self) -> &mut [Shard] {
        &mut self.0
    }
}

impl ShardTable {
    /// Takes the table of an earlier release from the front of `bytes`.
    pub fn take_earlier(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let stored: Vec<EarlierShard> = codec::take(bytes)?;
        let shards = Vec::from_iter(stored.into_iter().map(Shard::from));
        covers_every_hash(&shards).then_some(Self(shards)).ok_or(DecodeError::Malformed)
    }

    pub fn new(shards: Vec<Shard>) -> Self {
        assert!(covers_every_hash(&shards));
        Self(shards)
    }

    pub fn containing(&self, hash: NameHash) -> &Shard {
        &self.0[self.index_of(hash)]
    }

    pub fn containing_mut(&mut self, hash: NameHash) -> &mut Shard {
        let index = self.index_of(hash);
        &mut self.0[index]
    }

    /// The shard with this ID, if `node` is live and owns it. A command that an owner sent about
    /// its shard is stale otherwise.
    pub fn owned_mut(
        &mut self,
        node: NodeEpoch,
        id: NameHash,
        members: &Members,
    ) -> Option<&mut Shard> {
        let index = self.index_of_owned(node, id, members)?;
        Some(&mut self.0[index])
    }

    /// Gives each shard that is free to its new owner, if that node is live, by the command at `position`.
    pub fn assign(&mut self, new_owners: &[NewOwner], members: &Members, position: LogPosition) {
        for new_owner in new_owners {
            let shard = self.containing_mut(new_owner.shard);
            if is_live(members, new_owner.node) && shard.ownership == Ownership::Free {
                shard.ownership = Ownership::Owned(new_owner.node);
                shard.epoch = StreamEpoch(position.0);
            }
        }
    }

    /// Halves those of these shards that `node` owns. It makes one pass over the table, since a
    /// cluster that starts large splits thousands of shards at a time.
    pub fn split(&mut self, node: NodeEpoch, ids: &[NameHash], members: &Members) {
        let parents: BTreeSet<_> =
            ids.iter().filter_map(|&id| self.index_of_owned(node, id, members)).collect();
        let (Some(&first), Some(&last)) = (parents.first(), parents.last()) else { return };
        let mut split = Vec::with_capacity(last + 1 - first + parents.len());
        for (index, shard) in (first..=last).zip(&self.0[first..]) {
            match shard.range.halves().filter(|_| parents.contains(&index)) {
                Some(halves) => {
                    split.extend(halves.map(|range| Shard { range, plan: None, ..shard.clone() }))
                }
                None => split.push(shard.clone()),
            }
        }
        self.0.splice(first..=last, split);
        assert!(covers_every_hash(&self.0), "a split must leave each hash in exactly one shard");
    }

    pub fn change_plan(&mut self, change: PlanChange, members: &Members) {
        let shard = self.containing_mut(change.range.start);
        let is_current = shard.range == change.range && shard.epoch == change.epoch;
        let is_possible = match (change.plan, shard.owner()) {
            (_, None) => false,
            (Some(Plan::Move(to)), Some(owner)) => to != owner && is_live(members, to),
            (Some(Plan::Split), _) => shard.range.halves().is_some(),
            (None, _) => true,
        };
        // A move that was decided before the shard was pinned must not override the operator.
        let leaves_pin = shard.is_at_its_pin() && matches!(change.plan, Some(Plan::Move(_)));
        if is_current && is_possible && !leaves_pin {
            shard.plan = change.plan;
        }
    }

    /// Removes every pin to `node`.
    pub fn unpin(&mut self, node: NodeEpoch) {
        for shard in &mut self.0 {
            shard.pin.take_if(|pin| *pin == node);
        }
    }

    fn index_of(&self, hash: NameHash) -> usize {
        self.0.partition_point(|shard| shard.range.last < hash)
    }

    fn index_of_owned(&self, node: NodeEpoch, id: NameHash, members: &Members) -> Option<usize> {
        let index = self.index_of(id);
        let shard = &self.0[index];
        (is_live(members, node) && shard.id() == id && shard.owner() == Some(node)).then_some(index)
    }
}
