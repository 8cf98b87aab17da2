//! A writer whose window can never move again must end its epoch, or at least say that it is stuck.

use std::time::Duration;

use freshet_rig::log_stores::ZONES;
use freshet_rig::{Rig, create, name, stamped};

fn rig_with_window(window: u16) -> Rig {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.iter().map(ToString::to_string).collect();
    rig.config.tuning.window = window;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_writer_waits_for_no_key_of_a_log_bucket_that_has_been_emptied() {
    let rig = rig_with_window(2);
    drop(rig.start(1).await);
    rig.log_stores.take_down("c");
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let stuck = node.epoch();
    rig.log_stores.lose_blanks("b").await;
    let answer =
        rig.host.timeout(Duration::from_secs(2), node.call(name(0), stamped(0, "x"))).await;
    assert_eq!((answer, node.epoch()), (None, stuck), "the third bucket may yet take the batch");

    rig.log_stores.empty("c");
    rig.log_stores.bring_up("c", Duration::from_millis(5));
    rig.until("the end of the epoch", async || node.epoch() != stuck).await;
}

#[tokio::test(start_paused = true)]
async fn an_append_that_waits_behind_a_window_of_empty_batches_counts_as_lag() {
    let rig = rig_with_window(1);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    ["a", "b"].into_iter().for_each(|bucket| rig.log_stores.take_down(bucket));
    // The idle writer's empty batch fills the window.
    rig.host.sleep(Duration::from_secs(1)).await;
    rig.host.timeout(Duration::from_secs(2), node.call(name(0), stamped(0, "x"))).await;
    let lag = node.heartbeats()[&node.epoch().unwrap()].report.log_lag;
    assert!(lag > Duration::from_secs(1), "{lag:?}");
}
