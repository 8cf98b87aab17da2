//! The bytes of a record, as a pure function of the seed, the stream and the record's number.
//!
//! A reader works out what it should have got, so nothing that was sent needs to be kept.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use crate::Sizes;

const OPENING: &[u8] = br#"{"n":"#;
const CLOSING: &[u8] = br#""}"#;

#[rustfmt::skip]
const WORDS: [&str; 64] = [
    "the", "of", "and", "to", "in", "is", "that", "for", "it", "as", "with", "was", "on", "be",
    "at", "by", "this", "have", "from", "or", "one", "had", "not", "but", "what", "all", "were",
    "when", "there", "can", "order", "user", "request", "value", "update", "account", "message",
    "status", "result", "change", "file", "token", "session", "error", "number", "system", "time",
    "people", "water", "river", "before", "through", "because", "between", "should", "another",
    "question", "answer", "window", "morning", "payment", "shipped", "pending", "complete",
];

/// The records of one stream.
#[derive(Clone, Copy, Debug)]
pub struct Content {
    key: u64,
    sizes: Sizes,
}

impl Content {
    pub fn new(seed: u64, stream: u64, sizes: Sizes) -> Self {
        let spread = Xoshiro256PlusPlus::seed_from_u64(stream).next_u64();
        Self { key: seed ^ spread, sizes }
    }

    /// A random number that is the stream's own.
    pub fn key(&self) -> u64 {
        self.key
    }

    /// Adds a record to `out`: one line of JSON with its number, a random ID and some prose, so
    /// that it compresses about as well as an application's event.
    pub fn write(&self, number: u64, out: &mut Vec<u8>) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.key.wrapping_add(number));
        let size = match (self.sizes, rng.random_range(0..10_000)) {
            (Sizes::Small, _) => rng.random_range(80..=120),
            (Sizes::Messages, _) => rng.random_range(160..=320),
            (Sizes::Mixed, 0) => rng.random_range(64 << 10..=1 << 20),
            (Sizes::Mixed, 1..=200) => rng.random_range(160..=4 << 10),
            (Sizes::Mixed, _) => rng.random_range(48..=160),
        };
        let text_end = out.len() + size - CLOSING.len();
        out.reserve(size + 16);

        out.extend_from_slice(OPENING);
        out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        out.extend_from_slice(br#","id":""#);
        let id = rng.next_u64();
        let digits = if matches!(self.sizes, Sizes::Messages) { 16 } else { 12 };
        out.extend((0..digits).map(|digit| b"0123456789abcdef"[(id >> (4 * digit)) as usize % 16]));
        out.extend_from_slice(br#"","text":""#);
        while out.len() < text_end {
            out.extend_from_slice(WORDS[rng.next_u32() as usize % WORDS.len()].as_bytes());
            out.push(b' ');
        }
        out.truncate(text_end);
        out.extend_from_slice(CLOSING);
    }

    pub fn record(&self, number: u64) -> Vec<u8> {
        let mut record = Vec::new();
        self.write(number, &mut record);
        record
    }
}

/// How a body holds its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// One after another. An append has only one.
    Text,
    /// As an array.
    Json,
}

impl Framing {
    pub fn body(self, content: Content, records: Range<u64>) -> Vec<u8> {
        if self == Self::Text {
            return content.record(records.start);
        }
        let mut body = Vec::with_capacity(192);
        for record in records {
            body.push(if body.is_empty() { b'[' } else { b',' });
            content.write(record, &mut body);
        }
        body.push(b']');
        body
    }
}

/// The number that the record at the start of `bytes` gives itself.
pub fn claimed_number(bytes: &[u8]) -> Option<u64> {
    let digits = bytes.strip_prefix(OPENING)?.split(|&byte| byte == b',').next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_depends_on_its_seed_stream_and_number_and_on_nothing_else() {
        let record = |seed, stream, number| Content::new(seed, stream, Sizes::Small).record(number);
        assert_eq!(record(1, 2, 3), record(1, 2, 3));
        for other in [record(2, 2, 3), record(1, 3, 3), record(1, 2, 4)] {
            assert_ne!(record(1, 2, 3), other);
        }
    }

    #[test]
    fn messages_have_240_bytes_and_compress_about_threefold() {
        let record =
            |number: u64| Content::new(1, number / 60, Sizes::Messages).record(number % 60);
        let block = Vec::from_iter((0..270).flat_map(record));
        assert!((230..250).contains(&(block.len() / 270)));
        let ratio = block.len() as f64 / zstd::bulk::compress(&block, 1).unwrap().len() as f64;
        assert!((2.7..3.3).contains(&ratio), "{ratio}");
    }

    #[test]
    fn mixed_records_are_json_from_tens_of_bytes_up_to_the_limit() {
        let content = Content::new(1, 1, Sizes::Mixed);
        let sizes = Vec::from_iter((0..50_000).map(|number| {
            let record = content.record(number);
            let json: serde_json::Value = serde_json::from_slice(&record).unwrap();
            assert_eq!(json["n"], number);
            assert_eq!(claimed_number(&record), Some(number));
            record.len()
        }));
        assert_eq!(sizes.iter().min(), Some(&48));
        assert!((64 << 10..=1 << 20).contains(sizes.iter().max().unwrap()));
    }
}
