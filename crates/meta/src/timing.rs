//! Every timer of this crate. Calls have no timeouts here: each caller sets its own.

use std::time::Duration;

/// The limit on connecting to PostgreSQL, including TLS and authentication, unless the URL has a
/// `connect_timeout`. It is far longer than a healthy handshake, yet a silent host is soon given
/// up.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A connection that has owed an answer for this long is closed when its caller gives up. It is a little less
/// than a node's shortest timeout, so that one lost call is enough.
pub const SILENT_CONNECTION_AFTER: Duration = Duration::from_millis(800);

/// The least time between two probes of one PostgreSQL host. It bounds both the load on a standby
/// and the delay in noticing its promotion.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// How long SQLite waits for a lock that another process holds. It is far longer than a transaction,
/// even on a slow disk.
pub const BUSY_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a scrub waits for SQLite's readers. It keeps all writers out meanwhile, and so holds up heartbeats.
pub const SCRUB_BUSY_TIMEOUT: Duration = Duration::from_millis(100);

/// The wait between attempts to switch a new SQLite file to WAL mode: about one transaction.
pub const WAL_MODE_RETRY_INTERVAL: Duration = Duration::from_millis(5);
