//! Charges a request to its subject's account, and makes it wait for the subject's limits.
//!
//! A request waits here as it does for CPU, and is refused only if its client would give up first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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
pub(super) struct RequestMeter {
    connection: Arc<AccountConnection>,
    /// `None` for a request that waits in any case, because it is alone on its connection.
    patience: Option<Patience>,
    /// The bytes of the body that have been paid for before it was read.
    prepaid_bytes: AtomicU64,
}

impl RequestMeter {
    pub fn new(connection: Arc<AccountConnection>, patience: Option<Patience>) -> Self {
        Self { connection, patience, prepaid_bytes: 0.into() }
    }

    /// Waits until the request may begin. Its body is paid for in advance, so that the client holds
    /// it meanwhile, and not the node.
    pub async fn pay_for_request(
        &self,
        declared_bytes: Option<u64>,
        is_read: bool,
    ) -> Result<(), ApiError> {
        self.spend(Resource::Operations, 1).await?;
        if declared_bytes != Some(0) {
            let bytes = declared_bytes.unwrap_or(0);
            self.spend(Resource::BytesIn, bytes).await?;
            self.prepaid_bytes.store(bytes, Relaxed);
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
        let unpaid = (bytes as u64).saturating_sub(self.prepaid_bytes.load(Relaxed));
        account.limiter(Resource::BytesIn).charge(unpaid);
        account.count(Resource::BytesIn, bytes as u64);
    }

    /// A response's size is known only once it is made, so it is a debt for which later reads wait.
    pub fn note_sent(&self, bytes: usize) {
        let account = self.connection.account();
        account.limiter(Resource::BytesOut).charge(bytes as u64);
        account.count(Resource::BytesOut, bytes as u64);
    }

    /// Makes each frame of a live response wait until the subject is out of that debt.
    pub fn pace(&self, frames: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes> {
        let state = (frames, self.connection.clone());
        let paced = stream::unfold(state, async |(mut frames, connection)| {
            let limiter = connection.account().limiter(Resource::BytesOut);
            if limiter.try_spend(0).is_err() {
                Box::pin(limiter.spend(0)).await;
            }
            Some((frames.next().await?, (frames, connection)))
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
