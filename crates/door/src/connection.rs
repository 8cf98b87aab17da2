//! The state of one connection at its door.

use std::sync::Arc;

use freshet_admission::{LATE_AFTER, RequestArrival, RequestOrder, Tenant};
use freshet_host::{Instant, Task};
use http::Version;

use crate::backlog::LineId;
use crate::framing::{self, Head};
use crate::mailbox::{ConnectionActivity, ConnectionStatus, NEW_CONNECTION_BYTES};
use crate::socket::{BoundedWriter, Socket};
use crate::storm::{ClientConduct, Storms};
use crate::timing::HELD_BACK_BYTES_COME_WITHIN;
use crate::waiting_input::WaitingInput;
use crate::{Arrival, RequestId};

/// What a connection that has shown a valid token is charged besides what it holds. It covers the kernel's socket.
const CONNECTION_BYTES: usize = 8 << 10;
/// A connection's charge is a multiple of this, so that it seldom changes.
const CHARGE_STEP_BYTES: usize = 4 << 10;
/// What a connection is charged for each place in its table of requests.
const REQUEST_SLOT_BYTES: usize = 256;
/// The most output that is charged to a connection. The rest is its responses'.
const OWN_OUTPUT_BYTES: usize = 320 << 10;
/// A socket that holds less than this has not closed its window. Linux begins with twice as much.
const FULL_SOCKET_BYTES: usize = 32 << 10;
/// More requests at once than this, none of which has a valid token, are a flood.
const FLOOD_REQUESTS: u32 = 16;

pub(crate) struct DoorConnection {
    pub generation: u32,
    pub socket: Socket,
    pub framing: framing::Framer,
    pub status: Arc<ConnectionStatus>,
    pub phase: ConnectionPhase,
    pub group: u8,
    /// The index of each request that is open, or whose response waits for the client.
    pub requests: foldhash::HashMap<framing::WireId, u32>,
    pub live_responses: u32,
    /// The requests whose responses have been blocked since the last measurement.
    pub blocked: Vec<RequestId>,
    pub measured_at: Instant,
    /// The tenant that is charged for the connection.
    pub payer: Tenant,
    /// The tenant of its latest request, in whose turn it is read.
    pub reader: Tenant,
    /// Whether the socket may have bytes, or its end.
    pub is_readable: bool,
    pub has_hung_up: bool,
    /// Since when the connection has waited to be read, while it is in a queue for that and during its read.
    pub queued_at: Option<Instant>,
    /// Since when it has had unread input without a break.
    pub behind_since: Option<Instant>,
    /// Set when a read has found the socket full and long unread. Bytes that were sent since the first time may then have
    /// waited on the client's side for TCP's window, and they come until the second.
    pub backed_up: Option<(Instant, Instant)>,
    /// The earliest arrival of the head of which only a part has been decoded.
    pub head_since: Option<Instant>,
    pub waiting_input: WaitingInput,
    /// A time by which all bytes that have been read had reached the machine.
    pub received: Instant,
    /// Whether its further requests are [refused unread](crate::storm).
    pub is_refused: bool,
    pub conduct: ClientConduct,
    /// `None` unless some of its requests wait in a backlog, or have just left it.
    pub backlog: Option<Box<BacklogShare>>,
    /// That of its next request.
    pub order: RequestOrder,
    pub is_touched: bool,
    pub has_spoken: bool,
    pub has_written: bool,
    pub has_had_request: bool,
    pub has_ended_request: bool,
    pub was_inside_head: bool,
    /// The requests of this turn, and whether there have ever been more than [`FLOOD_REQUESTS`].
    pub turn_requests: u32,
    pub has_flooded: bool,
    /// The bytes of small pieces since the last write.
    pub given_bytes: usize,
    /// Since when the socket has taken nothing.
    pub full_since: Option<Instant>,
    /// The uploads for whose sake the connection is not read, and when that number last changed.
    pub pauses: u32,
    pub paused_at: Instant,
    /// Until then, no upload that shares the connection may pause it to wait for memory.
    pub unpaused_until: Instant,
    pub backlog_until: Instant,
    pub last_read: Instant,
    /// When a request or a response last made progress.
    pub last_used: Instant,
    /// When the connection was opened, or last ended a request with a valid token.
    pub last_served: Instant,
    pub kept: Vec<Task<()>>,
}

/// A connection's part in a [backlog](crate::backlog).
pub(crate) struct BacklogShare {
    pub line: LineId,
    pub places: u32,
    /// Those of its places that are for reads of its socket.
    pub reads: u32,
    /// The times in the [`Arrival`] of the requests that have left the backlog last.
    pub received_at: Instant,
    pub behind_since: Instant,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ConnectionPhase {
    Open,
    /// It takes no more requests, and ends when it has answered the open ones.
    Closing,
    /// It has closed its side, and has thrown away this many bytes since.
    Lingering(usize),
    /// It is removed at the end of this turn.
    Broken,
}

impl DoorConnection {
    pub fn note_tenant(&mut self, tenant: Tenant) {
        self.reader = tenant;
        self.payer = match self.payer {
            payer if tenant == payer || tenant == Tenant::UNAUTHENTICATED => payer,
            Tenant::UNAUTHENTICATED => tenant,
            _ => Tenant::DEFAULT,
        };
    }

    pub fn add_request(
        &mut self,
        stream: framing::WireId,
        index: u32,
        head: &Head,
        now: Instant,
    ) -> Arrival {
        self.requests.insert(stream, index);
        (self.has_had_request, self.was_inside_head, self.last_used) = (true, false, now);
        self.turn_requests += 1;
        self.has_flooded |= self.turn_requests.max(self.requests.len() as u32) > FLOOD_REQUESTS;
        let order = self.order;
        self.order.request = order.request.wrapping_add(1);
        let (received_at, decoded_since) = self.times_of_decoded_input(now);
        let earliest = self.head_since.take().map_or(decoded_since, |it| it.min(decoded_since));
        Arrival {
            received_at,
            request: RequestArrival {
                earliest: earliest.min(self.received),
                received: self.received,
                order,
            },
            is_multiplexed: head.version() == Version::HTTP_2,
            is_alone: self.requests.len() == 1,
            has_accept_backlog: now < self.backlog_until,
            declared_bytes: head.declared_bytes(),
        }
    }

    /// When the bytes that are being decoded were received, and their earliest arrival.
    fn times_of_decoded_input(&self, now: Instant) -> (Instant, Instant) {
        let (received_at, since) = match &self.backlog {
            Some(share) => (share.received_at, share.behind_since),
            None => (self.queued_at.unwrap_or(now), self.earliest_arrival(now)),
        };
        (received_at, self.waiting_input.earliest_arrival().map_or(since, |it| it.min(since)))
    }

    /// Keeps the date of the input that has been read and not decoded. Call it before [`Self::behind_since`] is cleared.
    pub fn note_waiting_input(&mut self, now: Instant) {
        let since = self.backlog.as_ref().map_or(self.earliest_arrival(now), |it| it.behind_since);
        self.waiting_input.update(self.framing.waiting_bytes(), since);
    }

    /// Notes that the input has run out. If it ends inside a head, that request has arrived with it.
    pub fn note_end_of_input(&mut self, now: Instant) {
        let since = || self.head_since.unwrap_or_else(|| self.times_of_decoded_input(now).1);
        self.head_since = self.framing.is_inside_head().then(since);
    }

    /// The earliest time at which the bytes that are read next can have been kept waiting by this node.
    pub fn earliest_arrival(&self, now: Instant) -> Instant {
        match self.backed_up {
            Some((since, until)) if now < until => since,
            _ => self.behind_since.unwrap_or(now),
        }
    }

    /// Notes a read of so many bytes. Over HTTP/1.1 no request follows another before that has been answered.
    pub fn note_read(&mut self, count: usize, now: Instant) {
        (self.has_spoken, self.last_read) = (true, now);
        if count >= FULL_SOCKET_BYTES
            && self.behind_since.is_some_and(|since| now - since >= LATE_AFTER)
            && self.framing.version() != Some(Version::HTTP_11)
        {
            self.backed_up = Some((self.earliest_arrival(now), now + HELD_BACK_BYTES_COME_WITHIN));
        }
    }

    pub fn remove_request(&mut self, stream: framing::WireId, is_live: bool, now: Instant) {
        self.requests.remove(&stream);
        self.live_responses -= u32::from(is_live);
        (self.has_ended_request, self.last_used) = (true, now);
        if !self.is_anonymous() {
            self.last_served = now;
        }
    }

    pub fn count_pause(&mut self, is_pausing: bool, now: Instant) {
        self.pauses = if is_pausing { self.pauses + 1 } else { self.pauses - 1 };
        self.paused_at = now;
    }

    pub fn is_anonymous(&self) -> bool {
        self.payer == Tenant::UNAUTHENTICATED
    }

    /// Whether a storm of its tenant holds it back.
    pub fn is_in_storm(&self, storms: &Storms, now: Instant) -> bool {
        storms.began(self.reader, now).is_some_and(|began| !self.conduct.is_patient(began, now))
            && !self.is_refused
            && self.framing.version() == Some(Version::HTTP_2)
    }

    /// Whether its next read costs a signature.
    pub fn awaits_signature(&self) -> bool {
        !self.has_written && self.phase == ConnectionPhase::Open && self.framing.is_handshaking()
    }

    /// Whether its socket is read only when one of its places leaves the backlog.
    pub fn is_left_unread(&self) -> bool {
        self.backlog.as_ref().is_some_and(|it| it.reads > 0) && self.framing.aside_bytes().is_some()
    }

    pub fn may_read_socket(&self) -> bool {
        match self.phase {
            ConnectionPhase::Open | ConnectionPhase::Closing => {
                self.pauses == 0 && self.framing.wants_input()
            }
            ConnectionPhase::Lingering(_) => true,
            ConnectionPhase::Broken => false,
        }
    }

    pub fn has_events(&self) -> bool {
        matches!(self.phase, ConnectionPhase::Open | ConnectionPhase::Closing)
            && self.pauses == 0
            && self.framing.has_events()
    }

    /// Writes about `budget_bytes` at most.
    pub fn write(&mut self, budget_bytes: usize, now: Instant) {
        self.given_bytes = 0;
        if !self.may_write() {
            return;
        }
        let mut writer = BoundedWriter { socket: &mut self.socket, budget_bytes, is_full: false };
        match self.framing.write_to(&mut writer) {
            Ok(bytes) => self.has_written |= bytes > 0,
            Err(_) => self.phase = ConnectionPhase::Broken,
        }
        self.full_since = writer.is_full.then_some(now);
    }

    pub fn may_write(&self) -> bool {
        self.full_since.is_none()
            && matches!(self.phase, ConnectionPhase::Open | ConnectionPhase::Closing)
            && self.framing.wants_write()
    }

    /// Tells the pools what the connection holds, and whether it is waiting for its client.
    pub fn publish(&mut self) {
        if self.requests.capacity() > 64 && self.requests.len() < self.requests.capacity() / 8 {
            self.requests.shrink_to(2 * self.requests.len());
        }
        let is_proven = self.has_had_request && !self.is_anonymous();
        let base_bytes =
            if is_proven { CONNECTION_BYTES } else { NEW_CONNECTION_BYTES - CHARGE_STEP_BYTES };
        let output_bytes =
            self.full_since.map_or(0, |_| self.framing.unsent_bytes().min(OWN_OUTPUT_BYTES));
        let held_bytes = self.framing.held_bytes()
            + output_bytes
            + self.requests.capacity() * REQUEST_SLOT_BYTES;
        let idle_since = if self.is_anonymous() && self.has_flooded {
            // It counts as stalled from the start, or honest connections would be evicted to make room for its first second.
            Some(Instant::default())
        } else if self.is_anonymous()
            || self.requests.is_empty() && self.queued_at.is_none() && self.backlog.is_none()
        {
            Some(self.last_served)
        } else {
            self.full_since
        };
        let is_attended = self.pauses == 0 && self.backlog.is_none();
        let attended_since = self.full_since.or(is_attended.then_some(self.paused_at));
        let activity =
            ConnectionActivity { has_spoken: self.has_spoken, idle_since, attended_since };
        let bytes = (base_bytes + held_bytes.max(1)).next_multiple_of(CHARGE_STEP_BYTES);
        self.status.update(self.payer, bytes, activity);
    }
}
