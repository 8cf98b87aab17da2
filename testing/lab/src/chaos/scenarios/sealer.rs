//! The node that recovers a dead one is stopped in its turn, at each step of the recovery.
//!
//! The store is made to take a fixed, long time for each request, so that the steps can be told
//! apart from outside: by the nodes' logs, by the store's counts, and by the clock.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_fake_s3::{Conditions, Latency, Stats};
use freshet_harness::wait::wait_for;
use freshet_harness::{Direction, Link};
use tokio::time::sleep;

use super::nodes::{LASTING, come_back};
use crate::chaos::Size;
use crate::chaos::trial::{Harm, Trial};

const ROUND_TRIP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// The seal is committed.
    Sealed,
    /// The dead node's log is being read.
    Reading,
    /// Fences and the last checkpoint are on their way to the store.
    Fencing,
    /// The final commit has been sent, and reaches the database much later.
    Committing,
}

pub const STEPS: [Step; 4] = [Step::Sealed, Step::Reading, Step::Fencing, Step::Committing];

pub async fn dies(trial: &mut Trial) -> Result<()> {
    let harms = [Harm::Kill, Harm::Pause];
    for (round, step) in STEPS.into_iter().enumerate() {
        let turn = std::slice::from_ref(&harms[round % 2]);
        for &harm in if trial.size == Size::Small { turn } else { &harms } {
            let was_in_time = interrupt(trial, step, harm).await?;
            ensure!(was_in_time, "the recovery was over before its sealer was stopped at {step:?}");
        }
    }
    pause_inside_sql_call(trial).await
}

/// Returns whether the sealer was stopped before it had finished.
pub async fn interrupt(trial: &mut Trial, step: Step, harm: Harm) -> Result<bool> {
    let (store, ms) = (trial.store(), ROUND_TRIP.as_millis() as f64);
    let usual = store.conditions().await?;
    let usual_log_latency = store.log_bucket(0).conditions().await?.latency;
    let (victim, _) = trial.largest_owner().await?;
    let epoch = trial.epoch_of(victim).await?;
    let seals = |trial: &Trial| -> Result<Vec<_>> {
        trial.nodes().map(|node| trial.times_said(node, "sealed a node")).collect()
    };
    let log_reads = |stats: Stats| stats.wal_puts_and_gets().1;

    trial.phase(format!("{harm:?} the sealer: {step:?}").to_lowercase());
    let latency = Latency::Uniform { min_ms: ms, max_ms: ms };
    store.set_conditions(Conditions { latency, ..Conditions::perfect() }).await?;
    // In a log bucket, each step is a request and then a look at the bucket's cookie.
    store.set_log_latency(Latency::Uniform { min_ms: ms / 2.0, max_ms: ms / 2.0 }).await?;
    let (seals_before, reads_before) = (seals(trial)?, log_reads(store.stats().await?));
    trial.hurt(victim, Harm::Kill).await?;
    let sealed = async || Ok(seals(trial)?.iter().zip(&seals_before).position(|(a, b)| a > b));
    let sealer = wait_for("the seal", sealed).await?;
    if step >= Step::Reading {
        let reading = async || Ok((log_reads(store.stats().await?) > reads_before).then_some(()));
        wait_for("the reading of the log", reading).await?;
    }
    if step >= Step::Fencing {
        sleep(ROUND_TRIP * 3 / 2).await;
    }
    if step == Step::Committing {
        trial.hurt(sealer, Harm::Cut(Link::Sql, Direction::Outbound)).await?;
        sleep(ROUND_TRIP * 3).await;
    }
    trial.hurt(sealer, harm).await?;
    let was_in_time = trial.view().await?.nodes.iter().any(|node| node.epoch == epoch);
    store.set_conditions(usual).await?;
    store.set_log_latency(usual_log_latency).await?;
    trial.cluster.wait_balanced().await?;
    come_back(trial).await?;
    Ok(was_in_time)
}

/// The node's statements take effect, and it freezes before it has heard so.
async fn pause_inside_sql_call(trial: &mut Trial) -> Result<()> {
    let (victim, _) = trial.largest_owner().await?;
    trial.phase("pause inside a SQL call");
    trial.hurt(victim, Harm::Cut(Link::Sql, Direction::Inbound)).await?;
    sleep(Duration::from_millis(300)).await;
    trial.hurt(victim, Harm::Pause).await?;
    trial.endure(LASTING).await?;
    come_back(trial).await
}
