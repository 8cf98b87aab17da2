//! Messages over a connection, gathered into checksummed packets.
//!
//! Bulky messages form a stream of their own, of which each packet brings one slice. So an update
//! or an acknowledgement waits for a slice, and not for every large read that was answered first.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use freshet_admission::{MemoryPermit, MemoryPool, Priority, Tenant};
use freshet_core::codec;
use freshet_host::{Host, yield_now};
use freshet_storage::frame;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// A busy link writes no more often than this. System calls are most of what relaying costs, and
/// the store takes a hundred times as long.
const GATHER: Duration = Duration::from_micros(500);
/// A backlog is cut into packets of about this size. A peer acts only on whole packets, and would
/// fall silent for as long as one ever larger packet took to arrive.
const PACKET_BYTES: usize = 32 << 10;
/// The most of a bulky message that goes into one packet.
const SLICE_BYTES: usize = 16 << 10;
/// How long one message that is not sent as bulky should hold up the link.
const TURN: Duration = Duration::from_millis(100);
/// The largest answer to a read, in turns. On a slow link a few whole chunks would otherwise keep
/// the reads behind them waiting past their deadline.
const TURNS_PER_READ: usize = 4;
/// The writing of a smaller packet says little about the link's speed.
const MEASURED_BYTES: usize = 2 << 10;
/// With this much unsent, whatever can be refused is.
const CONGESTED_BYTES: usize = 32 << 20;
/// With this much, the peer is not reading and the link is given up.
const BROKEN_BYTES: usize = 96 << 20;
/// Where outboxes share a pool, each link counts as a tenant of it. These stand in for the two sizes
/// above when memory is short, so that any number of peers can stall at once.
const CONGESTED: Priority = Priority::fraction(2, 3);
const BROKEN: Priority = Priority::fraction(7, 8);
/// A link is never given up for less than the largest append's update.
const NEVER_BROKEN_BYTES: usize = 10 << 20;
const LARGEST_PACKET_BYTES: usize = 2 * BROKEN_BYTES;
/// A few milliseconds of calls. A link with a backlog must not keep the log's writer waiting, nor
/// its own outbox, which shares its task.
const YIELD_AFTER_BYTES: usize = 128 << 10;
/// A buffer that has grown past this is not kept: a node may have a thousand links.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    filled: Notify,
}

#[derive(Default)]
struct State {
    /// Whole packets' worth of messages, which go before those in `unsent`.
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    unsent: Vec<u8>,
    bulky: VecDeque<(Bytes, Option<MemoryPermit>)>,
    bulky_bytes: usize,
    /// What the link carries in a [`TURN`], going by the last packet that was measured.
    turn_bytes: Option<usize>,
    /// None in a relay's outbox, whose calls are counted until they are answered.
    memory: Option<MemoryPermit>,
    closed: bool,
}

impl State {
    fn bytes(&self) -> usize {
        self.full_bytes + self.unsent.len() + self.bulky_bytes
    }

    /// Moves the next packet's messages into an empty buffer. Returns whether more are waiting.
    fn take_messages(&mut self, messages: &mut Vec<u8>) -> bool {
        let Some(full) = self.full.pop_front() else {
            std::mem::swap(messages, &mut self.unsent);
            return false;
        };
        self.full_bytes -= full.len();
        *messages = full;
        true
    }

    /// Whether the pool has no more for this link at this priority.
    fn exceeds(&mut self, priority: Priority) -> bool {
        self.update_memory();
        self.memory.as_ref().is_some_and(|own| !own.pool().admits(own.tenant(), priority))
    }

    fn update_memory(&mut self) {
        let bytes = self.bytes();
        self.memory.iter_mut().for_each(|memory| memory.resize(bytes));
    }

    /// The next slice, and whether it ends its message.
    fn take_slice(&mut self) -> (Bytes, bool) {
        let Some((message, _)) = self.bulky.front_mut() else { return (Bytes::new(), false) };
        let slice = message.split_to(message.len().min(SLICE_BYTES));
        self.bulky_bytes -= slice.len();
        (slice, self.bulky.pop_front_if(|(rest, _)| rest.is_empty()).is_some())
    }
}

impl Outbox {
    /// An outbox that shares `pool` with those to other processes than `peer`.
    pub fn within(pool: &Arc<MemoryPool>, peer: u64) -> Self {
        let memory = Some(pool.charge(Tenant::from_hash(peer), 0));
        Self { state: Mutex::new(State { memory, ..State::default() }), ..Self::default() }
    }

    pub fn send(&self, message: &impl Serialize) {
        self.fill(|state| codec::encode(message, &mut state.unsent));
    }

    /// Lets later messages overtake this one, if it is longer than a slice.
    pub fn send_bulky(&self, message: &impl Serialize, memory: Option<MemoryPermit>) {
        let mut bytes = Vec::new();
        codec::encode(message, &mut bytes);
        self.fill(|state| {
            if bytes.len() <= SLICE_BYTES {
                state.unsent.extend(bytes);
            } else {
                state.bulky_bytes += bytes.len();
                state.bulky.push_back((bytes.into(), memory));
            }
        });
    }

    fn fill(&self, add: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        let was_empty = state.bytes() == 0;
        if state.unsent.len() >= PACKET_BYTES {
            let full =
                std::mem::replace(&mut state.unsent, Vec::with_capacity(PACKET_BYTES * 9 / 8));
            state.full_bytes += full.len();
            state.full.push_back(full);
        }
        add(&mut state);
        let broken = state.bytes() > NEVER_BROKEN_BYTES
            && (state.bytes() > BROKEN_BYTES || state.exceeds(BROKEN));
        drop(state);
        if broken {
            self.close();
        } else if was_empty {
            self.filled.notify_one();
        }
    }

    pub fn is_congested(&self) -> bool {
        let mut state = self.state.lock();
        state.bytes() > CONGESTED_BYTES || state.bytes() > 0 && state.exceeds(CONGESTED)
    }

    /// About the most that can be sent at once without holding up what follows.
    pub fn turn_bytes(&self) -> usize {
        self.state.lock().turn_bytes.unwrap_or(SLICE_BYTES).max(MEASURED_BYTES)
    }

    /// The most bytes of records to put into the answer to one read.
    pub fn read_bytes(&self) -> usize {
        let measured = self.state.lock().turn_bytes;
        measured.map_or(usize::MAX, |turn| turn.max(MEASURED_BYTES).saturating_mul(TURNS_PER_READ))
    }

    pub fn close(&self) {
        *self.state.lock() = State { closed: true, ..State::default() };
        self.filled.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Writes until the outbox is closed. `trailer` may add a message to each packet.
    pub async fn drain(
        &self,
        host: &Host,
        mut to: impl AsyncWrite + Unpin,
        trailer: impl Fn(&mut Vec<u8>),
    ) -> io::Result<()> {
        let (mut messages, mut packet) = (Vec::new(), Vec::new());
        while !self.is_closed() {
            let (has_more, (slice, is_last)) = {
                let mut state = self.state.lock();
                let has_more = state.take_messages(&mut messages);
                state.update_memory();
                (has_more, state.take_slice())
            };
            if messages.is_empty() && slice.is_empty() {
                self.filled.notified().await;
                continue;
            }
            let gathered = (slice.is_empty() && !has_more).then(|| host.sleep(GATHER));
            frame::write(&mut packet, |payload| {
                codec::encode(&(&slice, is_last), payload);
                payload.extend_from_slice(&messages);
                trailer(payload);
            });
            let begun = host.now();
            to.write_all(&packet).await?;
            to.flush().await?;
            if packet.len() >= MEASURED_BYTES {
                let packets = TURN.div_duration_f32(host.now() - begun);
                self.state.lock().turn_bytes = Some((packet.len() as f32 * packets) as usize);
            }
            for buffer in [&mut messages, &mut packet] {
                buffer.clear();
                buffer.shrink_to(KEPT_BYTES);
            }
            OptionFuture::from(gathered).await;
        }
        Ok(())
    }
}

/// Reads until the connection ends. `progress` is called whenever bytes arrive, and `receive` with
/// the messages of each packet.
pub(crate) async fn read_packets<T: DeserializeOwned>(
    mut from: impl AsyncRead + Unpin,
    progress: impl Fn(),
    mut receive: impl FnMut(&mut dyn Iterator<Item = T>),
) -> io::Result<()> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a packet is malformed");
    let (mut buffer, mut bulky) = (BytesMut::new(), Vec::new());
    let mut unyielded_bytes = 0;
    loop {
        let size = frame::size(&buffer).unwrap_or(frame::HEADER_BYTES);
        if size + bulky.len() > LARGEST_PACKET_BYTES {
            return Err(malformed());
        }
        if buffer.len() < size {
            buffer.reserve((size - buffer.len()).max(16 << 10));
            if from.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
            progress();
            continue;
        }
        let packet = frame::read(&buffer.split_to(size).freeze()).ok_or_else(malformed)?;
        let mut rest = &packet[..];
        let (slice, is_last): (&[u8], bool) = codec::take(&mut rest).map_err(|_| malformed())?;
        bulky.extend_from_slice(slice);
        let whole = is_last.then(|| codec::decode(&std::mem::take(&mut bulky)));
        let whole = whole.transpose().map_err(|_| malformed())?;
        receive(&mut std::iter::from_fn(|| codec::take(&mut rest).ok()).chain(whole));
        if !rest.is_empty() {
            return Err(malformed());
        }
        if size > KEPT_BYTES {
            buffer = BytesMut::from(&buffer[..]);
        }
        unyielded_bytes += size;
        if unyielded_bytes > YIELD_AFTER_BYTES {
            unyielded_bytes = 0;
            yield_now().await;
        }
    }
}
