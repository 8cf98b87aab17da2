//! A new owner serves a dead node's shards before their checkpoint, and more goes wrong in between.

use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::stream::Op;
use freshet_meta::{Database, MemoryBackup, Wanted};
use freshet_node::{RebuildConsent, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::{lose_and_rebuild, try_rebuild};
use freshet_rig::takeover::{leave_a_wal, lose_wal, take_over, without_checkpoints};
use freshet_rig::wal::{Harm, holders_of_change};
use freshet_rig::{Rig, SKIPPED, append, create, history, name, name_at, read_all};
use freshet_storage::keys;
use futures::future::join;

#[tokio::test(start_paused = true)]
async fn a_shard_is_served_before_its_checkpoint_and_outlasts_the_deaths_of_such_owners() {
    let rig = without_checkpoints();
    leave_a_wal(&rig).await;
    drop(take_over(&rig, 1, "second").await);
    let third = take_over(&rig, 2, "third").await;
    assert_eq!(read_all(&third, &name(0)).await.unwrap(), ["first", "second", "third"]);
    assert_eq!(rig.keys("runs/").await, [""; 0]);
    assert_eq!(rig.verify().await.problems, [""; 0]);

    drop(third);
    let last = rig.start(1).await.remove(0);
    rig.until_replayed(&last).await;
    assert_eq!(read_all(&last, &name(0)).await.unwrap(), ["first", "second", "third"]);
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_the_wals_that_a_new_owner_serves_from() {
    let mut rig = without_checkpoints();
    rig.config.sweep_every = Duration::from_secs(1);
    leave_a_wal(&rig).await;
    drop(take_over(&rig, 1, "second").await);
    let _third = take_over(&rig, 2, "third").await;
    rig.host.sleep(Duration::from_secs(10)).await;

    let vault = Vault::of(&rig);
    let (_restored, node) = vault.restore(&vault.take().await).await;
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["first", "second", "third"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_has_them_too_although_their_checkpoint_was_committed_since_the_last_marker() {
    let mut rig = without_checkpoints();
    rig.config.sweep_every = Duration::from_secs(1);
    leave_a_wal(&rig).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let uploads = faults.hold("put runs/");
    let second = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    append(&second, &name(0), 1, "second").await;
    let _markers = faults.hold("put marks/");
    drop(uploads);
    rig.until_replayed(&second).await;
    rig.config.weight = 0;
    let sweeper = rig.try_start().await.unwrap();
    rig.host.sleep(Duration::from_secs(20)).await;
    drop((second, sweeper));

    rig.config.weight = 1;
    lose_and_rebuild(&rig).await;
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_commits_no_checkpoint_of_its_own_before_the_replay() {
    let mut rig = without_checkpoints();
    leave_a_wal(&rig).await;
    rig.config.checkpoint_every = Duration::from_millis(100);
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let uploads = faults.hold("put runs/");
    let second = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    uploads.caught(1).await;
    // Its next attempt comes after a second.
    let _replay = faults.hold(faults.calls("put runs/").remove(0).leak());
    drop(uploads);
    append(&second, &name(0), 1, "second").await;
    rig.host.sleep(Duration::from_millis(500)).await;

    assert_eq!(rig.keys("runs/").await.len(), 1);
    assert_eq!(rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap().tables, []);
}

#[tokio::test(start_paused = true)]
async fn the_last_batches_of_a_wal_outlast_their_objects_once_they_have_been_served() {
    assert_last_batches_outlast_their_objects(true).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_batches_of_a_wal_outlast_their_objects_without_a_witness_too() {
    assert_last_batches_outlast_their_objects(false).await;
}

async fn assert_last_batches_outlast_their_objects(has_witness: bool) {
    let rig = without_checkpoints();
    let (first, faults) = rig.start_faulty().await;
    create(&first, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let _silence = (!has_witness).then(|| faults.hold("sql heartbeat"));
    append(&first, &name(0), 0, "last").await;
    drop(first);
    let holders = holders_of_change(&*rig.store, 1).await;
    drop(take_over(&rig, 1, "second").await);

    for object in holders {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["last", "second"]);
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_wal_that_was_served_from_is_reported_and_no_number_is_used_again() {
    for is_rebuilt in [false, true] {
        let rig = without_checkpoints();
        let creator = rig.start(1).await.remove(0);
        create(&creator, &name(0)).await;
        drop(creator);
        let first = rig.start(1).await.remove(0);
        rig.until_replayed(&first).await;
        append(&first, &name(0), 0, "first").await;
        let lost = first.epoch().unwrap();
        drop(first);
        drop(take_over(&rig, 1, "second").await);
        lose_wal(&rig, lost).await;

        if is_rebuilt {
            rig.database.restore(MemoryBackup::default());
            let refused = try_rebuild(&rig, RebuildConsent::default()).await;
            assert!(matches!(refused, Err(RebuildError::Gap(_))), "{refused:?}");
            try_rebuild(&rig, RebuildConsent { replace: true, accept_loss: true }).await.unwrap();
        }
        let last = rig.try_start().await.unwrap();
        if !is_rebuilt {
            rig.until("the stop", async || last.map().has_stopped(lost)).await;
            last.propose(Command::Resume(lost)).await.unwrap();
            rig.until("the resumption", async || !last.map().has_stopped(lost)).await;
        }
        assert_eq!(history(&last, &name(0)).await, ["1 lost", "second", SKIPPED]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_that_cannot_read_the_wal_leaves_the_shards_to_one_that_can() {
    let rig = without_checkpoints();
    let (doomed, (deaf, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&doomed);
    create(&doomed, &name).await;
    append(&doomed, &name, 0, "first").await;
    let sound = rig.start(1).await.remove(0);
    let dead = doomed.epoch().unwrap();
    let _reads = faults.hold(format!("get {}", keys::log_prefix(dead)).leak());

    let since = rig.host.now();
    drop(doomed);
    let served = || deaf.gauges().shards + sound.gauges().shards;
    rig.until("all shards", async || served() == sound.map().shards().len()).await;
    assert!(rig.host.now() - since < Duration::from_secs(10), "{:?}", rig.host.now() - since);
    assert_eq!(read_all(&deaf, &name).await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_what_was_deleted_in_a_wal_whose_checkpoint_is_late() {
    // It does not compress, so it can be seen in the objects that hold it.
    const SECRET: &str = "kQ7#xZ2!mW9@";
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    create(&first, &name(0)).await;
    append(&first, &name(0), 0, SECRET).await;
    rig.until_trimmed().await;
    first.call(name(0), Op::Delete).await.unwrap();
    drop(first);

    // Only the replay's commit waits for a listing of the runs, until a compaction has begun.
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let proofs = faults.hold("list runs/");
    let second = rig.try_start_with(faults.clone(), faults).await.unwrap();
    proofs.caught(1).await;
    let release = async {
        rig.host.sleep(Duration::from_secs(10)).await;
        drop(proofs);
    };
    join(purge(&rig, &second), release).await;
    for key in rig.keys("").await {
        let object = rig.store.get(&key, None).await.unwrap_or_default();
        assert!(!object.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_writer_uses_its_next_keys_while_the_blanks_of_later_ones_still_queue() {
    let mut rig = Rig::new();
    rig.config.log_puts_per_s = 200;
    rig.config.tuning.window = 4;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let second_hundred = faults.hold("put log/1-4/r000000000000-001");
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    create(&node, &name(0)).await;
    second_hundred.caught(32).await;
    for counter in 0..20 {
        append(&node, &name(0), counter, "record").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_keeps_what_the_next_owner_has_appended_to_a_stream_that_lost_nothing() {
    let rig = without_checkpoints();
    leave_a_wal(&rig).await;
    let damaged = rig.start(1).await.remove(0);
    rig.until_replayed(&damaged).await;
    create(&damaged, &name(1)).await;
    let lost = damaged.epoch().unwrap();
    drop(damaged);
    drop(take_over(&rig, 1, "second").await);
    lose_wal(&rig, lost).await;

    let last = rig.try_start().await.unwrap();
    rig.until("the stop", async || last.map().has_stopped(lost)).await;
    last.propose(Command::Resume(lost)).await.unwrap();
    rig.until("the resumption", async || !last.map().has_stopped(lost)).await;
    assert_eq!(history(&last, &name(0)).await, ["first", "second", SKIPPED]);
}
