//! A connection's life at its door: when it is read and written, what it is charged, and when it ends.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::{LATE_AFTER, Tenant};
use freshet_host::{Instant, Task};
use http::Version;

use super::Door;
use crate::connection::{ConnectionPhase, DoorConnection};
use crate::framing::{self, Limits};
use crate::mailbox::{Newcomer, Order};
use crate::socket::{Poller, Socket, SocketReadiness};
use crate::storm::ClientConduct;
use crate::timers::Timer;
use crate::timing::{
    ACCEPT_BACKLOG_LASTS, CLOSE_TIMEOUT, HANDSHAKES_BACKLOGGED_AFTER, IDLE_TIMEOUT, LINGER,
    NOTE_KEPT_AWAY_EVERY, REFUSE_BACKLOG_AFTER, SHUTDOWN_GRACE, STALL_TIMEOUT,
    TLS_HANDSHAKE_TIMEOUT,
};
use crate::values::ConnectionId;

const LIMITS: Limits = Limits {
    // Any more wait in the client. A gateway with more tails opens more connections, which also spreads them over
    // the doors.
    open_requests: 4096,
    body_window_bytes: 256 << 10,
};
/// The bytes that one turn writes, if it has no more connections to write than leaves each the least.
const TURN_WRITE_BYTES: usize = 1 << 20;
const LEAST_WRITE_BYTES: usize = 64 << 10;
/// The most sockets that one turn writes. An update for a crowd would otherwise keep the WAL's writer waiting.
const TURN_WRITES: usize = 512;
/// The most that is read and thrown away after a connection's last response.
const LINGER_BYTES: usize = 256 << 10;
/// A connection that has sent no more than this is too quiet to be refused in a storm.
const QUIET_BYTES: usize = 4 << 10;
/// A connection whose turn it is to be read.
pub(crate) struct Reading {
    pub id: ConnectionId,
    pub tenant: Tenant,
}

/// What one read has brought.
#[derive(Default)]
pub(crate) struct Tally {
    pub requests: u32,
    pub cancelled_reads: u32,
}

impl Door {
    pub(super) fn open_connection(
        &mut self,
        Newcomer { mut socket, status, group, was_backlogged, waiting_since }: Newcomer,
    ) {
        let (index, now) = (self.connections.vacant_key() as u32, self.now);
        let id = ConnectionId { index, generation: self.next_generation() };
        let is_watched = match &mut socket {
            Socket::Tcp(stream) => {
                if self.poller.is_none() {
                    self.poller = Poller::new().ok();
                }
                self.poller.as_ref().is_some_and(|poller| poller.watch(stream, index).is_ok())
            }
            Socket::Memory(socket) => {
                let host = self.mailbox.admission.host.clone();
                socket.waker = self.mailbox.waker(move || Order::Ready(id, host.now()));
                socket.waker.wake_by_ref();
                true
            }
        };
        let phase = if status.set_id(id) && is_watched {
            ConnectionPhase::Open
        } else {
            ConnectionPhase::Broken
        };
        // Its first request may have waited with it, unless a handshake has to come first.
        let has_waited = self.tls.is_none() && now - waiting_since >= LATE_AFTER;
        self.connections.insert(Box::new(DoorConnection {
            generation: id.generation,
            socket,
            framing: framing::Framer::new(LIMITS, self.tls.clone()),
            status,
            phase,
            group,
            requests: foldhash::HashMap::default(),
            live_responses: 0,
            blocked: Vec::new(),
            measured_at: now,
            payer: self.first_tenant,
            reader: self.first_tenant,
            is_readable: has_waited,
            has_hung_up: false,
            queued_at: None,
            behind_since: has_waited.then_some(waiting_since),
            backed_up: None,
            head_since: None,
            waiting_input: Default::default(),
            received: now,
            is_refused: false,
            conduct: ClientConduct::new(now),
            backlog: None,
            order: self.mailbox.admission.open_connection(),
            is_touched: false,
            has_spoken: false,
            has_written: false,
            has_had_request: false,
            has_ended_request: false,
            was_inside_head: false,
            turn_requests: 0,
            has_flooded: false,
            given_bytes: 0,
            full_since: None,
            pauses: 0,
            paused_at: Instant::default(),
            unpaused_until: Instant::default(),
            backlog_until: if was_backlogged {
                now + ACCEPT_BACKLOG_LASTS
            } else {
                Instant::default()
            },
            last_read: now,
            last_used: now,
            last_served: now,
            kept: Vec::new(),
        }));
        let limit = if self.tls.is_some() { TLS_HANDSHAKE_TIMEOUT } else { STALL_TIMEOUT };
        self.timers.set(Timer::Connection(index), now + limit);
        self.touch(index);
    }

    pub(super) fn connection(&mut self, id: ConnectionId) -> Option<&mut DoorConnection> {
        let connection = self.connections.get_mut(id.index as usize)?;
        (connection.generation == id.generation).then_some(connection)
    }

    /// Has the connection settled at the end of this turn.
    pub(super) fn touch(&mut self, index: u32) {
        if !std::mem::replace(&mut self.connections[index as usize].is_touched, true) {
            self.touched.push(index);
        }
    }

    pub(crate) fn poll_sockets(&mut self) {
        if let Some(mut poller) = self.poller.take() {
            poller.take_ready(|readiness| self.note_ready(readiness));
            self.poller = Some(poller);
        }
    }

    pub(super) fn note_ready_in_memory(&mut self, id: ConnectionId, at: Instant) {
        if let Some(Socket::Memory(socket)) = self.connection(id).map(|it| &mut it.socket) {
            socket.woken_at = Some(at);
            self.note_ready(SocketReadiness {
                index: id.index,
                is_readable: true,
                is_writable: true,
                has_hung_up: false,
            });
        }
    }

    fn note_ready(
        &mut self,
        SocketReadiness { index, is_readable, is_writable, has_hung_up }: SocketReadiness,
    ) {
        let Some(connection) = self.connections.get_mut(index as usize) else { return };
        connection.is_readable |= is_readable;
        connection.has_hung_up |= has_hung_up;
        if is_readable {
            connection.behind_since.get_or_insert(self.unwatched_since);
        }
        // Its client has given up on all that it has sent, and may have gone on since.
        let is_abandoned = has_hung_up
            && connection.behind_since.is_some_and(|since| self.now - since >= LATE_AFTER);
        if is_abandoned {
            connection.write(LEAST_WRITE_BYTES, self.now);
            connection.phase = ConnectionPhase::Broken;
            self.lose_requests(index);
            return self.touch(index);
        }
        let was_full = is_writable && connection.full_since.take().is_some();
        if was_full || has_hung_up {
            self.touch(index);
        }
        self.queue_for_reading(index);
    }

    fn queue_for_reading(&mut self, index: u32) {
        let connection = &mut self.connections[index as usize];
        connection.note_waiting_input(self.now);
        // Nobody is left to answer, and its last bytes would be dear, or cannot be read yet.
        let may_read = connection.may_read_socket() && !connection.is_left_unread();
        if connection.has_hung_up
            && (connection.awaits_signature() || !may_read && !connection.has_events())
        {
            connection.phase = ConnectionPhase::Broken;
        }
        let has_input = connection.is_readable && may_read || connection.has_events();
        if connection.queued_at.is_some() {
            return;
        }
        let is_behind = has_input || connection.is_readable;
        connection.behind_since = is_behind.then(|| connection.behind_since.unwrap_or(self.now));
        if !has_input {
            return;
        }
        connection.queued_at = Some(self.now);
        let id = ConnectionId { index, generation: connection.generation };
        if connection.awaits_signature() {
            self.handshakes.push_back((id, self.now));
        } else if connection.is_in_storm(&self.storms, self.now) {
            self.storms.push(connection.reader, id, self.now);
        } else {
            self.ready.push(connection.reader, id);
        }
    }

    /// The first connection that `pop` names and that is still there.
    pub(crate) fn next_to_read(
        &mut self,
        pop: impl Fn(&mut Self) -> Option<ConnectionId>,
    ) -> Option<Reading> {
        loop {
            let id = pop(self)?;
            if let Some(connection) = self.connection(id) {
                return Some(Reading { id, tenant: connection.reader });
            }
        }
    }

    /// The connection that gets the next signature. That is the oldest, unless they have a backlog.
    pub(crate) fn pop_handshake(&mut self) -> Option<ConnectionId> {
        let &(oldest, since) = self.handshakes.front()?;
        let waited =
            if self.connection(oldest).is_some() { self.now - since } else { Duration::ZERO };
        if waited >= NOTE_KEPT_AWAY_EVERY / 2 {
            self.note_kept_away();
        }
        let is_backlogged = waited >= HANDSHAKES_BACKLOGGED_AFTER;
        let popped =
            if is_backlogged { self.handshakes.pop_back() } else { self.handshakes.pop_front() };
        popped.map(|(id, _)| id)
    }

    /// Refuses the requests that a read of `count` bytes has brought, and all later ones, if the connection has been
    /// behind in a storm for too long. Returns whether its requests are refused.
    pub(crate) fn refuse_if_overdue(&mut self, index: u32, count: usize) -> bool {
        let (connection, now) = (&mut *self.connections[index as usize], self.now);
        let is_overdue =
            connection.behind_since.is_some_and(|since| now - since >= REFUSE_BACKLOG_AFTER);
        if !is_overdue || !connection.is_in_storm(&self.storms, now) {
            return connection.is_refused;
        }
        self.refuse_unless_quiet(index, count)
    }

    pub(super) fn refuse_unless_quiet(&mut self, index: u32, count: usize) -> bool {
        let (connection, now) = (&mut *self.connections[index as usize], self.now);
        if count + connection.framing.undecoded_bytes() <= QUIET_BYTES
            && (count > 0 || !connection.is_readable)
        {
            return false;
        }
        connection.is_refused = true;
        connection.framing.close();
        self.storms.note_refusal(connection.reader, now);
        if connection.reader != Tenant::UNAUTHENTICATED {
            self.note_kept_away();
        }
        true
    }

    /// Reads the socket once, and returns how many bytes are to be decoded. `None` if nothing is. A socket that is left
    /// unread is read only if it `has_its_turn` in the backlog.
    pub(crate) fn read_socket(
        &mut self,
        index: u32,
        buffer: &mut [u8],
        has_its_turn: bool,
    ) -> Option<usize> {
        if !has_its_turn {
            self.leave_unread_if_full(index);
        }
        self.touch(index);
        let connection = &mut *self.connections[index as usize];
        // The bytes that it holds come first, so that it never holds more than one read.
        if connection.has_events() {
            return Some(0);
        }
        let must_wait = connection.is_left_unread() && !has_its_turn;
        if !connection.is_readable || !connection.may_read_socket() || must_wait {
            return None;
        }
        match connection.socket.read(buffer, &self.mailbox.admission.host) {
            Ok((count @ 1.., received)) => {
                connection.received = received;
                let is_drained =
                    count < buffer.len() && connection.socket.reports_after_short_read();
                connection.is_readable = !is_drained || connection.has_hung_up;
                connection.note_read(count, self.now);
                if !connection.blocked.is_empty() || connection.framing.is_handshaking() {
                    self.gathering.note_conversation(self.now);
                }
                let ConnectionPhase::Lingering(discarded) = connection.phase else {
                    return Some(count);
                };
                let is_too_much =
                    discarded + count > LINGER_BYTES && !connection.status.has_keepers();
                connection.phase = if is_too_much {
                    ConnectionPhase::Broken
                } else {
                    ConnectionPhase::Lingering(discarded + count)
                };
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => connection.is_readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            // A client that has closed its side has given up. It still gets what has been answered already.
            Ok((0, _)) | Err(_) => {
                connection.write(LEAST_WRITE_BYTES, self.now);
                connection.phase = ConnectionPhase::Broken;
            }
        }
        None
    }

    pub(crate) fn has_events(&self, index: u32) -> bool {
        self.connections[index as usize].has_events()
    }

    pub(crate) fn note_end_of_input(&mut self, index: u32) {
        self.connections[index as usize].note_end_of_input(self.now);
    }

    pub(crate) fn framing(&mut self, index: u32) -> &mut framing::Framer {
        &mut self.connections[index as usize].framing
    }

    /// Whether to go on decoding the input of a connection that is being read in this tenant's turn. A new connection
    /// stops at its first request if that shows it to be part of a storm.
    pub(crate) fn may_decode(&self, index: u32, tenant: Tenant) -> bool {
        let connection = &self.connections[index as usize];
        connection.pauses == 0
            && connection.phase != ConnectionPhase::Broken
            && (connection.reader == tenant || !connection.is_in_storm(&self.storms, self.now))
    }

    /// Ends the connection's read. If it has more, it lines up again.
    pub(crate) fn end_reading(&mut self, index: u32, tally: Tally) {
        self.line_up_pieces(index, false);
        let connection = &mut self.connections[index as usize];
        let cancellations =
            connection.framing.take_cancellations().saturating_sub(tally.cancelled_reads);
        self.storms.count(connection.reader, tally.requests, cancellations, self.now);
        connection.conduct.count(tally.requests, cancellations, self.now);
        connection.queued_at = None;
        // Its requests wait among those of patient clients, and would be cancelled before their turn.
        if connection.backlog.as_ref().is_some_and(|it| !it.line.is_stormy)
            && connection.is_in_storm(&self.storms, self.now)
        {
            self.refuse_unless_quiet(index, 0);
        }
        self.queue_for_reading(index);
    }

    /// Ends all requests of a connection whose client has broken the protocol. The framing still tells it why.
    pub(crate) fn fail_connection(&mut self, index: u32) {
        let connection = &mut self.connections[index as usize];
        if connection.phase == ConnectionPhase::Open {
            connection.phase = ConnectionPhase::Closing;
        }
        self.lose_requests(index);
    }

    fn lose_requests(&mut self, index: u32) {
        let requests = Vec::from_iter(self.connections[index as usize].requests.values().copied());
        requests.into_iter().for_each(|request| self.lose_request(request));
    }

    pub(super) fn evict_connection(&mut self, id: ConnectionId) {
        if let Some(connection) =
            self.connection(id).filter(|it| it.phase != ConnectionPhase::Broken)
        {
            freshet_metrics::count_eviction();
            connection.phase = ConnectionPhase::Broken;
            self.touch(id.index);
        }
    }

    pub(super) fn keep_until_closed(&mut self, id: ConnectionId, task: Task<()>) {
        let Some(connection) = self.connection(id) else { return };
        connection.kept.push(task);
        match connection.framing.version() {
            Some(Version::HTTP_2) => connection.framing.dismiss(),
            _ => connection.framing.close(),
        }
        self.touch(id.index);
    }

    /// Asks the clients of one group to leave. At shutdown it asks all, and soon closes those that have not left.
    pub(super) fn dismiss(&mut self, group: Option<u8>) {
        let connections =
            self.connections.iter().filter(|(_, it)| group.is_none_or(|group| it.group == group));
        for index in Vec::from_iter(connections.map(|(index, _)| index as u32)) {
            self.connections[index as usize].framing.dismiss();
            self.touch(index);
            if self.is_shutting_down {
                self.timers.set(Timer::Connection(index), self.now + SHUTDOWN_GRACE);
            }
        }
    }

    /// Closes every connection, without a word on its open requests.
    pub(super) fn hang_up(&mut self) {
        for index in Vec::from_iter(self.connections.iter().map(|(index, _)| index as u32)) {
            self.connections[index as usize].phase = ConnectionPhase::Broken;
            self.touch(index);
        }
    }

    /// Handles the connection's one timer, which fires at least as often as a connection may stall.
    pub(super) fn check_connection(&mut self, index: u32) {
        // The kernel reports a full socket only once a third of its buffer is free, which can take a slow reader minutes.
        if self.connections[index as usize].full_since.take().is_some() {
            self.connections[index as usize].write(TURN_WRITE_BYTES, self.now);
            self.measure_progress(index);
            self.touch(index);
        }
        let (connection, now) = (&mut *self.connections[index as usize], self.now);
        let is_kept = connection.status.has_keepers() && !self.is_shutting_down;
        let mut requests = connection.requests.values().map(|&it| &self.requests[it as usize]);
        // A wait for a processor has no limit, and is not the client's fault.
        let waits_for_node = connection.full_since.is_none()
            && matches!(connection.phase, ConnectionPhase::Open | ConnectionPhase::Closing)
            && (connection.backlog.is_some() || requests.any(|it| it.awaits_response()));
        let is_live = connection.live_responses > 0 || is_kept || waits_for_node;
        let is_between_requests = connection.has_had_request
            && !connection.is_anonymous()
            && connection.requests.is_empty()
            && connection.full_since.is_none()
            && !connection.framing.is_inside_head()
            && !connection.framing.is_discarding();
        let (due, next_phase) = match connection.phase {
            ConnectionPhase::Open if connection.framing.is_handshaking() => {
                (now, ConnectionPhase::Broken)
            }
            ConnectionPhase::Open if self.is_shutting_down => (now, ConnectionPhase::Closing),
            _ if is_live => (now + STALL_TIMEOUT, connection.phase),
            ConnectionPhase::Open if is_between_requests => {
                (connection.last_used + IDLE_TIMEOUT, ConnectionPhase::Closing)
            }
            ConnectionPhase::Open => {
                (connection.last_used + STALL_TIMEOUT, ConnectionPhase::Closing)
            }
            ConnectionPhase::Closing => {
                (connection.last_used + CLOSE_TIMEOUT, ConnectionPhase::Broken)
            }
            ConnectionPhase::Lingering(_) | ConnectionPhase::Broken => {
                (now, ConnectionPhase::Broken)
            }
        };
        if now < due {
            return self.timers.set(Timer::Connection(index), due.min(now + STALL_TIMEOUT));
        }
        connection.phase = next_phase;
        if next_phase == ConnectionPhase::Closing {
            connection.framing.close();
        }
        self.timers.set(Timer::Connection(index), now + CLOSE_TIMEOUT);
        self.touch(index);
    }

    /// Writes to each connection that this turn has touched, and removes those that have ended.
    pub(crate) fn settle_connections(&mut self, mut on_removal: impl FnMut(u32)) {
        let mut touched = std::mem::take(&mut self.touched);
        let budget_bytes = (TURN_WRITE_BYTES / touched.len().max(1)).max(LEAST_WRITE_BYTES);
        let (mut writes_left, mut unfinished) = (TURN_WRITES, Vec::new());
        touched.retain(|&index| {
            if self.connections[index as usize].may_write() {
                let Some(left) = writes_left.checked_sub(1) else { return true };
                writes_left = left;
            }
            let phase = self.settle(index, budget_bytes);
            if phase == ConnectionPhase::Broken {
                self.remove_connection(index);
                on_removal(index);
                return false;
            }
            let connection = &mut self.connections[index as usize];
            connection.is_touched = connection.may_write();
            unfinished.extend(connection.is_touched.then_some(index));
            false
        });
        touched.append(&mut unfinished);
        debug_assert!(self.touched.is_empty(), "settling a connection touches no other");
        self.touched = touched;
    }

    fn settle(&mut self, index: u32, budget_bytes: usize) -> ConnectionPhase {
        let (connection, now) = (&mut *self.connections[index as usize], self.now);
        // The status is published below, and its trip to memory can be made during the write.
        freshet_host::prefetch(&*connection.status);
        connection.write(budget_bytes, now);
        connection.turn_requests = 0;
        let is_inside_head = connection.framing.is_inside_head();
        if is_inside_head && !connection.was_inside_head && connection.has_had_request {
            connection.last_used = now;
        }
        connection.was_inside_head = is_inside_head;
        if matches!(connection.phase, ConnectionPhase::Open | ConnectionPhase::Closing)
            && connection.framing.is_finished()
        {
            let until = connection.last_read + LINGER;
            let is_kept = connection.status.has_keepers() && !self.is_shutting_down;
            connection.phase = if now < until || is_kept {
                ConnectionPhase::Lingering(0)
            } else {
                ConnectionPhase::Broken
            };
            connection.socket.close_own_side();
            self.timers.set(Timer::Connection(index), until);
            self.lose_requests(index);
        }
        self.measure_progress(index);
        self.settle_backlog(index);
        self.queue_for_reading(index);
        let connection = &mut self.connections[index as usize];
        connection.publish();
        connection.phase
    }

    fn remove_connection(&mut self, index: u32) {
        self.lose_requests(index);
        self.timers.clear(Timer::Connection(index));
        self.connections.remove(index as usize).status.release();
        self.mailbox.connections.fetch_sub(1, Relaxed);
    }
}
