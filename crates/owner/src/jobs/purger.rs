//! An owner's part in a [purge](freshet_core::cluster::Purge): the stages that each shard must do.
//!
//! It keeps no state that matters. A shard that moves or splits within a stage does that stage again.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, PurgeStage, Shard};
use freshet_core::stream::StreamHead;
use freshet_core::{LogPosition, StreamName, stand_in};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::PURGE_POLL_INTERVAL;
use freshet_storage::lsm::compaction::{
    PurgeGoal, may_have_costly_fork_refs, may_have_kept_streams,
};

use super::fork_ref_walk::{ForkRefTask, ForkRefWalker};
use super::gc::GarbageCollector;
use super::shard_progress::work_and_report;
use crate::shards::{Committer, OwnedShard, OwnedShards};

pub(crate) struct Purger {
    pub context: Arc<NodeContext>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
    pub gc: Arc<GarbageCollector>,
    pub walker: Arc<ForkRefWalker>,
}

impl Purger {
    pub async fn run(self) {
        let NodeContext { host, map_watcher, .. } = &*self.context;
        loop {
            let map = map_watcher.wait_for(|map| map.purges().running.is_some()).await;
            let purge = map.purges().running.as_ref().expect("it was waited for");
            let id = purge.request.id;
            let awaited = self.awaited_shards(&map, |shard| purge.awaits(shard));
            match purge.stage {
                // No shard has a part in this stage. It may wait for this node's floor, and its marker.
                PurgeStage::Sweep => {
                    self.committer.commit_floor().await;
                    self.gc.flush().await;
                }
                PurgeStage::OldVersions => {}
                _ if awaited.is_empty() => {}
                PurgeStage::Checkpoint => self.checkpoint_deletions(id, awaited).await,
                PurgeStage::Compaction => self.compact_and_sweep(id, awaited).await,
            }
            host.sleep(PURGE_POLL_INTERVAL).await;
        }
    }

    async fn report(&self, id: LogPosition, stage: PurgeStage, done: &[OwnedShard]) {
        let shards = done.iter().map(|shard| (shard.range(), shard.epoch)).collect();
        let progress = Command::PurgeProgress { node: self.committer.epoch, id, stage, shards };
        self.context.metadata.propose_and_wait(&progress).await;
    }

    /// The open shards that the purge waits for, with their committed manifests. A damaged shard holds
    /// the purge up, since compaction leaves its damaged objects as they are.
    fn awaited_shards(
        &self,
        map: &ClusterMap,
        is_awaited: impl Fn(&Shard) -> bool,
    ) -> Vec<OwnedShard> {
        let is_wanted = |owned: &&OwnedShard| {
            let shard = map.shard_of(owned.id());
            is_awaited(shard) && shard.damage.is_none()
        };
        self.shards.current().committed().open_shards().filter(is_wanted).cloned().collect()
    }

    /// Reports those of the `shards` whose deletions are in committed runs. That includes the dropping of
    /// the references of deleted forks, which no node may have got round to.
    async fn checkpoint_deletions(&self, id: LogPosition, shards: Vec<OwnedShard>) {
        self.walker.await_checkpoint().await;
        let settle = |shard| async move { self.settle_fork_refs(&shard).await.is_some() };
        let report = |settled: Vec<OwnedShard>| async move {
            self.walker.await_checkpoint().await;
            self.report(id, PurgeStage::Checkpoint, &settled).await;
        };
        work_and_report(&self.context.host, shards, settle, report).await;
    }

    /// Settles each fork reference that keeps records in the shard's committed runs, releases the streams that it had kept before the purge, and has the copies that its stand-ins
    /// refer to name their ancestors. Gives `None` if the shard has moved, or a scan or a check has failed.
    async fn settle_fork_refs(&self, shard: &OwnedShard) -> Option<()> {
        let manifest = self.shards.current().committed().find_same(shard)?.manifest.clone();
        if !(may_have_costly_fork_refs(&manifest) || may_have_kept_streams(&manifest)) {
            return Some(());
        }
        drop(manifest);
        let undo = self.context.map_watcher.peek(ClusterMap::undo_horizon);
        let find = |name: &StreamName, head: &StreamHead| {
            let ancestor = head
                .stored_settings()
                .and_then(|it| stand_in::whole_source_of(name, &it.content_type));
            let ancestor = ancestor.filter(|it| *it != stand_in::unknown_ancestor());
            let namings = ancestor.iter().flat_map(|ancestor| {
                head.fork_refs().map(|(id, it)| {
                    ForkRefTask::NameAncestor(it.fork.clone(), id, ancestor.clone())
                })
            });
            let checks = head.costly_fork_refs().map(|(id, it)| it.ref_check(name, id));
            let is_purged = head.kept_streams().iter().any(|kept| undo.purges(kept));
            let release = is_purged.then(|| ForkRefTask::ReleaseKept(name.clone()));
            checks.map(ForkRefTask::Settle).chain(namings).chain(release).collect()
        };
        self.walker.walk(shard, find).await
    }

    /// Gives each shard its goal, which the compactor works towards. Sweeps the shards that have reached
    /// theirs, and reports those whose unreferenced stream objects have all been deleted.
    async fn compact_and_sweep(&self, id: LogPosition, shards: Vec<OwnedShard>) {
        let mut compacted = Vec::new();
        for shard in shards {
            match shard.purge_goal.filter(|&(own, _)| own == id) {
                None => self.set_goal(&shard, Some((id, PurgeGoal::of(&shard.manifest)))),
                Some((_, goal)) if goal.first_run_left(&shard.manifest).is_some() => {}
                Some(_) => compacted.push(shard),
            }
        }
        if compacted.is_empty() {
            return;
        }
        // A sweep spares the objects of compactions that are still running. One that began before its
        // shard split will be abandoned, and may have copied deleted records.
        let object_ids = &self.committer.object_ids;
        let ceiling = object_ids.ceiling();
        while object_ids.floor() < ceiling {
            self.context.host.sleep(PURGE_POLL_INTERVAL).await;
        }
        let sweep = |shard| async move { self.gc.sweep(&shard).await };
        let report = |swept: Vec<OwnedShard>| async move {
            self.gc.flush().await;
            swept.iter().for_each(|shard| self.set_goal(shard, None));
            self.report(id, PurgeStage::Compaction, &swept).await;
        };
        work_and_report(&self.context.host, compacted, sweep, report).await;
    }

    fn set_goal(&self, shard: &OwnedShard, goal: Option<(LogPosition, PurgeGoal)>) {
        // Calls are decided without the goal, so the server's copies of the set need not change.
        self.shards.change(
            |set| {
                if set.find_same(shard).is_some() {
                    set.get_mut(shard.id()).purge_goal = goal;
                }
            },
            |_| {},
        );
    }
}
