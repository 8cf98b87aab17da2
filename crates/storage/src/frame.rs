//! Bytes that say how long they are, and whether they have been damaged.

use bytes::Bytes;

/// A length and a checksum of that length and the payload, both little-endian.
pub const HEADER_BYTES: usize = 8;

/// Adds a frame to `bytes`, around whatever `fill` adds.
pub fn write(bytes: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    fill(bytes);
    let (header, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("no frame nears 4 GiB").to_le_bytes();
    header[..4].copy_from_slice(&length);
    header[4..].copy_from_slice(&checksum(&length, payload));
}

/// The size of the whole frame that begins `bytes`, once its header is there.
pub fn size(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*bytes.get(..HEADER_BYTES)?.first_chunk()?);
    Some(HEADER_BYTES + length as usize)
}

/// The payload of the frame that begins `bytes`, if it is whole and sound.
pub fn read(bytes: &Bytes) -> Option<Bytes> {
    let (header, payload) = bytes.get(..size(bytes)?)?.split_at(HEADER_BYTES);
    (header[4..] == checksum(&header[..4], payload)).then(|| bytes.slice_ref(payload))
}

fn checksum(length: &[u8], payload: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(length), payload).to_le_bytes()
}
