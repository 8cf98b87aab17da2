//! The messages that wait to be written to a link, and the loop that writes them as
//! [packets](super::packets).
//!
//! A packet costs a system call and a wake-up at each end, which is more than the calls in it cost.
//! So a message that is not urgent is *gathered*: it waits for others, as in Nagle's algorithm, for
//! as long as its end of the link knows that waiting is harmless.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::{MemoryPermit, MemoryPool, Priority, Tenant};
use freshet_core::codec;
use freshet_host::{Host, Instant};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::packets::{MAX_KEPT_BUFFER_BYTES, MAX_PACKET_BYTES, encode_packet};
use crate::timing::relay::{LINK_QUANTUM, PACKET_COALESCING_DELAY, PROMPT_WRITE};

/// A backlog is cut into packets of about this size. A peer acts only on whole packets, so it would
/// seem silent for as long as one huge packet took to arrive.
const PACKET_BYTES: usize = 32 << 10;
/// Gathering ends once this much is waiting. A fuller packet would save next to nothing.
const GATHERED_BYTES: usize = 8 << 10;
/// The most of a bulk message that goes into one packet, unless the link has proved to be fast.
const SLICE_BYTES: usize = 16 << 10;
/// While the link takes each slice at once, the next is twice as large, up to this size. Each
/// packet costs a system call and a wake-up at both ends.
const MAX_SLICE_BYTES: usize = 128 << 10;
/// The largest answer to a read, in units of [`LINK_QUANTUM`]. On a slow link, a few whole chunks
/// would otherwise keep the reads behind them waiting past their deadline.
const QUANTA_PER_READ: usize = 4;
/// The smallest packet whose writing is timed. A smaller one says little about the link's speed.
const MIN_MEASURED_BYTES: usize = 2 << 10;
/// With this much unsent, the link is congested, and whatever can be refused or held is.
const CONGESTED_BYTES: usize = 32 << 20;
/// With this much unsent, the peer is taken not to be reading, and the link is closed.
const OVERFLOW_BYTES: usize = 96 << 20;
/// An owner's send buffers share a memory pool, in which each link counts as a tenant. A link that
/// the pool no longer admits at these priorities is congested, or is closed, before it reaches the
/// two sizes above. So memory stays bounded however many peers stall at once.
const CONGESTED_PRIORITY: Priority = Priority::fraction(2, 3);
const OVERFLOW_PRIORITY: Priority = Priority::fraction(7, 8);
/// A link is never closed for less than this, which is enough for the largest append's update.
const MIN_OVERFLOW_BYTES: usize = 10 << 20;

const _: () = assert!(2 * OVERFLOW_BYTES <= MAX_PACKET_BYTES);

#[derive(Default)]
pub(crate) struct SendBuffer {
    state: Mutex<SendBufferState>,
    /// Notified when the buffer stops being empty, becomes urgent, or is closed.
    changed: Notify,
}

#[derive(Default)]
struct SendBufferState {
    /// Whole packets' worth of messages, which go before those in `unsent`.
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    /// The messages of the packet that is being filled.
    unsent: Vec<u8>,
    /// What is left of each bulk message, with the memory that it holds.
    bulk: VecDeque<(Bytes, Option<MemoryPermit>)>,
    bulk_bytes: usize,
    /// Whether `unsent` has a message that must not wait for others.
    has_urgent_message: bool,
    /// The bytes that the link carries in a [`LINK_QUANTUM`], going by the last packet that was measured.
    quantum_bytes: Option<usize>,
    /// `None` at a relay's end, where calls already count against memory until they are answered.
    memory: Option<MemoryPermit>,
    closed: bool,
}

/// How soon the next packet is to be written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Empty,
    /// When gathering ends.
    Gathering,
    /// After at most [`PACKET_COALESCING_DELAY`].
    Urgent,
    /// At once.
    Backlogged,
}

impl SendBufferState {
    fn bytes(&self) -> usize {
        self.full_bytes + self.unsent.len() + self.bulk_bytes
    }

    fn urgency(&self) -> Urgency {
        if self.closed || self.full_bytes + self.bulk_bytes > 0 {
            Urgency::Backlogged
        } else if self.has_urgent_message || self.unsent.len() >= GATHERED_BYTES {
            Urgency::Urgent
        } else if self.unsent.is_empty() {
            Urgency::Empty
        } else {
            Urgency::Gathering
        }
    }

    /// Moves the next packet's messages into an empty buffer.
    fn take_messages(&mut self, messages: &mut Vec<u8>) {
        if let Some(full) = self.full.pop_front() {
            self.full_bytes -= full.len();
            *messages = full;
        } else {
            std::mem::swap(messages, &mut self.unsent);
            self.has_urgent_message = false;
        }
    }

    /// Whether this link has used up its share of the pool at this priority.
    fn exceeds(&mut self, priority: Priority) -> bool {
        self.update_memory();
        self.memory.as_ref().is_some_and(|own| !own.pool().admits(own.tenant(), priority))
    }

    fn update_memory(&mut self) {
        let bytes = self.bytes();
        self.memory.iter_mut().for_each(|memory| memory.resize(bytes));
    }

    /// Takes the next slice of a bulk message, and says how many bytes of that message are left.
    fn take_slice(&mut self, max_bytes: usize) -> (Bytes, usize) {
        let Some((message, _)) = self.bulk.front_mut() else { return (Bytes::new(), 0) };
        let slice = message.split_to(message.len().min(max_bytes));
        let bytes_left = message.len();
        self.bulk_bytes -= slice.len();
        self.bulk.pop_front_if(|(rest, _)| rest.is_empty());
        (slice, bytes_left)
    }
}

impl SendBuffer {
    /// A buffer for the link from process `peer`, whose contents count against `pool`.
    pub fn in_pool(pool: &Arc<MemoryPool>, peer: u64) -> Self {
        let memory = Some(pool.charge(Tenant::from_hash(peer), 0));
        Self {
            state: Mutex::new(SendBufferState { memory, ..SendBufferState::default() }),
            ..Self::default()
        }
    }

    /// Sends a message now, behind any that have been gathered.
    pub fn send(&self, message: &impl Serialize) {
        self.fill(|state| {
            codec::encode(message, &mut state.unsent);
            state.has_urgent_message = true;
        });
    }

    /// Sends a message that may wait for others.
    pub fn send_gathered(&self, message: &impl Serialize) {
        self.fill(|state| codec::encode(message, &mut state.unsent));
    }

    /// Sends a message that later ones may overtake, if it is longer than a slice.
    pub fn send_bulk(&self, message: &impl Serialize, memory: Option<MemoryPermit>) {
        // The memory is about the message's size. A buffer that grew to it would be copied as it grew.
        let mut bytes = Vec::with_capacity(memory.as_ref().map_or(0, MemoryPermit::bytes));
        codec::encode(message, &mut bytes);
        self.fill(|state| {
            if bytes.len() <= SLICE_BYTES {
                state.unsent.extend(bytes);
                state.has_urgent_message = true;
            } else {
                state.bulk_bytes += bytes.len();
                state.bulk.push_back((bytes.into(), memory));
            }
        });
    }

    fn fill(&self, add: impl FnOnce(&mut SendBufferState)) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        let urgency_before = state.urgency();
        if state.unsent.len() >= PACKET_BYTES {
            let full =
                std::mem::replace(&mut state.unsent, Vec::with_capacity(PACKET_BYTES * 9 / 8));
            state.full_bytes += full.len();
            state.full.push_back(full);
        }
        add(&mut state);
        let overflows = state.bytes() > MIN_OVERFLOW_BYTES
            && (state.bytes() > OVERFLOW_BYTES || state.exceeds(OVERFLOW_PRIORITY));
        let is_more_urgent = state.urgency() > urgency_before;
        drop(state);
        if overflows {
            self.close();
        } else if is_more_urgent {
            self.changed.notify_one();
        }
    }

    pub fn is_congested(&self) -> bool {
        let mut state = self.state.lock();
        state.bytes() > CONGESTED_BYTES || state.bytes() > 0 && state.exceeds(CONGESTED_PRIORITY)
    }

    /// The size of a message that would hold up the link for about one [`LINK_QUANTUM`].
    pub fn quantum_bytes(&self) -> usize {
        self.state.lock().quantum_bytes.unwrap_or(SLICE_BYTES).max(MIN_MEASURED_BYTES)
    }

    /// The most bytes of records to put into the answer to one read.
    pub fn max_read_bytes(&self) -> usize {
        let measured = self.state.lock().quantum_bytes;
        measured.map_or(usize::MAX, |quantum| {
            quantum.max(MIN_MEASURED_BYTES).saturating_mul(QUANTA_PER_READ)
        })
    }

    pub fn close(&self) {
        *self.state.lock() = SendBufferState { closed: true, ..SendBufferState::default() };
        self.changed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Writes packets until the buffer is closed. `gather` gets the time of the previous packet, and
    /// returns a future that ends when gathering must. `trailer` may add a message to each packet.
    pub async fn drain<G: Future<Output = ()>>(
        &self,
        host: &Host,
        mut writer: impl AsyncWrite + Unpin,
        gather: impl Fn(Instant) -> G,
        trailer: impl Fn(&mut Vec<u8>),
    ) -> io::Result<()> {
        let mut messages = Vec::new();
        let mut packet = Vec::new();
        let mut last_write = Instant::default();
        let mut slice_bytes = SLICE_BYTES;
        loop {
            self.until(Urgency::Gathering).await;
            self.until_or(Urgency::Urgent, gather(last_write)).await;
            let coalescing = (last_write + PACKET_COALESCING_DELAY) - host.now();
            if !coalescing.is_zero() {
                self.until_or(Urgency::Backlogged, async { host.sleep(coalescing).await }).await;
            }
            let (slice, bytes_left) = {
                let mut state = self.state.lock();
                if state.closed {
                    return Ok(());
                }
                state.take_messages(&mut messages);
                state.update_memory();
                state.take_slice(slice_bytes)
            };
            encode_packet(&mut packet, &slice, bytes_left, |payload| {
                payload.extend_from_slice(&messages);
                trailer(payload);
            });
            last_write = host.now();
            writer.write_all(&packet).await?;
            writer.flush().await?;
            let took = host.now() - last_write;
            if took > PROMPT_WRITE {
                slice_bytes = SLICE_BYTES;
            } else if slice.len() == slice_bytes {
                slice_bytes = MAX_SLICE_BYTES.min(2 * slice_bytes);
            }
            if packet.len() >= MIN_MEASURED_BYTES {
                let packets = LINK_QUANTUM.div_duration_f32(took);
                self.state.lock().quantum_bytes = Some((packet.len() as f32 * packets) as usize);
            }
            for buffer in [&mut messages, &mut packet] {
                buffer.clear();
                buffer.shrink_to(MAX_KEPT_BUFFER_BYTES);
            }
        }
    }

    /// Waits until the buffer has at least this urgency.
    async fn until(&self, urgency: Urgency) {
        while self.state.lock().urgency() < urgency {
            self.changed.notified().await;
        }
    }

    /// Like [`Self::until`], but waits no longer than `limit` takes.
    async fn until_or(&self, urgency: Urgency, limit: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = self.until(urgency) => {}
            () = limit => {}
        }
    }
}
