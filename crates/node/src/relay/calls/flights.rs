//! The calls that are in flight on one link, in the groups in which they were sent.
//!
//! A link keeps its calls in order. So while nothing goes wrong, the relay need not know which calls are for
//! the same stream. One owner's part of a batch is a single [`Flight`], and an answer finds its place from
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
use freshet_core::{BatchNo, LogicalTime, NameHash, StreamTag};
use freshet_host::Instant;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::outcomes::{OutcomeBoard, OutcomeSender};
use super::pending::{CallOrigin, RelayedCall};
use crate::peer::wire::{Call, CallAnswer, CallKind};
use crate::relay::peers::PeerLink;
use crate::timing::relay::CHANGE_LEASE;

/// Calls that were submitted together, and sent over one link.
pub(super) struct Flight {
    origin: CallOrigin,
    board: Arc<OutcomeBoard>,
    /// The serial of the call in the board's first place. The others' serials follow it without gaps.
    first_serial: u64,
    /// For each place of the board, whether its call is in this flight and has no answer yet.
    awaited: SmallVec<[bool; 16]>,
    awaited_count: usize,
    /// In the order of their serials, each with the hash of its name.
    calls: Arc<Vec<(NameHash, Call)>>,
    sent_at: Instant,
    /// The owner's durable prefix before the calls were sent.
    durable_prefix: BatchNo,
    memory: MemoryPermit,
}

/// What the flights of one submission have in common.
pub(super) struct Departure<'a> {
    pub origin: &'a CallOrigin,
    pub board: &'a Arc<OutcomeBoard>,
    pub first_serial: u64,
    pub places: usize,
    pub now: Instant,
}

/// The flights to one owner.
#[derive(Default)]
pub(super) struct LinkFlights {
    /// The link that all of them are on. No other link to the owner is used until they have been recalled.
    pub link: OnceLock<Arc<PeerLink>>,
    /// By their first serials.
    flights: Mutex<BTreeMap<u64, Flight>>,
}

/// What is left to do about some answers once no lock is held.
#[derive(Default)]
pub(super) struct Arrivals {
    ended_flights: SmallVec<[Flight; 1]>,
    submitters: SmallVec<[Waker; 4]>,
}

impl Drop for Arrivals {
    fn drop(&mut self) {
        // A client that has its answer must find its memory free.
        self.ended_flights.clear();
        self.submitters.drain(..).for_each(Waker::wake);
    }
}

impl Flight {
    pub fn new(
        departure: &Departure,
        link: &PeerLink,
        calls: Arc<Vec<(NameHash, Call)>>,
        memory: MemoryPermit,
    ) -> Self {
        let &Departure { origin, board, first_serial, places, now } = departure;
        let mut awaited = SmallVec::from_elem(false, places);
        for (_, call) in &*calls {
            awaited[(call.id.serial - first_serial) as usize] = true;
        }
        Self {
            origin: origin.clone(),
            board: board.clone(),
            first_serial,
            awaited,
            awaited_count: calls.len(),
            calls,
            sent_at: now,
            durable_prefix: link.durable_prefix(),
            memory,
        }
    }

    /// The place of the call with this serial, if the flight awaits its answer.
    fn place_of(&self, serial: u64) -> Option<usize> {
        let place = usize::try_from(serial.checked_sub(self.first_serial)?).ok()?;
        self.awaited.get(place)?.then_some(place)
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
    fn post_answers(&mut self, answers: &mut vec::IntoIter<CallAnswer>) -> Option<Waker> {
        let mut board = self.board.lock();
        let mut answered = self.origin.group.as_ref().map(|group| group.answered());
        while let Some((key, outcome, _)) = answers.as_slice().first()
            && let Some(place) = self.place_of(key.serial)
            && self.is_ended_by(outcome)
            && let Some((key, outcome, tag)) = answers.next()
        {
            self.awaited[place] = false;
            self.awaited_count -= 1;
            answered.iter_mut().for_each(|answered| answered.note(key));
            board.fill(place, (outcome, tag));
        }
        board.take_due_waker()
    }

    /// Takes the call at `index` of `calls` out of the flight, unless it has left already.
    fn recall(&mut self, index: usize, link: &Arc<PeerLink>) -> Option<(NameHash, RelayedCall)> {
        let (hash, call) = &self.calls[index];
        let place = self.place_of(call.id.serial)?;
        self.awaited[place] = false;
        self.awaited_count -= 1;
        let outcome = OutcomeSender::new(&self.board, place);
        let mut pending = RelayedCall::new(call.clone(), &self.origin, outcome, self.memory.pool());
        let sent = LogicalTime { epoch: call.epoch, batch: self.durable_prefix };
        pending.sent = Some((link.clone(), sent));
        pending.first_epoch = Some(call.epoch);
        pending.leased_until = self.sent_at + CHANGE_LEASE;
        Some((*hash, pending))
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        if self.awaited_count > 0 {
            for (place, _) in self.awaited.iter().enumerate().filter(|(_, awaited)| **awaited) {
                self.board.post(place, (Err(Refusal::Unknown), StreamTag::ANY));
            }
        }
    }
}

impl LinkFlights {
    pub fn add(&self, flight: Flight) {
        self.flights.lock().insert(flight.first_serial, flight);
    }

    pub fn is_empty(&self) -> bool {
        self.flights.lock().is_empty()
    }

    /// Ends the calls that `answers` are for, and stops at the first answer that does not end a call in flight.
    pub fn post_answers(&self, answers: &mut vec::IntoIter<CallAnswer>, arrivals: &mut Arrivals) {
        let mut flights = self.flights.lock();
        while let Some((key, ..)) = answers.as_slice().first()
            && let Some((&first_serial, flight)) = flights.range_mut(..=key.serial).next_back()
        {
            let before = answers.len();
            arrivals.submitters.extend(flight.post_answers(answers));
            if flight.awaited_count == 0 {
                arrivals.ended_flights.extend(flights.remove(&first_serial));
            } else if answers.len() == before {
                return;
            }
        }
    }

    /// Recalls the call with this serial alone, if it is in flight.
    pub fn recall_one(&self, serial: u64) -> Option<(NameHash, RelayedCall)> {
        let mut flights = self.flights.lock();
        let (&first_serial, flight) = flights.range_mut(..=serial).next_back()?;
        let index = flight.calls.binary_search_by_key(&serial, |(_, call)| call.id.serial).ok()?;
        let recalled = flight.recall(index, self.link.get()?);
        if flight.awaited_count == 0 {
            flights.remove(&first_serial);
        }
        recalled
    }

    /// Recalls the calls that pass `test`, in the order of their serials.
    pub fn recall(
        &mut self,
        test: impl Fn(NameHash, &Call) -> bool,
        mut on_recalled: impl FnMut(NameHash, RelayedCall),
    ) {
        let Some(link) = self.link.get() else { return };
        self.flights.get_mut().retain(|_, flight| {
            for index in 0..flight.calls.len() {
                let (hash, call) = &flight.calls[index];
                if test(*hash, call)
                    && let Some((hash, pending)) = flight.recall(index, link)
                {
                    on_recalled(hash, pending);
                }
            }
            flight.awaited_count > 0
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
