//! Many nodes fail or start at once: how the work is shared out, and what waits.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::{ClusterMap, Job};
use freshet_core::stream::{Create, Op};
use freshet_host::Event;
use freshet_node::{Node, NodeConfig};
use freshet_rig::faults::Faults;
use freshet_rig::{Rig, append, create, name, name_at, owns, stamped};
use futures::future::{join, join_all};

use crate::late_failovers::time_until_served;

/// Starts a node whose calls can be held up, and does not wait for balance.
async fn start_faulty(rig: &Rig) -> (Node, Arc<Faults>) {
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    (rig.try_start_with(faults.clone(), faults.clone()).await.unwrap(), faults)
}

fn share_of(node: &Node) -> f64 {
    node.map().shards_of(node.epoch().unwrap()).map(|shard| shard.range.share()).sum()
}

fn recoveries_of(node: &Node, map: &ClusterMap) -> usize {
    let is_own =
        |&sealed: &_| map.jobs().is_attempting(node.epoch().unwrap(), Job::Recovery(sealed));
    map.to_recover().filter(is_own).count()
}

/// Moves and splits, whether they have been made or are only planned.
fn count_rebalancing(rig: &Rig, node: &Node) -> u64 {
    let map = node.map();
    let of_live = map.shards().iter().filter(|it| it.owner().is_some_and(|o| map.is_live(o)));
    let planned = of_live.filter(|shard| shard.plan.is_some()).count() as u64;
    planned + rig.host.count(Event::ShardReleased) + rig.host.count(Event::ShardSplit)
}

#[tokio::test(start_paused = true)]
async fn the_recoveries_and_the_shards_of_a_lost_zone_are_spread_over_the_survivors() {
    let rig = Rig::new();
    let zone = rig.start(10).await;
    let survivors = join_all((0..20).map(|_| start_faulty(&rig))).await;
    let (coordinator, _) = &survivors[0];
    rig.until("balance", async || survivors.iter().all(|(node, _)| node.is_balanced())).await;
    // That gives the coordinator a link to every node, so that it notices all the deaths at once.
    join_all((0..500).map(async |stream| create(coordinator, &name(stream)).await)).await;

    let fences = Vec::from_iter(survivors.iter().map(|(_, faults)| faults.hold("put log/")));
    let lost = Vec::from_iter(zone.iter().map(|node| node.epoch().unwrap()));
    // One node makes all the seals, as a coordinator does when a zone falls silent.
    let seals = Vec::from_iter(survivors[1..].iter().map(|(_, it)| it.hold("sql seal")));
    drop(zone);
    rig.until("the seals", async || lost.iter().all(|&node| !coordinator.map().is_live(node)))
        .await;
    drop(seals);
    let sealed = rig.host.now();
    let is_claimed = |&node| coordinator.map().jobs().live_attempts(Job::Recovery(node)) > 0;
    rig.until("the claims", async || lost.iter().all(is_claimed)).await;
    assert!(rig.host.now() - sealed < Duration::from_millis(1200));
    let most = survivors.iter().map(|(node, _)| recoveries_of(node, &coordinator.map())).max();
    assert!(most <= Some(2), "one node has {most:?} recoveries");

    let before = rig.host.count(Event::ShardReleased);
    drop(fences);
    rig.until("balance", async || survivors.iter().all(|(node, _)| node.is_balanced())).await;
    assert_eq!(rig.host.count(Event::ShardReleased), before, "the new owners were badly chosen");
}

#[tokio::test(start_paused = true)]
async fn the_first_node_of_a_restart_leaves_the_shards_and_the_clients_to_those_that_follow() {
    let rig = Rig::new();
    drop(rig.start(30).await);
    let mut nodes = vec![rig.try_start().await.unwrap()];
    rig.host.sleep(Duration::from_millis(2500)).await;
    let share = share_of(&nodes[0]);
    assert!(share > 0.0 && share < 0.2, "it has {share} of the hashes");
    assert!(!nodes[0].is_ready());

    for _ in 1..30 {
        nodes.push(rig.try_start().await.unwrap());
    }
    let started = rig.host.now();
    join_all((0..500).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    rig.until("readiness", async || nodes.iter().all(Node::is_ready)).await;
    assert!(rig.host.now() - started < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_join_during_the_recoveries_of_a_restart_get_their_share() {
    let rig = Rig::new();
    drop(rig.start(3).await);
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let fences = faults.hold("put log/");
    let first = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    fences.caught(1).await;
    rig.host.sleep(Duration::from_millis(200)).await;
    let _others = [rig.try_start().await.unwrap(), rig.try_start().await.unwrap()];
    rig.host.sleep(Duration::from_millis(500)).await;

    drop(fences);
    rig.until("the recoveries", async || first.map().to_recover().next().is_none()).await;
    assert!(share_of(&first) < 0.5, "it has {} of the hashes", share_of(&first));
}

#[tokio::test(start_paused = true)]
async fn the_first_node_of_a_restart_shares_its_shards_although_it_is_behind() {
    let rig = Rig::new();
    drop(rig.start(3).await);
    let (first, faults) = start_faulty(&rig).await;
    rig.until("the recoveries", async || share_of(&first) > 0.99).await;
    let join = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        let others = [rig.try_start().await.unwrap(), rig.try_start().await.unwrap()];
        rig.host.sleep(Duration::from_secs(6)).await;
        let shares = others.each_ref().map(share_of);
        assert!(shares.iter().all(|&share| share > 0.25), "the others have {shares:?}");
    };
    tokio::select! {
        biased;
        () = keep_behind(&rig, &first, &faults) => {}
        () = join => {}
    }
}

/// Creates the streams, and makes fifteen rounds of appends to them, ten in a second.
async fn keep_busy(rig: &Rig, node: &Node, streams: &[StreamName]) {
    join_all(streams.iter().map(|stream| create(node, stream))).await;
    for counter in 0..15 {
        let appends = streams.iter().map(|stream| append(node, stream, counter, "x"));
        join(join_all(appends), rig.host.sleep(Duration::from_millis(100))).await;
    }
}

/// Kills four writers that take about 4,000 appends a second. Returns their streams, and the map that they had.
async fn kill_busy_cluster(rig: &Rig) -> (Vec<StreamName>, Arc<ClusterMap>) {
    let (nodes, streams) = (rig.start(4).await, Vec::from_iter((0..400).map(name)));
    keep_busy(rig, &nodes[0], &streams).await;
    let map = nodes[0].map();
    drop(nodes);
    rig.host.sleep(Duration::from_secs(1)).await;
    (streams, map)
}

/// A rig whose eight writers are each about half full at 4,000 appends a second in all.
fn rig_of_small_writers() -> Rig {
    let mut rig = Rig::new();
    (rig.config.writer_load, rig.config.min_writers) = (NonZero::new(500), 8);
    rig
}

/// Eight writers take about 4,000 appends a second, and all but the first are killed. Returns that one, and the streams.
async fn spare_one_busy_node(rig: &Rig) -> (Node, Vec<StreamName>) {
    let (mut nodes, streams) = (rig.start(8).await, Vec::from_iter((0..400).map(name)));
    keep_busy(rig, &nodes[0], &streams).await;
    (nodes.swap_remove(0), streams)
}

#[tokio::test(start_paused = true)]
async fn a_node_that_a_restart_has_spared_leaves_the_shards_to_those_that_come_back() {
    let rig = rig_of_small_writers();
    let (survivor, streams) = spare_one_busy_node(&rig).await;
    let share = share_of(&survivor);
    rig.host.sleep(Duration::from_millis(4500)).await;
    assert_eq!(share_of(&survivor), share);

    let releases = rig.host.count(Event::ShardReleased);
    let others = join_all((0..7).map(async |_| rig.try_start().await.unwrap())).await;
    assert!(time_until_served(&others[0], &streams, 15).await < Duration::from_secs(2));
    rig.until("balance", async || others.iter().all(Node::is_balanced)).await;
    assert_eq!(rig.host.count(Event::ShardReleased), releases);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_left_alone_serves_every_stream_within_the_promised_time() {
    let rig = rig_of_small_writers();
    let (survivor, streams) = spare_one_busy_node(&rig).await;
    let took = time_until_served(&survivor, &streams, 15).await;
    assert!(took < Duration::from_secs(8), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_of_a_busy_cluster_each_node_takes_one_wal_and_no_shard_moves() {
    let rig = Rig::new();
    let (streams, before) = kill_busy_cluster(&rig).await;
    let (releases, mut nodes) = (rig.host.count(Event::ShardReleased), Vec::new());
    for _ in 0..3 {
        nodes.push(rig.try_start().await.unwrap());
        rig.host.sleep(Duration::from_secs(1)).await;
        assert!(!nodes[0].is_ready(), "it would get the clients of the nodes that follow");
    }
    nodes.push(rig.try_start().await.unwrap());
    assert!(time_until_served(&nodes[0], &streams, 15).await < Duration::from_secs(1));
    rig.until("balance", async || nodes.iter().all(|it| it.is_balanced() && it.is_ready())).await;

    let after = nodes[0].map();
    let readings = before.shards().iter().map(|it| (it.owner(), after.shard_of(it.id()).owner()));
    assert_eq!((BTreeSet::from_iter(readings).len(), after.owners().len()), (4, 4));
    assert_eq!(rig.host.count(Event::ShardReleased), releases);
}

#[tokio::test(start_paused = true)]
async fn the_shards_of_busy_nodes_that_do_not_come_back_go_to_those_that_have() {
    for returning in 1..4 {
        let rig = Rig::new();
        let (streams, _) = kill_busy_cluster(&rig).await;
        let nodes = join_all((0..returning).map(async |_| rig.try_start().await.unwrap())).await;
        let took = time_until_served(&nodes[0], &streams, 15).await;
        assert!(took < Duration::from_secs(4), "{took:?} with {returning} nodes");
        assert!(nodes.iter().all(Node::is_ready));
    }
}

/// Makes each of the node's batches take a second to become durable.
async fn keep_behind(rig: &Rig, node: &Node, faults: &Faults) {
    for new_name in (0..).map(name).filter(|name| owns(node, name)) {
        let slow = faults.hold("put log/");
        let answer = node.call(new_name, Op::Create(Create::default()));
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(slow);
        answer.await.unwrap();
    }
}

/// How long the only node that comes back, of a cluster of this `size`, takes to serve everything.
async fn restart_alone(size: usize) -> Duration {
    let rig = Rig::new();
    drop(rig.start(size).await);
    let (started, node) = (rig.host.now(), rig.try_start().await.unwrap());
    join_all((0..500).map(async |stream| create(&node, &name(stream)).await)).await;
    rig.until("readiness", async || node.is_ready()).await;
    rig.host.now() - started
}

#[tokio::test(start_paused = true)]
async fn a_node_that_nobody_follows_takes_everything_within_the_promised_time() {
    assert!(restart_alone(30).await < Duration::from_secs(8));
}

#[tokio::test(start_paused = true)]
async fn the_first_node_of_a_small_cluster_waits_for_nobody() {
    for size in 1..=4 {
        let took = restart_alone(size).await;
        assert!(took < Duration::from_millis(700), "{took:?} after a cluster of {size}");
    }
}

#[tokio::test(start_paused = true)]
async fn three_nodes_that_were_stopped_cleanly_do_not_wait_long_for_a_fourth() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    join_all(nodes.iter().map(Node::drain)).await;
    join_all(nodes.iter().map(Node::leave)).await;
    drop(nodes);
    let nodes = join_all((0..3).map(async |_| rig.try_start().await.unwrap())).await;
    let started = rig.host.now();
    join_all((0..500).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    let took = rig.host.now() - started;
    assert!(took < Duration::from_millis(2500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn no_shard_moves_for_balance_while_a_recovery_is_under_way() {
    let rig = Rig::new();
    let (dead, (survivor, faults)) = (rig.start(1).await, rig.start_faulty().await);
    let fences = faults.hold("put log/");
    drop(dead);
    fences.caught(1).await;

    let before = count_rebalancing(&rig, &survivor);
    let (newcomer, its_faults) = start_faulty(&rig).await;
    let its_fences = its_faults.hold("put log/");
    rig.host.sleep(Duration::from_secs(5)).await;
    assert_eq!(count_rebalancing(&rig, &survivor), before);
    drop((fences, its_fences));
    rig.until("balance", async || share_of(&newcomer) > 0.3).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_behind_is_spared_moves_for_balance_but_not_for_ever() {
    let rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    create(&owner, &name_at(&owner)).await;

    // Each of its batches takes a second to become durable.
    let (busy, mut counter) = (name_at(&owner), 0);
    let lag = async {
        loop {
            let slow = faults.hold("put log/");
            let answer = owner.call(busy.clone(), stamped(counter, "x"));
            rig.host.sleep(Duration::from_secs(1)).await;
            drop(slow);
            answer.await.unwrap();
            counter += 1;
        }
    };
    let join = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        let (before, newcomer) = (count_rebalancing(&rig, &owner), rig.try_start().await.unwrap());
        rig.host.sleep(Duration::from_secs(15)).await;
        assert_eq!(count_rebalancing(&rig, &owner), before);
        rig.until("relief", async || share_of(&newcomer) > 0.3).await;
    };
    tokio::select! {
        biased;
        () = lag => {}
        () = join => {}
    }
}

#[tokio::test(start_paused = true)]
async fn the_compactions_that_an_outage_of_the_database_put_off_come_back_one_by_one() {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let (node, faults) = rig.start_faulty().await;
    let names = Vec::from_iter((0..200).map(name));
    join_all(names.iter().map(|name| create(&node, name))).await;
    let mut counter = 0;
    let mut write_for = async |seconds| {
        for _ in 0..seconds {
            join_all(names.iter().map(|name| append(&node, name, counter, "x"))).await;
            rig.host.sleep(Duration::from_secs(1)).await;
            counter += 1;
        }
    };
    // The checkpoint that the outage holds up, and that of its backlog, then make every shard due.
    while rig.host.count(Event::Checkpointed) + 2 < rig.config.tuning.compaction_fan_in as u64 {
        write_for(1).await;
    }
    let outage = faults.hold("sql commit");
    write_for(45).await;
    assert_eq!(rig.host.count(Event::Compacted), 0);

    drop(outage);
    rig.until("the backlog's checkpoint", async || node.gauges().uncheckpointed_bytes == 0).await;
    let mut seconds = BTreeSet::new();
    for second in 0..60 {
        let before = rig.host.count(Event::Compacted);
        rig.host.sleep(Duration::from_secs(1)).await;
        seconds.extend((rig.host.count(Event::Compacted) > before).then_some(second));
    }
    assert_eq!(node.gauges().compactions_due, 0);
    assert!(seconds.len() > 6 && seconds.last() > Some(&15), "they ended in seconds {seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_becomes_the_coordinator_of_a_large_cluster_sees_newcomers_at_once() {
    let rig = Rig::new();
    drop(rig.start(60).await);
    let first = rig.try_start().await.unwrap();
    // These calls link it to every former owner, so that it seals them all in one round.
    let _calls = Vec::from_iter((0..1000).map(|stream| first.call(name(stream), Op::Inspect)));
    rig.until("the seals", async || first.map().coordinator() == first.epoch()).await;

    let (newcomer, joined) = (rig.try_start().await.unwrap(), rig.host.now());
    rig.until("a read of the heartbeats", async || {
        first.heartbeats().contains_key(&newcomer.epoch().unwrap())
    })
    .await;
    assert!(rig.host.now() - joined < Duration::from_millis(300));
}
