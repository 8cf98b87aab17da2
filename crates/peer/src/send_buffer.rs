//! The messages that wait to be written to a link, and the loop that writes them as
//! [packets](super::packets).
//!
//! A packet costs a system call and a wake-up at each end, which is more than the calls in it cost.
//! So a message that is not urgent is *gathered*: it waits for others, as in Nagle's algorithm, for
//! as long as its end of the link knows that waiting is harmless.
//!
//! A link is never closed for being full, since that would put all of its calls in doubt. Each kind of
//! message is held back at its source instead:
//!
//! - A relay holds its calls while the buffer [is congested](SendBuffer::is_congested).
//! - A large answer keeps the memory that was reserved for it [until it is written](SendBuffer::send_bulk).
//! - An update is sent only [if it fits](SendBuffer::try_send_gathered).
//! - A message that exceeds the peer's window waits until the peer has [room for it](freshet_membership::receive_memory).
//! - Small answers cannot be refused, so the owner reads no requests [while they pile up](SendBuffer::until_not_full).

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use freshet_admission::{MemoryPermit, MemoryPool, Priority, Tenant};
use freshet_core::cluster::ClusterVersion;
use freshet_core::{StreamName, codec};
use freshet_host::{Host, Instant};
use freshet_membership::receive_memory::MIN_WINDOW_BYTES;
use freshet_membership::timing::relay::{LINK_QUANTUM, PACKET_COALESCING_DELAY, PROMPT_WRITE};
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::bulk::{BulkMessage, BulkQueue};
use super::packets::{MAX_KEPT_BUFFER_BYTES, encode_packet};
use super::wire::{FlowSignal, PacketHeader};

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
/// About the most that a large message has beside its records, such as its stream's name.
const MAX_ENVELOPE_BYTES: usize = 1 << 10;
/// With this much unsent, the link is congested, and whatever can be refused or held is.
const CONGESTED_BYTES: usize = 32 << 20;
/// With this much unsent apart from bulk messages, the link is full, and the owner stops reading it.
const FULL_BYTES: usize = 96 << 20;
/// An owner's send buffers share a memory pool, in which each link counts as a tenant. Its thresholds
/// at these priorities lower the two sizes above, so memory stays bounded however many peers are slow.
const CONGESTED_PRIORITY: Priority = Priority::fraction(2, 3);
const FULL_PRIORITY: Priority = Priority::fraction(7, 8);

#[derive(Default)]
pub struct SendBuffer {
    state: Mutex<SendBufferState>,
    /// Notified when the buffer stops being empty, becomes urgent, or is closed.
    changed: Notify,
    /// Notified when a packet has been written.
    written: Notify,
    /// A copy of the state's `closed`, which the owner asks about for every change.
    is_closed: AtomicBool,
}

#[derive(Default)]
struct SendBufferState {
    /// Whole packets' worth of messages, which go before those in `unsent`.
    full: VecDeque<FullPacket>,
    full_bytes: usize,
    /// How many of them are substitutes.
    large_calls: usize,
    /// The messages of the packet that is being filled.
    unsent: Vec<u8>,
    /// The size of the messages in the packet that is being written.
    writing_bytes: usize,
    /// The size of all the ordered messages that have been taken for writing.
    taken_bytes: u64,
    /// An owner's large answers and updates, or a relay's large calls.
    bulk: BulkQueue,
    /// The signals for the next packet.
    signals: Vec<FlowSignal>,
    /// The window that the peer has announced.
    peer_window_bytes: Option<usize>,
    /// Whether `unsent` has a message that must not wait for others.
    has_urgent_message: bool,
    /// The bytes that the link carries in a [`LINK_QUANTUM`], going by the last packet that was measured.
    quantum_bytes: Option<usize>,
    /// The memory of all but the bulk messages. `None` at a relay's end, where calls already count against memory until they are answered.
    memory: Option<MemoryPermit>,
    closed: bool,
}

struct FullPacket {
    messages: Vec<u8>,
    /// Whether it keeps the place of a large call. If so, it holds up all later messages while that call is
    /// sent as bulk, and is itself sent only if the call is withdrawn.
    is_substitute: bool,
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
    /// The size of the messages that go in order, which are all but the bulk ones.
    fn ordered_bytes(&self) -> usize {
        self.writing_bytes + self.full_bytes + self.unsent.len()
    }

    /// What `taken_bytes` will be once the ordered messages so far have been taken.
    fn ordered_end(&self) -> u64 {
        self.taken_bytes + (self.full_bytes + self.unsent.len()) as u64
    }

    fn urgency(&self) -> Urgency {
        if self.closed || !self.signals.is_empty() || self.bulk.can_send() {
            Urgency::Backlogged
        } else if let Some(next) = self.full.front() {
            if next.is_substitute { Urgency::Empty } else { Urgency::Backlogged }
        } else if self.has_urgent_message || self.unsent.len() >= GATHERED_BYTES {
            Urgency::Urgent
        } else if self.unsent.is_empty() {
            Urgency::Empty
        } else {
            Urgency::Gathering
        }
    }

    fn peer_window_bytes(&self) -> usize {
        self.peer_window_bytes.unwrap_or(MIN_WINDOW_BYTES)
    }

    fn push_full(&mut self, messages: Vec<u8>, is_substitute: bool) {
        self.full_bytes += messages.len();
        self.full.push_back(FullPacket { messages, is_substitute });
    }

    /// Begins another packet if the one that is being filled is full.
    fn cut_packet(&mut self) {
        if self.unsent.len() >= PACKET_BYTES {
            let next = Vec::with_capacity(PACKET_BYTES * 9 / 8);
            let full = std::mem::replace(&mut self.unsent, next);
            self.push_full(full, false);
        }
    }

    /// Adds a message within the peer's window. An update of `stream` goes behind that stream's large ones.
    fn push_small(&mut self, message: &impl Serialize, stream: Option<&StreamName>) {
        if let Some(stream) = stream.filter(|it| self.bulk.has_update(it)) {
            let mut update = Vec::new();
            codec::encode(message, &mut update);
            self.bulk.push_follower(stream, update);
        } else {
            codec::encode(message, &mut self.unsent);
        }
    }

    fn pop_full(&mut self) -> Option<Vec<u8>> {
        let FullPacket { messages, .. } = self.full.pop_front()?;
        self.full_bytes -= messages.len();
        Some(messages)
    }

    fn is_at_large_call(&self) -> bool {
        self.full.front().is_some_and(|next| next.is_substitute)
    }

    /// Moves the next packet's messages into an empty buffer.
    fn take_messages(&mut self, messages: &mut Vec<u8>) {
        if self.is_at_large_call() {
            return;
        }
        if let Some(full) = self.pop_full() {
            *messages = full;
        } else {
            std::mem::swap(messages, &mut self.unsent);
            self.has_urgent_message = false;
        }
        self.writing_bytes = messages.len();
        self.taken_bytes += messages.len() as u64;
    }

    /// Whether the ordered messages, with `more_bytes` of them, stay within `max_bytes` and within this
    /// link's share of the pool. One packet's worth always does.
    fn fits(&mut self, more_bytes: usize, max_bytes: usize, priority: Priority) -> bool {
        let bytes = self.ordered_bytes() + more_bytes;
        if bytes <= PACKET_BYTES {
            return true;
        }
        let is_admitted = self.memory.as_mut().is_none_or(|memory| {
            memory.resize(bytes);
            memory.pool().admits(memory.tenant(), priority)
        });
        let fits = is_admitted && bytes <= max_bytes;
        if !fits {
            self.update_memory();
        }
        fits
    }

    fn update_memory(&mut self) {
        let bytes = self.ordered_bytes();
        self.memory.iter_mut().for_each(|memory| memory.resize(bytes));
    }

    /// Takes the next packet's signals and slice. Its messages must have been taken before, since the peer
    /// acts on them first.
    fn take_header(&mut self, max_slice_bytes: usize) -> PacketHeader<Bytes> {
        let is_at_large_call = self.is_at_large_call();
        if is_at_large_call || self.large_calls == 0 {
            let wanted_bytes = self.bulk.begin_next(self.peer_window_bytes(), self.taken_bytes);
            self.signals.extend(wanted_bytes.map(FlowSignal::AskForRoom));
        }
        let slice = self.bulk.take_slice(max_slice_bytes);
        for follower in self.bulk.finish() {
            self.cut_packet();
            self.unsent.extend_from_slice(&follower);
            self.has_urgent_message = true;
            self.bulk.delay_updates_until(self.ordered_end());
        }
        if is_at_large_call && matches!(slice, Some((_, 0))) {
            self.pop_full();
            self.large_calls -= 1;
        }
        (std::mem::take(&mut self.signals), slice)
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

    /// Sends many messages under one lock. Each comes with whether it is urgent, or else may wait for others.
    pub fn send_all(&self, mut messages: impl Iterator<Item = (impl Serialize, bool)>) {
        self.fill(|state| {
            for (message, is_urgent) in &mut messages {
                state.cut_packet();
                codec::encode(&message, &mut state.unsent);
                state.has_urgent_message |= is_urgent;
            }
        });
        // A closed buffer discards them.
        messages.for_each(drop);
    }

    /// Like [`Self::send_gathered`], for a small update, which keeps its place among those of `stream`.
    pub fn send_update(&self, update: &impl Serialize, stream: &StreamName) {
        self.fill(|state| state.push_small(update, Some(stream)));
    }

    /// Like [`Self::send_gathered`], but only if the message's `bytes` would not congest the link.
    /// Returns whether it was sent. One that exceeds the peer's window goes ahead of the other bulk
    /// messages instead, and smaller ones may overtake it, unless both are updates of the same `stream`.
    pub fn try_send_gathered(
        &self,
        message: &impl Serialize,
        bytes: usize,
        stream: Option<&StreamName>,
    ) -> bool {
        let mut fits = false;
        self.fill(|state| {
            let max_bytes = CONGESTED_BYTES.saturating_sub(state.bulk.urgent_bytes());
            fits = state.fits(state.bulk.follower_bytes() + bytes, max_bytes, CONGESTED_PRIORITY);
            if fits && bytes <= state.peer_window_bytes() {
                state.push_small(message, stream);
            } else if fits {
                state.update_memory();
                state.bulk.push_urgent(BulkMessage {
                    bytes: encode_large(message, bytes),
                    memory: state.memory.as_ref().map(|it| it.pool().charge(it.tenant(), bytes)),
                    stream: stream.cloned(),
                    after_ordered_bytes: stream.map_or(0, |_| state.ordered_end()),
                    followers: Vec::new(),
                });
            }
        });
        fits
    }

    /// The size above which a call has to be [sent as a large one](Self::send_large_call).
    pub fn peer_window_bytes(&self) -> usize {
        self.state.lock().peer_window_bytes()
    }

    /// Sends a call of about `bytes` in its order, once the owner has room for it. If the owner has none,
    /// `substitute` is sent in its place.
    pub fn send_large_call(
        &self,
        call: &impl Serialize,
        bytes: usize,
        substitute: &impl Serialize,
    ) {
        let call = BulkMessage { bytes: encode_large(call, bytes), ..BulkMessage::default() };
        let mut in_its_place = Vec::new();
        codec::encode(substitute, &mut in_its_place);
        self.fill(|state| {
            let earlier = std::mem::take(&mut state.unsent);
            if !earlier.is_empty() {
                state.push_full(earlier, false);
            }
            state.has_urgent_message = false;
            state.push_full(in_its_place, true);
            state.large_calls += 1;
            state.bulk.push(call);
        });
    }

    /// Sends the substitutes of all large calls. If each call asked for room in turn, the small ones
    /// behind them would wait for every denial.
    pub(super) fn withdraw_large_calls(&self) {
        self.fill(|state| {
            if std::mem::take(&mut state.large_calls) > 0 {
                state.bulk = BulkQueue::default();
                state.full.iter_mut().for_each(|packet| packet.is_substitute = false);
            }
        });
    }

    pub(super) fn note_room_granted(&self) {
        self.fill(|state| state.bulk.note_room_granted());
    }

    pub(super) fn set_peer_window(&self, bytes: usize) {
        self.state.lock().peer_window_bytes = Some(bytes);
    }

    /// Sends a signal in the next packet, ahead of all messages.
    pub fn signal(&self, signal: FlowSignal) {
        self.fill(|state| state.signals.push(signal));
    }

    /// Sends a message that later ones may overtake, if it is longer than a slice. `memory` was reserved
    /// for it, and is held until it has been written.
    pub fn send_bulk(&self, message: &impl Serialize, mut memory: MemoryPermit) {
        let bytes = encode_large(message, memory.bytes());
        memory.resize(memory.bytes().max(bytes.len()));
        self.fill(|state| {
            if bytes.len() <= SLICE_BYTES {
                state.unsent.extend_from_slice(&bytes);
                state.has_urgent_message = true;
            } else {
                state.bulk.push(BulkMessage {
                    bytes,
                    memory: Some(memory),
                    ..BulkMessage::default()
                });
            }
        });
    }

    fn fill(&self, add: impl FnOnce(&mut SendBufferState)) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        let urgency_before = state.urgency();
        state.cut_packet();
        add(&mut state);
        if state.urgency() > urgency_before {
            drop(state);
            self.changed.notify_one();
        }
    }

    /// Whether so much is unsent that a further large message would wait long.
    pub fn is_congested(&self) -> bool {
        let state = self.state.lock();
        let share = state.memory.as_ref().map_or(usize::MAX, |it| it.pool().limit() / 3 * 2);
        state.ordered_bytes() + state.bulk.bytes() > CONGESTED_BYTES.min(share)
    }

    /// Whether there is no room for the small answers to more requests.
    pub fn is_full(&self) -> bool {
        !self.state.lock().fits(0, FULL_BYTES, FULL_PRIORITY)
    }

    pub async fn until_not_full(&self) {
        while self.is_full() {
            self.written.notified().await;
        }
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
        self.is_closed.store(true, SeqCst);
        *self.state.lock() = SendBufferState { closed: true, ..SendBufferState::default() };
        self.changed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// Writes packets until the buffer is closed. `gather` gets the time of the previous packet, and
    /// returns a future that ends when gathering must. `trailer` may add a message to each packet, and
    /// is told whether that packet ends a bulk message.
    /// It fails if the peer takes no byte, or does not answer a request for room, before a future from
    /// `give_up` ends.
    pub async fn drain<G: Future<Output = ()>, S: Future<Output = ()>>(
        &self,
        host: &Host,
        version: ClusterVersion,
        mut writer: impl AsyncWrite + Unpin,
        gather: impl Fn(Instant) -> G,
        trailer: impl Fn(&mut Vec<u8>, bool),
        give_up: impl Fn() -> S,
    ) -> io::Result<()> {
        let mut messages = Vec::new();
        let mut packet = Vec::new();
        let mut last_write = Instant::default();
        let mut slice_bytes = SLICE_BYTES;
        let mut room_overdue = pin!(Fuse::terminated());
        loop {
            tokio::select! {
                biased;
                () = self.until(Urgency::Gathering) => {}
                () = &mut room_overdue => return Err(io::ErrorKind::TimedOut.into()),
            }
            self.until_or(Urgency::Urgent, gather(last_write)).await;
            let coalescing = (last_write + PACKET_COALESCING_DELAY) - host.now();
            if !coalescing.is_zero() {
                self.until_or(Urgency::Backlogged, async { host.sleep(coalescing).await }).await;
            }
            let header = {
                let mut state = self.state.lock();
                if state.closed {
                    return Ok(());
                }
                state.take_messages(&mut messages);
                let header = state.take_header(slice_bytes);
                if !state.bulk.awaits_room() {
                    room_overdue.set(Fuse::terminated());
                } else if room_overdue.is_terminated() {
                    room_overdue.set(give_up().fuse());
                }
                header
            };
            encode_packet(&mut packet, version, &header, |payload| {
                payload.extend_from_slice(&messages);
                trailer(payload, matches!(header, (_, Some((_, 0)))));
            });
            last_write = host.now();
            write_packet(&mut writer, &packet, &give_up).await?;
            self.end_write();
            let took = host.now() - last_write;
            if took > PROMPT_WRITE {
                slice_bytes = SLICE_BYTES;
            } else if matches!(&header, (_, Some((slice, _))) if slice.len() == slice_bytes) {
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

    fn end_write(&self) {
        let mut state = self.state.lock();
        state.writing_bytes = 0;
        state.update_memory();
        drop(state);
        self.written.notify_one();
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

/// Encodes a message of about `bytes`. A buffer that grew to that size would be copied as it grew.
fn encode_large(message: &impl Serialize, bytes: usize) -> Bytes {
    let mut encoded = Vec::with_capacity(bytes + MAX_ENVELOPE_BYTES);
    codec::encode(message, &mut encoded);
    encoded.into()
}

/// Writes a packet, unless the peer takes no byte before a future from `give_up` ends.
async fn write_packet<S: Future<Output = ()>>(
    writer: &mut (impl AsyncWrite + Unpin),
    mut packet: &[u8],
    give_up: &impl Fn() -> S,
) -> io::Result<()> {
    loop {
        let is_written = packet.is_empty();
        let step = async {
            if is_written { writer.flush().await.map(|()| 0) } else { writer.write(packet).await }
        };
        let count = tokio::select! {
            biased;
            count = step => count?,
            () = give_up() => return Err(io::ErrorKind::TimedOut.into()),
        };
        match count {
            0 if is_written => return Ok(()),
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => packet = &packet[count..],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::time::Duration;

    use freshet_host::RealMachine;
    use tokio::io::{copy, duplex, sink};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_link_takes_requests_again_once_its_own_answers_are_written() {
        let host = Host::new(RealMachine::on_current_runtime());
        let pool = MemoryPool::new(1 << 20);
        let buffer = SendBuffer::in_pool(&pool, 1);
        let _other_links = pool.charge(Tenant::from_hash(2), pool.limit());
        (0..1000).for_each(|_| buffer.send_gathered(&"x".repeat(1000)));

        let (near, mut far) = duplex(1 << 10);
        let relay = async {
            host.sleep(Duration::from_secs(1)).await;
            copy(&mut far, &mut sink()).await
        };
        let began = host.now();
        tokio::select! {
            biased;
            () = buffer.until_not_full() => assert!(host.now() - began >= Duration::from_secs(1)),
            _ = buffer.drain(&host, ClusterVersion(1), near, |_| ready(()), |_, _| {}, pending) => panic!("it has closed"),
            _ = relay => panic!("it has closed"),
            () = host.sleep(Duration::from_secs(2)) => panic!("it is still full"),
        }
    }
}
