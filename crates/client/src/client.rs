//! The handle on a cluster, from which every call starts.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;

use crate::retry::{CallBackoff, RetryBudget};
use crate::router::OwnerRouter;
use crate::{Error, Producer, ProducerConfig, Stream, Token, Trust};

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a call is retried for, and how long a tail may go without a working connection.
    /// The time that a record spends in a producer's queue does not count.
    pub patience: Duration,
    /// Whether to go straight to owners, rather than only to the URLs that were given.
    pub direct: bool,
    /// Sent with every request, for a cluster that asks for one.
    pub token: Option<Token>,
    /// Whose certificates are believed at `https://` URLs.
    pub trust: Trust,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            patience: Duration::from_secs(60),
            direct: true,
            token: None,
            trust: Trust::default(),
        }
    }
}

/// A connection to a cluster. Cheap to clone, and needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(crate) router: Arc<OwnerRouter>,
    retry_budget: Arc<RetryBudget>,
    patience: Duration,
}

impl Client {
    /// Connects through any of `urls`: a load balancer, or some of the nodes.
    pub async fn connect(urls: impl IntoIterator<Item: Into<String>>) -> Result<Self, Error> {
        Self::connect_with(urls, Config::default()).await
    }

    pub async fn connect_with(
        urls: impl IntoIterator<Item: Into<String>>,
        config: Config,
    ) -> Result<Self, Error> {
        let urls = urls.into_iter().map(Into::into).collect();
        let router = Arc::new(OwnerRouter::connect(urls, &config).await?);
        Ok(Self { router, retry_budget: Arc::new(RetryBudget::new()), patience: config.patience })
    }

    /// A handle on the stream called `name`, which need not exist yet. Nothing is sent.
    pub fn stream(&self, name: &str) -> Result<Stream, Error> {
        Ok(Stream::new(self.clone(), StreamName::new(name)?))
    }

    /// Starts a producer, which appends to any number of streams, each record exactly once.
    pub fn producer(&self, config: ProducerConfig) -> Producer {
        Producer::start(self.clone(), config)
    }

    pub(crate) fn backoff(&self) -> CallBackoff {
        CallBackoff::new(self.retry_budget.clone(), self.patience)
    }
}
