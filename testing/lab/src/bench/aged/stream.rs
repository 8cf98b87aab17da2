//! What the benchmark knows of one stream: the calls that write it, and the answers that are right.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_core::stream::{Append, Chunk, ContentType, Expiry, Op, ProducerId, Retention, Stamp};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_load::Content;

use super::life::Biography;
use super::reduction::Reduction;

pub struct Stream {
    pub name: StreamName,
    pub content: Content,
    pub biography: Biography,
    /// The records that have been sent.
    pub records: u64,
    appends: u64,
    /// On the nodes' clock.
    retention: Option<Retention>,
    /// If the stream has a retention, its appends since the last that was forgotten.
    recent_appends: VecDeque<TimedAppend>,
    /// The records before this one have expired and been forgotten.
    forgotten: u64,
}

/// Records whose timestamps lie within `time`.
struct TimedAppend {
    records: Range<u64>,
    time: Range<Duration>,
    /// The time from which a failover has made their retention count, or that of earlier records.
    renewed: Duration,
}

impl Stream {
    pub fn new(name: StreamName, content: Content, biography: Biography, scale: Reduction) -> Self {
        let retention = biography.retention.map(|it| scale.on_clock(it).as_secs());
        Self {
            name,
            content,
            biography,
            records: 0,
            appends: 0,
            retention: retention.and_then(|seconds| Retention::from_secs(seconds).ok()),
            recent_appends: VecDeque::new(),
            forgotten: 0,
        }
    }

    /// The append of the records up to `end`, and their size.
    pub fn append(&mut self, end: u64) -> (Op, u64) {
        let records = Vec::from_iter((self.records..end).map(|it| self.content.record(it)));
        let producer = ProducerId::new("writer").expect("a word");
        let append = Append {
            content_type: ContentType::JSON,
            bodies: Bodies::new(&records).expect("the caller limits their number"),
            stamp: Some(Stamp { producer, epoch: 0, counter: self.appends }),
            or_create: (self.records == 0).then_some(Expiry::Never),
            retention: self.retention.filter(|_| self.records == 0),
            ..Append::default()
        };
        self.records = end;
        self.appends += 1;
        (Op::Append(append), records.iter().map(|record| record.len() as u64).sum())
    }

    /// Notes when an append was sent and acknowledged.
    pub fn note_stored(&mut self, records: Range<u64>, time: Range<Duration>) {
        if self.retention.is_some() {
            let renewed = self.recent_appends.back().map_or(Duration::ZERO, |it| it.renewed);
            self.recent_appends.push_back(TimedAppend { records, time, renewed });
        }
    }

    /// Notes that the retention of the appends from `time.start` on may count anew from `time.end`.
    pub fn note_renewal(&mut self, time: Range<Duration>) {
        let replayed = self.recent_appends.iter_mut().rev();
        replayed.take_while(|it| it.time.end >= time.start).for_each(|it| it.renewed = time.end);
    }

    /// The last record of each recent append, with the time by which it has expired.
    pub fn expiries(&self) -> impl Iterator<Item = (u64, Duration)> {
        let longest = self.retention() * 17 / 16;
        self.recent_appends
            .iter()
            .map(move |it| (it.records.end - 1, it.time.end.max(it.renewed) + longest))
    }

    /// Forgets the appends that had expired by this time.
    pub fn forget_expired(&mut self, time: Duration) {
        let expired = self.expiries().take_while(|(_, expiry)| *expiry < time).count();
        let last = self.recent_appends.drain(..expired).next_back();
        self.forgotten = last.map_or(self.forgotten, |it| it.records.end);
    }

    fn retention(&self) -> Duration {
        Duration::from_secs(self.retention.map_or(0, Retention::as_secs))
    }

    /// Checks where a read from the oldest record began, if it was made within `time`.
    pub fn check_oldest(&self, oldest: Seq, time: Range<Duration>) -> Result<()> {
        let expired = self.expiries().take_while(|(_, expiry)| *expiry < time.start);
        let least = expired.last().map_or(self.forgotten, |(record, _)| record + 1);
        let is_kept = |it: &&TimedAppend| time.end < it.time.start + self.retention();
        let most = match self.recent_appends.iter().find(is_kept) {
            Some(append) => append.records.start,
            None if self.retention.is_some() => self.records,
            None => 0,
        };
        let name = &self.name;
        ensure!(
            (least..=most).contains(&oldest.0),
            "{name} begins at {oldest}, not {least}..={most}"
        );
        Ok(())
    }

    /// Checks a chunk's records, and the tail that it reports.
    pub fn check_chunk(&self, chunk: &Chunk) -> Result<()> {
        let name = &self.name;
        ensure!(chunk.info.next == Seq(self.records), "{name} ends at {}", chunk.info.next);
        ensure!(chunk.is_up_to_date() || chunk.end() > chunk.start, "{name} gave no records");
        let mut number = chunk.start.0;
        let mut expected = Vec::new();
        for span in &chunk.spans {
            ensure!(span.first == Seq(number), "{name} goes from {number} to {}", span.first);
            for record in span.bodies.iter() {
                expected.clear();
                self.content.write(number, &mut expected);
                ensure!(record == expected, "record {number} of {name} is wrong");
                number += 1;
            }
        }
        Ok(())
    }
}
