//! `bench live-views`: what idle views cost beside the batched load, how soon a view shows a change, and what a
//! fault does to both.

mod idle;
mod users;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use freshet_checker::{DELIVERY_LIMIT, OUTAGE_LIMIT};
use freshet_harness::{Cluster, ClusterOptions};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use self::idle::IdleWatchers;
use self::users::{UserOptions, Users};
use super::batched::{self, BatchedOptions, Schedule};
use super::figures::{Figures, figures, publish_figures};
use super::target::{OwnCluster, Target, start_balanced};

const NODES: usize = 3;

#[derive(Args, Debug)]
pub struct LiveViewOptions {
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Views under whose prefixes nothing changes, each in a response of its own
    #[arg(long, default_value_t = 100_000)]
    idle: usize,
    /// How many of those responses share a connection
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    per_connection: u16,
    /// Make the cluster ask for tokens, and give each connection of the idle views one of its own subject
    #[arg(long)]
    tokens: bool,
    /// What happens to a writer at the end, while the users go on
    #[arg(long, value_enum, default_value_t = NodeFault::Kill)]
    fault: NodeFault,
    #[command(flatten)]
    users: UserOptions,
    #[command(flatten)]
    load: BatchedOptions,
    #[command(flatten)]
    own: OwnCluster,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum NodeFault {
    Kill,
    /// Freeze it for 5 s
    Pause,
    /// Shut it down, so that it hands its shards over
    Stop,
}

pub async fn run(options: LiveViewOptions) -> Result<()> {
    let tenants = options.tokens.into();
    let mut cluster =
        start_balanced(ClusterOptions { tenants, ..options.own.clone().options(NODES) }).await?;
    publish_figures(measure(&mut cluster, &options).await?, options.json);
    cluster.stop().await
}

async fn measure(cluster: &mut Cluster, options: &LiveViewOptions) -> Result<Figures> {
    let target = Target::try_from(cluster.state())?;
    let load = || batched::run(&target, Schedule::new(options.load));
    let resident = || anyhow::Ok(target.resident_bytes()?.iter().sum::<u64>() as f64);
    let (alone, bytes_alone) = (load().await?, resident()?);

    let began = Instant::now();
    let token_for = |connection| cluster.token_for(&format!("idle-{connection}")).ok();
    let idle =
        IdleWatchers::start(&target.urls, options.idle, options.per_connection.into(), token_for);
    idle.until_all_are_shown().await?;
    let opening = began.elapsed();
    let (beside_idle, bytes_beside_idle) = (load().await?, resident()?);
    ensure!(
        idle.lines() == options.idle,
        "{} idle views have had {} lines",
        options.idle,
        idle.lines()
    );
    let longest_silence = idle.longest_silence();

    let users = Users::start(&target, options.users).await?;
    let schedule = Schedule::new(options.load);
    batched::run(&target, schedule).await?;
    let healthy = schedule.measured();

    sleep(Duration::from_micros(DELIVERY_LIMIT)).await;
    let victim = cluster.writer_from(0).await?;
    let struck = Instant::now();
    match options.fault {
        NodeFault::Kill => cluster.kill(victim).await?,
        NodeFault::Stop => cluster.terminate(victim).await?,
        NodeFault::Pause => {
            cluster.pause(victim)?;
            sleep(Duration::from_secs(5)).await;
            cluster.resume(victim)?;
        }
    }
    sleep(Duration::from_millis(100)).await;
    idle.until_all_are_shown().await?;
    let idle_back = struck.elapsed();
    sleep_until(struck + Duration::from_micros(OUTAGE_LIMIT)).await;
    let latencies = users.finish(healthy, struck).await?;
    let (lost, relisted) = (idle.responses_lost(), idle.lines_after_the_first());
    ensure!(relisted == 0, "{relisted} idle views were sent again over the same response");

    let count = options.idle as f64;
    Ok(figures([
        ("idle_views_opened_per_s", json!(count / opening.as_secs_f64())),
        ("node_cores_alone", json!(alone.node_cores())),
        ("node_cores_for_idle_views", json!(beside_idle.node_cores() - alone.node_cores())),
        ("node_bytes_per_idle_view", json!((bytes_beside_idle - bytes_alone) / count)),
        ("idle_longest_silence_s", json!(longest_silence.as_secs_f64())),
        ("changes_timed", json!(latencies.healthy.count())),
        ("ack_to_view_p50_ms", json!(latencies.healthy.percentile_ms(50.0))),
        ("ack_to_view_p99_ms", json!(latencies.healthy.percentile_ms(99.0))),
        ("ack_to_view_longest_in_fault_ms", json!(latencies.in_fault.percentile_ms(100.0))),
        ("idle_responses_lost_in_fault", json!(lost)),
        ("idle_views_back_s", json!(idle_back.as_secs_f64())),
    ]))
}
