//! Backpressure from owners: calls that an owner has no room for wait in their relay.
//!
//! An owner never queues without bound for its relays. When its WAL or its memory is full it refuses
//! a call, and when it is short of processor time its links fall behind. In both cases the relay
//! *defers* that tenant's calls to that owner, and releases them oldest first, a window in each round
//! trip. As in TCP's congestion control, the window halves after a refusal or a slow round, and
//! otherwise doubles. Deferred calls count against their tenant's memory, so in the end the HTTP
//! server stops reading that tenant's requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_admission::{MemoryPool, Patience, Tenant};
use freshet_core::stream::Shortage;
use freshet_core::{NameHash, NodeEpoch};
use freshet_host::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pending::{Deferral, RelayedCall};
use super::route::CallRoute;
use crate::peer::wire::{Call, CallKey};
use crate::relay::peers::PeerLink;
use crate::timing::relay::{PACER_LINGER, PACER_PAUSE_AFTER_REFUSAL, PACER_SLOW_ROUND};

const INITIAL_WINDOW_BYTES: usize = 64 << 10;

/// Decides which calls are deferred, and when each is released. The calls stay in the call table.
pub(super) struct CallPacer {
    /// The pool that pending calls count against, which shows who the heavy users are.
    memory: Arc<MemoryPool>,
    owners: Mutex<BTreeMap<NodeEpoch, PacedOwner>>,
    /// Whether `owners` has any entry. It lets the usual call skip that lock.
    is_active: AtomicBool,
    activated: Notify,
}

struct PacedOwner {
    link: Arc<PeerLink>,
    flows: BTreeMap<(Tenant, Shortage), PacedFlow>,
    /// When the last windows were sent, and the ping behind them, whose answer ends their round.
    round: Option<(Instant, u64)>,
}

/// One tenant's calls that wait for one resource of one owner.
struct PacedFlow {
    /// The hash and the size in bytes of each call, by serial.
    calls: BTreeMap<u64, (NameHash, usize)>,
    /// The size of the last window.
    window_bytes: usize,
    /// Whether the owner has refused a call since the last window was taken.
    was_refused: bool,
    paused_until: Instant,
    /// From then on, the flow ends with the first window that takes all of its calls.
    paced_until: Instant,
}

impl CallPacer {
    pub fn new(memory: Arc<MemoryPool>) -> Self {
        Self {
            memory,
            owners: Mutex::default(),
            is_active: AtomicBool::new(false),
            activated: Notify::new(),
        }
    }

    /// Why a new call should not go to its owner at once, if there is a reason.
    pub fn backpressure(&self, route: &CallRoute, pending: &RelayedCall) -> Option<Shortage> {
        let CallRoute::Open(link, _) = route else { return None };
        let class = pending.call.class;
        if link.is_backlogged() && !class.is_urgent && self.memory.is_heavy_user(class.tenant) {
            return Some(Shortage::Link);
        }
        if pending.patience == Patience::GivesUp || !self.is_active.load(Relaxed) {
            return None;
        }
        // The call queues behind those that wait for a resource that it needs too. Every call needs
        // the link, and a change needs the WAL. Few need an owner's memory, so none queues for that.
        let owners = self.owners.lock();
        let flows = &owners.get(&link.peer)?.flows;
        [Shortage::Link, Shortage::Log]
            .into_iter()
            .filter(|&shortage| shortage == Shortage::Link || pending.is_change())
            .find(|&shortage| flows.contains_key(&(class.tenant, shortage)))
    }

    /// Defers a call that has not been sent, or that the owner has just refused.
    pub fn defer(
        &self,
        pending: &mut RelayedCall,
        hash: NameHash,
        link: &Arc<PeerLink>,
        shortage: Shortage,
    ) {
        let was_refused = pending.sent.take().is_some();
        let refused_before = pending.deferral.take().and_then(|deferral| deferral.refused_on);
        let refused_on = was_refused.then(|| link.clone()).or(refused_before);
        pending.deferral = Some(Deferral { shortage, refused_on });
        let Call { id, class, kind, .. } = &mut pending.call;
        class.is_urgent |= was_refused;

        let mut owners = self.owners.lock();
        let new_owner = || PacedOwner { link: link.clone(), flows: BTreeMap::new(), round: None };
        let flows = &mut owners.entry(link.peer).or_insert_with(new_owner).flows;
        let flow = flows.entry((class.tenant, shortage)).or_insert_with(PacedFlow::new);
        flow.calls.insert(id.serial, (hash, kind.bytes()));
        flow.was_refused |= was_refused;
        if !self.is_active.swap(true, Relaxed) {
            self.activated.notify_one();
        }
    }

    /// Waits until some owner is being paced.
    pub async fn wait_until_active(&self) {
        while !self.is_active.load(Relaxed) {
            self.activated.notified().await;
        }
    }

    /// Starts a round for each owner that has none, with a ping behind all that has been sent to it.
    pub fn begin_rounds(&self, now: Instant) {
        for PacedOwner { link, round, .. } in self.owners.lock().values_mut() {
            round.get_or_insert_with(|| (now, link.ping()));
        }
    }

    /// Releases the next windows of every owner whose round has ended.
    pub fn take_windows(&self, now: Instant) -> Vec<CallKey> {
        let mut owners = self.owners.lock();
        let mut released = Vec::new();
        owners.values_mut().for_each(|owner| owner.take_windows(now, &mut released));
        owners.retain(|_, owner| !owner.flows.is_empty());
        self.is_active.store(!owners.is_empty(), Relaxed);
        released
    }
}

impl PacedOwner {
    /// Moves the calls that are due to `released`. If the link is lost, all are: they need another.
    fn take_windows(&mut self, now: Instant, released: &mut Vec<CallKey>) {
        if self.link.is_closed() {
            let calls = std::mem::take(&mut self.flows).into_values().flat_map(|flow| flow.calls);
            return released.extend(calls.map(|(serial, (hash, _))| CallKey { hash, serial }));
        }
        let Some((began, _)) = self.round.take_if(|(_, ping)| self.link.has_answered(*ping)) else {
            return;
        };
        let was_slow = now - began > PACER_SLOW_ROUND;
        self.flows.retain(|_, flow| !flow.calls.is_empty());
        self.flows.values_mut().for_each(|flow| flow.take_window(now, was_slow, released));
        // New calls join a flow while it exists, so under a steady load it never stays empty.
        self.flows.retain(|_, flow| !flow.calls.is_empty() || now < flow.paced_until);
    }
}

impl PacedFlow {
    fn new() -> Self {
        Self {
            calls: BTreeMap::new(),
            window_bytes: INITIAL_WINDOW_BYTES,
            was_refused: false,
            paused_until: Instant::default(),
            paced_until: Instant::default(),
        }
    }

    /// Sizes the next window by how the last one fared, and moves its calls to `released`.
    fn take_window(&mut self, now: Instant, was_slow: bool, released: &mut Vec<CallKey>) {
        if was_slow || self.was_refused {
            self.paced_until = now + PACER_LINGER;
        }
        if std::mem::take(&mut self.was_refused) {
            // The doubling after the pause makes this half of the window that was refused.
            self.window_bytes /= 4;
            self.paused_until = now + PACER_PAUSE_AFTER_REFUSAL;
        }
        if now < self.paused_until {
            return;
        }
        let limit = if was_slow { self.window_bytes / 2 } else { self.window_bytes * 2 };
        self.window_bytes = 0;
        while self.window_bytes < limit.max(1)
            && let Some((serial, (hash, bytes))) = self.calls.pop_first()
        {
            released.push(CallKey { hash, serial });
            self.window_bytes += bytes;
        }
    }
}
