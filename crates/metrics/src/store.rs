//! Requests to the store, which are most of the latency and most of the bill.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_storage::{
    ListedObject, ListedPage, Put, Space, Store, StoreError, Tag, Tagged, VersionCursor,
    VersionSearch, keys,
};
use prometheus::{
    Histogram, HistogramVec, IntCounterVec, register_histogram_vec, register_int_counter_vec,
};

use crate::common::{LATENCY_BUCKETS, VALID_METRIC};

const FOLDERS: [&str; 10] = [
    keys::LOG,
    keys::WAL_RECEIPTS,
    keys::COOKIES,
    keys::RUNS,
    keys::STREAMS,
    keys::PACKS,
    keys::MARKERS,
    keys::RECEIPTS,
    keys::CLAIMS,
    keys::PROGRESS,
];

/// A store whose every attempt is counted and timed.
pub struct Metered<S>(pub S);

#[async_trait]
impl<S: Store> Store for Metered<S> {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        count_bytes("put", key, body.iter().map(Bytes::len).sum());
        attempt("put", key, self.0.put(key, body, mode)).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let found = attempt("get", key, self.0.get_tagged(key, range)).await;
        found.inspect(|found| count_bytes("get", key, found.body.len()))
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        attempt("list", folder, self.0.list(folder, keys)).await
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        attempt("list", folder, self.0.list_first(folder, keys, limit)).await
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        attempt("list", folder, self.0.list_one_page(folder, after)).await
    }

    async fn find_old_version(
        &self,
        folder: &str,
        from: VersionCursor,
    ) -> Result<VersionSearch, StoreError> {
        attempt("list", folder, self.0.find_old_version(folder, from)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        attempt("delete", keys.first().map_or("", String::as_str), self.0.delete(keys)).await
    }

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        attempt("get", key, self.0.written_at(key)).await
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        attempt("get", key, self.0.date(key)).await
    }

    async fn sync_deletions(&self) -> Result<(), StoreError> {
        self.0.sync_deletions().await
    }

    fn is_local(&self) -> bool {
        self.0.is_local()
    }

    fn space(&self) -> Space {
        self.0.space()
    }
}

async fn attempt<T>(
    method: &'static str,
    key: &str,
    request: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, StoreError> {
    let (folder, started) = (folder_of(key), Instant::now());
    let mut counter = AttemptCounter { method, folder, outcome: "abandoned" };
    let result = request.await;
    if let Err(StoreError::Throttled(_)) = result {
        counter.outcome = "throttled";
    } else if result.as_ref().is_err_and(StoreError::is_failure) {
        counter.outcome = "failed";
    } else {
        counter.outcome = "answered";
        let seconds = started.elapsed().as_secs_f64();
        METERS.seconds.with_label_values(&[method, folder]).observe(seconds);
    }
    result
}

/// A drop guard that counts an attempt, since one that times out or loses to its hedge is billed
/// too.
struct AttemptCounter {
    method: &'static str,
    folder: &'static str,
    outcome: &'static str,
}

impl Drop for AttemptCounter {
    fn drop(&mut self) {
        METERS.requests.with_label_values(&[self.method, self.folder, self.outcome]).inc();
    }
}

pub fn wal_put_latencies() -> Histogram {
    METERS.seconds.with_label_values(&["put", folder_of(keys::LOG)])
}

fn count_bytes(method: &str, key: &str, bytes: usize) {
    METERS.bytes.with_label_values(&[method, folder_of(key)]).inc_by(bytes as u64);
}

fn folder_of(key: &str) -> &'static str {
    let folder = FOLDERS.into_iter().find(|folder| key.starts_with(folder));
    folder.map_or("other", |folder| folder.trim_end_matches('/'))
}

static METERS: LazyLock<Meters> = LazyLock::new(|| Meters::register().expect(VALID_METRIC));

struct Meters {
    requests: IntCounterVec,
    seconds: HistogramVec,
    bytes: IntCounterVec,
}

impl Meters {
    fn register() -> prometheus::Result<Self> {
        let meters = Self {
            requests: register_int_counter_vec!(
                "freshet_store_requests_total",
                "Requests to the store, including retries and hedges. A listing counts once, however many pages it has.",
                &["method", "folder", "outcome"]
            )?,
            seconds: register_histogram_vec!(
                "freshet_store_request_duration_seconds",
                "The time that the store took over the attempts that it answered.",
                &["method", "folder"],
                LATENCY_BUCKETS.to_vec()
            )?,
            bytes: register_int_counter_vec!(
                "freshet_store_bytes_total",
                "Bytes of objects that were sent to the store, and fetched from it.",
                &["method", "folder"]
            )?,
        };
        // Registers these at zero, so that a ratio of failures is 0 before the first one, and not
        // missing.
        for outcome in ["failed", "throttled"] {
            meters.requests.with_label_values(&["put", "log", outcome]);
        }
        Ok(meters)
    }
}
