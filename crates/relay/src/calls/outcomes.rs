//! The outcomes of calls that were submitted together, on their way to whoever submitted them.
//!
//! The calls share one [`OutcomeBoard`], and the submitter is woken once, when the board is full. A board
//! for an [inbox](super::inbox) keeps no outcomes, and passes each on as it comes.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use freshet_core::StreamTag;
use freshet_core::stream::{Outcome, Refusal};
use freshet_host::Instant;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::inbox::{AnswerInbox, AnsweredCall};
use crate::timeline::{StepEnd, TimedStep};

/// An outcome, and the tag that makes offsets of its numbers. A refusal does not name its stream.
pub type TaggedOutcome = (Outcome, StreamTag);

/// A place for the outcome of each call, in the order of their submission.
pub(super) struct OutcomeBoard(Mutex<BoardState>);

pub(super) struct BoardState {
    places: SmallVec<[Option<TaggedOutcome>; 1]>,
    empty_places: usize,
    /// The places that hold records which the submitter has yet to account for.
    unseen_reads: SmallVec<[usize; 2]>,
    submitter: Option<Waker>,
    is_abandoned: bool,
    /// The inbox that takes the place of `places`, and the ticket of each call that has not been cancelled.
    inbox: Option<(Arc<AnswerInbox>, Vec<Option<u64>>)>,
    /// Its end is that of the latest call to have got its outcome.
    pub step: TimedStep,
}

impl OutcomeBoard {
    pub fn new(calls: usize, now: Instant) -> (Arc<Self>, OutcomesFuture) {
        let board = Self::with(calls, None, now);
        (board.clone(), OutcomesFuture(board))
    }

    pub fn for_inbox(
        inbox: &Arc<AnswerInbox>,
        tickets: Vec<Option<u64>>,
        now: Instant,
    ) -> Arc<Self> {
        Self::with(0, Some((inbox.clone(), tickets)), now)
    }

    fn with(
        places: usize,
        inbox: Option<(Arc<AnswerInbox>, Vec<Option<u64>>)>,
        now: Instant,
    ) -> Arc<Self> {
        Arc::new(Self(Mutex::new(BoardState {
            places: std::iter::repeat_with(|| None).take(places).collect(),
            empty_places: places,
            unseen_reads: SmallVec::new(),
            submitter: None,
            is_abandoned: false,
            inbox,
            step: TimedStep { submitted: now, end: StepEnd { at: now, ..StepEnd::default() } },
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, BoardState> {
        self.0.lock()
    }

    /// Fills one place, and wakes the submitter if it has anything to do.
    pub fn post(&self, place: usize, outcome: TaggedOutcome, end: Option<StepEnd>) {
        let mut state = self.lock();
        state.step.end = end.unwrap_or(state.step.end);
        state.fill(place, outcome);
        let submitter = state.take_due_waker();
        drop(state);
        submitter.into_iter().for_each(Waker::wake);
    }
}

impl BoardState {
    /// The end of [`Self::step`] must be this call's by now.
    pub fn fill(&mut self, place: usize, outcome: TaggedOutcome) {
        if let Some((inbox, tickets)) = &mut self.inbox {
            let Some(ticket) = tickets[place].take() else { return };
            let ((outcome, tag), timeline) = (outcome, self.step.into());
            let submitter = inbox.put(AnsweredCall { ticket, outcome, tag, timeline });
            self.submitter = submitter.or(self.submitter.take());
            return;
        }
        if self.is_abandoned {
            return;
        }
        if outcome.0.as_ref().is_ok_and(|answer| answer.chunk().is_some()) {
            self.unseen_reads.push(place);
        }
        let earlier = self.places[place].replace(outcome);
        assert!(earlier.is_none(), "a call must have only one outcome");
        self.empty_places -= 1;
    }

    /// Gives up one call of a board for an inbox.
    pub fn cancel(&mut self, place: usize) {
        self.inbox.iter_mut().for_each(|(_, tickets)| tickets[place] = None);
    }

    fn is_awaited(&self, place: usize) -> bool {
        self.inbox.as_ref().map_or(!self.is_abandoned, |(_, tickets)| tickets[place].is_some())
    }

    /// The submitter's waker, if it has anything to do.
    pub fn take_due_waker(&mut self) -> Option<Waker> {
        self.submitter.take_if(|_| self.empty_places == 0 || !self.unseen_reads.is_empty())
    }

    fn poll_full(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.empty_places == 0 {
            self.step.note();
            return Poll::Ready(());
        }
        self.submitter = Some(context.waker().clone());
        Poll::Pending
    }
}

/// The right to fill one place of a board. If it is dropped unused, the outcome is unknown.
pub(super) struct OutcomeSender {
    board: Option<Arc<OutcomeBoard>>,
    place: usize,
}

impl OutcomeSender {
    pub fn new(board: &Arc<OutcomeBoard>, place: usize) -> Self {
        Self { board: Some(board.clone()), place }
    }

    pub fn send(mut self, outcome: TaggedOutcome, end: StepEnd) {
        self.board.take().expect("only this takes it").post(self.place, outcome, Some(end));
    }

    /// Whether the submitter has stopped waiting.
    pub fn is_closed(&self) -> bool {
        self.board.as_ref().is_none_or(|board| !board.lock().is_awaited(self.place))
    }
}

impl Drop for OutcomeSender {
    fn drop(&mut self) {
        if let Some(board) = &self.board {
            board.post(self.place, (Err(Refusal::Unknown), StreamTag::unknown()), None);
        }
    }
}

/// The outcomes of calls that were submitted together. Dropping it cancels those that have not been sent.
pub struct OutcomesFuture(Arc<OutcomeBoard>);

impl OutcomesFuture {
    /// Waits for all of the outcomes, and returns them in order. `on_read` gets each outcome with records
    /// as soon as it comes, so that those do not pile up uncounted behind a call that waits.
    pub async fn all(
        self,
        mut on_read: impl FnMut(&mut Outcome),
    ) -> impl ExactSizeIterator<Item = TaggedOutcome> {
        let places = poll_fn(|context| {
            loop {
                let mut state = self.0.lock();
                let Some(place) = state.unseen_reads.pop() else {
                    ready!(state.poll_full(context));
                    return Poll::Ready(std::mem::take(&mut state.places));
                };
                // Whoever fills other places holds a lock that many requests need, and must not wait for this.
                let mut read = state.places[place].take().expect("a read's place is filled");
                MutexGuard::unlocked(&mut state, || on_read(&mut read.0));
                state.places[place] = Some(read);
            }
        });
        places.await.into_iter().map(|place| place.expect("every place is filled"))
    }

    pub(super) fn into_single(self) -> CallFuture {
        CallFuture(self)
    }
}

impl Drop for OutcomesFuture {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_abandoned = true;
        let unwanted = (std::mem::take(&mut state.places), state.submitter.take());
        drop(state);
        drop(unwanted);
    }
}

/// Resolves to a call's outcome. Dropping it cancels the call, unless that has been sent.
pub struct CallFuture(OutcomesFuture);

impl CallFuture {
    /// Also gives the outcome's tag.
    pub fn tagged(&mut self) -> impl Future<Output = TaggedOutcome> + Send + Unpin {
        poll_fn(|context| self.poll_tagged(context))
    }

    fn poll_tagged(&self, context: &Context<'_>) -> Poll<TaggedOutcome> {
        let mut state = self.0.0.lock();
        ready!(state.poll_full(context));
        Poll::Ready(state.places[0].take().expect("a future is not polled after its end"))
    }
}

impl Future for CallFuture {
    type Output = Outcome;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        self.poll_tagged(context).map(|(outcome, _)| outcome)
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
