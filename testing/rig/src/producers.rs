//! What the tests of producers share with other tests.

use std::ops::Range;

use freshet_core::stream::{Ack, Answer, Append, Op, ProducerId, Stamp};
use freshet_core::{Bodies, StreamName};
use freshet_node::Node;
use futures::future::join_all;

use crate::{Rig, create};

/// An append whose producer has an ID of 64 bytes that do not compress much.
pub fn by(producer: u64, counter: u64) -> Op {
    let word = |n: u64| format!("{:016x}", (producer * 4 + n).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let id = ProducerId::new(&[0, 1, 2, 3].map(word).concat()).unwrap();
    let bodies = Bodies::one(format!("{producer}.{counter}").as_bytes()).unwrap();
    let stamp = Some(Stamp { producer: id, epoch: 0, counter });
    Op::Append(Append { bodies, stamp, ..Append::default() })
}

/// Has each of the producers send its append with this counter.
pub async fn send(node: &Node, name: &StreamName, producers: Range<u64>, counter: u64) -> Vec<Ack> {
    let calls = producers.map(|producer| node.call(name.clone(), by(producer, counter)));
    let ack = |outcome| match outcome {
        Ok(Answer::Appended(ack)) => ack,
        other => panic!("{other:?}"),
    };
    join_all(calls).await.into_iter().map(ack).collect()
}

/// Creates the stream, and has so many producers append once each, over ten checkpoints.
pub async fn create_with_producers(rig: &Rig, node: &Node, name: &StreamName, producers: u64) {
    create(node, name).await;
    for tenth in 0..10 {
        let some = tenth * producers / 10..(tenth + 1) * producers / 10;
        assert!(send(node, name, some, 0).await.iter().all(|ack| !ack.duplicate));
        rig.until("a checkpoint", async || node.gauges().uncheckpointed_bytes == 0).await;
    }
    rig.until("compaction", async || node.gauges().compactions_due == 0).await;
}
