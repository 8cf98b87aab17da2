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
pub const CONNECTION: Priority = Priority::fraction(15, 16);
/// Keeping an HTTP/1.1 connection open after a response. That stops before new connections have to
/// evict idle ones, because only a response can announce a close. A request that crosses an
/// unannounced one is lost, and its client cannot tell whether it was stored.
pub const IDLE_CONNECTION: Priority = Priority::fraction(29, 32);
/// A tail of one stream, while such tails have under half of the pool. A reader that polls gives up
/// its memory after each answer, so it goes ahead of new connections and batch tails, which would
/// otherwise displace it.
pub const EARLY_TAIL: Priority = Priority::fraction(63, 64);
/// Any further tail. These are refused before connections are, so that a node that is full of
/// readers still takes appends.
pub const TAIL: Priority = Priority::fraction(7, 8).long_lived();
/// Requests that wait undecoded, in the pool for connections. They take no memory that a tail could have.
pub const SET_ASIDE: Priority = Priority::fraction(5, 8);
/// Taking on another request, or the body of one.
pub const MORE_REQUESTS: Priority = Priority::fraction(7, 8);
/// A request that waits for that memory, in the pool for uploads.
pub const WAITING_REQUEST: Priority = Priority::fraction(1, 2);
/// Records that are read before their client is ready for them.
pub const READ_AHEAD: Priority = Priority::fraction(1, 2);
/// The body of a 401, which only explains it.
pub const UNAUTHORIZED_BODY: Priority = Priority::fraction(1, 16);
const SMALL_BODY: Priority = Priority::fraction(15, 16);
const MEDIUM_BODY: Priority = Priority::fraction(7, 8);
/// Records of a medium size that have waited to be read ahead. They leave room for the frames that they become.
const MISSED_RECORDS: Priority = Priority::fraction(13, 16);
const LARGE_BODY: Priority = Priority::fraction(3, 4).bulky();

/// The priority of an upload or a response of this size.
pub fn of_body(bytes: usize) -> Priority {
    match bytes {
        ..=SMALL_BODY_BYTES => SMALL_BODY,
        _ if bytes <= MEDIUM_BODY_BYTES => MEDIUM_BODY,
        _ => LARGE_BODY,
    }
}

/// The priority of records of this size that [`READ_AHEAD`] has kept waiting. Large ones take turns with other replays.
pub fn of_overdue_read_ahead(bytes: usize) -> Priority {
    match of_body(bytes) {
        MEDIUM_BODY => MISSED_RECORDS,
        priority => priority,
    }
}
