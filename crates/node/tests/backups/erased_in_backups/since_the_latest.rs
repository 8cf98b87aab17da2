//! A whole restore applies the erasures and revocations that the latest backup or the original's bucket knows of.

use freshet_node::RestoreError;
use freshet_storage::backup::RestorePurpose;

use super::*;

async fn restore_beside(vault: &Vault, backup: &Backup, has_original: bool) -> (Rig, Node) {
    let other = vault.rig.empty_beside();
    let _only_read = [vault.source_faults.hold("put "), vault.source_faults.hold("delete ")];
    let original = has_original.then(|| vault.source());
    vault.restore_for(RestorePurpose::Drill, original.as_ref(), backup, &other).await.unwrap();
    let node = other.start(1).await.remove(0);
    assert_eq!(other.verify().await.problems, [""; 0]);
    (other, node)
}

#[tokio::test(start_paused = true)]
async fn an_erasure_after_the_latest_backup_holds_in_a_new_cluster_and_in_its_restores_by_prefix() {
    for is_in_runs in [false, true] {
        let rig = Rig::new();
        let nodes = rig.start(2).await;
        write(&nodes[0], &["users/4/chat", "users/5/chat", "users/6/chat"]).await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        erase(&nodes[0], "users/4/").await;
        vault.take().await;
        erase(&nodes[0], "users/5/").await;
        if is_in_runs {
            rig.until_trimmed().await;
        }

        let (_other, node) = restore_beside(&vault, &backup, true).await;
        assert_eq!(live(&node).await, ["users/6/chat"]);
        assert_eq!(restore_all(&node, (&vault, &backup)).await, ["users/4/chat", "users/5/chat"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_has_the_latest_revocations_that_are_at_hand() {
    let tenants = named(StreamName::TENANTS);
    for change in [None, Some(Op::Trim { before: Seq(2) }), Some(Op::Delete)] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        let revoke = async |subject: &str| {
            let bodies = Bodies::one(subject.as_bytes()).unwrap();
            let op =
                Op::Append(Append { bodies, or_create: Some(Expiry::Never), ..<_>::default() });
            node.call(tenants.clone(), op).await.unwrap();
            read_all(node, &tenants).await.unwrap()
        };
        revoke("a").await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        revoke("b").await;
        if let Some(op) = change {
            node.call(tenants.clone(), op).await.unwrap();
        }
        let in_latest = revoke("c").await;
        vault.take().await;
        let in_original = revoke("d").await;

        for (has_original, expected) in [(false, in_latest), (true, in_original)] {
            let (other, node) = restore_beside(&vault, &backup, has_original).await;
            assert_eq!(read_all(&node, &tenants).await.unwrap(), expected);
            purge(&other, &node).await;
            assert_eq!(read_all(&node, &tenants).await.unwrap(), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_bucket_of_another_cluster_passes_for_the_original() {
    let rig = Rig::new();
    let _nodes = rig.start(1).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let find = async |of: &Vault| {
        LeftOut::find(&vault.backups, &backup, Some(&of.source()), ErasedStreams::LeaveOut).await
    };
    find(&vault).await.unwrap();

    let refusal = async |of: &Vault| find(of).await.unwrap_err().to_string();
    let other = rig.empty_beside();
    assert!(refusal(&Vault::of(&other)).await.contains("holds no cluster"));
    let _others = other.start(1).await;
    assert!(refusal(&Vault::of(&other)).await.contains("holds another cluster"));
    let _outage = vault.source_faults.hold("get ");
    assert!(refusal(&vault).await.contains("does not answer"));
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_undoes_no_erasure_of_the_first_restored_cluster() {
    let rig = Rig::new();
    write(&rig.start(1).await[0], &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let first = rig.empty_beside();
    vault.restore_beside(Some(&vault.source()), &backup, &first).await.unwrap();
    erase(&first.start(1).await[0], "users/4/").await;

    let second = rig.empty_beside();
    let refusal = vault.restore_beside(Some(&vault.source()), &backup, &second).await;
    assert!(matches!(refusal, Err(RestoreError::Backup(BackupError::Succeeded { .. }))));
    assert_eq!(second.keys("").await, [""; 0]);
    vault.restore_beside(Some(&Vault::of(&first).source()), &backup, &second).await.unwrap();
    assert_eq!(live(&second.start(1).await[0]).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_clusters_original_is_refused_though_an_earlier_release_has_backed_up_no_notes()
{
    let rig = Rig::new();
    write(&rig.start(1).await[0], &["users/4/chat"]).await;
    let (vault, successor) = (Vault::of(&rig), rig.empty_beside());
    vault.restore_beside(Some(&vault.source()), &vault.take().await, &successor).await.unwrap();
    let node = successor.start(1).await.remove(0);
    let later = Vault::of(&successor);
    let backup = later.take().await;
    later.rig.store.delete(&later.rig.keys("backup-eras/").await).await.unwrap();
    erase(&node, "users/4/").await;

    let third = rig.empty_beside();
    let refusal = later.restore_beside(Some(&vault.source()), &backup, &third).await;
    assert!(matches!(refusal, Err(RestoreError::Backup(BackupError::NoOriginal(_)))));
    later.restore_beside(Some(&later.source()), &backup, &third).await.unwrap();
    assert_eq!(live(&third.start(1).await[0]).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_cannot_leave_its_note_copies_nothing_and_is_not_stopped_by_its_own() {
    let rig = Rig::new();
    write(&rig.start(1).await[0], &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let (other, original) = (rig.empty_beside(), vault.source());
    let restore = || vault.restore_beside(Some(&original), &backup, &other);

    let read_only = vault.own_faults.hold("put backup-eras/");
    assert!(matches!(restore().await, Err(RestoreError::Backup(BackupError::NoteRefused))));
    assert_eq!(other.keys("").await, [""; 0]);
    drop(read_only);

    tokio::select! {
        biased;
        _ = restore() => unreachable!(),
        _ = other.until("the notes", async || !other.keys("restores/").await.is_empty()) => {}
    }
    restore().await.unwrap();
    assert_eq!(live(&other.start(1).await[0]).await, ["users/4/chat"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_prefix_into_another_cluster_leaves_out_what_the_original_has_erased() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    write(&node, &["users/4/chat", "users/5/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    erase(&node, "users/4/").await;

    let other = rig.empty_beside();
    let target = other.start(1).await.remove(0);
    let selection = StreamSelection { original: Some(vault.source()), ..<_>::default() };
    restore(&target, (&vault, &backup), selection).await;
    assert_eq!(live(&target).await, ["users/5/chat"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_finds_the_erasures_in_the_log_buckets_of_a_moved_original() {
    let mut rig = Rig::new();
    rig.config.log_stores = freshet_rig::log_stores::ZONES.map(String::from).to_vec();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    write(&node, &["users/4/chat", "users/5/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.drain().await;
    node.leave().await;
    let mut moved = rig.copy().await;
    moved.config.bucket_name = "moved".to_owned();
    moved.adopt_with_database_of(&moved).await.unwrap();
    erase(&moved.start(1).await[0], "users/4/").await;

    let mut original = Vault::of(&moved).source();
    original.bucket_name.clone_from(&rig.config.bucket_name);
    let restored = rig.empty_beside();
    vault.restore_beside(Some(&original), &backup, &restored).await.unwrap();
    assert_eq!(live(&restored.start(1).await[0]).await, ["users/5/chat"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_pass_over_the_erasures_in_a_damaged_later_backup() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    write(&node, &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    erase(&node, "users/4/").await;
    vault.take().await;
    let latest = vault.rig.keys("backups/").await.pop().unwrap();
    let mut body = vault.rig.store.get(&latest, None).await.unwrap().to_vec();
    *body.last_mut().unwrap() ^= 1;
    vault.rig.store.put(&latest, vec![body.into()], Put::Overwrite).await.unwrap();

    let other = rig.empty_beside();
    let refusal = vault.restore_into(&backup, &other).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("the later {latest} is damaged")), "{refusal}");
    let stranger = rig.empty_beside();
    let target = &stranger.start(1).await[0];
    let send = async |items| Ok(send(target, items).await);
    let refusal = restore_through(send, target, (&vault, &backup), <_>::default()).await;
    assert!(matches!(refusal, Err(BackupError::DamagedLaterBackup { .. })));

    LeftOut::find(&vault.backups, &backup, None, ErasedStreams::Include).await.unwrap();
    assert_eq!(restore_all(&node, (&vault, &backup)).await, ["users/4/chat"]);
    assert_eq!(live(&restore_beside(&vault, &backup, true).await.1).await, [""; 0]);
}
