//! An object store in memory, at the far end of an unreliable connection.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged};
use parking_lot::Mutex;

use super::audit::Audit;
use super::cpu::{charge, cost};
use super::remote::Remote;
use super::{Mishaps, Place, Weather, dice, executor, trace};
use crate::tally::{self, Fault};

const PATIENCE: Duration = Duration::from_secs(120);
/// Bytes that are wrong more often than this cannot be told from damage at rest, which is a
/// disaster of its own.
const MOST_FLIPS: u32 = 3;

/// The only log bucket that is ever emptied, since a WAL survives the loss of just one.
pub const FRAGILE_BUCKET: Place = Place::LogBucket(0);

/// All buckets share one map of objects, in which a log bucket's keys begin with its URL.
pub fn log_bucket_url(index: usize) -> String {
    format!("zone-{index}")
}

/// One machine's connection to the store, or to a log bucket.
pub struct RetryingStore {
    /// What the bucket's keys begin with in the map of objects.
    prefix: String,
    audit: Arc<Audit>,
    remote: Remote,
    flips: Mutex<BTreeMap<String, u32>>,
}

impl RetryingStore {
    pub fn new(audit: Arc<Audit>, weather: Arc<Weather>, caller: Place, latency_ms: u64) -> Self {
        let (service, latency_ms) = (Place::Store, latency_ms / 5..latency_ms);
        let remote = Remote { weather, caller, service, latency_ms, patience: PATIENCE };
        Self { prefix: String::new(), audit, remote, flips: Mutex::default() }
    }

    /// The same machine's connection to the folder of a log bucket at `url`.
    pub fn of_log_bucket(&self, url: &str) -> Self {
        let index =
            (0..3).find(|&index| url.starts_with(&log_bucket_url(index))).expect("a log bucket");
        let remote = Remote { service: Place::LogBucket(index), ..self.remote.clone() };
        Self {
            prefix: format!("{url}/"),
            audit: self.audit.clone(),
            remote,
            flips: Mutex::default(),
        }
    }

    fn full_key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    fn mishaps(&self) -> Mishaps {
        let Remote { weather, service, .. } = &self.remote;
        let usual = *weather.store.lock();
        if weather.slow_log_buckets.lock().contains(service) {
            Mishaps { slow: 1000, ..usual }
        } else {
            usual
        }
    }

    async fn transfer(&self, bytes: usize) {
        charge(cost::of_bytes(bytes));
        self.remote.weather.store_bandwidth.transfer(bytes).await;
    }

    async fn call<T: Send + 'static>(
        &self,
        request: impl FnOnce(&Audit) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let audit = self.audit.clone();
        self.remote
            .call(self.mishaps(), move || request(&audit))
            .await
            .map_err(StoreError::Failed)?
    }
}

pub fn with_flipped_bit(bytes: &Bytes) -> Bytes {
    let mut flipped = bytes.to_vec();
    flipped[dice::below(bytes.len())] ^= 1 << dice::below(8);
    flipped.into()
}

/// As on S3, equal bytes have equal tags. Objects carry checksums, so their ends tell them apart.
fn tag_of(object: &Bytes) -> Tag {
    let end = object.len().min(512);
    let mut hasher = DefaultHasher::new();
    (object.len(), &object[..end], &object[object.len() - end..]).hash(&mut hasher);
    Tag::new(&hasher.finish().to_string())
}

fn apply_put(
    audit: &Audit,
    key: &str,
    body: &Bytes,
    mode: &Put,
    mishaps: Mishaps,
) -> Result<Tag, StoreError> {
    let current = audit.objects.lock().get(key).cloned();
    if !mode.allows(current.as_ref().map(tag_of).as_ref())
        || (*mode != Put::Overwrite
            && dice::befalls(mishaps.spurious_exists, Fault::SpuriousExists))
    {
        return Err(StoreError::Exists);
    }
    tracing::trace!(key, bytes = body.len(), "put");
    if let Some(current) = &current {
        audit.removing(key, current, false);
    }
    audit.written_at.lock().insert(key.to_owned(), Timestamp(executor::now().as_secs() * 1000));
    let can_tear = !(current.is_some() && *mode == Put::Overwrite) && body.len() > 1;
    if can_tear && dice::befalls(mishaps.torn, Fault::TornUpload) {
        audit.objects.lock().insert(key.to_owned(), body.slice(..1 + dice::below(body.len() - 1)));
        return Err(StoreError::Failed("the upload broke off".into()));
    }
    audit.objects.lock().insert(key.to_owned(), body.clone());
    audit.changed(key);
    Ok(tag_of(body))
}

#[async_trait]
impl Store for RetryingStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let (key, body, mishaps) = (self.full_key(key), Bytes::from(body.concat()), self.mishaps());
        trace::record((&key, &body));
        self.audit.putting(&key, &body);
        self.transfer(body.len()).await;
        let may_repeat = mode != Put::Overwrite;
        let put = move |audit: &Audit| apply_put(audit, &key, &body, &mode, mishaps);
        if may_repeat && dice::befalls(mishaps.duplicated, Fault::PutDuplicated) {
            let (audit, put) = (self.audit.clone(), put.clone());
            executor::spawn(async move {
                executor::sleep(dice::millis(100..60_000)).await;
                _ = put(&audit);
            });
        }
        self.call(put).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let wanted = self.full_key(key);
        let read = move |audit: &Audit| {
            let object = audit.objects.lock().get(&wanted).cloned().ok_or(StoreError::NotFound)?;
            let within = |at: u64| object.len().min(at as usize);
            let range = range.unwrap_or(0..u64::MAX);
            let body = object.slice(within(range.start)..within(range.end));
            Ok(Tagged { body, size: object.len() as u64, tag: tag_of(&object) })
        };
        let found = self.call(read).await?;
        let bytes = &found.body;
        self.transfer(bytes.len()).await;
        if !bytes.is_empty() && dice::per_mille(self.mishaps().flipped) {
            let mut flips = self.flips.lock();
            let flips = flips.entry(key.to_owned()).or_default();
            if *flips < MOST_FLIPS {
                tally::count(Fault::FlippedBit);
                *flips += 1;
                return Ok(Tagged { body: with_flipped_bit(bytes), ..found });
            }
        }
        Ok(found)
    }

    /// A listing is no snapshot: its two pages are read at different times.
    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let mut listed = Vec::<ListedObject>::new();
        for most in [if dice::percent(30) { dice::below(40) } else { usize::MAX }, usize::MAX] {
            let after = self.full_key(listed.last().map_or(keys.start, |last| &last.key));
            let (folder, end) = (self.full_key(folder), self.full_key(keys.end));
            let prefix_bytes = self.prefix.len();
            let page = move |audit: &Audit| {
                let objects = audit.objects.lock();
                let found = objects.range((Bound::Excluded(after), Bound::Unbounded));
                let found = found.take_while(|(key, _)| **key < end && key.starts_with(&folder));
                let listed = |(key, body): (&String, &Bytes)| ListedObject {
                    key: key[prefix_bytes..].to_owned(),
                    bytes: body.len() as u64,
                    written_at: audit.written_at.lock().get(key).copied(),
                };
                Ok(found.take(most).map(listed).collect::<Vec<_>>())
            };
            listed.extend(self.call(page).await?);
            if listed.len() < most {
                break;
            }
        }
        Ok(listed)
    }

    /// Gives the present second, since nodes ask about what they have just written. A claim is older, and has no time.
    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let clock = self.audit.store_clock.get().filter(|_| !key.starts_with("claims/"));
        let Some(clock) = clock.cloned() else { return Ok(None) };
        self.call(move |_| Ok(Some(Timestamp(clock.time().0 / 1000 * 1000)))).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let keys = Vec::from_iter(keys.iter().map(|key| self.full_key(key)));
        self.call(move |audit| {
            for key in keys {
                let removed = audit.objects.lock().remove(&key);
                if let Some(old) = removed {
                    tracing::trace!(key, "deleted");
                    audit.written_at.lock().remove(&key);
                    audit.removing(&key, &old, true);
                    audit.changed(&key);
                }
            }
            Ok(())
        })
        .await
    }
}
