//! Keeps a TTL from ending before its stream's clients have had a chance to renew it.
//!
//! An *outage* is a time in which a shard could not serve. A TTL that was running when an outage began does not end
//! during the outage, nor in the *grace* that follows. The grace is as long as the outage or as the TTL, whichever is
//! shorter. A client that doubles its pauses is back within the former, and one that keeps its usual pace within the latter.
//!
//! A short outage has a short grace. So however often a shard moves, TTLs end if it is served for over half of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Versioned;
use crate::{HashRange, NameHash, StreamEpoch, Timestamp};

/// The number of a shard's outages beyond which the oldest two are joined.
const MAX_OUTAGES: usize = 8;

/// A time in which a shard could not serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardOutage {
    pub start: Timestamp,
    pub end: Timestamp,
}

/// An outage as the database has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageRow {
    pub outage: ShardOutage,
    /// The shard's epoch when the row was written.
    pub epoch: StreamEpoch,
}

impl Versioned for OutageRow {
    const VERSION: u8 = 1;
}

impl ShardOutage {
    /// An outage that lasts until the shard's next owner ends it.
    pub fn since(start: Timestamp) -> Self {
        Self { start, end: Timestamp(u64::MAX) }
    }

    pub fn has_end(self) -> bool {
        self != Self::since(self.start)
    }

    /// The same outage, of a shard that is served `now`.
    pub fn ended_by(self, now: Timestamp) -> Self {
        Self { end: self.end.min(now), ..self }
    }

    /// The end of the grace for a TTL with this `lifetime`.
    fn grace_end(self, lifetime: Duration) -> Timestamp {
        self.end + self.end.since(self.start).min(lifetime)
    }
}

/// The outages of several shards, as a marker or a backup has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutagesByShard(Vec<(HashRange, ShardOutage)>);

impl OutagesByShard {
    pub fn add(&mut self, shard: HashRange, outages: &[ShardOutage]) {
        self.0.extend(outages.iter().map(|&outage| (shard, outage)));
    }

    pub fn remove(&mut self, shard: HashRange) {
        self.0.retain(|&(range, _)| range != shard);
    }

    pub fn of(&self, hash: NameHash) -> ShardOutages {
        let mut outages = ShardOutages::default();
        self.0.iter().filter(|(range, _)| range.contains(hash)).for_each(|it| outages.add(it.1));
        outages
    }
}

/// A shard's outages that may still put off an expiry. They are in order, and do not overlap, except that one
/// without an end may begin within the one before. That earlier outage then keeps its own end, which may lie ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardOutages(Vec<ShardOutage>);

impl ShardOutages {
    pub fn as_slice(&self) -> &[ShardOutage] {
        &self.0
    }

    /// Whether the last outage has no end, so that nobody is known to serve the shard.
    pub fn is_open_ended(&self) -> bool {
        self.0.last().is_some_and(|last| !last.has_end())
    }

    pub fn add(&mut self, outage: ShardOutage) {
        self.0.push(outage);
        self.0.sort();
        self.0.dedup_by(|later, earlier| {
            let hides_end = !later.has_end() && earlier.has_end() && earlier.start < later.start;
            let overlaps = later.start <= earlier.end && !hides_end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        if self.0.len() > MAX_OUTAGES {
            self.0[0].end = self.0.remove(1).end;
        }
    }

    /// Drops each outage whose grace is over, unless an outage that is kept began within that grace.
    pub fn forget_past(&mut self, now: Timestamp) {
        let mut earliest = now;
        for index in (0..self.0.len()).rev() {
            if earliest < self.0[index].grace_end(Duration::MAX) {
                earliest = earliest.min(self.0[index].start);
            } else {
                self.0.remove(index);
            }
        }
    }

    /// The time by which a TTL with this `lifetime` must have lapsed, for its stream to expire `now`.
    pub(super) fn rewind(&self, now: Timestamp, lifetime: Duration) -> Timestamp {
        self.0.iter().rfold(now, |time, outage| {
            if time < outage.grace_end(lifetime) { time.min(outage.start) } else { time }
        })
    }
}
