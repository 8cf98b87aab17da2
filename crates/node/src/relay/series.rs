//! Calls whose order a client has been promised, as in one batch.
//!
//! They go out without waiting for each other. If their link is lost, an earlier one may have been
//! refused and a later one done, and sending the earlier one again could undo that. So each call
//! knows whether it has such followers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_core::StreamName;
use freshet_core::stream::{Op, Outcome};

use super::Relay;
use super::calls::Pending;
use crate::Requester;
use crate::peer::wire::CallKind;

/// Each stream's changes are done in the order in which they are asked for here, or not at all.
/// Only an append that waits for its producer's last one can be passed.
pub struct OrderedCalls {
    relay: Arc<Relay>,
    requester: Requester,
    id: SeriesId,
}

/// Lower than the serial of any call in the series.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SeriesId(u64);

/// What has come after a change in its series, on its stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sequel {
    /// Nothing, or only its producer's next appends, which cannot pass it.
    None,
    Submitted,
    Answered,
}

impl OrderedCalls {
    pub(crate) fn new(relay: Arc<Relay>, requester: Requester) -> Self {
        Self { id: SeriesId(relay.serial.fetch_add(1, Relaxed)), relay, requester }
    }

    /// As [`Streams::call`](crate::Streams::call).
    pub fn call(
        &self,
        name: StreamName,
        op: Op,
    ) -> impl Future<Output = Outcome> + Send + Unpin + use<> {
        let series = op.is_change().then_some(self.id);
        self.relay.enqueue(self.requester, name, CallKind::Do(op), series)
    }
}

impl Pending {
    /// To be called as this joins the end of `queue`.
    pub fn follow(&self, queue: &mut VecDeque<Self>) {
        let mut earlier = self.earlier_in_series(queue.iter_mut()).peekable();
        if earlier.peek().is_some_and(|last| !self.is_next_stamp_after(last)) {
            let unmarked = earlier.take_while(|earlier| earlier.sequel == Sequel::None);
            unmarked.for_each(|earlier| earlier.sequel = Sequel::Submitted);
        }
    }

    /// To be called if this is answered while the calls `ahead` of it are not.
    pub fn pass<'a>(&self, ahead: impl DoubleEndedIterator<Item = &'a mut Self>) {
        let followed = self.earlier_in_series(ahead).filter(|it| it.sequel != Sequel::None);
        let unmarked = followed.take_while(|earlier| earlier.sequel == Sequel::Submitted);
        unmarked.for_each(|earlier| earlier.sequel = Sequel::Answered);
    }

    /// The latest first.
    fn earlier_in_series<'a>(
        &self,
        calls: impl DoubleEndedIterator<Item = &'a mut Self>,
    ) -> impl Iterator<Item = &'a mut Self> {
        let since = self.series.map_or(u64::MAX, |series| series.0);
        let calls = calls.rev().take_while(move |other| other.call.id.serial > since);
        calls.filter(|other| other.series == self.series && other.call.name == self.call.name)
    }

    fn is_next_stamp_after(&self, last: &Self) -> bool {
        let stamps = self.call.kind.stamp().zip(last.call.kind.stamp());
        stamps.is_some_and(|(next, last)| {
            (&next.producer, next.epoch) == (&last.producer, last.epoch)
                && next.counter.checked_sub(1) == Some(last.counter)
        })
    }
}
