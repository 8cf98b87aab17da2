//! The latest creations and deletions that this owner has decided, to tell which came before a change and which after.
//!
//! A change brings a logical time that its shard had reached when it arrived. That time lags, since the relay hears of the
//! owner's progress only now and then. It also precedes what the change's own call and connection have done since. An event
//! that is still here can be cleared of both doubts, or shown to be later.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{LATE_AFTER, RequestArrival, RequestOrder};
use freshet_core::stream::KnownPast;
use freshet_core::{BatchNo, LogicalTime, NodeEpoch, StreamId};
use freshet_host::Instant;
use freshet_membership::table_hash::StreamKey;
use freshet_membership::timing::relay::SAME_MOMENT_WITHIN;
use freshet_peer::wire::CallArrival;
use parking_lot::Mutex;

/// A search goes through one stripe.
const EVENTS_PER_STRIPE: usize = 128;
/// So the events take at most a seventieth of the node's memory.
const MEMORY_PER_STRIPE: usize = 70 * EVENTS_PER_STRIPE * size_of::<NameEvent>();

pub(super) struct NameEvents {
    stripes: Box<[Mutex<EventStripe>]>,
    /// The millisecond in which each stripe's latest event was asked for, which spares nearly every change the stripe's lock.
    latest: Box<[AtomicU64]>,
    /// The millisecond of the latest event that a client has asked for, or zero.
    last_caused: AtomicU64,
    /// When the batches were flushed whose times a prefix's fence may have, oldest first.
    flushes: Mutex<VecDeque<(BatchNo, Instant)>>,
}

#[derive(Default)]
struct EventStripe {
    /// Oldest first.
    events: VecDeque<NameEvent>,
    /// No event that has been dropped was asked for after this.
    dropped_until: Instant,
}

pub(super) struct NameEvent {
    pub key: StreamKey,
    pub kind: NameChange,
    /// The first logical time after it.
    pub time: LogicalTime,
    pub at: Instant,
    /// When its request was received, or the earliest time at which it can have happened by itself.
    pub asked: Instant,
    /// The request that has asked for it, if a client's has, and the node at which that arrived.
    pub cause: Option<(NodeEpoch, RequestOrder)>,
}

#[derive(Clone, Copy)]
pub(super) enum NameChange {
    Deletion,
    /// A client has created the stream with this ID, without a condition. Its request cannot have come long before it was
    /// received.
    PlainCreation(StreamId),
    /// The undoing of a deletion is one too.
    OtherCreation,
}

/// The events of one name that were surely asked for after a request had arrived.
#[derive(Default)]
pub(super) struct LaterEvents {
    pub changes: Vec<(LogicalTime, NameChange)>,
    /// Whether further ones may have been forgotten.
    pub may_lack_some: bool,
}

impl NameChange {
    pub fn is_creation(self) -> bool {
        !matches!(self, Self::Deletion)
    }
}

impl NameEvent {
    /// Whether the `request` at the node `relay` has asked for this itself, or an earlier one of its connection has.
    fn is_own(&self, relay: NodeEpoch, request: RequestArrival) -> bool {
        self.cause
            .is_some_and(|(node, order)| node == relay && order.is_no_later_than(request.order))
    }
}

impl NameEvents {
    pub fn new(memory_bytes: usize) -> Self {
        let count = memory_bytes.div_ceil(MEMORY_PER_STRIPE).max(1);
        Self {
            stripes: (0..count).map(|_| Mutex::default()).collect(),
            latest: (0..count).map(|_| AtomicU64::new(0)).collect(),
            last_caused: AtomicU64::new(0),
            flushes: Mutex::default(),
        }
    }

    /// The lock of the stream's lane orders this with the searches for its name.
    pub fn note(&self, event: NameEvent) {
        let index = self.index(event.key);
        self.latest[index].fetch_max(millis(event.asked), Relaxed);
        if event.cause.is_some() {
            self.last_caused.fetch_max(millis(event.at) + 1, Relaxed);
        }
        let mut stripe = self.stripes[index].lock();
        if let Some(dropped) = push_bounded(&mut stripe.events, event) {
            stripe.dropped_until = dropped.asked.max(stripe.dropped_until);
        }
    }

    /// From when every change is late that a client's event so far has overtaken. `None` if there has been no such event.
    pub fn all_old_at(&self) -> Option<Instant> {
        let last = self.last_caused.load(Relaxed);
        (last > 0).then(|| Instant(Duration::from_millis(last)) + LATE_AFTER)
    }

    /// Notes that a flush has been answered with the beginning of `batch`.
    pub fn note_flush(&self, batch: BatchNo, at: Instant) {
        push_bounded(&mut self.flushes.lock(), (batch, at));
    }

    /// Whether a fence at the beginning of `batch` was set after the `request` had arrived.
    pub fn is_flushed_later(&self, batch: BatchNo, request: RequestArrival) -> bool {
        let since = request.received + SAME_MOMENT_WITHIN;
        let flushes = self.flushes.lock();
        flushes.iter().rev().take_while(|&&(_, at)| at > since).any(|&(own, _)| own <= batch)
    }

    /// What has surely happened to the name with this `key` since a `request` arrived at the node `relay`.
    ///
    /// An event counts by the arrival of its own request. Of two requests that race, the one that came second is then
    /// never refused, whichever is decided first.
    pub fn later_than(
        &self,
        key: StreamKey,
        relay: NodeEpoch,
        request: RequestArrival,
    ) -> LaterEvents {
        let (index, since) = (self.index(key), request.received + SAME_MOMENT_WITHIN);
        if self.latest[index].load(Relaxed) < millis(since) {
            return LaterEvents::default();
        }
        let EventStripe { events, dropped_until } = &*self.stripes[index].lock();
        let later = events
            .iter()
            .filter(|it| it.key == key && it.asked > since && !it.is_own(relay, request));
        LaterEvents {
            changes: later.map(|it| (it.time, it.kind)).collect(),
            may_lack_some: *dropped_until > since,
        }
    }

    /// How far the history of the name with this `key` surely precedes a change's arrival at the node `relay`.
    pub fn known_past(&self, key: StreamKey, relay: NodeEpoch, arrival: CallArrival) -> KnownPast {
        let CallArrival { request, reached, .. } = arrival;
        let precedes =
            |event: &NameEvent| event.at <= request.earliest || event.is_own(relay, request);
        let events = &self.stripes[self.index(key)].lock().events;
        let known_until = |is_creation| {
            let own =
                events.iter().filter(|it| it.key == key && it.kind.is_creation() == is_creation);
            // Events in one batch have the same time, so a later one must not hide behind an earlier one.
            let first_later = own.clone().find(|it| !precedes(it)).map(|it| it.time);
            let earlier =
                own.map(|it| it.time).filter(|&it| first_later.is_none_or(|end| it < end));
            earlier.fold(reached, Ord::max)
        };
        KnownPast { deletions: known_until(false), creations: known_until(true) }
    }

    fn index(&self, key: StreamKey) -> usize {
        key.table_hash as usize % self.stripes.len()
    }
}

fn millis(at: Instant) -> u64 {
    at.0.as_millis() as u64
}

/// Returns the oldest item, if that has had to make room.
fn push_bounded<T>(list: &mut VecDeque<T>, item: T) -> Option<T> {
    let dropped = (list.len() == EVENTS_PER_STRIPE).then(|| list.pop_front()).flatten();
    list.push_back(item);
    dropped
}
