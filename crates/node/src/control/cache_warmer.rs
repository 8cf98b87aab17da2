//! Names this node's [next owners](freshet_core::cluster::next_owners), and keeps the caches warm for the shards
//! of which this node has been named the next owner.
//!
//! Those caches hold the filters and the directories of committed runs, which never change. So nothing here can make
//! an answer wrong, and a failover without them is only slower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::cluster::{Heartbeats, NewOwner, Shard};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Instant;
use freshet_meta::Wanted;
use freshet_storage::StorePriority;
use freshet_storage::lsm::Manifest;

use super::failure_detector::FailureDetector;
use super::heartbeater::Heartbeater;
use crate::context::NodeContext;
use crate::new_owners;
use crate::owner::Owner;
use crate::timing::control::NEXT_OWNER_DEATH_PAUSE;

pub(super) struct CacheWarmer {
    context: Arc<NodeContext>,
    owner: Arc<Owner>,
    heartbeater: Arc<Heartbeater>,
    failure_detector: Arc<FailureDetector>,
    named: Vec<NewOwner>,
    /// How many times a named node has died lately, and until when none is named because of that.
    deaths: (u32, Instant),
    /// The manifests that the caches have been filled for.
    followed: Vec<Arc<Manifest>>,
    /// The durable prefixes of their owners at that time. An owner whose WAL stands still makes no checkpoint.
    seen: BTreeMap<NodeEpoch, BatchNo>,
}

impl CacheWarmer {
    pub fn new(
        owner: Arc<Owner>,
        heartbeater: Arc<Heartbeater>,
        failure_detector: Arc<FailureDetector>,
    ) -> Self {
        let context = owner.context.clone();
        let deaths = (0, context.host.now());
        let (named, followed, seen) = Default::default();
        Self { context, owner, heartbeater, failure_detector, named, deaths, followed, seen }
    }

    pub async fn run_forever(mut self) -> ! {
        loop {
            self.context.host.sleep_about(self.context.config.checkpoint_every).await;
            let heartbeats = self.failure_detector.heartbeats();
            self.name_next_owners(&heartbeats);
            let store = self.context.bucket.with_priority(StorePriority::Compaction);
            if store.has_spare_capacity() && !self.owner.is_behind() {
                self.follow(&heartbeats).await;
            }
        }
    }

    /// Following is not declared as a job, so a run that crashes its readers would take one named node after
    /// another. Hence each such death is followed by a pause.
    fn name_next_owners(&mut self, heartbeats: &Heartbeats) {
        let (map, now) = (self.context.map(), self.context.host.now());
        let (deaths, paused_until) = &mut self.deaths;
        if self.named.iter().any(|it| !map.is_live(it.node)) {
            *deaths =
                if now - *paused_until > NEXT_OWNER_DEATH_PAUSE.longest { 0 } else { *deaths + 1 };
            *paused_until = now + NEXT_OWNER_DEATH_PAUSE.doubled(*deaths);
        }
        self.named = match now < *paused_until {
            true => Vec::new(),
            false => new_owners::choose_in_advance(&self.context, self.owner.epoch, heartbeats),
        };
        self.heartbeater.name_next_owners(self.named.clone());
    }

    async fn follow(&mut self, heartbeats: &Heartbeats) {
        let NodeContext { host, metadata, run_reader, .. } = &*self.context;
        let (map, own) = (self.context.map(), self.owner.epoch);
        let mut shards = Vec::<&Shard>::new();
        let mut seen = BTreeMap::new();
        for (&writer, heartbeat) in heartbeats {
            let named = heartbeat.report.next_owners.iter().filter(|it| it.node == own);
            for shard in
                named.map(|it| map.shard_of(it.shard)).filter(|it| it.owner() == Some(writer))
            {
                shards.push(shard);
                seen.insert(writer, heartbeat.report.durable);
            }
        }
        if std::mem::replace(&mut self.seen, seen) == self.seen && self.followed.is_empty() {
            return;
        }

        let mut manifests = Vec::new();
        for shards in shards.chunks(Wanted::SHARDS_PER_STATEMENT) {
            let wanted = Wanted::Shards(own, shards.iter().map(|shard| shard.id()).collect());
            let tables = metadata.snapshot(&wanted).await.tables;
            let read =
                shards.iter().filter_map(|shard| Manifest::from_rows(shard.range, &tables).ok());
            manifests.extend(read.filter(|it| it.is_active(host.wall())).map(Arc::new));
        }
        run_reader.warm(&manifests).await;

        let map = self.context.map();
        let tables = manifests.iter().flat_map(|manifest| manifest.tables());
        let wanted = BTreeSet::from_iter(tables.map(|table| (table.object, table.offset)));
        // The shards that are here, or on their way, need their caches more than ever.
        let is_of_other_node = |manifest: &&Arc<Manifest>| {
            let mut parts =
                map.shards().iter().filter(|it| it.range.overlap(manifest.range).is_some());
            parts.all(|it| {
                it.owner().is_some_and(|owner| owner != own && map.is_live(owner))
                    && it.destination() != Some(own)
            })
        };
        let earlier =
            self.followed.iter().filter(is_of_other_node).flat_map(|manifest| manifest.tables());
        run_reader.forget(
            earlier.filter(|table| !wanted.contains(&(table.object, table.offset))),
            |_| true,
        );
        self.followed = manifests;
    }
}
