//! The reorder buffer, which holds appends that have overtaken their predecessors, as pipelined
//! ones do. Refusing them would turn a burst into stop-and-wait at the store's latency.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_admission::Admission;
use freshet_core::stream::{ProducerId, Stamp, StreamHead};
use freshet_core::{StreamId, StreamName};
use freshet_host::Instant;
use freshet_membership::timing::owner::{REORDER_MAX_EXTENSION, REORDER_TIMEOUT};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pending_call::PendingCall;
use super::producer_cache::ProducerCache;

/// A node's threads take several of a producer's batch calls at once, each of which can hold a thousand
/// appends to one stream. Once one append is refused, so are all that the producer has sent behind it.
/// Memory is bounded apart from this, which only bounds how long their release holds the lane.
const MAX_APPENDS_PER_STREAM: usize = 1 << 16;

/// Each creation or deletion of a stream has all of its buffered appends decided again, and those may then
/// wait anew. This allows for one of each, and keeps a batch of thousands from deciding them thousands of times.
pub(super) const MAX_WAITS_PER_APPEND: u8 = 3;

/// One stream's out-of-order appends, in each producer's order. A busy stream may have hundreds
/// behind one slow request.
#[derive(Default)]
pub(super) struct ReorderBuffer(Option<Box<BufferedAppends>>);

/// An append's stamp, and a serial number that tells retries with the same stamp apart.
type ReorderKey = (Stamp, u64);

#[derive(Default)]
struct BufferedAppends {
    /// The stream that had the name when the waiting appends arrived.
    stream: Option<StreamId>,
    waiting: BTreeMap<ReorderKey, Box<PendingCall>>,
    /// The appends whose wait is over, because their stream has been closed, created or deleted.
    released: BTreeMap<ReorderKey, Box<PendingCall>>,
}

impl BufferedAppends {
    fn follow_stream(&mut self, head: &StreamHead) {
        let stream = existing_id(head);
        if std::mem::replace(&mut self.stream, stream) != stream || head.closed {
            self.released.extend(std::mem::take(&mut self.waiting));
        }
    }

    fn first_waiting_of(&self, producer: ProducerId) -> Option<&ReorderKey> {
        let earliest = (Stamp { producer, epoch: 0, counter: 0 }, 0);
        let (key, _) = self.waiting.range(&earliest..).next()?;
        (key.0.producer == earliest.0.producer).then_some(key)
    }
}

impl ReorderBuffer {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn has_room(&self) -> bool {
        self.0
            .as_ref()
            .is_none_or(|it| it.waiting.len() + it.released.len() < MAX_APPENDS_PER_STREAM)
    }

    pub fn insert(&mut self, key: ReorderKey, pending: PendingCall, head: &StreamHead) {
        let appends = self.0.get_or_insert_default();
        appends.follow_stream(head);
        appends.waiting.insert(key, Box::new(pending));
    }

    /// Takes an append that no longer has to wait, after a call of `producer` has been decided. No other
    /// producer's appends are looked at, since there may be thousands, and the call cannot have preceded them.
    ///
    /// A producer whose row has been evicted counts as unknown, so its appends go on waiting. That
    /// is right, since the append that ends their wait brings the row back.
    pub fn take_ready(
        &mut self,
        producer: Option<ProducerId>,
        head: &StreamHead,
        rows: Option<&ProducerCache>,
    ) -> Option<PendingCall> {
        let appends = self.0.as_mut()?;
        appends.follow_stream(head);
        let is_ready = |(stamp, _): &&ReorderKey| {
            !head.awaits_predecessor_of(stamp, rows.and_then(|rows| rows.get(&stamp.producer)))
        };
        let successor = producer.and_then(|it| appends.first_waiting_of(it)).filter(is_ready);
        let key = successor.or_else(|| appends.released.keys().next())?.clone();
        self.take(&key)
    }

    pub fn take(&mut self, key: &ReorderKey) -> Option<PendingCall> {
        let appends = self.0.as_mut()?;
        let append = appends.waiting.remove(key).or_else(|| appends.released.remove(key))?;
        self.0.take_if(|it| it.waiting.is_empty() && it.released.is_empty());
        Some(*append)
    }

    pub fn into_calls(self) -> impl Iterator<Item = PendingCall> {
        let appends = self.0.unwrap_or_default();
        appends.released.into_values().chain(appends.waiting.into_values()).map(|append| *append)
    }
}

fn existing_id(head: &StreamHead) -> Option<StreamId> {
    head.settings().map(|_| head.id)
}

/// The deadlines of all streams' buffered appends, earliest first. A deadline is not removed when
/// its append leaves the buffer.
#[derive(Default)]
pub(super) struct ReorderDeadlines {
    queue: Mutex<VecDeque<(Instant, StreamName, ReorderKey)>>,
    next_serial: AtomicU64,
    added: Notify,
}

impl ReorderDeadlines {
    /// Starts the timeout of an append, and returns the key under which to buffer it.
    pub fn start(&self, name: &StreamName, stamp: Stamp, now: Instant) -> ReorderKey {
        let key = (stamp, self.next_serial.fetch_add(1, Relaxed));
        self.queue.lock().push_back((now + REORDER_TIMEOUT, name.clone(), key.clone()));
        self.added.notify_one();
        key
    }

    /// Waits for the next deadline to pass, and returns whose it was.
    ///
    /// While work queues for this node's CPU, deadlines are later by as long as it has: the missing
    /// append is then most likely in such a queue, and a refusal would only add a retry to it.
    pub async fn next_timeout(&self, admission: &Admission) -> (StreamName, ReorderKey) {
        let Admission { host, scheduler, .. } = admission;
        loop {
            let next = self.queue.lock().pop_front();
            let Some((deadline, name, key)) = next else {
                self.added.notified().await;
                continue;
            };
            let extended = || deadline + scheduler.saturated_for().min(REORDER_MAX_EXTENSION);
            while extended() > host.now() {
                host.sleep(extended() - host.now()).await;
            }
            return (name, key);
        }
    }
}
