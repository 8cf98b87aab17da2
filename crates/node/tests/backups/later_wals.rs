//! A WAL is lost after its shards' next owners have built on it, and have died without a checkpoint.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::NodeEpoch;
use freshet_core::cluster::Command;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Refusal};
use freshet_meta::MemoryBackup;
use freshet_node::{Node, RebuildConsent};
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::try_rebuild;
use freshet_rig::takeover::{leave_a_wal, lose_wal, take_over, without_checkpoints};
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, SKIPPED, append, create, history, name, read_all};

/// Starts a node whose shards have a committed stream with the record "first".
async fn start_with_a_stream(rig: &Rig) -> Node {
    leave_a_wal(rig).await;
    let node = rig.start(1).await.remove(0);
    rig.until_replayed(&node).await;
    node
}

async fn kill(rig: &Rig, node: Node) -> NodeEpoch {
    // A heartbeat then tells of all its batches.
    rig.host.sleep(Duration::from_secs(1)).await;
    node.epoch().unwrap()
}

/// Gives up the `lost` WAL, by a rebuild or else by a resume, and returns a node that has the shards.
async fn give_up(rig: &Rig, lost: NodeEpoch, is_rebuilt: bool) -> Node {
    lose_wal(rig, lost).await;
    if is_rebuilt {
        rig.database.restore(MemoryBackup::default());
        try_rebuild(rig, RebuildConsent { replace: true, accept_loss: true }).await.unwrap();
    }
    let node = rig.try_start().await.unwrap();
    if !is_rebuilt {
        rig.until("the stop", async || node.map().has_stopped(lost)).await;
        node.propose(Command::Resume(lost)).await.unwrap();
        rig.until("the resumption", async || !node.map().has_stopped(lost)).await;
    }
    node
}

#[tokio::test(start_paused = true)]
async fn the_next_owners_changes_outlast_the_lost_records_creations_and_deletions_before_them() {
    for is_rebuilt in [false, true] {
        let mut rig = without_checkpoints();
        let [holed, created, replaced, new, deleted] = [0, 1, 2, 3, 4].map(name);
        let earliest = rig.start(1).await.remove(0);
        for name in [&replaced, &deleted] {
            create(&earliest, name).await;
            for counter in 0..3 {
                append(&earliest, name, counter, "deleted").await;
            }
        }
        drop(earliest);

        let damaged = start_with_a_stream(&rig).await;
        append(&damaged, &holed, 1, "lost").await;
        damaged.call(replaced.clone(), Op::Delete).await.unwrap();
        for name in [&created, &replaced] {
            create(&damaged, name).await;
            append(&damaged, name, 0, "lost").await;
        }
        let lost = kill(&rig, damaged).await;

        let next = take_over(&rig, 2, "kept").await;
        create(&next, &new).await;
        for (name, counter) in [(&created, 1), (&replaced, 1), (&new, 0)] {
            append(&next, name, counter, "kept").await;
        }
        next.call(deleted.clone(), Op::Delete).await.unwrap();
        drop(next);

        rig.config.checkpoint_every = Duration::from_secs(1);
        let last = give_up(&rig, lost, is_rebuilt).await;
        let assert_kept = async || {
            // A producer's retry is still recognised.
            append(&last, &holed, 2, "kept").await;
            assert_eq!(history(&last, &holed).await, ["first", "1 lost", "kept", SKIPPED]);
            assert_eq!(history(&last, &created).await, ["1 lost", "kept", SKIPPED]);
            assert_eq!(history(&last, &replaced).await, ["1 lost", "kept", SKIPPED]);
            assert_eq!(history(&last, &new).await, ["kept", SKIPPED]);
            assert_eq!(read_all(&last, &deleted).await, read_all(&last, &name(99)).await);
            assert_eq!(rig.verify().await.problems, [""; 0]);
        };
        assert_kept().await;
        purge(&rig, &last).await;
        assert_kept().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_owners_changes_outlast_the_lost_undoing_of_their_streams_deletion() {
    let mut rig = without_checkpoints();
    let earliest = rig.start(1).await.remove(0);
    for name in [name(1), name(2)] {
        create(&earliest, &name).await;
        append(&earliest, &name, 0, "old").await;
        delete_and_keep(&earliest, &name).await;
    }
    drop(earliest);
    let damaged = start_with_a_stream(&rig).await;
    let deleted = list_deleted(&damaged).await;
    assert_eq!(undelete(&damaged, &deleted[0]).await.undeleted, 1);
    append(&damaged, &name(1), 1, "lost").await;
    let lost = kill(&rig, damaged).await;
    append(&take_over(&rig, 1, "kept").await, &name(1), 2, "kept").await;

    rig.config.checkpoint_every = Duration::from_secs(1);
    let last = give_up(&rig, lost, false).await;
    assert_eq!(history(&last, &name(1)).await, ["old", "1 lost", "kept", SKIPPED]);
    assert_eq!(undelete(&last, &deleted[1]).await.gone, [name(2)]);
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_third_wal_outlasts_the_loss_of_one_or_both_before_it() {
    for (is_rebuilt, loses_both) in [(false, false), (false, true), (true, false), (true, true)] {
        let rig = without_checkpoints();
        let first = start_with_a_stream(&rig).await;
        append(&first, &name(0), 1, "lost").await;
        create(&first, &name(1)).await;
        let first = kill(&rig, first).await;
        let second = kill(&rig, take_over(&rig, 2, "second").await).await;
        let third = take_over(&rig, 3, "third").await;
        append(&third, &name(1), 0, "only").await;
        drop(third);
        if loses_both {
            lose_wal(&rig, second).await;
        }

        let last = give_up(&rig, first, is_rebuilt).await;
        let middle = if loses_both { &["2 lost"][..] } else { &["1 lost", "second"] };
        let expected = [&["first"][..], middle, &["third", SKIPPED]].concat();
        assert_eq!(history(&last, &name(0)).await, expected);
        assert_eq!(history(&last, &name(1)).await, ["only", SKIPPED]);
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_names_every_wal_that_a_resume_would_cut_short() {
    let rig = without_checkpoints();
    let first = leave_a_wal(&rig).await;
    let second = kill(&rig, take_over(&rig, 1, "second").await).await;
    drop(take_over(&rig, 2, "third").await);
    lose_wal(&rig, first).await;
    lose_wal(&rig, second).await;

    let last = rig.try_start().await.unwrap();
    rig.until("the stop", async || last.map().has_stopped(first)).await;
    let map = last.map();
    let stop = map.shards().iter().find_map(|shard| map.stop_reason(shard)).unwrap();
    for node in [first, second] {
        assert!(stop.reason.contains(&freshet_storage::keys::log_prefix(node)), "{}", stop.reason);
    }
}

#[tokio::test(start_paused = true)]
async fn no_erasure_counts_on_a_deletion_that_only_an_earlier_owners_wal_has() {
    let rig = without_checkpoints();
    let damaged = start_with_a_stream(&rig).await;
    create(&damaged, &name(1)).await;
    damaged.call(name(1), Op::Delete).await.unwrap();
    kill(&rig, damaged).await;
    let erase = async |node: &Node| {
        node.streams(Tenant::DEFAULT).erase_prefix("streams/1", None, &|_| true).await.is_ok()
    };
    assert!(!erase(&take_over(&rig, 1, "kept").await).await);
    assert!(erase(&rig.start(1).await[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_sources_name_is_freed_though_its_fork_was_lost_with_a_wal() {
    for is_rebuilt in [false, true] {
        let mut rig = without_checkpoints();
        let damaged = start_with_a_stream(&rig).await;
        damaged.fork(name(1), Fork::of(name(0))).await.unwrap();
        let lost = kill(&rig, damaged).await;
        let next = take_over(&rig, 1, "kept").await;
        next.call(name(0), Op::Delete).await.unwrap();
        assert_eq!(read_all(&next, &name(0)).await, Err(Refusal::Gone));
        drop(next);

        rig.config.checkpoint_every = Duration::from_secs(1);
        let last = give_up(&rig, lost, is_rebuilt).await;
        purge(&rig, &last).await;
        for stream in [0, 1] {
            assert_eq!(read_all(&last, &name(stream)).await, Err(Refusal::NotFound));
        }
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}
