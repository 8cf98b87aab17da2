//! The keys of one run of the contract's tests, and requests that outlast a passing failure.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_host::Host;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::store::interface::KEYS_PER_DELETE;
use crate::{ListedObject, Put, Store, StoreError, Tag, keys, timing};

/// The most requests or races under way, so that the tests take little from a cluster that shares the
/// bucket.
const REQUESTS_AT_ONCE: usize = 16;
const ATTEMPTS: u32 = 5;

/// What the test of a rule saw instead of what the rule demands.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BrokenRule(pub String);

/// Fails with `otherwise` unless the condition `holds`.
pub fn require(holds: bool, otherwise: impl Into<String>) -> Result<(), BrokenRule> {
    if holds { Ok(()) } else { Err(BrokenRule(otherwise.into())) }
}

/// Runs the requests, a few at a time, and returns their results in order.
pub async fn concurrently<T>(
    requests: impl IntoIterator<Item: Future<Output = Result<T, BrokenRule>>>,
) -> Result<Vec<T>, BrokenRule> {
    // Every request runs to its end, so that none lands after the clean-up.
    let results: Vec<_> = stream::iter(requests).buffered(REQUESTS_AT_ONCE).collect().await;
    results.into_iter().collect()
}

/// A part of the bucket that nothing else uses, another run of the tests included.
pub struct ScratchSpace {
    pub store: Arc<dyn Store>,
    pub host: Host,
    prefix: String,
    written: Mutex<BTreeSet<String>>,
}

impl ScratchSpace {
    pub fn new(store: Arc<dyn Store>, host: Host) -> Self {
        let prefix = keys::contract_prefix(host.random());
        Self { store, host, prefix, written: Mutex::default() }
    }

    pub fn key(&self, name: impl std::fmt::Display) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Every key that a PUT has been sent to.
    pub fn written(&self) -> Vec<String> {
        self.written.lock().iter().cloned().collect()
    }

    /// Bytes that no other call returns, and that do not compress.
    /// Like every object of a cluster, they are not text. A read would take that for a proxy's notice, on a
    /// store that guesses content types.
    pub fn random_bytes(&self, length: usize) -> Bytes {
        let random = std::iter::repeat_with(|| self.host.random().to_le_bytes()).flatten();
        std::iter::once(0).chain(random).take(length).collect()
    }

    /// Makes one attempt at a PUT. The body is sent in two parts, as a node sends several.
    pub async fn put_once(
        &self,
        store: &dyn Store,
        key: &str,
        body: &Bytes,
        mode: Put,
    ) -> Result<Tag, StoreError> {
        self.written.lock().insert(key.to_owned());
        let middle = body.len() / 2;
        let parts = [body.slice(..middle), body.slice(middle..)];
        let parts = parts.into_iter().filter(|part| !part.is_empty()).collect();
        self.in_time(store.put(key, parts, mode)).await
    }

    pub async fn put(&self, key: &str, body: &Bytes) -> Result<Tag, BrokenRule> {
        let put = || self.put_once(&*self.store, key, body, Put::Overwrite);
        self.retry(put).await.map_err(|error| match error {
            StoreError::NotFound => BrokenRule("the bucket does not exist".to_owned()),
            error => failed("PUT", error),
        })
    }

    /// Returns whether the store reported that it wrote the object.
    pub async fn put_if(
        &self,
        key: &str,
        body: &Bytes,
        condition: Put,
    ) -> Result<bool, BrokenRule> {
        match self.retry(|| self.put_once(&*self.store, key, body, condition.clone())).await {
            Ok(_) => Ok(true),
            Err(StoreError::Exists) => Ok(false),
            Err(error) => Err(failed("conditional PUT", error)),
        }
    }

    /// The tag that a GET reports for an object that exists.
    pub async fn tag(&self, key: &str) -> Result<Tag, BrokenRule> {
        let found = self.retry(|| self.in_time(self.store.get_tagged(key, Some(0..1)))).await;
        found.map(|it| it.tag).map_err(|error| failed("GET", error))
    }

    /// Returns `None` if the object is absent.
    pub async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, BrokenRule> {
        match self.retry(|| self.in_time(self.store.get(key, range.clone()))).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(StoreError::NotFound) => Ok(None),
            Err(error) => Err(failed("GET", error)),
        }
    }

    /// Lists the objects strictly between two keys.
    pub async fn list(&self, start: &str, end: &str) -> Result<Vec<ListedObject>, BrokenRule> {
        let list = || self.in_time(self.store.list(keys::CHECKS, start..end));
        self.retry(list).await.map_err(|error| failed("listing", error))
    }

    /// Lists the first `limit` objects after a key.
    pub async fn list_first(
        &self,
        start: &str,
        limit: usize,
    ) -> Result<Vec<ListedObject>, BrokenRule> {
        let list = || self.in_time(self.store.list_first(keys::CHECKS, start..keys::END, limit));
        self.retry(list).await.map_err(|error| failed("listing", error))
    }

    pub async fn delete(&self, keys: &[String]) -> Result<(), BrokenRule> {
        for keys in keys.chunks(KEYS_PER_DELETE) {
            let mut keys = keys.to_vec();
            while let Err(error) = self.retry(|| self.in_time(self.store.delete(&keys))).await {
                let StoreError::PartlyDeleted { left, .. } = error else {
                    return Err(failed("DELETE", error));
                };
                keys = left;
            }
        }
        Ok(())
    }

    /// Repeats an attempt that fails or is throttled, a few times.
    pub async fn retry<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        for _ in 1..ATTEMPTS {
            match attempt().await {
                Err(StoreError::Failed(_) | StoreError::Throttled(_)) => {
                    self.host.sleep(timing::CONTRACT_RETRY_PAUSE).await;
                }
                answer => return answer,
            }
        }
        attempt().await
    }

    async fn in_time<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let answer = self.host.timeout(timing::CONTRACT_REQUEST_TIMEOUT, request).await;
        answer.unwrap_or_else(|| Err(StoreError::Failed("timed out".to_owned())))
    }
}

pub fn failed(request: &str, error: StoreError) -> BrokenRule {
    BrokenRule(format!("a {request} failed: {error}"))
}
