//! Counts the nodes' requests to the stand-in store, and times bare PUTs to it in the meantime.

use std::fmt;
use std::time::{Duration, Instant};

use freshet_fake_s3::{Stats, StoreControl, client_builder};
use freshet_load::Latencies;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::aws::AmazonS3;
use object_store::{ObjectStoreExt, PutPayload, RetryConfig};
use serde::{Deserialize, Serialize};

/// A thousand samples in ten seconds, of which ten lie beyond the p99.
const PROBE_EVERY: Duration = Duration::from_millis(10);
pub const PROBE_PREFIX: &str = "bare-put/";
const PROBE_BODY: &[u8] = &[0; 1024];
pub const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;

/// What the store did while the load was measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreUse {
    /// The bare PUTs are not among these.
    pub per_s: Requests,
    /// Of those that succeeded at the first attempt.
    pub bare_put: Latencies,
    /// Of all log buckets together, if any is in use.
    #[serde(default)]
    pub log_buckets: Option<LogBucketUse>,
}

impl StoreUse {
    pub fn dollars_per_month(&self) -> f64 {
        self.per_s.dollars_per_month()
            + self.log_buckets.map_or(0.0, LogBucketUse::dollars_per_month)
    }
}

/// What the log buckets did in each second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogBucketUse {
    pub per_s: Requests,
    pub uploaded_bytes_per_s: f64,
}

impl LogBucketUse {
    /// At the list prices of S3 Express One Zone. It stores only seconds of log, which costs cents.
    pub fn dollars_per_month(self) -> f64 {
        let Requests { put, get, head, list, .. } = self.per_s;
        let requests = ((put + list) * 1.13 + (get + head) * 0.03) / 1e6;
        (requests + self.uploaded_bytes_per_s / 1e9 * 0.0032) * SECONDS_PER_MONTH
    }
}

/// Requests by kind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    pub put: f64,
    pub get: f64,
    pub head: f64,
    pub list: f64,
    pub delete: f64,
}

impl Requests {
    pub fn times(self, factor: f64) -> Self {
        let Self { put, get, head, list, delete } = self;
        let [put, get, head, list, delete] = [put, get, head, list, delete].map(|it| it * factor);
        Self { put, get, head, list, delete }
    }

    /// What this many requests cost at S3's list prices, under which deleting is free.
    pub fn dollars(self) -> f64 {
        ((self.put + self.list) * 5.0 + (self.get + self.head) * 0.4) / 1e6
    }

    /// What this many requests a second cost.
    pub fn dollars_per_month(self) -> f64 {
        self.dollars() * SECONDS_PER_MONTH
    }
}

impl fmt::Display for Requests {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { put, get, head, list, delete } = self;
        write!(out, "{put:.1} PUT, {get:.1} GET, {head:.1} HEAD, {list:.1} LIST, ")?;
        write!(out, "{delete:.1} DELETE a second")
    }
}

pub struct StoreMeter {
    control: StoreControl,
    client: AmazonS3,
}

impl StoreMeter {
    /// The bandwidth that its own PUTs take.
    pub const MB_PER_S: f64 = PROBE_BODY.len() as f64 / PROBE_EVERY.as_secs_f64() / 1e6;

    /// Fails unless the store at this URL is the stand-in.
    pub async fn connect(url: &str) -> anyhow::Result<Self> {
        let control = StoreControl::new(url)?;
        control.stats().await?;
        let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        // A bucket of its own, so that the cluster's holds nothing foreign.
        let client =
            client_builder(url).with_bucket_name("probe").with_retry(no_retries).build()?;
        Ok(Self { control, client })
    }

    /// Measures for as long as `period` takes.
    pub async fn during(&self, period: impl Future<Output = ()>) -> anyhow::Result<StoreUse> {
        let (before, began) = (self.control.stats().await?, Instant::now());
        let [bare_put] = sample_during(period, || async { Ok([self.probe().await?]) }).await;
        let (after, seconds) = (self.control.stats().await?, began.elapsed().as_secs_f64());
        let rate = |count: fn(&Stats) -> u64| (count(&after) - count(&before)) as f64 / seconds;
        let per_s = Requests {
            put: rate(|stats| stats.put - stats.prefixes.get(PROBE_PREFIX).map_or(0, |it| it.put)),
            get: rate(|stats| stats.get),
            head: rate(|stats| stats.head),
            list: rate(|stats| stats.list),
            delete: rate(|stats| stats.delete),
        };
        let log_rate = |count: fn(&Stats) -> u64| {
            let sum = |stats: &Stats| stats.log_buckets.iter().map(count).sum::<u64>();
            (sum(&after) - sum(&before)) as f64 / seconds
        };
        let log_buckets = LogBucketUse {
            per_s: Requests {
                put: log_rate(|stats| stats.put),
                get: log_rate(|stats| stats.get),
                head: log_rate(|stats| stats.head),
                list: log_rate(|stats| stats.list),
                delete: log_rate(|stats| stats.delete),
            },
            uploaded_bytes_per_s: log_rate(|stats| stats.bytes_in),
        };
        Ok(StoreUse {
            per_s,
            bare_put,
            log_buckets: Some(log_buckets).filter(|it| it.per_s.put > 0.0),
        })
    }

    /// Times what an append needs at the least, for as long as `period` takes: a PUT, and then a GET
    /// of next to nothing. Returns the latencies of the PUTs alone, and those of both together.
    pub async fn time_puts_with_gets(&self, period: impl Future<Output = ()>) -> [Latencies; 2] {
        let put_and_get = || async {
            let began = Instant::now();
            let put = self.probe().await?;
            self.client.get_range(&probe_key(), 0..1).await?;
            Ok([put, began.elapsed()])
        };
        sample_during(period, put_and_get).await
    }

    /// Stores the object that [`Self::bare_get`] reads.
    pub async fn prepare_bare_gets(&self) -> anyhow::Result<()> {
        let attempts = (0..8).map(|_| Box::pin(self.probe()));
        Ok(futures::future::select_ok(attempts).await.map(drop)?)
    }

    pub async fn bare_get(&self) -> anyhow::Result<()> {
        let body = self.client.get(&probe_key()).await?.bytes().await?;
        anyhow::ensure!(body == PROBE_BODY, "a bare GET brought other bytes than were put");
        Ok(())
    }

    async fn probe(&self) -> object_store::Result<Duration> {
        let (key, began) = (probe_key(), Instant::now());
        self.client.put(&key, PutPayload::from_static(PROBE_BODY)).await?;
        Ok(began.elapsed())
    }
}

/// Starts a probe at each tick until `period` is over, and returns the latencies of those that succeed.
/// Each probe times `N` things.
async fn sample_during<const N: usize, F: Future<Output = object_store::Result<[Duration; N]>>>(
    period: impl Future<Output = ()>,
    probe: impl Fn() -> F,
) -> [Latencies; N] {
    let mut period = std::pin::pin!(period);
    let mut ticks = tokio::time::interval(PROBE_EVERY);
    let mut in_flight = FuturesUnordered::new();
    let mut latencies: [Latencies; N] = std::array::from_fn(|_| Latencies::default());
    loop {
        tokio::select! {
            () = &mut period => return latencies,
            _ = ticks.tick() => in_flight.push(probe()),
            Some(outcome) = in_flight.next() => if let Ok(times) = outcome {
                latencies.iter_mut().zip(times).for_each(|(all, time)| all.record(time));
            },
        }
    }
}

fn probe_key() -> object_store::path::Path {
    format!("{PROBE_PREFIX}probe").into()
}
