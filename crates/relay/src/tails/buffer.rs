//! The updates that one reader has yet to take.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use freshet_host::prefetch;
use freshet_peer::wire::Update;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::memory::Refund;
use super::wakeups::Wakeups;

/// A reader that is further behind than this catches up by reading instead.
const MAX_BUFFERED_BYTES: usize = 1 << 20;

/// An update is counted against memory once, but takes a place in each reader's buffer. So a stream's
/// readers share this many places.
const PLACES_PER_STREAM: usize = 4096;
/// The places that a reader has however many share the stream. They are part of what a tail is charged.
const MIN_PLACES_PER_READER: usize = 32;

/// How many updates each of so many `readers` of one stream may be behind.
pub(super) fn places_per_reader(readers: usize) -> usize {
    (PLACES_PER_STREAM / readers).max(MIN_PLACES_PER_READER)
}

/// A reader that keeps up has one update at a time, so buffering it allocates nothing.
pub(super) type BufferedUpdates = SmallVec<[Arc<Update>; 2]>;

/// The slots of a [set of tails](super::TailSet) whose buffers have something to take.
#[derive(Default)]
pub(super) struct ReadySlots(Mutex<(Vec<u32>, Option<Waker>)>);

impl ReadySlots {
    fn push(&self, slot: u32, wakeups: &mut Wakeups) {
        let (slots, waker) = &mut *self.0.lock();
        slots.push(slot);
        wakeups.extend(waker.take());
    }

    /// Moves the slots into `taken`, which must be empty, once there are any.
    pub fn poll(&self, context: &Context, taken: &mut Vec<u32>) -> Poll<()> {
        let (slots, waker) = &mut *self.0.lock();
        if slots.is_empty() {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        std::mem::swap(slots, taken);
        Poll::Ready(())
    }
}

/// Who is told when an empty buffer gets an update or a gap.
#[derive(Default)]
enum Waiter {
    #[default]
    Nobody,
    Task(Waker),
    Set(Arc<ReadySlots>, u32),
}

#[derive(Default)]
pub(super) struct UpdateBuffer(Mutex<UpdateBufferState>);

#[derive(Default)]
struct UpdateBufferState {
    updates: BufferedUpdates,
    bytes: usize,
    /// Whether updates may have been missed since the last read. If so, no more are buffered.
    has_gap: bool,
    /// Whether that is because the reader was too far behind.
    has_lagged: bool,
    waiter: Waiter,
    /// Whether a read has shown that the stream has a TTL.
    has_ttl: bool,
    /// Whether the last read is known to have subscribed over the owner's own link, and not a tail link.
    is_on_main_link: bool,
}

impl UpdateBuffer {
    /// Adds an update and returns true, or marks a gap if the reader is too far behind.
    pub fn push(
        &self,
        update: &Arc<Update>,
        places: usize,
        refund: &mut Refund,
        wakeups: &mut Wakeups,
    ) -> bool {
        let mut state = self.0.lock();
        let was_idle = state.is_idle();
        let has_room =
            !state.has_gap && state.bytes < MAX_BUFFERED_BYTES && state.updates.len() < places;
        if has_room {
            state.updates.push(update.clone());
            state.bytes += update.bytes();
        } else {
            state.has_lagged |= !state.has_gap;
            state.has_gap = true;
            state.discard_updates(refund);
        }
        if was_idle {
            unlock_and_wake(state, wakeups);
        }
        has_room
    }

    /// Discards the buffered updates, and tells the reader that it must read to catch up.
    pub fn mark_gap(&self, refund: &mut Refund, wakeups: &mut Wakeups) {
        let mut state = self.0.lock();
        let was_idle = state.is_idle();
        state.has_gap = true;
        state.discard_updates(refund);
        if was_idle {
            unlock_and_wake(state, wakeups);
        }
    }

    /// Starts buffering afresh.
    pub fn reset(&self, refund: &mut Refund) {
        let mut state = self.0.lock();
        state.discard_updates(refund);
        *state = UpdateBufferState { has_ttl: state.has_ttl, ..UpdateBufferState::default() };
    }

    /// Is ready once there are updates or a gap.
    pub fn poll(&self, context: &Context) -> Poll<()> {
        let mut state = self.0.lock();
        if !state.is_idle() {
            return Poll::Ready(());
        }
        state.waiter = Waiter::Task(context.waker().clone());
        Poll::Pending
    }

    /// Has `slot` put into `ready` whenever there is something new to take, and now if there is already.
    pub fn report_to(&self, ready: &Arc<ReadySlots>, slot: u32) {
        let mut state = self.0.lock();
        state.waiter = Waiter::Set(ready.clone(), slot);
        if !state.is_idle() {
            unlock_and_wake(state, &mut Wakeups::default());
        }
    }

    /// Takes the buffered updates. Gives `None` if there is a gap.
    pub fn take(&self) -> Option<BufferedUpdates> {
        let mut state = self.0.lock();
        state.bytes = 0;
        (!state.has_gap).then(|| std::mem::take(&mut state.updates))
    }

    /// Starts to fetch the first update into the processor's cache.
    pub fn prefetch_update(&self) {
        self.0.lock().updates.first().inspect(|update| prefetch::<Update>(update));
    }

    /// Starts to fetch the first update's records.
    pub fn prefetch_records(&self) {
        if let Some(span) = self.0.lock().updates.first().and_then(|it| it.span()) {
            prefetch(&span.bodies.packed()[..]);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().bytes == 0
    }

    pub fn has_gap(&self) -> bool {
        self.0.lock().has_gap
    }

    pub fn has_lagged(&self) -> bool {
        self.0.lock().has_lagged
    }

    pub fn has_ttl(&self) -> bool {
        self.0.lock().has_ttl
    }

    pub fn set_has_ttl(&self) {
        self.0.lock().has_ttl = true;
    }

    pub fn is_on_main_link(&self) -> bool {
        self.0.lock().is_on_main_link
    }

    pub fn set_on_main_link(&self) {
        self.0.lock().is_on_main_link = true;
    }
}

impl UpdateBufferState {
    fn is_idle(&self) -> bool {
        self.updates.is_empty() && !self.has_gap
    }

    fn discard_updates(&mut self, refund: &mut Refund) {
        std::mem::take(&mut self.updates).into_iter().for_each(|update| refund.discard(update));
        self.bytes = 0;
    }
}

/// A task has only this stream, and is woken at once. A set is woken when more of its streams have had theirs.
fn unlock_and_wake(mut state: MutexGuard<UpdateBufferState>, wakeups: &mut Wakeups) {
    if let Waiter::Set(ready, slot) = &state.waiter {
        ready.push(*slot, wakeups);
    } else if let Waiter::Task(waker) = std::mem::take(&mut state.waiter) {
        drop(state);
        waker.wake();
    }
}
