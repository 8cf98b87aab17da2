//! A store that throttles a share of the PUTs to WALs, however few it gets.

use std::time::Duration;

use freshet_core::stream::Refusal;
use freshet_node::NodeConfig;
use freshet_rig::seeded::run_with_seed;
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, create, name};
use futures::future::join_all;

use crate::late_failovers::random_append;

const STREAMS: usize = 600;

const APPENDS_PER_S: u32 = 500;

/// The times that a patient client's appends take in so many `seconds` of such throttling, shortest first.
async fn append_times(
    throttles_one_in: Option<u64>,
    seconds: u32,
) -> Result<Vec<Duration>, Refusal> {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    let store = ShortStore::install(&mut rig);
    let nodes = rig.start(3).await;
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    store.limits.lock().throttles_one_in = throttles_one_in;
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let (sent, stream) = (rig.host.now(), name(rig.host.random() as usize % STREAMS));
        nodes[0].call(stream, random_append(&rig, 1200)).await.map(|_| rig.host.now() - sent)
    };
    let times = join_all((0..seconds * APPENDS_PER_S).map(append)).await;
    let mut times = times.into_iter().collect::<Result<Vec<_>, _>>()?;
    times.sort();
    Ok(times)
}

#[tokio::test(start_paused = true)]
async fn no_append_times_out_while_the_store_throttles_a_quarter_of_the_puts() {
    let slowest = append_times(Some(4), 30).await.unwrap().pop().unwrap();
    assert!(slowest > Duration::from_millis(700), "the throttling had no effect: {slowest:?}");
}

/// A PUT then needs a third more attempts on average, and most need only one.
#[test]
#[should_panic(expected = "bug 293")]
fn throttling_a_quarter_of_the_puts_does_not_triple_the_time_of_an_append() {
    let median = |throttles_one_in, seconds| {
        let times = run_with_seed(0, append_times(throttles_one_in, seconds)).unwrap();
        times[times.len() / 2]
    };
    let (quiet, throttled) = (median(None, 2), median(Some(4), 30));
    assert!(throttled < 3 * quiet, "bug 293: {throttled:?} against {quiet:?}");
}
