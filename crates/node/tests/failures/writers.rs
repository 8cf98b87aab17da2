//! Only as many nodes own shards as the load needs.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::cluster::Command;
use freshet_core::stream::{Append, Create, Op};
use freshet_host::{Event, Host};
use freshet_node::Node;
use freshet_rig::seeded::SeededMachine;
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, create, name};
use futures::future::{join, join_all};

const STREAMS: usize = 200;

/// A rig whose writers should each take a hundred requests a second.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.config.writer_load = NonZero::new(100);
    rig
}

/// The same with the server's defaults for a small load.
fn rig_with_one_writer() -> Rig {
    let mut rig = rig();
    (rig.config.min_writers, rig.config.log_puts_follow_load) = (1, true);
    rig
}

fn count_writers(node: &Node) -> usize {
    node.map().owners().len()
}

/// Appends to one stream after another, at a steady rate. Returns the longest that any took.
async fn load(rig: &Rig, node: &Node, per_s: u32, seconds: u32) -> Duration {
    let appends = (0..per_s * seconds).map(async |nth| {
        rig.host.sleep(Duration::from_secs(1) * nth / per_s).await;
        let sent = rig.host.now();
        let append = Append { bodies: Bodies::one(b"x").unwrap(), ..Append::default() };
        node.call(name(nth as usize % STREAMS), Op::Append(append)).await.unwrap();
        rig.host.now() - sent
    });
    join_all(appends).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn writers_are_added_as_the_load_triples_and_removed_once_it_has_gone() {
    let rig = rig();
    let nodes = rig.start(16).await;
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    load(&rig, &nodes[11], 200, 10).await;
    assert_eq!(count_writers(&nodes[0]), 3);

    let longest = load(&rig, &nodes[11], 600, 15).await;
    assert!(longest < Duration::from_secs(2), "an append took {longest:?}");
    let writers = nodes[0].map().owners();
    assert!((6..=8).contains(&writers.len()), "{writers:?}");
    load(&rig, &nodes[11], 600, 30).await;
    assert_eq!(nodes[0].map().owners(), writers);

    rig.host.sleep(Duration::from_secs(260)).await;
    assert_eq!(count_writers(&nodes[0]), 3);
}

#[tokio::test(start_paused = true)]
async fn a_small_load_has_one_writer_and_about_twenty_puts_a_second() {
    let mut rig = rig_with_one_writer();
    let store = ShortStore::install(&mut rig);
    let nodes = rig.start(3).await;
    let first = nodes[0].map().owners();
    for stream in 0..STREAMS {
        create(&nodes[1], &name(stream)).await;
    }
    load(&rig, &nodes[1], 50, 60).await;

    let before = store.traffic.lock().log_puts;
    let longest = load(&rig, &nodes[1], 50, 20).await;
    let puts_per_s = (store.traffic.lock().log_puts - before) / 20;
    assert!((19..=22).contains(&puts_per_s), "{puts_per_s} PUTs a second");
    assert!(longest < Duration::from_millis(400), "an append took {longest:?}");
    assert_eq!((first.len(), nodes[0].map().owners()), (1, first));
    assert_eq!(rig.host.count(Event::ShardReleased), 0);
}

#[tokio::test(start_paused = true)]
async fn the_only_writer_gets_help_in_a_surge_at_once_and_is_alone_again_afterwards() {
    let rig = rig_with_one_writer();
    let nodes = rig.start(3).await;
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    load(&rig, &nodes[1], 10, 10).await;
    assert_eq!(count_writers(&nodes[0]), 1);

    let began = rig.host.now();
    let help = async {
        rig.until("three writers", async || count_writers(&nodes[0]) == 3).await;
        rig.host.now() - began
    };
    let (longest, took) = join(load(&rig, &nodes[1], 280, 10), help).await;
    assert!(longest < Duration::from_secs(2), "an append took {longest:?}");
    assert!(took < Duration::from_millis(2800), "help came after {took:?}");

    rig.host.sleep(Duration::from_secs(280)).await;
    assert_eq!(count_writers(&nodes[0]), 1);
}

#[tokio::test(start_paused = true)]
async fn the_call_with_which_a_producer_opens_a_stream_does_not_double_the_writers() {
    for opening in [Op::LookUp, Op::Create(Create::default())] {
        let rig = rig();
        let nodes = rig.start(16).await;
        join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
        let openings = (0..400 * 20).map(async |nth| {
            rig.host.sleep(Duration::from_secs(1) * nth / 400).await;
            nodes[11].call(name(nth as usize % STREAMS), opening.clone()).await.unwrap();
        });
        join(join_all(openings), load(&rig, &nodes[11], 400, 20)).await;
        let writers = count_writers(&nodes[0]);
        assert!((5..=6).contains(&writers), "{writers} writers with {opening:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_writers_shards_go_to_several_standbys_and_then_to_one() {
    let rig = rig();
    let mut nodes = rig.start(8).await;
    let mut others = nodes[0].map().owners();
    let dead = others.pop_last().unwrap();
    let hashes_of_others = |node: &Node| -> u128 {
        let map = node.map();
        others.iter().flat_map(|&it| map.shards_of(it)).map(|shard| shard.range.count()).sum()
    };
    let before = hashes_of_others(&nodes[0]);
    nodes.retain(|node| node.epoch() != Some(dead));
    rig.until("the recovery", async || !nodes[0].map().members.contains_key(&dead)).await;
    assert_eq!((count_writers(&nodes[0]), hashes_of_others(&nodes[0])), (7, before));

    rig.until("three writers", async || count_writers(&nodes[0]) == 3).await;
    assert!(others.is_subset(&nodes[0].map().owners()));
}

#[tokio::test(start_paused = true)]
async fn the_shards_of_a_quiet_clusters_only_writer_go_to_one_standby() {
    let mut rig = rig();
    rig.config.min_writers = 1;
    let mut nodes = rig.start(4).await;
    let dead = nodes[0].map().owners().pop_last().unwrap();
    nodes.retain(|node| node.epoch() != Some(dead));
    rig.until("the recovery", async || !nodes[0].map().members.contains_key(&dead)).await;
    assert_eq!(count_writers(&nodes[0]), 1);
}

#[tokio::test(start_paused = true)]
async fn a_rolling_deploy_keeps_the_number_of_writers_and_moves_each_shard_twice_at_most() {
    let rig = rig();
    let mut nodes = rig.start(24).await;
    let entry = rig.try_start().await.unwrap();
    join_all((0..STREAMS).map(async |stream| create(&entry, &name(stream)).await)).await;
    load(&rig, &entry, 600, 20).await;
    let (writers, released) = (count_writers(&entry), rig.host.count(Event::ShardReleased));

    let replace = async |node: &mut Node| {
        node.drain().await;
        node.leave().await;
        *node = rig.try_start().await.unwrap();
    };
    let deploy = async {
        for quarter in nodes.chunks_mut(6) {
            join(
                join_all(quarter.iter_mut().map(replace)),
                rig.host.sleep(Duration::from_secs(15)),
            )
            .await;
        }
    };
    let (longest, ()) = join(load(&rig, &entry, 600, 65), deploy).await;
    assert!(longest < Duration::from_secs(1), "an append took {longest:?}");
    assert_eq!(count_writers(&entry), writers);
    let moves = rig.host.count(Event::ShardReleased) - released;
    assert!(moves <= 2 * entry.map().shards().len() as u64, "{moves} moves");
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_all_comes_back_with_the_writers_that_it_had() {
    let mut rig = Rig::new();
    drop(rig.start(9).await);
    rig.config.writer_load = NonZero::new(100);
    let released = rig.host.count(Event::ShardReleased);
    let nodes = rig.start(20).await;
    assert_eq!(count_writers(&nodes[0]), 9);
    assert_eq!(rig.host.count(Event::ShardReleased), released, "shards moved twice");
}

#[tokio::test(start_paused = true)]
async fn the_standbys_of_before_a_restart_are_sealed_as_soon_as_they_count_as_silent() {
    let rig = rig();
    let nodes = rig.start(40).await;
    let old = Vec::from_iter(nodes.iter().map(|node| node.epoch().unwrap()));
    // Their addresses fall silent, as those of machines without power do.
    let _silent = Vec::from_iter(
        nodes.iter().map(|node| rig.intercept(node, &format!("{:?}", node.epoch()))),
    );
    drop(nodes);
    rig.host.sleep(Duration::from_secs(1)).await;
    let nodes = join_all((0..40).map(async |_| rig.try_start().await.unwrap())).await;
    let started = rig.host.now();
    rig.until("the seals", async || old.iter().all(|&node| !nodes[0].map().is_live(node))).await;
    let took = rig.host.now() - started;
    assert!(took < Duration::from_millis(2300), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_cluster_starts_with_about_the_writers_that_it_had() {
    let mut rig = Rig::new();
    drop(rig.start(9).await);
    freshet_rig::rebuild::lose_and_rebuild(&rig).await;
    rig.config.writer_load = NonZero::new(100);
    let first = rig.try_start().await.unwrap();
    rig.host.sleep(Duration::from_secs(1)).await;
    assert!(first.gauges().shards < first.map().shards().len() / 4);
    let _others = rig.start(19).await;
    rig.host.sleep(Duration::from_secs(60)).await;
    assert!((8..=12).contains(&count_writers(&first)), "{}", count_writers(&first));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_balanced_although_one_writer_has_only_pinned_shards() {
    let mut rig = rig();
    let mut nodes = rig.start(3).await;
    rig.config.zone = "another".to_owned();
    nodes.extend(rig.start(1).await);
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    load(&rig, &nodes[0], 400, 15).await;
    rig.until("balance", async || nodes[0].is_balanced()).await;
    assert_eq!(count_writers(&nodes[0]), 4);

    let node = nodes[3].epoch();
    for shard in nodes[0].map().shards_of(node.unwrap()) {
        nodes[0].propose(Command::Pin { shard: shard.id(), node }).await.unwrap();
    }
    rig.host.sleep(Duration::from_secs(20)).await;
    assert!(nodes.iter().all(Node::is_balanced));
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_machine_turns_late_hands_all_its_shards_to_a_prompt_standby_within_seconds()
{
    let mut rig = rig();
    let (mut nodes, mut delays) = (Vec::new(), BTreeMap::new());
    for _ in 0..6 {
        let machine = SeededMachine::new();
        let delay = machine.wake_delay.clone();
        rig.host = Host::new(machine);
        let node = rig.start(1).await.remove(0);
        delays.insert(node.epoch().unwrap(), delay);
        nodes.push(node);
    }
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    load(&rig, &nodes[0], 200, 10).await;

    let mut writers = nodes[0].map().owners();
    let mut late = Vec::from_iter(delays.keys().filter(|it| !writers.contains(it)).copied());
    let prompt = late.pop().unwrap();
    late.push(writers.pop_first().unwrap());
    late.iter().for_each(|node| *delays[node].lock() = Duration::from_millis(8));
    let longest = load(&rig, &nodes[0], 200, 5).await;
    writers.insert(prompt);
    assert_eq!(nodes[0].map().owners(), writers);
    assert!(longest < Duration::from_secs(1), "an append took {longest:?}");
}
