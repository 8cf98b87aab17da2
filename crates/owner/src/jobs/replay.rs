//! A new owner's replay of the WALs that its shards' last owners have left.
//!
//! The entries become ordinary runs, but [in memory](HeldCheckpoint), and the shards are served from those. The runs
//! are uploaded, proved and committed afterwards. Until then the map and this node's markers name the WALs, so that
//! the next owner, a backup or a rebuild would replay them too, and no sweep deletes them.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::{Command, DeferredLog, ReplayOutcome, Shard, WalGap};
use freshet_core::codec::{DecodeError, Versioned};
use freshet_core::stream::Entry;
use freshet_core::{LogPosition, NodeEpoch, ObjectId};
use freshet_host::{Instant, Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{
    HELD_RUNS_LINGER, REPLAY_PROOF_PATIENCE, UPLOAD_PROOF_PATIENCE,
};
use freshet_meta::Commit;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{Manifest, Run, Table};
use freshet_storage::wal::{BatchRange, DeferredReader, WantedEntries};
use freshet_storage::{HeldCheckpoint, ObjectIdLease, StorePriority};
use futures::future::{Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::number_skip::bridge_gaps;
use super::upload_proof::upload_and_read_back;
use crate::serve::StreamServer;
use crate::shards::{Committer, OwnedShards};

#[derive(Clone)]
pub(super) struct WalReplayer {
    pub context: Arc<NodeContext>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
    pub server: Arc<StreamServer>,
}

/// The runs that have been made of some WALs, and are not committed.
#[derive(Default)]
pub(super) struct ReplayedRuns(Vec<ReplayedRange>);

/// The checkpoint of one range of batches.
enum ReplayedRange {
    Held(HeldCheckpoint),
    /// There was no room to hold it.
    Stored(StoredRange),
}

struct StoredRange {
    tables: Vec<Table>,
    /// Whether listings show that their objects are in the cluster's bucket.
    proof: Shared<Task<bool>>,
    /// Keeps garbage collection away from their objects.
    _lease: Arc<ObjectIdLease>,
}

/// The runs of the batches of one WAL before its first gap, and that gap.
pub(super) type ReplayedLog = (ReplayedRuns, Option<WalGap>);

impl ReplayedRuns {
    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    fn tables(&self) -> Vec<&Table> {
        let mut tables = Vec::new();
        for range in &self.0 {
            match range {
                ReplayedRange::Held(held) => {
                    tables.extend(held.tables().iter().map(|it| &it.table))
                }
                ReplayedRange::Stored(stored) => tables.extend(&stored.tables),
            }
        }
        tables
    }

    /// Frees the held runs after their commit. The loads and reads that are queued by then still name them, and would
    /// each ask the store for them in vain.
    fn release_later(mut self, context: &NodeContext) {
        self.0.retain(|range| matches!(range, ReplayedRange::Held(_)));
        let (linger, run_reader) =
            (context.host.sleep(HELD_RUNS_LINGER), context.run_reader.clone());
        context.host.detach(async move {
            linger.await;
            run_reader.forget(self.tables(), |_| false);
        });
    }

    /// A shard's committed `manifest`, followed by its runs among these.
    pub fn added_to(&self, manifest: &Manifest) -> Manifest {
        let own = self.tables().into_iter().filter(|table| table.hashes == manifest.range);
        own.fold(manifest.clone(), |manifest, table| {
            manifest.with(&[], Run::new(vec![table.clone()]))
        })
    }
}

/// The ranges of a replay that is under way.
///
/// An upload takes several round trips, and the reader's allowance has room for only one or two ranges. So once a range
/// has found no room, a part of the held ones is uploaded too. Their room then serves for all further ranges, until each
/// has been uploaded, and the reading goes on meanwhile.
struct BuiltRanges {
    replayer: WalReplayer,
    awaits_proofs_until: Instant,
    done: Vec<ReplayedRange>,
    spills: Vec<Task<ReplayedRange>>,
    is_full: bool,
}

impl BuiltRanges {
    /// One in so many held ranges gives up its room.
    const SPILLED_ONE_IN: usize = 3;

    fn new(replayer: WalReplayer, awaits_proofs_until: Instant) -> Self {
        Self { replayer, awaits_proofs_until, done: Vec::new(), spills: Vec::new(), is_full: false }
    }

    /// Takes a range that more will follow.
    fn push(&mut self, range: ReplayedRange) {
        if self.is_full {
            self.spill(range);
        } else if matches!(range, ReplayedRange::Stored(_)) {
            self.is_full = true;
            let oldest = Vec::from_iter(self.done.drain(..self.done.len() / Self::SPILLED_ONE_IN));
            oldest.into_iter().chain([range]).for_each(|range| self.spill(range));
        } else {
            self.done.push(range);
        }
    }

    fn spill(&mut self, range: ReplayedRange) {
        match range {
            ReplayedRange::Held(held) => {
                let spill = self.replayer.clone().spill(held, self.awaits_proofs_until);
                self.spills.push(self.replayer.context.host.spawn(ThreadPool::Compute, spill));
            }
            ReplayedRange::Stored(_) => self.done.push(range),
        }
    }

    async fn finish(mut self, last: Vec<ReplayedRange>) -> ReplayedRuns {
        self.done.extend(join_all(self.spills).await.into_iter().chain(last));
        ReplayedRuns(self.done)
    }
}

impl WalReplayer {
    /// Replays one WAL for `shards`, which have the epochs that they had in it. Never returns if this release cannot
    /// decode the WAL. A new gap is looked for twice, because every key is missing while the store's address leads
    /// elsewhere.
    pub async fn replay(
        &self,
        log: &DeferredLog,
        shards: &[Shard],
        is_gap_known: bool,
    ) -> ReplayedLog {
        let once = || {
            self.context
                .host
                .spawn(ThreadPool::Compute, self.clone().replay_once(log.clone(), shards.into()))
        };
        let replayed = once().await;
        if replayed.1.is_none() || is_gap_known {
            return replayed;
        }
        drop(replayed);
        once().await
    }

    /// Makes one checkpoint of each range of batches, so that the decoded entries do not grow with the WAL.
    async fn replay_once(self, log: DeferredLog, shards: Arc<[Shard]>) -> ReplayedLog {
        let context = &self.context;
        let NodeContext { host, bucket, log_stores, recovery_budget, bucket_check, .. } =
            &**context;
        let writer = log.wal.node;
        let awaits_proofs_until = host.now() + REPLAY_PROOF_PATIENCE;
        let range_bytes = context.config.batch_range_bytes();
        let wanted = WantedEntries::of(context.identity.seed, &shards);
        let mut reader =
            DeferredReader::open(bucket, log_stores, recovery_budget, &log, wanted).await;
        let mut builds = FuturesUnordered::new();
        let mut ranges = BuiltRanges::new(self.clone(), awaits_proofs_until);
        let read = async {
            let mut decoded_bytes = 0;
            while let Some(range) = reader.next_range(range_bytes).await? {
                let bytes: usize = range.batches.iter().flatten().map(Entry::bytes).sum();
                let build = self.clone().build(writer, shards.clone(), range, awaits_proofs_until);
                builds.push(host.spawn(ThreadPool::Compute, build).map(move |it| (it, bytes)));
                decoded_bytes += bytes;
                // A range is entries until it is built, and then a checkpoint until it is uploaded. Each has its allowance.
                let allowance = reader.entry_allowance();
                while !builds.is_empty()
                    && decoded_bytes + range_bytes.min(allowance) > 2 * allowance
                {
                    let (built, bytes) = reader.read_ahead_during(builds.select_next_some()).await;
                    ranges.push(built);
                    decoded_bytes -= bytes;
                }
            }
            Ok::<_, DecodeError>(())
        };
        if let Err(error) = bucket_check.check_during(read).await {
            tracing::error!(node = %writer, %error, "a sealed node's log needs a release that can read it");
            std::future::pending().await
        }
        (ranges.finish(builds.map(|(built, _)| built).collect().await).await, reader.gap())
    }

    /// A range that cannot be held is uploaded.
    async fn build(
        self,
        writer: NodeEpoch,
        shards: Arc<[Shard]>,
        BatchRange { batches, end }: BatchRange,
        awaits_proofs_until: Instant,
    ) -> ReplayedRange {
        let NodeContext { bucket, config, identity, run_reader, .. } = &*self.context;
        let checkpoint = Checkpoint {
            seed: identity.seed,
            sizes: self.context.table_sizes(),
            stream_object_bytes: config.stream_object_bytes,
            shards: &shards,
            end,
        };
        let held = HeldCheckpoint::build(checkpoint, bucket, writer, batches).await;
        let held = held.expect("the other shards' entries have been dropped");
        if !self.server.streams.make_room_for_held_runs() {
            return self.spill(held, awaits_proofs_until).await;
        }
        held.tables().iter().for_each(|written| run_reader.admit(written));
        ReplayedRange::Held(held)
    }

    /// Uploads a range to free its memory. That is repeated if its proof fails before `awaits_proofs_until`.
    async fn spill(self, held: HeldCheckpoint, awaits_proofs_until: Instant) -> ReplayedRange {
        let NodeContext { host, run_reader, .. } = &*self.context;
        run_reader.forget(held.tables().iter().map(|it| &it.table), |_| false);
        loop {
            let stored = self.store(&held, StorePriority::Recovery).await;
            let patience = awaits_proofs_until - host.now();
            if host.timeout(patience, stored.proof.clone()).await != Some(false) {
                return ReplayedRange::Stored(stored);
            }
            host.sleep(UPLOAD_PROOF_PATIENCE).await;
        }
    }

    async fn store(&self, held: &HeldCheckpoint, priority: StorePriority) -> StoredRange {
        let Self { context, committer, shards, .. } = self;
        let (lease, bucket) =
            (committer.object_ids.lease(), context.bucket.with_priority(priority));
        let upload = || held.upload(&bucket, &lease);
        let (written, proof) =
            upload_and_read_back(context, shards, &lease, priority, upload).await;
        written.iter().for_each(|written| context.run_reader.admit(written));
        StoredRange {
            tables: written.into_iter().map(|it| it.table).collect(),
            proof: proof.shared(),
            _lease: lease,
        }
    }

    /// Waits for the proof of a `held` range that has been `stored`, and stores the range again until a proof succeeds.
    async fn prove(
        &self,
        held: &HeldCheckpoint,
        mut stored: StoredRange,
        priority: StorePriority,
    ) -> StoredRange {
        while !stored.proof.clone().await {
            self.context.host.sleep(UPLOAD_PROOF_PATIENCE).await;
            stored = self.store(held, priority).await;
        }
        stored
    }

    /// Waits for the proofs of the ranges that are no longer in memory. If one fails, only the WAL still has the
    /// range's entries. The epoch then ends, so that the shards' next owner replays the WAL.
    async fn prove_stored(&self, runs: &ReplayedRuns) {
        for range in &runs.0 {
            if let ReplayedRange::Stored(stored) = range
                && !stored.proof.clone().await
            {
                tracing::error!("a replayed run has gone astray; giving up this node's shards");
                self.committer.end_epoch_and_hang().await
            }
        }
    }

    /// Uploads the `runs` of these `shards`, and commits them. Shards that are open go on with the uploaded ones.
    /// `once_uploaded` is called when no more of the WALs' data has to be handled.
    pub async fn commit(
        &self,
        runs: ReplayedRuns,
        shards: &[Shard],
        outcome: ReplayOutcome,
        priority: StorePriority,
        once_uploaded: impl FnOnce(),
    ) -> LogPosition {
        let Self { context, committer, server, .. } = self;
        let held = runs.0.iter().filter_map(|range| match range {
            ReplayedRange::Held(held) => Some(held),
            ReplayedRange::Stored(_) => None,
        });
        let held = Vec::from_iter(held);
        let uploads = Vec::from_iter(held.iter().map(|held| self.store(held, priority)));
        let unproved = join_all(uploads).await;
        once_uploaded();
        let proofs = held.iter().zip(unproved).map(|(held, it)| self.prove(held, it, priority));
        let uploaded = join_all(Vec::from_iter(proofs)).await;
        self.prove_stored(&runs).await;
        let held_tables =
            Vec::from_iter(held.iter().flat_map(|it| it.tables()).map(|it| &it.table));
        let new_ids = uploaded.iter().flat_map(|it| &it.tables).map(|table| table.object);
        let new_ids =
            BTreeMap::from_iter(held_tables.iter().map(|table| table.object).zip(new_ids));

        let mut add: Vec<_> = runs
            .tables()
            .into_iter()
            .map(|table| renamed(table, &new_ids).row(table.hashes.start))
            .collect();
        let bridge_lease =
            (outcome == ReplayOutcome::CutShort).then(|| committer.object_ids.lease());
        if let Some(lease) = &bridge_lease {
            for shard in shards {
                let bridges =
                    bridge_gaps(context, committer, &self.shards, shard, &add, lease).await;
                add.extend(bridges);
            }
        }
        let ids = shards.iter().map(Shard::id).collect();
        let command = Command::Replayed { node: committer.epoch, shards: ids, outcome };
        let mut guard = committer.lock().await;
        let position = guard
            .commit(Commit { add, command: Some(command.to_bytes()), ..Commit::default() })
            .await;
        server.change_shards(|set| {
            for owned in set
                .shards
                .iter_mut()
                .filter(|owned| shards.iter().any(|it| it.range == owned.range()))
            {
                let rename = |run: &Run| {
                    Run::new(run.tables().iter().map(|it| renamed(it, &new_ids)).collect())
                };
                let runs = owned.manifest.runs.iter().map(rename).collect();
                owned.manifest = Arc::new(Manifest { range: owned.range(), runs });
                set.deferred.retain(|it| it.range != owned.range());
            }
        });
        drop(guard);
        runs.release_later(context);
        position
    }
}

/// The table under the ID that its object has got at its upload, if it was held.
fn renamed(table: &Table, new_ids: &BTreeMap<ObjectId, ObjectId>) -> Table {
    Table { object: *new_ids.get(&table.object).unwrap_or(&table.object), ..table.clone() }
}
