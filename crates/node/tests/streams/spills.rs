//! When a stream's records move to stream objects, and how often they are written again.

use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Create, Op, Retention, Settings};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::StoreError;
use futures::future::join_all;

const RECLAIM_WITHIN: Duration = Duration::from_secs(3);

fn rig_with_objects_of(stream_object_bytes: usize) -> Rig {
    let mut rig = Rig::new();
    rig.config.stream_object_bytes = stream_object_bytes;
    rig.config.reclaim_within = RECLAIM_WITHIN;
    rig
}

/// Deletes another stream in the shard of the first, and waits until its runs have been rewritten.
async fn delete_a_neighbour(rig: &Rig, node: &Node) {
    let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
    let neighbour = (1..).map(name).find(|other| shard(other) == shard(&name(0))).unwrap();
    create(node, &neighbour).await;
    node.call(neighbour, Op::DeleteUnlessForked).await.unwrap();
    rig.host.sleep(RECLAIM_WITHIN).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_streams_record_leaves_the_runs_once_its_rewrites_have_cost_as_much_as_an_object() {
    // The shard may be rewritten once a second, so a tenth of an object's worth waits for 9 s.
    let rig = rig_with_objects_of(10_000);
    let node = &rig.start(1).await[0];
    let [first, record] = [10_000, 1000].map(|bytes| "x".repeat(bytes));
    create(node, &name(0)).await;
    append(node, &name(0), 0, &first).await;
    delete_a_neighbour(&rig, node).await;
    append(node, &name(0), 1, &record).await;
    for _ in 0..2 {
        delete_a_neighbour(&rig, node).await;
    }
    assert_eq!(rig.keys("streams/").await.len(), 1);
    for _ in 0..3 {
        delete_a_neighbour(&rig, node).await;
    }
    assert_eq!(rig.keys("streams/").await.len(), 2);
    assert_eq!(read_all(node, &name(0)).await.unwrap(), [first, record]);
}

#[tokio::test(start_paused = true)]
async fn retention_deletes_whole_stream_objects_and_rewrites_none() {
    let rig = rig_with_objects_of(1000);
    let (node, faults) = rig.start_faulty().await;
    let settings = Settings { retention: Retention::from_secs(32).ok(), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    let record = |number: usize| format!("{number:>300}");
    for number in 0..300 {
        append(&node, &name(0), number as u64, &record(number)).await;
        rig.host.sleep(Duration::from_millis(300)).await;
    }
    // Each object has a blank before it.
    let puts = faults.calls("put streams/");
    assert!(puts.chunks(2).all(|pair| pair[0] == pair[1]));
    let mut read_back = Vec::from_iter(puts.into_iter().step_by(2));
    assert!(read_back.len() > 2 * rig.keys("streams/").await.len());
    read_back.iter_mut().for_each(|call| call.replace_range(..3, "get"));
    assert_eq!(faults.calls("get streams/"), read_back);
    let kept = read_all(&node, &name(0)).await.unwrap();
    assert!(kept.len() > 50);
    assert_eq!(kept, Vec::from_iter((300 - kept.len()..300).map(record)));
}

#[tokio::test(start_paused = true)]
async fn a_trim_rewrites_only_the_object_that_it_cuts_and_moves_no_new_record() {
    let rig = rig_with_objects_of(1000);
    let node = &rig.start(1).await[0];
    let record = |number: u64| format!("{number:>600}");
    create(node, &name(0)).await;
    for objects in 1..=2 {
        for number in [2 * objects - 2, 2 * objects - 1] {
            append(node, &name(0), number, &record(number)).await;
        }
        delete_a_neighbour(&rig, node).await;
    }
    append(node, &name(0), 4, "new").await;
    node.call(name(0), Op::Trim { before: Seq(1) }).await.unwrap();
    rig.host.sleep(RECLAIM_WITHIN).await;
    let before = rig.keys("streams/").await;
    assert_eq!(before.len(), 2);

    node.call(name(0), Op::Trim { before: Seq(2) }).await.unwrap();
    rig.host.sleep(RECLAIM_WITHIN).await;
    let after = rig.keys("streams/").await;
    assert!(after.len() == 1 && after.iter().all(|key| before.contains(key)), "{after:?}");
    assert_eq!(read_all(node, &name(0)).await.unwrap(), [&record(2), &record(3), "new"]);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_that_has_uploaded_before_it_meets_a_lost_object_goes_on_around_it() {
    let rig = rig_with_objects_of(1000);
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let mut counters = 0..;
    // Two full objects, and then so many small ones that the next compaction joins them.
    for (records, width) in [(4, 500_000); 2].into_iter().chain([(1, 10_000); 8]) {
        for counter in counters.by_ref().take(records) {
            let noise = (0..width / 16).map(|_| format!("{:016x}", rig.host.random()));
            append(node, &name(0), counter, &String::from_iter(noise)).await;
        }
        delete_a_neighbour(&rig, node).await;
    }
    let objects = rig.keys("streams/").await;
    rig.store.delete(&objects[objects.len() - 4..][..1]).await.unwrap();

    node.call(name(0), Op::Trim { before: Seq(1) }).await.unwrap();
    let is_reported = || node.map().shard_of(node.seed().hash(&name(0))).damage.is_some();
    let is_abandoned = || rig.host.count(Event::CompactionAbandoned) > 0;
    rig.until("a compaction", async || is_abandoned() || is_reported()).await;
    assert!(!is_abandoned());
}

#[tokio::test(start_paused = true)]
async fn a_compaction_whose_uploads_do_not_read_back_is_retried_with_backoff() {
    for (folder, record_bytes) in [("packs/", 1000), ("streams/", 6000)] {
        let rig = rig_with_objects_of(10_000);
        let (node, faults) = rig.start_faulty().await;
        faults.delay_writes(Duration::from_millis(10));
        faults.fail_reads(folder, StoreError::NotFound);
        create(&node, &name(0)).await;
        append(&node, &name(0), 0, &"x".repeat(record_bytes)).await;
        for _ in 0..5 {
            delete_a_neighbour(&rig, &node).await;
        }
        rig.host.sleep(Duration::from_secs(30)).await;
        let abandoned = rig.host.count(Event::CompactionAbandoned);
        assert!((2..30).contains(&abandoned), "{abandoned}");

        faults.mend_reads();
        let compacted = rig.host.count(Event::Compacted);
        rig.until("a compaction", async || rig.host.count(Event::Compacted) > compacted).await;
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_only_forks_keep_leave_the_runs_although_their_stream_has_a_retention() {
    let mut rig = rig_with_objects_of(10_000);
    // Each round is in one checkpoint.
    rig.config.checkpoint_every = Duration::from_secs(2);
    let node = &rig.start(1).await[0];
    let settings = Settings { retention: Retention::from_secs(3600).ok(), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    let record = "x".repeat(100_000);
    let fork = |round| StreamName::new(&format!("forks/{round}")).unwrap();
    for round in 0..4 {
        append(node, &name(0), 2 * round, &record).await;
        node.fork(fork(round), Fork::of(name(0))).await.unwrap();
        node.call(name(0), Op::Trim { before: Seq(2 * round + 1) }).await.unwrap();
        append(node, &name(0), 2 * round + 1, "small").await;
        rig.until_trimmed().await;
    }
    delete_a_neighbour(&rig, node).await;
    assert!(!rig.keys("streams/").await.is_empty());
    assert_eq!(read_all(node, &fork(3)).await.unwrap(), ["small", &record]);
}

#[tokio::test(start_paused = true)]
async fn more_objects_than_a_compaction_can_list_are_deleted_without_waiting_for_a_sweep() {
    let mut rig = rig_with_objects_of(0);
    rig.config.tuning.sizes.object_bytes = 500;
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((0..400).map(name));
    join_all(names.iter().map(|name| create(node, name))).await;
    join_all(names.iter().map(|name| append(node, name, 0, "doomed"))).await;
    rig.until("stream objects", async || rig.stream_objects().await == names.len()).await;

    join_all(names.iter().map(|name| node.call(name.clone(), Op::Delete))).await;
    rig.host.sleep(2 * RECLAIM_WITHIN).await;
    assert_eq!(rig.keys("streams/").await, [""; 0]);
    assert!(rig.host.count(Event::OrphanCollected) > 0);
}
