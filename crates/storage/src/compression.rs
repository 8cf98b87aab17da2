//! zstd at its first level, with one context for each thread: making one costs more than a small
//! block does.

use std::cell::RefCell;
use std::io::Cursor;

use freshet_core::mock_release;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{compress_bound, find_frame_compressed_size};

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Compresses `raw` onto the end of `bytes`, which first grows by enough for the worst case.
pub fn compress(raw: &[u8], bytes: &mut Vec<u8>) {
    bytes.reserve(compress_bound(raw.len()));
    let mut end = Cursor::new(bytes);
    end.set_position(end.get_ref().len() as u64);
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_to_buffer(raw, &mut end));
    compressed.expect("there is room for any result");
}

/// What a block of the [mock release](mock_release) begins with. No frame of zstd does.
const MOCK_TAG: u8 = 0;

pub fn compress_as_mock(raw: &[u8], bytes: &mut Vec<u8>) {
    bytes.push(MOCK_TAG);
    compress(&mock_release::scrambled(raw), bytes);
}

/// The size of the compressed block that `stored` begins with.
pub fn frame_bytes(stored: &[u8]) -> Option<usize> {
    let tag_bytes = usize::from(stored.first() == Some(&MOCK_TAG));
    Some(tag_bytes + find_frame_compressed_size(&stored[tag_bytes..]).ok()?)
}

/// `None` unless the result has exactly `raw_bytes`.
pub fn decompress(stored: &[u8], raw_bytes: usize) -> Option<Vec<u8>> {
    if let (true, [MOCK_TAG, frame @ ..]) = (mock_release::IS_BUILT, stored) {
        return decompress(frame, raw_bytes).map(|raw| mock_release::scrambled(&raw));
    }
    let raw = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(stored, raw_bytes)).ok()?;
    (raw.len() == raw_bytes).then_some(raw)
}
