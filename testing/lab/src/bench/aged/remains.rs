//! Looks into objects as an auditor would, with no help from the code that wrote them: finds their
//! zstd frames, and the records in those.

use std::collections::HashMap;
use std::time::Duration;

use memchr::memmem;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// What precedes the random ID in each record.
const BEFORE_ID: &[u8] = br#","id":""#;

/// A record's ID and the beginning of its text, which no other record shares.
type Fingerprint = [u8; 38];

/// Some records that must leave the bucket, each with the time at which it was deleted or expires.
#[derive(Default)]
pub struct DeadRecords(HashMap<Fingerprint, Duration>);

impl DeadRecords {
    pub fn add(&mut self, record: &[u8], died: Duration) {
        self.0.extend(fingerprints(record).map(|it| (it, died)));
    }

    /// The earliest time at which one of them died that the object still holds.
    pub fn earliest_in(&self, object: &[u8]) -> Option<Duration> {
        let earliest = |raw: Vec<u8>| fingerprints(&raw).filter_map(|it| self.0.get(&it)).min();
        frames(object).filter_map(|(_, raw)| earliest(raw)).min().copied()
    }
}

/// The size of an object's blocks of records, as stored.
pub fn record_bytes(object: &[u8]) -> usize {
    let records = frames(object).filter(|(_, raw)| fingerprints(raw).next().is_some());
    records.map(|(stored_bytes, _)| stored_bytes).sum()
}

fn fingerprints(bytes: &[u8]) -> impl Iterator<Item = Fingerprint> {
    let starts = memmem::find_iter(bytes, BEFORE_ID).map(|at| at + BEFORE_ID.len());
    starts.filter_map(|start| bytes[start..].first_chunk().copied())
}

/// The stored size and the contents of each frame.
fn frames(mut rest: &[u8]) -> impl Iterator<Item = (usize, Vec<u8>)> {
    let mut zstd = zstd::zstd_safe::DCtx::create();
    std::iter::from_fn(move || {
        loop {
            rest = &rest[memmem::find(rest, &ZSTD_MAGIC)?..];
            let frame = first_frame(&mut zstd, rest);
            rest = &rest[frame.as_ref().map_or(1, |(stored_bytes, _)| *stored_bytes)..];
            if frame.is_some() {
                return frame;
            }
        }
    })
}

fn first_frame(zstd: &mut zstd::zstd_safe::DCtx, bytes: &[u8]) -> Option<(usize, Vec<u8>)> {
    let stored = &bytes[..zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?];
    let mut raw =
        Vec::with_capacity(zstd::zstd_safe::get_frame_content_size(stored).ok()?? as usize);
    zstd.decompress(&mut raw, stored).ok()?;
    Some((stored.len(), raw))
}
