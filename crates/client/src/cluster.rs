//! The state that all of a client's calls share: where the nodes are, and the retry budget.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;

use crate::node_client::RequestFailure;
use crate::retry::{CallBackoff, RetryBudget};
use crate::router::OwnerRouter;
use crate::{Config, Error};

/// What a call needs to reach the cluster. Cheap to clone.
#[derive(Clone)]
pub struct ClusterHandle {
    pub router: Arc<OwnerRouter>,
    retry_budget: Arc<RetryBudget>,
    patience: Duration,
}

impl ClusterHandle {
    pub async fn connect(urls: Vec<String>, config: &Config) -> Result<Self, Error> {
        let router = Arc::new(OwnerRouter::connect(urls, config).await?);
        Ok(Self { router, retry_budget: Arc::new(RetryBudget::new()), patience: config.patience })
    }

    /// Starts the backoff of one call, whose patience runs from now.
    pub fn backoff(&self) -> CallBackoff {
        CallBackoff::new(self.retry_budget.clone(), self.patience)
    }

    /// Makes a call whose answer is JSON through any node, and repeats it after transient failures.
    /// A failure is in doubt if any attempt's was.
    pub async fn call_any<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, RequestFailure> {
        let mut backoff = self.backoff();
        let mut in_doubt = false;
        loop {
            let node = self.router.view().any(|node| node.is_answering());
            let answer = node.call(method.clone(), path, body.clone()).await.and_then(|answer| {
                serde_json::from_slice(&answer).map_err(|error| node.mark_unreachable(error))
            });
            let Err(failure) = answer else { return answer.inspect(|_| backoff.succeed()) };
            in_doubt |= failure.in_doubt;
            if !(failure.error.is_transient() && backoff.pause(&failure.error).await) {
                return Err(RequestFailure { in_doubt, ..failure });
            }
        }
    }
}
