//! A process's connections to the log buckets, which it opens as it meets their URLs.
//!
//! Each node epoch records where its WAL is. So any node can recover any other, whatever its own
//! flags say, and a rolling restart can move a cluster's WALs to other buckets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_core::LogPosition;
use freshet_core::cluster::{BilledRequests, ClusterMap, FailingRequest, LogBucket, LogBuckets};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::buckets::{WalBucket, WalBuckets, majority_of};
use super::old_logs;
use crate::{RetryingStore, Store, StorePriority, timing};

/// Opens the store at a URL. It makes no request, and a URL that is no good fails in each request.
pub type StoreOpener = Arc<dyn Fn(&str) -> Arc<dyn Store> + Send + Sync>;

/// The cluster's folder in one log bucket.
pub struct LogFolder {
    pub url: String,
    pub store: RetryingStore,
    /// The bucket's own URL, as the map has it.
    pub bucket: String,
    /// Whether the bucket is out of use, and a sweep has found no WAL in it since.
    pub is_cleared: bool,
}

pub struct LogStores {
    main: RetryingStore,
    opener: StoreOpener,
    /// The cluster's folder in each log bucket.
    folder: OnceLock<String>,
    /// By the bucket's URL. Each has a congestion controller of its own.
    opened: Mutex<BTreeMap<String, RetryingStore>>,
    has_prepared: AtomicBool,
    /// The last cookie that this process has put into each bucket, by its URL.
    own_cookies: Mutex<BTreeMap<String, LogBucket>>,
}

impl LogStores {
    /// The log buckets of the cluster whose main store is `main`.
    pub fn new(main: &RetryingStore, opener: StoreOpener) -> Self {
        let (folder, opened, has_prepared, own_cookies) = Default::default();
        Self { main: main.clone(), opener, folder, opened, has_prepared, own_cookies }
    }

    /// Names [the cluster's folder](crate::keys::log_bucket_folder), once and before any other call. A node
    /// learns it only when it has claimed the main bucket.
    pub fn set_folder(&self, folder: String) {
        self.folder.set(folder).expect("a process serves one life of a cluster");
    }

    /// The buckets of a WAL, as its node epoch recorded them.
    pub fn buckets(&self, recorded: &LogBuckets) -> WalBuckets {
        if recorded.is_empty() {
            return WalBuckets::main(&self.main);
        }
        let open = |bucket: &LogBucket| {
            WalBucket::with_cookie(
                self.store(&bucket.url),
                self.location(&bucket.url),
                bucket.cookie,
            )
        };
        WalBuckets::new(recorded.iter().map(open).collect(), recorded.clone())
    }

    /// Puts a cookie into each of these buckets, and returns what a new node epoch is to record.
    ///
    /// A node can join while a minority of them is down, with its own earlier cookies for those, or else with cookies
    /// that it *borrows* from `map`. An old cookie that has been lost is safe, since it keeps its bucket from being
    /// counted. A bucket without any is left out. Only a cluster's first node waits for all, so that a
    /// wrong URL is noticed.
    ///
    /// A restart is how an operator has an emptied bucket used again. So a process's first epoch gives a slow
    /// bucket time for a new cookie. Appends may be waiting for its later epochs, which give it little.
    pub async fn prepare(&self, urls: &[String], map: &ClusterMap) -> LogBuckets {
        let host = self.main.host();
        let is_rejoining = self.has_prepared.swap(true, Relaxed);
        let known = |url: &String| {
            let own = self.own_cookies.lock().get(url).cloned();
            own.or_else(|| map.log_buckets().find(|it| it.url == *url).cloned())
        };
        let mut buckets = Vec::from_iter(urls.iter().map(known));
        let create = async |(index, url): (usize, &String)| (index, self.create_cookie(url).await);
        let mut pending = FuturesUnordered::from_iter(urls.iter().enumerate().map(create));
        while !pending.is_empty() {
            let has_majority = urls.len() - pending.len() >= majority_of(urls.len());
            let created = if !has_majority || map.position == LogPosition(0) {
                pending.next().await
            } else if is_rejoining && buckets.iter().all(Option::is_some) {
                host.timeout(timing::LAST_LOG_BUCKET_WAIT, pending.next()).await.flatten()
            } else {
                host.timeout(timing::FIRST_COOKIE_WAIT, pending.next()).await.flatten()
            };
            let Some((index, bucket)) = created else { break };
            buckets[index] = Some(bucket);
        }
        for (url, _) in urls.iter().zip(&buckets).filter(|(_, bucket)| bucket.is_none()) {
            tracing::warn!(
                url,
                "a log bucket is down; restart this node to use it once it is back"
            );
        }
        buckets.into_iter().flatten().collect()
    }

    async fn create_cookie(&self, url: &str) -> LogBucket {
        let cookie = self.store(url).with_priority(StorePriority::Recovery).create_cookie().await;
        let bucket = LogBucket { url: url.to_owned(), cookie };
        self.own_cookies.lock().insert(url.to_owned(), bucket.clone());
        bucket
    }

    /// If this process's `buckets` have a [borrowed](Self::prepare) cookie, waits until its bucket answers.
    /// Returns whether that cookie was lost. The bucket then has a new one, for the next epoch.
    pub async fn replace_borrowed_cookie_if_lost(&self, buckets: &WalBuckets) -> bool {
        for (recorded, bucket) in Vec::from_iter(buckets.recorded().iter().zip(buckets.all())) {
            let is_borrowed = self.own_cookies.lock().get(&recorded.url) != Some(recorded);
            if is_borrowed && !bucket.is_intact().await {
                self.create_cookie(&recorded.url).await;
                return true;
            }
        }
        false
    }

    /// Whether the log bucket at `url` accepts [a probe](RetryingStore::probe).
    pub async fn probe(&self, url: &str) -> bool {
        let store = self.store(url);
        let limit = timing::PROBE_TIMEOUT * timing::PROBE_ATTEMPTS;
        store.host().timeout(limit, store.probe()).await == Some(true)
    }

    /// The cluster's folder in each log bucket that `map` knows of.
    pub fn known_to(&self, map: &ClusterMap) -> Vec<LogFolder> {
        let uncleared = map.uncleared_log_buckets();
        let of_wals = map.log_buckets().map(|bucket| bucket.url.as_str());
        let folder = |url| LogFolder {
            url: self.location(url),
            store: self.store(url),
            bucket: url.to_owned(),
            is_cleared: !uncleared.contains(url),
        };
        BTreeSet::from_iter(of_wals).union(&uncleared).copied().map(folder).collect()
    }

    /// The key of a deleted or replaced object with records that the main store or a log bucket still keeps, or the
    /// URL of an original's WALs.
    /// A log bucket that has been cleared may be gone for good, so it is asked only for a while.
    pub async fn find_old_version(&self, map: &ClusterMap) -> Option<String> {
        let find = async |store: &RetryingStore| {
            store.with_priority(StorePriority::GarbageCollection).find_old_version().await
        };
        for LogFolder { store, is_cleared, .. } in self.known_to(map) {
            let found = if is_cleared {
                store.host().timeout(timing::LOG_BUCKET_SWEEP_TIMEOUT, find(&store)).await.flatten()
            } else {
                find(&store).await
            };
            if found.is_some() {
                return found;
            }
        }
        match old_logs::find_filled(&self.main, &*self.opener, self.folder()).await {
            None => find(&self.main).await,
            folder => folder,
        }
    }

    /// The requests so far to the main store, and to all log buckets.
    pub fn billed_requests(&self) -> [BilledRequests; 2] {
        let mut of_logs = BilledRequests::default();
        for requests in self.opened.lock().values().map(RetryingStore::billed_requests) {
            of_logs.puts_and_lists += requests.puts_and_lists;
            of_logs.gets += requests.gets;
        }
        [self.main.billed_requests(), of_logs]
    }

    /// [`RetryingStore::failing_requests`] of the main store and of each log bucket.
    pub fn failing_requests(&self) -> Vec<FailingRequest> {
        let mut failing = self.main.failing_requests();
        for (url, store) in &*self.opened.lock() {
            let locate = |request: FailingRequest| FailingRequest {
                key: format!("{}/{}", self.location(url), request.key),
                ..request
            };
            failing.extend(store.failing_requests().into_iter().take(1).map(locate));
        }
        failing
    }

    /// [`RetryingStore::longest_failing`] of the main store, or else of a log bucket.
    pub fn longest_failing(&self, prefix: &str) -> Option<String> {
        let in_log_bucket = |(url, store): (&String, &RetryingStore)| {
            Some(format!("{}/{}", self.location(url), store.longest_failing(prefix)?))
        };
        let in_main = self.main.longest_failing(prefix);
        in_main.or_else(|| self.opened.lock().iter().find_map(in_log_bucket))
    }

    pub fn folder(&self) -> &str {
        self.folder.get().expect("no WAL is touched before the bucket is claimed")
    }

    fn location(&self, url: &str) -> String {
        format!("{}/{}", url.trim_end_matches('/'), self.folder())
    }

    fn store(&self, url: &str) -> RetryingStore {
        let open =
            || RetryingStore::new((self.opener)(&self.location(url)), self.main.host().clone());
        self.opened.lock().entry(url.to_owned()).or_insert_with(open).clone()
    }
}
