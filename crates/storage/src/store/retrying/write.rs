//! Writing and deleting. None of it is ever given up, but for a probe.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::ObjectId;

use super::congestion::StoreRequest;
use super::{RetryingStore, StorePriority};
use crate::{ObjectIdLease, Put, Store, StoreError, keys, timing};

/// The most that S3 takes.
const KEYS_PER_DELETE: usize = 1000;

impl RetryingStore {
    /// Whether this call stored the object. If not, something may be there, of anybody's making.
    pub(crate) async fn put(&self, key: &str, body: &[Bytes], mode: Put) -> bool {
        let call = |store: Arc<dyn Store>| {
            let (key, body) = (key.to_owned(), body.to_vec());
            async move {
                match store.put(&key, body, mode).await {
                    Err(StoreError::Exists) if mode == Put::IfAbsent => Ok(false),
                    // Otherwise `Exists` is a race with another writer of the key, and is retried.
                    stored => stored.map(|()| true),
                }
            }
        };
        self.retry_forever(key, put_of(body), call).await
    }

    /// Stores `body` as a new object. Every attempt has an ID of its own, so one that did not count
    /// cannot land later, whole or torn, on top of the one that did.
    pub(crate) async fn upload(
        &self,
        lease: &ObjectIdLease,
        key_of: impl Fn(ObjectId) -> String,
        body: &[Bytes],
    ) -> ObjectId {
        let mut tried = Vec::new();
        let call = |store: Arc<dyn Store>| {
            let object = lease.allocate();
            tried.push(object);
            let (key, body) = (key_of(object), body.to_vec());
            async move { store.put(&key, body, Put::Overwrite).await.map(|()| object) }
        };
        let stored = self.retry_forever("a new object", put_of(body), call).await;

        // One that lands after this falls to the next sweep.
        let unused = Vec::from_iter(tried.into_iter().filter(|&it| it != stored).map(key_of));
        if !unused.is_empty() {
            let this = self.clone();
            self.host.detach(async move { this.delete(&unused).await });
        }
        stored
    }

    /// Always of the class [`StorePriority::GarbageCollection`].
    pub async fn delete(&self, keys: &[String]) {
        let this = self.with_priority(StorePriority::GarbageCollection);
        for keys in keys.chunks(KEYS_PER_DELETE) {
            let call = |store: Arc<dyn Store>| {
                let keys = keys.to_vec();
                async move {
                    match store.delete(&keys).await {
                        Err(error) if error.is_failure() => Err(error),
                        _ => Ok(()),
                    }
                }
            };
            this.retry_forever(&keys[0], StoreRequest::Bulk, call).await;
        }
    }

    /// Whether the store takes a write just now. One that fails some requests at random still does.
    pub async fn probe(&self) -> bool {
        const ATTEMPTS: usize = 3;
        for _ in 0..ATTEMPTS {
            let key = keys::probe(self.host.random());
            let put = self.store.put(&key, Vec::new(), Put::Overwrite);
            let put = self.watch_for_silence(true, put);
            if self.host.timeout(timing::PROBE_TIMEOUT, put).await == Some(Ok(())) {
                return true;
            }
        }
        false
    }
}

fn put_of(body: &[Bytes]) -> StoreRequest {
    StoreRequest::Put(body.iter().map(|part| part.len() as u64).sum())
}
