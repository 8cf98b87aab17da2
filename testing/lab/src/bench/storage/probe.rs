//! Times calls that are made on a schedule, whether or not the earlier ones have been answered.

use std::time::Duration;

use anyhow::Result;
use freshet_client::{ContentType, ProducerConfig};
use freshet_load::Latencies;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use indicatif::ProgressBar;
use tokio::time::{Instant, sleep_until};

use super::rig::Rig;

/// Out of step with the log's 20 ms, so that calls meet every part of its interval.
const EVERY: Duration = Duration::from_micros(13_700);

/// How long it takes to make so many calls.
pub fn duration(count: u64) -> Duration {
    EVERY * count as u32
}

/// Makes the calls numbered below `count`.
pub async fn time(
    count: u64,
    bar: &ProgressBar,
    call: impl AsyncFn(u64) -> Result<()>,
) -> Result<Latencies> {
    time_every(EVERY, count, bar, call).await
}

/// The same, with this time between two calls.
pub async fn time_every(
    every: Duration,
    count: u64,
    bar: &ProgressBar,
    call: impl AsyncFn(u64) -> Result<()>,
) -> Result<Latencies> {
    let (start, call) = (Instant::now(), &call);
    let timed = FuturesUnordered::from_iter((0..count).map(|number| async move {
        sleep_until(start + every * number as u32).await;
        let began = Instant::now();
        call(number).await.map(|()| began.elapsed())
    }));
    let record = async |mut latencies: Latencies, latency| {
        latencies.record(latency);
        bar.inc(1);
        Ok(latencies)
    };
    timed.try_fold(Latencies::default(), record).await
}

/// For a producer whose appends are timed, and so must not wait for company.
pub fn eager() -> ProducerConfig {
    ProducerConfig { linger: Duration::ZERO, ..ProducerConfig::of(ContentType::JSON) }
}

impl Rig {
    /// Notes the median and the p99, and returns the p99.
    pub fn note_latencies(&mut self, name: &str, latencies: &Latencies) -> f64 {
        self.note(format!("{name}_p50_ms"), latencies.percentile_ms(50.0));
        self.note(format!("{name}_p99_ms"), latencies.percentile_ms(99.0));
        latencies.percentile_ms(99.0).unwrap_or(f64::NAN)
    }
}
