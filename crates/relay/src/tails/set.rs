//! Many tails of one reader, which wait for updates together.
//!
//! A tail that has caught up needs no future of its own. It lies in a slot, and its buffer names that slot
//! when an update arrives. The reader then goes through the named slots in one loop.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use freshet_core::stream::Chunk;
use freshet_host::prefetch;

use super::buffer::{ReadySlots, UpdateBuffer};
use super::subscriptions::Subscriptions;
use super::tail::Tail;

/// How many tails are fetched into the processor's cache together.
const TAILS_PER_FETCH: usize = 16;

/// Holds values with a [`Tail`] each, while those need nothing but their owners' updates.
pub struct TailSet<T> {
    subscriptions: Arc<Subscriptions>,
    slots: Vec<Option<T>>,
    occupied: usize,
    ready: Arc<ReadySlots>,
    /// The slots that have been taken from `ready`, and how many of them have been served.
    due: Vec<u32>,
    served: usize,
}

impl<T: AsRef<Tail> + AsMut<Tail>> TailSet<T> {
    pub fn new(subscriptions: Arc<Subscriptions>, slots: usize) -> Self {
        let slots = std::iter::repeat_with(|| None).take(slots).collect();
        Self {
            subscriptions,
            slots,
            occupied: 0,
            ready: Arc::default(),
            due: Vec::new(),
            served: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.occupied == 0
    }

    /// Puts `value` into an empty slot, which may lie beyond the last. Gives it back if its tail has more to do than wait for updates.
    pub fn insert(&mut self, slot: usize, value: T) -> Option<T> {
        if !value.as_ref().awaits_only_updates() {
            return Some(value);
        }
        if slot >= self.slots.len() {
            self.slots.resize_with(slot + 1, || None);
        }
        value.as_ref().buffer().report_to(&self.ready, slot as u32);
        assert!(self.slots[slot].replace(value).is_none(), "a slot holds one tail");
        self.occupied += 1;
        None
    }

    pub fn remove(&mut self, slot: usize) -> Option<T> {
        self.slots.get_mut(slot)?.take().inspect(|_| self.occupied -= 1)
    }

    /// Waits until [`Self::take_chunks`] may have something to give. Cancel safe.
    pub async fn until_ready(&mut self) {
        poll_fn(|context| self.poll_ready(context)).await;
    }

    pub fn poll_ready(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.served == self.due.len() {
            self.due.clear();
            self.served = 0;
            ready!(self.ready.poll(context, &mut self.due));
            // A slot that has changed hands may be named twice.
            self.due.sort_unstable();
            self.due.dedup();
        }
        Poll::Ready(())
    }

    /// Gives `deliver` the next chunk of each tail that was ready, for as long as it returns true. No tail has two chunks in one call.
    ///
    /// Returns the values that have left the set, since their tails must read or have ended.
    pub fn take_chunks(&mut self, mut deliver: impl FnMut(&mut T, Chunk) -> bool) -> Vec<T> {
        let mut refund = self.subscriptions.memory.refund();
        let mut left = Vec::new();
        for (count, due) in self.due[self.served..].iter().enumerate() {
            if count % TAILS_PER_FETCH == 0 {
                let end = self.due.len().min(self.served + TAILS_PER_FETCH);
                prefetch_tails(&self.slots, &self.due[self.served..end]);
            }
            self.served += 1;
            let slot = &mut self.slots[*due as usize];
            let Some(value) = slot else { continue };
            let chunk = value.as_mut().take_pushed(&mut refund);
            let wants_more = chunk.is_none_or(|chunk| deliver(value, chunk));
            left.extend(slot.take_if(|value| !value.as_ref().awaits_only_updates()));
            if !wants_more {
                break;
            }
        }
        self.occupied -= left.len();
        left
    }
}

/// A delivery takes four trips to memory in a row. Here each trip is made for all of these tails at once.
fn prefetch_tails<T: AsRef<Tail>>(slots: &[Option<T>], due: &[u32]) {
    let due = || due.iter().map(|&slot| &slots[slot as usize]);
    let buffers = || due().flatten().map(|value| value.as_ref().buffer());
    due().for_each(prefetch);
    buffers().for_each(prefetch);
    buffers().for_each(UpdateBuffer::prefetch_update);
    buffers().for_each(UpdateBuffer::prefetch_records);
}
