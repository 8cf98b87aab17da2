//! The state that all of a client's calls share: where the nodes are, and the retry budget.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::deletions::OwnDeletions;
use crate::node_client::RequestFailure;
use crate::retry::{CallBackoff, RetryBudget};
use crate::router::OwnerRouter;
use crate::stillness::StillnessMeter;
use crate::{Config, Error, handshake};

/// What a call needs to reach the cluster. Cheap to clone.
#[derive(Clone)]
pub struct ClusterHandle {
    pub router: Arc<OwnerRouter>,
    retry_budget: Arc<RetryBudget>,
    patience: Duration,
    /// Large uploads that have timed out go one at a time. Together they may be too much for the link.
    pub upload_turn: Arc<Mutex<()>>,
    pub deletions: OwnDeletions,
}

/// When a call may be sent again after a transient failure.
#[derive(Clone, Copy, PartialEq)]
pub enum Resend {
    Always,
    /// Only while no attempt can have had an effect.
    UnlessInDoubt,
}

impl ClusterHandle {
    pub async fn connect(urls: Vec<String>, config: &Config) -> Result<Self, Error> {
        let retry_budget = Arc::new(RetryBudget::new().excusing(StillnessMeter::start()));
        let mut backoff = CallBackoff::new(retry_budget.clone(), config.patience);
        let router = loop {
            match OwnerRouter::connect(urls.clone(), config).await {
                Err(error) if may_mend_itself(&error) && backoff.pause(&error).await => {}
                connected => break Arc::new(connected?),
            }
        };
        let (upload_turn, deletions) = Default::default();
        Ok(Self { router, retry_budget, patience: config.patience, upload_turn, deletions })
    }

    /// Starts the backoff of one call, whose patience runs from now.
    pub fn backoff(&self) -> CallBackoff {
        CallBackoff::new(self.retry_budget.clone(), self.patience)
    }

    /// Makes a call whose answer is JSON through any node, and repeats it after transient failures,
    /// as far as `resend` allows. A failure is in doubt if any attempt's was.
    pub async fn call_any<T: DeserializeOwned>(
        &self,
        resend: Resend,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, RequestFailure> {
        let mut backoff = self.backoff();
        let mut in_doubt = false;
        loop {
            let node = self.router.view().any(|node| node.is_answering());
            let answer = node.call(method.clone(), path, body.clone(), Some(&backoff)).await;
            let answer = answer.and_then(|answer| {
                serde_json::from_slice(&answer).map_err(|error| node.mark_unreachable(error))
            });
            let Err(failure) = answer else {
                node.note_progress();
                backoff.succeed();
                return answer;
            };
            in_doubt |= failure.in_doubt;
            let is_safe = !in_doubt || resend == Resend::Always;
            if !(is_safe && failure.error.is_transient() && backoff.pause(&failure.error).await) {
                return Err(RequestFailure { in_doubt, ..failure });
            }
        }
    }
}

/// Whether a first request is worth repeating. A failed TLS handshake or a 404 rather shows a wrong URL.
fn may_mend_itself(error: &Error) -> bool {
    match error {
        Error::Unreachable(why) => !handshake::is_explained_in(why),
        Error::Rejected { .. } => false,
        other => other.is_transient(),
    }
}
