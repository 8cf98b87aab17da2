//! The cluster that `bench target` runs on. Only in one of its own can it kill and replace nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_harness::{Cluster, ClusterOptions, Pinning};
use tokio::time::{Instant, sleep};

use super::meter::{Counter, Level, Meter, Reading};
use crate::bench::target::{Target, TargetOptions, start_balanced};

const SETTLE_WITHIN: Duration = Duration::from_secs(600);
const CALM_FOR: Duration = Duration::from_secs(2);
/// Idle nodes read less than this from the store in that time.
const CALM_BYTES: f64 = 100e3;

pub struct Site {
    pub target: Target,
    pub cluster: Option<Cluster>,
    meter: Meter,
    /// The cores of the nodes once the seeding is over. Until then they use the whole machine.
    pinning: Option<Pinning>,
}

impl Site {
    pub async fn open(options: TargetOptions, pinning: Option<Pinning>) -> Result<Self> {
        let (target, cluster) = match options.running()? {
            Some(target) => (target, None),
            None => {
                let pinning = pinning.as_ref().map(Pinning::widened);
                let cluster = start_balanced(ClusterOptions { pinning, ..options.own() }).await?;
                (cluster.state().try_into()?, Some(cluster))
            }
        };
        Ok(Self { meter: Meter::new(&target)?, target, cluster, pinning })
    }

    pub async fn end_seeding(&mut self) -> Result<()> {
        if let (Some(cluster), Some(pinning)) = (&mut self.cluster, self.pinning.take()) {
            cluster.restart_on(pinning).await?;
            self.settle().await?;
        }
        Ok(())
    }

    pub async fn read(&mut self) -> Result<Reading> {
        let mut store_pid = None;
        if let Some(cluster) = &mut self.cluster {
            cluster.ensure_no_crash()?;
            store_pid = Some(cluster.state().store_pid);
            self.target = cluster.state().try_into()?;
        }
        self.meter.read(&self.target, store_pid).await
    }

    /// Waits until no checkpoint or compaction is due, and the nodes have stopped reading from the store.
    pub async fn settle(&mut self) -> Result<Reading> {
        let (began, mut before) = (Instant::now(), self.read().await?);
        loop {
            sleep(CALM_FOR).await;
            let now = self.read().await?;
            let due = now.level(Level::CompactionsDue) + now.level(Level::UncheckpointedBytes);
            if due == 0.0 && now.since(&before).get(Counter::BytesRead) < CALM_BYTES {
                return Ok(now);
            }
            ensure!(began.elapsed() < SETTLE_WITHIN, "the cluster does not settle");
            before = now;
        }
    }

    pub async fn close(self) -> Result<()> {
        match self.cluster {
            Some(cluster) => cluster.stop().await,
            None => Ok(()),
        }
    }
}
