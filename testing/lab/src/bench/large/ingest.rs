//! `bench large`: how fast one node takes large records, and replays them straight afterwards.

use std::time::Instant;

use anyhow::{Context, Result};
use freshet_client::StreamName;
use freshet_fake_s3::Stats;
use freshet_harness::{Cluster, procfs};

use super::load::LargeLoadOptions;
use super::{LargeOptions, connect};
use crate::bench::figures::{Figures, figures};

const SHORTAGES: [&str; 4] = ["cpu", "memory", "log", "link"];

pub async fn run(options: LargeOptions) -> Result<()> {
    options.run(1, measure).await
}

async fn measure(cluster: &mut Cluster, load: LargeLoadOptions) -> Result<Figures> {
    let names = (0..load.streams).map(|number| StreamName::new(&format!("large/{number}")));
    let names = names.collect::<Result<_, _>>()?;
    let client = connect(cluster).await?;

    let before = Usage::of(cluster).await?;
    let written = load.start(cluster, names).await?.await?;
    let after_writing = Usage::of(cluster).await?;
    let gauges = cluster.gauges(0).await?;
    let refusals = SHORTAGES.map(|reason| format!("freshet_refusals_total{{reason=\"{reason}\"}}"));
    let refusals = cluster.metrics(0, refusals.each_ref().map(String::as_str)).await?;
    let [items] = cluster.metrics(0, ["freshet_batch_items_total"]).await?;
    written.replay(&client).await?;
    let after_replay = Usage::of(cluster).await?;

    let megabytes = written.megabytes();
    let peak_resident_bytes = procfs::peak_resident_bytes(cluster.state().nodes[0].pid)?;
    let mut all = figures([
        ("record_mb", megabytes.into()),
        ("ack_p50_ms", written.latencies.percentile_ms(50.0).into()),
        ("ack_p99_ms", written.latencies.percentile_ms(99.0).into()),
        ("items_sent_per_record", (items / written.latencies.count() as f64).into()),
        ("runs_after_writing", gauges.runs.into()),
        ("uncheckpointed_mb_after_writing", (gauges.unchecked_bytes as f64 / 1e6).into()),
        ("peak_resident_mib", (peak_resident_bytes >> 20).into()),
    ]);
    let refusals = SHORTAGES.into_iter().zip(refusals);
    all.extend(refusals.map(|(reason, count)| (format!("refusals_for_{reason}"), count.into())));
    all.extend(after_writing.since(&before, "write", megabytes));
    all.extend(after_replay.since(&after_writing, "replay", megabytes));
    Ok(all)
}

/// What the node had used by some moment.
struct Usage {
    at: Instant,
    cpu_s: f64,
    store: Stats,
}

impl Usage {
    async fn of(cluster: &Cluster) -> Result<Self> {
        let store = cluster.store_control().context("the store keeps no counts")?.stats().await?;
        let cpu_s = procfs::cpu_time(&[cluster.state().nodes[0].pid])?.as_secs_f64();
        Ok(Self { at: Instant::now(), cpu_s, store })
    }

    /// The figures of a `phase` that began at `earlier` and moved so many `megabytes` of records.
    fn since(&self, earlier: &Self, phase: &str, megabytes: f64) -> Figures {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let growth = |count: fn(&Stats) -> u64| (count(&self.store) - count(&earlier.store)) as f64;
        let named = [
            ("mb_per_s", megabytes / seconds),
            ("cpu_s_per_gb", (self.cpu_s - earlier.cpu_s) / megabytes * 1e3),
            ("put_per_s", growth(|it| it.put) / seconds),
            ("get_per_s", growth(|it| it.get) / seconds),
            ("bytes_put_per_byte", growth(|it| it.bytes_in) / 1e6 / megabytes),
            ("bytes_got_per_byte", growth(|it| it.bytes_out) / 1e6 / megabytes),
        ];
        named.into_iter().map(|(name, value)| (format!("{phase}_{name}"), value.into())).collect()
    }
}
