//! Keeping each shard's runs few, and its dead data gone, beside the live traffic.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::Job;
use freshet_core::stream::fork::Review;
use freshet_core::{BatchNo, HashRange, Moment, StreamName};
use freshet_host::{Event, Instant, Lane};
use freshet_meta::Commit;
use freshet_storage::ReadError;
use freshet_storage::merge::{Due, Merge, Merged};
use freshet_storage::run::{Run, Table};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Owner;
use super::holdings::Holding;
use crate::admission::BACKGROUND;
use crate::quarantine::Attempt;

/// How soon deleted records are dropped while the store is too full to take appends.
const RECLAIM_WHEN_FULL: Duration = Duration::from_secs(3);
const PARALLEL_MERGES: usize = 6;
/// Those whose size follows the shard's, and not the load. Each holds up to a table in memory.
const PARALLEL_LARGE_MERGES: usize = 2;
const RETRY_DAMAGED_AFTER: Duration = Duration::from_secs(60);

/// A shard's runs up to a rank, which no other merge may touch.
#[derive(Clone, Copy, PartialEq)]
struct Claim {
    range: HashRange,
    through: Moment,
    large: bool,
}

impl Claim {
    /// Shards that were last rewritten together fall due together. While there is time they go one
    /// by one, which keeps the node's memory level.
    fn fits_beside(&self, running: &[Self], can_wait: bool) -> bool {
        let large = running.iter().filter(|other| other.large).count();
        let most_large = if can_wait { 1 } else { PARALLEL_LARGE_MERGES };
        running.len() < PARALLEL_MERGES && (!self.large || large < most_large)
    }
}

impl Owner {
    pub(super) async fn keep_merging(self: Arc<Self>) {
        let host = &self.base.host;
        let mut changes = self.holdings.subscribe();
        let mut running = FuturesUnordered::new();
        let (mut claims, mut damaged) = (Vec::<Claim>::new(), Vec::<(Instant, Claim)>::new());
        loop {
            let holdings = changes.borrow_and_update().clone();
            let mut tiers = self.base.config.tiers();
            let space = self.base.bucket.space();
            if space.is_low {
                tiers.reclaim_within = tiers.reclaim_within.min(RECLAIM_WHEN_FULL);
            }
            damaged.retain(|(until, _)| host.now() < *until);
            let map = self.base.map();
            let due = |holding: &Holding| {
                // Whatever has crashed nodes was written before this owner's time.
                let tenure = Moment { epoch: holding.epoch, batch: BatchNo(0) };
                let suspended = map.has_suspended_compaction(holding.id()).then_some(tenure);
                let taken = claims.iter().chain(damaged.iter().map(|(_, claim)| claim));
                let busy = taken
                    .filter(|claim| claim.range == holding.range())
                    .map(|claim| claim.through)
                    .chain(suspended)
                    .max();
                let first_idle =
                    holding.manifest.runs.partition_point(|run| Some(run.rank()) <= busy);
                let mut due = tiers.due(&holding.manifest, first_idle, host.wall());
                due.retain(|due| due.fits_in(&holding.manifest, space.free_bytes));
                due
            };
            let open = holdings.shards.iter().filter(|holding| holding.open);
            let mut due: Vec<_> = open.map(|holding| (holding, due(holding))).collect();
            due.retain(|(_, choices)| !choices.is_empty());
            self.merges_due.store(due.len() + claims.len(), Relaxed);

            due.sort_by_key(|(holding, _)| std::cmp::Reverse(holding.manifest.runs.len()));
            for (holding, choices) in due {
                let chosen = choices.into_iter().find_map(|Due { runs, can_wait }| {
                    let claim = self.claim(holding, runs.clone());
                    claim.fits_beside(&claims, can_wait).then_some((claim, runs))
                });
                if let Some((claim, runs)) = chosen {
                    claims.push(claim);
                    let merge = self.merge(holding.clone(), runs);
                    running.push(async move { (claim, merge.await) });
                }
            }
            tokio::select! {
                biased;
                Some((claim, result)) = running.next() => {
                    claims.retain(|other| *other != claim);
                    if let Err(error) = result {
                        tracing::error!(%error, shard = %claim.range.start, "cannot merge these runs");
                        damaged.push((host.now() + RETRY_DAMAGED_AFTER, claim));
                    }
                }
                _ = changes.changed() => {}
                () = host.sleep((tiers.reclaim_within / 24).min(Duration::from_secs(10))) => {}
            }
        }
    }

    fn claim(&self, holding: &Holding, runs: Range<usize>) -> Claim {
        let inputs = &holding.manifest.runs[runs];
        let merged = inputs.iter().flat_map(Run::tables).filter(|table| !table.in_checkpoint);
        let bytes: u64 = merged.map(Table::bytes).sum();
        let large = bytes > self.base.config.sizes().object_bytes as u64 / 8;
        Claim { range: holding.range(), through: inputs[inputs.len() - 1].rank(), large }
    }

    /// Fails only on damage.
    async fn merge(
        self: &Arc<Self>,
        holding: Holding,
        runs: Range<usize>,
    ) -> Result<(), ReadError> {
        let (base, lease) = (&self.base, self.mint.lease());
        let inputs = holding.manifest.runs[runs.clone()].to_vec();
        let Some(attempt) = self.declare_merge(&holding, inputs[0].rank()).await else {
            // The map shows why, so the next round of planning will not come here again.
            return Ok(());
        };
        let merge = Merge {
            archive: base.archive.clone(),
            lease: lease.clone(),
            seed: base.identity.seed,
            sizes: base.config.sizes(),
            stream_object_bytes: base.config.stream_object_bytes,
            range: holding.range(),
            inputs: inputs.clone(),
            from_oldest: runs.start == 0,
        };
        let merged = base.host.spawn(Lane::Spare, async move { merge.run().await }).await;
        let Merged { tables, created, retired, expired, reviews } = match merged {
            Ok(merged) => merged,
            Err(ReadError::Unavailable(_)) => return Ok(()),
            Err(ReadError::Gone(_)) if self.holdings().still(&holding).is_none() => return Ok(()),
            Err(error) => return Err(error),
        };
        base.check_bucket().await;
        attempt.complete();
        if self.commit_merge(&holding, &inputs, Run::new(tables)).await {
            base.host.note(Event::Merged);
            self.litter.add_keys(retired);
            drop(lease);
            self.expire_all(&holding, expired).await;
            self.review_all(reviews).await;
        } else {
            base.host.note(Event::MergeAbandoned);
            self.litter.add_keys(created);
        }
        Ok(())
    }

    /// Declaring every compaction would flood the command log. One that has crashed a node is due
    /// again at the shard's next owner, so it is enough to declare those of inherited runs.
    async fn declare_merge(&self, holding: &Holding, from: Moment) -> Option<Attempt> {
        let (map, job) = (self.base.map(), Job::Compaction { shard: holding.id(), from });
        let is_inherited = map.shard_of(holding.id()).inherited && from.epoch < holding.epoch;
        let is_risky = is_inherited || map.crashes(job) > 0;
        self.base.quarantine.declare(&self.base, Vec::from_iter(is_risky.then_some(job))).await
    }

    async fn commit_merge(
        self: &Arc<Self>,
        holding: &Holding,
        inputs: &[Run],
        output: Run,
    ) -> bool {
        let mut turn = self.take_turn().await;
        if self.holdings().still(holding).is_none() {
            self.base.archive.forget(output.tables(), |_| false);
            return false;
        }
        let (shard, old) = (holding.id(), inputs.iter().flat_map(Run::tables));
        let remove = old.clone().map(|table| table.key(shard)).collect();
        let add = output.tables().iter().map(|table| table.row(shard)).collect();
        turn.commit(Commit { remove, add, ..Commit::default() }).await;
        self.change_holdings(|holdings| {
            let manifest = &mut holdings.get_mut(shard).manifest;
            *manifest = Arc::new(manifest.with(inputs, output));
        });

        let holdings = self.holdings();
        let open = holdings.shards.iter().filter(|holding| holding.open);
        let in_use: BTreeSet<_> =
            open.flat_map(|h| h.manifest.tables()).map(|table| table.object).collect();
        let is_in_use = |object| in_use.contains(&object);
        // The other half of a split shard may still need a table.
        let is_dead = |table: &&Table| table.hashes == holding.range() || !is_in_use(table.object);
        self.base.archive.forget(old.clone().filter(is_dead), is_in_use);
        self.litter.add_run_objects(old.map(|table| table.object).filter(|&it| !is_in_use(it)));
        true
    }

    async fn review_all(&self, reviews: Vec<Review>) {
        for review in reviews {
            while !self.base.reviews.is_mostly_free() {
                self.base.host.sleep(Duration::from_millis(20)).await;
            }
            self.base.reviews.ask(review);
        }
    }

    /// Each name is loaded to be judged, so this leaves most of the room for that to clients.
    async fn expire_all(self: &Arc<Self>, holding: &Holding, names: Vec<StreamName>) {
        for names in names.chunks(256) {
            while !self.waiting.admits(Tenant::DEFAULT, BACKGROUND) {
                self.base.host.sleep(Duration::from_millis(20)).await;
            }
            names.iter().for_each(|name| self.expire(name.clone(), holding.epoch));
            self.base.host.sleep(Duration::from_millis(2)).await;
        }
    }
}
