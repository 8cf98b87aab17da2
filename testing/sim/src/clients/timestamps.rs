//! What chunks show that a history has no words for: the records' timestamps, and where a read
//! begins that did not ask for a number.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::stream::{Chunk, Info, Start};
use freshet_core::{Seq, StreamId, Timestamp};

/// Of the first record of each span that any client has read.
#[derive(Default)]
pub struct Timestamps(BTreeMap<(StreamId, Seq), Timestamp>);

impl Timestamps {
    pub fn check_start(&self, from: Start, Chunk { info, start, spans }: &Chunk) {
        let is_right = match from {
            Start::At(seq) | Start::Offset(freshet_core::Offset { seq, .. }) => *start == seq,
            Start::Oldest => *start == info.first,
            Start::Last(count) => *start == Seq(info.next.0.saturating_sub(count)).max(info.first),
            Start::Time(since) => {
                let mut skipped = self.0.range((info.id, info.first)..(info.id, *start));
                skipped.all(|(_, &at)| at < since) && spans.iter().all(|s| s.timestamp >= since)
            }
        };
        assert!(is_right, "a read of {} from {from:?} began at {start}", info.id);
    }

    /// The last record that the stream has lost, if its retention was not over by `latest`.
    pub fn trimmed_young(&self, info: &Info, latest: Timestamp) -> Option<Seq> {
        let kept = Duration::from_secs(info.settings.retention?.as_secs());
        let mut trimmed = self.0.range((info.id, Seq(0))..(info.id, info.first));
        trimmed.next_back().filter(|&(_, &at)| latest < at + kept).map(|(&(_, seq), _)| seq)
    }

    /// No node's clock has passed `latest`.
    pub fn check_spans(&mut self, chunk: &Chunk, latest: Timestamp) {
        let (id, mut reached) = (chunk.info.id, chunk.start);
        for span in &chunk.spans {
            assert_eq!(span.first, reached, "a chunk of stream {id} has a gap");
            assert!(span.timestamp <= latest, "record {} of {id} is from the future", span.first);
            reached = span.end();
            let key = (id, span.first);
            let neighbour = |(&(of, _), &at): (&(StreamId, Seq), &_)| (of == id).then_some(at);
            let before = self.0.range(..=key).next_back().and_then(neighbour);
            let after = self.0.range(key..).next().and_then(neighbour);
            let in_order = before.into_iter().chain([span.timestamp]).chain(after).is_sorted();
            assert!(in_order, "the timestamp of record {} of {id} is out of order", span.first);
            self.0.insert(key, span.timestamp);
        }
    }
}
