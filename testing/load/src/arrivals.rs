//! When appends are due, and on which stream. This never depends on how the server is doing.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::{Plan, Share, Workload};

/// Appends that are due together, on one stream.
pub struct Burst {
    pub after_start: Duration,
    /// The stream's place among those of the share.
    pub seat: usize,
    pub records: u32,
}

/// A Poisson process of bursts, spread over seats by weight.
pub struct Arrivals {
    rng: SmallRng,
    /// None if there is nothing to write.
    seats: Option<WeightedIndex<f64>>,
    bursts_per_s: f64,
    longest_burst: u32,
    elapsed_s: f64,
}

impl Arrivals {
    /// The arrivals on one share's streams, at their part of the whole Zipf distribution.
    pub fn zipf(plan: &Plan, share: Share) -> Self {
        let weight = |rank: u64| ((rank + 1) as f64).powf(-plan.zipf_exponent);
        let appends_per_weight = plan.appends_per_s / (0..plan.streams).map(weight).sum::<f64>();
        let rates = share.of(plan.streams).map(|rank| weight(rank) * appends_per_weight);
        let longest_burst = if plan.workload == Workload::Conversations { 15 } else { 1 };
        Self::new(plan.seed.wrapping_add(share.index), rates, longest_burst)
    }

    /// Arrivals on seats that each get the given number of appends a second.
    pub fn new(seed: u64, rates: impl IntoIterator<Item = f64>, longest_burst: u32) -> Self {
        let seats = WeightedIndex::new(rates).ok();
        let appends_per_s = seats.as_ref().map_or(0.0, WeightedIndex::total_weight);
        let bursts_per_s = appends_per_s / f64::midpoint(1.0, longest_burst.into());
        let rng = SmallRng::seed_from_u64(seed);
        Self { rng, seats, bursts_per_s, longest_burst, elapsed_s: 0.0 }
    }
}

impl Iterator for Arrivals {
    type Item = Burst;

    fn next(&mut self) -> Option<Burst> {
        let seat = self.rng.sample(self.seats.as_ref()?);
        self.elapsed_s += self.rng.sample::<f64, _>(Exp1) / self.bursts_per_s;
        let records = self.rng.random_range(1..=self.longest_burst);
        Some(Burst { after_start: Duration::from_secs_f64(self.elapsed_s), seat, records })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_workers_together_send_at_the_planned_rate() {
        for workload in [Workload::Steady, Workload::Conversations] {
            let plan = Plan { seed: 1, workload, ..Plan::for_nodes(1) };
            let records: u32 = (0..3)
                .map(|worker| Arrivals::zipf(&plan, plan.share.part(worker, 3)))
                .flat_map(|bursts| bursts.take_while(|burst| burst.after_start.as_secs() < 100))
                .map(|burst| burst.records)
                .sum();
            assert!(records.abs_diff(312_500) < 6_000, "{workload:?} sent {records}");
        }
    }
}
