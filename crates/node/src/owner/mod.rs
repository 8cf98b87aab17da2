//! The part of a node that owns shards, for the length of one node epoch.
//!
//! A call is decided at once, under its stream's lock, against a head that includes changes that
//! are not durable yet (`accept`). Its answer then waits: in the `log` if it rests on any such
//! change, and otherwise for the owner to `confirm` that it still is the owner. Behind that, the
//! log is folded into runs (`checkpoint`), shards come (`adoption`) and go (`handoff`), runs
//! are merged (`merges`), and what those let go of is deleted (`litter`).

mod jobs;
mod serve;
mod shards;
mod wal;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{FairQueue, MemoryPermit, MemoryPool};
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{ThreadPool, watch};
use freshet_storage::ObjectIdAllocator;
use freshet_storage::keys::WalKeys;
use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::shards::owned::ShardSet;
use crate::admission::TrafficClass;
use crate::context::NodeContext;
use crate::peer::Caller;
use crate::peer::wire::{CallKey, PeerResponse};
use crate::stripes::Stripes;

/// A node is behind if a batch has waited for this long, or requests have queued for this long on end.
const BEHIND_LAG: Duration = Duration::from_millis(500);
/// More loads than this queue for the store.
const BEHIND_LOADS: usize = 256;

/// Locks are taken in this order: the books, the holdings, a stripe of streams, the open batch.
pub(crate) struct Owner {
    pub context: Arc<NodeContext>,
    pub epoch: NodeEpoch,
    streams: Stripes<serve::stream::StreamStripe>,
    /// For calls that wait for their shard, their stream, their predecessor or the store.
    waiting: Arc<MemoryPool>,
    /// For what the links from other nodes have yet to send.
    pub outboxes: Arc<MemoryPool>,
    early: serve::reorder::ReorderDeadlines,
    presence_timers: serve::presence::PresenceTimers,
    log: wal::buffer::WalBuffer,
    unconfirmed: serve::read_barrier::ReadBarrier,
    holdings: watch::Sender<Arc<ShardSet>>,
    commit_state: shards::committer::Committer,
    object_ids: Arc<ObjectIdAllocator>,
    marks: shards::markers::Markers,
    litter: jobs::gc::GarbageCollector,
    listings: FairQueue,
    pub arrivals: jobs::arrivals::Arrivals,
    /// The cold streams whose heads are being loaded.
    loads_under_way: AtomicUsize,
    barriers: Mutex<shards::damage::DamageTracker>,
    merges_due: AtomicUsize,
    /// Every shard is to be released.
    draining: AtomicBool,
    ended: Notify,
}

/// Where a call's answer goes.
pub(crate) struct Responder {
    caller: Caller,
    ticket: CallKey,
    class: TrafficClass,
    /// A tail's records go ahead of other reads', in chunks that suit the link.
    is_tail: bool,
    /// Taken when the call has to wait, or its answer is large.
    share: Option<MemoryPermit>,
}

impl Responder {
    fn send(self, outcome: Outcome) {
        let is_bulky = matches!(&outcome, Ok(Answer::Read(chunk)) if !chunk.spans.is_empty());
        let is_heavy_user = |share: &MemoryPermit| share.pool().is_heavy_user(share.tenant());
        if is_bulky && self.caller.is_congested() && self.share.as_ref().is_none_or(is_heavy_user) {
            return self.caller.send(PeerResponse::Answer(
                self.ticket,
                Err(Refusal::Overloaded(Shortage::Memory)),
            ));
        }
        let answer = PeerResponse::Answer(self.ticket, outcome);
        if is_bulky && !self.is_tail {
            self.caller.send_bulky(answer, self.share)
        } else {
            self.caller.send(answer)
        }
    }

    fn send_elsewhere(self) {
        self.caller.send(PeerResponse::NotOwner(self.ticket));
    }
}

impl Owner {
    pub fn new(context: Arc<NodeContext>, epoch: NodeEpoch) -> Arc<Self> {
        Arc::new(Self {
            epoch,
            streams: Stripes::default(),
            waiting: MemoryPool::new(context.config.waiting_bytes()),
            outboxes: MemoryPool::new(context.config.outbox_bytes()),
            early: serve::reorder::ReorderDeadlines::default(),
            presence_timers: serve::presence::PresenceTimers::default(),
            log: wal::buffer::WalBuffer::new(context.config.log_bytes()),
            unconfirmed: serve::read_barrier::ReadBarrier::default(),
            holdings: watch::Sender::default(),
            commit_state: shards::committer::Committer::default(),
            object_ids: ObjectIdAllocator::new(epoch),
            marks: shards::markers::Markers::default(),
            litter: jobs::gc::GarbageCollector::default(),
            listings: FairQueue::new(serve::lister::PARALLEL_LISTINGS),
            loads_under_way: AtomicUsize::new(0),
            arrivals: jobs::arrivals::Arrivals::default(),
            barriers: shards::damage::DamageTracker::new(context.config.reclaim_within).into(),
            merges_due: AtomicUsize::new(0),
            draining: AtomicBool::new(false),
            ended: Notify::new(),
            context,
        })
    }

    fn log_id(&self) -> WalKeys {
        WalKeys { node: self.epoch, window: self.context.config.tuning.window }
    }

    pub fn durable(&self) -> BatchNo {
        self.log.durable()
    }

    pub fn merges_due(&self) -> usize {
        self.merges_due.load(Relaxed)
    }

    /// Whether work is queueing for the node's threads, its log, or its loads of cold streams.
    pub fn is_behind(&self) -> bool {
        let loads = self.loads_under_way.load(Relaxed);
        let lag = self.stalled().max(self.context.admission.scheduler.saturated_for());
        self.context.pause_detector.is_busy() || lag > BEHIND_LAG || loads > BEHIND_LOADS
    }

    /// Returns when the epoch is over: it has been sealed, or can write no more.
    pub async fn run(self: &Arc<Self>) {
        let host = &self.context.host;
        let tasks = [
            host.spawn(ThreadPool::Requests, self.clone().write_log()),
            host.spawn(ThreadPool::Requests, self.clone().confirm_ownership()),
            host.spawn(ThreadPool::Requests, self.clone().refuse_early_appends()),
            host.spawn(ThreadPool::Requests, self.clone().expect_shards()),
            host.spawn(ThreadPool::Requests, self.clone().adopt_shards()),
            host.spawn(ThreadPool::Requests, {
                let owner = self.clone();
                async move { owner.context.bucket_check.check_forever(|| owner.durable()).await }
            }),
            host.spawn(ThreadPool::Compute, self.clone().keep_checkpoints()),
            host.spawn(ThreadPool::Compute, self.clone().evict_streams()),
            host.spawn(ThreadPool::Compute, serve::presence::PresenceTimers::run(self.clone())),
            host.spawn(ThreadPool::Requests, self.clone().keep_merging()),
            host.spawn(ThreadPool::Requests, self.clone().keep_tidy()),
            host.spawn(ThreadPool::Background, self.clone().sweep_stream_objects()),
        ];
        tokio::select! {
            biased;
            _ = self.context.map_watcher.wait_for(|map| !map.is_live(self.epoch)) => {}
            () = self.ended.notified() => {}
            () = select_all(tasks).map(drop) => {}
        }
    }

    /// Ends the epoch. The caller is stopped along with it.
    async fn end<T>(&self) -> T {
        self.ended.notify_one();
        std::future::pending().await
    }
}
