//! Adopts the shards that the cluster map assigns to this node.
//!
//! Whatever can be read before a shard arrives is, so that one round trip to the store lies between
//! its arrival and its first decision. Such reads only fill caches, and so need no ownership.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::Generation;
use freshet_core::NameHash;
use freshet_core::cluster::{ClusterMap, Heartbeats, Job, Plan, Shard};
use freshet_host::Event;
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::MarkedShard;
use futures::StreamExt;
use futures::future::{join, join_all, join3};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::deferred_replay::replay_deferred;
use super::number_skip::skip_numbers;
use super::refusal::ShardRefuser;
use crate::context::NodeContext;
use crate::owner::serve::StreamServer;
use crate::owner::shards::{Committer, Markers, OwnedShard, OwnedShards, ShardSet};
use crate::owner::wal::WalRings;
use crate::timing::owner::READER_RECONNECT_GRACE;

/// The most shards whose manifests one statement reads. A shard is split before its own is large.
const SHARDS_PER_STATEMENT: usize = 32;

pub(crate) struct Adopter {
    context: Arc<NodeContext>,
    rings: Arc<WalRings>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    server: Arc<StreamServer>,
    markers: Arc<Markers>,
    refuser: Arc<ShardRefuser>,
    ready_for: Mutex<Vec<NameHash>>,
    /// Each expected shard's requests a second at its previous owner. Measured afresh, the requests
    /// that piled up during the handoff would make it look hot, and get shards moved in the middle
    /// of a failover.
    previous_loads: Mutex<BTreeMap<NameHash, u32>>,
}

impl Adopter {
    pub fn new(
        context: &Arc<NodeContext>,
        rings: &Arc<WalRings>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        server: &Arc<StreamServer>,
        markers: &Arc<Markers>,
        refuser: &Arc<ShardRefuser>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            rings: rings.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
            markers: markers.clone(),
            refuser: refuser.clone(),
            ready_for: Mutex::default(),
            previous_loads: Mutex::default(),
        })
    }

    /// The shards that are planned to move here, and for which the caches have been filled. The
    /// heartbeat reports them, so that their owners know when to release them.
    pub fn ready_for(&self) -> Vec<NameHash> {
        self.ready_for.lock().clone()
    }

    /// Fills the caches for the shards that are planned to move here.
    pub async fn run_prefetching(self: Arc<Self>) {
        let mut maps = self.context.map_watcher.maps();
        let mut expected = Vec::new();
        loop {
            let map = maps.borrow_and_update().clone();
            let move_here = Some(Plan::Move(self.committer.epoch));
            // A prefetch is not declared as a job, so a crash in it could not be blamed on the
            // shard. Shards that may have crashed nodes already are therefore left out.
            let planned = map.shards().iter().filter(|it| it.plan == move_here).filter(|shard| {
                let recovery = shard.owner().map(Job::Recovery).into_iter();
                recovery.chain([Job::Adoption(shard.id())]).all(|job| map.jobs().crashes(job) == 0)
            });
            let known = std::mem::replace(&mut expected, planned.cloned().collect());
            let added: Vec<_> = expected.iter().filter(|it| !known.contains(it)).cloned().collect();
            if !added.is_empty() {
                self.rings.prepare();
                self.prefetch(&added).await;
            }
            if map.shards_of(self.committer.epoch).next().is_none() {
                self.refuser.retire_if_wal_is_lost();
            }
            *self.ready_for.lock() = expected.iter().map(Shard::id).collect();
            maps.changed().await;
        }
    }

    async fn prefetch(&self, shards: &[Shard]) {
        let NodeContext { host, metadata, run_reader, .. } = &*self.context;
        let (manifests, _) = self.read_manifests(shards).await;
        let filters = run_reader.load_recent_filters(&manifests);
        // Reading every node's heartbeat is not worth it for idle shards.
        if manifests.iter().any(|manifest| manifest.is_active(host.wall()))
            && let Ok(heartbeats) = metadata.read_heartbeats().await
        {
            self.note_previous_loads(shards, &heartbeats);
        }
        let directories = async {
            filters.await;
            join_all(manifests.iter().map(|it| run_reader.prefetch_directories(it))).await;
        };
        join(directories, run_reader.load_older_filters(&manifests)).await;
    }

    fn note_previous_loads(&self, shards: &[Shard], heartbeats: &Heartbeats) {
        let load_of = |shard: &Shard| {
            let loads = &heartbeats.get(&shard.owner()?)?.report.loads;
            loads.iter().find(|it| it.shard == shard.id()).map(|it| (it.shard, it.ops_per_s))
        };
        self.previous_loads.lock().extend(shards.iter().filter_map(load_of));
    }

    /// Adopts each shard that the map assigns to this epoch.
    pub async fn run(self: Arc<Self>) {
        let mut maps = self.context.map_watcher.maps();
        let mut sets = self.shards.subscribe();
        let mut adoptions = FuturesUnordered::new();
        let mut in_progress = BTreeSet::new();
        loop {
            // The set is read before the map, because a released shard leaves the set only after
            // the map shows it gone. In the other order, it could be adopted again.
            let set = sets.borrow_and_update().clone();
            let map = maps.borrow_and_update().clone();
            let is_new = |it: &&Shard| set.find(it.id()).is_none() && in_progress.insert(it.id());
            let arrived = map.shards_of(self.committer.epoch).filter(is_new).cloned();
            // A shard that may crash the node is adopted alone, so that only it gets the blame.
            let (suspects, others): (Vec<_>, Vec<_>) = arrived.partition(|shard| {
                shard.deferred.is_some() || map.jobs().is_suspect(Job::Adoption(shard.id()))
            });
            let groups = suspects.into_iter().map(|shard| vec![shard]).chain([others]);
            for shards in groups.filter(|shards| !shards.is_empty()) {
                adoptions.push(self.adopt(shards, map.clone()));
            }
            tokio::select! {
                biased;
                Some(shards) = adoptions.next() => for shard in shards {
                    in_progress.remove(&shard.id());
                },
                _ = maps.changed() => {}
                _ = sets.changed() => {}
            }
        }
    }

    /// Adopts shards that the map `assigned_by` gives to this epoch. Returns them, whether they are
    /// now owned, have been refused, or must be tried again.
    async fn adopt(&self, shards: Vec<Shard>, assigned_by: Arc<ClusterMap>) -> Vec<Shard> {
        let Self { context, committer, server, .. } = self;
        self.rings.prepare();
        if self.refuser.refuse_if_wal_is_lost(&shards).await {
            return shards;
        }
        context.clock.catch_up_with(&assigned_by).await;
        let inherited = shards.iter().filter(|shard| shard.inherited);
        let jobs = inherited.map(|shard| Job::Adoption(shard.id())).collect();
        let declared = context.quarantine.declare(jobs);
        // The marker below covers this commit, so no database that lacks it can recover the WAL.
        let named = committer.name_first_ring(|| self.rings.current());
        let (Some(attempt), (mut manifests, mut snapshot), ()) =
            join3(declared, self.read_manifests(&shards), named).await
        else {
            // Either this epoch is sealed, or it must be so that the shard can be suspended.
            committer.end_epoch_and_hang().await
        };
        if let [shard] = &shards[..]
            && let Some(wal) = &shard.deferred
        {
            if !replay_deferred(context, committer, shard, wal).await {
                attempt.forget();
                // The shard has stopped. An empty change dispatches its waiting calls, to be
                // refused.
                server.change_shards(|_| {});
                return shards;
            }
            (manifests, snapshot) = self.read_manifests(&shards).await;
        }
        let unskipped =
            Vec::from_iter(shards.iter().filter(|it| assigned_by.must_skip_numbers(it)));
        if !unskipped.is_empty() {
            for shard in unskipped {
                skip_numbers(context, committer, shard).await;
            }
            (manifests, snapshot) = self.read_manifests(&shards).await;
        }
        // Readers must not be shown a head, from a cached row, that a salvage is bound to lose.
        for (shard, manifest) in shards.iter().zip(&manifests) {
            if shard.loss_accepted_in().is_some() {
                context.run_reader.forget(manifest.tables(), |_| false);
            }
        }

        // If the database lost this handoff, the shards' next owners would never see what is
        // written here. So a progress marker records it first, while filters and heads are loading
        // anyway.
        let filters = context.run_reader.load_recent_filters(&manifests);
        self.start_loading_older_filters(manifests.clone());
        let generation = snapshot.generation();
        server.change_shards(|set| {
            for (shard, manifest) in shards.iter().zip(&manifests) {
                set.arriving.push(manifest.clone());
                set.also_marked.retain(|it| it.range != shard.range);
                set.also_marked.push(MarkedShard::new(manifest, generation, shard.epoch));
            }
        });
        let marker =
            self.markers.save_and_then(&snapshot, || context.claims.is_still_held(&snapshot));
        let marker = self.refuser.refuse_if_hung(&shards, marker);
        let (Some(is_claim_current), ()) = join(marker, filters).await else { return shards };
        // The marker covers the current map, which must descend from the one that assigned the
        // shards. If the map has jumped too far ahead to tell, the adoption is tried again.
        let fingerprint = context.map().fingerprint_at(assigned_by.position);
        let is_covered = is_claim_current && fingerprint == Some(assigned_by.fingerprint());
        server.change_shards(|set| {
            set.arriving.retain(|manifest| shards.iter().all(|it| it.range != manifest.range));
            if is_covered {
                self.open_shards(set, &shards, manifests, generation);
            }
        });
        attempt.complete();
        shards
    }

    /// Adds the shards to the set, so that they accept calls.
    fn open_shards(
        &self,
        set: &mut ShardSet,
        shards: &[Shard],
        manifests: Vec<Arc<Manifest>>,
        adopted_under: Generation,
    ) {
        let host = &self.context.host;
        for (shard, manifest) in shards.iter().zip(manifests) {
            host.note(Event::ShardAdopted);
            let mut manifest = Arc::unwrap_or_clone(manifest);
            let had_readers = manifest.await_readers(host.wall() + READER_RECONNECT_GRACE);
            let owned = OwnedShard {
                uncommitted_grace: had_readers.then(|| host.now()),
                is_read_only: shard.loss_accepted_in().is_some(),
                ..OwnedShard::new(manifest, shard.epoch, adopted_under, host)
            };
            if let Some(ops_per_s) = self.previous_loads.lock().remove(&shard.id()) {
                owned.meter.start_from(ops_per_s);
            }
            set.also_marked.retain(|it| it.range != shard.range);
            set.shards.push(owned);
        }
        set.shards.sort_by_key(OwnedShard::id);
        tracing::info!(shards = shards.len(), "adopted shards");
    }

    /// The manifests of these shards, and the first snapshot that they were read from.
    ///
    /// Only this epoch can change the manifests of its shards, so they need not be of one snapshot.
    /// If the database becomes another incarnation between two, the first one's claim is not held.
    async fn read_manifests(&self, shards: &[Shard]) -> (Vec<Arc<Manifest>>, MetadataSnapshot) {
        let mut manifests = Vec::new();
        let mut first = None;
        for shards in shards.chunks(SHARDS_PER_STATEMENT) {
            let ids = shards.iter().map(Shard::id).collect();
            let wanted = Wanted::Shards(self.committer.epoch, ids);
            let snapshot = self.committer.checked_snapshot(wanted).await;
            for shard in shards {
                let manifest = Manifest::from_rows(shard.range, &snapshot.tables);
                manifests.push(Arc::new(self.context.fatal.unwrap_or_stop(manifest).await));
            }
            first.get_or_insert(snapshot);
        }
        (manifests, first.expect("there is at least one shard"))
    }

    /// Nothing waits for these filters. A call that needs one before it is there fetches it.
    fn start_loading_older_filters(&self, manifests: Vec<Arc<Manifest>>) {
        let run_reader = self.context.run_reader.clone();
        self.context.host.detach(async move { run_reader.load_older_filters(&manifests).await });
    }
}
