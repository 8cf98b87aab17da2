//! How far a tenant that has a pool to itself may fill it, by what the memory is for.

use freshet_admission::Priority;

/// Bodies up to this size go ahead of larger ones, so that a client that hoards those does not stop
/// the appends of its whole tenant.
pub const SMALL_BODY_BYTES: usize = 4 << 10;
/// The same for what a tail has missed in a moment, beside replays.
const MEDIUM_BODY_BYTES: usize = 128 << 10;

pub(super) const CONNECTION: Priority = Priority::fraction(15, 16);
/// Letting a connection's buffers grow, which only makes it faster.
pub(super) const BUFFERS: Priority = Priority::fraction(1, 2);
/// While tails have under half of the pool they go before new connections, so that a crowd of those
/// cannot displace readers that poll.
pub(super) const EARLY_TAIL: Priority = Priority::fraction(63, 64);
/// Beyond that they stop before connections do, so that a node that is full of readers still takes appends.
pub(super) const TAIL: Priority = Priority::fraction(7, 8).long_lived();
/// Reading more requests from a connection, and taking on a large one that has been read.
pub(super) const MORE_REQUESTS: Priority = Priority::fraction(7, 8);
/// Records that are read before their client is ready for them.
pub(super) const READ_AHEAD: Priority = Priority::fraction(1, 2);
const SMALL_BODY: Priority = Priority::fraction(15, 16);
const MEDIUM_BODY: Priority = Priority::fraction(7, 8);
const LARGE_BODY: Priority = Priority::fraction(3, 4);

/// Of an upload or a response.
pub(super) fn of_body(bytes: usize) -> Priority {
    match bytes {
        ..=SMALL_BODY_BYTES => SMALL_BODY,
        _ if bytes <= MEDIUM_BODY_BYTES => MEDIUM_BODY,
        _ => LARGE_BODY,
    }
}
