//! A writer's requests for its rings' keys: making them, replacing what they hold, and deleting them.
//!
//! A write names the tag that the writer last saw in the key. No other bucket has that key with that
//! tag, so a write that succeeds has proved which bucket took it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::RingKey;
use freshet_host::{Backoff, Event, ThreadPool, watch};
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::buckets::{WalBucket, WalBuckets};
use super::object::{BLANK_BYTES, Contents, SlotObject, blank_body};
use crate::keys::WalKeys;
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{RetryingStore, StorePriority, Tag, Tagged, Unreadable, timing};

/// A blank takes as much of a disk as an object of this size does.
const DISK_BLOCK_BYTES: usize = 4 << 10;
/// Trimmed objects that take less room together are left for the next lap, in a store that charges for PUTs.
const WORTH_CLEARING_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landing {
    Landed,
    /// The slot's key is lost or damaged, or its buckets are. A later object must carry its batch.
    Spoiled,
    /// The node epoch has been sealed.
    Fenced,
}

/// What a key held when the writer last knew.
struct KeyState {
    /// `None` unless that was something which the next lap may replace.
    tag: Option<Tag>,
    /// The slot and the size of the writer's object.
    object: Option<(BatchNo, usize)>,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct RingStore {
    buckets: WalBuckets,
    log: WalKeys,
    /// Returns once the main store has shown the cluster's claim.
    check_claim: Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>,
    /// The keys that have been made in each bucket.
    tags: Arc<[watch::Sender<BTreeMap<RingKey, KeyState>>]>,
    /// The newest ring in which a key has been found lost or damaged.
    damaged_ring: Arc<Mutex<Option<BatchNo>>>,
}

impl RingStore {
    pub fn new<F: Future<Output = ()> + Send + 'static>(
        buckets: &WalBuckets,
        log: WalKeys,
        check_claim: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self {
            buckets: buckets.clone(),
            log,
            check_claim: Arc::new(move || check_claim().boxed()),
            tags: buckets.all().map(|_| watch::Sender::default()).collect(),
            damaged_ring: Arc::default(),
        }
    }

    pub fn bucket_count(&self) -> usize {
        self.tags.len()
    }

    /// The newest ring in which a key has been found lost or damaged.
    pub fn damaged_ring(&self) -> Option<BatchNo> {
        *self.damaged_ring.lock()
    }

    /// Puts a blank into a new key of one bucket. The key is not ready until it has been
    /// [confirmed](Self::confirm_keys).
    ///
    /// A store throttles blanks and objects together, since they share a prefix. While it does, blanks take
    /// turns in the log's own class: two classes would each probe for the whole rate.
    pub async fn put_blank(&self, bucket: usize, key: RingKey) {
        let store = &self.bucket(bucket).store;
        let is_throttled = store.log_capacity().is_throttled;
        let store = store.with_priority(if is_throttled {
            StorePriority::Log
        } else {
            StorePriority::Blank
        });
        store.create(&self.log.key(key), || blank_body(self.log.node, store.host().random())).await;
    }

    /// Returns those of `keys` whose blanks have reached the bucket, or `None` if the bucket is lost.
    ///
    /// A PUT's answer does not tell which bucket took it. So the bucket must show whose it is afterwards,
    /// and then each key.
    pub async fn confirm_keys(&self, bucket: usize, keys: &[RingKey]) -> Option<Vec<RingKey>> {
        let found = self.read_blanks(self.bucket(bucket), keys).await;
        let ready = found.as_ref().map(|found| found.keys().copied().collect());
        // The writes that wait for these keys must wake up for the loss of their bucket too.
        self.tags[bucket].send_modify(|tags| tags.extend(found.into_iter().flatten()));
        ready
    }

    async fn read_blanks(
        &self,
        bucket: &WalBucket,
        keys: &[RingKey],
    ) -> Option<BTreeMap<RingKey, KeyState>> {
        // In the class of the blanks, these reads would queue behind hundreds of blanks for later keys.
        let store = bucket.store.with_priority(StorePriority::Recovery);
        if !self.is_own(bucket).await {
            return None;
        }
        let read_back = async |&key: &RingKey| {
            let found = self.read(&store, key, BLANK_BYTES).await.transpose()?.ok();
            let is_open = |found: &Tagged| {
                let contents = Contents::parse(self.log.node, key.first_slot(), &found.body);
                matches!(contents, Contents::Open | Contents::Torn)
            };
            let tag = found.filter(is_open).map(|found| found.tag);
            Some((key, KeyState { tag, object: None }))
        };
        let found =
            BTreeMap::from_iter(join_all(keys.iter().map(read_back)).await.into_iter().flatten());
        // A log bucket may have been emptied since that look, and a late attempt have made a key anew.
        bucket.is_intact().await.then_some(found)
    }

    /// Writes the object to all buckets. It has landed once a majority has taken it.
    pub async fn write(&self, object: &SlotObject) -> Landing {
        if self.buckets.recorded().is_empty() {
            return self.write_to_bucket(0, object).await;
        }
        // Each of the requests would otherwise wait for a turn of the caller, whose threads may be busy.
        let (this, object) = (self.clone(), Arc::new(object.clone()));
        let write = async move { this.write_to_majority(object).await };
        self.buckets.host().spawn(ThreadPool::Store, write).await
    }

    /// Deletes the keys of rings that are spent. No late write can bring a record back into them.
    pub async fn delete(&self, keys: &[RingKey]) {
        self.buckets.delete(keys.iter().map(|&key| self.log.key(key)).collect()).await;
        for tags in &*self.tags {
            tags.send_modify(|tags| keys.iter().for_each(|key| _ = tags.remove(key)));
        }
    }

    /// Replaces the large objects of the slots before `trimmed` by blanks, if they take much room in the main
    /// store. That may be a disk, and a writer that has filled it makes no next lap.
    pub async fn clear_trimmed(&self, trimmed: BatchNo) {
        let is_large =
            |&(slot, bytes): &(BatchNo, usize)| slot < trimmed && bytes > DISK_BLOCK_BYTES;
        let large = |(&key, state): (&RingKey, &KeyState)| {
            Some((key, state.tag.clone()?, state.object.filter(is_large)?.1))
        };
        let objects = Vec::from_iter(self.tags[0].borrow().iter().filter_map(large));
        let bytes: usize = objects.iter().map(|(.., bytes)| bytes).sum();
        let is_worth_it = bytes >= WORTH_CLEARING_BYTES || self.bucket(0).store.is_local();
        if !is_worth_it || !self.buckets.recorded().is_empty() {
            return;
        }
        let store = self.bucket(0).store.with_priority(StorePriority::GarbageCollection);
        let clear = async |(key, tag, _): (RingKey, Tag, usize)| {
            let blank = [blank_body(self.log.node, store.host().random())];
            let cleared = store.replace(&self.log.key(key), &blank, &tag).await;
            self.tags[0].send_modify(|tags| {
                if let Some(state) = tags.get_mut(&key).filter(|it| it.tag.as_ref() == Some(&tag)) {
                    *state = KeyState { tag: cleared, object: None };
                }
            });
        };
        join_all(objects.into_iter().map(clear)).await;
    }

    async fn write_to_majority(&self, object: Arc<SlotObject>) -> Landing {
        let write = |bucket| {
            let (this, object) = (self.clone(), object.clone());
            async move { this.write_to_bucket(bucket, &object).await }
        };
        let remaining = (0..self.bucket_count()).filter(|&bucket| !self.bucket(bucket).is_lost());
        let mut writes = FuturesUnordered::from_iter(remaining.map(write));
        let mut taken = 0;
        while taken < self.buckets.majority() {
            match writes.next().await {
                None => return Landing::Spoiled,
                Some(Landing::Fenced) => return Landing::Fenced,
                Some(Landing::Spoiled) => {}
                Some(Landing::Landed) => taken += 1,
            }
        }
        self.buckets.linger(writes, timing::SLOT_REQUEST_LINGER);
        Landing::Landed
    }

    async fn write_to_bucket(&self, bucket: usize, object: &SlotObject) -> Landing {
        let (tags, key) = (&self.tags[bucket], object.cut.key);
        // A slot is cut once a majority has its key, so this bucket's may still be on its way.
        let mut made = tags.subscribe();
        let tag = loop {
            if let Some(state) = made.borrow_and_update().get(&key) {
                break state.tag.clone();
            } else if self.bucket(bucket).is_lost() {
                return Landing::Spoiled;
            }
            _ = made.changed().await;
        };
        match self.replace(self.bucket(bucket), object, tag).await {
            Ok(tag) => {
                let state =
                    KeyState { tag: Some(tag), object: Some((object.cut.slot, object.bytes())) };
                tags.send_modify(|tags| _ = tags.entry(key).and_modify(|it| *it = state));
                Landing::Landed
            }
            Err(Landing::Fenced) => {
                self.buckets.host().note(Event::SlotFoundFenced);
                Landing::Fenced
            }
            Err(landing) => {
                self.buckets.host().note(Event::SlotFoundSpoiled);
                landing
            }
        }
    }

    /// Replaces what the slot's key holds, and returns the object's tag, or else why it has not landed.
    ///
    /// A refusal may mean an earlier attempt, a torn one, a fence, a lost key, a write of the last lap
    /// whose answer nobody waited for, or nothing at all. Only a read tells which.
    async fn replace(
        &self,
        bucket: &WalBucket,
        object: &SlotObject,
        mut tag: Option<Tag>,
    ) -> Result<Tag, Landing> {
        let store = bucket.store.with_priority(StorePriority::Log);
        // As requests of the log's own class, reads would dilute that class's signal of congestion.
        let reader = bucket.store.with_priority(StorePriority::Recovery);
        let key = self.log.key(object.cut.key);
        let mut backoff = Backoff::new(store.host(), "a write to the log");
        let mut bad_reads = 0;
        while bad_reads < READS_BEFORE_DAMAGE {
            let tried = tag.take();
            if let Some(tried) = &tried
                && let Some(tag) = store.replace(&key, &object.body, tried).await
            {
                return Ok(tag);
            }
            let own: Bytes = object.to_bytes();
            match self.read(&reader, object.cut.key, own.len() as u64).await {
                Ok(Some(found)) if found.body == own => {
                    store.host().note(Event::SlotFoundOwn);
                    return Ok(found.tag);
                }
                Ok(Some(found)) => {
                    match Contents::parse(self.log.node, object.cut.slot, &found.body) {
                        Contents::Open | Contents::Torn => tag = Some(found.tag),
                        Contents::Fence => return Err(Landing::Fenced),
                        Contents::Lapped => return Err(Landing::Spoiled),
                        _ => bad_reads += 1,
                    }
                }
                Ok(None) if !self.is_own(bucket).await => return Err(Landing::Spoiled),
                Ok(None) | Err(_) => bad_reads += 1,
            }
            if tag.is_some() && tag == tried {
                backoff.wait("the store refuses the tag that it shows").await;
            } else if tag.is_some() && !self.is_own(bucket).await {
                // A blank that arrived twice has made the key anew in a bucket that was emptied.
                return Err(Landing::Spoiled);
            }
        }
        tracing::warn!(key, "a key of the WAL is lost or damaged, so its ring will be left");
        let mut damaged = self.damaged_ring.lock();
        *damaged = damaged.max(Some(object.cut.key.ring));
        Err(Landing::Spoiled)
    }

    /// Reads up to `limit` bytes of a key. An answer that broke off is not taken for a torn upload, since
    /// the writer would then replace what may be a fence.
    async fn read(
        &self,
        store: &RetryingStore,
        key: RingKey,
        limit: u64,
    ) -> Result<Option<Tagged>, Unreadable> {
        let mut backoff = Backoff::new(store.host(), "a read of the log");
        loop {
            match store.try_get_tagged(&self.log.key(key), limit, Some(limit)).await? {
                Some(found) if (found.body.len() as u64) < found.size.min(limit) => {
                    backoff.wait("the answer is shorter than the object").await;
                }
                found => return Ok(found),
            }
        }
    }

    /// Whether the bucket's address still leads to the bucket that the WAL began in.
    async fn is_own(&self, bucket: &WalBucket) -> bool {
        if self.buckets.recorded().is_empty() {
            (self.check_claim)().await;
        }
        bucket.is_intact().await
    }

    fn bucket(&self, index: usize) -> &WalBucket {
        self.buckets.all().nth(index).expect("the WAL has that many buckets")
    }
}
