//! The WAL's state in memory: the open batch, the durable prefix, and the limits on what it
//! accepts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use freshet_admission::{MemoryPool, Tenant};
use freshet_core::cluster::LogBuckets;
use freshet_core::stream::{Entry, Outcome};
use freshet_core::{BatchNo, NodeEpoch, StreamName, Timestamp};
use freshet_host::{Host, Instant, watch};
use freshet_storage::keys::WalKeys;
use freshet_storage::timing::slow_transfer;
use freshet_storage::wal::WalBuckets;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::backlog::{CheckpointBacklog, CheckpointInput, DurableBatches, WalRoom};
use super::batch::{TenantCharge, WalBatch};
use super::clock::WalClock;
use super::rings::WalRings;
use crate::context::NodeContext;
use crate::owner::responder::Responder;
use crate::peer::cut_schedule::CutSchedule;
use crate::table_hash::StreamKey;
use crate::timing::owner::{LAG_REFUSAL_HOLD, WAL_TARGET_LAG};
use crate::wait::until;

/// The bytes of entries at which a batch is full, and is cut ahead of its time. One request to S3
/// takes about 150 ms to transfer that, and every later batch waits for it.
const FULL_BATCH_BYTES: usize = 12 << 20;
/// The most full batches that wait for the writer. They absorb a burst, or a wait for room in the
/// window. They last longer than a relay pauses after a refusal, so the WAL does not run dry then.
const MAX_FULL_BATCHES: usize = 10;
/// The size of its answers at which the open batch accepts nothing more. They can add up to that
/// only while the window is full, so that no batch can be cut.
const MAX_ANSWER_BYTES: usize = 32 << 20;
/// The fewest batches over which a lagging WAL spreads the bytes that it may accept. With all of
/// them in one PUT, the WAL would stop and go, and get no more of the store's bandwidth than a
/// checkpoint.
const MIN_BATCHES_WHILE_LAGGING: usize = 3;
/// The most that a dominant tenant's changes may cost until they are durable, in bytes. It is half
/// of what an object carries by default, so that other tenants' batches can still be carried.
const DOMINANT_TENANT_COST_LIMIT: usize = 1 << 20;
/// A tenant is dominant if its changes cost over this many times those of all others together.
const DOMINANCE_FACTOR: usize = 3;
/// The size from which an append is a considerable part of that limit by itself.
const LARGE_APPEND_BYTES: usize = DOMINANT_TENANT_COST_LIMIT / 16;
/// The turns that the writer must have had with an overdue batch before that counts as stuck. A retry
/// takes it one.
const TURNS_BEFORE_STUCK: usize = 5;
/// What a create costs besides its records, in bytes. Its entry is small, but the new stream's head
/// takes memory from other streams, and CPU time in the checkpoint.
pub(crate) const CREATE_COST: usize = 3 << 10;

pub(crate) struct WalBuffer {
    host: Host,
    /// Where this epoch's WAL objects are in the bucket.
    pub keys: WalKeys,
    pub buckets: WalBuckets,
    pub rings: Arc<WalRings>,
    unsent: Mutex<UnsentBatches>,
    /// Each tenant's bytes of entries that no checkpoint holds. Its limit is the WAL's hard limit.
    memory: Arc<MemoryPool>,
    /// The cost of each tenant's changes that are not durable. The pool's own limit is not used.
    costs: Arc<MemoryPool>,
    /// The part of `memory` that is not for the cluster's own streams. It shows which tenants write.
    client_memory: Arc<MemoryPool>,
    /// Notified when the open batch stops being empty, or is full.
    pub(super) batch_begun: Notify,
    /// The durable prefix: the number of the first batch that is not durable.
    durable: AtomicU64,
    /// The number of the first batch whose answers have not all been sent. It trails `durable`.
    acknowledged: AtomicU64,
    /// The latest renewals of deadlines, oldest first. It has all that are not durable.
    renewals: Mutex<VecDeque<Renewal>>,
    /// Since when the oldest append that is not durable has been waiting for the store.
    pub(super) waiting_since: Mutex<Option<Instant>>,
    /// Since when it has been waiting for its present step: for keys, or for one object to land.
    pub(super) step_waiting_since: Mutex<Option<Instant>>,
    /// How often the writer has woken to find a batch overdue, and no answer from the store.
    pub(super) turns_in_vain: AtomicUsize,
    /// The writer's schedule, while it is busy enough to cut a batch whenever one is due.
    pub(super) steady_schedule: Mutex<Option<CutSchedule>>,
    /// Whether the writer is sending the answers and updates of batches that have become durable.
    pub(super) is_acknowledging: watch::Sender<bool>,
    backlog: watch::Sender<CheckpointBacklog>,
    uncheckpointed_bytes: AtomicUsize,
    /// The `uncheckpointed_bytes` above which only tenants that write little are accepted.
    soft_limit: usize,
    /// The bytes of entries at which the unsent batches take no more, because the WAL is lagging.
    unsent_limit: AtomicUsize,
    /// The size of the largest entry in flight, which that limit does not count.
    largest_entry_in_flight: AtomicUsize,
}

/// The renewals of deadlines that a batch needed, because it was slow to become durable.
struct Renewal {
    of: BatchNo,
    logged_in: BatchNo,
}

/// The batches that the writer has not cut yet.
#[derive(Default)]
struct UnsentBatches {
    /// Oldest first.
    full: VecDeque<WalBatch>,
    open: WalBatch,
    /// The batches from this one up to the open one are empty. The last of those become durable only
    /// with the next batch that is not, so nothing may wait for them.
    empty_from: BatchNo,
    clock: WalClock,
    /// Until when the lag limit counts as reached, because it has refused a change.
    refuses_until: Instant,
}

impl UnsentBatches {
    fn entry_bytes(&self) -> usize {
        self.full.iter().map(|batch| batch.entry_bytes).sum::<usize>() + self.open.entry_bytes
    }

    /// Takes the open batch, and opens the next.
    fn take_open(&mut self, now: Timestamp) -> WalBatch {
        self.clock.open_next(now);
        let next = self.open.successor();
        if !self.open.is_empty() {
            self.empty_from = next.number;
        }
        std::mem::replace(&mut self.open, next)
    }
}

impl WalBuffer {
    pub fn new(
        context: &Arc<NodeContext>,
        epoch: NodeEpoch,
        log_buckets: &LogBuckets,
    ) -> Arc<Self> {
        let hard_limit = context.config.log_bytes();
        let keys = WalKeys { node: epoch, window: context.config.tuning.window };
        let buckets = context.log_stores.buckets(log_buckets);
        Arc::new(Self {
            host: context.host.clone(),
            keys,
            rings: WalRings::new(context, keys, &buckets),
            buckets,
            unsent: Mutex::default(),
            memory: MemoryPool::new(hard_limit),
            costs: MemoryPool::new(hard_limit),
            client_memory: MemoryPool::new(hard_limit),
            batch_begun: Notify::new(),
            durable: AtomicU64::new(0),
            acknowledged: AtomicU64::new(0),
            renewals: Mutex::default(),
            waiting_since: Mutex::default(),
            step_waiting_since: Mutex::default(),
            turns_in_vain: AtomicUsize::new(0),
            steady_schedule: Mutex::default(),
            is_acknowledging: watch::Sender::default(),
            backlog: watch::Sender::default(),
            uncheckpointed_bytes: AtomicUsize::new(0),
            soft_limit: hard_limit - hard_limit / 8,
            unsent_limit: AtomicUsize::new(usize::MAX),
            largest_entry_in_flight: AtomicUsize::new(0),
        })
    }

    /// Locks the batch that is being filled.
    pub fn open_batch(&self) -> OpenBatch<'_> {
        let mut unsent = self.unsent.lock();
        if unsent.open.entry_bytes >= FULL_BATCH_BYTES {
            let full = unsent.take_open(self.host.wall());
            unsent.full.push_back(full);
            self.batch_begun.notify_one();
        }
        OpenBatch { wal: self, unsent }
    }

    /// The number of the first batch that is not durable.
    pub fn durable(&self) -> BatchNo {
        BatchNo(self.durable.load(Ordering::Acquire))
    }

    /// The number of the batch after the last one that was cut and is not empty. It stands still on an idle
    /// node, whose durable prefix may not.
    pub fn written(&self) -> BatchNo {
        self.unsent.lock().empty_from
    }

    /// The number of the first batch whose answers have not all been sent.
    pub fn acknowledged(&self) -> BatchNo {
        BatchNo(self.acknowledged.load(Ordering::Acquire))
    }

    /// When the next batches will be cut. `None` if that depends on when the next entry arrives.
    pub fn steady_schedule(&self) -> Option<CutSchedule> {
        let mut schedule = (*self.steady_schedule.lock())?;
        let overdue = self.host.now() - schedule.next_cut;
        if !overdue.is_zero() {
            schedule.advance();
        }
        (overdue <= schedule.interval / 4).then_some(schedule)
    }

    /// Waits until the writer has sent all the answers and updates that it is sending just now.
    pub async fn until_acknowledged(&self) {
        if *self.is_acknowledging.borrow() {
            until(&self.is_acknowledging, |&is_acknowledging| (!is_acknowledging).then_some(()))
                .await;
        }
    }

    /// How long the oldest batch in flight has been waiting to become durable.
    pub fn lag(&self) -> Duration {
        self.waiting_since.lock().map_or(Duration::ZERO, |cut| self.host.now() - cut)
    }

    /// The longest that a batch has been waiting for its present step. So a healthy WAL lags by
    /// one request to the store, even where an acknowledgement takes two.
    pub fn step_lag(&self) -> Duration {
        self.step_waiting_since.lock().map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// Whether the writer has had enough CPU time to show that its lag is the store's doing.
    pub fn has_waited_in_vain(&self) -> bool {
        self.turns_in_vain.load(Ordering::Relaxed) >= TURNS_BEFORE_STUCK
    }

    /// How long the oldest durable batch has been waiting for a checkpoint to take it.
    pub fn checkpoint_lag(&self) -> Duration {
        self.backlog().map_or(Duration::ZERO, |(since, _)| self.host.now() - since)
    }

    /// The bytes of the entries in batches that have been cut, and whose room no checkpoint has given back.
    pub fn uncheckpointed_bytes(&self) -> usize {
        self.uncheckpointed_bytes.load(Ordering::Relaxed)
    }

    /// Limits the entries that are not durable to `allowed` bytes, those `in_flight` included. The
    /// largest entry does not count: one append is not a queue, however long it takes to write.
    ///
    /// The limit shrinks as memory fills with entries that await a checkpoint. That leaves
    /// bandwidth for the checkpoints, without which every append would be refused in the end. It
    /// grows by what arrives while a batch is transferred, and during the writer's `pause` between
    /// batches, since those times are no queue either.
    pub(super) fn limit_lag<'a>(
        &self,
        allowed: Option<usize>,
        pause: Duration,
        in_flight: impl Iterator<Item = &'a WalBatch> + Clone,
    ) {
        let total: usize = in_flight.clone().map(|batch| batch.entry_bytes).sum();
        let largest = in_flight.clone().map(|batch| batch.largest_entry_bytes).max().unwrap_or(0);
        let transfer = slow_transfer(in_flight.map(|batch| batch.entry_bytes).max().unwrap_or(0));
        self.largest_entry_in_flight.store(largest, Ordering::Relaxed);
        let free = 1.0 - self.uncheckpointed_bytes() as f64 / self.soft_limit as f64;
        let pause_share = pause.div_duration_f64(WAL_TARGET_LAG);
        let share = free.max(0.25) + transfer.div_duration_f64(WAL_TARGET_LAG) + pause_share;
        let room = |allowed: usize| {
            let left = ((allowed as f64 * share) as usize).saturating_sub(total - largest);
            left.min(allowed / MIN_BATCHES_WHILE_LAGGING + (allowed as f64 * pause_share) as usize)
        };
        self.unsent_limit.store(allowed.map_or(usize::MAX, room), Ordering::Relaxed);
    }

    pub(super) fn has_work(&self) -> bool {
        !self.unsent.lock().open.is_empty()
    }

    pub(super) fn has_full_batch(&self) -> bool {
        !self.unsent.lock().full.is_empty()
    }

    /// Takes the oldest full batch, or else the open one.
    pub(super) fn cut(&self) -> WalBatch {
        let mut unsent = self.unsent.lock();
        let batch = unsent.full.pop_front().unwrap_or_else(|| unsent.take_open(self.host.wall()));
        self.uncheckpointed_bytes.fetch_add(batch.entry_bytes, Ordering::Relaxed);
        batch
    }

    /// Lets readers see the batches before `durable`. This must precede their acknowledgements, or
    /// a read that follows an acknowledgement could miss its record.
    pub(super) fn set_durable(&self, durable: BatchNo) {
        let before = self.durable.swap(durable.0, Ordering::Release);
        assert!(before <= durable.0, "the durable prefix went back from {before} to {durable}");
    }

    /// Queues the next batch for a checkpoint. It must be durable, and its answers sent.
    pub(super) fn push_to_backlog(&self, batch: WalBatch) {
        assert!(batch.number < self.durable(), "a batch was acknowledged before it was durable");
        self.acknowledged.store((batch.number + 1).0, Ordering::Release);
        let now = self.host.now();
        self.backlog.send_modify(|backlog| backlog.push(batch, now));
    }

    /// Waits until all that has been accepted so far is in the backlog, and returns the number of
    /// the batch after it.
    pub async fn flush(&self) -> BatchNo {
        let end = {
            let unsent = self.unsent.lock();
            if unsent.open.is_empty() { unsent.empty_from } else { unsent.open.number + 1 }
        };
        until(&self.backlog, |backlog| (backlog.end >= end).then_some(end)).await
    }

    /// Like [`flush`](Self::flush), but also waits for the renewals that those batches turn out to need.
    pub async fn flush_with_renewals(&self) -> BatchNo {
        let flushed = self.flush().await;
        let end = self.renewals.lock().back().map_or(flushed, |it| flushed.max(it.logged_in + 1));
        until(&self.backlog, |backlog| (backlog.end >= end).then_some(end)).await
    }

    /// Waits until the renewals of the batches before `end` are durable.
    pub async fn until_renewed(&self, end: BatchNo) {
        let last = self.renewals.lock().iter().rfind(|it| it.of < end).map(|it| it.logged_in);
        if let Some(batch) = last {
            self.until_in_backlog(batch).await;
        }
    }

    /// Notes a renewal for the batch that is being acknowledged.
    pub fn note_renewal(&self, logged_in: BatchNo) {
        let of = self.acknowledged();
        let mut renewals = self.renewals.lock();
        while renewals.pop_front_if(|it| it.logged_in < of).is_some() {}
        match renewals.back_mut().filter(|it| it.of == of) {
            Some(renewal) => renewal.logged_in = logged_in,
            None => renewals.push_back(Renewal { of, logged_in }),
        }
    }

    /// The batches from `from` on that no installed checkpoint holds, up to at least the last
    /// acknowledged one.
    pub async fn durable_batches(&self, from: BatchNo) -> DurableBatches {
        let end = self.durable();
        until(&self.backlog, |it| (it.end >= end).then(|| it.starting_at(from))).await
    }

    /// Waits until this batch is in the backlog.
    pub async fn until_in_backlog(&self, batch: BatchNo) {
        until(&self.backlog, |backlog| (backlog.end > batch).then_some(())).await
    }

    /// A time that no change precedes in `batch` or any later one. `None` once a checkpoint holds it.
    pub fn floor(&self, batch: BatchNo) -> Option<Timestamp> {
        let now = self.host.wall();
        let mut unsent = self.unsent.lock();
        let own = unsent.clock.floor(batch, now)?;
        // An empty batch must not hold the floor back, since it may stay in doubt while the WAL is idle.
        let open = unsent.open.number;
        if batch < unsent.empty_from { Some(own) } else { unsent.clock.floor(open, now) }
    }

    /// When the oldest batch that waits for a checkpoint became durable, and the bytes of them all.
    pub fn backlog(&self) -> Option<(Instant, usize)> {
        self.backlog.borrow().waiting()
    }

    /// The number of the first batch that has not reached the backlog.
    pub fn backlog_end(&self) -> BatchNo {
        self.backlog.borrow().end
    }

    /// Takes about `max_bytes` of the oldest batches from the backlog.
    pub fn take_checkpoint_input(&self, max_bytes: usize) -> CheckpointInput {
        let mut input = CheckpointInput::default();
        self.backlog.send_modify(|backlog| input = backlog.take(max_bytes));
        input
    }

    /// Frees the batches of a checkpoint that has been installed. They count against the WAL's limit
    /// until their room is [given back](Self::give_back).
    pub fn free_checkpointed(&self, input: CheckpointInput) -> WalRoom {
        self.unsent.lock().clock.forget_before(input.end);
        self.backlog.send_modify(|it| drop(it.uncheckpointed.drain(..input.batches.len())));
        input.into_room()
    }

    pub fn give_back(&self, room: WalRoom) {
        self.uncheckpointed_bytes.fetch_sub(room.bytes, Ordering::Relaxed);
    }
}

/// The lock on the batch that is being filled.
pub(crate) struct OpenBatch<'a> {
    wal: &'a WalBuffer,
    unsent: MutexGuard<'a, UnsentBatches>,
}

impl OpenBatch<'_> {
    pub fn number(&self) -> BatchNo {
        self.unsent.open.number
    }

    /// The earliest time for a change in this batch.
    pub fn floor(&mut self, now: Timestamp) -> Timestamp {
        self.unsent.clock.open_floor(now)
    }

    pub fn entry_bytes(&self) -> usize {
        self.unsent.open.entry_bytes
    }

    pub fn is_oversized(&self) -> bool {
        let answer_bytes = self.unsent.open.answers.len() * size_of::<(Responder, Outcome)>();
        answer_bytes > MAX_ANSWER_BYTES
    }

    pub(super) fn has_reached_lag_limit(&self) -> bool {
        let exempt = self.wal.largest_entry_in_flight.load(Ordering::Relaxed);
        let also_exempt = self.unsent.open.largest_entry_bytes.saturating_sub(exempt);
        self.unsent.entry_bytes() - also_exempt >= self.wal.unsent_limit.load(Ordering::Relaxed)
    }

    /// Whether the lag limit has been reached, now or within [`LAG_REFUSAL_HOLD`].
    fn is_held_back_by_lag(&mut self) -> bool {
        if self.wal.unsent_limit.load(Ordering::Relaxed) == usize::MAX {
            return false;
        }
        let now = self.wal.host.now();
        if self.has_reached_lag_limit() {
            self.unsent.refuses_until = now + LAG_REFUSAL_HOLD;
        }
        now < self.unsent.refuses_until
    }

    /// Whether this tenant's change with `record_bytes` must be refused, because the store or the
    /// database is not keeping up. The tenants that have filled the WAL are refused first.
    pub fn refuses(&mut self, tenant: Tenant, record_bytes: usize) -> bool {
        let is_held_back = self.is_held_back_by_lag();
        let WalBuffer { memory, soft_limit, .. } = self.wal;
        let bytes = || self.wal.uncheckpointed_bytes() + self.unsent.entry_bytes();
        let is_over_soft_limit = || is_held_back || bytes() > *soft_limit;
        self.is_dominated_by(tenant, record_bytes)
            || self.is_oversized()
            || self.unsent.full.len() >= MAX_FULL_BATCHES
            || is_over_soft_limit() && (memory.is_heavy_user(tenant) || bytes() > memory.limit())
    }

    /// Whether more of this tenant's changes would slow down those of other tenants. One large append
    /// is not a flood, so the largest counts only against other large ones. The cluster's own streams
    /// are no other tenant: every cluster with tokens writes them, and no client waits for that.
    fn is_dominated_by(&self, tenant: Tenant, record_bytes: usize) -> bool {
        let WalBuffer { client_memory, costs, largest_entry_in_flight, .. } = self.wal;
        let cost = costs.held_by(tenant);
        let largest = largest_entry_in_flight.load(Ordering::Relaxed);
        let largest = largest.max(self.unsent.open.largest_entry_bytes);
        let exempt = if record_bytes < LARGE_APPEND_BYTES { largest } else { 0 };
        cost >= DOMINANT_TENANT_COST_LIMIT + exempt
            && cost > DOMINANCE_FACTOR * costs.used().saturating_sub(cost)
            && client_memory.is_shared()
    }

    /// Charges the tenant for `bytes` of entries of the stream `name`. Their `cost` is their records' bytes, plus
    /// [`CREATE_COST`] if they create a stream.
    pub fn charge(&mut self, tenant: Tenant, name: &StreamName, bytes: usize, cost: usize) {
        let WalBuffer { memory, client_memory, costs, .. } = self.wal;
        let nothing = || TenantCharge {
            memory: memory.charge(tenant, 0),
            client_memory: client_memory.charge(tenant, 0),
            cost: costs.charge(tenant, 0),
        };
        let charge = self.unsent.open.charges.entry(tenant).or_insert_with(nothing);
        charge.memory.resize(charge.memory.bytes() + bytes);
        if !name.is_within(StreamName::SYSTEM_PREFIX) {
            charge.client_memory.resize(charge.client_memory.bytes() + bytes);
        }
        charge.cost.resize(charge.cost.bytes() + cost);
    }

    pub fn add_entry(&mut self, key: StreamKey, entry: Entry) {
        self.wake_writer_if_empty();
        self.unsent.clock.note_entry();
        let bytes = entry.bytes();
        self.unsent.open.entry_bytes += bytes;
        self.unsent.open.largest_entry_bytes = self.unsent.open.largest_entry_bytes.max(bytes);
        self.unsent.open.entries.push(entry);
        self.unsent.open.keys.push(key);
    }

    /// Holds an answer until this batch is durable.
    pub fn add_answer(&mut self, responder: Responder, outcome: Outcome) {
        self.wake_writer_if_empty();
        self.unsent.open.answers.push((responder, outcome));
    }

    fn wake_writer_if_empty(&self) {
        if self.unsent.open.is_empty() {
            self.wal.batch_begun.notify_one();
        }
    }
}
