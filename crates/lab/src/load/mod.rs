//! An open-loop load of appends and tailers that checks every answer.
//!
//! A load is prepared, begun, measured for a while and finished. Each worker is a thread with its
//! own runtime, streams, connections and tally, so the generator scales with cores and machines.

pub(crate) mod arrivals;
mod balancer;
mod channel;
mod check;
pub(crate) mod content;
mod latencies;
mod manners;
mod nodes;
mod plan;
mod producer;
pub(crate) mod protocol;
mod reader;
mod script;
pub(crate) mod sse;
mod stream;
mod surge;
mod tally;
mod worker;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use tokio::sync::{Barrier, SetOnce, oneshot, watch};
use tokio_util::sync::CancellationToken;

use self::balancer::{Backend, Balancer};
pub use self::content::Content;
pub use self::latencies::Latencies;
pub use self::manners::Manners;
pub use self::plan::{Crowd, Http, Plan, Share, Sizes, Workload};
pub use self::protocol::Setback;
use self::script::{Part, Script};
use self::stream::{CROWDED, Stream};
pub use self::tally::{Second, Tally};
use self::worker::Worker;

/// What all the workers of a load share.
struct Shared {
    plan: Plan,
    backends: watch::Receiver<Vec<Backend>>,
    /// The rate of appends as a multiple of the plan's. These are the bits of an `f64`.
    speed: AtomicU64,
    start: SetOnce<Instant>,
    measured_from: OnceLock<Instant>,
    /// No more appends become due.
    stopped: CancellationToken,
    all_stopped: Barrier,
    /// An answer was wrong, or the load was dropped. The workers leave at once.
    failed: CancellationToken,
    acknowledged: AtomicU64,
    /// One moment on both clocks.
    origin: (Instant, SystemTime),
}

impl Shared {
    fn measures(&self, due: Instant) -> bool {
        self.measured_from.get().is_some_and(|&from| due >= from)
    }

    fn speed(&self) -> f64 {
        f64::from_bits(self.speed.load(Ordering::Relaxed))
    }

    fn unix_second(&self, moment: Instant) -> u64 {
        let time = self.origin.1 + (moment - self.origin.0);
        time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}

/// A running load. Dropping it ends its workers.
pub struct Load {
    shared: Arc<Shared>,
    balancer: Balancer,
    tallies: Vec<oneshot::Receiver<Tally>>,
}

impl Load {
    /// Creates the streams and attaches the tailers, on the nodes at these `http://host:port`s.
    pub async fn prepare(plan: Plan, urls: &[String]) -> anyhow::Result<Self> {
        ensure!(plan.workers > 0 && plan.pipeline > 0, "a load needs a worker and a pipeline");
        let parts = parts(&plan);
        let balancer = Balancer::new(urls)?;
        let shared = Arc::new(Shared {
            plan,
            backends: balancer.subscribe(),
            speed: AtomicU64::new(1f64.to_bits()),
            start: SetOnce::new(),
            measured_from: OnceLock::new(),
            stopped: CancellationToken::new(),
            all_stopped: Barrier::new(parts.len()),
            failed: CancellationToken::new(),
            acknowledged: AtomicU64::new(0),
            origin: (Instant::now(), SystemTime::now()),
        });
        let mut load = Self { shared, balancer, tallies: Vec::new() };
        let readiness: Vec<_> = parts.into_iter().map(|part| load.spawn_worker(part)).collect();
        for ready in readiness {
            if ready?.await.is_err() {
                load.finish().await?.verdict()?;
                anyhow::bail!("a worker left before it was ready");
            }
        }
        Ok(load)
    }

    fn spawn_worker(&mut self, part: Part) -> anyhow::Result<oneshot::Receiver<()>> {
        let ((ready, is_ready), (done, tally)) = (oneshot::channel(), oneshot::channel());
        let shared = self.shared.clone();
        let Plan { tokens, share, workers, .. } = &shared.plan;
        let turn = share.index as usize * workers + self.tallies.len();
        let token = tokens.iter().cycle().nth(turn).cloned();
        std::thread::Builder::new().name("load".into()).spawn(move || {
            // However this thread ends, the others must not wait for it.
            let leaving = shared.failed.clone().drop_guard();
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().build_local(Default::default());
            runtime.expect("a runtime for the worker").block_on(async {
                let worker = Worker::start(shared.clone(), token);
                let script = Script::play(worker.clone(), part, || _ = ready.send(()));
                shared.failed.run_until_cancelled(script).await;
                _ = done.send(std::mem::take(&mut *worker.tally()));
            });
            leaving.disarm();
        })?;
        self.tallies.push(tally);
        Ok(is_ready)
    }

    /// Starts the appends.
    pub fn begin(&self) {
        _ = self.shared.start.set(Instant::now());
    }

    /// Ends the warm-up: appends that are due from now on count in the latencies.
    pub fn measure(&self) {
        _ = self.shared.measured_from.set(Instant::now());
    }

    /// Changes the nodes that new requests go to, as a load balancer would.
    pub fn route_to(&self, urls: &[String]) -> anyhow::Result<()> {
        self.balancer.route_to(urls)
    }

    /// Like [`Self::route_to`], but a node gets requests only while its admin port says `/ready`.
    pub fn route_to_checked(
        &mut self,
        urls: &[String],
        admin_urls: &[String],
    ) -> anyhow::Result<()> {
        self.balancer.route_to_checked(urls, admin_urls)
    }

    /// Changes how many appends become due each second. With 0, none do.
    pub fn set_rate(&self, appends_per_s: f64) {
        let speed = appends_per_s / self.shared.plan.appends_per_s;
        self.shared.speed.store(speed.to_bits(), Ordering::Relaxed);
    }

    pub fn rate(&self) -> f64 {
        self.shared.speed() * self.shared.plan.appends_per_s
    }

    /// How many appends have been acknowledged so far.
    pub fn acknowledged(&self) -> u64 {
        self.shared.acknowledged.load(Ordering::Relaxed)
    }

    /// Lets the load run for this long, or until an answer is wrong.
    pub async fn run_for(&self, duration: Duration) {
        self.shared.failed.run_until_cancelled(tokio::time::sleep(duration)).await;
    }

    /// Whether a wrong answer has ended the load. [`Self::finish`] says which.
    pub fn has_failed(&self) -> bool {
        self.shared.failed.is_cancelled()
    }

    /// Stops appending, waits until all is acknowledged and delivered, and reads every stream
    /// back. The tally's [verdict](Tally::verdict) says whether every answer was right.
    pub async fn finish(mut self) -> anyhow::Result<Tally> {
        self.shared.stopped.cancel();
        let measured_for =
            self.shared.measured_from.get().map(Instant::elapsed).unwrap_or_default();
        self.begin();
        let mut total = Tally { measured_for, ..Tally::default() };
        for tally in &mut self.tallies {
            total += tally.await.context("a worker of the load panicked")?;
        }
        Ok(total)
    }

    /// Like [`Self::finish`], but gives up after `limit`, which then counts as a wrong answer.
    pub async fn finish_within(self, limit: Duration) -> anyhow::Result<Tally> {
        let failed = self.shared.failed.clone();
        let mut finishing = std::pin::pin!(self.finish());
        if let Ok(tally) = tokio::time::timeout(limit, &mut finishing).await {
            return tally;
        }
        failed.cancel();
        let mut tally = finishing.await?;
        tally.note_wrong(format!("not all was acknowledged and read back {limit:?} after the end"));
        Ok(tally)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.failed.cancel();
    }
}

fn parts(plan: &Plan) -> Vec<Part> {
    let streams = |worker| Part::Streams(plan.share.part(worker, plan.workers));
    let mut parts = Vec::from_iter((0..plan.workers).map(streams));
    // The crowd stays on one machine, so that one clock times all of it.
    if let Some(crowd) = plan.crowd.filter(|_| plan.share.index == 0) {
        let stream = Arc::new(Stream::new(plan, CROWDED, crowd.readers));
        let readers = |worker| Share::WHOLE.part(worker, crowd.workers);
        parts.extend((0..crowd.workers).map(|n| Part::Crowd(crowd, stream.clone(), readers(n))));
    }
    parts
}
