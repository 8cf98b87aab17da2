//! What a node holds, waits for and asks of the database must not grow with the bytes stored.

use std::time::Duration;

use freshet_core::{NodeEpoch, ObjectId, StreamId};
use freshet_storage::{Put, keys};
use futures::future::join_all;

use crate::faults::Faults;
use crate::rig::{Rig, append, create, name, read_all};

/// The largest number that follows `beginning` in any call.
fn largest_count(faults: &Faults, beginning: &str) -> usize {
    let calls = faults.calls(beginning);
    calls.iter().map(|call| call[beginning.len()..].parse().unwrap()).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn sweeps_go_through_the_bucket_in_pages_and_find_the_orphans_of_every_page() {
    let mut rig = Rig::new();
    rig.config.stream_object_bytes = 0;
    rig.config.sweep_every = Duration::from_secs(5);
    rig.config.tuning.runs_per_sweep_page = 4;
    rig.config.tuning.stream_objects_per_sweep_page = 4;
    let (node, faults) = rig.start_faulty().await;
    let names = Vec::from_iter((0..200).map(name));
    join_all(names.iter().map(|name| create(&node, name))).await;
    for counter in 0..8 {
        join_all(names.iter().map(|name| append(&node, name, counter, "kept"))).await;
        rig.until_trimmed().await;
    }
    for (serial, name) in (0..).zip(&names) {
        let object = ObjectId { node: NodeEpoch(1_000_000), serial };
        let stream_object =
            keys::stream_object(node.seed().hash(name), StreamId::default(), object);
        for key in [keys::run_object(object), stream_object] {
            rig.store.put(&key, Vec::new(), Put::Overwrite).await.unwrap();
        }
    }
    assert!(rig.verify().await.unreferenced.len() >= 400);

    rig.until("no orphans", async || rig.verify().await.unreferenced.is_empty()).await;
    assert_eq!(largest_count(&faults, "sql snapshot references "), 4);
    assert_eq!(faults.calls("sql snapshot everything"), [""; 0]);
    assert_eq!(rig.verify().await.problems, [""; 0]);
    for name in &names {
        assert_eq!(read_all(&node, name).await.unwrap(), ["kept"; 8]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_committed_in_the_middle_of_a_sweep_is_not_swept() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(5);
    rig.config.tuning.runs_per_sweep_page = 1;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    for (counter, pages_passed) in (0..).zip(0..3) {
        // The table is in the bucket, and in no manifest, when the sweep lists it and asks for it.
        let commit = faults.hold("sql commit checkpoint");
        append(&node, &name(0), counter, "kept").await;
        commit.caught(1).await;
        let mut answers = faults.hold_answers("sql snapshot references");
        answers.caught(1).await;
        for _ in 0..pages_passed {
            let questions = faults.hold("sql snapshot references");
            drop(answers);
            questions.caught(1).await;
            answers = faults.hold_answers("sql snapshot references");
            drop(questions);
            answers.caught(1).await;
        }
        drop(commit);
        rig.until_trimmed().await;
        // The floor passes the table only with the next commit.
        create(&node, &name(1 + pages_passed)).await;
        rig.until_trimmed().await;
        drop(answers);
        rig.host.sleep(rig.config.sweep_every).await;
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}
