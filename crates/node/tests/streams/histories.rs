//! A conversation that is replayed at every turn is answered from memory, and as the runs would answer.

use std::num::NonZeroU64;
use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::{Answer, Op, Paging, Read, Start};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name, read_all};

fn message(number: u64) -> String {
    format!("{number:>240}")
}

/// Replays the conversation and adds a message, in each of the `turns`. It begins at the message `first`.
async fn talk(rig: &Rig, node: &Node, first: u64, turns: std::ops::Range<u64>) {
    for turn in turns {
        assert_eq!(
            read_all(node, &name(0)).await.unwrap(),
            Vec::from_iter((first..turn).map(message))
        );
        append(node, &name(0), turn, &message(turn)).await;
        rig.host.sleep(Duration::from_millis(400)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_replay_of_an_active_conversation_reads_the_runs() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    talk(&rig, node, 0, 0..180).await;
    assert!(rig.host.count(Event::Compacted) > 20);
    // The first replay found no record, and the second made the history.
    assert_eq!(rig.host.count(Event::HistoryRead), 178);
}

#[tokio::test(start_paused = true)]
async fn a_history_shows_nothing_that_was_trimmed_or_that_an_earlier_stream_of_the_name_had() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    talk(&rig, node, 0, 0..10).await;
    node.call(name(0), Op::Trim { before: Seq(4) }).await.unwrap();
    talk(&rig, node, 4, 10..12).await;

    node.call(name(0), Op::Delete).await.unwrap();
    create(node, &name(0)).await;
    append(node, &name(0), 0, "new").await;
    rig.until_trimmed().await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["new"]);
}

#[tokio::test(start_paused = true)]
async fn pages_from_a_history_are_those_that_the_runs_give() {
    let rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    talk(&rig, &node, 0, 0..6).await;
    let middle = rig.host.wall();
    talk(&rig, &node, 0, 6..12).await;
    let mut reads = Vec::new();
    for from in [Start::At(Seq(1)), Start::Last(5), Start::Time(middle)] {
        reads.push(Read { from, stream: None, paging: None });
        for case in 0..16 {
            let has = |bit: u32| case >> bit & 1 == 1;
            let paging = Paging {
                backwards: has(0),
                limit: NonZeroU64::new(3).filter(|_| has(1)),
                until: has(2).then_some(middle + Duration::from_secs(1)),
                max_bytes: NonZeroU64::new(500).filter(|_| has(3)),
                before: Some(Seq(11).into()),
            };
            reads.push(Read { from, stream: None, paging: Some(paging) });
        }
    }
    let mut answers = Vec::new();
    for has_history in [true, false] {
        let (before, mut own) = (rig.host.count(Event::HistoryRead), Vec::new());
        for read in &reads {
            own.push(match node.call(name(0), Op::Read(*read)).await.unwrap() {
                Answer::Read(chunk) => (chunk.start, chunk.spans, false),
                Answer::Page(page) => (page.chunk.start, page.chunk.spans, page.more),
                other => panic!("{other:?}"),
            });
        }
        let hits = rig.host.count(Event::HistoryRead) - before;
        assert_eq!(hits, if has_history { reads.len() as u64 } else { 0 });
        answers.push(own);
        drop(node);
        node = rig.start(1).await.remove(0);
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test(start_paused = true)]
async fn a_history_outlasts_the_blocks_of_other_reads() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 32 << 20;
    let node = &rig.start(1).await[0];
    let long = "x".repeat(150_000);
    for stream in 0..100 {
        create(node, &name(stream)).await;
        append(node, &name(stream), 0, if stream == 0 { "hello" } else { &long }).await;
    }
    rig.until_trimmed().await;
    for stream in (0..100).chain([0]) {
        assert_eq!(read_all(node, &name(stream)).await.unwrap().len(), 1);
    }
    assert_eq!(rig.host.count(Event::HistoryRead), 1);
}
