//! What two objects for each batch withstand, and where keys that are used again make a WAL weaker.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::stream::Refusal;
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::wal::{Harm, WalMark, WalObject, blank_keys, wal_objects};
use freshet_rig::{Rig, SKIPPED, append, create, history, name, read_all};
use freshet_storage::{Put, StoreError};
use futures::FutureExt;
use futures::future::join_all;

const RECORDS: [&str; 3] = ["a", "b", "c"];

/// A node with an empty stream, whose records stay in the WAL.
async fn start() -> (Rig, Node, Arc<Faults>) {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    (rig, node, faults)
}

/// Appends [`RECORDS`], one each `pause`, and kills the node at the last answer. No heartbeat tells of them.
/// Returns the objects that it has written for them.
async fn append_and_die(rig: &Rig, node: Node, faults: &Faults, pause: Duration) -> Vec<WalObject> {
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    std::mem::forget((faults.hold("sql"), faults.hold("put progress/")));
    faults.delay_writes(Duration::from_millis(50));
    let appends = (0..).zip(RECORDS).map(async |(counter, record): (u32, _)| {
        rig.host.sleep(pause * counter).await;
        append(&node, &name(0), counter.into(), record).await;
    });
    join_all(appends).await;
    drop(node);
    before.later_objects(&*rig.store).await
}

async fn read_after_failover(rig: &Rig) -> Result<Vec<String>, Refusal> {
    read_all(&rig.try_start().await.unwrap(), &name(0)).await
}

/// The writer is busy, so that its batches carry each other, or idle between the appends.
async fn assert_withstands_any_one(read: impl AsyncFn(&Rig) -> Result<Vec<String>, Refusal>) {
    for pause in [20, 150].map(Duration::from_millis) {
        for harm in Harm::ALL {
            for victim in 0.. {
                let (rig, node, faults) = start().await;
                let objects = append_and_die(&rig, node, &faults, pause).await;
                let Some(object) = objects.get(victim) else { break };
                object.harm(&*rig.store, harm).await;
                let read = read(&rig).await;
                let is_whole = read.as_ref().is_ok_and(|records| *records == RECORDS);
                assert!(is_whole, "{harm:?} slot {}, {pause:?} apart: {read:?}", object.slot);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_loses_no_record_to_any_one_lost_forgotten_or_corrupted_object() {
    assert_withstands_any_one(read_after_failover).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_loses_no_record_to_any_one_lost_forgotten_or_corrupted_object() {
    assert_withstands_any_one(async |rig| {
        lose_and_rebuild(rig).await;
        read_after_failover(rig).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_loses_no_record_to_any_one_lost_forgotten_or_corrupted_object() {
    assert_withstands_any_one(async |rig| {
        let vault = Vault::of(rig);
        let (_rig, restored) = vault.restore(&vault.take().await).await;
        read_all(&restored, &name(0)).await
    })
    .await;
}

/// A node that has begun the second lap of its ring, and the objects of its first.
async fn start_second_lap() -> (Rig, Node, Arc<Faults>, Vec<WalObject>) {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    faults.record_wal_puts();
    create(&node, &name(0)).await;
    create(&node, &name(1)).await;
    for counter in 0..10_000 {
        append(&node, &name(1), counter, "filler").await;
        if counter % 50 == 0 {
            let objects = wal_objects(&*rig.store).await;
            if !objects.iter().all(WalObject::is_of_first_lap) {
                return (rig, node, faults, objects);
            }
        }
    }
    panic!("no key was used again");
}

/// Puts back what the object's key held a lap earlier. A store that forgets the write does that, and so does
/// a late PUT to a store that has begun to ignore conditions.
async fn roll_back(rig: &Rig, object: &WalObject, first_lap: &[WalObject]) {
    let earlier = first_lap.iter().find(|it| it.key == object.key).unwrap();
    assert!(earlier.slot < object.slot && object.is_in(&*rig.store).await);
    earlier.restore(&*rig.store).await;
}

#[tokio::test(start_paused = true)]
async fn no_record_is_lost_if_any_one_key_goes_back_to_its_earlier_lap() {
    for victim in 0.. {
        let (rig, node, faults, first_lap) = start_second_lap().await;
        let objects = append_and_die(&rig, node, &faults, Duration::from_millis(20)).await;
        let Some(object) = objects.get(victim) else { break };
        roll_back(&rig, object, &first_lap).await;
        assert_eq!(read_after_failover(&rig).await.unwrap(), RECORDS);
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_writers_last_object_shows_that_all_keys_with_a_record_have_gone_back_a_lap() {
    let (rig, node, faults, first_lap) = start_second_lap().await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    let _silence = (faults.hold("sql"), faults.hold("put progress/"));
    append(&node, &name(0), 0, "paid").await;
    rig.host.sleep(Duration::from_millis(300)).await;
    drop(node);
    for object in before.later_objects(&*rig.store).await.iter().filter(|it| !it.batches.is_empty())
    {
        roll_back(&rig, object, &first_lap).await;
    }
    let read = read_after_failover(&rig).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn no_late_duplicate_of_a_put_replaces_anything() {
    let (rig, node, faults, _) = start_second_lap().await;
    append_and_die(&rig, node, &faults, Duration::ZERO).await;
    let puts = faults.wal_puts();
    assert!(puts.iter().any(|(.., mode)| *mode == Put::IfAbsent));
    for (key, body, mode) in puts {
        assert!(rig.store.put(&key, body, mode).await.is_err(), "{key}");
    }
    assert_eq!(read_after_failover(&rig).await.unwrap(), RECORDS);
}

#[tokio::test(start_paused = true)]
async fn a_batch_beyond_the_limit_on_carry_outlasts_any_one_of_its_objects() {
    for (harm, victim) in Harm::ALL.into_iter().flat_map(|harm| [(harm, 0), (harm, 1)]) {
        let mut rig = Rig::new();
        rig.config.tuning.carry_bytes = 1000;
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _silence = faults.hold("sql");
        let record = String::from_iter((0..2000).map(|_| format!("{:x}", rig.host.random())));
        append(&node, &name(0), 0, &record).await;
        drop(node);
        let mut holders = before.later_objects(&*rig.store).await;
        holders.retain(|it| !it.batches.is_empty());
        holders[victim].harm(&*rig.store, harm).await;
        assert_eq!(read_after_failover(&rig).await.unwrap(), [record], "{harm:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_writer_without_carry_makes_up_for_the_copies_that_lost_keys_have_refused() {
    for lost in [4..5, 4..8] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        rig.config.tuning.carry_bytes = 0;
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let epoch = node.epoch();
        rig.store.delete(&blank_keys(&*rig.store).await[lost]).await.unwrap();
        faults.delay_writes(Duration::from_millis(50));
        join_all((0..50).map(async |counter: u32| {
            rig.host.sleep(Duration::from_millis(10) * counter).await;
            append(&node, &name(0), counter.into(), "x").await;
        }))
        .await;
        assert!(node.epoch() == epoch && rig.host.count(Event::SlotFoundSpoiled) > 0);
        let objects = wal_objects(&*rig.store).await;
        for batch in objects.iter().flat_map(|it| &it.batches) {
            assert!(objects.iter().filter(|it| it.batches.contains(batch)).count() > 1, "{batch}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_lost_unused_key_stops_no_shard_and_nor_do_any_beyond_the_window() {
    let window = usize::from(Rig::new().config.tuning.window);
    for lost in [0..1, 1..2, window - 1..window, window..2 * window] {
        let (rig, node, faults) = start().await;
        append_and_die(&rig, node, &faults, Duration::ZERO).await;
        rig.store.delete(&blank_keys(&*rig.store).await[lost]).await.unwrap();
        assert_eq!(read_after_failover(&rig).await.unwrap(), RECORDS);
    }
}

/// They may have held both copies of a batch.
#[tokio::test(start_paused = true)]
async fn two_lost_unused_keys_stop_the_shards_and_a_resume_keeps_every_record() {
    let (rig, node, faults) = start().await;
    let dead = node.epoch().unwrap();
    append_and_die(&rig, node, &faults, Duration::ZERO).await;
    rig.store.delete(&blank_keys(&*rig.store).await[..2]).await.unwrap();
    let node = rig.try_start().await.unwrap();
    rig.until("the stop", async || node.map().has_stopped(dead)).await;
    let read = read_all(&node, &name(0)).await;
    assert!(
        matches!(&read, Err(Refusal::Damaged(why)) if why.contains("held the last records or were unused")),
        "{read:?}"
    );
    node.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the end of the stop", async || !node.map().has_stopped(dead)).await;
    assert_eq!(history(&node, &name(0)).await, [&RECORDS[..], &[SKIPPED]].concat());
}

#[tokio::test(start_paused = true)]
async fn a_running_writer_goes_on_past_unused_keys_that_are_lost_or_torn() {
    for is_torn in [false, true] {
        let (rig, node, _) = start().await;
        let epoch = node.epoch();
        for key in &blank_keys(&*rig.store).await[..3] {
            rig.store.delete(std::slice::from_ref(key)).await.unwrap();
            if is_torn {
                rig.store.put(key, Vec::new(), Put::IfAbsent).await.unwrap();
            }
        }
        for (counter, record) in (0..).zip(RECORDS) {
            append(&node, &name(0), counter, record).await;
        }
        assert_eq!(node.epoch(), epoch);
        drop(node);
        assert_eq!(read_after_failover(&rig).await.unwrap(), RECORDS);
    }
}

/// The two histories are one until the writer dies. Then the address stays with the replica, or goes back.
#[tokio::test(start_paused = true)]
async fn a_current_replica_looks_like_its_original_and_a_recovery_reports_what_went_astray() {
    for goes_back in [false, true] {
        let (mut rig, node, faults) = start().await;
        let replica = rig.copy().await.store;
        faults.swap_store(replica.clone());
        append(&node, &name(0), 0, "astray").await;
        drop(node);
        if goes_back {
            let read = read_after_failover(&rig).await;
            assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
        } else {
            rig.store = replica;
            assert_eq!(read_after_failover(&rig).await.unwrap(), ["astray"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_finds_the_rings_that_a_writer_began_without_the_database_or_a_report() {
    let (rig, node, faults) = start().await;
    let _silence = (faults.hold("sql"), faults.hold("put progress/"));
    let is_of_first_ring = |it: &WalObject| it.key.contains("/r000000000000-");
    let mut records = 0;
    while wal_objects(&*rig.store).await.iter().all(is_of_first_ring) {
        assert!(records < 10_000, "no second ring was begun");
        for _ in 0..100 {
            append(&node, &name(0), records, "x").await;
            records += 1;
        }
    }
    drop(node);
    assert_eq!(read_after_failover(&rig).await.unwrap().len() as u64, records);
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_every_key_is_noticed_however_soon_after_a_first_adoption_it_comes() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let blanks = faults.hold("put log/");
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.until("the adoption", async || node.is_balanced()).await;
    let _outage = faults.hold("sql");
    drop(blanks);
    create(&node, &name(0)).await;
    drop(node);
    rig.store.delete(&rig.keys("log/").await).await.unwrap();
    let read = read_after_failover(&rig).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

/// The two objects of one append, whose writer dies at the answer. No heartbeat tells of it.
async fn append_once_and_die(rig: &Rig, node: Node, faults: &Faults) -> [WalObject; 2] {
    rig.host.sleep(Duration::from_secs(1)).await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    std::mem::forget((faults.hold("sql"), faults.hold("put progress/")));
    append(&node, &name(0), 0, "paid").await;
    drop(node);
    before.later_objects(&*rig.store).await.try_into().ok().expect("two objects")
}

#[tokio::test(start_paused = true)]
async fn a_recovery_waits_for_a_silent_key_that_has_the_only_copy_which_is_not_forgotten() {
    for silent in [0, 1] {
        let (rig, node, faults, first_lap) = start_second_lap().await;
        let holders = append_once_and_die(&rig, node, &faults).await;
        roll_back(&rig, &holders[1 - silent], &first_lap).await;
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        faults.fail_reads(&holders[silent].key, StoreError::Failed("500".to_owned()));
        let new_owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        assert_eq!(read_all(&new_owner, &name(0)).await, Err(Refusal::Unavailable));
        faults.mend_reads();
        assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), ["paid"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_key_that_holds_an_earlier_lap_does_not_hold_up_a_failover() {
    for ahead in [1, 20] {
        let (rig, node, faults, _) = start_second_lap().await;
        let rings = node.map().rings(node.epoch().unwrap());
        let [_, last] = append_once_and_die(&rig, node, &faults).await;
        let earlier_slot = last.slot.0 + ahead - u64::from(rings.size());
        let objects = wal_objects(&*rig.store).await;
        let earlier = objects.iter().find(|it| it.slot.0 == earlier_slot).unwrap();
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        faults.fail_reads(&earlier.key, StoreError::Failed("500".to_owned()));
        let new_owner = rig.try_start_with(faults.clone(), faults).await.unwrap();
        assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), ["paid"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_of_forgotten_writes_of_any_length_stops_the_shards_before_they_are_served() {
    for (is_second_lap, appends) in [(false, 40), (true, 40), (false, 900), (true, 400)] {
        let (rig, node, faults, first_lap) = match is_second_lap {
            true => start_second_lap().await,
            false => start().map(|(rig, node, faults)| (rig, node, faults, Vec::new())).await,
        };
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _silence = (faults.hold("sql"), faults.hold("put progress/"));
        for counter in 0..appends {
            append(&node, &name(0), counter, "paid").await;
        }
        drop(node);
        let mut forgotten = before.later_objects(&*rig.store).await;
        forgotten.pop();
        for object in &forgotten {
            match first_lap.iter().any(|it| it.key == object.key) {
                true => roll_back(&rig, object, &first_lap).await,
                false => object.harm(&*rig.store, Harm::Forgotten).await,
            }
        }
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let new_owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        let read = read_all(&new_owner, &name(0)).await;
        assert!(matches!(read, Err(Refusal::Damaged(_))), "{appends}: {read:?}");
        assert_eq!(faults.calls("sql finish"), [""; 0], "only the audit has found the loss");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_waits_for_a_slow_key_that_has_the_last_batch() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    rig.config.log_single_copy = true;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let objects = append_and_die(&rig, node, &faults, Duration::from_millis(150)).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    rig.store = faults.clone();
    let slow = faults.hold(format!("get {}", objects.last().unwrap().key).leak());
    let answer = async {
        slow.caught(1).await;
        rig.host.sleep(Duration::from_secs(5)).await;
        drop(slow);
    };
    let vault = Vault::of(&rig);
    let (backup, ()) = tokio::join!(vault.take(), answer);
    let (_rig, restored) = vault.restore(&backup).await;
    assert_eq!(read_all(&restored, &name(0)).await.unwrap(), RECORDS);
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_write_beside_the_lost_key_of_the_other_copy_hides_no_acknowledged_record() {
    let (mut rig, node, faults) = start().await;
    let _peer = crate::wal_witnesses::start_deaf_witness(&mut rig).await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    let _cut_off = (faults.hold("sql"), faults.hold("put progress/"));
    let call = node.call(name(0), freshet_rig::stamped(0, "paid"));
    let answer = rig.host.timeout(Duration::from_millis(240), call).await;
    drop(node);
    let [own, carrier] = &before.later_objects(&*rig.store).await[..] else { panic!("not two") };
    own.harm(&*rig.store, Harm::Forgotten).await;
    carrier.harm(&*rig.store, Harm::Lost).await;
    let read = read_after_failover(&rig).await;
    assert!(answer.is_none() || read != Ok(Vec::new()), "bug 309: {answer:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 310")]
async fn two_lost_keys_that_were_never_used_stop_no_shard() {
    let (rig, node, faults) = start().await;
    append_and_die(&rig, node, &faults, Duration::ZERO).await;
    rig.store.delete(&blank_keys(&*rig.store).await[..2]).await.unwrap();
    let read = read_after_failover(&rig).await;
    assert!(read.is_ok(), "bug 310: {read:?}");
}
