//! Nodes that are cut off together, and a coordinator that is cut from the store.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Refusal, Start};
use freshet_node::Node;
use freshet_rig::erasure::purge;
use freshet_rig::faults::{Faults, Hold};
use freshet_rig::log_stores::ZONES;
use freshet_rig::{Rig, create, name_at};
use futures::future::try_join_all;

/// What is out of reach, besides some writers.
#[derive(Clone, Copy)]
enum Lost {
    Nothing,
    DatabaseForAll,
    /// These calls, of the standbys and of the writers that they reach.
    ForTheirSide(&'static [&'static str]),
}

/// Three writers, and two standbys that reach each other but not the first `cut` writers. Returns whether the
/// standbys are still ready after 5 s. If not, their tails must end at once.
async fn standbys_stay_ready(cut: usize, lost: Lost) -> bool {
    let mut rig = Rig::new();
    let started = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
    let (writers, of_writers): (Vec<_>, Vec<_>) = started.into_iter().unzip();
    rig.until("balance", async || writers.iter().all(Node::is_balanced)).await;
    let stream = name_at(&writers[0]);
    create(&writers[0], &stream).await;
    let _black_holes =
        Vec::from_iter((0..cut).map(|it| rig.intercept(&writers[it], &format!("hidden-{it}"))));
    rig.config.weight = 0;
    let faults = [(); 2].map(|()| Faults::new(rig.store.clone(), rig.database.clone()));
    let start = |faults: &Arc<Faults>| rig.try_start_with(faults.clone(), faults.clone());
    let standbys = try_join_all(faults.iter().map(start)).await.unwrap();
    rig.until("the map", async || standbys.iter().all(|it| it.map().members.len() == 5)).await;
    let _outage = match lost {
        Lost::Nothing => Vec::new(),
        Lost::DatabaseForAll => of_writers.iter().chain(&faults).map(|it| it.hold("sql")).collect(),
        Lost::ForTheirSide(calls) => of_writers[cut..]
            .iter()
            .chain(&faults)
            .flat_map(|it| calls.iter().map(|calls| it.hold(calls)))
            .collect(),
    };
    if matches!(lost, Lost::ForTheirSide(["sql"])) {
        rig.until("the seals", async || writers[0].map().live().count() == cut).await;
    }

    rig.host.sleep(Duration::from_secs(5)).await;
    let unharmed = if matches!(lost, Lost::ForTheirSide(_)) { cut } else { writers.len() };
    assert!(writers[..unharmed].iter().all(Node::is_ready));
    let is_ready = standbys.iter().any(Node::is_ready);
    let mut tail = standbys[0].tail(stream, Start::Oldest);
    let ended = rig.host.timeout(Duration::from_secs(1), tail.next()).await;
    assert_eq!(ended.and_then(Result::err), (!is_ready).then_some(Refusal::Unavailable));
    is_ready
}

#[tokio::test(start_paused = true)]
async fn nodes_that_reach_only_each_other_send_their_clients_elsewhere() {
    assert!(!standbys_stay_ready(3, Lost::DatabaseForAll).await);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_blamed_for_not_reaching_a_writer_send_their_clients_elsewhere() {
    for cut in [1, 3] {
        assert!(!standbys_stay_ready(cut, Lost::Nothing).await, "{cut}");
    }
}

/// That writer may have failed during an outage of the database, and the other writers' streams need relays.
#[tokio::test(start_paused = true)]
async fn nodes_that_miss_the_database_and_only_one_writer_stay_ready() {
    assert!(standbys_stay_ready(1, Lost::DatabaseForAll).await);
}

#[tokio::test(start_paused = true)]
async fn a_majority_that_is_cut_off_from_everything_else_sends_its_clients_elsewhere() {
    assert!(!standbys_stay_ready(1, Lost::ForTheirSide(&["sql", "get", "put", "list"])).await);
}

#[tokio::test(start_paused = true)]
async fn a_majority_that_learns_of_its_seals_from_the_store_sends_its_clients_elsewhere() {
    assert!(!standbys_stay_ready(1, Lost::ForTheirSide(&["sql"])).await);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_without_shards_that_is_cut_from_the_store_holds_up_no_audit() {
    let mut rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    rig.config.weight = 0;
    let coordinator = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.config.weight = 1;
    let mut writers = rig.start(3).await;
    assert_eq!(writers[0].map().coordinator(), coordinator.epoch());

    let _cut = ["put", "get", "list", "delete"].map(|calls| faults.hold(calls));
    let dead = writers.pop().unwrap().epoch().unwrap();
    rig.until("the recovery", async || !writers[0].map().members.contains_key(&dead)).await;
    rig.until("the audit", async || writers[0].map().unaudited_logs().next().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_without_shards_that_alone_gets_503_holds_up_no_purge() {
    let mut rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    rig.config.weight = 0;
    let coordinator = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.config.weight = 1;
    let writers = rig.start(3).await;
    assert_eq!(writers[0].map().coordinator(), coordinator.epoch());

    rig.log_stores.make_unavailable("sidecar");
    faults.swap_store(rig.log_stores.opener()("sidecar/"));
    purge(&rig, &writers[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_without_shards_that_is_cut_from_the_log_buckets_holds_up_no_purge() {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(String::from).into();
    rig.config.weight = 0;
    let coordinator = rig.try_start().await.unwrap();
    let of_coordinator = rig.log_stores.clone();
    (rig.config.weight, rig.log_stores) = (1, of_coordinator.by_another_way());
    let writers = rig.start(3).await;
    assert_eq!(writers[0].map().coordinator(), coordinator.epoch());

    ZONES.iter().for_each(|zone| of_coordinator.bring_up(zone, Duration::from_secs(100_000)));
    purge(&rig, &writers[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_that_cannot_take_shards_gets_no_writer_sealed() {
    let mut rig = Rig::new();
    let writers = rig.start(3).await;
    rig.config.weight = 0;
    let _black_holes =
        Vec::from_iter((0..3).map(|it| rig.intercept(&writers[it], &format!("hidden-{it}"))));
    let epochs = || Vec::from_iter(writers.iter().map(Node::epoch));
    let before = epochs();
    let relays = try_join_all((0..4).map(|_| rig.try_start())).await.unwrap();

    rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(epochs(), before);
    assert!(!relays.iter().any(Node::is_ready));
    create(&writers[0], &name_at(&writers[1])).await;
}

/// Three writers and four standbys, all with the same settings.
async fn start_writers_and_standbys(rig: &mut Rig) -> [Vec<(Node, Arc<Faults>)>; 2] {
    rig.config.writer_load = NonZero::new(10_000);
    let mut nodes = Vec::new();
    for _ in 0..7 {
        nodes.push(rig.start_faulty().await);
    }
    rig.host.sleep_about(Duration::from_secs(2)).await;
    let owners = nodes[0].0.map().owners();
    assert_eq!(owners.len(), 3);
    nodes.into_iter().partition(|(node, _)| owners.contains(&node.epoch().unwrap())).into()
}

/// Cuts the `nodes` from all others, and holds their `calls`.
fn cut_off(rig: &Rig, nodes: &[(Node, Arc<Faults>)], calls: &[&'static str]) -> Vec<Hold> {
    for (node, _) in nodes {
        rig.split.cut_off(&node.map().members[&node.epoch().unwrap()].peer_address);
    }
    nodes.iter().flat_map(|(_, faults)| calls.iter().map(|calls| faults.hold(calls))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_standbys_that_loses_the_writers_and_the_store_gets_no_writer_sealed() {
    let mut rig = Rig::new();
    let [writers, standbys] = start_writers_and_standbys(&mut rig).await;
    let epochs = || Vec::from_iter(writers.iter().map(|(node, _)| node.epoch()));
    let before = epochs();

    let _holds = cut_off(&rig, &standbys, &["get", "put", "list"]);
    rig.host.sleep(Duration::from_secs(15)).await;
    assert_eq!(epochs(), before);
    assert!(!standbys.iter().any(|(node, _)| node.is_ready()));
    create(&writers[0].0, &name_at(&writers[1].0)).await;
}

#[tokio::test(start_paused = true)]
async fn one_silent_link_among_many_gets_a_writer_sealed_only_if_it_stays_silent() {
    let mut rig = Rig::new();
    let [writers, _standbys] = start_writers_and_standbys(&mut rig).await;
    let epochs = || Vec::from_iter(writers.iter().map(|(node, _)| node.epoch()));
    let (before, map) = (epochs(), writers[0].0.map());
    let ends = [0, 1].map(|writer| map.members[&before[writer].unwrap()].peer_address.as_str());

    rig.split.cut_link(ends);
    rig.host.sleep(Duration::from_secs(3)).await;
    rig.split.heal();
    rig.host.sleep(Duration::from_secs(5)).await;
    assert_eq!(epochs(), before, "bug 558");

    rig.split.cut_link(ends);
    rig.host.sleep(Duration::from_secs(6)).await;
    assert_ne!(epochs(), before);
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_standbys_that_loses_the_writers_and_the_database_sends_its_clients_elsewhere()
 {
    let mut rig = Rig::new();
    let [writers, standbys] = start_writers_and_standbys(&mut rig).await;

    let _holds = cut_off(&rig, &standbys, &["sql"]);
    rig.host.sleep(Duration::from_secs(5)).await;
    assert!(writers.iter().all(|(node, _)| node.is_ready()));
    assert!(!standbys.iter().any(|(node, _)| node.is_ready()));
}
