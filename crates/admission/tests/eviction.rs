//! Who gives way when a pool is full.
#![allow(clippy::disallowed_methods, reason = "these tests run on tokio's paused clock")]

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{
    Admission, ClientMemory, Holder, MemoryPermit, Priority, Registration, Tenant,
};
use freshet_host::{Host, Instant, RealMachine};
use parking_lot::Mutex;

const POOL_BYTES: usize = 1_000_000;
const TAIL_BYTES: usize = 10_000;
const TAIL: Priority = Priority::fraction(7, 8).long_lived();
const CONNECTION: Priority = Priority::fraction(15, 16);
const BODY: Priority = Priority::fraction(3, 4);

struct Held {
    memory: Mutex<MemoryPermit>,
    idle_since: Option<Instant>,
    is_connection: bool,
}

impl Holder for Held {
    fn usage(&self) -> (Tenant, usize) {
        let memory = self.memory.lock();
        (memory.tenant(), memory.bytes())
    }

    fn idle_since(&self) -> Option<Instant> {
        self.idle_since
    }

    fn is_connection(&self) -> bool {
        self.is_connection
    }

    fn evict(&self) {
        self.memory.lock().resize(0);
    }
}

struct Node(Arc<Admission>);

impl Node {
    fn new() -> Self {
        let memory =
            ClientMemory { connections: POOL_BYTES, uploads: 0, requests: 0, responses: 0 };
        Self(Admission::new(&Host::new(RealMachine::on_current_runtime()), 1, memory))
    }

    /// Anything but a tail is idle from the start.
    async fn hold(
        &self,
        tenant: u64,
        bytes: usize,
        priority: Priority,
    ) -> Option<(Arc<Held>, Registration)> {
        let pool = &self.0.connections;
        let memory = pool.take(Tenant::from_hash(tenant), bytes, priority).await?.into();
        let idle_since = (priority != TAIL).then(|| self.0.host.now());
        let is_connection = priority == CONNECTION;
        let held = Arc::new(Held { memory, idle_since, is_connection });
        let registration = pool.register(Arc::<Held>::downgrade(&held));
        Some((held, registration))
    }

    async fn fill_with_tails(&self, tenant: u64) -> Vec<(Arc<Held>, Registration)> {
        let mut tails = Vec::new();
        while let Some(tail) = self.hold(tenant, TAIL_BYTES, TAIL).await {
            tails.push(tail);
        }
        tails
    }

    fn held_by(&self, tenant: u64) -> usize {
        self.0.connections.memory().held_by(Tenant::from_hash(tenant))
    }
}

#[tokio::test(start_paused = true)]
async fn however_many_tenants_have_filled_a_pool_with_tails_the_next_gets_its_share() {
    let (node, mut tails) = (Node::new(), Vec::new());
    for tenant in 1..=10 {
        tails.push(node.fill_with_tails(tenant).await);
        let share = POOL_BYTES / tenant as usize;
        assert!(node.held_by(tenant) >= share / 3, "tenant {tenant} got {}", node.held_by(tenant));
        assert!(node.0.connections.memory().used() <= POOL_BYTES / 8 * 7);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_wants_more_than_its_share_evicts_nobodys_tails() {
    let node = Node::new();
    let _tails = [node.fill_with_tails(1).await, node.fill_with_tails(2).await];
    let before = [1, 2].map(|tenant| node.held_by(tenant));
    assert!(node.hold(3, POOL_BYTES / 2, TAIL).await.is_none());
    for tenant in [1, 2, 1, 2] {
        assert!(node.hold(tenant, TAIL_BYTES, TAIL).await.is_none());
    }
    assert_eq!([1, 2].map(|tenant| node.held_by(tenant)), before);
}

#[tokio::test(start_paused = true)]
async fn one_large_tail_displaces_many_small_ones_only_from_a_tenant_that_hogs_the_pool() {
    for (tenants, is_admitted) in [(5, false), (2, true)] {
        let node = Node::new();
        let mut small = Vec::new();
        for tenant in (1..=tenants).cycle() {
            let Some(tail) = node.hold(tenant, TAIL_BYTES / 20, TAIL).await else { break };
            small.push(tail);
        }
        assert_eq!(node.hold(9, 7 * TAIL_BYTES, TAIL).await.is_some(), is_admitted);
        assert_eq!(small.iter().any(|(tail, _)| tail.usage().1 == 0), is_admitted);
        assert!(node.hold(10, 3 * TAIL_BYTES, TAIL).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn connections_give_way_to_a_small_tail_but_not_to_a_large_one() {
    let node = Node::new();
    let mut connections = Vec::new();
    for tenant in (1..=5).cycle().take(90) {
        connections.push(node.hold(tenant, TAIL_BYTES, CONNECTION).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(node.hold(9, 2 * TAIL_BYTES, TAIL).await.is_none());
    assert!(node.hold(9, TAIL_BYTES, TAIL).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_stalled_holder_gives_way_at_once_to_a_lighter_tenant_and_after_a_second_to_its_own() {
    for (tenant, waits_ms) in [(2, 0..100), (1, 1000..1100)] {
        let node = Node::new();
        let _hoard = node.hold(1, POOL_BYTES, BODY).await.unwrap();
        node.hold(tenant, 1000, BODY).await.unwrap();
        assert!(waits_ms.contains(&node.0.host.now().0.as_millis()));
    }
}

#[tokio::test(start_paused = true)]
async fn waiters_that_would_be_behind_too_many_stalled_ones_are_refused_early() {
    let node = Node::new();
    let hoard = async |_| (node.hold(1, POOL_BYTES / 10, BODY).await, node.0.host.now());
    let answers = futures::future::join_all((0..1000).map(hoard)).await;
    for (held, at) in &answers {
        assert!(at.0 < Duration::from_secs(if held.is_some() { 12 } else { 2 }), "{at:?}");
    }
    assert!(answers.iter().filter(|(held, _)| held.is_some()).count() > 80);
}

#[tokio::test(start_paused = true)]
async fn what_is_stalled_goes_before_anything_in_use_and_then_the_newest() {
    let node = Node::new();
    let tails = node.fill_with_tails(1).await;
    let (before, _stalled) = (node.held_by(1), node.hold(2, POOL_BYTES / 10, BODY).await);
    node.0.host.sleep(Duration::from_secs(1)).await;
    node.0.connections.evict_some();
    assert_eq!([node.held_by(1), node.held_by(2)], [before, 0]);
    node.0.connections.evict_some();
    let is_open = Vec::from_iter(tails.iter().map(|(tail, _)| tail.usage().1 > 0));
    assert!(is_open.contains(&false) && is_open.is_sorted_by(|older, newer| older >= newer));
}
