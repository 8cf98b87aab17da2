//! One version of the set of owned shards, like RocksDB's `Version`. It does not refer to the
//! streams in memory, which is why a split moves no state.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{DeferredLog, Ownership, Shard};
use freshet_core::stream::OutagesByShard;
use freshet_core::{
    BatchNo, Generation, HashRange, LogPosition, LogicalTime, NameHash, NodeEpoch, StreamEpoch,
};
use freshet_host::{Host, Instant};
use freshet_membership::outage_log::OutageLog;
use freshet_peer::wire::Call;
use freshet_storage::lsm::Manifest;
use freshet_storage::lsm::compaction::PurgeGoal;
use freshet_storage::markers::{DeferredShard, MarkedShard};
use parking_lot::Mutex;

use super::load_meter::LoadMeter;
use super::recent_reads::RecentReads;

#[derive(Clone, Default)]
pub struct ShardSet {
    /// The owned shards, sorted by range.
    pub shards: Vec<OwnedShard>,
    /// The manifests of shards that are being adopted. They may be used only to fill caches.
    pub arriving: Vec<Arc<Manifest>>,
    /// Shards that are not owned, but belong in this node's progress markers: those that it has begun
    /// to adopt, and those that it has released, until a later owner has marked them.
    pub also_marked: Vec<MarkedShard>,
    /// The outages of the shards in `also_marked`.
    pub marked_outages: OutagesByShard,
    /// The owned and the marked shards whose committed runs lack the entries of earlier owners' WALs. An owned
    /// one has those entries in runs that are only in memory.
    pub deferred: Vec<DeferredShard>,
    /// How many shards have left `also_marked` because a later owner had marked them.
    pub handed_over: u64,
    /// The manifests hold the entries of every batch before this one.
    pub checkpointed: BatchNo,
    /// The same for the manifests in the database, which lack the checkpoints that await a commit.
    pub trim_point: BatchNo,
    /// How long the last checkpoint's oldest batch had been waiting for its commit.
    pub checkpoint_lag: Duration,
}

#[derive(Clone)]
pub struct OwnedShard {
    pub manifest: Arc<Manifest>,
    pub epoch: StreamEpoch,
    /// The generation of the bucket claim under which it was adopted.
    pub adopted_under: Generation,
    /// Whether the shard accepts calls. A closed shard never opens again, and can only be released.
    pub is_open: bool,
    /// Whether the shard is closed but its release has not been sent, so that what is in memory can
    /// still be read. A reader that is between two long-polls then gets the last acknowledged
    /// records from here, and need not wait for the new owner.
    pub is_closing: bool,
    /// Whether this stream epoch is for a salvage, so that changes wait for the next one. A head
    /// that is loaded now may come from a row that the salvage then loses, and would hand out
    /// sequence numbers that the salvage skips.
    pub is_read_only: bool,
    /// When the previous owner's readers were given their grace, as long as that is not committed.
    pub uncommitted_grace: Option<Instant>,
    /// What the purge with this ID waits for compaction to drop.
    pub purge_goal: Option<(LogPosition, PurgeGoal)>,
    pub outage_log: Arc<Mutex<OutageLog>>,
    pub meter: Arc<LoadMeter>,
    pub recent_reads: Arc<RecentReads>,
}

impl OwnedShard {
    pub fn new(
        manifest: Manifest,
        epoch: StreamEpoch,
        adopted_under: Generation,
        outage_log: OutageLog,
        host: &Host,
    ) -> Self {
        Self {
            manifest: Arc::new(manifest),
            epoch,
            adopted_under,
            is_open: true,
            is_closing: false,
            is_read_only: false,
            uncommitted_grace: None,
            purge_goal: None,
            outage_log: Arc::new(outage_log.into()),
            meter: Arc::new(LoadMeter::new(host.now())),
            recent_reads: Arc::default(),
        }
    }

    pub fn accepts(&self, call: &Call) -> bool {
        // An ordered read must not be answered ahead of a change that is turned away.
        self.is_open && !(self.is_read_only && (call.kind.is_change() || call.class.is_ordered))
    }

    pub fn range(&self) -> HashRange {
        self.manifest.range
    }

    pub fn id(&self) -> NameHash {
        self.range().start
    }

    pub fn as_marked(&self) -> MarkedShard {
        MarkedShard::new(&self.manifest, self.adopted_under, self.epoch)
    }

    pub fn as_shard(&self, owner: NodeEpoch) -> Shard {
        Shard::new(self.range(), self.epoch, Ownership::Owned(owner))
    }
}

impl ShardSet {
    /// The set as the database has it, without the runs of uncommitted checkpoints. Those vanish if
    /// this epoch is sealed, so they serve reads alone: no commit, marker or deletion may rest on them.
    pub fn committed(self: &Arc<Self>) -> Arc<Self> {
        let mut set = self.clone();
        if self.trim_point < self.checkpointed || self.serves_uncommitted_replay() {
            let set = Arc::make_mut(&mut set);
            set.checkpointed = self.trim_point;
            for shard in &mut set.shards {
                let newest = match self.first_deferred_log(shard) {
                    Some(log) => LogicalTime { epoch: log.epoch, batch: log.trim },
                    None => LogicalTime { epoch: shard.epoch, batch: self.trim_point },
                };
                Arc::make_mut(&mut shard.manifest).runs.retain(|run| run.rank() <= newest);
            }
        }
        set
    }

    fn first_deferred_log(&self, shard: &OwnedShard) -> Option<&DeferredLog> {
        self.deferred
            .iter()
            .find(|it| (it.range, it.epoch) == (shard.range(), shard.epoch))?
            .logs
            .first()
    }

    /// Whether some shard has runs of an earlier owner's WAL that are not committed. Its later entries build on
    /// those, so no checkpoint is committed meanwhile, and no shard is split or released.
    pub fn serves_uncommitted_replay(&self) -> bool {
        !self.deferred.is_empty()
            && self.shards.iter().any(|it| self.first_deferred_log(it).is_some())
    }

    fn index_of(&self, hash: NameHash) -> Option<usize> {
        let index = self.shards.partition_point(|shard| shard.range().last < hash);
        self.shards.get(index)?.range().contains(hash).then_some(index)
    }

    /// The shard whose range contains `hash`.
    pub fn find(&self, hash: NameHash) -> Option<&OwnedShard> {
        Some(&self.shards[self.index_of(hash)?])
    }

    pub fn get_mut(&mut self, hash: NameHash) -> &mut OwnedShard {
        let index = self.index_of(hash).expect("only the checkpoint loop takes shards away");
        &mut self.shards[index]
    }

    /// This set's version of `earlier`, if that shard is open and has neither split nor changed its
    /// stream epoch since.
    pub fn find_same(&self, earlier: &OwnedShard) -> Option<&OwnedShard> {
        self.find(earlier.id()).filter(|now| {
            now.is_open && now.range() == earlier.range() && now.epoch == earlier.epoch
        })
    }

    /// Whether the markers have a shard that is neither owned nor being adopted.
    pub fn marks_released_shards(&self) -> bool {
        self.also_marked
            .iter()
            .any(|marked| self.arriving.iter().all(|it| it.range != marked.range))
    }

    pub fn open_shards(&self) -> impl Iterator<Item = &OwnedShard> {
        self.shards.iter().filter(|shard| shard.is_open)
    }
}
