//! Every timer of this crate, and how the timers relate.
//!
//! The failure detector's timers grow with the cluster, so they are `const fn`s of the number of
//! nodes. `freshet_node` asserts at compile time that they add up to the promised failover time.

use std::ops::Range;
use std::time::Duration;

/// How long a stream remembers a key, from its append's timestamp. A day is promised, and that counts from the
/// acknowledgement, which a failover or a slow store can delay.
pub const KEY_LIFETIME: Duration = Duration::from_secs(25 * 3600);

// The change feed.

/// A feed's position has one time for ranges whose times are this close. It allows for the half second
/// between an idle owner's promises, and for clocks that differ a little.
pub const FEED_JOIN_WITHIN: Duration = Duration::from_secs(2);
/// The default lease of a feed's worker, in seconds. It outlasts a failover, during which no commit gets through.
pub const DEFAULT_WORKER_LEASE_S: u32 = 15;
/// The longest lease of a feed's worker, in seconds, which is how long a dead one can hold its streams.
pub const MAX_WORKER_LEASE_S: u32 = 3600;

// Heartbeats.

/// The interval between a node's heartbeats in a cluster of up to 200 nodes.
pub const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Each node's contribution to the heartbeat interval of a larger cluster. It holds the database's
/// load to 2,000 heartbeats a second.
pub const HEARTBEAT_INTERVAL_PER_NODE: Duration = Duration::from_micros(500);

/// The interval between a node's heartbeats.
pub const fn heartbeat_interval(nodes: usize) -> Duration {
    longer(HEARTBEAT_INTERVAL_PER_NODE.saturating_mul(nodes as u32), MIN_HEARTBEAT_INTERVAL)
}

/// A node whose calls to the database take longer than this is slow to adopt shards, which takes some twenty
/// of them in a row.
pub const SLOW_DATABASE_ROUND_TRIP: Duration = Duration::from_millis(200);

// The failure detector.

/// How long a node that refuses connections must be silent to count as dead: two missed heartbeats.
pub const fn dead_after(nodes: usize) -> Duration {
    scaled(heartbeat_interval(nodes), 5, 2)
}

/// Replaces [`dead_after`] when only one node of several refuses connections: one missed heartbeat.
pub const fn sole_refuser_dead_after(nodes: usize) -> Duration {
    scaled(heartbeat_interval(nodes), 5, 4)
}

/// The heartbeat age at which a node is late: peers probe it, and it is given no shards.
pub const fn late_after(nodes: usize) -> Duration {
    heartbeat_interval(nodes).saturating_mul(5)
}

/// The allowance for one lost heartbeat: it takes a second to time out, and then the next one needs
/// time to arrive.
pub const LOST_HEARTBEAT_ALLOWANCE: Duration = Duration::from_millis(1500);

/// How long a node that does not refuse connections must be silent before it is sealed.
pub const fn silent_after(nodes: usize) -> Duration {
    heartbeat_interval(nodes).saturating_mul(3).saturating_add(LOST_HEARTBEAT_ALLOWANCE)
}

/// Replaces [`silent_after`] for a node that several peers cannot reach either, so that no lost heartbeat explains its
/// silence. It is over twice the stalls of half a second that shared hosts have.
pub const fn silent_to_all_after(nodes: usize) -> Duration {
    late_after(nodes).saturating_add(STALL_ALLOWANCE)
}

/// What is added to the age at which a node is first probed. Its probes have failed three times by then.
const STALL_ALLOWANCE: Duration = Duration::from_millis(700);

/// The lower bound of [`recently_alive_within`], so that one slow heartbeat hides no partition.
pub const MIN_RECENTLY_ALIVE_WITHIN: Duration = Duration::from_millis(500);

/// The greatest heartbeat age at which a node that peers cannot reach counts as partitioned from
/// them, and not as dead. It must be shorter than the time that peers take to report the node.
pub const fn recently_alive_within(nodes: usize) -> Duration {
    longer(scaled(heartbeat_interval(nodes), 3, 2), MIN_RECENTLY_ALIVE_WITHIN)
}

/// How long the store must answer none of a node's requests for the node to count as stalled. It is
/// longer than a slow request, and leaves time for a failover.
pub const STORE_STALL_TIMEOUT: Duration = Duration::from_millis(1200);

/// How long a node must be stalled, while the store answers another node, if those answers are slow
/// and take up to `latency`. A healthy node is silent for as long as one of them takes.
pub const fn slow_store_stall_timeout(latency: Duration) -> Duration {
    scaled(longer(latency, STORE_STALL_TIMEOUT), 5, 2)
}

/// How long a node's WAL must make no progress for the node to count as stalled, although the store
/// answers its other requests. It is long because a seal rarely helps a node that is only slow.
pub const WAL_STUCK_TIMEOUT: Duration = Duration::from_secs(6);

/// The least time for which the keys of a stuck WAL must have answered another node before its writer is sealed.
/// If they have only just healed, the writer needs it to repeat its requests, and to confirm its keys.
pub const STUCK_WAL_CATCHES_UP_WITHIN: Duration = Duration::from_millis(1800);

/// How long a living node must be impaired before it is sealed, while several nodes are in trouble.
/// The wait lets a brief outage of the store or the database pass without seals.
pub const WIDESPREAD_TROUBLE_TIMEOUT: Duration = Duration::from_millis(4800);

/// How long a node that reaches most of its peers must be cut from the others before it is sealed. TCP has sent a lost
/// request for a connection twice more by then.
pub const PARTIAL_ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);

/// A gap of this length in the reports of such a cut begins that time anew. One late heartbeat leaves a shorter gap.
pub const ISOLATION_FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// The window of the rate limit on seals of living nodes: a third of the cluster in this time. The
/// survivors have that long to take up the load before more is added.
pub const SEAL_RATE_WINDOW: Duration = Duration::from_secs(5);

// Failover.

/// How long after a mass failure the first node to restart is waited for, and after that one the others. Then the nodes
/// that are present take all shards, so that appends resume even if the others never return.
pub const RESTARTS_EXPECTED_WITHIN: Duration = Duration::from_secs(5);

/// The second wait ends early when no node has joined for this long. Machines that restart together join
/// close together, so the others are probably not coming.
pub const NEXT_RESTART_EXPECTED_WITHIN: Duration = Duration::from_secs(3);

/// The first wait lasts this long at most while the few nodes that are left are full with their clients alone. They could not
/// serve more shards in time, and would hand them on far more slowly than other nodes can adopt them.
pub const SWAMPED_SURVIVORS_WAIT: Duration = Duration::from_secs(60);

/// Survivors that are not so full wait only this much longer once others begin to return.
pub const RETURNS_PROLONG_WAIT_BY: Duration = Duration::from_secs(1);

/// Nodes that join later than this after a mass failure are not taken for its victims.
pub const RETURN_FOLLOWS_FAILURE_WITHIN: Duration = Duration::from_secs(300);

/// From when until when after their return a survivor that is still full closes its clients' connections. It takes a
/// balancer a second at least to notice the others.
pub const SHED_OTHERS_CLIENTS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(10);

/// How often it does so. The effect has shown in its load by then.
pub const SHED_OTHERS_CLIENTS_EVERY: Duration = Duration::from_secs(3);

/// How long each node in turn has to claim a recovery: just enough for the others to hear of a claim.
pub const fn recovery_claim_turn(nodes: usize) -> Duration {
    heartbeat_interval(nodes).saturating_mul(3)
}

/// How long a recovery runs before a second node hedges it. A healthy recovery is over by then.
pub const RECOVERY_HEDGE_DELAY: Duration = Duration::from_millis(1500);

// The number of writers.

/// How long the load must be above what the writers should take before more are added. The burst
/// that follows a failover or a move is over by then.
pub const ADD_WRITERS_AFTER: Duration = Duration::from_secs(3);

/// The same for an only writer that is nearly full. It is two samples of the load.
pub const HELP_ONLY_WRITER_AFTER: Duration = Duration::from_secs(1);

/// The time constant of the moving average of the writers' strain. It evens out checkpoints and compactions.
pub const STRAIN_AVERAGE_WINDOW: Duration = Duration::from_secs(10);

/// How long the backlog of a failover is given to clear, before it counts as load.
pub const FAILOVER_BACKLOG_CLEARS_WITHIN: Duration = Duration::from_secs(20);

/// For how long after a move the writers' strain is not counted. With [`ADD_WRITERS_AFTER`], it is about
/// as long as new owners take to catch up.
pub const STRAIN_COUNTS_AFTER_MOVE: Duration = Duration::from_secs(6);

/// How long fewer writers must have been enough before any is removed. One too many costs three cents
/// for this time, and a move delays its streams.
pub const REMOVE_WRITERS_AFTER: Duration = Duration::from_secs(120);

/// The same while the load still needs several writers, and so has not merely paused. Each one too many then takes PUTs
/// from the others, which delays every append.
pub const REMOVE_BUSY_WRITERS_AFTER: Duration = Duration::from_secs(30);

/// How long writers are kept that were needed again just after their removal. The demand may understate the work, so
/// the next removal may fail too.
pub const KEEP_RETURNED_WRITERS_FOR: Duration = Duration::from_secs(3600);

// Relief.

/// How long a node must have been much busier than its peers before it gives up work. A checkpoint, or a stall of its
/// host, is over by then.
pub const RELIEF_AFTER: Duration = Duration::from_secs(3);

/// The pause between the first groups of clients that a node dismisses, in which the effect of the last one shows.
pub const DISMISS_CLIENTS_EVERY: Duration = Duration::from_millis(1500);

/// How long a writer must have been much busier than the others before it first gives up shards, which delays their
/// streams. It has dismissed three groups of clients by then, which delays nobody.
pub const GIVE_UP_SHARDS_AFTER: Duration =
    RELIEF_AFTER.saturating_add(DISMISS_CLIENTS_EVERY.saturating_mul(3));

/// The longest pause between dismissals, while they do not help. After a calm of this length, the pauses are short again.
pub const LONGEST_DISMISSAL_PAUSE: Duration = Duration::from_secs(120);

/// Machines with shorter wake delays count as equally good.
pub const PROMPT_WAKE_DELAY_US: u16 = 250;

/// A shorter wake delay is no reason to give up work. This one adds about 15 ms to a writer's PUTs.
pub const HARMLESS_WAKE_DELAY_US: u16 = 1500;

/// The time constants of the two averages in a [`WakeDelay`](crate::cluster::WakeDelay).
pub const RECENT_WAKE_DELAY_WINDOW: Duration = Duration::from_secs(2);
pub const LASTING_WAKE_DELAY_WINDOW: Duration = Duration::from_secs(20);

/// How long a writer whose wake delay is twice the limit keeps its shards. By then its appends have lost about as
/// much time as a move costs them. A smaller excess is borne for longer in proportion, and a larger one for a third as long at least.
pub const REPLACE_LATE_WRITER_AFTER: Duration = Duration::from_secs(8);

/// How long a node must have had room before it takes back one more part of its weight.
pub const REGAIN_WEIGHT_EVERY: Duration = Duration::from_secs(20);

// Streams with a TTL or a retention.

/// The time within which a call is answered, or fails. So a write that is found in a WAL is acknowledged within
/// this time, or never.
pub const CALL_ENDS_WITHIN: Duration = Duration::from_secs(10);

/// The least time that a stream must have had no readers before their departure is logged. It spans
/// the gap between two long-polls, however short the TTL is.
pub const MIN_TAIL_LINGER: Duration = Duration::from_secs(1);

/// The most by which a stream outlives its TTL, in return for not logging every use.
pub const MAX_TTL_SLACK: Duration = Duration::from_secs(600);

/// All nodes make a step of the cluster's time within this. One that is later records its own step.
pub const CLOCK_STEP_SPREAD: Duration = Duration::from_secs(10);
/// The longest that a fixed expiry waits for the correction of clocks that have all jumped over it.
pub const LONGEST_CLOCK_DOUBT: Duration = Duration::from_secs(86_400);
/// An outage of this length may be a short stop in which all clocks have jumped. Nobody could correct a smaller jump in time.
pub const SHORTEST_DOUBTED_STOP: Duration = Duration::from_secs(600);

// Stronger evidence of death needs less silence, and a node is probed before its silence seals it.
const _: () = assert!(sole_refuser_dead_after(1).as_millis() > heartbeat_interval(1).as_millis());
const _: () = assert!(sole_refuser_dead_after(1).as_millis() < dead_after(1).as_millis());
const _: () = assert!(dead_after(1).as_millis() < late_after(1).as_millis());
const _: () = assert!(silent_to_all_after(1).as_millis() < silent_after(1).as_millis());
const _: () = assert!(late_after(1000).as_millis() < silent_after(1000).as_millis());
// `NodeReport::may_be_stuck` subtracts twice the first from the second.
const _: () = assert!(2 * STORE_STALL_TIMEOUT.as_millis() < WAL_STUCK_TIMEOUT.as_millis());
// Widespread trouble must delay a seal, not hasten it.
const _: () = assert!(silent_after(1000).as_millis() < WIDESPREAD_TROUBLE_TIMEOUT.as_millis());
const _: () = assert!(STORE_STALL_TIMEOUT.as_millis() < WIDESPREAD_TROUBLE_TIMEOUT.as_millis());

/// `Duration::max`, for constants.
pub const fn longer(a: Duration, b: Duration) -> Duration {
    if a.as_nanos() > b.as_nanos() { a } else { b }
}

/// `duration * times / over`, for constants.
pub const fn scaled(duration: Duration, times: u32, over: u32) -> Duration {
    duration.saturating_mul(times).checked_div(over).expect("the divisor is not zero")
}
