//! *Prefix fences*: tombstones for all free names under an erased prefix.
//!
//! An append that creates its stream is conditional on a look-up of the name, and a later tombstone refuses it. An
//! erasure by prefix cannot know the names of the appends that are on their way. So it notes the logical time of every
//! shard, and each free name under the prefix counts as deleted at its shard's time.
//!
//! The map's size is bounded, so a fence grows coarser with age. A coarser fence refuses more look-ups, and never fewer.
//!
//! | A fence is | It covers | At the time of |
//! |---|---|---|
//! | Recent | Its prefix | Its erasure |
//! | In a group | Its prefix | The group's last erasure |
//! | Older than two groups | All names, like a tombstone that a compaction has dropped | The last such erasure |

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::erasure_log::ErasureMark;
use crate::{BatchNo, HashSeed, LogicalTime, NameHash, StreamName};

/// The most times that the recent fences hold together. Each takes about 14 bytes in a snapshot of the map.
const MOST_TIMES: usize = 4096;
/// The most recent fences. A look-up of a free name goes through them all.
const MOST_FENCES: usize = 128;
/// The marks that fill a group. A prefix has one or two, of 16 bytes each.
const MARKS_PER_GROUP: usize = 4096;

/// A logical time for each hash. An entry holds from its hash up to that of the next entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTimes(Vec<(NameHash, LogicalTime)>);

impl ShardTimes {
    pub fn new(mut times: Vec<(NameHash, LogicalTime)>) -> Self {
        times.sort();
        times.dedup_by_key(|(_, time)| *time);
        Self(times)
    }

    fn at(&self, hash: NameHash) -> LogicalTime {
        let begun = self.0.partition_point(|(start, _)| *start <= hash);
        self.0[..begun].last().map(|(_, time)| *time).unwrap_or_default()
    }

    fn later_of(&self, other: &Self) -> Self {
        let starts = self.0.iter().chain(&other.0).map(|(start, _)| *start);
        Self::new(starts.map(|start| (start, self.at(start).max(other.at(start)))).collect())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixFence {
    /// The prefix's marks. The map keeps no erased name.
    pub marks: Vec<ErasureMark>,
    /// No shard's time is ahead of its owner's open batch, so every later deletion is later than the fence.
    pub times: ShardTimes,
}

/// Fences that share their times. The times are most of a fence's size, since they grow with the number of shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FenceGroup {
    marks: BTreeSet<ErasureMark>,
    times: ShardTimes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixFences {
    /// Oldest first.
    recent: VecDeque<Arc<PrefixFence>>,
    open_group: Arc<FenceGroup>,
    full_group: Arc<FenceGroup>,
    of_all_names: ShardTimes,
}

impl PrefixFences {
    /// Stands in for fences that have been lost, and were all before `time`.
    pub(super) fn lost_before(time: LogicalTime) -> Self {
        Self { of_all_names: ShardTimes(vec![(NameHash(0), time)]), ..Self::default() }
    }

    /// The time of the fence that stands in for those that a rebuild has lost. No erasure's own fence is at the very
    /// beginning of an epoch, since the erasure has been logged before.
    ///
    /// Once a group has been merged into that fence, its time stays as a first entry that holds for no hash.
    pub fn time_of_rebuild(&self) -> Option<LogicalTime> {
        let ([(_, time)] | [(_, time), (NameHash(0), _), ..]) = self.of_all_names.0[..] else {
            return None;
        };
        (time.batch == BatchNo(0)).then_some(time)
    }

    pub(super) fn add(&mut self, fence: PrefixFence) {
        self.recent.push_back(fence.into());
        while (self.recent.len() > MOST_FENCES
            || self.recent.iter().skip(1).map(|it| it.times.0.len()).sum::<usize>() > MOST_TIMES)
            && let Some(oldest) = self.recent.pop_front()
        {
            self.add_to_group(&oldest);
        }
    }

    fn add_to_group(&mut self, fence: &PrefixFence) {
        if self.open_group.marks.len() >= MARKS_PER_GROUP {
            let rebuilt = self.time_of_rebuild();
            self.of_all_names = self.of_all_names.later_of(&self.full_group.times);
            if let Some(time) = rebuilt.filter(|_| self.time_of_rebuild() != rebuilt) {
                self.of_all_names.0.insert(0, (NameHash(0), time));
            }
            self.full_group = std::mem::take(&mut self.open_group);
        }
        let group = Arc::make_mut(&mut self.open_group);
        group.marks.extend(&fence.marks);
        group.times = group.times.later_of(&fence.times);
    }

    /// The time of the latest fence that covers this name.
    pub fn time_of(&self, seed: HashSeed, name: &StreamName) -> LogicalTime {
        let hash = seed.hash(name);
        let mut time = self.of_all_names.at(hash);
        if !self.recent.is_empty() {
            for mark in ErasureMark::covering(seed, name) {
                let covering = self.recent.iter().filter(|fence| fence.marks.contains(&mark));
                time = covering.map(|fence| fence.times.at(hash)).fold(time, Ord::max);
                let groups = [&self.open_group, &self.full_group].into_iter();
                let covering = groups.filter(|group| group.marks.contains(&mark));
                time = covering.map(|group| group.times.at(hash)).fold(time, Ord::max);
            }
        }
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchNo, StreamEpoch};

    const SEED: HashSeed = HashSeed(7);

    fn time(batch: u64) -> LogicalTime {
        LogicalTime { epoch: StreamEpoch(1), batch: BatchNo(batch) }
    }

    fn fence(prefix: &str, batch: u64) -> PrefixFence {
        let times = ShardTimes::new(vec![(NameHash(0), time(batch))]);
        PrefixFence { marks: ErasureMark::of_prefix(SEED, prefix).collect(), times }
    }

    #[test]
    fn a_fence_covers_its_prefix_alone_until_it_is_old_and_then_all_names() {
        let mut fences = PrefixFences::default();
        fences.add(fence("users/4", 9));
        let names = ["users/4", "users/4/chat", "users/42"].map(|it| StreamName::new(it).unwrap());
        assert_eq!(names.each_ref().map(|it| fences.time_of(SEED, it).batch.0), [9, 9, 0]);
        for erasures in 1..=MOST_FENCES + MARKS_PER_GROUP {
            fences.add(fence(&format!("other/{erasures}"), 5));
            let times = names.each_ref().map(|it| fences.time_of(SEED, it).batch.0);
            assert_eq!(times[..2], [9, 9]);
            assert!(times[2] == 0 || erasures > 2000, "after {erasures} erasures");
        }
        assert_eq!(fences.recent.len(), MOST_FENCES);
        assert!(
            fences.open_group.marks.len().max(fences.full_group.marks.len()) <= MARKS_PER_GROUP
        );
        assert_eq!(names.map(|it| fences.time_of(SEED, &it)), [time(9); 3]);
    }

    #[test]
    fn joined_times_are_the_later_for_each_hash_though_shards_have_split() {
        let times = |of: &[(u64, u64)]| {
            ShardTimes::new(of.iter().map(|&(hash, batch)| (NameHash(hash), time(batch))).collect())
        };
        let joined = times(&[(0, 5), (100, 1)]).later_of(&times(&[(0, 2), (50, 7), (100, 3)]));
        assert_eq!(joined, times(&[(0, 5), (50, 7), (100, 3)]));
    }
}
