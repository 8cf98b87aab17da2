//! The progress of a *reference repair*, which adds again the fork references that a loss has taken.
//!
//! A link between a fork and its source has a half in each one's head. A loss can take the source's half,
//! or undo the deletion of a fork whose reference has been dropped. Only the fork's half then tells of the
//! link, and it may be in any shard. So every shard looks through its forks, as `fsck` rebuilds link counts.
//! An erasure finds forks by their references, and waits until that is done.

use serde::{Deserialize, Serialize};

use super::shard::Shard;
use super::shards_done::ShardsDone;
use crate::{HashRange, LogPosition, NameHash};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefRepair {
    /// The position of the latest loss. Work that began with an earlier map does not count.
    since: LogPosition,
    /// The ranges that may have lost changes.
    losses: Vec<HashRange>,
    done: ShardsDone,
}

impl RefRepair {
    /// Whether the repair waits for the owner of this shard.
    pub fn awaits(&self, shard: &Shard) -> bool {
        !self.done.contains(shard)
    }

    /// Whether the stream with this hash may have lost changes.
    pub fn is_affected(&self, hash: NameHash) -> bool {
        self.losses.iter().any(|range| range.contains(hash))
    }

    /// Begins the repair anew, to cover a loss in `range` too.
    pub(super) fn add_loss(&mut self, position: LogPosition, range: HashRange) {
        self.since = position;
        self.done = ShardsDone::default();
        if !self.losses.contains(&range) {
            self.losses.push(range);
        }
    }

    /// Records that the shards with these `ranges` have done their part, begun with the map at `seen`.
    pub(super) fn advance(&mut self, seen: LogPosition, ranges: &[HashRange]) {
        if seen >= self.since {
            self.done.extend(ranges);
        }
    }
}
