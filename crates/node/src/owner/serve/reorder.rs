//! The reorder buffer, which holds appends that have overtaken their predecessors, as pipelined
//! ones do. Refusing them would turn a burst into stop-and-wait at the store's latency.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_admission::Admission;
use freshet_core::stream::{Stamp, StreamHead};
use freshet_core::{StreamId, StreamName};
use freshet_host::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pending_call::PendingCall;
use super::producer_cache::ProducerCache;
use crate::timing::owner::{REORDER_MAX_EXTENSION, REORDER_TIMEOUT};

const MAX_APPENDS_PER_STREAM: usize = 4096;

/// One stream's out-of-order appends, in each producer's order. A busy stream may have hundreds
/// behind one slow request.
#[derive(Default)]
pub(super) struct ReorderBuffer(BTreeMap<ReorderKey, Box<BufferedAppend>>);

/// An append's stamp, and a serial number that tells retries with the same stamp apart.
type ReorderKey = (Stamp, u64);

struct BufferedAppend {
    pending: PendingCall,
    /// The stream that had the name when the append arrived. If that changes, the wait is over.
    stream: Option<StreamId>,
}

impl ReorderBuffer {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.0.len() < MAX_APPENDS_PER_STREAM
    }

    pub fn insert(&mut self, key: ReorderKey, pending: PendingCall, head: &StreamHead) {
        self.0.insert(key, Box::new(BufferedAppend { pending, stream: existing_id(head) }));
    }

    /// Takes an append that no longer has to wait. Only each producer's first needs looking at.
    ///
    /// A producer whose row has been evicted counts as unknown, so its appends go on waiting. That
    /// is right, since the append that ends their wait brings the row back.
    pub fn take_ready(
        &mut self,
        head: &StreamHead,
        rows: Option<&ProducerCache>,
    ) -> Option<PendingCall> {
        let must_wait = |stamp: &Stamp| {
            head.awaits_predecessor_of(stamp, rows.and_then(|rows| rows.get(&stamp.producer)))
        };
        let (mut key, mut append) = self.0.first_key_value()?;
        while append.stream == existing_id(head) && must_wait(&key.0) {
            let last_of_producer = Stamp { epoch: u64::MAX, counter: u64::MAX, ..key.0.clone() };
            (key, append) = self.0.range((last_of_producer, u64::MAX)..).next()?;
        }
        self.take(&key.clone())
    }

    pub fn take(&mut self, key: &ReorderKey) -> Option<PendingCall> {
        let append = self.0.remove(key)?;
        if self.0.is_empty() {
            // This frees the last node, which an emptied tree would keep.
            self.0.clear();
        }
        Some(append.pending)
    }

    pub fn into_calls(self) -> impl Iterator<Item = PendingCall> {
        self.0.into_values().map(|append| append.pending)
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
