//! Reading and listing. A read that somebody waits for is hedged, checked, and given up in the end.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::Seq;
use freshet_core::codec::DecodeError;
use freshet_host::{Backoff, Event};
use futures::TryFutureExt;
use futures::future::{Either, select, select_ok};

use super::{Bucket, transfer_time};
use crate::{Listed, StoreError, keys};

/// A reader that has had nothing but failures for this long is told so.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// Bits can flip on the way, too. Only bytes that are wrong this often are wrong at rest.
pub(crate) const READS_BEFORE_DAMAGE: usize = 4;
/// One GET in this many is slow enough to be sent again.
const HEDGE_ONE_IN: u32 = 32;
/// A short listing is given as long as this many bytes would be.
const LISTING_BYTES: u64 = 4_000_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The reader's manifest is out of date, or else the object has been lost.
    #[error("{0} is missing from the bucket")]
    Gone(String),
    #[error("{0}")]
    Damaged(String),
    #[error("the store does not answer: {0}")]
    Unavailable(String),
    /// An operator has accepted the loss of these records.
    #[error("records {} to {} are lost", .0.start, .0.end)]
    Lost(Range<Seq>),
}

impl ReadError {
    /// Whether the bytes are wrong or missing at rest, so that asking again would not help.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Gone(_) | Self::Damaged(_))
    }
}

impl From<DecodeError> for ReadError {
    fn from(error: DecodeError) -> Self {
        Self::Damaged(format!("a block passes its checksum, but {error}"))
    }
}

impl Bucket {
    /// The whole object, however long that takes. `bytes` is a guess at its size.
    pub(crate) async fn get(&self, key: &str, bytes: u64) -> Option<Bytes> {
        self.get_part(key, None, bytes).await
    }

    /// The same, but no more than the first `limit` bytes.
    pub(crate) async fn get_front(&self, key: &str, limit: u64) -> Option<Bytes> {
        self.get_part(key, Some(0..limit), limit).await
    }

    async fn get_part(&self, key: &str, range: Option<Range<u64>>, bytes: u64) -> Option<Bytes> {
        let range = &range;
        let attempt = |failures| async move {
            match self.attempt(bytes, failures, self.store.get(key, range.clone())).await {
                Err(StoreError::NotFound) => Ok(None),
                answer => answer.map(Some),
            }
        };
        self.insist(attempt).await
    }

    /// A part of an object, as `check` decodes it. It returns `None` for bytes that are wrong.
    pub(crate) async fn read<T>(
        &self,
        key: &str,
        range: Range<u64>,
        check: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, ReadError> {
        if range.is_empty() {
            return Err(ReadError::Damaged(format!("no block can lie at {range:?} of {key}")));
        }
        let (started, mut wrong) = (self.host.now(), 0);
        let mut backoff = Backoff::new(&self.host, "a read from the store");
        while wrong < READS_BEFORE_DAMAGE {
            match self.hedged_get(key, range.clone(), backoff.failures()).await.map(&check) {
                Ok(Some(value)) => return Ok(value),
                Ok(None) => {
                    self.host.note(Event::ChecksumFailed);
                    wrong += 1;
                }
                Err(StoreError::NotFound) => return Err(ReadError::Gone(key.to_owned())),
                Err(error) if self.host.now() - started < READ_PATIENCE => {
                    backoff.wait(error).await
                }
                Err(error) => return Err(ReadError::Unavailable(error.to_string())),
            }
        }
        Err(ReadError::Damaged(format!("bytes {range:?} of {key} fail their checksum")))
    }

    async fn hedged_get(
        &self,
        key: &str,
        range: Range<u64>,
        failures: u32,
    ) -> Result<Bytes, StoreError> {
        let bytes = range.end - range.start;
        let request = || self.store.get(key, Some(range.clone()));
        let attempt = || self.attempt(bytes, failures, request());
        let overdue = self.host.sleep(self.health.lock().hedge_after + transfer_time(bytes));
        match select(pin!(attempt()), overdue).await {
            Either::Left((answer, _)) => {
                self.adapt_hedging(false);
                answer
            }
            Either::Right((_, first)) => {
                self.host.note(Event::GetHedged);
                self.adapt_hedging(true);
                let either = async { Ok(select_ok([first, pin!(attempt())]).await?.0) };
                self.in_case_of_loss(either, bytes, || request().map_ok(Ok)).await
            }
        }
    }

    /// The delay creeps down and leaps up, and so comes to rest where one GET in so many is late.
    fn adapt_hedging(&self, was_late: bool) {
        let delay = &mut self.health.lock().hedge_after;
        let leap = *delay / 32;
        let wanted = if was_late { *delay + leap } else { *delay - leap / HEDGE_ONE_IN };
        *delay = wanted.clamp(Duration::from_millis(10), Duration::from_millis(500));
    }

    pub(crate) async fn list(&self, folder: &str, keys: Range<&str>) -> Vec<Listed> {
        let request = || self.store.list(folder, keys.clone());
        // A listing may have any number of pages, so its time goes on doubling.
        let attempt = |failures: u32| self.attempt(LISTING_BYTES << failures.min(14), 0, request());
        self.in_case_of_loss(self.insist(attempt), 2 * LISTING_BYTES, request).await
    }

    pub(crate) async fn list_all(&self, folder: &str) -> Vec<Listed> {
        self.list(folder, folder..keys::END).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_host::{Host, RealMachine};
    use parking_lot::Mutex;

    use super::*;
    use crate::{Put, Store};

    /// Fails two GETs, loses the next two, and answers the rest.
    #[derive(Default)]
    struct Ailing(Mutex<u32>);

    #[async_trait::async_trait]
    impl Store for Ailing {
        async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<Bytes, StoreError> {
            *self.0.lock() += 1;
            let gets = *self.0.lock();
            match gets {
                1 | 2 => Err(StoreError::Failed("throttled".to_owned())),
                3 | 4 => std::future::pending().await,
                _ => Ok(Bytes::from("block")),
            }
        }

        async fn put(&self, _: &str, _: Vec<Bytes>, _: Put) -> Result<(), StoreError> {
            unreachable!()
        }

        async fn list(&self, _: &str, _: Range<&str>) -> Result<Vec<Listed>, StoreError> {
            unreachable!()
        }

        async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_are_lost_after_failures_keep_no_tail_waiting_for_two_seconds() {
        let host = Host::new(RealMachine::on_current_runtime());
        let bucket = Bucket::new(Arc::new(Ailing::default()), host.clone());
        let read = host.timeout(Duration::from_secs(2), bucket.read("runs/1.1", 0..5, Some));
        assert_eq!(read.await, Some(Ok(Bytes::from("block"))));
    }
}
