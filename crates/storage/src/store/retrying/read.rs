//! GETs and LISTs. A ranged read is checked against its checksum and has a deadline, and it is
//! hedged if somebody waits for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_host::Event;

use super::congestion::StoreRequest;
use super::unreadable::get_if_present;
use super::{ReadError, RetryingStore, Unreadable};
use crate::{ListedObject, Store, StoreError, Tagged, VersionCursor, VersionSearch, keys, timing};

/// How many reads must return wrong bytes before the object counts as damaged. Bits can also flip
/// in transit.
pub(crate) const READS_BEFORE_DAMAGE: usize = 4;

impl RetryingStore {
    /// Reads a whole object, retrying for ever. `bytes` is a guess at its size.
    pub(crate) async fn get(&self, key: &str, bytes: u64) -> Option<Bytes> {
        let found = self.get_unconfirmed(key, bytes).await;
        if found.is_none() && self.look_for_landmark().await {
            return self.get_unconfirmed(key, bytes).await;
        }
        found
    }

    /// The same, with no look for a [landmark](Self::with_landmark).
    pub(super) async fn get_unconfirmed(&self, key: &str, bytes: u64) -> Option<Bytes> {
        let call = |store| get_if_present(store, key.to_owned(), None);
        self.retry_forever(key, StoreRequest::GetUpTo(bytes), call).await.map(|it| it.body)
    }

    /// Like [`Self::get`], for at most the first `limit` bytes. A denial tells nothing about the object, so it is
    /// retried for ever, as a read without an answer is.
    pub(crate) async fn get_front(&self, key: &str, limit: u64) -> Option<Tagged> {
        let call = |store| get_if_present(store, key.to_owned(), Some(0..limit));
        let get = || self.retry_forever(key, StoreRequest::GetUpTo(limit), &call);
        match get().await {
            None if self.look_for_landmark().await => get().await,
            found => found,
        }
    }

    /// [`Store::written_at`], retrying for ever. It is `None` too if the object is absent.
    pub(crate) async fn written_at(&self, key: &str) -> Option<Timestamp> {
        let call = |store: Arc<dyn Store>| {
            let key = key.to_owned();
            async move {
                match store.written_at(&key).await {
                    Err(StoreError::NotFound) => Ok(None),
                    found => found,
                }
            }
        };
        self.retry_forever(key, StoreRequest::GetUpTo(0), call).await
    }

    /// [`Store::date`], retrying for ever.
    pub(crate) async fn date(&self) -> Option<Timestamp> {
        let key = keys::TIME_SETTING;
        let call = |store: Arc<dyn Store>| async move { store.date(key).await };
        self.retry_forever(key, StoreRequest::GetUpTo(0), call).await
    }

    /// Whether the bucket has all `bytes` of an object, by a read of the last. A denial says nothing
    /// against it.
    pub(crate) async fn has_whole(&self, key: &str, bytes: u64) -> bool {
        let last = Some(bytes.saturating_sub(1)..bytes);
        let found = self.get_or_diagnose(key, last, StoreRequest::Get(1), Duration::MAX).await;
        found.map_or(true, |found| found.is_some_and(|last| !last.body.is_empty()))
    }

    /// Reads a whole object, or at most its first `limit` bytes. `bytes` is a guess at its size.
    /// This retries through an outage of any length, but fails if the store refuses this one
    /// object.
    pub async fn try_get(
        &self,
        key: &str,
        bytes: u64,
        limit: Option<u64>,
    ) -> Result<Option<Bytes>, Unreadable> {
        self.try_get_range(key, bytes, limit.map(|limit| 0..limit)).await
    }

    /// The same for any range of an object.
    pub(crate) async fn try_get_range(
        &self,
        key: &str,
        bytes: u64,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, Unreadable> {
        let request = StoreRequest::GetUpTo(bytes);
        let get = || self.get_or_diagnose(key, range.clone(), request, Duration::MAX);
        let mut found = get().await;
        if matches!(found, Ok(None)) && self.look_for_landmark().await {
            found = get().await;
        }
        Ok(unless_unreadable(found)?.map(|it| it.body))
    }

    /// Like [`Self::try_get`], with the object's size and tag, and with no look for a landmark.
    pub async fn try_get_tagged(
        &self,
        key: &str,
        bytes: u64,
        limit: Option<u64>,
    ) -> Result<Option<Tagged>, Unreadable> {
        let (range, request) = (limit.map(|limit| 0..limit), StoreRequest::GetUpTo(bytes));
        unless_unreadable(self.get_or_diagnose(key, range, request, Duration::MAX).await)
    }

    /// Reads a range of an object, and decodes it with `check`. If `check` returns `None`, the
    /// bytes are wrong and are read again.
    pub(crate) async fn read<T>(
        &self,
        key: &str,
        range: Range<u64>,
        check: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, ReadError> {
        if range.is_empty() {
            return Err(ReadError::Damaged(format!("no block can lie at {range:?} of {key}")));
        }
        if let Some(value) = self.held.get(key, &range).and_then(&check) {
            return Ok(value);
        }
        let patience = if self.priority.is_background() {
            timing::BACKGROUND_READ_PATIENCE
        } else {
            timing::READ_PATIENCE
        };
        let request = StoreRequest::Get(range.end - range.start);
        for _ in 0..READS_BEFORE_DAMAGE {
            let found = self.get_or_diagnose(key, Some(range.clone()), request, patience).await?;
            match check(found.ok_or_else(|| ReadError::Gone(key.to_owned()))?.body) {
                Some(value) => return Ok(value),
                None => self.host.note(Event::ChecksumFailed),
            }
        }
        Err(ReadError::Damaged(format!("bytes {range:?} of {key} fail their checksum")))
    }

    pub(crate) async fn list(&self, folder: &str, keys: Range<&str>) -> Vec<ListedObject> {
        let call = |store: Arc<dyn Store>| {
            let [folder, start, end] = [folder, keys.start, keys.end].map(str::to_owned);
            async move { store.list(&folder, &start..&end).await }
        };
        self.confirm_listing(|| self.retry_forever(folder, StoreRequest::Bulk, &call)).await
    }

    /// Like [`Self::list_all`], but a bucket that has been deleted counts as empty.
    pub(crate) async fn list_all_unless_deleted(&self, folder: &str) -> Vec<ListedObject> {
        self.list_unless_deleted(folder, folder).await
    }

    /// The same, for the keys that sort after `start`.
    pub(crate) async fn list_unless_deleted(&self, folder: &str, start: &str) -> Vec<ListedObject> {
        let call = |store: Arc<dyn Store>| {
            let [folder, start] = [folder, start].map(str::to_owned);
            async move {
                match store.list(&folder, start.as_str()..keys::END).await {
                    Err(StoreError::NoBucket(_)) => Ok(Vec::new()),
                    listed => listed,
                }
            }
        };
        self.confirm_listing(|| self.retry_forever(folder, StoreRequest::Bulk, &call)).await
    }

    /// The key of an [old version](Store::find_old_version) in any folder that holds records. Each page is retried
    /// by itself, for ever.
    pub async fn find_old_version(&self) -> Option<String> {
        for folder in keys::FOLDERS_WITH_RECORDS {
            let mut search = VersionSearch::GoesOn(VersionCursor::default());
            while let VersionSearch::GoesOn(from) = search {
                let call = |store: Arc<dyn Store>| {
                    let from = from.clone();
                    async move { store.find_old_version(folder, from).await }
                };
                search = self.retry_forever(folder, StoreRequest::Bulk, call).await;
            }
            if let VersionSearch::Ended(Some(key)) = search {
                return Some(key);
            }
        }
        None
    }

    pub(crate) async fn list_all(&self, folder: &str) -> Vec<ListedObject> {
        self.list(folder, folder..keys::END).await
    }
}

/// The outcome of a read whose patience has no end.
fn unless_unreadable<T>(found: Result<T, ReadError>) -> Result<T, Unreadable> {
    match found {
        Err(ReadError::Unreadable(object)) => Err(object),
        found => Ok(found.expect("its patience has no end")),
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::{Host, RealMachine};
    use parking_lot::Mutex;

    use super::*;
    use crate::{Put, StoreError, Tag};

    /// A store that answers GETs as a function of the key and of how many it has had, this one
    /// included. The function returns `None` to lose the request.
    struct Scripted<F>(F, Mutex<u32>);

    type Answer = Option<Result<Bytes, StoreError>>;

    #[async_trait::async_trait]
    impl<F: Fn(&str, u32) -> Answer + Send + Sync + 'static> Store for Scripted<F> {
        async fn get_tagged(&self, key: &str, _: Option<Range<u64>>) -> Result<Tagged, StoreError> {
            *self.1.lock() += 1;
            let gets = *self.1.lock();
            match self.0(key, gets) {
                Some(answer) => {
                    answer.map(|body| Tagged { size: body.len() as u64, body, tag: Tag::new("1") })
                }
                None => std::future::pending().await,
            }
        }

        async fn put(&self, _: &str, _: Vec<Bytes>, _: Put) -> Result<Tag, StoreError> {
            unreachable!()
        }

        async fn list(&self, _: &str, _: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
            unreachable!()
        }

        async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
            unreachable!()
        }
    }

    fn bucket(script: impl Fn(&str, u32) -> Answer + Send + Sync + 'static) -> RetryingStore {
        let host = Host::new(RealMachine::on_current_runtime());
        RetryingStore::new(Arc::new(Scripted(script, Mutex::new(0))), host)
    }

    fn block_unless_denied(is_denied: bool) -> Answer {
        Some(if is_denied { Err(StoreError::Denied("403".into())) } else { Ok("block".into()) })
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_are_lost_after_failures_keep_no_tail_waiting_for_two_seconds() {
        let bucket = bucket(|_, gets| match gets {
            1 | 2 => Some(Err(StoreError::Failed("throttled".to_owned()))),
            3 | 4 => None,
            _ => Some(Ok("block".into())),
        });
        let read = bucket.host.timeout(Duration::from_secs(2), bucket.read("runs/1.1", 0..5, Some));
        assert_eq!(read.await, Some(Ok(Bytes::from("block"))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_has_queued_for_long_is_not_given_up_at_its_first_failure() {
        // The first 2,000 attempts are lost, so the queue takes many seconds to move.
        let failed = Mutex::new(false);
        let bucket = bucket(move |key, gets| match key {
            "last" if !std::mem::replace(&mut failed.lock(), true) => {
                Some(Err(StoreError::Failed("500".to_owned())))
            }
            _ => (gets > 2000).then(|| Ok("block".into())),
        });
        let ahead = futures::future::join_all((0..2000).map(|_| bucket.get("ahead", 5)));
        let last = async {
            bucket.host.sleep(Duration::from_millis(1)).await;
            bucket.read("last", 0..5, Some).await
        };
        assert_eq!(futures::join!(ahead, last).1, Ok(Bytes::from("block")));
        assert!(bucket.host.now().0 > timing::READ_PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_that_alone_is_denied_is_unreadable() {
        let bucket = bucket(|key, _| block_unless_denied(key == "runs/1.1"));
        let object = Unreadable { key: "runs/1.1".into(), error: "403".into() };
        assert_eq!(bucket.try_get("runs/1.1", 5, None).await, Err(object.clone()));
        assert_eq!(bucket.read("runs/1.1", 0..5, Some).await, Err(object.into()));
    }

    #[tokio::test(start_paused = true)]
    async fn credentials_that_are_refused_for_any_number_of_requests_damage_no_object() {
        for refused in (1..40).chain([1000]) {
            let bucket = bucket(move |_, gets| block_unless_denied(gets <= refused));
            assert_eq!(bucket.try_get("runs/1.1", 5, None).await, Ok(Some("block".into())));
        }
        let bucket = bucket(|_, _| block_unless_denied(true));
        let read = bucket.read("runs/1.1", 0..5, Some).await;
        assert!(matches!(read, Err(ReadError::Unavailable(_))), "{read:?}");
    }
}
