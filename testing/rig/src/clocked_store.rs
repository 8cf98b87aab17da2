//! A store with a clock that runs with the rig's paused one, and that a test can set wrong.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_host::{Host, Instant};
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged};
use parking_lot::Mutex;

use crate::Rig;

/// By how many milliseconds a clock is ahead.
#[derive(Clone, Default)]
pub struct Skew(Arc<AtomicI64>);

impl Skew {
    pub fn set(&self, millis: i64) {
        self.0.store(millis, Relaxed);
    }

    pub fn apply(&self, millis: u64) -> u64 {
        millis.strict_add_signed(self.0.load(Relaxed))
    }
}

pub struct ClockedStore {
    inner: Arc<dyn Store>,
    host: Host,
    pub skew: Skew,
    written_at: Mutex<BTreeMap<String, Timestamp>>,
    /// No HEAD is answered before this.
    pub heads_resume_at: Mutex<Instant>,
}

impl ClockedStore {
    pub fn over(inner: Arc<dyn Store>, host: &Host) -> Arc<Self> {
        Arc::new(Self {
            inner,
            host: host.clone(),
            skew: Skew::default(),
            written_at: Mutex::default(),
            heads_resume_at: Mutex::default(),
        })
    }

    fn second(&self) -> Timestamp {
        let millis = self.skew.apply(self.host.machine_wall().0);
        Timestamp(millis - millis % 1000)
    }

    pub fn set_written_at(&self, key: &str, time: Timestamp) {
        self.written_at.lock().insert(key.to_owned(), time);
    }

    pub fn install(rig: &mut Rig) -> Arc<Self> {
        let store = Self::over(rig.store.clone(), &rig.host);
        rig.store = store.clone();
        store
    }
}

#[async_trait]
impl Store for ClockedStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let tag = self.inner.put(key, body, mode).await?;
        self.written_at.lock().insert(key.to_owned(), self.second());
        Ok(tag)
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.inner.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let mut listed = self.inner.list(folder, keys).await?;
        let times = self.written_at.lock();
        listed.iter_mut().for_each(|it| it.written_at = times.get(&it.key).copied());
        Ok(listed)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        keys.iter().for_each(|key| _ = self.written_at.lock().remove(key));
        self.inner.delete(keys).await
    }

    async fn date(&self, _key: &str) -> Result<Option<Timestamp>, StoreError> {
        Ok(Some(self.second()))
    }

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let resume_at = *self.heads_resume_at.lock();
        if resume_at > self.host.now() {
            self.host.sleep(resume_at - self.host.now()).await;
        }
        self.written_at.lock().get(key).map(|&time| Some(time)).ok_or(StoreError::NotFound)
    }
}
