//! The updates that one reader has yet to take.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use freshet_admission::MemoryPermit;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use crate::peer::wire::Update;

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

/// An update, counted against memory once for all the readers that have yet to take it.
pub(super) struct SharedUpdate {
    pub update: Update,
    pub _memory: MemoryPermit,
}

/// A reader that keeps up has one update at a time, so buffering it allocates nothing.
pub(super) type BufferedUpdates = SmallVec<[Arc<SharedUpdate>; 2]>;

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
    waker: Option<Waker>,
    /// Whether the stream has a TTL, in which case its owner must always know of this reader.
    has_ttl: bool,
    /// Whether the last read is known to have subscribed over the owner's own link, and not a tail link.
    is_on_main_link: bool,
}

impl UpdateBuffer {
    /// Adds an update and returns true, or marks a gap if the reader is too far behind.
    pub fn push(&self, update: &Arc<SharedUpdate>, bytes: usize, places: usize) -> bool {
        let mut state = self.0.lock();
        let has_room =
            !state.has_gap && state.bytes < MAX_BUFFERED_BYTES && state.updates.len() < places;
        if has_room {
            state.updates.push(update.clone());
            state.bytes += bytes;
        } else {
            state.has_lagged |= !state.has_gap;
            state.mark_gap();
        }
        unlock_and_wake(state);
        has_room
    }

    /// Discards the buffered updates, and tells the reader that it must read to catch up.
    pub fn mark_gap(&self) {
        let mut state = self.0.lock();
        state.mark_gap();
        unlock_and_wake(state);
    }

    /// Starts buffering afresh.
    pub fn reset(&self) {
        let mut state = self.0.lock();
        *state = UpdateBufferState { has_ttl: state.has_ttl, ..UpdateBufferState::default() };
    }

    /// Takes the buffered updates once there are any. Gives `None` if there is a gap.
    pub fn poll(&self, context: &Context) -> Poll<Option<BufferedUpdates>> {
        let mut state = self.0.lock();
        if state.updates.is_empty() && !state.has_gap {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        state.bytes = 0;
        Poll::Ready((!state.has_gap).then(|| std::mem::take(&mut state.updates)))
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
    fn mark_gap(&mut self) {
        self.updates = BufferedUpdates::new();
        self.bytes = 0;
        self.has_gap = true;
    }
}

fn unlock_and_wake(mut state: MutexGuard<UpdateBufferState>) {
    let waker = state.waker.take();
    drop(state);
    waker.into_iter().for_each(Waker::wake);
}
