//! A model of the HTTP server's admission, which the simulation does not run.
//!
//! Like the real scheduler, it begins a few requests each time that the live lane has been through
//! its other tasks, drops those whose client has gone, and refuses by queueing delay. It is cruder,
//! and begins more at once, so a node's own queues get no more protection than in production.

use std::time::Duration;

use freshet_host::Lane;
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};

use super::cpu::{Scheduler, charge, cost};
use super::executor;

/// Requests that are begun in one round of the live lane.
const QUANTUM: usize = 40;
/// The longest that a request waits.
const LONGEST_DELAY: Duration = Duration::from_millis(1600);

#[derive(Clone)]
pub struct Gate(mpsc::UnboundedSender<Request>);

struct Request {
    arrived: Duration,
    admit: oneshot::Sender<()>,
}

impl Gate {
    pub fn start(scheduler: &Scheduler) -> Self {
        let (sender, queue) = mpsc::unbounded_channel();
        scheduler.spawn(Lane::Live, pace(queue).boxed());
        Self(sender)
    }

    /// Waits for a request's turn. Returns false if it is refused.
    pub async fn admit(&self) -> bool {
        let (admit, admitted) = oneshot::channel();
        let _ = self.0.send(Request { arrived: executor::now(), admit });
        admitted.await.is_ok()
    }
}

async fn pace(mut queue: mpsc::UnboundedReceiver<Request>) {
    let mut begun = 0;
    while let Some(request) = queue.recv().await {
        if executor::now() - request.arrived > LONGEST_DELAY || request.admit.send(()).is_err() {
            charge(cost::REFUSAL);
            continue;
        }
        begun += 1;
        if begun % QUANTUM == 0 {
            executor::yield_now().await;
        }
    }
}
