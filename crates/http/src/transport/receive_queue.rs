//! The bytes that have come on an HTTP/2 connection while it waits for CPU, with their times of
//! arrival.
//!
//! Left in the kernel they would cost even less, but the node would know neither their age nor their
//! number. It needs both to serve requests in order across connections, and to refuse only those
//! whose clients are about to give up. Unparsed, a request takes a tenth of its memory.
//!
//! A long overload fills the memory for these queues. A connection then reads only a sample, which shows when its
//! socket stopped being empty. The rest is its *overflow*, which stays in the socket and counts as being as old as the
//! sample. Behind a long queue the connection is soon *retired* by `GOAWAY`, so that its overflow gets no younger
//! requests. The client sends those on a new connection, and so the node still knows the age of every request.

use std::collections::VecDeque;
use std::io::{Error, ErrorKind};
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use freshet_admission::{Backlog, IMPATIENT_MAX_CPU_WAIT, MemoryPermit};
use freshet_host::Instant;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, ReadBuf};

use super::frame_counter::{FrameCounter, RequestCounts};
use super::priority;
use super::state::ConnectionState;
use crate::timing::{LONGEST_OVERFLOW, QUEUE_THAT_RETIRES, RECEIVE_INTERVAL};

/// The most bytes of a connection that are parsed in one poll. Without a limit, h2 would parse all
/// that the socket has into uncounted memory before the first of those requests was admitted.
pub(super) const PIECE_BYTES: usize = 16 << 10;
/// The most bytes that one connection may have queued. Any more stay in its socket.
const MAX_QUEUED_BYTES: usize = 2 << 20;
/// The size of a sample. It holds a small request, so that a connection that sends little leaves nothing unread.
const SAMPLE_BYTES: usize = 4 << 10;
/// What an overflow counts as in its connection's backlog, so that it does not pass for a small one.
const REQUESTS_PER_OVERFLOW: usize = 4096;
/// While more requests than this lack their bodies, the next piece follows at once. Some clients send
/// thousands of heads before the first body, and each of those takes memory until its body is parsed.
const MAX_AWAITED_BODIES: usize = 64;
/// The fewest cancellations in a queue for which it is worth a new connection not to parse it.
const MIN_CANCELLED_TO_DISCARD: usize = 128;

#[derive(Default)]
pub(super) struct ReceiveQueue {
    pieces: VecDeque<ReceivedPiece>,
    bytes: usize,
    /// About how many requests the pieces have. One whose head and body are in different pieces counts twice.
    requests: usize,
    /// How many requests the pieces cancel.
    cancelled: usize,
    /// The requests whose heads have left the queue, and whose bodies have not.
    awaited_bodies: usize,
    /// The times of arrival of the pieces that share the place of the first of them.
    turn: Option<RangeInclusive<Instant>>,
    /// Set while bytes lie in the socket for lack of memory.
    overflow: Option<Overflow>,
    /// Ends when the socket may be read again.
    pause: Option<BoxFuture<'static, ()>>,
}

#[derive(Clone, Copy)]
struct Overflow {
    since: Instant,
    /// How many more bytes may count as that old. A client that never lets its socket run empty must not keep its
    /// place for ever.
    bytes_left: usize,
}

pub(super) struct ReceivedPiece {
    pub bytes: Bytes,
    pub arrived: Instant,
    pub requests: RequestCounts,
    _memory: MemoryPermit,
}

impl ReceiveQueue {
    /// The connection's backlog, which begins `now` if nothing is queued.
    pub fn backlog(&self, now: Instant) -> Backlog {
        let oldest = self.pieces.front().map_or(now, |piece| piece.arrived);
        let unread = self.overflow.map_or(0, |_| REQUESTS_PER_OVERFLOW);
        let has_begun = self.turn.as_ref().is_some_and(|turn| turn.contains(&oldest));
        Backlog { since: self.place_of(oldest), requests: self.requests + unread, has_begun }
    }

    /// Whether all that came before the overflow has been parsed.
    fn is_overflow_due(&self) -> bool {
        self.overflow.is_some() && self.pieces.is_empty()
    }

    /// Whether parsing the queue would be wasted: its client cancels most of what it sends, and has
    /// waited for so long that the requests at the front would be refused.
    pub fn is_abandoned(&self, now: impl Fn() -> Instant) -> bool {
        self.cancelled >= MIN_CANCELLED_TO_DISCARD.max(self.requests / 2)
            && self.pieces.front().is_some_and(|it| now() - it.arrived > IMPATIENT_MAX_CPU_WAIT)
    }

    /// The time by which a piece is ranked: its arrival, or the start of its turn.
    fn place_of(&self, arrived: Instant) -> Instant {
        let turn = self.turn.as_ref().filter(|turn| turn.contains(&arrived));
        turn.map_or(arrived, |turn| *turn.start())
    }

    /// Lets all that is queued by `now` follow the oldest piece without another wait for its place.
    ///
    /// This is for a client that gives up. Read strictly in order, its requests would all be too old
    /// to accept, whereas the last ones of a turn are fresh.
    pub fn begin_turn(&mut self, now: Instant) {
        let Some(oldest) = self.pieces.front().map(|piece| piece.arrived) else { return };
        if !self.turn.as_ref().is_some_and(|turn| turn.contains(&oldest)) {
            self.turn = Some(oldest..=now);
        }
    }

    pub fn pop(&mut self) -> Option<ReceivedPiece> {
        let Some(piece) = self.pieces.pop_front() else {
            *self = Self { overflow: self.overflow, ..Self::default() };
            return None;
        };
        self.bytes -= piece.bytes.len();
        let RequestCounts { begun, ended, cancelled } = piece.requests;
        self.cancelled -= cancelled;
        self.requests -= begun.max(ended);
        self.awaited_bodies = (self.awaited_bodies + begun).saturating_sub(ended);
        if self.awaited_bodies > MAX_AWAITED_BODIES
            && let Some(next) = self.pieces.front()
        {
            let start = self.place_of(piece.arrived);
            let end = self.turn.as_ref().map_or(next.arrived, |turn| next.arrived.max(*turn.end()));
            self.turn = Some(start..=end);
        }
        Some(piece)
    }

    /// Moves bytes from the socket to the queue, as far as there is memory. Resolves only if the
    /// client has gone, whose queued requests then cost nothing.
    pub fn poll_fill(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        counter: &mut FrameCounter,
        connection: &ConnectionState,
        context: &mut Context<'_>,
    ) -> Poll<Error> {
        if self.is_overflow_due() {
            self.pause = None;
        }
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.poll_unpin(context));
                self.pause = None;
            }
            let bytes_before = self.bytes;
            match self.poll_read_pieces(socket, counter, connection, context) {
                Poll::Ready(Err(error)) => return Poll::Ready(error),
                Poll::Pending if self.bytes == bytes_before => return Poll::Pending,
                _ => self.pause = Some(connection.admission.host.sleep(RECEIVE_INTERVAL)),
            }
        }
    }

    /// Reads until the socket is empty, or resolves when there is no room for more.
    fn poll_read_pieces(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        counter: &mut FrameCounter,
        connection: &ConnectionState,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), Error>> {
        let pool = &connection.admission.uploads;
        let tenant = connection.tenant();
        while self.bytes < MAX_QUEUED_BYTES {
            let needs_piece = self.bytes < SAMPLE_BYTES;
            let room = if pool.admits(tenant, priority::RECEIVE_QUEUE) {
                PIECE_BYTES
            } else if needs_piece && pool.admits(tenant, priority::NEXT_PIECE) {
                self.overflow.map_or(SAMPLE_BYTES, |_| PIECE_BYTES)
            } else {
                self.note_overflow(connection, context);
                return Poll::Ready(Ok(()));
            };
            let mut space = [MaybeUninit::uninit(); PIECE_BYTES];
            let mut buffer = ReadBuf::uninit(&mut space[..room]);
            if Pin::new(&mut *socket).poll_read(context, &mut buffer)?.is_pending() {
                // A retired connection's socket runs empty while more of its overflow is on its way from the client.
                self.overflow.take_if(|_| !connection.is_draining());
                connection.set_spent(self.is_overflow_due());
                return Poll::Pending;
            }
            let bytes = Bytes::copy_from_slice(buffer.filled());
            if bytes.is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            connection.set_spent(false);
            let requests = counter.count(&bytes);
            self.bytes += bytes.len();
            self.cancelled += requests.cancelled;
            self.requests += requests.begun.max(requests.ended);
            let _memory = pool.memory().charge(tenant, size_of::<ReceivedPiece>() + bytes.len());
            let arrived = self.overflow.map_or_else(|| connection.now(), |overflow| overflow.since);
            self.overflow.take_if(|overflow| {
                overflow.bytes_left = overflow.bytes_left.saturating_sub(bytes.len());
                overflow.bytes_left == 0
            });
            self.pieces.push_back(ReceivedPiece { bytes, arrived, requests, _memory });
        }
        Poll::Ready(Ok(()))
    }

    /// Notes that bytes stay in the socket, and retires the connection when that is due.
    fn note_overflow(&mut self, connection: &ConnectionState, context: &Context<'_>) {
        // With no memory even for one piece, the socket is read directly, and its bytes have no age.
        if self.pieces.is_empty() {
            self.overflow = None;
            return;
        }
        let now = connection.now();
        let new = Overflow { since: now, bytes_left: MAX_QUEUED_BYTES };
        let (admission, tenant) = (&connection.admission, connection.tenant());
        if now - self.overflow.get_or_insert(new).since > LONGEST_OVERFLOW
            && !connection.is_draining()
            && admission.long_queue(tenant) > Some(QUEUE_THAT_RETIRES)
            && admission.connections.admits(tenant, priority::REPLACED_CONNECTION)
        {
            connection.begin_draining();
            context.waker().wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshet_admission::{MemoryPool, Tenant};

    use super::*;

    /// The places, in seconds, of pieces that arrive a second apart with these counts of requests.
    fn places(counts: &[(usize, usize)], takes_turn: bool) -> Vec<u64> {
        let at = |second| Instant(Duration::from_secs(second));
        let mut queue = ReceiveQueue::default();
        for (&(begun, ended), second) in counts.iter().zip(0..) {
            queue.requests += begun.max(ended);
            queue.pieces.push_back(ReceivedPiece {
                bytes: Bytes::new(),
                arrived: at(second),
                requests: RequestCounts { begun, ended, cancelled: 0 },
                _memory: MemoryPool::new(0).charge(Tenant::DEFAULT, 0),
            });
        }
        if takes_turn {
            queue.begin_turn(at(2));
        }
        let next = || {
            let place = queue.backlog(at(99)).since.0.as_secs();
            queue.pop().map(|_| place)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn pieces_wait_by_their_own_age_unless_they_are_in_a_turn() {
        assert_eq!(places(&[(50, 50); 4], false), [0, 1, 2, 3]);
        assert_eq!(places(&[(50, 50); 4], true), [0, 0, 0, 3]);
    }

    #[test]
    fn bodies_keep_the_place_of_the_many_heads_that_wait_for_them() {
        assert_eq!(places(&[(900, 0), (0, 450), (0, 450), (9, 9)], false), [0, 0, 0, 3]);
    }
}
