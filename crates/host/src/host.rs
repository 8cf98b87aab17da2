//! The handle through which a node uses its machine.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::Timestamp;
use futures::future::{BoxFuture, Either, select};

use crate::{Event, Instant, Machine, Task, ThreadPool};

/// The value of `Host::wall_origin` until it is set.
const UNSET: u64 = u64::MAX;

/// One node's handle on its [`Machine`], with the node's [`Event`] counters. Cheap to clone.
#[derive(Clone)]
pub struct Host {
    machine: Arc<dyn Machine>,
    counts: Arc<[AtomicU64; Event::ALL.len()]>,
    /// The cluster's time of day when the machine's uptime was zero, as a [`Timestamp`].
    wall_origin: Arc<AtomicU64>,
}

impl Host {
    pub fn new(machine: impl Machine) -> Self {
        let counts = Arc::new([const { AtomicU64::new(0) }; _]);
        Self { machine: Arc::new(machine), counts, wall_origin: Arc::new(UNSET.into()) }
    }

    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    /// The cluster's time of day, which runs with the machine's uptime once it has been
    /// [set](Self::set_wall_origin). Until then it is the machine's own.
    pub fn wall(&self) -> Timestamp {
        match self.wall_origin.load(Relaxed) {
            UNSET => self.machine.wall(),
            origin => Timestamp(origin) + self.machine.uptime(),
        }
    }

    /// Sets the cluster's time of day, by saying what it was when the machine's uptime was zero.
    pub fn set_wall_origin(&self, origin: Timestamp) {
        self.wall_origin.store(origin.0, Relaxed);
    }

    /// See [`Machine::uptime`].
    pub fn uptime(&self) -> Duration {
        self.machine.uptime()
    }

    /// See [`Machine::busy_time`].
    pub fn busy_time(&self) -> Duration {
        self.machine.busy_time()
    }

    /// See [`Machine::wake_ups`].
    pub fn wake_ups(&self) -> crate::WakeUps {
        self.machine.wake_ups()
    }

    /// See [`Machine::boot_id`].
    pub fn boot_id(&self) -> Option<u128> {
        self.machine.boot_id()
    }

    /// The time of day by the machine's own clock, which may be wrong.
    pub fn machine_wall(&self) -> Timestamp {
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

    /// Sleeps for between half and one and a half times `duration`. The jitter keeps nodes from
    /// acting in step.
    pub fn sleep_about(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration / 2 + self.part_of(duration))
    }

    /// Runs `work` for at most `limit`. Returns `None` if it timed out.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }

    /// Runs `work` to its end in the background, on the requests' threads.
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

    /// Counts one occurrence of `event`.
    pub fn note(&self, event: Event) {
        self.counts[event as usize].fetch_add(1, Relaxed);
    }

    /// How often `event` has been noted.
    pub fn count(&self, event: Event) -> u64 {
        self.counts[event as usize].load(Relaxed)
    }
}
