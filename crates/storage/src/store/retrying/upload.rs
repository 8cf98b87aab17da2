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
//! A restore takes the same steps [at keys that it cannot choose](RetryingStore::put_while).

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_core::ObjectId;
use freshet_host::{Backoff, Instant};

use super::RetryingStore;
use super::write::{bytes_of, put_of};
use crate::{Blank, EpochLiveness, ObjectIdLease, Put, Store, StoreError, Tag, keys, timing};

/// After so many failed or overdue attempts, the first key is given up, since it may lie in a slow partition. Each later
/// key gets twice as many, so that an upload to a store that is slow throughout ends too.
const ATTEMPTS_AT_FIRST_KEY: u32 = 3;

/// The size of a blank for a key that may get several. Each is a random number, so that no two have the same tag.
const RANDOM_BLANK_BYTES: u64 = size_of::<u64>() as u64;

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
                    let Blank { key, object, tag, written } = blank;
                    (object, self.fill_blank(&key, (&tag, written), body, attempts).await)
                }
                // No cluster runs among backups.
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

    /// Stores `body` under a `key` that other runs of a restore write too, by a PUT that can land only if it was sent with
    /// this `liveness`. It returns false for a key that has more than a blank, unless it `replaces` that object.
    pub(crate) async fn put_while(
        &self,
        liveness: &dyn EpochLiveness,
        key: &str,
        body: &[Bytes],
        replaces: bool,
    ) -> bool {
        let mut backoff = Backoff::new(&self.host, "a conditional write");
        loop {
            let tag = match self.create(key, || self.random_blank()).await {
                None => match self.get_front(key, RANDOM_BLANK_BYTES).await {
                    Some(found) if found.size != RANDOM_BLANK_BYTES && !replaces => return false,
                    found => found.map(|it| it.tag),
                },
                tag => tag,
            };
            if let Some(tag) = tag {
                let written = self.host.now();
                liveness.confirm().await;
                if self.fill_blank(key, (&tag, written), body, u32::MAX).await
                    && self.confirm_write(key, Some(body)).await
                {
                    return true;
                }
            }
            backoff.wait("another write to the key has come between").await;
        }
    }

    fn random_blank(&self) -> Bytes {
        self.host.random().to_le_bytes().to_vec().into()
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
            let this = self.clone();
            async move {
                let stored = match store.put(&key, body, mode.clone()).await {
                    // S3 asks for a conditional PUT that has met a conflict to be repeated at its key. Should the first
                    // blank land late after all, no upload has its tag.
                    Err(StoreError::Failed(_)) if mode == Put::IfAbsent => {
                        store.put(&key, vec![this.random_blank()], mode).await
                    }
                    stored => stored,
                };
                stored.map(|tag| (object, tag))
            }
        };
        self.retry_forever("a new object", put_of(body), call).await
    }

    /// Returns whether it is known to have replaced the blank with this `tag`, which was `written` then.
    ///
    /// Some stores take only one write a second for a key. So a throttled attempt within that second is kept from the
    /// congestion controller, which would slow all uploads down, and makes uploads wait for their keys instead.
    async fn fill_blank(
        &self,
        key: &str,
        (tag, written): (&Tag, Instant),
        body: &[Bytes],
        attempts: u32,
    ) -> bool {
        let rested = written + timing::KEY_WRITE_INTERVAL;
        let call = |store: Arc<dyn Store>| {
            let (key, body, mode) = (key.to_owned(), body.to_vec(), Put::IfMatch(tag.clone()));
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
