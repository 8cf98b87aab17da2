//! A node that is short of CPU keeps its shards, and one that has hung loses them.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_core::stream::{Create, Op, Refusal, Start};
use freshet_host::{Event, Host, Instant, Machine, Network, ThreadPool, watch};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::seeded::SeededMachine;
use freshet_rig::{Rig, append, create, name, name_at, owns, read_all, stamped, wait_for};
use freshet_storage::Store;
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A machine on which the pools that it `can_starve` stand still while `is_starved` is set.
struct Starvable {
    machine: SeededMachine,
    can_starve: fn(ThreadPool) -> bool,
    is_starved: watch::Sender<bool>,
}

impl Machine for Starvable {
    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn wall(&self) -> Timestamp {
        self.machine.wall()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(duration)
    }

    fn spawn(&self, pool: ThreadPool, mut task: BoxFuture<'static, ()>) {
        let (is_starved, can_starve) = (self.is_starved.clone(), (self.can_starve)(pool));
        let gated = async move {
            loop {
                wait_for(&is_starved, |&starved| !starved || !can_starve).await;
                let until_starved = poll_fn(|context| {
                    if can_starve && *is_starved.borrow() {
                        return std::task::Poll::Ready(false);
                    }
                    task.as_mut().poll(context).map(|()| true)
                });
                if until_starved.await {
                    return;
                }
            }
        };
        self.machine.spawn(pool, Box::pin(gated));
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }
}

/// Two ordinary nodes, one that can be starved, and the switch that starves it.
async fn cluster(rig: &mut Rig) -> (Vec<Node>, Node, watch::Sender<bool>) {
    cluster_with(rig, rig.store.clone()).await
}

/// The same, where the node that can be starved uses `store`.
async fn cluster_with(
    rig: &mut Rig,
    store: Arc<dyn Store>,
) -> (Vec<Node>, Node, watch::Sender<bool>) {
    let others = rig.start(2).await;
    let (machine, is_starved) = (SeededMachine::new(), watch::Sender::new(false));
    let can_starve = |pool| pool != ThreadPool::Control;
    let own = Host::new(Starvable { machine, can_starve, is_starved: is_starved.clone() });
    let shared = std::mem::replace(&mut rig.host, own);
    let starvable = rig.try_start_with(store, rig.database.clone()).await.unwrap();
    rig.until("balance", async || starvable.is_balanced()).await;
    rig.host = shared;
    (others, starvable, is_starved)
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_requests_wait_seconds_for_a_core_is_not_sealed() {
    let mut rig = Rig::new();
    let (others, busy, is_starved) = cluster(&mut rig).await;
    let (name, members) = (name_at(&busy), busy.map().members.clone());
    create(&others[0], &name).await;

    for counter in 0..10 {
        is_starved.send_modify(|it| *it = true);
        let feed = async {
            rig.host.sleep(Duration::from_millis(3800)).await;
            is_starved.send_modify(|it| *it = false);
        };
        tokio::join!(append(&others[0], &name, counter, "late"), feed);
    }
    assert_eq!(others[0].map().members, members);
    assert!(rig.host.count(Event::PeerProbed) > 0);
    assert_eq!(rig.host.count(Event::CallSentAgain), 0, "a slow link was given up");
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_requests_get_no_turn_at_all_loses_its_shards_in_time() {
    let mut rig = Rig::new();
    let (others, hung, is_starved) = cluster(&mut rig).await;
    let name = name_at(&hung);
    create(&others[0], &name).await;
    append(&others[0], &name, 0, "before").await;

    is_starved.send_modify(|it| *it = true);
    append(&others[0], &name, 1, "after").await;
    assert_eq!(read_all(&others[1], &name).await.unwrap(), ["before", "after"]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_wal_is_fenced_while_the_survivors_are_busy_with_checkpoints() {
    let mut rig = Rig::new();
    let (machine, is_starved) = (SeededMachine::new(), watch::Sender::new(false));
    let can_starve = |pool| pool == ThreadPool::Compute;
    rig.host = Host::new(Starvable { machine, can_starve, is_starved: is_starved.clone() });
    let mut nodes = rig.start(3).await;
    let name = name_at(&nodes[2]);
    create(&nodes[0], &name).await;
    append(&nodes[0], &name, 0, "before").await;

    is_starved.send_modify(|it| *it = true);
    nodes.pop();
    rig.until("the recovery", async || nodes[0].map().members.len() == 2).await;
    is_starved.send_modify(|it| *it = false);
    assert_eq!(read_all(&nodes[1], &name).await.unwrap(), ["before"]);
}

#[tokio::test(start_paused = true)]
async fn a_healthy_cluster_sends_no_probes() {
    let rig = Rig::new();
    let _nodes = rig.start(3).await;
    let before = rig.host.count(Event::PeerProbed);
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.host.count(Event::PeerProbed), before);
    assert_eq!(rig.keys("probes/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_log_is_no_reason_to_seal_a_node_that_reaches_the_store() {
    let rig = Rig::new();
    let (others, (owner, faults)) = (rig.start(2).await, rig.start_faulty().await);
    let (name, members) = (name_at(&owner), owner.map().members.clone());
    let slow = faults.hold("put log/");
    let recover = async {
        rig.host.sleep(Duration::from_secs(4)).await;
        drop(slow);
    };
    tokio::join!(create(&others[0], &name), recover);
    assert_eq!(others[0].map().members, members);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_log_alone_is_stuck_loses_its_shards_in_time() {
    let rig = Rig::new();
    let (others, (owner, faults)) = (rig.start(2).await, rig.start_faulty().await);
    let name = name_at(&owner);
    create(&others[0], &name).await;
    let _stuck = faults.hold("put log/");
    append(&others[0], &name, 0, "stored by the next owner").await;
}

async fn append_forever(rig: &Rig, node: &Node) {
    let name = name_at(node);
    create(node, &name).await;
    let mut appends = Vec::new();
    for counter in 0.. {
        appends.push(node.call(name.clone(), stamped(counter, "x")));
        rig.host.sleep(Duration::from_millis(100)).await;
    }
}

/// How long one of three busy nodes keeps its shards once these `calls` of its hang, after the store
/// has begun to take so long for each request. No node may be sealed before that, and no other after.
async fn time_to_seal(latency: Duration, calls: &[&'static str]) -> Duration {
    let rig = Rig::new();
    let nodes = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
    let epochs = nodes.each_ref().map(|(node, _)| node.epoch().unwrap());
    let live = || epochs.map(|it| nodes[0].0.map().is_live(it));
    let load = join_all(nodes.iter().map(|(node, _)| append_forever(&rig, node)));
    let cut = async {
        for (_, faults) in &nodes {
            faults.delay_writes(latency);
            faults.delay_reads(latency);
        }
        rig.host.sleep(Duration::from_secs(15)).await;
        assert_eq!(live(), [true; 3]);
        let _holds = Vec::from_iter(calls.iter().map(|calls| nodes[2].1.hold(calls)));
        let since = rig.host.now();
        rig.until("a seal", async || live() != [true; 3]).await;
        assert_eq!(live(), [true, true, false]);
        rig.host.now() - since
    };
    tokio::select! {
        biased;
        took = cut => took,
        _ = load => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_from_a_slow_store_is_sealed() {
    for (latency, limit) in [(400, 3), (800, 6)] {
        let took = time_to_seal(Duration::from_millis(latency), &["put", "get", "list", "delete"]);
        let took = took.await;
        assert!(took < Duration::from_secs(limit), "{took:?} at {latency} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_from_a_store_that_takes_over_a_second_is_sealed() {
    time_to_seal(Duration::from_millis(1500), &["put", "get", "list", "delete"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_of_a_slow_store_hang_is_sealed() {
    for latency in [400, 800] {
        let took = time_to_seal(Duration::from_millis(latency), &["get"]).await;
        assert!(took < Duration::from_secs(8), "{took:?} at {latency} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_or_writes_alone_hang_is_sealed_as_soon_as_one_that_is_cut_off() {
    for (latency, limit) in [(0, 2), (400, 3), (800, 5), (1500, 6)] {
        for calls in ["get", "put"] {
            let took = time_to_seal(Duration::from_millis(latency), &[calls]).await;
            assert!(took < Duration::from_secs(limit), "{took:?} for {calls} at {latency} ms");
        }
    }
}

/// Whether an append is answered in time that is sent as its owner's GETs begin to hang, and other nodes serve its shards in time.
async fn fails_over_in_time(latency: Duration) -> bool {
    let rig = Rig::new();
    let nodes = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
    let name = name_at(&nodes[2].0);
    create(&nodes[0].0, &name).await;
    for (_, faults) in &nodes {
        faults.delay_writes(latency);
        faults.delay_reads(latency);
    }
    let _hold = nodes[2].1.hold("get");
    let (owner, deadline) = (nodes[2].0.epoch().unwrap(), rig.host.sleep(Duration::from_secs(10)));
    let is_answered = nodes[0].0.call(name, stamped(0, "x")).await.is_ok();
    // An append needs no GET, so the owner may have answered it.
    deadline.await;
    let (map, served) = (nodes[0].0.map(), nodes[0].0.gauges().shards + nodes[1].0.gauges().shards);
    is_answered && map.shards_of(owner).next().is_none() && served == map.shards().len()
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_of_a_slow_store_hang_loses_its_shards_in_time() {
    for latency in [400, 700] {
        assert!(fails_over_in_time(Duration::from_millis(latency)).await, "{latency} ms");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 136")]
async fn a_failover_takes_under_ten_seconds_on_a_store_that_takes_over_a_second() {
    assert!(fails_over_in_time(Duration::from_millis(1500)).await, "bug 136");
}

#[tokio::test(start_paused = true)]
async fn no_node_is_sealed_while_the_store_is_slow_or_down_for_all() {
    // The nodes without appends know of the store by their probes alone.
    for busy in [1, 3] {
        let rig = Rig::new();
        let nodes = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
        let members = nodes[2].0.map().members.clone();
        let load = join_all(nodes[..busy].iter().map(|(node, _)| append_forever(&rig, node)));
        let troubles = async {
            for latency in [1500, 4000, 700, 8000, 2500, 1000, 0] {
                for calls in [&["get"][..], &["put"], &["get", "put"]] {
                    for (_, faults) in &nodes {
                        faults.delay_writes(Duration::from_millis(latency));
                        faults.delay_reads(Duration::from_millis(latency));
                    }
                    rig.host.sleep(Duration::from_secs(20)).await;
                    let hold = |&calls| nodes.each_ref().map(|(_, faults)| faults.hold(calls));
                    let _holds = Vec::from_iter(calls.iter().map(hold));
                    rig.host.sleep(Duration::from_secs(12)).await;
                    assert_eq!(nodes[2].0.map().members, members, "{calls:?} at {latency} ms");
                }
            }
        };
        tokio::select! {
            biased;
            () = troubles => {}
            _ = load => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_nodes_whose_logs_are_stuck_lose_their_shards_in_time() {
    for sound in [1, 3] {
        let rig = Rig::new();
        let others = rig.start(sound).await;
        let stuck = [rig.start_faulty().await, rig.start_faulty().await];
        rig.host.sleep(Duration::from_secs(5)).await;
        let names = stuck.each_ref().map(|(node, _)| name_at(node));
        let _holds = stuck.each_ref().map(|(_, faults)| faults.hold("put log/"));
        let create = async |name| others[0].call(name, Op::Create(Create::default())).await;
        for created in join_all(names.map(create)).await {
            assert!(created.is_ok(), "{created:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writers_are_not_sealed_for_a_store_that_is_slow_for_the_standbys_too() {
    let mut rig = Rig::new();
    let writers = [rig.start_faulty().await, rig.start_faulty().await];
    rig.config.weight = 0;
    let (standby, standby_faults) = rig.start_faulty().await;
    let members = standby.map().members.clone();
    let _holds = writers.each_ref().map(|(_, faults)| faults.hold("put log/"));
    let _large = standby_faults.hold("put log/");
    let create = async |name| standby.call(name, Op::Create(Create::default())).await;
    join_all(writers.each_ref().map(|(node, _)| create(name_at(node)))).await;
    rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(standby.map().members, members);
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_whose_log_is_stuck_loses_its_shards_in_time() {
    let mut rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let (others, busy, is_starved) = cluster_with(&mut rig, faults.clone()).await;
    let name = name_at(&busy);
    create(&others[0], &name).await;
    let throttle = async {
        loop {
            is_starved.send_modify(|it| *it = true);
            rig.host.sleep(Duration::from_millis(680)).await;
            is_starved.send_modify(|it| *it = false);
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    let fail_over = async {
        rig.host.sleep(Duration::from_secs(3)).await;
        let _stuck = faults.hold("put log/");
        append(&others[0], &name, 0, "stored by the next owner").await;
    };
    tokio::select! {
        biased;
        () = fail_over => {}
        _ = throttle => {}
    }
}

#[tokio::test(start_paused = true)]
async fn shards_whose_adoption_hangs_go_to_another_node_in_time() {
    let rig = Rig::new();
    let mut nodes = rig.start(2).await;
    let (broken, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(5)).await;
    let dying = nodes.pop().unwrap();
    let names = Vec::from_iter((0..100).map(name).filter(|name| owns(&dying, name)));
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    let (epoch, _markers) = (broken.epoch(), faults.hold("put marks/"));
    drop(dying);

    for counter in 0..30 {
        let since = rig.host.now();
        join_all(names.iter().map(|name| append(&nodes[0], name, counter, "x"))).await;
        assert!(counter == 0 || rig.host.now() - since < Duration::from_secs(1));
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(broken.epoch(), epoch, "it still serves the shards that it had");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_reaches_only_the_store_learns_of_its_seal_and_ends_its_tails() {
    let rig = Rig::new();
    let peer = rig.start(1).await.remove(0);
    let wire = rig.intercept(&peer, "peer");
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let writer = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let mut near = wire.accept().await.unwrap();
    let mut far = wire.connect("peer").await.unwrap();
    let name = tokio::select! {
        biased;
        () = rig.until("balance", async || writer.is_balanced()) => name_at(&writer),
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link broke"),
    };
    let _black_hole = rig.intercept(&writer, "writer");
    create(&writer, &name).await;
    let _database = faults.hold("sql");
    let mut tail = writer.tail(name, Start::Oldest);
    tail.next().await.unwrap();

    let ended = rig.host.timeout(Duration::from_secs(10), tail.next()).await;
    assert_eq!(ended.map(Result::err), Some(Some(Refusal::Unavailable)));
    assert!(!writer.is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_from_everything_sends_its_clients_elsewhere() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let name = name_at(&owner);
    create(&owner, &name).await;
    let black_hole = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let relay = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let mut near = black_hole.accept().await.unwrap();
    let mut far = black_hole.connect("owner").await.unwrap();
    let mut tail = relay.tail(name, Start::Oldest);
    tokio::select! {
        biased;
        first = tail.next() => assert!(first.is_ok() && relay.is_ready()),
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link broke"),
    }

    let _database = faults.hold("sql");
    let ended = rig.host.timeout(Duration::from_secs(3), tail.next()).await;
    assert_eq!(ended.map(Result::err), Some(Some(Refusal::Unavailable)));
    assert!(!relay.is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_owner_ends_its_own_clients_changes_at_once_and_decides_none_afterwards() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let name = name_at(&first);
    create(&first, &name).await;
    first.drain().await;
    first.leave().await;
    rig.config.weight = 0;
    let peer_faults = Faults::new(rig.store.clone(), rig.database.clone());
    let peer = rig.try_start_with(peer_faults.clone(), peer_faults.clone()).await.unwrap();
    let wire = rig.intercept(&peer, "peer");
    let forward =
        stream::repeat(()).then(|()| wire.accept()).for_each_concurrent(None, async |near| {
            let mut far = wire.connect("peer").await.unwrap();
            _ = tokio::io::copy_bidirectional(&mut near.unwrap(), &mut far).await;
        });
    rig.config.weight = 1;
    // The deletion waits at the owner, whose shards do not open without their marker.
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let start = async {
        let owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        let puts = faults.hold("put");
        rig.until("the shard's move", async || owns(&owner, &name)).await;
        (owner, puts)
    };
    let (owner, puts) = tokio::select! {
        biased;
        started = start => started,
        () = forward => unreachable!(),
    };

    // Without the database the peer seals nobody, so the owner goes on afterwards.
    let cut = [puts, faults.hold(""), peer_faults.hold("sql")];
    let deletion = rig.host.timeout(Duration::from_secs(4), owner.call(name.clone(), Op::Delete));
    assert_eq!(deletion.await, Some(Err(Refusal::Unknown)));
    drop(cut);
    append(&peer, &name, 0, "the stream is still there").await;
}

#[tokio::test(start_paused = true)]
async fn a_sealed_node_that_still_reaches_one_peer_sends_its_clients_elsewhere() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let name = name_at(&owner);
    rig.config.weight = 0;
    let reachable = rig.try_start().await.unwrap();
    create(&reachable, &name).await;
    let _black_hole = rig.intercept(&owner, "owner");
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let relay = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();

    let _database = faults.hold("sql");
    let outcome = rig.host.timeout(Duration::from_secs(4), relay.call(name, Op::Inspect)).await;
    assert_eq!(outcome, Some(Err(Refusal::Unavailable)));
}

#[tokio::test(start_paused = true)]
async fn held_calls_go_on_oldest_first() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    for number in 0..20 {
        create(&owner, &name(number)).await;
    }
    let gate = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let relay = rig.try_start().await.unwrap();
    let body = |number| format!("<call {number}>");
    let answered = try_join_all((0..20).map(|it| relay.call(name(it), stamped(0, &body(it)))));

    // The owner answers different streams in any order, so the order is taken from the link.
    let (near, far) = (gate.accept().await.unwrap(), gate.connect("owner").await.unwrap());
    let ((mut from_relay, mut to_relay), (mut from_owner, mut to_owner)) =
        (tokio::io::split(near), tokio::io::split(far));
    let mut sent = Vec::new();
    let record = async {
        while let Ok(count @ 1..) = from_relay.read_buf(&mut sent).await {
            to_owner.write_all(&sent[sent.len() - count..]).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        answers = answered => drop(answers.unwrap()),
        () = record => panic!("the link broke"),
        _ = tokio::io::copy(&mut from_owner, &mut to_relay) => panic!("the link broke"),
    }
    let sent = String::from_utf8_lossy(&sent);
    assert!((0..20).map(|number| sent.find(&body(number)).unwrap()).is_sorted());
}

#[tokio::test(start_paused = true)]
async fn a_link_that_carries_only_updates_is_not_closed_as_unused() {
    let rig = Rig::new();
    // With so many owners, a relay keeps standing links only to its four neighbours.
    let nodes = rig.start(34).await;
    let (owner, relay) = (&nodes[20], &nodes[0]);
    let name = name_at(owner);
    create(owner, &name).await;
    let mut tail = relay.tail(name.clone(), Start::Oldest);
    tail.next().await.unwrap();

    for counter in 0..10 {
        rig.host.sleep(Duration::from_secs(10)).await;
        append(owner, &name, counter, "pushed").await;
        assert!(tail.next_pushed().await.is_some(), "interrupted at append {counter}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_stops_probing_a_slow_store() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    faults.delay_writes(Duration::from_millis(850));
    faults.delay_reads(Duration::from_millis(850));
    create(&node, &name_at(&node)).await;
    rig.host.sleep(Duration::from_secs(60)).await;
    let before = faults.calls("put probes/").len();
    rig.host.sleep(Duration::from_secs(20)).await;
    assert_eq!(faults.calls("put probes/").len(), before);
}

#[tokio::test(start_paused = true)]
async fn a_woken_node_is_not_ready_until_its_timers_are_on_time_again() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    tokio::time::advance(Duration::from_secs(20)).await;
    assert!(!node.is_ready());
    rig.until("readiness", async || node.is_ready()).await;
}
