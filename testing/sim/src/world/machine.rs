//! One process's view of time, tasks and chance.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_host::{Instant, ThreadPool};
use futures::future::BoxFuture;

use super::cpu::{Core, Scheduler};
use super::dice;
use super::executor::{self, Process};

#[derive(Clone)]
pub struct Machine {
    pub process: Process,
    /// The chance in a thousand that a task of the live lane gets its turn late.
    sloth: u64,
    /// What its time of day would have been when the seed began.
    origin: Arc<AtomicU64>,
    /// Without this, work takes no time.
    scheduler: Option<Scheduler>,
}

impl Machine {
    /// The true time of day when a seed begins.
    pub const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);

    /// The true time since the Unix epoch, which is what the database's clock shows.
    pub fn true_time() -> Duration {
        Self::ORIGIN.since(Timestamp(0)) + executor::now()
    }

    pub fn new(name: String, sloth: u64) -> Self {
        let origin = Arc::new(Self::ORIGIN.0.into());
        Self { process: Process::new(name), sloth, origin, scheduler: None }
    }

    /// Makes all lanes but the vital one share `core`.
    pub fn run_on(&mut self, core: Arc<Core>) {
        self.scheduler = Some(Scheduler::start(self.process, core));
    }

    /// Makes its time of day wrong by up to `most`, either way.
    pub fn skew(&self, most: Duration) {
        let most = most.as_millis() as u64;
        self.origin.store(Self::ORIGIN.0 - most + dice::within(0..2 * most + 1), Relaxed);
    }
}

impl freshet_host::Machine for Machine {
    fn now(&self) -> Instant {
        Instant(self.process.clock())
    }

    fn uptime(&self) -> Duration {
        executor::now()
    }

    fn wall(&self) -> Timestamp {
        Timestamp(self.origin.load(Relaxed)) + executor::now()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.process.sleep(duration))
    }

    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        if let Some(scheduler) = self.scheduler.as_ref().filter(|_| pool != ThreadPool::Control) {
            return scheduler.spawn(pool, task);
        }
        let sloth = match pool {
            ThreadPool::Control | ThreadPool::Store | ThreadPool::Requests => self.sloth,
            ThreadPool::Compute => 500,
            ThreadPool::Background => 700,
        };
        self.process.spawn(sloth, task);
    }

    fn random(&self) -> u64 {
        dice::any()
    }
}
