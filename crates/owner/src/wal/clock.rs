//! The floors under the timestamps of the WAL's batches: CockroachDB's closed timestamps.
//!
//! No change in a batch, or in any later one, has a time before the batch's floor, whatever the
//! node's clock does. So a change feed that has had all earlier batches can describe them by one time.
//!
//! Each lane keeps a floor for its part of the open batch, and the batch's floor is the lowest of those.

use std::collections::VecDeque;

use freshet_core::{BatchNo, Timestamp};

/// The floors of the batches that are no longer open, and that no installed checkpoint holds.
#[derive(Default)]
pub(super) struct ClosedFloors {
    first: BatchNo,
    floors: VecDeque<Timestamp>,
}

impl ClosedFloors {
    pub fn push(&mut self, floor: Timestamp) {
        self.floors.push_back(floor);
    }

    /// The floor of `batch`, which must not be open, unless an installed checkpoint holds that batch.
    pub fn of(&self, batch: BatchNo) -> Option<Timestamp> {
        Some(self.floors[usize::try_from(batch.0.checked_sub(self.first.0)?).ok()?])
    }

    pub fn holds(&self, batch: BatchNo) -> bool {
        batch >= self.first
    }

    pub fn forget_before(&mut self, end: BatchNo) {
        self.floors.drain(..(end - self.first) as usize);
        self.first = end;
    }
}

/// The floor of one lane's part of the open batch. It never falls.
#[derive(Default)]
pub(super) struct PartClock {
    floor: Timestamp,
    /// The time at which the lane's last call was decided.
    reading: Timestamp,
    /// The latest reading for an entry of the part. Its floor can rise while it has none.
    latest: Option<Timestamp>,
}

impl PartClock {
    /// The earliest time for a change that goes into the part.
    pub fn floor(&mut self, now: Timestamp) -> Timestamp {
        if self.latest.is_none() {
            self.floor = self.floor.max(now);
        }
        self.floor
    }

    /// Like [`Self::floor`], for a call that is decided `now`.
    pub fn floor_for_call(&mut self, now: Timestamp) -> Timestamp {
        self.reading = now;
        self.floor(now)
    }

    /// Notes that the part has an entry, decided since the last call of `floor_for_call`.
    pub fn note_entry(&mut self) {
        self.latest = self.latest.max(Some(self.reading.max(self.floor)));
    }

    /// The floor of the open batch, whose parts have these `clocks`.
    pub fn lowest_floor(clocks: &mut [&mut Self], now: Timestamp) -> Timestamp {
        clocks.iter_mut().map(|clock| clock.floor(now)).min().unwrap_or(now)
    }

    /// Opens the next batch. Its floor is beyond every lane's readings so far, so that a feed which resumes
    /// from it repeats nothing.
    pub fn open_next(clocks: &mut [&mut Self]) {
        let latest = clocks.iter_mut().filter_map(|clock| clock.latest.take()).max();
        let next_floor = latest.map_or(Timestamp(0), |latest| Timestamp(latest.0 + 1));
        clocks.iter_mut().for_each(|clock| clock.floor = clock.floor.max(next_floor));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_lane_gives_a_change_a_time_before_the_floor_or_within_the_batch_before() {
        let [mut early, mut late, mut idle] = <[PartClock; 3]>::default();
        for (clock, now) in [(&mut early, 10), (&mut late, 20)] {
            clock.floor_for_call(Timestamp(now));
            clock.note_entry();
        }
        let clocks = &mut [&mut early, &mut late, &mut idle];
        assert_eq!(PartClock::lowest_floor(clocks, Timestamp(15)), Timestamp(10));

        PartClock::open_next(clocks);
        let stepped_back = Timestamp(5);
        assert!(clocks.iter_mut().all(|it| it.floor_for_call(stepped_back) == Timestamp(21)));
        assert_eq!(PartClock::lowest_floor(clocks, Timestamp(30)), Timestamp(30));
    }
}
