//! Staggers compactions. A node's shards fall due together, since one checkpoint adds a run to
//! each, and so do those of all nodes after an outage of the database. So a shard that falls due
//! waits for a random part of the time that its work took to pile up.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::NameHash;
use freshet_host::{Host, Instant};
use freshet_membership::timing::owner::{COMPACTION_BACKOFF_STEP, COMPACTION_MAX_STAGGER};

/// A shard that is compacted only to check its forks or its overdue streams again first rests for this many times as long
/// as its last compaction took.
const REST_BEFORE_RECHECK: u32 = 9;
/// After a small compaction, those that can wait do so for up to this many times as long as it took. Back to
/// back, they would take what a busy node has to spare. Large ones are too slow to rest and be in time.
const NODE_REST: u32 = 3;

#[derive(Default)]
pub(super) struct Stagger {
    shards: BTreeMap<NameHash, StaggerState>,
    earliest_rechecks: BTreeMap<NameHash, Instant>,
    /// The wait after each shard's next abandoned compaction, if its last was abandoned too.
    backoffs: BTreeMap<NameHash, Duration>,
    /// When the node's last rest began, and its full length.
    node_rest: (Instant, Duration),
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

    /// When the shard may be compacted just to check those again. That falls due for as long as
    /// they live, so a shard whose compaction outlasts the rewrite interval would never rest.
    pub fn earliest_recheck(&self, shard: NameHash) -> Instant {
        self.earliest_rechecks.get(&shard).copied().unwrap_or_default()
    }

    pub fn note_compacted(&mut self, shard: NameHash, begun: Instant, now: Instant) {
        self.earliest_rechecks.insert(shard, now + (now - begun) * REST_BEFORE_RECHECK);
        self.shards.insert(shard, StaggerState::Resting(now));
    }

    /// When the node may begin a small compaction that can wait, in a shard with so much `slack` between 0 and 1.
    ///
    /// The rest shrinks with the slack. At its full length a busy node falls behind, since its compactions are slow.
    /// The shards that are left then all become overfull with one checkpoint, and are compacted at once.
    pub fn end_of_node_rest(&self, slack: f32) -> Instant {
        let (since, length) = self.node_rest;
        since + length.mul_f32(slack)
    }

    /// Begins the rest that follows a small compaction.
    pub fn rest_node(&mut self, begun: Instant, now: Instant) {
        self.node_rest = (now, ((now - begun) * NODE_REST).min(COMPACTION_MAX_STAGGER));
    }

    /// Delays the next compaction of a shard whose last ones were abandoned, for longer each time. One
    /// alone is routine, since a split ends those that are running.
    pub fn back_off_if(&mut self, was_abandoned: bool, shard: NameHash, host: &Host) {
        let wait = self.backoffs.remove(&shard).unwrap_or_default();
        if was_abandoned {
            let next = (wait * 2).clamp(COMPACTION_BACKOFF_STEP, COMPACTION_MAX_STAGGER);
            self.backoffs.insert(shard, next);
            if !wait.is_zero() {
                self.shards.insert(shard, StaggerState::Due(host.now() + wait));
            }
        }
    }

    pub fn retain(&mut self, keep: impl Fn(NameHash) -> bool) {
        self.shards.retain(|&shard, _| keep(shard));
        self.earliest_rechecks.retain(|&shard, _| keep(shard));
        self.backoffs.retain(|&shard, _| keep(shard));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_is_nearly_overfull_hardly_waits_for_the_nodes_rest() {
        let at = |seconds| Instant(Duration::from_secs(seconds));
        let mut stagger = Stagger::default();
        stagger.rest_node(at(6), at(10));
        let ends = [1.0, 0.5, 0.0].map(|slack| stagger.end_of_node_rest(slack));
        assert_eq!(ends, [at(22), at(16), at(10)]);
    }
}
