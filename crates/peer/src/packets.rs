//! The packets in which messages travel over a link.
//!
//! A packet is one checksummed frame. It holds any [signals](super::wire::FlowSignal) of flow control, perhaps a slice of a
//! [bulk](super::bulk) message, and then any number of whole messages. So an update or an acknowledgement waits
//! for one slice, and not for every large read that was answered before it. HTTP/2 interleaves frames for the
//! same reason.

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::{codec, mock_release};
use freshet_storage::frame;

use super::wire::PacketHeader;

/// A buffer that has grown past this is not kept, because a node may have a thousand links.
pub(super) const MAX_KEPT_BUFFER_BYTES: usize = 256 << 10;

/// Encodes a packet. `messages` appends the whole messages.
pub(super) fn encode_packet(
    packet: &mut Vec<u8>,
    version: ClusterVersion,
    header: &PacketHeader<Bytes>,
    messages: impl FnOnce(&mut Vec<u8>),
) {
    frame::write(packet, |payload| {
        let start = payload.len();
        codec::encode(header, payload);
        messages(payload);
        if version.is_mock() {
            mock_release::scramble(&mut payload[start..]);
        }
    });
}

/// A packet's header and messages, if its checksum is right.
pub(super) fn open_packet(packet: &Bytes, version: ClusterVersion) -> Option<Bytes> {
    let payload = frame::read(packet)?;
    Some(if version.is_mock() { mock_release::scrambled(&payload).into() } else { payload })
}
