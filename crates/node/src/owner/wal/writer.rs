//! The task that cuts batches, writes them to the bucket, and acknowledges them once they are
//! durable.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_core::BatchNo;
use freshet_core::stream::Entry;
use freshet_core::timing::WAL_STUCK_TIMEOUT;
use freshet_host::{Event, Instant, ThreadPool};
use freshet_storage::LogCapacity;
use freshet_storage::timing::{UNPACED_HEDGE_AFTER, slow_transfer};
use freshet_storage::wal::{
    Landing, SlotObject, WalReceipts, WalWindow, encode_batch, write_receipt, write_slot,
};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;

use super::batch::WalBatch;
use super::buffer::WalBuffer;
use super::carry_budget::CarryBudget;
use super::lag_limit::LagLimit;
use crate::context::NodeContext;
use crate::peer::cut_schedule::CutSchedule;
use crate::table_hash::StreamKey;
use crate::timing::owner::{
    BACKPRESSURE_UPDATE_INTERVAL, USUAL_STORE_BASELINE, WAL_HEDGE_AFTER,
    WAL_INTERVAL_WITHOUT_CARRY, WAL_MAX_INTERVAL, WAL_TARGET_LAG,
};

/// A writer that has cut this many batches without being idle is likely to keep to its schedule, and
/// tells its relays of it.
const STEADY_AFTER_CUTS: u32 = 32;

/// Writes the WAL until it can take no more: it has been fenced, or its window is stuck.
/// `on_durable` is called for each entry, in order, just before the entry is acknowledged.
pub(crate) async fn run_writer(
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    on_durable: impl Fn(StreamKey, &Entry),
) {
    let now = context.host.now();
    let writer = WalWriter {
        context: &context,
        wal: &wal,
        on_durable,
        window: WalWindow::new(wal.keys, context.config.tuning.carry_bytes),
        in_flight: VecDeque::new(),
        landed: VecDeque::new(),
        confirmed: BTreeSet::new(),
        receipts: WalReceipts::default(),
        schedule: CutSchedule {
            next_cut: now,
            interval: Duration::ZERO,
            seed: context.host.random() as u32,
        },
        busy_cuts: 0,
        last_cut: now,
        last_rescue: now,
        lag_limit: LagLimit::default(),
        carry_budget: CarryBudget::default(),
    };
    writer.run().await
}

struct WalWriter<'a, F> {
    context: &'a Arc<NodeContext>,
    wal: &'a WalBuffer,
    on_durable: F,
    window: WalWindow,
    /// The batches that are cut and have not landed, oldest first, each with the time of its cut.
    in_flight: VecDeque<(Instant, WalBatch)>,
    /// The batches before those, which have landed and wait to be [confirmed](confirm), and for a receipt.
    /// Each has the times of its cut and of its landing.
    landed: VecDeque<(Instant, Instant, WalBatch)>,
    /// The batches that a confirmed object covers, from the durable prefix on.
    confirmed: BTreeSet<BatchNo>,
    receipts: WalReceipts,
    /// Gives the earliest time at which the next batch may be cut.
    schedule: CutSchedule,
    /// How many batches have been cut since one was last due with nothing in it.
    busy_cuts: u32,
    last_cut: Instant,
    /// When the oldest batch in flight was last sent again regardless of the limits on carry.
    last_rescue: Instant,
    lag_limit: LagLimit,
    carry_budget: CarryBudget,
}

/// What the writer observes at the top of its loop.
struct WriterConditions {
    now: Instant,
    capacity: LogCapacity,
    /// The age of the oldest batch in flight, less the time that its transfer may take.
    lag: Duration,
    has_backpressure: bool,
    /// The age at which a batch in flight is sent again.
    hedge_after: Duration,
    /// The least time between two cuts. With it a writer has about one batch's confirmations in the queue
    /// of a store that is short of requests.
    pause: Duration,
    /// A batch is not durable although no PUT is in flight, as happens after a torn upload.
    is_stranded: bool,
    /// The next slot is too far beyond the last heartbeat or progress report for a recovery to find.
    is_out_of_reach: bool,
}

impl<F: Fn(StreamKey, &Entry)> WalWriter<'_, F> {
    async fn run(mut self) {
        let host = &self.context.host;
        let mut puts = FuturesUnordered::new();
        let mut checks = FuturesUnordered::new();
        let mut receipts = FuturesUnordered::new();
        loop {
            if receipts.is_empty() {
                let substitute = self.receipts.substitute(self.window.durable());
                receipts.extend(substitute.map(|it| put_receipt(self.context, self.wal, it)));
            }
            let conditions = self.observe(puts.is_empty(), receipts.is_empty());
            let now = conditions.now;
            if conditions.is_stranded && !self.window.has_room() || self.receipts.is_fenced() {
                return;
            }
            let cut_at = self.cut_due_at(&conditions);
            if cut_at.is_some_and(|due| due <= now) {
                let object = self.cut(&conditions);
                puts.push(put_object(self.context, self.wal, object));
                // A full batch is cut ahead of the schedule, which then stands.
                if self.schedule.next_cut <= now {
                    self.schedule_next_cut(&conditions);
                }
                continue;
            }

            let is_waiting = !self.in_flight.is_empty() || !self.landed.is_empty();
            let needs_update = is_waiting || conditions.has_backpressure;
            let update_at = needs_update.then_some(now + BACKPRESSURE_UPDATE_INTERVAL);
            let wake_at = cut_at.into_iter().chain(update_at).min();
            let timer = OptionFuture::from(wake_at.map(|wake_at| host.sleep(wake_at - now)));
            tokio::select! {
                biased;
                Some(confirmed) = checks.next() => {
                    let Some(batches) = confirmed else { return };
                    self.note_confirmed(batches);
                }
                Some((batch, is_stored)) = receipts.next() => if is_stored {
                    self.receipts.note_stored(batch);
                    self.advance_durable_prefix();
                } else {
                    self.receipts.note_closed(batch);
                },
                Some((landing, object)) = puts.next() => {
                    self.carry_budget.note_ended(host.now(), &object, landing);
                    match landing {
                        Some(Landing::Fenced) => return,
                        Some(Landing::Spoiled) | None => {}
                        Some(Landing::Landed) => {
                            let due = WalReceipts::due(self.note_landed(&object));
                            receipts.extend(due.map(|it| put_receipt(self.context, self.wal, it)));
                            checks.push(confirm(self.context, self.wal, object));
                        }
                    }
                }
                Some(()) = timer => {
                    if self.wal.lag() > WAL_STUCK_TIMEOUT / 2 {
                        self.wal.turns_in_vain.fetch_add(1, Relaxed);
                    }
                }
                () = self.wal.witness_advanced.notified(), if conditions.is_out_of_reach => {}
                () = self.wal.batch_begun.notified() => {
                    // The batch is due already, so the writer has been idle.
                    if host.now() > self.schedule.next_cut {
                        self.busy_cuts = 0;
                    }
                }
            }
        }
    }

    /// Reads the state of the store and of the batches in flight, and updates the backpressure.
    fn observe(&mut self, has_no_puts: bool, has_no_receipts: bool) -> WriterConditions {
        let now = self.context.host.now();
        let capacity = self.wal.buckets.log_capacity();
        // A large batch takes a while to transfer even to a store that has capacity to spare.
        let oldest = self.in_flight.front();
        let transfer = oldest.map_or(Duration::ZERO, |(_, it)| slow_transfer(it.entry_bytes));
        let lag = oldest.map_or(Duration::ZERO, |&(cut, _)| (now - cut).saturating_sub(transfer));
        let was_reached = self.wal.open_batch().has_reached_lag_limit();
        let allowed = self.lag_limit.update(now, lag, was_reached);
        let overdue = self.lag_limit.overdue(self.confirmation_lag(now));
        if !overdue.is_zero() {
            self.wal.buckets.note_overdue_batch(overdue);
        }
        let pause = capacity.confirmation_delay.min(WAL_MAX_INTERVAL);
        self.wal.limit_lag(allowed, pause, self.in_flight.iter().map(|(_, batch)| batch));

        // A batch that is merely queued must not be hedged: that takes bandwidth the store lacks.
        let has_backpressure = allowed.is_some();
        if has_backpressure {
            self.wal.buckets.note_lag();
        }
        let min_queueing = if has_backpressure { WAL_TARGET_LAG } else { Duration::ZERO };
        let queueing = capacity.queueing_delay.unwrap_or_default().max(min_queueing);
        let hedge_after = scale_to_store(WAL_HEDGE_AFTER, &capacity) + transfer + queueing * 2;
        let lacks_receipt = has_no_receipts && self.receipts.end() < self.window.durable();
        let is_stranded = has_no_puts && (!self.window.is_empty() || lacks_receipt);
        let next_slot = self.window.durable() + self.in_flight.len() as u64;
        let is_out_of_reach = next_slot >= self.wal.reach_end();
        WriterConditions {
            now,
            capacity,
            lag,
            has_backpressure,
            hedge_after,
            pause,
            is_stranded,
            is_out_of_reach,
        }
    }

    /// For how long the oldest landed batch has been waiting for its confirmations. A late PUT does not
    /// count: it may be short of bandwidth, of which a pause would only leave some unused.
    fn confirmation_lag(&self, now: Instant) -> Duration {
        let oldest = self.landed.iter().find(|(.., batch)| !self.is_ready(batch.number));
        oldest.map_or(Duration::ZERO, |&(_, landed_at, _)| now - landed_at)
    }

    /// Whether a batch is confirmed and has a receipt.
    fn is_ready(&self, batch: BatchNo) -> bool {
        batch < self.receipts.end() && self.confirmed.contains(&batch)
    }

    /// When to cut the next batch, be it for new entries or as a hedge. `None` if there is no need,
    /// or the next slot may not be started yet.
    fn cut_due_at(&self, conditions: &WriterConditions) -> Option<Instant> {
        let is_awaited = self.in_flight.iter().any(|(_, batch)| !batch.is_empty());
        let next_cut = self.schedule.next_cut.max(self.last_cut + conditions.pause);
        let due = match self.in_flight.back() {
            _ if !self.window.has_room() || conditions.is_out_of_reach => return None,
            _ if self.wal.has_full_batch() => conditions.now,
            _ if conditions.is_stranded || self.wal.has_work() => next_cut,
            Some((cut, _)) if is_awaited => next_cut.max(*cut + conditions.hedge_after),
            _ => return None,
        };
        Some(due.max(conditions.now + conditions.capacity.wait))
    }

    /// Cuts the open batch, and returns the object that holds it and the batches that it carries.
    fn cut(&mut self, conditions: &WriterConditions) -> SlotObject {
        let &WriterConditions { now, capacity, lag, hedge_after, is_stranded, .. } = conditions;
        let host = &self.context.host;
        let batch = self.wal.cut();
        self.last_cut = now;
        if batch.is_empty() {
            host.note(Event::BatchHedged);
        }
        let may_carry = self.carry_budget.has_room(now);
        // A batch that is too large to be carried is sent again each time that its age doubles.
        let is_overdue = |&(cut, _): &(Instant, WalBatch)| {
            now - self.last_rescue.max(cut) >= hedge_after.max(self.last_rescue - cut)
        };
        let rescue = is_stranded || may_carry && self.in_flight.front().is_some_and(is_overdue);
        if rescue {
            self.last_rescue = now;
        }
        // If batches are late in spite of carry, all PUTs are slow, and more bytes would add to
        // that.
        let carry_helps = lag < WAL_HEDGE_AFTER || !capacity.is_backed_up;
        let carried_batches = if may_carry && carry_helps { capacity.carried_batches } else { 0 };
        self.window.limit_carry(carried_batches);
        self.window.name_adoptions(self.wal.receipt_body.lock().clone());
        let object = self.window.cut(encode_batch(&batch.entries), rescue);
        assert_eq!(object.slot, batch.number, "a batch must be written to the slot of its number");
        if !self.window.has_room() {
            host.note(Event::WindowFull);
        }
        self.carry_budget.note_sent(&object);
        self.in_flight.push_back((now, batch));
        self.update_lag();
        object
    }

    fn schedule_next_cut(&mut self, conditions: &WriterConditions) {
        let interval = self.configured_interval().max(min_interval(&conditions.capacity));
        self.schedule.interval = interval;
        // Timers fire late. Counting from when this cut was due keeps the rate all the same.
        let earliest = Instant(conditions.now.0.saturating_sub(interval / 4));
        self.schedule.next_cut = self.schedule.next_cut.max(earliest);
        self.schedule.advance();
        self.busy_cuts = self.busy_cuts.saturating_add(1);
        *self.wal.steady_schedule.lock() =
            (self.busy_cuts >= STEADY_AFTER_CUTS).then_some(self.schedule);
    }

    /// The interval between batches that keeps to the configured rate of PUTs.
    fn configured_interval(&self) -> Duration {
        WAL_MAX_INTERVAL / self.context.config.log_puts_per_s.max(1)
    }

    /// Notes that `object` is in the bucket. Returns the batches that join the landed prefix.
    fn note_landed(&mut self, object: &SlotObject) -> Range<BatchNo> {
        let host = &self.context.host;
        let before = self.window.durable();
        self.window.landed(object);
        let end = self.window.durable();
        while let Some((cut_at, batch)) = self.in_flight.pop_front_if(|(_, it)| it.number < end) {
            self.lag_limit.note_durable(host.now(), cut_at, batch.entry_bytes);
            if batch.number < object.slot {
                host.note(Event::BatchCarried);
            }
            self.landed.push_back((cut_at, host.now(), batch));
        }
        self.update_lag();
        before..end
    }

    fn note_confirmed(&mut self, batches: Vec<BatchNo>) {
        self.confirmed.extend(batches.into_iter().filter(|&batch| batch >= self.wal.durable()));
        self.advance_durable_prefix();
    }

    /// Acknowledges the batches that are confirmed and have a receipt.
    fn advance_durable_prefix(&mut self) {
        let mut end = self.wal.durable();
        while self.is_ready(end) {
            end = end + 1;
        }
        if end == self.wal.durable() {
            return;
        }
        self.confirmed.retain(|&batch| batch >= end);
        self.wal.set_durable(end);
        self.wal.is_acknowledging.send_modify(|it| *it = true);
        while let Some((.., mut batch)) = self.landed.pop_front_if(|(.., it)| it.number < end) {
            self.wal.turns_in_vain.store(0, Relaxed);
            for (&key, entry) in batch.keys.iter().zip(&batch.entries) {
                (self.on_durable)(key, entry);
            }
            batch.answers.drain(..).for_each(|(responder, outcome)| responder.send(outcome));
            self.wal.push_to_backlog(batch);
        }
        self.wal.is_acknowledging.send_modify(|it| *it = false);
        self.update_lag();
    }

    fn update_lag(&self) {
        let in_flight = self.in_flight.front().map(|&(cut_at, _)| cut_at);
        let landed = self.landed.front();
        *self.wal.oldest_in_flight_cut_at.lock() = landed.map(|&(cut_at, ..)| cut_at).or(in_flight);
        let landed_at = landed.map(|&(_, landed_at, _)| landed_at);
        *self.wal.step_waiting_since.lock() = landed_at.into_iter().chain(in_flight).min();
    }
}

/// Gives back the batches of a landed object once it is known to be in the cluster's bucket, or no longer
/// matters. `None` if the epoch is over.
///
/// A PUT's answer does not tell which bucket took it, so the main store must show its claim afterwards,
/// and the object too, or it is written again. A log bucket has done the like already, as a part of the landing.
async fn confirm(
    context: &Arc<NodeContext>,
    wal: &WalBuffer,
    object: SlotObject,
) -> Option<Vec<BatchNo>> {
    let is_superfluous = || wal.durable() > object.slot;
    if !wal.buckets.recorded().is_empty() || is_superfluous() {
        return Some(object.covers);
    }
    loop {
        let check = {
            let context = context.clone();
            let key = wal.keys.slot(object.slot);
            let bytes = object.bytes() as u64;
            async move { context.bucket_check.has_at_once(&key, bytes).await }
        };
        // A superfluous object may have been collected meanwhile.
        if context.host.spawn(ThreadPool::Store, check).await || is_superfluous() {
            return Some(object.covers);
        }
        tracing::warn!(key = wal.keys.slot(object.slot), "a WAL object does not read back");
        if write_slot(&wal.buckets, wal.keys, &object).await != Landing::Landed {
            return None;
        }
    }
}

/// Gives back `batch`, and whether it has its receipt or needs none any more.
async fn put_receipt(context: &NodeContext, wal: &WalBuffer, batch: BatchNo) -> (BatchNo, bool) {
    let body = wal.receipt_body.lock().clone();
    let superfluous = async {
        while wal.durable() <= batch {
            context.host.sleep(UNPACED_HEDGE_AFTER).await;
        }
    };
    tokio::select! {
        biased;
        is_stored = write_receipt(&wal.buckets, wal.keys.node, batch, body) => (batch, is_stored),
        () = superfluous => (batch, true),
    }
}

/// Writes the object to its slot. Gives up, with `None`, if later objects have made all of its
/// batches durable and it is not worth a second copy of them.
async fn put_object(
    context: &NodeContext,
    wal: &WalBuffer,
    object: SlotObject,
) -> (Option<Landing>, SlotObject) {
    let superfluous = async {
        loop {
            context.host.sleep(WAL_HEDGE_AFTER).await;
            if wal.durable() > object.slot && !wal.buckets.wants_superfluous_objects() {
                return;
            }
        }
    };
    let landing = tokio::select! {
        biased;
        landing = write_slot(&wal.buckets, wal.keys, &object) => Some(landing),
        () = superfluous => None,
    };
    (landing, object)
}

/// The shortest interval between batches that suits the store. A store that is the bottleneck gets
/// fewer and larger batches, or the WAL's many PUTs would leave no bandwidth for a checkpoint's
/// one.
fn min_interval(capacity: &LogCapacity) -> Duration {
    let queueing_delay = capacity.queueing_delay.unwrap_or_default();
    let without_carry = scale_to_store(WAL_INTERVAL_WITHOUT_CARRY, capacity);
    without_carry.mul_f64(1.0 - capacity.carry_share.powi(2)) + queueing_delay / 8
}

/// Shortens a timer in proportion, if the WAL's buckets are faster than those that it was sized for.
fn scale_to_store(timer: Duration, capacity: &LogCapacity) -> Duration {
    timer.mul_f64(capacity.baseline.div_duration_f64(USUAL_STORE_BASELINE).min(1.0))
}
