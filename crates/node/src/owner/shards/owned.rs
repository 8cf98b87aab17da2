//! The shards that an owner holds. They know nothing of the streams in memory, which is why a
//! split moves no state.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::cluster::{Ownership, Shard, ShardLoad};
use freshet_core::{BatchNo, HashRange, NameHash, NodeEpoch, StreamEpoch};
use freshet_host::{Host, Instant};
use freshet_storage::lsm::Manifest;
use parking_lot::Mutex;

use crate::owner::Owner;
use crate::owner::shards::recent_reads::RecentReads;
use crate::peer::wire::CallKind;

/// A shard's load is first reported after this long, and is then an average over about that long.
const FIRST_REPORT: Duration = Duration::from_millis(500);
const AVERAGE_OVER: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(crate) struct ShardSet {
    /// In order.
    pub shards: Vec<OwnedShard>,
    /// Of shards that are being adopted. Nothing may be decided by them yet.
    pub arriving: Vec<Arc<Manifest>>,
    /// The manifests hold every batch before this one.
    pub checkpointed: BatchNo,
    /// For how long the last checkpoint's oldest batch had been waiting.
    pub checkpoint_lag: Duration,
}

#[derive(Clone)]
pub(crate) struct OwnedShard {
    pub manifest: Arc<Manifest>,
    pub epoch: StreamEpoch,
    /// It takes calls. Once it has stopped, the only way on is to release it.
    pub open: bool,
    /// It is closed, but its release has not been sent, so what is in memory can still be read. A
    /// reader that is between two long-polls then gets the last acknowledged records from here, and
    /// does not depend on the next owner for them.
    pub is_closing: bool,
    /// This epoch is for a salvage, so changes wait for the next one. A head that is loaded here may
    /// know a row that the salvage then loses, and would hand out sequence numbers that it skips.
    pub read_only: bool,
    /// When its last owner's readers were given their grace, until the database knows of that.
    pub uncommitted_grace: Option<Instant>,
    pub meter: Arc<LoadMeter>,
    pub recent_reads: Arc<RecentReads>,
}

impl OwnedShard {
    pub fn new(manifest: Manifest, epoch: StreamEpoch, host: &Host) -> Self {
        let now = host.now();
        let average = Mutex::new(MovingAverage {
            begun: now,
            inherited_age: Duration::ZERO,
            read: now,
            ops_per_s: 0.0,
        });
        let meter = Arc::new(LoadMeter { ops: AtomicU64::new(0), average });
        let manifest = Arc::new(manifest);
        Self {
            manifest,
            epoch,
            open: true,
            is_closing: false,
            read_only: false,
            uncommitted_grace: None,
            recent_reads: Arc::default(),
            meter,
        }
    }

    pub fn takes(&self, kind: &CallKind) -> bool {
        self.open && !(self.read_only && kind.is_change())
    }

    pub fn range(&self) -> HashRange {
        self.manifest.range
    }

    pub fn id(&self) -> NameHash {
        self.range().start
    }

    pub fn as_shard(&self, owner: NodeEpoch) -> Shard {
        Shard::new(self.range(), self.epoch, Ownership::Owned(owner))
    }
}

impl ShardSet {
    fn index_of(&self, hash: NameHash) -> Option<usize> {
        let at = self.shards.partition_point(|owned| owned.range().last < hash);
        self.shards.get(at)?.range().contains(hash).then_some(at)
    }

    pub fn find(&self, hash: NameHash) -> Option<&OwnedShard> {
        Some(&self.shards[self.index_of(hash)?])
    }

    pub fn get_mut(&mut self, hash: NameHash) -> &mut OwnedShard {
        let at = self.index_of(hash).expect("only the checkpoint loop takes shards away");
        &mut self.shards[at]
    }

    /// The holding, if it is open and has neither split nor been away since `earlier`.
    pub fn still(&self, earlier: &OwnedShard) -> Option<&OwnedShard> {
        self.find(earlier.id())
            .filter(|now| now.open && now.range() == earlier.range() && now.epoch == earlier.epoch)
    }
}

pub(crate) struct LoadMeter {
    ops: AtomicU64,
    average: Mutex<MovingAverage>,
}

struct MovingAverage {
    begun: Instant,
    /// For how long earlier owners had measured it.
    inherited_age: Duration,
    read: Instant,
    ops_per_s: f64,
}

impl LoadMeter {
    pub fn count(&self, bytes: usize) {
        self.ops.fetch_add(1 + bytes as u64 / 4096, Relaxed);
    }

    /// Goes on from an earlier owner's average, as if it had been measured here.
    pub fn start_from(&self, ops_per_s: u32) {
        let average = &mut *self.average.lock();
        (average.ops_per_s, average.inherited_age) = (ops_per_s.into(), AVERAGE_OVER);
    }

    fn ops_per_s(&self, now: Instant) -> Option<u32> {
        let average = &mut *self.average.lock();
        let (age, step) = (now - average.begun + average.inherited_age, now - average.read);
        if step >= FIRST_REPORT {
            let rate = self.ops.swap(0, Relaxed) as f64 / step.as_secs_f64();
            let weight = step.div_duration_f64(age.min(AVERAGE_OVER)).min(1.0);
            average.ops_per_s += (rate - average.ops_per_s) * weight;
            average.read = now;
        }
        (age >= FIRST_REPORT).then_some(average.ops_per_s as u32)
    }
}

impl Owner {
    pub(crate) fn holdings(&self) -> Arc<ShardSet> {
        self.holdings.borrow().clone()
    }

    /// When this returns, no call is being decided under the holdings as they were.
    pub(crate) fn change_holdings(self: &Arc<Self>, change: impl FnOnce(&mut ShardSet)) {
        self.holdings.send_modify(|holdings| {
            change(Arc::make_mut(holdings));
            for mut stripe in self.streams.each() {
                stripe.holdings = holdings.clone();
                for job in std::mem::take(&mut stripe.parked) {
                    self.take_up(&mut stripe, job);
                }
            }
        });
    }

    pub fn loads(&self) -> Vec<ShardLoad> {
        let now = self.context.host.now();
        let load = |owned: &OwnedShard| {
            let ops_per_s = owned.meter.ops_per_s(now)?;
            Some(ShardLoad { shard: owned.id(), ops_per_s, run_bytes: owned.manifest.bytes() })
        };
        self.holdings().shards.iter().filter_map(load).collect()
    }

    /// The numbers of shards and of their runs.
    pub fn count_holdings(&self) -> (usize, usize) {
        let shards = &self.holdings().shards;
        (shards.len(), shards.iter().map(|owned| owned.manifest.runs.len()).sum())
    }
}
