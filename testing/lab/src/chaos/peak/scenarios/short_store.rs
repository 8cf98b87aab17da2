//! `short-store`: the store is the bottleneck, in bandwidth, in write rate, or in its listings.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_fake_s3::{Limits, SlowSpells, StoreControl};
use freshet_load::Sizes;
use futures::future::try_join_all;

use crate::bench::StoreMeter;
use crate::chaos::Size;
use crate::chaos::peak::report::Limit::{self, AtLeast, AtMost};
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{Harm, Trial};

/// What one of the load's appends takes in a batch of the log, with its stream's name and its
/// producer. It measured 57 to 60 at 4,000 appends a second for each node.
const COMPRESSED_RECORD_BYTES: f64 = 58.0;
/// Bandwidths, as multiples of the rate of compressed records. The log and the checkpoints each need
/// about that rate, before any compaction.
const NARROW: f64 = 4.0;
const TOO_NARROW: f64 = 1.0;
/// Under a third of what a writer's log sends by default.
const LOG_PUTS_PER_WRITER: u32 = 15;

const ATTEMPTS_OVER_ALLOWED_LIMIT: f64 = 1.2;
/// About half can get through, since the log and the checkpoints share the bandwidth.
const LEAST_ACCEPTED_SHARE: f64 = 0.3;
const ACCEPTED_P99_LIMIT_MS: f64 = 2_000.0;
/// Two failovers differ by about this much, whatever the store does.
const FAILOVER_SCATTER_S: f64 = 0.5;

const SHORT: &str = "short";
const PLAIN_KILL: &str = "kill -9";
const SLOW_LIST_KILL: &str = "kill -9, LISTs of 30 s";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ShortStoreVariant {
    /// A total bandwidth of 4 times the records' compressed rate.
    Narrow,
    /// Half of the bandwidth that the load needs.
    TooNarrow,
    /// 503 beyond a write rate, and then spells in which every request is slow.
    Throttled,
    /// Failovers with LISTs of 30 s, and with one write a second for each key.
    Failovers,
}

impl ShortStoreVariant {
    pub const ALL: [Self; 4] = [Self::Narrow, Self::TooNarrow, Self::Throttled, Self::Failovers];

    pub fn name(self) -> &'static str {
        match self {
            Self::Narrow => "short-store-narrow",
            Self::TooNarrow => "short-store-too-narrow",
            Self::Throttled => "short-store-throttled",
            Self::Failovers => "short-store-failovers",
        }
    }

    pub(super) fn nodes(size: Size, cores: usize) -> usize {
        size.pick(3, (cores / 2).clamp(3, 6))
    }

    pub(super) async fn run(self, mut stage: Stage) -> Result<PeakReport> {
        stage.load.appends_per_s = (stage.size.pick(500, 4_000) * stage.cluster.nodes) as f64;
        // One machine's load makes for a store so narrow that a rare large record would fill it.
        stage.load.sizes = Sizes::Small;
        stage.cluster.cuttable = self == Self::Failovers;
        let mut trial = Trial::start(stage).await?;
        let mut measured = None;
        let outcome = self.play(&mut trial, &mut measured).await;
        let judge = async |report: &mut PeakReport| {
            self.judge(report, measured);
            Ok(())
        };
        trial.finish(outcome, judge).await
    }

    /// `measured` is the variant's figure from the store's side, if it has one.
    async fn play(self, trial: &mut Trial, measured: &mut Option<f64>) -> Result<()> {
        trial.phase("warm-up").await;
        trial.run_phase_for(trial.size.seconds(1, 5)).await?;
        trial.be_quiet().await?;
        match self {
            Self::Narrow => *measured = narrow(trial, NARROW, trial.size.seconds(4, 60)).await?,
            Self::TooNarrow => {
                trial.expect_refusals();
                narrow(trial, TOO_NARROW, trial.size.seconds(4, 20)).await?;
            }
            Self::Throttled => *measured = Some(throttle(trial).await?),
            Self::Failovers => fail_over(trial).await?,
        }
        Ok(())
    }

    fn judge(self, report: &mut PeakReport, measured: Option<f64>) {
        let short = report.phase(SHORT).cloned();
        let during = short.as_ref().map(|it| report.tally.during(it.unix_seconds.clone()));
        let targets: Vec<(&str, Option<f64>, Limit)> = match self {
            Self::Narrow => {
                let delivery_ms = short.and_then(|phase| phase.delivery_p99_ms);
                let ratio = delivery_ms.zip(measured).map(|(delivery, limit)| delivery / limit);
                vec![("delivery p99 over that of two PUTs and a GET", ratio, AtMost(1.0))]
            }
            Self::TooNarrow => {
                let during = during.unwrap_or_default();
                let share = during.accepted.count() as f64 / during.due as f64;
                let mut targets =
                    vec![("accepted over due", Some(share), AtLeast(LEAST_ACCEPTED_SHARE))];
                // The other kinds of client are made to wait, for as long as the backlog lasts.
                if let Some(impatient) = report.tally.by_client.get("impatient") {
                    let during = short.map(|it| impatient.during(it.unix_seconds));
                    let during = during.unwrap_or_default();
                    let refused = during.refused.count() as f64;
                    let p99_ms = during.accepted.percentile_ms(99.0);
                    targets.extend([
                        ("impatient: appends refused", Some(refused), AtLeast(1.0)),
                        (
                            "impatient: p99 of the accepted, ms",
                            p99_ms,
                            AtMost(ACCEPTED_P99_LIMIT_MS),
                        ),
                    ]);
                }
                targets
            }
            Self::Throttled => {
                vec![("attempts over allowed", measured, AtMost(ATTEMPTS_OVER_ALLOWED_LIMIT))]
            }
            Self::Failovers => {
                let outage = |name| report.phase(name).map(|phase| phase.unavailable_s);
                let added = outage(SLOW_LIST_KILL).zip(outage(PLAIN_KILL)).map(|(a, b)| a - b);
                vec![("added to a failover by slow LISTs, s", added, AtMost(FAILOVER_SCATTER_S))]
            }
        };
        targets.into_iter().for_each(|(name, figure, limit)| report.target(name, figure, limit));
    }
}

fn control(trial: &Trial) -> Result<StoreControl> {
    trial.cluster.store_control().cloned().context("this needs the stand-in store")
}

/// Sets the limits. The phase that counts begins once the nodes have had a moment to notice.
async fn run_short_of(trial: &mut Trial, limits: Limits) -> Result<()> {
    trial.phase("the store runs short").await;
    control(trial)?.set_limits(limits).await?;
    trial.run_phase_for(trial.size.seconds(2, 5)).await?;
    trial.phase(SHORT).await;
    Ok(())
}

async fn end_trouble(trial: &mut Trial) -> Result<()> {
    control(trial)?.set_limits(Limits::default()).await?;
    trial.mend().await
}

/// Returns the limit for the p99 of deliveries in that time, in ms: the p99 of a bare PUT and GET, which
/// an append needs at the least, plus that of a bare PUT.
async fn narrow(trial: &mut Trial, times_the_records: f64, time: Duration) -> Result<Option<f64>> {
    let records_mb_s = trial.load.rate() * COMPRESSED_RECORD_BYTES / 1e6;
    trial.note("compressed_records_mb_s", records_mb_s);
    let meter = StoreMeter::connect(&trial.cluster.state().store_url).await?;
    let total_bandwidth_mb_s = Some(times_the_records * records_mb_s + StoreMeter::MB_PER_S);
    run_short_of(trial, Limits { total_bandwidth_mb_s, ..Limits::default() }).await?;
    let mut outcome = Ok(());
    let [put, put_and_get] =
        meter.time_puts_with_gets(async { outcome = trial.run_phase_for(time).await }).await;
    outcome?;
    trial.recover(end_trouble).await?;
    Ok(put.percentile_ms(99.0).zip(put_and_get.percentile_ms(99.0)).map(|(put, both)| put + both))
}

/// Returns the log's attempts, as a multiple of those allowed.
async fn throttle(trial: &mut Trial) -> Result<f64> {
    let control = control(trial)?;
    let allowed = LOG_PUTS_PER_WRITER * trial.cluster.writers().await?.len() as u32;
    run_short_of(trial, Limits { prefix_writes_per_s: Some(allowed), ..Limits::default() }).await?;
    let (before, began) = (control.stats().await?.wal_puts_and_gets().0, Instant::now());
    trial.run_phase_for(trial.size.seconds(3, 30)).await?;
    let attempts = control.stats().await?.wal_puts_and_gets().0 - before;
    let ratio = attempts as f64 / began.elapsed().as_secs_f64() / f64::from(allowed);
    trial.recover(end_trouble).await?;

    trial.phase("slow spells").await;
    let (lasting, every) = (Duration::from_secs(1), trial.size.seconds(2, 5));
    let slow_spells = Some(SlowSpells { factor: 5, lasting, every });
    control.set_limits(Limits { slow_spells, ..Limits::default() }).await?;
    trial.run_phase_for(trial.size.seconds(3, 15)).await?;
    trial.recover(end_trouble).await?;
    Ok(ratio)
}

/// The report fails if one of these nodes is not sealed.
async fn fail_over(trial: &mut Trial) -> Result<()> {
    let none = Limits::default();
    let slow_lists = Limits { list_delay_ms: 30_000, delete_delay_ms: 6_000, ..none };
    let hot_keys = Limits { key_writes_per_s: Some(1), ..none };
    let failures = [
        (PLAIN_KILL, none, Harm::Kill, trial.size.seconds(3, 8)),
        (SLOW_LIST_KILL, slow_lists, Harm::Kill, trial.size.seconds(11, 15)),
        (
            "cut from a store of 1 write/s a key",
            hot_keys,
            Harm::CutFromStore,
            trial.size.seconds(7, 12),
        ),
    ];
    for (name, limits, harm, time) in failures {
        trial.cluster.wait_balanced().await?;
        let node = average_owner(trial).await?;
        control(trial)?.set_limits(limits).await?;
        trial.phase(name).await;
        trial.hurt(&[node], harm).await?;
        trial.run_phase_for(time).await?;
        trial.recover(end_trouble).await?;
    }
    Ok(())
}

/// The writer with nearest to an even share of the shards. A failover takes longer the more streams
/// must be loaded, so only those of such nodes can be compared.
async fn average_owner(trial: &Trial) -> Result<usize> {
    let writers = trial.cluster.writers().await?;
    let gauges = try_join_all(writers.iter().map(|&node| trial.cluster.gauges(node))).await?;
    let total: u64 = gauges.iter().map(|gauges| gauges.shards).sum();
    let distances = gauges.iter().map(|it| (it.shards * gauges.len() as u64).abs_diff(total));
    let (_, nearest) = distances.zip(writers).min().context("no node owns shards")?;
    Ok(nearest)
}
