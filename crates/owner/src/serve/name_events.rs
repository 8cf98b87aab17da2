//! The latest creations and deletions that this owner has decided, to tell whether they preceded a late change.
//!
//! A change brings a logical time that its shard had reached when it arrived. That time lags, since the relay hears of the
//! owner's progress only now and then. It also precedes what the change's own call and connection have done since. An event
//! that is still here can be cleared of both doubts. Any other counts as later than the change, which is then refused.

use std::collections::VecDeque;

use freshet_admission::RequestOrder;
use freshet_core::stream::KnownPast;
use freshet_core::{LogicalTime, NodeEpoch};
use freshet_host::Instant;
use freshet_membership::table_hash::StreamKey;
use freshet_peer::wire::CallArrival;
use parking_lot::Mutex;

/// A search goes through one stripe.
const EVENTS_PER_STRIPE: usize = 128;
/// So the events take at most a hundredth of the node's memory.
const MEMORY_PER_STRIPE: usize = 100 * EVENTS_PER_STRIPE * size_of::<NameEvent>();

/// Each stripe has its oldest first.
pub(super) struct NameEvents(Box<[Mutex<VecDeque<NameEvent>>]>);

pub(super) struct NameEvent {
    pub key: StreamKey,
    /// The undoing of a deletion is one too. Any other event is a deletion.
    pub is_creation: bool,
    /// The first logical time after it.
    pub time: LogicalTime,
    pub at: Instant,
    /// The request that has asked for it, if a client's has, and the node at which that arrived.
    pub cause: Option<(NodeEpoch, RequestOrder)>,
}

impl NameEvents {
    pub fn new(memory_bytes: usize) -> Self {
        Self(
            (0..memory_bytes.div_ceil(MEMORY_PER_STRIPE).max(1))
                .map(|_| Mutex::default())
                .collect(),
        )
    }

    pub fn note(&self, event: NameEvent) {
        let mut events = self.stripe(event.key).lock();
        if events.len() == EVENTS_PER_STRIPE {
            events.pop_front();
        }
        events.push_back(event);
    }

    /// How far the history of the name with this `key` precedes a change's arrival at the node `relay`.
    pub fn known_past(&self, key: StreamKey, relay: NodeEpoch, arrival: CallArrival) -> KnownPast {
        let CallArrival { request, reached, .. } = arrival;
        let precedes = |event: &NameEvent| {
            event.at <= request.earliest
                || event.cause.is_some_and(|(node, order)| {
                    node == relay && order.is_no_later_than(request.order)
                })
        };
        let events = self.stripe(key).lock();
        let known_until = |is_creation| {
            let own = events.iter().filter(|it| it.key == key && it.is_creation == is_creation);
            // Events in one batch have the same time, so a later one must not hide behind an earlier one.
            let first_later = own.clone().find(|it| !precedes(it)).map(|it| it.time);
            let earlier =
                own.map(|it| it.time).filter(|&it| first_later.is_none_or(|end| it < end));
            earlier.fold(reached, Ord::max)
        };
        KnownPast { deletions: known_until(false), creations: known_until(true) }
    }

    fn stripe(&self, key: StreamKey) -> &Mutex<VecDeque<NameEvent>> {
        &self.0[key.table_hash as usize % self.0.len()]
    }
}
