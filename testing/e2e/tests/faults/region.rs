//! The commands under "Losing a region" in `docs/recovering.md`, as they are written.

use std::env;

use anyhow::{Context, Result, ensure};
use freshet_client::{Client, ContentType, ProducerConfig, Start, StreamName};
use freshet_fake_s3::{self as fake_s3, Conditions, Latency};
use freshet_harness::{Cluster, ClusterOptions, StoreChoice, programs};
use futures::TryStreamExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio::process::Command;

const GUIDE: &str = include_str!("../../../../docs/recovering.md");
const STREAMS: usize = 20;

fn store_env(cluster: &Cluster) -> Result<[(&'static str, String); 4]> {
    Ok(fake_s3::client_env(cluster.state().store_url.trim_start_matches("http://").parse()?))
}

async fn append_to_all(client: &Client, record: &'static str) -> Result<()> {
    let producer = client.producer(ProducerConfig::of(ContentType::TEXT));
    for stream in 0..STREAMS {
        producer.append(&StreamName::new(&format!("orders/{stream}"))?, record).await?;
    }
    Ok(producer.flush().await?)
}

async fn check_all(client: &Client, prefix: &str, expected: [&str; 2]) -> Result<()> {
    for stream in 0..STREAMS {
        let replay = client.stream(&format!("{prefix}{stream}"))?.replay(Start::Oldest);
        let chunks: Vec<_> = replay.try_collect().await?;
        let found = chunks.iter().flat_map(|chunk| chunk.bodies()).map(String::from_utf8_lossy);
        assert_eq!(Vec::from_iter(found), expected, "{prefix}{stream}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_region_is_replaced_and_gives_its_last_records_when_it_returns() -> Result<()> {
    let store = StoreChoice::Lab(Conditions { latency: Latency::Zero, ..Conditions::default() });
    let with_nodes = |nodes| Cluster::start(ClusterOptions { nodes, store, ..Default::default() });
    let (mut old, mut new, vault) = tokio::try_join!(with_nodes(2), with_nodes(0), with_nodes(0))?;
    let (folder, bucket) = (TempDir::new()?, format!("s3://{}", fake_s3::BUCKET));
    let (backups_env, new_sql) = (store_env(&vault)?, new.state().sql_url);
    let (_, runbook) = GUIDE.split_once("\n## Losing a region\n").context("no such section")?;
    let mut blocks = runbook.split("```sh\n").skip(1).filter_map(|rest| rest.split("```").next());
    let mut run_next_block = async |region: &Cluster| {
        let block = blocks.next().context("the runbook has too few commands")?;
        let mut shell = Command::new("bash");
        shell.arg("-euc").arg(format!("freshet() {{ \"$PROGRAM\" \"$@\"; }}\n{block}"));
        shell.current_dir(&folder).env_clear().env("PATH", env::var("PATH")?);
        shell.env("PROGRAM", programs::freshet()?).envs(store_env(region)?);
        shell.envs(backups_env.iter().map(|(name, it)| (format!("FRESHET_BACKUPS_{name}"), it)));
        shell.envs([("OLD_STORE", &bucket), ("NEW_STORE", &bucket), ("NEW_SQL", &new_sql)]);
        shell
            .envs([("BACKUPS", format!("{bucket}/old")), ("NEW_BACKUPS", format!("{bucket}/new"))]);
        shell.envs(region.state().urls().pop().map(|url| ("FRESHET_SERVER", url)));
        let output = shell.kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{block}: {output:?}");
        Ok(())
    };

    let client = Client::connect(old.state().urls()).await?;
    for stream in 0..STREAMS {
        client.stream(&format!("orders/{stream}"))?.create(ContentType::TEXT).await?;
    }
    append_to_all(&client, "backed up").await?;
    run_next_block(&old).await?;
    append_to_all(&client, "too late").await?;

    let old_store = Pid::from_raw(old.state().store_pid.try_into()?);
    old.kill_together(&[0, 1]).await?;
    old.sql().kill().await?;
    kill(old_store, Signal::SIGSTOP)?;
    run_next_block(&new).await?;
    new.add_nodes(2).await?;
    let client = Client::connect(new.state().urls()).await?;
    append_to_all(&client, "in the new region").await?;
    check_all(&client, "orders/", ["backed up", "in the new region"]).await?;
    run_next_block(&new).await?;

    kill(old_store, Signal::SIGCONT)?;
    run_next_block(&old).await?;
    run_next_block(&new).await?;
    check_all(&client, "recovered/orders/", ["backed up", "too late"]).await?;
    check_all(&client, "orders/", ["backed up", "in the new region"]).await?;
    ensure!(blocks.next().is_none(), "the runbook has commands that this test leaves out");
    tokio::try_join!(old.stop(), new.stop(), vault.stop()).map(drop)
}
