//! How little a node asks of the database, and how it commits to it.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::stream::{Refusal, Shortage};
use freshet_host::Event;
use freshet_meta::{Database, Wanted};
use freshet_node::Node;
use futures::future::join_all;

use crate::rebuild::lose_and_rebuild;
use crate::rig::{Rig, append, create, name, read_all, stamped};

#[tokio::test(start_paused = true)]
async fn neither_the_database_nor_a_start_grows_with_the_streams() {
    let footprint = async |streams: usize| {
        let mut rig = Rig::new();
        let owner = &rig.start(1).await[0];
        let names: Vec<StreamName> = (0..streams).map(name).collect();
        join_all(names.iter().map(|name| create(owner, name))).await;
        rig.until_trimmed().await;
        let snapshot = rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap();

        rig.config.weight = 0;
        let (_relay, faults) = rig.start_faulty().await;
        assert_eq!(faults.calls("get"), faults.calls("get claims/"));
        assert_eq!(faults.calls("get").len(), 4);
        (snapshot.end.0, snapshot.tables.iter().map(|row| row.table.len()).sum::<usize>())
    };
    let (few, many) = (footprint(500).await, footprint(10_000).await);
    assert!(many.0 < 2 * few.0 && many.1 < 2 * few.1, "{few:?} became {many:?}");
}

#[tokio::test(start_paused = true)]
async fn without_the_database_an_owner_takes_more_than_its_wal_buffer_holds_but_not_for_ever() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    let (outage, body) = (faults.hold("sql"), "x".repeat(50_000));

    join_all([0, 1].map(async |stream| create(&node, &name(stream)).await)).await;
    append(&node, &name(1), 0, "small").await;
    let mut stored = 0;
    let refusal = loop {
        match node.call(name(0), stamped(stored, &body)).await {
            Ok(_) => stored += 1,
            Err(refusal) => break refusal,
        }
        let gauges = node.gauges();
        assert!(gauges.uncheckpointed_bytes <= gauges.uncheckpointed_limit_bytes + 2 * body.len());
        assert!(stored as usize * body.len() < rig.config.memory_bytes, "it never pushed back");
    };
    assert_eq!(refusal, Refusal::Overloaded(Shortage::Log));
    let buffer_bytes = node.gauges().uncheckpointed_limit_bytes;
    assert!(
        stored as usize * body.len() > 4 * buffer_bytes,
        "it pushed back after {stored} appends"
    );
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), stored as usize);
    assert_eq!(read_all(&node, &name(1)).await.unwrap(), ["small"]);

    drop(outage);
    rig.until_trimmed().await;
    append(&node, &name(0), stored, "last").await;
}

/// Appends a record to stream 0 in each of ten checkpoint intervals, and returns the records.
async fn append_through_ten_checkpoints(rig: &Rig, node: &Node) -> Vec<String> {
    let records = Vec::from_iter((0..10).map(|counter| format!("record {counter}")));
    for (counter, record) in (0..).zip(&records) {
        append(node, &name(0), counter, record).await;
        rig.until("a checkpoint", async || node.gauges().uncheckpointed_bytes == 0).await;
    }
    records
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_dies_with_uncommitted_checkpoints_loses_nothing() {
    for is_database_lost in [false, true] {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let _outage = faults.hold("sql commit");
        let records = append_through_ten_checkpoints(&rig, &node).await;
        drop(node);

        if is_database_lost {
            lose_and_rebuild(&rig).await;
        }
        assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), records);
        assert!(rig.verify().await.clean);
    }
}

#[tokio::test(start_paused = true)]
async fn uncommitted_checkpoints_are_not_compacted_and_share_one_commit() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let (node, faults) = rig.start_faulty().await;
    let outage = faults.hold("sql commit");
    create(&node, &name(0)).await;
    let records = append_through_ten_checkpoints(&rig, &node).await;
    assert_eq!(node.gauges().compactions_due, 0);

    drop(outage);
    rig.until_trimmed().await;
    assert_eq!(rig.host.count(Event::Checkpointed), 2, "the first, and then all the others");
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), records);
    assert!(rig.verify().await.clean);
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_doubt_is_sent_again_and_no_other_is_sent_meanwhile() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let (node, faults) = rig.start_faulty().await;
    let compaction = faults.hold("sql commit compaction");
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    append(&node, &name(0), 0, "a").await;
    compaction.caught(1).await;

    let checkpoints = faults.calls("sql commit checkpoint");
    append(&node, &name(0), 1, "b").await;
    compaction.caught(3).await;
    assert_eq!(faults.calls("sql commit checkpoint"), checkpoints);

    drop(compaction);
    rig.until_trimmed().await;
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_that_lands_after_a_hang_does_not_make_the_hang_count_against_others() {
    let rig = Rig::new();
    let (first, first_faults) = rig.start_faulty().await;
    let (second, second_faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(5)).await;
    let (first_hang, _second_hang) = (first_faults.hold("sql"), second_faults.hold("sql"));
    rig.host.sleep(Duration::from_secs(5)).await;

    rig.database.write_heartbeat(first.epoch().unwrap(), Default::default()).await.unwrap();
    let _unheard = first_faults.hold_answers("sql heartbeat");
    drop(first_hang);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert!(first.map().is_live(second.epoch().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_node_stays_ready_but_says_so_when_any_kind_of_call_to_the_database_goes_unanswered() {
    for calls in ["sql heartbeat", "sql commit", "sql catch up"] {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        let outage = faults.hold(calls);
        create(&node, &name(0)).await;
        rig.until("the silence", async || node.gauges().database_silence_s > 30.0).await;
        assert!(node.is_ready());
        drop(outage);
        rig.until("its end", async || node.gauges().database_silence_s < 1.0).await;
    }
}
