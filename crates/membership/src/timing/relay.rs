//! The timers of the relay, and of the links between relays and owners.

use std::time::Duration;

use freshet_core::timing::CALL_ENDS_WITHIN;

// Calls.

/// How long after its request arrived a call fails, if it has no answer. It is a little under the
/// 10 s within which a client is promised one, because deadlines are checked only periodically.
pub const CALL_DEADLINE: Duration = Duration::from_millis(9500);
/// The time that an append needs to become durable, with a margin. A deferred call with less left is
/// refused. A new call always gets this long, even if its answer then comes after the 10 s: its
/// request was slow to upload or has queued for CPU, and a refusal would only make it start again.
pub const MIN_CALL_TIME: Duration = Duration::from_millis(1500);
/// For how long after its sending an owner may decide a change. An isolated node must wait this long before
/// it answers, and the rest of the 10 s is for the client's retry elsewhere. A change that its owner
/// refuses for this is sent again.
pub const CHANGE_LEASE: Duration = Duration::from_secs(7);
/// How long a producer's append waits in all, for an owner that is working off a backlog. Many proxies wait a minute.
pub const LONGEST_RENEWED_WAIT: Duration = Duration::from_secs(50);
/// Its deadline is renewed once it is this near. What is left otherwise suffices for a move of its shard.
pub const RENEW_DEADLINE_WITHIN: Duration = Duration::from_secs(5);
/// An owner counts as working for so long after a batch of its WAL has become durable.
pub const WORKING_WAL_ADVANCES_WITHIN: Duration = Duration::from_secs(3);

// The maintenance loop, which sends held calls and enforces deadlines.

/// The shortest time between two runs of the loop, so that a burst of wake-ups causes one scan.
pub const MAINTENANCE_DEBOUNCE: Duration = Duration::from_millis(5);
/// The interval while calls are held, which is the delay that the relay adds to a handoff. A large
/// cluster stretches it, as far as [`MAINTENANCE_IDLE_INTERVAL`].
pub const MAINTENANCE_BUSY_INTERVAL: Duration = Duration::from_millis(20);
/// The interval while no call is held, and the age at which a scan of all calls is repeated.
pub const MAINTENANCE_IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// How long the database may be silent before the relay asks its peers for the cluster map. A large
/// cluster stretches it.
pub const ASK_PEERS_FOR_MAP_AFTER: Duration = Duration::from_millis(250);

// Backpressure from owners.

/// The shortest time from one window of deferred calls to the next: about one WAL batch.
pub const PACER_ROUND: Duration = Duration::from_millis(20);
/// The same after a refusal: about the time for which a call occupies an owner's WAL or memory.
pub const PACER_PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(100);
/// A window that the owner takes longer than this to read is too large, and the next is halved.
pub const PACER_SLOW_ROUND: Duration = Duration::from_millis(200);
/// How long calls are still paced after a refusal or a slow round, although none is left over. It
/// outlasts the owner's own backpressure, whose end the relay cannot see.
pub const PACER_LINGER: Duration = Duration::from_secs(3);

/// How much of an outage's held changes is sent at once when it ends. A shorter outage needs no catch-up.
pub const CATCH_UP_FIRST_STEP: Duration = Duration::from_secs(1);
/// The longest delay of a catch-up. It leaves a change the time to load its stream and to become durable.
pub const CATCH_UP_MAX_DELAY: Duration = Duration::from_secs(7);

// Tails, listings and forks.

/// How often a read that must not wait for an owner looks whether its owner is still within reach.
pub const TAIL_ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The bounds of a quiet tail's wait before it asks whether its stream's `expires_at` has passed. The
/// owner's clock may be behind, and this node's may be set forward.
pub const SHORTEST_EXPIRY_WAIT: Duration = Duration::from_millis(500);
pub const LONGEST_EXPIRY_WAIT: Duration = Duration::from_secs(3600);

/// How long a stream's subscription outlasts a long-poll, for the next. It covers a client's round trip.
pub const SUBSCRIPTION_LINGER: Duration = Duration::from_millis(250);
/// The mean pause before a tail repeats a read that was refused. Each pause is jittered by half.
pub const TAIL_RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long an interrupted reader has to subscribe again before the relay does so for it, and the
/// pause between the relay's attempts.
pub const RESUBSCRIBE_PAUSE: Duration = Duration::from_secs(1);
/// The pause before a listing asks again for the parts that no owner has answered. A large cluster
/// stretches it.
pub const LIST_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often a list request checks whether its link has closed, since that wakes nobody.
pub const LIST_LINK_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How often a feed checks its polls' links, and sends again the polls that were refused.
pub const FEED_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// About how long a live view waits before it repeats reads that were refused.
pub const VIEW_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// After a listing, a live view makes no other for twice as long as that took, and at most for this long.
pub const LONGEST_VIEW_LISTING_PAUSE: Duration = Duration::from_millis(500);
/// How often a subscription's feed tries a damaged shard again. Each try spoils one poll of that shard's owner.
pub const FEED_DAMAGE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How long pauses of a feed may keep an owner from being heard, before it is polled ahead of the others.
pub const FEED_OWNER_NEGLECT: Duration = Duration::from_secs(2);
/// How long the others then wait for it at most. An owner without changes answers in half of that.
pub const FEED_OWNER_TURN: Duration = Duration::from_secs(1);
/// How long a feed waits for the response to a poll, on a link that stays open.
pub const FEED_POLL_DEADLINE: Duration = Duration::from_secs(30);
/// How often a node reads a group whose lag it reports, if none of the group's commits comes its way.
pub const GROUP_LAG_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The shortest time between two of a node's commands to keep tombstones for its feeds.
pub const TOMBSTONE_CLAIM_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// The pause before an erasure asks an owner again, whose map may be ahead of the relay's or behind it.
pub const ERASURE_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The pause before an owner is asked again to undo a deletion that is not in its runs yet.
pub const UNDELETE_RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The pause between rounds of fork reference checks, which keeps them from displacing clients.
pub const FORK_REF_CHECK_PAUSE: Duration = Duration::from_millis(20);
/// The same after a round in which a check failed, most likely because of a failover.
pub const FORK_REF_CHECK_PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// The shortest time between two notes of how far each shard has got.
pub const NOTE_PROGRESS_EVERY: Duration = Duration::from_millis(100);
/// For a request that is submitted so soon after its arrival, the shards' present progress stands for that at its arrival.
/// The owner's own record of its last events covers the time in between.
pub const JUST_ARRIVED_WITHIN: Duration = Duration::from_millis(10);
/// A relay reads an owner's clock by the quickest stamp of the last one or two such periods.
pub const QUICKEST_STAMP_PERIOD: Duration = Duration::from_secs(5);
/// Two nodes' times that are so close have no known order, since each stamp between them is in whole milliseconds.
pub const SAME_MOMENT_WITHIN: Duration = Duration::from_millis(3);
/// A cluster of version 3 does not store when its streams began. A change whose check needs that is refused from this age on.
pub const UNCHECKED_CHANGE_REFUSED_AFTER: Duration = Duration::from_millis(1500);

// The liveness of peers, counted in ticks.

/// The unit in which a peer's silence is counted. Ticks, unlike a clock, stop while this node is
/// paused or starved, so a node that is late itself is slow to accuse others (as in Lifeguard).
pub const PEER_TICK: Duration = Duration::from_millis(200);
/// Ticks of silence after which a peer is probed. A healthy peer answers a ping within one.
pub const PROBE_AFTER_TICKS: u32 = 2;
/// Ticks with a ping unanswered after which new calls are held instead of sent. A held call is
/// known to have had no effect, whereas one that is sent to a dead peer is in doubt.
pub const HOLD_CALLS_AFTER_TICKS: u32 = 3;
/// Ticks of silence after which a peer is reported as suspected, ahead of being unreachable.
pub const SUSPECTED_AFTER_TICKS: u32 = UNREACHABLE_AFTER_TICKS / 2;
/// Ticks of silence after which a peer is reported as unreachable, and an attempt to connect to it
/// is started afresh.
pub const UNREACHABLE_AFTER_TICKS: u32 = 6;
/// Ticks for which any bytes count as a sign of life in place of a pong, which can be stuck behind
/// large answers.
pub const PONG_OVERDUE_TICKS: u32 = 5;
/// Ticks with a ping unanswered after which a link is closed. It is long, because closing a link
/// puts its calls in doubt and interrupts its readers. It is longer than P3's 2 s on purpose: for
/// that long, a dead link looks like one whose ping waits behind a large append or a retransmission.
pub const LINK_BROKEN_AFTER_TICKS: u32 = 15;
/// Ticks without a link after which a peer is unreachable, although it is well by its probe. They cover two attempts
/// to connect.
pub const LINKLESS_AFTER_TICKS: u32 = 2 * UNREACHABLE_AFTER_TICKS + 1;
/// Ticks without a byte on a link after which its tails move to another, if the peer answers its probe.
pub const MOVE_TAILS_AFTER_TICKS: u32 = HOLD_CALLS_AFTER_TICKS;
/// Ticks without a pong after which a link seems jammed, if its owner is receiving without a break.
pub const JAMMED_AFTER_TICKS: u32 = 3;
/// Ticks for which an owner's report of that counts. It is repeated about once in a tick.
pub const JAM_REPORT_LASTS_TICKS: u32 = 3;
/// Ticks without a pong after which a jammed link is closed. The calls ahead of its ping have expired by then.
pub const JAM_EXPIRED_AFTER_TICKS: u32 =
    CALL_DEADLINE.as_millis().div_ceil(PEER_TICK.as_millis()) as u32;
/// How long a tail link outlasts a jam. Its end interrupts the tails, and the next jam may follow soon.
pub const JAM_LINGER: Duration = Duration::from_secs(3);
/// Ticks without a call or an update after which a link is closed, unless its peer is a standing one.
pub const LINK_UNUSED_AFTER_TICKS: u32 = 450;
/// The most ticks between two pings on an idle link, which a node with many links waits.
pub const MAX_PING_INTERVAL_TICKS: u32 = 25;
/// The same for a link that carries tails, whose death must be noticed in time for them.
pub const MAX_TAILED_PING_INTERVAL_TICKS: u32 = 4;
/// Ticks without an answer after which a probe replaces its connection.
pub const PROBE_RECONNECT_AFTER_TICKS: u32 = 6;
/// Ticks for which a probe goes on after it was last asked for, so that its connection is reused.
pub const PROBE_LINGER_TICKS: u32 = 15;
/// The shortest time between the first attempts to connect to a peer, which may be about to listen.
pub const FAST_REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// Added between later attempts, so that there is one in each tick.
pub const SLOW_REDIAL_PAUSE: Duration = PEER_TICK.saturating_sub(FAST_REDIAL_INTERVAL);
/// How long a node may reach no peer before it concludes that it is the one that is isolated. It counts
/// from when the peers became unreachable. In a cluster of up to 200 nodes, peers that had really
/// failed would have been sealed by then. A larger cluster seals more slowly, but there a node that
/// reaches none of its peers is far more likely to be at fault, and its clients should not wait.
pub const ISOLATED_AFTER: Duration = Duration::from_millis(1500);

// Connections between nodes.

/// How long an incoming connection has to authenticate. Until then it may be anybody's.
pub const PEER_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often an owner checks that a link has brought any bytes, and closes it if not.
pub const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an owner's packets may go without a reaction before it tells the relay that it hears nothing. A
/// relay reacts within a tick.
pub const REPORT_SILENCE_AFTER: Duration = PEER_TICK.saturating_mul(2);
/// How long an owner keeps a link whose relay neither takes the bytes that wait for it nor sends any. It
/// is as long as a relay keeps a silent link.
pub const LINK_STALL_TIMEOUT: Duration = PEER_TICK.saturating_mul(LINK_BROKEN_AFTER_TICKS);
/// How long a large call may wait for room at its owner before it is refused. The calls and pings behind
/// it on its link wait too.
pub const CALL_ROOM_TIMEOUT: Duration = PEER_TICK;
/// A link gets reserved room only for a message that it would carry within this time, at its last speed.
pub const LINK_RESERVE_TIME: Duration = Duration::from_millis(500);
/// How long the answering end keeps a probe's connection that has fallen silent.
pub const PROBE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest time between two writes on a busy link. System calls are most of what relaying
/// costs, and the store takes a hundred times as long.
pub const PACKET_COALESCING_DELAY: Duration = Duration::from_micros(500);
/// The longest that a relay gathers appends for an owner's next WAL batch. It covers the default
/// interval between batches. At a longer one, appends that need a GET would wait too long.
pub const MAX_GATHERING_DELAY: Duration = Duration::from_millis(20);
/// How late a timer may fire on an idle machine.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A packet that takes longer than this to write has had to wait for the link.
pub const PROMPT_WRITE: Duration = Duration::from_millis(1);
/// How long one message that is not sent as bulk should hold up the messages behind it.
pub const LINK_QUANTUM: Duration = Duration::from_millis(100);

const _: () = {
    assert!(CALL_DEADLINE.as_millis() < CALL_ENDS_WITHIN.as_millis());
    assert!(MIN_CALL_TIME.as_millis() < CALL_DEADLINE.as_millis());
    assert!(CHANGE_LEASE.as_millis() + MIN_CALL_TIME.as_millis() < CALL_DEADLINE.as_millis());
    assert!(CATCH_UP_MAX_DELAY.as_millis() + MIN_CALL_TIME.as_millis() < CALL_DEADLINE.as_millis());
    assert!(MAINTENANCE_BUSY_INTERVAL.as_millis() <= MAINTENANCE_IDLE_INTERVAL.as_millis());
    assert!(PACER_ROUND.as_millis() < PACER_SLOW_ROUND.as_millis());

    // A peer is probed before it is accused, and accused before its link is closed.
    assert!(PROBE_AFTER_TICKS < SUSPECTED_AFTER_TICKS);
    assert!(UNREACHABLE_AFTER_TICKS < LINK_BROKEN_AFTER_TICKS);
    // A tail on a dead link moves in time for P3's 2 s, and after the probe has had a tick.
    let tails_move =
        PEER_TICK.saturating_mul(MAX_TAILED_PING_INTERVAL_TICKS + MOVE_TAILS_AFTER_TICKS);
    assert!(tails_move.as_millis() <= 1500 && PROBE_AFTER_TICKS < MOVE_TAILS_AFTER_TICKS);
    // A call on a dead link is taken back in time to be sent again.
    let link_broken = PEER_TICK.saturating_mul(LINK_BROKEN_AFTER_TICKS);
    assert!(link_broken.as_millis() + MIN_CALL_TIME.as_millis() < CALL_DEADLINE.as_millis());
    // The answering end does not close a connection whose dialling end is healthy.
    let ping_interval = PEER_TICK.saturating_mul(MAX_PING_INTERVAL_TICKS);
    assert!(2 * ping_interval.as_millis() < LINK_IDLE_TIMEOUT.as_millis());
    let probe_reconnect = PEER_TICK.saturating_mul(PROBE_RECONNECT_AFTER_TICKS);
    assert!(probe_reconnect.as_millis() < PROBE_IDLE_TIMEOUT.as_millis());
};

/// The least time between two attempts to find that a silent node's address refuses connections.
pub const VACANCY_CHECK_PAUSE: Duration = Duration::from_millis(250);

// Refusals.

/// The `Retry-After` that a client gets for a call that the relay refuses.
pub const REFUSED_CALL_RETRIED_AFTER: Duration =
    Duration::from_secs(freshet_admission::MIN_RETRY_AFTER_S as u64);
/// The longest `Retry-After` for which a TTL is renewed. A longer one comes from a lasting overload, which has no
/// CPU to spare for renewals.
pub const LONGEST_WAIT_FOR_RENEWAL: Duration =
    Duration::from_secs(freshet_admission::MAX_RETRY_AFTER_S as u64);
/// The interval between the rounds in which a node renews the TTLs that refused requests would have.
pub const RENEWAL_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// How long after its `Retry-After` a client's next request may take to count, if that is refused and renewed too.
pub const RETRY_ARRIVES_WITHIN: Duration = Duration::from_secs(2);
