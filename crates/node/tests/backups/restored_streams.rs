//! Streams are brought back from a backup into a running cluster, with their numbers and settings.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{
    Ack, Answer, Append, ContentType, Create, Expiry, Info, Op, Paging, ProducerId, Refusal,
    Retention, Settings, Stamp, Start,
};
use freshet_core::{Bodies, Headers, Offset, Record, Seq, StreamName};
use freshet_host::{Host, RealMachine};
use freshet_node::{Node, StreamOutcome, StreamRestore, StreamSelection, finish_spooled};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::restored_streams::{
    end_of, link, restore, restore_through, restore_until, select, send,
};
use freshet_rig::{Rig, append, create, name, read_all, stamped};
use freshet_storage::backup::{
    Backup, BackupError, BackupReader, BackupStore, Spool, SpoolError, prune,
};
use freshet_storage::{ObjectStoreBackend, Put};
use futures::FutureExt;
use futures::future::join_all;

/// All that a client can see of a stream, but its ID, its epoch and its timestamps.
async fn state(node: &Node, name: &StreamName) -> (Settings, Seq, Seq, bool, Vec<String>) {
    let Ok(Answer::Found(Info { settings, first, next, closed, .. })) =
        node.call(name.clone(), Op::Inspect).await
    else {
        panic!("{name} does not exist")
    };
    (settings, first, next, closed, read_all(node, name).await.unwrap())
}

/// The first append of the rig's producer after a restore, which has fenced its epoch 0.
pub async fn append_in_new_epoch(node: &Node, name: &StreamName, body: &str) -> Ack {
    let Op::Append(mut append) = stamped(0, body) else { unreachable!() };
    append.stamp.as_mut().unwrap().epoch = 1;
    match node.call(name.clone(), Op::Append(append)).await {
        Ok(Answer::Appended(ack)) => ack,
        other => panic!("{other:?}"),
    }
}

fn renamed(stream: usize) -> StreamName {
    StreamName::new(&format!("again/{stream}")).unwrap()
}

#[tokio::test(start_paused = true)]
async fn numbers_settings_closings_and_inherited_records_are_kept() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(3);
    let node = &rig.start(2).await[0];
    for stream in 0..3 {
        create(node, &name(stream)).await;
        for counter in 0..5 {
            append(node, &name(stream), counter, &counter.to_string()).await;
        }
    }
    // Stream 4 inherits from 3 and from 0, which are deleted.
    node.fork(name(3), Fork { offset: Some(Seq(3)), ..Fork::of(name(0)) }).await.unwrap();
    append(node, &name(3), 0, "of the first fork").await;
    node.fork(name(4), Fork::of(name(3))).await.unwrap();
    append(node, &name(4), 0, "of the second").await;
    join_all([0, 3].map(|stream| node.call(name(stream), Op::Delete))).await;
    node.call(name(1), Op::Trim { before: Seq(2) }).await.unwrap();
    node.call(name(2), Op::Trim { before: Seq(5) }).await.unwrap();
    let settings = Settings {
        content_type: ContentType::JSON,
        expiry: Expiry::Idle { seconds: 3600 },
        retention: Retention::from_secs(7200).ok(),
    };
    let closed = Create { settings, bodies: Bodies::one(b"1").unwrap(), closed: true };
    node.call(name(5), Op::Create(closed)).await.unwrap();
    let expiry = Expiry::At(rig.host.wall() + Duration::from_secs(5));
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name(6), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    create(node, &StreamName::new("streams-of-another-prefix").unwrap()).await;
    let live = [1, 2, 4, 5];
    let expected = join_all(live.map(async |stream| state(node, &name(stream)).await)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    rig.host.sleep(Duration::from_secs(5)).await;

    let outcomes = restore(node, (&vault, &backup), select("again/", false)).await;
    let restored = live.map(|stream| (name(stream), StreamOutcome::Restored));
    assert_eq!(outcomes, restored.into_iter().chain([(name(6), StreamOutcome::Expired)]).collect());
    // The second time they are read from compacted runs, by another owner.
    for node in [node, &rig.start(3).await[2]] {
        assert_eq!(join_all(live.map(async |it| state(node, &renamed(it)).await)).await, expected);
        rig.host.sleep(Duration::from_secs(10)).await;
    }
    assert_eq!(append_in_new_epoch(node, &renamed(2), "next").await.records, Some(Seq(5)..Seq(6)));
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_with_a_retention_is_restored_whole_though_that_takes_several_appends() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let settings = Settings { retention: Retention::from_secs(7200).ok(), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    for counter in 0..5 {
        append(node, &name(0), counter, &counter.to_string().repeat(3 << 20)).await;
    }
    let vault = Vault::of(&rig);
    let backup = vault.take().await;

    let outcomes = restore(node, (&vault, &backup), select("again/", false)).await;
    assert_eq!(outcomes, [(name(0), StreamOutcome::Restored)].into());
    assert!(state(node, &renamed(0)).await == state(node, &name(0)).await);
}

#[tokio::test(start_paused = true)]
async fn records_keep_their_headers() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let with_headers = Record { headers: Headers::new([("type", "paid")]).unwrap(), body: b"a" };
    let records = [with_headers, Record::without_headers(b"b")];
    let bodies = Bodies::from_records(records.iter().cloned()).unwrap();
    node.call(name(0), Op::Create(Create { bodies, ..Create::default() })).await.unwrap();
    let vault = Vault::of(&rig);
    let backup = vault.take().await;

    restore(node, (&vault, &backup), select("again/", false)).await;
    let Ok(Answer::Read(chunk)) = node.call(renamed(0), Op::read(Start::Oldest)).await else {
        panic!("the stream was not restored")
    };
    assert_eq!(Vec::from_iter(chunk.records()), records);
}

#[tokio::test(start_paused = true)]
async fn a_live_stream_is_replaced_only_on_request_even_if_it_is_empty() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for stream in 0..3 {
        create(node, &name(stream)).await;
        append(node, &name(stream), 0, "old").await;
    }
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    append(node, &name(0), 1, "new").await;
    join_all([1, 2].map(|stream| node.call(name(stream), Op::Delete))).await;
    create(node, &name(1)).await;

    use StreamOutcome::{NameTaken, Restored, RestoredBefore};
    let outcomes = restore(node, (&vault, &backup), select("streams/", false)).await;
    assert_eq!(Vec::from_iter(outcomes.into_values()), [NameTaken, NameTaken, Restored]);
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["old", "new"]);
    assert_eq!(read_all(node, &name(1)).await, Ok(Vec::new()));

    let outcomes = restore(node, (&vault, &backup), select("streams/", true)).await;
    assert_eq!(Vec::from_iter(outcomes.into_values()), [Restored, Restored, RestoredBefore]);
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["old"]);

    // What has changed since it was restored is replaced by a later restore, but by no run of this one.
    node.call(name(1), Op::Trim { before: Seq(1) }).await.unwrap();
    append_in_new_epoch(node, &name(2), "after the restore").await;
    for overwrite in [false, true] {
        restore(node, (&vault, &backup), select("streams/", overwrite)).await;
        assert_eq!(read_all(node, &name(2)).await.unwrap(), ["old", "after the restore"]);
    }
    let later = StreamSelection { restore_id: Some(1), ..select("streams/", true) };
    let outcomes = restore(node, (&vault, &backup), later).await;
    assert_eq!(Vec::from_iter(outcomes.into_values()), [Restored, Restored, Restored]);
    for stream in 0..3 {
        assert_eq!(read_all(node, &name(stream)).await.unwrap(), ["old"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_again_and_again_stores_each_record_once() {
    for inline_producers in [0, 8] {
        let mut rig = Rig::new();
        rig.config.tuning.inline_producers = inline_producers;
        let node = &rig.start(1).await[0];
        create(node, &name(0)).await;
        for counter in 0..12 {
            append(node, &name(0), counter, &counter.to_string().repeat(300_000)).await;
        }
        let writer_seq = Some("5".into());
        let last = Append { bodies: Bodies::one(b"x").unwrap(), writer_seq, ..Append::default() };
        node.call(name(0), Op::Append(last.clone())).await.unwrap();
        let vault = Vault::of(&rig);
        let backup = vault.take().await;

        let mut calls = 1;
        while restore_until(node, (&vault, &backup), select("again/", true), calls).await.is_err() {
            calls += 1;
            rig.until_trimmed().await;
        }
        assert!(calls > 3);
        assert!(state(node, &renamed(0)).await == state(node, &name(0)).await);
        assert_eq!(node.call(renamed(0), Op::Append(last)).await, Err(Refusal::WriterSeqRegressed));
    }
}

#[tokio::test(start_paused = true)]
async fn the_clusters_own_streams_are_restored_only_by_name() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let own = StreamName::new("_freshet/tenants").unwrap();
    create(node, &own).await;
    create(node, &name(0)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for (prefix, restored) in [("", name(0)), ("_freshet/", own)] {
        let selection = StreamSelection { prefix: prefix.to_owned(), ..select(prefix, true) };
        let outcomes = restore(node, (&vault, &backup), selection).await;
        assert_eq!(outcomes, [(restored, StreamOutcome::Restored)].into());
    }
}

#[tokio::test(start_paused = true)]
async fn what_had_expired_before_the_backup_stays_away() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let with_ttl = Settings { expiry: Expiry::Idle { seconds: 3 }, ..Settings::default() };
    let with_retention =
        Settings { retention: Retention::from_secs(3).ok(), ..Settings::default() };
    for (stream, settings) in [with_ttl, with_retention].into_iter().enumerate() {
        let create = Create { settings, bodies: Bodies::one(b"old").unwrap(), closed: false };
        node.call(name(stream), Op::Create(create)).await.unwrap();
    }
    rig.host.sleep(Duration::from_secs(6)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    create(node, &name(0)).await;

    restore(node, (&vault, &backup), select("streams/", true)).await;
    assert_eq!(read_all(node, &name(0)).await, Ok(Vec::new()));
    assert_eq!(read_all(node, &name(1)).await, Ok(Vec::new()));
}

/// An earlier release began with the records whose trim was due.
#[tokio::test(start_paused = true)]
async fn a_copy_that_began_at_another_record_is_not_taken_for_restored() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let settings = Settings { retention: Retention::from_secs(3).ok(), ..Settings::default() };
    let bodies = Bodies::one(b"old").unwrap();
    let create = Op::Create(Create { settings, bodies: bodies.clone(), closed: false });
    let Ok(Answer::Created(info)) = node.call(name(0), create).await else { panic!() };
    rig.host.sleep(Duration::from_secs(6)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;

    let producer = ProducerId::new(&format!("restore-{}-{}", backup.time.0, info.id)).unwrap();
    let stamp = Some(Stamp { producer, epoch: 0, counter: 0 });
    let import = Append { bodies, stamp, or_create: Some(Expiry::Never), ..Append::default() };
    node.call(renamed(0), Op::Import(import)).await.unwrap();
    let outcomes = restore(node, (&vault, &backup), select("again/", false)).await;
    assert_eq!(outcomes[&name(0)], StreamOutcome::NameTaken);
}

#[tokio::test(start_paused = true)]
async fn nothing_expires_because_the_machine_that_took_the_backup_had_a_fast_clock() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let day = 86_400;
    let with_ttl = Settings { expiry: Expiry::Idle { seconds: day }, ..Settings::default() };
    let with_retention =
        Settings { retention: Retention::from_secs(day).ok(), ..Settings::default() };
    for (stream, settings) in [with_ttl, with_retention].into_iter().enumerate() {
        let create = Create { settings, bodies: Bodies::one(b"young").unwrap(), closed: false };
        node.call(name(stream), Op::Create(create)).await.unwrap();
    }
    let mut vault = Vault::of(&rig);
    vault.backups = BackupStore::new(vault.rig.store.clone(), rig.host.clone());
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(rig.host.wall() + Duration::from_secs(2 * day));
    let backup = vault.take().await;

    restore(node, (&vault, &backup), select("again/", false)).await;
    for stream in 0..2 {
        assert_eq!(read_all(node, &renamed(stream)).await.unwrap(), ["young"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_expires_nothing_in_a_backup_whose_store_has_no_clock() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let day = 86_400;
    let settings = Settings { retention: Retention::from_secs(day).ok(), ..Settings::default() };
    let create = Create { settings, bodies: Bodies::one(b"young").unwrap(), closed: false };
    node.call(name(0), Op::Create(create)).await.unwrap();
    // Like a directory, a vault's store does not say when an object was written.
    let mut vault = Vault::of(&rig);
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(rig.host.wall() + Duration::from_secs(2 * day));
    let backup = vault.take().await;

    restore(node, (&vault, &backup), select("again/", false)).await;
    assert_eq!(read_all(node, &renamed(0)).await.unwrap(), ["young"], "bug 94");
}

/// The restore sees exactly what it would if the backup had been taken 20 s after the cluster stopped.
#[tokio::test(start_paused = true)]
async fn a_fast_clock_expires_nothing_in_a_backup_if_the_cluster_is_in_a_directory_too() {
    let mut rig = Rig::new();
    // Like a directory, this store tells no time.
    rig.store = Faults::new(Arc::new(ObjectStoreBackend::in_memory()), rig.database.clone());
    let node = rig.start(1).await.remove(0);
    let settings = Settings { retention: Retention::from_secs(10).ok(), ..Settings::default() };
    let create = Create { settings, bodies: Bodies::one(b"young").unwrap(), closed: false };
    node.call(name(0), Op::Create(create)).await.unwrap();
    node.drain().await;
    node.leave().await;
    let mut vault = Vault::of(&rig);
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(rig.host.wall() + Duration::from_secs(20));
    let backup = vault.take().await;

    rig.host.sleep(Duration::from_secs(30)).await;
    let node = &rig.start(1).await[0];
    restore(node, (&vault, &backup), select("again/", false)).await;
    assert_eq!(read_all(node, &renamed(0)).await.unwrap(), ["young"], "bug 94");
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_expires_nothing_in_a_backup_in_a_directory_that_is_restored_later() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let settings = Settings { retention: Retention::from_secs(10).ok(), ..Settings::default() };
    let create = Create { settings, bodies: Bodies::one(b"young").unwrap(), closed: false };
    node.call(name(0), Op::Create(create)).await.unwrap();
    node.drain().await;
    node.leave().await;
    let mut vault = Vault::of(&rig);
    vault.rig.host = Host::new(RealMachine::on_current_runtime());
    vault.rig.host.set_wall_origin(rig.host.wall() + Duration::from_secs(20));
    let backup = vault.take().await;

    rig.host.sleep(Duration::from_secs(30)).await;
    let node = &rig.start(1).await[0];
    restore(node, (&vault, &backup), select("again/", false)).await;
    assert_eq!(read_all(node, &renamed(0)).await.unwrap(), ["young"], "bug 94");
}

#[tokio::test(start_paused = true)]
async fn a_live_stream_whose_name_a_fork_would_keep_is_not_deleted() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    append(node, &name(0), 0, "live").await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();

    let outcomes = restore(node, (&vault, &backup), select("streams/", true)).await;
    assert!(matches!(outcomes[&name(0)], StreamOutcome::Failed(_)));
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["live"]);
}

#[tokio::test(start_paused = true)]
async fn a_live_stream_is_not_deleted_unless_all_of_its_backup_can_be_read() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    for counter in 0..3 {
        append(node, &name(0), counter, &"x".repeat(1 << 20)).await;
        rig.until_trimmed().await;
    }
    append(node, &name(0), 3, "last").await;
    rig.until_trimmed().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let newest = vault.rig.keys("runs/").await.pop().unwrap();
    let mut body = vault.rig.store.get(&newest, None).await.unwrap().to_vec();
    body[0] ^= 1;
    vault.rig.store.put(&newest, vec![body.into()], Put::Overwrite).await.unwrap();

    let outcomes = restore(node, (&vault, &backup), select("streams/", true)).await;
    assert!(matches!(outcomes[&name(0)], StreamOutcome::Failed(_)));
    assert_eq!(read_all(node, &name(0)).await.unwrap().len(), 4);
}

/// A node and a backup of its stream 0, which takes three appends and has been spoiled since.
async fn spoiled_stream(rig: &Rig) -> (Node, Vault, Backup) {
    let node = rig.start(1).await[0].clone();
    create(&node, &name(0)).await;
    for counter in 0..3 {
        append(&node, &name(0), counter, &"x".repeat(600_000)).await;
    }
    let vault = Vault::of(rig);
    let backup = vault.take().await;
    append(&node, &name(0), 3, "spoiled").await;
    (node, vault, backup)
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_held_up_at_any_call_deletes_nothing_that_a_later_run_has_restored() {
    for held_call in 0.. {
        let rig = Rig::new();
        let (node, vault, backup) = spoiled_stream(&rig).await;
        let from = (&vault, &backup);
        let calls_made = Cell::new(0);
        let send_late = async |items: Vec<_>| {
            if !items.is_empty() && calls_made.replace(calls_made.get() + 1) == held_call {
                restore(&node, from, select("streams/", true)).await;
                append_in_new_epoch(&node, &name(0), "new").await;
            }
            Ok(send(&node, items).await)
        };
        restore_through(send_late, &node, from, select("streams/", true)).await.unwrap();
        if calls_made.get() <= held_call {
            break;
        }
        let records = read_all(&node, &name(0)).await.unwrap();
        assert!(records.len() == 4 && records[3] == "new", "call {held_call}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_finishes_the_copy_that_a_late_replacement_of_a_killed_run_has_begun() {
    for overtaken_call in 0.. {
        let rig = Rig::new();
        let (node, vault, backup) = spoiled_stream(&rig).await;
        let from = (&vault, &backup);
        let surveyor = StreamRestore {
            now: node.host().wall(),
            seed: node.seed(),
            backups: &vault.backups,
            backup: &backup,
            reader: BackupReader::new(&vault.backups, &backup),
            selection: select("streams/", true),
            send: |items| send(&node, items).map(Ok::<_, BackupError>),
            link: async |forks| link(&node, forks).await,
        };
        let surveys = Vec::from_iter(surveyor.survey().await.unwrap());
        let selection = || StreamSelection { surveys: surveys.clone(), ..select("streams/", true) };
        let late = Cell::new(Vec::new());
        let send_until_replacement = async |items: Vec<ConditionalItem>| {
            if items.iter().any(|it| matches!(it.item.op, Op::Replace(_))) {
                late.set(items);
                return Err(BackupError::NoCluster);
            }
            Ok(send(&node, items).await)
        };
        restore_through(send_until_replacement, &node, from, selection()).await.unwrap_err();

        let calls_made = Cell::new(0);
        let send_overtaken = async |items: Vec<_>| {
            if !items.is_empty() && calls_made.replace(calls_made.get() + 1) == overtaken_call {
                send(&node, late.take()).await;
            }
            Ok(send(&node, items).await)
        };
        let outcomes = restore_through(send_overtaken, &node, from, selection()).await.unwrap();
        assert_eq!(outcomes[&name(0)], StreamOutcome::Restored, "call {overtaken_call}");
        assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 3);
        if calls_made.get() <= overtaken_call {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_created_whenever_it_is_missing_can_be_overwritten() {
    let rig = Rig::new();
    let (node, vault, backup) = spoiled_stream(&rig).await;
    // A node does this for the tenants' settings.
    let send_slowly = async |items| {
        let outcomes = send(&node, items).await;
        _ = node.call(name(0), Op::Create(Create::default())).await;
        Ok(outcomes)
    };
    let outcomes = restore_through(send_slowly, &node, (&vault, &backup), select("streams/", true));
    assert_eq!(outcomes.await.unwrap()[&name(0)], StreamOutcome::Restored);
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn forks_that_were_deleted_just_before_a_crash_stop_no_overwrite() {
    let rig = Rig::new();
    let (node, vault, backup) = spoiled_stream(&rig).await;
    let forks = [1, 2, 3].map(name);
    for fork in forks.clone() {
        node.fork(fork, Fork::of(name(0))).await.unwrap();
    }
    rig.host.sleep(Duration::from_secs(10)).await;
    join_all(forks.map(|fork| node.call(fork, Op::Delete))).await;
    drop(node);

    let node = &rig.start(1).await[0];
    let outcomes = restore(node, (&vault, &backup), select("streams/", true)).await;
    assert_eq!(outcomes[&name(0)], StreamOutcome::Restored);
}

/// Runs an overwrite that has a spool in place of a hold, and kills it at the append that replaces the live stream.
async fn kill_at_replacement(
    rig: &Rig,
    node: &Node,
    from: (&Vault, &Backup),
    is_sent: bool,
) -> Spool {
    let spool = Spool(rig.empty_beside().store);
    let send_until_replaced = async |items: Vec<ConditionalItem>| {
        let replaces = items.iter().any(|it| matches!(it.item.op, Op::Replace(_)));
        let outcomes = if is_sent || !replaces { send(node, items).await } else { Vec::new() };
        if replaces { Err(BackupError::NoCluster) } else { Ok(outcomes) }
    };
    let selection = StreamSelection { spool: Some(spool.clone()), ..select("streams/", true) };
    restore_through(send_until_replaced, node, from, selection).await.unwrap_err();
    spool
}

async fn finish(node: &Node, spool: &Spool) -> Vec<StreamOutcome> {
    let mut outcomes = Vec::new();
    let send = async |items| Ok::<_, SpoolError>(send(node, items).await);
    finish_spooled(spool, send, |_, outcome| outcomes.push(outcome)).await.unwrap();
    outcomes
}

async fn is_empty(spool: &Spool) -> bool {
    spool.0.list("", "".."~").await.unwrap().is_empty()
}

#[tokio::test(start_paused = true)]
async fn an_overwrite_that_may_not_hold_its_backup_can_be_finished_after_a_prune() {
    let rig = Rig::new();
    let (node, vault, backup) = spoiled_stream(&rig).await;
    let spool = kill_at_replacement(&rig, &node, (&vault, &backup), true).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    vault.take().await;
    prune(&vault.backups, |_, _| false).await.unwrap();
    assert!(vault.backups.find(Some(backup.time)).await.is_err());

    assert_eq!(finish(&node, &spool).await, [StreamOutcome::Restored]);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), vec!["x".repeat(600_000); 3]);
    assert!(is_empty(&spool).await);
}

#[tokio::test(start_paused = true)]
async fn a_spooled_copy_goes_to_no_stream_but_the_one_that_it_has_begun() {
    let rig = Rig::new();
    let (node, vault, backup) = spoiled_stream(&rig).await;
    let spool = kill_at_replacement(&rig, &node, (&vault, &backup), false).await;
    assert_eq!(finish(&node, &spool).await, []);
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 4);
    let selection = StreamSelection { spool: Some(spool.clone()), ..select("streams/", true) };
    restore(&node, (&vault, &backup), selection).await;
    assert!(is_empty(&spool).await);

    let (node, vault, backup) = spoiled_stream(&rig.empty_beside()).await;
    let spool = kill_at_replacement(&rig, &node, (&vault, &backup), true).await;
    node.call(name(0), Op::Delete).await.unwrap();
    assert_eq!(finish(&node, &spool).await, []);
    assert_eq!(read_all(&node, &name(0)).await, Err(Refusal::NotFound));
    create(&node, &name(0)).await;
    assert_eq!(finish(&node, &spool).await, []);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), [""; 0]);
}

/// The highest number up to `end` at which the stream accepts an offset with that one's tag.
async fn accepted_up_to(node: &Node, name: StreamName, end: Offset) -> Option<u64> {
    let read = |seq| node.call(name.clone(), Op::read(end.at_most(Seq(seq)).into()));
    let outcomes = join_all((0..=end.seq.0).map(read)).await;
    let accepted = outcomes.iter().take_while(|it| it.is_ok()).count();
    assert!(outcomes[accepted..].iter().all(|it| *it == Err(Refusal::OtherStream)), "{outcomes:?}");
    (accepted as u64).checked_sub(1)
}

#[tokio::test(start_paused = true)]
async fn a_restored_stream_accepts_its_originals_offsets_up_to_the_backups_end() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let grow = async |name: StreamName, counters: std::ops::Range<u64>| {
        for counter in counters {
            append(node, &name, counter, "record").await;
        }
    };
    create(node, &name(0)).await;
    grow(name(0), 0..3).await;
    node.fork(name(1), Fork { offset: Some(Seq(2)), ..Fork::of(name(0)) }).await.unwrap();
    grow(name(1), 0..2).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    grow(name(1), 2..4).await;
    let (source, original) = (end_of(node, name(0)).await, end_of(node, name(1)).await);

    let only_the_fork = StreamSelection { prefix: "streams/1".into(), ..select("streams/1", true) };
    assert_eq!(
        restore(node, (&vault, &backup), only_the_fork).await[&name(1)],
        StreamOutcome::Restored
    );
    for epoch in 1..4 {
        node.call(name(1), first_append_of("p", epoch)).await.unwrap();
    }
    node.fork(name(2), Fork { offset: Some(Seq(3)), ..Fork::of(name(1)) }).await.unwrap();
    grow(name(2), 0..3).await;
    // The second backup has only what was stored, so its copies show that the originals are.
    restore(node, (&vault, &vault.take().await), select("again/", false)).await;
    for (stream, shared) in [(name(1), 4), (name(2), 3), (renamed(1), 4), (renamed(2), 3)] {
        assert_eq!(accepted_up_to(node, stream.clone(), original).await, Some(shared), "{stream}");
        assert_eq!(accepted_up_to(node, stream, source).await, Some(2));
    }
    assert_eq!(accepted_up_to(node, renamed(0), original).await, None);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_copy_accepts_no_other_clients_record_and_no_offset_beyond_its_own() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    restore_half(&rig, node).await;
    assert_eq!(
        node.call(renamed(0), first_append_of("another client", 0)).await,
        Err(Refusal::Unavailable)
    );
    assert_eq!(node.fork(name(1), Fork::of(renamed(0))).await, Err(Refusal::Unavailable));
    append(node, &name(0), 2, "after the backup").await;
    let end = end_of(node, name(0)).await;
    let refusals = [None, None, Some(Refusal::Unavailable), Some(Refusal::OtherStream)];
    for (refusal, seq) in refusals.into_iter().zip(0..) {
        let read = Op::read(end.at_most(Seq(seq)).into());
        assert_eq!(node.call(renamed(0), read).await.err(), refusal);
    }
}

/// Leaves `renamed(0)` with one of its two records.
async fn restore_half(rig: &Rig, node: &Node) {
    create(node, &name(0)).await;
    // Each record fills one of the restore's appends.
    for counter in 0..2 {
        append(node, &name(0), counter, &"x".repeat(600 << 10)).await;
    }
    let vault = Vault::of(rig);
    let backup = vault.take().await;
    let until_second_append = async |items: Vec<ConditionalItem>| {
        let is_second = |it: &Item| it.name == renamed(0) && matches!(it.op, Op::Append(_));
        if items.iter().any(|it| is_second(&it.item)) {
            return Err(BackupError::NoCluster);
        }
        Ok(send(node, items).await)
    };
    let selection = select("again/", false);
    restore_through(until_second_append, node, (&vault, &backup), selection).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_copy_denies_no_number_that_it_has_yet_to_reach() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    restore_half(&rig, node).await;
    let paging = Paging { before: Some(Seq(2).into()), ..Paging::default() };
    let bodies = Bodies::one(b"next").unwrap();
    let append = Append { bodies, if_next: Some(Seq(2)), ..Append::default() };
    for op in [Op::read(Start::At(Seq(2))), Op::page(Start::Last(1), paging), Op::Append(append)] {
        assert_eq!(node.call(renamed(0), op).await.err(), Some(Refusal::Unavailable));
    }
}

/// A holder replays the records before its claim's `next`, and takes those for all that others have stored.
#[tokio::test(start_paused = true)]
async fn an_unfinished_copy_gives_no_claim_and_no_verdict_on_a_trim_beyond_its_records() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    restore_half(&rig, node).await;
    for op in [Op::Claim { if_epoch: Some(0) }, Op::Trim { before: Seq(2) }] {
        assert_eq!(node.call(renamed(0), op).await, Err(Refusal::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_unfinished_in_its_backup_is_not_restored_as_a_whole_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    restore_half(&rig, node).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.call(renamed(0), Op::Delete).await.unwrap();
    let selection = StreamSelection { prefix: "again/".to_owned(), ..select("again/", false) };
    let outcomes = restore(node, (&vault, &backup), selection).await;
    assert!(format!("{outcomes:?}").contains("only a part of it"), "{outcomes:?}");
    assert_eq!(read_all(node, &renamed(0)).await.err(), Some(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_refuses_the_originals_offsets_from_after_the_backup() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    append(node, &name(0), 0, "the original's").await;
    let saved = end_of(node, name(0)).await;

    let (_rig, restored) = vault.restore(&backup).await;
    append(&restored, &name(0), 0, "another").await;
    let read = restored.call(name(0), Op::read(saved.into())).await;
    assert_eq!(read, Err(Refusal::OtherStream));
}

#[tokio::test(start_paused = true)]
async fn offsets_up_to_each_backups_end_stay_valid_through_two_whole_restores_and_in_forks() {
    use freshet_core::stream::fork::Fork;
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "a").await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    let first = end_of(node, name(0)).await;
    let vault = Vault::of(&rig);
    let (rig, node) = &vault.restore(&vault.take().await).await;
    append(node, &name(0), 1, "b").await;
    node.fork(name(2), Fork::of(name(0))).await.unwrap();
    let second = end_of(node, name(0)).await;
    let vault = Vault::of(rig);
    let backup = vault.take().await;
    append(node, &name(0), 2, "lost").await;
    let lost = end_of(node, name(0)).await;

    let (rig, node) = vault.restore(&backup).await;
    append(&node, &name(0), 2, "c").await;
    let third = end_of(&node, name(0)).await;
    freshet_rig::erasure::purge(&rig, &node).await;
    drop(node);
    freshet_rig::rebuild::lose_and_rebuild(&rig).await;
    let node = &rig.start(1).await[0];
    for (stream, accepted) in [(0, 3), (1, 1), (2, 2)] {
        for (index, offset) in [first, second, third, lost].into_iter().enumerate() {
            let read = node.call(name(stream), Op::read(offset.into())).await;
            assert_eq!(
                read.err(),
                (index >= accepted).then_some(Refusal::OtherStream),
                "{stream}, {index}"
            );
        }
    }
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

/// Kills an overwrite once it has replaced the fork `name(0)` with an empty stream.
async fn leave_a_fork_empty(rig: &Rig, node: &Node) -> (Vault, Backup) {
    create(node, &renamed(0)).await;
    append(node, &renamed(0), 0, "inherited").await;
    node.fork(name(0), Fork::of(renamed(0))).await.unwrap();
    let vault = Vault::of(rig);
    let backup = vault.take().await;
    kill_at_replacement(rig, node, (&vault, &backup), true).await;
    (vault, backup)
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_a_killed_overwrite_has_left_empty_is_unavailable_in_a_restored_cluster_too()
{
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (vault, backup) = leave_a_fork_empty(&rig, node).await;
    let saved = Op::read(end_of(node, renamed(0)).await.into());
    rig.host.sleep(Duration::from_secs(1)).await;
    let (once, _node) = vault.restore(&vault.take().await).await;
    let second = Vault::of(&once);
    let (_twice, node) = &second.restore(&second.take().await).await;
    assert_eq!(read_all(node, &name(0)).await, Err(Refusal::Unavailable));
    assert_eq!(node.call(name(0), stamped(0, "new")).await, Err(Refusal::Unavailable));
    assert_eq!(node.call(name(0), saved.clone()).await, Err(Refusal::Unavailable));

    restore(node, (&vault, &backup), select("streams/", true)).await;
    append(node, &name(0), 0, "new").await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["inherited", "new"]);
    node.call(name(0), saved).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_a_killed_overwrite_has_left_empty_is_unavailable_until_the_next_run() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (vault, backup) = leave_a_fork_empty(&rig, node).await;
    for op in [Op::read(Start::Oldest), stamped(0, "new")] {
        assert_eq!(node.call(name(0), op).await, Err(Refusal::Unavailable));
    }
    assert_eq!(node.fork(renamed(1), Fork::of(name(0))).await, Err(Refusal::Unavailable));
    restore(node, (&vault, &backup), select("streams/", true)).await;
    append(node, &name(0), 0, "new").await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["inherited", "new"]);
}

#[tokio::test(start_paused = true)]
async fn a_producers_first_append_is_not_stored_again_in_a_restored_stream() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "once").await;
    let vault = Vault::of(&rig);
    restore(&node, (&vault, &vault.take().await), select("streams/", true)).await;
    let retry = node.call(name(0), stamped(0, "once")).await;
    assert_eq!(retry, Err(Refusal::StaleProducer { epoch: 1 }));
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["once"]);
}

fn first_append_of(producer: &str, epoch: u64) -> Op {
    let stamp = Some(Stamp { producer: ProducerId::new(producer).unwrap(), epoch, counter: 0 });
    Op::Append(Append { bodies: Bodies::one(b"x").unwrap(), stamp, ..Append::default() })
}

#[tokio::test(start_paused = true)]
async fn thousands_of_producers_stay_fenced_through_killed_runs_and_a_second_restore() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.object_bytes = 16 << 10;
    let node = &rig.start(1).await[0];
    let producers = Vec::from_iter((0..2500).map(|number| format!("producer-{number}")));
    let call_all = async |name: StreamName, producers: &[String], epoch| {
        join_all(producers.iter().map(|it| node.call(name.clone(), first_append_of(it, epoch))))
            .await
    };
    create(node, &name(0)).await;
    for some in producers.chunks(500) {
        assert!(call_all(name(0), some, 3).await.iter().all(Result::is_ok));
        rig.until_trimmed().await;
    }
    let vault = Vault::of(&rig);
    for _ in 0..2 {
        let backup = vault.take().await;
        node.call(name(0), Op::Delete).await.unwrap();
        let mut calls = 1;
        while restore_until(node, (&vault, &backup), select("streams/", false), calls)
            .await
            .is_err()
        {
            calls += 1;
            let last = node.call(name(0), first_append_of("producer-999", 3)).await;
            assert!(last.is_err(), "{last:?}");
        }
        for some in producers.chunks(500) {
            for retry in call_all(name(0), some, 3).await {
                assert_eq!(retry, Err(Refusal::StaleProducer { epoch: 4 }));
            }
        }
    }
    assert!(call_all(name(0), &producers[..500], 4).await.iter().all(Result::is_ok));
    assert_eq!(read_all(node, &name(0)).await.unwrap().len(), 3000);
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_no_append_between_its_skips_and_accepts_the_offset_after_the_last() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    for counter in 0..2 {
        let next = append(node, &name(0), counter, "record").await.records.unwrap().end;
        node.call(name(0), Op::Skip(next..next + 3)).await.unwrap();
    }
    let (vault, end) = (Vault::of(&rig), end_of(node, name(0)).await);
    let backup = vault.take().await;
    let mut calls = 1;
    while restore_until(node, (&vault, &backup), select("again/", false), calls).await.is_err() {
        calls += 1;
        if let Ok(Answer::Found(copy)) = node.call(renamed(0), Op::Inspect).await
            && copy.next < end.seq
        {
            let other = node.call(renamed(0), first_append_of("other", 0)).await;
            assert_eq!(other, Err(Refusal::Unavailable), "at {}", copy.next);
        }
    }
    assert_eq!(node.call(renamed(0), Op::read(end.into())).await.err(), None);
}

#[tokio::test(start_paused = true)]
async fn a_restored_stream_takes_a_new_claim_and_no_append_under_its_originals() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let claim =
        async |name: StreamName| match node.call(name, Op::Claim { if_epoch: Some(0) }).await {
            Ok(Answer::Claimed { epoch, info }) => {
                first_append_of(ProducerId::of_claims(info.id).as_str(), epoch)
            }
            other => panic!("{other:?}"),
        };
    create(node, &name(0)).await;
    let by_old_holder = claim(name(0)).await;
    let vault = Vault::of(&rig);
    restore(node, (&vault, &vault.take().await), select("streams/", true)).await;
    assert_eq!(node.call(name(0), by_old_holder).await, Err(Refusal::NotFound));
    node.call(name(0), claim(name(0)).await).await.unwrap();
}
