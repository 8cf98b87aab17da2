//! Calls that have no future. Their submitter gives each a ticket, and collects the answers of all from one inbox.
//!
//! That is for a submitter who works in turns: unrelated requests then share one submission, one flight to each
//! owner and one wake-up, and yet each is answered as soon as its own outcome has come.

use std::task::{Context, Waker};

use freshet_core::StreamTag;
use freshet_core::stream::Outcome;
use parking_lot::Mutex;

use crate::timeline::Timeline;

/// The end of a call.
pub struct AnsweredCall {
    pub ticket: u64,
    pub outcome: Outcome,
    /// The tag that makes offsets of the numbers in a refusal.
    pub tag: StreamTag,
    pub timeline: Timeline,
}

/// Where answers gather until their submitter takes them. Each call that is not cancelled puts exactly one here.
#[derive(Default)]
pub struct AnswerInbox(Mutex<(Vec<AnsweredCall>, Option<Waker>)>);

impl AnswerInbox {
    /// Moves the answers into `taken`, which must be empty. The next answer wakes `context`.
    pub fn take(&self, context: &Context<'_>, taken: &mut Vec<AnsweredCall>) {
        let (answers, waker) = &mut *self.0.lock();
        waker.get_or_insert_with(|| context.waker().clone());
        std::mem::swap(answers, taken);
    }

    /// Returns the submitter's waker, unless an earlier answer has had it.
    pub(super) fn put(&self, answer: AnsweredCall) -> Option<Waker> {
        let (answers, waker) = &mut *self.0.lock();
        answers.push(answer);
        waker.take()
    }
}
