//! What a load saw. The tallies of workers, and of machines, add up to that of the whole load.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Latencies, NpmTally, Setback, Steps};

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
    /// Of the requests that got an append acknowledged. The Rust client does not show its own.
    #[serde(default)]
    pub steps: Steps,
    /// By the second of Unix time, while the load was measured.
    pub timeline: BTreeMap<u64, Second>,
    /// The longest time from an append's first send to its acknowledgement.
    pub longest_wait: Duration,
    /// The longest time for which a stream had appends outstanding and none was acknowledged,
    /// with the clients' timeouts and pauses. One attempt is left out, if it failed at a node that
    /// the balancer had by then taken out of service.
    pub longest_unavailable: Duration,
    pub retries: BTreeMap<Setback, u64>,
    /// The 429s and 503s, by the reason that they name, or else by their status.
    pub refusals: BTreeMap<String, u64>,
    /// The records that stock producers lost to a 429 or 503.
    pub lost: u64,
    /// The part of each kind of client in all this, by [its name](super::ClientKind::name).
    pub by_client: BTreeMap<String, Tally>,
    /// None if the load has no stock clients.
    pub npm: Option<NpmTally>,
    pub conversations: u64,
    pub records_replayed: u64,
    pub wrong_answers: Vec<String>,
}

/// What happened in one second, or in several that were added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// How many appends became due.
    pub due: u64,
    /// Of those appends, from then until they were acknowledged, over all their attempts.
    pub ack: Latencies<2>,
    /// Of those appends, from then until a tailer had them.
    pub delivery: Latencies<2>,
    /// The longest that a tailer waited for a record after its acknowledgement, which came in this second.
    pub tail_lag: Duration,
    /// How many records were sent, retries included.
    pub attempts: u64,
    /// How many records the clients wanted to send: the attempts, or for clients that queue their
    /// records, the arrivals that the generator got round to.
    pub offered: u64,
    /// How many records stock producers lost.
    pub lost: u64,
    /// The records that were acknowledged and never lost, each from when its request was sent.
    pub accepted: Latencies<2>,
    /// The same for the requests that were answered with 429.
    pub refused: Latencies<2>,
    /// The requests of any kind that failed.
    pub setbacks: BTreeMap<Setback, u64>,
    /// The longest that a stream had been unavailable, as in [`Tally::longest_unavailable`].
    pub unavailable: Duration,
    /// The same with no attempt left out, by the node that the stream's client uses while all is well.
    /// The Rust client has no such node, since it goes to each stream's owner.
    #[serde(default)]
    pub away_by_entry_node: BTreeMap<usize, Duration>,
}

impl AddAssign for Second {
    fn add_assign(&mut self, other: Self) {
        self.due += other.due;
        self.ack += other.ack;
        self.delivery += other.delivery;
        self.tail_lag = self.tail_lag.max(other.tail_lag);
        self.attempts += other.attempts;
        self.offered += other.offered;
        self.lost += other.lost;
        self.accepted += other.accepted;
        self.refused += other.refused;
        add_by_key(&mut self.setbacks, other.setbacks);
        self.unavailable = self.unavailable.max(other.unavailable);
        other.away_by_entry_node.into_iter().for_each(|(node, time)| self.note_away(node, time));
    }
}

impl Second {
    pub(super) fn note_away(&mut self, entry_node: usize, time: Duration) {
        let longest = self.away_by_entry_node.entry(entry_node).or_default();
        *longest = time.max(*longest);
    }

    /// How many requests of any kind got a 429 or 503.
    pub fn refusals(&self) -> u64 {
        self.setbacks.iter().filter(|(setback, _)| setback.is_refusal()).map(|(_, n)| n).sum()
    }
}

fn add_by_key<K: Ord, V: AddAssign + Default>(sums: &mut BTreeMap<K, V>, more: BTreeMap<K, V>) {
    for (key, value) in more {
        *sums.entry(key).or_default() += value;
    }
}

impl Tally {
    /// Fails if any answer was wrong.
    pub fn verdict(&self) -> anyhow::Result<()> {
        let wrong = &self.wrong_answers;
        anyhow::ensure!(wrong.is_empty(), "wrong answers:\n  {}", wrong.join("\n  "));
        Ok(())
    }

    /// The sum of these seconds of Unix time.
    pub fn during(&self, seconds: Range<u64>) -> Second {
        let mut sum = Second::default();
        self.timeline.range(seconds).for_each(|(_, second)| sum += second.clone());
        sum
    }

    /// The timeline with its histograms reduced to figures, one object for each second.
    pub fn timeline_json(&self) -> Vec<Value> {
        let figures = |(unix_second, second): (&u64, &Second)| {
            json!({
                "unix_second": unix_second,
                "due": second.due,
                "appends": second.ack.count(),
                "ack_p99_ms": second.ack.percentile_ms(99.0),
                "delivery_p99_ms": second.delivery.percentile_ms(99.0),
                "tail_lag_ms": second.tail_lag.as_millis(),
                "attempts": second.attempts,
                "accepted": second.accepted.count(),
                "lost": second.lost,
                "setbacks": second.setbacks,
                "unavailable_ms": second.unavailable.as_millis(),
            })
        };
        self.timeline.iter().map(figures).collect()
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
        self.steps += other.steps;
        add_by_key(&mut self.timeline, other.timeline);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.longest_unavailable = self.longest_unavailable.max(other.longest_unavailable);
        add_by_key(&mut self.retries, other.retries);
        add_by_key(&mut self.refusals, other.refusals);
        self.lost += other.lost;
        add_by_key(&mut self.by_client, other.by_client);
        if let Some(npm) = other.npm {
            *self.npm.get_or_insert_default() += npm;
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
