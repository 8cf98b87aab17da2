//! Schedules compactions, which keep each shard's runs few and drop its dead data.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_core::cluster::{Command, Job};
use freshet_core::{BatchNo, HashRange, LogicalTime, StreamEpoch};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::DEFAULT_CHECKPOINT_INTERVAL;
use freshet_membership::timing::owner::{COMPACTOR_MAX_SLEEP, RECLAIM_WITHIN_WHEN_FULL};
use freshet_storage::lsm::compaction::{DueCompaction, Tiers};
use freshet_storage::lsm::{Run, Table};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::compaction::{CompactionJob, CompactionResult};
use super::gc::GarbageCollector;
use super::stagger::Stagger;
use crate::serve::StreamServer;
use crate::shards::{Committer, CompactionStrategy, OwnedShard, OwnedShards};

const PARALLEL_COMPACTIONS: usize = 6;
/// The limit for compactions whose size follows the shard's, and not the load. Each holds up to a
/// table in memory.
const PARALLEL_LARGE_COMPACTIONS: usize = 2;

pub struct Compactor {
    context: Arc<NodeContext>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    server: Arc<StreamServer>,
    gc: Arc<GarbageCollector>,
    compactions_due: AtomicUsize,
}

/// A running compaction's hold on a shard's runs up to a rank, which no other compaction may touch.
#[derive(Clone, Copy, PartialEq)]
struct RunReservation {
    range: HashRange,
    /// Once the shard is in a later epoch, the compaction cannot commit, and holds nothing.
    epoch: StreamEpoch,
    through: LogicalTime,
    is_large: bool,
    is_salvage: bool,
}

impl RunReservation {
    /// Whether there is room for this compaction. Shards that were last compacted together fall due
    /// together. While there is time they go one by one, which keeps the node's memory and load level.
    /// Clients' changes are waiting for a salvage, so it queues only behind other salvages.
    fn fits_beside(&self, running: &[Self], can_wait: bool) -> bool {
        let rivals = running.iter().filter(|other| other.is_salvage || !self.is_salvage);
        let alike = rivals.clone().filter(|other| other.is_large == self.is_large).count();
        let max_alike = match (can_wait, self.is_large) {
            (true, _) => 1,
            (false, true) => PARALLEL_LARGE_COMPACTIONS,
            (false, false) => PARALLEL_COMPACTIONS,
        };
        rivals.count() < PARALLEL_COMPACTIONS && alike < max_alike
    }
}

impl Compactor {
    pub fn new(
        context: &Arc<NodeContext>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        server: &Arc<StreamServer>,
        gc: &Arc<GarbageCollector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
            gc: gc.clone(),
            compactions_due: AtomicUsize::new(0),
        })
    }

    /// The number of compactions that are running or waiting to start.
    pub fn compactions_due(&self) -> usize {
        self.compactions_due.load(Relaxed)
    }

    pub async fn run(self: Arc<Self>) {
        let Self { context, committer, shards, server, gc, .. } = &*self;
        let host = &context.host;
        let mut sets = shards.subscribe();
        let mut running = FuturesUnordered::new();
        let mut reserved = Vec::<RunReservation>::new();
        let mut stagger = Stagger::default();
        loop {
            let set = sets.borrow_and_update().committed();
            shards
                .damage
                .lock()
                .retain(|id, epoch| set.find(id).is_some_and(|it| it.epoch == epoch));
            shards.damage.lock().hasten_for(context.map().purges(), host.now());
            self.end_futile_salvages(&set.shards);
            let mut due: Vec<_> =
                set.open_shards().map(|shard| (shard, self.candidates(shard, &reserved))).collect();
            due.retain(|(_, candidates)| !candidates.is_empty());
            self.compactions_due.store(due.len() + reserved.len(), Relaxed);

            stagger.retain(|id| set.find(id).is_some());
            let mut interval = context.config.checkpoint_every;
            if context.map_watcher.peek(|map| map.purges().is_deleting()) {
                interval = interval.min(DEFAULT_CHECKPOINT_INTERVAL);
            }
            let spread = set.checkpoint_lag.max(interval);
            let mut sleep = (self.tiers().reclaim_within / 24).min(COMPACTOR_MAX_SLEEP);
            due.retain(|(shard, candidates)| {
                // Clients' changes are waiting for a salvage, so it starts at once.
                if candidates[0].1 == CompactionStrategy::Salvage {
                    return true;
                }
                let mut start = stagger.start_of(shard.id(), spread, host);
                if is_recheck(shard, candidates[0].1) {
                    start = start.max(stagger.earliest_recheck(shard.id()));
                }
                let wait = start - host.now();
                if !wait.is_zero() {
                    sleep = sleep.min(wait);
                }
                wait.is_zero()
            });

            // Salvages come first, since their shards take no changes until they end.
            due.sort_by_key(|(it, _)| std::cmp::Reverse((it.is_read_only, it.manifest.runs.len())));
            for (shard, candidates) in due {
                let slack = self.tiers().slack(&shard.manifest);
                for (DueCompaction { runs, can_wait }, strategy) in candidates {
                    let reservation = self.reservation(shard, runs.clone());
                    let rest = stagger.end_of_node_rest(slack) - host.now();
                    if can_wait && !reservation.is_large && !rest.is_zero() {
                        sleep = sleep.min(rest);
                    } else if reservation.fits_beside(&reserved, can_wait) {
                        reserved.push(reservation);
                        let shard = shard.clone();
                        let job = CompactionJob {
                            context,
                            committer,
                            shards,
                            server,
                            gc,
                            shard,
                            runs,
                            strategy,
                        };
                        let begun = host.now();
                        running.push(async move { (reservation, begun, job.run().await) });
                        break;
                    }
                }
            }
            tokio::select! {
                biased;
                Some((reservation, begun, result)) = running.next() => {
                    let shard = reservation.range.start;
                    let epoch = reservation.epoch;
                    reserved.retain(|other| *other != reservation);
                    stagger.note_compacted(shard, begun, host.now());
                    if !reservation.is_large {
                        stagger.rest_node(begun, host.now());
                    }
                    stagger.back_off_if(matches!(result, CompactionResult::Abandoned), shard, host);
                    match result {
                        CompactionResult::Done | CompactionResult::Abandoned => {}
                        CompactionResult::Sound => shards.damage.lock().retain(|id, _| id != shard),
                        CompactionResult::Damaged { through } => {
                            shards.damage.lock().record(shard, epoch, through, host.now());
                        }
                    }
                }
                _ = sets.changed() => {}
                () = host.sleep(sleep) => {}
            }
        }
    }

    fn tiers(&self) -> Tiers {
        let mut tiers = self.context.config.tiers();
        if self.context.bucket.space().is_low {
            tiers.reclaim_within = tiers.reclaim_within.min(RECLAIM_WITHIN_WHEN_FULL);
        }
        tiers
    }

    /// The compactions that are due in a shard, in order of preference. At most one is started.
    fn candidates(
        &self,
        owned: &OwnedShard,
        reserved: &[RunReservation],
    ) -> Vec<(DueCompaction, CompactionStrategy)> {
        let context = &self.context;
        let manifest = &owned.manifest;
        let map = context.map();
        // Whatever has crashed nodes was written before this owner's stream epoch.
        let epoch_start = LogicalTime { epoch: owned.epoch, batch: BatchNo(0) };
        let suspended = map.jobs().has_suspended_compaction(owned.id()).then_some(epoch_start);
        let reserved =
            reserved.iter().filter(|it| it.range == owned.range() && it.epoch == owned.epoch);
        let busy = reserved.map(|it| it.through).chain(suspended).max();
        let shard = map.shard_of(owned.id());
        let strategy = self.shards.damage.lock().strategy(shard, owned.epoch, context.host.now());
        let after = match strategy {
            CompactionStrategy::Tiered { after } => after.max(busy),
            whole if busy.is_none() && !manifest.runs.is_empty() => {
                let all_runs = DueCompaction { runs: 0..manifest.runs.len(), can_wait: false };
                return vec![(all_runs, whole)];
            }
            // A compaction of all runs is running, or starts once no other is.
            _ => busy,
        };
        let first_idle = manifest.runs.partition_point(|run| Some(run.rank()) <= after);
        let mut due = self.tiers().due(manifest, first_idle, context.host.wall());
        // No compaction reaches the goal while a damaged pack keeps its dead records, so each would start the next.
        let purge_goal = owned.purge_goal.filter(|_| shard.damage.is_none());
        let to_purge = purge_goal.and_then(|(_, goal)| goal.first_run_left(manifest));
        if let Some(start) = to_purge.filter(|&start| start >= first_idle) {
            due.insert(0, DueCompaction { runs: start..manifest.runs.len(), can_wait: false });
        }
        due.retain(|due| due.fits_in(manifest, context.bucket.space().free_bytes));
        due.into_iter().map(|due| (due, CompactionStrategy::Tiered { after })).collect()
    }

    /// Ends the salvages that no compaction will carry out, so that their shards take changes
    /// again. Such a shard has no runs, or its compaction is quarantined.
    fn end_futile_salvages(&self, shards: &[OwnedShard]) {
        let map = self.context.map();
        let is_quarantined = |id| {
            map.jobs()
                .quarantined()
                .any(|job| matches!(job, Job::Compaction { shard, .. } if shard == id))
        };
        let is_futile = |it: &&OwnedShard| it.manifest.runs.is_empty() || is_quarantined(it.id());
        for shard in shards.iter().filter(is_futile).map(OwnedShard::id) {
            if map.shard_of(shard).loss_accepted_in().is_some() {
                let context = self.context.clone();
                let end = async move {
                    context.metadata.propose_and_wait(&Command::Salvaged(shard)).await
                };
                self.context.host.detach(end);
            }
        }
    }

    fn reservation(&self, shard: &OwnedShard, runs: Range<usize>) -> RunReservation {
        let inputs = &shard.manifest.runs[runs.clone()];
        let may_repack = runs.start == 0 && inputs.iter().any(|run| run.packs().is_some());
        let compacted =
            inputs.iter().flat_map(Run::tables).filter(|table| !table.is_in_checkpoint());
        let bytes: u64 = compacted.map(Table::bytes).sum();
        let is_large = may_repack || bytes > self.context.config.sizes().object_bytes as u64 / 8;
        RunReservation {
            range: shard.range(),
            epoch: shard.epoch,
            through: inputs[inputs.len() - 1].rank(),
            is_large,
            is_salvage: shard.is_read_only,
        }
    }
}

/// Whether the shard is unchanged since its last compaction, and is due for the sake of something that was
/// [due](Table::expires) then already. That is a fork reference that keeps records, or a stream that its owner
/// has not found expired, as while the cluster's time is ahead of a clock.
fn is_recheck(shard: &OwnedShard, strategy: CompactionStrategy) -> bool {
    let was_due = |table: &Table| table.expires.is_some_and(|expires| expires <= table.written);
    matches!(strategy, CompactionStrategy::Tiered { .. })
        && shard.purge_goal.is_none()
        && matches!(&shard.manifest.runs[..], [run] if run.tables().iter().any(was_due))
}
