//! A store that throttles a share of the PUTs to WALs, however few it gets.

use std::time::Duration;

use freshet_core::stream::Refusal;
use freshet_node::NodeConfig;
use futures::future::join_all;

use crate::late_failovers::random_append;
use crate::rig::{Rig, create, name};
use crate::short_store::ShortStore;

const STREAMS: usize = 600;
const APPENDS_PER_S: u32 = 500;

/// The longest that an append of a patient client takes in half a minute of such throttling.
async fn slowest_append() -> Result<Duration, Refusal> {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let store = ShortStore::install(&mut rig);
    let nodes = rig.start(3).await;
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    store.limits.lock().throttles_one_in = Some(4);
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let (sent, stream) = (rig.host.now(), name(rig.host.random() as usize % STREAMS));
        nodes[0].call(stream, random_append(&rig, 1200)).await.map(|_| rig.host.now() - sent)
    };
    let times = join_all((0..30 * APPENDS_PER_S).map(append)).await;
    times.into_iter().try_fold(Duration::ZERO, |slowest, time| Ok(slowest.max(time?)))
}

#[tokio::test(start_paused = true)]
async fn no_append_times_out_while_the_store_throttles_a_quarter_of_the_puts() {
    let slowest = slowest_append().await.unwrap();
    assert!(slowest > Duration::from_millis(700), "the throttling had no effect: {slowest:?}");
}
