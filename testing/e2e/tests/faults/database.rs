//! Real nodes lose their database, and then some of them die.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use freshet_harness::procfs::peak_resident_bytes;
use freshet_harness::wait::wait_for;
use freshet_harness::{
    Cluster, ClusterOptions, EVERY_NODE_A_WRITER, Postgres, Silence, SilentHost,
};
use futures::future::try_join_all;
use reqwest::{Client, Method, StatusCode};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// Some streams, spread over all shards, as one node serves them.
struct Streams {
    client: Client,
    urls: Vec<String>,
}

impl Streams {
    fn at(cluster: &Cluster, node: usize, count: usize) -> Self {
        let node = &cluster.state().nodes[node].url;
        let urls = (0..count).map(|stream| format!("{node}/v1/stream/s/{stream}")).collect();
        Self { client: Client::new(), urls }
    }

    async fn send(&self, method: Method, url: &str, body: Bytes) -> Result<reqwest::Response> {
        let request = self.client.request(method, url).body(body);
        Ok(request.header("content-type", "application/octet-stream").send().await?)
    }

    /// Asks each stream until it is served, and returns where they end.
    async fn ask_all(&self, method: Method, body: &'static str) -> Result<Vec<String>> {
        let ask = async |url: &String| loop {
            let answer = self.send(method.clone(), url, body.into()).await?;
            if answer.status() != StatusCode::SERVICE_UNAVAILABLE {
                let answer = answer.error_for_status()?;
                return anyhow::Ok(answer.headers()["stream-next-offset"].to_str()?.to_owned());
            }
            sleep(Duration::from_millis(50)).await;
        };
        timeout(Duration::from_secs(60), try_join_all(self.urls.iter().map(ask))).await?
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_nodes_streams_come_back_after_a_failover_from_a_silent_primary() -> Result<()> {
    let logs = TempDir::new()?;
    let mut primary = Postgres::start(&logs.path().join("log"), false).await?;
    let standby = primary.start_standby(false).await?;
    let sql =
        format!("--sql=postgres://freshet@{},{}/postgres", primary.address(), standby.address());
    let options = ClusterOptions { node_flags: vec![sql], ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options).await?;
    cluster.wait_balanced().await?;
    let streams = Streams::at(&cluster, 0, 60);
    streams.ask_all(Method::PUT, "before").await?;

    primary.kill().await?;
    let _silent = SilentHost::at(primary.address(), Silence::BlackHole).await?;
    let ends = streams.ask_all(Method::POST, "meanwhile").await?;
    standby.promote().await?;
    cluster.kill(1).await?;
    assert_eq!(streams.ask_all(Method::HEAD, "").await?, ends);
    streams.ask_all(Method::POST, "after").await?;

    cluster.restart(1).await?;
    cluster.wait_balanced().await?;
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_node_recovers_every_log_of_an_outage_within_its_memory() -> Result<()> {
    const NODES: usize = 7;
    const MEMORY_BYTES: u64 = 256 << 20;
    let node_flags = [&format!("--memory={MEMORY_BYTES}"), "--threads=2", EVERY_NODE_A_WRITER];
    let node_flags = node_flags.map(str::to_owned).to_vec();
    let options = ClusterOptions { nodes: NODES, node_flags, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options).await?;
    cluster.wait_balanced().await?;
    let streams = Streams::at(&cluster, 0, 100);
    streams.ask_all(Method::PUT, "").await?;

    cluster.sql().kill().await?;
    let fill = async |url: &String| loop {
        // Random bytes do not compress.
        let mut record = vec![0; 30_000];
        rand::fill(&mut record[..]);
        let answer = streams.send(Method::POST, url, record.into()).await?;
        if answer.status() == StatusCode::TOO_MANY_REQUESTS {
            return anyhow::Ok(());
        }
        answer.error_for_status()?;
    };
    // A slow write to the store brings a 429 too, so the logs are full only once they stop growing.
    let (mut log_bytes, mut is_full) = (0, false);
    while !is_full {
        try_join_all(streams.urls.iter().map(fill)).await?;
        let logs = try_join_all((0..NODES).map(|node| cluster.gauges(node))).await?;
        let filled: u64 = logs.iter().map(|gauges| gauges.unchecked_bytes).sum();
        (is_full, log_bytes) = (filled == log_bytes, filled);
    }
    let ends = streams.ask_all(Method::HEAD, "").await?;
    ensure!(log_bytes > MEMORY_BYTES / 3, "the logs have only {log_bytes} bytes");

    cluster.kill_together(&Vec::from_iter(0..NODES)).await?;
    cluster.sql().restart().await?;
    cluster.restart(0).await?;
    let restarted = Instant::now();
    assert_eq!(Streams::at(&cluster, 0, 100).ask_all(Method::HEAD, "").await?, ends);
    let outage = restarted.elapsed();
    ensure!(outage < Duration::from_secs(10), "the streams were away for {outage:?}");
    let peak = peak_resident_bytes(cluster.state().nodes[0].pid)?;
    println!("{} MiB of log was recovered in {} MiB and {outage:?}", log_bytes >> 20, peak >> 20);
    ensure!(peak < MEMORY_BYTES, "the node took {} MiB", peak >> 20);
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_password_that_changes_needs_no_restart() -> Result<()> {
    let dir = TempDir::new()?;
    let server = Postgres::start(&dir.path().join("log"), false).await?;
    server.query("create role node superuser login password 'first'").await?;
    server.require_password_of("node").await?;
    let file = dir.path().join("password");
    std::fs::write(&file, "first\n")?;
    let url =
        format!("postgres://node@{}/postgres?password_file={}", server.address(), file.display());
    let node_flags = vec![format!("--sql={url}")];
    let mut cluster =
        Cluster::start(ClusterOptions { nodes: 2, node_flags, ..Default::default() }).await?;
    cluster.wait_balanced().await?;
    let streams = Streams::at(&cluster, 0, 20);
    let ends = streams.ask_all(Method::PUT, "before").await?;

    // An IAM token looks like a URL.
    let token = "db:5432/?Action=connect&X-Amz-Signature=a%2Fb";
    server.query(&format!("alter role node password '{token}'")).await?;
    server
        .query("select pg_terminate_backend(pid) from pg_stat_activity where usename = 'node'")
        .await?;
    let is_refused =
        async || Ok(cluster.log_of(0)?.contains("password authentication failed").then_some(()));
    wait_for("the old password is refused", is_refused).await?;
    std::fs::write(&file, token)?;

    // A failover cannot do without the database.
    cluster.kill(1).await?;
    assert_eq!(streams.ask_all(Method::HEAD, "").await?, ends);
    streams.ask_all(Method::POST, "after").await?;
    let log = cluster.log_of(0)?;
    ensure!(!log.contains("Signature"), "the password is in the log: {log}");
    cluster.stop().await
}
