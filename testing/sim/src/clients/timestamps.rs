//! What chunks show that a history has no words for: the records' timestamps, and where a read
//! begins that did not ask for a number.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::stream::{Chunk, Info, Page, Read, Start};
use freshet_core::{Seq, StreamId, Timestamp};

/// Of the first record of each span that any client has read.
#[derive(Default)]
pub struct Timestamps(BTreeMap<(StreamId, Seq), Timestamp>);

impl Timestamps {
    pub fn check_start(&self, from: Start, Chunk { info, start, spans }: &Chunk) {
        let is_right = match from {
            Start::At(seq)
            | Start::PeekAt(seq)
            | Start::Offset(freshet_core::Offset { seq, .. }) => *start == seq,
            Start::Snapshot => unreachable!("no client reads from a snapshot"),
            Start::Oldest => *start == info.first,
            Start::Last(count) => *start == Seq(info.next.0.saturating_sub(count)).max(info.first),
            Start::Time(since) => {
                let mut skipped = self.0.range((info.id, info.first)..(info.id, *start));
                skipped.all(|(_, &at)| at < since) && spans.iter().all(|s| s.timestamp >= since)
            }
        };
        assert!(is_right, "a read of {} from {from:?} began at {start}", info.id);
    }

    /// A page lies within its range and its limits, leaves out nothing at its near end, and denies nothing
    /// at its far end.
    pub fn check_page(&self, read: &Read, page: &Page) {
        let (Chunk { info, start, spans }, end) = (&page.chunk, page.chunk.end());
        let paging = read.paging.expect("only a read with paging gets a page");
        let last = paging.before.map_or(info.next, |before| before.seq.min(info.next));
        let (first, since) = match read.from {
            Start::At(seq)
            | Start::PeekAt(seq)
            | Start::Offset(freshet_core::Offset { seq, .. }) => (seq, Timestamp(0)),
            Start::Snapshot => unreachable!("no client reads from a snapshot"),
            Start::Oldest => (info.first, Timestamp(0)),
            Start::Last(count) => (Seq(last.0.saturating_sub(count)).max(info.first), Timestamp(0)),
            Start::Time(since) => (info.first, since),
        };
        let times = since..paging.until.unwrap_or(Timestamp(u64::MAX));
        // Whether a record among these numbers is sure to be in the range.
        let has_any = |from: Seq, to: Seq| {
            let is_timed = times != (Timestamp(0)..Timestamp(u64::MAX));
            let known = || self.0.range((info.id, from)..(info.id, to));
            from < to && (!is_timed || known().any(|(_, at)| times.contains(at)))
        };
        let (older, newer) = match spans.is_empty() {
            true => (has_any(first, last), has_any(first, last)),
            false => (has_any(first, *start), has_any(end, last)),
        };
        let (near, far) = if paging.backwards { (newer, older) } else { (older, newer) };
        let bytes = page.chunk.records().map(|record| record.size() as u64).sum::<u64>();
        let is_right = !near
            && if page.more { !spans.is_empty() } else { !far }
            && (spans.is_empty() || first <= *start && end <= last)
            && spans.iter().all(|span| times.contains(&span.timestamp))
            && paging.limit.is_none_or(|limit| end - *start <= limit.get())
            && paging.max_bytes.is_none_or(|most| bytes <= most.get() || end - *start == 1);
        assert!(is_right, "{read:?} gave {start}..{end} of {info:?}, and more: {}", page.more);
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
