//! Splits shards and releases them to new owners, as the cluster map plans.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_core::cluster::{ClusterMap, Command, NewOwner, Plan, Shard};
use freshet_core::codec::Versioned;
use freshet_core::stream::TailState;
use freshet_core::{NameHash, NodeEpoch};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::new_owners;
use freshet_membership::timing::owner::{COMMIT_GRACE_AFTER, UPLOAD_PROOF_PATIENCE};
use freshet_meta::{Commit, Wanted};
use freshet_storage::lsm::Manifest;

use super::checkpoint_pipeline::CheckpointPipeline;
use super::checkpointer::Checkpointer;
use super::gc::GarbageCollector;
use super::new_owner_wait::NewOwnerWait;
use crate::serve::{StreamServer, log_departed_readers};
use crate::shards::{Committer, OwnedShard, OwnedShards};
use crate::wal::WalBuffer;

pub struct Handoff {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    server: Arc<StreamServer>,
    gc: Arc<GarbageCollector>,
    checkpointer: Arc<Checkpointer>,
    is_draining: AtomicBool,
}

impl Handoff {
    pub fn new(
        context: &Arc<NodeContext>,
        wal: &Arc<WalBuffer>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        server: &Arc<StreamServer>,
        gc: &Arc<GarbageCollector>,
        checkpointer: &Arc<Checkpointer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            wal: wal.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
            gc: gc.clone(),
            checkpointer: checkpointer.clone(),
            is_draining: AtomicBool::new(false),
        })
    }

    pub(super) fn own_epoch(&self) -> NodeEpoch {
        self.committer.epoch
    }

    /// From now on, releases every shard that is here or arrives.
    pub fn drain(&self) {
        self.is_draining.store(true, Relaxed);
    }

    /// The cluster map's entries for the owned shards, where it has them in the same stream epoch. There are
    /// none while a replay awaits its commit, for which a split or a release would have to wait.
    fn shards_in_map(&self) -> Vec<Shard> {
        let set = self.shards.current();
        let map = self.context.map();
        let in_map = |owned: &OwnedShard| {
            Some(map.shard_of(owned.id())).filter(|shard| shard.epoch == owned.epoch).cloned()
        };
        set.shards.iter().filter(|_| !set.serves_uncommitted_replay()).filter_map(in_map).collect()
    }

    /// Splits the shards for which that is planned. Both halves keep the parent's runs, and WAL
    /// entries name no shard, so no checkpoint is needed.
    pub(super) async fn split_as_planned(&self, pipeline: &mut CheckpointPipeline) {
        let host = &self.context.host;
        let planned = self.shards_in_map().into_iter().filter(|it| it.plan == Some(Plan::Split));
        let splits: Vec<_> = planned.filter_map(|shard| shard.range.halves()).collect();
        if splits.is_empty() {
            return;
        }
        pipeline.flush().await;
        let mut guard = self.committer.lock().await;
        let set = self.shards.current();
        let mut add = Vec::new();
        // The parent's rows of tables pass to the lower half, and those of outages to the upper half.
        for &[low, high] in &splits {
            let parent = set.find(low.start).expect("only this task takes shards away");
            add.extend(parent.manifest.tables().map(|table| table.row(high.start)));
            add.extend(parent.outage_log.lock().stored_rows(low));
        }
        let shards = splits.iter().map(|[low, _]| low.start).collect();
        let command = Some(Command::Split { node: self.committer.epoch, shards }.to_bytes());
        let position = guard.commit(Commit { add, command, ..Commit::default() }).await;

        self.server.change_shards(|set| {
            let mut upper_halves = Vec::new();
            for ranges in splits {
                host.note(Event::ShardSplit);
                let parent = set.get_mut(ranges[0].start);
                let [low, high] = ranges.map(|range| {
                    let manifest = Manifest { range, runs: parent.manifest.runs.clone() };
                    let log = parent.outage_log.lock().clone();
                    OwnedShard {
                        is_read_only: parent.is_read_only,
                        meter: Arc::new(parent.meter.for_half(host.now())),
                        uncommitted_grace: parent.uncommitted_grace,
                        ..OwnedShard::new(manifest, parent.epoch, parent.adopted_under, log, host)
                    }
                });
                *parent = low;
                upper_halves.push(high);
            }
            set.shards.extend(upper_halves);
            set.shards.sort_by_key(OwnedShard::id);
        });
        drop(guard);
        self.context.map_watcher.reach(position).await;
    }

    /// Releases the shards that are planned to move, or all shards if this node is draining, once
    /// their new owners are ready.
    pub(super) async fn release_as_planned(
        &self,
        pipeline: &mut CheckpointPipeline,
        wait: &mut NewOwnerWait,
    ) {
        let context = &self.context;
        let own_epoch = self.committer.epoch;
        let shards = self.shards_in_map();
        let set = self.shards.current();
        let map = context.map();
        let is_draining = self.is_draining.load(Relaxed) && !shards.is_empty();
        let mut new_owners = Vec::from_iter(shards.iter().filter_map(|shard| match shard.plan {
            Some(Plan::Move(node)) => Some(NewOwner { shard: shard.id(), node }),
            _ if set.find(shard.id()).is_some_and(|owned| needs_new_epoch(&map, shard, owned)) => {
                Some(NewOwner { shard: shard.id(), node: own_epoch })
            }
            _ => None,
        }));
        if is_draining {
            let Ok(heartbeats) = context.metadata.read_heartbeats().await else { return };
            new_owners::announce(context, own_epoch, &heartbeats).await;
            new_owners = new_owners::choose(context, own_epoch, &heartbeats);
            new_owners.retain(|to| shards.iter().any(|shard| shard.id() == to.shard));
        }
        let later = wait.put_off(context, &new_owners, &self.shards.loads()).await;
        let mut leaving = match is_draining {
            true => Vec::from_iter(shards.iter().map(Shard::id)),
            false => Vec::from_iter(new_owners.iter().map(|to| to.shard)),
        };
        leaving.retain(|&shard| later.iter().all(|to| to.shard != shard));
        new_owners.retain(|to| !later.contains(to));
        if !leaving.is_empty() {
            self.release(pipeline, leaving, new_owners).await;
        }
    }

    /// Closes the shards, and releases them with a checkpoint that reaches past their last entries. That
    /// checkpoint's key is proved by a listing beforehand, so while listings are slow the shards stay, and stay open.
    async fn release(
        &self,
        pipeline: &mut CheckpointPipeline,
        shards: Vec<NameHash>,
        new_owners: Vec<NewOwner>,
    ) {
        let Self { context, wal, committer, server, gc, checkpointer, .. } = self;
        let mut blank = None;
        if !pipeline.is_empty() || wal.backlog().is_some() {
            blank = pipeline.run_during(checkpointer.prove_blank()).await;
            if blank.is_none() {
                tracing::warn!(
                    "a handoff is put off, since the store's listings are slow or lack an upload"
                );
                return pipeline.run_during(context.host.sleep(UPLOAD_PROOF_PATIENCE)).await;
            }
        }
        // Closed shards would wait for a database that has failed meanwhile. Each step from here on takes no time, or ends in a commit.
        pipeline
            .run_during(context.metadata.snapshot(&Wanted::Objects(committer.epoch, Vec::new())))
            .await;
        pipeline.flush().await;
        self.commit_graces(&shards).await;
        self.shrink_backlog().await;
        let closed_at = context.host.now();
        server.change_shards(|set| {
            for &id in &shards {
                let shard = set.get_mut(id);
                shard.is_open = false;
                shard.is_closing = true;
                shard.outage_log.lock().close(context.host.wall());
            }
        });
        let events_are_old_at = server.name_events_are_old_at();
        log_departed_readers(server);
        let input = checkpointer.last_input_reaching(wal.flush_with_renewals().await).await;
        // Until the release is committed, it is not known which objects it takes to other nodes.
        gc.set_shared_below(u64::MAX);
        let command =
            Command::Release { node: committer.epoch, shards: shards.clone(), new_owners };
        let last = checkpointer.install(checkpointer.write(input, blank).await);
        if let Some(at) = events_are_old_at.filter(|&at| context.host.now() < at) {
            context.host.sleep(at - context.host.now()).await;
        }
        let position = checkpointer.commit(vec![last], Some(command)).await;
        let closed = context.host.now() - closed_at;
        gc.set_shared_below(committer.object_ids.ceiling());
        context.map_watcher.refresh_soon();
        server.streams.drop_closed_shards(&self.shards.current());
        context.map_watcher.reach(position).await;

        server.change_shards(|set| {
            for released in set.shards.extract_if(.., |shard| !shard.is_open) {
                context.host.note(Event::ShardReleased);
                context.run_reader.forget(released.manifest.tables(), |_| true);
                set.also_marked.push(released.as_marked());
                set.marked_outages.add(released.range(), released.outage_log.lock().as_slice());
            }
        });
        tracing::info!(shards = shards.len(), ?closed, "released shards");
    }

    /// Checkpoints the backlog while the shards are still open, like the pre-copy rounds of a live
    /// migration: the less is left for the last checkpoint, the shorter they are closed. More
    /// arrives during each round, so the rounds go on only while they halve the backlog.
    async fn shrink_backlog(&self) {
        let mut worth_a_round = self.context.config.tuning.checkpoint_bytes / 32..usize::MAX;
        while let Some((_, bytes)) = self.wal.backlog().filter(|(_, it)| worth_a_round.contains(it))
        {
            let input = self.checkpointer.last_input_reaching(self.wal.backlog_end()).await;
            self.checkpointer.checkpoint(input).await;
            worth_a_round.end = bytes / 2;
        }
    }

    /// Commits the time by which a previous owner's readers must reconnect (see
    /// `serve/presence.rs`), for the shards that have been here long enough, and for those that are
    /// `leaving`.
    pub(super) async fn commit_graces(&self, leaving: &[NameHash]) {
        let now = self.context.host.now();
        let set = self.shards.current();
        let is_due = |shard: &&OwnedShard| {
            let is_leaving = leaving.contains(&shard.id());
            let is_time = |at| now - at >= COMMIT_GRACE_AFTER && !set.serves_uncommitted_replay();
            shard.uncommitted_grace.is_some_and(|at| is_leaving || is_time(at))
        };
        let due: Vec<_> = set.shards.iter().filter(is_due).map(OwnedShard::id).collect();
        if due.is_empty() {
            return;
        }
        // The entries of the readers that have come back must be durable first.
        self.wal.flush().await;
        let mut guard = self.committer.lock().await;
        let mut add = Vec::new();
        let committed = self.shards.current().committed();
        for shard in committed.shards.iter().filter(|it| due.contains(&it.id())) {
            let tables =
                shard.manifest.tables().filter(|it| matches!(it.tailed, TailState::Until(_)));
            add.extend(tables.map(|table| table.row(shard.id())));
        }
        guard.commit(Commit { add, ..Commit::default() }).await;
        self.server.change_shards(|set| {
            due.iter().for_each(|&id| set.get_mut(id).uncommitted_grace = None)
        });
    }
}

/// Whether the owner must hand the shard to itself, because its streams must skip numbers, or a salvage
/// is due or is over.
///
/// A salvage has a read-only stream epoch of its own. The handoff before it puts every change into
/// its inputs, and the one after it drops every head that was loaded from those.
fn needs_new_epoch(map: &ClusterMap, shard: &Shard, owned: &OwnedShard) -> bool {
    match shard.loss_accepted_in() {
        _ if map.must_skip_numbers(shard) => true,
        Some(epoch) => epoch == owned.epoch,
        None => owned.is_read_only,
    }
}
