//! What the store is short of: bandwidth, request rates, and prompt listings and deletions.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::stats::top_prefix;

/// A prefix that has been idle takes this much of its rate at once.
const BURST: Duration = Duration::from_millis(250);

/// The default is a store without limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Limits {
    /// The MB/s that the bodies of all requests share, both directions together.
    #[arg(long, value_name = "MB_PER_S")]
    pub total_bandwidth_mb_s: Option<f64>,
    /// PUTs a second under each top-level prefix, such as `log/`. The rest get 503 SlowDown.
    #[arg(long, value_name = "RATE")]
    pub prefix_writes_per_s: Option<u32>,
    /// Count each key of a bulk delete towards that rate, as S3 does. The rest get SlowDown one by one.
    #[arg(long)]
    pub deletes_are_writes: bool,
    /// GETs and HEADs a second under each top-level prefix, such as 5500 on S3. The rest get 503 SlowDown.
    #[arg(long, value_name = "RATE")]
    pub prefix_reads_per_s: Option<u32>,
    /// PUTs a second to each key, such as 1 on GCS and R2. The rest get 429.
    #[arg(long, value_name = "RATE")]
    pub key_writes_per_s: Option<u32>,
    /// Add this much to each page of a LIST.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub list_delay_ms: u64,
    /// Add this much to each delete request.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub delete_delay_ms: u64,
    /// Make all requests slow at once: `5x:1s/10s` is 5 times the latency for 1 s in every 10.
    #[arg(long, value_name = "FACTORx:LASTING/EVERY")]
    pub slow_spells: Option<SlowSpells>,
}

/// One spell of correlated slowness in each period, at a random place within it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowSpells {
    pub factor: u32,
    pub lasting: Duration,
    pub every: Duration,
}

impl SlowSpells {
    /// What latencies are multiplied by once the store has run for `uptime`.
    pub(super) fn factor_at(&self, uptime: Duration) -> u32 {
        let (lasting, every) = (self.lasting.as_millis(), self.every.as_millis().max(1));
        let mut dice = DefaultHasher::new();
        (uptime.as_millis() / every).hash(&mut dice);
        let start = u128::from(dice.finish()) % (every.saturating_sub(lasting) + 1);
        let is_slow = (start..start + lasting).contains(&(uptime.as_millis() % every));
        if is_slow { self.factor } else { 1 }
    }
}

impl FromStr for SlowSpells {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORM: &str = "expected FACTORx:LASTING/EVERY, such as `5x:1s/10s`";
        let (factor, times) = text.split_once("x:").context(FORM)?;
        let (lasting, every) = times.split_once('/').context(FORM)?;
        let spells = Self {
            factor: factor.parse().context(FORM)?,
            lasting: humantime::parse_duration(lasting).context(FORM)?,
            every: humantime::parse_duration(every).context(FORM)?,
        };
        ensure!(spells.lasting <= spells.every, "a spell cannot last longer than its period");
        Ok(spells)
    }
}

/// The rate of each prefix's writes, or of its reads, held to its limit by the generic cell rate algorithm.
#[derive(Default)]
pub(super) struct PrefixRates {
    /// When each prefix will have paid for the requests that it has taken.
    paid_at: HashMap<String, Instant>,
}

impl PrefixRates {
    /// Counts a request for `key`, unless its prefix has had more than `per_s` of late.
    pub fn admit(&mut self, key: &str, per_s: u32) -> bool {
        let now = Instant::now();
        let paid_at = self.paid_at.entry(top_prefix(key).to_owned()).or_insert(now);
        let has_room = per_s > 0 && *paid_at <= now + BURST;
        if has_room {
            *paid_at = now.max(*paid_at) + Duration::from_secs(1) / per_s;
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_spells_take_their_stated_share_of_the_time_in_unbroken_stretches() {
        let spells: SlowSpells = "5x:1s/10s".parse().unwrap();
        let factors: Vec<_> =
            (0..1000).map(|tenth| spells.factor_at(Duration::from_millis(tenth * 100))).collect();
        assert_eq!(factors.iter().filter(|&&factor| factor == 5).count(), 100);
        assert!(factors.chunk_by(u32::eq).all(|spell| spell[0] == 1 || spell.len() >= 10));
    }

    #[tokio::test(start_paused = true)]
    async fn each_prefix_takes_its_rate_and_a_short_burst() {
        let (mut rates, mut taken) = (PrefixRates::default(), 0);
        for _ in 0..10_000 {
            taken += u32::from(rates.admit("log/1", 100));
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert_eq!(taken, 1025);
        assert!(rates.admit("runs/1", 100));
    }
}
