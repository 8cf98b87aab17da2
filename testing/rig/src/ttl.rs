//! What the tests of ttl share with other tests.

use std::time::Duration;

use freshet_core::stream::{Answer, Create, Expiry, Op, Refusal, Settings, Start};
use freshet_core::{NodeEpoch, StreamName};
use freshet_host::{Connection, Network};
use freshet_node::{Node, Tail};
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};

use crate::{Rig, name};

pub const TTL: Duration = Duration::from_secs(4);

/// Longer than the TTL and every grace together.
pub const LONG: Duration = Duration::from_secs(40);

pub async fn create_and_tail(node: &Node, name: &StreamName) -> Tail {
    let expiry = Expiry::Idle { seconds: TTL.as_secs() };
    let create =
        Create { settings: Settings { expiry, ..Settings::default() }, ..Create::default() };
    node.call(name.clone(), Op::Create(create)).await.unwrap();
    tail(node, name).await
}

pub async fn tail(node: &Node, name: &StreamName) -> Tail {
    let mut tail = node.tail(name.clone(), Start::Oldest);
    tail.next().await.unwrap();
    tail
}

/// An inspection does not count as a use of the stream, and deletes the stream if it has expired.
pub async fn exists(node: &Node, name: &StreamName) -> bool {
    match node.call(name.clone(), Op::Inspect).await {
        Ok(Answer::Found(_)) => true,
        Err(Refusal::NotFound) => false,
        other => panic!("{other:?}"),
    }
}

/// Passes on the connections to a node that `middle` has intercepted, but for those from `cut`.
pub async fn carry_all_but(middle: &impl Network, cut: Option<NodeEpoch>) {
    let carry = async |mut near: Connection| {
        // A connection begins with a magic number and the dialer's epoch.
        let start = [near.read_u64().await?, near.read_u64().await?];
        if Some(NodeEpoch(start[1])) == cut {
            std::future::pending::<()>().await;
        }
        let mut far = middle.connect("hidden").await?;
        far.write_all(start.map(u64::to_be_bytes).as_flattened()).await?;
        copy_bidirectional(&mut near, &mut far).await
    };
    let accepted = stream::repeat(()).then(async |()| middle.accept().await.unwrap());
    accepted.for_each_concurrent(None, async |near| drop(carry(near).await)).await
}

pub async fn assert_stream_outlives_a_cut<Reader>(stall: impl AsyncFnOnce(&Node) -> Reader) {
    assert!(outlives_a_cut(stall).await, "bug 27");
}

/// Has `stall` create stream 0 and leave a reader of it at a relay, and then cuts that relay from the owner
/// and the database. Returns whether the stream is still there long after.
pub async fn outlives_a_cut<Reader>(stall: impl AsyncFnOnce(&Node) -> Reader) -> bool {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let middle = rig.intercept(&owner, "hidden");
    rig.config.weight = 0;
    let start = async {
        let others = rig.start(2).await;
        let (relay, faults) = rig.start_faulty().await;
        let tail = stall(&relay).await;
        (others, relay, faults, tail)
    };
    let (_others, relay, faults, _tail) = tokio::select! {
        biased;
        () = carry_all_but(&middle, None) => unreachable!(),
        started = start => started,
    };

    let _silence = faults.hold("sql");
    // For this long after its seal, a silent node keeps every stream, with or without a reader.
    let awaited = Duration::from_secs(300);
    rig.host.timeout(awaited + LONG, carry_all_but(&middle, relay.epoch())).await;
    exists(&owner, &name(0)).await
}
