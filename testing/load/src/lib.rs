//! An open-loop load of appends and tailers that checks every answer.
//!
//! A load is prepared, begun, measured for a while and finished. Each thread has its own runtime,
//! and on it a worker for each kind of client, with its own streams, connections and tally. So the
//! generator scales with cores and machines.

pub mod arrivals;
mod balancer;
mod batching;
mod channel;
mod check;
mod client_kind;
pub mod content;
mod latencies;
mod names;
mod nodes;
mod npm;
mod plan;
mod producer;
pub mod protocol;
mod reader;
mod script;
mod setback;
mod shared;
pub mod sse;
mod steps;
mod stream;
mod summary;
mod surge;
mod tally;
pub mod target;
mod worker;

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use freshet_client::Token;
use futures::future::join_all;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::sync::{Barrier, SetOnce, oneshot};
use tokio_util::sync::CancellationToken;

use self::balancer::Balancer;
pub use self::channel::Connections;
pub use self::client_kind::{ClientKind, Clients, IMPATIENT_TIMEOUT};
pub use self::content::Content;
pub use self::latencies::Latencies;
pub use self::names::scattered_name;
use self::npm::NpmProducers;
pub use self::npm::NpmTally;
pub use self::plan::{Crowd, Http, Plan, Share, Sizes, Workload};
use self::script::{Part, Script};
pub use self::setback::Setback;
use self::shared::Shared;
pub use self::steps::Steps;
use self::stream::{CROWDED, Stream};
pub use self::summary::ClientSummary;
pub use self::tally::{Second, Tally};
use self::worker::Worker;

/// A running load. Dropping it ends its workers.
pub struct Load {
    shared: Arc<Shared>,
    balancer: Balancer,
    npm: Option<NpmProducers>,
    tallies: Vec<oneshot::Receiver<Tally>>,
}

impl Load {
    /// Creates the streams and attaches the tailers, on the nodes at these `http://host:port`s.
    pub async fn prepare(plan: Plan, urls: &[String]) -> anyhow::Result<Self> {
        ensure!(plan.workers > 0 && plan.pipeline > 0, "a load needs a worker and a pipeline");
        // A pool of HTTP/1.1 connections needs more than the usual soft limit of 1,024 files.
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let parts = parts(&plan);
        let balancer = Balancer::new(urls)?;
        let shared = Arc::new(Shared {
            plan,
            backends: balancer.subscribe(),
            speed: AtomicU64::new(1f64.to_bits()),
            start: SetOnce::new(),
            measured_from: OnceLock::new(),
            stopped: CancellationToken::new(),
            all_stopped: Barrier::new(parts.iter().map(Vec::len).sum()),
            failed: CancellationToken::new(),
            acknowledged: AtomicU64::new(0),
            origin: (Instant::now(), SystemTime::now()),
        });
        let mut load = Self { shared, balancer, npm: None, tallies: Vec::new() };
        let readiness: Vec<_> = parts.into_iter().map(|parts| load.spawn_thread(parts)).collect();
        for ready in readiness {
            if ready?.await.is_err() {
                load.finish().await?.verdict()?;
                anyhow::bail!("a worker left before it was ready");
            }
        }
        load.npm = NpmProducers::start(&load.shared.plan, urls);
        Ok(load)
    }

    fn spawn_thread(
        &mut self,
        parts: Vec<(ClientKind, Part)>,
    ) -> anyhow::Result<oneshot::Receiver<()>> {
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
                _ = done.send(play(&shared, parts, token, ready).await);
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
        if let Some(npm) = self.npm.take() {
            total.npm = self.shared.failed.run_until_cancelled(npm.finish()).await;
            let wrong = total.npm.as_mut().map(|npm| std::mem::take(&mut npm.wrong));
            total.wrong_answers.extend(wrong.unwrap_or_default());
        }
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

/// Plays one thread's parts side by side, and says when all of them are `ready`.
async fn play(
    shared: &Arc<Shared>,
    parts: Vec<(ClientKind, Part)>,
    token: Option<Token>,
    ready: oneshot::Sender<()>,
) -> Tally {
    let (unready, ready) = (Cell::new(parts.len()), Cell::new(Some(ready)));
    let one_is_ready = || {
        unready.update(|count| count - 1);
        if unready.get() == 0 {
            _ = ready.take().map(|ready| ready.send(()));
        }
    };
    let play_part = async |(client_kind, part): (ClientKind, Part)| {
        let worker = Worker::start(shared.clone(), client_kind, token.clone()).await;
        shared.failed.run_until_cancelled(Script::play(worker.clone(), part, one_is_ready)).await;
        let own = std::mem::take(&mut *worker.tally());
        Tally { by_client: [(client_kind.name().to_owned(), own.clone())].into(), ..own }
    };
    let mut total = Tally::default();
    join_all(parts.into_iter().map(play_part)).await.into_iter().for_each(|tally| total += tally);
    total
}

/// What each thread has to do.
fn parts(plan: &Plan) -> Vec<Vec<(ClientKind, Part)>> {
    let streams = |worker| {
        let share = plan.share.part(worker, plan.workers);
        let part = |kind| Part::Streams(share.part(kind, plan.clients.len()));
        plan.clients
            .iter()
            .enumerate()
            .map(|(kind, &client_kind)| (client_kind, part(kind)))
            .collect()
    };
    let mut parts = Vec::from_iter((0..plan.workers).map(streams));
    // The crowd stays on one machine, so that one clock times all of it.
    if let Some(crowd) = plan.crowd.filter(|_| plan.share.index == 0) {
        let stream = Arc::new(Stream::new(plan, CROWDED, crowd.readers));
        let readers = |n| Part::Crowd(crowd, stream.clone(), Share::WHOLE.part(n, crowd.workers));
        parts.extend((0..crowd.workers).map(|n| vec![(plan.clients[0], readers(n))]));
    }
    parts
}
