//! The objects of one bucket, in key order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::time::SystemTime;

use bytes::Bytes;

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
    pub body: Bytes,
    /// Never the same for two writes to one bucket.
    pub etag: String,
    pub modified: SystemTime,
}

#[derive(Default)]
struct Usage {
    objects: u64,
    bytes: u64,
}

#[derive(Default)]
pub struct Page {
    pub objects: Vec<(String, Object)>,
    pub common_prefixes: Vec<String>,
    /// Where the next page starts, if there is one.
    pub next_key: Option<String>,
}

impl Bucket {
    pub fn get(&self, key: &str) -> Option<&Object> {
        self.objects.get(key)
    }

    /// Returns the new object's ETag.
    pub fn put(&mut self, key: &str, body: Bytes) -> String {
        if let Some(earlier) = self.take(key) {
            self.replaced.insert(key.to_owned(), earlier);
        }
        self.writes += 1;
        let etag = format!("{:032x}", self.writes);
        self.insert(key, Object { body, etag: etag.clone(), modified: SystemTime::now() });
        etag
    }

    /// Returns whether there was such an object.
    pub fn remove(&mut self, key: &str) -> bool {
        self.replaced.remove(key);
        self.take(key).is_some()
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
        match self.objects.get_mut(key) {
            Some(object) if bit / 8 < object.body.len() as u64 => {
                object.body = with_flipped_bit(&object.body, bit);
                true
            }
            _ => false,
        }
    }

    /// Up to `limit` entries under `prefix`. Keys that go on past a `delimiter` share one entry.
    pub fn list(&self, prefix: &str, delimiter: &str, from: Bound<&str>, limit: usize) -> Page {
        let from = match from {
            Bound::Included(key) | Bound::Excluded(key) if key >= prefix => from,
            _ => Bound::Included(prefix),
        };
        let mut page = Page::default();
        for (key, object) in self.objects.range::<str, _>((from, Bound::Unbounded)) {
            let Some(rest) = key.strip_prefix(prefix) else { break };
            let found = if delimiter.is_empty() { None } else { rest.find(delimiter) };
            let group = found.map(|at| &key[..prefix.len() + at + delimiter.len()]);
            if group.is_some() && group == page.common_prefixes.last().map(String::as_str) {
                continue;
            }
            if page.objects.len() + page.common_prefixes.len() == limit {
                page.next_key = Some(key.clone());
                break;
            }
            match group {
                Some(group) => page.common_prefixes.push(group.to_owned()),
                None => page.objects.push((key.clone(), object.clone())),
            }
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
