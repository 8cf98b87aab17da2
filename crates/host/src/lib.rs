//! All that a node takes from the machine it runs on: time, tasks, randomness and the network.
//!
//! They are handed in, and lints ban the ambient ones, so the same node runs in a simulation.

mod backoff;
mod event;
mod network;
mod real;
mod task;
pub mod watch;

use std::ops::{Add, Sub};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::Timestamp;
use futures::future::{BoxFuture, Either, select};

pub use backoff::Backoff;
pub use event::Event;
pub use network::{Connection, Duplex, Network, Tcp};
pub use real::RealMachine;
pub use task::Task;
/// Lets the other tasks that are ready run first. Outside tokio, as in a simulation, it only wakes
/// its own task again.
pub use tokio::task::yield_now;

pub trait Machine: Send + Sync + 'static {
    fn now(&self) -> Instant;
    /// The time of day. It may jump either way.
    fn wall(&self) -> Timestamp;
    /// The wait begins with this call, not with the first poll.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>);
    /// Unpredictable enough for secrets.
    fn random(&self) -> u64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPool {
    /// Has a thread to itself, so that a node that is merely busy is not taken for dead.
    Control,
    /// Requests to the store, with their TLS and checksums. It has threads of its own, so that a
    /// node that is short of CPU does not mistake its own queues for a congested store.
    Store,
    /// Shares threads with requests, so it must not compute for long.
    Requests,
    /// Computes for long, and somebody waits for it: a checkpoint, a recovery.
    Compute,
    /// Computes for long, and yields to everything else: a merge.
    Background,
}

/// A reading of a clock that never goes back: the time since some start.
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

/// One node's handle on its machine. Cheap to clone.
#[derive(Clone)]
pub struct Host {
    machine: Arc<dyn Machine>,
    counts: Arc<[AtomicU64; Event::ALL.len()]>,
}

impl Host {
    pub fn new(machine: impl Machine) -> Self {
        let counts = Arc::new([const { AtomicU64::new(0) }; _]);
        Self { machine: Arc::new(machine), counts }
    }

    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    pub fn wall(&self) -> Timestamp {
        self.machine.wall()
    }

    pub fn random(&self) -> u64 {
        self.machine.random()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(duration)
    }

    /// A random time from zero up to `whole`, for jitter.
    pub fn part_of(&self, whole: Duration) -> Duration {
        whole / 1024 * (self.random() % 1024) as u32
    }

    /// Sleeps for between half and one and a half times `duration`, so that nodes drift apart.
    pub fn sleep_about(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration / 2 + self.part_of(duration))
    }

    /// Gives up on `work` after `limit`.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }

    /// Runs `work` to its end, with nobody waiting for it.
    pub fn detach(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.detach_on(ThreadPool::Requests, work);
    }

    pub fn detach_on(&self, pool: ThreadPool, work: impl Future<Output = ()> + Send + 'static) {
        self.machine.spawn(pool, Box::pin(work));
    }

    /// Runs `work` until it ends or the task is dropped.
    pub fn spawn<T: Send + 'static>(
        &self,
        pool: ThreadPool,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, runner) = Task::new(work);
        self.machine.spawn(pool, runner);
        task
    }

    pub fn note(&self, event: Event) {
        self.counts[event as usize].fetch_add(1, Relaxed);
    }

    /// How often `event` has been noted.
    pub fn count(&self, event: Event) -> u64 {
        self.counts[event as usize].load(Relaxed)
    }
}
