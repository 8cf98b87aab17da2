//! The relay's end of a link to an owner. The node's own owner is reached over a link too, but with
//! function calls in place of a connection.

use std::iter::from_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::feed::FeedKind;
use freshet_core::stream::LateRule;
use freshet_core::view::View;
use freshet_core::{BatchNo, LogPosition, NodeEpoch, StreamName};
use freshet_host::Instant;
use freshet_membership::timing::relay::{CHANGE_LEASE, HOLD_CALLS_AFTER_TICKS};
use freshet_peer::KeyedUpdates;
use freshet_peer::deadline::{OwnerClock, OwnerTime};
use freshet_peer::send_buffer::SendBuffer;
use freshet_peer::watched_stems::{StemUpdate, WatchedStems};
use freshet_peer::wire::{
    Call, CallAnswer, CallArrival, CallKind, FeedPoll, ListRequest, PeerRequest, PeerResponse,
    SentArrival, Update,
};
use freshet_peer::{Caller, LocalOwner, OwnRelay};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::gathering::GatheringTimer;

/// The number of unanswered pings at which a link is backlogged. A busy link gets a ping in each
/// tick for as long as anything comes back, so four mean a queueing delay of 600 ms. A peer that is
/// dead or paused never has more than three.
const BACKLOGGED_PINGS: u64 = 4;

/// Is told what happens on the links. The relay implements it, so that the links need not know the
/// parts that are built on them.
pub trait LinkObserver: Send + Sync {
    /// Takes consecutive answers at once, which costs much less than each by itself.
    fn on_answers(&self, link: &Arc<PeerLink>, answers: Vec<CallAnswer>);
    /// The same for updates.
    fn on_updates(&self, link: &Arc<PeerLink>, updates: Vec<(StreamName, Update)>);
    /// Takes updates from this node's own owner. Several threads call it at once, for different streams.
    fn on_own_updates(&self, updates: KeyedUpdates);
    fn on_response(&self, link: &Arc<PeerLink>, response: PeerResponse);
    /// A link to `peer` has closed or been given up. Its calls may get no answer, and its subscriptions
    /// are over.
    fn on_link_lost(&self, peer: NodeEpoch);
    /// A link has come up, or an attempt to connect has ended.
    fn on_peer_changed(&self);
}

/// Hands a link's responses to its observer, with consecutive answers and updates in one go. Updates may
/// overtake answers here, as they do large answers on the link. Otherwise the order is kept.
pub(super) struct ResponseRelay<'a> {
    observer: &'a dyn LinkObserver,
    link: &'a Arc<PeerLink>,
    answers: Vec<CallAnswer>,
    updates: Vec<(StreamName, Update)>,
}

impl<'a> ResponseRelay<'a> {
    pub fn new(observer: &'a dyn LinkObserver, link: &'a Arc<PeerLink>) -> Self {
        Self { observer, link, answers: Vec::new(), updates: Vec::new() }
    }

    pub fn pass(&mut self, response: PeerResponse) {
        match response.unpacked() {
            PeerResponse::Answer(key, mut outcome, tag, waits) => {
                outcome.iter_mut().for_each(|answer| answer.restore_tag(tag));
                self.answers.push((key, outcome, tag, waits))
            }
            PeerResponse::Update(name, update) => self.updates.push((name, update)),
            response => {
                self.flush();
                self.observer.on_response(self.link, response);
            }
        }
    }

    pub fn flush(&mut self) {
        if !self.updates.is_empty() {
            self.observer.on_updates(self.link, std::mem::take(&mut self.updates));
        }
        if !self.answers.is_empty() {
            self.observer.on_answers(self.link, std::mem::take(&mut self.answers));
        }
    }
}

/// One link to an owner. Once closed it stays closed, and the next connection is a new link.
pub struct PeerLink {
    pub peer: NodeEpoch,
    transport: LinkTransport,
    is_closed: AtomicBool,
}

enum LinkTransport {
    Local(Arc<dyn LocalOwner>, Caller, WatchedStems),
    Remote(Arc<RemoteLink>),
}

/// The state that a link shares with the task that runs its connection.
#[derive(Default)]
pub(super) struct RemoteLink {
    pub send_buffer: SendBuffer,
    pub is_tail_link: bool,
    /// Whether the owner's release knows [`PeerRequest::Dated`]. It is set before the link is used.
    pub takes_arrivals: AtomicBool,
    pub gathering: Mutex<GatheringTimer>,
    pub owner_clock: Mutex<OwnerClock>,
    leases: Mutex<LargeCallLeases>,
    /// The owner's durable prefix, as of its last packet.
    pub durable_prefix: AtomicU64,
    /// Ticks since the first ping that no sign of life has followed.
    pub unanswered_ticks: AtomicU32,
    pub ticks_since_pong: AtomicU32,
    pub ticks_since_bytes: AtomicU32,
    /// The ticks of silence that the owner's last packet [reported](PeerResponse::Unheard), or zero. Its
    /// bytes then count as silence, but only for that long: on a slow link the report may be old.
    pub unheard_ticks: AtomicU32,
    /// The counts of pings sent and of pongs received. Both queue among the calls and the answers,
    /// so their difference measures the link's backlog.
    pings: AtomicU64,
    pub pongs: AtomicU64,
    /// Whether a call or a list request has been sent, or an update received, since the last tick.
    pub was_used: AtomicBool,
    /// Whether an answer that exceeds the link's window is on its way.
    pub expects_large_answer: AtomicBool,
    /// Whether any subscription has been made over the link.
    pub carries_tails: AtomicBool,
    /// Notified in each tick in which the link is silent although its peer is well.
    pub seems_dead: Notify,
    /// Whether the owner has said that it is receiving without a break, since the last tick.
    pub is_owner_receiving: AtomicBool,
    /// Notified in each tick in which the link is [jammed](super::jam) although its peer is well.
    pub seems_jammed: Notify,
}

/// The leases that a link has given to the calls which it sent in slices.
#[derive(Default)]
struct LargeCallLeases {
    latest_end: Instant,
    /// Set when the link closes. Its task may still finish a packet, which must bring no new lease.
    are_final: bool,
}

impl RemoteLink {
    /// The end of the lease for a call whose last slice is written `now`.
    pub fn grant_lease(&self, now: Instant) -> OwnerTime {
        let mut leases = self.leases.lock();
        if leases.are_final {
            return OwnerTime::default();
        }
        leases.latest_end = now + CHANGE_LEASE;
        self.owner_clock.lock().translate(leases.latest_end)
    }

    pub fn for_tails() -> Self {
        Self { is_tail_link: true, ..Self::default() }
    }

    /// Sends a ping, and returns the count of pongs at which it has been answered.
    pub fn ping(&self) -> u64 {
        let number = self.pings.fetch_add(1, Relaxed) + 1;
        self.send_buffer.send(&PeerRequest::<Call>::Ping);
        number
    }

    /// Whether a ping has gone unanswered for so long that calls should be held.
    pub fn is_silent(&self) -> bool {
        self.unanswered_ticks.load(Relaxed) >= HOLD_CALLS_AFTER_TICKS
    }

    pub fn is_backlogged(&self) -> bool {
        self.pings.load(Relaxed) >= self.pongs.load(Relaxed) + BACKLOGGED_PINGS
    }

    fn send_calls<'a>(
        &self,
        calls: impl Iterator<Item = (&'a Call, Option<Instant>)>,
        now: Instant,
    ) {
        if self.takes_arrivals.load(Relaxed) {
            return self.write_calls(calls);
        }
        let calls =
            Vec::from_iter(calls.map(|(call, deadline)| (without_arrival(call, now), deadline)));
        self.write_calls(calls.iter().map(|(call, deadline)| (call, *deadline)))
    }

    fn write_calls<'a>(&self, calls: impl Iterator<Item = (&'a Call, Option<Instant>)>) {
        self.was_used.store(true, Relaxed);
        let owner_clock = *self.owner_clock.lock();
        let gathering = *self.gathering.lock();
        let mut translate = remembering_last(|deadline| owner_clock.translate(deadline));
        let mut request = |call: &'a Call, deadline: Option<Instant>| {
            if matches!(call.kind, CallKind::Subscribe(..)) {
                self.carries_tails.store(true, Relaxed);
            }
            match (call.arrival, deadline.map(&mut translate)) {
                (Some(CallArrival { request, reached, batch_from }), deadline) => {
                    let earliest = owner_clock.reached_by(request.earliest);
                    let received_after =
                        owner_clock.not_passed_by(request.received).shift_from(earliest);
                    let arrival = SentArrival {
                        earliest,
                        received_after,
                        order: request.order,
                        reached,
                        batch_from,
                    };
                    PeerRequest::Dated(call, deadline, arrival)
                }
                (None, Some(deadline)) => PeerRequest::Change(call, deadline),
                (None, None) => PeerRequest::Call(call),
            }
        };
        let window_bytes = self.send_buffer.peer_window_bytes();
        let is_sliced =
            |(call, _): &(&Call, _)| call.is_large() || call.kind.bytes() > window_bytes;
        let mut calls = calls.peekable();
        while calls.peek().is_some() {
            let small = from_fn(|| calls.next_if(|it| !is_sliced(it)));
            self.send_buffer.send_all(small.map(|(call, deadline)| {
                (request(call, deadline), !gathering.may_gather(&call.kind))
            }));
            if let Some((call, deadline)) = calls.next_if(is_sliced) {
                let substitute = PeerRequest::<Call>::Withdrawn(call.name.clone(), call.id.serial);
                self.send_buffer.send_large_call(
                    &request(call, deadline),
                    call.kind.bytes(),
                    &substitute,
                )
            }
        }
    }

    fn send_request(&self, request: &PeerRequest) {
        self.was_used.store(true, Relaxed);
        self.send_buffer.send(request);
    }
}

/// The call for an owner of version 3. That owner checks a change against its name's deletions only if the change has been
/// sent before, so a late one claims to have been.
fn without_arrival(call: &Call, now: Instant) -> Call {
    let needs_check = call.terms.last_deletion.is_none() && call.late_rule() != LateRule::Exempt;
    let late = call.arrival.filter(|arrival| needs_check && arrival.request.is_late(now));
    let first_sent = late.map(|arrival| arrival.reached).or(call.first_sent);
    Call { first_sent, arrival: None, ..call.clone() }
}

/// Nearly all calls that are sent together have the same deadline, so each is translated only once.
fn remembering_last(translate: impl Fn(Instant) -> OwnerTime) -> impl FnMut(Instant) -> OwnerTime {
    let mut last = None;
    move |deadline| {
        last.take_if(|(earlier, _)| *earlier != deadline);
        last.get_or_insert_with(|| (deadline, translate(deadline))).1
    }
}

impl PeerLink {
    pub(super) fn local(owner: Arc<dyn LocalOwner>, relay: Arc<OwnRelay>) -> Arc<Self> {
        Self::new(
            owner.epoch(),
            LinkTransport::Local(owner, Caller::Own(relay), WatchedStems::default()),
        )
    }

    pub(super) fn remote(peer: NodeEpoch, remote: Arc<RemoteLink>) -> Arc<Self> {
        Self::new(peer, LinkTransport::Remote(remote))
    }

    /// A link that leads nowhere.
    #[cfg(test)]
    pub fn unconnected() -> Arc<Self> {
        Self::remote(NodeEpoch(1), Arc::default())
    }

    fn new(peer: NodeEpoch, transport: LinkTransport) -> Arc<Self> {
        Arc::new(Self { peer, transport, is_closed: AtomicBool::new(false) })
    }

    /// Sends calls in their order. If one has a deadline, the owner does not decide it from then on.
    pub fn send_calls<'a>(
        &self,
        calls: impl IntoIterator<Item = (&'a Call, Option<Instant>)>,
        now: Instant,
    ) {
        let calls = calls.into_iter();
        match &self.transport {
            LinkTransport::Local(owner, caller, _) => {
                let mut translate = remembering_last(|it| OwnerTime::at(it, owner.host()));
                let mut calls =
                    calls.map(|(call, deadline)| (call.clone(), deadline.map(&mut translate)));
                owner.submit_calls(&mut calls, caller)
            }
            LinkTransport::Remote(remote) => remote.send_calls(calls, now),
        }
    }

    pub fn send_list(&self, request: ListRequest, view: Option<View>) {
        match &self.transport {
            LinkTransport::Local(owner, caller, _) => owner.submit_list(request, view, caller),
            LinkTransport::Remote(remote) => remote.send_request(&match view {
                Some(view) => PeerRequest::View(request, view),
                None => PeerRequest::List(request),
            }),
        }
    }

    pub fn send_feed_poll(&self, poll: FeedPoll) {
        match &self.transport {
            LinkTransport::Local(owner, caller, stems) => {
                owner.submit_feed_poll(poll, stems, caller)
            }
            LinkTransport::Remote(remote) => remote.send_request(&match poll.kind {
                FeedKind::Writes => PeerRequest::Feed(poll),
                kind => PeerRequest::FeedOfKind(poll, kind),
            }),
        }
    }

    pub fn send_stems(&self, update: StemUpdate) {
        match &self.transport {
            LinkTransport::Local(.., stems) => stems.apply(&update),
            LinkTransport::Remote(remote) => remote.send_request(&PeerRequest::Stems(update)),
        }
    }

    /// Asks the peer for its cluster map, if that is newer than `position`.
    pub fn ask_for_map(&self, position: LogPosition) {
        if let Some(remote) = self.as_remote() {
            remote.send_buffer.send(&PeerRequest::<Call>::Map(position));
        }
    }

    /// Sends a [report](PeerRequest::KeptAway) for `owner`. Another node as the peer passes it on.
    pub fn report_kept_away(&self, owner: NodeEpoch, left: Duration) {
        match &self.transport {
            LinkTransport::Local(own, ..) => own.note_clients_kept_away(left),
            LinkTransport::Remote(remote) => {
                remote.send_request(&PeerRequest::KeptAway(owner, left))
            }
        }
    }

    /// Tells the peer that this node, whose epoch is `own`, [reaches](PeerRequest::Reaches) it.
    pub fn report_reach(&self, own: NodeEpoch) {
        if let Some(remote) = self.as_remote() {
            remote.send_request(&PeerRequest::Reaches(own));
        }
    }

    /// The owner's durable prefix, as last heard. A call that is sent now can be logged only after it.
    pub fn durable_prefix(&self) -> BatchNo {
        match &self.transport {
            LinkTransport::Local(owner, ..) => owner.durable_prefix(),
            LinkTransport::Remote(remote) => BatchNo(remote.durable_prefix.load(Relaxed)),
        }
    }

    /// Whether calls should be sent now: the link is open, answers its pings and is not congested.
    pub fn is_ready(&self) -> bool {
        !self.is_closed()
            && self
                .as_remote()
                .is_none_or(|remote| !remote.is_silent() && !remote.send_buffer.is_congested())
    }

    /// Whether the owner is answering, but calls queue on their way to it or back.
    pub fn is_backlogged(&self) -> bool {
        self.as_remote().is_some_and(RemoteLink::is_backlogged)
    }

    /// Whether the link only stands in for the one to its peer, which is silent or jammed.
    pub fn is_tail_link(&self) -> bool {
        self.as_remote().is_some_and(|remote| remote.is_tail_link)
    }

    /// Whether any subscription has been made over the link's connection.
    pub(super) fn carries_tails(&self) -> bool {
        self.as_remote().is_some_and(|remote| remote.carries_tails.load(Relaxed))
    }

    /// Sends a ping behind the calls so far, and returns its number for [`Self::has_answered`].
    pub fn ping(&self) -> u64 {
        self.as_remote().map_or(0, RemoteLink::ping)
    }

    pub fn has_answered(&self, ping: u64) -> bool {
        self.as_remote().is_none_or(|remote| remote.pongs.load(Relaxed) >= ping)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// When the last lease of a large call ends. `None` while the link may still give another.
    pub fn last_lease_end(&self) -> Option<Instant> {
        let leases = self.as_remote()?.leases.lock();
        leases.are_final.then_some(leases.latest_end)
    }

    /// Ends the leases of all changes that have been sent so far, but for large ones. Returns whether it could,
    /// which it can only if the owner is this node's own.
    pub fn revoke_leases(&self) -> bool {
        let LinkTransport::Local(owner, caller, _) = &self.transport else { return false };
        caller.revoke_leases(OwnerTime::now(owner.host()).plus(CHANGE_LEASE))
    }

    pub(super) fn close(&self) {
        if let Some(remote) = self.as_remote() {
            remote.leases.lock().are_final = true;
        }
        self.is_closed.store(true, Relaxed);
    }

    fn as_remote(&self) -> Option<&RemoteLink> {
        match &self.transport {
            LinkTransport::Local(..) => None,
            LinkTransport::Remote(remote) => Some(remote),
        }
    }
}
