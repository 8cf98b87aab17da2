//! The buckets of one WAL, and what a majority of them says.
//!
//! Each slot is written to all of them and fenced in all of them, and either counts once a majority
//! has taken it. Any two majorities share a bucket, in which the object and the fence cannot both
//! have won. That is BookKeeper's ack quorum. The main store alone is the case of one bucket.
//! A node that joined while one of three was down has two. Its objects need both, and a fence only one.
//!
//! A bucket that comes back empty has lost its objects and its fences. So its answer counts only if
//! its cookie is found *afterwards*. A look beforehand would not do: a request can be on its way
//! for any length of time. `journal/decisions/three-zones.md` has the alternatives.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{FailingRequest, LogBuckets};
use freshet_host::{Event, Host, Instant, ThreadPool};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::{ListedObject, LogCapacity, RetryingStore, StorePriority, keys, timing};

pub(super) fn majority_of(buckets: usize) -> usize {
    buckets / 2 + 1
}

/// One of the buckets of a WAL. Cheap to clone.
#[derive(Clone)]
pub struct WalBucket {
    pub(super) store: RetryingStore,
    /// `None` in the main store, whose claim shows that it has not been emptied.
    cookie: Option<Arc<Cookie>>,
}

struct Cookie {
    key: String,
    /// The URL of the folder that the key is in.
    location: String,
    /// When it was first found to be missing.
    lost_at: OnceLock<Instant>,
}

impl WalBucket {
    pub(super) fn with_cookie(store: RetryingStore, location: String, cookie: u64) -> Self {
        let cookie = Cookie { key: keys::cookie(cookie), location, lost_at: OnceLock::new() };
        Self { store, cookie: Some(cookie.into()) }
    }

    /// Whether the bucket still had all that was ever put into it when this was called. If not, it is
    /// *lost* to this WAL, and is left out from then on.
    pub async fn is_intact(&self) -> bool {
        let Some(cookie) = &self.cookie else { return true };
        // As a request of the log's own class, it would dilute that class's signal of congestion.
        let store = self.store.with_priority(StorePriority::Load);
        let is_present = !self.is_lost() && store.get(&cookie.key, 0).await.is_some();
        if !is_present && cookie.lost_at.set(store.host().now()).is_ok() {
            store.host().note(Event::LogBucketLost);
            tracing::warn!(cookie.location, cookie.key, "a log bucket has lost its cookie");
        }
        is_present
    }

    /// Whether the bucket is intact, and yet overwrites an object despite `If-None-Match`.
    pub async fn ignores_conditions(&self, node: NodeEpoch) -> bool {
        !self.store.honours_conditions(node).await && self.is_intact().await
    }

    pub(super) fn is_lost(&self) -> bool {
        self.cookie.as_ref().is_some_and(|cookie| cookie.lost_at.get().is_some())
    }
}

/// The buckets of one WAL. Cheap to clone. Clones share their knowledge of which buckets are lost.
#[derive(Clone)]
pub struct WalBuckets {
    buckets: Arc<[WalBucket]>,
    recorded: LogBuckets,
}

impl WalBuckets {
    /// For a WAL in the main store.
    pub fn main(store: &RetryingStore) -> Self {
        Self::new([WalBucket { store: store.clone(), cookie: None }].into(), LogBuckets::default())
    }

    pub(super) fn new(buckets: Arc<[WalBucket]>, recorded: LogBuckets) -> Self {
        Self { buckets, recorded }
    }

    /// What the WAL's node epoch has recorded.
    pub fn recorded(&self) -> &LogBuckets {
        &self.recorded
    }

    /// The buckets other than the main store.
    pub fn log_buckets(&self) -> impl Iterator<Item = &WalBucket> {
        self.buckets.iter().filter(|bucket| bucket.cookie.is_some())
    }

    pub fn host(&self) -> &Host {
        self.buckets[0].store.host()
    }

    pub(super) fn count(&self) -> usize {
        self.buckets.len()
    }

    pub(super) fn majority(&self) -> usize {
        majority_of(self.count())
    }

    /// How many buckets a recovery must hear from, or fence: enough to meet every majority.
    pub(super) fn recovery_quorum(&self) -> usize {
        self.count() - self.majority() + 1
    }

    /// Whether so many buckets are known to be lost that acknowledged objects may be in no other.
    pub fn has_lost_recovery_quorum(&self) -> bool {
        self.remaining().count() < self.recovery_quorum()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &WalBucket> {
        self.buckets.iter()
    }

    /// The buckets that are not known to be lost.
    pub(super) fn remaining(&self) -> impl Iterator<Item = &WalBucket> {
        self.buckets.iter().filter(|bucket| !bucket.is_lost())
    }

    /// Whether so many buckets are known to be lost that the WAL can take no more.
    pub fn has_lost_majority(&self) -> bool {
        self.remaining().count() < self.majority()
    }

    /// Looks for the cookies, until a majority of the buckets has been found intact or cannot be.
    pub async fn is_majority_intact(&self) -> bool {
        let mut looks = FuturesUnordered::from_iter(self.all().map(WalBucket::is_intact));
        let mut intact = 0;
        while intact < self.majority() && !self.has_lost_majority() {
            intact += usize::from(looks.next().await == Some(true));
        }
        !self.has_lost_majority()
    }

    /// The missing cookie of each lost bucket, in the form in which operators are shown failures.
    pub fn losses(&self) -> impl Iterator<Item = FailingRequest> {
        self.buckets.iter().filter_map(|bucket| {
            let Cookie { key, location, lost_at } = &**bucket.cookie.as_ref()?;
            Some(FailingRequest {
                key: format!("{location}/{key}"),
                error: "the bucket has been emptied; restart this node to use it again".to_owned(),
                lasted: self.host().now() - *lost_at.get()?,
            })
        })
    }

    /// How many log buckets are neither lost nor have served no request for `patience`.
    pub fn count_working(&self, patience: Duration) -> usize {
        self.log_buckets().filter(|it| !it.is_lost() && it.store.unserved() < patience).count()
    }

    /// For how long no majority has answered.
    pub fn stalled(&self) -> Duration {
        self.slowest_of_best_majority(RetryingStore::stalled, |&stalled| stalled)
    }

    /// The same, if a 503 is no answer.
    pub fn unserved(&self) -> Duration {
        self.slowest_of_best_majority(RetryingStore::unserved, |&unserved| unserved)
    }

    /// How much of the WAL's traffic a majority can take. One congested bucket slows nothing down.
    pub fn log_capacity(&self) -> LogCapacity {
        self.slowest_of_best_majority(RetryingStore::log_capacity, |it| {
            let delays = (it.wait, it.queueing_delay);
            (delays, Reverse(it.carried_batches), it.is_backed_up, it.baseline)
        })
    }

    /// Tells each bucket's congestion controller that the WAL lags.
    pub fn note_lag(&self) {
        self.buckets.iter().for_each(|bucket| bucket.store.note_log_lag());
    }

    fn slowest_of_best_majority<T, K: Ord>(
        &self,
        measure: impl Fn(&RetryingStore) -> T,
        slowness: impl Fn(&T) -> K,
    ) -> T {
        let measured = self.buckets.iter().map(|bucket| (bucket.is_lost(), measure(&bucket.store)));
        let mut measured = Vec::from_iter(measured);
        measured.sort_by_key(|(is_lost, value)| (*is_lost, slowness(value)));
        measured.swap_remove(self.majority() - 1).1
    }

    /// Whether a batch that is durable already is still worth writing to its own slot. It is in a
    /// single bucket with capacity to spare, which then has a second copy of the batch.
    pub fn wants_superfluous_objects(&self) -> bool {
        matches!(&*self.buckets, [only] if only.store.with_priority(StorePriority::Log).has_spare_capacity())
    }

    /// Returns once a majority has accepted [a probe](RetryingStore::probe), or at once if the WAL is in
    /// the main store, which the caller probes itself. It never returns if the probes fail.
    pub async fn until_probed(&self) {
        let probe = async |bucket: WalBucket| {
            if bucket.cookie.is_some() && !bucket.store.probe().await {
                std::future::pending().await
            }
        };
        self.ask(self.majority(), Duration::ZERO, probe).await;
    }

    /// Returns once a majority has accepted [a large probe](RetryingStore::probe_bandwidth). It never
    /// returns if the probes fail.
    pub async fn until_bandwidth_probed(&self) {
        let probe = async |bucket: WalBucket| {
            if !bucket.store.probe_bandwidth().await {
                std::future::pending().await
            }
        };
        self.ask(self.majority(), Duration::ZERO, probe).await;
    }

    /// Returns once a recovery's quorum has answered a probe of `key`. It never
    /// returns if the probes fail.
    pub async fn until_key_probed(&self, key: String) {
        let probe = |bucket: WalBucket| {
            let key = key.clone();
            async move {
                if !bucket.store.probe_key(&key).await {
                    std::future::pending().await
                }
            }
        };
        self.ask_all(Duration::ZERO, probe).await;
    }

    /// Whether any bucket of the first majority to answer overwrites despite `If-None-Match`.
    pub async fn ignore_conditions(&self, node: NodeEpoch) -> bool {
        let test = |bucket: WalBucket| async move { bucket.ignores_conditions(node).await };
        self.ask_all(Duration::ZERO, test).await.contains(&true)
    }

    pub async fn delete(&self, keys: Vec<String>) {
        let keys = Arc::<[String]>::from(keys);
        let delete = |bucket: WalBucket| {
            let keys = keys.clone();
            async move { bucket.store.delete(&keys).await }
        };
        self.ask_all(Duration::ZERO, delete).await;
    }

    /// Asks each remaining bucket. Returns the answers of a recovery's quorum, and any that follow within
    /// `grace`.
    pub(super) async fn ask_all<F: Future<Output: Send> + Send + 'static>(
        &self,
        grace: Duration,
        ask: impl Fn(WalBucket) -> F,
    ) -> Vec<F::Output> {
        self.ask(self.recovery_quorum(), grace, ask).await
    }

    /// Like [`ask_all`](Self::ask_all), for work that lists a `folder` and then makes several rounds of
    /// requests. The last bucket is given up if its listing is overdue, and otherwise gets time for the rest.
    pub(super) async fn list_and_ask<F: Future<Output: Send> + Send + 'static>(
        &self,
        folder: &str,
        priority: StorePriority,
        ask: impl Fn(WalBucket, Vec<ListedObject>) -> F + Copy + Send + 'static,
    ) -> Vec<F::Output> {
        let listings = Arc::new(AtomicUsize::new(0));
        let list_and_ask = |bucket: &WalBucket| {
            let (folder, listings) = (folder.to_owned(), listings.clone());
            let bucket =
                WalBucket { store: bucket.store.with_priority(priority), ..bucket.clone() };
            async move {
                let listed = bucket.store.list_all_unless_deleted(&folder).await;
                listings.fetch_add(1, Relaxed);
                ask(bucket, listed).await
            }
        };
        let mut pending = FuturesUnordered::from_iter(self.remaining().map(list_and_ask));
        let mut answers = pending.by_ref().take(self.recovery_quorum()).collect::<Vec<_>>().await;
        while !pending.is_empty() {
            let mut last = self.host().timeout(timing::LOG_BUCKET_DOWN_AFTER, pending.next()).await;
            if last.is_none() && listings.load(Relaxed) > answers.len() {
                last = self.host().timeout(timing::SLOW_LOG_BUCKET_WAIT, pending.next()).await;
            }
            let Some(answer) = last.flatten() else { break };
            answers.push(answer);
        }
        answers
    }

    pub(super) async fn ask<F: Future<Output: Send> + Send + 'static>(
        &self,
        quorum: usize,
        grace: Duration,
        ask: impl Fn(WalBucket) -> F,
    ) -> Vec<F::Output> {
        let mut pending = FuturesUnordered::from_iter(self.remaining().cloned().map(ask));
        let mut answers = pending.by_ref().take(quorum).collect::<Vec<_>>().await;
        while !pending.is_empty()
            && let Some(Some(answer)) = self.host().timeout(grace, pending.next()).await
        {
            answers.push(answer);
        }
        self.linger(pending, timing::RARE_REQUEST_LINGER);
        answers
    }

    /// Lets requests that nobody waits for any more go on in the background, for at most `limit`.
    pub(super) fn linger<F: Future<Output: Send> + Send + 'static>(
        &self,
        pending: FuturesUnordered<F>,
        limit: Duration,
    ) {
        if !pending.is_empty() {
            let host = self.host().clone();
            let finish = async move {
                host.timeout(limit, pending.count()).await;
            };
            self.host().detach_on(ThreadPool::Store, finish);
        }
    }
}
