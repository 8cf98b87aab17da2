//! Calls that have no future. Their submitter gives each a ticket, and collects the answers of all from one inbox.
//!
//! That is for a submitter who works in turns: unrelated requests then share one submission, one flight to each
//! owner and one wake-up, and yet each is answered as soon as its own outcome has come.

use std::sync::Arc;
use std::task::{Context, Waker};

use freshet_core::stream::{Op, Outcome, Terms};
use freshet_core::{StreamName, StreamTag};
use parking_lot::Mutex;

use super::outcomes::OutcomeBoard;
use super::table::NewCall;
use crate::timeline::Timeline;
use freshet_peer::wire::CallKind;

/// A call that has yet to be submitted.
pub struct UnsentCall(pub(super) NewCall);

impl UnsentCall {
    pub fn new(name: StreamName, op: Op, terms: Terms) -> Self {
        Self::of_kind(name, CallKind::Do(op), terms)
    }

    pub(crate) fn of_kind(name: StreamName, kind: CallKind, terms: Terms) -> Self {
        Self(NewCall { name, kind, terms, is_in_group: false })
    }
}

/// The end of a call.
pub struct Answered {
    pub ticket: u64,
    pub outcome: Outcome,
    /// The tag that makes offsets of the numbers in a refusal.
    pub tag: StreamTag,
    pub timeline: Timeline,
}

/// Where answers gather until their submitter takes them. Each call that is not cancelled puts exactly one here.
#[derive(Default)]
pub struct AnswerInbox(Mutex<(Vec<Answered>, Option<Waker>)>);

impl AnswerInbox {
    /// Moves the answers into `taken`, which must be empty. The next answer wakes `context`.
    pub fn take(&self, context: &Context<'_>, taken: &mut Vec<Answered>) {
        let (answers, waker) = &mut *self.0.lock();
        waker.get_or_insert_with(|| context.waker().clone());
        std::mem::swap(answers, taken);
    }

    /// Returns the submitter's waker, unless an earlier answer has had it.
    pub(super) fn put(&self, answer: Answered) -> Option<Waker> {
        let (answers, waker) = &mut *self.0.lock();
        answers.push(answer);
        waker.take()
    }
}

/// The calls of one submission to an inbox. Dropping it cancels none of them.
#[derive(Clone)]
pub struct SubmittedCalls(pub(super) Arc<OutcomeBoard>);

impl SubmittedCalls {
    /// Cancels the call that was submitted in this place, unless it has been sent. No answer to it is added to the
    /// inbox from now on.
    pub fn cancel(&self, place: usize) {
        self.0.lock().cancel(place);
    }
}
