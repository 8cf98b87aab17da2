//! PUTs and DELETEs. All but the health probes are retried until they succeed.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::{NodeEpoch, Timestamp};
use freshet_host::{Backoff, ThreadPool};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::congestion::StoreRequest;
use super::{RetryingStore, StorePriority};
use crate::store::interface::KEYS_PER_DELETE;
use crate::{ObjectIdLease, Put, Store, StoreError, Tag, keys, timing};

impl RetryingStore {
    /// Writes an object, and returns whether this call is known to have stored it. If not, the key
    /// may hold another writer's object, one from an earlier attempt of this call, or none.
    pub(crate) async fn put(&self, key: &str, body: &[Bytes], mode: Put) -> bool {
        loop {
            let is_stored =
                self.put_each(key, put_of(body), || body.to_vec(), &mode).await.is_some();
            if self.confirm_write(key, is_stored.then_some(body)).await {
                return is_stored;
            }
        }
    }

    /// Writes a small object if its key is free. Returns once the key is known to hold an object, whoever
    /// wrote that. A refusal alone does not show so.
    pub(crate) async fn occupy(&self, key: &str, body: &[Bytes]) {
        let mut backoff = Backoff::new(&self.host, "a conditional write");
        while !self.put(key, body, Put::IfAbsent).await && self.get(key, 0).await.is_none() {
            backoff.wait("the store has refused it, though the key is free").await;
        }
    }

    /// Replaces the object that has `tag`, and returns the new object's tag.
    ///
    /// `None` means that an attempt was refused, and only a read tells why. The key may be missing, or
    /// hold another writer's object. It may hold `body`, now or later, from an earlier attempt of this
    /// call. After a conflict with another write, it may even be unchanged.
    pub async fn replace(&self, key: &str, body: &[Bytes], tag: &Tag) -> Option<Tag> {
        self.put_each(key, put_of(body), || body.to_vec(), &Put::IfMatch(tag.clone())).await
    }

    /// Writes a small object if its key is free, and returns its tag. Each attempt calls `body` anew.
    /// `None` means what it does for [`Self::replace`].
    pub async fn create(&self, key: &str, mut body: impl FnMut() -> Bytes) -> Option<Tag> {
        self.put_each(key, put_of(&[]), || vec![body()], &Put::IfAbsent).await
    }

    /// Attempts a PUT until the store takes it, or refuses its condition.
    async fn put_each(
        &self,
        key: &str,
        request: StoreRequest,
        mut body: impl FnMut() -> Vec<Bytes>,
        mode: &Put,
    ) -> Option<Tag> {
        let call = |store: Arc<dyn Store>| {
            let (key, body, mode) = (key.to_owned(), body(), mode.clone());
            async move { store.put(&key, body, mode).await }
        };
        // Without a condition, `Exists` is a race with another writer of the key, and is retried.
        let is_refusal = |error: &_| *error == StoreError::Exists && *mode != Put::Overwrite;
        self.retry(key, request, is_refusal, call).await.ok()
    }

    /// Reads back the objects that have been uploaded under `lease`. Returns the key of one that is missing.
    pub async fn find_missing_upload(&self, lease: &ObjectIdLease) -> Option<String> {
        const AT_ONCE: usize = 64;
        let look =
            async |(key, bytes): (String, u64)| (!self.has_whole(&key, bytes).await).then_some(key);
        let looks = Vec::from_iter(lease.take_unconfirmed().into_iter().map(look));
        let missing: Vec<_> = stream::iter(looks).buffer_unordered(AT_ONCE).collect().await;
        missing.into_iter().flatten().next()
    }

    /// Creates a [cookie](freshet_core::cluster::LogBucket::cookie), and returns its number. Each
    /// attempt has a number of its own, so that none can land late and restore a cookie that was lost.
    pub(crate) async fn create_cookie(&self) -> u64 {
        let call = |store: Arc<dyn Store>| {
            let number = self.host.random();
            let key = keys::cookie(number);
            async move { store.put(&key, Vec::new(), Put::Overwrite).await.map(|_| number) }
        };
        self.retry_forever("a new cookie", put_of(&[]), call).await
    }

    /// Deletes the objects, always with the class [`StorePriority::GarbageCollection`].
    pub async fn delete(&self, keys: &[String]) {
        let this = self.with_priority(StorePriority::GarbageCollection);
        for keys in keys.chunks(KEYS_PER_DELETE) {
            let left = Arc::new(Mutex::new(keys.to_vec()));
            while let Some(first) = { left.lock().first().cloned() } {
                let call = |store| delete_some(store, left.clone());
                this.retry_forever(&first, StoreRequest::Bulk, call).await;
            }
        }
    }

    /// Waits until no power loss can bring back an object that a listing has shown to be absent.
    pub async fn sync_deletions(&self) {
        let call = |store: Arc<dyn Store>| async move { store.sync_deletions().await };
        self.retry_forever(keys::RUNS, StoreRequest::Bulk, call).await;
    }

    /// Tests whether the store refuses each PUT that fencing needs it to: one that demands a free key and
    /// finds an object, one with a wrong tag, and one with a tag for a key that is missing. The node's
    /// key is never deleted, so after the first call this takes one round trip.
    pub async fn honours_conditions(&self, node: NodeEpoch) -> bool {
        let key = keys::condition_check(node);
        let missing = keys::missing_check(self.host.random());
        let wrong_tag = Tag::of_no_object();
        let test_key = || {
            future::join(self.put(&key, &[], Put::IfAbsent), self.replace(&key, &[], &wrong_tag))
        };
        match future::join(test_key(), self.replace(&missing, &[], &wrong_tag)).await {
            // The key was free until now, so nothing has been tested on it yet.
            ((true, None), None) => test_key().await == (false, None),
            answers => answers == ((false, None), None),
        }
    }

    /// The time of day by the store's clock, to about a second, if it has a clock of its own.
    pub async fn time(&self) -> Option<Timestamp> {
        let key = keys::clock(self.host.random());
        self.put(&key, &[], Put::Overwrite).await;
        self.written_at(&key).await
    }

    /// Tests whether the store accepts writes now. It makes a few attempts, so that a store that
    /// fails some requests at random still passes. A late attempt stays in flight, since the store may
    /// only be slow, so the caller must set a limit.
    ///
    /// A store that throttles every attempt fails the test, although it is not
    /// [stalled](Self::stalled). Both keep nodes from being sealed: this node reports no stall of
    /// its own, and seals no other node, since the recovery would be throttled too.
    pub async fn probe(&self) -> bool {
        let put = async || {
            self.store
                .put(&keys::probe(self.host.random()), Vec::new(), Put::Overwrite)
                .await
                .map(drop)
        };
        self.probe_with(StoreRequest::Put(0), put).await
    }

    /// Tests in the same way whether the store answers reads, if only that an object is missing. The key
    /// keeps changing, since any one may lie in a slow partition.
    pub async fn probe_reads(&self) -> bool {
        self.probe_any_of(keys::probe).await
    }

    /// The same for the folder of runs, which may be out of reach while other folders answer.
    pub async fn probe_reads_of_runs(&self) -> bool {
        self.probe_any_of(keys::absent_run).await
    }

    async fn probe_any_of(&self, key: fn(u64) -> String) -> bool {
        let get = async || self.store.get(&key(self.host.random()), None).await.map(drop);
        self.probe_with(StoreRequest::Get(0), get).await
    }

    /// The same for the first byte of `key`, which must not hold an empty object.
    pub(crate) async fn probe_key(&self, key: &str) -> bool {
        let get = async || self.store.get(key, Some(0..1)).await.map(drop);
        self.probe_with(StoreRequest::Get(1), get).await
    }

    async fn probe_with<F: Future<Output = Result<(), StoreError>>>(
        &self,
        request: StoreRequest,
        call: impl Fn() -> F,
    ) -> bool {
        let is_served = |result: Result<(), StoreError>| !result.is_err_and(|it| it.is_failure());
        let mut attempts = FuturesUnordered::new();
        for _ in 0..timing::PROBE_ATTEMPTS {
            attempts.push(self.watch_for_silence(request, call()).map(is_served));
            if self.host.timeout(timing::PROBE_TIMEOUT, attempts.next()).await == Some(Some(true)) {
                return true;
            }
        }
        attempts.any(future::ready).await
    }

    /// Uploads about as much as a busy WAL has in one object, once, for the caller to time. The object
    /// is deleted again, even if the caller gives up.
    pub async fn probe_bandwidth(&self) -> bool {
        const BYTES: usize = 1 << 20;
        let this = self.clone();
        let (tell, is_stored) = oneshot::channel();
        self.host.detach_on(ThreadPool::Store, async move {
            let key = keys::large_probe(this.host.random());
            let put = this.store.put(&key, vec![vec![0; BYTES].into()], Put::Overwrite);
            let answer = this.host.timeout(timing::PROBE_TIMEOUT, put).await;
            _ = tell.send(matches!(answer, Some(Ok(_))));
            this.host.timeout(timing::RARE_REQUEST_LINGER, this.delete(&[key])).await;
        });
        is_stored.await == Ok(true)
    }
}

/// Makes one attempt to delete the keys that are `left`, and leaves only those that have failed. Deleting
/// some counts as a success, unless the store has throttled the others.
async fn delete_some(
    store: Arc<dyn Store>,
    left: Arc<Mutex<Vec<String>>>,
) -> Result<(), StoreError> {
    let keys = left.lock().clone();
    let (failed, cause) = match store.delete(&keys).await {
        Err(StoreError::PartlyDeleted { left, cause }) => (left, Some(*cause)),
        Err(error) if error.is_failure() => return Err(error),
        _ => (Vec::new(), None),
    };
    *left.lock() = failed;
    cause.filter(|it| matches!(it, StoreError::Throttled(_))).map_or(Ok(()), Err)
}

pub(super) fn put_of(body: &[Bytes]) -> StoreRequest {
    StoreRequest::Put(bytes_of(body))
}

pub(super) fn bytes_of(body: &[Bytes]) -> u64 {
    body.iter().map(|part| part.len() as u64).sum()
}
