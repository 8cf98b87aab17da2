//! A modest tenant that keeps making the kinds of request that a flood could crowd out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use freshet_load::Latencies;
use http::header::{AUTHORIZATION, HOST};
use http::{Method, Request};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::client::{Client, TIMEOUT, complete, noise};
use crate::chaos::peak::ageing::IdleStreams;

const STREAMS: u32 = 16;
const READ_BYTES: usize = 20 << 10;
const APPEND_BYTES: usize = 64 << 10;
/// How long a pool's connection lies unused before its first request.
const OPENED_AHEAD: Duration = Duration::from_secs(1);

/// Its probes run until it is dropped.
pub struct Bystander {
    seen: Arc<Mutex<Seen>>,
    _probes: JoinSet<()>,
}

#[derive(Default)]
pub struct Seen {
    pub failures: Vec<String>,
    pub latencies: Latencies,
}

#[derive(Clone, Copy, Debug)]
pub enum Probe {
    Read,
    Append,
    Listing,
    NewConnection,
    /// A request on a connection that was opened well before, and has shown no token yet.
    PooledConnection,
    /// A read of a stream that its owner must load from the store.
    ColdRead(IdleStreams),
}

/// Writes the streams that the probes read.
pub async fn prepare(client: &Client) -> Result<()> {
    for stream in 0..STREAMS {
        complete(client.append(&format!("bystander/read/{stream}"), noise(READ_BYTES))).await?;
    }
    Ok(())
}

impl Bystander {
    /// Repeats each of the `probes` through each of the `clients`.
    pub fn start(clients: &[Client], probes: &[Probe]) -> Self {
        let (seen, mut tasks) = (Arc::<Mutex<Seen>>::default(), JoinSet::new());
        for client in clients {
            for probe in probes {
                tasks.spawn(probe.repeat_forever(client.clone(), seen.clone()));
            }
        }
        Self { seen, _probes: tasks }
    }

    /// What it has seen since the last call.
    pub fn take(&self) -> Seen {
        std::mem::take(&mut self.seen.lock())
    }
}

impl Probe {
    pub const USUAL: [Self; 4] = [Self::Read, Self::Append, Self::Listing, Self::NewConnection];

    async fn repeat_forever(self, client: Client, seen: Arc<Mutex<Seen>>) {
        let pause = Duration::from_millis(if matches!(self, Self::Listing) { 500 } else { 50 });
        loop {
            let began = Instant::now();
            match self.send(&client).await {
                Ok(()) => seen.lock().latencies.record(began.elapsed()),
                Err(error) => {
                    seen.lock().failures.push(format!("the bystander's {self:?}: {error:#}"))
                }
            }
            sleep(pause).await;
        }
    }

    async fn send(self, client: &Client) -> Result<()> {
        let stream = rand::random_range(0..STREAMS);
        let readable = format!("/v1/stream/bystander/read/{stream}");
        complete(match self {
            Self::Read => client.request(Method::GET, &readable),
            Self::Append => client.append(&format!("bystander/{stream}"), noise(APPEND_BYTES)),
            Self::Listing => client.request(Method::GET, "/v1/streams?prefix=bystander/"),
            Self::NewConnection => {
                Client::new(&client.url, &client.token)?.request(Method::HEAD, &readable)
            }
            Self::PooledConnection => {
                return timeout(TIMEOUT, use_later(client, &readable)).await?;
            }
            Self::ColdRead(idle) => {
                client.request(Method::GET, &format!("/v1/stream/{}", idle.any()))
            }
        })
        .await
    }
}

/// Opens a connection, and makes its first request only after a while.
async fn use_later(client: &Client, path: &str) -> Result<()> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(client.connect().await?)).await?;
    let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
    sleep(OPENED_AHEAD).await;
    let request = Request::head(path).header(HOST, "localhost");
    let request = request.header(AUTHORIZATION, format!("Bearer {}", client.token));
    let status = sender.send_request(request.body(Empty::<Bytes>::new())?).await?.status();
    anyhow::ensure!(status.is_success(), "got {status}");
    Ok(())
}
