//! Carries out one compaction and commits it, or as much of it as damage allows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::cluster::{Command, Job};
use freshet_core::codec::Versioned;
use freshet_core::stream::fork::ForkRefCheck;
use freshet_core::stream::keys_expired_before;
use freshet_core::{LogicalTime, StreamName};
use freshet_host::{Event, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::quarantine::JobAttempt;
use freshet_membership::timing::owner::{COMPACTION_FOLLOW_UP_POLL_INTERVAL, EXPIRY_GROUP_PAUSE};
use freshet_meta::{Commit, Wanted};
use freshet_peer::admission::BACKGROUND;
use freshet_storage::lsm::compaction::{Compaction, CompactionOutput, DuePage, DueScan};
use freshet_storage::lsm::{Run, Table};
use freshet_storage::{ReadError, StorePriority};

use super::gc::GarbageCollector;
use super::upload_proof::start_proof;
use crate::serve::StreamServer;
use crate::shards::{Committer, CompactionStrategy, OwnedShard, OwnedShards};

/// The number of expiry checks that are queued at a time.
const EXPIRY_GROUP_SIZE: usize = 256;

pub(super) struct CompactionJob<'a> {
    pub context: &'a Arc<NodeContext>,
    pub committer: &'a Committer,
    pub shards: &'a OwnedShards,
    pub server: &'a Arc<StreamServer>,
    pub gc: &'a GarbageCollector,
    /// The shard as it was when the compaction was planned.
    pub shard: OwnedShard,
    /// The inputs, as indexes into that shard's runs.
    pub runs: Range<usize>,
    pub strategy: CompactionStrategy,
}

pub(super) enum CompactionResult {
    /// The compaction met no damage, and says nothing of the rest of the shard.
    Done,
    /// The compaction has committed nothing, for another reason than damage.
    Abandoned,
    /// The compaction has shown that no damage is in the way any more.
    Sound,
    /// The compaction met damage. `through` is the rank of the newest run that it could not read.
    Damaged { through: Option<LogicalTime> },
}

/// How the inputs of one compaction are read.
enum CompactionMode {
    Plain,
    /// With the sound runs that are newer than the damage.
    BesideDamage(Vec<Run>),
    Salvage,
}

impl CompactionJob<'_> {
    pub async fn run(self) -> CompactionResult {
        let Some(attempt) = self.declare().await else {
            // The map shows why, so the next round of planning will not come here again.
            return CompactionResult::Done;
        };
        let shard = self.shard.id();
        let is_salvage = self.strategy == CompactionStrategy::Salvage;
        let mode = if is_salvage { CompactionMode::Salvage } else { CompactionMode::Plain };
        let newest_input = Some(self.inputs()[self.runs.len() - 1].rank());
        let (damage, through) = match self.compact(self.runs.clone(), mode).await {
            Ok(damage) => (damage, None),
            // The shard takes no changes until its salvage ends, so one that fails is given up.
            Err(error) if is_salvage && self.is_still_owned() => {
                self.context.metadata.propose_and_wait(&Command::Salvaged(shard)).await;
                (Some(error), newest_input)
            }
            Err(error) if !self.is_damage(&error) => return CompactionResult::Abandoned,
            Err(error) => match self.compact_around_damage().await {
                Ok(through) => (Some(error), through),
                Err(further) if !self.is_damage(&further) => return CompactionResult::Abandoned,
                // Damage that cannot be pinned on one run holds up all the inputs.
                Err(_) => (Some(error), newest_input),
            },
        };
        attempt.complete();
        let result = match (&damage, self.strategy) {
            (Some(error), _) => {
                // This ends the epoch if the inputs are gone only because it has been sealed.
                self.committer
                    .checked_snapshot(Wanted::Objects(self.committer.epoch, Vec::new()))
                    .await;
                tracing::error!(%error, %shard, "compacting around damage; see `freshet cluster status`");
                CompactionResult::Damaged { through }
            }
            (None, CompactionStrategy::Tiered { .. }) => return CompactionResult::Done,
            (None, _) => CompactionResult::Sound,
        };
        let damage = damage.map(|error| match self.strategy {
            CompactionStrategy::Salvage => format!("its salvage has failed: {error}"),
            _ => error.to_string(),
        });
        let node = self.committer.epoch;
        self.context
            .metadata
            .propose_and_wait(&Command::ReportDamage { node, shard, damage })
            .await;
        result
    }

    fn inputs(&self) -> &[Run] {
        &self.shard.manifest.runs[self.runs.clone()]
    }

    /// Whether the error means damage. Objects also go missing because the shard has split or
    /// moved.
    fn is_damage(&self, error: &ReadError) -> bool {
        error.is_damage() && self.is_still_owned()
    }

    fn is_still_owned(&self) -> bool {
        self.shards.current().find_same(&self.shard).is_some()
    }

    /// Declares the compaction as a job, if a crash in it should be counted towards quarantine.
    ///
    /// Declaring every compaction would flood the command log. One that has crashed a node is due
    /// again at the shard's next owner, so it is enough to declare those of inherited runs.
    async fn declare(&self) -> Option<JobAttempt> {
        let context = self.context;
        let map = context.map();
        let shard = self.shard.id();
        let from = self.inputs()[0].rank();
        let job = Job::Compaction { shard, from };
        let is_inherited = map.shard_of(shard).inherited && from.epoch < self.shard.epoch;
        let is_risky = is_inherited || map.jobs().crashes(job) > 0;
        context.quarantine.declare(Vec::from_iter(is_risky.then_some(job))).await
    }

    /// Compacts each group of adjacent sound inputs by itself. Returns the rank of the newest
    /// damaged input.
    async fn compact_around_damage(&self) -> Result<Option<LogicalTime>, ReadError> {
        let compaction = self.plan(self.runs.clone());
        let search = async move { compaction.find_damaged_inputs().await };
        let damaged = self.context.host.spawn(ThreadPool::Background, search).await?;
        let runs = &self.shard.manifest.runs;
        let sound = self.runs.clone().filter(|&at| !damaged.contains(&runs[at].rank()));
        let sound = Vec::from_iter(sound);
        // Oldest first, so that the newer runs are still there to be consulted.
        for group in sound.chunk_by(|older, newer| older + 1 == *newer) {
            let group = group[0]..group[group.len() - 1] + 1;
            let newer = sound.iter().filter(|&&at| at >= group.end).map(|&at| runs[at].clone());
            let mode = CompactionMode::BesideDamage(newer.collect());
            self.compact(group, mode).await?;
        }
        Ok(damaged.last().copied())
    }

    fn plan(&self, runs: Range<usize>) -> Compaction {
        let context = self.context;
        let mut spill = context.config.spill_policy();
        let may_wait = self.shard.purge_goal.is_none() && !context.bucket.space().is_low;
        spill.packs.may_wait = may_wait;
        let (now, skipped) = context.clock.now_and_skipped();
        Compaction {
            run_reader: context.run_reader.clone(),
            lease: self.committer.object_ids.lease(),
            seed: context.identity.seed,
            sizes: context.table_sizes(),
            spill,
            range: self.shard.range(),
            tombstone_retention: (context.host.wall() < context.map().keeps_tombstones_until)
                .then_some(context.config.feed_retention),
            // By default that is five minutes.
            tombstone_grace: context.config.reclaim_within / 288 * u32::from(may_wait),
            keys_expired_before: keys_expired_before(now, skipped),
            from_oldest: runs.start == 0,
            inputs: self.shard.manifest.runs[runs].to_vec(),
        }
    }

    /// Compacts these runs and commits the output. Returns the damage of a stream object that was
    /// left as it is, if any.
    async fn compact(
        &self,
        runs: Range<usize>,
        mode: CompactionMode,
    ) -> Result<Option<ReadError>, ReadError> {
        let context = self.context;
        let shard = self.shard.id();
        let ceiling = self.committer.object_ids.ceiling();
        let compaction = self.plan(runs);
        let lease = compaction.lease.clone();
        let inputs = compaction.inputs.clone();
        let command = matches!(mode, CompactionMode::Salvage).then_some(Command::Salvaged(shard));
        if command.is_some() {
            // In a wrong bucket, everything would seem lost.
            context.bucket_check.check().await;
        }
        let life = context.claims.pairing().life;
        let task = context.host.spawn(ThreadPool::Background, async move {
            match mode {
                CompactionMode::Plain => compaction.run().await,
                CompactionMode::BesideDamage(newer) => compaction.run_beside_damage(&newer).await,
                CompactionMode::Salvage => {
                    compaction.salvage(life, |loss| tracing::warn!(%shard, "salvage: {loss}")).await
                }
            }
        });
        let CompactionOutput {
            tables,
            created,
            retired,
            needs_sweep,
            frees_packs,
            has_due,
            damage,
        } = task.await?;
        let output = Run::new(tables);
        if let Some(current) = self.shards.current().find_same(&self.shard) {
            let manifest = current.manifest.with(&inputs, output.clone());
            current.recent_reads.warm(&context.run_reader, &manifest).await;
        }
        let proof =
            start_proof(context, self.shards, lease.unconfirmed_keys(), StorePriority::Compaction);
        context.bucket_check.check().await;
        // The next owner of a shard sweeps the objects of the last, so a move can fail either step.
        let has_uploads = context.bucket_check.has_uploads(&lease).await && proof.await;
        if !has_uploads || !self.commit(&inputs, output.clone(), command).await {
            context.host.note(Event::CompactionAbandoned);
            self.gc.add_keys(created);
            let reason = "the shard has split or moved, or an upload is missing";
            return Err(ReadError::Unavailable(reason.to_owned()));
        }
        context.host.note(Event::Compacted);
        self.gc.add_keys(retired);
        drop(lease);
        if needs_sweep {
            self.gc.sweep(&self.shard).await;
        }
        if frees_packs {
            self.gc.sweep_packs_below(&self.shard, ceiling).await;
        }
        if has_due && let Err(error) = self.queue_due_checks(&output).await {
            tracing::debug!(%shard, %error, "some checks are left for the next compaction");
        }
        Ok(damage)
    }

    /// Has the expired streams and the costly fork references of a new run checked.
    async fn queue_due_checks(&self, run: &Run) -> Result<(), ReadError> {
        let NodeContext { run_reader, identity, .. } = &**self.context;
        let mut scan = DueScan::open(run_reader, identity.seed, self.shard.range(), run).await?;
        while let Some(DuePage { expired, ref_checks }) = scan.next_page().await? {
            self.queue_expiry_checks(expired).await;
            self.queue_fork_ref_checks(ref_checks).await;
        }
        Ok(())
    }

    /// Replaces `inputs` with `output` in the manifest. Returns false if the shard has split or
    /// moved.
    async fn commit(&self, inputs: &[Run], output: Run, command: Option<Command>) -> bool {
        let run_reader = &self.context.run_reader;
        let mut guard = self.committer.lock().await;
        if !self.is_still_owned() {
            run_reader.forget(output.tables(), |_| false);
            return false;
        }
        let shard = self.shard.id();
        let old = inputs.iter().flat_map(Run::tables);
        let remove = old.clone().map(|table| table.key(shard)).collect();
        let add = output.tables().iter().map(|table| table.row(shard)).collect();
        let command = command.as_ref().map(Command::to_bytes);
        guard.commit(Commit { remove, add, command, ..Commit::default() }).await;
        self.server.change_shards(|set| {
            let manifest = &mut set.get_mut(shard).manifest;
            *manifest = Arc::new(manifest.with(inputs, output));
        });

        let set = self.shards.current();
        let tables = set.open_shards().flat_map(|shard| shard.manifest.tables());
        let in_use: BTreeSet<_> = tables.map(|table| table.object).collect();
        let is_in_use = |object| in_use.contains(&object);
        // The other half of a split shard may still need a table.
        let is_dead = |it: &&Table| it.hashes == self.shard.range() || !is_in_use(it.object);
        run_reader.forget(old.clone().filter(is_dead), is_in_use);
        self.gc.add_run_objects(old.map(|table| table.object).filter(|&it| !is_in_use(it)));
        true
    }

    async fn queue_fork_ref_checks(&self, checks: Vec<ForkRefCheck>) {
        let NodeContext { host, ref_checks, .. } = &**self.context;
        for check in checks {
            while !ref_checks.is_mostly_free() {
                host.sleep(COMPACTION_FOLLOW_UP_POLL_INTERVAL).await;
            }
            ref_checks.push(check);
        }
    }

    /// Has the server check the streams that seem to have expired. Each check loads a stream, so
    /// this leaves most of the memory for loads to clients.
    async fn queue_expiry_checks(&self, names: Vec<StreamName>) {
        let host = &self.context.host;
        for names in names.chunks(EXPIRY_GROUP_SIZE) {
            while !self.server.waiting_memory.admits(Tenant::DEFAULT, BACKGROUND) {
                host.sleep(COMPACTION_FOLLOW_UP_POLL_INTERVAL).await;
            }
            names.iter().for_each(|name| self.server.check_expiry(name.clone(), self.shard.epoch));
            host.sleep(EXPIRY_GROUP_PAUSE).await;
        }
    }
}
