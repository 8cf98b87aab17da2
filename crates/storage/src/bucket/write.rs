//! Writing and deleting. None of it is ever given up, but for a probe.

use bytes::Bytes;
use freshet_core::ObjectId;

use super::{Bucket, prompt_time, time_limit};
use crate::{Lease, Put, StoreError, keys};

/// The time that a smaller upload takes says nothing of bandwidth.
const LARGE_BYTES: u64 = 64 << 10;
/// The most that S3 takes.
const KEYS_PER_DELETE: usize = 1000;

impl Bucket {
    /// Whether this call stored the object. If not, something may be there, of anybody's making.
    pub(crate) async fn put(&self, key: &str, body: &[Bytes], mode: Put) -> bool {
        let attempt = |failures| async move {
            match self.attempt_put(key, body, mode, failures).await {
                Ok(()) => Ok(true),
                Err(StoreError::Exists) if mode == Put::IfAbsent => Ok(false),
                // Only a race with another writer of the key, which this one has lost.
                Err(StoreError::Exists) => Err("the write met a conflict".to_owned()),
                Err(StoreError::NotFound) => Err("the bucket does not exist".to_owned()),
                Err(StoreError::Failed(error)) => Err(error),
            }
        };
        self.insist(attempt).await
    }

    /// Stores `body` as a new object. Every attempt has an ID of its own, so one that was given up
    /// on cannot land later, whole or torn, on top of the one that counted.
    pub(crate) async fn upload(
        &self,
        lease: &Lease,
        key_of: impl Fn(ObjectId) -> String,
        body: &[Bytes],
    ) -> ObjectId {
        let attempt = |failures| {
            let object = lease.mint();
            let key = key_of(object);
            async move {
                let stored = self.attempt_put(&key, body, Put::Overwrite, failures).await;
                stored.map(|()| object).inspect_err(|_| self.discard(key))
            }
        };
        self.insist(attempt).await
    }

    /// After slow uploads the next gets longer, since giving up wastes the bandwidth that is short.
    async fn attempt_put(
        &self,
        key: &str,
        body: &[Bytes],
        mode: Put,
        failures: u32,
    ) -> Result<(), StoreError> {
        let bytes: u64 = body.iter().map(|part| part.len() as u64).sum();
        let allowance = bytes * self.health.lock().slowness;
        let put = async {
            let (begun, request) = (self.host.now(), self.store.put(key, body.to_vec(), mode));
            (self.in_time(allowance, failures, request).await, self.host.now() - begun)
        };
        let (result, took) = self.in_turn(allowance, put).await;
        if bytes > LARGE_BYTES {
            // A store that answers nothing at all is not slow but away.
            let was_slow = took > prompt_time(bytes) && self.stalled() < time_limit(0);
            let slowness = &mut self.health.lock().slowness;
            *slowness = if was_slow { *slowness * 2 } else { *slowness - 1 }.clamp(1, 64);
        }
        result
    }

    /// One try is enough: whatever is left behind falls to the next sweep.
    fn discard(&self, key: String) {
        let this = self.clone();
        self.host.detach(async move { drop(this.attempt(0, 0, this.store.delete(&[key])).await) });
    }

    pub async fn delete(&self, keys: &[String]) {
        for keys in keys.chunks(KEYS_PER_DELETE) {
            let attempt = |failures| async move {
                match self.attempt(0, failures, self.store.delete(keys)).await {
                    Err(StoreError::Failed(error)) => Err(error),
                    _ => Ok(()),
                }
            };
            self.insist(attempt).await;
        }
    }

    /// Whether the store takes a write just now. One that fails some requests at random still does.
    pub async fn probe(&self) -> bool {
        const ATTEMPTS: usize = 3;
        for _ in 0..ATTEMPTS {
            let key = keys::probe(self.host.random());
            let put = self.store.put(&key, Vec::new(), Put::Overwrite);
            if self.unthrottled().attempt(0, 0, put).await.is_ok() {
                return true;
            }
        }
        false
    }
}
