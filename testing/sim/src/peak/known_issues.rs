//! The known bugs under heavy load. The test of one that is still open is expected to fail.
//!
//! Any change to the node sends a seed another way. So a test goes through seeds until one shows its
//! bug, and has so many that one all but surely does.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use freshet_admission::Patience;
use freshet_core::NodeEpoch;
use freshet_core::cluster::Shard;
use freshet_core::stream::{Append, Op, Start};
use freshet_host::Event;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::load::{Load, RetryPolicy};
use super::mass;
use super::trouble::{
    self, JUST_OVER, REQUESTS_PER_S, STORE_BYTES_PER_S, UTILISATION, WARM_UP, wait_balanced,
};
use crate::clients::Workload;
use crate::plan::{MassFailure, Plan, Trouble};
use crate::world::dice;
use crate::world::executor::{self, sleep};
use crate::{Fault, demands, nemesis, scenario, simulate};

const SEEDS_AT_ONCE: usize = 6;

/// What a writer with one thread takes by default, scaled down as the cores are.
const REAL_WRITER_LOAD: u32 = 200;

/// Clients that wait for their answers, and so are never refused for want of CPU.
const PATIENT: RetryPolicy = RetryPolicy {
    patience: Patience::Waits,
    timeout: Duration::from_secs(30),
    attempts: usize::MAX,
    backoff_ms: 1100..2000,
};
/// Like the lab's impatient clients, these never drop a record, and honour a `Retry-After` of 1 s.
const INSISTENT: RetryPolicy =
    RetryPolicy { attempts: usize::MAX, backoff_ms: 1100..2000, ..RetryPolicy::IMPATIENT };

/// The error of the first seed that fails. It must contain one of the bug's `symptoms`.
fn first_failure<F: Future<Output = Result<(), String>> + Send + 'static>(
    seeds: u64,
    symptoms: &[&str],
    story: impl Fn(u64) -> F + Copy + Send + 'static,
) -> Option<String> {
    let failure = move |seed| Some((seed, simulate(seed, move || story(seed)).0.err()?));
    let first_among = |seeds: &[u64]| {
        thread::scope(|scope| {
            let runs = Vec::from_iter(seeds.iter().map(|&seed| scope.spawn(move || failure(seed))));
            runs.into_iter().find_map(|run| run.join().expect("a seed's panic is caught"))
        })
    };
    let (seed, error) = Vec::from_iter(0..seeds).chunks(SEEDS_AT_ONCE).find_map(first_among)?;
    assert!(symptoms.iter().any(|it| error.contains(it)), "seed {seed} failed otherwise: {error}");
    Some(format!("seed {seed}: {error}"))
}

/// Starts the plan's machines and its few ordinary clients.
fn start(plan: Plan) -> Arc<Workload> {
    let Plan { dabblers, producers, tailers, .. } = plan;
    let workload = scenario::start(plan);
    executor::spawn(workload.clone().run(dabblers, producers, tailers));
    workload
}

/// Starts three machines, and warms them up under so many requests a second for each.
async fn start_busy(
    requests_per_s: u64,
    policy: RetryPolicy,
) -> Result<(Arc<Workload>, Arc<Load>), String> {
    let workload = start(Plan { machines: 3, ..trouble::plan(Trouble::Burst) });
    wait_balanced(&workload).await?;
    workload.cluster.weather.store_bandwidth.set(Some(3 * STORE_BYTES_PER_S));
    let load = Load::new(workload.clone(), 3 * requests_per_s, policy);
    let running = load.clone();
    executor::spawn(async move { running.run().await });
    sleep(WARM_UP).await;
    Ok((workload, load))
}

#[test]
#[should_panic(expected = "bug 61")]
fn a_failovers_backlog_delays_no_healthy_stream_and_no_reader_of_one_by_two_seconds() {
    let failure = first_failure(8, &["waited"], async |_| {
        // The load takes three quarters of three cores, and nine tenths of two.
        let (workload, _) = start_busy(150, PATIENT).await?;
        let faults = lose_a_node_and_the_database(&workload);
        let probes = (0..100).map(async |turn| {
            sleep(Duration::from_millis(250) * (turn + 1)).await;
            probe_healthy_stream(&workload).await
        });
        let (_, waits) = join(faults, join_all(probes)).await;
        let longest =
            waits.into_iter().flatten().max().expect("some streams stay with their owner");
        if longest > Duration::from_secs(2) {
            return Err(format!("a request for a stream that did not move waited {longest:.1?}"));
        }
        Ok(())
    });
    assert_eq!(failure, None, "bug 61");
}

/// This one passes. It shows that the delay of the last test does not outlast the survivors' shortage of CPU.
#[test]
fn a_failovers_backlog_is_gone_soon_after_the_lost_node_is_back() {
    let failure = first_failure(2, &["was back"], async |_| {
        let (workload, load) = start_busy(150, PATIENT).await?;
        lose_a_node_and_the_database(&workload).await;
        let back = executor::now();
        sleep(Duration::from_secs(45)).await;
        match load.service(back + Duration::from_secs(30)..back + Duration::from_secs(40)) {
            service if service.p99 < Duration::from_secs(2) => Ok(()),
            service => Err(format!("{service:.1?} came 30 s after the node was back")),
        }
    });
    assert_eq!(failure, None);
}

/// The failover waits for the database, so that it has a backlog to work off.
async fn lose_a_node_and_the_database(workload: &Workload) {
    let strike = |fault, seconds| {
        nemesis::strike(&workload.cluster, fault, 0, sleep(Duration::from_secs(seconds)))
    };
    join(strike(Fault::PowerLoss, 30), strike(Fault::DatabaseOutage, 12)).await;
}

/// Appends to some stream, and reads the record as the next long-poll of a tail would. Returns the longer
/// of the two waits, if the stream had one running owner throughout.
async fn probe_healthy_stream(workload: &Workload) -> Option<Duration> {
    let Workload { cluster, clients, streams, .. } = workload;
    let stream = &streams[dice::below(streams.len())];
    let server = dice::pick(&cluster.servers());
    let running_owner = || -> Option<NodeEpoch> {
        let owner = cluster.audit.map().shard_of(server.node.seed().hash(&stream.name)).owner();
        cluster.servers().iter().find(|it| it.machine != 0 && it.node.epoch() == owner).and(owner)
    };
    let owner = running_owner().filter(|_| server.machine != 0)?;
    let or_create = Some(stream.expiry());
    let append = Op::Append(Append { bodies: clients.bodies(1), or_create, ..Append::default() });
    let mut longest = Duration::ZERO;
    for op in [append, Op::read(Start::Last(1))] {
        let begun = executor::now();
        let _ = clients.call(&server, &stream.name, op).await;
        longest = longest.max(executor::now() - begun);
    }
    (running_owner() == Some(owner)).then_some(longest)
}

/// For 10 s the load is five times as high. Then the backlog must shrink.
async fn work_off_a_burst(policy: RetryPolicy) -> Result<(), String> {
    let (_workload, load) = start_busy(REQUESTS_PER_S, policy).await?;
    let backlog = || load.service(Duration::ZERO..Duration::MAX).unserved;
    load.set_rate(5 * 3 * REQUESTS_PER_S);
    sleep(Duration::from_secs(10)).await;
    load.set_rate(3 * REQUESTS_PER_S);
    let at_the_end = backlog();
    sleep(Duration::from_secs(15)).await;
    match backlog() {
        later if later < at_the_end => Ok(()),
        later => Err(format!("after the burst the backlog grew, from {at_the_end} to {later}")),
    }
}

/// This one passes. It shows that the nodes in the next test have the capacity.
#[test]
fn an_overload_of_clients_that_wait_ends_once_its_cause_has() {
    assert_eq!(simulate(0, || work_off_a_burst(PATIENT)).0, Ok(()));
}

#[test]
#[should_panic(expected = "bug 62")]
fn an_overload_of_clients_that_retry_ends_once_its_cause_has() {
    let failure = first_failure(4, &["the backlog grew"], |_| work_off_a_burst(INSISTENT));
    assert_eq!(failure, None, "bug 62");
}

/// A plan of the mass suite with the slower of its two stores, on which most of its failures come.
fn mass_plan(failure: MassFailure) -> Plan {
    Plan { store_ms: 75, ..mass::plan(failure) }
}

async fn lose_a_zone(plan: Plan) -> Result<(), String> {
    mass::suffer(MassFailure::ZoneLoss, &start(plan)).await
}

#[test]
#[should_panic(expected = "bug 70")]
fn no_request_is_slow_ten_seconds_after_a_large_cluster_has_lost_a_zone() {
    let failure = first_failure(30, &["took over"], async |_| {
        lose_a_zone(mass_plan(MassFailure::ZoneLoss)).await
    });
    assert_eq!(failure, None, "bug 70");
}

#[test]
fn a_restart_that_spares_a_few_nodes_is_over_as_soon_as_one_that_spares_none() {
    let failure = first_failure(6, &["took over", "were sealed"], async |seed| {
        let failure = MassFailure::RestartSparing([1, 2, 3, 5, 8, 15][seed as usize]);
        mass::suffer(failure, &start(mass_plan(failure))).await
    });
    assert_eq!(failure, None, "bug 690");
}

#[test]
fn one_small_node_that_replaces_thirty_serves_a_read_of_every_stream_within_ten_seconds() {
    let failure = first_failure(24, &["could not be read back"], async |_| {
        let workload = start(mass_plan(MassFailure::RestartOfAll));
        mass::suffer(MassFailure::RestartOfAll, &workload).await?;
        let cluster = &workload.cluster;
        cluster.machines().for_each(|index| cluster.kill(index));
        cluster.start(0);
        demands::read_back(&workload).await
    });
    assert_eq!(failure, None, "bug 70");
}

#[test]
#[should_panic(expected = "bug 70")]
fn a_cluster_with_three_log_buckets_carries_the_peak_load() {
    let failure = first_failure(7, &["the load took", "not served"], async |_| {
        let trouble = Trouble::Blow(Fault::Crash);
        let plan = Plan { log_buckets: 3, log_buckets_percent: 100, ..trouble::plan(trouble) };
        let (workload, check_quiet) = (start(plan), trouble::check_utilisation);
        trouble::suffer_on_store(&workload, trouble, STORE_BYTES_PER_S, check_quiet).await.map(drop)
    });
    assert_eq!(failure, None, "bug 70");
}

#[test]
#[should_panic(expected = "bug 71")]
fn no_request_is_slow_ten_seconds_after_writers_at_their_default_load_have_lost_a_zone() {
    let failure = first_failure(40, &["took over"], async |_| {
        let mut plan = mass_plan(MassFailure::ZoneLoss);
        plan.config.writer_load = NonZero::new(REAL_WRITER_LOAD);
        lose_a_zone(plan).await
    });
    assert_eq!(failure, None, "bug 71");
}

/// The peak suite as it was first written: with half of the bandwidth, and a demand on the p99.
///
/// Among hundreds of seeds, one draws a load that is a little over the usual range. It must recover like any
/// other, and only one seed in a hundred may be so busy.
#[test]
#[should_panic(expected = "bug 71")]
fn a_cluster_at_peak_load_on_a_narrow_store_is_soon_back_within_twice_its_quiet_p99() {
    static QUIET_SHARES: Mutex<Vec<f64>> = Mutex::new(Vec::new());
    thread_local!(static IS_JUST_OVER: Cell<bool> = const { Cell::new(false) });
    fn note_share(share: f64) -> Result<(), String> {
        QUIET_SHARES.lock().push(share);
        IS_JUST_OVER.set(JUST_OVER.contains(&share));
        if IS_JUST_OVER.get() { Ok(()) } else { trouble::check_utilisation(share) }
    }
    async fn recover(trouble: Trouble) -> Result<(), String> {
        let mut plan = trouble::plan(trouble);
        plan.config.writer_load = NonZero::new(REAL_WRITER_LOAD);
        let [before, after] =
            trouble::suffer_on_store(&start(plan), trouble, STORE_BYTES_PER_S / 2, note_share)
                .await?;
        if after.p99 > 2 * before.p99 {
            return Err(format!("{trouble:?}: {after:.0?} came after it, and {before:.0?} before"));
        }
        Ok(())
    }
    let failure = first_failure(900, &["after it"], async |seed| {
        match recover(Trouble::ALL[seed as usize % Trouble::ALL.len()]).await {
            Err(_) if IS_JUST_OVER.get() => Err("a load over its range did not recover".into()),
            outcome => outcome,
        }
    });
    let shares = QUIET_SHARES.lock();
    let over = shares.iter().filter(|&&share| share >= UTILISATION.end).count();
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    println!("{} seeds took {mean:.3} of the cores on average", shares.len());
    assert!(over <= shares.len().div_ceil(100), "the load of {over} seeds was over its range");
    assert_eq!(failure, None, "bug 71");
}

/// The clients offer more than the store can take, so a recovery's uploads compete with their appends.
#[test]
#[should_panic(expected = "bug 81")]
fn a_failover_takes_under_ten_seconds_though_appends_fill_the_stores_bandwidth() {
    let failure = first_failure(8, &["still had no owner", "were not served"], async |_| {
        let (workload, _) = start_busy(REQUESTS_PER_S, PATIENT).await?;
        let cluster = &workload.cluster;
        cluster.weather.store_bandwidth.set(Some(3 * STORE_BYTES_PER_S / 10));
        sleep(Duration::from_secs(25)).await;
        let adopted = || cluster.events()[&Event::ShardAdopted];
        let (before, map) = (adopted(), cluster.audit.map());
        cluster.kill(0);
        sleep(Duration::from_secs(10)).await;
        let (earlier_owners, map) = (map.shards().iter().map(Shard::owner), cluster.audit.map());
        let orphans = earlier_owners.filter(|it| !it.is_some_and(|node| map.is_live(node))).count();
        let unserved = (orphans as u64).saturating_sub(adopted() - before);
        let owners = map.shards().iter().map(|shard| shard.owner());
        match owners.filter(|owner| !owner.is_some_and(|node| map.is_live(node))).count() {
            0 if unserved == 0 => Ok(()),
            0 => Err(format!("{unserved} shards were not served after 10 s")),
            shards => Err(format!("{shards} shards still had no owner after 10 s")),
        }
    });
    assert_eq!(failure, None, "bug 81");
}
