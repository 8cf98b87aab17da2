//! A backup that has been taken stays whole, whatever prunes and later backups do.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::stream::Op;
use freshet_core::{StreamName, Timestamp};
use freshet_host::{Host, RealMachine};
use freshet_meta::Incarnation;
use freshet_node::Node;
use freshet_rig::clocked_store::ClockedStore;
use freshet_rig::faults::Faults;
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::backup::{self, Backup, BackupError, BackupHold, BackupStore, EarlierCopies};
use freshet_storage::{ListedObject, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged};
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Vault, churning, contents, fill, flip_first_bit};

/// Runs a backup until it has copied everything, and kills it there.
async fn kill_before_publishing(vault: &Vault) {
    let publishing = vault.own_faults.hold("put backup-pending");
    tokio::select! {
        biased;
        _ = vault.take() => unreachable!(),
        () = publishing.caught(1) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_prune_that_is_slow_at_any_step_deletes_nothing_of_a_later_backup() {
    for step in ["list runs/", "list streams/", "delete"] {
        let rig = churning();
        let node = &rig.start(1).await[0];
        let vault = Vault::of(&rig);
        vault.take().await;
        fill(node, 8, 20).await;
        rig.host.sleep(Duration::from_secs(20)).await;
        kill_before_publishing(&vault).await;

        let faults = Faults::new(vault.rig.store.clone(), vault.rig.database.clone());
        let pause = faults.hold(step);
        let slow = BackupStore::new(faults, rig.host.clone());
        let (pruned, later) = tokio::join!(backup::prune(&slow, |_, _| true), async {
            rig.host.sleep(Duration::from_secs(1)).await;
            backup::prune(&vault.backups, |_, _| true).await.unwrap();
            let later = vault.take().await;
            drop(pause);
            later
        });
        pruned.unwrap();
        assert!(vault.verify(&later).await.is_ok(), "{step}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_killed_backup_has_copied_is_pruned_after_the_next_backup() {
    let rig = churning();
    let node = &rig.start(1).await[0];
    let vault = Vault::of(&rig);
    fill(node, 4, 20).await;
    rig.host.sleep(Duration::from_secs(20)).await;
    kill_before_publishing(&vault).await;
    assert!(!vault.rig.keys("streams/").await.is_empty());
    join_all((0..4).map(|it| node.call(name(it), freshet_core::stream::Op::Delete))).await;
    rig.until("no stream objects", async || rig.keys("streams/").await.is_empty()).await;

    vault.take().await;
    backup::prune(&vault.backups, |_, _| true).await.unwrap();
    assert_eq!(vault.rig.keys("streams/").await, [""; 0]);
}

/// The keys of the objects among the backups that have these bytes in them.
async fn objects_with(vault: &Vault, bytes: &[u8]) -> Vec<String> {
    let mut objects = contents(&*vault.rig.store).await;
    objects.retain(|_, body| body.windows(bytes.len()).any(|it| it == bytes));
    objects.into_keys().collect()
}

/// A backup or a killed one has a stream that is then deleted. A complete backup follows, and then further streams.
async fn with_deleted_stream(is_first_complete: bool) -> (Rig, Node, Vault) {
    let rig = churning();
    let node = rig.start(1).await.remove(0);
    let vault = Vault::of(&rig);
    let secret = StreamName::new("q7Zx0-Kw9vB3").unwrap();
    create(&node, &secret).await;
    for counter in 0..20 {
        append(&node, &secret, counter, &format!("{secret} {:>100}", rig.host.random())).await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    match is_first_complete {
        true => _ = vault.take().await,
        false => kill_before_publishing(&vault).await,
    }
    assert!(!vault.rig.keys("streams/").await.is_empty());
    node.call(secret, Op::Delete).await.unwrap();
    rig.host.sleep(Duration::from_secs(60)).await;
    vault.take().await;
    fill(&node, 4, 20).await;
    rig.host.sleep(Duration::from_secs(20)).await;
    (rig, node, vault)
}

#[tokio::test(start_paused = true)]
async fn a_killed_backup_keeps_only_its_own_objects_from_a_prune_that_is_run_again() {
    for is_first_complete in [false, true] {
        let (_rig, _node, vault) = with_deleted_stream(is_first_complete).await;
        let latest = vault.backups.find(None).await.unwrap();
        let earlier = objects_with(&vault, b"q7Zx0-Kw9vB3").await;
        let earlier_streams = vault.rig.keys("streams/").await;
        assert!(!earlier.is_empty());
        let before = contents(&*vault.rig.store).await;
        kill_before_publishing(&vault).await;
        let mut copied = contents(&*vault.rig.store).await;
        copied.retain(|key, _| !before.contains_key(key));
        assert!(copied.keys().any(|key| key.starts_with("streams/")));

        let sweeping = vault.own_faults.hold("list runs/");
        tokio::select! {
            biased;
            _ = backup::prune(&vault.backups, |_, _| false) => unreachable!(),
            () = sweeping.caught(1) => drop(sweeping),
        }
        assert_eq!(backup::prune(&vault.backups, |_, _| false).await.unwrap().bytes_in_doubt, 0);
        let left = contents(&*vault.rig.store).await;
        assert!(earlier.iter().chain(&earlier_streams).all(|key| !left.contains_key(key)));
        assert!(copied.keys().all(|key| left.contains_key(key)));
        vault.verify(&latest).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_prune_reports_what_the_empty_note_of_an_earlier_release_makes_it_leave() {
    let (_rig, _node, vault) = with_deleted_stream(false).await;
    vault.rig.store.put("backup-cuts/0123456789abcdef", Vec::new(), Put::Overwrite).await.unwrap();
    let pruned = backup::prune(&vault.backups, |_, _| false).await.unwrap();
    assert!(pruned.bytes == 0 && pruned.bytes_in_doubt > 0);

    vault.take().await;
    assert_eq!(backup::prune(&vault.backups, |_, _| false).await.unwrap().bytes_in_doubt, 0);
    assert_eq!(objects_with(&vault, b"q7Zx0-Kw9vB3").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_prune_that_meets_a_damaged_backup_stops_no_later_backup() {
    let rig = Rig::new();
    let _nodes = rig.start(1).await;
    let vault = Vault::of(&rig);
    for _ in 0..2 {
        vault.take().await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    let oldest = vault.rig.keys("backups/").await.remove(0);
    let mut body = vault.rig.store.get(&oldest, None).await.unwrap().to_vec();
    body[10] ^= 1;
    vault.rig.store.put(&oldest, vec![body.into()], Put::Overwrite).await.unwrap();
    assert!(backup::prune(&vault.backups, |_, _| false).await.is_err());
    vault.take().await;
}

/// Starts a node, gives a stream these records, and takes a backup into the vault's place.
async fn work_for_a_day(rig: &Rig, vault: &Vault, record: &str) -> Result<Backup, BackupError> {
    let node = rig.start(1).await.remove(0);
    for counter in 0..3 {
        append(&node, &name(0), counter, record).await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    drop(node);
    let mut own = Vault::of(rig);
    own.backups = vault.backups.clone();
    own.try_take(EarlierCopies::Trust).await
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_put_back_from_a_copy_spoils_no_backup_of_the_history_that_it_left() {
    for has_restarted in [false, true] {
        let rig = Rig::new();
        create(&rig.start(1).await[0], &name(0)).await;
        let copy = rig.copy().await;
        if has_restarted {
            rig.database.restart_as(Incarnation(1));
        }
        let vault = Vault::of(&rig);
        let left = work_for_a_day(&rig, &vault, "left").await.unwrap();
        let later = work_for_a_day(&copy, &vault, "put back").await;

        assert_eq!(read_all(&vault.restore(&left).await.1, &name(0)).await.unwrap(), ["left"; 3]);
        // Without a claim of its own, the history that was left cannot be told from the copy's past.
        assert_eq!(later.is_err(), has_restarted);
        if let Ok(later) = later {
            let restored = vault.restore(&later).await.1;
            assert_eq!(read_all(&restored, &name(0)).await.unwrap(), ["put back"; 3]);
        }
    }
}

/// A store in which the second GET of a whole run object is slow, and has its first bit flipped.
struct SpoilsSecondRead {
    store: Arc<dyn Store>,
    host: Host,
    reads: Mutex<BTreeMap<String, u32>>,
}

#[async_trait]
impl Store for SpoilsSecondRead {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.store.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let is_whole_run = range.is_none() && key.starts_with("runs/");
        let found = self.store.get_tagged(key, range).await?;
        let mut body = found.body.to_vec();
        if is_whole_run {
            let count = *self.reads.lock().entry(key.into()).and_modify(|it| *it += 1).or_insert(1);
            body[0] ^= u8::from(count == 2);
            self.host.sleep(Duration::from_millis(if count == 2 { 20 } else { 2 })).await;
        }
        Ok(Tagged { body: body.into(), ..found })
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.store.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.store.delete(keys).await
    }
}

/// A stopped cluster with one run object, which all shards share.
async fn with_a_shared_object() -> (Rig, String) {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    join_all((0..200).map(async |stream| create(&node, &name(stream)).await)).await;
    rig.until_trimmed().await;
    let [key] = rig.keys("runs/").await.try_into().unwrap();
    (rig, key)
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_second_copy_of_a_shared_object_does_not_replace_the_checked_one() {
    let (rig, _) = with_a_shared_object().await;
    let mut vault = Vault::of(&rig);
    let backup = vault.take().await;
    let (store, host) = (vault.rig.store.clone(), rig.host.clone());
    let spoiling = SpoilsSecondRead { store, host: host.clone(), reads: Mutex::default() };
    vault.backups = BackupStore::new(Arc::new(spoiling), host);
    vault.restore(&backup).await;
}

#[tokio::test(start_paused = true)]
async fn mending_one_part_of_a_copy_takes_no_damage_from_another_part_of_the_original() {
    let (rig, key) = with_a_shared_object().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    flip_first_bit(&*rig.store, &key).await;
    let mut copy = vault.rig.store.get(&key, None).await.unwrap().to_vec();
    *copy.last_mut().unwrap() ^= 1;
    vault.rig.store.put(&key, vec![copy.into()], Put::Overwrite).await.unwrap();

    vault.try_take(EarlierCopies::Recheck).await.unwrap();
    vault.verify(&backup).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_to_a_directory_with_a_fast_clock_stops_no_later_one_if_the_cluster_has_a_clock() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let mut vault = Vault::of(&rig);
    vault.rig.host = with_fast_clock(&rig);
    vault.take().await;
    vault.rig.host = rig.host.clone();
    rig.host.sleep(Duration::from_secs(1)).await;
    let later = vault.take().await;
    assert_eq!(vault.backups.find(None).await.unwrap(), later);
}

#[tokio::test(start_paused = true)]
async fn no_backup_succeeds_that_a_prune_would_take_for_older_than_the_one_before() {
    let mut rig = Rig::new();
    // Like a directory, this store tells no time.
    rig.store = Faults::new(Arc::new(ObjectStoreBackend::in_memory()), rig.database.clone());
    let node = &rig.start(1).await[0];
    let mut vault = Vault::of(&rig);
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(rig.host.wall() + Duration::from_secs(86_400));
    vault.take().await;
    vault.rig.host = rig.host.clone();
    create(node, &name(0)).await;
    let Err(BackupError::DatedLater(key)) = vault.try_take(EarlierCopies::Trust).await else {
        panic!("the backup from the future would count as the latest");
    };

    vault.rig.store.delete(&[key]).await.unwrap();
    let later = vault.take().await;
    backup::prune(&vault.backups, |_, _| false).await.unwrap();
    assert_eq!(vault.backups.find(None).await.unwrap(), later);
    vault.verify(&later).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_whose_entry_seems_to_end_early_is_not_passed_over_for_the_one_before() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let vault = Vault::of(&rig);
    vault.take().await;
    create(node, &name(0)).await;
    rig.until_trimmed().await;
    vault.take().await;
    let key = vault.rig.keys("backups/").await.pop().unwrap();
    let whole = vault.rig.store.get(&key, None).await.unwrap();
    let mut too_long = whole.to_vec();
    too_long[2] ^= 1;
    for damaged in [too_long.into(), whole.slice(..whole.len() - 1)] {
        vault.rig.store.put(&key, vec![damaged], Put::Overwrite).await.unwrap();
        assert!(matches!(vault.backups.find(None).await, Err(BackupError::DamagedMetadata(_))));
        assert!(backup::prune(&vault.backups, |_, _| false).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn torn_uploads_that_an_earlier_release_left_beside_an_entry_are_not_damage() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let key = vault.rig.keys("backups/").await.pop().unwrap();
    let torn = vault.rig.store.get(&key, None).await.unwrap().slice(..20);
    for later in [1, 2] {
        let key = format!("backups/{:015}", backup.time.0 + later);
        vault.rig.store.put(&key, vec![torn.clone()], Put::IfAbsent).await.unwrap();
    }
    assert_eq!(vault.backups.find(None).await.unwrap(), backup);

    rig.host.sleep(Duration::from_secs(1)).await;
    let later = vault.take().await;
    backup::prune(&vault.backups, |_, _| false).await.unwrap();
    assert_eq!(vault.backups.list().await.unwrap(), [later]);
}

/// A machine whose clock is a day ahead.
fn with_fast_clock(rig: &Rig) -> Host {
    let host = Host::new(RealMachine::on_current_runtime());
    host.set_wall_origin(rig.host.wall() + Duration::from_secs(86_400));
    host
}

#[tokio::test(start_paused = true)]
async fn a_prune_with_a_fast_clock_keeps_young_backups() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let vault = Vault::of(&rig);
    for _ in 0..2 {
        vault.take().await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    let fast = BackupStore::new(vault.rig.store.clone(), with_fast_clock(&rig));
    let pruned = backup::prune(&fast, |age, _| age < Duration::from_secs(3600)).await;
    assert_eq!(pruned.unwrap().backups, 0);
}

#[tokio::test(start_paused = true)]
async fn a_prune_of_a_directory_with_a_fast_clock_deletes_only_old_backups() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let mut vault = Vault::of(&rig);
    for pause_s in [100, 10] {
        vault.take().await;
        rig.host.sleep(Duration::from_secs(pause_s)).await;
    }
    vault.rig.host = with_fast_clock(&rig);
    vault.take().await;
    let fast = BackupStore::new(vault.own_faults.clone(), with_fast_clock(&rig));
    let pruned = backup::prune(&fast, |age, _| age < Duration::from_secs(60)).await;
    assert_eq!(pruned.unwrap().backups, 1);
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_clock_is_slow_backdates_no_backup() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let mut vault = Vault::of(&rig);
    vault.backups = BackupStore::new(vault.rig.store.clone(), rig.host.clone());
    vault.rig.host = with_fast_clock(&rig);
    let began = vault.rig.host.wall();
    assert!(vault.take().await.time >= began);
}

#[tokio::test(start_paused = true)]
async fn backups_from_the_future_get_their_true_times_and_stay_whole() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut vault = Vault::of(&rig);
    vault.backups =
        BackupStore::new(ClockedStore::over(vault.rig.store.clone(), &rig.host), rig.host.clone());
    let mut began = Vec::new();
    for (stream, is_fast) in [false, true, true, false].into_iter().enumerate() {
        create(node, &name(stream)).await;
        vault.rig.host = if is_fast { with_fast_clock(&rig) } else { rig.host.clone() };
        began.push(rig.host.wall());
        vault.take().await;
        rig.host.sleep(Duration::from_secs(60)).await;
    }
    let backups = vault.backups.list().await.unwrap();
    assert_eq!(Vec::from_iter(backups.iter().map(|backup| backup.streams)), [1, 2, 3, 4]);
    for (backup, began) in backups.iter().zip(began) {
        assert!((backup.time..=backup.until).contains(&began), "{began:?} {backup:?}");
        assert!(backup.until.since(backup.time) < Duration::from_secs(5));
        vault.verify(backup).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_with_a_slow_clock_dates_no_earlier_backup_anew() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let mut vault = Vault::of(&rig);
    vault.backups = BackupStore::new(vault.rig.store.clone(), rig.host.clone());
    let right = vault.take().await;
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(Timestamp(right.time.0 - 86_400_000));
    assert!(matches!(vault.try_take(EarlierCopies::Trust).await, Err(BackupError::DatedLater(_))));
    assert_eq!(vault.backups.list().await.unwrap(), [right]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_a_fast_clock_stops_no_later_one_if_its_store_has_a_clock() {
    let rig = Rig::new();
    let _node = rig.start(1).await;
    let mut vault = Vault::of(&rig);
    vault.backups = BackupStore::new(vault.rig.store.clone(), rig.host.clone());
    vault.rig.host = with_fast_clock(&rig);
    vault.take().await;

    // The store's clock is the real one, which the paused one must not be behind.
    rig.host.sleep(Duration::from_secs(600)).await;
    let mut later_vault = Vault::of(&rig);
    let without_clock = Faults::new(vault.rig.store.clone(), vault.rig.database.clone());
    later_vault.backups = BackupStore::new(without_clock, rig.host.clone());
    let later = later_vault.take().await;
    assert_eq!(vault.backups.find(None).await.unwrap(), later);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_held_while_a_prune_takes_it_off_the_list_is_found_again() {
    let rig = churning();
    let node = &rig.start(1).await[0];
    let vault = Vault::of(&rig);
    let unconfirmed = vault.take().await;
    fill(node, 8, 20).await;
    let held = vault.take().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    vault.take().await;
    let hold = |backup: &Backup| BackupHold::new(backup.clone(), 1, "streams/", rig.host.wall());

    let deletion = vault.own_faults.hold("delete");
    let (pruned, ()) = tokio::join!(backup::prune(&vault.backups, |_, _| false), async {
        deletion.caught(1).await;
        hold(&held).take(&vault.backups).await.unwrap().unwrap();
        drop(deletion);
    });
    assert_eq!(pruned.unwrap().backups, 2);
    backup::prune(&vault.backups, |_, _| false).await.unwrap();
    let find = async |backup: &Backup| {
        BackupHold::find_listed_or_held(&vault.backups, Some(backup.time)).await
    };
    assert_eq!(find(&held).await.unwrap(), held);
    hold(&held).take(&vault.backups).await.unwrap().unwrap();
    vault.verify(&held).await.unwrap();

    assert!(hold(&unconfirmed).take(&vault.backups).await.is_err());
    hold(&held).release(&vault.backups).await;
    assert!(find(&unconfirmed).await.is_err() && find(&held).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_prune_sees_a_hold_that_takes_over_from_one_that_it_has_listed() {
    let rig = churning();
    let node = &rig.start(1).await[0];
    let vault = Vault::of(&rig);
    fill(node, 8, 20).await;
    let held = vault.take().await;
    for stream in 0..8 {
        node.call(name(stream), Op::Delete).await.unwrap();
    }
    rig.host.sleep(Duration::from_secs(20)).await;
    vault.take().await;
    let restores = BackupStore::new(vault.rig.store.clone(), rig.host.clone());
    let hold = |id| BackupHold::new(held.clone(), id, "streams/", rig.host.wall());

    let deletion = vault.own_faults.hold("delete");
    let (pruned, ()) = tokio::join!(backup::prune(&vault.backups, |_, _| false), async {
        deletion.caught(1).await;
        hold(1).take(&restores).await.unwrap().unwrap();
        let reads = vault.own_faults.hold("get backup-holds/");
        drop(deletion);
        reads.caught(1).await;
        hold(2).take(&restores).await.unwrap().unwrap();
        hold(1).release(&restores).await;
    });
    assert_eq!(pruned.unwrap().backups, 1);
    vault.verify(&held).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_check_of_a_backup_finds_damage_in_what_names_its_cluster() {
    let rig = Rig::new();
    let _nodes = rig.start(1).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for key in ["backup-source", "backup-claim"] {
        let sound = vault.rig.store.get(key, None).await.unwrap();
        let mut damaged = sound.to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        vault.rig.store.put(key, vec![damaged.into()], Put::Overwrite).await.unwrap();
        assert!(
            matches!(vault.verify(&backup).await, Err(BackupError::DamagedMetadata(_))),
            "{key}"
        );
        vault.rig.store.put(key, vec![sound], Put::Overwrite).await.unwrap();
    }
}
