//! The timers of the process around a node, and of the command line. The defaults of flags are in
//! the flags' own declarations.

use std::time::Duration;

/// How often resident memory is compared with its limit. It can grow by much within a second.
#[cfg(target_os = "linux")]
pub const CHECK_MEMORY_EVERY: Duration = Duration::from_millis(200);
/// How often a directory store's free space is measured. The appends between two measurements must
/// fit in its headroom.
pub const MAINTAIN_DIRECTORY_EVERY: Duration = Duration::from_millis(100);
/// How often the files of keys and certificates are read. `--auth-keys` promises that a change takes
/// effect within seconds.
pub const RELOAD_FILES_EVERY: Duration = Duration::from_secs(1);
/// The timeout of one request to an identity provider.
pub const FETCH_PROVIDER_KEYS_TIMEOUT: Duration = Duration::from_secs(10);

/// The default of `--stop-delay`. AWS's balancers drop a target after two failed checks, which are 30 s apart.
pub const DEFAULT_STOP_DELAY: Duration = Duration::from_secs(65);

/// The timeout of a TLS handshake with a peer, so that a silent caller does not keep its place.
pub const PEER_TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two warnings of failed TLS, since a peer is dialled several times a second.
pub const WARN_OF_PEER_TLS_EVERY: Duration = Duration::from_secs(10);

/// The least time between two requests for AWS credentials, however soon they expire.
pub const SHORTEST_CREDENTIALS_REFRESH: Duration = Duration::from_secs(1);
/// The most time between two requests for AWS credentials. Keys that never expire are read again
/// this often, in case their file has changed.
pub const LONGEST_CREDENTIALS_REFRESH: Duration = Duration::from_secs(300);
/// The cap on the backoff after a failed request for credentials, so that a provider's return is
/// noticed soon.
pub const LONGEST_CREDENTIALS_RETRY: Duration = Duration::from_secs(10);
/// The timeout of one request for credentials, which may try a chain of providers.
pub const CREDENTIALS_TIMEOUT: Duration = Duration::from_secs(30);

/// How long `freshet cluster` waits for one admin port, before it tries the next.
pub const ADMIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How often `freshet cluster` checks whether a change is done, so that it returns promptly.
pub const POLL_CLUSTER_EVERY: Duration = Duration::from_millis(100);
/// How long a command such as `freshet backup` goes on while its stores or its database answer nothing but failures.
pub const COMMAND_STORE_PATIENCE: Duration = Duration::from_secs(60);
/// How often such a command looks whether its database answers.
pub const PROBE_DATABASE_EVERY: Duration = Duration::from_secs(5);
/// How soon after a signal another is taken for its copy. `timeout` signals its child, and then its whole group.
pub const SIGNALS_ARE_ONE_WITHIN: Duration = Duration::from_millis(500);
/// How often `freshet append` looks for a signal while it waits for input.
pub const LOOK_FOR_SIGNAL_EVERY: Duration = Duration::from_millis(200);
/// How often a progress bar is redrawn, so that its spinner turns while nothing else moves.
pub const REDRAW_PROGRESS_EVERY: Duration = Duration::from_millis(100);
/// How often a long copy writes a line of progress, where no terminal can show a bar.
pub const LOG_PROGRESS_EVERY: Duration = Duration::from_secs(10);
/// For how long `freshet group status` counts the streams that have changed since the group's position.
pub const COUNT_CHANGED_STREAMS_FOR: Duration = Duration::from_secs(3);
/// The pause before a command repeats a request that its bucket has failed.
pub const STORE_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a node that has stopped waits for the collector to take its last traces.
pub const TRACE_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it waits for the reader of its log to take the last lines.
pub const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// How long an export waits for the next stream of its listing, before it goes on without that. It outlasts a failover.
pub const EXPORT_LISTING_PATIENCE: Duration = Duration::from_secs(15);
