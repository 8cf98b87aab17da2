//! Records' keys, by which a consumer recognises a record that it has dealt with, even after a restore.
//!
//! A stream's ID and a record's number will not do. A restore by prefix gives the same records another ID, and a whole
//! restore gives the same ID and numbers to other records. So a key has the tag under which the record was *first* stored.

use xxhash_rust::xxh3::xxh3_128;

use crate::{Offset, Seq, StreamName, StreamTag};

/// The keys of the `records` of the stream with this `name`, whose own tag is `own`. It begins with the records of its
/// `originals`, nearest first.
pub fn record_keys(
    name: &StreamName,
    own: StreamTag,
    originals: &[Offset],
    records: impl Iterator<Item = Seq>,
) -> Vec<String> {
    let key = |seq: Seq| {
        let first = originals.iter().rfind(|end| seq < end.seq).map_or(own, |end| end.tag);
        // A tag has only 40 bits, so two of a million streams may well have the same. Their names differ.
        // Consumers have saved the results, so this must never change.
        format!("{:032x}", xxh3_128(format!("{name}\n{}\n{}", first.0, seq.0).as_bytes()))
    };
    records.map(key).collect()
}
