//! The current set of owned shards, and what a failed read of their runs means.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::NameHash;
use freshet_core::cluster::{Command, ShardLoad};
use freshet_core::stream::Refusal;
use freshet_host::{Event, Instant, watch};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::SHORTEST_OWN_OUTAGE;
use freshet_membership::wait::until;
use freshet_meta::Wanted;
use freshet_storage::ReadError;
use parking_lot::Mutex;

use super::committer::Committer;
use super::damage::DamageTracker;
use super::shard_set::{OwnedShard, ShardSet};

pub struct OwnedShards {
    context: Arc<NodeContext>,
    committer: Arc<Committer>,
    current: watch::Sender<Arc<ShardSet>>,
    pub damage: Mutex<DamageTracker>,
    /// The database has all of the shards' [outages](freshet_membership::outage_log) up to this time.
    pub outages_stored_until: Mutex<Instant>,
}

impl OwnedShards {
    pub fn new(context: &Arc<NodeContext>, committer: &Arc<Committer>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            committer: committer.clone(),
            current: watch::Sender::default(),
            damage: DamageTracker::new(context.config.reclaim_within).into(),
            outages_stored_until: context.host.now().into(),
        })
    }

    pub fn current(&self) -> Arc<ShardSet> {
        self.current.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<ShardSet>> {
        self.current.subscribe()
    }

    /// Waits until no shard [is served from an uncommitted replay](ShardSet::serves_uncommitted_replay).
    pub async fn until_replays_are_committed(&self) {
        until(&self.current, |set| (!set.serves_uncommitted_replay()).then_some(())).await
    }

    /// Makes a new version of the set, and passes it to `install` before anyone else can see it.
    /// Jobs call `StreamServer::change_shards`, whose `install` updates the server's own copies.
    pub fn change(&self, change: impl FnOnce(&mut ShardSet), install: impl FnOnce(&Arc<ShardSet>)) {
        self.current.send_modify(|set| {
            change(Arc::make_mut(set));
            let is_disjoint = set.shards.is_sorted_by(|a, b| a.range().last < b.range().start);
            assert!(is_disjoint, "the owned shards must be in order, and must not overlap");
            install(set);
        });
    }

    /// Notes that some clients have not been able to reach any of the shards for the time that has `passed`, and will
    /// not for the time that is `left`.
    pub fn note_outage(&self, passed: Duration, left: Duration) {
        let end = self.context.host.wall() + left;
        for shard in self.current().open_shards() {
            shard.outage_log.lock().note_wait(passed + left, end);
        }
    }

    /// How long ago an outage may have begun that the database does not have. It shows a pause at once.
    pub fn unstored_outage(&self) -> Duration {
        let length = self.context.host.now() - *self.outages_stored_until.lock();
        if length < SHORTEST_OWN_OUTAGE { Duration::ZERO } else { length }
    }

    /// The load of each shard that has been measured for long enough.
    pub fn loads(&self) -> Vec<ShardLoad> {
        let now = self.context.host.now();
        let load = |shard: &OwnedShard| {
            let (ops_per_s, latest_ops_per_s) = shard.meter.ops_per_s(now)?;
            Some(ShardLoad {
                shard: shard.id(),
                ops_per_s,
                latest_ops_per_s,
                run_bytes: shard.manifest.bytes(),
            })
        };
        self.current().shards.iter().filter_map(load).collect()
    }

    /// The size of the shards' indexes, in percent of the room for them.
    ///
    /// A table from before a split counts only by the shard's part of it. Otherwise the splits that come with more
    /// writers would raise the sum over all writers, and call for more still.
    pub fn index_percent(&self) -> u16 {
        let bytes_of = |shard: &OwnedShard| -> f64 {
            let tables = shard.manifest.tables();
            let whole: f64 =
                tables.map(|it| f64::from(it.index.raw_bytes) / it.hashes.share()).sum();
            whole * shard.range().share()
        };
        let bytes: f64 = self.current().shards.iter().map(bytes_of).sum();
        (100.0 * bytes / self.context.config.cache_sizes().index_bytes as f64) as u16
    }

    pub fn count_shards_and_runs(&self) -> (usize, usize) {
        let shards = &self.current().shards;
        (shards.len(), shards.iter().map(|shard| shard.manifest.runs.len()).sum())
    }

    /// The refusal for a call whose read of the runs of `shard` has failed, or `None` if the
    /// manifest was merely out of date, so that the read should be retried. The refusal must still
    /// pass the read barrier, because the runs of a sealed owner vanish too.
    pub async fn diagnose_read_error(
        &self,
        shard: &OwnedShard,
        hash: NameHash,
        error: ReadError,
    ) -> Option<Refusal> {
        let is_current = || {
            let same =
                |now: &OwnedShard| now.is_open && Arc::ptr_eq(&now.manifest, &shard.manifest);
            self.current().find(hash).is_some_and(same)
        };
        if matches!(error, ReadError::Gone(_)) && is_current() {
            // A sweeper may have acted on a commit whose reply is still on its way here. Wait for
            // it.
            drop(self.committer.lock().await);
            self.context.claims.check_not_deposed().await;
        }
        match error {
            ReadError::Unavailable(_) | ReadError::LaterRelease(_) => Some(Refusal::Unavailable),
            ReadError::Lost(lost) => Some(Refusal::Lost { first: lost.start, next: lost.end }),
            ReadError::Gone(_) if !is_current() => {
                self.context.host.note(Event::ReadReloaded);
                None
            }
            ReadError::Gone(_) | ReadError::Damaged(_) | ReadError::Unreadable(_) => {
                self.report_damage(shard, &error);
                Some(Refusal::Damaged(error.to_string()))
            }
        }
    }

    /// Records in the cluster map the damage that a read has met, since compaction may not come to
    /// an old run for days. The next compaction of the whole shard confirms the report or clears
    /// it.
    fn report_damage(&self, owned: &OwnedShard, error: &ReadError) {
        if owned.is_read_only || self.current().find_same(owned).is_none() {
            return;
        }
        let shard = owned.id();
        let now = self.context.host.now();
        let is_reported = self.context.map_watcher.peek(|map| map.shard_of(shard).damage.is_some());
        let mut tracker = self.damage.lock();
        if is_reported || tracker.contains(shard, owned.epoch) {
            return tracker.note_failed_read(shard, owned.epoch, now);
        }
        tracker.record(shard, owned.epoch, None, now);
        let node = self.committer.epoch;
        let error = error.to_string();
        let context = self.context.clone();
        self.context.host.detach(async move {
            // A node that has been sealed unawares finds its runs deleted by their new owners.
            let snapshot = context.metadata.snapshot(&Wanted::Objects(node, Vec::new())).await;
            if snapshot.epoch(node).is_some_and(|row| !row.is_sealed()) {
                tracing::error!(%error, %shard, "a read has met damage; see `freshet cluster status`");
                let report = Command::ReportDamage { node, shard, damage: Some(error) };
                context.metadata.propose_and_wait(&report).await;
            }
        });
    }
}
