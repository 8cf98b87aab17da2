//! Nodes that die, pause, leave and are cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_harness::Direction::{Both, Inbound, Outbound};
use freshet_harness::Link::{Peers, Sql, Store};
use freshet_harness::wait::wait_for;
use freshet_storage::wal::FENCE_BYTES;
use tokio::time::sleep;

use crate::chaos::trial::{Harm, Trial};

/// Longer than a stream may be unavailable, so that waiting a fault out is no way to pass.
pub const LASTING: Duration = Duration::from_secs(12);

pub async fn kill(trial: &mut Trial) -> Result<()> {
    fail_over(trial, "kill -9", Harm::Kill, LASTING).await
}

pub async fn zombie(trial: &mut Trial) -> Result<()> {
    fail_over(trial, "pause", Harm::Pause, trial.size.pick(LASTING, Duration::from_secs(20)))
        .await?;

    let (victim, _) = trial.largest_owner().await?;
    let epoch = trial.epoch_of(victim).await?;
    trial.phase("pause until the log is collected");
    trial.hurt(victim, Harm::Pause).await?;
    trial.endure(LASTING).await?;
    // Of a log that has been collected, only fences are left.
    let collected = async || {
        let slots = trial.log_of(epoch).await?.into_iter().flat_map(|(_, slots)| slots);
        let largest = slots.map(|(_, size)| size).max();
        Ok((largest.context("the paused node's log has lost its fences")? == FENCE_BYTES)
            .then_some(()))
    };
    wait_for("the collection of the paused node's log", collected).await?;
    come_back(trial).await
}

pub async fn partition(trial: &mut Trial) -> Result<()> {
    let cuts = [
        (Peers, Both),
        (Sql, Both),
        (Store, Both),
        (Peers, Outbound),
        (Store, Inbound),
        (Sql, Inbound),
        (Peers, Inbound),
        (Store, Outbound),
        (Sql, Outbound),
    ];
    for (link, direction) in cuts.into_iter().take(trial.size.pick(6, cuts.len())) {
        let name = format!("cut from {link:?}, {direction:?}").to_lowercase();
        fail_over(trial, &name, Harm::Cut(link, direction), LASTING).await?;
    }
    Ok(())
}

pub async fn mass_failure(trial: &mut Trial) -> Result<()> {
    let writers = trial.cluster.writers().await?;
    let standbys = trial.nodes().filter(|node| !writers.contains(node));
    let writers_first = writers.iter().copied().chain(standbys);
    let mut victims = BTreeSet::from_iter(writers_first.take(trial.nodes().len() / 2));
    // The coordinator is the oldest node, so it is among them already unless it is a standby.
    victims.insert(trial.cluster.coordinator().await?);
    trial.phase("kill half of the nodes");
    for node in victims {
        trial.hurt(node, Harm::Kill).await?;
    }
    trial.endure(LASTING).await?;
    come_back(trial).await?;
    kill_all(trial).await
}

pub async fn kill_all(trial: &mut Trial) -> Result<()> {
    trial.excuse();
    trial.phase("kill all nodes");
    trial.hurt_all(Harm::Kill).await?;
    sleep(Duration::from_secs(1)).await;
    trial.end_excuse();
    trial.phase("start all nodes");
    trial.mend().await
}

pub async fn rolling_restart(trial: &mut Trial) -> Result<()> {
    trial.story.is_seamless = true;
    for node in trial.nodes() {
        restart(trial, node).await?;
    }
    Ok(())
}

/// The clients stand behind a load balancer, which learns of the signal when the node does.
pub async fn restart(trial: &mut Trial, node: usize) -> Result<()> {
    trial.phase(format!("SIGTERM to node {node}, and restart"));
    trial.clients.avoid(node, true);
    trial.cluster.terminate(node).await?;
    trial.cluster.restart(node).await?;
    trial.clients.avoid(node, false);
    trial.cluster.wait_balanced().await
}

/// Hurts the node with the most streams for some time, and then lets it come back.
async fn fail_over(trial: &mut Trial, name: &str, harm: Harm, time: Duration) -> Result<()> {
    let (victim, _) = trial.largest_owner().await?;
    trial.phase(name);
    trial.hurt(victim, harm).await?;
    sleep(time).await;
    come_back(trial).await
}

pub async fn come_back(trial: &mut Trial) -> Result<()> {
    trial.phase("  come back, and move shards");
    trial.mend().await?;
    trial.endure(Duration::from_secs(1)).await
}
