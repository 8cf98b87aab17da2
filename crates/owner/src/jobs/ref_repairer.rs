//! An owner's part in a [repair](RefRepair) of fork references: it has those of its shards' forks restored.
//!
//! It keeps no state that matters. A shard that moves or splits before it is done begins again.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, RefRepair};
use freshet_core::stream::StreamHead;
use freshet_core::stream::fork::{Ancestor, AncestorNames, Lineage};
use freshet_core::{NodeEpoch, StreamName, stand_in};
use freshet_host::Backoff;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::PURGE_POLL_INTERVAL;

use super::fork_ref_walk::{ForkRefTask, ForkRefWalker};
use super::shard_progress::work_and_report;
use crate::shards::OwnedShard;

pub(crate) struct RefRepairer {
    pub epoch: NodeEpoch,
    pub walker: Arc<ForkRefWalker>,
}

impl RefRepairer {
    pub async fn run(self) {
        let NodeContext { host, map_watcher, metadata, .. } = &*self.walker.context;
        let node = self.epoch;
        let has_part = |map: &ClusterMap| {
            map.ref_repair().is_some_and(|repair| map.shards_of(node).any(|it| repair.awaits(it)))
        };
        let new_backoff = || Backoff::new(host, "the repair of fork references");
        let mut backoff = new_backoff();
        loop {
            let map = map_watcher.wait_for(has_part).await;
            let repair = map.ref_repair().expect("it was waited for");
            let is_awaited = |shard: &&OwnedShard| repair.awaits(map.shard_of(shard.id()));
            let committed = self.walker.shards.current().committed();
            let awaited = Vec::from_iter(committed.open_shards().filter(is_awaited).cloned());
            drop(committed);
            if !awaited.is_empty() {
                self.walker.await_checkpoint().await;
            }
            let find = |name: &StreamName, head: &StreamHead| self.find_task(repair, name, head);
            let walker = &self.walker;
            let walk = |shard| async move { walker.walk(&shard, find).await.is_some() };
            let seen = map.position;
            let report = |done: Vec<OwnedShard>| async move {
                let shards = done.iter().map(|shard| (shard.range(), shard.epoch)).collect();
                metadata.propose_and_wait(&Command::RefsRepaired { node, seen, shards }).await;
            };
            if work_and_report(host, awaited, walk, report).await {
                backoff = new_backoff();
            } else {
                backoff.wait("a shard, or one with a fork's source, cannot be read").await;
            }
            host.sleep(PURGE_POLL_INTERVAL).await;
        }
    }

    /// The task for a stream, if it is a fork or a restored copy, and it, an ancestor or a stand-in for one may have lost changes.
    fn find_task(
        &self,
        repair: &RefRepair,
        name: &StreamName,
        head: &StreamHead,
    ) -> Vec<ForkRefTask> {
        let seed = self.walker.context.identity.seed;
        let is_affected = |name: &StreamName| repair.is_affected(seed.hash(name));
        let may_lack_ref = |Ancestor { name, .. }| {
            is_affected(&name) || is_affected(&stand_in::name_for(&name, seed))
        };
        let lineage =
            head.lineage().filter(|it| is_affected(name) || it.ancestors().any(may_lack_ref));
        let needed = lineage
            .and_then(|it| Some(Lineage { fork_ref: head.needed_fork_ref()?, ..it.clone() }));
        let may_lack_link =
            |ancestor: &StreamName| is_affected(&stand_in::name_for(ancestor, seed));
        let may_lack_links = |it: &AncestorNames| {
            is_affected(name)
                || it.names.iter().any(may_lack_link)
                || it.has_unnamed && may_lack_link(&stand_in::unknown_ancestor())
        };
        let mut names = head.ancestor_names().cloned();
        if head.is_untraced() {
            names.get_or_insert_default().has_unnamed = true;
        }
        let names = names.filter(may_lack_links);
        let link = names.map(|names| ForkRefTask::Link(name.clone(), head.id, names));
        needed
            .map(|lineage| ForkRefTask::Restore(head.id, lineage))
            .into_iter()
            .chain(link)
            .collect()
    }
}
