//! A cache of things that may still be on their way, so that all who want one share its GET.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::fast::FixedState;
use freshet_admission::Tenant;
use freshet_core::ObjectId;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared, WeakShared};
use parking_lot::{Mutex, MutexGuard};

use crate::ReadError;
use crate::store::retrying::Requesters;

/// What an entry takes beside its value.
const ENTRY_BYTES: u64 = 512;

pub(crate) type Fetch<T> = Shared<BoxFuture<'static, Result<T, ReadError>>>;

/// An object, and an offset in it.
pub(super) type CacheKey = (ObjectId, u64);

pub(super) struct Cache<T> {
    entries: quick_cache::sync::Cache<CacheKey, (u32, Fetch<T>), Weigher, FixedState>,
    flights: Mutex<Flights<T>>,
}

/// The fetches that somebody is waiting for, whether or not the cache had room to admit or keep
/// them. This is what makes a fetch single-flight.
struct Flights<T> {
    fetches: BTreeMap<CacheKey, Flight<T>>,
    /// The number of fetches at which those that are over are next cleared out.
    prune_at: usize,
}

struct Flight<T> {
    fetch: WeakShared<BoxFuture<'static, Result<T, ReadError>>>,
    requesters: Requesters,
}

/// The right to start fetches. While one caller has it, no other can start the same ones.
pub(super) struct Loader<'a, T> {
    cache: &'a Cache<T>,
    flights: MutexGuard<'a, Flights<T>>,
}

#[derive(Clone)]
struct Weigher;

impl<K, T> quick_cache::Weighter<K, (u32, T)> for Weigher {
    fn weight(&self, _: &K, (bytes, _): &(u32, T)) -> u64 {
        u64::from(*bytes) + ENTRY_BYTES
    }
}

impl<T: Clone + Send + Sync + 'static> Cache<T> {
    /// Each of the `stripes` has a lock, and an equal part of the `bytes`.
    pub fn new(bytes: usize, stripes: usize) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(stripes)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity((bytes >> 16).max(128))
            // What is read ahead has had no hit yet, and must last until it gets one.
            .hot_allocation(0.6)
            .build()
            .expect("the options are valid");
        let (hasher, lifecycle) = Default::default();
        let entries = quick_cache::sync::Cache::with_options(options, Weigher, hasher, lifecycle);
        Self { entries, flights: Mutex::new(Flights { fetches: BTreeMap::new(), prune_at: 0 }) }
    }

    pub fn bytes(&self) -> u64 {
        self.entries.weight()
    }

    pub fn limit(&self) -> usize {
        self.entries.capacity() as usize
    }

    pub fn set_limit(&self, bytes: usize) {
        self.entries.set_capacity(bytes as u64);
    }

    /// What is cached. Before fetching what is not, ask the [`Loader`].
    pub fn get(&self, place: CacheKey) -> Option<Fetch<T>> {
        self.entries.get(&place).map(|(_, fetch)| fetch).filter(has_not_failed)
    }

    /// The same, but only if it has arrived.
    pub fn get_ready(&self, place: CacheKey) -> Option<Fetch<T>> {
        self.get(place).filter(|fetch| fetch.peek().is_some())
    }

    /// The thing itself, if it has arrived.
    pub fn get_arrived(&self, place: CacheKey) -> Option<T> {
        self.get(place)?.peek()?.as_ref().ok().cloned()
    }

    pub fn loader(&self) -> Loader<'_, T> {
        Loader { cache: self, flights: self.flights.lock() }
    }

    pub fn insert(&self, place: CacheKey, bytes: u32, value: T) {
        let fetch = future::ok(value).boxed().shared();
        // Only what has been polled can be peeked at.
        fetch.clone().now_or_never();
        self.entries.insert(place, (bytes, fetch));
    }

    pub fn remove(&self, place: CacheKey) {
        self.entries.remove(&place);
    }

    pub fn retain(&self, stays: impl Fn(&CacheKey) -> bool) {
        self.entries.retain(|place, _| stays(place));
    }

    pub fn clear(&self) {
        self.entries.clear();
        self.flights.lock().prune();
    }
}

impl<T: Clone + Send + Sync + 'static> Loader<'_, T> {
    /// What is cached or on its way.
    pub fn get(&self, place: CacheKey) -> Option<Fetch<T>> {
        let in_flight = || self.flights.fetches.get(&place)?.fetch.upgrade().filter(has_not_failed);
        self.cache.get(place).or_else(in_flight)
    }

    /// The same, for a tenant that will wait for it. A GET that is still queued joins its queue too.
    pub fn join(&self, place: CacheKey, tenant: Tenant) -> Option<Fetch<T>> {
        let fetch = self.get(place)?;
        if let Some(flight) = self.flights.fetches.get(&place) {
            flight.requesters.add(tenant);
        }
        Some(fetch)
    }

    /// How many of the things in these places are on their way.
    pub fn count_in_flight(&self, places: Range<CacheKey>) -> usize {
        self.flights.fetches.range(places).filter(|(_, flight)| flight.is_under_way()).count()
    }

    /// Caches what `fetch` will bring, which is about `bytes`.
    pub fn expect(
        &mut self,
        place: CacheKey,
        bytes: u32,
        requesters: Requesters,
        fetch: impl Future<Output = Result<T, ReadError>> + Send + 'static,
    ) -> Fetch<T> {
        let fetch = fetch.boxed().shared();
        if self.flights.fetches.len() >= self.flights.prune_at {
            self.flights.prune();
        }
        let flight = fetch.downgrade().map(|fetch| (place, Flight { fetch, requesters }));
        self.flights.fetches.extend(flight);
        self.cache.entries.insert(place, (bytes, fetch.clone()));
        fetch
    }
}

impl<T: Clone> Flight<T> {
    fn is_under_way(&self) -> bool {
        self.fetch.upgrade().is_some_and(|fetch| fetch.peek().is_none())
    }
}

impl<T: Clone> Flights<T> {
    fn prune(&mut self) {
        self.fetches.retain(|_, flight| flight.is_under_way());
        self.prune_at = 2 * self.fetches.len() + 64;
    }
}

/// A fetch that has failed counts as absent. One that nobody waited for is polled first, or its
/// failure would be kept for a reader that comes when the trouble is long over.
fn has_not_failed<T: Clone>(fetch: &Fetch<T>) -> bool {
    if fetch.peek().is_none() {
        fetch.clone().now_or_never();
    }
    !matches!(fetch.peek(), Some(Err(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_that_nobody_waited_for_is_not_kept_for_a_later_reader() {
        let (cache, place) = (Cache::<()>::new(1 << 20, 1), CacheKey::default());
        let failure = future::err(ReadError::Unavailable("long ago".to_owned()));
        drop(cache.loader().expect(place, 1, Requesters::new(Tenant::DEFAULT), failure));
        assert!(cache.get(place).is_none());
    }
}
