//! Three nodes under a steady load, on a store that is the bottleneck. The clock is simulated, so
//! the latencies here do not depend on the machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::Bodies;
use freshet_core::stream::{Append, Op, ProducerId, Refusal, Stamp};
use freshet_host::Event;
use freshet_node::{Node, NodeConfig, Requester};
use freshet_rig::short_store::{Limits, ShortStore};
use freshet_rig::wal::{WalObject, wal_objects};
use freshet_rig::{Rig, create, impatient, name, name_at, owns, read_all};
use futures::future::join_all;

const STREAMS: usize = 600;

const APPENDS_PER_S: u32 = 500;

const RECORD_BYTES: usize = 1200;

/// The records are random, and so do not compress.
const RECORD_BYTES_PER_S: f64 = APPENDS_PER_S as f64 * RECORD_BYTES as f64;

/// The PUTs that an append waits for, each of which takes 30 to 150 ms.
#[derive(Clone, Copy, PartialEq)]
enum Floor {
    OneObject,
    /// The second is sent 20 ms after the first.
    TwoObjects,
}

impl Floor {
    const BOTH: [Self; 2] = [Self::OneObject, Self::TwoObjects];

    /// How often the log must send each record.
    fn copies(self) -> f64 {
        if self == Self::OneObject { 1.0 } else { 2.0 }
    }

    fn p99(self) -> Duration {
        Duration::from_millis(if self == Self::OneObject { 150 } else { 170 })
    }
}

struct Cluster {
    rig: Rig,
    store: Arc<ShortStore>,
    nodes: Vec<Node>,
    floor: Floor,
}

/// The outcomes of the appends that were sent during one period.
struct Outcome {
    /// The latencies of the accepted appends, in rising order.
    latencies: Vec<Duration>,
    refused: usize,
    log_puts: u32,
}

impl Outcome {
    fn median(&self) -> Duration {
        self.latencies[self.latencies.len() / 2]
    }

    fn p99(&self) -> Duration {
        self.latencies[self.latencies.len() * 99 / 100]
    }
}

impl Cluster {
    async fn start(floor: Floor) -> Self {
        let mut rig = Rig::new();
        rig.config =
            NodeConfig { log_single_copy: floor == Floor::OneObject, ..NodeConfig::default() };
        let store = ShortStore::install(&mut rig);
        let nodes = rig.start(3).await;
        join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
        let cluster = Self { rig, store, nodes, floor };
        cluster.load(Limits::default(), 5).await;
        cluster
    }

    fn random_append(&self) -> Append {
        let words = (0..RECORD_BYTES / 8).map(|_| self.rig.host.random());
        let record = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() }
    }

    async fn load(&self, limits: Limits, seconds: u32) -> Outcome {
        self.load_from(impatient(Tenant::DEFAULT), limits, seconds).await
    }

    async fn load_from(&self, client: Requester, limits: Limits, seconds: u32) -> Outcome {
        let host = &self.rig.host;
        *self.store.limits.lock() = limits;
        let before = self.store.traffic.lock().log_puts;
        let append = async |number: u32| {
            host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
            let op = Op::Append(self.random_append());
            let sent = host.now();
            match self.nodes[0]
                .streams(client)
                .call(name(host.random() as usize % STREAMS), op)
                .await
            {
                Ok(_) => Some(host.now() - sent),
                Err(Refusal::Overloaded(_)) => None,
                Err(Refusal::Unknown) => panic!("an append outlasted its call, as in bug 445"),
                Err(refusal) => panic!("{refusal:?}"),
            }
        };
        let answers = join_all((0..seconds * APPENDS_PER_S).map(append)).await;
        let mut latencies = Vec::from_iter(answers.iter().flatten().copied());
        latencies.sort();
        let log_puts = self.store.traffic.lock().log_puts - before;
        Outcome { refused: answers.len() - latencies.len(), latencies, log_puts }
    }

    /// Ends the trouble, and checks that it has left no trace 10 s later and has had nobody sealed.
    async fn recovers(&self) {
        self.load(Limits::default(), 10).await;
        let after = self.load(Limits::default(), 5).await;
        assert!(after.p99() < self.floor.p99() * 5 / 4 && after.refused == 0, "{:?}", after.p99());
        assert_eq!(self.rig.host.count(Event::Rejoined), 0);
    }
}

fn bandwidth(times_the_records: f64) -> Limits {
    Limits { bytes_per_s: Some(times_the_records * RECORD_BYTES_PER_S), ..Limits::default() }
}

#[tokio::test(start_paused = true)]
async fn carry_shrinks_to_fit_a_store_with_four_times_the_records_bandwidth() {
    for floor in Floor::BOTH {
        let cluster = Cluster::start(floor).await;
        cluster.load(bandwidth(4.0), 5).await;
        let short = cluster.load(bandwidth(4.0), 40).await;
        cluster.recovers().await;
        assert!(short.p99() < floor.p99() * 5 / 2 && short.refused == 0, "{:?}", short.p99());
    }
}

#[tokio::test(start_paused = true)]
async fn appends_beyond_the_stores_bandwidth_are_refused_and_the_rest_stay_quick() {
    for floor in Floor::BOTH {
        let cluster = Cluster::start(floor).await;
        cluster.load(bandwidth(0.8), 10).await;
        let short = cluster.load(bandwidth(0.8), 30).await;
        cluster.recovers().await;
        assert!(short.refused > 0 && short.latencies.len() > short.refused / 4);
        assert!(short.p99() < Duration::from_secs(3), "{:?}", short.p99());
    }
}

#[tokio::test(start_paused = true)]
async fn appends_beyond_the_stores_bandwidth_wait_if_their_clients_do() {
    for floor in Floor::BOTH {
        let cluster = Cluster::start(floor).await;
        let narrow = bandwidth(0.8 * floor.copies());
        let short = cluster.load_from(Requester::default(), narrow, 4).await;
        cluster.recovers().await;
        assert!(cluster.rig.host.count(Event::Overloaded) > 0, "the log never lagged");
        assert_eq!(short.refused, 0);
    }
}

/// Two copies of these appends take the store as long as a call may last.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 445")]
async fn patient_appends_wait_though_the_store_is_too_narrow_for_even_one_of_their_two_copies() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let short = cluster.load_from(Requester::default(), bandwidth(0.8), 4).await;
    cluster.recovers().await;
    assert_eq!(short.refused, 0, "bug 445");
}

#[tokio::test(start_paused = true)]
async fn a_producers_append_outwaits_a_backlog_of_over_ten_seconds() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let host = &cluster.rig.host;
    *cluster.store.limits.lock() = bandwidth(0.8);
    let append = async |number: u32| {
        host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let producer = ProducerId::new(&number.to_string()).unwrap();
        let stamp = Some(Stamp { producer, epoch: 0, counter: 0 });
        let op = Op::Append(Append { stamp, ..cluster.random_append() });
        let sent = host.now();
        let streams =
            cluster.nodes[0].streams(Requester { arrived: Some(sent), ..Requester::default() });
        let outcome = streams.call(name(number as usize % STREAMS), op).await;
        assert!(outcome.is_ok(), "{outcome:?} after {:?}", host.now() - sent);
        host.now() - sent
    };
    let longest = join_all((0..12 * APPENDS_PER_S).map(append)).await.into_iter().max();
    assert!(longest > Some(Duration::from_secs(15)), "the backlog lasted only {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn pacing_ends_with_the_shortage_although_the_load_goes_on() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let host = &cluster.rig.host;
    let median_latency =
        async |client| cluster.load_from(client, Limits::default(), 4).await.median();
    let afterwards = async {
        host.sleep(Duration::from_secs(3)).await;
        *cluster.store.limits.lock() = Limits::default();
        host.sleep(Duration::from_secs(8)).await;
        // The calls of a client that gives up are never paced.
        futures::join!(
            median_latency(Requester::default()),
            median_latency(impatient(Tenant::DEFAULT))
        )
    };
    let (_, (paced, unpaced)) =
        futures::join!(cluster.load_from(Requester::default(), bandwidth(0.8), 12), afterwards);
    assert!(host.count(Event::Overloaded) > 0, "the log never lagged");
    assert!(paced < unpaced + Duration::from_millis(7), "{paced:?} against {unpaced:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_on_a_quiet_node_is_not_multiplied_until_it_jams_a_narrow_store() {
    const BURST_BYTES: usize = 1_000_000;
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let store = ShortStore::install(&mut rig);
    let (nodes, host) = (rig.start(1).await, &rig.host);
    create(&nodes[0], &name(0)).await;
    store.limits.lock().bytes_per_s = Some(BURST_BYTES as f64);
    let append = async |tick: u32, bytes: usize| {
        host.sleep(Duration::from_millis(50) * tick).await;
        let record = Vec::from_iter((0..bytes / 8).flat_map(|_| host.random().to_le_bytes()));
        let op = Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() });
        let sent = host.now();
        nodes[0].call(name(0), op).await.map(|_| host.now() - sent)
    };
    let trickle = (0..200).map(|tick| append(tick, 8));
    let burst = (0..50).map(|_| append(60, BURST_BYTES / 50));
    let answers = join_all(trickle.chain(burst)).await;

    let log_bytes = store.traffic.lock().log_bytes;
    assert!(log_bytes < BURST_BYTES * 6, "{log_bytes} bytes");
    let slowest = answers.into_iter().map(Result::unwrap).max().unwrap();
    assert!(slowest < Duration::from_secs(5), "{slowest:?}");
}

async fn throttled(cluster: &Cluster) -> Outcome {
    let limits = Limits { log_puts_per_s: Some(50), ..Limits::default() };
    cluster.load(limits, 5).await;
    cluster.load(limits, 20).await
}

#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_gets_little_more_than_it_allows() {
    for floor in Floor::BOTH {
        let cluster = Cluster::start(floor).await;
        let short = throttled(&cluster).await;
        cluster.recovers().await;
        assert!(short.log_puts < 20 * 50 * 6 / 5, "{} attempts", short.log_puts);
        let median = short.median();
        // A second object waits for its turn, which takes about as long as a second request does.
        let limit = Duration::from_millis(if floor == Floor::OneObject { 150 } else { 283 }) * 2;
        assert!(median < limit, "{median:?}");
    }
}

/// One run's median scatters by 11 ms around 300, so the limit is on the mean of three.
#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_keeps_the_median_within_twice_the_floor_of_two_objects() {
    let mut mean = Duration::ZERO;
    for _ in 0..3 {
        mean += throttled(&Cluster::start(Floor::TwoObjects).await).await.median() / 3;
    }
    println!("the medians' mean is {mean:?}");
    assert!(mean < Floor::TwoObjects.p99() * 2);
}

fn requests(per_s: u32) -> Limits {
    Limits { requests_per_s: Some(per_s), ..Limits::default() }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_serves_few_requests_gets_fewer_batches_and_every_append() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    cluster.load(requests(2000), 3).await;
    let short = cluster.load_from(Requester::default(), requests(100), 15).await;
    assert!(short.p99() < Duration::from_secs(5) && short.refused == 0, "{:?}", short.p99());
    cluster.load(requests(2000), 8).await;
    let after = cluster.load(requests(2000), 2).await;
    assert!(after.p99() < Duration::from_millis(150) && after.refused == 0, "{:?}", after.p99());
}

#[tokio::test(start_paused = true)]
async fn a_failover_takes_under_ten_seconds_on_a_store_that_serves_few_requests() {
    let mut cluster = Cluster::start(Floor::TwoObjects).await;
    cluster.load(requests(2000), 3).await;
    let doomed = cluster.nodes.pop();
    let kill = async {
        cluster.rig.host.sleep(Duration::from_secs(8)).await;
        drop(doomed);
    };
    let (short, ()) =
        futures::join!(cluster.load_from(Requester::default(), requests(120), 20), kill);
    let slowest = short.latencies[short.latencies.len() - 1];
    assert!(slowest < Duration::from_secs(10) && short.refused == 0, "{slowest:?}");
}

/// What the writers send in each lull must not make the next stall worse.
#[tokio::test(start_paused = true)]
async fn a_store_that_stalls_again_and_again_gets_every_append() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let stalls = async {
        for _ in 0..4 {
            for (limits, seconds) in [(Limits::default(), 2), (requests(100), 3)] {
                *cluster.store.limits.lock() = limits;
                cluster.rig.host.sleep(Duration::from_secs(seconds)).await;
            }
        }
    };
    let (stalled, ()) =
        futures::join!(cluster.load_from(Requester::default(), Limits::default(), 20), stalls);
    assert!(stalled.p99() < Duration::from_secs(5) && stalled.refused == 0, "{:?}", stalled.p99());
    // What three writers' batches and blanks would take in the lulls alone, at their usual pace.
    assert!(stalled.log_puts < 3 * 2 * 50 * 8, "{} PUTs", stalled.log_puts);
    cluster.recovers().await;
}

#[tokio::test(start_paused = true)]
async fn every_batch_has_two_copies_during_and_after_slow_spells_and_on_a_narrow_store() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let spell = Limits { extra_latency: Duration::from_millis(600), ..Limits::default() };
    let calm = (Limits::default(), 3);
    for (limits, seconds) in [(spell, 6), calm, (spell, 6), calm, (bandwidth(2.0), 6)] {
        let load = cluster.load_from(Requester::default(), limits, seconds);
        assert_new_batches_have_two_copies(&cluster, load).await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_batch_gets_two_copies_while_only_the_uploads_of_runs_are_stuck() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let stuck = Limits { run_puts_stuck_for: Some(Duration::from_secs(60)), ..Limits::default() };
    for _ in 0..6 {
        assert_new_batches_have_two_copies(&cluster, cluster.load(stuck, 3)).await;
    }
    assert!(cluster.rig.host.count(Event::StoreCongested) > 2);
}

/// A stuck blank holds back its upload, so the store need not look congested.
#[tokio::test(start_paused = true)]
async fn every_batch_gets_two_copies_while_every_put_of_runs_is_stuck() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let run_puts_stuck_for = Some(Duration::from_secs(60));
    let stuck = Limits { run_puts_stuck_for, sticks_blanks: true, ..Limits::default() };
    for _ in 0..6 {
        assert_new_batches_have_two_copies(&cluster, cluster.load(stuck, 3)).await;
    }
}

async fn assert_new_batches_have_two_copies(cluster: &Cluster, load: impl Future) {
    let before = wal_objects(&*cluster.rig.store).await;
    load.await;
    let objects = wal_objects(&*cluster.rig.store).await;
    let copies = |of: &WalObject| {
        objects.iter().filter(|it| it.node == of.node && it.batches.contains(&of.slot)).count()
    };
    let new =
        Vec::from_iter(objects.iter().filter(|it| it.has_new_entries() && !before.contains(it)));
    let alone = new.iter().filter(|it| copies(it) < 2).count();
    assert!(new.len() > 100 && alone == 0, "{alone} of {} batches have one copy", new.len());
}

/// A burst of deletions can stall a store that serves few requests for seconds.
#[tokio::test(start_paused = true)]
async fn a_shortage_of_requests_leaves_no_wal_objects_to_delete() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    cluster.load_from(Requester::default(), Limits::default(), 2).await;
    cluster.load_from(Requester::default(), requests(100), 3).await;
    let keys = BTreeSet::from_iter(cluster.rig.keys("log/").await);
    cluster.load_from(Requester::default(), Limits::default(), 2).await;
    cluster.recovers().await;
    assert!(keys.is_subset(&BTreeSet::from_iter(cluster.rig.keys("log/").await)));
}

#[tokio::test(start_paused = true)]
async fn after_its_first_lap_a_busy_writer_makes_one_request_for_each_batch() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    cluster.load(Limits::default(), 25).await;
    let read_before = cluster.store.traffic.lock().log_bytes_read;
    let Outcome { log_puts, .. } = cluster.load(Limits::default(), 10).await;
    assert!(log_puts < 3 * 50 * 10 * 21 / 20, "{log_puts} PUTs");
    assert_eq!(cluster.store.traffic.lock().log_bytes_read, read_before);
}

/// So it is when a busy store is slow to accept connections, and serves those that are open.
#[tokio::test(start_paused = true)]
async fn batches_become_few_while_some_confirmations_are_stuck_and_others_are_prompt() {
    let cluster = Cluster::start(Floor::TwoObjects).await;
    let load = |limits| cluster.load_from(Requester::default(), limits, 4);
    let usual = load(requests(2000)).await.log_puts;
    let limits = Limits { log_gets_stuck_for: Some(Duration::from_secs(1)), ..requests(2000) };
    let Outcome { log_puts, refused, .. } = load(limits).await;
    assert!(log_puts < usual / 2 && refused == 0, "{log_puts} PUTs, against {usual}");
}

/// The WAL's bytes need 3 s, and its objects are read side by side, so each GET outlasts its timeout.
#[tokio::test(start_paused = true)]
async fn a_recovery_reads_a_long_wal_only_once_from_a_narrow_store() {
    const APPEND_BYTES: usize = 100_000;
    let mut rig = Rig::new();
    rig.config = NodeConfig { checkpoint_every: Duration::from_secs(60), ..NodeConfig::default() };
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(2).await;
    let (doomed, host) = (nodes.pop().unwrap(), &rig.host);
    let stream = name_at(&doomed);
    create(&doomed, &stream).await;
    for _ in 0..60 {
        let record =
            Vec::from_iter((0..APPEND_BYTES / 8).flat_map(|_| host.random().to_le_bytes()));
        let op = Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() });
        doomed.call(stream.clone(), op).await.unwrap();
    }
    let written = store.traffic.lock().log_bytes;
    store.limits.lock().bytes_per_s = Some(written as f64 / 3.0);
    drop(doomed);
    rig.until("the failover", async || owns(&nodes[0], &stream)).await;
    assert_eq!(read_all(&nodes[0], &stream).await.unwrap().len(), 60);
    let read = store.traffic.lock().log_bytes_read;
    assert!(read < written * 3 / 2, "{read} bytes were read of {written}");
}

/// Each of them reads the whole WAL. They have too little memory to ask for all objects whole, so most are read again.
#[tokio::test(start_paused = true)]
async fn six_new_owners_that_share_a_narrow_store_each_read_a_long_wal_at_most_twice() {
    let mut rig = Rig::new();
    rig.config = NodeConfig { checkpoint_every: Duration::from_secs(60), ..NodeConfig::default() };
    rig.config.writer_load = None;
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(7).await;
    let (doomed, host) = (nodes.pop().unwrap(), &rig.host);
    let streams = Vec::from_iter((0..300).map(name).filter(|it| owns(&doomed, it)));
    join_all(streams.iter().map(|stream| create(&doomed, stream))).await;
    for stream in streams.iter().cycle().take(160) {
        let record = Vec::from_iter((0..12_500).flat_map(|_| host.random().to_le_bytes()));
        let op = Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() });
        doomed.call(stream.clone(), op).await.unwrap();
    }
    let written = store.traffic.lock().log_bytes;
    store.limits.lock().bytes_per_s = Some(written as f64 / 2.0);
    drop(doomed);
    let (died, mut records) = (host.now(), 0);
    for stream in &streams {
        records += loop {
            assert!(host.now() - died < Duration::from_secs(60), "{stream} is not served");
            match read_all(&nodes[0], stream).await {
                Ok(bodies) => break bodies.len(),
                Err(_) => host.sleep(Duration::from_millis(100)).await,
            }
        };
    }
    assert_eq!(records, 160);
    let read = store.traffic.lock().log_bytes_read;
    assert!(read < 6 * written * 2, "{read} bytes were read of {written}");
}

#[tokio::test(start_paused = true)]
async fn a_healthy_store_keeps_its_carry_however_its_latencies_scatter() {
    for floor in Floor::BOTH {
        let healthy = Cluster::start(floor).await.load(Limits::default(), 40).await;
        assert!(
            healthy.p99() < floor.p99() * 11 / 10 && healthy.refused == 0,
            "{:?}",
            healthy.p99()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_append_that_is_slow_to_write_gets_no_other_refused() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let append = |bytes| {
        let bodies = Bodies::one(&vec![0; bytes]).unwrap();
        node.call(name(0), Op::Append(Append { bodies, ..Append::default() }))
    };
    create(&node, &name(0)).await;
    let writes = faults.hold("put log/");
    let small = (1..8).map(async |number| {
        rig.host.sleep(Duration::from_millis(100) * number).await;
        append(1).await
    });
    let release = async {
        rig.host.sleep(Duration::from_millis(800)).await;
        drop(writes);
    };
    let (large, small, ()) = futures::join!(append(500 << 10), join_all(small), release);
    assert!(large.is_ok() && small.iter().all(Result::is_ok), "{large:?}, {small:?}");
}
