//! One `/v1/tail`, of which every delivery is checked and timed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_load::Latencies;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Clock;
use super::wire::{Endpoint, Stream};

const REOPEN_PAUSE: Duration = Duration::from_millis(100);
/// How long the tails may get nothing while acknowledged records are still due.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct TailReader {
    task: JoinHandle<Result<Reading>>,
    records: Arc<AtomicU64>,
    stop: CancellationToken,
}

struct Reading {
    endpoint: Endpoint,
    streams: Vec<Stream>,
    clock: Arc<Clock>,
    /// The number of each stream's next record.
    next: Vec<u64>,
    records: Arc<AtomicU64>,
    /// Is told once every stream has had its first line.
    opened: Option<oneshot::Sender<()>>,
    latencies: Latencies,
    reopened: u64,
}

impl TailReader {
    /// Follows the streams from their second records. Returns once all are subscribed to.
    pub async fn open(endpoint: Endpoint, streams: Vec<Stream>, clock: Arc<Clock>) -> Result<Self> {
        let (records, stop) = (Arc::<AtomicU64>::default(), CancellationToken::new());
        let (opened, is_open) = oneshot::channel();
        let mut reading = Reading {
            endpoint,
            next: vec![1; streams.len()],
            streams,
            clock,
            records: records.clone(),
            opened: Some(opened),
            latencies: Latencies::default(),
            reopened: 0,
        };
        let stopped = stop.clone();
        let mut task = tokio::spawn(async move {
            while let Some(ended) = stopped.run_until_cancelled(reading.read_response()).await {
                ended?;
                reading.reopened += 1;
                sleep(REOPEN_PAUSE).await;
            }
            Ok(reading)
        });
        if is_open.await.is_err() {
            (&mut task).await??;
        }
        Ok(Self { task, records, stop })
    }

    /// Waits until the tails have had this many records together. Returns the latencies of those after
    /// the warm-up, and how often a node ended a tail.
    pub async fn finish(tails: Vec<Self>, expected: u64) -> Result<(Latencies, u64)> {
        let got = || tails.iter().map(|tail| tail.records.load(Relaxed)).sum::<u64>();
        let (mut seen, mut seen_at) = (got(), Instant::now());
        while seen < expected && seen_at.elapsed() < PATIENCE {
            sleep(REOPEN_PAUSE).await;
            if got() > seen {
                (seen, seen_at) = (got(), Instant::now());
            }
        }
        let (mut latencies, mut reopened) = (Latencies::default(), 0);
        for tail in tails {
            tail.stop.cancel();
            let reading = tail.task.await??;
            latencies += reading.latencies;
            reopened += reading.reopened;
        }
        ensure!(seen == expected, "the tails got {seen} of {expected} records");
        Ok((latencies, reopened))
    }
}

impl Reading {
    /// Reads one response to its end.
    async fn read_response(&mut self) -> Result<()> {
        let mut response = self.endpoint.tail(&self.streams, &self.next).await?;
        let (mut lines, mut expected) = (0, Vec::new());
        while response.receive().await? {
            let now = Instant::now();
            let (now_micros, is_measured) = (self.clock.micros(now), self.clock.is_measured(now));
            let mut records = 0;
            lines += response.take_lines(|index, number, record| {
                let (stream, next) = (&self.streams[index], &mut self.next[index]);
                ensure!(number == *next, "{} gave record {number} for {next}", stream.name);
                let due_micros = stream.check(number, record, &mut expected)?;
                if is_measured {
                    self.latencies.record(Duration::from_micros(now_micros - due_micros));
                }
                *next += 1;
                records += 1;
                Ok(())
            })?;
            self.records.fetch_add(records, Relaxed);
            if let Some(opened) = self.opened.take_if(|_| lines >= self.streams.len()) {
                _ = opened.send(());
            }
        }
        Ok(())
    }
}
