//! `bench soak`: whether anything grows or slows over a long run, and what is left after it.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use freshet_load::{Latencies, Plan};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use super::progress::{progress, wait};
use super::{
    RigOptions,
    churn::{Churn, Churned},
    rig::Rig,
    shelf::Shelf,
};
use crate::bench::{measure::measure, options::Timing, report::Report};

/// The run is compared with itself in this many periods: five minutes each, out of thirty.
const PERIODS: u64 = 6;
const SAMPLES_PER_PERIOD: u32 = 30;
/// The mean size of the load's records.
const RECORD_BYTES: u64 = 100;

#[derive(Args, Debug)]
pub struct SoakOptions {
    /// Time under load
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The steady load, as a multiple of the target's 3,125 appends/s and 3,750 tailers per node
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Short-lived streams created per second, with 40 records each
    #[arg(long, default_value_t = 500)]
    churn: u64,
    /// How long they last, until they are deleted, expire or are trimmed
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    lifetime: Duration,
    /// How soon the nodes must give their space back
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    reclaim_within: Duration,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Serialize)]
struct Sample {
    unix_second: u64,
    /// Of the node that has most.
    memory_mib: u64,
    runs: u64,
    warm_streams: u64,
    database_kib: u64,
    bucket_mib: u64,
}

pub async fn run(options: SoakOptions) -> Result<()> {
    let SoakOptions { duration, scale, churn, lifetime, reclaim_within, mut rig } = options;
    ensure!(duration.as_secs() >= PERIODS, "soak for at least {PERIODS} s");
    ensure!(lifetime.as_secs() > 0, "give the streams a lifetime of at least 1 s");
    let (budget_mib, within_ms) = (rig.memory.0 >> 20, reclaim_within.as_millis());
    let flags = ["reclaim-within", "sweep-every"].map(|flag| format!("--{flag}={within_ms}ms"));
    rig.own.node_flags.extend(flags);
    rig.run(async |rig| {
        let usual = Plan::for_nodes(rig.nodes);
        let scaled = |count: u64| (count as f64 * scale).ceil() as u64;
        let (streams, tailers) = (scaled(usual.streams), scaled(usual.tailers));
        let plan = Plan { appends_per_s: usual.appends_per_s * scale, streams, tailers, ..usual };
        let timing =
            Timing { warm_up: duration / 60, duration, begin_at: None, log_bucket_fault: None };
        let shelf = Shelf::new("churn", rig.seed);

        let (before, stop) = (rig.stats().await?, CancellationToken::new());
        let loading = async {
            let _stops_the_rest = stop.drop_guard_ref();
            measure(&rig.cluster.state().try_into()?, plan, timing).await
        };
        let churning = Churn { client: rig.client.clone(), shelf, lifetime }.run(churn, &stop);
        let (report, churned, samples) =
            tokio::try_join!(loading, churning, watch(rig, duration, &stop))?;
        println!("{report}");
        report.tally.verdict()?;
        rig.note("memory_budget_mib", budget_mib);
        rig.note("streams_churned", churned.created);
        note_trends(rig, &report, &samples, duration.as_secs())?;

        wait("Waiting for space to return", reclaim_within).await;
        rig.settle().await?;
        let loaded = report.tally.records_replayed;
        rig.note_bill(&before, &rig.stats().await?, churned.record_bytes + loaded * RECORD_BYTES);
        check_remains(rig, shelf, &churned, streams, loaded).await
    })
    .await
}

async fn watch(rig: &Rig, duration: Duration, stop: &CancellationToken) -> Result<Vec<Sample>> {
    let every = (duration / PERIODS as u32 / SAMPLES_PER_PERIOD).max(Duration::from_millis(500));
    let (bar, mut ticks) = (progress("Soaking", duration.as_secs()), tokio::time::interval(every));
    let mut samples = Vec::new();
    while stop.run_until_cancelled(ticks.tick()).await.is_some() {
        let gauges = rig.gauges().await?;
        samples.push(Sample {
            unix_second: SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_secs(),
            memory_mib: rig.resident_bytes()?.into_iter().max().unwrap_or_default() >> 20,
            runs: gauges.runs,
            warm_streams: gauges.warm_streams,
            database_kib: rig.cluster.database_bytes().await? >> 10,
            bucket_mib: rig.stats().await?.bytes_stored >> 20,
        });
        bar.set_position(bar.elapsed().min(duration).as_secs());
    }
    Ok(samples)
}

/// Notes each gauge's peak and the delivery p99, period by period.
fn note_trends(rig: &mut Rig, report: &Report, samples: &[Sample], seconds: u64) -> Result<()> {
    let timeline = &report.tally.timeline;
    // The last second is left out, as the reading back of every stream begins in it.
    let start = timeline.last_key_value().context("nothing was appended")?.0 - seconds;
    let edge = |period| start + seconds * period / PERIODS;
    let periods = Vec::from_iter((0..PERIODS).map(|period| edge(period)..edge(period + 1)));

    let mut note_peaks = |name: &str, gauge: fn(&Sample) -> u64| {
        let peak = |period: &Range<u64>| {
            samples.iter().filter(|sample| period.contains(&sample.unix_second)).map(gauge).max()
        };
        rig.note(format!("{name}_by_period"), Vec::from_iter(periods.iter().map(peak)));
    };
    note_peaks("memory_mib", |sample| sample.memory_mib);
    note_peaks("runs", |sample| sample.runs);
    note_peaks("database_kib", |sample| sample.database_kib);
    note_peaks("bucket_mib", |sample| sample.bucket_mib);
    rig.note("memory_peak_mib", samples.iter().map(|sample| sample.memory_mib).max());
    rig.note("samples", serde_json::to_value(samples)?);

    let p99s = Vec::from_iter(periods.into_iter().map(|period| {
        let mut delivery = Latencies::<2>::default();
        timeline.range(period).for_each(|(_, second)| delivery += second.delivery.clone());
        delivery.percentile_ms(99.0)
    }));
    if let [Some(first), .., Some(last)] = p99s[..] {
        rig.note("delivery_p99_last_over_first", last / first);
    }
    rig.note("delivery_p99_ms_by_period", p99s);
    if let Some(store) = &report.store {
        rig.note_latencies("bare_put", &store.bare_put);
        rig.note("dollars_per_month_as_run", store.per_s.dollars_per_month());
    }
    Ok(())
}

/// Checks that the bucket holds the load's streams and the churn's survivors, and no others.
async fn check_remains(
    rig: &mut Rig,
    shelf: Shelf,
    churned: &Churned,
    load_streams: u64,
    load_records: u64,
) -> Result<()> {
    let (survivors, kept) = (churned.survivors().count() as u64, churned.kept());
    let bucket_bytes = rig.stats().await?.bytes_stored;
    let found = rig.verify(load_streams + survivors).await?;
    let records = load_records + survivors * (kept.end - kept.start);
    rig.note("bucket_mb", bucket_bytes as f64 / 1e6);
    rig.note("live_mb", found.live_bytes as f64 / 1e6);
    rig.note("bucket_over_live", bucket_bytes as f64 / found.live_bytes as f64);
    ensure!(found.records == records, "the bucket has {} records, not {records}", found.records);
    let read = |stream| shelf.read_back(&rig.client, stream, kept.clone());
    stream::iter(churned.survivors()).map(Ok).try_for_each_concurrent(256, read).await
}
