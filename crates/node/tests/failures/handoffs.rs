//! What a new owner prefetches before a handoff or a failover gives it its shards.

use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Answer, Create, Expiry, Op, Settings, Start};
use freshet_host::Event;
use freshet_rig::{
    Rig, append, create, hold_last_upload, name, name_at, owns, plan_shard, read_all, soon, stamped,
};
use futures::FutureExt;
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn a_new_owner_has_read_all_it_needs_before_the_release_is_committed() {
    let rig = Rig::new();
    let ((owner, at_owner), (new_owner, at_new_owner)) =
        (rig.start_faulty().await, rig.start_faulty().await);
    let name = name_at(&owner);
    create(&owner, &name).await;
    rig.until_trimmed().await;

    let release = at_owner.hold("sql commit");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.until("the new owner's reading", async || !at_new_owner.calls("get runs/").is_empty())
        .await;
    let _no_more_reading = at_new_owner.hold("get runs/");
    drop(release);
    assert!(matches!(soon(new_owner.call(name, Op::Inspect)).await, Ok(Answer::Found(_))));
}

#[tokio::test(start_paused = true)]
async fn new_owners_read_filters_while_the_log_of_a_dead_node_is_being_fenced() {
    let rig = Rig::new();
    let (owner, (_new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    create(&owner, &name_at(&owner)).await;
    rig.until_trimmed().await;

    let _fences = faults.hold("put log/");
    drop(owner);
    rig.until("the new owner's reading", async || !faults.calls("get runs/").is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_head_is_fetched_while_the_marker_is_saved_and_is_not_used_until_then() {
    let mut rig = Rig::new();
    // Put the head in a compacted run of an idle shard, whose directory is read only on demand.
    rig.config.reclaim_within = Duration::from_secs(1);
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&owner, &name).await;
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;
    rig.host.sleep(Duration::from_secs(61)).await;

    let marker = faults.hold("put marks/");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    marker.caught(1).await;
    let before = faults.calls("get runs/").len();
    let mut answer = new_owner.call(name, Op::Inspect);
    rig.until("the fetch", async || faults.calls("get runs/").len() > before).await;
    marker.caught(2).await;
    assert!((&mut answer).now_or_never().is_none());
    drop(marker);
    assert!(matches!(answer.await, Ok(Answer::Found(_))));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_waits_for_its_shard_prefetches_once_however_often_the_shards_change() {
    let rig = Rig::new();
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (moving, staying) = (name_at(&owner), name_at(&new_owner));
    let marker = faults.hold("put marks/");
    plan_shard(&new_owner, &moving, Plan::Move(new_owner.epoch().unwrap())).await;
    marker.caught(1).await;
    let _waiting = Vec::from_iter((0..100).map(|_| new_owner.call(moving.clone(), Op::Inspect)));

    let checkpoints = rig.host.count(Event::Checkpointed);
    create(&new_owner, &staying).await;
    rig.until("a checkpoint", async || rig.host.count(Event::Checkpointed) > checkpoints).await;
    assert_eq!(rig.host.count(Event::HeadPrefetched), 100);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_to_move_is_served_while_the_backlog_of_an_outage_is_worked_off() {
    let mut rig = Rig::new();
    rig.config.tuning.checkpoint_bytes = 1024;
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = name_at(&owner);
    create(&owner, &name).await;
    rig.until_trimmed().await;

    let outage = faults.hold("put runs/");
    for counter in 0..20 {
        append(&owner, &name, counter, &"x".repeat(5000)).await;
    }
    plan_shard(&owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.host.sleep(Duration::from_millis(500)).await;
    let mut commit = faults.hold("sql commit");
    drop(outage);
    commit.caught(1).await;
    for _ in 0..3 {
        let upload = faults.hold("put runs/");
        drop(commit);
        upload.caught(1).await;
        commit = faults.hold("sql commit");
        drop(upload);
        commit.caught(1).await;
    }
    append(&owner, &name, 20, "meanwhile").await;

    drop(commit);
    rig.until("the move", async || owns(&new_owner, &name)).await;
    assert_eq!(read_all(&new_owner, &name).await.unwrap().len(), 21);
}

/// The new owner hangs just after it has said that it is ready. The reader is between two long-polls.
#[tokio::test(start_paused = true)]
async fn the_last_records_before_a_move_reach_a_tail_without_the_new_owner() {
    let rig = Rig::new();
    let ((owner, at_owner), (new_owner, at_new_owner)) =
        (rig.start_faulty().await, rig.start_faulty().await);
    let name = name_at(&owner);
    create(&owner, &name).await;
    rig.until_trimmed().await;

    let (log, upload) = (at_owner.hold("put log/"), at_owner.hold("put runs/"));
    let last = owner.call(name.clone(), stamped(0, "last"));
    log.caught(1).await;
    plan_shard(&owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.host.sleep(Duration::from_millis(500)).await;
    let _hung = at_new_owner.hold("");
    drop(log);
    last.await.unwrap();
    let acknowledged = rig.host.now();
    let poll = async { owner.tail(name.clone(), Start::Oldest).next().await };
    let (chunk, ()) = futures::join!(poll, async {
        upload.caught(1).await;
        rig.host.sleep(Duration::from_millis(50)).await;
        drop(upload);
    });
    assert!(chunk.unwrap().bodies().eq([b"last"]));
    let took = rig.host.now() - acknowledged;
    assert!(took < Duration::from_millis(500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_being_released_serves_no_read_that_would_be_logged_or_stale() {
    let rig = Rig::new();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let (map, plain) = (owner.map(), name_at(&owner));
    let shard = map.shard_of(owner.seed().hash(&plain)).range;
    let is_beside = |name: &_| *name != plain && shard.contains(owner.seed().hash(name));
    let expiring = (0..).map(name).find(is_beside).unwrap();
    let settings = Settings { expiry: Expiry::Idle { seconds: 60 }, ..Settings::default() };
    owner
        .call(expiring.clone(), Op::Create(Create { settings, ..Create::default() }))
        .await
        .unwrap();
    create(&owner, &plain).await;

    let release = faults.hold_answers("sql commit command");
    let upload = hold_last_upload(&owner, &faults, &new_owner, &plain).await;
    let mut tail = owner.tail(expiring, Start::Oldest);
    assert!(rig.host.timeout(Duration::from_secs(1), tail.next()).await.is_none());
    // The old owner's relay must not hear of the release either.
    let news = faults.hold("sql catch up");
    drop(upload);
    release.caught(1).await;
    append(&new_owner, &plain, 0, "at the new owner").await;
    let (read, ()) = futures::join!(read_all(&owner, &plain), async {
        rig.host.sleep(Duration::from_secs(1)).await;
        drop((news, release));
    });
    assert_eq!(read.unwrap(), ["at the new owner"]);
}

#[tokio::test(start_paused = true)]
async fn the_heads_of_active_streams_reach_their_new_owner_in_bulk() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.directory_block_bytes = 256;
    rig.config.reclaim_within = Duration::from_secs(1);
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (map, moving) = (owner.map(), name_at(&owner));
    let shard = map.shard_of(owner.seed().hash(&moving)).range;
    let names = (0..20_000).map(name).filter(|name| shard.contains(owner.seed().hash(name)));
    let names = Vec::from_iter(names);
    join_all(names.iter().map(|name| create(&owner, name))).await;
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;

    plan_shard(&new_owner, &moving, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.until("the move", async || owns(&new_owner, &moving)).await;
    join_all(names.iter().map(|name| append(&new_owner, name, 0, "moved"))).await;
    assert!(names.len() > 500 && faults.calls("get runs/").len() < 10);
}

#[tokio::test(start_paused = true)]
async fn a_shard_with_traffic_stays_open_while_its_new_owner_gets_ready_but_not_for_ever() {
    let rig = Rig::new();
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&owner, &name).await;
    for counter in 0..100 {
        append(&owner, &name, counter, "busy").await;
    }

    let _slow = faults.hold("get runs/");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    assert!(owns(&owner, &name));
    rig.until("the move", async || owns(&new_owner, &name)).await;
}

#[tokio::test(start_paused = true)]
async fn the_requests_that_piled_up_in_a_handoff_do_not_make_a_shard_look_hot() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (name, new_owner) = (name_at(&nodes[0]), nodes[1].epoch().unwrap());
    create(&nodes[0], &name).await;
    rig.until_trimmed().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    plan_shard(&nodes[1], &name, Plan::Move(new_owner)).await;
    rig.until("the move", async || owns(&nodes[1], &name)).await;
    join_all((0..1000).map(|_| nodes[1].call(name.clone(), Op::Inspect))).await;

    rig.host.sleep(Duration::from_millis(900)).await;
    let loads = &nodes[0].heartbeats()[&new_owner].report.loads;
    let ops_per_s: u32 = loads.iter().map(|load| load.ops_per_s).sum();
    assert!((1..100).contains(&ops_per_s), "{ops_per_s}");
}

#[tokio::test(start_paused = true)]
async fn a_shards_filters_do_not_queue_behind_the_cold_streams_of_one_that_came_before() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.directory_block_bytes = 64;
    // Each block has a GET of its own, so that they queue.
    rig.config.tuning.segment_bytes = 0;
    // Put the heads in compacted runs of idle shards, whose directories are read only on demand.
    rig.config.reclaim_within = Duration::from_secs(1);
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (map, first) = (owner.map(), name_at(&owner));
    let shard = map.shard_of(owner.seed().hash(&first)).range;
    let owned = (0..40_000).map(name).filter(|name| owns(&owner, name));
    let (cold, others): (Vec<_>, Vec<_>) =
        owned.partition(|name| shard.contains(owner.seed().hash(name)));
    join_all(cold.iter().chain(&others[..1]).map(|name| create(&owner, name))).await;
    rig.host.sleep(Duration::from_secs(70)).await;
    let to_new_owner = Plan::Move(new_owner.epoch().unwrap());
    plan_shard(&new_owner, &first, to_new_owner).await;
    rig.until("the move", async || owns(&new_owner, &first)).await;
    soon(new_owner.call(first, Op::Inspect)).await.unwrap();

    let reads = faults.hold("get runs/");
    let _waiting = Vec::from_iter(cold.into_iter().map(|name| new_owner.call(name, Op::Inspect)));
    reads.caught(256).await;
    plan_shard(&new_owner, &others[0], to_new_owner).await;
    assert!(rig.host.timeout(Duration::from_millis(500), reads.caught(257)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_handoff_needs_no_get_for_each_active_stream_that_lies_among_idle_ones() {
    let mut rig = Rig::new();
    // Put the heads in compacted runs whose directories, like those of millions of streams, are not
    // prefetched and have more blocks than there are active streams.
    rig.config.tuning.sizes.directory_block_bytes = 256;
    rig.config.reclaim_within = Duration::from_secs(1);
    let owner = rig.start(1).await.remove(0);
    let mut names = Vec::from_iter((0..20_000).map(name));
    names.sort();
    for names in names.chunks(2000) {
        join_all(names.iter().map(|name| create(&owner, name))).await;
    }
    rig.host.sleep(Duration::from_secs(70)).await;

    drop(owner);
    let (new_owner, faults) = rig.start_faulty().await;
    faults.delay_reads(Duration::from_millis(90));
    let active = Vec::from_iter(names.iter().step_by(10));
    let before = faults.calls("get runs/").len();
    join_all(active.iter().map(|name| append(&new_owner, name, 0, "next"))).await;
    let gets = faults.calls("get runs/").len() - before;
    assert_eq!(rig.host.count(Event::StreamLoaded), active.len() as u64);
    assert!(gets < active.len() / 10, "{gets} GETs for {} streams", active.len());
}
