//! The task that cuts batches, writes them, and answers for them once they are durable.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Change, Entry};
use freshet_host::{Event, Instant};
use freshet_storage::wal::{Landing, SlotObject, WalWindow, encode_batch, write_slot};
use freshet_storage::{LogCapacity, StorePriority};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;

use crate::owner::Owner;
use crate::owner::wal::buffer::WalBatch;
use crate::owner::wal::carry_budget::CarryBudget;
use crate::owner::wal::lag_limit::{LagLimit, TARGET_LAG, UPDATE_EVERY};
use crate::peer::wire::Update;
use crate::table_hash::StreamKey;

/// On a busy node every batch is carried by the next. On a quiet one, an empty batch is cut to
/// carry one that has been out for this long.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// With little carry, an append waits for the slowest of the PUTs ahead of it, so more of them make
/// it no quicker. With none, batches are cut this often.
const INTERVAL_WITHOUT_CARRY: Duration = Duration::from_millis(35);

/// No cap on the bill is worth more than this: readers are promised their records within 2 s.
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);

impl Owner {
    /// Returns when the log can take no more.
    pub(crate) async fn write_log(self: Arc<Self>) {
        let (host, config, log) = (&self.context.host, &self.context.config, self.log_id());
        let mut window = WalWindow::new(log, config.tuning.carry_bytes);
        let mut pending = VecDeque::<(Instant, WalBatch)>::new();
        let mut writes = FuturesUnordered::new();
        let (mut next_cut, mut rescued) = (host.now(), host.now());
        let mut lag_limit = LagLimit::default();
        let mut carry_budget = CarryBudget::default();
        loop {
            let (now, capacity) = (host.now(), self.context.bucket.log_capacity());
            let lag = pending.front().map_or(Duration::ZERO, |&(cut, _)| now - cut);
            let in_flight = pending.iter().map(|(_, batch)| batch);
            let allowed = lag_limit.update(now, lag, self.log.open().has_reached_lag_limit());
            self.log.limit_lag(allowed, in_flight);
            // A batch that is only queued must not be sent again: that takes what the store lacks.
            let least_wait = if allowed.is_some() { TARGET_LAG } else { Duration::ZERO };
            let queued_for = capacity.queueing_delay.unwrap_or_default().max(least_wait);
            let hedge_after = HEDGE_AFTER + queued_for * 2;

            // With nothing in flight, a torn upload has left a batch that no object is bringing.
            let stranded = writes.is_empty() && !window.is_empty();
            let awaited = pending.iter().any(|(_, batch)| !batch.is_empty());
            let due = match pending.back() {
                _ if !window.has_room() && stranded => return,
                _ if !window.has_room() => None,
                _ if stranded || self.log.has_work() => Some(next_cut),
                Some((cut, _)) if awaited => Some(next_cut.max(*cut + hedge_after)),
                _ => None,
            };
            let due = due.map(|due| due.max(now + capacity.wait));
            if due.is_some_and(|due| due <= now) {
                let batch = self.log.cut();
                if batch.is_empty() {
                    host.note(Event::BatchHedged);
                }
                let may_carry = carry_budget.has_room(now);
                // A batch that is too large to be carried is sent again each time that its age doubles.
                let is_overdue =
                    |cut: Instant| now - rescued.max(cut) >= hedge_after.max(rescued - cut);
                let rescue = stranded
                    || may_carry && pending.front().is_some_and(|&(cut, _)| is_overdue(cut));
                if rescue {
                    rescued = now;
                }
                // When carry has not helped, the store is slow for all, and more bytes would add to that.
                let helps = lag < HEDGE_AFTER || !capacity.is_backed_up;
                window.limit_carry(if may_carry && helps { capacity.carried_batches } else { 0 });
                let object = window.cut(encode_batch(&batch.entries), rescue);
                if !window.has_room() {
                    host.note(Event::WindowFull);
                }
                carry_budget.note_sent(&object);
                writes.push(self.write_object(object));
                pending.push_back((now, batch));
                self.log.waiting_since.lock().get_or_insert(now);
                // Timers fire late. Counting from when this cut was due keeps the rate all the same.
                let interval = self.cut_interval().max(least_interval(&capacity));
                // Without jitter, nodes keep their phases, and at a store that throttles, the same one
                // always comes first (the phase effects of Floyd and Jacobson, 1992).
                let interval = interval * 7 / 8 + host.part_of(interval / 4);
                next_cut = (next_cut + interval).max(now + interval * 3 / 4);
                continue;
            }

            let update = (!pending.is_empty() || allowed.is_some()).then_some(now + UPDATE_EVERY);
            let wake = due.into_iter().chain(update).min();
            let timer = OptionFuture::from(wake.map(|wake| host.sleep(wake - now)));
            tokio::select! {
                biased;
                Some((landing, object)) = writes.next() => {
                    carry_budget.note_ended(host.now(), &object, landing);
                    match landing {
                        Some(Landing::Fenced) => return,
                        Some(Landing::Spoiled) | None => {}
                        Some(Landing::Landed) => {
                            window.landed(&object);
                            self.log.show(window.durable());
                            while let Some((_, batch)) = pending.pop_front_if(|(_, b)| b.number < window.durable()) {
                                lag_limit.note_durable(host.now(), batch.entry_bytes);
                                if batch.number < object.slot {
                                    host.note(Event::BatchCarried);
                                }
                                self.announce(batch);
                            }
                            *self.log.waiting_since.lock() = pending.front().map(|(cut, _)| *cut);
                        }
                    }
                }
                Some(()) = timer => {}
                () = self.log.begun.notified() => {}
            }
        }
    }

    /// Writes the object to its slot. Gives up, with `None`, if later objects have made all of its
    /// batches durable and the store has no capacity to spare for it.
    async fn write_object(&self, object: SlotObject) -> (Option<Landing>, SlotObject) {
        let bucket = self.context.bucket.with_priority(StorePriority::Log);
        let superfluous = async {
            loop {
                self.context.host.sleep(HEDGE_AFTER).await;
                if self.log.durable() > object.slot && !bucket.has_spare_capacity() {
                    return;
                }
            }
        };
        let landing = tokio::select! {
            biased;
            landing = write_slot(&bucket, self.log_id(), &object) => Some(landing),
            () = superfluous => None,
        };
        (landing, object)
    }

    fn cut_interval(&self) -> Duration {
        let config = &self.context.config;
        let own = Duration::from_secs(1) / config.log_puts_per_s.max(1);
        let Some(cap) = config.cluster_log_puts_per_s else { return own };
        let writers =
            self.context.map_watcher.peek(|map| map.live().filter(|(_, m)| m.weight > 0).count());
        own.max((Duration::from_secs(writers as u64) / cap.max(1)).min(LONGEST_INTERVAL))
    }

    fn announce(&self, mut batch: WalBatch) {
        for (&key, entry) in batch.keys.iter().zip(&batch.entries) {
            self.tell_followers(key, entry);
        }
        batch.answers.drain(..).for_each(|(reply, outcome)| reply.send(outcome));
        self.log.shelve(batch, self.context.host.now());
    }

    fn tell_followers(&self, key: StreamKey, entry: &Entry) {
        let mut stripe = self.streams.lock(key.hash);
        let mut followed = stripe.with_key(key).filter(|stream| !stream.followers.is_empty());
        let Some(stream) = followed.find(|stream| stream.name == entry.name) else { return };
        match &entry.change {
            Change::Write(write) => {
                let (span, closed) = (write.span.clone(), write.close);
                stream.tell_followers(&Update::Written { stream: entry.stream, span, closed });
            }
            Change::Delete { .. } | Change::SoftDelete { .. } => {
                stream.tell_followers(&Update::Ended);
                stream.followers.clear();
            }
            Change::Trim { .. }
            | Change::Touch { .. }
            | Change::Tailed { .. }
            | Change::AddRef { .. }
            | Change::DropRef { .. } => {}
        }
    }

    /// For how long a batch has been waiting to become durable.
    pub fn stalled(&self) -> Duration {
        self.log
            .waiting_since
            .lock()
            .map_or(Duration::ZERO, |since| self.context.host.now() - since)
    }

    /// For how long a durable batch has been waiting for a checkpoint to take it up.
    pub fn checkpoint_lag(&self) -> Duration {
        self.log.backlog().map_or(Duration::ZERO, |(since, _)| self.context.host.now() - since)
    }

    pub fn unchecked_bytes(&self) -> usize {
        self.log.bytes()
    }
}

/// A store that is the bottleneck gets fewer and larger batches. The longer its queue, the fewer,
/// or the log's many PUTs in flight would leave no share of the bandwidth for a checkpoint's one.
fn least_interval(capacity: &LogCapacity) -> Duration {
    let queueing_delay = capacity.queueing_delay.unwrap_or_default();
    INTERVAL_WITHOUT_CARRY.mul_f64(1.0 - capacity.carry_share.powi(2)) + queueing_delay / 8
}
