//! What extents and manifests say of *packs*, the objects that short streams share.

use freshet_core::{HashRange, NameHash, Timestamp};
use serde::{Deserialize, Serialize};

use super::BlockRef;

/// An extent's description of its pack. A pack has no directory, and no manifest lists it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRef {
    /// How often all hashes had been halved to give the shard that the pack was written for.
    pub halvings: u8,
    /// The pack's size. If the blocks that are in use add up to less, the pack has dead records.
    pub bytes: u32,
    /// None of the pack's records was deleted, trimmed or expired before this time.
    pub alive_at: Timestamp,
}

impl PackRef {
    pub(crate) fn halvings_of(shard: HashRange) -> u8 {
        (shard.last.0 - shard.start.0).leading_zeros() as u8
    }

    pub(super) fn can_hold(self, block: BlockRef) -> bool {
        block.stored_bytes > 0 && block.range().end <= self.bytes.into()
    }

    /// The shard that the pack was written for, given a hash in it.
    pub fn shard(self, hash: NameHash) -> HashRange {
        let low_bits = u64::MAX.checked_shr(self.halvings.into()).unwrap_or(0);
        HashRange { start: NameHash(hash.0 & !low_bits), last: NameHash(hash.0 | low_bits) }
    }
}

/// A run's use of packs. Within a shard, only one run refers to any one pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackUse {
    /// The fewest [halvings](PackRef::halvings) of any of the packs.
    pub halvings: u8,
    /// Whether a compaction has left dead records in some pack, for a later compaction to drop.
    pub has_dead_records: bool,
}

impl PackUse {
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            halvings: self.halvings.min(other.halvings),
            has_dead_records: self.has_dead_records || other.has_dead_records,
        }
    }

    /// Whether the run may refer to packs of `ancestor`, a shard that its own has been split from.
    pub fn may_include_those_of(self, ancestor: HashRange) -> bool {
        self.halvings <= PackRef::halvings_of(ancestor)
    }
}
