//! One tenant floods an owner, which must go on serving another tenant.

use std::time::Duration;

use freshet_admission::{RequestArrival, RequestOrder, Tenant};
use freshet_core::stream::{Append, Create, Op, Outcome, Refusal, Shortage};
use freshet_core::{Bodies, StreamName};
use freshet_host::{Event, Network};
use freshet_node::{Node, NodeConfig, Requester, Streams};
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, create, impatient, name, read_all, soon};
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn noisy(node: &Node) -> Streams<'_> {
    node.streams(Tenant::from_hash(1))
}

fn quiet(node: &Node) -> Streams<'_> {
    node.streams(Tenant::from_hash(2))
}

fn append_of(bytes: usize) -> Op {
    Op::Append(Append { bodies: Bodies::one(&vec![b'x'; bytes]).unwrap(), ..Append::default() })
}

/// Returns an owner of 4 MiB, and a roomy relay.
async fn small_owner(rig: &mut Rig) -> (Node, Node) {
    let roomy = std::mem::replace(&mut rig.config.memory_bytes, 4 << 20);
    let owner = rig.start(1).await.remove(0);
    (rig.config.memory_bytes, rig.config.weight) = (roomy, 0);
    (owner, rig.start(1).await.remove(0))
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_relayed_cold_reads_leaves_the_owner_room_for_another_tenants() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let names = Vec::from_iter((0..2000).map(name));
    join_all(names.iter().map(|name| create(&first, name))).await;
    first.leave().await;

    let (_owner, relay) = small_owner(&mut rig).await;
    let flood = join_all(names[1..].iter().map(|it| noisy(&relay).call(it.clone(), Op::Inspect)));
    let mut flood = flood.shared();
    quiet(&relay).call(name(0), Op::Inspect).await.unwrap();
    assert!(rig.host.count(Event::Overloaded) > 0 && (&mut flood).now_or_never().is_none());
    assert!(flood.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_relayed_listings_leaves_the_owner_room_for_another_tenants() {
    let mut rig = Rig::new();
    let (_owner, relay) = small_owner(&mut rig).await;
    let list = async |streams: Streams<'_>| {
        streams.list("", None, 10).await.unwrap();
        rig.host.now()
    };
    let flood = join_all((0..128).map(|_| list(noisy(&relay))));
    let (flood, listed_at) = futures::join!(flood, list(quiet(&relay)));
    assert!(flood.iter().filter(|&&at| at > listed_at).count() > 100);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_has_filled_the_log_is_refused_before_any_other() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    join_all([0, 1].map(async |stream| create(&node, &name(stream)).await)).await;
    let _outage = faults.hold("sql");
    soon(async { while noisy(&node).call(name(0), append_of(50_000)).await.is_ok() {} }).await;
    for _ in 0..10 {
        quiet(&node).call(name(1), append_of(100)).await.unwrap();
    }
    assert_eq!(
        noisy(&node).call(name(0), append_of(100)).await,
        Err(Refusal::Overloaded(Shortage::Log))
    );
}

/// The outcome of a patient append that the WAL has no room for, on connection 0. The WAL takes the next append to the
/// stream, which comes over the `other` connection.
async fn overtaken_by_an_append_on(other: u32) -> Outcome {
    let mut rig = Rig::new();
    let roomy = std::mem::replace(&mut rig.config.memory_bytes, 16 << 20);
    let (owner, faults) = rig.start_faulty().await;
    (rig.config.memory_bytes, rig.config.weight) = (roomy, 0);
    let (relay, relays_faults) = rig.start_faulty().await;
    create(&relay, &name(0)).await;
    let outage = [faults.hold("sql"), relays_faults.hold("sql")];
    let filler = owner.streams(impatient(Tenant::from_hash(1)));
    soon(async { while filler.call(name(0), append_of(50_000)).await.is_ok() {} }).await;

    let append = |tenant, connection, request| {
        let (now, order) = (relay.host().now(), RequestOrder { connection, request });
        let arrival = Some(RequestArrival { earliest: now, received: now, order });
        let requester = Requester { arrival, ..Tenant::from_hash(tenant).into() };
        relay.streams(requester).call(name(0), append_of(100))
    };
    let (mut first, second) = (append(1, 0, 0), append(2, other, 1));
    second.await.unwrap();
    if let Some(outcome) = (&mut first).now_or_never() {
        assert!(outcome.is_err(), "it was not overtaken");
        return outcome;
    }
    drop(outage);
    first.await
}

#[tokio::test(start_paused = true)]
async fn a_patient_append_waits_for_the_log_though_another_connections_has_overtaken_it() {
    overtaken_by_an_append_on(1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_append_is_not_stored_behind_a_later_one_of_its_own_connection() {
    assert_eq!(overtaken_by_an_append_on(0).await, Err(Refusal::Overloaded(Shortage::Log)));
}

/// Carries each connection to `owner`, which takes only 200 KB a second from it.
async fn carry_slowly(rig: &Rig, middle: impl Network) {
    loop {
        let (near, far) = (middle.accept().await.unwrap(), middle.connect("owner").await.unwrap());
        let ((mut from_relay, mut to_relay), (mut from_owner, mut to_owner)) =
            (tokio::io::split(near), tokio::io::split(far));
        let host = rig.host.clone();
        rig.host.detach(async move { drop(tokio::io::copy(&mut from_owner, &mut to_relay).await) });
        rig.host.detach(async move {
            let mut bytes = [0; 4000];
            while let Ok(count @ 1..) = from_relay.read(&mut bytes).await
                && to_owner.write_all(&bytes[..count]).await.is_ok()
            {
                host.sleep(Duration::from_micros(5 * count as u64)).await;
            }
        });
    }
}

/// An append's outcome, and how long it took.
type Timed = (Outcome, Duration);

/// Sends twice what the owner takes for so many seconds, beside another tenant's trickle, which must
/// not suffer. On a stream that both write, it would have to wait behind the flood's deferred appends.
async fn flood_a_slow_owner(flooder: Requester, seconds: u64, shares_streams: bool) -> Vec<Timed> {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let middle = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let relay = rig.try_start().await.unwrap();
    let timed = async |delay_ms: u64, streams: Streams<'_>, bytes: usize| {
        rig.host.sleep(Duration::from_millis(delay_ms)).await;
        let is_apart = bytes == 10 && !shares_streams;
        let stream = if is_apart { 997 } else { delay_ms as usize % 997 };
        let begun = rig.host.now();
        (streams.call(name(stream), append_of(bytes)).await, rig.host.now() - begun)
    };
    let clients = async {
        join_all((0..=997).map(async |stream| create(&owner, &name(stream)).await)).await;
        relay.call(name(0), Op::Inspect).await.unwrap();
        let flood =
            join_all((0..200 * seconds).map(|call| timed(call * 5, relay.streams(flooder), 2000)));
        let trickle = join_all((0..2 * seconds).map(|call| timed(call * 500, quiet(&relay), 10)));
        futures::join!(flood, trickle)
    };
    let (flood, trickle) = tokio::select! {
        biased;
        outcomes = clients => outcomes,
        () = carry_slowly(&rig, middle) => unreachable!(),
    };
    assert!(
        trickle.iter().all(|(outcome, time)| outcome.is_ok() && *time < Duration::from_secs(2))
    );
    flood
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_falls_behind_its_link_has_the_relay_hold_back_a_flood_that_waits() {
    let flood = flood_a_slow_owner(Tenant::from_hash(1).into(), 6, false).await;
    assert!(flood.iter().all(|(outcome, _)| outcome.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_falls_behind_its_link_has_the_relay_refuse_a_flood_that_gives_up() {
    let flood = flood_a_slow_owner(impatient(Tenant::from_hash(1)), 20, true).await;
    let slowest = flood.iter().map(|(_, time)| *time).max().unwrap();
    assert!(slowest < Duration::from_secs(2), "a call took {slowest:?}");
    let stored = flood.iter().filter(|(outcome, _)| outcome.is_ok()).count();
    assert!(stored >= 1600, "of the 2,000 that the owner could take, {stored} were stored");
}

#[tokio::test(start_paused = true)]
async fn appends_that_a_full_log_has_turned_back_are_stored_once_and_in_order_when_it_has_room() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let outage = faults.hold("sql");
    let sizes = 50_000..50_100;
    let appends = join_all(sizes.clone().map(|bytes| node.call(name(0), append_of(bytes))));
    rig.host.sleep(Duration::from_secs(3)).await;
    assert!(rig.host.count(Event::Overloaded) > 0);
    drop(outage);
    assert_eq!(appends.await.into_iter().find_map(Result::err), None);
    assert!(read_all(&node, &name(0)).await.unwrap().iter().map(String::len).eq(sizes));
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_client_has_gone_while_it_was_held_is_never_sent() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    create(&owner, &name(0)).await;
    let middle = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let relay = rig.try_start().await.unwrap();
    assert!(relay.call(name(0), append_of(1)).now_or_never().is_none());
    tokio::select! {
        biased;
        outcome = relay.call(name(0), append_of(2)) => outcome.unwrap(),
        () = carry_slowly(&rig, middle) => unreachable!(),
    };
    assert_eq!(read_all(&owner, &name(0)).await.unwrap(), ["xx"]);
}

#[tokio::test(start_paused = true)]
async fn all_nodes_agree_on_a_subjects_tenant_and_no_other_cluster_can_foresee_it() {
    let (ours, theirs) = (Rig::new().start(2).await, Rig::new().start(1).await);
    let tenants = |node: &Node| ["a", "b", "c", "d"].map(|it| node.tenant_key().tenant_of(it));
    assert_eq!(tenants(&ours[0]), tenants(&ours[1]));
    assert_ne!(tenants(&ours[0]), tenants(&theirs[0]));
}

/// The flood comes first and wants all other streams, so most blocks are already queued for it.
#[tokio::test(start_paused = true)]
async fn a_cold_load_does_not_wait_behind_a_flood_of_them_even_for_a_block_that_both_want() {
    // Each block has a GET of its own, so that they queue.
    assert_cold_loads_pass_a_flood(0, 20_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_load_does_not_wait_behind_a_flood_of_them_even_for_a_segment_that_both_want() {
    assert_cold_loads_pass_a_flood(600, 60_000).await;
}

async fn assert_cold_loads_pass_a_flood(segment_bytes: usize, streams: usize) {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.directory_block_bytes = 160;
    rig.config.tuning.segment_bytes = segment_bytes;
    rig.config.idle_after = Duration::from_secs(20);
    ShortStore::install(&mut rig);
    let node = rig.start(1).await.remove(0);
    let names = Vec::from_iter((0..streams).map(name));
    join_all(names.iter().map(|name| create(&node, name))).await;
    rig.until("every stream to be cold", async || node.gauges().warm_streams == 0).await;

    let timed = async |streams: Streams<'_>, name: &StreamName| {
        let begun = rig.host.now();
        streams.call(name.clone(), Op::Inspect).await.unwrap();
        rig.host.now() - begun
    };
    let (theirs, own) = names.split_at(names.len() - 8);
    let flood = join_all(theirs.iter().map(|name| timed(noisy(&node), name)));
    let trickle = async {
        let mut times = Vec::new();
        for name in own {
            rig.host.sleep(Duration::from_millis(50)).await;
            times.push(timed(quiet(&node), name).await);
        }
        times
    };
    let (flood, trickle) = futures::join!(flood, trickle);
    let [flood, trickle] = [flood, trickle].map(|times| times.into_iter().max().unwrap());
    println!("the flood took {flood:?}, and the slowest of the others {trickle:?}");
    assert!(flood > Duration::from_secs(2) && trickle < Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn a_cold_load_does_not_wait_for_the_processor_behind_a_flood_of_them() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    join_all((0..3000).map(async |n| create(&first, &name(n)).await)).await;
    first.leave().await;
    let node = rig.start(1).await.remove(0);
    let inspect = |streams: Streams, n| streams.call(name(n), Op::Inspect).map(move |_| n);
    // These bring every block into the cache, so that the other loads need only the thread.
    join_all((0..3000).step_by(5).map(|n| inspect(noisy(&node), n))).await;

    let flood = (2..3000).filter(|n| n % 5 != 0).map(|n| inspect(noisy(&node), n));
    let calls = FuturesUnordered::from_iter(flood.chain([inspect(quiet(&node), 1)]));
    let answered: Vec<_> = calls.collect().await;
    let place = answered.iter().position(|&n| n == 1).unwrap();
    assert!(place < answered.len() / 2, "answered after {place} others");
}

#[tokio::test(start_paused = true)]
async fn a_storm_of_creates_does_not_make_another_tenants_streams_cold() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let node = rig.start(1).await.remove(0);
    let create = |streams: Streams, n| streams.call(name(n), Op::Create(Create::default()));
    try_join_all((0..200).map(|n| create(quiet(&node), n))).await.unwrap();
    for round in 1..=70 {
        rig.host.sleep(Duration::from_millis(100)).await;
        try_join_all((0..200).map(|n| create(noisy(&node), round * 200 + n))).await.unwrap();
    }
    assert!(rig.host.count(Event::StreamEvicted) > 4000);
    let loaded = rig.host.count(Event::StreamLoaded);
    try_join_all((0..200).map(|n| quiet(&node).call(name(n), append_of(1)))).await.unwrap();
    assert_eq!(rig.host.count(Event::StreamLoaded), loaded);
}

/// How many of 64 appends of 256 KiB, sent at once by an impatient client, are accepted.
async fn accepted_of_a_burst(has_neighbour: bool) -> usize {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let node = rig.start(1).await.remove(0);
    let own = || node.streams(impatient(Tenant::from_hash(1)));
    own().call(name(0), Op::Create(Create::default())).await.unwrap();
    if has_neighbour {
        quiet(&node).call(name(1), Op::Create(Create::default())).await.unwrap();
    }
    let burst = (0..64).map(async |_| own().call(name(0), append_of(256 << 10)).await);
    join_all(burst).await.iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn a_tenant_leaves_room_for_carry_only_while_another_writes_too() {
    assert_eq!(accepted_of_a_burst(false).await, 64);
    assert_eq!(accepted_of_a_burst(true).await, 4);
}

#[tokio::test(start_paused = true)]
async fn the_clusters_own_streams_do_not_count_as_another_tenants_writing() {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let node = rig.start(1).await.remove(0);
    let own = || node.streams(impatient(Tenant::from_hash(1)));
    own().call(name(0), Op::Create(Create::default())).await.unwrap();
    create(&node, &StreamName::new("_freshet/tenants").unwrap()).await;
    try_join_all((0..64).map(|_| own().call(name(0), append_of(256 << 10)))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_large_append_gets_none_of_its_tenants_small_ones_refused() {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let node = rig.start(1).await.remove(0);
    let own = || node.streams(impatient(Tenant::from_hash(1)));
    own().call(name(0), Op::Create(Create::default())).await.unwrap();
    quiet(&node).call(name(1), Op::Create(Create::default())).await.unwrap();
    let appends = [1 << 20, 100, 100].map(|bytes| own().call(name(0), append_of(bytes)));
    try_join_all(appends).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deferred_ordered_calls_keep_their_order_around_another_tenants_append() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    create(&node, &name(1)).await;
    let outage = faults.hold("sql");
    let filler = node.streams(impatient(Tenant::from_hash(1)));
    while filler.call(name(1), append_of(50_000)).await.is_ok() {}
    let refused = noisy(&node).call(name(0), append_of(3));
    rig.host.sleep(Duration::from_millis(5)).await;
    let (writes, ordered_calls) = (faults.hold("put log/"), noisy(&node).ordered_calls());
    let first = ordered_calls.call(name(0), append_of(1));
    let other = quiet(&node).call(name(0), append_of(9));
    let second = ordered_calls.call(name(0), append_of(2));
    drop(outage);
    rig.host.sleep(Duration::from_millis(1000)).await;
    drop(writes);
    let (_, first, _, second) = futures::join!(refused, first, other, second);
    let mut stored = read_all(&node, &name(0)).await.unwrap();
    stored.retain(|record| record.len() < 3);
    assert!(first.is_ok() && second.is_ok(), "{first:?} {second:?}");
    assert_eq!(stored, ["x", "xx"]);
}
