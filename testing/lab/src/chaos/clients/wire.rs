//! Sends requests through any node, and writes down each attempt with its answer.
//!
//! Unlike a load balancer, it goes on using a node that has fallen silent, and an attempt that its
//! client has given up on stays open. What a paused node says when it wakes is the point.

use std::collections::LinkedList;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use freshet_checker::{Mark, Micros, Operation, Reply, Request};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::{Attempt, Observations, dialect};

/// For how long a client waits before it tries another node.
const PATIENCE: Duration = Duration::from_secs(3);
/// For how long the attempt itself stays open.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MAX_TASKS: usize = 100_000;
/// Connections to each node over HTTP/2. One more share of the requests goes over HTTP/1.1.
const MULTIPLEXED: usize = 15;

pub struct Wire {
    urls: Vec<String>,
    avoided: Vec<AtomicBool>,
    pools: Vec<reqwest::Client>,
    origin: Instant,
    marks: AtomicU64,
    room: Arc<Semaphore>,
    /// These join the testimony in the end. A vector would stop every client each time it grew.
    pub attempts: Mutex<LinkedList<Attempt>>,
    pub observations: Mutex<Observations>,
    pub tasks: TaskTracker,
    /// Cuts short every attempt that is still open.
    pub hang_up: CancellationToken,
}

impl Wire {
    pub fn new(urls: Vec<String>) -> Result<Arc<Self>> {
        let plain = || reqwest::Client::builder().no_proxy().connect_timeout(PATIENCE);
        let multiplexed = |_| {
            let pings = plain().http2_keep_alive_interval(PATIENCE);
            pings.http2_keep_alive_timeout(ATTEMPT_LIMIT).http2_prior_knowledge()
        };
        let pools = (0..MULTIPLEXED).map(multiplexed).chain([plain()]);
        Ok(Arc::new(Self {
            avoided: urls.iter().map(|_| AtomicBool::new(false)).collect(),
            urls,
            pools: pools.map(reqwest::ClientBuilder::build).collect::<Result<_, _>>()?,
            origin: Instant::now(),
            marks: AtomicU64::new(1),
            room: Arc::new(Semaphore::new(MAX_TASKS)),
            attempts: Mutex::default(),
            observations: Mutex::default(),
            tasks: TaskTracker::new(),
            hang_up: CancellationToken::new(),
        }))
    }

    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    /// A number above 0 that nobody else gets.
    pub fn fresh(&self) -> Mark {
        self.marks.fetch_add(1, Relaxed)
    }

    /// Takes a node out of the rotation, as a load balancer would, or puts it back.
    pub fn avoid(&self, node: usize, avoided: bool) {
        self.avoided[node].store(avoided, Relaxed);
    }

    pub async fn avoid_the_silent(&self) {
        let look = async |node| {
            let ping = self.send(node, http::Request::new(Bytes::new()));
            self.avoid(node, !matches!(timeout(PATIENCE, ping).await, Ok(Ok(_))));
        };
        join_all((0..self.urls.len()).map(look)).await;
    }

    pub fn any_node(&self) -> usize {
        let nodes = (0..self.urls.len()).filter(|&node| !self.avoided[node].load(Relaxed));
        nodes.choose(&mut rand::rng()).unwrap_or_else(|| rand::random_range(0..self.urls.len()))
    }

    /// Runs a task beside the others, unless too many are waiting already.
    pub fn launch(&self, task: impl Future<Output: Send> + Send + 'static) {
        if let Ok(place) = self.room.clone().try_acquire_owned() {
            self.tasks.spawn(async move { drop((task.await, place)) });
        }
    }

    /// Sends the request once, to some node that takes connections.
    pub async fn ask(self: &Arc<Self>, stream: &Arc<str>, request: Request) -> Reply {
        let (wire, stream) = (self.clone(), stream.clone());
        let attempt = self.tasks.spawn(async move {
            for _ in 0..wire.urls.len() {
                if let Some(reply) = wire.attempt(&stream, request.clone()).await {
                    return reply;
                }
            }
            Reply::Unavailable
        });
        let reply = timeout(PATIENCE, attempt).await;
        reply.map_or(Reply::Unknown, |reply| reply.expect("an attempt does not panic"))
    }

    /// Sends the request until it is served, or the clients hang up.
    pub async fn retry_until_done(self: &Arc<Self>, stream: &Arc<str>, request: Request) -> Reply {
        loop {
            match self.ask(stream, request.clone()).await {
                Reply::Unavailable | Reply::Unknown if !self.hang_up.is_cancelled() => {
                    sleep(RETRY_PAUSE).await;
                }
                reply => return reply,
            }
        }
    }

    /// `None` if the request never left.
    async fn attempt(&self, stream: &Arc<str>, request: Request) -> Option<Reply> {
        let (via, start) = (self.any_node(), self.now());
        let exchange = async {
            let response = self.send(via, dialect::phrase(stream, &request)).await?;
            self.hear(stream, &request, response).await
        };
        let exchange = timeout(ATTEMPT_LIMIT, exchange);
        let reply = match self.hang_up.run_until_cancelled(exchange).await {
            Some(Ok(Ok(reply))) => reply,
            Some(Ok(Err(error))) if error.is_connect() => return None,
            _ => Reply::Unknown,
        };
        self.write_down(via, stream, start, request, reply.clone());
        Some(reply)
    }

    pub async fn send(
        &self,
        via: usize,
        request: http::Request<Bytes>,
    ) -> reqwest::Result<reqwest::Response> {
        let (head, body) = request.into_parts();
        let pool = self.pools.choose(&mut rand::rng()).expect("there are pools");
        let url = format!("{}{}", self.urls[via], head.uri);
        pool.request(head.method, url).headers(head.headers).body(body).send().await
    }

    /// Takes in a whole response.
    pub async fn hear(
        &self,
        stream: &str,
        request: &Request,
        response: reqwest::Response,
    ) -> reqwest::Result<Reply> {
        let (status, headers) = (response.status(), response.headers().clone());
        let body = response.bytes().await?;
        let words = || body[..body.len().min(300)].escape_ascii();
        if status == http::StatusCode::INTERNAL_SERVER_ERROR {
            self.observations.lock().damage.push((self.now(), format!("{stream}: {}", words())));
            return Ok(Reply::Rejected);
        }
        Ok(dialect::understand(stream, request, status, &headers, &body).unwrap_or_else(|| {
            self.complain(format!("{stream}: {request:?} got {status} {headers:?} {}", words()));
            Reply::Unknown
        }))
    }

    pub fn write_down(
        &self,
        via: usize,
        stream: &Arc<str>,
        start: Micros,
        request: Request,
        reply: Reply,
    ) {
        let op = Operation { stream: stream.clone(), start, end: self.now(), request, reply };
        self.attempts.lock().push_back(Attempt { op, via });
    }

    pub fn complain(&self, wrong: String) {
        self.observations.lock().wrongs.push(wrong);
    }
}
