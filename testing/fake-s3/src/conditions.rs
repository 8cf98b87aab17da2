//! How slow and how unreliable the store is, and the draws that decide each request's fate.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::Limits;

/// The default is the store that Freshet is designed for: 30-150 ms, and 1% of PUTs fail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Conditions {
    /// Time per store request, in ms: `uniform:MIN-MAX`, `log-normal:MEDIAN-P99` or `zero`.
    #[arg(long, default_value_t = Self::default().latency)]
    pub latency: Latency,
    /// Add the time that a request's body takes at this many MB/s, such as 80.
    #[arg(long, value_name = "MB_PER_S", value_parser = clap::value_parser!(u32).range(1..))]
    pub bandwidth_mb_s: Option<u32>,
    /// The share of PUTs that fail, half of them after the object was stored.
    #[arg(long, value_name = "SHARE", default_value_t = Self::default().put_failure_rate)]
    pub put_failure_rate: f64,
    #[command(flatten)]
    #[serde(default)]
    pub limits: Limits,
    #[arg(skip)]
    #[serde(default)]
    pub faults: Faults,
}

/// Misbehaviour beyond the everyday. A rate is a share of requests, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Faults {
    /// Every request gets 503 ServiceUnavailable.
    pub outage: bool,
    /// Requests that get 503 SlowDown.
    pub throttle_rate: f64,
    /// PUTs that wait `hang_ms` and then land, whether or not the client is still there.
    pub hang_rate: f64,
    pub hang_ms: u64,
    /// PUTs that store only a prefix of their body, and report an error.
    pub torn_rate: f64,
    /// GETs whose answer has one bit flipped. The object stays sound.
    pub flip_rate: f64,
    /// PUTs that arrive a second time, `duplicate_ms` later and with the same condition.
    pub duplicate_rate: f64,
    pub duplicate_ms: u64,
    /// Every request gets the plain 404 of a proxy that has no route to the store.
    pub no_route: bool,
    /// Requests that get 400 ThrottlingException, as from S3 when its key service is overloaded.
    pub key_service_throttle_rate: f64,
    /// Conditional PUTs that get S3's 409 ConditionalRequestConflict, and store nothing.
    pub conflict_rate: f64,
    /// Keys of a bulk delete that get InternalError within an answer of 200, and are not deleted.
    pub delete_failure_rate: f64,
    /// A listing of versions shows an old one in each folder, through S3's API and Google's.
    pub keeps_old_versions: bool,
    /// `If-Match` without quotes gets 400, as on R2.
    pub demands_quotes: bool,
    /// `If-Match` in quotes matches no object, as on some releases of Ceph.
    pub refuses_quotes: bool,
    /// `If-Match` passes with any tag, if the key exists.
    pub ignores_tags: bool,
    /// `If-Match` passes if the key is missing.
    pub replaces_missing_keys: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    Zero,
    Uniform { min_ms: f64, max_ms: f64 },
    LogNormal { median_ms: f64, p99_ms: f64 },
}

/// What becomes of a PUT that the store has accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum PutFate {
    Lands,
    LandsAfter(Duration),
    LandsButFails,
    Fails,
    Tears,
}

impl Default for Conditions {
    fn default() -> Self {
        let latency = Latency::Uniform { min_ms: 30.0, max_ms: 150.0 };
        Self { latency, put_failure_rate: 0.01, ..Self::perfect() }
    }
}

impl Conditions {
    /// No delay and no failures.
    pub fn perfect() -> Self {
        Self {
            latency: Latency::Zero,
            bandwidth_mb_s: None,
            put_failure_rate: 0.0,
            limits: Limits::default(),
            faults: Faults::default(),
        }
    }

    pub(super) fn transfer_time(&self, bytes: usize) -> Duration {
        let time = |mb_s: u32| Duration::from_nanos(bytes as u64 * 1000 / u64::from(mb_s.max(1)));
        self.bandwidth_mb_s.map_or(Duration::ZERO, time)
    }

    pub(super) fn draw_put_fate(&self) -> PutFate {
        if happens(self.put_failure_rate) {
            if happens(0.5) { PutFate::LandsButFails } else { PutFate::Fails }
        } else if happens(self.faults.torn_rate) {
            PutFate::Tears
        } else if happens(self.faults.hang_rate) {
            PutFate::LandsAfter(Duration::from_millis(self.faults.hang_ms))
        } else {
            PutFate::Lands
        }
    }
}

pub(super) fn happens(rate: f64) -> bool {
    rand::random::<f64>() < rate
}

impl Latency {
    pub(super) fn draw(&self, rng: &mut impl RngExt) -> Duration {
        /// The 99th percentile of the standard normal distribution.
        const Z_99: f64 = 2.326_348;
        let ms = match *self {
            Self::Zero => 0.0,
            Self::Uniform { min_ms, max_ms } => min_ms + (max_ms - min_ms) * rng.random::<f64>(),
            Self::LogNormal { median_ms, p99_ms } => {
                median_ms * (p99_ms / median_ms).powf(rng.sample::<f64, _>(StandardNormal) / Z_99)
            }
        };
        Duration::try_from_secs_f64(ms / 1000.0).unwrap_or_default()
    }
}

impl FromStr for Latency {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORMS: &str = "expected `uniform:MIN-MAX`, `log-normal:MEDIAN-P99` or `zero`";
        if text == "zero" {
            return Ok(Self::Zero);
        }
        let (model, numbers) = text.split_once(':').context(FORMS)?;
        let (low, high) = numbers.split_once('-').context(FORMS)?;
        let (low, high): (f64, f64) = (low.parse().context(FORMS)?, high.parse().context(FORMS)?);
        ensure!(low <= high, "the first number must not exceed the second");
        match model {
            "uniform" => Ok(Self::Uniform { min_ms: low, max_ms: high }),
            "log-normal" if low > 0.0 => Ok(Self::LogNormal { median_ms: low, p99_ms: high }),
            "log-normal" => bail!("the median must be above zero"),
            _ => bail!(FORMS),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zero => write!(f, "zero"),
            Self::Uniform { min_ms, max_ms } => write!(f, "uniform:{min_ms}-{max_ms}"),
            Self::LogNormal { median_ms, p99_ms } => write!(f, "log-normal:{median_ms}-{p99_ms}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn latencies_have_the_percentiles_that_their_flags_state() {
        for (flag, p50, p99) in [("uniform:30-150", 90.0, 148.8), ("log-normal:40-300", 40., 300.)]
        {
            let latency: Latency = flag.parse().unwrap();
            assert_eq!(latency.to_string(), flag);
            let mut rng = StdRng::seed_from_u64(1);
            let mut draws: Vec<_> = (0..100_000).map(|_| latency.draw(&mut rng)).collect();
            draws.sort();
            for (drawn, stated_ms) in [(draws[50_000], p50), (draws[99_000], p99)] {
                let ratio = drawn.as_secs_f64() * 1000.0 / stated_ms;
                assert!((0.95..1.05).contains(&ratio), "{flag}: {drawn:?} for {stated_ms} ms");
            }
        }
    }

    #[test]
    fn eight_megabytes_take_a_tenth_of_a_second_at_80_mb_s() {
        let conditions = Conditions { bandwidth_mb_s: Some(80), ..Conditions::perfect() };
        assert_eq!(conditions.transfer_time(8_000_000), Duration::from_millis(100));
    }
}
