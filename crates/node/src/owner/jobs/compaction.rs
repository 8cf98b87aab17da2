//! Carrying out one compaction and committing it, or as much of it as damage allows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::{Command, Job};
use freshet_core::codec::Versioned;
use freshet_core::stream::fork::ForkRefCheck;
use freshet_core::{LogicalTime, StreamName};
use freshet_host::{Event, ThreadPool};
use freshet_meta::Commit;
use freshet_storage::ReadError;
use freshet_storage::lsm::compaction::{Compaction, CompactionOutput};
use freshet_storage::lsm::{Run, Table};

use crate::admission::BACKGROUND;
use crate::owner::Owner;
use crate::owner::shards::damage::CompactionStrategy;
use crate::owner::shards::owned::OwnedShard;
use crate::quarantine::JobAttempt;

pub(crate) struct CompactionJob {
    pub owner: Arc<Owner>,
    pub owned: OwnedShard,
    pub runs: Range<usize>,
    pub strategy: CompactionStrategy,
}

pub(crate) enum CompactionResult {
    /// It met no damage, and says nothing of the rest of the shard.
    Done,
    /// It has shown that no damage is in the way of the shard's compaction any more.
    Sound,
    /// With the rank of the newest run that it could not read, if any.
    Damaged { through: Option<LogicalTime> },
}

/// How the inputs of one merge are read.
enum CompactionMode {
    Plain,
    /// With the sound runs that are newer than the damage.
    BesideDamage(Vec<Run>),
    Salvage,
}

impl CompactionJob {
    pub async fn run(self) -> CompactionResult {
        let Some(attempt) = self.declare().await else {
            // The map shows why, so the next round of planning will not come here again.
            return CompactionResult::Done;
        };
        let mode = if self.strategy == CompactionStrategy::Salvage {
            CompactionMode::Salvage
        } else {
            CompactionMode::Plain
        };
        let (damage, through) = match self.merge(self.runs.clone(), mode).await {
            Ok(damage) => (damage, None),
            // The shard takes no changes until its salvage ends, so one that fails is given up.
            Err(error) if self.strategy == CompactionStrategy::Salvage && self.is_held() => {
                self.owner
                    .context
                    .metadata
                    .propose_and_wait(&Command::Salvaged(self.owned.id()))
                    .await;
                (Some(error), Some(self.inputs()[self.runs.len() - 1].rank()))
            }
            Err(error) if !self.is_damage(&error) => return CompactionResult::Done,
            Err(error) => match self.work_around().await {
                Ok(through) => (Some(error), through),
                Err(further) if !self.is_damage(&further) => return CompactionResult::Done,
                // Damage that cannot be pinned on one run holds up all of these.
                Err(_) => (Some(error), Some(self.inputs()[self.runs.len() - 1].rank())),
            },
        };
        attempt.complete();
        let outcome = match (&damage, self.strategy) {
            (Some(_), _) => CompactionResult::Damaged { through },
            (None, CompactionStrategy::Tiered { .. }) => return CompactionResult::Done,
            (None, CompactionStrategy::Retry | CompactionStrategy::Salvage) => {
                CompactionResult::Sound
            }
        };
        let (node, shard) = (self.owner.epoch, self.owned.id());
        if let Some(error) = &damage {
            tracing::error!(%error, %shard, "compacting around damage; see `freshet cluster status`");
        }
        let damage = damage.map(|error| match self.strategy {
            CompactionStrategy::Salvage => format!("its salvage has failed: {error}"),
            _ => error.to_string(),
        });
        self.owner
            .context
            .metadata
            .propose_and_wait(&Command::ReportDamage { node, shard, damage })
            .await;
        outcome
    }

    fn inputs(&self) -> &[Run] {
        &self.owned.manifest.runs[self.runs.clone()]
    }

    /// Objects also go missing because the shard has split or moved.
    fn is_damage(&self, error: &ReadError) -> bool {
        error.is_damage() && self.is_held()
    }

    fn is_held(&self) -> bool {
        self.owner.holdings().still(&self.owned).is_some()
    }

    /// Declaring every compaction would flood the command log. One that has crashed a node is due
    /// again at the shard's next owner, so it is enough to declare those of inherited runs.
    async fn declare(&self) -> Option<JobAttempt> {
        let (context, from) = (&self.owner.context, self.inputs()[0].rank());
        let (map, shard) = (context.map(), self.owned.id());
        let job = Job::Compaction { shard, from };
        let is_inherited = map.shard_of(shard).inherited && from.epoch < self.owned.epoch;
        let is_risky = is_inherited || map.jobs().crashes(job) > 0;
        context.quarantine.declare(Vec::from_iter(is_risky.then_some(job))).await
    }

    /// Merges each stretch of sound inputs by itself. Returns the rank of the newest damaged one.
    async fn work_around(&self) -> Result<Option<LogicalTime>, ReadError> {
        let (host, merge) = (&self.owner.context.host, self.plan(self.runs.clone()));
        let damaged = host
            .spawn(ThreadPool::Background, async move { merge.find_damaged_inputs().await })
            .await?;
        let runs = &self.owned.manifest.runs;
        let sound = self.runs.clone().filter(|&at| !damaged.contains(&runs[at].rank()));
        let sound = Vec::from_iter(sound);
        // Oldest first, so that the newer runs are still there to be consulted.
        for stretch in sound.chunk_by(|older, newer| older + 1 == *newer) {
            let stretch = stretch[0]..stretch[stretch.len() - 1] + 1;
            let newer = sound.iter().filter(|&&at| at >= stretch.end).map(|&at| runs[at].clone());
            let mode = CompactionMode::BesideDamage(newer.collect());
            self.merge(stretch, mode).await?;
        }
        Ok(damaged.last().copied())
    }

    fn plan(&self, runs: Range<usize>) -> Compaction {
        let context = &self.owner.context;
        Compaction {
            run_reader: context.run_reader.clone(),
            lease: self.owner.object_ids.lease(),
            seed: context.identity.seed,
            sizes: context.config.sizes(),
            stream_object_bytes: context.config.stream_object_bytes,
            range: self.owned.range(),
            from_oldest: runs.start == 0,
            inputs: self.owned.manifest.runs[runs].to_vec(),
        }
    }

    /// Returns the damage of a stream object that the merge has left as it is, if any.
    async fn merge(
        &self,
        runs: Range<usize>,
        mode: CompactionMode,
    ) -> Result<Option<ReadError>, ReadError> {
        let (owner, context, shard) = (&self.owner, &self.owner.context, self.owned.id());
        let merge = self.plan(runs);
        let (lease, inputs) = (merge.lease.clone(), merge.inputs.clone());
        let command = matches!(mode, CompactionMode::Salvage).then_some(Command::Salvaged(shard));
        if command.is_some() {
            // In a wrong bucket, everything would seem lost.
            context.bucket_check.check().await;
        }
        let merged = context.host.spawn(ThreadPool::Background, async move {
            match mode {
                CompactionMode::Plain => merge.run().await,
                CompactionMode::BesideDamage(newer) => merge.run_beside_damage(&newer).await,
                CompactionMode::Salvage => {
                    merge.salvage(|loss| tracing::warn!(%shard, "salvage: {loss}")).await
                }
            }
        });
        let CompactionOutput { tables, created, retired, expired, ref_checks, damage } =
            merged.await?;
        let output = Run::new(tables);
        if let Some(held) = owner.holdings().still(&self.owned) {
            let manifest = held.manifest.with(&inputs, output.clone());
            held.recent_reads.warm(&context.run_reader, &manifest).await;
        }
        context.bucket_check.check().await;
        if !self.commit(&inputs, output, command).await {
            context.host.note(Event::CompactionAbandoned);
            owner.litter.add_keys(created);
            return Err(ReadError::Unavailable("the shard has split or moved".to_owned()));
        }
        context.host.note(Event::Compacted);
        owner.litter.add_keys(retired);
        drop(lease);
        self.expire_all(expired).await;
        self.review_all(ref_checks).await;
        Ok(damage)
    }

    async fn commit(&self, inputs: &[Run], output: Run, command: Option<Command>) -> bool {
        let Self { owner, owned, .. } = self;
        let mut turn = owner.take_turn().await;
        if owner.holdings().still(owned).is_none() {
            owner.context.run_reader.forget(output.tables(), |_| false);
            return false;
        }
        let (shard, old) = (owned.id(), inputs.iter().flat_map(Run::tables));
        let remove = old.clone().map(|table| table.key(shard)).collect();
        let add = output.tables().iter().map(|table| table.row(shard)).collect();
        let command = command.as_ref().map(Command::to_bytes);
        turn.commit(Commit { remove, add, command, ..Commit::default() }).await;
        owner.change_holdings(|holdings| {
            let manifest = &mut holdings.get_mut(shard).manifest;
            *manifest = Arc::new(manifest.with(inputs, output));
        });

        let holdings = owner.holdings();
        let open = holdings.shards.iter().filter(|owned| owned.open);
        let in_use: BTreeSet<_> =
            open.flat_map(|h| h.manifest.tables()).map(|table| table.object).collect();
        let is_in_use = |object| in_use.contains(&object);
        // The other half of a split shard may still need a table.
        let is_dead = |table: &&Table| table.hashes == owned.range() || !is_in_use(table.object);
        owner.context.run_reader.forget(old.clone().filter(is_dead), is_in_use);
        owner.litter.add_run_objects(old.map(|table| table.object).filter(|&it| !is_in_use(it)));
        true
    }

    async fn review_all(&self, ref_checks: Vec<ForkRefCheck>) {
        let context = &self.owner.context;
        for ref_check in ref_checks {
            while !context.ref_checks.is_mostly_free() {
                context.host.sleep(Duration::from_millis(20)).await;
            }
            context.ref_checks.ask(ref_check);
        }
    }

    /// Each name is loaded to be judged, so this leaves most of the room for that to clients.
    async fn expire_all(&self, names: Vec<StreamName>) {
        let (owner, host) = (&self.owner, &self.owner.context.host);
        for names in names.chunks(256) {
            while !owner.waiting.admits(Tenant::DEFAULT, BACKGROUND) {
                host.sleep(Duration::from_millis(20)).await;
            }
            names.iter().for_each(|name| owner.expire(name.clone(), self.owned.epoch));
            host.sleep(Duration::from_millis(2)).await;
        }
    }
}
