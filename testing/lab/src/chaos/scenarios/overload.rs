//! More appends than the nodes can take, and readers that ask for much and take nothing.
//!
//! The nodes are given little memory and a narrow store, so that one machine can offer five times
//! what they manage.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use freshet_fake_s3::Conditions;
use freshet_harness::procfs::peak_resident_bytes;
use http::StatusCode;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use rand::Rng;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use crate::chaos::trial::Trial;

pub const MEMORY_MIB: u64 = 256;
const RECORD_BYTES: usize = 64 << 10;
const STREAMS: u64 = 32;
const STORE_MB_S: u32 = 5;
/// The flood never has more appends than this waiting for their answers.
const MAX_IN_FLIGHT: usize = 8_000;
const GRACE: Duration = Duration::from_secs(5);

pub async fn play(trial: &mut Trial) -> Result<()> {
    let flood = Arc::new(Flood::new(&trial.cluster.state().urls()[0]).await?);
    let narrow = Conditions { bandwidth_mb_s: Some(STORE_MB_S), ..Conditions::default() };
    trial.excuse();
    trial.phase("find the capacity");
    trial.store().set_conditions(narrow).await?;
    let capacity_per_s = flood.capacity_per_s().await?;

    trial.phase("five times the capacity");
    let time = trial.size.seconds(8, 30);
    let offered = flood.offer(capacity_per_s * 5.0, time).await?;
    let refused = flood.refused.load(Relaxed);
    ensure!(refused > 0, "nothing was refused, so the nodes were not overloaded");
    trial.store().set_conditions(Conditions::default()).await?;
    calm_down(trial).await;

    trial.phase("readers that never read");
    let hoarders = hoard(&trial.cluster.state().urls(), trial.size.pick(1_000, 6_000)).await?;
    sleep(trial.size.seconds(12, 30)).await;
    drop(hoarders);
    trial.phase("  they leave");
    sleep(GRACE).await;

    let peaks = trial.cluster.state().nodes.into_iter().map(|node| peak_resident_bytes(node.pid));
    let peak_mib = peaks.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0) >> 20;
    trial.story.figures.extend([
        ("capacity_appends_per_s", capacity_per_s),
        ("offered_appends_per_s", offered as f64 / time.as_secs_f64()),
        ("refused_appends", refused as f64),
        ("memory_allowed_mib", MEMORY_MIB as f64),
        ("memory_peak_mib", peak_mib as f64),
    ]);
    ensure!(peak_mib <= MEMORY_MIB, "a node took {peak_mib} MiB, of {MEMORY_MIB} MiB allowed");
    Ok(())
}

async fn calm_down(trial: &mut Trial) {
    trial.phase("  the first 5 s after it");
    sleep(GRACE).await;
    trial.end_excuse();
    trial.phase("  from 5 s after it");
    sleep(GRACE).await;
}

/// Large appends, all through one node, to streams that are no part of the history.
struct Flood {
    http: Vec<reqwest::Client>,
    url: String,
    record: Bytes,
    sent: AtomicU64,
    stored: AtomicU64,
    refused: AtomicU64,
}

impl Flood {
    async fn new(url: &str) -> Result<Self> {
        let mut record = vec![0; RECORD_BYTES];
        rand::rng().fill_bytes(&mut record);
        let http = |_| reqwest::Client::builder().no_proxy().http2_prior_knowledge().build();
        let http = (0..16).map(http).collect::<Result<Vec<_>, _>>()?;
        for stream in 0..STREAMS {
            http[0].put(format!("{url}{}", path(stream))).send().await?.error_for_status()?;
        }
        let (sent, stored, refused) = Default::default();
        Ok(Self { http, url: url.to_owned(), record: record.into(), sent, stored, refused })
    }

    async fn append(self: Arc<Self>) -> Result<()> {
        let number = self.sent.fetch_add(1, Relaxed);
        let http = &self.http[number as usize % self.http.len()];
        let request = http.post(format!("{}{}", self.url, path(number)));
        let request = request.header(CONTENT_TYPE, "application/octet-stream");
        let response = request.body(self.record.clone()).send().await?;
        let count = match response.status() {
            StatusCode::NO_CONTENT => &self.stored,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
                if response.headers().contains_key(RETRY_AFTER) =>
            {
                &self.refused
            }
            _ => bail!("an overloaded node answered {response:?}"),
        };
        count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Doubles the offer until part of it is refused, and returns the most that was stored.
    async fn capacity_per_s(self: &Arc<Self>) -> Result<f64> {
        let (mut offer_per_s, mut best) = (50.0, 0.0_f64);
        while self.refused.load(Relaxed) == 0 {
            let (begun, before) = (Instant::now(), self.stored.load(Relaxed));
            self.offer(offer_per_s, Duration::from_secs(2)).await?;
            let stored = self.stored.load(Relaxed) - before;
            best = best.max(stored as f64 / begun.elapsed().as_secs_f64());
            offer_per_s *= 2.0;
        }
        self.refused.store(0, Relaxed);
        Ok(best)
    }

    /// Returns how many appends were sent, once all are answered.
    async fn offer(self: &Arc<Self>, per_s: f64, time: Duration) -> Result<u64> {
        let (end, before) = (Instant::now() + time, self.sent.load(Relaxed));
        let (mut beat, mut appends) =
            (interval(Duration::from_secs_f64(1.0 / per_s)), JoinSet::new());
        while beat.tick().await < end {
            while let Some(answered) = appends.try_join_next() {
                answered??;
            }
            if appends.len() < MAX_IN_FLIGHT {
                appends.spawn(self.clone().append());
            }
        }
        appends.join_all().await.into_iter().collect::<Result<()>>()?;
        Ok(self.sent.load(Relaxed) - before)
    }
}

fn path(number: u64) -> String {
    format!("/v1/stream/flood-{}", number % STREAMS)
}

/// Opens connections that each ask for a flooded stream from its start, and never read a byte.
async fn hoard(urls: &[String], readers: u64) -> Result<Vec<TcpStream>> {
    let mut connections = Vec::new();
    for (reader, url) in (0..readers).zip(urls.iter().cycle()) {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(4 << 10)?;
        let mut connection = socket.connect(url.trim_start_matches("http://").parse()?).await?;
        let live = ["", "&live=long-poll", "&live=sse"][reader as usize % 3];
        let stream = path(rand::random());
        let request = format!("GET {stream}?offset=-1{live} HTTP/1.1\r\nhost: localhost\r\n\r\n");
        connection.write_all(request.as_bytes()).await?;
        connections.push(connection);
    }
    Ok(connections)
}
