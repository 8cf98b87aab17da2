//! Calls whose order a client has been promised, such as the items of one batch request.
//!
//! They are pipelined: each is sent without waiting for the answer to the one before. If their link
//! is lost, the owner may have refused an earlier one and applied a later one, and sending the
//! earlier one again would reverse their order. So each call tracks its
//! [`Successors`](super::pending::Successors).

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_core::stream::{Op, Terms};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;

use super::group::OrderGroup;
use super::outcomes::{CallFuture, OutcomesFuture};
use super::table::{CallTable, NewCall};

/// One of the calls that [`OrderedCalls::call_all`] makes.
pub struct BatchedCall {
    pub name: StreamName,
    pub op: Op,
    pub terms: Terms,
    /// False for a read that needs no place in the order. It then does not wait for other clients' appends
    /// to become durable.
    pub is_ordered: bool,
}

/// Makes calls that are carried out on each stream in their order, or not at all, reads included.
/// Only an append that waits at the owner for its producer's previous one can be overtaken.
pub struct OrderedCalls {
    calls: Arc<CallTable>,
    requester: Requester,
    group: OrderGroup,
}

impl OrderedCalls {
    pub fn new(calls: Arc<CallTable>, requester: Requester) -> Self {
        Self { group: OrderGroup::new(calls.next_serial()), calls, requester }
    }

    /// Like [`Streams::call`](crate::streams::Streams::call), but ordered after the earlier calls made here.
    pub fn call(&self, name: StreamName, op: Op) -> CallFuture {
        self.call_conditional(name, op, Terms::default())
    }

    /// Like [`Self::call`], but refused unless the stream meets the `terms`.
    pub fn call_conditional(
        &self,
        name: StreamName,
        op: Op,
        terms: impl Into<Terms>,
    ) -> CallFuture {
        let call = BatchedCall { name, op, terms: terms.into(), is_ordered: true };
        self.call_all([call].into_iter()).into_single()
    }

    /// Makes many calls at once. Each owner gets its part of them together.
    pub fn call_all(&self, calls: impl ExactSizeIterator<Item = BatchedCall>) -> OutcomesFuture {
        let calls = calls.map(|BatchedCall { name, op, terms, is_ordered }| NewCall {
            name,
            kind: CallKind::Do(op),
            terms,
            is_in_group: is_ordered,
            arrival: None,
        });
        self.calls.submit_all(self.requester, Some(&self.group), calls)
    }
}
