//! The plot in which a large cluster under load loses a third of its nodes, or any number of them for a moment.
//!
//! Each node's core is finite, so one that takes far more than its share of the logs or the shards
//! falls behind, as it would on a machine of its own.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, select};

use super::load::{Load, RetryPolicy};
use super::trouble::{self, LAST_ANSWERS, STORE_BYTES_PER_S, WARM_UP, log_timeline, wait_balanced};
use crate::clients::Workload;
use crate::cluster::Cluster;
use crate::plan::{MassFailure, Plan, Plot, Trouble};
use crate::world::dice;
use crate::world::executor::{self, sleep};

pub const MACHINES: usize = 30;
/// The load for each machine, which takes a little under half of its core.
const REQUESTS_PER_S: u64 = 40;
/// Machines that lost power together boot within this time of each other.
const BOOT_SPREAD_MS: u64 = 4000;
/// The same beside survivors, and from when on. Those have noticed the failure by then.
const LATE_BOOT_MS: Range<u64> = 3000..4000;
/// The cluster is watched for this long after the failure, and again after a zone's return.
const WATCHED: Duration = Duration::from_secs(20);
/// A request that takes longer than this has been held up by the failure.
const SLOW: Duration = Duration::from_secs(2);

pub fn plan(failure: MassFailure) -> Plan {
    Plan {
        plot: Plot::Mass(failure),
        machines: MACHINES,
        streams: 3000,
        ..trouble::plan(Trouble::Burst)
    }
}

/// The time after the failure from which every request must be served promptly again.
fn limit(failure: MassFailure) -> Duration {
    Duration::from_secs(match failure {
        MassFailure::ZoneLoss => 10,
        MassFailure::RestartOfAll | MassFailure::RestartSparing(_) => 15,
    })
}

pub async fn suffer(failure: MassFailure, workload: &Arc<Workload>) -> Result<(), String> {
    let cluster = &workload.cluster;
    cluster.cores.iter().for_each(|core| core.set_slowdown(0));
    wait_balanced(workload).await?;
    cluster.cores.iter().for_each(|core| core.set_slowdown(1));
    cluster.weather.store_bandwidth.set(Some(STORE_BYTES_PER_S * MACHINES as u64 / 2));
    let load =
        Load::new(workload.clone(), REQUESTS_PER_S * MACHINES as u64, RetryPolicy::IMPATIENT);
    let background = join(load.run(), log_timeline(cluster, &load));
    let verdict = match select(pin!(endure(failure, cluster, &load)), pin!(background)).await {
        Either::Left((verdict, _)) => verdict,
        Either::Right(_) => unreachable!("the load never ends"),
    };
    cluster.weather.store_bandwidth.set(None);
    cluster.cores.iter().for_each(|core| core.set_slowdown(0));
    verdict.map_err(|error| format!("{failure:?}: {error}"))
}

async fn endure(failure: MassFailure, cluster: &Arc<Cluster>, load: &Load) -> Result<(), String> {
    sleep(WARM_UP * 3).await;
    let (struck, seals_before) = (executor::now(), cluster.count_seals());
    tracing::info!(target: "nemesis", "{failure:?}");
    let victims = match failure {
        MassFailure::ZoneLoss => lose_a_zone(cluster).await,
        MassFailure::RestartOfAll => restart(cluster, 0, 1..BOOT_SPREAD_MS),
        MassFailure::RestartSparing(spared) => restart(cluster, spared, LATE_BOOT_MS),
    };
    sleep(WATCHED).await;
    let end = executor::now();
    sleep(LAST_ANSWERS).await;

    let wrongful = cluster.count_seals() - seals_before - victims;
    let slow = load.slow_arrivals(struck..end, SLOW);
    let back_after = slow.last().map_or(Duration::ZERO, |&arrived| arrived - struck);
    tracing::info!(target: "peak", ?failure, wrongful, slow = slow.len(), ?back_after);
    if wrongful > 0 {
        Err(format!("{wrongful} healthy nodes were sealed"))
    } else if back_after > limit(failure) {
        Err(format!("a request that came {back_after:.1?} after it took over {SLOW:?}"))
    } else {
        Ok(())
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
fn restart(cluster: &Arc<Cluster>, spared: usize, boot_ms: Range<u64>) -> u64 {
    for index in spared..MACHINES {
        cluster.kill(index);
        let (cluster, boot) = (cluster.clone(), dice::millis(boot_ms.clone()));
        executor::spawn(async move {
            sleep(boot).await;
            cluster.start(index);
        });
    }
    (MACHINES - spared) as u64
}
