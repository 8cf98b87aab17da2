//! `freshet-lab up`: a cluster in the foreground, described by a state file.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_fake_s3::{Conditions, LogStores};
use freshet_harness::{Cluster, ClusterOptions, Direction, Link, NodeState, State, StoreChoice};
use futures::FutureExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many nodes to start.
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Where to write addresses and process IDs, as JSON, once all is ready.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Keep the logs in this directory [default: a temporary one, kept only after a failure].
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// Put PgBouncer, in transaction mode, in front of PostgreSQL.
    #[arg(long)]
    pgbouncer: bool,
    /// Spread connections to `balancer_url` over the nodes.
    #[arg(long)]
    balancer: bool,
    /// Let SIGUSR1 cut the first node from its peers.
    #[arg(long)]
    cuttable: bool,
    /// Make the nodes ask for tokens, and put one for each of this many tenants in the state file.
    #[arg(long, default_value_t = 0)]
    tenants: usize,
    /// Use SeaweedFS instead of the in-memory store.
    #[arg(long, conflicts_with_all = ["latency", "bandwidth_mb_s", "put_failure_rate", "Limits", "LogStores"])]
    seaweedfs: bool,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    log_stores: LogStores,
    /// Flags for each `freshet serve`.
    #[arg(last = true)]
    node_flags: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut cut = signal(SignalKind::user_defined1())?;
    let mut told_to_stop = async || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };

    let mut cluster = tokio::select! {
        cluster = start(&args) => cluster?,
        () = told_to_stop() => return Ok(()),
    };
    let state = cluster.state();
    announce(&state, args.state.as_deref())?;
    eprintln!("Ready. Logs are in {}. Ctrl-C stops everything.", cluster.log_dir().display());
    let all = |url: fn(&NodeState) -> &str| Vec::from_iter(state.nodes.iter().map(url)).join(",");
    if !state.nodes.is_empty() {
        eprintln!("For the command line, in another terminal:");
        eprintln!("  export FRESHET_SERVER={}", all(|node| &node.url));
        eprintln!("  export FRESHET_ADMIN={}", all(|node| &node.admin_url));
    }

    // Whoever reads the state file is free to kill nodes, so a dead one is news but no failure.
    let mut all_lasted = true;
    while timeout(Duration::from_millis(50), told_to_stop()).await.is_err() {
        if cut.recv().now_or_never().is_some() {
            cluster.cut(0, Link::Peers, Direction::Both)?;
        }
        for (node, status) in cluster.reap() {
            eprintln!("The node at {} ended with {status}.", state.nodes[node].url);
            all_lasted = false;
        }
    }
    // Dropping the cluster stops it too, but shows its logs and keeps them.
    if all_lasted && let Err(crash) = cluster.stop().await {
        eprintln!("{crash:#}");
    }
    Ok(())
}

async fn start(args: &Args) -> Result<Cluster> {
    let store = match args.seaweedfs {
        true => StoreChoice::SeaweedFs,
        false => StoreChoice::Lab(args.conditions),
    };
    let mut cluster = Cluster::start(ClusterOptions {
        nodes: args.nodes,
        node_flags: args.node_flags.clone(),
        store,
        log_stores: args.log_stores,
        tenants: args.tenants,
        pgbouncer: args.pgbouncer,
        balancer: args.balancer,
        cuttable: args.cuttable,
        log_dir: args.logs.clone(),
        ..ClusterOptions::default()
    })
    .await?;
    cluster.wait_balanced().await?;
    Ok(cluster)
}

fn announce(state: &State, file: Option<&Path>) -> Result<()> {
    let json = serde_json::to_string_pretty(state)? + "\n";
    if let Some(file) = file {
        // Scripts wait for the file to exist, so it must appear whole.
        let partial = file.with_added_extension("partial");
        fs::write(&partial, &json)
            .and_then(|()| fs::rename(&partial, file))
            .with_context(|| format!("writing {}", file.display()))?;
    }
    print!("{json}");
    Ok(())
}
