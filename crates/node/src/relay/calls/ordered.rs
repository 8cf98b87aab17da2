//! Calls whose order a client has been promised, such as the items of one batch request.
//!
//! They are pipelined: each is sent without waiting for the answer to the one before. If their link
//! is lost, the owner may have refused an earlier one and applied a later one, and sending the
//! earlier one again would reverse their order. So each call tracks its
//! [`Successors`](super::pending::Successors).

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_core::stream::{Op, Terms};

use super::future::CallFuture;
use super::pending::OrderGroup;
use super::table::CallTable;
use crate::admission::Requester;
use crate::peer::wire::CallKind;

/// Makes calls that are carried out on each stream in their order, or not at all, reads included.
/// Only an append that waits at the owner for its producer's previous one can be overtaken.
pub struct OrderedCalls {
    calls: Arc<CallTable>,
    requester: Requester,
    group: OrderGroup,
}

impl OrderedCalls {
    pub(crate) fn new(calls: Arc<CallTable>, requester: Requester) -> Self {
        Self { group: OrderGroup(calls.next_serial()), calls, requester }
    }

    /// Like [`Streams::call`](crate::Streams::call), but ordered after the earlier calls made here.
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
        let kind = CallKind::Do(op);
        self.calls.submit_in_group(self.requester, name, kind, terms.into(), Some(self.group))
    }
}
