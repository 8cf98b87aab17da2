//! What the noisy tenant does to each node. It heeds no refusal.

use std::future::pending;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use h2::client::{ResponseFuture, SendRequest};
use http::header::AUTHORIZATION;
use http::{Method, Request};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::client::{Client, complete, noise};

const LARGE_RECORD_BYTES: usize = 1 << 20;
/// Each holds more than one read returns. There are several, so that every node owns some.
const LONG_STREAMS: usize = 6;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub enum Flood {
    UnreadReads,
    StalledUploads,
    Listings,
    NoToken,
    LargeAppends,
    Creates,
}

/// Writes the streams that the unread reads ask for.
pub async fn prepare(client: &Client) -> Result<()> {
    for _ in 0..4 {
        let append = |n| complete(client.append(&format!("noisy/{n}"), noise(LARGE_RECORD_BYTES)));
        try_join_all((0..LONG_STREAMS).map(append)).await?;
    }
    Ok(())
}

impl Flood {
    pub const ALL: [Self; 6] = {
        use Flood::*;
        [UnreadReads, StalledUploads, Listings, NoToken, LargeAppends, Creates]
    };

    pub fn name(self) -> &'static str {
        match self {
            Self::UnreadReads => "24 unread reads",
            Self::StalledUploads => "6 stalled uploads",
            Self::Listings => "128 listings",
            Self::NoToken => "3 tokenless connections",
            Self::LargeAppends => "large appends",
            Self::Creates => "a storm of creates",
        }
    }

    /// Goes on until it is dropped, unless it cannot be set up.
    pub async fn run(self, client: Client) -> Result<()> {
        match self {
            Self::UnreadReads => leave_reads_unread(&client, 24).await,
            Self::StalledUploads => stall_uploads(&client, 6).await,
            Self::Listings => repeat(128, || client.request(Method::GET, "/v1/streams")).await,
            Self::NoToken => try_join_all((0..3).map(|_| open_streams(&client))).await.map(drop),
            Self::LargeAppends => {
                let record = noise(LARGE_RECORD_BYTES);
                let stream = || format!("noisy/large/{}", rand::random::<u8>());
                repeat(16, || client.append(&stream(), record.clone())).await
            }
            Self::Creates => {
                let name = || format!("noisy/new/{:x}", rand::random::<u64>());
                let creates = || (0..1000).map(|_| json!({ "create": { "stream": name() } }));
                let batch = || client.request(Method::POST, "/v1/batch");
                repeat(16, || batch().json(&Value::from_iter(creates()))).await
            }
        }
    }
}

async fn repeat(in_flight: usize, request: impl Fn() -> RequestBuilder) -> Result<()> {
    let one_by_one = async |_| loop {
        if complete(request()).await.is_err() {
            sleep(PAUSE_AFTER_REFUSAL).await;
        }
    };
    join_all((0..in_flight).map(one_by_one)).await;
    Ok(())
}

async fn connect(client: &Client) -> Result<TcpStream> {
    Ok(TcpStream::connect(client.url.trim_start_matches("http://")).await?)
}

/// An HTTP/2 connection that opens no window, so that no byte of a response's body can be sent.
struct DeafConnection {
    sender: SendRequest<Bytes>,
    _driver: AbortOnDropHandle<Result<(), h2::Error>>,
}

impl DeafConnection {
    async fn open(client: &Client) -> Result<Self> {
        let handshake =
            h2::client::Builder::new().initial_window_size(0).handshake(connect(client).await?);
        let (sender, driver) = handshake.await?;
        Ok(Self { sender, _driver: AbortOnDropHandle::new(tokio::spawn(driver)) })
    }

    async fn get(&self, path: &str, token: Option<&str>) -> Result<ResponseFuture> {
        let mut request = Request::get(format!("http://localhost{path}")).body(())?;
        if let Some(token) = token {
            request.headers_mut().insert(AUTHORIZATION, format!("Bearer {token}").parse()?);
        }
        Ok(self.sender.clone().ready().await?.send_request(request, true)?.0)
    }
}

async fn leave_reads_unread(client: &Client, count: usize) -> Result<()> {
    let (connection, mut unread) = (DeafConnection::open(client).await?, Vec::new());
    while unread.len() < count {
        let path = format!("/v1/stream/noisy/{}", rand::random_range(0..LONG_STREAMS));
        let response = connection.get(&path, Some(&client.token)).await?.await?;
        if response.status().is_success() {
            unread.push(response);
        } else {
            sleep(10 * PAUSE_AFTER_REFUSAL).await;
        }
    }
    pending().await
}

/// Sends all but the last byte of the largest batch.
async fn stall_uploads(client: &Client, count: usize) -> Result<()> {
    let bytes = freshet_core::batch::MAX_REQUEST_BYTES;
    let head = format!(
        "POST /v1/batch HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\
         content-type: application/json\r\ncontent-length: {bytes}\r\n\r\n",
        client.token
    );
    let (upload, mut stalled) = ([head.into_bytes(), vec![b' '; bytes - 1]].concat(), Vec::new());
    for _ in 0..count {
        let mut socket = connect(client).await?;
        // The node may hang up.
        let _ = socket.write_all(&upload).await;
        stalled.push(socket);
    }
    pending().await
}

/// Opens as many requests as a connection may have, and starts over if the node hangs up.
async fn open_streams(client: &Client) -> Result<()> {
    let hold = async || -> Result<()> {
        let (connection, mut unread) = (DeafConnection::open(client).await?, Vec::new());
        for _ in 0..32 {
            let mut responses = Vec::new();
            for _ in 0..1000 {
                responses.push(connection.get("/v1/stream/noisy/0", None).await?);
            }
            unread.extend(join_all(responses).await);
        }
        pending().await
    };
    while hold().await.is_err() {
        sleep(PAUSE_AFTER_REFUSAL).await;
    }
    Ok(())
}
