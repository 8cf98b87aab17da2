//! The task that cuts batches, writes them to the bucket, and passes them on once they are
//! stored. [`WriterProtocol`] says what is safe. This decides when it is worth a request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_core::Salt;
use freshet_core::timing::WAL_STUCK_TIMEOUT;
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{
    BACKPRESSURE_UPDATE_INTERVAL, USUAL_STORE_BASELINE, WAL_HEDGE_AFTER, WAL_IDLE_BATCH_AFTER,
    WAL_INTERVAL_WITHOUT_CARRY, WAL_MAX_INTERVAL, WAL_TARGET_LAG,
};
use freshet_peer::cut_schedule::CutSchedule;
use freshet_storage::LogCapacity;
use freshet_storage::timing::slow_transfer;
use freshet_storage::wal::{Landing, SlotObject, WalWindow, WriterProtocol};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;

use super::acknowledger::StoredQueue;
use super::answers::HeldAnswers;
use super::batch::WalBatch;
use super::buffer::WalBuffer;
use super::carry_budget::CarryBudget;
use super::cut_rate::CutRate;
use super::encoding::encode;
use super::lag_limit::LagLimit;

/// A writer that has cut this many batches without being idle is likely to keep to its schedule, and
/// tells its relays of it.
const STEADY_AFTER_CUTS: u32 = 32;
/// For how many intervals a writer expects more appends, once two have overlapped.
const CROWDED_FOR_CUTS: u32 = 16;

/// Writes the WAL until it can take no more: it has been fenced, or its window is stuck.
pub(crate) async fn run_writer(
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    stored: StoredQueue,
) {
    let now = context.host.now();
    let (version, random) = (context.map().version(), context.host.random());
    wal.salt.get_or_init(|| Salt::new(random >> 32));
    let writer = WalWriter {
        context: &context,
        wal: &wal,
        stored,
        window: WalWindow::new(wal.keys.node, version, context.config.tuning.carry_bytes),
        in_flight: VecDeque::new(),
        landed: VecDeque::new(),
        schedule: CutSchedule { next_cut: now, interval: Duration::ZERO, seed: random as u32 },
        rate: CutRate::new(&context.config, now),
        busy_cuts: 0,
        last_cut: now,
        is_last_batch_lone: false,
        crowded_until: now,
        blocked_since: None,
        last_rescue: now,
        lag_limit: LagLimit::default(),
        carry_budget: CarryBudget::default(),
    };
    writer.run().await
}

struct WalWriter<'a> {
    context: &'a Arc<NodeContext>,
    wal: &'a WalBuffer,
    stored: StoredQueue,
    window: WalWindow,
    /// The batches that are cut and have not landed, oldest first, each with the time of its cut.
    in_flight: VecDeque<(Instant, WalBatch)>,
    /// The batches before those, which have landed and wait for a second object.
    landed: VecDeque<(Instant, WalBatch)>,
    /// Gives the earliest time at which the next batch may be cut.
    schedule: CutSchedule,
    rate: CutRate,
    /// How many batches have been cut since one was last due with nothing in it.
    busy_cuts: u32,
    last_cut: Instant,
    /// Whether the last batch was cut while nobody waited for another, and no further batch is likely
    /// to come and carry it soon.
    is_last_batch_lone: bool,
    /// Until when appends count as overlapping, so that each batch can wait for the next to carry it.
    crowded_until: Instant,
    /// Since when an append has been waiting for a slot that lacks its keys, or lies beyond a window of empty batches.
    blocked_since: Option<Instant>,
    /// When the oldest batch in flight was last sent again regardless of the limits on carry.
    last_rescue: Instant,
    lag_limit: LagLimit,
    carry_budget: CarryBudget,
}

/// What the writer observes at the top of its loop.
struct WriterConditions {
    now: Instant,
    capacity: LogCapacity,
    has_backpressure: bool,
    /// The age at which a batch in flight is sent again.
    hedge_after: Duration,
    /// The least time between two cuts, while new keys are slow to come.
    pause: Duration,
    /// Whether the carry budget has room.
    may_carry: bool,
}

/// Why a batch is cut.
#[derive(Clone, Copy, PartialEq)]
enum CutReason {
    /// For entries, or to bring earlier batches on.
    Progress,
    /// To state the durable prefix of a WAL that has fallen idle. If the store then forgot both objects
    /// that hold the last batch, a recovery would still report the loss.
    Idle,
}

impl WalWriter<'_> {
    async fn run(mut self) {
        let host = &self.context.host;
        let mut puts = FuturesUnordered::new();
        loop {
            let conditions = self.observe();
            let now = conditions.now;
            if self.is_stuck(puts.is_empty()) {
                return;
            }
            let due = self.next_cut(&conditions);
            if let Some((_, reason)) = due.filter(|&(at, _)| at <= now) {
                let object = self.cut(&conditions);
                puts.push(put_object(self.context, self.wal, object));
                // A full batch or a second object is cut ahead of the schedule, which then stands.
                if self.schedule.next_cut <= now && reason == CutReason::Progress {
                    self.schedule_next_cut(&conditions);
                }
                continue;
            }

            let is_waiting = self.awaited_since().or(self.blocked_since).is_some();
            let needs_update = is_waiting || conditions.has_backpressure;
            let update_at = needs_update.then_some(now + BACKPRESSURE_UPDATE_INTERVAL);
            let wake_at = due.map(|(at, _)| at).into_iter().chain(update_at).min();
            let timer = OptionFuture::from(wake_at.map(|wake_at| host.sleep(wake_at - now)));
            tokio::select! {
                biased;
                Some((landing, object)) = puts.next() => {
                    self.carry_budget.note_ended(host.now(), &object, landing);
                    match landing {
                        Some(Landing::Fenced) => return,
                        Some(Landing::Spoiled) => self.wal.rings.step(|it| it.note_spoiled(&object.cut)),
                        None => {}
                        Some(Landing::Landed) => self.note_landed(&object),
                    }
                }
                Some(()) = timer => {
                    if self.wal.store_lag() > WAL_STUCK_TIMEOUT / 2 {
                        self.wal.turns_in_vain.fetch_add(1, Relaxed);
                    }
                }
                () = self.wal.rings.unblocked.notified() => {}
                () = self.wal.unsent.batch_begun.notified() => {
                    // The batch is due already, so the writer has been idle.
                    if host.now() > self.schedule.next_cut {
                        self.busy_cuts = 0;
                    }
                }
            }
        }
    }

    /// Reads the state of the store and of the batches in flight, and updates the backpressure and the
    /// limit on carry.
    fn observe(&mut self) -> WriterConditions {
        let now = self.context.host.now();
        let capacity = self.wal.buckets.log_capacity();
        let (has_keys, has_room) = self.wal.rings.read(|it| (it.has_keys(), it.has_room()));
        let is_blocked =
            (!has_keys || !has_room && self.awaited_since().is_none()) && self.is_wanted();
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        self.publish_lag();
        // A large batch takes a while to transfer even to a store that has capacity to spare.
        let transfer = slow_transfer(self.oldest_object_bytes());
        let age = self.in_flight_since().map_or(Duration::ZERO, |since| now - since);
        let lag = age.saturating_sub(transfer);
        let was_reached = self.wal.unsent.limits.has_reached_lag_limit();
        let allowed = self.lag_limit.update(now, lag, was_reached);
        let ration = self.wal.rings.key_ration().min(WAL_MAX_INTERVAL);
        let pause = if ration > self.rate.interval() { ration } else { Duration::ZERO };
        // A busy writer's empty second objects are the first to go when keys are slow to come.
        if self.busy_cuts > 0
            && ration * 32 > self.rate.interval()
            && self.wal.stored().0 > self.wal.keys.window.into()
        {
            self.crowded_until = now + self.rate.interval() * CROWDED_FOR_CUTS;
        }
        self.wal.unsent.limits.limit_lag(
            allowed,
            pause + self.wal.rings.small_request_delay().min(WAL_MAX_INTERVAL),
            self.in_flight.iter().map(|(_, batch)| batch),
        );

        // A batch that is merely queued must not be hedged: that takes bandwidth the store lacks.
        let has_backpressure = allowed.is_some();
        if has_backpressure {
            self.wal.buckets.note_lag();
        }
        let min_queueing = if has_backpressure { WAL_TARGET_LAG } else { Duration::ZERO };
        let queueing = capacity.queueing_delay.unwrap_or_default().max(min_queueing);
        // A store that is quick with small objects need not be so with a large one.
        let margin = scale_to_store(WAL_HEDGE_AFTER, &capacity).max(transfer.min(WAL_HEDGE_AFTER));
        let hedge_after = margin + transfer + queueing * 2;

        // If batches are late in spite of carry, all PUTs are slow, and more bytes would add to
        // that.
        let carry_helps = lag < WAL_HEDGE_AFTER || !capacity.is_backed_up;
        let may_carry = self.carry_budget.has_room(now);
        self.window.limit_carry(if may_carry && carry_helps {
            capacity.carried_batches
        } else {
            0
        });
        self.window.give_third_copies(!has_backpressure);
        WriterConditions { now, capacity, has_backpressure, hedge_after, pause, may_carry }
    }

    /// When the oldest batch was cut that somebody waits for. Nobody waits for an empty one.
    fn awaited_since(&self) -> Option<Instant> {
        let mut undurable = self.landed.iter().chain(&self.in_flight);
        undurable.find(|(_, batch)| !batch.is_empty()).map(|&(cut_at, _)| cut_at)
    }

    /// Since when somebody has been waiting for the oldest batch in flight.
    fn in_flight_since(&self) -> Option<Instant> {
        Some(self.in_flight.front()?.0.max(self.awaited_since()?))
    }

    /// About the size of the oldest object that somebody waits for, without its spare copies.
    fn oldest_object_bytes(&self) -> usize {
        let batches = self.landed.iter().chain(&self.in_flight).map(|(_, batch)| batch);
        let copies = self.wal.rings.read(WriterProtocol::required_copies);
        batches.filter(|it| !it.is_empty()).take(copies).map(|it| it.entry_bytes).sum()
    }

    fn is_wanted(&self) -> bool {
        self.awaited_since().is_some()
            || self.wal.unsent.has_work()
            || self.wal.unsent.has_full_batch()
    }

    /// Whether no slot can ever be cut again.
    fn is_stuck(&self, has_no_puts: bool) -> bool {
        let (has_room, may_cut) = self.wal.rings.read(|it| (it.has_room(), it.may_cut()));
        has_no_puts && !has_room
            || !may_cut && self.wal.buckets.has_lost_majority() && self.is_wanted()
    }

    /// When to cut the next batch, and why. `None` if there is no need, or the next slot may not be
    /// started yet.
    fn next_cut(&self, conditions: &WriterConditions) -> Option<(Instant, CutReason)> {
        let rings = &self.wal.rings;
        if !rings.may_cut() {
            return None;
        }
        let scheduled = self.schedule.next_cut;
        let is_filling = self.wal.stored() < rings.fill_until();
        let hedge_at = scheduled.max(self.last_cut + conditions.hedge_after);
        let needs = [
            self.wal.unsent.has_full_batch().then_some(conditions.now),
            (self.wal.unsent.has_work() || is_filling).then_some(scheduled),
            self.carrier_due_at(&conditions.capacity),
            self.awaited_since().map(|_| hedge_at),
        ];
        let (due, reason) = match needs.into_iter().flatten().min() {
            Some(due) => (due, CutReason::Progress),
            None if rings.read(WriterProtocol::has_unstated_end) => {
                (scheduled.max(self.last_cut + WAL_IDLE_BATCH_AFTER), CutReason::Idle)
            }
            None => return None,
        };
        let allowed =
            (conditions.now + conditions.capacity.wait).max(self.last_cut + conditions.pause);
        Some((due.max(allowed), reason))
    }

    /// When to cut a further object for a batch that lacks a copy. A busy writer's next batch serves as that.
    fn carrier_due_at(&self, capacity: &LogCapacity) -> Option<Instant> {
        if !self.wal.rings.read(WriterProtocol::needs_carrier) {
            return None;
        }
        let patience = if self.is_last_batch_lone { Duration::ZERO } else { WAL_HEDGE_AFTER };
        // On a slow store, a short gap in the appends is not worth an object that repeats all of the carry.
        let gap = capacity.baseline * 2 / 3;
        Some(self.schedule.next_cut.max(self.last_cut + gap).min(self.last_cut + patience))
    }

    /// Cuts the open batch, and returns the object that holds it and the batches that it carries.
    fn cut(&mut self, conditions: &WriterConditions) -> SlotObject {
        let &WriterConditions { now, hedge_after, may_carry, .. } = conditions;
        let (host, rings) = (&self.context.host, &self.wal.rings);
        let batch = self.wal.unsent.cut();
        let is_awaited = self.awaited_since().is_some();
        if batch.is_empty() && is_awaited && now - self.last_cut >= hedge_after {
            host.note(Event::BatchHedged);
        }
        self.last_cut = now;
        self.rate.note_cut(batch.answers.iter().map(HeldAnswers::count).sum(), batch.entry_bytes);
        self.rate.adjust(now, conditions.capacity.baseline, || self.context.map().owners().len());
        self.is_last_batch_lone = !is_awaited && now >= self.crowded_until;
        // A batch that is too large for spare copies is sent again each time that its age doubles.
        let is_overdue = |since: Instant| {
            now - self.last_rescue.max(since) >= hedge_after.max(self.last_rescue - since)
        };
        let rescue = may_carry && self.awaited_since().is_some_and(is_overdue);
        if rescue {
            self.last_rescue = now;
        }
        self.window.name_adoptions(rings.adoptions.lock().clone());
        let frame = encode(self.context, &batch);
        let object = rings.step(|protocol| {
            protocol.set_lookahead(self.context.config.wal_lookahead(self.rate.per_s()));
            self.window.cut(protocol, frame, batch.is_empty(), rescue)
        });
        assert_eq!(object.cut.slot, batch.number, "a batch must go to the slot of its number");
        if !rings.read(WriterProtocol::has_room) {
            host.note(Event::WindowFull);
        }
        self.carry_budget.note_sent(&object);
        self.in_flight.push_back((now, batch));
        object
    }

    fn schedule_next_cut(&mut self, conditions: &WriterConditions) {
        let interval = self.rate.interval().max(min_interval(&conditions.capacity));
        self.schedule.interval = interval;
        // Timers fire late. Counting from when this cut was due keeps the rate all the same.
        let earliest = Instant(conditions.now.0.saturating_sub(interval / 4));
        self.schedule.next_cut = self.schedule.next_cut.max(earliest);
        self.schedule.advance();
        self.busy_cuts = self.busy_cuts.saturating_add(1);
        *self.wal.steady_schedule.lock() =
            (self.busy_cuts >= STEADY_AFTER_CUTS).then_some(self.schedule);
    }

    /// Notes that `object` is in the bucket, and passes on the batches that this makes durable.
    fn note_landed(&mut self, object: &SlotObject) {
        let host = &self.context.host;
        let (landed, durable) = self.wal.rings.step(|protocol| {
            self.window.landed(protocol, object);
            (protocol.landed(), protocol.durable())
        });
        while let Some((cut_at, batch)) = self.in_flight.pop_front_if(|(_, it)| it.number < landed)
        {
            self.lag_limit.note_durable(host.now(), cut_at, batch.entry_bytes);
            if batch.number < object.cut.slot {
                host.note(Event::BatchCarried);
            }
            // An append has come while this batch was on its way. That does not count on a store which is
            // far quicker than the schedule, where a wait for the next batch would be most of the latency.
            let interval = self.schedule.interval;
            if !batch.is_empty()
                && (host.now() - cut_at) * 4 > interval
                && self.wal.unsent.has_work()
            {
                self.crowded_until = host.now() + interval * CROWDED_FOR_CUTS;
            }
            self.landed.push_back((cut_at, batch));
        }
        while let Some((_, batch)) = self.landed.pop_front_if(|(_, it)| it.number < durable) {
            self.wal.turns_in_vain.store(0, Relaxed);
            self.stored.push(batch);
        }
    }

    fn publish_lag(&self) {
        let or_blocked = |since: Option<Instant>| since.into_iter().chain(self.blocked_since);
        *self.wal.waiting_since.lock() = or_blocked(self.awaited_since()).min();
        *self.wal.step_waiting_since.lock() = or_blocked(self.in_flight_since()).min();
    }
}

/// Writes the object to its slot. Gives up, with `None`, if later objects have made all of its
/// batches durable and it is not worth one more copy of them.
async fn put_object(
    context: &NodeContext,
    wal: &WalBuffer,
    object: SlotObject,
) -> (Option<Landing>, SlotObject) {
    let superfluous = async {
        loop {
            context.host.sleep(WAL_HEDGE_AFTER).await;
            if wal.stored() > object.cut.slot && !wal.buckets.wants_superfluous_objects() {
                return;
            }
        }
    };
    let landing = tokio::select! {
        biased;
        landing = wal.rings.store.write(&object) => Some(landing),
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
