//! Large records: no single request to the store limits how fast a node takes them.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::Plan;
use freshet_core::stream::{Answer, Append, Op};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_host::{Event, Host};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, append, create, impatient, name, plan_shard, read_all, stamped};
use futures::future::join_all;

/// Less than any timeout, so that no held request has been sent again yet.
const A_MOMENT: Duration = Duration::from_millis(100);

/// A rig whose objects are of 64 KiB, so that a checkpoint of a few hundred is large.
fn with_small_objects() -> Rig {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.object_bytes = 64 << 10;
    rig.config.stream_object_bytes = 2 << 10;
    rig
}

/// Text that compresses by no more than half.
fn random_text(host: &Host, bytes: usize) -> String {
    (0..bytes / 16).map(|_| format!("{:016x}", host.random())).collect()
}

fn random_append(host: &Host, bytes: usize) -> Op {
    let body = Vec::from_iter((0..bytes / 8).flat_map(|_| host.random().to_le_bytes()));
    Op::Append(Append { bodies: Bodies::one(&body).unwrap(), ..Append::default() })
}

/// Appends the records at once, with producer counters from `first` on.
async fn append_all(node: &Node, name: &StreamName, first: usize, records: &[String]) {
    let numbered = (first as u64..).zip(records);
    join_all(numbered.map(|(counter, record)| append(node, name, counter, record))).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_stream_is_checkpointed_in_parallel_parts_that_no_compaction_copies() {
    let rig = with_small_objects();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let records = Vec::from_iter((0..16 * 20).map(|_| random_text(&rig.host, 8000)));

    let uploads = faults.hold("put streams/");
    append_all(&node, &name(0), 0, &records[..16]).await;
    uploads.caught(1).await;
    rig.host.sleep(A_MOMENT).await;
    assert_eq!(faults.calls("put streams/").len(), 8);
    drop(uploads);

    for first in (16..records.len()).step_by(16) {
        rig.until_trimmed().await;
        append_all(&node, &name(0), first, &records[first..first + 16]).await;
    }
    rig.until_trimmed().await;
    assert!(rig.host.count(Event::Compacted) > 0);
    // Each object has a blank before it.
    assert_eq!(faults.calls("put streams/").len(), 2 * 8 * 20);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), records);
    assert!(rig.verify().await.problems.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_tables_of_a_large_checkpoint_are_uploaded_in_parallel() {
    let rig = with_small_objects();
    let (node, faults) = rig.start_faulty().await;
    join_all((0..200).map(async |stream| create(&node, &name(stream)).await)).await;
    rig.until_trimmed().await;

    let uploads = faults.hold("put runs/");
    let before = faults.calls("put runs/").len();
    let record = random_text(&rig.host, 1024);
    join_all((0..200).map(async |stream| append(&node, &name(stream), 0, &record).await)).await;
    uploads.caught(1).await;
    rig.host.sleep(A_MOMENT).await;
    assert!(faults.calls("put runs/").len() > before + 1);
    assert!(faults.calls("put streams/").is_empty());
}

#[tokio::test(start_paused = true)]
async fn checkpoints_overlap_under_a_heavy_load_and_a_split_waits_for_them() {
    let mut rig = Rig::new();
    rig.config.tuning.checkpoint_bytes = 1 << 10;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.until_trimmed().await;

    let uploads = faults.hold("put runs/");
    let before = faults.calls("put runs/").len();
    let records = Vec::from_iter((0..6).map(|_| random_text(&rig.host, 8000)));
    for (counter, record) in (0..).zip(&records) {
        append(&node, &name(0), counter, record).await;
    }
    rig.host.sleep(A_MOMENT * 2).await;
    assert_eq!(faults.calls("put runs/").len(), before + 4);

    let splits = rig.host.count(Event::ShardSplit);
    plan_shard(&node, &name(0), Plan::Split).await;
    rig.host.sleep(A_MOMENT * 2).await;
    assert_eq!(rig.host.count(Event::ShardSplit), splits);
    drop(uploads);
    rig.until("the split", async || rig.host.count(Event::ShardSplit) > splits).await;
    rig.until_trimmed().await;
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), records);
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_taken_whole_and_spread_over_several_log_objects() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;

    let _untrimmed = faults.hold("sql commit");
    let op = random_append(&rig.host, 1 << 20);
    let streams = node.streams(impatient(Tenant::DEFAULT));
    let answers = join_all((0..48).map(|_| streams.call(name(0), op.clone()))).await;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    let objects = rig.store.list("log/", "log/".."~").await.unwrap();
    assert!(objects.iter().all(|object| object.bytes < 16 << 20), "{objects:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_is_sent_again_only_once_it_has_had_time_to_transfer() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;

    // By then the idle batch is written. The blanks of further keys are not counted.
    rig.host.sleep(Duration::from_secs(1)).await;
    let keys = rig.keys("log/").await;
    let writes = || keys.iter().map(|key| faults.calls(&format!("put {key}")).len()).sum::<usize>();
    let upload = faults.hold("put log/");
    let before = writes();
    let _answer = node.call(name(0), random_append(&rig.host, 8 << 20));
    upload.caught(1).await;
    rig.host.sleep(Duration::from_millis(350)).await;
    assert_eq!(writes(), before + 2, "only the two copies that make it durable");
    rig.host.sleep(Duration::from_millis(100)).await;
    assert_eq!(writes(), before + 3);
}

#[tokio::test(start_paused = true)]
async fn one_stuck_put_among_large_batches_holds_up_no_append() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;

    let round_trip = Duration::from_millis(90);
    faults.delay_writes(round_trip);
    let key = rig.keys("log/").await.remove(24);
    let stuck = faults.hold(format!("put {key}").leak());
    let op = random_append(&rig.host, 1 << 20);
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_millis(8) * number).await;
        let sent = rig.host.now();
        node.call(name(0), op.clone()).await.unwrap();
        rig.host.now() - sent
    };
    let longest = join_all((0..90).map(append)).await.into_iter().max().unwrap();
    stuck.caught(1).await;
    assert!(longest < 2 * round_trip, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_append_waits_for_its_predecessor_though_large_appends_fill_the_node() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 256 << 20;
    let (node, faults) = rig.start_faulty().await;
    join_all([name(0), name(1)].iter().map(|name| create(&node, name))).await;
    append(&node, &name(1), 0, "first").await;

    let uploads = faults.hold("put log/");
    let op = random_append(&rig.host, 1 << 20);
    let others = join_all((0..18).map(|_| node.call(name(0), op.clone())));
    let record = random_text(&rig.host, 256 << 10);
    let early = node.ordered_calls().call(name(1), stamped(2, &record));
    rig.host.sleep(A_MOMENT).await;
    let late = node.ordered_calls().call(name(1), stamped(1, &record));
    drop(uploads);
    assert!(others.await.iter().all(Result::is_ok));
    assert_eq!([late.await.err(), early.await.err()], [None, None]);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_cuts_more_batches_makes_its_keys_further_ahead() {
    let mut rig = Rig::new();
    (rig.config.log_puts_follow_load, rig.config.checkpoint_every) =
        (true, Duration::from_secs(60));
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let record = "x".repeat(1 << 20);
    let append = async |counter: u32| {
        rig.host.sleep(Duration::from_millis(10) * counter).await;
        append(&node, &name(0), counter.into(), &record).await
    };
    join_all((0..80).map(append)).await;
    let puts = faults.calls("put log/").len();
    let keys = rig.keys("log/").await.len();
    // Each key has had a blank, so the other PUTs were those of slots.
    assert!(keys - (puts - keys) > 200, "{keys} keys for {puts} PUTs");
}

/// Kills a node whose WAL has 120 MB, in batches of 3 MB that each have three objects.
async fn leave_large_batches(rig: &mut Rig) {
    (rig.config.checkpoint_every, rig.config.memory_bytes) = (Duration::from_secs(3600), 8 << 30);
    rig.config.tuning.checkpoint_bytes = 1 << 30;
    let dead = rig.start(1).await.remove(0);
    create(&dead, &name(0)).await;
    let op = random_append(&rig.host, 1_000_000);
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_millis(7) * number).await;
        dead.call(name(0), op.clone()).await.unwrap();
    };
    join_all((0..120).map(append)).await;
}

/// Returns the bytes that such a node's successor has read of the WAL once it serves all records. The large reads of every
/// `stuck`th key get no answer.
async fn recover_large_batches(stuck: Option<usize>) -> usize {
    let mut rig = Rig::new();
    let store = ShortStore::install(&mut rig);
    leave_large_batches(&mut rig).await;

    store.limits.lock().large_log_gets_stuck_at = stuck;
    let (node, began) = (rig.start(1).await.remove(0), rig.host.now());
    let found = node.call(name(0), Op::Inspect).await;
    assert!(matches!(found, Ok(Answer::Found(info)) if info.next == Seq(120)));
    assert!(rig.host.now() - began < Duration::from_secs(8));
    store.traffic.lock().log_bytes_read
}

#[tokio::test(start_paused = true)]
async fn a_recovery_fetches_few_of_a_large_batchs_copies() {
    let read = recover_large_batches(None).await;
    assert!(read < 340_000_000, "{read}");
}

#[tokio::test(start_paused = true)]
async fn a_recovery_takes_another_copy_in_place_of_one_that_never_comes() {
    recover_large_batches(Some(7)).await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_writes_the_checkpoints_of_a_long_log_in_parallel() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let records = Vec::from_iter((0..10).map(|_| random_text(&rig.host, 8000)));
    let dead = rig.start(1).await.remove(0);
    create(&dead, &name(0)).await;
    for (counter, record) in (0..).zip(&records) {
        append(&dead, &name(0), counter, record).await;
    }
    drop(dead);

    rig.config.tuning.checkpoint_bytes = 16 << 10;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let uploads = faults.hold("put runs/");
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    uploads.caught(1).await;
    rig.host.sleep(A_MOMENT).await;
    assert_eq!(faults.calls("put runs/").len(), records.len());
    drop(uploads);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), records);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_little_memory_soon_takes_over_large_records() {
    let mut rig = Rig::new();
    leave_large_batches(&mut rig).await;

    (rig.config.memory_bytes, rig.config.tuning.checkpoint_bytes) = (1 << 30, 32 << 20);
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.delay_reads(A_MOMENT);
    faults.delay_writes(A_MOMENT);
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let began = rig.host.now();
    let found = node.call(name(0), Op::Inspect).await;
    assert!(matches!(found, Ok(Answer::Found(info)) if info.next == Seq(120)));
    let took = rig.host.now() - began;
    assert!(took < Duration::from_secs(2), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_can_hold_only_a_third_of_a_wal_of_large_records_takes_it_over_in_time() {
    let mut rig = Rig::new();
    leave_large_batches(&mut rig).await;

    (rig.config.memory_bytes, rig.config.tuning.checkpoint_bytes) = (256 << 20, 32 << 20);
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.delay_reads(A_MOMENT);
    faults.delay_writes(A_MOMENT);
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let began = rig.host.now();
    while node.call(name(0), Op::Inspect).await.is_err() {}
    let took = rig.host.now() - began;
    assert!(took < Duration::from_secs(10), "bug 830: {took:?}");

    rig.until_replayed(&node).await;
    let found = node.call(name(0), Op::Inspect).await;
    assert!(matches!(found, Ok(Answer::Found(info)) if info.next == Seq(120)));
}
