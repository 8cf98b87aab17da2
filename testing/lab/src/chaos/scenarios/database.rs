//! A database that goes away, one that comes back as it was long ago, and one that is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_harness::{Direction, Link};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::nodes::{self, LASTING};
use crate::chaos::trial::{Harm, Trial};

const BEHIND: &str = "the database is behind the bucket";
const FOREIGN: &str = "the bucket belongs to another cluster";

pub async fn outage(trial: &mut Trial) -> Result<()> {
    trial.story.is_seamless = true;
    let epochs = async |trial: &Trial| try_join_all(trial.nodes().map(|n| trial.epoch_of(n))).await;
    let before = epochs(trial).await?;
    take_away(trial, trial.size.pick(LASTING, Duration::from_secs(60))).await?;
    let after = epochs(trial).await?;
    ensure!(after == before, "the outage turned node epochs {before:?} into {after:?}");
    Ok(())
}

pub async fn take_away(trial: &mut Trial, time: Duration) -> Result<()> {
    trial.phase("PostgreSQL is killed");
    trial.cluster.sql().kill().await?;
    sleep(time).await;
    trial.phase("  it returns");
    trial.cluster.sql().restart().await?;
    trial.endure(Duration::from_secs(5)).await
}

pub async fn stale(trial: &mut Trial) -> Result<()> {
    let old = trial.cluster.sql().backup().await?;
    nodes::restart(trial, trial.cluster.writer_from(0).await?).await?;

    // The nodes are held still only so that there is a latest state to come back to.
    trial.excuse();
    trial.phase("an older database under running nodes");
    trial.hurt_all(Harm::Pause).await?;
    sleep(Duration::from_secs(1)).await;
    let latest = trial.cluster.sql().backup().await?;
    trial.cluster.sql().restore(&old).await?;
    for node in trial.nodes() {
        trial.cluster.resume(node)?;
        trial.count_as_hurt(node, Harm::Kill);
    }
    expect_refusals(trial, BEHIND, 1).await?;

    // Deletions that the nodes had decided on before the restore may still be on their way.
    sleep(Duration::from_secs(1)).await;
    let before = keys(trial).await?;
    trial.phase("new nodes on the older database");
    start_all(trial).await?;
    expect_refusals(trial, BEHIND, 2).await?;
    trial.phase("new nodes on an empty database");
    trial.cluster.sql().wipe().await?;
    start_all(trial).await?;
    expect_refusals(trial, FOREIGN, 1).await?;
    let deleted = &before - &keys(trial).await?;
    ensure!(deleted.is_empty(), "a stale database led to the deletion of {deleted:?}");

    trial.cluster.sql().restore(&latest).await?;
    trial.end_excuse();
    trial.phase("the latest database is restored");
    trial.mend().await
}

pub async fn lost(trial: &mut Trial) -> Result<()> {
    nodes::restart(trial, trial.cluster.writer_from(0).await?).await?;
    // To the old nodes it is only an outage, so they go on acknowledging appends.
    trial.phase("the database is lost");
    trial.hurt_all(Harm::Cut(Link::Sql, Direction::Both)).await?;
    trial.cluster.sql().wipe().await?;
    sleep(trial.size.seconds(1, 20)).await;

    trial.excuse();
    trial.phase("  `freshet rebuild`, while the old nodes run");
    let rebuild = trial.cluster.run_command(&["rebuild"]).await?;
    ensure!(rebuild.status.success(), "{}", String::from_utf8_lossy(&rebuild.stderr));
    trial.phase("  every node starts afresh");
    trial.hurt_all(Harm::Kill).await?;
    trial.end_excuse();
    trial.mend().await
}

async fn start_all(trial: &mut Trial) -> Result<()> {
    for node in trial.nodes() {
        trial.cluster.spawn(node).await?;
    }
    Ok(())
}

/// Every node must exit with an error, and have given `reason` in each of its last `lives`.
async fn expect_refusals(trial: &mut Trial, reason: &str, lives: usize) -> Result<()> {
    for node in trial.nodes() {
        let status = trial.cluster.wait_exit(node).await?;
        ensure!(status.code().is_some_and(|code| code != 0), "node {node} ended with {status}");
        let said = trial.times_said(node, reason)?;
        ensure!(said >= lives, "node {node} ended without saying that {reason}");
    }
    Ok(())
}

async fn keys(trial: &Trial) -> Result<BTreeSet<String>> {
    Ok(trial.objects("").await?.iter().map(|object| object.location.to_string()).collect())
}
