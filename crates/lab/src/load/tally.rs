//! What a load saw. The tallies of workers, and of machines, add up to that of the whole load.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Latencies, Setback};

/// One fault tends to show on many streams, and a few examples say enough.
const WRONG_ANSWERS_KEPT: usize = 20;

/// Latencies count from when an append was due, and cover those due while the load was measured.
/// Everything else covers the whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub measured_for: Duration,
    pub ack: Latencies,
    pub delivery: Latencies,
    pub create: Latencies,
    pub crowd_delivery: Latencies,
    /// From the first of the crowd getting a record to the last.
    pub crowd_spread: Latencies,
    /// How late the generator itself was. This is part of the other latencies.
    pub lag: Latencies,
    /// By the second of Unix time in which an append was due.
    pub timeline: BTreeMap<u64, Second>,
    /// The longest time from an append's first send to its acknowledgement.
    pub longest_unavailable: Duration,
    pub retries: BTreeMap<Setback, u64>,
    pub conversations: u64,
    pub records_replayed: u64,
    pub wrong_answers: Vec<String>,
}

/// The latencies of the appends that were due in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub ack: Latencies<2>,
    pub delivery: Latencies<2>,
}

impl Tally {
    /// Fails if any answer was wrong.
    pub fn verdict(&self) -> anyhow::Result<()> {
        let wrong = &self.wrong_answers;
        anyhow::ensure!(wrong.is_empty(), "wrong answers:\n  {}", wrong.join("\n  "));
        Ok(())
    }

    pub(super) fn second(&mut self, unix_second: u64) -> &mut Second {
        self.timeline.entry(unix_second).or_default()
    }

    pub(super) fn note_wrong(&mut self, description: String) {
        if self.wrong_answers.len() < WRONG_ANSWERS_KEPT {
            self.wrong_answers.push(description);
        }
    }
}

impl AddAssign for Tally {
    /// Adds the tally of a load that ran at the same time.
    fn add_assign(&mut self, other: Self) {
        self.measured_for = self.measured_for.max(other.measured_for);
        self.ack += other.ack;
        self.delivery += other.delivery;
        self.create += other.create;
        self.crowd_delivery += other.crowd_delivery;
        self.crowd_spread += other.crowd_spread;
        self.lag += other.lag;
        for (unix_second, second) in other.timeline {
            self.second(unix_second).ack += second.ack;
            self.second(unix_second).delivery += second.delivery;
        }
        self.longest_unavailable = self.longest_unavailable.max(other.longest_unavailable);
        for (setback, count) in other.retries {
            *self.retries.entry(setback).or_default() += count;
        }
        self.conversations += other.conversations;
        self.records_replayed += other.records_replayed;
        other.wrong_answers.into_iter().for_each(|wrong| self.note_wrong(wrong));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_tallies_add_up_to_the_percentiles_and_the_verdict_of_the_whole() {
        let (mut fast, mut slow) = (Tally::default(), Tally::default());
        (0..98).for_each(|_| fast.ack.record(Duration::from_millis(1)));
        (0..2).for_each(|_| slow.ack.record(Duration::from_secs(5)));
        slow.retries.insert(Setback::Broken, 2);
        slow.note_wrong("lost".into());

        fast += serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap();
        assert_eq!(fast.ack.percentile_ms(50.0), Some(1.0));
        assert!((5_000.0..5_005.0).contains(&fast.ack.percentile_ms(99.0).unwrap()));
        assert_eq!(fast.retries, slow.retries);
        assert!(fast.verdict().is_err());
    }
}
