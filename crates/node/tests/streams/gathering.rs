//! Runs are compacted early if cold replays pay for their being apart, and for no other reader.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::Start;
use freshet_host::Event;
use freshet_rig::{Rig, append, create, history_from, name};
use freshet_storage::StorePriority;
use futures::future::join_all;

/// Writes conversations whose 12 messages lie in 12 runs, and reads each from the message `first` on.
/// Returns the number of compactions, and the GETs of one more such read.
async fn read_scattered_conversations(first: u64) -> (u64, u64) {
    let mut rig = Rig::new();
    let tuning = &mut rig.config.tuning;
    (tuning.compaction_fan_in, tuning.segment_bytes) = (100, 0);
    // No two conversations share a block.
    (tuning.sizes.directory_block_bytes, tuning.sizes.record_block_bytes) = (1, 1);
    let message = |number| format!("{number:>240}");
    let mut node = rig.start(1).await.remove(0);
    let shard_of = |name: &_| node.map().shard_of(node.seed().hash(name)).range;
    let shard = shard_of(&name(0));
    let names = Vec::from_iter((0..).map(name).filter(|it| shard_of(it) == shard).take(100));
    join_all(names.iter().map(|name| create(&node, name))).await;
    for turn in 0..12 {
        let body = message(turn);
        join_all(names.iter().map(|name| append(&node, name, turn, &body))).await;
        rig.until_trimmed().await;
    }
    for names in [&names[..], &names[..1]] {
        drop(node);
        node = rig.start(1).await.remove(0);
        for name in names {
            let read = history_from(&node, name, Start::At(Seq(first))).await;
            assert_eq!(read, Vec::from_iter((first..12).map(message)));
        }
        rig.host.sleep(Duration::from_secs(30)).await;
    }
    (rig.host.count(Event::Compacted), node.gauges().store_gets[&StorePriority::Replay])
}

#[tokio::test(start_paused = true)]
async fn after_many_costly_replays_a_cold_one_takes_two_gets_at_most() {
    let (compactions, gets) = read_scattered_conversations(0).await;
    assert_eq!(compactions, 1);
    assert!(gets <= 2, "{gets}");
}

#[tokio::test(start_paused = true)]
async fn readers_that_only_catch_up_cause_no_compaction() {
    let (compactions, gets) = read_scattered_conversations(1).await;
    assert_eq!(compactions, 0);
    assert!(gets >= 11, "{gets}");
}
