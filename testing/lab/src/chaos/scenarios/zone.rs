//! A zone fails, with its nodes and its log bucket.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::nodes::{LASTING, come_back};
use crate::chaos::trial::{Harm, Trial};
use crate::log_bucket_fault::LogBucketFault;

pub async fn lose(trial: &mut Trial) -> Result<()> {
    let [lost, lagging] = [0, 1].map(|zone| trial.store().log_bucket(zone));
    let usual = lost.conditions().await?;
    let victims = trial.cluster.nodes_in_zone(0);
    let writers = trial.cluster.writers().await?;
    ensure!(victims.iter().any(|node| writers.contains(node)), "the zone has no writer");

    // The last batches then have one of their two copies in the zone that fails.
    trial.phase("another zone's log bucket is down");
    LogBucketFault::Down.inflict(&lagging).await?;
    sleep(Duration::from_secs(2)).await;
    trial.phase("a zone's nodes and its log bucket fall silent");
    for &node in &victims {
        trial.hurt(node, Harm::Pause).await?;
    }
    LogBucketFault::Silent.inflict(&lost).await?;
    lagging.set_conditions(usual).await?;
    trial.endure(LASTING).await?;

    // The old nodes wake up to find their fences gone from it, and the survivors their records.
    trial.phase("the bucket is back, and empty");
    lost.empty().await?;
    lost.set_conditions(usual).await?;
    let (survivor, _) = trial.largest_owner().await?;
    trial.hurt(survivor, Harm::Kill).await?;
    come_back(trial).await
}
