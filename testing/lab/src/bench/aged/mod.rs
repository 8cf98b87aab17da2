//! `bench aged`: a year of the target's life on real nodes, with a simulated clock and store.
//!
//! The year has fewer streams than the target, they are smaller, and it makes a checkpoint only once
//! an hour. So it misses the compactions of each record's first hour. The *close-up* measures those: it
//! lives through one day twice, with a checkpoint every 5 s and with one every hour, and the
//! difference is added to each month.

pub mod chat_month;
mod chats;
mod life;
mod month;
mod population;
mod projection;
pub mod real;
mod reduction;
mod remains;
mod report;
mod simulated;
mod store;
mod stream;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use freshet_node::NodeConfig;
use freshet_sim::sandbox;
use serde::{Deserialize, Serialize};

use self::month::{FirstHour, Month};
use self::population::Population;
use self::projection::Bill;
use self::reduction::Reduction;
use self::simulated::{SimulatedCluster, simulate};
use super::storage::progress::progress;

/// Long enough that the store's latency is a small part of an hour.
const SIMULATED_DAY: Duration = Duration::from_secs(240);
const REAL_DAY: Duration = Duration::from_secs(86_400);

#[derive(Args, Clone, Debug)]
pub struct AgedOptions {
    /// The streams that exist at any time, of the target's 40 million
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(20..))]
    streams: u32,
    /// Make each stream, and the sizes of its blocks and objects, this many times smaller
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=4096))]
    shrink: u32,
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u32).range(1..))]
    months: u32,
    /// The streams of the close-up, which have their full size. With 0 there is none
    #[arg(long, default_value_t = 40_000)]
    close_up_streams: u32,
    /// The nodes' --stream-object-size, at full size
    #[arg(long)]
    stream_object_size: Option<ByteSize>,
    /// How many runs of one tier a compaction combines
    #[arg(long, value_parser = value_parser!(u8).range(2..))]
    fan_in: Option<u8>,
    /// Keep short streams in the runs until they get objects of their own
    #[arg(long)]
    no_packs: bool,
    /// The same seed gives the same figures
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Plot each figure by month, as an SVG image
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Also plot the figures in this file, which holds the last line of a run with --json
    #[arg(long, value_name = "FILE", requires = "plot")]
    baseline: Option<PathBuf>,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
struct Year {
    /// Each month includes the `first_hour`.
    months: Vec<Month>,
    first_hour: FirstHour,
}

pub fn run(options: AgedOptions) -> Result<()> {
    let mut config = NodeConfig::default();
    if let Some(size) = options.stream_object_size {
        config.stream_object_bytes = size.0 as usize;
    }
    config.tuning.packs_short_streams = !options.no_packs;
    if let Some(fan_in) = options.fan_in {
        config.tuning.compaction_fan_in = fan_in.into();
    }
    let AgedOptions { streams, shrink, seed, close_up_streams, .. } = options;
    let reduction = Reduction { streams, shards: 4, shrink, day: SIMULATED_DAY, steps_per_day: 24 };
    let hourly = Reduction { streams: close_up_streams, shards: 1, shrink: 1, ..reduction };
    let steps_per_day = REAL_DAY.div_duration_f64(config.checkpoint_every) as u32;
    let real_pace = Reduction { day: REAL_DAY, steps_per_day, ..hourly };

    let year = simulate(seed, live_months(config.clone(), reduction, seed, options.months));
    let close_up = (close_up_streams > 0).then(|| {
        [real_pace, hourly].map(|it| simulate(seed, live_a_day(config.clone(), it, seed)))
    });
    let first_hour = match close_up {
        Some([real_pace, hourly]) => {
            let (real_bill, real_runs) = real_pace()?;
            let (hourly_bill, hourly_runs) = hourly()?;
            let bill = real_bill.plus(-1.0, &hourly_bill);
            FirstHour { bill, runs_per_shard: real_runs - hourly_runs }
        }
        None => FirstHour::default(),
    };
    let mut months = year()?;
    months.iter_mut().for_each(|month| month.include(&first_hour));
    publish(&options, &Year { months, first_hour })
}

async fn live_months(
    config: NodeConfig,
    reduction: Reduction,
    seed: u64,
    count: u32,
) -> Result<Vec<Month>> {
    let bar = progress("Living through the months", count.into());
    let mut cluster = SimulatedCluster::start(&config, reduction).await?;
    let mut population = Population::new(reduction, seed, &cluster);
    let mut months = Vec::new();
    for _ in 0..count {
        months.push(Month::live(&mut cluster, &mut population, reduction).await?);
        bar.inc(1);
    }
    population.list_all(&cluster).await?;
    population.read_back(&cluster, f64::INFINITY).await?;
    Ok(months)
}

/// The bill for a month of first days, and the mean number of a shard's runs.
async fn live_a_day(config: NodeConfig, reduction: Reduction, seed: u64) -> Result<(Bill, f64)> {
    let mut cluster = SimulatedCluster::start(&config, reduction).await?;
    let mut population = Population::new(reduction, seed, &cluster);
    // The first step creates every stream.
    population.step(&cluster).await?;
    sandbox::sleep(reduction.step()).await;
    let appended_before = population.appended_bytes;
    cluster.begin_counting();
    let mut runs = 0;
    for _ in 0..reduction.steps_per_day {
        population.wait_for_step(&cluster).await;
        runs += cluster.node().gauges().runs;
        population.step(&cluster).await?;
    }
    // By then each shard is one run, whatever its tiers held when the day ended.
    sandbox::sleep(cluster.node().config().reclaim_within).await;
    let usage = cluster.usage(population.appended_bytes - appended_before);
    population.read_back(&cluster, f64::INFINITY).await?;
    let runs_per_shard = runs as f64 / f64::from(reduction.steps_per_day * reduction.shards);
    Ok((usage.project(reduction, 1), runs_per_shard))
}

fn publish(options: &AgedOptions, year: &Year) -> Result<()> {
    print!("{}", report::table(&year.months));
    println!("A bare GET's p99 is {:.0} ms.", store::BARE_GET_P99_MS);
    let last = &year.months[year.months.len() - 1].bill;
    for (what, Bill { amplification, dollars, .. }) in
        [("In the last month", last), ("Of that, by the close-up", &year.first_hour.bill)]
    {
        println!(
            "{what}: amplification {amplification:.2?} for records in runs, directories, stream objects and packs, and markers;"
        );
        println!(
            "    dollars {dollars:.0?} for stream objects and packs, runs, cold streams and the rest."
        );
    }
    if let Some(file) = &options.plot {
        let baseline = match &options.baseline {
            Some(baseline) => serde_json::from_slice::<Year>(&fs::read(baseline)?)?.months,
            None => Vec::new(),
        };
        fs::write(file, report::plots(&year.months, &baseline))
            .with_context(|| format!("writing {}", file.display()))?;
    }
    if options.json {
        println!("{}", serde_json::to_string(year)?);
    }
    Ok(())
}
