//! An owner dies or is cut off: which node recovers it, and what that node may conclude from its WAL.

use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::Job;
use freshet_core::stream::Refusal;
use freshet_host::Event;
use freshet_node::NodeConfig;
use freshet_rig::faults::Faults;
use freshet_rig::wal::{Harm, WalObject, blank_keys, holders_of_change, wal_objects};
use freshet_rig::{Rig, append, create, name, name_at, read_all, stamped};
use freshet_storage::StoreError;
use freshet_storage::wal::FENCE_BYTES;

/// Starts a node that dies with a stream in three batches of its log, and in no checkpoint.
async fn leave_a_log(rig: &mut Rig) -> NodeEpoch {
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "a").await;
    append(node, &name(0), 1, "b").await;
    node.epoch().unwrap()
}

async fn lose_a_batch(rig: &Rig) {
    for object in holders_of_change(&*rig.store, 1).await {
        object.harm(&*rig.store, Harm::Lost).await;
    }
}

/// Leaves nothing but blanks, so that only a witness can tell that there was a log.
async fn forget_the_log(rig: &Rig) {
    for object in wal_objects(&*rig.store).await {
        object.harm(&*rig.store, Harm::Forgotten).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_is_finished_although_whoever_made_it_is_gone() {
    let mut rig = Rig::new();
    let dead = leave_a_log(&mut rig).await;
    rig.seal(dead).await;
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_sealer_fences_the_window_of_the_dead_node_and_not_its_own() {
    let mut rig = Rig::new();
    leave_a_log(&mut rig).await;
    let window = std::mem::replace(&mut rig.config.tuning.window, 4);
    let _sealer = rig.start(1).await;
    let listed = rig.store.list("log/", "log/".."~").await.unwrap();
    assert_eq!(listed.iter().filter(|it| it.bytes == FENCE_BYTES).count(), usize::from(window));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_log_stops_its_shards_with_a_clear_error() {
    let mut rig = Rig::new();
    leave_a_log(&mut rig).await;
    lose_a_batch(&rig).await;
    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert!(matches!(&read, Err(Refusal::Damaged(why)) if why.contains("log/")), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn the_damage_that_an_overtaken_sealer_sees_counts_for_nothing() {
    let mut rig = Rig::new();
    leave_a_log(&mut rig).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let reading = faults.hold("get log/");
    let slow = rig.try_start_with(faults.clone(), faults).await.unwrap();
    reading.caught(1).await;
    let quick = rig.try_start().await.unwrap();
    rig.until("the recovery", async || rig.host.count(Event::RecoveryFinished) > 0).await;
    rig.until_replayed(&quick).await;

    lose_a_batch(&rig).await;
    drop(reading);
    assert_eq!(read_all(&slow, &name(0)).await.unwrap(), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_sealed_node_does_not_report_damage_when_its_runs_are_collected() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    create(&first, &name(0)).await;
    append(&first, &name(0), 0, "a").await;
    rig.until_trimmed().await;
    let runs = rig.keys("runs/").await;
    first.leave().await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.fail_reads("runs/", StoreError::Failed("500".to_owned()));
    let sealed = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.until("balance", async || sealed.is_balanced()).await;

    let _unaware = faults.hold("sql catch up");
    rig.seal(sealed.epoch().unwrap()).await;
    rig.store.delete(&runs).await.unwrap();
    faults.mend_reads();
    let proposals = faults.calls("sql propose");
    _ = read_all(&sealed, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(faults.calls("sql propose"), proposals);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_hear_the_database_relays_by_the_map_of_its_peers() {
    let rig = Rig::new();
    let (peer, (deaf, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&deaf);
    create(&peer, &name).await;
    let _cut = faults.hold("sql");
    let sealed = deaf.epoch().unwrap();
    rig.until("the seal", async || !peer.map().members.contains_key(&sealed)).await;
    append(&peer, &name, 0, "a").await;
    assert_eq!(read_all(&deaf, &name).await.unwrap(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_cannot_reach_the_store_loses_its_shards_to_an_idle_peer() {
    let rig = Rig::new();
    let (peer, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let _cut = ["put", "get", "list", "delete"].map(|calls| faults.hold(calls));
    create(&peer, &name).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_sealed_gets_no_shards_during_its_probation() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (sealed, since) = (nodes[1].epoch().unwrap(), rig.host.now());
    rig.seal(sealed).await;
    let is_back = || nodes[1].epoch() > Some(sealed) && nodes[1].gauges().shards > 0;
    rig.until("its return", async || is_back()).await;
    assert!(rig.host.now() - since >= Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn shards_do_not_wait_for_the_end_of_everybodys_probation() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (first, second) = (nodes[0].epoch(), nodes[1].epoch());
    rig.seal(first.unwrap()).await;
    rig.until("its return", async || nodes[0].epoch() > first).await;
    rig.seal(second.unwrap()).await;
    let since = rig.host.now();
    rig.until("its return", async || nodes[1].epoch() > second).await;
    create(&nodes[0], &name(0)).await;
    assert!(rig.host.now() - since < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn free_shards_get_an_owner_although_the_coordinator_is_stuck() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let assigning = faults.hold("sql propose");
    let coordinator = rig.try_start_with(faults.clone(), faults).await.unwrap();
    assigning.caught(1).await;

    let elder = rig.try_start().await.unwrap();
    create(&elder, &name(0)).await;
    assert_eq!(elder.map().coordinator(), coordinator.epoch());
}

#[tokio::test(start_paused = true)]
async fn a_recovery_does_not_wait_for_a_listing_of_the_log() {
    let mut rig = Rig::new();
    let dead = leave_a_log(&mut rig).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let _listings = faults.hold("list log/");
    let new_owner = rig.try_start_with(faults.clone(), faults).await.unwrap();
    rig.until("the recovery", async || !new_owner.map().members.contains_key(&dead)).await;
    assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), ["a", "b"]);
}

/// Leaves a log whose batches are carried, or have one copy each. Returns the first append's own object.
async fn leave_a_log_with_carry(rig: &mut Rig, is_carried: bool) -> WalObject {
    if !is_carried {
        (rig.config.log_single_copy, rig.config.tuning.carry_bytes) = (true, 0);
    }
    leave_a_log(rig).await;
    let holders = holders_of_change(&*rig.store, 1).await;
    assert_eq!(holders.len() > 1, is_carried);
    holders[0].clone()
}

#[tokio::test(start_paused = true)]
async fn a_slot_whose_reads_fail_is_passed_over_only_if_another_object_carries_its_batch() {
    for is_carried in [true, false] {
        let mut rig = Rig::new();
        let own = leave_a_log_with_carry(&mut rig, is_carried).await;
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        faults.fail_reads(&own.key, StoreError::Failed("500".to_owned()));
        let new_owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        if !is_carried {
            assert_eq!(read_all(&new_owner, &name(0)).await, Err(Refusal::Unavailable));
            faults.mend_reads();
        }
        assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), ["a", "b"]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 56")]
async fn shards_are_served_in_time_though_the_only_copy_of_a_batch_cannot_be_read() {
    let mut rig = Rig::new();
    let only_copy = leave_a_log_with_carry(&mut rig, false).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.fail_reads(&only_copy.key, StoreError::Failed("500".to_owned()));
    let new_owner = rig.try_start_with(faults.clone(), faults).await.unwrap();
    assert_ne!(read_all(&new_owner, &name(0)).await, Err(Refusal::Unavailable), "bug 56");
}

#[tokio::test(start_paused = true)]
async fn a_free_slot_whose_reads_fail_does_not_hold_up_a_failover() {
    // The first two are in the window that is fenced.
    for free_slot in [0, 20, 48] {
        let mut rig = Rig::new();
        leave_a_log(&mut rig).await;
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let key = &blank_keys(&*rig.store).await[free_slot];
        faults.fail_reads(key, StoreError::Failed("500".to_owned()));
        let began = rig.host.now();
        let new_owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), ["a", "b"]);
        assert!(rig.host.now() - began < Duration::from_secs(10));
        assert_ne!(faults.failed_reads(), 0, "{key} was never read");
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_cannot_hear_the_database_stops_although_its_recovery_is_far_behind() {
    let mut rig = Rig::new();
    let (writer, faults) = rig.start_faulty().await;
    create(&writer, &name(0)).await;
    let _cut = faults.hold("sql");
    let _black_hole = rig.intercept(&writer, "writer");
    let slow = Faults::new(rig.store.clone(), rig.database.clone());
    let reading = slow.hold("get log/");
    rig.config.weight = 0;
    let _sealer = rig.try_start_with(slow.clone(), slow).await.unwrap();
    reading.caught(1).await;

    rig.host.sleep(Duration::from_secs(2)).await;
    let appended = writer.call(name(0), stamped(0, "late")).await;
    assert!(appended.is_err(), "{appended:?}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_larger_than_the_budget_is_recovered_as_several_checkpoints() {
    let mut rig = Rig::new();
    leave_a_log(&mut rig).await;
    let first = rig.start(1).await.remove(0);
    let mut expected = vec!["a".to_owned(), "b".to_owned()];
    for counter in 2..200 {
        expected.push(format!("{counter:10000}"));
        append(&first, &name(0), counter, expected.last().unwrap()).await;
    }
    drop(first);

    (rig.config.memory_bytes, rig.config.tuning.compaction_fan_in) = (8 << 20, 1000);
    let new_owner = &rig.start(1).await[0];
    assert_eq!(read_all(new_owner, &name(0)).await.unwrap(), expected);
    assert!(new_owner.gauges().runs >= 10, "{} runs", new_owner.gauges().runs);
    assert_eq!(rig.verify().await.problems, Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_lost_whole_is_damage_if_a_heartbeat_told_of_it() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    // Long enough for several heartbeats.
    rig.host.sleep(Duration::from_secs(5)).await;
    drop(node);

    forget_the_log(&rig).await;
    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert!(matches!(&read, Err(Refusal::Damaged(why)) if why.contains("log/")), "{read:?}");
}

/// Version 6 of a report whose durable prefix is 1.
const EARLIER_REPORT: &[u8] = &[6, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0];

#[tokio::test(start_paused = true)]
async fn a_heartbeat_from_before_an_upgrade_still_tells_of_a_lost_log() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let epoch = node.epoch().unwrap();
    drop(node);
    rig.database.set_heartbeat(epoch, EARLIER_REPORT.into());

    forget_the_log(&rig).await;
    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert!(matches!(&read, Err(Refusal::Damaged(why)) if why.contains("log/")), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sealer_that_is_sealed_alive_does_not_count_as_a_crash() {
    let mut rig = Rig::new();
    let job = Job::Recovery(leave_a_log(&mut rig).await);
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let reading = faults.hold("get log/");
    let sealer = rig.try_start_with(faults.clone(), faults).await.unwrap();
    reading.caught(1).await;
    let sealed = sealer.epoch().unwrap();
    rig.seal(sealed).await;

    let has_begun_again = || {
        sealer
            .epoch()
            .is_some_and(|now| now > sealed && sealer.map().jobs().is_attempting(now, job))
    };
    rig.until("a second attempt", async || has_begun_again()).await;
    rig.until("the report", async || sealer.map().jobs().crashes(job) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_without_shards_adopts_a_log_that_it_cannot_hold_though_one_query_is_slow() {
    let mut rig = Rig::new();
    let checkpoint_every = Duration::from_secs(3600);
    let (min_writers, writer_load) = (1, std::num::NonZero::new(40_000));
    rig.config = NodeConfig { checkpoint_every, min_writers, writer_load, ..NodeConfig::default() };
    let first = rig.start(1).await.remove(0);
    rig.config.memory_bytes = 8 << 20;
    let (new_owner, faults) = rig.start_faulty().await;
    create(&first, &name(0)).await;
    let text = |_| String::from_iter((0..1200).map(|_| format!("{:x}", rig.host.random())));
    let expected = Vec::from_iter((0..100).map(text));
    for (counter, record) in (0..).zip(&expected) {
        append(&first, &name(0), counter, record).await;
    }

    assert_eq!(new_owner.map().owners(), [first.epoch().unwrap()].into());
    let upload = faults.hold("put runs/");
    drop(first);
    upload.caught(1).await;
    let query = faults.hold("sql catch up");
    drop(upload);
    rig.host.sleep(Duration::from_millis(200)).await;
    drop(query);
    assert!(read_all(&new_owner, &name(0)).await.unwrap() == expected);
}
