//! The timers of the controller, the metadata client, the quarantine and the supervisor.

use std::time::Duration;

use freshet_core::cluster::RETRIES_BEFORE_QUARANTINE;
use freshet_core::timing::{
    STORE_STALL_TIMEOUT, heartbeat_interval, late_after, longer, scaled, silent_to_all_after,
};

// Calls to the database.

/// The timeout of a call to the database, or of its first attempts if it is retried. It is short,
/// because a lost heartbeat must be sent again before the node is taken to be silent.
pub const DATABASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most that the timeout of a retried call grows to, for a database that is slow but works.
pub const LONGEST_DATABASE_TIMEOUT: Duration = Duration::from_secs(8);
/// How often a starting node reads the heartbeats of an earlier release's members.
pub const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout of appending a command, which waits its turn behind all other writers of the log.
pub const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of saving a snapshot of the map, which is large in a large cluster.
pub const MAP_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(4);

// The map watcher.

/// How long a read barrier waits for a query of the command log. Past this, writing a batch to the
/// WAL is the quicker way to confirm ownership.
pub const SLOW_MAP_QUERY: Duration = Duration::from_millis(100);
/// How long an operator's question waits for the command log, before the node's own map answers it.
pub const OPERATORS_MAP_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The least time between one node's queries of the command log when a large answer waits for the
/// next. It holds the whole cluster to 10,000 queries a second.
pub const fn hurried_map_query_interval(nodes: usize) -> Duration {
    Duration::from_micros(100).saturating_mul(nodes as u32)
}

/// The least time between them otherwise. It also holds one node to 250 a second, so that many
/// small reads share the cost of each.
pub const fn map_query_interval(nodes: usize) -> Duration {
    longer(hurried_map_query_interval(nodes), Duration::from_millis(4))
}

/// The time between queries of the command log when nothing asks for one. It bounds how long a
/// change of the map goes unnoticed on an idle node.
pub const fn idle_map_query_interval(query_interval: Duration) -> Duration {
    longer(query_interval.saturating_mul(10), Duration::from_millis(250))
}

// The cluster's time of day.

/// How often a node reads the database's clock.
pub const CLOCK_READ_INTERVAL: Duration = Duration::from_secs(1);
/// How often a node reads all clocks while one is behind. Nothing else shows that the store's has been corrected.
pub const SLOW_CLOCK_READ_INTERVAL: Duration = Duration::from_secs(60);
/// Clocks that differ by no more than this agree. A node that is frozen for longer, clocks and all,
/// is sealed, and sets its time afresh when it joins again.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);
/// The cluster's time makes no step of this size or less. Drift is corrected gradually instead.
pub const SMALLEST_CLOCK_STEP: Duration = Duration::from_secs(1);
/// A jump of the database's clock by this much makes no healthy node look silent.
pub const HARMLESS_AGE_JUMP: Duration = Duration::from_millis(500);
/// The most that a time loses by being rounded down to a timestamp.
pub const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(1);

// Checks that the database and the bucket belong together.

/// How often the oldest nodes look for a rival claim on the bucket.
pub const CLAIM_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node that has not joined yet gives running nodes to supersede its claim. Safety does
/// not depend on it. It only makes the running cluster win against a copy of its database.
pub const CLAIM_CONTEST_PERIOD: Duration = Duration::from_secs(3);
const _: () = assert!(CLAIM_CONTEST_PERIOD.as_millis() > 2 * CLAIM_POLL_INTERVAL.as_millis());
/// How long a starting node, whose database is a new incarnation at an unknown address, waits for other
/// nodes to claim the bucket for it. Those may be starting too, and so need a whole contest first.
pub const UNKNOWN_ADDRESS_WAIT: Duration = CLAIM_CONTEST_PERIOD.saturating_mul(2);
/// For how long a node believes its database after it has asked the bucket, and found no later claim.
/// Reads outlast an outage of the store by this much.
pub const CLAIM_LEASE: Duration = Duration::from_secs(30);
/// The age at which a read has that lease renewed, without waiting for the renewal.
pub const CLAIM_LEASE_RENEWED_AFTER: Duration = Duration::from_secs(5);
/// How long a read waits for a lease that has run out, before it waits for a WAL batch instead.
pub const CLAIM_LEASE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after its claim has landed another database may begin to serve. The margin is for clocks
/// that run at different rates.
pub const TAKEOVER_WAIT: Duration = CLAIM_LEASE.saturating_add(Duration::from_secs(5));

/// How long a joining node waits for a running one to find its marker in the bucket. After that it
/// serves, since the others may be failing, and goes on asking.
pub const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a node that is writing its WAL looks for its log buckets' cookies and, while the database
/// is silent, for a sign that it has been replaced.
pub const BUCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long acknowledgements wait for that sign after a pause or a cut. It is several round trips.
pub const SEAL_NOTICE_PATIENCE: Duration = Duration::from_millis(750);
/// How often a node that is writing its WAL tests conditional writes. Each test is a PUT, so this
/// adds one to every 500 of a busy WAL.
pub const CONDITION_CHECK_INTERVAL: Duration = Duration::from_secs(10);

// The quarantine.

/// The first and the longest wait of an exponential backoff.
#[derive(Clone, Copy)]
pub struct DoublingWait {
    pub first: Duration,
    pub longest: Duration,
}

impl DoublingWait {
    pub fn doubled(self, times: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(times)).min(self.longest)
    }
}

/// The waits before each retry of a job during which nodes have died. They are short, since the
/// deaths may have had another cause.
pub const CRASHED_JOB_RETRY_WAITS: [Duration; RETRIES_BEFORE_QUARANTINE as usize] =
    [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(6)];
/// The wait before a retry of a quarantined job. A retry probably costs a node, so the wait doubles
/// until it is a day. Each process times it for itself, so only a coordinator that has stayed alive
/// for that long orders a retry.
pub const QUARANTINED_JOB_RETRY_WAIT: DoublingWait =
    DoublingWait { first: Duration::from_secs(30), longest: Duration::from_secs(24 * 3600) };
/// The wait before a retry of a job that a gap in a WAL has stopped. A retry only reads the WAL.
pub const STOPPED_JOB_RETRY_WAIT: DoublingWait =
    DoublingWait { first: Duration::from_secs(1), longest: Duration::from_secs(60) };
/// A recovery or an adoption that takes longer than this is reported as overdue. By then the
/// promised time for a handoff is well past.
pub const JOB_OVERDUE_AFTER: Duration = Duration::from_secs(15);
/// The same for a suspect recovery, which no other node may try until then. The next one still has
/// time to finish within a handoff's 10 s.
pub const SUSPECT_RECOVERY_OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// How often a job that waits for permission to run, or for its retry, looks at the map again.
pub const JOB_POLL_INTERVAL: Duration = Duration::from_millis(250);

// Heartbeats.

/// The longest time between two answered heartbeats that still counts as unbroken contact with the
/// database. It is shorter than the silence at which a node is late, so an outage of the database
/// that makes other nodes look late always breaks the observer's own contact too.
pub const fn longest_heartbeat_gap(heartbeat_interval: Duration) -> Duration {
    heartbeat_interval.saturating_mul(4)
}
const _: () =
    assert!(longest_heartbeat_gap(heartbeat_interval(1)).as_millis() < late_after(1).as_millis());

/// A heartbeat whose answer takes longer than this shows that the database is slow. Any quicker one keeps
/// within [`longest_heartbeat_gap`] of the one before.
pub const SLOW_HEARTBEAT: Duration =
    longest_heartbeat_gap(heartbeat_interval(1)).saturating_sub(heartbeat_interval(1));
/// For how long after such a heartbeat all nodes' may be late. Stalls that come less often leave time for a
/// whole failover between them.
pub const DATABASE_COUNTS_AS_SLOW_FOR: Duration = Duration::from_secs(5);

/// For how long a node that has been sealed asks for no shards, in case the cause is still there.
pub const PROBATION: Duration = Duration::from_secs(3);
/// A node on probation asks for shards after all once one has been free for this long. The
/// coordinator would have assigned it within a few heartbeats if any other node were fit.
pub const FREE_SHARD_ENDS_PROBATION_AFTER: Duration = Duration::from_millis(400);
/// For how long a node reports itself as behind after it last was, since a backlog comes in waves.
pub const REPORT_BEHIND_FOR: Duration = Duration::from_secs(2);

// The failure detector and failover.

/// Each node's contribution to the interval at which a node reads all heartbeats. It holds the
/// cluster to about 50 reads a second, besides those of the coordinator and its backups.
pub const HEARTBEAT_READ_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

/// The least that the failure detector sleeps between rounds, so that it never spins.
pub const fn shortest_detector_sleep(heartbeat_interval: Duration) -> Duration {
    scaled(heartbeat_interval, 1, 10)
}

/// The most that the failure detector sleeps between rounds. It bounds how late a refused
/// connection, or another node's seal, is acted on.
pub const fn longest_detector_sleep(heartbeat_interval: Duration) -> Duration {
    scaled(heartbeat_interval, 1, 3)
}

/// For how long a running recovery counts against the node's share of recoveries. One that takes
/// longer may be stuck for good, as on a WAL that this release cannot read.
pub const RECOVERY_COUNTS_FOR: Duration = Duration::from_secs(3);

/// How long a backup waits for all that it reads from the database, before it goes on with the bucket alone.
pub const DATABASE_WITNESS_PATIENCE: Duration = Duration::from_secs(15);
/// How long a peer has to accept a recovery's connection, and to testify on a WAL.
pub const PEER_WITNESS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a recovery waits for a peer whose heartbeats are late too. Its first reads take about as long.
pub const LATE_PEER_TESTIMONY_PATIENCE: Duration = Duration::from_millis(150);
/// How long a writer waits for a peer to take a statement, before it dials anew. Appends wait for that answer, so a slow
/// link must have the time for a whole handshake.
pub const PEER_STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a writer or a recovery dials a witness again.
pub const PEER_WITNESS_REDIAL_INTERVAL: Duration = Duration::from_millis(100);

// Relief.

/// How often a node measures how busy it is, and compares that with its peers.
pub const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the moving average of those measurements.
pub const BUSY_AVERAGE_WINDOW: Duration = Duration::from_secs(1);

// The store probe.

/// How long the store must have answered none of a node's requests before the node probes it.
pub const PROBE_STORE_AFTER_OWN_SILENCE: Duration = scaled(STORE_STALL_TIMEOUT, 1, 4);
/// For how long a node probes the store after the heartbeats have shown a stalled node. The limit
/// matters only if the heartbeats can then no longer be read.
pub const PROBE_STORE_AFTER_PEER_STALL_FOR: Duration = Duration::from_secs(3);
/// The pause between probes, and between looks at whether there is a reason to probe.
pub const STORE_PROBE_INTERVAL: Duration = scaled(STORE_STALL_TIMEOUT, 1, 8);
/// The pause between large probes. Three fit between the first sign of a stuck WAL and its seal.
pub const BANDWIDTH_PROBE_INTERVAL: Duration = scaled(STORE_STALL_TIMEOUT, 1, 2);
/// How long a probe, or a write to the node's own WAL, may take for the store to count as healthy.
pub const STORE_PROBE_TIMEOUT: Duration = scaled(STORE_STALL_TIMEOUT, 1, 2);
/// How long a probe may take for the store to count as slow, and not as down. No call waits longer.
pub const SLOW_STORE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long after the keys of a stuck WAL have failed a probe their answers count for nothing. The writer
/// has repeated its requests by then.
pub const DISTRUST_SLOW_KEYS_FOR: Duration = Duration::from_secs(10);
/// The same after the node's own WAL has lagged. It ends a round before a WAL that got stuck later is due for a seal.
pub const DISTRUST_KEYS_AFTER_OWN_LAG_FOR: Duration = scaled(STORE_STALL_TIMEOUT, 4, 1);
/// How long none of a node's probes of the folder of runs must have been answered for the node to report a stall.
pub const RUNS_STALL_TIMEOUT: Duration = scaled(STORE_STALL_TIMEOUT, 2, 1);
// A node that was sealed for it knows whether the stall goes on before it asks for shards again.
const _: () = assert!(RUNS_STALL_TIMEOUT.as_millis() < PROBATION.as_millis());
/// How often a busy writer tests that the store answers its GETs. That is $2 a month on S3.
pub const WRITER_READ_PROBE_INTERVAL: Duration = Duration::from_millis(500);
// A node's first probe has its answer before the node would report itself as stalled.
const _: () = assert!(
    PROBE_STORE_AFTER_OWN_SILENCE.as_millis()
        + STORE_PROBE_INTERVAL.as_millis()
        + STORE_PROBE_TIMEOUT.as_millis()
        < STORE_STALL_TIMEOUT.as_millis()
);

// The coordinator.

/// How long the coordinator's backups leave it to assign free shards, which is several of its rounds.
pub const BACKUP_COORDINATOR_DELAY: Duration = Duration::from_millis(500);
/// An overloaded owner's shards wait until no node has joined for this long, or else the first few would get them all.
pub const JOINS_END_AFTER: Duration = Duration::from_millis(300);
/// How long moves for balance wait after a failover, so that the new owners can report their loads.
pub const BALANCE_PAUSE_AFTER_FAILOVER: Duration = Duration::from_secs(1);
/// How long the standbys that took a failover's shards keep them. The backlog waits in relays and
/// clients, where no owner reports it, and took ten seconds to clear after the loss of a zone.
pub const GATHER_SHARDS_AFTER_FAILOVER: Duration = Duration::from_secs(15);
/// The longest that moves for balance wait. A node that stays behind may need to give up shards.
pub const LONGEST_BALANCE_PAUSE: Duration = Duration::from_secs(20);
/// How often an owner looks for nodes that cannot reach it.
pub const RELAY_WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How soon after its seal a node that leaves is seen to have no process: it exits, and the next knock and look show that.
pub const EXIT_SHOWS_WITHIN: Duration = Duration::from_secs(1);
/// How often a node tells the owners what they cannot see of its clients.
pub const CUT_OFF_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a relay's clients may have been trying in vain, when its heartbeat or its report first shows the owner that.
pub const CUT_OFF_RELAY_NOTICED_WITHIN: Duration = Duration::from_secs(8);
/// How long a node must have been saturated before it tells all owners that its clients cannot get through. Each owner
/// then commits an outage once a second.
pub const REPORT_SATURATION_AFTER: Duration = Duration::from_millis(1750);
/// The silence of the database after which a node relies on no heartbeats, and tells the owners itself that it reaches them.
pub const REPORT_REACH_AFTER: Duration = Duration::from_secs(1);
/// How long a node must have shown no sign of reaching an owner, for that owner to take it for cut off, and to test
/// whether it has died.
pub const UNHEARD_RELAY_IS_CUT_OFF_AFTER: Duration = Duration::from_millis(1750);
/// The time in which whatever keeps a node's clients from an owner has passed, or has given that owner an outage. A TTL
/// ends this much late in a cluster of several nodes.
pub const CLIENTS_TROUBLE_SHOWS_WITHIN: Duration = Duration::from_millis(2500);
const _: () = {
    let (shown, report) =
        (CLIENTS_TROUBLE_SHOWS_WITHIN.as_millis(), CUT_OFF_REPORT_INTERVAL.as_millis());
    let (silence, watch) =
        (UNHEARD_RELAY_IS_CUT_OFF_AFTER.as_millis(), RELAY_WATCH_INTERVAL.as_millis());
    assert!(REPORT_REACH_AFTER.as_millis() + report < silence);
    assert!(freshet_core::timing::late_after(1).as_millis() + silence + watch <= shown);
    assert!(REPORT_SATURATION_AFTER.as_millis() + report < shown);
};
/// For how long after its seal such a node's clients are awaited. No node asks a client to wait longer.
pub const SEALED_RELAY_AWAITED_FOR: Duration = LONGEST_CLIENT_PAUSE;
/// The longest `Retry-After` of any node that may be in the cluster. Release 0.3.0 pauses producers for so long.
pub const LONGEST_CLIENT_PAUSE: Duration = Duration::from_secs(300);
/// The wait before each sweep of the bucket, so that its listing does not compete with the failover
/// that called for it, and so that one sweep serves a series of failures.
pub const SWEEP_DELAY: Duration = Duration::from_secs(10);
/// How often the coordinator looks for the gap reports of the audits that have stopped shards.
pub const GAP_REPORT_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The longest time between two sweeps of the log buckets, which is about how long a WAL stays in one that
/// was down when its owner deleted that WAL.
pub const LONGEST_LOG_BUCKET_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// The shortest pause between the sweeps with which a purge ends. Owners delete the objects that it waits for
/// within a checkpoint interval or two.
pub const PURGE_SWEEP_PAUSE: Duration = Duration::from_secs(2);
/// The longest pause between a purge's looks for old versions, which may stay for days.
pub const LONGEST_OLD_VERSIONS_PAUSE: Duration = Duration::from_secs(600);
/// The longest time between looks at the sweep schedule, and so the most that a sweep is late.
pub const LONGEST_SWEEP_TICK: Duration = Duration::from_secs(60);

// The pause detector.

/// The period of the timer on each watched thread pool. It is long, so that an idle node stays idle.
pub const PAUSE_DETECTOR_TICK: Duration = Duration::from_millis(500);
/// A gap between ticks on the control pool that shows that the whole process was paused. By then the
/// node has been sealed, or is about to be.
pub const PAUSED_TICK_GAP: Duration = silent_to_all_after(1);
/// A delay of a tick on the request pool that shows that the node is busy.
pub const BUSY_TICK_DELAY: Duration = Duration::from_millis(200);
/// A delay of a tick on the request pool that shows that the pool has hung. However busy a node is,
/// its tasks take turns far more often than this.
pub const HUNG_TICK_DELAY: Duration = Duration::from_secs(4);
const _: () = assert!(PAUSED_TICK_GAP.as_millis() > PAUSE_DETECTOR_TICK.as_millis());
const _: () = assert!(HUNG_TICK_DELAY.as_millis() > BUSY_TICK_DELAY.as_millis());

// Shutdown.

/// The time over which the drains of a whole cluster are spread. Nodes that are stopped together
/// hand off in turn, so that few requests wait at any moment.
pub const DRAIN_SPREAD: Duration = Duration::from_secs(16);
/// The longest that a drain takes. Shards that have not left by then are recovered, as if the node
/// had died.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest that a leaving node spends on sealing and recovering its own epoch. After that it
/// exits, and its peers recover it like any node that has died.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
// The last node in turn still has time to hand off.
const _: () = assert!(DRAIN_SPREAD.as_millis() < DRAIN_TIMEOUT.as_millis());

// Defaults of `NodeConfig`.

/// The default interval between checkpoints. It bounds the WAL that a failover has to replay.
pub const DEFAULT_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// The default time within which the space of deleted records is reclaimed. A day spares compactions.
pub const DEFAULT_RECLAIM_WITHIN: Duration = Duration::from_secs(24 * 3600);
/// The default time for which the change feed remembers a deletion. It outlasts a long weekend.
pub const DEFAULT_FEED_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// The default interval between sweeps. Orphans are rare, and a sweep lists the whole bucket.
pub const DEFAULT_SWEEP_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The default time after which an unused stream is evicted from memory.
pub const DEFAULT_IDLE_AFTER: Duration = Duration::from_secs(3600);
/// The default time from which a request is logged. It is about five times a healthy append's p99.
pub const DEFAULT_SLOW_REQUEST: Duration = Duration::from_secs(1);
