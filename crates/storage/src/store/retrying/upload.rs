//! The upload of a new run, pack or stream object.
//!
//! A request can land long after it was sent, as when its node is frozen. It must not bring back records that a purge
//! has removed meanwhile. So a node takes three steps:
//!
//! 1. It writes a blank to a new key.
//! 2. It *then* checks that its epoch is live. So the blank is older than the epoch's recovery, and every purge that
//!    does not wait for this node finds the blank and deletes it.
//! 3. It replaces the blank, with `If-Match`. That fails once the blank is deleted.
//!
//! An upload that clients wait for can have its first two steps [done ahead](RetryingStore::put_run_blank).

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_core::ObjectId;

use super::RetryingStore;
use super::write::{bytes_of, put_of};
use crate::{Blank, EpochLiveness, ObjectIdLease, Put, Store, StoreError, Tag, keys, timing};

/// After so many failed or overdue attempts, the first key is given up, since it may lie in a slow partition. Each later
/// key gets twice as many, so that an upload to a store that is slow throughout ends too.
const ATTEMPTS_AT_FIRST_KEY: u32 = 3;

fn next_key(
    lease: &ObjectIdLease,
    tried: &mut Vec<ObjectId>,
    key_of: impl Fn(ObjectId) -> String,
) -> (ObjectId, String) {
    let object = lease.allocate();
    tried.push(object);
    (object, key_of(object))
}

impl RetryingStore {
    /// Stores `body` as a new object, and returns its ID. No abandoned attempt can land later, whole or torn, on top of
    /// the successful one.
    pub(crate) async fn upload(
        &self,
        lease: &ObjectIdLease,
        key_of: impl Fn(ObjectId) -> String,
        body: &[Bytes],
    ) -> ObjectId {
        if self.skips_uploads {
            return lease.allocate();
        }
        let mut offered = lease.take_blank(|blank| blank.key == key_of(blank.object));
        let mut tried = Vec::from_iter(offered.as_ref().map(|blank| blank.object));
        let mut new_key = || next_key(lease, &mut tried, &key_of);
        let mut attempts = ATTEMPTS_AT_FIRST_KEY;
        let stored = loop {
            let (object, is_stored) = match lease.liveness() {
                Some(liveness) => {
                    let blank = match offered.take() {
                        Some(blank) => blank,
                        None => self.put_blank(&mut new_key, &key_of, liveness).await,
                    };
                    (blank.object, self.fill_blank(&blank, body, attempts).await)
                }
                // No cluster runs among backups, nor in a bucket that a restore has yet to fill.
                None => (self.put_new(&mut new_key, body, Put::Overwrite).await.0, true),
            };
            if is_stored && self.confirm_write(&key_of(object), Some(body)).await {
                break object;
            }
            attempts = attempts.saturating_mul(2);
        };

        lease.note_stored(key_of(stored), bytes_of(body));

        self.delete_unused(tried, stored, key_of);
        stored
    }

    /// Writes a blank for a run, to be [offered](ObjectIdLease::offer_blank) to a later upload under a node's `lease`.
    pub async fn put_run_blank(&self, lease: &ObjectIdLease) -> Blank {
        let liveness = lease.liveness().expect("a node's uploads all have blanks");
        let mut tried = Vec::new();
        let new_key = || next_key(lease, &mut tried, keys::run_object);
        let blank = self.put_blank(new_key, keys::run_object, liveness).await;
        self.delete_unused(tried, blank.object, keys::run_object);
        blank
    }

    /// The first two steps of an upload.
    async fn put_blank(
        &self,
        new_key: impl FnMut() -> (ObjectId, String),
        key_of: impl Fn(ObjectId) -> String,
        liveness: &dyn EpochLiveness,
    ) -> Blank {
        let (object, tag) = self.put_new(new_key, &[], Put::IfAbsent).await;
        let blank = Blank { key: key_of(object), object, tag, written: self.host.now() };
        liveness.confirm().await;
        blank
    }

    fn delete_unused(
        &self,
        tried: Vec<ObjectId>,
        used: ObjectId,
        key_of: impl Fn(ObjectId) -> String,
    ) {
        let unused = Vec::from_iter(tried.into_iter().filter(|&it| it != used).map(key_of));
        if !unused.is_empty() {
            let this = self.clone();
            self.host.detach(async move { this.delete(&unused).await });
        }
    }

    /// Writes an object, with a key of its own for each attempt.
    async fn put_new(
        &self,
        mut new_key: impl FnMut() -> (ObjectId, String),
        body: &[Bytes],
        mode: Put,
    ) -> (ObjectId, Tag) {
        let call = |store: Arc<dyn Store>| {
            let ((object, key), body, mode) = (new_key(), body.to_vec(), mode.clone());
            async move { store.put(&key, body, mode).await.map(|tag| (object, tag)) }
        };
        self.retry_forever("a new object", put_of(body), call).await
    }

    /// Returns whether it is known to have replaced the `blank`.
    ///
    /// Some stores take only one write a second for a key. So a throttled attempt within that second is kept from the
    /// congestion controller, which would slow all uploads down, and makes uploads wait for their keys instead.
    async fn fill_blank(&self, blank: &Blank, body: &[Bytes], attempts: u32) -> bool {
        let rested = blank.written + timing::KEY_WRITE_INTERVAL;
        let call = |store: Arc<dyn Store>| {
            let (key, body, mode) =
                (blank.key.clone(), body.to_vec(), Put::IfMatch(blank.tag.clone()));
            let host = self.host.clone();
            async move {
                let is_early = host.now() < rested;
                match store.put(&key, body, mode).await {
                    Err(StoreError::Throttled(_)) if is_early => Ok(None),
                    answer => answer.map(Some),
                }
            }
        };
        let failures = AtomicU32::new(0);
        let gives_up = |error: &StoreError| match error {
            StoreError::Exists => true,
            StoreError::Throttled(_) => false,
            _ => failures.fetch_add(1, Relaxed) + 1 >= attempts,
        };
        loop {
            if self.health.lock().limits_keys_until > Some(self.host.now()) {
                self.host.sleep(rested - self.host.now()).await;
            }
            match self.retry("a new object", put_of(body), &gives_up, &call).await {
                Ok(Some(_)) => return true,
                Ok(None) => {
                    let until = self.host.now() + timing::KEY_LIMIT_MEMORY;
                    self.health.lock().limits_keys_until = Some(until);
                }
                Err(_) => return false,
            }
        }
    }
}
