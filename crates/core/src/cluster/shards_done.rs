//! Which shards have done their part of a job that spans the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::shard::Shard;
use crate::{HashRange, NameHash};

/// The shards' ranges, by their first hashes. A shard that splits afterwards is done in both halves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShardsDone(BTreeMap<NameHash, HashRange>);

impl ShardsDone {
    pub fn contains(&self, shard: &Shard) -> bool {
        let nearest = self.0.range(..=shard.id()).next_back();
        nearest.is_some_and(|(_, done)| shard.range.last <= done.last)
    }

    pub fn extend(&mut self, ranges: &[HashRange]) {
        for &range in ranges {
            self.0.entry(range.start).or_insert(range);
        }
    }
}
