//! One producer: its connection to a node, its streams, and the calls that append to them.

use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_load::Latencies;
use freshet_load::target::{ITEMS_PER_CALL, LINGER};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Clock;
use super::wire::{Endpoint, Stream, Write};

/// Beyond this many calls, a producer that has a rate falls behind it.
const MAX_CALLS_IN_FLIGHT: usize = 512;
const CREATING_CALLS_IN_FLIGHT: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
const STREAMS_READ_BACK: usize = 20;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Appends a second.
    Rate(f64),
    /// Appends in flight.
    InFlight(usize),
}

/// What became of a producer's appends.
#[derive(Default)]
pub struct Sent {
    /// Of each that was acknowledged after the warm-up, from when its call was due.
    pub latencies: Latencies,
    /// How many were refused for the time being, and sent again.
    pub again: u64,
}

impl AddAssign for Sent {
    fn add_assign(&mut self, other: Self) {
        self.latencies += other.latencies;
        self.again += other.again;
    }
}

/// A call of which every append has been acknowledged.
struct Done {
    appends: u64,
    due: Instant,
    at: Instant,
    again: u64,
}

pub struct Lane {
    pub endpoint: Endpoint,
    clock: Arc<Clock>,
    /// Each stream, and how many records have been sent to it.
    streams: Vec<(Stream, u64)>,
    weights: Vec<f64>,
    calls: JoinSet<Result<Done>>,
    sent: Sent,
}

impl Lane {
    pub fn new(endpoint: Endpoint, clock: Arc<Clock>) -> Self {
        let (streams, weights, calls, sent) = Default::default();
        Self { endpoint, clock, streams, weights, calls, sent }
    }

    pub fn add(&mut self, stream: Stream, weight: f64) {
        self.streams.push((stream, 0));
        self.weights.push(weight);
    }

    pub fn weight(&self) -> f64 {
        self.weights.iter().sum()
    }

    fn tailed_with_counts(&self, percent: u8) -> impl Iterator<Item = &(Stream, u64)> {
        let is_tailed = move |index: usize| index % 100 < percent.into();
        self.streams.iter().enumerate().filter(move |it| is_tailed(it.0)).map(|it| it.1)
    }

    pub fn tailed(&self, percent: u8) -> impl Iterator<Item = &Stream> {
        self.tailed_with_counts(percent).map(|it| &it.0)
    }

    /// The records that the tails are to get: all but the one that created each stream.
    pub fn tailed_records(&self, percent: u8) -> u64 {
        self.tailed_with_counts(percent).map(|it| it.1 - 1).sum()
    }

    /// Gives each stream its first record.
    pub async fn create_streams(mut self) -> Result<Self> {
        for first in (0..self.streams.len()).step_by(ITEMS_PER_CALL) {
            self.settle_until(CREATING_CALLS_IN_FLIGHT - 1).await?;
            self.send(first..self.streams.len().min(first + ITEMS_PER_CALL), Instant::now());
        }
        self.settle_until(0).await?;
        Ok(self)
    }

    /// Appends during `period`, and returns once every append has been acknowledged.
    pub async fn run(
        mut self,
        pace: Pace,
        in_turn: bool,
        period: Range<Instant>,
    ) -> Result<(Self, Sent)> {
        let mut rng = SmallRng::seed_from_u64(rand::random());
        let mut picks: Box<dyn Iterator<Item = usize> + Send> = if in_turn {
            let mut order = Vec::from_iter(0..self.streams.len());
            order.shuffle(&mut rng);
            Box::new(order.into_iter().cycle())
        } else {
            let by_weight = WeightedAliasIndex::new(self.weights.clone())?;
            Box::new(std::iter::repeat_with(move || rng.sample(&by_weight)))
        };
        let (mut due, mut count) = (period.start, 0);
        while Instant::now() < period.end {
            let (appends, calls) = match pace {
                Pace::InFlight(appends) => {
                    (appends.min(ITEMS_PER_CALL), appends.div_ceil(ITEMS_PER_CALL))
                }
                Pace::Rate(rate) => {
                    let due_by = |time: Instant| (time - period.start).as_secs_f64() * rate;
                    while due_by(due) as usize <= count && due < period.end {
                        due += LINGER;
                    }
                    sleep_until(due).await;
                    let appends = (due_by(due) as usize - count).min(ITEMS_PER_CALL);
                    (appends, MAX_CALLS_IN_FLIGHT)
                }
            };
            self.settle_until(calls - 1).await?;
            if matches!(pace, Pace::InFlight(_)) {
                due = Instant::now();
            }
            if appends > 0 {
                self.send(picks.by_ref().take(appends), due);
            }
            count += appends;
        }
        self.settle_until(0).await?;
        let sent = std::mem::take(&mut self.sent);
        Ok((self, sent))
    }

    /// Reads some of the streams whole, and compares them with what was sent.
    pub async fn read_back(&self) -> Result<()> {
        let any = |_| &self.streams[rand::random_range(0..self.streams.len())];
        let reads = (0..STREAMS_READ_BACK).map(any).map(|it| self.endpoint.read_back(&it.0, it.1));
        futures::future::try_join_all(reads).await.map(drop)
    }

    /// Starts a call with the next record of each of these streams.
    fn send(&mut self, picks: impl Iterator<Item = usize>, due: Instant) {
        let next = |index: usize| {
            let (stream, count) = &mut self.streams[index];
            *count += 1;
            Write { stream: stream.clone(), number: *count - 1 }
        };
        let mut writes = Vec::from_iter(picks.map(next));
        let (endpoint, due_micros) = (self.endpoint.clone(), self.clock.micros(due));
        // Encoding here keeps the calls in order on the connection.
        let mut request = endpoint.encode(&writes, due_micros);
        self.calls.spawn(async move {
            let (appends, mut again) = (writes.len() as u64, 0);
            loop {
                endpoint.append(request, &mut writes, again > 0).await?;
                let Some(refused) = writes.first() else {
                    return Ok(Done { appends, due, at: Instant::now(), again });
                };
                ensure!(due.elapsed() < GIVE_UP_AFTER, "{} takes no append", refused.stream.name);
                again += writes.len() as u64;
                sleep(RETRY_PAUSE).await;
                request = endpoint.encode(&writes, due_micros);
            }
        });
    }

    /// Takes note of the calls that are done, and waits until at most `in_flight` are left.
    async fn settle_until(&mut self, in_flight: usize) -> Result<()> {
        loop {
            let joined = match self.calls.len() > in_flight {
                true => self.calls.join_next().await,
                false => self.calls.try_join_next(),
            };
            let Some(joined) = joined else { return Ok(()) };
            let Done { appends, due, at, again } = joined??;
            self.sent.again += again;
            if self.clock.is_measured(at) {
                self.sent.latencies.record_many(at - due, appends);
            }
        }
    }
}
