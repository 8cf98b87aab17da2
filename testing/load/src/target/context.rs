//! What all tasks on one of the load's threads share: connections, the map, and what they have seen.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_client::Token;
use freshet_core::StreamName;
use freshet_core::batch::Routes;
use http::Request;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::observed::{Counted, Observed, Timed};
use super::traffic::Traffic;
use crate::balancer::Backend;
use crate::check::Wrong;
use crate::nodes::{Nodes, Reply, Route};
use crate::protocol::{self, Failure};
use crate::{ClientKind, Plan, Setback};

/// A request or a delivery that takes this long fails the load.
pub const STUCK_AFTER: Duration = Duration::from_secs(120);
const CLIENT: ClientKind = ClientKind::Patient;

/// What the threads of a load share.
pub struct Common {
    pub traffic: Traffic,
    pub backends: Vec<Backend>,
    pub start: SetOnce<Instant>,
    /// Nothing more becomes due after this.
    pub stopped: CancellationToken,
    /// Each thread adds a permit when all that was due is done.
    pub drained: Semaphore,
    /// The threads read their samples back after this.
    pub reading_back: CancellationToken,
    pub failed: CancellationToken,
    pub first_wrong: OnceLock<String>,
    pub observed: Mutex<Observed>,
}

/// Each has connections of its own, as separate programs would.
#[derive(Clone, Copy)]
pub enum Caller {
    Producer,
    Gateway,
    Reader,
    Stock,
}

pub struct Context {
    pub common: Arc<Common>,
    /// The appends that are not acknowledged, the deliveries that are due, and the other work in progress.
    pub outstanding: Cell<u64>,
    /// Whether this thread has seen [`Common::stopped`].
    pub has_stopped: Cell<bool>,
    nodes: [Nodes; 4],
    /// The map, and the node that owns each of its shards.
    routes: RefCell<(Routes, Vec<usize>)>,
    observed: RefCell<Observed>,
}

impl Context {
    pub fn new(common: Arc<Common>, token: Option<&Token>) -> Rc<Self> {
        let nodes = std::array::from_fn(|_| {
            let nodes = Nodes::new(&Plan::for_nodes(1), CLIENT, token);
            nodes.replace(&common.backends);
            nodes
        });
        let (outstanding, has_stopped, routes, observed) = Default::default();
        Rc::new(Self { common, outstanding, has_stopped, nodes, routes, observed })
    }

    pub fn traffic(&self) -> &Traffic {
        &self.common.traffic
    }

    pub fn node_count(&self) -> usize {
        self.common.backends.len()
    }

    pub fn any_node(&self) -> usize {
        rand::random_range(0..self.node_count())
    }

    /// The node that owns a stream, or [`Self::node_count`] if none is known to.
    pub fn owner_of(&self, name: &StreamName) -> usize {
        let (routes, owners) = &*self.routes.borrow();
        routes.index_of(name).map_or(self.node_count(), |shard| owners[shard])
    }

    /// The node to ask in the place of an [owner](Self::owner_of).
    pub fn node_for(&self, owner: usize) -> usize {
        if owner < self.node_count() { owner } else { self.any_node() }
    }

    pub async fn refresh_routes(&self) -> Result<(), Wrong> {
        let routes: Routes = self.get_json("/v1/map").await?;
        let urls = self.common.backends.iter().map(|it| Some(format!("http://{}", it.address)));
        let urls = Vec::from_iter(urls.chain([None]));
        let owners = routes.shards.iter().map(|shard| {
            let unknown = || Wrong::Protocol(format!("{:?} is not among the URLs", shard.url));
            urls.iter().position(|url| *url == shard.url).ok_or_else(unknown)
        });
        let owners = owners.collect::<Result<_, _>>()?;
        if routes.position >= self.routes.borrow().0.position {
            self.routes.replace((routes, owners));
        }
        Ok(())
    }

    /// Asks any node, until one answers.
    pub async fn get_json<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T, Wrong> {
        let request = || Request::get(path).body(Bytes::new()).expect("a valid path");
        let body = self.retry(|_| self.fetch(Caller::Reader, self.any_node(), request())).await?;
        serde_json::from_slice(&body).map_err(|error| Wrong::Protocol(format!("{path}: {error}")))
    }

    /// Sends a request once, to this node if it is answering. Only a 2xx is `Ok`.
    pub async fn send(
        &self,
        caller: Caller,
        node: usize,
        request: Request<Bytes>,
    ) -> Result<Reply, Failure> {
        let node = self.nodes[caller as usize].pick_or_any(node).ok_or(Setback::Unsent)?;
        self.count(Counted::BytesSent, request.body().len());
        let reply = node.send(Route::Usual, request).await?;
        if reply.status.is_success() {
            Ok(reply)
        } else {
            Err(Box::pin(protocol::refusal(reply, CLIENT)).await)
        }
    }

    /// The same, and reads the whole response.
    pub async fn fetch(
        &self,
        caller: Caller,
        node: usize,
        request: Request<Bytes>,
    ) -> Result<Vec<u8>, Failure> {
        self.body_of(&mut self.send(caller, node, request).await?).await
    }

    pub async fn body_of(&self, reply: &mut Reply) -> Result<Vec<u8>, Failure> {
        let body = reply.whole_body().await?;
        self.count(Counted::BytesReceived, body.len());
        Ok(body)
    }

    /// Makes attempts until one succeeds. Each is told how many came before it.
    pub async fn retry<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, Wrong> {
        let (began, mut earlier) = (Instant::now(), 0);
        loop {
            match attempt(earlier).await {
                Ok(done) => return Ok(done),
                Err(failure) => self.pause_after(failure, began).await?,
            }
            earlier += 1;
        }
    }

    /// Waits until a request that was first made at `began` may be made again. A wrong answer is passed on.
    pub async fn pause_after(&self, failure: Failure, began: Instant) -> Result<(), Wrong> {
        match failure {
            Failure::Wrong(wrong) => Err(wrong),
            Failure::Retry { setback, .. } if began.elapsed() > STUCK_AFTER => {
                Err(Wrong::Stuck(format!("a request keeps failing, last as {setback:?}")))
            }
            Failure::Retry { setback, retry_after } => {
                self.count(Counted::Retries, 1);
                sleep(CLIENT.pause(setback, retry_after, 0)).await;
                Ok(())
            }
        }
    }

    pub fn time(&self, what: Timed, took: Duration) {
        self.observed.borrow_mut().time(what, took);
    }

    pub fn count(&self, what: Counted, count: usize) {
        self.observed.borrow_mut().add(what, count as u64);
    }

    /// Hands what this thread has seen to the load.
    pub fn publish(&self) {
        *self.common.observed.lock() += self.observed.take();
    }

    /// Runs `work` in a task, and ends the load if it finds a wrong answer.
    pub fn spawn(
        self: &Rc<Self>,
        subject: impl Display + 'static,
        work: impl Future<Output = Result<(), Wrong>> + 'static,
    ) {
        let context = self.clone();
        spawn_local(async move { context.judge(subject, work.await) });
    }

    /// Ends the load if `outcome` is a wrong answer.
    pub fn judge(&self, subject: impl Display, outcome: Result<(), Wrong>) {
        if let Err(wrong) = outcome {
            _ = self.common.first_wrong.set(format!("{subject}: {wrong}"));
            self.common.failed.cancel();
        }
    }
}
