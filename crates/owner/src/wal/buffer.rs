//! The WAL's state in memory: the unsent batches, the durable prefix, and the batches that await a
//! checkpoint.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_core::cluster::LogBuckets;
use freshet_core::{BatchNo, NameHash, NodeEpoch, Salt, Timestamp};
use freshet_host::{Host, Instant, watch};
use freshet_membership::context::NodeContext;
use freshet_membership::wait::until;
use freshet_peer::cut_schedule::CutSchedule;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::{WalBuckets, WriterProtocol};
use parking_lot::Mutex;

use super::backlog::{CheckpointBacklog, CheckpointInput, DurableBatches, WalRoom};
use super::batch::{WalBatch, WalPart};
use super::rings::WalRings;
use super::unsent::{OpenBatch, UnsentBatches};
use super::witnesses::WalWitnesses;

/// The turns that the writer must have had with an overdue batch before that counts as stuck. A retry
/// takes it one.
const TURNS_BEFORE_STUCK: usize = 5;

pub struct WalBuffer {
    host: Host,
    /// Where this epoch's WAL objects are in the bucket.
    pub keys: WalKeys,
    pub(super) salt: OnceLock<Salt>,
    pub buckets: WalBuckets,
    pub rings: Arc<WalRings>,
    pub witnesses: WalWitnesses,
    pub(super) unsent: UnsentBatches,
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
    backlog: watch::Sender<CheckpointBacklog>,
    /// The batch after the last one that an undeletion needs in the runs.
    awaited_end: AtomicU64,
}

/// The renewals of deadlines that a batch needed, because it was slow to become durable.
struct Renewal {
    of: BatchNo,
    logged_in: BatchNo,
}

impl WalBuffer {
    pub fn new(
        context: &Arc<NodeContext>,
        epoch: NodeEpoch,
        log_buckets: &LogBuckets,
    ) -> Arc<Self> {
        let keys = WalKeys { node: epoch, window: context.config.tuning.window };
        let buckets = context.log_stores.buckets(log_buckets);
        Arc::new(Self {
            host: context.host.clone(),
            keys,
            salt: OnceLock::new(),
            rings: WalRings::new(context, keys, &buckets),
            buckets,
            witnesses: WalWitnesses::new(&context.host),
            unsent: UnsentBatches::new(&context.host, &context.config),
            durable: AtomicU64::new(0),
            acknowledged: AtomicU64::new(0),
            renewals: Mutex::default(),
            waiting_since: Mutex::default(),
            step_waiting_since: Mutex::default(),
            turns_in_vain: AtomicUsize::new(0),
            steady_schedule: Mutex::default(),
            backlog: watch::Sender::default(),
            awaited_end: AtomicU64::new(0),
        })
    }

    /// The salt of this epoch's writes. A WAL keeps the format with which it began, so one of version 2 has none.
    pub fn salt(&self) -> Option<Salt> {
        self.salt.get().copied()
    }

    /// Locks the part of the open batch that belongs to the lane of `hash`. The thread must hold no other part.
    pub fn open_batch(&self, hash: NameHash) -> OpenBatch<'_> {
        self.unsent.open_batch(hash)
    }

    /// The number of the first batch that lacks a copy in the store. This is what witnesses are told.
    pub fn stored(&self) -> BatchNo {
        self.rings.read(WriterProtocol::durable)
    }

    /// The number of the first batch that is not durable. It trails [`stored`](Self::stored) by the wait for a witness.
    pub fn durable(&self) -> BatchNo {
        BatchNo(self.durable.load(Ordering::Acquire))
    }

    /// The number of the batch after the last one that was cut and is not empty. It stands still on an idle
    /// node, whose durable prefix may not.
    pub fn written(&self) -> BatchNo {
        self.unsent.empty_from()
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

    /// Waits until the answers and updates have been sent of the batch that is being acknowledged, if any is.
    pub async fn until_acknowledged(&self) {
        let batch = self.acknowledged();
        if batch < self.durable() {
            self.until_in_backlog(batch).await;
        }
    }

    /// How long appends have been waiting to become durable, for the store or for a witness.
    pub fn lag(&self) -> Duration {
        self.store_lag().max(self.witnesses.lag())
    }

    /// How long the oldest batch in flight has been waiting for the store.
    pub fn store_lag(&self) -> Duration {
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
        self.unsent.limits.uncheckpointed_bytes()
    }

    /// The room that the accepted changes may still take in the store.
    pub fn bytes_to_be_stored(&self) -> usize {
        self.unsent.limits.bytes_to_be_stored()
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
        let end = self.unsent.end();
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
            Some(renewal) => renewal.logged_in = renewal.logged_in.max(logged_in),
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
        self.unsent.floor(batch)
    }

    /// When the oldest batch that waits for a checkpoint became durable, and the bytes of them all.
    pub fn backlog(&self) -> Option<(Instant, usize)> {
        self.backlog.borrow().waiting()
    }

    /// Notes that a caller waits for a checkpoint of the batches before `end`.
    pub fn await_checkpoint(&self, end: BatchNo) {
        self.awaited_end.fetch_max(end.0, Ordering::Relaxed);
    }

    pub fn awaited_end(&self) -> BatchNo {
        BatchNo(self.awaited_end.load(Ordering::Relaxed))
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

    /// Gives up the batches of a checkpoint that has been installed, and returns their parts to be freed.
    /// They count against the WAL's limit until their room is [given back](Self::give_back).
    pub fn release_checkpointed(&self, input: CheckpointInput) -> (Vec<WalPart>, WalRoom) {
        self.unsent.forget_floors_before(input.end);
        self.backlog.send_modify(|it| drop(it.uncheckpointed.drain(..input.batch_count)));
        input.into_parts()
    }

    pub fn give_back(&self, room: WalRoom) {
        self.unsent.limits.note_checkpointed(room.bytes);
    }
}
