//! What the clients of one kind on one of a load's threads have in common: connections, a tally,
//! and the way to send a request.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_client::{Client, Config, ContentType, Error, Producer, ProducerConfig, Token};
use http::{Request, Uri};
use tokio::time::{sleep, timeout};

use crate::check::Wrong;
use crate::content::Framing;
use crate::nodes::{Node, Nodes, Reply, Route};
use crate::protocol::{self, Failure};
use crate::shared::Shared;
use crate::stream::{Append, Sent, Stream};
use crate::{ClientKind, Plan, Second, Setback, Tally};

pub struct Worker {
    pub shared: Arc<Shared>,
    pub client_kind: ClientKind,
    pub nodes: Nodes,
    /// The Rust client's, which writes the streams of batching clients.
    pub producer: Option<Producer>,
    tally: RefCell<Tally>,
}

impl Worker {
    /// Makes a worker, whose nodes follow those of the load.
    pub async fn start(
        shared: Arc<Shared>,
        client_kind: ClientKind,
        token: Option<Token>,
    ) -> Rc<Self> {
        let mut backends = shared.backends.clone();
        let nodes = Nodes::new(&shared.plan, client_kind, token.as_ref());
        nodes.replace(&backends.borrow_and_update());
        let (mut tally, mut producer) = (Tally::default(), None);
        if client_kind == ClientKind::Batching {
            match connect_producer(&shared, token).await {
                Ok(connected) => producer = Some(connected),
                Err(error) => {
                    tally.note_wrong(format!("the Rust client could not connect: {error}"));
                    shared.failed.cancel();
                }
            }
        }
        let worker = Rc::new(Self { shared, client_kind, nodes, producer, tally: tally.into() });
        let updated = worker.clone();
        tokio::task::spawn_local(async move {
            while backends.changed().await.is_ok() {
                updated.nodes.replace(&backends.borrow_and_update());
            }
        });
        worker
    }

    pub fn plan(&self) -> &Plan {
        &self.shared.plan
    }

    /// npm's producer keeps the records of an append apart only on a JSON stream.
    pub fn framing(&self) -> Framing {
        if self.client_kind == ClientKind::Stock { Framing::Json } else { Framing::Text }
    }

    /// How many streams to create, or read back, at a time.
    pub fn setup_concurrency(&self) -> usize {
        self.plan().setup_concurrency.div_ceil(self.plan().clients.len())
    }

    pub fn tally(&self) -> RefMut<'_, Tally> {
        self.tally.borrow_mut()
    }

    /// Adds to the timeline, if the load is being measured at `moment`.
    pub fn note_second(&self, moment: Instant, note: impl FnOnce(&mut Second)) {
        if self.shared.measures(moment) {
            note(self.tally().second(self.shared.unix_second(moment)));
        }
    }

    /// Notes that a stream has been unavailable for this long.
    pub fn note_unavailable(&self, time: Duration) {
        self.note_second(Instant::now(), |second| {
            second.unavailable = second.unavailable.max(time)
        });
        let mut tally = self.tally();
        tally.longest_unavailable = tally.longest_unavailable.max(time);
    }

    /// Enters an acknowledgement in the stream's pending records and the tally. Its request was made at `sent`.
    pub fn acknowledge(&self, stream: &Stream, append: Append, sent: Instant, epoch: Option<u64>) {
        let now = Instant::now();
        self.shared.acknowledged.fetch_add(append.count, Ordering::Relaxed);
        for record in append.records() {
            let Sent { due, first_sent, was_lost } = stream.pending().acknowledge(record, epoch);
            if !was_lost {
                self.note_second(now, |second| second.accepted.record(now - sent));
            }
            self.note_second(due, |second| second.ack.record(now - due));
            let mut tally = self.tally();
            tally.longest_wait = tally.longest_wait.max(now - first_sent);
            if self.shared.measures(due) {
                tally.ack.record(now - due);
            }
        }
    }

    pub fn uri(&self, stream: &Stream) -> Uri {
        protocol::stream_uri(&self.plan().stream_name(stream.number))
    }

    /// Sends a request once, to the preferred node if that is answering. Only a 2xx is `Ok`.
    pub async fn send(&self, preferred: usize, request: Request<Bytes>) -> Result<Reply, Failure> {
        self.send_to(self.nodes.pick(preferred).ok_or(Setback::Unsent)?, Route::Usual, request)
            .await
    }

    pub async fn send_to(
        &self,
        node: Rc<Node>,
        route: Route,
        request: Request<Bytes>,
    ) -> Result<Reply, Failure> {
        let reply = node.send(route, request).await?;
        if let Some(reason) = protocol::refusal_reason(&reply) {
            *self.tally().refusals.entry(reason.to_owned()).or_default() += 1;
        }
        if reply.status.is_success() {
            Ok(reply)
        } else {
            Err(Box::pin(protocol::refusal(reply, self.client_kind)).await)
        }
    }

    /// Gives up on a request when the clients' timeout, if they have one, has passed.
    pub async fn in_time<T>(
        &self,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        match self.client_kind.timeout() {
            Some(limit) => timeout(limit, request).await.map_err(|_| Setback::TimedOut)?,
            None => request.await,
        }
    }

    /// Counts a setback and says how long to pause for it, after `streak` earlier pauses. A wrong
    /// answer is passed on.
    pub fn absorb(&self, failure: Failure, streak: u32) -> Result<Duration, Wrong> {
        match failure {
            Failure::Wrong(wrong) => Err(wrong),
            Failure::Retry { setback, retry_after } => {
                self.note_second(Instant::now(), |second| {
                    *second.setbacks.entry(setback).or_default() += 1;
                });
                *self.tally().retries.entry(setback).or_default() += 1;
                Ok(self.client_kind.pause(setback, retry_after, streak))
            }
        }
    }

    /// Makes an attempt at one node after another, until one succeeds.
    pub async fn retry_until_done<T>(
        &self,
        what: &str,
        mut node: usize,
        mut attempt: impl AsyncFnMut(usize) -> Result<T, Failure>,
    ) -> Result<T, Wrong> {
        let client_kind = self.client_kind;
        let attempts = async {
            let mut streak = 0;
            loop {
                match attempt(node).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => sleep(self.absorb(failure, streak)?).await,
                }
                node = client_kind.another(node, self.nodes.count());
                streak += 1;
            }
        };
        timeout(client_kind.stuck_after(), attempts)
            .await
            .map_err(|_| Wrong::Stuck(format!("{what} got no answer")))?
    }

    /// Ends the load if the outcome of some work on a stream is a wrong answer.
    pub fn judge(&self, stream: &Stream, outcome: Result<(), Wrong>) {
        if let Err(wrong) = outcome {
            let name = self.plan().stream_name(stream.number);
            self.tally().note_wrong(format!("{name}: {wrong}"));
            self.shared.failed.cancel();
        }
    }
}

/// Connects the Rust client, for a worker of batching clients.
async fn connect_producer(shared: &Shared, token: Option<Token>) -> Result<Producer, Error> {
    let backends = shared.backends.borrow().clone();
    let urls = backends.iter().map(|backend| format!("http://{}", backend.address));
    let config =
        Config { token, patience: ClientKind::Batching.stuck_after(), ..Config::default() };
    let text = ContentType::new("text/plain").expect("a valid content type");
    Ok(Client::connect_with(urls, config).await?.producer(ProducerConfig::of(text)))
}
