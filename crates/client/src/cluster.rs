//! The state that all of a client's calls share: where the nodes are, and the retry budget.

use std::sync::Arc;
use std::time::Duration;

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
}
