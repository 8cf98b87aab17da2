//! Backpressure from owners: calls that an owner has no room for wait in their relay.
//!
//! An owner never queues without bound for its relays. When its log or its memory is full it refuses
//! a call, and when it is short of processor time its links fall behind. In both cases the relay
//! *defers* that tenant's calls to that owner, and sends them oldest first, a window at a time. As in
//! TCP's congestion control, the window halves after a refusal or a slow round, and otherwise grows.
//! Deferred calls count against their tenant's memory, so in the end the port stops reading from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{Patience, Tenant};
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::{NameHash, NodeEpoch};
use freshet_host::{Instant, yield_now};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Relay;
use super::calls::{LEAST_PATIENCE, Pending, Queue, Route};
use super::link::Link;
use super::series::Sequel;
use crate::peer::wire::{Call, CallKey};

/// The least time from one window to the next: about one batch of the log.
const ROUND: Duration = Duration::from_millis(20);
/// The same after a refusal: about the time for which a call holds an owner's log or memory.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(100);
/// A window that the owner takes longer than this to read is too large.
const SLOW_ROUND: Duration = Duration::from_millis(200);
const FIRST_WINDOW_BYTES: usize = 64 << 10;
/// So many calls are sent before other tasks get the thread.
const CALLS_PER_TURN: usize = 256;

/// Why a call is deferred.
pub(super) struct Deferral {
    pub shortage: Shortage,
    /// The link on which it was refused. `None` if it has not been sent.
    refused_on: Option<Arc<Link>>,
}

#[derive(Default)]
pub(super) struct Pacer {
    owners: Mutex<BTreeMap<NodeEpoch, PacedOwner>>,
    /// Lets the usual call skip the lock on `owners`.
    is_active: AtomicBool,
    activated: Notify,
}

struct PacedOwner {
    link: Arc<Link>,
    flows: BTreeMap<(Tenant, Shortage), PacedFlow>,
    /// When the last windows were sent, and the ping behind them, whose answer ends their round.
    round: Option<(Instant, u64)>,
}

/// One tenant's calls that wait for one resource of one owner.
struct PacedFlow {
    /// By serial, with their sizes.
    calls: BTreeMap<u64, (NameHash, usize)>,
    window_bytes: usize,
    was_refused: bool,
    paused_until: Instant,
}

impl PacedFlow {
    fn new() -> Self {
        let (calls, was_refused, paused_until) = Default::default();
        Self { calls, window_bytes: FIRST_WINDOW_BYTES, was_refused, paused_until }
    }

    /// Sizes the window by how the last one fared, and moves the next one's calls to `window`.
    fn take_window(&mut self, now: Instant, was_slow: bool, window: &mut Vec<CallKey>) {
        if std::mem::take(&mut self.was_refused) {
            self.window_bytes /= 4;
            self.paused_until = now + PAUSE_AFTER_REFUSAL;
        }
        if now < self.paused_until {
            return;
        }
        let limit = if was_slow { self.window_bytes / 2 } else { self.window_bytes * 2 };
        self.window_bytes = 0;
        while self.window_bytes < limit.max(1)
            && let Some((serial, (hash, bytes))) = self.calls.pop_first()
        {
            window.push(CallKey { hash, serial });
            self.window_bytes += bytes;
        }
    }
}

impl PacedOwner {
    /// Moves to `window` the calls that are due. A lost link's all are, since they need another.
    fn take_windows(&mut self, now: Instant, window: &mut Vec<CallKey>) {
        if self.link.is_closed() {
            let calls = std::mem::take(&mut self.flows).into_values().flat_map(|flow| flow.calls);
            return window.extend(calls.map(|(serial, (hash, _))| CallKey { hash, serial }));
        }
        let Some((began, _)) = self.round.take_if(|(_, ping)| self.link.has_answered(*ping)) else {
            return;
        };
        let was_slow = now - began > SLOW_ROUND;
        self.flows.retain(|_, flow| !flow.calls.is_empty());
        self.flows.values_mut().for_each(|flow| flow.take_window(now, was_slow, window));
    }
}

impl Pacer {
    /// Takes a call that has not been sent, or that the owner has just refused.
    pub fn defer(
        &self,
        pending: &mut Pending,
        hash: NameHash,
        link: &Arc<Link>,
        shortage: Shortage,
    ) {
        let was_refused = pending.sent.take().is_some();
        let refused_before = pending.deferral.take().and_then(|deferral| deferral.refused_on);
        let refused_on = was_refused.then(|| link.clone()).or(refused_before);
        pending.deferral = Some(Deferral { shortage, refused_on });
        let Call { id, class, kind, .. } = &mut pending.call;
        class.is_urgent |= was_refused;

        let mut owners = self.owners.lock();
        let fresh = || PacedOwner { link: link.clone(), flows: BTreeMap::new(), round: None };
        let flows = &mut owners.entry(link.peer).or_insert_with(fresh).flows;
        let flow = flows.entry((class.tenant, shortage)).or_insert_with(PacedFlow::new);
        flow.calls.insert(id.serial, (hash, kind.bytes()));
        flow.was_refused |= was_refused;
        if !self.is_active.swap(true, Relaxed) {
            self.activated.notify_one();
        }
    }

    fn is_pacing(&self, link: &Link, tenant: Tenant, shortage: Shortage) -> bool {
        let has_flow = |owner: &PacedOwner| owner.flows.contains_key(&(tenant, shortage));
        self.is_active.load(Relaxed) && self.owners.lock().get(&link.peer).is_some_and(has_flow)
    }

    fn take_windows(&self, now: Instant) -> Vec<CallKey> {
        let (mut owners, mut window) = (self.owners.lock(), Vec::new());
        owners.values_mut().for_each(|owner| owner.take_windows(now, &mut window));
        owners.retain(|_, owner| !owner.flows.is_empty());
        self.is_active.store(!owners.is_empty(), Relaxed);
        window
    }

    /// Sends a ping behind all that has been sent to each owner.
    fn begin_rounds(&self, now: Instant) {
        for PacedOwner { link, round, .. } in self.owners.lock().values_mut() {
            round.get_or_insert_with(|| (now, link.ping()));
        }
    }
}

impl Relay {
    /// Why a new call should not go to its owner at once, if there is a reason.
    pub(super) fn pushback(
        &self,
        route: &Route,
        call: &Call,
        patience: Patience,
    ) -> Option<Shortage> {
        let (Route::Open(link, _), tenant) = (route, call.class.tenant) else { return None };
        if link.is_backlogged() && !call.class.is_urgent && self.memory().is_heavy_user(tenant) {
            return Some(Shortage::Link);
        }
        // It queues behind the calls that wait for the same thing. Few calls need an owner's memory.
        let needs = |shortage: &Shortage| *shortage == Shortage::Link || call.kind.is_change();
        let queues_for = |&shortage: &Shortage| {
            patience == Patience::Waits && self.pacer.is_pacing(link, tenant, shortage)
        };
        [Shortage::Link, Shortage::Log].into_iter().filter(needs).find(queues_for)
    }

    pub async fn pace_deferred_calls(self: Arc<Self>) {
        let (host, pacer) = (&self.context.host, &self.pacer);
        loop {
            while !pacer.is_active.load(Relaxed) {
                pacer.activated.notified().await;
            }
            pacer.begin_rounds(host.now());
            host.sleep(ROUND).await;
            for tickets in pacer.take_windows(host.now()).chunks(CALLS_PER_TURN) {
                for &ticket in tickets {
                    self.with_call(ticket, |queue, index| self.resume(queue, index));
                }
                yield_now().await;
            }
        }
    }

    /// Sends a deferred call. One that was refused while later changes were out must first learn what
    /// became of those: if any was done, this one is too late, and the refusal stands.
    fn resume(self: &Arc<Self>, queue: &mut Queue, index: usize) {
        let pending = &queue.calls[index];
        let Some(Deferral { shortage, refused_on }) = &pending.deferral else { return };
        let shortage = *shortage;
        let refused_on = refused_on.clone().filter(|_| pending.must_keep_its_place());
        let is_overtaken = refused_on.is_some() && queue.last_change_done > pending.call.id.serial;
        let is_too_late = self.context.host.now() + LEAST_PATIENCE > pending.deadline;
        if is_overtaken || is_too_late || pending.done.is_closed() {
            let pending = queue.calls.remove(index).expect("it has just been seen");
            queue.note_outcome(&pending);
            return self.complete(pending, Err(Refusal::Overloaded(shortage)));
        }
        let is_change_out = |later: &Pending| later.sent.is_some() && later.call.kind.is_change();
        match refused_on.filter(|_| queue.calls.range(index + 1..).any(is_change_out)) {
            Some(link) => self.pacer.defer(&mut queue.calls[index], queue.hash, &link, shortage),
            None => self.dispatch(queue, index, &self.route(queue.hash), None),
        }
    }
}

impl Pending {
    /// Whether it must not be done after a later change. A producer's appends are ordered by their
    /// counters instead, so the next ones wait for this one at the owner.
    fn must_keep_its_place(&self) -> bool {
        let kind = &self.call.kind;
        kind.is_change() && (kind.stamp().is_none() || self.sequel != Sequel::None)
    }
}
