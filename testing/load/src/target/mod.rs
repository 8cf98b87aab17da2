//! The load of a large consumer assistant, among very many idle streams.
//!
//! Each *turn* of a chat replays its history and appends a message. It also creates a stream for the
//! answer, which has a TTL and a tailer, gets about 60 appends and is closed. Beside that, devices
//! append, users list their chats, and old streams are deleted. Every answer is checked.
//!
//! Each thread has its own streams and connections, and times its deliveries on one clock.

mod calls;
mod context;
mod entity;
mod observed;
mod population;
mod reads;
mod schedule;
mod seeding;
mod tails;
mod traffic;
mod users;
mod writes;

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

pub use self::calls::is_passing;
use self::context::{Common, Context};
pub use self::observed::{Counted, Observed, Timed};
pub use self::population::Population;
use self::schedule::Schedule;
pub use self::seeding::seed;
pub use self::traffic::{Rates, Traffic};
pub use self::writes::{ITEMS_PER_CALL, LINGER};
use crate::balancer::backends;

/// A running load. Dropping it ends its threads.
pub struct TargetLoad {
    common: Arc<Common>,
    ends: Vec<oneshot::Receiver<()>>,
}

impl TargetLoad {
    /// Creates and tails the online devices, on the nodes at these `http://host:port`s. The
    /// population must have been [seeded](seed).
    pub async fn prepare(traffic: Traffic, urls: &[String]) -> Result<Self> {
        let threads = traffic.share.count * traffic.workers as u64;
        ensure!(threads > 0, "a load needs a worker");
        ensure!(traffic.population.histories >= threads, "each worker needs a history");
        let (start, stopped, reading_back, failed, first_wrong, observed) = Default::default();
        let (backends, drained) = (backends(urls)?, Semaphore::new(0));
        let common = Common {
            traffic,
            backends,
            start,
            stopped,
            drained,
            reading_back,
            failed,
            first_wrong,
            observed,
        };
        let mut load = Self { common: Arc::new(common), ends: Vec::new() };
        let threads = (0..load.common.traffic.workers).map(|worker| load.spawn_thread(worker));
        for ready in threads.collect::<Result<Vec<_>>>()? {
            ready.await.map_err(|_| load.failure())?;
        }
        Ok(load)
    }

    fn spawn_thread(&mut self, worker: usize) -> Result<oneshot::Receiver<()>> {
        let ((ready, is_ready), (ended, end)) = (oneshot::channel(), oneshot::channel());
        let common = self.common.clone();
        let share = common.traffic.share.part(worker, common.traffic.workers);
        std::thread::Builder::new().name("load".into()).spawn(move || {
            let panicking = common.failed.clone().drop_guard();
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().build_local(Default::default());
            runtime.expect("a runtime for the worker").block_on(async {
                let token = common.traffic.tokens.iter().cycle().nth(share.index as usize);
                let context = Context::new(common.clone(), token);
                let (schedule, mut ready) = (Schedule::new(context.clone(), share), Some(ready));
                let played = schedule.play(|| _ = ready.take().map(|ready| ready.send(())));
                let outcome = common.failed.run_until_cancelled(played).await;
                context.judge("the load", outcome.unwrap_or(Ok(())));
                _ = ended.send(());
            });
            panicking.disarm();
        })?;
        self.ends.push(end);
        Ok(is_ready)
    }

    pub fn begin(&self) {
        _ = self.common.start.set(Instant::now());
    }

    /// Lets the load run during `period`, and returns what it has seen since the last such call.
    /// Fails as soon as an answer is wrong.
    pub async fn observe<T>(&self, period: impl Future<Output = T>) -> Result<(Observed, T)> {
        let output = self.common.failed.run_until_cancelled(period).await;
        let output = output.ok_or_else(|| self.failure())?;
        Ok((std::mem::take(&mut *self.common.observed.lock()), output))
    }

    /// Stops the arrivals, and observes until all is acknowledged and delivered.
    pub async fn drain(&self) -> Result<Observed> {
        self.common.stopped.cancel();
        let drained = self.common.drained.acquire_many(self.ends.len() as u32);
        Ok(self.observe(drained).await?.0)
    }

    /// Ends a drained load, by reading a sample of what it has written.
    pub async fn read_back(mut self) -> Result<()> {
        self.common.reading_back.cancel();
        futures::future::join_all(std::mem::take(&mut self.ends)).await;
        if self.common.failed.is_cancelled() { Err(self.failure()) } else { Ok(()) }
    }

    fn failure(&self) -> anyhow::Error {
        anyhow!(self.common.first_wrong.get().cloned().unwrap_or("a worker panicked".into()))
    }
}

impl Drop for TargetLoad {
    fn drop(&mut self) {
        self.common.failed.cancel();
    }
}
