//! What a whole cluster uses over a stretch of time: statements, requests, CPU and memory.

use std::time::{Duration, Instant};

use anyhow::Context;
use freshet_harness::Cluster;
use freshet_harness::procfs;
use serde_json::json;
use tokio::time::sleep;

use crate::bench::figures::Figures;

/// Each figure's name begins with `phase`.
pub async fn over(cluster: &Cluster, phase: &str, duration: Duration) -> anyhow::Result<Figures> {
    let (begun, before) = (Instant::now(), counters(cluster).await?);
    sleep(duration).await;
    let (seconds, after) = (begun.elapsed().as_secs_f64(), counters(cluster).await?);
    let rates = before.iter().zip(after).map(|(old, (name, new))| (name, (new - old.1) / seconds));

    let nodes = cluster.state().nodes;
    let resident = nodes.iter().map(|node| procfs::resident_bytes(node.pid));
    let mib = (resident.sum::<anyhow::Result<u64>>()? >> 20) as f64 / nodes.len() as f64;
    let figures = rates.chain([("resident_mib_per_node", mib)]);
    Ok(figures.map(|(name, value)| (format!("{phase}_{name}"), json!(value))).collect())
}

/// Each is named for its growth in a second.
async fn counters(cluster: &Cluster) -> anyhow::Result<[(&'static str, f64); 8]> {
    let state = cluster.state();
    let store = cluster.store_control().context("the store keeps no counts")?.stats().await?;
    let (bouncer, statements) = cluster.bouncer_totals().await?;
    let nodes = Vec::from_iter(state.nodes.iter().map(|node| node.pid));
    let cpu_s = |pids: &[u32]| procfs::cpu_time(pids).map(|time| time.as_secs_f64());
    Ok([
        ("sql_statements_per_s", statements as f64),
        ("postgres_cores", procfs::family_cpu_time(state.sql_pid)?.as_secs_f64()),
        ("pgbouncer_cores", cpu_s(&[bouncer])?),
        ("millicores_per_node", cpu_s(&nodes)? * 1e3 / nodes.len() as f64),
        ("store_cores", cpu_s(&[state.store_pid])?),
        ("put_per_s", store.put as f64),
        ("get_per_s", store.get as f64),
        ("list_per_s", store.list as f64),
    ])
}
