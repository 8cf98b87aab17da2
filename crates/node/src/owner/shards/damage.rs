//! Reporting damaged runs, and planning compaction for the shards that have them.
//!
//! Runs that are newer than the damage are compacted as usual. The others are left alone but for a
//! periodic compaction of the whole shard. That succeeds if the object has been restored or its
//! streams have been deleted, and otherwise compacts the sound runs on either side of it.
//!
//! Compaction may not come to an old run for days, so a read that meets damage reports it too.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::{Command, Shard};
use freshet_core::{LogicalTime, NameHash, StreamEpoch};
use freshet_host::Instant;
use freshet_storage::ReadError;

use crate::owner::Owner;
use crate::owner::shards::owned::OwnedShard;

const FIRST_RETRY_AFTER: Duration = Duration::from_secs(60);
/// Each further wait is this many times the last, since a retry rewrites the whole shard.
const RETRY_BACKOFF: u32 = 4;

/// The damage that one owner has met, by shard and stream epoch.
pub(crate) struct DamageTracker {
    shards: BTreeMap<(NameHash, StreamEpoch), KnownDamage>,
    /// Retries are also what reclaims deleted data, so they are never further apart than this.
    longest_wait: Duration,
}

struct KnownDamage {
    /// The rank of the newest damaged run, if a compaction has found one.
    through: Option<LogicalTime>,
    wait: Duration,
    retry_at: Instant,
}

/// How a shard is to be compacted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CompactionStrategy {
    /// By size tiers, leaving out the runs up to this rank.
    Tiered { after: Option<LogicalTime> },
    /// All of its runs at once, to see whether the damage is still in the way.
    Retry,
    /// All of its runs at once, giving up what cannot be read.
    Salvage,
}

/// Whether the owner must hand the shard to itself, because a salvage is due or is over.
///
/// A salvage has a read-only epoch of its own. The handoff before it puts every change into its
/// inputs, and the one after it drops every head that was loaded from those.
pub(crate) fn needs_new_epoch(shard: &Shard, owned: &OwnedShard) -> bool {
    match shard.loss_accepted_in() {
        Some(then) => then == owned.epoch,
        None => owned.read_only,
    }
}

impl DamageTracker {
    pub fn new(reclaim_within: Duration) -> Self {
        Self { shards: BTreeMap::new(), longest_wait: reclaim_within / 3 }
    }

    /// For a shard that is held in `epoch`. Damage that an earlier owner found is retried at once.
    pub fn strategy(&self, shard: &Shard, epoch: StreamEpoch, now: Instant) -> CompactionStrategy {
        match self.shards.get(&(shard.id(), epoch)) {
            Some(barrier) if now < barrier.retry_at => {
                CompactionStrategy::Tiered { after: barrier.through }
            }
            _ if shard.loss_accepted_in().is_some_and(|then| then < epoch) => {
                CompactionStrategy::Salvage
            }
            None if shard.damage.is_none() => CompactionStrategy::Tiered { after: None },
            _ => CompactionStrategy::Retry,
        }
    }

    /// Notes that a compaction has met damage, the newest of it in the run of rank `through`.
    pub fn raise(
        &mut self,
        shard: (NameHash, StreamEpoch),
        through: Option<LogicalTime>,
        now: Instant,
    ) {
        let first = KnownDamage { through, wait: FIRST_RETRY_AFTER / RETRY_BACKOFF, retry_at: now };
        let barrier = self.shards.entry(shard).or_insert(first);
        barrier.through = barrier.through.max(through);
        if barrier.retry_at <= now {
            barrier.wait = (barrier.wait * RETRY_BACKOFF).min(self.longest_wait);
            barrier.retry_at = now + barrier.wait;
        }
    }

    /// Puts off the retry while reads show that the damage is still there. Once a compaction has
    /// found a damaged run, retries are not put off, since they also reclaim deleted data.
    fn note_failed_read(&mut self, shard: (NameHash, StreamEpoch), now: Instant) {
        if let Some(barrier) = self.shards.get_mut(&shard).filter(|it| it.through.is_none()) {
            barrier.retry_at = now + barrier.wait;
        }
    }

    pub fn retain(&mut self, mut stays: impl FnMut(NameHash, StreamEpoch) -> bool) {
        self.shards.retain(|&(shard, epoch), _| stays(shard, epoch));
    }
}

impl Owner {
    /// Has the damage that a read has met shown in the map. The next retry confirms or clears that.
    pub(crate) fn report_failed_read(&self, owned: &OwnedShard, error: &ReadError) {
        if owned.read_only || self.holdings().still(owned).is_none() {
            return;
        }
        let (node, shard, now) = (self.epoch, owned.id(), self.context.host.now());
        let is_reported = self.context.map_watcher.peek(|map| map.shard_of(shard).damage.is_some());
        let (mut barriers, tenure) = (self.barriers.lock(), (shard, owned.epoch));
        if is_reported || barriers.shards.contains_key(&tenure) {
            return barriers.note_failed_read(tenure, now);
        }
        barriers.raise(tenure, None, now);
        tracing::error!(%error, %shard, "a read has met damage; see `freshet cluster status`");
        let (context, damage) = (self.context.clone(), Some(error.to_string()));
        self.context.host.detach(async move {
            context.metadata.propose_and_wait(&Command::ReportDamage { node, shard, damage }).await;
        });
    }
}
