//! The part of a node that owns shards, for the length of one node epoch.
//!
//! A call is decided at once, under its stream's lock, against a head that includes changes that
//! are not durable yet ([`accept`]). Its answer then waits: in the [`log`] if it rests on any such
//! change, and otherwise for the owner to [`confirm`] that it still is the owner. Behind that, the
//! log is folded into runs ([`checkpoint`]), shards come ([`adoption`]) and go ([`handoff`]), runs
//! are merged ([`merges`]), and what those let go of is deleted ([`litter`]).

mod accept;
mod adoption;
mod anchors;
mod arrivals;
mod carry_budget;
mod checkpoint;
mod commit;
mod compaction;
mod confirm;
mod damage;
mod deferred;
mod departures;
mod early;
mod eviction;
mod handoff;
mod holdings;
mod lag_limit;
mod list;
mod litter;
mod load;
mod log;
mod marks;
mod merges;
mod presence;
mod producers;
mod read;
mod stagger;
mod streams;
mod warming;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{FairQueue, MemoryPool, Permit};
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Lane, watch};
use freshet_storage::Mint;
use freshet_storage::keys::Log;
use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::holdings::Holdings;
use crate::admission::TrafficClass;
use crate::base::Base;
use crate::bucket_check::keep_checking_bucket;
use crate::peer::Caller;
use crate::peer::wire::{Response, Ticket};
use crate::stripes::Stripes;

/// A node is behind if a batch has waited for this long, or requests have queued for this long on end.
const BEHIND_LAG: Duration = Duration::from_millis(500);
/// More loads than this queue for the store.
const BEHIND_LOADS: usize = 256;

/// Locks are taken in this order: the books, the holdings, a stripe of streams, the open batch.
pub(crate) struct Owner {
    pub base: Arc<Base>,
    pub epoch: NodeEpoch,
    streams: Stripes<streams::Stripe>,
    /// For calls that wait for their shard, their stream, their predecessor or the store.
    waiting: Arc<MemoryPool>,
    /// For what the links from other nodes have yet to send.
    pub outboxes: Arc<MemoryPool>,
    early: early::Deadlines,
    presence_timers: presence::PresenceTimers,
    log: log::WriteAhead,
    unconfirmed: confirm::Unconfirmed,
    holdings: watch::Sender<Arc<Holdings>>,
    books: commit::Books,
    mint: Arc<Mint>,
    marks: marks::Marks,
    litter: litter::Litter,
    listings: FairQueue,
    pub arrivals: arrivals::Arrivals,
    /// The cold streams whose heads are being loaded.
    loads_under_way: AtomicUsize,
    barriers: Mutex<damage::Barriers>,
    merges_due: AtomicUsize,
    /// Every shard is to be released.
    draining: AtomicBool,
    ended: Notify,
}

/// Where a call's answer goes.
struct Reply {
    caller: Caller,
    ticket: Ticket,
    class: TrafficClass,
    /// A tail's records go ahead of other reads', in chunks that suit the link.
    is_tail: bool,
    /// Taken when the call has to wait, or its answer is large.
    share: Option<Permit>,
}

impl Reply {
    fn send(self, outcome: Outcome) {
        let is_bulky = matches!(&outcome, Ok(Answer::Read(chunk)) if !chunk.spans.is_empty());
        let is_heavy_user = |share: &Permit| share.pool().is_heavy_user(share.tenant());
        if is_bulky && self.caller.is_congested() && self.share.as_ref().is_none_or(is_heavy_user) {
            return self
                .caller
                .send(Response::Answer(self.ticket, Err(Refusal::Overloaded(Shortage::Memory))));
        }
        let answer = Response::Answer(self.ticket, outcome);
        if is_bulky && !self.is_tail {
            self.caller.send_bulky(answer, self.share)
        } else {
            self.caller.send(answer)
        }
    }

    fn send_elsewhere(self) {
        self.caller.send(Response::Elsewhere(self.ticket));
    }
}

impl Owner {
    pub fn new(base: Arc<Base>, epoch: NodeEpoch) -> Arc<Self> {
        Arc::new(Self {
            epoch,
            streams: Stripes::default(),
            waiting: MemoryPool::new(base.config.waiting_bytes()),
            outboxes: MemoryPool::new(base.config.outbox_bytes()),
            early: early::Deadlines::default(),
            presence_timers: presence::PresenceTimers::default(),
            log: log::WriteAhead::new(base.config.log_bytes()),
            unconfirmed: confirm::Unconfirmed::default(),
            holdings: watch::Sender::default(),
            books: commit::Books::default(),
            mint: Mint::new(epoch),
            marks: marks::Marks::default(),
            litter: litter::Litter::default(),
            listings: FairQueue::new(list::PARALLEL_LISTINGS),
            loads_under_way: AtomicUsize::new(0),
            arrivals: arrivals::Arrivals::default(),
            barriers: damage::Barriers::new(base.config.reclaim_within).into(),
            merges_due: AtomicUsize::new(0),
            draining: AtomicBool::new(false),
            ended: Notify::new(),
            base,
        })
    }

    fn log_id(&self) -> Log {
        Log { node: self.epoch, window: self.base.config.tuning.window }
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
        let lag = self.stalled().max(self.base.admission.scheduler.saturated_for());
        self.base.pulse.is_busy() || lag > BEHIND_LAG || loads > BEHIND_LOADS
    }

    /// Returns when the epoch is over: it has been sealed, or can write no more.
    pub async fn run(self: &Arc<Self>) {
        let host = &self.base.host;
        let tasks = [
            host.spawn(Lane::Live, self.clone().write_log()),
            host.spawn(Lane::Live, self.clone().confirm_ownership()),
            host.spawn(Lane::Live, self.clone().refuse_early_appends()),
            host.spawn(Lane::Live, self.clone().expect_shards()),
            host.spawn(Lane::Live, self.clone().adopt_shards()),
            host.spawn(Lane::Live, keep_checking_bucket(self.clone())),
            host.spawn(Lane::Bulk, self.clone().keep_checkpoints()),
            host.spawn(Lane::Bulk, self.clone().evict_streams()),
            host.spawn(Lane::Bulk, presence::PresenceTimers::run(self.clone())),
            host.spawn(Lane::Live, self.clone().keep_merging()),
            host.spawn(Lane::Live, self.clone().keep_tidy()),
            host.spawn(Lane::Spare, self.clone().sweep_stream_objects()),
        ];
        tokio::select! {
            biased;
            _ = self.base.follower.wait_for(|map| !map.is_live(self.epoch)) => {}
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
