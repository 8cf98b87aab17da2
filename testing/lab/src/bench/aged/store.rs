//! A store in memory on the simulated clock, which answers in 30 to 150 ms and counts its use.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_sim::sandbox;
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged, keys};
use parking_lot::Mutex;

use super::projection::Usage;
use super::remains::record_bytes;

const LATENCY_MS: Range<u64> = 30..150;
pub const BARE_GET_P99_MS: f64 =
    LATENCY_MS.start as f64 + (LATENCY_MS.end - LATENCY_MS.start) as f64 * 0.99;
const KEYS_PER_LIST: f64 = 1000.0;

#[derive(Default)]
pub struct CountingStore {
    pub objects: Arc<Mutex<BTreeMap<String, Bytes>>>,
    pub usage: Mutex<Usage>,
    answers_at_once: bool,
}

impl CountingStore {
    /// A store with the same objects and its own counts, which answers at once.
    pub fn without_latency(&self) -> Self {
        Self { objects: self.objects.clone(), usage: Mutex::default(), answers_at_once: true }
    }

    async fn round_trip(&self) {
        if !self.answers_at_once {
            sandbox::sleep(Duration::from_millis(sandbox::random_within(LATENCY_MS))).await;
        }
    }
}

/// No write comes late here, so an object's address tells it from the one that it has replaced.
fn tag_of(object: &Bytes) -> Tag {
    Tag::new(&format!("{:p}", object.as_ptr()))
}

#[async_trait]
impl Store for CountingStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.round_trip().await;
        let body = Bytes::from(body.concat());
        let mut usage = self.usage.lock();
        if key.starts_with(keys::STREAMS) {
            usage.streams.put += 1.0;
            usage.stream_object_bytes += body.len() as f64;
        } else if key.starts_with(keys::PACKS) {
            usage.packs.put += 1.0;
            usage.pack_bytes += body.len() as f64;
        } else if key.starts_with(keys::RUNS) {
            usage.run_puts += 1.0;
            let records = record_bytes(&body);
            usage.run_record_bytes += records as f64;
            usage.directory_bytes += (body.len() - records) as f64;
        } else if !key.starts_with(keys::LOG) && !key.starts_with(keys::WAL_RECEIPTS) {
            usage.others.put += 1.0;
        }
        let mut objects = self.objects.lock();
        if !mode.allows(objects.get(key).map(tag_of).as_ref()) {
            return Err(StoreError::Exists);
        }
        objects.insert(key.to_owned(), body.clone());
        Ok(tag_of(&body))
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.round_trip().await;
        let mut usage = self.usage.lock();
        if key.starts_with(keys::STREAMS) {
            usage.streams.get += 1.0;
        } else if key.starts_with(keys::PACKS) {
            usage.packs.get += 1.0;
        } else if key.starts_with(keys::RUNS) {
            usage.run_gets += 1.0;
        } else if !key.starts_with(keys::LOG) {
            usage.others.get += 1.0;
        }
        let object = self.objects.lock().get(key).cloned().ok_or(StoreError::NotFound)?;
        let within = |at: u64| object.len().min(at as usize);
        let range = range.unwrap_or(0..u64::MAX);
        let body = object.slice(within(range.start)..within(range.end));
        Ok(Tagged { body, size: object.len() as u64, tag: tag_of(&object) })
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.round_trip().await;
        let objects = self.objects.lock();
        let found = objects.range::<str, _>((Bound::Excluded(keys.start), Bound::Unbounded));
        let found = found.take_while(|(key, _)| key.as_str() < keys.end && key.starts_with(folder));
        let describe = |(key, body): (&String, &Bytes)| ListedObject {
            key: key.clone(),
            bytes: body.len() as u64,
            written_at: None,
        };
        let listed = Vec::from_iter(found.map(describe));
        let mut usage = self.usage.lock();
        if folder == keys::STREAMS {
            // At full size the pages are full.
            usage.streams.list += listed.len() as f64 / KEYS_PER_LIST;
        } else if folder == keys::PACKS {
            usage.packs.list += 1.0;
        } else {
            usage.others.list += 1.0;
        }
        Ok(listed)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.round_trip().await;
        let mut objects = self.objects.lock();
        keys.iter().for_each(|key| drop(objects.remove(key)));
        Ok(())
    }
}
