//! The packets in which messages travel over a link.
//!
//! A packet is one checksummed frame. It holds a slice of a *bulk* message, which may be empty, and
//! then any number of whole messages. So an update or an acknowledgement waits for one slice, and not
//! for every large read that was answered before it. HTTP/2 interleaves frames for the same reason.

use std::io;

use bytes::{Bytes, BytesMut};
use freshet_core::codec;
use freshet_host::yield_now;
use freshet_storage::frame;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

/// The most that a packet and an unfinished bulk message may take together.
const MAX_PACKET_BYTES: usize = 192 << 20;
/// A buffer that has grown past this is not kept, because a node may have a thousand links.
pub(super) const MAX_KEPT_BUFFER_BYTES: usize = 256 << 10;
const MIN_READ_BYTES: usize = 16 << 10;
/// The reader yields after this much, which is a few milliseconds of calls. A link with a backlog
/// must not starve the WAL writer, nor the link's own writing, which shares the reader's task.
const YIELD_AFTER_BYTES: usize = 128 << 10;

/// Encodes a packet. `bytes_left` is how much of its bulk message follows `slice`, and `messages`
/// appends the whole messages.
pub(super) fn encode_packet(
    packet: &mut Vec<u8>,
    slice: &Bytes,
    bytes_left: usize,
    messages: impl FnOnce(&mut Vec<u8>),
) {
    frame::write(packet, |payload| {
        codec::encode(&(slice, bytes_left), payload);
        messages(payload);
    });
}

/// Reads until the connection ends. `on_bytes` is called whenever bytes arrive, and `on_packet` with
/// the messages of each packet. Nothing more is read until the future from `until_ready` has ended.
pub(crate) async fn read_packets<T: DeserializeOwned, R: Future<Output = ()>>(
    mut reader: impl AsyncRead + Unpin,
    on_bytes: impl Fn(),
    mut on_packet: impl FnMut(&mut dyn Iterator<Item = T>),
    until_ready: impl Fn() -> R,
) -> io::Result<()> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a packet is malformed");
    let mut buffer = BytesMut::new();
    let mut bulk = Vec::new();
    let mut unyielded_bytes = 0;
    loop {
        let size = frame::size(&buffer).unwrap_or(frame::HEADER_BYTES);
        if size + bulk.len() > MAX_PACKET_BYTES {
            return Err(malformed());
        }
        if buffer.len() < size {
            buffer.reserve((size - buffer.len()).max(MIN_READ_BYTES));
            if reader.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
            on_bytes();
            continue;
        }
        let packet = frame::read(&buffer.split_to(size).freeze()).ok_or_else(malformed)?;
        let mut rest = &packet[..];
        let (slice, bytes_left): (&[u8], usize) =
            codec::take(&mut rest).map_err(|_| malformed())?;
        bulk.reserve_exact(slice.len() + bytes_left.min(MAX_PACKET_BYTES));
        bulk.extend_from_slice(slice);
        let is_last = !slice.is_empty() && bytes_left == 0;
        let whole = is_last.then(|| codec::decode(&std::mem::take(&mut bulk)));
        let whole = whole.transpose().map_err(|_| malformed())?;
        on_packet(&mut std::iter::from_fn(|| codec::take(&mut rest).ok()).chain(whole));
        if !rest.is_empty() {
            return Err(malformed());
        }
        if size > MAX_KEPT_BUFFER_BYTES {
            buffer = BytesMut::from(&buffer[..]);
        }
        unyielded_bytes += size;
        if unyielded_bytes > YIELD_AFTER_BYTES {
            unyielded_bytes = 0;
            yield_now().await;
        }
        until_ready().await;
    }
}
