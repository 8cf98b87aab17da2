//! Numbers that a restore has skipped read the same from memory as from the runs, in forks too.
//! No skipped number counts as a record.

use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::skips::SKIPPED_NUMBERS;
use freshet_core::stream::{Answer, Create, Op, Refusal, Retention, Settings, Start};
use freshet_core::{Seq, StreamName, Timestamp};
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::restored_streams::{end_of, restore, select};
use freshet_rig::{Rig, SKIPPED, append, create, history, history_from, name, soon};

use crate::restored_streams::append_in_new_epoch;

/// A node that makes no checkpoint by itself, and a stream whose one record is in the runs.
async fn start() -> (Rig, Node) {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "before").await;
    let node = restart(&rig, node).await;
    (rig, node)
}

/// Moves everything from memory to the runs.
async fn restart(rig: &Rig, node: Node) -> Node {
    drop(node);
    rig.start(1).await.remove(0)
}

/// Skips the numbers 1 to 4, and appends a record. Returns a time from just before.
async fn skip_four_and_append(rig: &Rig, node: &Node) -> Timestamp {
    rig.host.sleep(Duration::from_secs(1)).await;
    let time = rig.host.wall();
    rig.host.sleep(Duration::from_secs(1)).await;
    node.call(name(0), Op::Skip(Seq(1)..Seq(5))).await.unwrap();
    append(node, &name(0), 1, "after").await;
    time
}

async fn fork_at(node: &Node, point: u64) -> StreamName {
    let fork = Fork { offset: Some(Seq(point)), ..Fork::of(name(0)) };
    assert!(matches!(node.fork(name(1), fork).await, Ok(Answer::Created(_))));
    append(node, &name(1), 0, "own").await;
    name(1)
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_read_by_time_has_the_records_after_its_sources_skipped_numbers() {
    let (rig, mut node) = start().await;
    let time = skip_four_and_append(&rig, &node).await;
    let fork = fork_at(&node, 6).await;
    for _ in 0..2 {
        assert_eq!(history_from(&node, &name(0), Start::Time(time)).await, ["4 lost", "after"]);
        assert_eq!(history_from(&node, &fork, Start::Time(time)).await, ["4 lost", "after", "own"]);
        node = restart(&rig, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_from_among_skipped_numbers_has_its_own_records() {
    let (rig, mut node) = start().await;
    skip_four_and_append(&rig, &node).await;
    let fork = fork_at(&node, 3).await;
    for _ in 0..2 {
        assert_eq!(history(&node, &fork).await, ["before", "2 lost", "own"]);
        node = restart(&rig, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_by_time_is_told_of_the_skipped_numbers_that_a_stream_begins_with() {
    let (rig, mut node) = start().await;
    let time = skip_four_and_append(&rig, &node).await;
    node.call(name(0), Op::Trim { before: Seq(2) }).await.unwrap();
    for _ in 0..2 {
        assert_eq!(history_from(&node, &name(0), Start::Time(time)).await, ["3 lost", "after"]);
        node = restart(&rig, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_tail_is_told_of_skipped_numbers_before_it_gets_later_records() {
    let (rig, node) = start().await;
    let mut tail = node.tail(name(0), Start::Oldest);
    assert!(tail.next().await.unwrap().is_up_to_date());
    skip_four_and_append(&rig, &node).await;
    assert_eq!(soon(tail.next()).await, Err(Refusal::Lost { first: Seq(1), next: Seq(5) }));
}

/// Skips as many numbers as an accepted loss does, and leaves the skip in the runs as that does.
async fn skip_as_after_a_loss(rig: &Rig, node: Node) -> Node {
    let next = end_of(&node, name(0)).await.seq;
    node.call(name(0), Op::Skip(next..next + SKIPPED_NUMBERS)).await.unwrap();
    restart(rig, node).await
}

#[tokio::test(start_paused = true)]
async fn a_retention_spares_just_the_last_records_on_both_sides_of_skips() {
    let rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    let retention = Some(Retention::from_secs(60).unwrap().keeping_last(2));
    let settings = Settings { retention, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    for (body, counter) in ["a", "b", "c"].into_iter().zip(0..) {
        append(&node, &name(0), counter, body).await;
    }
    let spared = async |node: &Node| {
        rig.host.sleep(Duration::from_secs(120)).await;
        history(node, &name(0)).await
    };
    node = skip_as_after_a_loss(&rig, node).await;
    assert_eq!(spared(&node).await, ["b", "c", SKIPPED]);
    append(&node, &name(0), 3, "d").await;
    node = skip_as_after_a_loss(&rig, node).await;
    assert_eq!(spared(&node).await, ["c", SKIPPED, "d", SKIPPED]);
    append(&node, &name(0), 4, "e").await;
    assert_eq!(spared(&node).await, ["d", SKIPPED, "e"]);
    append(&node, &name(0), 5, "f").await;
    assert_eq!(spared(&node).await, ["e", "f"]);

    // These are close enough in time to share a cohort.
    let next = append(&node, &name(0), 6, "g").await.records.unwrap().end;
    node.call(name(0), Op::Skip(next..next + SKIPPED_NUMBERS)).await.unwrap();
    for (body, counter) in ["h", "i", "j"].into_iter().zip(7..) {
        append(&node, &name(0), counter, body).await;
    }
    assert_eq!(spared(&node).await, ["i", "j"]);
}

#[tokio::test(start_paused = true)]
async fn a_read_of_the_last_records_counts_no_skipped_numbers() {
    let (rig, mut node) = start().await;
    append(&node, &name(0), 1, "b").await;
    node = skip_as_after_a_loss(&rig, node).await;
    append(&node, &name(0), 2, "c").await;
    node = skip_as_after_a_loss(&rig, node).await;
    let all = ["before", "b", SKIPPED, "c", SKIPPED];
    for (count, start) in [(0, 5), (1, 3), (2, 1), (3, 0), (9, 0)] {
        assert_eq!(history_from(&node, &name(0), Start::Last(count)).await, all[start..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_stream_accepts_the_offset_after_its_last_skip() {
    let (rig, node) = start().await;
    let node = skip_as_after_a_loss(&rig, node).await;
    let saved = end_of(&node, name(0)).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    restore(&node, (&vault, &backup), select("streams/", true)).await;
    assert_ne!(end_of(&node, name(0)).await, saved);
    append_in_new_epoch(&node, &name(0), "after").await;
    assert_eq!(history_from(&node, &name(0), saved.into()).await, ["after"]);
}

#[tokio::test(start_paused = true)]
async fn the_last_records_of_a_stream_that_begins_with_a_skip_are_the_same_from_memory_and_runs() {
    let (rig, mut node) = start().await;
    create(&node, &name(1)).await;
    node.call(name(1), Op::Skip(Seq(0)..Seq(SKIPPED_NUMBERS))).await.unwrap();
    let next = append(&node, &name(1), 0, "only").await.records.unwrap().end;
    node.call(name(1), Op::Skip(next..next + SKIPPED_NUMBERS)).await.unwrap();
    for _ in 0..2 {
        assert_eq!(history_from(&node, &name(1), Start::Last(1)).await, ["only", SKIPPED]);
        assert_eq!(history_from(&node, &name(1), Start::Last(2)).await, [SKIPPED, "only", SKIPPED]);
        node = restart(&rig, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_forks_last_records_finds_those_that_it_inherits_before_a_skip() {
    let (rig, node) = start().await;
    let node = skip_as_after_a_loss(&rig, node).await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    assert_eq!(history_from(&node, &name(1), Start::Last(1)).await, ["before", SKIPPED]);

    let mut all = vec!["before", SKIPPED];
    for (own, counter) in ["a", "b"].into_iter().zip(0..) {
        let next = append(&node, &name(1), counter, own).await.records.unwrap().end;
        node.call(name(1), Op::Skip(next..next + SKIPPED_NUMBERS)).await.unwrap();
        all.extend([own, SKIPPED]);
    }
    for (count, start) in [(1, 4), (2, 2), (3, 0), (9, 0)] {
        assert_eq!(history_from(&node, &name(1), Start::Last(count)).await, all[start..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tail_of_the_last_records_begins_before_the_skips_among_them() {
    let (rig, node) = start().await;
    append(&node, &name(0), 1, "b").await;
    let node = skip_as_after_a_loss(&rig, node).await;
    append(&node, &name(0), 2, "c").await;
    for (count, start) in [(1, SKIPPED_NUMBERS + 2), (2, 1), (9, 0)] {
        let located = node.tail(name(0), Start::Last(count)).locate().await;
        assert_eq!(located.unwrap().unwrap().start, Seq(start));
    }
}
