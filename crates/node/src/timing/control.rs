//! The timers of the controller, the metadata client, the quarantine and the supervisor.

use std::time::Duration;

use freshet_core::cluster::RETRIES_BEFORE_QUARANTINE;

// Calls to the database.

/// The timeout of a call to the database, or of its first attempts if it is retried. It is short,
/// because a lost heartbeat must be sent again before the node is taken to be silent.
pub const DATABASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most that the timeout of a retried call grows to, for a database that is slow but works.
pub const LONGEST_DATABASE_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout of appending a command, which waits its turn behind all other writers of the log.
pub const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of saving a snapshot of the map, which is large in a large cluster.
pub const MAP_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(4);

// The map watcher.

/// How long a read barrier waits for a query of the command log. Past this, writing a batch to the
/// WAL is the quicker way to confirm ownership.
pub const SLOW_MAP_QUERY: Duration = Duration::from_millis(100);

/// The least time between one node's queries of the command log. It holds the whole cluster to
/// 10,000 queries a second, and one node to 250.
pub fn map_query_interval(nodes: usize) -> Duration {
    (Duration::from_micros(100) * nodes as u32).max(Duration::from_millis(4))
}

/// The time between queries of the command log when nothing asks for one. It bounds how long a
/// change of the map goes unnoticed on an idle node.
pub fn idle_map_query_interval(query_interval: Duration) -> Duration {
    (query_interval * 10).max(Duration::from_millis(250))
}

// Checks that the database and the bucket belong together.

/// How often the oldest nodes look for a rival claim on the bucket.
pub const CLAIM_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node that has not joined yet gives running nodes to supersede its claim. Safety does
/// not depend on it. It only makes the running cluster win against a copy of its database.
pub const CLAIM_CONTEST_PERIOD: Duration = Duration::from_secs(3);
const _: () = assert!(CLAIM_CONTEST_PERIOD.as_millis() > 2 * CLAIM_POLL_INTERVAL.as_millis());

/// For how long a check of the bucket covers concurrent requests. Slower requests may have been
/// retried through an outage, and the store that comes back from one may be another store.
pub const BUCKET_CHECK_VALIDITY: Duration = Duration::from_millis(500);
/// How often a node that is writing its WAL checks the bucket. Appends do not wait for the check,
/// so this is how long they can be acknowledged from a bucket that was swapped under the node.
pub const BUCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
/// How often a job that waits for permission to run, or for its retry, looks at the map again.
pub const JOB_POLL_INTERVAL: Duration = Duration::from_millis(250);
