//! Every timer of the node, in one file for each of its three parts, and compile-time assertions of
//! how the timers add up to the times in `docs/promises.md`.
//!
//! Each sum is of the longest waits on one path. It leaves out the time that requests to the store and
//! the database take, for which the rest of the promised time remains. Some timers grow with the
//! cluster, so each sum is given for two sizes. Up to 200 nodes, the heartbeat interval is constant.
//!
//! | Path | 200 nodes | 1,000 nodes | Limit |
//! |---|---|---|---|
//! | **P3.** A reader subscribes again and gets a record | 1.7 s | 1.8 s | 2 s |
//! | **P4.** Failover of an owner that has died | 2.4 s | 4.9 s | 9.5 s |
//! | ... that is paused, or cut off from the database | 4.0 s | 6.7 s | 9.5 s |
//! | ... that is cut off from its peers | 3.5 s | 5.4 s | 9.5 s |
//! | ... that is cut off from the store | 5.9 s | 7.8 s | 9.5 s |
//! | ... that is impaired while several other nodes are | 7.0 s | 8.5 s | 9.5 s |
//! | ... whose WAL is stuck | 8.3 s | 10.2 s | 9.5 s up to 500 nodes, then 12 s |
//! | ... whose request threads have hung | 8.5 s | 11.2 s | The same |
//! | Restart of a whole cluster, some of whose nodes never return | 8.0 s | 10.7 s | The same |
//! | **P4.** A held call is refused, if no failover has come in time | 9.8 s | 9.8 s | 10 s |
//!
//! A failover must fit within the relay's [`CALL_DEADLINE`] for the calls that it holds to succeed.
//! Each failover's sum allows for one recovery that is slow and has to be hedged.

pub mod control;
pub mod owner;
pub mod relay;

use std::time::Duration;

use freshet_admission::{MIN_RETRY_AFTER_S, Patience};
use freshet_core::timing::{
    LOST_HEARTBEAT_ALLOWANCE, RECOVERY_HEDGE_DELAY, RESTARTS_EXPECTED_WITHIN, STORE_STALL_TIMEOUT,
    WAL_STUCK_TIMEOUT, WIDESPREAD_TROUBLE_TIMEOUT, dead_after, heartbeat_interval,
    recently_alive_within, silent_after, slow_store_stall_timeout,
};

use self::control::{
    BACKUP_COORDINATOR_DELAY, DATABASE_TIMEOUT, HUNG_TICK_DELAY, PAUSE_DETECTOR_TICK,
    SLOW_MAP_QUERY, idle_map_query_interval, longest_detector_sleep, map_query_interval,
};
use self::owner::{
    LIST_TIMEOUT, READER_RECONNECT_GRACE, REORDER_TIMEOUT, WAL_HEDGE_AFTER, WAL_MAX_INTERVAL,
};
use self::relay::{
    CALL_DEADLINE, ISOLATED_AFTER, LINK_BROKEN_AFTER_TICKS, LINK_QUANTUM, MAINTENANCE_DEBOUNCE,
    MAINTENANCE_IDLE_INTERVAL, MAX_PING_INTERVAL_TICKS, MIN_CALL_TIME, PEER_TICK, TAIL_RETRY_PAUSE,
    UNREACHABLE_AFTER_TICKS,
};

/// P3: the time within which a tailing reader gets an acknowledged record.
const PROMISED_TAIL_DELAY: Duration = Duration::from_secs(2);
/// P4: the longest time for which appends may be refused during a handoff.
const PROMISED_HANDOFF_TIME: Duration = Duration::from_secs(10);
/// The exception to P4, for three kinds of failure in a cluster of 500 to 1,000 nodes.
const PROMISED_SLOWEST_HANDOFF_TIME: Duration = Duration::from_secs(12);
/// The exception to P3: how long it may take to give up a link that has died without a word.
const PROMISED_DEAD_LINK_TIME: Duration = Duration::from_secs(8);

/// The silence after which a node reports a peer as unreachable.
const PEER_UNREACHABLE_AFTER: Duration = PEER_TICK.saturating_mul(UNREACHABLE_AFTER_TICKS);

// The rows of the table. All sums are in milliseconds.
const _: () = {
    assert_promises(200);
    assert_promises(1000);
    assert_slowest_failovers(500, CALL_DEADLINE);
    assert_slowest_failovers(1000, PROMISED_SLOWEST_HANDOFF_TIME);
};

/// The failovers that wait longest for their evidence. Shorter waits would seal nodes that are only
/// busy or slow, so a very large cluster is promised more time instead.
const fn assert_slowest_failovers(nodes: usize, limit: Duration) {
    let stuck_wal = ms(WAL_STUCK_TIMEOUT) + ms(heartbeat_interval(nodes));
    assert!(failover(nodes, stuck_wal) < ms(limit));
    let hung = ms(PAUSE_DETECTOR_TICK) + ms(HUNG_TICK_DELAY) + ms(silent_after(nodes));
    assert!(failover(nodes, hung) < ms(limit));
    assert!(mass_restart(nodes) < ms(limit));
}

const fn assert_promises(nodes: usize) {
    let heartbeat = ms(heartbeat_interval(nodes));

    // The reader's longest pause, a read barrier that falls back on a hedged WAL batch, and the link.
    let retry = ms(TAIL_RETRY_PAUSE) * 3 / 2;
    let slow_query = ms(SLOW_MAP_QUERY) + ms(map_query_interval(nodes));
    let batch = ms(WAL_MAX_INTERVAL) + ms(WAL_HEDGE_AFTER);
    assert!(retry + slow_query + batch + ms(LINK_QUANTUM) < ms(PROMISED_TAIL_DELAY));

    // A complaint reaches the failure detector with a heartbeat. Before it seals a stalled node, the
    // detector waits for up to two more stall timeouts, to see that the store works for others.
    let limit = ms(CALL_DEADLINE);
    assert!(failover(nodes, ms(dead_after(nodes))) < limit);
    assert!(failover(nodes, ms(silent_after(nodes))) < limit);
    assert!(failover(nodes, ms(PEER_UNREACHABLE_AFTER) + heartbeat) < limit);
    assert!(failover(nodes, 3 * ms(STORE_STALL_TIMEOUT) + heartbeat) < limit);
    assert!(failover(nodes, ms(slow_store_stall_timeout(STORE_STALL_TIMEOUT)) + heartbeat) < limit);
    assert!(failover(nodes, ms(WIDESPREAD_TROUBLE_TIMEOUT)) < limit);
    // An owner ends its epoch if the proof of a handoff's checkpoint does not come.
    let late_proof = ms(owner::UPLOAD_PROOF_PATIENCE) + ms(owner::HANDOFF_PROOF_TIMEOUT);
    assert!(failover(nodes, late_proof) < limit);

    // A node that its peers cannot reach is taken to be isolated only if it is still heartbeating.
    assert!(ms(recently_alive_within(nodes)) < ms(PEER_UNREACHABLE_AFTER));
}

/// The time from a failure until relays send calls to the new owners, if the evidence for a seal
/// takes `detection` to arise.
const fn failover(nodes: usize, detection: u128) -> u128 {
    detection + heartbeat_read_delay(nodes) + ms(RECOVERY_HEDGE_DELAY) + map_delay(nodes)
}

/// The time from the first node's restart until every shard has an owner, if the coordinator is stuck.
const fn mass_restart(nodes: usize) -> u128 {
    let sealed = ms(silent_after(nodes)) + heartbeat_read_delay(nodes);
    sealed + ms(RESTARTS_EXPECTED_WITHIN) + ms(BACKUP_COORDINATOR_DELAY) + map_delay(nodes)
}

/// The longest time between two reads of the heartbeats by the coordinator, with their jitter.
const fn heartbeat_read_delay(nodes: usize) -> u128 {
    let interval = heartbeat_interval(nodes);
    ms(interval) * 3 / 2 + ms(longest_detector_sleep(interval))
}

/// The longest time until an idle new owner has read a change of the map, and a relay has acted on it.
const fn map_delay(nodes: usize) -> u128 {
    ms(idle_map_query_interval(map_query_interval(nodes))) + ms(MAINTENANCE_IDLE_INTERVAL)
}

// Relations between the timers of different parts.
const _: () = {
    // The relay notices a deadline at its next scan, in a cluster of any size.
    let next_scan = ms(MAINTENANCE_IDLE_INTERVAL) + ms(MAINTENANCE_DEBOUNCE);
    assert!(ms(CALL_DEADLINE) + next_scan < ms(PROMISED_HANDOFF_TIME));
    // A request that has queued for as long as it may is still answered by the usual deadline.
    assert!(ms(Patience::Waits.longest_wait()) + ms(MIN_CALL_TIME) <= ms(CALL_DEADLINE));
    // An out-of-order append outlasts the retry of a predecessor that its owner has refused.
    assert!(ms(REORDER_TIMEOUT) > 1000 * MIN_RETRY_AFTER_S as u128);
    // Its longest wait ends within its lease, of which the allowance for drift takes a tenth.
    assert!(
        ms(REORDER_TIMEOUT) + ms(owner::REORDER_MAX_EXTENSION) < ms(relay::CHANGE_LEASE) * 9 / 10
    );
    // A node whose peers have all failed hears of their seals before it takes itself to be isolated.
    // The first tick of a silence is counted when the ping is sent.
    let isolated = ms(PEER_UNREACHABLE_AFTER) - ms(PEER_TICK) + ms(ISOLATED_AFTER);
    assert!(ms(silent_after(200)) + heartbeat_read_delay(200) + map_delay(200) < isolated);
    // One lost heartbeat times out early enough for the next to prevent a seal.
    assert!(ms(DATABASE_TIMEOUT) < ms(LOST_HEARTBEAT_ALLOWANCE));
    // An owner does not give up on a listing while the relay still waits for it.
    assert!(ms(LIST_TIMEOUT) >= ms(CALL_DEADLINE));
    // A feed gives up on a poll only after its owner has, and idle owners' watermarks can be joined.
    assert!(ms(owner::FEED_POLL_TIMEOUT) < ms(relay::FEED_POLL_DEADLINE));
    assert!(2 * ms(owner::FEED_POLL_WAIT) < ms(freshet_core::timing::FEED_JOIN_WITHIN));
    // A refused poll is sent again at the second check after its refusal, at the latest.
    assert!(2 * ms(relay::FEED_CHECK_INTERVAL) < ms(owner::FEED_POLL_RETURN));
    // An idle link that has died is found by its next ping.
    let dead_link = PEER_TICK.saturating_mul(MAX_PING_INTERVAL_TICKS + LINK_BROKEN_AFTER_TICKS);
    assert!(ms(dead_link) <= ms(PROMISED_DEAD_LINK_TIME));
    // A stream with a TTL does not expire under readers who are waiting for a handoff.
    assert!(ms(READER_RECONNECT_GRACE) >= ms(PROMISED_HANDOFF_TIME));
};

const fn ms(duration: Duration) -> u128 {
    duration.as_millis()
}

// A cut link and an owner's own stall both show before a TTL is judged.
const _: () = {
    let shown = ms(control::CLIENTS_TROUBLE_SHOWS_WITHIN);
    assert!(ms(PEER_UNREACHABLE_AFTER) + ms(control::RELAY_WATCH_INTERVAL) < shown);
    assert!(ms(owner::SHORTEST_OWN_OUTAGE) < shown);
};
