//! Keeping each shard's runs few, and its dead data gone, beside the live traffic.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_core::cluster::{Command, Job};
use freshet_core::{BatchNo, HashRange, LogicalTime};
use freshet_storage::lsm::compaction::{DueCompaction, Tiers};
use freshet_storage::lsm::{Run, Table};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::owner::Owner;
use crate::owner::jobs::compaction::{CompactionJob, CompactionResult};
use crate::owner::jobs::stagger::Stagger;
use crate::owner::shards::damage::CompactionStrategy;
use crate::owner::shards::owned::OwnedShard;

/// How soon deleted records are dropped while the store is too full to take appends.
const RECLAIM_WHEN_FULL: Duration = Duration::from_secs(3);
const PARALLEL_MERGES: usize = 6;
/// Those whose size follows the shard's, and not the load. Each holds up to a table in memory.
const PARALLEL_LARGE_MERGES: usize = 2;

/// A shard's runs up to a rank, which no other merge may touch.
#[derive(Clone, Copy, PartialEq)]
struct RunReservation {
    range: HashRange,
    through: LogicalTime,
    large: bool,
}

impl RunReservation {
    /// Shards that were last rewritten together fall due together. While there is time they go one
    /// by one, which keeps the node's memory level.
    fn fits_beside(&self, running: &[Self], can_wait: bool) -> bool {
        let large = running.iter().filter(|other| other.large).count();
        let most_large = if can_wait { 1 } else { PARALLEL_LARGE_MERGES };
        running.len() < PARALLEL_MERGES && (!self.large || large < most_large)
    }
}

impl Owner {
    pub(crate) async fn keep_merging(self: Arc<Self>) {
        let host = &self.context.host;
        let mut changes = self.holdings.subscribe();
        let mut running = FuturesUnordered::new();
        let mut claims = Vec::<RunReservation>::new();
        let mut stagger = Stagger::default();
        loop {
            let holdings = changes.borrow_and_update().clone();
            self.barriers
                .lock()
                .retain(|shard, epoch| holdings.find(shard).is_some_and(|it| it.epoch == epoch));
            self.end_futile_salvages(&holdings.shards);
            let open = holdings.shards.iter().filter(|owned| owned.open);
            let mut due: Vec<_> = open.map(|owned| (owned, self.choices(owned, &claims))).collect();
            due.retain(|(_, choices)| !choices.is_empty());
            self.merges_due.store(due.len() + claims.len(), Relaxed);

            stagger.retain(|shard| holdings.find(shard).is_some());
            let spread = holdings.checkpoint_lag.max(self.context.config.checkpoint_every);
            let mut pause = (self.tiers().reclaim_within / 24).min(Duration::from_secs(10));
            due.retain(|(owned, _)| {
                let wait = stagger.start_of(owned.id(), spread, host) - host.now();
                if !wait.is_zero() {
                    pause = pause.min(wait);
                }
                wait.is_zero()
            });

            // Salvages come first, since their shards take no changes until they end.
            due.sort_by_key(|(it, _)| std::cmp::Reverse((it.read_only, it.manifest.runs.len())));
            for (owned, choices) in due {
                let chosen =
                    choices.into_iter().find_map(|(DueCompaction { runs, can_wait }, strategy)| {
                        let claim = self.claim(owned, runs.clone());
                        claim.fits_beside(&claims, can_wait).then_some((claim, runs, strategy))
                    });
                if let Some((claim, runs, strategy)) = chosen {
                    claims.push(claim);
                    let (owner, tenure) = (self.clone(), (owned.id(), owned.epoch));
                    let compaction = CompactionJob { owner, owned: owned.clone(), runs, strategy };
                    running.push(async move { (claim, tenure, compaction.run().await) });
                }
            }
            tokio::select! {
                biased;
                Some((claim, tenure, outcome)) = running.next() => {
                    claims.retain(|other| *other != claim);
                    stagger.note_compacted(tenure.0, host.now());
                    match outcome {
                        CompactionResult::Done => {}
                        CompactionResult::Sound => self.barriers.lock().retain(|shard, _| shard != tenure.0),
                        CompactionResult::Damaged { through } => {
                            self.barriers.lock().raise(tenure, through, host.now());
                        }
                    }
                }
                _ = changes.changed() => {}
                () = host.sleep(pause) => {}
            }
        }
    }

    fn tiers(&self) -> Tiers {
        let mut tiers = self.context.config.tiers();
        if self.context.bucket.space().is_low {
            tiers.reclaim_within = tiers.reclaim_within.min(RECLAIM_WHEN_FULL);
        }
        tiers
    }

    /// The compactions that are due in a shard, of which the first that there is room for should start.
    fn choices(
        &self,
        owned: &OwnedShard,
        claims: &[RunReservation],
    ) -> Vec<(DueCompaction, CompactionStrategy)> {
        let (context, manifest, map) = (&self.context, &owned.manifest, self.context.map());
        // Whatever has crashed nodes was written before this owner's time.
        let tenure = LogicalTime { epoch: owned.epoch, batch: BatchNo(0) };
        let suspended = map.jobs().has_suspended_compaction(owned.id()).then_some(tenure);
        let claimed = claims.iter().filter(|claim| claim.range == owned.range());
        let busy = claimed.map(|claim| claim.through).chain(suspended).max();
        let shard = map.shard_of(owned.id());
        let strategy = self.barriers.lock().strategy(shard, owned.epoch, context.host.now());
        let after = match strategy {
            CompactionStrategy::Tiered { after } => after.max(busy),
            whole if busy.is_none() && !manifest.runs.is_empty() => {
                return vec![(
                    DueCompaction { runs: 0..manifest.runs.len(), can_wait: false },
                    whole,
                )];
            }
            // A compaction of all runs is running, or starts once no other is.
            _ => busy,
        };
        let first_idle = manifest.runs.partition_point(|run| Some(run.rank()) <= after);
        let mut due = self.tiers().due(manifest, first_idle, context.host.wall());
        due.retain(|due| due.fits_in(manifest, context.bucket.space().free_bytes));
        due.into_iter().map(|due| (due, CompactionStrategy::Tiered { after })).collect()
    }

    /// Ends the salvages that no compaction will carry out, so that their shards take changes again.
    /// Such a shard has no runs, or its compaction is quarantined.
    fn end_futile_salvages(&self, holdings: &[OwnedShard]) {
        let map = self.context.map();
        let is_quarantined = |id| {
            map.jobs()
                .quarantined()
                .any(|job| matches!(job, Job::Compaction { shard, .. } if shard == id))
        };
        let is_futile = |it: &&OwnedShard| it.manifest.runs.is_empty() || is_quarantined(it.id());
        for shard in holdings.iter().filter(is_futile).map(OwnedShard::id) {
            if map.shard_of(shard).loss_accepted_in().is_some() {
                let context = self.context.clone();
                self.context.host.detach(async move {
                    context.metadata.propose_and_wait(&Command::Salvaged(shard)).await
                });
            }
        }
    }

    fn claim(&self, owned: &OwnedShard, runs: Range<usize>) -> RunReservation {
        let inputs = &owned.manifest.runs[runs];
        let merged = inputs.iter().flat_map(Run::tables).filter(|table| !table.in_checkpoint);
        let bytes: u64 = merged.map(Table::bytes).sum();
        let large = bytes > self.context.config.sizes().object_bytes as u64 / 8;
        RunReservation { range: owned.range(), through: inputs[inputs.len() - 1].rank(), large }
    }
}
