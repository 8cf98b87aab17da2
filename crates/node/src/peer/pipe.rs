//! Messages over a connection, gathered into checksummed packets.

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use freshet_core::codec;
use freshet_host::Host;
use freshet_storage::frame;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// A busy link writes no more often than this. System calls are most of what relaying costs, and
/// the store takes a hundred times as long.
const GATHER: Duration = Duration::from_micros(500);
/// With this much unsent, whatever can be refused is.
const CONGESTED_BYTES: usize = 32 << 20;
/// With this much, the peer is not reading and the link is given up.
const BROKEN_BYTES: usize = 96 << 20;
const LARGEST_PACKET_BYTES: usize = 2 * BROKEN_BYTES;
/// A buffer that has grown past this is not kept: a node may have a thousand links.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    /// Lowers [`CONGESTED_BYTES`] on a node that has little memory.
    budget_bytes: Option<usize>,
}

#[derive(Default)]
struct State {
    unsent: Vec<u8>,
    closed: bool,
}

impl Outbox {
    pub fn within(budget_bytes: usize) -> Self {
        Self { budget_bytes: Some(budget_bytes.min(CONGESTED_BYTES)), ..Self::default() }
    }

    pub fn send(&self, message: &impl Serialize) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        let was_empty = state.unsent.is_empty();
        codec::encode(message, &mut state.unsent);
        let broken = state.unsent.len() > BROKEN_BYTES;
        drop(state);
        if broken {
            self.close();
        } else if was_empty {
            self.filled.notify_one();
        }
    }

    pub fn is_congested(&self) -> bool {
        self.state.lock().unsent.len() > self.budget_bytes.unwrap_or(CONGESTED_BYTES)
    }

    pub fn close(&self) {
        *self.state.lock() = State { unsent: Vec::new(), closed: true };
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
            std::mem::swap(&mut messages, &mut self.state.lock().unsent);
            if messages.is_empty() {
                self.filled.notified().await;
                continue;
            }
            let gathered = host.sleep(GATHER);
            frame::write(&mut packet, |payload| {
                payload.extend_from_slice(&messages);
                trailer(payload);
            });
            to.write_all(&packet).await?;
            to.flush().await?;
            for buffer in [&mut messages, &mut packet] {
                buffer.clear();
                buffer.shrink_to(KEPT_BYTES);
            }
            gathered.await;
        }
        Ok(())
    }
}

/// Reads until the connection ends. `progress` is called whenever bytes arrive, and `receive` with
/// the messages of each packet.
pub(super) async fn read_packets<T: DeserializeOwned>(
    mut from: impl AsyncRead + Unpin,
    progress: impl Fn(),
    mut receive: impl FnMut(&mut dyn Iterator<Item = T>),
) -> io::Result<()> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a packet is malformed");
    let mut buffer = BytesMut::new();
    loop {
        let size = frame::size(&buffer).unwrap_or(frame::HEADER_BYTES);
        if size > LARGEST_PACKET_BYTES {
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
        receive(&mut std::iter::from_fn(|| codec::take(&mut rest).ok()));
        if !rest.is_empty() {
            return Err(malformed());
        }
        if size > KEPT_BYTES {
            buffer = BytesMut::from(&buffer[..]);
        }
    }
}
