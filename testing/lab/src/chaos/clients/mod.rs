//! Clients of the standard protocol that put up with anything, and remember everything.
//!
//! They judge nothing themselves. A benchmark's load must know each answer in advance and so cannot
//! race, whereas these do, and leave it to the history checker to say what was possible.

mod cold;
mod dialect;
mod habits;
mod observations;
mod tail;
mod wire;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use freshet_checker::{Micros, Reply, Request};
use freshet_core::StreamName;
use freshet_core::batch::Routes;
use freshet_load::protocol::Mode;
use freshet_load::scattered_name;
use futures::future::select_ok;
use futures::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::cold::{COLD, ColdStreams};
use self::habits::Busy;
pub use self::observations::{Attempt, Observations};
use self::wire::Wire;
use super::size::Size;

/// Ends a wait for a cluster that will never answer.
const HOPELESS: Duration = Duration::from_secs(60);
const STREAMS_AT_ONCE: usize = 256;
/// The word in a sentry stream's name, by which the judge knows how the stream was used.
const SENTRY: &str = "sentry";

pub fn is_cold(stream: &str) -> bool {
    stream.rsplit('-').nth(1) == Some(COLD)
}

pub fn is_sentry(stream: &str) -> bool {
    stream.rsplit('-').nth(1) == Some(SENTRY)
}

/// How many clients there are of each habit.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub cold_streams: u64,
    pub busy_streams: usize,
    pub requests_per_s: f64,
    pub tailers: usize,
    /// Names that are deleted and created again.
    pub contested_names: usize,
    /// How often each shard gets an append to a warm stream. A cold one is woken half as often.
    pub probe_every: Duration,
}

impl Mix {
    pub fn of(size: Size) -> Self {
        Self {
            cold_streams: size.pick(10_000, 200_000),
            busy_streams: size.pick(100, 2_000),
            requests_per_s: size.pick(150.0, 2_000.0),
            tailers: size.pick(20, 400),
            contested_names: size.pick(4, 24),
            probe_every: Duration::from_millis(size.pick(500, 100)),
        }
    }
}

pub struct Clients {
    wire: Arc<Wire>,
    habits: JoinSet<()>,
}

impl Clients {
    /// Creates the streams, under names that contain `label`, and sets the clients going.
    pub async fn start(urls: &[String], label: &str, mix: Mix) -> Result<Self> {
        let wire = Wire::new(urls.to_vec())?;
        let cold = ColdStreams::create(&wire, urls, label, mix.cold_streams).await?;
        let routes = Arc::new(routes(&wire, urls.len()).await?);
        let name = |kind: &str, number: usize| {
            Arc::<str>::from(scattered_name(&format!("{label}-{kind}"), number as u64))
        };
        let busy = Vec::from_iter((0..mix.busy_streams).map(|rank| Busy::new(name("busy", rank))));
        let sentries = Vec::from_iter((0..routes.shards.len()).filter_map(|shard| {
            let shard_of = |name: &str| routes.index_of(&StreamName::new(name).ok()?);
            (0..).map(|number| name(SENTRY, number)).find(|name| shard_of(name) == Some(shard))
        }));

        let lasting = busy.iter().map(|stream| &stream.name).chain(&sentries);
        let create =
            async |name| drop(wire.retry_until_done(name, habits::create(Vec::new())).await);
        let created = stream::iter(lasting).for_each_concurrent(STREAMS_AT_ONCE, create);
        timeout(HOPELESS, created).await.context("creating the streams")?;

        let mut all = JoinSet::new();
        for (shard, sentry) in sentries.into_iter().enumerate() {
            let (cold, every) = (cold.clone(), mix.probe_every);
            all.spawn(habits::sentry(wire.clone(), sentry, every));
            all.spawn(cold.wake(wire.clone(), routes.clone(), shard, every * 2));
        }
        let modes = [Mode::Sse, Mode::LongPoll].into_iter().cycle();
        for (stream, mode) in busy.iter().zip(modes).take(mix.tailers) {
            all.spawn(habits::reader(wire.clone(), stream.name.clone(), mode));
        }
        for vandal in 0..mix.contested_names * 2 {
            all.spawn(habits::vandal(wire.clone(), name("contested", vandal / 2)));
        }
        all.spawn(habits::traffic(wire.clone(), busy, rand::random(), mix.requests_per_s));
        Ok(Self { wire, habits: all })
    }

    /// The time on the history's clock.
    pub fn now(&self) -> Micros {
        self.wire.now()
    }

    pub fn avoid(&self, node: usize, avoided: bool) {
        self.wire.avoid(node, avoided);
    }

    /// Stops the clients, and reads every stream that they have used from its start to its end.
    pub async fn finish(mut self) -> Observations {
        self.habits.shutdown().await;
        let wire = &self.wire;
        wire.avoid_the_silent().await;
        // Taken out, since requests that are still being timed need the lock.
        let mut attempts = take(&mut *wire.attempts.lock());
        let streams = BTreeSet::from_iter(attempts.iter().map(|it| it.op.stream.clone()));
        let read = async |stream: Arc<str>| {
            if timeout(HOPELESS, read_back(wire, &stream)).await.is_err() {
                wire.complain(format!("{stream} could not be read in the end"));
                wire.hang_up.cancel();
            }
        };
        stream::iter(streams).for_each_concurrent(STREAMS_AT_ONCE, read).await;
        wire.hang_up.cancel();
        wire.tasks.close();
        wire.tasks.wait().await;
        attempts.append(&mut wire.attempts.lock());
        Observations { attempts: Vec::from_iter(attempts), ..take(&mut wire.observations.lock()) }
    }
}

async fn routes(wire: &Wire, nodes: usize) -> Result<Routes> {
    let ask = async |node| {
        let request = http::Request::get("/v1/map").body(Bytes::new())?;
        anyhow::Ok(wire.send(node, request).await?.error_for_status()?.json().await?)
    };
    Ok(select_ok((0..nodes).map(|node| Box::pin(ask(node)))).await?.0)
}

async fn read_back(wire: &Arc<Wire>, stream: &Arc<str>) {
    wire.retry_until_done(stream, Request::Inspect).await;
    let mut from = Some(0);
    while from.is_some() {
        from = match wire.retry_until_done(stream, Request::Read { from }).await {
            Reply::Records { start, marks, view } if view.next.is_none() => {
                Some(start + marks.len() as u64)
            }
            _ => None,
        };
    }
}
