//! Tracks damaged runs, and chooses how to compact the shards that have them.
//!
//! Runs that are newer than the damage are compacted as usual. The others are left alone but for a
//! periodic compaction of the whole shard. That succeeds if the object has been restored or its
//! streams have been deleted, and otherwise compacts the sound runs on either side of it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::{Purges, Shard};
use freshet_core::{LogPosition, LogicalTime, NameHash, StreamEpoch};
use freshet_host::Instant;
use freshet_membership::timing::owner::DAMAGE_FIRST_RETRY_AFTER;

/// Each further wait is this many times the last, since a retry rewrites the whole shard.
const RETRY_BACKOFF: u32 = 4;

/// The damage that one owner has met, by shard and stream epoch.
pub struct DamageTracker {
    shards: BTreeMap<(NameHash, StreamEpoch), KnownDamage>,
    /// The longest wait between retries, which are also what reclaims a damaged shard's deleted
    /// data.
    max_wait: Duration,
    /// The latest request for a purge that has brought the retries forward.
    last_purge: Option<LogPosition>,
}

struct KnownDamage {
    /// The rank of the newest damaged run, if a compaction has found one.
    through: Option<LogicalTime>,
    wait: Duration,
    retry_at: Instant,
}

impl KnownDamage {
    /// Damage whose retry is due `now`, and whose next wait is the shortest.
    fn due(through: Option<LogicalTime>, now: Instant) -> Self {
        Self { through, wait: DAMAGE_FIRST_RETRY_AFTER / RETRY_BACKOFF, retry_at: now }
    }
}

/// How a shard is to be compacted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CompactionStrategy {
    /// By size tiers, leaving out the runs up to this rank.
    Tiered { after: Option<LogicalTime> },
    /// All of its runs at once, to see whether the damage is still in the way.
    Retry,
    /// All of its runs at once, giving up what cannot be read.
    Salvage,
}

impl DamageTracker {
    pub fn new(reclaim_within: Duration) -> Self {
        Self { shards: BTreeMap::new(), max_wait: reclaim_within / 3, last_purge: None }
    }

    pub fn contains(&self, shard: NameHash, epoch: StreamEpoch) -> bool {
        self.shards.contains_key(&(shard, epoch))
    }

    /// How to compact a shard that is owned in `epoch`. Damage that an earlier owner found is
    /// retried at once.
    pub fn strategy(&self, shard: &Shard, epoch: StreamEpoch, now: Instant) -> CompactionStrategy {
        use CompactionStrategy::{Retry, Salvage, Tiered};
        match self.shards.get(&(shard.id(), epoch)) {
            Some(damage) if now < damage.retry_at => Tiered { after: damage.through },
            _ if shard.loss_accepted_in().is_some_and(|then| then < epoch) => Salvage,
            // The salvage begins in the next epoch. No retry could clear the map's damage before
            // that, so one that succeeded would be repeated without a pause.
            known if shard.loss_accepted_in().is_some() => {
                Tiered { after: known.and_then(|damage| damage.through) }
            }
            None if shard.damage.is_none() => Tiered { after: None },
            _ => Retry,
        }
    }

    /// Has the retries begin afresh for each request for a purge, which would otherwise wait hours for damage that
    /// has been repaired.
    pub fn hasten_for(&mut self, purges: &Purges, now: Instant) {
        let latest = purges.queued.or(purges.running.as_ref().map(|it| it.request));
        let Some(id) = latest.map(|request| request.id) else { return };
        if self.last_purge.replace(id) != Some(id) {
            for damage in self.shards.values_mut() {
                *damage = KnownDamage::due(damage.through, now);
            }
        }
    }

    /// Records damage, the newest of it in the run of rank `through`, and schedules a retry.
    pub fn record(
        &mut self,
        shard: NameHash,
        epoch: StreamEpoch,
        through: Option<LogicalTime>,
        now: Instant,
    ) {
        let damage = self.shards.entry((shard, epoch)).or_insert(KnownDamage::due(through, now));
        damage.through = damage.through.max(through);
        if damage.retry_at <= now {
            damage.wait = (damage.wait * RETRY_BACKOFF).min(self.max_wait);
            damage.retry_at = now + damage.wait;
        }
    }

    /// Puts off the retry while reads show that the damage is still there. Once a compaction has
    /// found a damaged run, retries are not put off, since they also reclaim deleted data.
    pub fn note_failed_read(&mut self, shard: NameHash, epoch: StreamEpoch, now: Instant) {
        let damage = self.shards.get_mut(&(shard, epoch));
        if let Some(damage) = damage.filter(|damage| damage.through.is_none()) {
            damage.retry_at = now + damage.wait;
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(NameHash, StreamEpoch) -> bool) {
        self.shards.retain(|&(shard, epoch), _| keep(shard, epoch));
    }
}
