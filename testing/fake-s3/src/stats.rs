//! The counts behind `GET /stats`, from which a run's bill is worked out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Requests count when they arrive, failed ones too. A bulk delete is one request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub put: u64,
    /// The PUTs that were refused for going beyond a write rate. The others were allowed.
    pub put_throttled: u64,
    pub get: u64,
    /// The GETs in `log/` that ask for just the bytes of a blank, which are the writers' read-backs.
    #[serde(default)]
    pub wal_read_backs: u64,
    pub head: u64,
    /// The GETs and HEADs that were refused for going beyond a prefix's rate.
    #[serde(default)]
    pub reads_throttled: u64,
    pub list: u64,
    pub delete: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub objects: u64,
    pub bytes_stored: u64,
    /// By the first segment of the key, such as `log/`. Keys without a slash are under `""`.
    pub prefixes: BTreeMap<String, PrefixStats>,
    /// The counts of each log bucket, which are not part of those above.
    #[serde(default)]
    pub log_buckets: Vec<Stats>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PrefixStats {
    pub put: u64,
    pub put_throttled: u64,
    pub get: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub objects: u64,
    pub bytes_stored: u64,
}

/// The first segment of `key`, with its slash.
pub(super) fn top_prefix(key: &str) -> &str {
    key.find('/').map_or("", |slash| &key[..=slash])
}

impl Stats {
    /// The PUTs and GETs of the WALs: in the first log bucket if that is in use, or else here, without
    /// the read-backs.
    pub fn wal_puts_and_gets(&self) -> (u64, u64) {
        match self.log_buckets.first().filter(|bucket| bucket.put > 0) {
            Some(bucket) => (bucket.put, bucket.get - bucket.wal_read_backs),
            None => self
                .prefixes
                .get("log/")
                .map_or((0, 0), |log| (log.put, log.get - self.wal_read_backs)),
        }
    }

    pub(super) fn plus(mut self, other: Self) -> Self {
        for (prefix, more) in other.prefixes {
            let sum = self.prefixes.entry(prefix).or_default();
            *sum = PrefixStats {
                put: sum.put + more.put,
                put_throttled: sum.put_throttled + more.put_throttled,
                get: sum.get + more.get,
                bytes_in: sum.bytes_in + more.bytes_in,
                bytes_out: sum.bytes_out + more.bytes_out,
                objects: sum.objects + more.objects,
                bytes_stored: sum.bytes_stored + more.bytes_stored,
            };
        }
        let log_buckets = self.log_buckets.into_iter().zip(other.log_buckets);
        Self {
            put: self.put + other.put,
            put_throttled: self.put_throttled + other.put_throttled,
            get: self.get + other.get,
            wal_read_backs: self.wal_read_backs + other.wal_read_backs,
            head: self.head + other.head,
            reads_throttled: self.reads_throttled + other.reads_throttled,
            list: self.list + other.list,
            delete: self.delete + other.delete,
            bytes_in: self.bytes_in + other.bytes_in,
            bytes_out: self.bytes_out + other.bytes_out,
            objects: self.objects + other.objects,
            bytes_stored: self.bytes_stored + other.bytes_stored,
            prefixes: self.prefixes,
            log_buckets: log_buckets.map(|(own, more)| own.plus(more)).collect(),
        }
    }

    pub(super) fn count_put(&mut self, key: &str, bytes: usize) {
        self.put += 1;
        self.bytes_in += bytes as u64;
        let prefix = self.prefix(key);
        prefix.put += 1;
        prefix.bytes_in += bytes as u64;
    }

    pub(super) fn count_throttled(&mut self, key: &str) {
        self.put_throttled += 1;
        self.prefix(key).put_throttled += 1;
    }

    pub(super) fn count_get(&mut self, key: &str, range: Option<std::ops::Range<u64>>) {
        const BLANK_BYTES: u64 = 53;
        self.wal_read_backs += u64::from(range == Some(0..BLANK_BYTES) && key.contains("log/"));
        self.get += 1;
        self.prefix(key).get += 1;
    }

    pub(super) fn count_sent(&mut self, key: &str, bytes: usize) {
        self.bytes_out += bytes as u64;
        self.prefix(key).bytes_out += bytes as u64;
    }

    pub(super) fn count_stored(&mut self, prefix: &str, objects: u64, bytes: u64) {
        self.objects += objects;
        self.bytes_stored += bytes;
        let prefix = self.prefix(prefix);
        prefix.objects += objects;
        prefix.bytes_stored += bytes;
    }

    fn prefix(&mut self, key: &str) -> &mut PrefixStats {
        self.prefixes.entry(top_prefix(key).to_owned()).or_default()
    }
}
