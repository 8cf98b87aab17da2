//! The loop that reads a link's [packets](super::packets), and keeps its messages within the node's
//! [memory for them](freshet_membership::receive_memory).

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Bytes, BytesMut};
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec;
use freshet_host::{map_in_parallel, yield_now};
use freshet_membership::context::NodeContext;
use freshet_membership::receive_memory::{LinkWindow, MIN_WINDOW_BYTES};
use freshet_membership::timing::relay::{CALL_ROOM_TIMEOUT, PEER_TICK};
use freshet_storage::frame;
use futures::FutureExt;
use futures::future::{Fuse, OptionFuture};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::SemaphorePermit;

use super::packets::{MAX_KEPT_BUFFER_BYTES, open_packet};
use super::send_buffer::SendBuffer;
use super::wire::{FlowSignal, PacketHeader};

/// The most that a packet and an unfinished bulk message may take together.
const MAX_PACKET_BYTES: usize = 192 << 20;
const MAX_RESERVED_MESSAGES: usize = 256;
const MIN_READ_BYTES: usize = 16 << 10;
/// The reader yields after this much, which is a few milliseconds of calls. A link with a backlog
/// must not starve the WAL writer, nor the link's own writing, which shares the reader's task.
const YIELD_AFTER_BYTES: usize = 128 << 10;
/// A backlog is worked off by a thread for each this much of it. Otherwise a link could carry only as much
/// as one thread can decode and decide. For less, waking a thread would cost more than it gains.
const BYTES_PER_THREAD: usize = 128 << 10;

/// A packet whose checksum is right, and whose whole messages have been decoded.
struct DecodedPacket<T> {
    header: PacketHeader<Bytes>,
    messages: Vec<T>,
}

impl<T: DeserializeOwned> DecodedPacket<T> {
    fn decode(frame: Bytes, version: ClusterVersion) -> Option<Self> {
        let packet = open_packet(&frame, version)?;
        let mut rest = &packet[..];
        let (signals, slice): PacketHeader<&[u8]> = codec::take(&mut rest).ok()?;
        let slice = slice.map(|(slice, bytes_left)| (packet.slice_ref(slice), bytes_left));
        let mut messages = Vec::new();
        while !rest.is_empty() {
            let before = rest.len();
            let message = codec::take(&mut rest).ok()?;
            if messages.len() == messages.capacity() {
                // The next messages are most likely of this one's size.
                messages
                    .reserve((1 + rest.len() / (before - rest.len())).min(MAX_RESERVED_MESSAGES));
            }
            messages.push(message);
        }
        Some(Self { header: (signals, slice), messages })
    }
}

/// Takes the whole packets at the front of `buffer`, up to the first after which the reader must yield.
fn take_frames(buffer: &mut BytesMut) -> Vec<Bytes> {
    let mut frames = Vec::new();
    while let Some(size) = frame::size(buffer).filter(|&size| size <= buffer.len()) {
        frames.push(buffer.split_to(size).freeze());
        if size > YIELD_AFTER_BYTES {
            break;
        }
    }
    frames
}

#[derive(Clone, Copy)]
pub enum LinkEnd<'a> {
    /// It always reads, and an answer may wait for room for any time, since others overtake it. The first flag
    /// is set while an answer waits for room or holds it, so that the link is pinged: the owner then sees that
    /// the relay is alive, and the relay ends the link if the owner is not. The second flag is set
    /// by each [`FlowSignal::Receiving`].
    Relay { expects_large_answer: &'a AtomicBool, is_owner_receiving: &'a AtomicBool },
    /// It reads no requests while its answers pile up. A call that gets no room soon is denied it, since the
    /// calls behind it wait too.
    Owner,
}

pub struct LinkReceiver<'a> {
    pub context: &'a NodeContext,
    /// That of the same end of the link.
    pub send_buffer: &'a SendBuffer,
    pub version: ClusterVersion,
    pub end: LinkEnd<'a>,
}

impl<'a> LinkReceiver<'a> {
    /// Reads until the connection ends. `on_bytes` is called whenever bytes arrive, and `on_packets` with
    /// the messages of each packet that is complete, and with how many threads they are worth.
    pub async fn read_packets<T: DeserializeOwned + Send + 'static>(
        self,
        mut reader: impl AsyncRead + Unpin,
        on_bytes: impl Fn(),
        mut on_packets: impl FnMut(Vec<Vec<T>>, usize),
    ) -> io::Result<()> {
        let NodeContext { host, receive_memory, config, .. } = self.context;
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a packet is malformed");
        let version = self.version;
        let decode = move |frame| DecodedPacket::<T>::decode(frame, version);
        let is_owner = matches!(self.end, LinkEnd::Owner);
        let window = receive_memory.add_link();
        let mut announced_bytes = MIN_WINDOW_BYTES;
        let mut buffer = BytesMut::new();
        let mut read_bytes = MIN_READ_BYTES;
        let mut bulk = Vec::new();
        let mut room = None;
        let mut making_room = pin!(Fuse::terminated());
        let mut unyielded_bytes = 0;
        // A tail must get to take a large update before the next one finds its buffer full.
        let mut yield_if_due = |bytes| {
            unyielded_bytes += bytes;
            let is_due = unyielded_bytes > YIELD_AFTER_BYTES;
            unyielded_bytes = if is_due { 0 } else { unyielded_bytes };
            OptionFuture::from(is_due.then(yield_now))
        };
        // When bytes began to arrive without a break, or that was last reported.
        let mut unreported_since = None;
        loop {
            let size = frame::size(&buffer).unwrap_or(frame::HEADER_BYTES);
            if size + bulk.len() > MAX_PACKET_BYTES {
                return Err(malformed());
            }
            if buffer.len() < size {
                buffer.reserve((size - buffer.len()).max(read_bytes));
                let may_stall = is_owner && room.is_some();
                tokio::select! {
                    biased;
                    made = &mut making_room => room = Option::zip(made, Some(host.now())),
                    count = reader.read_buf(&mut buffer) => match count? {
                        0 => return Ok(()),
                        count => {
                            // Reads grow for as long as each finds a backlog.
                            let most = window.bytes().min(config.threads * BYTES_PER_THREAD);
                            read_bytes = (2 * count).clamp(MIN_READ_BYTES, most);
                            on_bytes()
                        }
                    },
                    // A relay that has vanished in the middle of a call holds room that others need.
                    () = receive_memory.until_room_is_missed(host), if may_stall => {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                }
                // The relay's pings wait behind a long call, so it needs another sign that the link works.
                if is_owner && !buffer.is_empty() {
                    let now = host.now();
                    if now - *unreported_since.get_or_insert(now) >= PEER_TICK {
                        self.send_buffer.signal(FlowSignal::Receiving);
                        unreported_since = Some(now);
                    }
                }
                continue;
            }
            let frames = take_frames(&mut buffer);
            let size = frames.iter().map(Bytes::len).sum::<usize>();
            let threads = (size / BYTES_PER_THREAD).clamp(1, config.threads);
            let mut packets = Vec::with_capacity(frames.len());
            for packet in map_in_parallel(host, threads, frames, decode) {
                let DecodedPacket { header: (signals, slice), mut messages } =
                    packet.ok_or_else(malformed)?;
                for signal in signals {
                    match signal {
                        FlowSignal::Window(bytes) => self.send_buffer.set_peer_window(bytes),
                        FlowSignal::AskForRoom(bytes) => {
                            making_room.set(self.make_room(&window, bytes).fuse())
                        }
                        FlowSignal::RoomGranted => self.send_buffer.note_room_granted(),
                        FlowSignal::RoomDenied => self.send_buffer.withdraw_large_calls(),
                        FlowSignal::KeepAlive => {}
                        FlowSignal::Receiving => self.note_owner_receiving(),
                    }
                }
                if let Some((slice, bytes_left)) = &slice {
                    bulk.reserve_exact(slice.len() + MAX_PACKET_BYTES.min(*bytes_left));
                    bulk.extend_from_slice(slice);
                }
                if !matches!(slice, Some((_, 0))) {
                    packets.push(messages);
                    continue;
                }
                let whole = std::mem::take(&mut bulk);
                let whole_bytes = whole.len();
                messages.push(codec::decode(&whole).map_err(|_| malformed())?);
                drop(whole);
                packets.push(messages);
                // The message must have been handed over before its room is given back.
                on_packets(std::mem::take(&mut packets), threads);
                if let Some((_room, granted)) = room.take() {
                    window.note_speed(whole_bytes, host.now() - granted);
                }
                self.note_large_message(false);
                yield_if_due(whole_bytes).await;
            }
            let window_bytes = window.bytes();
            if std::mem::replace(&mut announced_bytes, window_bytes) != window_bytes {
                self.send_buffer.signal(FlowSignal::Window(window_bytes));
            }
            on_packets(packets, threads);
            if bulk.is_empty() && buffer.is_empty() {
                unreported_since = None;
            }
            if size > MAX_KEPT_BUFFER_BYTES.max(read_bytes)
                || buffer.capacity() > MAX_KEPT_BUFFER_BYTES.max(read_bytes)
            {
                buffer = BytesMut::from(&buffer[..]);
            }
            yield_if_due(size).await;
            if is_owner {
                self.send_buffer.until_not_full().await;
            }
        }
    }

    /// Answers the peer's request for room, and returns the room if it was granted.
    async fn make_room(
        &self,
        window: &LinkWindow<'a>,
        bytes: usize,
    ) -> Option<SemaphorePermit<'a>> {
        self.note_large_message(true);
        let room = window.make_room(bytes);
        let room = match self.end {
            LinkEnd::Relay { .. } => Some(room.await),
            LinkEnd::Owner => self.context.host.timeout(CALL_ROOM_TIMEOUT, room).await,
        };
        let answer = if room.is_some() { FlowSignal::RoomGranted } else { FlowSignal::RoomDenied };
        self.send_buffer.signal(answer);
        room
    }

    fn note_owner_receiving(&self) {
        if let LinkEnd::Relay { is_owner_receiving, .. } = self.end {
            is_owner_receiving.store(true, Relaxed);
        }
    }

    fn note_large_message(&self, is_expected: bool) {
        if let LinkEnd::Relay { expects_large_answer, .. } = self.end {
            expects_large_answer.store(is_expected, Relaxed);
        }
    }
}
