//! Adopts the shards that the cluster map assigns to this node.
//!
//! Whatever can be read before a shard arrives is, so that one round trip to the store lies between
//! its arrival and its first decision. Such reads only fill caches, and so need no ownership.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::cluster::{
    ClusterMap, Command, Damage, DeferredLog, Heartbeats, Job, Plan, ReplayOutcome, Shard, WalGap,
    deferred_logs,
};
use freshet_core::stream::ShardOutage;
use freshet_core::{Generation, HashRange, NameHash};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::outage_log::{OutageLog, outages_in};
use freshet_membership::quarantine::JobAttempt;
use freshet_membership::timing::owner::{HELD_UP_ADOPTION_PAUSE, READER_RECONNECT_GRACE};
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::{DeferredShard, MarkedShard};
use freshet_storage::wal::restore_fences;
use freshet_storage::{ReadError, StorePriority};
use futures::future::{join, join_all, join3};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::early_replay::EarlyReplays;
use super::gc::GarbageCollector;
use super::number_skip::{end_era, skip_numbers};
use super::order_check::{OrderCheck, repair_runs};
use super::refusal::ShardRefuser;
use super::replay::{ReplayedLog, ReplayedRuns, WalReplayer};
use crate::serve::StreamServer;
use crate::shards::{Committer, Markers, OwnedShard, OwnedShards, ShardSet};
use crate::wal::WalRings;

/// Each holds up to a table in memory.
const PARALLEL_REPAIRS: usize = 4;

pub struct Adopter {
    context: Arc<NodeContext>,
    rings: Arc<WalRings>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    server: Arc<StreamServer>,
    markers: Arc<Markers>,
    refuser: Arc<ShardRefuser>,
    gc: Arc<GarbageCollector>,
    replayer: WalReplayer,
    early_replays: EarlyReplays,
    order_check: OrderCheck,
    /// The shards whose last adoption has been [held up](Self::hold_up).
    held_up: Mutex<BTreeSet<NameHash>>,
    ready_for: Mutex<Vec<NameHash>>,
    /// Each expected shard's requests a second at its previous owner. Measured afresh, the requests
    /// that piled up during the handoff would make it look hot, and get shards moved in the middle
    /// of a failover.
    previous_loads: Mutex<BTreeMap<NameHash, u32>>,
}

impl Adopter {
    pub fn new(
        context: &Arc<NodeContext>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        server: &Arc<StreamServer>,
        markers: &Arc<Markers>,
        gc: &Arc<GarbageCollector>,
        refuser: &Arc<ShardRefuser>,
    ) -> Arc<Self> {
        let replayer = WalReplayer {
            context: context.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
        };
        Arc::new(Self {
            context: context.clone(),
            rings: markers.rings.clone(),
            gc: gc.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
            markers: markers.clone(),
            refuser: refuser.clone(),
            early_replays: EarlyReplays::new(replayer.clone()),
            replayer,
            order_check: OrderCheck::default(),
            held_up: Mutex::default(),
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
            self.early_replays.drop_needless(&map, self.committer.epoch);
            if !added.is_empty() {
                self.rings.prepare();
                join(self.prefetch(&added), self.replay_early(&map, &expected, &added)).await;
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
        let manifests = self.read_manifests(shards).await.manifests;
        let loads = async {
            // Reading every node's heartbeat is not worth it for idle shards.
            if manifests.iter().any(|manifest| manifest.is_active(host.wall()))
                && let Ok(heartbeats) = metadata.read_heartbeats().await
            {
                self.note_previous_loads(shards, &heartbeats);
            }
        };
        let order_check = self.order_check.find_unsorted(&self.context, &manifests);
        join3(run_reader.warm(&manifests), loads, order_check).await;
    }

    /// Begins the early replay of each sealed node's WAL from which shards have been `added` to the `expected` ones.
    async fn replay_early(&self, map: &ClusterMap, expected: &[Shard], added: &[Shard]) {
        let metadata = &self.context.metadata;
        let writers = BTreeSet::from_iter(
            added.iter().filter_map(Shard::owner).filter(|&it| !map.is_live(it)),
        );
        if writers.is_empty() {
            return;
        }
        let (snapshot, Ok(heartbeats)) =
            join(metadata.snapshot(&Wanted::Epochs), metadata.read_heartbeats()).await
        else {
            return;
        };
        for row in writers.into_iter().filter_map(|writer| snapshot.epoch(writer)) {
            let shards =
                expected.iter().filter(|it| it.owner() == Some(row.node) && it.deferred.is_empty());
            let shards = Vec::from_iter(shards.cloned());
            if !shards.is_empty() {
                self.early_replays.begin(map, row, &heartbeats, shards);
            }
        }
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
            let (held_up, arrived): (Vec<_>, Vec<_>) =
                arrived.partition(|shard| self.held_up.lock().remove(&shard.id()));
            for shards in in_groups(&map, arrived.into_iter()) {
                adoptions.push(self.adopt(shards, map.clone()).left_future());
            }
            if !held_up.is_empty() {
                let pause = self.context.host.sleep(HELD_UP_ADOPTION_PAUSE);
                adoptions.push(pause.map(move |()| held_up).right_future());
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
    async fn adopt(&self, mut shards: Vec<Shard>, assigned_by: Arc<ClusterMap>) -> Vec<Shard> {
        let Self { context, committer, .. } = self;
        self.rings.prepare();
        if self.refuser.refuse_if_wal_is_lost(&shards).await {
            return shards;
        }
        context.clock.catch_up_with(&assigned_by).await;
        let inherited = shards.iter().filter(|shard| shard.inherited || !shard.deferred.is_empty());
        let jobs = inherited.map(|shard| Job::Adoption(shard.id())).collect();
        let declared = context.quarantine.declare(jobs);
        // The marker below covers this commit, so no database that lacks it can recover the WAL.
        let named = committer.name_first_ring(|| self.rings.current());
        let (Some(attempt), mut stored, ()) =
            join3(declared, self.read_manifests(&shards), named).await
        else {
            // Either this epoch is sealed, or it must be so that the shard can be suspended.
            committer.end_epoch_and_hang().await
        };

        let unsorted = self.order_check.find_unsorted(context, &stored.manifests).await;
        if !unsorted.is_empty() || shards.iter().any(|it| needs_committed_runs(&assigned_by, it)) {
            if !self.commit_runs(&shards, &unsorted).await {
                return shards;
            }
            shards.iter_mut().for_each(|shard| shard.deferred.clear());
            stored = self.read_manifests(&shards).await;
        }
        match self.mark_and_open(&shards, stored, &assigned_by).await {
            Some((runs, outcome)) if !shards[0].deferred.is_empty() => {
                // A node that dies while it only waits for listings was not crashed by the shards' data.
                let (mut attempt, is_open) = (Some(attempt), outcome == ReplayOutcome::Whole);
                let survive = || _ = attempt.take_if(|_| is_open).map(JobAttempt::complete);
                if !self
                    .commit_replay(runs, &shards, outcome, StorePriority::Checkpoint, survive)
                    .await
                {
                    return shards;
                }
                attempt.into_iter().for_each(JobAttempt::complete);
                // The WALs are swept once a marker shows that they are no longer needed.
                self.gc.save_marker().await;
            }
            Some(_) => attempt.complete(),
            None => drop(attempt),
        }
        shards
    }

    /// Commits all that must be in the shards' runs before they are served. Returns `false` if they have been given up, or
    /// damage has held up any of them.
    async fn commit_runs(&self, shards: &[Shard], unsorted: &[HashRange]) -> bool {
        let Self { context, committer, .. } = self;
        if !shards[0].deferred.is_empty() {
            let replayed = self.refuser.refuse_if_hung(shards, async {}, self.replay(shards));
            let Some(((), (runs, outcome))) = replayed.await else { return false };
            if !self.commit_replay(runs, shards, outcome, StorePriority::Recovery, || {}).await {
                return false;
            }
        }
        let repair = |shard: Shard| async move {
            let damage = repair_runs(context, committer, &self.shards, &shard).await.err()?;
            // A salvage sorts the runs too, and the shard takes no changes until then.
            shard.loss_accepted_in().is_none().then_some((shard.id(), damage))
        };
        let unsorted =
            Vec::from_iter(shards.iter().filter(|it| unsorted.contains(&it.range)).cloned());
        let mut damaged = Vec::new();
        for shards in unsorted.chunks(PARALLEL_REPAIRS) {
            let repairs = Vec::from_iter(shards.iter().cloned().map(repair));
            damaged.extend(join_all(repairs).await.into_iter().flatten());
        }
        if self.hold_up(damaged).await {
            return false;
        }
        let map = context.map();
        for shard in shards.iter().filter(|shard| map.must_skip_numbers(shard)) {
            skip_numbers(context, committer, &self.shards, shard).await;
        }
        let of_one_era = shards.chunk_by(|a, b| map.unended_era(a) == map.unended_era(b));
        for shards in
            Vec::from_iter(of_one_era.flat_map(|it| it.chunks(Wanted::SHARDS_PER_STATEMENT)))
        {
            if let Some(era) = map.unended_era(&shards[0])
                && self.hold_up(end_era(context, committer, &self.shards, shards, era).await).await
            {
                return false;
            }
        }
        true
    }

    /// Reports the `damaged` shards, which stay closed until their objects are back or their loss is accepted.
    /// Returns whether there are any.
    async fn hold_up(&self, damaged: Vec<(NameHash, ReadError)>) -> bool {
        for (shard, error) in &damaged {
            let (node, shard) = (self.committer.epoch, *shard);
            self.held_up.lock().insert(shard);
            let reason = format!("it cannot be served while {error}");
            let known = self.context.map().shard_of(shard).damage.clone();
            if known.is_none_or(|known| *known != Damage::Found(reason.clone())) {
                tracing::error!(%error, %shard, "damage keeps a shard closed; see `freshet cluster status`");
                let report = Command::ReportDamage { node, shard, damage: Some(reason) };
                self.context.metadata.propose_and_wait(&report).await;
            }
        }
        !damaged.is_empty()
    }

    /// Replays the deferred WALs of a [group](in_groups) of shards, up to their first gap. If an operator has accepted
    /// that gap, each WAL is replayed as far as it goes.
    async fn replay(&self, shards: &[Shard]) -> (ReplayedRuns, ReplayOutcome) {
        // An operator's acceptance must be read first. Otherwise the replay could miss objects that were restored just
        // before the operator gave them up.
        let (map, job) = (self.context.map(), Job::Adoption(shards[0].id()));
        let accepted_end = map.jobs().accepted_end(job);
        let is_gap_known = map.jobs().gap(job).is_some();
        let logs = deferred_logs(shards);
        let replays = logs.iter().map(|(log, shards)| self.replay_log(log, shards, is_gap_known));
        let replayed = join_all(Vec::from_iter(replays)).await;
        let first_gap = replayed.first().and_then(|(_, gap)| gap.as_ref());
        let is_accepted = accepted_end.zip(first_gap).is_some_and(|(end, gap)| end <= gap.from);
        // The acceptance names only the first WAL, but cuts the others short too. So a stop tells of every gap.
        let gaps = replayed.iter().filter_map(|(_, gap)| Some(gap.as_ref()?.reason.as_str()));
        let reason = Vec::from_iter(gaps).join("; and in a later owner's log, ");
        let mut runs = ReplayedRuns::default();
        for ((replayed, gap), (log, _)) in replayed.into_iter().zip(&logs) {
            if let Some(gap) = gap.filter(|_| !is_accepted) {
                return (runs, ReplayOutcome::Stopped(log.wal.node, WalGap { reason, ..gap }));
            }
            runs.append(replayed);
        }
        if !is_accepted {
            return (runs, ReplayOutcome::Whole);
        }
        tracing::warn!(gaps = reason, "going on without the rest of each damaged log");
        (runs, ReplayOutcome::CutShort)
    }

    async fn replay_log(
        &self,
        log: &DeferredLog,
        shards: &[Shard],
        is_gap_known: bool,
    ) -> ReplayedLog {
        let replayed = self.early_replays.replay(log, shards, is_gap_known).await;
        if is_gap_known {
            restore_fences(&self.context.log_stores.buckets(&log.wal.log_buckets), log).await;
        }
        replayed
    }

    /// Returns `false` if the `outcome` stops the shards.
    async fn commit_replay(
        &self,
        runs: ReplayedRuns,
        shards: &[Shard],
        outcome: ReplayOutcome,
        priority: StorePriority,
        once_uploaded: impl FnOnce(),
    ) -> bool {
        let is_stopped = matches!(outcome, ReplayOutcome::Stopped(..));
        if let ReplayOutcome::Stopped(node, gap) = &outcome {
            self.context.report_gap(*node, gap).await;
            tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        }
        let position = self.replayer.commit(runs, shards, outcome, priority, once_uploaded).await;
        self.context.map_watcher.reach(position).await;
        if is_stopped {
            // An empty change dispatches the shards' waiting calls, to be refused.
            self.server.change_shards(|_| {});
        }
        !is_stopped
    }

    /// Saves a marker with the shards, replays their WALs meanwhile, and opens them unless those have a gap. Returns
    /// what is to be committed, or `None` if the shards have been refused or must be adopted again.
    async fn mark_and_open(
        &self,
        shards: &[Shard],
        StoredShards { manifests, outages, snapshot }: StoredShards,
        assigned_by: &ClusterMap,
    ) -> Option<(ReplayedRuns, ReplayOutcome)> {
        let Self { context, server, .. } = self;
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
        self.start_warming(manifests.clone());
        let generation = snapshot.generation();
        server.change_shards(|set| {
            for ((&Shard { range, epoch, ref deferred, .. }, manifest), outages) in
                shards.iter().zip(&manifests).zip(&outages)
            {
                set.arriving.push(manifest.clone());
                set.also_marked.retain(|it| it.range != range);
                set.also_marked.push(MarkedShard::new(manifest, generation, epoch));
                set.marked_outages.remove(range);
                set.marked_outages.add(range, outages);
                set.deferred.retain(|it| it.range != range);
                if !deferred.is_empty() {
                    set.deferred.push(DeferredShard { range, epoch, logs: deferred.clone() });
                }
            }
        });
        let marker =
            self.markers.save_and_then(&snapshot, || context.claims.is_still_held(&snapshot));
        let began = context.host.now();
        let took = || context.host.now() - began;
        let (marker, replay) =
            (marker.map(|it| (it, took())), self.replay(shards).map(|it| (it, took())));
        let marked = self.refuser.refuse_if_hung(shards, marker, replay);
        let (marked, filters) = join(marked, filters.map(|_| took())).await;
        let ((is_claim_current, marker), ((runs, outcome), replay)) = marked?;
        // The marker covers the current map, which must descend from the one that assigned the
        // shards. If the map has jumped too far ahead to tell, the adoption is tried again.
        let fingerprint = context.map().fingerprint_at(assigned_by.position);
        let is_covered = is_claim_current && fingerprint == Some(assigned_by.fingerprint());
        server.change_shards(|set| {
            set.arriving.retain(|manifest| shards.iter().all(|it| it.range != manifest.range));
            if is_covered && outcome == ReplayOutcome::Whole {
                let manifests = manifests.iter().map(|manifest| runs.added_to(manifest));
                self.open_shards(set, shards, manifests.collect(), outages, generation);
                tracing::info!(shards = shards.len(), ?marker, ?replay, ?filters, "adopted shards");
            }
        });
        is_covered.then_some((runs, outcome))
    }

    /// Adds the shards to the set, so that they accept calls.
    fn open_shards(
        &self,
        set: &mut ShardSet,
        shards: &[Shard],
        manifests: Vec<Manifest>,
        outages: Vec<Vec<ShardOutage>>,
        adopted_under: Generation,
    ) {
        let host = &self.context.host;
        for ((shard, mut manifest), outages) in shards.iter().zip(manifests).zip(outages) {
            let outage_log = OutageLog::opening(shard.epoch, outages, host);
            host.note(Event::ShardAdopted);
            let had_readers = manifest.await_readers(host.wall() + READER_RECONNECT_GRACE);
            let owned = OwnedShard {
                uncommitted_grace: had_readers.then(|| host.now()),
                is_read_only: shard.loss_accepted_in().is_some(),
                ..OwnedShard::new(manifest, shard.epoch, adopted_under, outage_log, host)
            };
            if let Some(ops_per_s) = self.previous_loads.lock().remove(&shard.id()) {
                owned.meter.start_from(ops_per_s);
            }
            set.also_marked.retain(|it| it.range != shard.range);
            set.marked_outages.remove(shard.range);
            set.shards.push(owned);
        }
        set.shards.sort_by_key(OwnedShard::id);
    }

    /// Only this epoch can change the manifests of its shards, so they need not be of one snapshot.
    /// If the database becomes another incarnation between two, the first one's claim is not held.
    async fn read_manifests(&self, shards: &[Shard]) -> StoredShards {
        let (mut manifests, mut outages) = (Vec::new(), Vec::new());
        let mut first = None;
        for shards in shards.chunks(Wanted::SHARDS_PER_STATEMENT) {
            let ids = shards.iter().flat_map(|shard| [shard.id(), shard.range.last]).collect();
            let wanted = Wanted::Shards(self.committer.epoch, ids);
            let snapshot = self.committer.checked_snapshot(wanted).await;
            for shard in shards {
                let manifest = Manifest::from_rows(shard.range, &snapshot.tables);
                manifests.push(Arc::new(self.context.fatal.unwrap_or_stop(manifest).await));
                let stored = outages_in(&snapshot.tables, shard.range);
                let rows = self.context.fatal.unwrap_or_stop(stored).await;
                outages.push(rows.iter().map(|row| row.outage).collect());
            }
            first.get_or_insert(snapshot);
        }
        StoredShards { manifests, outages, snapshot: first.expect("there is at least one shard") }
    }

    /// Nothing waits for the older filters or the directories. A call that needs one before it is there fetches it.
    fn start_warming(&self, manifests: Vec<Arc<Manifest>>) {
        let run_reader = self.context.run_reader.clone();
        self.context.host.detach(async move { run_reader.warm(&manifests).await });
    }
}

/// What the database has of some shards, in their order.
struct StoredShards {
    manifests: Vec<Arc<Manifest>>,
    outages: Vec<Vec<ShardOutage>>,
    /// The first snapshot that they were read from.
    snapshot: MetadataSnapshot,
}

/// Divides the shards that have arrived into those that are adopted together. A group has the same deferred WALs.
fn in_groups(map: &ClusterMap, arrived: impl Iterator<Item = Shard>) -> Vec<Vec<Shard>> {
    let mut groups = BTreeMap::<_, Vec<Shard>>::new();
    for shard in arrived {
        let (jobs, job) = (map.jobs(), Job::Adoption(shard.id()));
        // A shard that may crash the node is adopted alone, so that only it gets the blame.
        let alone = jobs.is_near_suspension(job).then(|| shard.id());
        let writers = Vec::from_iter(shard.deferred.iter().map(|log| log.wal.node));
        let alike =
            (needs_committed_runs(map, &shard), jobs.gap(job).is_some(), jobs.accepted_end(job));
        groups.entry((alone, writers, alike)).or_default().push(shard);
    }
    groups.into_values().collect()
}

/// Whether the shard is served only once all of its entries are in committed runs. A skip, the end of an era
/// and a salvage work on those, and a shard that has crashed nodes or met a gap is likely to do so again.
fn needs_committed_runs(map: &ClusterMap, shard: &Shard) -> bool {
    let is_doubtful =
        shard.loss_accepted_in().is_some() || map.jobs().is_suspect(Job::Adoption(shard.id()));
    map.must_skip_numbers(shard)
        || map.unended_era(shard).is_some()
        || is_doubtful && !shard.deferred.is_empty()
}
