//! Charges a request to its subject's account, and makes it wait for the subject's limits.
//!
//! A request waits here as it does for CPU, and is refused only if its client would give up first.

use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::Patience;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;

use crate::error::ApiError;
use crate::tenancy::{Account, AccountConnection, Resource};

/// The account against whose limit a connection counts: that of its latest token. A clone is empty.
#[derive(Default)]
pub struct CountedConnection(Mutex<Option<Arc<AccountConnection>>>);

impl Clone for CountedConnection {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl CountedConnection {
    /// Fails if the connection is new to the account, and that has all the connections it may have.
    pub fn count_for(&self, account: &Arc<Account>) -> Result<Arc<AccountConnection>, ApiError> {
        let mut latest = self.0.lock();
        match latest.as_ref().filter(|it| Arc::ptr_eq(it.account(), account)) {
            Some(connection) => Ok(connection.clone()),
            None => Ok(latest.insert(AccountConnection::open(account)?).clone()),
        }
    }
}

/// One request's use of its subject's account.
#[derive(Clone)]
pub struct RequestMeter {
    connection: Arc<AccountConnection>,
    /// `None` for a request that waits in any case, because it is alone on its connection.
    patience: Option<Patience>,
    /// The size of the body, if that is known. So much is paid for before the body is read.
    declared_bytes: Option<u64>,
}

impl RequestMeter {
    pub fn new(
        connection: Arc<AccountConnection>,
        patience: Patience,
        is_alone: bool,
        declared_bytes: Option<u64>,
    ) -> Self {
        let patience = (!is_alone || patience == Patience::GivesUp).then_some(patience);
        Self { connection, patience, declared_bytes }
    }

    /// Does what [`Self::pay_for_request`] does, if the subject has no limit to wait for. Returns whether it has paid.
    pub fn pay_if_unlimited(&self) -> bool {
        let account = self.connection.account();
        let is_unlimited = !account.has_rate_limits();
        if is_unlimited {
            account.count(Resource::Operations, 1);
        }
        is_unlimited
    }

    /// Waits until the request may begin. Its body is paid for in advance, so that the client holds
    /// it meanwhile, and not the node.
    pub async fn pay_for_request(&self, is_read: bool) -> Result<(), ApiError> {
        self.spend(Resource::Operations, 1).await?;
        if self.declared_bytes != Some(0) {
            self.spend(Resource::BytesIn, self.declared_bytes.unwrap_or(0)).await?;
        }
        if is_read {
            self.spend(Resource::BytesOut, 0).await?;
        }
        self.connection.account().count(Resource::Operations, 1);
        Ok(())
    }

    /// Waits until the items of a batch call may begin. The request has paid for the first.
    pub async fn pay_for_items(&self, items: usize, has_reads: bool) -> Result<(), ApiError> {
        let unpaid = items.saturating_sub(1) as u64;
        if unpaid > 0 {
            self.spend(Resource::Operations, unpaid).await?;
        }
        if has_reads {
            self.spend(Resource::BytesOut, 0).await?;
        }
        self.connection.account().count(Resource::Operations, unpaid);
        Ok(())
    }

    pub fn note_received(&self, bytes: usize) {
        let account = self.connection.account();
        let unpaid = (bytes as u64).saturating_sub(self.declared_bytes.unwrap_or(0));
        account.limiter(Resource::BytesIn).charge(unpaid);
        account.count(Resource::BytesIn, bytes as u64);
    }

    /// A response's size is known only once it is made, so it is a debt for which later reads wait.
    pub fn note_sent(&self, bytes: usize) {
        let account = self.connection.account();
        account.limiter(Resource::BytesOut).charge(bytes as u64);
        account.count(Resource::BytesOut, bytes as u64);
    }

    /// Whether the next frame of a live response must wait for [`Self::repay`].
    pub fn is_in_debt(&self) -> bool {
        self.connection.account().limiter(Resource::BytesOut).try_spend(0).is_err()
    }

    pub async fn repay(&self) {
        self.connection.account().limiter(Resource::BytesOut).spend(0).await;
    }

    /// Makes each frame of a live response wait until the subject is out of debt.
    pub fn pace(&self, frames: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes> {
        let paced = stream::unfold((frames, self.clone()), async |(mut frames, meter)| {
            if meter.is_in_debt() {
                Box::pin(meter.repay()).await;
            }
            Some((frames.next().await?, (frames, meter)))
        });
        paced.fuse().boxed()
    }

    async fn spend(&self, resource: Resource, cost: u64) -> Result<(), ApiError> {
        let limiter = self.connection.account().limiter(resource);
        let Err(wait) = limiter.try_spend(cost) else { return Ok(()) };
        if self.patience.is_some_and(|patience| wait > patience.longest_wait()) {
            return Err(ApiError::OverLimit { unit: resource.unit(), wait });
        }
        // Boxed, so that a request that does not wait carries no room for it.
        Box::pin(limiter.spend(cost)).await;
        Ok(())
    }
}
