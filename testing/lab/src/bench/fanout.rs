//! `bench fanout`: what a crowd on one stream costs, and what it does to the other streams.

use std::time::Duration;

use clap::Args;
use freshet_load::{Crowd, Load, Plan, Workload};
use serde_json::json;

use super::figures::figures;
use super::measure::measure;
use super::options::{LoadOptions, Timing};
use super::output::Output;
use super::target::Target;

#[derive(Args, Debug)]
#[command(next_help_heading = "Crowd")]
pub struct CrowdOptions {
    /// Readers of the one stream
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    readers: u32,
    /// Appends per second to that stream
    #[arg(long, default_value_t = 2.0)]
    crowd_rate: f64,
    /// Threads for those readers, apart from the other workers
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    crowd_workers: u16,
}

/// Runs the crowd alone with nothing to read, the steady load alone, and then both.
pub async fn run(
    target: &Target,
    load: &LoadOptions,
    crowd: &CrowdOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let steady = load.plan(Workload::Steady, target);
    let &CrowdOptions { readers, crowd_rate, crowd_workers } = crowd;
    let crowd = Crowd { readers, appends_per_s: crowd_rate, workers: crowd_workers.into() };
    let timing = Timing { begin_at: None, ..load.timing };

    // First, while the nodes have no freed memory to use again.
    let bytes_per_reader = bytes_per_reader(target, &steady, crowd, timing).await?;

    let alone = Plan { seed: steady.seed.wrapping_add(2), ..steady.clone() };
    let alone = measure(target, alone, timing).await?;
    alone.tally.verdict()?;
    let both = measure(target, Plan { crowd: Some(crowd), ..steady }, timing).await?;

    let p99_alone = alone.tally.delivery.percentile_ms(99.0);
    let p99_ratio = both.tally.delivery.percentile_ms(99.0).zip(p99_alone).map(|(a, b)| a / b);
    let comparison = figures([
        ("bytes_per_waiting_reader", json!(bytes_per_reader)),
        ("delivery_p99_without_crowd_ms", json!(p99_alone)),
        ("delivery_p99_crowd_ratio", json!(p99_ratio)),
    ]);
    output.publish(&both, comparison)
}

/// What half of the crowd adds to the other half. The first readers also bring each of a node's
/// threads its first pages, which further readers do not cost again.
async fn bytes_per_reader(
    target: &Target,
    steady: &Plan,
    crowd: Crowd,
    timing: Timing,
) -> anyhow::Result<Option<u64>> {
    let readers = crowd.readers.div_ceil(2);
    let half = |seed| Plan {
        seed: steady.seed.wrapping_sub(seed),
        appends_per_s: 0.0,
        streams: 0,
        tailers: 0,
        crowd: Some(Crowd { readers, appends_per_s: 0.0, ..crowd }),
        ..steady.clone()
    };
    let first = Load::prepare(half(1), &target.urls).await?;
    first.run_for(timing.warm_up).await;
    let before: u64 = target.resident_bytes()?.iter().sum();
    let second = measure(target, half(2), Timing { duration: Duration::ZERO, ..timing }).await?;
    second.tally.verdict()?;
    first.finish().await?.verdict()?;
    let after = second.nodes.map(|nodes| nodes.resident_bytes.iter().sum::<u64>());
    Ok(after.map(|after| after.saturating_sub(before) / u64::from(readers)))
}
