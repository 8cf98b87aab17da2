//! The load of large records: a producer for each stream, whose records follow from a seed.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use freshet_client::{Client, ContentType, Expiry, ProducerConfig, Seq, Start, StreamName};
use freshet_harness::Cluster;
use freshet_load::Latencies;
use futures::TryStreamExt;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::connect;

/// The streams share this many clients, and so connections to each node.
const CLIENTS: usize = 16;
/// The most that all producers together keep unacknowledged, in bytes.
const UNACKNOWLEDGED_BYTES: u32 = 512 << 20;

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Load")]
pub struct LargeLoadOptions {
    /// Megabytes of records to offer each second
    #[arg(long, default_value_t = 600.0)]
    rate_mb_s: f64,
    /// The size of each record
    #[arg(long, default_value = "64KB")]
    record_size: ByteSize,
    /// Streams, of which the busiest gets three times as much as the quietest
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    pub streams: u32,
    /// How long to offer them. The stand-in store keeps all of them in memory
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
}

/// A stream of random records, and how many of them have been acknowledged.
pub struct LargeStream {
    name: StreamName,
    seed: u64,
    record_bytes: usize,
    records: u64,
}

/// What a load has written.
#[derive(Default)]
pub struct WrittenLoad {
    pub streams: Vec<LargeStream>,
    /// From when each record was due until it was acknowledged.
    pub latencies: Latencies,
}

impl LargeLoadOptions {
    /// Starts offering records to the streams with these names. The result comes when the last
    /// record has been acknowledged.
    pub async fn start(
        self,
        cluster: &Cluster,
        names: Vec<StreamName>,
    ) -> Result<impl Future<Output = Result<WrittenLoad>> + use<>> {
        let clients = try_join_all((0..CLIENTS).map(|_| connect(cluster))).await?;
        let record_bytes = self.record_size.0 as usize;
        let mut writers = JoinSet::new();
        for (number, name) in names.into_iter().enumerate() {
            let weight = 0.5 + (number as f64 + 0.5) / f64::from(self.streams);
            let bytes_per_s = self.rate_mb_s * 1e6 * weight / f64::from(self.streams);
            let interval = Duration::from_secs_f64(record_bytes as f64 / bytes_per_s);
            let stream = LargeStream { name, seed: rand::random(), record_bytes, records: 0 };
            writers.spawn(self.write(clients[number % CLIENTS].clone(), stream, interval));
        }
        Ok(async move {
            let mut written = WrittenLoad::default();
            while let Some(writer) = writers.join_next().await {
                let (stream, latencies) = writer??;
                written.streams.push(stream);
                written.latencies += latencies;
            }
            Ok(written)
        })
    }

    /// Appends a record each `interval`, or as fast as they are taken, and checks their numbers.
    async fn write(
        self,
        client: Client,
        stream: LargeStream,
        interval: Duration,
    ) -> Result<(LargeStream, Latencies)> {
        let config = ProducerConfig::of(ContentType::BINARY).or_create(Expiry::Never);
        // The producers of one client share their buffer.
        let buffer_bytes = UNACKNOWLEDGED_BYTES / self.streams.min(CLIENTS as u32);
        let producer = client.producer(ProducerConfig { buffer_bytes, ..config });
        let end = Instant::now() + self.duration;
        let (sent, mut unacknowledged) = mpsc::unbounded_channel();
        let send = async {
            let sent = sent;
            let mut due = Instant::now() + interval.mul_f64(rand::random());
            let mut number = 0;
            while due.max(Instant::now()) < end {
                let record = stream.record(number);
                sleep_until(due).await;
                sent.send((due, producer.append(&stream.name, record).await?))?;
                due += interval;
                number += 1;
            }
            anyhow::Ok(())
        };
        let check = async {
            let mut latencies = <Latencies>::default();
            while let Some((due, receipt)) = unacknowledged.recv().await {
                let expected = Seq(latencies.count());
                let got = receipt.await?.seq;
                ensure!(got == expected, "record {expected} of {} is at {got}", stream.name);
                latencies.record(due.elapsed());
            }
            Ok(latencies)
        };
        let ((), latencies) = tokio::try_join!(send, check)?;
        Ok((LargeStream { records: latencies.count(), ..stream }, latencies))
    }
}

impl WrittenLoad {
    pub fn megabytes(&self) -> f64 {
        self.streams.iter().map(|it| it.records as f64 * it.record_bytes as f64 / 1e6).sum()
    }

    /// Replays one stream after another, and checks every byte.
    pub async fn replay(&self, client: &Client) -> Result<()> {
        for stream in &self.streams {
            stream.replay(client).await?;
        }
        Ok(())
    }
}

impl LargeStream {
    fn record(&self, number: u64) -> Vec<u8> {
        let mut record = vec![0; self.record_bytes];
        SmallRng::seed_from_u64(self.seed.wrapping_add(number)).fill_bytes(&mut record);
        record
    }

    async fn replay(&self, client: &Client) -> Result<()> {
        let Self { name, records, .. } = self;
        if *records == 0 {
            return Ok(());
        }
        let mut chunks = client.stream(name.as_str())?.replay(Start::Oldest);
        let mut number = 0;
        while let Some(chunk) = chunks.try_next().await? {
            ensure!(chunk.start == Seq(number), "{name} goes from {number} to {}", chunk.start);
            for record in chunk.spans.iter().flat_map(|span| span.bodies.iter()) {
                ensure!(record == self.record(number), "record {number} of {name} is wrong");
                number += 1;
            }
        }
        ensure!(number == *records, "{name} ends at {number}, not {records}");
        Ok(())
    }
}
