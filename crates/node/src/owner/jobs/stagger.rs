//! Staggers compactions. A node's shards fall due together, since one checkpoint adds a run to
//! each, and so do those of all nodes after an outage of the database. So a shard that falls due
//! waits for a random part of the time that its work took to pile up.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::NameHash;
use freshet_host::{Host, Instant};

use crate::timing::owner::COMPACTION_MAX_STAGGER;

#[derive(Default)]
pub(super) struct Stagger {
    shards: BTreeMap<NameHash, StaggerState>,
}

#[derive(Clone, Copy)]
enum StaggerState {
    /// The shard's last compaction ended at this time.
    Resting(Instant),
    /// A compaction is due, and may begin at this time.
    Due(Instant),
}

impl Stagger {
    /// When a shard that is due may begin. The first call draws that from the next `spread`, or
    /// from the length of the shard's rest if that is shorter, so that a busy shard keeps up.
    pub fn start_of(&mut self, shard: NameHash, spread: Duration, host: &Host) -> Instant {
        let rest = match self.shards.get(&shard) {
            Some(&StaggerState::Due(start)) => return start,
            Some(&StaggerState::Resting(since)) => host.now() - since,
            None => Duration::MAX,
        };
        let start = host.now() + host.part_of(spread.min(rest).min(COMPACTION_MAX_STAGGER));
        self.shards.insert(shard, StaggerState::Due(start));
        start
    }

    pub fn note_compacted(&mut self, shard: NameHash, now: Instant) {
        self.shards.insert(shard, StaggerState::Resting(now));
    }

    pub fn retain(&mut self, keep: impl Fn(NameHash) -> bool) {
        self.shards.retain(|&shard, _| keep(shard));
    }
}
