//! The memory for messages that are still arriving from other nodes. It is handed out by credit-based
//! flow control, as in HTTP/2.
//!
//! Each link has a *window*: the size up to which its peer may send a message without asking. The windows
//! shrink as links are added. For a larger message the sender asks for *room*, and links get that in the
//! order of their asking.
//!
//! A message holds its room for as long as it takes to arrive, so a few slow links can hold all of it. A *reserve*
//! is kept for the links that are not known to be slow.
//!
//! A link goes on reading while it waits for room, so it does not seem silent. Nor can links deadlock: one that
//! has room needs nothing but its peer's bytes to give it back.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Host;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::memory::LINK_RESERVE_BYTES;
use crate::timing::relay::{LINK_RESERVE_TIME, LINK_STALL_TIMEOUT};

/// The window of a link whose peer has announced none yet, and the least that any gets.
pub const MIN_WINDOW_BYTES: usize = 64 << 10;

pub struct ReceiveMemory {
    /// The memory that the windows of all links share.
    windows_bytes: usize,
    links: AtomicUsize,
    room_bytes: usize,
    /// A permit for each byte of room.
    room: Semaphore,
    /// The same for the reserve.
    reserve: Semaphore,
    /// How often a link has had to wait for room.
    waits: AtomicU64,
}

/// One link's claim on a [`ReceiveMemory`], for as long as the link is read.
pub struct LinkWindow<'a> {
    memory: &'a ReceiveMemory,
    /// The largest message for which the link is fast enough to get the reserve.
    max_reserve_bytes: AtomicUsize,
}

impl ReceiveMemory {
    pub fn new(windows_bytes: usize, room_bytes: usize) -> Self {
        let room = Semaphore::new(room_bytes);
        let reserve = Semaphore::new(LINK_RESERVE_BYTES);
        Self { windows_bytes, links: 0.into(), room_bytes, room, reserve, waits: 0.into() }
    }

    pub fn add_link(&self) -> LinkWindow<'_> {
        self.links.fetch_add(1, Relaxed);
        LinkWindow { memory: self, max_reserve_bytes: LINK_RESERVE_BYTES.into() }
    }

    /// Waits for room for one message. One that is larger than all of the room gets all of it.
    async fn make_room(&self, bytes: usize) -> SemaphorePermit<'_> {
        let permits = u32::try_from(bytes.min(self.room_bytes)).unwrap_or(u32::MAX);
        if let Ok(room) = self.room.try_acquire_many(permits) {
            return room;
        }
        self.waits.fetch_add(1, Relaxed);
        self.room.acquire_many(permits).await.expect("the semaphore is never closed")
    }

    /// Ends after the first [`LINK_STALL_TIMEOUT`] in which some link has had to wait for room.
    pub async fn until_room_is_missed(&self, host: &Host) {
        let waits_before = self.waits.load(Relaxed);
        loop {
            host.sleep(LINK_STALL_TIMEOUT).await;
            // A link that began to wait earlier has been given whatever was free.
            if self.waits.load(Relaxed) != waits_before || self.room.available_permits() == 0 {
                return;
            }
        }
    }
}

impl<'a> LinkWindow<'a> {
    /// The window's size. It is a power of two, so that it seldom changes. A link can hold two windows'
    /// worth: a packet, and a bulk message.
    pub fn bytes(&self) -> usize {
        let share = self.memory.windows_bytes / (2 * self.memory.links.load(Relaxed));
        1 << share.max(MIN_WINDOW_BYTES).ilog2()
    }

    /// Waits for room for one message, which may be in the reserve if the link is fast.
    pub async fn make_room(&self, bytes: usize) -> SemaphorePermit<'a> {
        let is_fast = bytes <= self.max_reserve_bytes.load(Relaxed);
        tokio::select! {
            biased;
            room = self.memory.make_room(bytes) => room,
            Ok(room) = self.memory.reserve.acquire_many(bytes as u32), if is_fast => room,
        }
    }

    /// Notes how long a message of `bytes` has held its room.
    pub fn note_speed(&self, bytes: usize, took: Duration) {
        let in_time = (bytes as f64 * LINK_RESERVE_TIME.div_duration_f64(took)) as usize;
        self.max_reserve_bytes.store(in_time.min(LINK_RESERVE_BYTES), Relaxed);
    }
}

impl Drop for LinkWindow<'_> {
    fn drop(&mut self) {
        self.memory.links.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use freshet_host::RealMachine;
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn room_is_missed_only_if_a_link_waits_even_one_that_has_waited_for_long() {
        let host = Host::new(RealMachine::on_current_runtime());
        let memory = ReceiveMemory::new(0, 10);
        let is_missed = async || {
            host.timeout(2 * LINK_STALL_TIMEOUT, memory.until_room_is_missed(&host)).await.is_some()
        };
        let _stalled = memory.make_room(8).await;
        assert!(!is_missed().await);

        let mut waiter = pin!(memory.make_room(8));
        assert!((&mut waiter).now_or_never().is_none());
        assert!(is_missed().await);
    }
}
