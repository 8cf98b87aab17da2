//! Backpressure from owners: calls that an owner has no room for wait in their relay.
//!
//! An owner never queues without bound for its relays. When its WAL or its memory is full it refuses
//! a call, and when it is short of processor time its links fall behind. In both cases the relay
//! *defers* that tenant's calls to that owner, and releases them oldest first, a window in each round
//! trip. As in TCP's congestion control, the window halves after a refusal or a slow round, and
//! otherwise doubles. Deferred calls count against their tenant's memory, so in the end the HTTP
//! server stops reading that tenant's requests.
//!
//! The same rounds move the changes that must [catch up](super::catch_up) after an outage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_admission::{Admission, Patience, Scheduler, Tenant};
use freshet_core::stream::Shortage;
use freshet_core::{NameHash, NodeEpoch, StreamEpoch};
use freshet_host::Instant;
use freshet_membership::timing::relay::{
    CATCH_UP_FIRST_STEP, PACER_LINGER, PACER_PAUSE_AFTER_REFUSAL, PACER_SLOW_ROUND,
};
use freshet_peer::wire::{Call, CallKey};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::catch_up::{CatchUpLine, CatchUpPace, place_in_catch_up};
use super::pending::{CallOrigin, Deferral, RelayedCall};
use crate::peers::PeerLink;

const INITIAL_WINDOW_BYTES: usize = 64 << 10;

/// Decides which calls are deferred, and when each is released. The calls stay in the call table.
pub(super) struct CallPacer {
    /// Shows whose pending calls take the most memory, and whose requests queue for CPU.
    admission: Arc<Admission>,
    owners: Mutex<BTreeMap<NodeEpoch, PacedOwner>>,
    /// Whether `owners` has any entry. It lets the usual call skip that lock.
    is_active: AtomicBool,
    activated: Notify,
}

struct PacedOwner {
    link: Arc<PeerLink>,
    flows: BTreeMap<(Tenant, Shortage), PacedFlow>,
    catch_ups: BTreeMap<Tenant, CatchUpLine>,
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
    /// Whether the resource has been short since the flow began, so that all new calls must join it. Otherwise
    /// its calls only keep their streams' order, behind the last window of an earlier flow. If those held up
    /// other streams, a flow could never end while any stream has several calls on their way.
    is_short: bool,
}

impl CallPacer {
    pub fn new(admission: Arc<Admission>) -> Self {
        Self {
            admission,
            owners: Mutex::default(),
            is_active: AtomicBool::new(false),
            activated: Notify::new(),
        }
    }

    /// Why a new call should not go to its owner at once, if there is a reason.
    pub fn backpressure(
        &self,
        link: &PeerLink,
        epoch: StreamEpoch,
        call: &Call,
        origin: &CallOrigin,
    ) -> Option<Shortage> {
        let class = call.class;
        let memory = self.admission.requests.memory();
        if link.is_backlogged() && !class.is_urgent && memory.is_heavy_user(class.tenant) {
            return Some(Shortage::Link);
        }
        if origin.patience == Patience::GivesUp || !self.is_active.load(Relaxed) {
            return None;
        }
        // The call queues behind those that wait for a resource that it needs too. Every call needs
        // the link, and a change needs the WAL. Few need an owner's memory, so none queues for that.
        let owners = self.owners.lock();
        let PacedOwner { flows, catch_ups, .. } = owners.get(&link.peer)?;
        if let Some(catch_up) = catch_ups.get(&class.tenant)
            && place_in_catch_up(call, origin.patience, origin.arrived)
                .is_some_and(|arrived| catch_up.delays(epoch, arrived))
        {
            return Some(Shortage::Cpu);
        }
        [Shortage::Link, Shortage::Log]
            .into_iter()
            .filter(|&shortage| shortage == Shortage::Link || call.kind.is_change())
            .find(|&shortage| flows.get(&(class.tenant, shortage)).is_some_and(|it| it.is_short))
    }

    /// Whether a held call, which could now go to the owner in `epoch`, must be deferred for a catch-up.
    /// The first call that has been held for long, while its shard moved, begins one.
    pub fn must_catch_up(
        &self,
        pending: &RelayedCall,
        link: &Arc<PeerLink>,
        epoch: StreamEpoch,
        now: Instant,
    ) -> bool {
        let Some(arrived) = pending.arrived_from_patient_client() else { return false };
        if epoch < pending.call.epoch {
            return false;
        }
        let tenant = pending.call.class.tenant;
        let mut owners = self.owners.lock();
        let has_moved = pending.first_epoch.is_some_and(|first| first < epoch);
        if has_moved && now - arrived > CATCH_UP_FIRST_STEP {
            let catch_ups = &mut self.pace(&mut owners, link).catch_ups;
            let catch_up =
                catch_ups.entry(tenant).or_insert_with(|| CatchUpLine::new(arrived, now));
            catch_up.epochs.insert(epoch);
        }
        let catch_up = owners.get(&link.peer).and_then(|owner| owner.catch_ups.get(&tenant));
        catch_up.is_some_and(|it| it.delays(epoch, arrived))
    }

    /// Defers a call that has not been sent, or that the owner has just refused.
    pub fn defer(
        &self,
        pending: &mut RelayedCall,
        hash: NameHash,
        link: &Arc<PeerLink>,
        shortage: Shortage,
    ) {
        self.add(pending, hash, link, shortage, true);
    }

    /// Defers a call only because the one before it in its stream is deferred for this `shortage`.
    pub fn defer_behind(
        &self,
        pending: &mut RelayedCall,
        hash: NameHash,
        link: &Arc<PeerLink>,
        shortage: Shortage,
    ) {
        self.add(pending, hash, link, shortage, false);
    }

    fn add(
        &self,
        pending: &mut RelayedCall,
        hash: NameHash,
        link: &Arc<PeerLink>,
        shortage: Shortage,
        is_short: bool,
    ) {
        let was_refused = pending.sent.take().is_some();
        let refused_before = pending.deferral.take().and_then(|deferral| deferral.refused_on);
        let refused_on = was_refused.then(|| link.clone()).or(refused_before);
        pending.deferral = Some(Deferral { shortage, refused_on });
        let Call { id, class, kind, .. } = &mut pending.call;
        class.is_urgent |= was_refused;

        let mut owners = self.owners.lock();
        let PacedOwner { flows, catch_ups, .. } = self.pace(&mut owners, link);
        if shortage == Shortage::Cpu
            && let Some(catch_up) = catch_ups.get_mut(&class.tenant)
        {
            catch_up.calls.insert(id.serial, (hash, pending.arrived.unwrap_or_default()));
            return;
        }
        let flow = flows.entry((class.tenant, shortage)).or_insert_with(PacedFlow::new);
        flow.calls.insert(id.serial, (hash, kind.bytes()));
        flow.was_refused |= was_refused;
        flow.is_short |= is_short;
    }

    /// The entry of the link's owner, which is paced from now on.
    fn pace<'a>(
        &self,
        owners: &'a mut BTreeMap<NodeEpoch, PacedOwner>,
        link: &Arc<PeerLink>,
    ) -> &'a mut PacedOwner {
        if !self.is_active.swap(true, Relaxed) {
            self.activated.notify_one();
        }
        owners.entry(link.peer).or_insert_with(|| PacedOwner {
            link: link.clone(),
            flows: BTreeMap::new(),
            catch_ups: BTreeMap::new(),
            round: None,
        })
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
        for owner in owners.values_mut() {
            owner.take_windows(now, &self.admission.scheduler, &mut released);
        }
        owners.retain(|_, owner| !owner.flows.is_empty() || !owner.catch_ups.is_empty());
        self.is_active.store(!owners.is_empty(), Relaxed);
        released
    }
}

impl PacedOwner {
    /// Moves the calls that are due to `released`. If the link is lost, all are: they need another.
    fn take_windows(&mut self, now: Instant, scheduler: &Scheduler, released: &mut Vec<CallKey>) {
        if self.link.is_closed() {
            let calls = std::mem::take(&mut self.flows).into_values().flat_map(|flow| flow.calls);
            released.extend(calls.map(|(serial, (hash, _))| CallKey { hash, serial }));
            let calls = std::mem::take(&mut self.catch_ups).into_values().flat_map(|it| it.calls);
            return released.extend(calls.map(|(serial, (hash, _))| CallKey { hash, serial }));
        }
        let Some((began, _)) = self.round.take_if(|(_, ping)| self.link.has_answered(*ping)) else {
            return;
        };
        let was_slow = now - began > PACER_SLOW_ROUND;
        self.flows.retain(|_, flow| !flow.calls.is_empty());
        self.flows.values_mut().for_each(|flow| flow.take_window(now, was_slow, released));
        // New calls join a flow while its resource is short, so under a steady load it never stays empty.
        self.flows.retain(|_, flow| !flow.calls.is_empty() || now < flow.paced_until);
        self.catch_ups.retain(|&tenant, catch_up| {
            let is_busy = was_slow
                || !scheduler.delay(tenant, Patience::Waits).is_zero()
                || !scheduler.saturated_for().is_zero();
            let pace = if is_busy { CatchUpPace::BUSY } else { CatchUpPace::IDLE };
            catch_up.advance(now, pace, released);
            !catch_up.calls.is_empty()
        });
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
            is_short: false,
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
        // A busy owner's rounds are slow however little it is sent, and halving would starve the flow.
        let most =
            if was_slow { INITIAL_WINDOW_BYTES.max(self.window_bytes / 2) } else { usize::MAX };
        let limit = most.min(self.window_bytes * 2);
        self.window_bytes = 0;
        while self.window_bytes < limit.max(1)
            && let Some((serial, (hash, bytes))) = self.calls.pop_first()
        {
            released.push(CallKey { hash, serial });
            self.window_bytes += bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_admission::ClientMemory;
    use freshet_core::StreamName;
    use freshet_core::stream::Op;
    use freshet_host::{Host, RealMachine};
    use freshet_peer::wire::CallKind;

    use super::super::outcomes::{OutcomeBoard, OutcomeSender};
    use super::*;

    #[tokio::test]
    async fn a_call_that_is_deferred_only_for_its_streams_order_holds_up_no_other_stream() {
        let host = Host::new(RealMachine::on_current_runtime());
        let [connections, uploads, requests, responses] = [1 << 20; 4];
        let memory = ClientMemory { connections, uploads, requests, responses };
        let admission = Admission::new(&host, 1, memory);
        let (pacer, link, now) =
            (CallPacer::new(admission.clone()), PeerLink::unconnected(), host.now());
        let (patience, arrived, group) = Default::default();
        let origin = CallOrigin { patience, arrived, submitted: now, deadline: now, group };
        let call = |name| {
            Call::internal(
                StreamName::new(name).unwrap(),
                StreamEpoch(1),
                CallKind::Do(Op::Inspect),
            )
        };
        let (board, _outcomes) = OutcomeBoard::new(1, now);
        let (hash, outcome) = (NameHash(1), OutcomeSender::new(&board, 0));
        let mut pending =
            RelayedCall::new(hash, call("busy"), &origin, outcome, admission.requests.memory());
        let on_others = || pacer.backpressure(&link, StreamEpoch(1), &call("other"), &origin);

        pacer.defer_behind(&mut pending, hash, &link, Shortage::Link);
        assert_eq!(on_others(), None);
        pacer.defer(&mut pending, hash, &link, Shortage::Link);
        assert_eq!(on_others(), Some(Shortage::Link));
    }

    #[test]
    fn an_owner_whose_every_round_is_slow_is_still_sent_whole_windows() {
        let mut flow = PacedFlow::new();
        flow.calls.extend((0..10_000).map(|serial| (serial, (NameHash(0), 1 << 10))));
        for _ in 0..20 {
            let mut released = Vec::new();
            flow.take_window(Instant::default(), true, &mut released);
            assert_eq!(released.len(), INITIAL_WINDOW_BYTES >> 10);
        }
    }
}
