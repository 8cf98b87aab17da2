//! Paging: which records a read selects, and how its page is cut from them.
//!
//! A page is read from one end of a range, its *near* end, towards the *far* end. Whoever holds records
//! (an owner's memory, its runs, a fork's ancestors) gives consecutive spans from the near end, and stops
//! once they are [enough](Selection::enough). Only [`Selection::answer`] cuts them exactly.

use std::num::NonZeroU64;
use std::ops::Range;

use super::{Answer, Chunk, Info, Page, Paging, Read, Refusal, Start};
use crate::{Offset, Seq, Span, Timestamp};

/// The records that a read asks for, once its start and its end have been resolved against the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    pub records: Range<Seq>,
    /// Records with an earlier timestamp are left out.
    pub since: Timestamp,
    pub paging: Option<Paging>,
}

impl Selection {
    pub fn resolve(read: &Read, info: &Info) -> Result<Self, Refusal> {
        let before = read.paging.and_then(|paging| paging.before);
        let end = before.map_or(info.next, |before| before.seq.min(info.next));
        let (start, since) = match read.from {
            // The rules have put the number of any snapshot in its place.
            Start::Oldest | Start::Snapshot => (info.first, Timestamp(0)),
            Start::Time(since) => (info.first, since),
            Start::Last(count) => (Seq(end.0.saturating_sub(count)).max(info.first), Timestamp(0)),
            Start::At(seq) | Start::PeekAt(seq) | Start::Offset(Offset { seq, .. }) => {
                (seq, Timestamp(0))
            }
        };
        if start < info.first {
            Err(Refusal::Trimmed { first: info.first })
        } else if start > info.next {
            Err(Refusal::BeyondTail { next: info.next })
        } else {
            Ok(Self { records: start..end.max(start), since, paging: read.paging })
        }
    }

    pub fn is_backwards(&self) -> bool {
        self.paging.is_some_and(|paging| paging.backwards)
    }

    pub fn until(&self) -> Option<Timestamp> {
        self.paging?.until
    }

    /// Whether a time, and not only a number, bounds the near end.
    pub fn begins_by_time(&self) -> bool {
        if self.is_backwards() { self.until().is_some() } else { self.since > Timestamp(0) }
    }

    /// Whether records with this timestamp lie beyond the far end.
    fn is_beyond(&self, time: Timestamp) -> bool {
        match self.is_backwards() {
            true => time < self.since,
            false => self.until().is_some_and(|until| time >= until),
        }
    }

    /// The most records to fetch. If the far end is a time, the record after the page shows whether there
    /// are more.
    pub fn records_to_fetch(&self) -> u64 {
        let ends_by_time =
            if self.is_backwards() { self.since > Timestamp(0) } else { self.until().is_some() };
        let limit = self.paging.and_then(|paging| paging.limit);
        limit.map_or(u64::MAX, |limit| limit.get().saturating_add(ends_by_time.into()))
    }

    /// The part of the range in which the records to fetch must lie.
    pub fn reach(&self) -> Range<Seq> {
        let Range { start, end } = self.records;
        let count = if self.begins_by_time() { u64::MAX } else { self.records_to_fetch() };
        match self.is_backwards() {
            true => start.max(Seq(end.0.saturating_sub(count)))..end,
            false => start..end.min(start + count),
        }
    }

    /// A count of what has been fetched, for a page that also ends at about `chunk_bytes`.
    pub fn budget(&self, chunk_bytes: usize) -> PageBudget<'_> {
        let max_bytes = self.paging.and_then(|paging| paging.max_bytes);
        let bytes = max_bytes.map_or(u64::MAX, NonZeroU64::get).min(chunk_bytes as u64);
        PageBudget { selection: self, records: self.records_to_fetch(), bytes }
    }

    /// The selected parts of as many of these spans as a page needs. They must be consecutive and oldest first.
    pub fn enough(&self, spans: Vec<Span>, chunk_bytes: usize) -> Vec<Span> {
        let mut budget = self.budget(chunk_bytes);
        let reach = self.reach();
        let take = |span: Span| budget.take(&span, &reach);
        if !self.is_backwards() {
            return spans.into_iter().filter_map(take).collect();
        }
        let mut spans = Vec::from_iter(spans.into_iter().rev().filter_map(take));
        spans.reverse();
        spans
    }

    /// The records that were fetched from the near end, without any cut.
    pub fn chunk(&self, info: Info, spans: Vec<Span>) -> Chunk {
        let far_end = if self.is_backwards() { self.records.start } else { self.records.end };
        Chunk { info, start: spans.first().map_or(far_end, |span| span.first), spans }
    }

    /// The answer for a client, from the records that were fetched.
    pub fn answer(&self, info: Info, spans: Vec<Span>) -> Answer {
        let chunk = self.chunk(info, spans);
        match self.paging {
            None => Answer::Read(chunk),
            Some(paging) => Answer::Page(Box::new(self.page(chunk, paging))),
        }
    }

    fn page(&self, mut chunk: Chunk, paging: Paging) -> Page {
        let fetched = chunk.spans.len();
        let stops_short = if paging.backwards {
            chunk.skip_before(self.since);
            chunk.start > self.records.start
        } else {
            chunk.spans.retain(|span| !self.is_beyond(span.timestamp));
            chunk.end() < self.records.end
        };
        let more = stops_short && chunk.spans.len() == fetched;
        let mut page = Page { chunk, backwards: paging.backwards, more };
        let at_most = |limit: Option<NonZeroU64>| limit.map_or(u64::MAX, NonZeroU64::get);
        page.shorten(at_most(paging.limit), at_most(paging.max_bytes));
        page
    }
}

/// What a page still needs, while records are fetched from its near end.
pub struct PageBudget<'a> {
    selection: &'a Selection,
    records: u64,
    bytes: u64,
}

impl PageBudget<'_> {
    pub fn is_spent(&self) -> bool {
        self.records == 0 || self.bytes == 0
    }

    /// Counts some records, of which the latest has this timestamp.
    pub fn spend(&mut self, records: u64, bytes: usize, latest: Timestamp) {
        let is_beyond = self.selection.is_beyond(latest);
        self.records = if is_beyond { 0 } else { self.records.saturating_sub(records) };
        self.bytes = self.bytes.saturating_sub(bytes as u64);
    }

    /// Counts and returns the span's records among the `wanted`, unless the page has enough, or they lie
    /// before the near end's time.
    pub fn take(&mut self, span: &Span, wanted: &Range<Seq>) -> Option<Span> {
        let is_early = match self.selection.is_backwards() {
            true => self.selection.until().is_some_and(|until| span.timestamp >= until),
            false => span.timestamp < self.selection.since,
        };
        if is_early || self.is_spent() {
            return None;
        }
        let span = span.clone().within(wanted)?;
        self.spend(span.bodies.count(), span.bytes(), span.timestamp);
        Some(span)
    }

    /// The paging with which to fetch the rest from elsewhere.
    pub fn rest(&self) -> Option<Paging> {
        let paging = self.selection.paging?;
        let limit = paging.limit.and(NonZeroU64::new(self.records));
        Some(Paging { before: None, limit, max_bytes: NonZeroU64::new(self.bytes), ..paging })
    }
}

/// The read of the page after this one, which answered `read`, unless this is the last. It is for the same
/// stream, and leaves out what has been appended meanwhile.
pub fn read_after(page: &Page, read: &Read) -> Option<Read> {
    let Chunk { info, start, .. } = &page.chunk;
    let paging = read.paging.filter(|_| page.more)?;
    let Range { start: first, end } = Selection::resolve(read, info).ok()?.records;
    let (from, paging) = match (page.backwards, read.from) {
        (false, _) => (Start::At(page.chunk.end()), Paging { before: Some(end.into()), ..paging }),
        (true, from) => (
            if matches!(from, Start::Last(_)) { Start::Last(*start - first) } else { from },
            Paging { before: Some((*start).into()), until: None, ..paging },
        ),
    };
    Some(Read { from, stream: Some(info.id), paging: Some(paging) })
}
