//! The plot in which a large cluster under load loses a third of its nodes, or all of them.
//!
//! Each node's core is finite, so one that takes far more than its share of the logs or the shards
//! falls behind, as it would on a machine of its own.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, select};

use super::load::Load;
use super::{LAST_ANSWERS, STORE_BYTES_PER_S, Trouble, WARM_UP, log_timeline, wait_balanced};
use crate::clients::Workload;
use crate::cluster::Cluster;
use crate::plan::{Plan, Plot};
use crate::world::dice;
use crate::world::executor::{self, sleep};

const MACHINES: usize = 30;
/// The load for each machine, which takes a little under half of its core.
const REQUESTS_PER_S: u64 = 40;
/// Machines that lost power together boot within this time of each other.
const BOOT_SPREAD_MS: u64 = 4000;
/// The cluster is watched for this long after the failure, and again after a zone's return.
const WATCHED: Duration = Duration::from_secs(20);
/// A request that takes longer than this has been held up by the failure.
const SLOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MassFailure {
    /// A third of the machines fall silent, and later return.
    ZoneLoss,
    /// All processes are killed, and start again over a few seconds.
    RestartOfAll,
}

impl MassFailure {
    pub const ALL: &[Self] = &[Self::ZoneLoss, Self::RestartOfAll];

    pub fn plan(self) -> Plan {
        Plan {
            plot: Plot::Mass(self),
            machines: MACHINES,
            streams: 3000,
            ..super::plan(Trouble::Burst)
        }
    }

    /// The time after the failure from which every request must be served promptly again.
    fn limit(self) -> Duration {
        Duration::from_secs(if self == Self::ZoneLoss { 10 } else { 15 })
    }

    pub async fn suffer(self, workload: &Arc<Workload>) -> Result<(), String> {
        let cluster = &workload.cluster;
        cluster.cores.iter().for_each(|core| core.set_slowdown(0));
        wait_balanced(workload).await?;
        cluster.cores.iter().for_each(|core| core.set_slowdown(1));
        cluster.weather.store_bandwidth.set(Some(STORE_BYTES_PER_S * MACHINES as u64 / 2));
        let load = Load::new(workload.clone(), REQUESTS_PER_S * MACHINES as u64);
        let background = join(load.run(), log_timeline(cluster, &load));
        let verdict = match select(pin!(self.endure(cluster, &load)), pin!(background)).await {
            Either::Left((verdict, _)) => verdict,
            Either::Right(_) => unreachable!("the load never ends"),
        };
        cluster.weather.store_bandwidth.set(None);
        cluster.cores.iter().for_each(|core| core.set_slowdown(0));
        verdict.map_err(|error| format!("{self:?}: {error}"))
    }

    async fn endure(self, cluster: &Arc<Cluster>, load: &Load) -> Result<(), String> {
        sleep(WARM_UP * 3).await;
        let (struck, seals_before) = (executor::now(), cluster.count_seals());
        tracing::info!(target: "nemesis", "{self:?}");
        let victims = match self {
            Self::ZoneLoss => lose_a_zone(cluster).await,
            Self::RestartOfAll => restart_all(cluster).await,
        };
        sleep(WATCHED).await;
        let end = executor::now();
        sleep(LAST_ANSWERS).await;

        let wrongful = cluster.count_seals() - seals_before - victims;
        let slow = load.slow_arrivals(struck..end, SLOW);
        let back_after = slow.last().map_or(Duration::ZERO, |&arrived| arrived - struck);
        tracing::info!(target: "peak", failure = ?self, wrongful, slow = slow.len(), ?back_after);
        if wrongful > 0 {
            Err(format!("{wrongful} healthy nodes were sealed"))
        } else if back_after > self.limit() {
            Err(format!("a request that came {back_after:.1?} after it took over {SLOW:?}"))
        } else {
            Ok(())
        }
    }
}

/// Returns the number of victims, once they are back.
async fn lose_a_zone(cluster: &Cluster) -> u64 {
    let zone = Vec::from_iter((0..MACHINES).step_by(3).filter_map(|index| cluster.machine(index)));
    zone.iter().for_each(|machine| machine.process.pause());
    sleep(WATCHED).await;
    zone.iter().for_each(|machine| machine.process.resume(Duration::ZERO));
    zone.len() as u64
}

/// Returns the number of victims, while they are still booting.
async fn restart_all(cluster: &Arc<Cluster>) -> u64 {
    for index in 0..MACHINES {
        cluster.kill(index);
        let (cluster, boot) = (cluster.clone(), dice::millis(1..BOOT_SPREAD_MS));
        executor::spawn(async move {
            sleep(boot).await;
            cluster.start(index);
        });
    }
    MACHINES as u64
}
