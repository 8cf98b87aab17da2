//! What the tasks on one of a load's threads have in common: connections, a tally, and the way
//! to send a request.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Uri};
use tokio::time::{sleep, timeout};

use super::check::Wrong;
use super::nodes::{Nodes, Reply};
use super::protocol::{self, Failure};
use super::stream::Stream;
use super::{Plan, Setback, Shared, Tally};

/// Three times what a handoff may take. Whatever makes no progress for this long is stuck.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Worker {
    pub shared: Arc<Shared>,
    pub nodes: Nodes,
    tally: RefCell<Tally>,
}

impl Worker {
    /// Makes this thread's worker, whose nodes follow those of the load.
    pub fn start(shared: Arc<Shared>) -> Rc<Self> {
        let mut addresses = shared.addresses.subscribe();
        let worker = Rc::new(Self { shared, nodes: Nodes::default(), tally: RefCell::default() });
        worker.nodes.replace(&addresses.borrow_and_update(), worker.plan().http);
        let follower = worker.clone();
        tokio::task::spawn_local(async move {
            while addresses.changed().await.is_ok() {
                follower.nodes.replace(&addresses.borrow_and_update(), follower.plan().http);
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

    pub fn uri(&self, stream: &Stream) -> Uri {
        protocol::stream_uri(&self.plan().stream_name(stream.number))
    }

    /// Sends a request once, to the preferred node if that is answering. Only a 2xx is `Ok`.
    pub async fn send(&self, preferred: usize, request: Request<Bytes>) -> Result<Reply, Failure> {
        let reply = self.nodes.pick(preferred).ok_or(Setback::Unsent)?.send(request).await?;
        if reply.status.is_success() {
            Ok(reply)
        } else {
            Err(Box::pin(protocol::refusal(reply)).await)
        }
    }

    /// Counts a setback and says how long to pause for it. A wrong answer is passed on.
    pub fn absorb(&self, failure: Failure) -> Result<Duration, Wrong> {
        match failure {
            Failure::Wrong(wrong) => Err(wrong),
            Failure::Retry { setback, after } => {
                *self.tally().retries.entry(setback).or_default() += 1;
                Ok(after)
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
        let attempts = async {
            loop {
                match attempt(node).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => sleep(self.absorb(failure)?).await,
                }
                node += 1;
            }
        };
        timeout(PATIENCE, attempts)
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
