//! Every duration of the HTTP ports, and the relations between them.

use std::time::Duration;

use freshet_admission::Patience;
use freshet_door::{SHUTDOWN_TIMEOUT, STALL_TIMEOUT};

// Tokens and tenants.

/// How far ahead of this node's clock the clock of a token's issuer may be, as it may for `nbf`.
pub const ISSUER_CLOCK_LEEWAY: Duration = Duration::from_secs(60);

/// The least time between two fetches of an identity provider's keys. Anybody can make a node want
/// them, by sending a token that names an unknown key.
pub const PROVIDER_KEYS_FRESH_FOR: Duration = Duration::from_secs(2);

/// How often those keys are fetched in any case, so that one which is withdrawn is retired here too.
pub const REFETCH_PROVIDER_KEYS_EVERY: Duration = Duration::from_secs(60);

/// How long a node sleeps after a call for one of the cluster's own streams has failed.
pub const SYSTEM_STREAM_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How long a stored change of a subject's settings may take to come back to the node that made it.
/// A tail is promised its records within that time.
pub const APPLY_SETTINGS_TIMEOUT: Duration = Duration::from_secs(2);

/// For how long a node takes tokens after it has asked how far the revocations go. Each revocation takes as long.
pub const SETTINGS_LEASE: Duration = Duration::from_secs(2);

/// How long a revocation waits for the leases to end. The margin is for clocks that run at different rates.
pub const SETTINGS_LEASES_END_WITHIN: Duration =
    SETTINGS_LEASE.saturating_add(Duration::from_millis(100));

/// The age at which a request has that lease renewed, without waiting for the renewal.
pub const RENEW_SETTINGS_LEASE_AFTER: Duration = Duration::from_millis(500);

/// How long a renewal waits for the settings' own shard, before it also asks the beacons.
pub const ASK_BEACONS_AFTER: Duration = Duration::from_millis(500);

/// The same wait, if that shard has not answered the last renewal. Each request to an idle node waits as long.
pub const ASK_BEACONS_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// How long a request waits for a lease that has run out. It outlasts a failover, and a client is promised an
/// answer within 10 s.
pub const SETTINGS_LEASE_TIMEOUT: Duration = Duration::from_secs(9);

/// How long a revocation waits for the beacons. With the wait for the leases, it is within the 5 s that the
/// command line gives a node.
pub const RAISE_BEACONS_TIMEOUT: Duration = Duration::from_secs(2);

// A busy node keeps its lease without a break while the settings' shard is silent.
const _: () = assert!(
    RENEW_SETTINGS_LEASE_AFTER.as_millis() + 2 * ASK_BEACONS_AFTER.as_millis()
        < SETTINGS_LEASE.as_millis()
);

/// How often a node reports its use of the subjects' limits. A subject that begins on many nodes at
/// once can pass its limit for about two of these intervals.
pub const REPORT_LIMITS_EVERY: Duration = Duration::from_secs(1);

/// How long such a report counts unless another follows. It outlasts one that is lost.
pub const LIMIT_REPORT_LASTS: Duration = Duration::from_secs(3);

/// The retention of those reports, in seconds. Nobody reads an old one.
pub const LIMIT_REPORTS_KEPT_S: u64 = 600;

/// How often a node records its tenants' usage, and so how much of it a crash can lose.
pub const RECORD_USAGE_EVERY: Duration = Duration::from_secs(10);

/// How long a node that is leaving tries to record the last of the usage.
pub const LAST_USAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The retention of the usage, in seconds. It leaves a quarter's bills time to be disputed.
pub const USAGE_KEPT_S: u64 = 180 * 86_400;

// Load balancers.

/// The longest time between two health checks that a balancer can be set to. It is AWS's and Google's.
pub const HEALTH_CHECKS_COME_WITHIN: Duration = Duration::from_secs(300);

/// How often a node looks whether it is unready. It sends no client away before two looks in a row have said so.
pub const LOOK_AT_READINESS_EVERY: Duration = Duration::from_secs(1);

/// How often an unready node dismisses each connection. It bounds the handshakes of clients that come back to it.
pub const DISMISS_ALL_CLIENTS_EVERY: Duration = Duration::from_secs(2);

// Backpressure.

/// The least `Prefer: wait`, in seconds, with which a client counts as one that waits. It is the
/// time within which a request is promised an answer.
pub const PATIENT_FROM_S: u64 = 10;

/// How long a new tail waits for memory. Only an eviction can free any for it, and an eviction
/// takes less than this.
pub const TAIL_MEMORY_WAIT: Duration = Duration::from_millis(500);

/// The `Retry-After` of a refusal that is worth retrying, in seconds. It is the shortest wait that
/// the header can ask for.
pub const RETRY_AFTER_S: &str = "1";

// Request bodies.

/// How long the body of a refused batch call is waited for, to learn which streams it would have used.
pub const REFUSED_BODY_TIMEOUT: Duration = Duration::from_secs(5);

// The queue.

/// How long a request may wait for room in its owner's window. The relay then needs the rest of the 10 s within which a
/// request is promised an answer.
pub const OWNER_WINDOW_WAIT: Duration = Patience::Waits.longest_wait();

/// The most of a request's wait for CPU that counts towards its call's deadline.
pub const CPU_WAIT_BEFORE_DEADLINE: Duration = Duration::from_secs(1);

/// The most by which the arrivals of requests may differ whose calls share a deadline.
pub const SUBMISSION_SPAN: Duration = Duration::from_millis(100);

/// How long a producer's line waits for the retry of a request that was cancelled or refused, once its turn has come.
/// It outlasts a `Retry-After` and the usual pauses between retries.
pub const KEEP_PLACE_FOR: Duration = Duration::from_secs(5);

/// The longest `Retry-After` for a request that finds the queue full, in seconds.
pub const MAX_QUEUE_RETRY_AFTER_S: u32 = 10;

/// How often that wait is adjusted to the number of refusals.
pub const REFUSALS_COUNTED_FOR: Duration = Duration::from_millis(250);

/// How long a line waits after its retry, for those that were sent with it on other connections.
pub const GATHER_RETRIES_FOR: Duration = Duration::from_millis(20);

// Live reads.

/// The least time between two passes over a door's readers, in search of revoked tokens.
pub const TOKEN_SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// How long a long-poll waits for a record before it is answered with 204. It is under Envoy's 15 s for a whole
/// response. nginx can tell a frozen node only by its silence, so deploy/nginx.conf asks for less, with `X-Max-Silence`.
pub const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(12);

/// How long a live response has to end by itself after its token has, before it is cut off. A client that
/// reads needs only the time for the rest of one event.
pub const TOKEN_END_GRACE: Duration = Duration::from_secs(2);

/// The time between two comments in a response of server-sent events, unless `X-Max-Silence` asks for less. They keep a
/// proxy from taking a quiet stream for a dead node, as many do after 30 or 60 s.
pub const SSE_COMMENT_INTERVAL: Duration = Duration::from_secs(25);

/// How long a batch tail may be silent before it sends a keep-alive, by which its client tells
/// quiet streams from a dead node.
pub const TAIL_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// How long a batch tail holds its records back for the next start that counts from the end.
pub const TAIL_START_PATIENCE: Duration = Duration::from_secs(1);
/// How long a batch tail gathers updates after a frame that was not full. A WAL batch's updates arrive in
/// many parts, and a frame for each part would cost more than the updates in it.
pub const TAIL_FRAME_PAUSE: Duration = Duration::from_millis(1);

/// A watch sends its keep-alives up to this much early, at the same times as all others.
pub const KEEP_ALIVE_TICK: Duration = Duration::from_millis(100);

/// For how long a round of retries waits for its worker's next generation, which takes two commits, before it lets the
/// worker go on with its share.
pub const RETRY_ROUND_LINGER: Duration = Duration::from_secs(3);

/// How often a change feed sends its position, which is also its keep-alive.
pub const FEED_POSITION_INTERVAL: Duration = Duration::from_millis(500);

/// The seconds for which live reads get the same cursor, as the protocol recommends.
pub const CURSOR_INTERVAL_S: u64 = 20;

/// The most seconds by which a cursor jumps ahead of the one that its client sent, as the protocol
/// recommends.
pub const MAX_CURSOR_LEAP_S: u64 = 3600;

// Tokens and browsers.

/// How long a cached token may go unused before it is evicted ahead of all others. A client that is
/// still there makes requests far more often.
pub const TOKEN_STALE_AFTER: Duration = Duration::from_secs(600);

/// The seconds for which a browser may cache the response to a CORS preflight. No browser keeps it
/// for longer.
pub const PREFLIGHT_MAX_AGE_S: &str = "86400";

// Subscriptions.

/// The protocol's bounds and default for `lease_ttl_ms`.
pub const MIN_WAKE_LEASE: Duration = Duration::from_secs(1);
pub const MAX_WAKE_LEASE: Duration = Duration::from_secs(600);
pub const DEFAULT_WAKE_LEASE: Duration = Duration::from_secs(30);

/// How much longer than `lease_ttl_ms` a lease lasts. A worker learns of its lease only once that is
/// stored, and the node that ends the lease may have another clock.
pub const WAKE_LEASE_GRACE: Duration = Duration::from_secs(1);

/// How long a pull-wake waits for a claim before a new one is appended.
pub const UNCLAIMED_WAKE_LASTS: Duration = Duration::from_secs(60);

/// The protocol's bounds for the exponential backoff after a wake could not be delivered.
pub const MIN_WAKE_RETRY_PAUSE: Duration = Duration::from_secs(1);
pub const MAX_WAKE_RETRY_PAUSE: Duration = Duration::from_secs(60);

/// How long a webhook may take to answer, if its lease is shorter.
pub const MIN_WEBHOOK_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a subscription inspects the streams that it names and its pattern does not match.
pub const EXPLICIT_STREAM_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The pause before a subscription reads its feed while a wake is open. Without it, the saves for busy
/// streams could keep coming before the worker's.
pub const FEED_PAUSE_DURING_WAKE: Duration = Duration::from_secs(1);

/// How long after its last wake a subscription checks that the acknowledged streams could be read, and for how long it
/// waits for that check.
pub const LINK_SETTLING_TIME: Duration = Duration::from_secs(1);
/// How much older than a subscription a record must be to count as older, since they have their times from two clocks.
pub const SUBSCRIPTION_CLOCK_ERROR: Duration = Duration::from_secs(10);

/// For how long wakes that follow each other may keep a subscription from its feed.
pub const FEED_TURN_INTERVAL: Duration = Duration::from_secs(2);
/// For how long the next wake then waits for the feed, unless a matching change comes sooner.
pub const FEED_TURN: Duration = Duration::from_secs(1);

/// How often a subscription without changes saves its position, which bounds what a takeover reads.
pub const IDLE_SUBSCRIPTION_SAVE_INTERVAL: Duration = Duration::from_secs(300);

/// How often the coordinator checks that each subscription has a dispatcher, if no node leaves.
pub const TAKEOVER_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// How long after the loss of a node the coordinator searches for subscriptions of which it has no sign.
pub const SUBSCRIPTION_SEARCH_DELAY: Duration = Duration::from_secs(300);

/// How often each node looks for nodes that are cut off, and a paused subscription for its resumption.
/// Neither asks another node.
pub const DISPATCHER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// For how long a node must report an owner as unreachable before its dispatchers are replaced. An owner
/// that has failed is sealed sooner, so a failover moves none.
pub const DISPATCHER_CUT_OFF_AFTER: Duration = Duration::from_secs(5);

// The console.

/// How long the console's live tail waits for a record. The page's own timeout, in `api.js`, is
/// longer.
pub const CONSOLE_LONG_POLL_TIMEOUT: Duration = Duration::from_secs(4);

/// The least time between two comparisons of cluster maps. A comparison reads every shard, and a
/// large cluster's map can change all the time.
pub const HANDOFF_SCAN_INTERVAL: Duration = Duration::from_millis(100);

/// How old a node's oldest unfinished WAL write must be for the console to show the node as
/// stalled. Under load some write is always in flight, but not for this long.
pub const WAL_STALLED_AFTER: Duration = Duration::from_secs(1);

/// How often a node renews the latencies in its heartbeat. The console asks for them as often.
pub const LATENCY_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The least average time between two log lines about slow, or refused, requests of one kind.
pub const REQUEST_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// The least average time between two traces of usual requests, and between two of slow or refused ones.
pub const TRACE_INTERVAL: Duration = Duration::from_millis(10);

const PATIENT_MAX_WAIT_MS: u128 = Patience::Waits.longest_wait().as_millis();

// A long-poll of a quiet stream is never taken for an idle connection.
const _: () = assert!(LONG_POLL_TIMEOUT.as_millis() < STALL_TIMEOUT.as_millis());
// A request that queues for as long as it may is refused before a timeout ends it.
const _: () = assert!(PATIENT_MAX_WAIT_MS < PATIENT_FROM_S as u128 * 1000);
const _: () = assert!(PATIENT_MAX_WAIT_MS < SHUTDOWN_TIMEOUT.as_millis());

/// How long a batch tail waits for memory at the low priority of reading ahead, before it competes with responses.
pub const READ_AHEAD_WAIT: Duration = Duration::from_millis(100);
