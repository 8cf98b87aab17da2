//! Reading and listing. A read that somebody waits for is hedged, checked, and given up in the end.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::Seq;
use freshet_core::codec::DecodeError;
use freshet_host::Event;

use super::Bucket;
use super::congestion::Request;
use crate::{Listed, Store, StoreError, keys};

/// A reader that has had nothing but failures for this long is told so.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// Bits can flip on the way, too. Only bytes that are wrong this often are wrong at rest.
pub(crate) const READS_BEFORE_DAMAGE: usize = 4;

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
        let call = |store| get_if_present(store, key.to_owned(), range.clone());
        self.insist(Request::GetUpTo(bytes), call).await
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
        // Background work has nobody to tell, and giving up would waste all that it has done.
        let patience = if self.priority.is_background() { Duration::MAX } else { READ_PATIENCE };
        let request = Request::Get(range.end - range.start);
        for _ in 0..READS_BEFORE_DAMAGE {
            let call = |store| get_if_present(store, key.to_owned(), Some(range.clone()));
            let found = self.retry(request, patience, call).await;
            let found = found.map_err(|error| ReadError::Unavailable(error.to_string()))?;
            match check(found.ok_or_else(|| ReadError::Gone(key.to_owned()))?) {
                Some(value) => return Ok(value),
                None => self.host.note(Event::ChecksumFailed),
            }
        }
        Err(ReadError::Damaged(format!("bytes {range:?} of {key} fail their checksum")))
    }

    pub(crate) async fn list(&self, folder: &str, keys: Range<&str>) -> Vec<Listed> {
        let call = |store: Arc<dyn Store>| {
            let [folder, start, end] = [folder, keys.start, keys.end].map(str::to_owned);
            async move { store.list(&folder, &start..&end).await }
        };
        self.insist(Request::Bulk, call).await
    }

    pub(crate) async fn list_all(&self, folder: &str) -> Vec<Listed> {
        self.list(folder, folder..keys::END).await
    }
}

async fn get_if_present(
    store: Arc<dyn Store>,
    key: String,
    range: Option<Range<u64>>,
) -> Result<Option<Bytes>, StoreError> {
    match store.get(&key, range).await {
        Err(StoreError::NotFound) => Ok(None),
        found => found.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::{Host, RealMachine};
    use parking_lot::Mutex;

    use super::*;
    use crate::Put;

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
