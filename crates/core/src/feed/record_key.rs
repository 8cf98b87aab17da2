//! Records' keys, by which a consumer recognises a record that it has dealt with, even after a restore.
//!
//! A stream's ID and a record's number will not do. A restore by prefix gives the same records another ID, and a whole
//! restore gives the same ID and numbers to other records. So a key has the tag under which the record was *first* stored.
//!
//! A snapshot that is put back gives even that tag and number to another record. Only their [salts](crate::Salt) differ,
//! and a stream forgets its older salts. So a key has the record's content instead.

use xxhash_rust::xxh3::xxh3_128;

use crate::{Offset, Record, Seq, Span, StreamName, StreamTag};

/// The keys of the records in these `spans` of the stream with this `name`, whose own tag is `own`. It begins with the records of its
/// `originals`, nearest first.
pub fn record_keys(
    name: &StreamName,
    own: StreamTag,
    originals: &[Offset],
    spans: &[Span],
) -> Vec<String> {
    let key = |(seq, record): (Seq, Record)| {
        let first = originals.iter().rfind(|end| seq < end.seq).map_or(own, |end| end.tag);
        // A tag has only 40 bits, so two of a million streams may well have the same. Their names differ.
        // Consumers have saved the results, so this must never change.
        let (headers, body) = (xxh3_128(record.headers.packed()), xxh3_128(record.body));
        let text = format!("{name}\n{}\n{}\n{headers}\n{body}", first.0, seq.0);
        format!("{:032x}", xxh3_128(text.as_bytes()))
    };
    let records =
        spans.iter().flat_map(|span| (span.first.0..).map(Seq).zip(span.bodies.records()));
    records.map(key).collect()
}
