//! How many PUTs a busy writer sends to its WAL when `--log-puts-per-s` is given.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Append, Op};
use freshet_node::NodeConfig;
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, create, name};
use futures::future::join_all;

const APPENDS_PER_S: u32 = 100;

#[tokio::test(start_paused = true)]
async fn after_its_first_lap_a_busy_writer_keeps_to_its_given_rate_of_puts() {
    let mut rig = Rig::new();
    rig.config = NodeConfig { log_puts_per_s: 10, ..NodeConfig::default() };
    let store = ShortStore::install(&mut rig);
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let op = Op::Append(Append { bodies: Bodies::one(b"0").unwrap(), ..Append::default() });
        node.call(name(0), op).await.unwrap();
    };
    join_all((0..30 * APPENDS_PER_S).map(&append)).await;

    let before = store.traffic.lock().log_puts;
    join_all((0..60 * APPENDS_PER_S).map(&append)).await;
    let puts = store.traffic.lock().log_puts - before;
    println!("{puts} PUTs in a minute");
    assert!((9 * 60..11 * 60).contains(&puts));
}
