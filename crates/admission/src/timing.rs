//! Every duration in admission control, and the relations between them.

use std::time::Duration;

/// How long the request of a client that waits may queue for CPU or memory. The rest of the 10 s
/// within which a request is promised an answer is left for making it durable.
pub const PATIENT_MAX_WAIT: Duration = Duration::from_secs(8);

/// How long the request of a client that gives up may queue for memory. Such a client times out
/// within a few seconds, and work that ends after its timeout is wasted.
pub const IMPATIENT_MAX_WAIT: Duration = Duration::from_millis(500);

/// The same for CPU. It outlasts the queue that follows a failover, where a refusal would add seconds
/// to the outage.
pub const IMPATIENT_MAX_CPU_WAIT: Duration = Duration::from_millis(1500);

/// The least `Retry-After`, in seconds. Every refusal by a stream's owner gives this one.
pub const MIN_RETRY_AFTER_S: u32 = 1;

/// The largest `Retry-After` that a refused client is given, in seconds, however far behind the
/// node is.
pub const MAX_RETRY_AFTER_S: u32 = 4;

/// The time constant of the moving average of the scheduler's service rate, from which queueing
/// delay is predicted. It spans hundreds of rounds, and still follows a change of load within a
/// second.
pub const SERVICE_RATE_WINDOW: Duration = Duration::from_millis(500);

/// The longest for which the executor's jobs keep their thread, however long its other tasks have taken. It is half of the
/// shortest interval between two batches of a WAL.
pub const LONGEST_EXECUTOR_ROUND: Duration = Duration::from_millis(10);

/// How often a pool with waiters checks whether memory has come free for them. It polls, because
/// memory is freed on every request's path, where waking a task would cost too much.
pub const GRANT_INTERVAL: Duration = Duration::from_millis(5);

/// The least time between two rounds of eviction. It lets the memory of one round come free before
/// the next round counts what is still missing.
pub const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// How long a holder may wait for its client before it counts as stalled, and is evicted first. It
/// is several round trips of a slow network.
pub const HOLDER_STALLED_AFTER: Duration = Duration::from_secs(1);

/// How long work that cannot be refused sleeps when a pool's queue is full, before it tries again.
/// A full queue takes seconds to drain, so trying sooner would gain nothing.
pub const FULL_QUEUE_BACKOFF: Duration = Duration::from_millis(500);

/// For how long a limit on a rate can be saved up, and then used at once.
pub const RATE_LIMIT_BURST: Duration = Duration::from_secs(1);

/// The shortest sleep of a waiter for a limit on a rate. Under a high limit, many waiters then share
/// one timer.
pub const SHORTEST_RATE_LIMIT_SLEEP: Duration = Duration::from_millis(1);

/// The longest sleep of such a waiter, so that it notices when the limit is raised.
pub const LONGEST_RATE_LIMIT_SLEEP: Duration = Duration::from_millis(500);

// A round of eviction is seen to have worked before the next one begins.
const _: () = assert!(GRANT_INTERVAL.as_millis() < EVICTION_INTERVAL.as_millis());
// A client that waits outlasts the stalled holder whose memory it needs.
const _: () = assert!(
    HOLDER_STALLED_AFTER.as_millis() + EVICTION_INTERVAL.as_millis() < PATIENT_MAX_WAIT.as_millis()
);
const _: () = assert!(IMPATIENT_MAX_WAIT.as_millis() < PATIENT_MAX_WAIT.as_millis());

/// A change that is decided sooner after its arrival races with all other requests, as if the network had taken that long.
/// A later one is checked against what has happened to its name since. Checking them all would refuse one of any two clients
/// that use a name at the same moment.
pub const LATE_AFTER: Duration = Duration::from_millis(250);
