//! Every duration of the door, and the relations between them.

use std::time::Duration;

use freshet_admission::{LATE_AFTER, Patience};
use freshet_host::Instant;

// Turns.

/// The time over which a door counts its work, to tell whether it is busy enough to tick.
pub const BUSY_WINDOW: Duration = Duration::from_millis(8);

/// The sleep until a tick. The runtime rounds it up to its timer's next millisecond.
pub const UNTIL_NEXT_TICK: Duration = Duration::from_micros(1);

/// The time over which a door counts its writes, to tell for how long they may [gather](crate::gathering). It spans a
/// few batches of a WAL, since their answers come in bursts.
pub const GATHERING_WINDOW: Duration = Duration::from_millis(200);

/// The shortest and the longest time for which requests gather. A shorter one would be no more than a tick.
pub const LEAST_GATHERING: Duration = Duration::from_micros(1500);
pub const MOST_GATHERING: Duration = Duration::from_millis(4);

/// The interval of the runtime's timer. No turn of a gathering door follows another sooner.
pub const TICK: Duration = Duration::from_millis(1);

/// How often the `Date` header is made anew.
pub const RENEW_DATE_EVERY: Duration = Duration::from_millis(100);

/// After a turn of this length the next has enough to do without a tick.
pub const LONG_TURN: Duration = Duration::from_millis(1);

/// The time for which one turn may shake hands.
pub const HANDSHAKE_SLICE: Duration = Duration::from_millis(1);

/// Once a handshake has waited this long, the newest go first. The oldest are then about to be given up, and a
/// signature for a client that leaves is wasted.
pub const HANDSHAKES_BACKLOGGED_AFTER: Duration = Duration::from_millis(250);

// Backlogs.

/// How often a door with a backlog looks for room. Other threads free it, and wake nobody for that.
pub const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(5);

/// By how much the requests that leave one door's backlog may be younger than those that wait at another door. An
/// append that overtakes its predecessor by so little waits for that at its owner.
pub const BACKLOG_SKEW: Duration = Duration::from_millis(100);

/// A door that has connections looks at them this often, and so does a listener. A look that comes [`LATE_AFTER`] the last
/// shows a pause, and what it finds may have come at any time in between.
pub const LOOK_AT_SOCKETS_EVERY: Duration = LATE_AFTER.checked_div(2).expect("2 is not 0");

/// Once a full socket is read again, the bytes that have waited at its client come within this time.
pub const HELD_BACK_BYTES_COME_WITHIN: Duration = Duration::from_secs(1);

// Storms of retries.

/// The time over which a tenant's cancellations are compared with its requests.
pub const CANCELLATIONS_WINDOW: Duration = Duration::from_secs(1);

/// For how long a connection may be behind in a storm. It is well within the timeouts that cause one. A refusal that
/// came sooner would only bring the retries sooner.
pub const REFUSE_BACKLOG_AFTER: Duration = Duration::from_secs(1);

/// It outlasts the timeout and the backoff of the clients, between which they give no sign.
pub const STORM_OUTLASTS_ITS_SIGNS_BY: Duration = Duration::from_secs(5);

/// For how long a connection counts as one whose client gives up. It outlasts the lulls of one overload.
pub const GIVING_UP_REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// A connection that begins in a storm counts as patient once it has lasted so long. It outlasts the timeouts that cause one.
pub const PATIENCE_SHOWN_AFTER: Duration = Duration::from_secs(5);

// Accepting and closing connections.

/// How long a client has for its TLS handshake. It allows for a few retransmissions on a bad
/// network.
pub const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long the listener sleeps after `accept` fails, so that evicted connections can close their
/// files.
pub const ACCEPT_ERROR_BACKOFF: Duration = Duration::from_millis(250);

/// How long new connections may wait for memory, in all, without the accept queue running empty.
/// After that the queue counts as a standing backlog and not as a burst.
pub const ACCEPT_BACKLOG_AFTER: Duration = Duration::from_millis(500);

/// After how long, and then how often, a standing backlog counts as keeping clients from their streams.
pub const NOTE_KEPT_AWAY_EVERY: Duration = Duration::from_secs(1);

/// How long a connection that came through a standing backlog assumes that the backlog is still
/// there. It covers the connection's first request.
pub const ACCEPT_BACKLOG_LASTS: Duration = Duration::from_secs(1);

/// How long a connection of the admin port has for its handshake and request, before a newer one may
/// take its memory. The port's 200 connections can so turn over ten times a second.
pub const SHED_CONNECTION_AFTER: Duration = Duration::from_millis(100);

/// How long a connection stays open between requests. A request that crosses the close is lost, so the other side
/// should close first. Envoy keeps an idle connection for an hour, and Google's balancers for ten minutes.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(3690);

/// How long any other connection may go without progress, unless it has a live response: one that has sent no request
/// or only part of one, has no valid token, or leaves a response unread.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(90);

/// How long a connection that was closed for such a reason has to take what is left.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(45);

/// For how long after a client's last bytes its socket stays half open. Closing a socket to which more bytes come
/// resets the connection, and the client might see the reset instead of its response.
pub const LINGER: Duration = Duration::from_secs(1);

/// How long a connection is silent before TCP probes it, and the time between the probes.
pub const TCP_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);

/// How long an idle connection stays open at shutdown, for a request that is already on the network.
pub const SHUTDOWN_GRACE: Duration = Duration::from_secs(1);

/// How long shutdown waits for requests in flight. It is longer than the 10 s within which a
/// request is promised an answer. It is shorter than [`UPLOAD_TIMEOUT`], so that one slow client
/// cannot use up the time before a SIGKILL. A request whose body is cut off has no effect.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

// Bodies.

/// How often the progress of a connection's blocked responses is measured, if it has many.
pub const MEASURE_PROGRESS_EVERY: Duration = Duration::from_millis(100);

/// How long a request's body may take to arrive, once it has its memory.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a body may wait for memory.
pub const UPLOAD_MEMORY_WAIT: Duration = Patience::Waits.longest_wait();

/// The same if other requests share its connection. It is short because the connection is not read meanwhile, so
/// its other uploads cannot finish, and they may be the ones that hold the memory.
pub const SHARED_UPLOAD_MEMORY_WAIT: Duration = Duration::from_millis(250);

/// For how long after such a wait has timed out the connection's other uploads are refused without one. So the
/// connection is read for three quarters of the time, and a retry that honours `Retry-After` may wait again.
pub const READ_AFTER_VAIN_PAUSE: Duration = SHARED_UPLOAD_MEMORY_WAIT.saturating_mul(3);

// The last request to be accepted at shutdown still has its 10 s.
const _: () = assert!(SHUTDOWN_GRACE.as_secs() + 10 < SHUTDOWN_TIMEOUT.as_secs());
// An upload gets its own answer before its connection counts as stalled.
const _: () =
    assert!(UPLOAD_MEMORY_WAIT.as_secs() + UPLOAD_TIMEOUT.as_secs() < STALL_TIMEOUT.as_secs());

/// When to look at sockets next. All threads choose the same moments, so that an idle machine wakes once for them all.
pub fn next_look_after(now: Instant) -> Instant {
    let into_period = now.0.as_nanos() % LOOK_AT_SOCKETS_EVERY.as_nanos();
    now + (LOOK_AT_SOCKETS_EVERY - Duration::from_nanos(into_period as u64))
}
