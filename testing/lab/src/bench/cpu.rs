//! `bench cpu`: a node's CPU per append, against a bare HTTP server's per request.
//!
//! The same appends go three times to two processes: to bare servers, to each stream's owner, and
//! to the node that is not the owner. So rate, threads and connections are alike in all three.
//! Then they go to the owners once more, through batch calls.

use anyhow::Context;
use clap::Args;
use freshet_harness::Admin;
use freshet_load::{Plan, Workload};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::bare_server::BareServer;
use super::batched::{self, BatchedOptions};
use super::figures::{figures, publish_figures};
use super::measure::measure;
use super::options::Timing;
use super::target::{OwnCluster, Target};

#[derive(Args, Debug)]
pub struct CpuOptions {
    /// Appends per second, over the two processes together
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    /// Streams being written
    #[arg(long, default_value_t = 10_000)]
    streams: u64,
    /// Threads of each node, and of each bare server
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Threads that generate the load
    #[arg(long, default_value_t = 4)]
    workers: usize,
    #[command(flatten)]
    timing: Timing,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: OwnCluster,
}

pub async fn run(options: CpuOptions) -> anyhow::Result<()> {
    let mut cluster = options.cluster.clone();
    cluster.node_flags.push(format!("--threads={}", options.threads));
    cluster.with(2, async |cluster| compare(cluster, &options).await).await
}

async fn compare(cluster: &Target, options: &CpuOptions) -> anyhow::Result<()> {
    let &CpuOptions { rate: appends_per_s, streams, threads, workers, timing, json, .. } = options;
    let plan = || Plan { appends_per_s, streams, tailers: 0, workers, ..Plan::for_nodes(2) };
    let measure = async |target, plan| {
        let report = measure(target, plan, timing).await?;
        println!("{report}");
        report.tally.verdict()?;
        let cpu = report.cpu_s_per_million().context("a process under test has exited")?;
        anyhow::Ok((cpu, report.store.map(|store| store.per_s.put)))
    };

    let servers = [BareServer::spawn(threads).await?, BareServer::spawn(threads).await?];
    let (urls, pids) = servers.iter().map(|server| (server.url.clone(), server.pid)).unzip();
    let bare_servers = Target { urls, pids, ..Target::default() };
    let (bare, _) = measure(&bare_servers, Plan { workload: Workload::Bare, ..plan() }).await?;
    let (owner, put_per_s) = measure(cluster, routed(cluster, plan(), 0).await?).await?;
    let (relayed, _) = measure(cluster, routed(cluster, plan(), 1).await?).await?;
    let batched = BatchedOptions { rate: appends_per_s, streams, producers: 1, timing };
    let batch = batched::run(cluster, batched::Schedule::new(batched)).await?.cpu_s_per_million();

    let ratios = figures([
        ("appends_per_s", json!(appends_per_s)),
        ("put_per_s", json!(put_per_s)),
        ("bare_cpu_s_per_million", json!(bare)),
        ("owner_cpu_s_per_million", json!(owner)),
        ("relayed_cpu_s_per_million", json!(relayed)),
        ("batch_cpu_s_per_million", json!(batch)),
        ("batch_over_owner", json!(batch / owner)),
        ("owner_ratio", json!(owner / bare)),
        ("relayed_ratio", json!(relayed / bare)),
    ]);
    publish_figures(ratios, json);
    Ok(())
}

/// Sends each stream's appends to the node that is `distance` past its owner.
async fn routed(cluster: &Target, plan: Plan, distance: usize) -> anyhow::Result<Plan> {
    let admin = Admin::new()?;
    let entry_node = async |stream| {
        let name = plan.stream_name(stream);
        let url = admin.owner_url(&cluster.admin_urls[0], &name).await?;
        let owner = cluster.urls.iter().position(|node| Some(node) == url.as_ref());
        anyhow::Ok(owner.with_context(|| format!("{name} is owned by {url:?}"))? + distance)
    };
    let nodes: Vec<_> =
        stream::iter(0..plan.streams).map(entry_node).buffered(16).try_collect().await?;
    Ok(Plan { entry_nodes: Some(nodes.into()), ..plan })
}
