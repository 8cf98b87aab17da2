//! What a call has waited for, and for how long. Its answer carries that back to the relay.
//!
//! Nothing here reads a clock. Whoever moves many calls on at once gives all of them one reading.

use std::time::Duration;

use freshet_host::Instant;
use serde::{Deserialize, Serialize};

/// Something that a call can wait for, in the order in which it usually does.
#[derive(Clone, Copy, Debug, Default)]
pub enum CallWait {
    /// For an owner that serves its shard, can be reached, and has room for it.
    #[default]
    Hold,
    /// For its stream's head or its producer's row to be read from the runs.
    Load,
    /// For its producer's previous append.
    Order,
    /// For records to be read from the runs, or from a fork's ancestors.
    Store,
    /// For a WAL batch to become durable.
    Wal,
    /// For the ownership check of the read barrier.
    Check,
}

/// The names of the [`CallWait`]s, as operators see them.
const NAMES: [&str; 6] = ["hold", "load", "order", "store", "wal", "check"];

/// The time that a call has spent on each kind of wait.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallWaits {
    spent_ms: [u16; NAMES.len()],
    /// What the time after `counted_until_ms` counts towards.
    #[serde(skip)]
    pub current: CallWait,
    /// A reading of this node's clock. It wraps around after 49 days.
    #[serde(skip)]
    counted_until_ms: u32,
}

impl CallWaits {
    pub fn starting(now: Instant) -> Self {
        Self { counted_until_ms: now.0.as_millis() as u32, ..Self::default() }
    }

    /// Counts the time until `now` towards the current wait.
    pub fn count_until(&mut self, now: Instant) {
        let now_ms = now.0.as_millis() as u32;
        // A reading that many calls share may be older than this call's last one.
        if let Ok(elapsed_ms) = u32::try_from(now_ms.wrapping_sub(self.counted_until_ms) as i32) {
            let spent_ms = &mut self.spent_ms[self.current as usize];
            *spent_ms = spent_ms.saturating_add(elapsed_ms.try_into().unwrap_or(u16::MAX));
            self.counted_until_ms = now_ms;
        }
    }

    /// Ends the current wait, and begins another.
    pub fn begin(&mut self, wait: CallWait, now: Instant) {
        self.count_until(now);
        self.current = wait;
    }

    pub fn add(&mut self, other: &Self) {
        for (own, more) in self.spent_ms.iter_mut().zip(other.spent_ms) {
            *own = own.saturating_add(more);
        }
    }

    /// Each wait's name and length.
    pub fn each(self) -> impl Iterator<Item = (&'static str, Duration)> + Clone {
        NAMES
            .into_iter()
            .zip(self.spent_ms)
            .map(|(name, ms)| (name, Duration::from_millis(ms.into())))
    }

    pub fn total(&self) -> Duration {
        Duration::from_millis(self.spent_ms.iter().map(|&ms| u64::from(ms)).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_right_when_the_clock_wraps_or_a_reading_is_stale() {
        let at = |ms: u64| Instant(Duration::from_millis((1 << 32) - 20 + ms));
        let mut waits = CallWaits::starting(at(5));
        waits.begin(CallWait::Load, at(0));
        waits.begin(CallWait::Wal, at(35));
        waits.count_until(at(100_000));
        let spent = waits.each().map(|(name, time)| (name, time.as_millis()));
        assert_eq!(Vec::from_iter(spent.filter(|it| it.1 > 0)), [("load", 30), ("wal", 65_535)]);
    }
}
