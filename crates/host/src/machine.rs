//! The interface that the real machine and the simulated one both implement.

use std::ops::{Add, Sub};
use std::time::Duration;

use freshet_core::Timestamp;
use futures::future::BoxFuture;

/// A source of time, threads and randomness.
pub trait Machine: Send + Sync + 'static {
    fn now(&self) -> Instant;
    /// Like [`now`](Self::now), but it also counts the time for which the machine was suspended.
    fn uptime(&self) -> Duration {
        self.now().0
    }
    /// A number that all processes share whose [uptimes](Self::uptime) have the same start, if one is known.
    fn boot_id(&self) -> Option<u128> {
        None
    }
    /// For how long a thread of [`ThreadPool::Requests`] has had work in all, on average. Time in which it was kept
    /// from running counts, so this grows faster on a slow or crowded machine. It stays zero if it is not measured.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }
    /// How late the machine has woken a thread that only sleeps. It stays zero if it is not measured.
    fn wake_ups(&self) -> WakeUps {
        WakeUps::default()
    }
    /// The time of day by this machine's own clock. It may be wrong, and may jump either way.
    fn wall(&self) -> Timestamp;
    /// The wait begins with this call, not with the first poll.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>);
    /// Unpredictable enough for secrets.
    fn random(&self) -> u64;
}

/// A number of wake-ups, and the sum of their delays.
#[derive(Clone, Copy, Debug, Default)]
pub struct WakeUps {
    pub count: u64,
    pub delay: Duration,
}

impl WakeUps {
    /// The mean delay of the wake-ups since an `earlier` reading, if there were any.
    pub fn mean_delay_since(self, earlier: Self) -> Option<Duration> {
        let count = self.count.checked_sub(earlier.count)?;
        self.delay.checked_sub(earlier.delay)?.checked_div(count as u32)
    }
}

/// The threads on which a task runs. The pools are bulkheads: load on one does not delay the
/// others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPool {
    /// Heartbeats and probes. They have a thread to themselves, so that a node that is merely busy
    /// is not taken for dead.
    Control,
    /// Requests to the store, with their TLS and checksums. They have threads of their own, so that
    /// a node that is short of CPU does not mistake its own queues for a congested store.
    Store,
    /// Clients' requests, and tasks that share their threads and so must not compute for long.
    Requests,
    /// The WAL's writer and acknowledger, and pieces of work that a task [shares out](crate::map_in_parallel) and waits
    /// for. Each takes about a millisecond, and must queue neither behind a checkpoint nor behind requests. A node with one
    /// thread for requests uses that one, and so does a node whose load is light.
    Helpers,
    /// The fencing of a sealed node's WAL. It is a dozen short steps in a row, each of which would queue behind a
    /// checkpoint or a replay in the next pool.
    Recovery,
    /// Long computations that something is waiting for, such as checkpoints and replays.
    Compute,
    /// Long computations at low priority, such as compactions.
    Background,
}

/// A reading of a monotonic clock: the time since an arbitrary start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait))
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
