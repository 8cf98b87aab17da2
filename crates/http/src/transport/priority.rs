//! The [`Priority`] of each use of memory: the fraction of its pool that a single tenant may fill
//! with it.

use freshet_admission::Priority;

/// The largest body that counts as small. Small bodies go ahead of larger ones, so that a client
/// that stalls on large ones does not stop the appends of its whole tenant.
pub const SMALL_BODY_BYTES: usize = 4 << 10;
/// The largest body that counts as medium, such as the records that a tail has just missed. Medium
/// bodies go ahead of replays.
const MEDIUM_BODY_BYTES: usize = 128 << 10;

/// Accepting a connection.
pub(super) const CONNECTION: Priority = Priority::fraction(15, 16);
/// Keeping an HTTP/1.1 connection open after a response. That stops before new connections have to
/// evict idle ones, because only a response can announce a close. A request that crosses an
/// unannounced one is lost, and its client cannot tell whether it was stored.
pub(super) const IDLE_CONNECTION: Priority = Priority::fraction(29, 32);
/// Letting a connection's buffers grow, which only makes it faster.
pub(super) const BUFFERS: Priority = Priority::fraction(1, 2);
/// Retiring a connection, whose client then opens another.
pub(super) const REPLACED_CONNECTION: Priority = Priority::fraction(3, 4);
/// Keeping a retired connection only for its tails. Its table of streams is as large as its backlog was.
pub(super) const SPENT_CONNECTION: Priority = Priority::fraction(1, 4);
/// A tail of one stream, while such tails have under half of the pool. A reader that polls gives up
/// its memory after each answer, so it goes ahead of new connections and batch tails, which would
/// otherwise displace it.
pub(super) const EARLY_TAIL: Priority = Priority::fraction(63, 64);
/// Any further tail. These are refused before connections are, so that a node that is full of
/// readers still takes appends.
pub(super) const TAIL: Priority = Priority::fraction(7, 8).long_lived();
/// Reading more requests from a connection, and taking on a large one that has been read.
pub(super) const MORE_REQUESTS: Priority = Priority::fraction(7, 8);
/// An append that waits for its predecessor behind a long queue. It must leave room for reading that predecessor.
pub(super) const LONG_GAP_WAIT: Priority = Priority::fraction(3, 4);
/// Records that are read before their client is ready for them.
pub(super) const READ_AHEAD: Priority = Priority::fraction(1, 2);
/// The body of a 401, which only explains it.
pub(super) const UNAUTHORIZED_BODY: Priority = Priority::fraction(1, 16);
/// The unparsed bytes of a connection that waits for CPU, which could stay in its socket as well.
pub(super) const RECEIVE_QUEUE: Priority = Priority::fraction(1, 2);
/// The first of those bytes, which keep the connection's place in the queue.
pub(super) const NEXT_PIECE: Priority = Priority::fraction(3, 4);
const SMALL_BODY: Priority = Priority::fraction(15, 16);
const MEDIUM_BODY: Priority = Priority::fraction(7, 8);
/// Records of a medium size that have waited to be read ahead. They leave room for the frames that they become.
const MISSED_RECORDS: Priority = Priority::fraction(13, 16);
const LARGE_BODY: Priority = Priority::fraction(3, 4).bulky();

/// The priority of an upload or a response of this size.
pub(super) fn of_body(bytes: usize) -> Priority {
    match bytes {
        ..=SMALL_BODY_BYTES => SMALL_BODY,
        _ if bytes <= MEDIUM_BODY_BYTES => MEDIUM_BODY,
        _ => LARGE_BODY,
    }
}

/// The priority of records of this size that [`READ_AHEAD`] has kept waiting. Large ones take turns with other replays.
pub(super) fn of_overdue_read_ahead(bytes: usize) -> Priority {
    match of_body(bytes) {
        MEDIUM_BODY => MISSED_RECORDS,
        priority => priority,
    }
}
