//! A cache of things that may still be on their way, so that all who want one share its GET.

use foldhash::fast::FixedState;
use freshet_core::ObjectId;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};

use crate::ReadError;

/// What an entry takes beside its value.
const ENTRY_BYTES: u64 = 512;

pub(crate) type Fetch<T> = Shared<BoxFuture<'static, Result<T, ReadError>>>;

/// An object, and an offset in it.
pub(super) type Place = (ObjectId, u64);

pub(super) struct Cache<T>(quick_cache::sync::Cache<Place, (u32, Fetch<T>), Weigher, FixedState>);

#[derive(Clone)]
struct Weigher;

impl<K, T> quick_cache::Weighter<K, (u32, T)> for Weigher {
    fn weight(&self, _: &K, (bytes, _): &(u32, T)) -> u64 {
        u64::from(*bytes) + ENTRY_BYTES
    }
}

impl<T: Clone + Send + Sync + 'static> Cache<T> {
    pub fn new(bytes: usize) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(4)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity((bytes >> 16).max(128))
            // What is read ahead has had no hit yet, and must last until it gets one.
            .hot_allocation(0.6)
            .build()
            .expect("the options are valid");
        let (hasher, lifecycle) = Default::default();
        Self(quick_cache::sync::Cache::with_options(options, Weigher, hasher, lifecycle))
    }

    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }

    /// A fetch that has failed counts as absent.
    pub fn get(&self, place: Place) -> Option<Fetch<T>> {
        let (_, fetch) = self.0.get(&place)?;
        (!matches!(fetch.peek(), Some(Err(_)))).then_some(fetch)
    }

    /// Caches what `fetch` will bring, which is about `bytes`.
    pub fn expect(
        &self,
        place: Place,
        bytes: u32,
        fetch: impl Future<Output = Result<T, ReadError>> + Send + 'static,
    ) -> Fetch<T> {
        let fetch = fetch.boxed().shared();
        self.0.insert(place, (bytes, fetch.clone()));
        fetch
    }

    pub fn insert(&self, place: Place, bytes: u32, value: T) {
        // Only what has been polled can be peeked at.
        self.expect(place, bytes, future::ok(value)).now_or_never();
    }

    pub fn remove(&self, place: Place) {
        self.0.remove(&place);
    }

    pub fn retain(&self, stays: impl Fn(&Place) -> bool) {
        self.0.retain(|place, _| stays(place));
    }

    pub fn clear(&self) {
        self.0.clear();
    }
}
