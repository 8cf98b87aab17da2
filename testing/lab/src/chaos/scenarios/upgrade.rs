//! Upgrades from the last release, and to a [mock of the next](freshet_core::mock_release), whose formats this one cannot read.

use std::collections::BTreeSet;
use std::process::Output;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_core::cluster::SupportedVersions;
use freshet_harness::programs;
use freshet_storage::wal::WalObjectKind;

use super::nodes::restart;
use crate::chaos::story::SECOND;
use crate::chaos::trial::{Harm, Trial};

const TOO_OLD: &str = "this release is too old";
/// For so long the clients write to a node before it is killed, so that its WAL has records to recover.
const WRITING: Duration = Duration::from_secs(1);
/// Where a WAL's object has its version and its kind. This build's own parser refuses the next release's.
const VERSION_AT: usize = 11;
const KIND_AT: usize = 28;

#[derive(Clone, Copy)]
enum Release {
    Last,
    This,
    Next,
}

/// Replaces every node, rolls that back, replaces them again, and finalises the upgrade.
pub async fn roll(trial: &mut Trial) -> Result<()> {
    trial.story.is_seamless = true;
    trial.story.wait_limit = Some(2 * SECOND);
    let before = trial.view().await?.version;
    for release in [Release::Next, Release::This, Release::Next] {
        choose(trial, release)?;
        for node in trial.nodes() {
            restart(trial, node).await?;
            if node == 0 {
                refused(finalise(trial).await?, "not every node supports")?;
            }
        }
        ensure!(trial.view().await?.version == before, "the version has risen by itself");
    }
    trial.phase("finalise");
    succeeded(finalise(trial).await?)?;
    ensure!(trial.view().await?.version == before + 1, "the version has not risen");
    // Shards now move between WALs of both formats, in tables of the new one.
    restart(trial, 0).await?;
    trial.endure(WRITING).await?;
    let (restarted, other) = (wal_formats(trial, 0).await?, wal_formats(trial, 1).await?);
    ensure!(
        restarted.len() == 1 && other.len() == 1 && restarted > other,
        "each WAL must keep the format that it began with, but they have {restarted:?} and {other:?}"
    );
    Ok(())
}

/// Upgrades a cluster of the last release, rolls that back, and upgrades it for good. On the way each release
/// recovers the other's WAL, and reads the other's backup.
pub async fn from_last_release(trial: &mut Trial) -> Result<()> {
    trial.story.wait_limit = Some(10 * SECOND);
    let backups = trial.cluster.log_dir().join("backups").display().to_string();
    for (from, to) in [(Release::Last, Release::This), (Release::This, Release::Last)] {
        choose(trial, to)?;
        restart(trial, 0).await?;
        fail_over(trial, "kill the only node of its release", 0).await?;
        for node in 1..trial.nodes().end {
            restart(trial, node).await?;
        }
        succeeded(trial.cluster.back_up(&backups).await?)?;
        choose(trial, from)?;
        succeeded(trial.cluster.run(&["backup", "verify", "--backups", &backups]).await?)?;
    }
    choose(trial, Release::This)?;
    for node in trial.nodes() {
        restart(trial, node).await?;
    }
    trial.phase("finalise");
    succeeded(finalise(trial).await?)?;
    let (version, newest) = (trial.view().await?.version, SupportedVersions::THIS_RELEASE.newest);
    ensure!(version == newest.0, "the cluster's version is {version}, and not {newest}");
    fail_over(trial, "kill a node of the finalised cluster", 0).await
}

/// Has each release recover the other's WAL. Then finalises, and tries this release's node and commands.
pub async fn kill(trial: &mut Trial) -> Result<()> {
    choose(trial, Release::Next)?;
    restart(trial, 0).await?;
    fail_over(trial, "kill the only new node", 0).await?;

    let last = trial.nodes().end - 1;
    for node in 1..last {
        restart(trial, node).await?;
    }
    fail_over(trial, "kill the only old node", last).await?;

    let backups = trial.cluster.log_dir().join("backups").display().to_string();
    let verify_backup = ["backup", "verify", "--backups", &backups];
    trial.phase("the old commands read what the new ones wrote");
    succeeded(trial.cluster.back_up(&backups).await?)?;
    choose(trial, Release::This)?;
    succeeded(trial.cluster.run(&verify_backup).await?)?;

    restart(trial, last).await?;
    trial.phase("finalise while an old node is paused");
    trial.hurt(last, Harm::Pause).await?;
    trial.cluster.wait_balanced().await?;
    succeeded(finalise(trial).await?)?;
    trial.endure(WRITING).await?;
    trial.cluster.resume(last)?;
    exits_as_too_old(trial, last).await?;
    let said = trial.times_said(last, TOO_OLD)?;
    trial.cluster.spawn(last).await?;
    exits_as_too_old(trial, last).await?;
    ensure!(trial.times_said(last, TOO_OLD)? > said, "a starting node has not said why it fails");
    choose(trial, Release::Next)?;
    trial.count_as_hurt(last, Harm::Kill);
    trial.mend().await?;

    fail_over(trial, "kill a node whose WAL has the new format", last).await?;
    trial.phase("the old commands are refused");
    succeeded(trial.cluster.back_up(&backups).await?)?;
    choose(trial, Release::This)?;
    refused(trial.cluster.run(&verify_backup).await?, TOO_OLD)?;
    refused(
        trial.cluster.run(&["backup", "prune", "--keep=1", "--backups", &backups]).await?,
        TOO_OLD,
    )?;
    refused(trial.cluster.back_up(&backups).await?, TOO_OLD)?;
    for command in [&["verify"][..], &["adopt-database"], &["rebuild", "--replace"]] {
        refused(trial.cluster.run_command(command).await?, TOO_OLD)?;
    }
    choose(trial, Release::Next)?;
    succeeded(trial.cluster.run(&verify_backup).await?)
}

async fn exits_as_too_old(trial: &mut Trial, node: usize) -> Result<()> {
    ensure!(!trial.cluster.wait_exit(node).await?.success(), "the old node has not failed");
    ensure!(trial.times_said(node, TOO_OLD)? > 0, "the old node has not said why it fails");
    Ok(())
}

/// Makes the nodes and commands that are started from now on those of `release`.
fn choose(trial: &mut Trial, release: Release) -> Result<()> {
    trial.cluster.set_server(match release {
        Release::Last => programs::last_release()?,
        Release::This => programs::freshet()?,
        Release::Next => programs::next_release()?,
    });
    Ok(())
}

/// Kills a node, and starts it again only once the others own all of its shards.
async fn fail_over(trial: &mut Trial, name: &str, node: usize) -> Result<()> {
    trial.endure(WRITING).await?;
    ensure!(trial.cluster.writers().await?.contains(&node), "node {node} owns no shard");
    trial.phase(name);
    trial.hurt(node, Harm::Kill).await?;
    trial.cluster.wait_balanced().await?;
    trial.endure(WRITING).await?;
    trial.mend().await
}

async fn finalise(trial: &Trial) -> Result<Output> {
    let admin = &trial.cluster.state().nodes[0].admin_url;
    trial.cluster.run(&["cluster", "finalise-upgrade", "--admin", admin]).await
}

/// The version bytes of the objects with batches in a node's present WAL.
async fn wal_formats(trial: &Trial, node: usize) -> Result<BTreeSet<u8>> {
    let folder = format!("log/{}-", trial.epoch_of(node).await?);
    let mut formats = BTreeSet::new();
    for bucket in [trial.store(), trial.store().log_bucket(0)] {
        for (key, front) in bucket.fronts().await? {
            if key.contains(&folder) && front.get(KIND_AT) == Some(&(WalObjectKind::Batches as u8))
            {
                formats.insert(front[VERSION_AT]);
            }
        }
    }
    Ok(formats)
}

fn succeeded(output: Output) -> Result<()> {
    ensure!(output.status.success(), "a command has failed: {output:?}");
    Ok(())
}

fn refused(output: Output, words: &str) -> Result<()> {
    let says_so = String::from_utf8_lossy(&output.stderr).contains(words);
    ensure!(!output.status.success() && says_so, "expected {words:?}, but got {output:?}");
    Ok(())
}
