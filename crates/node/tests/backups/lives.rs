//! Clusters that descend from one another share a seed and node epochs, but never a WAL.

use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_node::{Adoption, CopyConsent, Fatal, Mismatch, Node, RestoreError, adopt};
use freshet_rig::backups::Vault;
use freshet_rig::log_stores::ZONES;
use freshet_rig::rebuild::{REPLACE, try_rebuild};
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::Put;
use freshet_storage::backup::BackupError;

/// A cluster whose records stay in its log buckets, with one record.
async fn original() -> (Rig, Node) {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(str::to_owned).to_vec();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "original").await;
    (rig, node)
}

/// Kills the node, and reads what the next one recovers.
async fn after_a_crash(rig: &Rig, node: Node) -> Vec<String> {
    drop(node);
    read_all(&rig.start(1).await[0], &name(0)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_under_one_name_does_not_meet_the_first_ones_wal() {
    let (rig, original) = original().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    drop(original);
    let (_, discarded) = vault.restore(&backup).await;
    for counter in 1..5 {
        append(&discarded, &name(0), counter, "discarded").await;
    }
    drop(discarded);

    let (second, node) = vault.restore(&backup).await;
    append(&node, &name(0), 1, "kept").await;
    assert_eq!(after_a_crash(&second, node).await, ["original", "kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_under_the_originals_name_does_not_sweep_the_originals_wal() {
    let (rig, original) = original().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let (_, _drill) = vault.restore(&backup).await;
    rig.host.sleep(Duration::from_secs(120)).await;
    assert_eq!(after_a_crash(&rig, original).await, ["original"]);
}

#[tokio::test(start_paused = true)]
async fn a_second_adopted_copy_under_one_name_does_not_meet_the_first_ones_wal() {
    let (rig, original) = original().await;
    let epoch = original.epoch().unwrap();
    let adopt = async || {
        let mut copy = rig.copy().await;
        copy.config.bucket_name = "copy".to_owned();
        let Rig { host, store, log_stores, database, .. } = &copy;
        adopt(
            host.clone(),
            store.clone(),
            log_stores.opener(),
            database.clone(),
            copy.config.clone(),
            Adoption::Copies(CopyConsent { of_running_cluster: true, ..CopyConsent::default() }),
        )
        .await
        .unwrap();
        let node = copy.try_start().await.unwrap();
        assert!(read_all(&node, &name(0)).await.is_err());
        node.propose(Command::Resume(epoch)).await.unwrap();
        copy.until("the resume", async || !node.map().members.contains_key(&epoch)).await;
        create(&node, &name(0)).await;
        (copy, node)
    };
    let (_, discarded) = adopt().await;
    for counter in 0..5 {
        append(&discarded, &name(0), counter, "discarded").await;
    }
    drop(discarded);

    let (second, node) = adopt().await;
    append(&node, &name(0), 0, "kept").await;
    assert_eq!(after_a_crash(&second, node).await, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_under_another_name_asks_for_the_name_and_calls_no_wal_lost() {
    let (mut rig, node) = original().await;
    drop(node);
    let own_name = std::mem::replace(&mut rig.config.bucket_name, "another".to_owned());
    let refusal = try_rebuild(&rig, REPLACE).await.unwrap_err().to_string();
    assert!(refusal.contains("--store-name"), "{refusal}");

    rig.config.bucket_name = own_name;
    try_rebuild(&rig, REPLACE).await.unwrap();
    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 1, "rebuilt").await;
    assert_eq!(after_a_crash(&rig, node).await, ["original", "rebuilt"]);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_with_nothing_but_a_wal_is_not_taken_for_empty() {
    let (rig, _original) = original().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let target = rig.empty_beside();
    target.store.put("log/7-32/000000000000", Vec::new(), Put::IfAbsent).await.unwrap();
    let refusal = vault.restore_into(&backup, &target).await;
    assert!(matches!(refusal, Err(RestoreError::Backup(BackupError::NotEmpty(_)))));
}

#[tokio::test(start_paused = true)]
async fn files_that_are_put_back_do_not_meet_the_wal_of_the_history_that_they_left() {
    let (rig, node) = original().await;
    node.drain().await;
    drop(node);
    let put_back = rig.copy().await;
    let discarded = rig.start(1).await.remove(0);
    for counter in 1..5 {
        append(&discarded, &name(0), counter, "discarded").await;
    }
    drop(discarded);

    for _ in 0..2 {
        let refusal = put_back.try_start().await.err();
        assert!(matches!(refusal, Some(Fatal::Mismatch(Mismatch::LaterLogBuckets(_)))));
    }

    for zone in ZONES {
        put_back.log_stores.empty(zone);
    }
    let node = put_back.start(1).await.remove(0);
    append(&node, &name(0), 1, "kept").await;
    assert_eq!(after_a_crash(&put_back, node).await, ["original", "kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_moves_only_once_no_record_is_left_in_the_log_buckets_alone() {
    let (rig, node) = original().await;
    drop(node);
    let moved = async || {
        let mut copy = rig.copy().await;
        copy.config.bucket_name = "moved".to_owned();
        copy.adopt_with_database_of(&copy).await.map(|()| copy)
    };
    assert!(matches!(moved().await, Err(Fatal::Mismatch(_))));

    let node = rig.start(1).await.remove(0);
    rig.until_replayed(&node).await;
    node.drain().await;
    drop(node);
    let node = moved().await.unwrap().start(1).await.remove(0);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["original"]);
}
