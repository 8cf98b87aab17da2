//! Indexes stay in memory as the streams grow in number: first at the cost of other caches, and then on more writers.

use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_node::Node;
use freshet_rig::{Rig, create};
use futures::future::join_all;

const MEMORY_BYTES: usize = 16 << 20;

const NAME_BYTES: usize = 500;

/// The indexes of so many streams take about 1% of a node's memory.
const STREAMS_PER_PERCENT: usize = MEMORY_BYTES / 100 / NAME_BYTES;

/// Each row has a block of its own, so an index holds every name.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.config.memory_bytes = MEMORY_BYTES;
    rig.config.tuning.sizes.directory_block_bytes = NAME_BYTES;
    rig
}

/// The names of any range of numbers sort among those of any other.
async fn create_all(rig: &Rig, node: &Node, numbers: Range<usize>) {
    let name =
        |number: usize| format!("{:x<NAME_BYTES$}", format!("{:016x}", number.reverse_bits()));
    let names = Vec::from_iter(numbers.map(|number| StreamName::new(&name(number)).unwrap()));
    for names in names.chunks(100) {
        join_all(names.iter().map(|name| create(node, name))).await;
        rig.host.sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn creates_need_no_get_although_the_indexes_take_a_twelfth_of_the_memory() {
    let (rig, streams) = (rig(), 8 * STREAMS_PER_PERCENT);
    let first = rig.start(1).await.remove(0);
    create_all(&rig, &first, 0..streams).await;
    first.leave().await;
    let (node, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(5)).await;
    let percent = node.gauges().index_percent;
    assert!((60..90).contains(&percent), "{percent}% of the room");

    let _store_down = faults.hold("get runs/");
    let creates = create_all(&rig, &node, streams..streams + 20);
    assert!(rig.host.timeout(Duration::from_secs(2), creates).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_has_as_many_writers_as_its_indexes_need() {
    let mut rig = rig();
    rig.config.writer_load = NonZero::new(1_000_000);
    let nodes = rig.start(16).await;
    create_all(&rig, &nodes[0], 0..27 * STREAMS_PER_PERCENT).await;
    rig.host.sleep(Duration::from_secs(200)).await;
    let writers = nodes[0].map().owners().len();
    assert!((5..=6).contains(&writers), "{writers} writers");
}
