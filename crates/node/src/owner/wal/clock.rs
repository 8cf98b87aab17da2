//! The floors under the timestamps of the WAL's batches: CockroachDB's closed timestamps.
//!
//! No change in a batch, or in any later one, has a time before the batch's floor, whatever the
//! node's clock does. So a change feed that has had all earlier batches can describe them by one time.

use std::collections::VecDeque;

use freshet_core::{BatchNo, Timestamp};

#[derive(Default)]
pub(super) struct WalClock {
    /// The first batch that no installed checkpoint holds.
    first: BatchNo,
    /// The floors of the batches from `first` on, but for the open batch.
    floors: VecDeque<Timestamp>,
    open_floor: Timestamp,
    /// The time at which the last call was decided.
    reading: Timestamp,
    /// The latest reading for an entry of the open batch. Its floor can rise while it has none.
    latest: Option<Timestamp>,
}

impl WalClock {
    /// The earliest time for a change that goes into the open batch.
    pub fn open_floor(&mut self, now: Timestamp) -> Timestamp {
        self.raise_open_floor(now);
        self.reading = now.max(self.open_floor);
        self.open_floor
    }

    /// Notes that the open batch has an entry, decided since the last call of `open_floor`.
    pub fn note_entry(&mut self) {
        self.latest = self.latest.max(Some(self.reading.max(self.open_floor)));
    }

    /// Opens the next batch. Its floor is beyond every reading so far, so that a feed which resumes from it
    /// repeats nothing.
    pub fn open_next(&mut self, now: Timestamp) {
        self.raise_open_floor(now);
        self.floors.push_back(self.open_floor);
        if let Some(latest) = self.latest.take() {
            self.open_floor = Timestamp(latest.0 + 1);
        }
    }

    /// The floor of `batch`, unless an installed checkpoint holds that batch.
    pub fn floor(&mut self, batch: BatchNo, now: Timestamp) -> Option<Timestamp> {
        self.raise_open_floor(now);
        let index = usize::try_from(batch.0.checked_sub(self.first.0)?).ok()?;
        Some(self.floors.get(index).copied().unwrap_or(self.open_floor))
    }

    pub fn forget_before(&mut self, end: BatchNo) {
        self.floors.drain(..(end - self.first) as usize);
        self.first = end;
    }

    fn raise_open_floor(&mut self, now: Timestamp) {
        if self.latest.is_none() {
            self.open_floor = self.open_floor.max(now);
        }
    }
}
