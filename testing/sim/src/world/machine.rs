//! One process's view of time, tasks and chance.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_host::{Instant, ThreadPool};
use futures::future::BoxFuture;

use super::clock::Clock;
use super::cpu::{Core, Scheduler};
use super::dice;
use super::executor::{self, Process};

#[derive(Clone)]
pub struct Machine {
    pub process: Process,
    /// The chance in a thousand that a task of the live lane gets its turn late.
    sloth: u64,
    pub clock: Clock,
    /// Without this, work takes no time.
    scheduler: Option<Scheduler>,
    core: Option<Arc<Core>>,
}

impl Machine {
    /// The true time of day when a seed begins.
    pub const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);

    /// The true time since the Unix epoch.
    pub fn true_time() -> Duration {
        Self::ORIGIN.since(Timestamp(0)) + executor::now()
    }

    pub fn new(name: String, sloth: u64) -> Self {
        Self {
            process: Process::new(name),
            sloth,
            clock: Clock::default(),
            scheduler: None,
            core: None,
        }
    }

    /// Makes all lanes but the vital one share `core`.
    pub fn run_on(&mut self, core: Arc<Core>) {
        self.scheduler = Some(Scheduler::start(self.process, core.clone()));
        self.core = Some(core);
    }
}

impl freshet_host::Machine for Machine {
    fn now(&self) -> Instant {
        Instant(self.process.clock())
    }

    fn uptime(&self) -> Duration {
        executor::now()
    }

    fn busy_time(&self) -> Duration {
        self.core.as_ref().map_or(Duration::ZERO, |core| core.requests_busy())
    }

    fn wall(&self) -> Timestamp {
        self.clock.time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.process.sleep(duration))
    }

    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        // A simulated node has one thread for requests.
        let pool = if pool == ThreadPool::Helpers { ThreadPool::Requests } else { pool };
        if let Some(scheduler) = self.scheduler.as_ref().filter(|_| pool != ThreadPool::Control) {
            return scheduler.spawn(pool, task);
        }
        let sloth = match pool {
            ThreadPool::Control
            | ThreadPool::Store
            | ThreadPool::Requests
            | ThreadPool::Helpers => self.sloth,
            ThreadPool::Recovery | ThreadPool::Compute => 500,
            ThreadPool::Background => 700,
        };
        self.process.spawn(sloth, task);
    }

    fn random(&self) -> u64 {
        dice::any()
    }
}
