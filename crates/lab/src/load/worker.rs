//! What the tasks on one of a load's threads have in common: connections, a tally, and the way
//! to send a request.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_client::Token;
use http::{Request, Uri};
use tokio::time::{sleep, timeout};

use super::check::Wrong;
use super::nodes::{Node, Nodes, Reply};
use super::protocol::{self, Failure};
use super::stream::Stream;
use super::{Plan, Second, Setback, Shared, Tally};

pub struct Worker {
    pub shared: Arc<Shared>,
    pub nodes: Nodes,
    tally: RefCell<Tally>,
}

impl Worker {
    /// Makes this thread's worker, whose nodes follow those of the load.
    pub fn start(shared: Arc<Shared>, token: Option<Token>) -> Rc<Self> {
        let mut backends = shared.backends.clone();
        let nodes = Nodes::new(&shared.plan, token.as_ref());
        nodes.replace(&backends.borrow_and_update());
        let worker = Rc::new(Self { shared, nodes, tally: RefCell::default() });
        let follower = worker.clone();
        tokio::task::spawn_local(async move {
            while backends.changed().await.is_ok() {
                follower.nodes.replace(&backends.borrow_and_update());
            }
        });
        worker
    }

    pub fn plan(&self) -> &Plan {
        &self.shared.plan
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

    pub fn uri(&self, stream: &Stream) -> Uri {
        protocol::stream_uri(&self.plan().stream_name(stream.number))
    }

    /// Sends a request once, to the preferred node if that is answering. Only a 2xx is `Ok`.
    pub async fn send(&self, preferred: usize, request: Request<Bytes>) -> Result<Reply, Failure> {
        self.send_to(self.nodes.pick(preferred).ok_or(Setback::Unsent)?, request).await
    }

    pub async fn send_to(&self, node: Rc<Node>, request: Request<Bytes>) -> Result<Reply, Failure> {
        let reply = node.send(request).await?;
        if reply.status.is_success() {
            Ok(reply)
        } else {
            Err(Box::pin(protocol::refusal(reply, self.plan().manners)).await)
        }
    }

    /// Gives up on a request when the clients' timeout, if they have one, has passed.
    pub async fn in_time<T>(
        &self,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        match self.plan().manners.timeout() {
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
                Ok(self.plan().manners.pause(setback, retry_after, streak))
            }
        }
    }

    /// Makes an attempt at one node after another, until one succeeds.
    pub async fn insist<T>(
        &self,
        what: &str,
        mut node: usize,
        mut attempt: impl AsyncFnMut(usize) -> Result<T, Failure>,
    ) -> Result<T, Wrong> {
        let manners = self.plan().manners;
        let attempts = async {
            let mut streak = 0;
            loop {
                match attempt(node).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => sleep(self.absorb(failure, streak)?).await,
                }
                node = manners.another(node, self.nodes.count());
                streak += 1;
            }
        };
        timeout(manners.stuck_after(), attempts)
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
