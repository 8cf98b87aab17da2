//! The generator's own account of one stream: what is due, sent, acknowledged and delivered.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::check::Known;
use crate::content::Content;
use crate::{ClientKind, Plan};

/// The number of the stream that a crowd reads.
pub const CROWDED: u64 = u64::MAX;

/// A stock producer joins the records of this long into one append. It is npm's `lingerMs`.
const LINGER: Duration = Duration::from_millis(5);
/// The least time between a stock producer's appends. npm's never joins what has queued up, so five
/// in flight cannot keep up with a busy stream, and its application must raise `lingerMs`.
const BUSY_LINGER: Duration = Duration::from_millis(50);

/// One stream. All but the crowded one stay on one thread, so the lock is rarely contended.
pub struct Stream {
    pub number: u64,
    pub content: Content,
    /// The node that gets the appends while all is well, modulo the number of nodes.
    pub entry_node: usize,
    pub tailers: u32,
    /// Tells a running producer that there is more to send.
    pub more_due: Notify,
    pending: Mutex<PendingRecords>,
}

impl Stream {
    pub fn new(plan: &Plan, number: u64, tailers: u32) -> Self {
        let chosen = plan.entry_nodes.as_ref().and_then(|nodes| nodes.get(number as usize));
        let content = Content::new(plan.seed, number, plan.sizes);
        // Kinds of client take turns too, and a node must not get only some kinds.
        let turn = if plan.clients.len() > 1 { content.key() } else { number };
        Self {
            number,
            content,
            entry_node: chosen.copied().unwrap_or(turn as u32 as usize),
            tailers,
            more_due: Notify::new(),
            pending: Mutex::default(),
        }
    }

    pub fn pending(&self) -> MutexGuard<'_, PendingRecords> {
        self.pending.lock()
    }

    pub fn known(&self) -> Known {
        self.pending().known
    }
}

/// Keeps a record from when it is due until it is acknowledged and every tailer has it.
#[derive(Default)]
pub struct PendingRecords {
    pub known: Known,
    pub has_producer: bool,
    /// The number of the first record in `open`.
    settled: u64,
    open: VecDeque<Entry>,
    /// The producer's counter for the latest append, and when that takes no more records.
    latest: Option<(u64, Instant)>,
}

/// The records that go in one request, under one value of the producer's counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Append {
    pub counter: u64,
    pub first: u64,
    pub count: u64,
}

impl Append {
    pub fn records(self) -> Range<u64> {
        self.first..self.first + self.count
    }
}

struct Entry {
    counter: u64,
    due: Instant,
    first_sent: Option<Instant>,
    first_delivered: Option<Instant>,
    tailers_waiting: u32,
    acknowledged: Option<Instant>,
    is_lost: bool,
}

/// When a record was due, and when it was first sent.
pub struct Sent {
    pub due: Instant,
    pub first_sent: Instant,
    /// Its client had lost it, and the load sent it again.
    pub was_lost: bool,
}

/// One record's arrival at one tailer.
pub struct Delivery {
    pub due: Instant,
    /// None if the tailer had the record before its writer had the answer.
    pub acknowledged: Option<Instant>,
    /// For the last tailer to get the record: how long after the first.
    pub spread: Option<Duration>,
}

impl PendingRecords {
    /// How many records have become due so far.
    pub fn scheduled(&self) -> u64 {
        self.settled + self.open.len() as u64
    }

    /// How many records are not yet through, counting from the oldest of them.
    pub fn unsettled(&self) -> usize {
        self.open.len()
    }

    /// Makes a record due. It is an append of its own, unless a stock producer is lingering.
    pub fn schedule(&mut self, due: Instant, tailers_waiting: u32, client_kind: ClientKind) {
        let is_latest_unsent = self.known.sent < self.scheduled();
        let (counter, closes) = match (self.latest, client_kind) {
            (Some((counter, closes)), ClientKind::Stock) if due < closes && is_latest_unsent => {
                (counter, closes)
            }
            (Some((counter, closed)), ClientKind::Stock) => {
                (counter + 1, (due + LINGER).max(closed + BUSY_LINGER))
            }
            (None, ClientKind::Stock) => (0, due + LINGER),
            (latest, _) => (latest.map_or(0, |(counter, _)| counter + 1), due),
        };
        self.latest = Some((counter, closes));
        self.open.push_back(Entry {
            counter,
            due,
            first_sent: None,
            first_delivered: None,
            tailers_waiting,
            acknowledged: None,
            is_lost: false,
        });
    }

    /// Takes the next append that has never been sent, unless it is still lingering at `now`.
    pub fn next_to_send(&mut self, now: Instant) -> Option<Append> {
        let append = self.append_at(self.known.sent)?;
        if self.latest.is_some_and(|(counter, closes)| counter == append.counter && now < closes) {
            return None;
        }
        append.records().for_each(|record| self.update(record, |it| it.first_sent = Some(now)));
        self.known.sent += append.count;
        Some(append)
    }

    /// When all that is due may be sent. None if it has been.
    pub fn lingers_until(&self) -> Option<Instant> {
        self.latest.filter(|_| self.known.sent < self.scheduled()).map(|(_, closes)| closes)
    }

    /// The append whose first record is `first`.
    fn append_at(&self, first: u64) -> Option<Append> {
        let mut entries = self.open.range((first - self.settled) as usize..).peekable();
        let counter = entries.peek()?.counter;
        let count = entries.take_while(|entry| entry.counter == counter).count() as u64;
        Some(Append { counter, first, count })
    }

    /// The appends that have been sent and are not acknowledged.
    pub fn unacknowledged(&self) -> impl Iterator<Item = Append> {
        let sent = (self.settled..self.known.sent).zip(&self.open);
        let mut previous = None;
        sent.filter(move |(_, it)| {
            it.acknowledged.is_none() && previous.replace(it.counter) != Some(it.counter)
        })
        .filter_map(|(record, _)| self.append_at(record))
    }

    /// Takes the oldest unacknowledged append to stand for a new record, or else makes one due.
    pub fn retake_or_schedule(&mut self, due: Instant) -> Append {
        let oldest = self.unacknowledged().next();
        let append = oldest.unwrap_or_else(|| {
            self.schedule(due, 0, ClientKind::Patient);
            self.next_to_send(Instant::now().max(due)).expect("a record has just become due")
        });
        self.update(append.first, |entry| entry.is_lost = false);
        append
    }

    /// Marks an append as lost, and the later ones too, which npm's producer fails for the gap.
    /// Returns how many records were not lost already.
    pub fn lose_from(&mut self, append: Append) -> u64 {
        let later = self.open.range_mut((append.first - self.settled) as usize..);
        let kept = later.filter(|entry| entry.acknowledged.is_none() && !entry.is_lost);
        kept.map(|entry| entry.is_lost = true).count() as u64
    }

    pub fn acknowledge(&mut self, record: u64, stream_epoch: Option<u64>) -> Sent {
        self.known.acknowledged = self.known.acknowledged.max(record + 1);
        self.known.stream_epoch = self.known.stream_epoch.max(stream_epoch.unwrap_or(0));
        self.update(record, |entry| {
            entry.acknowledged.get_or_insert_with(Instant::now);
            let first_sent = entry.first_sent.unwrap_or(entry.due);
            Sent { due: entry.due, first_sent, was_lost: entry.is_lost }
        })
    }

    pub fn deliver(&mut self, record: u64, now: Instant) -> Delivery {
        self.update(record, |entry| {
            let first = *entry.first_delivered.get_or_insert(now);
            entry.tailers_waiting -= 1;
            Delivery {
                due: entry.due,
                acknowledged: entry.acknowledged,
                spread: (entry.tailers_waiting == 0).then(|| now - first),
            }
        })
    }

    /// Says what the oldest unsettled record still lacks.
    pub fn oldest_debt(&self) -> Option<String> {
        let (entry, record) = (self.open.front()?, self.settled);
        Some(match entry.tailers_waiting {
            _ if entry.acknowledged.is_none() => format!("record {record} was never acknowledged"),
            waiting => format!("record {record} was acknowledged, but {waiting} tailers lack it"),
        })
    }

    fn update<T>(&mut self, record: u64, change: impl FnOnce(&mut Entry) -> T) -> T {
        let result = change(&mut self.open[(record - self.settled) as usize]);
        while self
            .open
            .pop_front_if(|old| old.acknowledged.is_some() && old.tailers_waiting == 0)
            .is_some()
        {
            self.settled += 1;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_owed_until_it_is_acknowledged_and_every_tailer_has_it() {
        let (mut pending, due) = (PendingRecords::default(), Instant::now());
        pending.schedule(due, 2, ClientKind::Patient);
        let only = Append { counter: 0, first: 0, count: 1 };
        assert_eq!((pending.next_to_send(due), pending.next_to_send(due)), (Some(only), None));

        assert_eq!(pending.deliver(0, due + Duration::from_millis(80)).spread, None);
        assert!(pending.oldest_debt().unwrap().contains("never acknowledged"));
        pending.acknowledge(0, Some(1));
        assert!(pending.oldest_debt().unwrap().contains("1 tailers lack it"));

        let last = pending.deliver(0, due + Duration::from_millis(95));
        assert_eq!(last.spread, Some(Duration::from_millis(15)));
        assert_eq!((pending.oldest_debt(), pending.scheduled()), (None, 1));
    }

    #[test]
    fn a_stock_producer_joins_records_while_it_lingers_and_never_joins_its_backlog() {
        let (mut pending, start) = (PendingRecords::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for ms in [0, 4, 6, 54, 101] {
            pending.schedule(at(ms), 0, ClientKind::Stock);
        }
        let sent = Vec::from_iter(std::iter::from_fn(|| pending.next_to_send(at(104))));
        assert_eq!(Vec::from_iter(sent.iter().map(|append| append.records())), [0..2, 2..4]);
        assert_eq!(pending.lingers_until(), Some(at(106)));
        assert_eq!(Vec::from_iter(pending.unacknowledged()), sent);
        assert_eq!((pending.lose_from(sent[1]), pending.lose_from(sent[0])), (3, 2));
    }
}
