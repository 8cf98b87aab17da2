//! Nodes that are slow to join are no evidence that a serving node is cut off.

use std::time::Duration;

use freshet_host::Event;
use freshet_rig::Rig;
use freshet_rig::faults::{Faults, Hold};
use futures::future::try_join_all;

/// Two nodes join a cluster of one, and are held up for 5 s once they are members. Meanwhile, their connections to
/// the first node get no answer. Returns how many nodes were sealed as isolated.
async fn seals_during_slow_joins(hold_up: impl AsyncFn(&Faults) -> Hold) -> u64 {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let _cut = rig.intercept(&first, "hidden");
    let faults = [(); 2].map(|()| Faults::new(rig.store.clone(), rig.database.clone()));
    let joins = try_join_all(faults.iter().map(|it| rig.try_start_with(it.clone(), it.clone())));
    let watch = async {
        let _holds = tokio::join!(hold_up(&faults[0]), hold_up(&faults[1]));
        rig.until("three heartbeats", async || first.heartbeats().len() == 3).await;
        rig.host.sleep(Duration::from_secs(5)).await;
        assert!(rig.host.count(Event::PeerProbed) >= 2, "the nodes have reached each other");
        rig.host.count(Event::SealedIsolated)
    };
    tokio::select! {
        biased;
        seals = watch => seals,
        _ = joins => panic!("the nodes were not held up"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_sealed_because_new_members_do_not_listen_yet() {
    // A node heartbeats as soon as it is a member, and listens only once its map says so.
    let before_listening = async |faults: &Faults| {
        let join = faults.hold("sql join");
        join.caught(1).await;
        faults.hold("sql catch up")
    };
    assert_eq!(seals_during_slow_joins(before_listening).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_sealed_because_nodes_that_serve_nobody_yet_cannot_reach_it() {
    let before_serving = async |faults: &Faults| faults.hold("put marks/");
    assert_eq!(seals_during_slow_joins(before_serving).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_sealed_if_two_others_still_cannot_reach_it_once_they_serve() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let epoch = first.epoch().unwrap();
    let _cut = rig.intercept(&first, "hidden");
    let others = try_join_all([rig.try_start(), rig.try_start()]).await.unwrap();
    rig.host.sleep(Duration::from_secs(2)).await;
    assert!(!others[0].map().is_live(epoch));
}
