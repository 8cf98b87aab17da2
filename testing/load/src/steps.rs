//! Where requests spent their time, by the steps that their `Server-Timing` headers name.
//!
//! Percentiles of single steps do not add up, and do not say what the slow requests waited for. So requests are put into
//! bands by their whole time, and each band keeps the sum of every step.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time that the client waited beyond the node's `total`: in the network, in sockets, and for its own thread.
const OUTSIDE: &str = "outside";
/// The part of the node's `total` that no step accounts for.
const UNNAMED: &str = "unnamed";
/// A band is this much wider than the one before.
const BAND_RATIO: f64 = 1.05;

/// The bands of requests, from the quickest to the slowest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Steps(BTreeMap<u32, Band>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Band {
    requests: u64,
    ms_by_step: BTreeMap<String, f64>,
}

impl Band {
    fn add(&mut self, step: &str, ms: f64) {
        match self.ms_by_step.get_mut(step) {
            Some(sum) => *sum += ms,
            None => drop(self.ms_by_step.insert(step.to_owned(), ms)),
        }
    }
}

impl Steps {
    /// Adds a request for which its client `waited`.
    pub fn record(&mut self, waited: Duration, server_timing: &str) {
        let waited_ms = waited.as_secs_f64() * 1e3;
        let band = self.0.entry(waited_ms.log(BAND_RATIO) as u32).or_default();
        let (mut total_ms, mut named_ms) = (0.0, 0.0);
        for (step, ms) in server_timing.split(',').filter_map(|it| it.split_once(";dur=")) {
            let ms = ms.parse().unwrap_or_default();
            if step == "total" {
                total_ms = ms;
            } else {
                named_ms += ms;
                band.add(step, ms);
            }
        }
        band.requests += 1;
        band.add(UNNAMED, total_ms - named_ms);
        band.add(OUTSIDE, waited_ms - total_ms);
    }

    /// The mean time of each step, among the requests between two percentiles of the whole time.
    pub fn mean_ms(&self, percentiles: Range<f64>) -> BTreeMap<&str, f64> {
        let all = self.0.values().map(|band| band.requests).sum::<u64>() as f64;
        let (from, to) = (all * percentiles.start / 100.0, all * percentiles.end / 100.0);
        let (mut means, mut quicker) = (BTreeMap::new(), 0.0_f64);
        for band in self.0.values() {
            let requests = band.requests as f64;
            let within = (quicker + requests).min(to) - quicker.max(from);
            for (step, ms) in band.ms_by_step.iter().filter(|_| within > 0.0) {
                *means.entry(step.as_str()).or_default() += ms / requests * within / (to - from);
            }
            quicker += requests;
        }
        means
    }
}

impl AddAssign for Steps {
    fn add_assign(&mut self, other: Self) {
        for (number, more) in other.0 {
            let band = self.0.entry(number).or_default();
            band.requests += more.requests;
            more.ms_by_step.iter().for_each(|(step, &ms)| band.add(step, ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_requests_show_what_they_alone_waited_for() {
        let (mut steps, mut slow) = (Steps::default(), Steps::default());
        for _ in 0..99 {
            steps.record(Duration::from_millis(103), "relay;dur=2,wal;dur=98,total;dur=100");
        }
        slow.record(Duration::from_millis(1500), "load;dur=1000,wal;dur=90,total;dur=1100");
        steps += slow;

        let rounded = |band| {
            Vec::from_iter(steps.mean_ms(band).into_iter().map(|(step, ms)| (step, ms.round())))
        };
        let typical = [(OUTSIDE, 3.0), ("relay", 2.0), (UNNAMED, 0.0), ("wal", 98.0)];
        assert_eq!(rounded(45.0..55.0), typical);
        let slowest = [("load", 1000.0), (OUTSIDE, 400.0), (UNNAMED, 10.0), ("wal", 90.0)];
        assert_eq!(rounded(99.0..100.0), slowest);
    }
}
