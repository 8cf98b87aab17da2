//! A backup holds every acknowledged change, whatever the cluster deletes while it is taken, and a
//! cluster that is restored from it is one of its own.

mod keeping;
mod ranks;
mod restored_copies;
mod strays;
mod whole_lives;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::{Command, Plan};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Append, Op, Refusal};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::{Fatal, Mismatch, Node, RestoreError, restore};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::log_stores::ZONES;
use freshet_rig::wal::{Harm, WalMark, holders_of_change, wal_objects};
use freshet_rig::{Rig, append, create, history, name, name_at, plan_shard, read_all, soon};
use freshet_storage::backup::{self, BackupError, BackupProgress, BackupStore, EarlierCopies};
use freshet_storage::{Put, Store};
use futures::future::join_all;

/// Waits until no record depends on a WAL. That of a recovered node may stay in the bucket until the next sweep.
async fn until_checkpointed(rig: &Rig, node: &Node) {
    rig.until_replayed(node).await;
    rig.until_trimmed_where(|epoch| node.map().members.contains_key(&epoch)).await;
}

/// Waits for a trim, and deletes the node's WAL objects, as if their ring had been left.
async fn collect_wal(rig: &Rig, node: &Node) {
    until_checkpointed(rig, node).await;
    let mut trimmed = wal_objects(&*rig.store).await;
    trimmed.retain(|it| Some(it.node) == node.epoch() && !it.batches.is_empty());
    assert!(!trimmed.is_empty());
    for object in trimmed {
        object.harm(&*rig.store, Harm::Lost).await;
    }
}

/// A rig whose streams get stream objects early, and whose runs are compacted every few checkpoints.
fn churning() -> Rig {
    let mut rig = Rig::new();
    rig.config.stream_object_bytes = 200;
    rig.config.tuning.compaction_fan_in = 2;
    rig.config.reclaim_within = Duration::from_secs(3);
    rig
}

fn body(counter: u64) -> String {
    format!("{counter:>100}")
}

async fn fill(node: &Node, streams: usize, records: u64) {
    join_all((0..streams).map(async |stream| {
        create(node, &name(stream)).await;
        for counter in 0..records {
            append(node, &name(stream), counter, &body(counter)).await;
            node.host().sleep(Duration::from_millis(100)).await;
        }
    }))
    .await;
}

async fn contents(store: &dyn Store) -> BTreeMap<String, bytes::Bytes> {
    let listed = store.list("", "".."~").await.unwrap();
    let read = async |key: String| (key.clone(), store.get(&key, None).await.unwrap());
    join_all(listed.into_iter().map(|object| read(object.key))).await.into_iter().collect()
}

async fn flip_first_bit(store: &dyn Store, key: &str) {
    let mut body = store.get(key, None).await.unwrap().to_vec();
    body[0] ^= 1;
    store.put(key, vec![body.into()], Put::Overwrite).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn records_producers_forks_closings_and_deletions_are_as_they_were() {
    let mut rig = churning();
    rig.config.checkpoint_every = Duration::from_secs(1);
    let nodes = rig.start(3).await;
    let node = &nodes[0];
    fill(node, 20, 40).await;
    node.fork(name(20), Fork::of(name(0))).await.unwrap();
    node.call(name(0), Op::Delete).await.unwrap();
    node.call(name(1), Op::Delete).await.unwrap();
    node.call(name(2), Op::Append(Append { close: true, ..Append::default() })).await.unwrap();
    let ack = append(node, &name(3), 40, "only in the WAL").await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert_eq!(
        [vault.source_faults.calls("put"), vault.source_faults.calls("delete")],
        [[""; 0]; 2]
    );
    append(node, &name(3), 41, "too late").await;

    let mut before = contents(&*vault.rig.store).await;
    let (restored_rig, restored) = vault.restore(&backup).await;
    before.insert(format!("backup-eras/{}", restored.era().0), <_>::default());
    let note = restored_rig.keys("restores/").await.remove(0);
    let bucket_name = restored_rig.config.bucket_name.clone();
    before.insert(note.replace("restores/", "backup-eras/restore-"), bucket_name.into());
    let all = Vec::from_iter((0..40).map(body));
    assert_eq!(read_all(&restored, &name(20)).await.unwrap(), all);
    assert_eq!(read_all(&restored, &name(0)).await, Err(Refusal::Gone));
    assert_eq!(read_all(&restored, &name(1)).await, Err(Refusal::NotFound));
    let late = restored.call(name(2), freshet_rig::stamped(40, "x")).await;
    assert!(matches!(late, Err(Refusal::Closed { .. })));
    assert_eq!(read_all(&restored, &name(3)).await.unwrap()[40..], ["only in the WAL"]);
    assert_eq!(append(&restored, &name(3), 40, "a retry").await.records, ack.records);

    // The new cluster deletes everything, and neither the original nor the backup notices.
    join_all((0..=20).map(|stream| restored.call(name(stream), Op::Delete))).await;
    rig.until("no stream objects", async || restored_rig.keys("streams/").await.is_empty()).await;
    assert_eq!(read_all(node, &name(20)).await.unwrap(), all);
    assert_eq!(contents(&*vault.rig.store).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_outlasts_compactions_a_split_and_a_failover_has_all_that_was_acknowledged() {
    let rig = churning();
    let mut nodes = rig.start(3).await;
    let node = nodes.remove(2);
    fill(&node, 16, 20).await;
    let vault = Vault::of(&rig);
    let acknowledged = Cell::new(20);
    let load = async {
        loop {
            let counter = acknowledged.get();
            join_all(
                (0..16).map(async |it| append(&node, &name(it), counter, &body(counter)).await),
            )
            .await;
            acknowledged.set(counter + 1);
        }
    };
    // Each kind of read in turn is held up until the cluster has deleted what it asks for.
    let first_cut = vault.own_faults.hold("put backup-cuts/");
    let trouble = async {
        // The reads before that only look for signs of a lost marker.
        first_cut.caught(1).await;
        let [runs, streams, log] =
            ["get runs/", "get streams/", "get log/"].map(|it| vault.source_faults.hold(it));
        drop(first_cut);
        for hold in [log, runs, streams] {
            hold.caught(1).await;
            plan_shard(&node, &name(acknowledged.get() as usize % 16), Plan::Split).await;
            rig.host.sleep(Duration::from_secs(15)).await;
            nodes.pop();
        }
    };
    let backup = tokio::select! {
        biased;
        (backup, ()) = async { tokio::join!(vault.take(), trouble) } => backup,
        never = load => never,
    };
    let counts = vault.progress.borrow().counts();
    assert!(counts.restarts > 0 && counts.rounds > 1, "{counts:?}");
    assert!(rig.host.count(Event::RecoveryFinished) > 0);
    assert!(backup.until.since(backup.time) < Duration::from_secs(10));

    let (_rig, restored) = vault.restore(&backup).await;
    for stream in 0..16 {
        let found = read_all(&restored, &name(stream)).await.unwrap();
        assert!(found.len() as u64 >= acknowledged.get() - 1, "the last round began before that");
        assert_eq!(found, Vec::from_iter((0..found.len() as u64).map(body)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wal_that_is_trimmed_while_it_is_read_is_not_taken_for_an_empty_one() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "kept").await;
    let vault = Vault::of(&rig);
    let reading = vault.catch_cut_of(node);
    let (backup, ()) = tokio::join!(vault.take(), async {
        let reading = reading.await;
        let last_holder = holders_of_change(&*rig.store, 1).await.pop().unwrap();
        create(node, &name(1)).await;
        for counter in 0.. {
            append(node, &name(1), counter, "the next lap").await;
            if !last_holder.is_in(&*rig.store).await {
                break;
            }
        }
        drop(reading);
    });
    assert_eq!(read_all(&vault.restore(&backup).await.1, &name(0)).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_newer_than_the_cut_of_its_source_is_left_out_with_its_own_forks() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (source, fork) = (name_at(&nodes[0]), name_at(&nodes[1]));
    let beside_fork = |it: &StreamName| freshet_rig::owns(&nodes[1], it);
    let grandchild = (1000..2000).map(name).find(beside_fork).unwrap();
    create(&nodes[0], &source).await;
    rig.until_trimmed().await;
    // Only the fork's node has a WAL to read. Its trimming makes the backup cut that node again.
    create(&nodes[1], &fork).await;
    let vault = Vault::of(&rig);
    let reading = vault.catch_cut_of(&nodes[1]);
    let (backup, ()) = tokio::join!(vault.take(), async {
        let reading = reading.await;
        nodes[1].call(fork.clone(), Op::Delete).await.unwrap();
        append(&nodes[0], &source, 0, "inherited").await;
        nodes[1].fork(fork.clone(), Fork::of(source.clone())).await.unwrap();
        nodes[1].fork(grandchild.clone(), Fork::of(fork.clone())).await.unwrap();
        collect_wal(&rig, &nodes[1]).await;
        drop(reading);
    });
    let (_rig, restored) = vault.restore(&backup).await;
    assert_eq!(read_all(&restored, &source).await, Ok(Vec::new()));
    assert_eq!(read_all(&restored, &fork).await, Err(Refusal::NotFound));
    assert_eq!(read_all(&restored, &grandchild).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_created_in_one_round_and_deleted_in_the_next_is_not_taken_for_an_orphan() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (source, fork) = (name_at(&nodes[0]), name_at(&nodes[1]));
    create(&nodes[0], &source).await;
    append(&nodes[0], &source, 0, "inherited").await;
    create(&nodes[1], &fork).await;
    rig.until_trimmed().await;
    // Only the fork's node has a WAL to read. Its trimming makes the backup cut that node again.
    nodes[1].call(fork.clone(), Op::Delete).await.unwrap();
    let vault = Vault::of(&rig);
    let reading = vault.catch_cut_of(&nodes[1]);
    let (backup, ()) = tokio::join!(vault.take(), async {
        let reading = reading.await;
        nodes[1].fork(fork.clone(), Fork::of(source.clone())).await.unwrap();
        collect_wal(&rig, &nodes[1]).await;
        let next_round = vault.own_faults.hold("list backup-cuts/");
        drop(reading);
        next_round.caught(1).await;

        // Now it is the source's node that is cut later.
        nodes[0].call(source.clone(), Op::Delete).await.unwrap();
        let reading = vault.catch_cut_of(&nodes[0]);
        drop(next_round);
        let reading = reading.await;
        nodes[1].call(fork.clone(), Op::Delete).await.unwrap();
        let inspect = || nodes[0].call(source.clone(), Op::Inspect);
        rig.until("the source's end", async || inspect().await == Err(Refusal::NotFound)).await;
        collect_wal(&rig, &nodes[0]).await;
        drop(reading);
    });
    assert_eq!(backup.streams, 0);
    assert_eq!(read_all(&vault.restore(&backup).await.1, &fork).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn forks_whose_records_a_later_cut_of_their_source_has_given_up_are_restored_as_deleted() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (node, source) = (&nodes[0], name_at(&nodes[1]));
    let mut names = (1000..2000).map(name).filter(|it| freshet_rig::owns(node, it));
    let [middle, long, short] = [(); 3].map(|()| names.next().unwrap());
    create(node, &source).await;
    append(node, &source, 0, "kept").await;
    append(node, &source, 1, "given up").await;
    for (fork, of, point) in [(&middle, &source, 2), (&long, &middle, 2), (&short, &middle, 1)] {
        let request = Fork { offset: Some(Seq(point)), ..Fork::of(of.clone()) };
        node.fork(fork.clone(), request).await.unwrap();
    }
    rig.until_trimmed().await;
    // Only the source's node has a WAL to read. Its trimming makes the backup cut that node again.
    node.call(source.clone(), Op::Delete).await.unwrap();
    let vault = Vault::of(&rig);
    let reading = vault.catch_cut_of(&nodes[1]);
    let (backup, ()) = tokio::join!(vault.take(), async {
        let reading = reading.await;
        node.call(long.clone(), Op::Delete).await.unwrap();
        node.call(middle.clone(), Op::Delete).await.unwrap();
        let streams = node.streams(freshet_admission::Tenant::DEFAULT);
        let kept = async || streams.relatives(&source, None).await.unwrap().fork_refs.remove(0).1;
        rig.until("a narrower reference", async || kept().await.records.end == Seq(1)).await;
        collect_wal(&rig, &nodes[1]).await;
        drop(reading);
    });
    let (_rig, restored) = vault.restore(&backup).await;
    assert_eq!(read_all(&restored, &middle).await, Err(Refusal::Gone));
    assert_eq!(read_all(&restored, &long).await, Err(Refusal::NotFound));
    assert_eq!(read_all(&restored, &short).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_deletion_was_lost_is_backed_up_though_its_reference_stays_narrowed() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let mut nodes = rig.start(2).await;
    let (doomed, node) = (nodes.remove(1), &nodes[0]);
    let (source, middle) = (name_at(node), name_at(&doomed));
    let mut names = (1000..2000).map(name).filter(|it| freshet_rig::owns(node, it));
    let [short, late] = [(); 2].map(|()| names.next().unwrap());
    create(node, &source).await;
    append(node, &source, 0, "kept").await;
    append(node, &source, 1, "given up").await;
    for (fork, of, point) in [(&middle, &source, 2), (&short, &middle, 1)] {
        let request = Fork { offset: Some(Seq(point)), ..Fork::of(of.clone()) };
        node.fork(fork.clone(), request).await.unwrap();
    }
    let dead = doomed.epoch().unwrap();
    let before_deletion = WalMark::now(&*rig.store, dead).await;
    node.call(middle.clone(), Op::Delete).await.unwrap();
    let streams = node.streams(freshet_admission::Tenant::DEFAULT);
    let kept = async || streams.relatives(&source, None).await.unwrap().fork_refs.remove(0).1;
    rig.until("a narrower reference", async || kept().await.records.end == Seq(1)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(doomed);
    before_deletion.harm_later_objects(&*rig.store, Harm::Lost).await;
    rig.until("the stop", async || node.map().has_stopped(dead)).await;
    node.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the recovery", async || !node.map().has_stopped(dead)).await;

    append(node, &middle, 0, "after the loss").await;
    node.fork(late.clone(), Fork::of(middle.clone())).await.unwrap();
    append(node, &late, 0, "own").await;
    let forks = [middle, short, late];
    let expected = join_all(forks.iter().map(|it| history(node, it))).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert_eq!(backup.streams, 4);
    let (_rig, restored) = vault.restore(&backup).await;
    assert_eq!(join_all(forks.iter().map(|it| history(&restored, it))).await, expected);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_copied_twice_even_after_a_kill_and_torn_copies_are_replaced() {
    let rig = churning();
    let nodes = rig.start(1).await;
    fill(&nodes[0], 8, 20).await;
    rig.until_trimmed().await;
    drop(nodes);
    let vault = Vault::of(&rig);
    let publishing = vault.own_faults.hold("put backups/");
    tokio::select! {
        biased;
        _ = vault.take() => unreachable!(),
        () = publishing.caught(1) => drop(publishing),
    }
    assert_eq!(vault.backups.list().await.unwrap(), []);
    let mut torn = Vec::new();
    for folder in ["runs/", "streams/"] {
        let key = vault.rig.keys(folder).await.remove(0);
        let front = vault.rig.store.get(&key, Some(0..9)).await.unwrap();
        vault.rig.store.put(&key, vec![front], Put::Overwrite).await.unwrap();
        torn.push(key);
    }

    let streams_read = vault.source_faults.calls("get streams/").len();
    let first = vault.take().await;
    assert_eq!(
        vault.source_faults.calls("get streams/")[streams_read..],
        [format!("get {}", torn[1])]
    );
    // Each backup reads the labels of the runs that the kill has left unnamed, and copies none of them.
    let copied = vault.rig.keys("runs/").await;
    let reads = || {
        let reads_of = |key: &String| vault.source_faults.calls(&format!("get {key}")).len();
        [copied.iter().map(reads_of).sum(), vault.source_faults.calls("get streams/").len()]
    };
    let before = reads();
    rig.host.sleep(Duration::from_secs(1)).await;
    let second = vault.take().await;
    assert_eq!(reads(), before);
    assert_eq!(vault.rig.keys("runs/").await, copied);
    assert_eq!(vault.backups.list().await.unwrap().len(), 2);
    vault.restore(&first).await;
    vault.verify(&second).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn damage_is_found_in_the_cluster_and_in_the_backup_and_a_recheck_mends_the_backup() {
    for folder in ["runs/", "streams/"] {
        let rig = churning();
        let nodes = rig.start(1).await;
        fill(&nodes[0], 1, 20).await;
        rig.host.sleep(Duration::from_secs(20)).await;
        drop(nodes);
        let key = rig.keys(folder).await.remove(0);
        let vault = Vault::of(&rig);

        flip_first_bit(&*rig.store, &key).await;
        let refusal = vault.try_take(EarlierCopies::Trust).await.unwrap_err();
        assert!(matches!(&refusal, BackupError::DamagedCluster(why) if why.contains(&key)));
        flip_first_bit(&*rig.store, &key).await;
        let backup = vault.take().await;

        flip_first_bit(&*vault.rig.store, &key).await;
        assert!(matches!(vault.verify(&backup).await, Err(BackupError::DamagedBackup(_))));
        assert!(vault.restore_into(&backup, &rig.empty_beside()).await.is_err());
        vault.try_take(EarlierCopies::Recheck).await.unwrap();
        vault.verify(&backup).await.unwrap();

        rig.store.delete(&[key]).await.unwrap();
        let elsewhere = Vault::of(&rig);
        let refusal = soon(elsewhere.try_take(EarlierCopies::Trust)).await;
        assert!(matches!(refusal, Err(BackupError::DamagedCluster(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_wal_object_is_not_taken_for_the_end_of_the_wal() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(60);
    let nodes = rig.start(1).await;
    fill(&nodes[0], 1, 5).await;
    drop(nodes);
    for object in holders_of_change(&*rig.store, 2).await {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    let refusal = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(refusal, Err(BackupError::DamagedCluster(_))));
}

#[tokio::test(start_paused = true)]
async fn a_wal_in_three_buckets_is_read_from_a_majority_of_those_that_are_intact() {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(str::to_owned).to_vec();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let nodes = rig.start(1).await;
    rig.log_stores.take_down("c");
    fill(&nodes[0], 1, 5).await;
    drop(nodes);
    // The two buckets that answer first have none of the records.
    rig.log_stores.empty("a");
    rig.log_stores.bring_up("b", Duration::from_secs(2));
    rig.log_stores.bring_up("c", Duration::from_millis(5));
    let vault = Vault::of(&rig);
    let backup = vault.take().await;

    rig.log_stores.empty("b");
    let refusal = vault.try_take(EarlierCopies::Trust).await;
    assert!(matches!(refusal, Err(BackupError::LogBucketsLost(_))));
    rig.log_stores.bring_up("b", Duration::from_millis(5));
    assert_eq!(read_all(&vault.restore(&backup).await.1, &name(0)).await.unwrap().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_prune_keeps_what_the_other_backups_need_and_no_race_with_a_backup_spoils_any() {
    let rig = churning();
    let node = &rig.start(2).await[0];
    fill(node, 8, 20).await;
    let vault = Vault::of(&rig);
    let mut backups = Vec::new();
    for stream in 0..3 {
        backups.push(vault.take().await);
        node.call(name(stream), Op::Delete).await.unwrap();
        rig.host.sleep(Duration::from_secs(10)).await;
    }
    let between = backups[2].time.since(backups[1].time) / 2;
    assert_eq!(vault.backups.find(Some(backups[1].time + between)).await.unwrap(), backups[1]);

    // This backup has copied objects that no listed backup names yet, and the prune deletes them.
    let publishing = vault.own_faults.hold("put backup-pending");
    let (overtaken, pruned) = tokio::join!(vault.try_take(EarlierCopies::Trust), async {
        publishing.caught(1).await;
        let pruned = backup::prune(&vault.backups, |_, later| later < 2).await;
        drop(publishing);
        pruned.unwrap()
    });
    assert!(matches!(overtaken, Err(BackupError::Pruning)));
    assert!(pruned.backups == 1 && pruned.bytes > 0);
    assert_eq!(vault.backups.list().await.unwrap(), backups[1..]);
    assert_eq!(read_all(&vault.restore(&backups[1]).await.1, &name(1)).await.unwrap().len(), 20);

    // This one has passed its last check when the prune runs, so the prune must spare its objects.
    create(node, &name(8)).await;
    append(node, &name(8), 0, "new").await;
    let publishing = vault.own_faults.hold("put backups/");
    let (last, ()) = tokio::join!(vault.take(), async {
        publishing.caught(1).await;
        backup::prune(&vault.backups, |_, _| false).await.unwrap();
        drop(publishing);
    });
    assert_eq!(vault.backups.list().await.unwrap(), [backups[2].clone(), last.clone()]);

    backup::prune(&vault.backups, |_, _| false).await.unwrap();
    assert_eq!(read_all(&vault.restore(&last).await.1, &name(8)).await.unwrap(), ["new"]);
    // No node runs on this copy, since its compactions would write stream objects of their own.
    let untouched = rig.empty_beside();
    vault.restore_into(&last, &untouched).await.unwrap();
    assert_eq!(vault.rig.keys("streams/").await, untouched.keys("streams/").await);
}

#[tokio::test(start_paused = true)]
async fn no_mix_up_of_buckets_or_databases_changes_any_of_them() {
    let rig = Rig::new();
    let nodes = rig.start(1).await;
    fill(&nodes[0], 2, 2).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    drop(nodes);
    let (restored_rig, restored) = vault.restore(&backup).await;
    drop(restored);
    let stores = [&rig.store, &restored_rig.store, &vault.rig.store];
    let before = join_all(stores.map(|store| contents(&**store))).await;

    let refusal = vault.rig.try_start().await;
    assert!(matches!(refusal, Err(Fatal::Mismatch(Mismatch::OtherCluster))));
    for store in stores {
        let mut target = rig.empty_beside();
        target.store = store.clone();
        let refusal = vault.restore_into(&backup, &target).await;
        assert!(matches!(refusal, Err(RestoreError::Backup(BackupError::NotEmpty(_)))));
    }
    let mut target = rig.empty_beside();
    target.database = rig.database.clone();
    assert!(matches!(vault.restore_into(&backup, &target).await, Err(RestoreError::DatabaseInUse)));
    let mut mixed = Vault::of(&restored_rig);
    mixed.backups = vault.backups.clone();
    let refusal = mixed.try_take(EarlierCopies::Trust).await;
    assert!(matches!(refusal, Err(BackupError::OtherCluster(_))));
    mixed.backups = BackupStore::new(rig.store.clone(), rig.host.clone());
    assert!(matches!(mixed.try_take(EarlierCopies::Trust).await, Err(BackupError::NotEmpty(_))));
    assert!(matches!(
        backup::prune(&mixed.backups, |_, _| false).await,
        Err(BackupError::NoBackup)
    ));
    assert_eq!(join_all(stores.map(|store| contents(&**store))).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_at_any_step_can_be_run_again() {
    let rig = churning();
    let node = &rig.start(1).await[0];
    fill(node, 4, 20).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let target = rig.empty_beside();
    let faults = Faults::new(target.store.clone(), target.database.clone());
    for step in ["put runs/", "put streams/", "put claims/", "put log/", "sql identify"] {
        let hold = faults.hold_answers(step);
        let from = (&vault.backups, &backup);
        let config = target.config.clone();
        let progress = BackupProgress::default();
        let left_out = backup::LeftOut::default();
        tokio::select! {
            biased;
            _ = restore(rig.host.clone(), from, &left_out, faults.clone(), faults.clone(), config, progress) => {
                unreachable!("{step}")
            }
            () = hold.caught(1) => {}
        }
        let mut early = target.empty_beside();
        early.store = target.store.clone();
        assert!(early.try_start().await.is_err(), "a node has started after {step}");
    }
    vault.restore_into(&backup, &target).await.unwrap();
    assert_eq!(read_all(&target.start(1).await[0], &name(0)).await.unwrap().len(), 20);
}

/// A stopped cluster with one stream, whose records are in stream objects.
async fn with_stream_objects() -> Rig {
    let rig = churning();
    let node = rig.start(1).await.remove(0);
    fill(&node, 1, 10).await;
    rig.until_trimmed().await;
    // A backup goes by the markers, and the one that shows the trim may be older than the first compaction.
    rig.until("a backup with a stream object", async || {
        let trial = Vault::of(&rig);
        trial.take().await;
        !trial.rig.keys("streams/").await.is_empty()
    })
    .await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_whole_though_its_store_was_swapped_for_one_put() {
    for put in ["put streams/", "put backups/"] {
        let vault = Vault::of(&with_stream_objects().await);
        let ((), backup) = tokio::join!(vault.own_faults.swap_briefly(put, put), vault.take());
        assert_eq!(vault.backups.list().await.unwrap(), std::slice::from_ref(&backup));
        vault.verify(&backup).await.unwrap();
    }
}

/// The damaged copy has the size of the sound one.
#[tokio::test(start_paused = true)]
async fn a_recheck_mends_a_backup_though_its_store_was_swapped_for_one_put() {
    for puts_before in 0..2 {
        let vault = Vault::of(&with_stream_objects().await);
        vault.take().await;
        flip_first_bit(&*vault.rig.store, &vault.rig.keys("streams/").await[0]).await;
        let swap = async {
            // The first PUT is conditional, and the second overwrites.
            if puts_before > 0 {
                vault.own_faults.hold_answers("put streams/").caught(puts_before).await;
            }
            vault.own_faults.swap_briefly("put streams/", "put streams/").await;
        };
        let ((), backup) = tokio::join!(biased; swap, vault.try_take(EarlierCopies::Recheck));
        vault.verify(&backup.unwrap()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_fails_if_its_store_is_swapped_for_good() {
    let vault = Vault::of(&with_stream_objects().await);
    let upload = vault.own_faults.hold("put backups/");
    let swap = async {
        upload.caught(1).await;
        vault.own_faults.swap_store(vault.rig.empty_beside().store);
        drop(upload);
    };
    let (taken, ()) = tokio::join!(vault.try_take(EarlierCopies::Trust), swap);
    assert!(taken.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_whole_though_its_bucket_was_swapped_for_one_put() {
    let vault = Vault::of(&with_stream_objects().await);
    let backup = vault.take().await;
    let rig = vault.rig.empty_beside();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let from = (&vault.backups, &backup);
    let (host, config, progress) = (rig.host.clone(), rig.config.clone(), Default::default());
    let left_out = backup::LeftOut::default();
    let restored = restore(host, from, &left_out, faults.clone(), faults.clone(), config, progress);
    tokio::join!(faults.swap_briefly("put streams/", "put streams/"), restored).1.unwrap();
    let node = rig.start(1).await.remove(0);
    assert_eq!(read_all(&node, &name(0)).await, Ok((0..10).map(body).collect()));
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_wal_for_empty_because_the_bucket_was_swapped_while_it_was_listed() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    create(&rig.start(1).await[0], &name(0)).await;
    let vault = Vault::of(&rig);
    let swap = vault.source_faults.swap_briefly("list log/1-", "list log/1-");
    let ((), taken) = tokio::join!(swap, vault.try_take(EarlierCopies::Trust));
    assert_eq!(taken.unwrap().streams, 1);
}

#[tokio::test(start_paused = true)]
async fn a_prune_leaves_no_gutted_backup_listed_though_its_store_was_swapped_for_one_deletion() {
    let rig = Rig::new();
    create(&rig.start(1).await[0], &name(0)).await;
    let vault = Vault::of(&rig);
    vault.take().await;
    rig.host.sleep(Duration::from_secs(10)).await;
    let latest = vault.take().await;

    let swap = vault.own_faults.swap_briefly("delete", "delete");
    let ((), pruned) = tokio::join!(biased; swap, backup::prune(&vault.backups, |_, _| false));
    assert_eq!(pruned.unwrap().backups, 1);
    assert_eq!(vault.backups.list().await.unwrap(), [latest]);
}

#[tokio::test(start_paused = true)]
async fn a_prune_spares_a_kept_backup_though_its_store_was_swapped_for_one_listing() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    create(&rig.start(1).await[0], &name(0)).await;
    let vault = Vault::of(&rig);
    let first = vault.take().await;
    rig.host.sleep(Duration::from_secs(10)).await;
    vault.take().await;

    let pending = vault.own_faults.hold("get backup-pending");
    let swap = async {
        pending.caught(1).await;
        let swap = vault.own_faults.swap_briefly("list backups/", "list backups/");
        tokio::join!(biased; swap, async { drop(pending) });
    };
    _ = tokio::join!(backup::prune(&vault.backups, |_, _| true), swap);
    vault.verify(&first).await.unwrap();
}
