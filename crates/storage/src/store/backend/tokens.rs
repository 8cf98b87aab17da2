//! The access tokens of Azure and Google Cloud, renewed while requests go on.
//!
//! `object_store` renews a token four or five minutes before it expires, and makes every request wait for that.
//! So a token that it has just given out stays valid for that long, and requests use it without asking again.

use std::fmt::{self, Debug};
use std::sync::Arc;

use async_trait::async_trait;
use freshet_host::{Host, Instant, RealMachine};
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;

use crate::timing::{TOKEN_CHECK_INTERVAL, TOKEN_USABLE_FOR};

type TokenSource<T> = Arc<dyn CredentialProvider<Credential = T>>;

pub fn renewed_in_background<T: Send + Sync + 'static>(source: TokenSource<T>) -> TokenSource<T> {
    Arc::new(BackgroundTokens { source, latest: Arc::default() })
}

struct BackgroundTokens<T> {
    source: TokenSource<T>,
    latest: Arc<Mutex<Option<LatestToken<T>>>>,
}

struct LatestToken<T> {
    token: Arc<T>,
    host: Host,
    /// When the source last gave out the token.
    given: Instant,
    /// When to ask the source again. `None` while it is being asked.
    next_check: Option<Instant>,
}

impl<T> LatestToken<T> {
    fn new(token: Arc<T>, host: Host) -> Self {
        let given = host.now();
        Self { token, host, given, next_check: Some(given + TOKEN_CHECK_INTERVAL) }
    }
}

impl<T: Send + Sync + 'static> BackgroundTokens<T> {
    /// The latest token, unless it may have expired. Asks the source in the background if that is due.
    fn usable_token(&self) -> Option<Arc<T>> {
        let mut latest = self.latest.lock();
        let LatestToken { token, host, given, next_check } = latest.as_mut()?;
        let now = host.now();
        if now - *given >= TOKEN_USABLE_FOR {
            return None;
        }
        if next_check.take_if(|at| *at <= now).is_some() {
            let own = Self { source: self.source.clone(), latest: self.latest.clone() };
            host.detach(own.check(host.clone()));
        }
        Some(token.clone())
    }

    async fn check(self, host: Host) {
        match self.source.get_credential().await {
            Ok(token) => *self.latest.lock() = Some(LatestToken::new(token, host)),
            Err(error) => {
                tracing::warn!(%error, "cannot renew the token for the store");
                if let Some(latest) = &mut *self.latest.lock() {
                    latest.next_check = Some(host.now() + TOKEN_CHECK_INTERVAL);
                }
            }
        }
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for BackgroundTokens<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        if let Some(token) = self.usable_token() {
            return Ok(token);
        }
        let token = self.source.get_credential().await?;
        let host = Host::new(RealMachine::on_current_runtime());
        *self.latest.lock() = Some(LatestToken::new(token.clone(), host));
        Ok(token)
    }
}

impl<T> Debug for BackgroundTokens<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("BackgroundTokens").finish_non_exhaustive()
    }
}
