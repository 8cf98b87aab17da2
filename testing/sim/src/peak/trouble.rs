//! The plot at peak load, which looks for metastable failures: trouble that feeds itself.
//!
//! Processors and the store's bandwidth are finite, and the load takes most of the former. After
//! one spell of trouble, the cluster must return to normal while the load goes on unchanged, and no
//! healthy node may have been sealed.

use std::collections::VecDeque;
use std::num::NonZero;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_node::NodeConfig;
use futures::future::{Either, join, select};

use super::load::{Load, RetryPolicy, Service};
use crate::clients::Workload;
use crate::cluster::Cluster;
use crate::plan::{Plan, Plot, Trouble};
use crate::world::executor::{self, sleep};
use crate::world::{Mishaps, dice};
use crate::{demands, nemesis, tally};

/// The load for each machine, and the store's bandwidth for each.
pub(super) const REQUESTS_PER_S: u64 = 120;
pub(super) const STORE_BYTES_PER_S: u64 = 400_000;
/// `--writer-load`, scaled down. A real writer's default takes a third of a thread. Owning is a larger
/// part of a request's cost here, so even this takes more of a core than that.
const WRITER_LOAD: u32 = 160;
/// The share of the cores' time that the load must take, or the seed would prove little.
pub(super) const UTILISATION: Range<f64> = 0.5..0.8;
/// A seed whose load is this far over that range by chance must recover like any other.
pub(super) const JUST_OVER: Range<f64> = UTILISATION.end..UTILISATION.end + 0.02;

pub(super) const WARM_UP: Duration = Duration::from_secs(3);
/// Latency is measured for this long before the trouble, and again after the recovery.
const MEASURED: Duration = Duration::from_secs(5);
/// The time that the last requests of such a period get to end in.
pub(super) const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// The time after the trouble's end within which the cluster must be back to normal.
const RECOVERY: Duration = Duration::from_secs(10);
/// Normal is every request served, a median within this many times the quiet one, and a p99 under
/// [`HIGHEST_P99`]. The p99 of so short a period depends too much on compactions to be compared.
const SLACK: f64 = 1.5;
const HIGHEST_P99: Duration = Duration::from_secs(1);

/// The server's default settings, with sizes scaled down as far as the cores are.
pub fn plan(trouble: Trouble) -> Plan {
    let mut config = NodeConfig { memory_bytes: 64 << 20, ..NodeConfig::default() };
    config.writer_load = NonZero::new(WRITER_LOAD);
    config.tuning.carry_bytes /= 100;
    config.tuning.checkpoint_bytes /= 100;
    config.tuning.lowest_tier_bytes /= 100;
    Plan {
        plot: Plot::Peak(trouble),
        storm: dice::millis(3000..20_000),
        machines: 4 + dice::below(2),
        config,
        log_buckets: 0,
        order_every_ms: None,
        store: Mishaps::default(),
        database: Mishaps::default(),
        skew: Duration::ZERO,
        sloth: 0,
        network_ms: 1,
        store_ms: dice::pick(&[20, 75]),
        sql_ms: dice::pick(&[1, 5]),
        socket_bytes: 1 << 16,
        streams: 200,
        forks_percent: 0,
        retention_percent: 0,
        dabblers: 0,
        producers: 1,
        tailers: 8,
        rest_ms: 300,
        record_words: 256,
        feeds: 0,
        ..Plan::draw()
    }
}

pub async fn suffer(workload: &Arc<Workload>, trouble: Trouble) -> Result<(), String> {
    let note_load = |share| {
        tally::note_quiet_load(share);
        if JUST_OVER.contains(&share) { Ok(()) } else { check_utilisation(share) }
    };
    suffer_on_store(workload, trouble, STORE_BYTES_PER_S, note_load).await.map(drop)
}

/// Judges the share of the cores' time that the load takes before the trouble.
type UtilisationCheck = fn(f64) -> Result<(), String>;

pub(super) fn check_utilisation(share: f64) -> Result<(), String> {
    if UTILISATION.contains(&share) {
        return Ok(());
    }
    Err(format!("the load took {:.0}% of the cores", share * 100.0))
}

/// [`suffer`] on a store with this bandwidth for each machine. Returns the service before the trouble,
/// and after the recovery.
pub(super) async fn suffer_on_store(
    workload: &Arc<Workload>,
    trouble: Trouble,
    bytes_per_s: u64,
    check_quiet: UtilisationCheck,
) -> Result<[Service; 2], String> {
    let cluster = &workload.cluster;
    wait_balanced(workload).await?;
    let machines = cluster.plan.machines as u64;
    let bandwidth = bytes_per_s * machines;
    cluster.weather.store_bandwidth.set(Some(bandwidth));
    let load = Load::new(workload.clone(), REQUESTS_PER_S * machines, RetryPolicy::IMPATIENT);
    let background = join(load.run(), log_timeline(cluster, &load));
    let verdict = match select(
        pin!(endure(cluster, &load, trouble, bandwidth, check_quiet)),
        pin!(background),
    )
    .await
    {
        Either::Left((verdict, _)) => verdict,
        Either::Right(_) => unreachable!("the load never ends"),
    };
    // What follows reads everything back at once, and asks only whether it is right.
    cluster.weather.store_bandwidth.set(None);
    cluster.cores.iter().for_each(|core| core.set_slowdown(0));
    verdict.map_err(|error| format!("{trouble:?} for {:.1?}: {error}", cluster.plan.storm))
}

/// Creates every stream, and waits until no shard is to move.
pub(super) async fn wait_balanced(workload: &Arc<Workload>) -> Result<(), String> {
    let cluster = &workload.cluster;
    demands::service(workload, None).await?;
    let balanced = || cluster.servers().iter().filter(|it| it.node.is_balanced()).count();
    while balanced() < cluster.plan.machines {
        sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

async fn endure(
    cluster: &Arc<Cluster>,
    load: &Load,
    trouble: Trouble,
    bandwidth: u64,
    check_quiet: UtilisationCheck,
) -> Result<[Service; 2], String> {
    sleep(WARM_UP).await;
    let quiet = Period::pass(cluster, MEASURED).await;
    check_quiet(quiet.cpu)?;
    sleep(LAST_ANSWERS).await;
    let victim = dice::below(cluster.plan.machines);
    let mut healthy = cluster.servers();
    healthy.retain(|server| server.machine != victim || !matches!(trouble, Trouble::Blow(_)));
    let healthy: Vec<_> = healthy.iter().filter_map(|server| server.node.epoch()).collect();

    inflict(cluster, load, trouble, victim, bandwidth).await;
    sleep(RECOVERY).await;
    let recovered = Period::pass(cluster, MEASURED).await;
    sleep(LAST_ANSWERS).await;

    let (before, after) = (load.service(quiet.span), load.service(recovered.span));
    tracing::info!(target: "peak", ?trouble, ?before, quiet.cpu, quiet.store, ?after, recovered.cpu, recovered.store);
    let map = cluster.audit.map();
    let sealed = healthy.iter().filter(|&&node| !map.is_live(node)).count();
    let Service { unserved, median, p99 } = after;
    if sealed > 0 {
        Err(format!("{sealed} of {} healthy nodes were sealed", healthy.len()))
    } else if before.unserved > 0 {
        Err(format!("{} requests were not served before it", before.unserved))
    } else if unserved > 0 {
        Err(format!("{unserved} requests were not served, {RECOVERY:?} after it"))
    } else if median > before.median.mul_f64(SLACK) || p99 > HIGHEST_P99 {
        Err(format!("{after:.0?} came {RECOVERY:?} after it, and {before:.0?} before"))
    } else {
        Ok([before, after])
    }
}

/// Returns when the trouble is over, and the store has its usual `bandwidth`.
async fn inflict(
    cluster: &Arc<Cluster>,
    load: &Load,
    trouble: Trouble,
    victim: usize,
    bandwidth: u64,
) {
    let (machines, over) = (cluster.plan.machines as u64, sleep(cluster.plan.storm));
    tracing::info!(target: "nemesis", victim, "{trouble:?}");
    match trouble {
        Trouble::Blow(fault) => nemesis::strike(cluster, fault, victim, over).await,
        Trouble::Burst => {
            load.set_rate(REQUESTS_PER_S * machines * 5);
            over.await;
            load.set_rate(REQUESTS_PER_S * machines);
        }
        Trouble::SlowStore => {
            cluster.weather.store_bandwidth.set(Some(bandwidth / 20));
            over.await;
            cluster.weather.store_bandwidth.set(Some(bandwidth));
        }
        Trouble::SlowCore => {
            cluster.cores[victim].set_slowdown(5);
            over.await;
            cluster.cores[victim].set_slowdown(1);
        }
    }
    tracing::info!(target: "nemesis", victim, "{trouble:?} is over");
}

/// Logs how busy each second was, and how the requests of an earlier one have fared.
pub(super) async fn log_timeline(cluster: &Cluster, load: &Load) {
    let mut periods = VecDeque::new();
    loop {
        periods.push_back(Period::pass(cluster, Duration::from_secs(1)).await);
        let is_over = |period: &mut Period| period.span.end + LAST_ANSWERS <= executor::now();
        if let Some(Period { span, cpu, store }) = periods.pop_front_if(is_over) {
            let (second, Service { unserved, p99, .. }) =
                (span.start.as_secs(), load.service(span));
            let p99 = p99.min(LAST_ANSWERS);
            tracing::debug!(target: "peak", second, unserved, "p99={p99:.0?} cpu={cpu:.2} store={store:.2}");
        }
    }
}

/// A period of measurement, and the shares of it for which the cores and the store were busy.
struct Period {
    span: Range<Duration>,
    cpu: f64,
    store: f64,
}

impl Period {
    async fn pass(cluster: &Cluster, length: Duration) -> Self {
        let cores = &cluster.cores;
        let cpu = || cores.iter().map(|core| core.busy()).sum::<Duration>() / cores.len() as u32;
        let store = || cluster.weather.store_bandwidth.busy();
        let (begun, cpu_before, store_before) = (executor::now(), cpu(), store());
        sleep(length).await;
        Self {
            span: begun..executor::now(),
            cpu: (cpu() - cpu_before).div_duration_f64(length),
            store: (store() - store_before).div_duration_f64(length),
        }
    }
}
