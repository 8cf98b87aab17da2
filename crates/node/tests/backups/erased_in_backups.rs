//! No restore brings back what has been erased since its backup, and no restored fork escapes an erasure.

mod chains;
mod since_the_latest;

use std::cell::Cell;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::batch::ConditionalItem;
use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use freshet_core::codec::Versioned;
use freshet_core::erasure::{ErasurePlan, ErasureScope, PlannedErasure};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Expiry, Op, Outcome, Refusal};
use freshet_core::{Bodies, LogicalTime, Seq, StreamName, erasure_log};
use freshet_node::{Node, StreamOutcome, StreamSelection};
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, restore_through, send};
use freshet_rig::{Rig, append, create, read_all};
use freshet_storage::backup::{Backup, BackupError, ErasedStreams, LeftOut};
use freshet_storage::markers::MarkerBody;
use freshet_storage::{Put, frame};

fn named(name: &str) -> StreamName {
    StreamName::new(name).unwrap()
}

async fn write(node: &Node, names: &[&str]) {
    for name in names {
        create(node, &named(name)).await;
        append(node, &named(name), 0, "private").await;
    }
}

async fn fork(node: &Node, name: &str, source: &str) {
    node.fork(named(name), Fork::of(named(source))).await.unwrap();
}

async fn delete(node: &Node, names: &[&str]) {
    for name in names {
        node.call(named(name), Op::Delete).await.unwrap();
    }
}

async fn erase(node: &Node, prefix: &str) {
    let erased = node.streams(Tenant::DEFAULT).erase_prefix(prefix, None, &|_| true).await;
    assert_eq!(erased.unwrap().kept, []);
}

async fn live(node: &Node) -> Vec<String> {
    let page = node.streams(Tenant::DEFAULT).list("", None, 1000).await.unwrap();
    page.streams.into_iter().map(|listed| listed.name.to_string()).collect()
}

/// Restores every stream, and returns those that are reported as erased.
async fn restore_all(node: &Node, from: (&Vault, &Backup)) -> Vec<String> {
    let outcomes = restore(node, from, StreamSelection::default()).await.into_iter();
    outcomes
        .filter(|(_, it)| *it == StreamOutcome::Erased)
        .map(|(name, _)| name.to_string())
        .collect()
}

#[tokio::test(start_paused = true)]
async fn an_erasure_keeps_its_streams_and_their_forks_out_of_a_restore_even_after_a_rebuild() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    write(
        &node,
        &["users/4", "users/4/chat", "users/4/old", "users/42/chat", "single", "single/other"],
    )
    .await;
    fork(&node, "shared/1", "users/4/chat").await;
    fork(&node, "shared/2", "shared/1").await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    // The erasures find none of these.
    delete(&node, &["users/4/old", "shared/2", "users/42/chat", "single", "single/other"]).await;
    erase(&node, "users/4").await;
    node.streams(Tenant::DEFAULT).erase(named("single"), &|_| true).await.unwrap();
    purge(&rig, &node).await;
    drop(node);
    lose_and_rebuild(&rig).await;

    let node = &rig.start(1).await[0];
    let erased = ["shared/1", "shared/2", "single", "users/4", "users/4/chat", "users/4/old"];
    assert_eq!(restore_all(node, (&vault, &backup)).await, erased);
    assert_eq!(live(node).await, ["single/other", "users/42/chat"]);
    let beside = StreamSelection { new_prefix: "again/".into(), ..StreamSelection::default() };
    restore(node, (&vault, &backup), beside).await;
    assert_eq!(live(node).await.len(), 4);

    let all = StreamSelection { erased: ErasedStreams::Include, ..StreamSelection::default() };
    restore(node, (&vault, &backup), all).await;
    for name in erased {
        assert_eq!(read_all(node, &named(name)).await.unwrap(), ["private"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_has_used_an_erased_name_again_is_restored() {
    for (pause_s, is_trimmed) in [(0, false), (60, false), (60, true)] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        write(node, &["users/4/chat", "users/5/chat"]).await;
        erase(node, "users/4/").await;
        write(node, &["users/4/chat"]).await;
        rig.host.sleep(Duration::from_secs(pause_s)).await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        delete(node, &["users/4/chat"]).await;
        erase(node, "users/5/").await;
        if is_trimmed {
            node.call(erasure_log::name(), Op::Trim { before: Seq(2) }).await.unwrap();
        }
        assert_eq!(restore_all(node, (&vault, &backup)).await, ["users/5/chat"]);
        assert_eq!(live(node).await, ["users/4/chat"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_a_log_of_erasures_that_is_trimmed_past_its_backup() {
    // The backup has the log's first three records.
    for before in [Seq(4), Seq(6)] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        write(node, &["users/4/chat", "users/5/chat"]).await;
        erase(node, "users/5/").await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        erase(node, "users/4/").await;
        node.call(erasure_log::name(), Op::Trim { before }).await.unwrap();

        let send = async |items| Ok(send(node, items).await);
        let refused = restore_through(send, node, (&vault, &backup), <_>::default()).await;
        assert!(matches!(refused, Err(BackupError::TrimmedErasures)), "{refused:?}");
        assert_eq!(live(node).await, [""; 0]);

        rig.host.sleep(Duration::from_secs(60)).await;
        let later = vault.take().await;
        let refused = LeftOut::find(&vault.backups, &backup, None, ErasedStreams::LeaveOut).await;
        assert!(matches!(refused, Err(BackupError::TrimmedErasures)), "{refused:?}");
        assert_eq!(restore_all(node, (&vault, &later)).await, [""; 0]);

        let all = StreamSelection { erased: ErasedStreams::Include, ..StreamSelection::default() };
        restore(node, (&vault, &backup), all).await;
        assert_eq!(live(node).await, ["users/4/chat"]);
    }
}

/// The backup is as if the stream's shard had been cut before the erasure, and the log's after it.
#[tokio::test(start_paused = true)]
async fn a_backup_that_has_both_a_stream_and_its_erasure_does_not_bring_it_back() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/chat"]).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let streams = node.streams(Tenant::DEFAULT);
    for prefix in ["users/4/", "a/", "b/", "c/"] {
        let planned =
            PlannedErasure { scope: ErasureScope::Prefix(prefix.into()), log_end: Seq(0) };
        streams.erase_roots(Vec::new(), Some(&planned), &|_| true).await.unwrap();
    }
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    delete(node, &["users/4/chat"]).await;
    assert_eq!(restore_all(node, (&vault, &backup)).await, ["users/4/chat"]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_fork_goes_with_an_erasure_of_any_ancestor_however_often_it_was_restored() {
    for (restores, is_source_deleted) in [(1, false), (1, true), (2, false), (2, true)] {
        let rig = Rig::new();
        let node = &rig.start(2).await[0];
        write(node, &["users/4/chat"]).await;
        fork(node, "shared/1", "users/4/chat").await;
        fork(node, "shared/2", "shared/1").await;
        let vault = Vault::of(&rig);
        for _ in 0..restores {
            let backup = vault.take().await;
            delete(node, &["shared/2", "shared/1"]).await;
            purge(&rig, node).await;
            restore_all(node, (&vault, &backup)).await;
            assert_eq!(read_all(node, &named("shared/2")).await.unwrap(), ["private"]);
        }
        fork(node, "shared/3", "shared/2").await;
        if is_source_deleted {
            delete(node, &["users/4/chat"]).await;
        }
        purge(&rig, node).await;
        let backup = vault.take().await;

        erase(node, "users/4/").await;
        assert_eq!(live(node).await, [""; 0]);
        restore_all(node, (&vault, &backup)).await;
        assert_eq!(live(node).await, [""; 0]);
        purge(&rig, node).await;
        let stand_ins = node.streams(Tenant::DEFAULT).plan_erasure("_freshet/lost/", None).await;
        assert_eq!(stand_ins.unwrap().streams, []);
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_before_any_call_of_a_running_restore_holds() {
    for overtaken_call in 0.. {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        create(node, &named("users/4/chat")).await;
        for counter in 0..2 {
            append(node, &named("users/4/chat"), counter, &"x".repeat(600_000)).await;
        }
        fork(node, "shared/1", "users/4/chat").await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        delete(node, &["shared/1", "users/4/chat"]).await;
        purge(&rig, node).await;

        let calls = Cell::new(0);
        let send_late = async |items| {
            if calls.replace(calls.get() + 1) == overtaken_call {
                erase(node, "users/4/").await;
            }
            Ok(send(node, items).await)
        };
        restore_through(send_late, node, (&vault, &backup), <_>::default()).await.unwrap();
        if calls.get() <= overtaken_call {
            assert_eq!(live(node).await, ["shared/1", "users/4/chat"]);
            break;
        }
        assert_eq!(live(node).await, [""; 0], "call {overtaken_call}");
    }
}

#[tokio::test(start_paused = true)]
async fn another_cluster_gets_nothing_that_a_later_backup_or_its_own_log_shows_to_be_erased() {
    for is_restored_whole in [false, true] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        erase(node, "earlier/").await;
        write(node, &["users/4/chat", "users/5/chat", "users/6/chat"]).await;
        fork(node, "shared/1", "users/4/chat").await;
        let vault = Vault::of(&rig);
        let first = vault.take().await;
        erase(node, "users/4/").await;
        rig.host.sleep(Duration::from_secs(60)).await;
        let second = vault.take().await;

        let other = rig.empty_beside();
        if is_restored_whole {
            vault.restore_into(&first, &other).await.unwrap();
        }
        let node = &other.start(1).await[0];
        if !is_restored_whole {
            restore_all(node, (&vault, &first)).await;
        }
        assert_eq!(live(node).await, ["users/5/chat", "users/6/chat"]);

        // Its records get the numbers that the second backup has for the erasure of user 4.
        erase(node, "users/5/").await;
        assert_eq!(restore_all(node, (&vault, &second)).await, ["users/5/chat"]);
        purge(&other, node).await;
        assert_eq!(read_all(node, &named("users/4/chat")).await, Err(Refusal::NotFound));
        assert_eq!(other.verify().await.problems, [""; 0]);
        let own = Vault::of(&other);
        assert_eq!(live(&own.restore(&own.take().await).await.1).await, ["users/6/chat"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_leaves_no_record_of_a_fork_after_whichever_call_its_restore_was_killed() {
    for overwrite in [false, true] {
        for last_call in 0.. {
            let rig = Rig::new();
            let node = &rig.start(1).await[0];
            write(node, &["users/4/chat"]).await;
            fork(node, "shared/1", "users/4/chat").await;
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            if !overwrite {
                delete(node, &["shared/1"]).await;
            }
            let calls = Cell::new(0);
            let send_until_killed = async |items| {
                let outcomes = send(node, items).await;
                let is_last = calls.replace(calls.get() + 1) >= last_call;
                if is_last { Err(BackupError::NoCluster) } else { Ok(outcomes) }
            };
            let (prefix, new_prefix) = ("shared/".into(), "shared/".into());
            let forks = StreamSelection { prefix, new_prefix, overwrite, ..<_>::default() };
            if restore_through(send_until_killed, node, (&vault, &backup), forks).await.is_ok() {
                assert_eq!(read_all(node, &named("shared/1")).await.unwrap(), ["private"]);
                break;
            }
            erase(node, "users/4/").await;
            for name in live(node).await {
                let records = read_all(node, &named(&name)).await.unwrap();
                assert_eq!(records, [""; 0], "{name}, after call {last_call}");
            }
        }
    }
}

/// Stops a restore once it has written to the fork `shared/1`, and then erases that fork's source.
async fn erase_after_a_killed_restore(node: &Node, vault: &Vault) -> Backup {
    write(node, &["users/4/chat"]).await;
    fork(node, "shared/1", "users/4/chat").await;
    let backup = vault.take().await;
    delete(node, &["shared/1"]).await;
    let send_until_written = async |items: Vec<ConditionalItem>| {
        let is_last = items.iter().any(|it| matches!(it.item.op, Op::Import(_)));
        let outcomes = send(node, items).await;
        if is_last { Err(BackupError::NoCluster) } else { Ok(outcomes) }
    };
    let forks = StreamSelection {
        prefix: "shared/".into(),
        new_prefix: "shared/".into(),
        ..StreamSelection::default()
    };
    restore_through(send_until_written, node, (vault, &backup), forks).await.unwrap_err();
    erase(node, "users/4/").await;
    backup
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_the_fork_that_a_killed_restore_has_just_written() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    erase_after_a_killed_restore(node, &Vault::of(&rig)).await;
    assert_eq!(live(node).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_run_names_an_earlier_runs_live_copy_of_an_erased_fork_and_the_next_erasure_deletes_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let vault = Vault::of(&rig);
    let backup = erase_after_a_killed_restore(node, &vault).await;
    let (prefix, new_prefix, erased) = ("shared/".into(), "shared/".into(), ErasedStreams::Include);
    restore(
        node,
        (&vault, &backup),
        StreamSelection { prefix, new_prefix, erased, ..<_>::default() },
    )
    .await;
    write(node, &["users/4/chat"]).await;

    let outcomes = restore(node, (&vault, &backup), StreamSelection::default()).await;
    assert_eq!(outcomes[&named("shared/1")], StreamOutcome::NameTaken);
    assert_eq!(outcomes[&named("users/4/chat")], StreamOutcome::Erased);
    assert_eq!(read_all(node, &named("users/4/chat")).await.unwrap(), ["private"]);
    erase(node, "users/4/").await;
    assert_eq!(live(node).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_holds_though_it_overtakes_the_last_call_of_a_killed_restore() {
    for (is_by_name, overwrite) in [(false, false), (true, false), (false, true), (true, true)] {
        for last_call in 0.. {
            let rig = Rig::new();
            let node = &rig.start(1).await[0];
            write(node, &["users/4/chat"]).await;
            fork(node, "shared/1", "users/4/chat").await;
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            delete(node, &["shared/1", "users/4/chat"][..if overwrite { 1 } else { 2 }]).await;
            rig.host.sleep(Duration::from_secs(1)).await;

            let calls = Cell::new(0);
            let send_until_killed = async |items| {
                if calls.replace(calls.get() + 1) < last_call {
                    return Ok(send(node, items).await);
                } else if is_by_name {
                    node.streams(Tenant::DEFAULT)
                        .erase(named("users/4/chat"), &|_| true)
                        .await
                        .unwrap();
                } else {
                    erase(node, "users/4/").await;
                }
                send(node, items).await;
                Err(BackupError::NoCluster)
            };
            let selection = StreamSelection { overwrite, ..<_>::default() };
            if restore_through(send_until_killed, node, (&vault, &backup), selection).await.is_ok()
            {
                assert_eq!(live(node).await, ["shared/1", "users/4/chat"]);
                break;
            }
            rig.host.sleep(Duration::from_secs(1)).await;
            assert_eq!(live(node).await, [""; 0], "call {last_call}, {is_by_name}, {overwrite}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_holds_whenever_during_it_the_replacement_of_a_killed_restore_arrives() {
    for is_by_name in [false, true] {
        for delay in (0..).map(|it| Duration::from_millis(10 * it)) {
            let rig = Rig::new();
            let node = &rig.start(1).await[0];
            write(node, &["users/4/chat"]).await;
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            let was_too_late = Cell::new(false);
            let send_until_killed = async |items: Vec<ConditionalItem>| {
                if !items.iter().any(|it| matches!(it.item.op, Op::Replace(_))) {
                    return Ok(send(node, items).await);
                }
                let erasure = async {
                    let began = rig.host.now();
                    match is_by_name {
                        true => {
                            _ = node
                                .streams(Tenant::DEFAULT)
                                .erase(named("users/4/chat"), &|_| true)
                                .await
                                .unwrap()
                        }
                        false => erase(node, "users/4/").await,
                    }
                    was_too_late.set(rig.host.now() - began < delay);
                };
                tokio::join!(erasure, async {
                    rig.host.sleep(delay).await;
                    send(node, items).await
                });
                Err(BackupError::NoCluster)
            };
            let selection = StreamSelection { overwrite: true, ..<_>::default() };
            restore_through(send_until_killed, node, (&vault, &backup), selection)
                .await
                .unwrap_err();
            assert_eq!(live(node).await, [""; 0], "after {delay:?}, {is_by_name}");
            if was_too_late.get() {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_each_restored_copy_of_one_fork() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/chat"]).await;
    fork(node, "shared/1", "users/4/chat").await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for new_prefix in ["a/", "b/"].map(String::from) {
        let beside = StreamSelection { prefix: "shared/".into(), new_prefix, ..<_>::default() };
        restore(node, (&vault, &backup), beside).await;
    }
    assert_eq!(live(node).await, ["a/1", "b/1", "shared/1", "users/4/chat"]);
    erase(node, "users/4/").await;
    assert_eq!(live(node).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_the_copies_that_restores_have_made_under_other_names() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/chat", "users/5/chat"]).await;
    fork(node, "users/6/fork", "users/4/chat").await;
    let vault = Vault::of(&rig);
    for names in [["users/", "copy/"], ["copy/", "again/"]] {
        let [prefix, new_prefix] = names.map(String::from);
        let beside = StreamSelection { prefix, new_prefix, ..<_>::default() };
        restore(node, (&vault, &vault.take().await), beside).await;
    }
    let backup = vault.take().await;
    delete(node, &["users/4/chat", "users/5/chat", "users/6/fork", "copy/4/chat"]).await;
    purge(&rig, node).await;
    assert_eq!(live(node).await.len(), 5);

    erase(node, "users/4/").await;
    assert_eq!(live(node).await, ["again/5/chat", "copy/5/chat"]);
    restore_all(node, (&vault, &backup)).await;
    assert_eq!(live(node).await, ["again/5/chat", "copy/5/chat", "users/5/chat"]);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_page_of_a_long_erasure_logs_more_than_its_streams() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((0..1010).map(|it| named(&format!("users/4/{it}"))));
    futures::future::join_all(names.iter().map(|name| create(node, name))).await;
    let streams = node.streams(Tenant::DEFAULT);
    let after = streams.erase_prefix("users/4/", None, &|_| true).await.unwrap().next_after;
    let plan = streams.plan_erasure("users/4/", after).await.unwrap();
    assert_eq!((plan.streams.len(), plan.planned), (10, None));
}

async fn look_up(node: &Node, name: &str) -> LogicalTime {
    match node.call(named(name), Op::LookUpName).await {
        Ok(Answer::LookedUp { last_deletion }) => last_deletion,
        other => panic!("{other:?}"),
    }
}

async fn first_record(node: &Node, name: &str, condition: LogicalTime) -> Outcome {
    let bodies = Bodies::one(b"private").unwrap();
    let op = Op::Append(Append { bodies, or_create: Some(Expiry::Never), ..Append::default() });
    node.streams(Tenant::DEFAULT).call_conditional(named(name), op, Some(condition).into()).await
}

#[tokio::test(start_paused = true)]
async fn an_erased_prefix_alone_refuses_late_first_records_and_does_so_after_a_failover_too() {
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    let mut late = Vec::new();
    for name in (0..60).map(|it| format!("users/{}/{it}", ["4", "42"][it % 2])) {
        late.push((look_up(&nodes[0], &name).await, name));
    }
    erase(&nodes[1], "users/4").await;
    // The name is used again.
    first_record(&nodes[0], "users/4/0", look_up(&nodes[0], "users/4/0").await).await.unwrap();
    for part in late.chunks(20) {
        for (condition, name) in part {
            let outcome = first_record(&nodes[0], name, *condition).await;
            match name.starts_with("users/4/") {
                true => {
                    assert!(matches!(outcome, Err(Refusal::DeletedSince { .. })), "{outcome:?}")
                }
                false => assert!(outcome.is_ok(), "{outcome:?}"),
            }
        }
        nodes.remove(0);
        rig.host.sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_erased_prefix_refuses_a_late_first_record_after_a_rebuild() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let condition = look_up(&node, "users/4/chat").await;
    erase(&node, "users/4/").await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let outcome = first_record(&rig.start(1).await[0], "users/4/chat", condition).await;
    assert!(matches!(outcome, Err(Refusal::DeletedSince { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_late_repeat_of_an_erasure_by_ids_keeps_no_newer_stream_out_of_a_restore() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    write(node, &["users/4/chat"]).await;
    let plan = streams.plan_erasure("users/4/", None).await.unwrap();
    let erase_planned =
        || streams.erase_roots(plan.streams.clone(), plan.planned.as_ref(), &|_| true);
    assert_eq!(erase_planned().await.unwrap().deleted, 1);
    write(node, &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert_eq!(erase_planned().await.unwrap().deleted, 0);
    delete(node, &["users/4/chat"]).await;
    assert_eq!(restore_all(node, (&vault, &backup)).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_by_ids_alone_covers_the_older_streams_of_its_names_and_no_newer_ones() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    let vault = Vault::of(&rig);
    write(node, &["users/4/chat"]).await;
    let older = vault.take().await;
    delete(node, &["users/4/chat"]).await;
    restore_all(node, (&vault, &older)).await;
    let roots = streams.plan_erasure("users/4/", None).await.unwrap().streams;
    streams.erase_roots(roots.clone(), None, &|_| true).await.unwrap();
    write(node, &["users/4/chat"]).await;
    let newer = vault.take().await;
    streams.erase_roots(roots, None, &|_| true).await.unwrap();
    delete(node, &["users/4/chat"]).await;
    assert_eq!(restore_all(node, (&vault, &older)).await, ["users/4/chat"]);
    assert_eq!(restore_all(node, (&vault, &newer)).await, [""; 0]);
    assert_eq!(live(node).await, ["users/4/chat"]);
}

#[tokio::test(start_paused = true)]
async fn a_later_page_of_an_erasure_keeps_no_stream_behind_it_out_of_a_restore() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/a", "users/4/b"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let streams = node.streams(Tenant::DEFAULT);
    streams.erase_prefix("users/4/", Some(named("users/4/a")), &|_| true).await.unwrap();
    delete(node, &["users/4/a"]).await;
    assert_eq!(restore_all(node, (&vault, &backup)).await, ["users/4/b"]);
    assert_eq!(live(node).await, ["users/4/a"]);
}

#[tokio::test(start_paused = true)]
async fn the_repeat_of_an_unfinished_erasure_covers_its_streams_in_a_backup_between_the_two() {
    for are_deleted in [false, true] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        let streams = node.streams(Tenant::DEFAULT);
        write(node, &["users/4/chat"]).await;
        fork(node, "shared/1", "users/4/chat").await;
        let ErasurePlan { streams: roots, planned, .. } =
            streams.plan_erasure("users/4/", None).await.unwrap();
        // This is as if the request had ended after its first record.
        streams.erase_roots(Vec::new(), planned.as_ref(), &|_| true).await.unwrap();
        write(node, &["users/4/new"]).await;
        rig.host.sleep(Duration::from_secs(60)).await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        delete(node, &["users/4/new"]).await;
        if are_deleted {
            delete(node, &["shared/1", "users/4/chat"]).await;
            purge(&rig, node).await;
        }
        streams.erase_roots(roots, planned.as_ref(), &|_| true).await.unwrap();
        assert_eq!(restore_all(node, (&vault, &backup)).await, ["shared/1", "users/4/chat"]);
        assert_eq!(live(node).await, ["users/4/new"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_too_old_to_read_a_later_backups_erasures_is_refused() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    write(&node, &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let earlier = vault.take().await;
    erase(&node, "users/4/").await;
    let mut later = vault.take().await;
    later.version = ClusterVersion(SupportedVersions::THIS_RELEASE.newest.0 + 1);
    let mut framed = Vec::new();
    frame::write(&mut framed, |payload| payload.extend(later.to_bytes()));
    let key = vault.rig.keys("backups/").await.pop().unwrap();
    vault.rig.store.put(&key, vec![framed.into()], Put::Overwrite).await.unwrap();

    let error = vault.restore_into(&earlier, &rig.empty_beside()).await.unwrap_err();
    assert!(error.to_string().contains("this release is too old"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_is_not_called_erased_because_its_new_name_has_been() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["chat"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    erase(node, "recovered/").await;
    let beside = StreamSelection { new_prefix: "recovered/".into(), ..StreamSelection::default() };
    let outcomes = restore(node, (&vault, &backup), beside).await;
    assert_eq!(outcomes[&named("chat")], StreamOutcome::NewNameErased);
    assert_eq!(live(node).await, ["chat"]);
}

/// Whether a stream is restored under a prefix that was erased so many seconds before the backup.
async fn is_restored_under_a_prefix_erased_earlier(seconds: u64) -> bool {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["chat"]).await;
    erase(node, "recovered/").await;
    rig.host.sleep(Duration::from_secs(seconds)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let beside = StreamSelection { new_prefix: "recovered/".into(), ..StreamSelection::default() };
    restore(node, (&vault, &backup), beside).await;
    live(node).await == ["chat", "recovered/chat"]
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_the_new_prefix_just_before_the_backup_keeps_no_stream_out() {
    assert!(is_restored_under_a_prefix_erased_earlier(30).await);
    assert!(is_restored_under_a_prefix_erased_earlier(2).await);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_an_erasure_by_ids_has_spared_is_restored() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    write(node, &["users/4/old"]).await;
    let plan = streams.plan_erasure("users/4/", None).await.unwrap();
    write(node, &["users/4/new"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    streams.erase_roots(plan.streams, plan.planned.as_ref(), &|_| true).await.unwrap();
    delete(node, &["users/4/new"]).await;
    assert_eq!(restore_all(node, (&vault, &backup)).await, ["users/4/old"]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_that_begins_after_a_name_keeps_the_deleted_streams_behind_it_out_of_a_restore()
{
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/z"]).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    delete(node, &["users/4/z"]).await;
    let streams = node.streams(Tenant::DEFAULT);
    streams.erase_prefix("users/4/", Some(named("users/4/a")), &|_| true).await.unwrap();
    assert_eq!(restore_all(node, (&vault, &backup)).await, ["users/4/z"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_pass_over_the_erasures_in_a_later_backup_with_joined_runs() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    write(&node, &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let earlier = vault.take().await;
    for prefix in ["users/4/", "users/5/"] {
        erase(&node, prefix).await;
        rig.until_trimmed().await;
    }
    drop(node);
    for key in rig.keys("marks/").await {
        let stored = frame::read(&rig.store.get(&key, None).await.unwrap()).unwrap();
        let mut marker = MarkerBody::from_bytes(&stored).unwrap();
        let tables = marker.shards.iter_mut().flat_map(|shard| &mut shard.tables);
        tables.for_each(|table| table.rank.batch.0 = u64::MAX);
        let mut joined = Vec::new();
        frame::write(&mut joined, |payload| payload.extend(marker.to_bytes()));
        rig.store.put(&key, vec![joined.into()], Put::Overwrite).await.unwrap();
    }
    let later = vault.take().await;
    assert!(matches!(vault.verify(&later).await, Err(BackupError::OutOfOrder(_))));
    let found = LeftOut::find(&vault.backups, &earlier, None, ErasedStreams::LeaveOut).await;
    assert!(matches!(found, Err(BackupError::UnknownErasures(_))), "{found:?}");
}

/// No stream is left that would refuse the prefix.
#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_that_ends_in_a_colon_holds_in_a_restore() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = ["chat:42:a", "chat:42:b/c", "chat:420:a", "key:", "key::", "users/ann_b/chat"];
    write(node, &names).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for name in names {
        node.call(named(name), Op::DeleteUnlessForked).await.unwrap();
    }
    erase(node, "chat:42:").await;
    // Neither a name nor a whole segment covers any other.
    erase(node, "users/ann_").await;
    node.streams(Tenant::DEFAULT).erase(named("key:"), &|_| true).await.unwrap();
    assert_eq!(restore_all(node, (&vault, &backup)).await, ["chat:42:a", "chat:42:b/c", "key:"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_another_history_of_erasures_whose_beginning_is_trimmed() {
    let (rig, other) = (Rig::new(), Rig::new());
    let (node, target) = (&rig.start(1).await[0], &other.start(1).await[0]);
    write(node, &["users/4/chat"]).await;
    for prefix in ["users/5/", "users/6/"] {
        erase(node, prefix).await;
    }
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    erase(target, "users/4/").await;
    let Ok(Answer::Found(log)) = target.call(erasure_log::name(), Op::Inspect).await else {
        panic!()
    };
    erase(target, "users/7/").await;
    target.call(erasure_log::name(), Op::Trim { before: log.next }).await.unwrap();

    let send = async |items| Ok(send(target, items).await);
    let refused = restore_through(send, target, (&vault, &backup), <_>::default()).await;
    assert!(matches!(refused, Err(BackupError::TrimmedErasures)), "{refused:?}");
    assert_eq!(live(target).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_inherited_a_trim_of_the_erasures_takes_streams_from_a_later_backup() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    write(node, &["users/4/chat"]).await;
    let vault = Vault::of(&rig);
    let erase_and_trim = async |prefix| {
        erase(node, prefix).await;
        let Ok(Answer::Found(log)) = node.call(erasure_log::name(), Op::Inspect).await else {
            panic!()
        };
        erase(node, "users/9/").await;
        node.call(erasure_log::name(), Op::Trim { before: log.next }).await.unwrap();
    };
    erase_and_trim("users/5/").await;
    let drill = rig.empty_beside();
    vault.restore_into(&vault.take().await, &drill).await.unwrap();
    let copy = &drill.start(1).await[0];
    delete(copy, &["users/4/chat"]).await;
    erase_and_trim("users/6/").await;
    assert_eq!(restore_all(copy, (&vault, &vault.take().await)).await, [""; 0]);
    assert_eq!(live(copy).await, ["users/4/chat"]);
}
