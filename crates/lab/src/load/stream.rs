//! The generator's own account of one stream: what is due, sent, acknowledged and delivered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::Plan;
use super::check::Known;
use super::content::Content;

/// The number of the stream that a crowd reads.
pub const CROWDED: u64 = u64::MAX;

/// One stream. All but the crowded one stay on one thread, so the lock is rarely contended.
pub struct Stream {
    pub number: u64,
    pub content: Content,
    /// The node that gets the appends while all is well, modulo the number of nodes.
    pub entry_node: usize,
    pub tailers: u32,
    /// Tells a running producer that there is more to send.
    pub more_due: Notify,
    ledger: Mutex<Ledger>,
}

impl Stream {
    pub fn new(plan: &Plan, number: u64, tailers: u32) -> Self {
        let chosen = plan.entry_nodes.as_ref().and_then(|nodes| nodes.get(number as usize));
        Self {
            number,
            content: Content::new(plan.seed, number, plan.sizes),
            entry_node: chosen.copied().unwrap_or(number as u32 as usize),
            tailers,
            more_due: Notify::new(),
            ledger: Mutex::default(),
        }
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub fn known(&self) -> Known {
        self.ledger().known
    }
}

/// Keeps a record from when it is due until it is acknowledged and every tailer has it.
#[derive(Default)]
pub struct Ledger {
    pub known: Known,
    pub has_producer: bool,
    /// The number of the first record in `open`.
    settled: u64,
    open: VecDeque<Entry>,
}

struct Entry {
    due: Instant,
    first_sent: Option<Instant>,
    first_delivered: Option<Instant>,
    tailers_waiting: u32,
    acknowledged: bool,
}

/// When a record was due, and when it was first sent.
pub struct Sent {
    pub due: Instant,
    pub first_sent: Instant,
}

/// One record's arrival at one tailer.
pub struct Delivery {
    pub due: Instant,
    /// For the last tailer to get the record: how long after the first.
    pub spread: Option<Duration>,
}

impl Ledger {
    /// How many records have become due so far.
    pub fn scheduled(&self) -> u64 {
        self.settled + self.open.len() as u64
    }

    /// How many records are not yet through, counting from the oldest of them.
    pub fn unsettled(&self) -> usize {
        self.open.len()
    }

    pub fn schedule(&mut self, due: Instant, tailers_waiting: u32) {
        let entry = Entry {
            due,
            first_sent: None,
            first_delivered: None,
            tailers_waiting,
            acknowledged: false,
        };
        self.open.push_back(entry);
    }

    /// Takes the next record that is due and has never been sent.
    pub fn next_to_send(&mut self) -> Option<u64> {
        let record = self.known.sent;
        self.open.get_mut((record - self.settled) as usize)?.first_sent = Some(Instant::now());
        self.known.sent += 1;
        Some(record)
    }

    /// The records that have been sent and are not acknowledged.
    pub fn unacknowledged(&self) -> impl Iterator<Item = u64> {
        let sent = (self.settled..self.known.sent).zip(&self.open);
        sent.filter(|(_, entry)| !entry.acknowledged).map(|(record, _)| record)
    }

    /// Takes the oldest unacknowledged record to send it again, or else makes a new one due.
    pub fn retake_or_schedule(&mut self, due: Instant) -> u64 {
        let oldest = self.unacknowledged().next();
        oldest.unwrap_or_else(|| {
            self.schedule(due, 0);
            self.next_to_send().expect("a record has just become due")
        })
    }

    pub fn acknowledge(&mut self, record: u64, stream_epoch: Option<u64>) -> Sent {
        self.known.acknowledged = self.known.acknowledged.max(record + 1);
        self.known.stream_epoch = self.known.stream_epoch.max(stream_epoch.unwrap_or(0));
        self.update(record, |entry| {
            entry.acknowledged = true;
            Sent { due: entry.due, first_sent: entry.first_sent.unwrap_or(entry.due) }
        })
    }

    pub fn deliver(&mut self, record: u64, now: Instant) -> Delivery {
        self.update(record, |entry| {
            let first = *entry.first_delivered.get_or_insert(now);
            entry.tailers_waiting -= 1;
            Delivery { due: entry.due, spread: (entry.tailers_waiting == 0).then(|| now - first) }
        })
    }

    /// Says what the oldest unsettled record still lacks.
    pub fn oldest_debt(&self) -> Option<String> {
        let (entry, record) = (self.open.front()?, self.settled);
        Some(match entry.tailers_waiting {
            _ if !entry.acknowledged => format!("record {record} was never acknowledged"),
            waiting => format!("record {record} was acknowledged, but {waiting} tailers lack it"),
        })
    }

    fn update<T>(&mut self, record: u64, change: impl FnOnce(&mut Entry) -> T) -> T {
        let result = change(&mut self.open[(record - self.settled) as usize]);
        while self.open.pop_front_if(|old| old.acknowledged && old.tailers_waiting == 0).is_some() {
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
        let (mut ledger, due) = (Ledger::default(), Instant::now());
        ledger.schedule(due, 2);
        assert_eq!((ledger.next_to_send(), ledger.next_to_send()), (Some(0), None));

        assert_eq!(ledger.deliver(0, due + Duration::from_millis(80)).spread, None);
        assert!(ledger.oldest_debt().unwrap().contains("never acknowledged"));
        ledger.acknowledge(0, Some(1));
        assert!(ledger.oldest_debt().unwrap().contains("1 tailers lack it"));

        let last = ledger.deliver(0, due + Duration::from_millis(95));
        assert_eq!(last.spread, Some(Duration::from_millis(15)));
        assert_eq!((ledger.oldest_debt(), ledger.scheduled()), (None, 1));
    }
}
