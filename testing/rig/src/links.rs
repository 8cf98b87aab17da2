//! What the tests of links share with other tests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Connection, Host, Network, Task, ThreadPool};
use freshet_node::Node;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};

use crate::faults::Faults;
use crate::{Rig, create, name};

/// An owner and a relay, with a network of about 60 MB/s between them.
pub struct Pair {
    pub owner: Node,
    pub relay: Node,
    pub owner_faults: Arc<Faults>,
    pub relay_faults: Arc<Faults>,
    pub wire: Arc<Wire>,
    pub _network: Task<()>,
}

#[derive(Default)]
pub struct Wire {
    /// The number of links that the relay has made. Probes do not count.
    pub links: AtomicUsize,
    /// The links up to this number carry nothing any more, and neither end is told.
    pub silent_links: AtomicUsize,
    /// The same two for tail links.
    pub tail_links: AtomicUsize,
    pub silent_tail_links: AtomicUsize,
    /// The links up to this number carry nothing to the owner any more, but still carry its bytes.
    pub one_way_links: AtomicUsize,
    /// The links up to this number carry only about 2 MB/s.
    pub slow_links: AtomicUsize,
    /// Unless it is zero, the first link carries only this many bytes in a second.
    pub first_link_rate: AtomicUsize,
    /// Whether the links hold back their bytes to the owner for now.
    pub is_stalled_to_owner: AtomicBool,
    /// Whether the links hold their bytes back for now.
    pub is_stalled: AtomicBool,
    /// Whether no connection carries anything, old or new.
    pub is_cut: AtomicBool,
    /// Whether the connections other than links carry nothing.
    pub are_probes_lost: AtomicBool,
    /// Whether a connection falls silent at its first read that no packet of 1,500 bytes could hold.
    pub drops_large_packets: AtomicBool,
    /// The bytes that have been carried, both ways.
    pub bytes: AtomicUsize,
}

#[derive(PartialEq)]
pub enum Direction {
    ToOwner,
    ToRelay,
}

impl Pair {
    pub async fn start(rig: &mut Rig, memory_mib: usize) -> Self {
        rig.config.set_process_memory(memory_mib << 20);
        let (owner, owner_faults) = rig.start_faulty().await;
        let wire = Arc::<Wire>::default();
        let middle = rig.intercept(&owner, "owner");
        let carrying = wire.clone().carry_all(rig.host.clone(), middle, "owner".to_owned());
        let _network = rig.host.spawn(ThreadPool::Requests, carrying);
        rig.config.weight = 0;
        let (relay, relay_faults) = rig.start_faulty().await;
        create(&relay, &name(0)).await;
        Self { owner, relay, owner_faults, relay_faults, wire, _network }
    }

    pub fn assert_link_has_lasted(&self) {
        assert_eq!(self.wire.links.load(Relaxed), 1, "the link was closed");
    }
}

impl Wire {
    /// Carries the connections that `middle` accepts to the owner at `address`.
    pub async fn carry_all(self: Arc<Self>, host: Host, middle: impl Network, address: String) {
        loop {
            let near = middle.accept().await.unwrap();
            let Ok(far) = middle.connect(&address).await else { return };
            host.detach(self.clone().carry(host.clone(), near, far));
        }
    }

    async fn carry(self: Arc<Self>, host: Host, mut near: Connection, mut far: Connection) {
        let Ok(magic) = near.read_u64().await else { return };
        far.write_u64(magic).await.unwrap();
        let is_link = magic.to_be_bytes().starts_with(b"fresh");
        let number = if is_link { self.links.fetch_add(1, Relaxed) + 1 } else { usize::MAX };
        let is_tail_link = magic.to_le_bytes().starts_with(b"fresh");
        let tail_number = is_tail_link.then(|| self.tail_links.fetch_add(1, Relaxed) + 1);
        let (from_relay, to_relay) = split(near);
        let (from_owner, to_owner) = split(far);
        let numbers = (number, tail_number);
        tokio::select! {
            biased;
            () = self.forward(&host, numbers, Direction::ToOwner, from_relay, to_owner) => {}
            () = self.forward(&host, numbers, Direction::ToRelay, from_owner, to_relay) => {}
        }
    }

    async fn forward(
        &self,
        host: &Host,
        (number, tail_number): (usize, Option<usize>),
        direction: Direction,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let mut bytes = vec![0; 64 << 10];
        loop {
            let rate = Some(self.first_link_rate.load(Relaxed)).filter(|&it| it > 0 && number == 1);
            let max_count = rate.map_or(bytes.len(), |rate| rate / 20);
            let count = from.read(&mut bytes[..max_count]).await.unwrap_or(0);
            let is_silent = number <= self.silent_links.load(Relaxed)
                || tail_number.is_some_and(|it| it <= self.silent_tail_links.load(Relaxed))
                || (direction == Direction::ToOwner && number <= self.one_way_links.load(Relaxed));
            let is_lost_probe = number == usize::MAX && self.are_probes_lost.load(Relaxed);
            let is_too_large = count > 1500 && self.drops_large_packets.load(Relaxed);
            if is_silent || is_lost_probe || is_too_large || self.is_cut.load(Relaxed) {
                return std::future::pending().await;
            }
            let is_stalled = || {
                self.is_stalled.load(Relaxed)
                    || (direction == Direction::ToOwner && self.is_stalled_to_owner.load(Relaxed))
            };
            while number != usize::MAX && is_stalled() {
                host.sleep(Duration::from_millis(1)).await;
            }
            if count == 0 || to.write_all(&bytes[..count]).await.is_err() {
                return;
            }
            self.bytes.fetch_add(count, Relaxed);
            let is_slow = number <= self.slow_links.load(Relaxed);
            let micros = if is_slow { count as u64 / 2 } else { 1000 };
            let micros = rate.map_or(micros, |rate| (count * 1_000_000 / rate) as u64);
            host.sleep(Duration::from_micros(micros)).await;
        }
    }

    pub fn silence_open_links(&self) {
        self.silent_links.store(self.links.load(Relaxed), Relaxed);
    }
}
