//! The objects of one bucket, in key order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::body::Body;
use crate::stats::{Stats, top_prefix};

#[derive(Default)]
pub struct Bucket {
    objects: BTreeMap<String, Object>,
    /// What each key held before its last write, if anything.
    replaced: HashMap<String, Object>,
    /// Kept up to date so that `/stats` never walks the objects.
    usage_by_prefix: HashMap<String, Usage>,
    writes: u64,
}

#[derive(Clone)]
pub struct Object {
    pub body: Body,
    /// Never the same for two writes to one bucket.
    pub etag: String,
    pub modified: SystemTime,
}

#[derive(Default)]
struct Usage {
    objects: u64,
    bytes: u64,
}

/// Asks for up to `limit` entries under `prefix`. Keys that go on past a `delimiter` share one entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    pub prefix: String,
    pub delimiter: String,
    pub from: Bound<String>,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub size: usize,
    pub etag: String,
    pub modified: SystemTime,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    /// A common prefix has no object.
    pub entries: BTreeMap<String, Option<Listed>>,
    /// Where the next page starts, if there is one.
    pub next_key: Option<String>,
}

impl Page {
    /// Adds the page that other keys have given for the same listing.
    pub fn absorb(&mut self, other: Self, limit: usize) {
        self.entries.extend(other.entries);
        let first_excess = self.entries.keys().nth(limit).cloned();
        if let Some(key) = &first_excess {
            self.entries.split_off(key);
        }
        self.next_key =
            [self.next_key.take(), other.next_key, first_excess].into_iter().flatten().min();
    }
}

impl Bucket {
    pub fn get(&self, key: &str) -> Option<&Object> {
        self.objects.get(key)
    }

    /// Returns the new object's ETag.
    pub fn put(&mut self, key: &str, body: Body) -> String {
        if let Some(earlier) = self.take(key) {
            self.replaced.insert(key.to_owned(), earlier);
        }
        self.writes += 1;
        let etag = format!("{:032x}", self.writes);
        self.insert(key, Object { body, etag: etag.clone(), modified: SystemTime::now() });
        etag
    }

    /// Makes an object look as if it had been written at this time.
    pub fn backdate(&mut self, key: &str, time: SystemTime) {
        if let Some(object) = self.objects.get_mut(key) {
            object.modified = time;
        }
    }

    /// Returns whether there was such an object.
    pub fn remove(&mut self, key: &str) -> bool {
        self.replaced.remove(key);
        self.take(key).is_some()
    }

    pub fn remove_all(&mut self, keys: &[String]) {
        keys.iter().for_each(|key| _ = self.remove(key));
    }

    /// Undoes the last write to `key`. Returns whether there was one.
    pub fn forget_write(&mut self, key: &str) -> bool {
        let was_written = self.take(key).is_some();
        if let Some(earlier) = self.replaced.remove(key) {
            self.insert(key, earlier);
        }
        was_written
    }

    fn insert(&mut self, key: &str, object: Object) {
        let usage = self.usage(key);
        usage.objects += 1;
        usage.bytes += object.body.len() as u64;
        self.objects.insert(key.to_owned(), object);
    }

    fn take(&mut self, key: &str) -> Option<Object> {
        let object = self.objects.remove(key)?;
        let usage = self.usage(key);
        usage.objects -= 1;
        usage.bytes -= object.body.len() as u64;
        Some(object)
    }

    /// Damages an object and leaves its ETag and date alone. Returns whether it has that bit.
    pub fn flip_bit(&mut self, key: &str, bit: u64) -> bool {
        let Some(Object { body, .. }) = self.objects.get_mut(key) else { return false };
        let bytes = body.blocking_read(0..body.len()).ok().filter(|it| bit / 8 < it.len() as u64);
        bytes.map(|bytes| *body = Body::InMemory(with_flipped_bit(&bytes, bit))).is_some()
    }

    pub fn objects(&self) -> impl Iterator<Item = (&String, &Object)> {
        self.objects.iter()
    }

    pub fn list(&self, Listing { prefix, delimiter, from, limit }: &Listing) -> Page {
        let from = match from {
            Bound::Included(key) | Bound::Excluded(key) if key >= prefix => from.as_ref(),
            _ => Bound::Included(prefix),
        };
        let mut page = Page::default();
        for (key, object) in self.objects.range::<String, _>((from, Bound::Unbounded)) {
            let Some(rest) = key.strip_prefix(prefix) else { break };
            let found = if delimiter.is_empty() { None } else { rest.find(delimiter) };
            let group = found.map(|at| &key[..prefix.len() + at + delimiter.len()]);
            if group.is_some_and(|group| page.entries.contains_key(group)) {
                continue;
            }
            if page.entries.len() == *limit {
                page.next_key = Some(key.clone());
                break;
            }
            let Object { body, etag, modified } = object;
            let listed = Listed { size: body.len(), etag: etag.clone(), modified: *modified };
            page.entries.insert(group.unwrap_or(key).to_owned(), group.is_none().then_some(listed));
        }
        page
    }

    pub fn add_usage_to(&self, stats: &mut Stats) {
        for (prefix, usage) in &self.usage_by_prefix {
            stats.count_stored(prefix, usage.objects, usage.bytes);
        }
    }

    fn usage(&mut self, key: &str) -> &mut Usage {
        self.usage_by_prefix.entry(top_prefix(key).to_owned()).or_default()
    }
}

pub fn with_flipped_bit(bytes: &[u8], bit: u64) -> Bytes {
    let mut copy = bytes.to_vec();
    copy[(bit / 8) as usize] ^= 1 << (bit % 8);
    copy.into()
}
