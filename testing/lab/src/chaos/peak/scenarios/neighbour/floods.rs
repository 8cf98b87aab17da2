//! What the noisy tenant does to each node. It heeds no refusal.

use std::future::pending;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join, join_all, join3, select_all, try_join_all, try_join3};
use h2::client::{ResponseFuture, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request};
use reqwest::{RequestBuilder, Response};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::client::QUIET_LONG_POLL;
use super::client::{Client, complete, noise};
use super::resets;
use crate::chaos::peak::ageing::IdleStreams;

const LARGE_RECORD_BYTES: usize = 1 << 20;
/// Each holds more than one read returns. There are several, so that every node owns some.
const LONG_STREAMS: usize = 6;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// The most streams that one tail may list.
const HUGE_TAIL: usize = 10_000;
/// Eight huge tails need twice the memory that the scenario's nodes have for requests.
const MOST_TAILS_OF_A_SIZE: usize = 8;
/// A tail that a node makes wait for this long counts as refused.
const TAIL_PATIENCE: Duration = Duration::from_secs(1);
/// Fewer than a connection may have, so that the bystander's requests never wait in the gateway.
const GATEWAY_LONG_POLLS: u32 = 1_500;
const LONG_POLLS_PER_WAVE: u32 = 150;
const WAVE_EVERY: Duration = Duration::from_millis(400);
const SILENT_CONNECTIONS: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flood {
    /// 24 long reads whose answers are never taken.
    UnreadReads,
    /// 6 uploads that stop before their last byte.
    StalledUploads,
    /// 128 listings at a time.
    Listings,
    /// 3 connections full of requests without a token.
    NoToken,
    /// 16 appends of 1 MiB at a time.
    LargeAppends,
    /// 16 batches of 1,000 creates at a time.
    Creates,
    /// Tails of up to 10,000 streams each, sized to take all the memory that they can.
    HugeTails,
    /// 5 subjects, each with huge tails, unread reads and stalled uploads.
    SeveralSubjects,
    /// 1,064 connections without a token, while the bystander opens its own ahead of use.
    CrowdWithoutTokens,
    /// Huge tails, unread reads and 1,500 long-polls, on a connection that the bystander uses too.
    SharedGateway,
    /// 16 batches at a time that each wake 1,000 idle streams, while the bystander reads others.
    ColdLoads,
    /// Requests that are reset at once, until the node closes their connection.
    RapidResets,
    /// Requests that take turns with 50,000 tokens of one subject.
    ManyTokens,
}

/// All that a flood has to work with at one node.
#[derive(Clone)]
pub struct Flooder {
    pub client: Client,
    /// For the floods that use several.
    pub tokens: Arc<[String]>,
    pub idle: IdleStreams,
    /// How many rapid resets the node took before it first closed their connection.
    pub closed_after: Arc<OnceLock<u32>>,
}

/// Writes the streams that the floods read and tail.
pub async fn prepare(client: &Client) -> Result<()> {
    complete(client.append("noisy/quiet", noise(1))).await?;
    for _ in 0..4 {
        let append = |n| complete(client.append(&format!("noisy/{n}"), noise(LARGE_RECORD_BYTES)));
        try_join_all((0..LONG_STREAMS).map(append)).await?;
    }
    Ok(())
}

impl Flood {
    pub fn name(self) -> &'static str {
        match self {
            Self::UnreadReads => "24 unread reads",
            Self::StalledUploads => "6 stalled uploads",
            Self::Listings => "128 listings",
            Self::NoToken => "3 tokenless connections",
            Self::LargeAppends => "large appends",
            Self::Creates => "a storm of creates",
            Self::HugeTails => "huge tails",
            Self::SeveralSubjects => "5 subjects together",
            Self::CrowdWithoutTokens => "a crowd without tokens",
            Self::SharedGateway => "a shared gateway",
            Self::ColdLoads => "cold loads",
            Self::RapidResets => "rapid resets",
            Self::ManyTokens => "many tokens",
        }
    }

    /// Goes on until it is dropped, unless it cannot be set up.
    pub async fn run(self, flooder: Flooder) -> Result<()> {
        let Flooder { client, tokens, idle, closed_after } = flooder;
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
            Self::HugeTails => hold_huge_tails(&client).await,
            Self::SeveralSubjects => {
                let hoard = async |token: String| {
                    let own = Client::new(&client.url, &token)?;
                    let (reads, uploads) = (leave_reads_unread(&own, 24), stall_uploads(&own, 6));
                    try_join3(hold_huge_tails(&own), reads, uploads).await
                };
                try_join_all(tokens.iter().cloned().map(hoard)).await.map(drop)
            }
            Self::CrowdWithoutTokens => crowd_without_tokens(&client).await,
            Self::SharedGateway => crowd_gateway(&client).await,
            Self::ColdLoads => {
                let loads = || {
                    (0..1000).map(|_| json!({ "inspect": { "stream": idle.any().to_string() } }))
                };
                let batch = || client.request(Method::POST, "/v1/batch");
                repeat(16, || batch().json(&Value::from_iter(loads()))).await
            }
            Self::RapidResets => loop {
                _ = closed_after.set(resets::until_closed(&client).await?);
            },
            Self::ManyTokens => {
                let turn = AtomicUsize::new(0);
                let next = || client.with_token(&tokens[turn.fetch_add(1, Relaxed) % tokens.len()]);
                repeat(64, || next().request(Method::HEAD, "/v1/stream/noisy/quiet")).await
            }
        }
    }
}

fn long_stream() -> String {
    format!("/v1/stream/noisy/{}", rand::random_range(0..LONG_STREAMS))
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

/// Makes a request and leaves its answer unread. If that fails, it is made again.
async fn hold(request: impl Fn() -> RequestBuilder) {
    loop {
        if let Ok(_unread) = request().send().await.and_then(Response::error_for_status) {
            return pending().await;
        }
        sleep(10 * PAUSE_AFTER_REFUSAL).await;
    }
}

/// Opens tails until the tenant is just under its part of the node's memory, and then one more of
/// the largest size, which may take all that is left. Starts over if the node ends one.
async fn hold_huge_tails(client: &Client) -> Result<()> {
    let open = async |streams: usize| {
        let items = vec![r#"{"stream":"noisy/quiet","last":0}"#; streams].join(",");
        let request = client.request(Method::POST, "/v1/tail").body(format!("[{items}]"));
        let sending = request.header(CONTENT_TYPE, "application/json").send();
        let mut tail = timeout(TAIL_PATIENCE, sending).await.ok()?.ok()?.error_for_status().ok()?;
        let reading = async move { while let Ok(Some(_)) = tail.chunk().await {} };
        Some(AbortOnDropHandle::new(tokio::spawn(reading)))
    };
    loop {
        let mut held = Vec::new();
        for streams in [HUGE_TAIL, HUGE_TAIL / 8] {
            for _ in 0..MOST_TAILS_OF_A_SIZE {
                let Some(tail) = open(streams).await else {
                    held.pop();
                    break;
                };
                held.push(tail);
            }
            sleep(10 * PAUSE_AFTER_REFUSAL).await;
        }
        held.extend(open(HUGE_TAIL).await);
        if !held.is_empty() {
            _ = select_all(held).await;
        }
    }
}

/// Fills the node's memory for the tenant, and meanwhile makes the connection need more and more.
async fn crowd_gateway(client: &Client) -> Result<()> {
    let start = Instant::now() + TAIL_PATIENCE;
    let read = || client.request(Method::GET, &long_stream());
    let unread = join_all((0..24).map(|_| hold(read)));
    // In ever larger waves, since requests that are refused one by one would need no more room.
    let long_poll = async |turn| {
        let first = start + WAVE_EVERY * (turn / LONG_POLLS_PER_WAVE);
        let mut waves = interval_at(first, WAVE_EVERY);
        waves.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            waves.tick().await;
            _ = complete(client.request(Method::GET, QUIET_LONG_POLL)).await;
        }
    };
    join3(hold_huge_tails(client), unread, join_all((0..GATEWAY_LONG_POLLS).map(long_poll))).await.0
}

/// Holds connections that never send a byte, beside some that send requests without a token.
async fn crowd_without_tokens(client: &Client) -> Result<()> {
    let stay_silent = async |_| loop {
        if let Ok(mut socket) = client.connect().await {
            _ = socket.read_u8().await;
        }
        sleep(10 * PAUSE_AFTER_REFUSAL).await;
    };
    let silent = join_all((0..SILENT_CONNECTIONS).map(stay_silent));
    join(silent, try_join_all((0..64).map(|_| open_streams(client)))).await.1.map(drop)
}

/// An HTTP/2 connection that opens no window, so that no byte of a response's body can be sent.
struct DeafConnection {
    sender: SendRequest<Bytes>,
    _driver: AbortOnDropHandle<Result<(), h2::Error>>,
}

impl DeafConnection {
    async fn open(client: &Client) -> Result<Self> {
        let handshake =
            h2::client::Builder::new().initial_window_size(0).handshake(client.connect().await?);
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

/// Starts over if the node hangs up.
async fn leave_reads_unread(client: &Client, count: usize) -> Result<()> {
    let hold = async || -> Result<()> {
        let (connection, mut unread) = (DeafConnection::open(client).await?, Vec::new());
        while unread.len() < count {
            let response = connection.get(&long_stream(), Some(&client.token)).await?.await?;
            if response.status().is_success() {
                unread.push(response);
            } else {
                sleep(10 * PAUSE_AFTER_REFUSAL).await;
            }
        }
        pending().await
    };
    while hold().await.is_err() {
        sleep(PAUSE_AFTER_REFUSAL).await;
    }
    Ok(())
}

/// Sends all but the last byte of the largest batch.
async fn stall_uploads(client: &Client, count: usize) -> Result<()> {
    let bytes = freshet_core::batch::MAX_REQUEST_BYTES;
    let head = format!(
        "POST /v1/batch HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\
         content-type: application/json\r\ncontent-length: {bytes}\r\n\r\n",
        client.token
    );
    let upload = [head.into_bytes(), vec![b' '; bytes - 1]].concat();
    let stall = async |_| {
        let mut socket = client.connect().await?;
        // The node may hang up, or stop reading.
        let _ = socket.write_all(&upload).await;
        pending::<Result<()>>().await
    };
    try_join_all((0..count).map(stall)).await.map(drop)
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
