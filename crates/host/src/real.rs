//! The real machine, on tokio.
#![allow(clippy::disallowed_methods, reason = "this is where the ambient world is let in")]

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use freshet_core::Timestamp;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::consolidation::Consolidator;
use crate::{Instant, Machine, ThreadPool, WakeUps, sleeper};

thread_local! {
    static IS_CONTROL: Cell<bool> = const { Cell::new(false) };
    /// Whether this thread's pool runs only short tasks, and so fires its timers in time.
    static HAS_OWN_TIMERS: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_on_control_thread() -> bool {
    IS_CONTROL.get()
}

/// A [`Machine`] with a tokio runtime for each [`ThreadPool`].
pub struct RealMachine {
    started: tokio::time::Instant,
    /// The time of day at `started`, if the time of day is to follow the runtime's clock, as in
    /// tests.
    wall_start: Option<Timestamp>,
    control: Handle,
    store: Handle,
    requests: Handle,
    helpers: Handle,
    recovery: Handle,
    compute: Handle,
    background: Handle,
    /// For the tasks of the requests and of the helpers. `None` if those have only one thread.
    consolidator: Option<Arc<Consolidator>>,
    wake_ups: Arc<Mutex<WakeUps>>,
}

impl RealMachine {
    /// Runs every pool on the current runtime, and follows its clock if a test has paused that.
    pub fn on_current_runtime() -> Self {
        let requests = Handle::current();
        let started = tokio::time::Instant::now();
        Self {
            started,
            wall_start: Some(time_of_day()),
            control: requests.clone(),
            store: requests.clone(),
            helpers: requests.clone(),
            recovery: requests.clone(),
            compute: requests.clone(),
            background: requests.clone(),
            requests,
            consolidator: None,
            wake_ups: Arc::default(),
        }
    }

    /// Runs requests on the current runtime, and each other pool on threads of its own.
    pub fn with_thread_pools(threads: usize) -> io::Result<Self> {
        let compute = pool("compute", threads, 0)?;
        let helpers = if threads > 1 {
            prompt_pool("helper", ThreadPool::Helpers, threads)?
        } else {
            Handle::current()
        };
        let background = pool("background", threads, 10)?;
        let consolidator = (threads > 1).then(|| {
            let (consolidator, requests) = (Consolidator::new(), Handle::current());
            tokio::spawn(consolidator.clone().run(move || busy_time_of(&requests)));
            consolidator
        });
        Ok(Self {
            consolidator,
            control: prompt_pool("control", ThreadPool::Control, 1)?,
            store: prompt_pool("store", ThreadPool::Store, threads.div_ceil(2))?,
            helpers,
            recovery: pool("recovery", threads, 0)?,
            compute,
            background,
            wall_start: None,
            wake_ups: sleeper::start()?,
            ..Self::on_current_runtime()
        })
    }
}

fn time_of_day() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// For how long the runtime's threads have had work, in sum.
fn busy_time_of(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum()
}

/// Leaks the runtime, so that its threads last as long as the process.
fn leak_runtime(runtime: Runtime) -> Handle {
    Box::leak(Box::new(runtime)).handle().clone()
}

/// A pool of short tasks, which must not wait for the requests' threads, not even for a timer.
fn prompt_pool(name: &str, pool: ThreadPool, threads: usize) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_start(move || {
            HAS_OWN_TIMERS.set(true);
            IS_CONTROL.set(pool == ThreadPool::Control);
        })
        .enable_all()
        .build()?;
    Ok(leak_runtime(runtime))
}

/// A pool that computes. Its tasks may use sockets and TLS, as a recovery does to ask the WAL's witnesses.
fn pool(name: &str, threads: usize, niceness: i32) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_start(move || be_nice(niceness))
        .enable_all()
        .build()?;
    Ok(leak_runtime(runtime))
}

/// Only Linux gives each thread a priority of its own.
fn be_nice(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}

impl Machine for RealMachine {
    fn now(&self) -> Instant {
        Instant(self.started.elapsed())
    }

    #[cfg(target_os = "linux")]
    fn uptime(&self) -> Duration {
        if self.wall_start.is_some() {
            return self.started.elapsed();
        }
        let since_boot = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        since_boot.try_into().expect("the machine has booted")
    }

    #[cfg(target_os = "linux")]
    fn boot_id(&self) -> Option<u128> {
        if self.wall_start.is_some() {
            return None;
        }
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()
    }

    fn busy_time(&self) -> Duration {
        if self.wall_start.is_some() {
            return Duration::ZERO;
        }
        busy_time_of(&self.requests) / self.requests.metrics().num_workers() as u32
    }

    fn wake_ups(&self) -> WakeUps {
        *self.wake_ups.lock()
    }

    fn wall(&self) -> Timestamp {
        self.wall_start.map_or_else(time_of_day, |start| start + self.started.elapsed())
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        // The pools that compute would fire timers late, so their tasks use the requests' timers.
        let _timers = (!HAS_OWN_TIMERS.get()).then(|| self.requests.enter());
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        let (runtime, consolidator) = match pool {
            ThreadPool::Control => (&self.control, None),
            ThreadPool::Store => (&self.store, None),
            ThreadPool::Requests => (&self.requests, self.consolidator.as_ref()),
            ThreadPool::Helpers => (&self.helpers, self.consolidator.as_ref()),
            ThreadPool::Recovery => (&self.recovery, None),
            ThreadPool::Compute => (&self.compute, None),
            ThreadPool::Background => (&self.background, None),
        };
        match consolidator {
            Some(consolidator) => runtime.spawn(consolidator.own_task(task)),
            None => runtime.spawn(task),
        };
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}
