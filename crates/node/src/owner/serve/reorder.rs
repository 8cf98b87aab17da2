//! Appends that have overtaken their predecessors, as pipelined ones do. Refusing them would turn
//! a burst into stop-and-wait at the store's latency, so they wait a little.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::stream::{Stamp, StreamHead};
use freshet_core::{StreamId, StreamName};
use freshet_host::{Event, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::admission::SPECULATIVE;
use crate::owner::serve::append::PendingCall;
use crate::owner::serve::producer_cache::ProducerCache;
use crate::owner::serve::stream::ResidentStream;
use crate::owner::{Owner, Responder};

/// Long enough for a predecessor that was refused to be sent again, a second later.
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_PER_STREAM: usize = 4096;

/// One stream's, in each producer's order. A busy stream may have hundreds behind one slow request.
#[derive(Default)]
pub(crate) struct ReorderBuffer(BTreeMap<ReorderKey, Box<BufferedAppend>>);

/// A stamp, and a number that tells its copies apart.
type ReorderKey = (Stamp, u64);

struct BufferedAppend {
    job: PendingCall,
    /// The stream that it waits on. If that goes, so does the reason to wait.
    stream: Option<StreamId>,
}

/// Every append that has been early, in the order in which they fall due.
#[derive(Default)]
pub(crate) struct ReorderDeadlines {
    due: Mutex<VecDeque<(Instant, StreamName, ReorderKey)>>,
    count: AtomicU64,
    added: Notify,
}

fn existing(head: &StreamHead) -> Option<StreamId> {
    head.settings().map(|_| head.id)
}

impl ReorderBuffer {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_jobs(self) -> impl Iterator<Item = PendingCall> {
        self.0.into_values().map(|early| early.job)
    }

    /// One that has nothing to wait for any more. Only each producer's first can be such.
    ///
    /// A producer whose row has been evicted counts as unknown, so its appends go on waiting. That is
    /// right, since the append that ends their wait brings the row back.
    pub fn take_ready(
        &mut self,
        head: &StreamHead,
        rows: Option<&ProducerCache>,
    ) -> Option<PendingCall> {
        let waits = |stamp: &Stamp| {
            head.awaits_predecessor_of(stamp, rows.and_then(|rows| rows.get(&stamp.producer)))
        };
        let (mut place, mut early) = self.0.first_key_value()?;
        while early.stream == existing(head) && waits(&place.0) {
            let last = Stamp { epoch: u64::MAX, counter: u64::MAX, ..place.0.clone() };
            (place, early) = self.0.range((last, u64::MAX)..).next()?;
        }
        self.take(&place.clone())
    }

    fn take(&mut self, place: &ReorderKey) -> Option<PendingCall> {
        let early = self.0.remove(place)?;
        if self.0.is_empty() {
            // An emptied tree would keep its last node.
            self.0.clear();
        }
        Some(early.job)
    }
}

impl Owner {
    /// Whether an early append of `bytes` may wait. If not, its producer is told of the gap.
    pub(crate) fn make_room_to_wait(
        &self,
        stream: &ResidentStream,
        reply: &mut Responder,
        bytes: usize,
    ) -> bool {
        reply.share = None;
        reply.share = self.waiting.try_take(reply.class.tenant, bytes, SPECULATIVE);
        reply.share.is_some() && stream.early.0.len() < MOST_PER_STREAM
    }

    pub(crate) fn set_aside(&self, stream: &mut ResidentStream, stamp: Stamp, job: PendingCall) {
        self.context.host.note(Event::AppendWaited);
        let place = (stamp, self.early.count.fetch_add(1, Relaxed));
        let early = BufferedAppend { job, stream: existing(&stream.head) };
        stream.early.0.insert(place.clone(), Box::new(early));
        let deadline = self.context.host.now() + PATIENCE;
        self.early.due.lock().push_back((deadline, stream.name.clone(), place));
        self.early.added.notify_one();
    }

    pub(crate) async fn refuse_early_appends(self: Arc<Self>) {
        let host = &self.context.host;
        loop {
            let next = self.early.due.lock().pop_front();
            let Some((deadline, name, place)) = next else {
                self.early.added.notified().await;
                continue;
            };
            if deadline > host.now() {
                host.sleep(deadline - host.now()).await;
            }
            let hash = self.context.hash(&name);
            let stripe = &mut *self.streams.lock(hash);
            let key = self.context.hasher.key(&name, hash);
            if let Some(job) = stripe.find(&name, key).and_then(|stream| stream.early.take(&place))
            {
                self.take_up(stripe, PendingCall { patient: false, ..job });
            }
        }
    }
}
