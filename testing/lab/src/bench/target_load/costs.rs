//! What a node's start and each kind of cold request cost, measured one kind at a time on new processes.

use anyhow::Result;
use freshet_load::target::{Counted, Rates, TargetLoad, Timed, Traffic};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::meter::{Counter, Level};
use super::options::TargetLoadOptions;
use super::site::Site;
use crate::bench::figures::{Figures, figures};

/// Adds to `all` as it goes.
pub async fn measure(
    site: &mut Site,
    traffic: Traffic,
    options: &TargetLoadOptions,
    all: &mut Figures,
) -> Result<()> {
    all.extend(replace_nodes(site).await?);
    let before = site.settle().await?;
    sleep(options.cost_duration / 2).await;
    let at_rest = site.read().await?;
    let idle = at_rest.since(&before);
    all.insert("idle_node_mib".into(), json!(at_rest.level(Level::MostResidentBytes) as u64 >> 20));

    let (rate, none) = (options.cost_rate, Rates::default());
    for (name, timed, rates) in [
        ("create", Timed::Create, Rates { creates: rate, ..none }),
        ("append", Timed::ColdAppend, Rates { cold_appends: rate, ..none }),
        ("replay", Timed::Replay, Rates { cold_replays: rate, ..none }),
        ("listing", Timed::Listing, Rates { listings: rate, ..none }),
    ] {
        eprintln!("Measuring a cold {name}");
        let traffic = Traffic { rates, online_devices: 0, ..traffic.clone() };
        let load = TargetLoad::prepare(traffic, &site.target.urls).await?;
        let before = site.read().await?;
        load.begin();
        let (mut seen, ()) = load.observe(sleep(options.cost_duration)).await?;
        seen += load.drain().await?;
        let used = site.read().await?.since(&before);
        load.read_back().await?;
        let (count, seconds) = (seen.done(timed) as f64, used.get(Counter::Seconds));
        let each = |counter| (used.get(counter) - idle.per_s(counter) * seconds).max(0.0) / count;
        let costs = [
            ("per_s", json!(count / seconds)),
            ("skipped", json!(Some(seen.count(Counted::Skipped)).filter(|&count| count > 0))),
            // The store's own count would include those with which a WAL begins its ring.
            ("gets", json!(each(Counter::LoadGets) + each(Counter::ReplayGets))),
            ("kb_read", json!(each(Counter::BytesRead) / 1e3)),
            ("node_us", json!(each(Counter::NodeCpu) * 1e6)),
            ("p50_ms", json!(seen.percentile_ms(timed, 50.0))),
            ("p99_ms", json!(seen.percentile_ms(timed, 99.0))),
        ];
        all.extend(costs.map(|(figure, value)| (format!("lone_{name}_{figure}"), value)));
        site.settle().await?;
    }
    Ok(())
}

/// Replaces each node of the benchmark's own cluster in turn, and gives the means. A start lasts until
/// the node has its shards, and has read what it wants of them.
async fn replace_nodes(site: &mut Site) -> Result<Figures> {
    let nodes = site.target.urls.len();
    let mut sums = [0.0; 4];
    for node in 0..nodes {
        let Some(cluster) = &mut site.cluster else { return Ok(Figures::new()) };
        eprintln!("Replacing node {node}");
        cluster.terminate(node).await?;
        let (before, began) = (site.settle().await?, Instant::now());
        let cluster = site.cluster.as_mut().expect("it was there above");
        cluster.restart(node).await?;
        let ready = began.elapsed();
        cluster.wait_balanced().await?;
        let balanced = began.elapsed();
        let used = site.settle().await?.since(&before);
        let (cpu_s, bytes) = (used.get(Counter::NodeCpu), used.get(Counter::BytesRead));
        let start = [ready.as_secs_f64(), balanced.as_secs_f64(), cpu_s, bytes / 1e6];
        sums.iter_mut().zip(start).for_each(|(sum, figure)| *sum += figure);
    }
    let [ready, balanced, cpu, read] = sums.map(|sum| json!(sum / nodes as f64));
    Ok(figures([
        ("start_ready_s", ready),
        ("start_balanced_s", balanced),
        ("start_cpu_s", cpu),
        ("start_mb_read", read),
    ]))
}
