//! How objects get into the bucket, and what must be true before they are garbage collected.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Answer, Create, Info, Op, Refusal, Start};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name, name_at, owns, plan_shard, read_all, soon};
use futures::future::join_all;

/// Names that are spread over the shard of the first.
fn neighbours(node: &Node) -> Vec<StreamName> {
    let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
    (0..).map(name).filter(|other| shard(other) == shard(&name(0))).take(40).collect()
}

#[tokio::test(start_paused = true)]
async fn a_stream_object_stays_until_its_removal_is_committed() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(6));
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "doomed").await;
    rig.until("a stream object", async || rig.stream_objects().await == 1).await;

    let compaction = faults.hold("sql commit compaction");
    node.call(name(0), Op::Trim { before: Seq(1) }).await.unwrap();
    compaction.caught(3).await;
    assert_eq!(rig.keys("streams/").await.len(), 1);
    drop(compaction);
    rig.until("no stream object", async || rig.keys("streams/").await.is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn no_upload_that_was_given_up_on_can_land_on_a_committed_object() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let uploads = faults.hold("put runs/");
    create(&node, &name(0)).await;
    uploads.caught(3).await;
    assert_eq!(BTreeSet::from_iter(faults.calls("put runs/")).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn both_halves_of_a_split_shard_keep_its_runs() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let names = neighbours(&node);
    for name in &names {
        create(&node, name).await;
    }
    rig.until_trimmed().await;
    plan_shard(&node, &names[0], Plan::Split).await;
    rig.until("the split", async || rig.host.count(Event::ShardSplit) > 0).await;
    drop(node);

    let new_owner = &rig.start(1).await[0];
    for name in &names {
        assert_eq!(read_all(new_owner, name).await, Ok(Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_stays_while_a_shard_of_another_node_refers_to_it() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let first = &rig.start(1).await[0];
    let names: Vec<_> = (0..200).map(name).collect();
    join_all(names.iter().map(|name| create(first, name))).await;
    rig.until_trimmed().await;
    let second = &rig.start(1).await[0];

    // Every shard of the first node compacts the checkpoint away.
    let stays = |name: &&_| owns(first, name);
    join_all(names.iter().filter(stays).map(|name| append(first, name, 0, "a"))).await;
    let settled = || rig.host.count(Event::Compacted) > 0 && first.gauges().compactions_due == 0;
    rig.until("the compactions", async || settled()).await;
    rig.until("no garbage", async || rig.verify().await.unreferenced.is_empty()).await;
    assert!(second.gauges().runs > 0);
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_outlives_a_compaction_that_leaves_out_an_older_run() {
    let mut rig = Rig::new();
    (rig.config.tuning.compaction_fan_in, rig.config.tuning.lowest_tier_bytes) = (2, 1000);
    let node = rig.start(1).await.remove(0);
    let names = neighbours(&node);
    // Bytes that do not compress put the first run in a tier of its own.
    let bulk: String = (0..2000).map(|_| format!("{:x}", rig.host.random())).collect();
    futures::join!(create(&node, &names[0]), append(&node, &names[0], 0, &bulk));
    rig.until_trimmed().await;
    node.call(names[0].clone(), Op::Delete).await.unwrap();
    rig.until_trimmed().await;
    create(&node, &names[1]).await;
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;
    assert_eq!(node.gauges().runs, 2);
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &names[0]).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_object_is_deleted_under_it_reads_again() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(1));
    rig.config.idle_after = Duration::from_millis(100);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "a").await;
    // The node reads an object back once it has replaced the blank.
    rig.until("a stream object", async || !faults.calls("get streams/").is_empty()).await;
    assert_eq!(rig.keys("streams/").await.len(), 1);
    rig.until("eviction", async || node.gauges().warm_streams == 0).await;

    let fetch = faults.hold("get streams/");
    let deletion = async {
        fetch.caught(1).await;
        node.call(name(0), Op::Delete).await.unwrap();
        rig.until("no stream object", async || rig.keys("streams/").await.is_empty()).await;
        drop(fetch);
    };
    let (read, ()) = futures::future::join(read_all(&node, &name(0)), deletion).await;
    assert_eq!(read, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_sweep_judges_by_the_database_as_it_is_after_the_listing() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    let (_coordinator, faults) = rig.start_faulty().await;
    let listing = faults.hold("list runs/");
    listing.caught(1).await;

    let newcomer = &rig.start(1).await[0];
    create(newcomer, &name_at(newcomer)).await;
    rig.until_trimmed().await;
    drop(listing);
    // The next sweep begins when that one is over.
    faults.hold("list log/").caught(1).await;
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn each_creation_of_a_name_has_an_id_of_its_own_in_the_keys_of_its_objects() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(1));
    let (node, mut ids) = (&rig.start(1).await[0], Vec::new());
    for _ in 0..2 {
        let created = node.call(name(0), Op::Create(Create::default())).await;
        let Ok(Answer::Created(Info { id, .. })) = created else { panic!("{created:?}") };
        append(node, &name(0), 0, "a").await;
        let is_own = |key: &String| key.contains(&format!("-{id}-"));
        rig.until("its object", async || rig.keys("streams/").await.iter().any(is_own)).await;
        node.call(name(0), Op::Delete).await.unwrap();
        ids.push(id);
    }
    assert_ne!(ids[0], ids[1]);
}

#[tokio::test(start_paused = true)]
async fn the_largest_record_passes_through_links_failover_and_compaction_on_small_nodes() {
    let mut rig = Rig::new();
    (rig.config.memory_bytes, rig.config.reclaim_within) = (64 << 20, Duration::from_secs(1));
    let mut nodes = rig.start(2).await;
    let (owner, relay) = (nodes.remove(0), nodes.remove(0));
    let (name, record) = (name_at(&owner), "x".repeat(Bodies::MAX_RECORD_BYTES));
    create(&relay, &name).await;
    let mut tail = relay.tail(name.clone(), Start::Oldest);
    tail.next().await.unwrap();
    append(&relay, &name, 0, &record).await;
    assert!(soon(tail.next()).await.unwrap().bodies().eq([record.as_bytes()]));

    drop(owner);
    rig.until("a stream object", async || rig.stream_objects().await > 0).await;
    assert!(read_all(&relay, &name).await.unwrap() == [record]);
}
