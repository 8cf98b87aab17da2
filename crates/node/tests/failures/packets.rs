//! A busy link carries its appends in few packets, and nothing is answered later for it.

use std::cell::Cell;
use std::time::Duration;

use freshet_core::stream::{Op, Start};
use freshet_host::Host;
use freshet_node::Node;
use freshet_rig::wiretap::Wiretap;
use freshet_rig::{Rig, append, create, name};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, split};

const APPENDS: u64 = 1000;

const APPEND_EVERY: Duration = Duration::from_millis(3);

/// Runs `work` while the relay is linked, and lets it see how many packets the relay has sent.
async fn counting_packets(tap: &Wiretap, work: impl AsyncFnOnce(&Cell<u64>)) {
    let packets = Cell::new(0);
    let (relay, owner) = tap.next_link().await;
    let (mut from_relay, mut to_relay) = split(relay);
    let (mut from_owner, mut to_owner) = split(owner);
    let forward = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from_relay.read_buf(&mut bytes).await.unwrap() > 0 {
            packets.set(packets.get() + 1);
            to_owner.write_all(&bytes).await.unwrap();
            bytes.clear();
        }
    };
    let other_links = stream::repeat(()).then(|()| tap.next_link());
    let carry_others = other_links.for_each_concurrent(None, async |(mut near, mut far)| {
        _ = copy_bidirectional(&mut near, &mut far).await;
    });
    tokio::select! {
        biased;
        () = carry_others => unreachable!("links never stop coming"),
        () = work(&packets) => {}
        () = forward => panic!("the link broke"),
        _ = copy(&mut from_owner, &mut to_relay) => panic!("the link broke"),
    }
}

/// Appends to a stream at a steady rate, and returns the mean time until an acknowledgement.
async fn append_steadily(host: &Host, node: &Node, stream: usize) -> Duration {
    let timed_append = async |counter| {
        host.sleep(APPEND_EVERY * counter as u32).await;
        let begun = host.now();
        append(node, &name(stream), counter, "x").await;
        host.now() - begun
    };
    let times = tokio::task::unconstrained(join_all((0..APPENDS).map(timed_append))).await;
    times.into_iter().sum::<Duration>() / APPENDS as u32
}

#[tokio::test(start_paused = true)]
async fn appends_share_packets_and_are_acknowledged_as_soon_as_those_made_at_the_owner() {
    let mut rig = Rig::new();
    let tap = Wiretap::new(&mut rig).await;
    counting_packets(&tap, async |packets| {
        join_all((0..3).map(async |stream| create(&tap.relay, &name(stream)).await)).await;
        append_steadily(&rig.host, &tap.relay, 0).await;

        packets.set(0);
        let (relayed, local) = tokio::join!(
            append_steadily(&rig.host, &tap.relay, 1),
            append_steadily(&rig.host, &tap.owner, 2)
        );
        assert!(packets.get() < APPENDS * 2 / 5, "{} packets", packets.get());
        // An append that is made in the millisecond of a cut catches it only at the owner.
        assert!(relayed < local + Duration::from_millis(2), "{relayed:?} against {local:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn in_a_large_cluster_a_link_sends_one_packet_for_each_cut_even_with_long_polls() {
    let mut rig = Rig::new();
    let tap = Wiretap::new(&mut rig).await;
    counting_packets(&tap, async |packets| {
        join_all((0..4).map(async |stream| create(&tap.relay, &name(stream)).await)).await;
        let mut others = Vec::new();
        for _ in 0..15 {
            others.push(rig.try_start().await.unwrap());
        }
        append_steadily(&rig.host, &tap.relay, 0).await;
        let poll_often = async {
            for _ in 0..100 {
                let poll = async { tap.relay.tail(name(3), Start::Oldest).next().await.unwrap() };
                tokio::join!(poll, rig.host.sleep(Duration::from_millis(29)));
            }
        };

        packets.set(0);
        let (relayed, local, ()) = tokio::join!(
            append_steadily(&rig.host, &tap.relay, 1),
            append_steadily(&rig.host, &tap.owner, 2),
            poll_often
        );
        // There are 150 cuts and 15 pings in those three seconds.
        assert!(packets.get() < 200, "{} packets", packets.get());
        assert!(relayed < local + Duration::from_millis(6), "{relayed:?} against {local:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_read_does_not_wait_for_the_appends_that_are_being_gathered() {
    let mut rig = Rig::new();
    let tap = Wiretap::new(&mut rig).await;
    let slowest_read = async |node: &Node| {
        let mut slowest = Duration::ZERO;
        for _ in 0..40 {
            rig.host.sleep(Duration::from_millis(53)).await;
            let begun = rig.host.now();
            node.call(name(1), Op::read(Start::Oldest)).await.unwrap();
            slowest = slowest.max(rig.host.now() - begun);
        }
        slowest
    };
    counting_packets(&tap, async |_| {
        join_all((0..2).map(async |stream| create(&tap.relay, &name(stream)).await)).await;
        let (_, slowest) =
            tokio::join!(append_steadily(&rig.host, &tap.relay, 0), slowest_read(&tap.relay));
        assert!(slowest <= Duration::from_millis(5), "{slowest:?}");
    })
    .await;
}
