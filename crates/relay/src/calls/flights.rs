//! The calls that are in flight on one link, in the groups in which they were sent.
//!
//! A link keeps its calls in order. So while nothing goes wrong, the relay need not know which calls are for
//! the same stream. One owner's part of a batch is a single [`CallFlight`], and an answer finds its place from
//! its serial alone.
//!
//! A call that may have to be sent again is *recalled*: it leaves its flight for its stream's
//! [queue](super::queue), although its answer may still come. To keep the stream's order, all other calls in
//! flight for that stream must be recalled with it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::vec;

use freshet_admission::{MemoryPermit, Patience};
use freshet_core::stream::{Answer, Outcome, Refusal};
use freshet_core::{BatchNo, LogicalTime, NameHash, NodeEpoch, StreamTag};
use freshet_host::Instant;
use freshet_membership::timing::relay::CHANGE_LEASE;
use freshet_peer::wire::{Call, CallAnswer, CallKind};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::outcomes::{OutcomeBoard, OutcomeSender};
use super::pending::{CallOrigin, RelayedCall};
use crate::peers::PeerLink;
use crate::timeline::StepEnd;

/// Calls that were submitted together, and sent over one link.
pub(super) struct CallFlight {
    /// In the order of their serials, each with the hash of its name.
    pub calls: Vec<(NameHash, Call)>,
    origin: CallOrigin,
    board: Arc<OutcomeBoard>,
    /// The serial of the call in the board's first place. The others' serials follow it without gaps.
    first_serial: u64,
    /// It has a lock of its own, since the local owner answers on many threads at once.
    awaited: Mutex<AwaitedCalls>,
    /// The owner's durable prefix before the calls were sent.
    durable_prefix: BatchNo,
    memory: MemoryPermit,
}

/// The calls of a flight that have neither been answered nor recalled.
struct AwaitedCalls {
    /// A flag for each place of the board.
    places: SmallVec<[bool; 16]>,
    count: usize,
}

impl AwaitedCalls {
    /// Stops awaiting the call in this place. Returns false if it was not awaited.
    fn remove(&mut self, place: usize) -> bool {
        let was_awaited = self.places.get_mut(place).is_some_and(std::mem::take);
        self.count -= usize::from(was_awaited);
        was_awaited
    }
}

/// What the flights of one submission have in common.
pub(super) struct Submission<'a> {
    pub origin: &'a CallOrigin,
    pub board: &'a Arc<OutcomeBoard>,
    pub first_serial: u64,
    pub places: usize,
}

/// The flights to one owner.
#[derive(Default)]
pub(super) struct LinkFlights {
    /// The link that all of them are on. No other link to the owner is used until they have been recalled.
    pub link: OnceLock<Arc<PeerLink>>,
    /// By their first serials.
    flights: Mutex<BTreeMap<u64, Arc<CallFlight>>>,
}

/// What is left to do about some answers once the routes are unlocked.
#[derive(Default)]
pub(super) struct Arrivals {
    ended_flights: SmallVec<[Arc<CallFlight>; 4]>,
    submitters: SmallVec<[Waker; 4]>,
}

impl Drop for Arrivals {
    fn drop(&mut self) {
        // A client that has its answer should find its memory free.
        self.ended_flights.clear();
        self.submitters.drain(..).for_each(Waker::wake);
    }
}

impl CallFlight {
    pub fn new(
        submission: &Submission,
        link: &PeerLink,
        calls: Vec<(NameHash, Call)>,
        memory: MemoryPermit,
    ) -> Arc<Self> {
        let &Submission { origin, board, first_serial, places } = submission;
        let mut places = SmallVec::from_elem(false, places);
        for (_, call) in &calls {
            places[(call.id.serial - first_serial) as usize] = true;
        }
        Arc::new(Self {
            origin: origin.clone(),
            board: board.clone(),
            first_serial,
            awaited: Mutex::new(AwaitedCalls { places, count: calls.len() }),
            calls,
            durable_prefix: link.durable_prefix(),
            memory,
        })
    }

    /// The place that a call with this serial would have. It is beyond the board for another submission's call.
    fn place_of(&self, serial: u64) -> usize {
        usize::try_from(serial.wrapping_sub(self.first_serial)).unwrap_or(usize::MAX)
    }

    fn has_ended(&self) -> bool {
        self.awaited.lock().count == 0
    }

    /// Whether the client gets this outcome as it is. Otherwise its call is sent again, or elsewhere.
    fn is_ended_by(&self, outcome: &Outcome) -> bool {
        match outcome {
            Err(Refusal::Overloaded(_)) => self.origin.patience == Patience::GivesUp,
            Ok(Answer::Fork(_)) => false,
            _ => true,
        }
    }

    /// Posts the answers at the front that end calls of this flight. Returns the submitter if it is due.
    fn post_answers(
        &self,
        answers: &mut vec::IntoIter<CallAnswer>,
        owner: Option<NodeEpoch>,
        now: Instant,
    ) -> Option<Waker> {
        let mut awaited = self.awaited.lock();
        let mut board = self.board.lock();
        let mut answered = self.origin.group.as_ref().map(|group| group.answered());
        while let Some((key, outcome, ..)) = answers.as_slice().first()
            && self.is_ended_by(outcome)
            && awaited.remove(self.place_of(key.serial))
            && let Some((key, outcome, tag, waits)) = answers.next()
        {
            answered.iter_mut().for_each(|answered| answered.note(key));
            board.step.end = StepEnd { at: now, waits, owner, stream: Some(key.hash) };
            board.fill(self.place_of(key.serial), (outcome, tag));
        }
        board.take_due_waker()
    }

    /// Takes one of its calls out of the flight, unless that has left already.
    fn recall(&self, hash: NameHash, call: &Call, link: &Arc<PeerLink>) -> Option<RelayedCall> {
        let place = self.place_of(call.id.serial);
        self.awaited.lock().remove(place).then_some(())?;
        let outcome = OutcomeSender::new(&self.board, place);
        let mut pending =
            RelayedCall::new(hash, call.clone(), &self.origin, outcome, self.memory.pool());
        let sent = LogicalTime { epoch: call.epoch, batch: self.durable_prefix };
        pending.sent = Some((link.clone(), sent));
        pending.first_epoch = Some(call.epoch);
        pending.leased_until = self.origin.submitted + CHANGE_LEASE;
        pending.last_owner = Some(link.peer);
        Some(pending)
    }
}

impl Drop for CallFlight {
    fn drop(&mut self) {
        let AwaitedCalls { places, count } = self.awaited.get_mut();
        for place in (0..places.len()).filter(|&place| places[place]).take(*count) {
            self.board.post(place, (Err(Refusal::Unknown), StreamTag::unknown()), None);
        }
    }
}

impl LinkFlights {
    pub fn add(&self, flight: Arc<CallFlight>) {
        self.flights.lock().insert(flight.first_serial, flight);
    }

    pub fn is_empty(&self) -> bool {
        self.flights.lock().is_empty()
    }

    /// The only flight that can have the call with this serial.
    fn find(&self, serial: u64) -> Option<Arc<CallFlight>> {
        self.flights.lock().range(..=serial).next_back().map(|(_, flight)| flight.clone())
    }

    fn remove_if_ended(&self, flight: &CallFlight) -> Option<Arc<CallFlight>> {
        flight.has_ended().then(|| self.flights.lock().remove(&flight.first_serial))?
    }

    /// Ends the calls that `answers` are for, and stops at the first answer that does not end a call in flight.
    pub fn post_answers(
        &self,
        answers: &mut vec::IntoIter<CallAnswer>,
        arrivals: &mut Arrivals,
        now: Instant,
    ) {
        let owner = self.link.get().map(|link| link.peer);
        while let Some(flight) = answers.as_slice().first().and_then(|it| self.find(it.0.serial)) {
            let before = answers.len();
            arrivals.submitters.extend(flight.post_answers(answers, owner, now));
            if answers.len() == before {
                return;
            }
            arrivals.ended_flights.extend(self.remove_if_ended(&flight));
        }
    }

    /// Recalls the call with this serial alone, if it is in flight.
    pub fn recall_one(&self, serial: u64) -> Option<(NameHash, RelayedCall)> {
        let flight = self.find(serial)?;
        let index = flight.calls.binary_search_by_key(&serial, |(_, call)| call.id.serial).ok()?;
        let (hash, call) = &flight.calls[index];
        let pending = flight.recall(*hash, call, self.link.get()?)?;
        self.remove_if_ended(&flight);
        Some((*hash, pending))
    }

    /// Recalls the calls that pass `test`, in the order of their serials.
    pub fn recall(
        &mut self,
        test: impl Fn(NameHash, &Call) -> bool,
        mut on_recalled: impl FnMut(NameHash, RelayedCall),
    ) {
        let Some(link) = self.link.get() else { return };
        self.flights.get_mut().retain(|_, flight| {
            for (hash, call) in flight.calls.iter().filter(|(hash, call)| test(*hash, call)) {
                flight.recall(*hash, call, link).into_iter().for_each(|it| on_recalled(*hash, it));
            }
            !flight.has_ended()
        });
    }

    pub fn has_overdue(&self, now: Instant) -> bool {
        self.flights.lock().values().any(|flight| now >= flight.origin.deadline)
    }
}

/// Whether the call is a tail's read, which may move to another link by itself.
pub(super) fn is_tail(_: NameHash, call: &Call) -> bool {
    matches!(call.kind, CallKind::Subscribe(..))
}
