//! The client's timers: defaults, timeouts, the failure detector, and retries.

use std::time::Duration;

/// The default of [`crate::Config::patience`]. It outlasts several failovers in a row.
pub const DEFAULT_PATIENCE: Duration = Duration::from_secs(60);
/// The default of [`crate::ProducerConfig::linger`]. It is small beside a write to the bucket.
pub const DEFAULT_LINGER: Duration = Duration::from_millis(5);
/// The default of [`crate::ProducerConfig::slow_call`]. It is well above an append's usual latency.
pub const DEFAULT_SLOW_CALL: Duration = Duration::from_millis(500);

/// A producer remembers an idle stream's opening for between one and two of these.
pub const OPENINGS_GENERATION: Duration = Duration::from_secs(600);

/// How often a feed's worker saves its position and renews its lease.
pub const WORKER_COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// The timeout for getting a connection. Nothing has been sent yet, so another node can be tried.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a request waits for a new connection's limit on requests, before another is opened for it.
pub const SETTINGS_COME_WITHIN: Duration = Duration::from_millis(500);
/// How often it looks meanwhile. hyper tells nobody when settings come.
pub const LOOK_FOR_SETTINGS_EVERY: Duration = Duration::from_millis(1);
/// The timeout for the head of a response, and for each later part of it. A node may hold a request
/// for 10 s, and sends something on a tail every 5 s.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// How often the client fetches the cluster map, and probes the nodes that have failed. A stale map
/// only costs a hop, since any node relays.
pub const REFRESH_ROUTES_EVERY: Duration = Duration::from_secs(2);

/// How long a standby may hold a thin call before that is sent to its owner. It outlasts a shard's move.
pub const RELAY_PATIENCE: Duration = Duration::from_secs(2);

/// The silence, with a request open, after which hyper sends a ping.
pub const PING_AFTER: Duration = Duration::from_millis(500);
/// The silence after which the ping is overdue, and the client dials a second connection.
pub const PROBE_AFTER: Duration = Duration::from_secs(1);
/// The silence on both connections after which the node counts as frozen. That is a little after
/// its peers have sealed it, and before its shards have new owners.
pub const FROZEN_AFTER: Duration = Duration::from_millis(2250);
/// For how long an answer shows that a node has survived the failure of another. It is less than the
/// time that it takes to notice a failure.
pub const JUST_ANSWERED_WITHIN: Duration = Duration::from_secs(1);
const _: () = assert!(JUST_ANSWERED_WITHIN.as_millis() < CONNECT_TIMEOUT.as_millis());
const _: () = assert!(JUST_ANSWERED_WITHIN.as_millis() < FROZEN_AFTER.as_millis());
/// The tick in which the failure detector counts silence.
pub const CHECK_SILENCE_EVERY: Duration = Duration::from_millis(250);

// Each step of the failure detector gets a tick or more to bring an answer before the next.
const _: () =
    assert!(PING_AFTER.as_millis() + CHECK_SILENCE_EVERY.as_millis() <= PROBE_AFTER.as_millis());
const _: () =
    assert!(PROBE_AFTER.as_millis() + CHECK_SILENCE_EVERY.as_millis() <= FROZEN_AFTER.as_millis());
const _: () = assert!(FROZEN_AFTER.as_millis() < RESPONSE_TIMEOUT.as_millis());

/// The pause before a call's first retry, which doubles with each further one.
pub const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// The cap on that pause, so that a call goes through soon after a failover has ended.
pub const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The least time without any success after which a call that waited its turn fails unsent, however
/// little patience it has.
pub const SHORTEST_STALL: Duration = Duration::from_secs(1);
/// How often one retry may go although the retry budget is empty, so that the client finds out when
/// the cluster has recovered.
pub const FREE_RETRY_EVERY: Duration = Duration::from_millis(100);
/// How often the client reads the clock, to notice that its process has stood still.
pub const CHECK_STILLNESS_EVERY: Duration = Duration::from_millis(500);
/// A longer time between two such readings shows that the process was not running.
pub const STOOD_STILL_AFTER: Duration = CHECK_STILLNESS_EVERY.saturating_mul(3);

/// How long one request of a tail holds its deliveries back for the starts of the others. Their owners
/// may be away, and a healthy owner's records are due within 2 s.
pub const TAIL_START_PATIENCE: Duration = Duration::from_secs(1);
/// The first pause of a worker whose share is due to change, for the changes that it has in hand.
pub const FIRST_HANDOVER_PAUSE: Duration = Duration::from_secs(2);
