//! zstd at its first level, with one context for each thread: making one costs more than a small
//! block does.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(raw: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(raw)).expect("any bytes can be compressed")
}

/// `None` unless the result has exactly `raw_bytes`.
pub fn decompress(stored: &[u8], raw_bytes: usize) -> Option<Vec<u8>> {
    let raw = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(stored, raw_bytes)).ok()?;
    (raw.len() == raw_bytes).then_some(raw)
}
