//! All the streams in memory, in a hash table with striped locks.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::{Change, Entry};
use freshet_core::{BatchNo, NameHash, StreamName};
use freshet_host::{Event, Instant};
use hashbrown::HashTable;
use parking_lot::MutexGuard;

use super::eviction::EvictionCutoffs;
use super::fork_ref_memory::{ForkRefMemory, ForkRefPressure};
use super::pending_call::PendingCall;
use super::producer_cache::RowGeneration;
use super::stream::{ResidentStream, StripeEntry};
use crate::context::NodeContext;
use crate::owner::shards::ShardSet;
use crate::peer::wire::Update;
use crate::stripes::Stripes;
use crate::table_hash::StreamKey;
use crate::timing::owner::EVICTION_INTERVAL;

pub(crate) struct ResidentStreams {
    context: Arc<NodeContext>,
    stripes: Stripes<StreamStripe>,
    pub(super) fork_ref_memory: Arc<ForkRefMemory>,
}

impl ResidentStreams {
    pub(super) fn new(context: &Arc<NodeContext>) -> Arc<Self> {
        let fork_ref_memory = ForkRefMemory::new(context.config.fork_ref_bytes());
        Arc::new(Self { context: context.clone(), stripes: Stripes::default(), fork_ref_memory })
    }

    pub(super) fn lock(&self, hash: NameHash) -> MutexGuard<'_, StreamStripe> {
        self.stripes.lock(hash)
    }

    pub(super) fn lock_each(&self) -> impl Iterator<Item = MutexGuard<'_, StreamStripe>> {
        self.stripes.each()
    }

    /// The number of streams in memory, and their bytes.
    pub fn count_and_bytes(&self) -> (usize, usize) {
        let fork_ref_bytes = self.fork_ref_memory.used();
        self.lock_each().fold((0, fork_ref_bytes), |(count, bytes), it| {
            (count + it.table.len(), bytes + it.bytes)
        })
    }

    /// Sends an entry that has become durable to the relays that subscribe to its stream.
    pub fn notify_subscribers(&self, key: StreamKey, entry: &Entry) {
        let mut stripe = self.lock(key.hash);
        let mut subscribed = stripe.with_key(key).filter(|stream| !stream.subscribers.is_empty());
        let Some(stream) = subscribed.find(|stream| stream.name == entry.name) else { return };
        match &entry.change {
            Change::Write(write) => stream.notify_subscribers(&Update::Written {
                stream: entry.stream,
                span: write.span.clone(),
                closed: write.close,
            }),
            Change::Delete { .. } | Change::SoftDelete { .. } => {
                stream.notify_subscribers(&Update::Ended);
                stream.subscribers.clear();
            }
            // The readers read again, and so learn of the new expiry.
            Change::Configure(_) => stream.notify_subscribers(&Update::Ended),
            Change::Trim { .. }
            | Change::Claim { .. }
            | Change::Touch { .. }
            | Change::Retain { .. }
            | Change::Tailed { .. }
            | Change::Skip { .. }
            | Change::AddRef { .. }
            | Change::NarrowRef { .. }
            | Change::ExtendLineage(_)
            | Change::DropRef { .. } => {}
        }
    }

    /// Frees the records and producer rows of these streams that are in the runs, now that a
    /// checkpoint holds the batches before `end`.
    pub fn free_checkpointed(&self, keys: &mut [StreamKey], end: BatchNo) {
        let cached_producers = self.context.config.tuning.cached_producers;
        keys.sort_unstable();
        for key in keys.chunk_by(StreamKey::eq).map(|equal| equal[0]) {
            let evicted = self.lock(key.hash).free_checkpointed(key, end, cached_producers);
            evicted.into_iter().for_each(|_| self.context.host.note(Event::ProducersEvicted));
        }
    }

    /// Drops the streams of closed shards, and sends their readers and writers to the new owners.
    pub fn drop_closed_shards(&self, set: &ShardSet) {
        for mut stripe in self.lock_each() {
            let dropped = stripe.remove(|it| set.find(it.key.hash).is_some_and(|it| !it.is_open));
            drop(stripe);
            for mut stream in dropped.into_iter().map(|entry| entry.stream) {
                let is_checkpointed = stream.entries_end <= set.checkpointed;
                assert!(is_checkpointed, "a release must reach past its shard's last entry");
                stream.notify_subscribers(&Update::Ended);
                let awaiting_load = stream.awaiting_load.into_iter().flat_map(|calls| *calls);
                let calls = awaiting_load.chain(stream.reorder_buffer.into_calls());
                calls.for_each(PendingCall::refuse_as_not_owner);
            }
        }
    }

    /// Evicts the streams that are idle, and more from any stripe that is over its memory limit.
    pub async fn run_eviction(self: Arc<Self>) {
        let NodeContext { host, config, run_reader, .. } = &*self.context;
        let mut last_idle_pass = host.now();
        loop {
            host.sleep(EVICTION_INTERVAL).await;
            let now = host.now();
            let mut idle_cutoff = None;
            if now - last_idle_pass >= config.idle_after / 4 {
                last_idle_pass = now;
                run_reader.release_if_idle();
                idle_cutoff = now.0.checked_sub(config.idle_after).map(Instant);
            }
            let pressure = self.fork_ref_memory.take_pressure();
            let fork_ref_bytes = self.fork_ref_memory.used().min(config.head_bytes() / 2);
            let stripe_limit =
                (config.head_bytes() - fork_ref_bytes) / Stripes::<StreamStripe>::COUNT;
            let is_any_over = self.lock_each().any(|stripe| stripe.bytes > stripe_limit);
            let totals = if is_any_over { self.count_by_tenant() } else { BTreeMap::new() };
            for mut stripe in self.lock_each() {
                let cutoffs = match stripe.eviction_cutoffs(stripe_limit, &totals, now) {
                    None if idle_cutoff.is_none() && pressure == ForkRefPressure::None => continue,
                    cutoffs => cutoffs.unwrap_or_default(),
                };
                let is_due = |it: &StripeEntry| {
                    let is_in_use = now - it.last_used < EVICTION_INTERVAL;
                    Some(it.last_used) <= cutoffs.of(it.tenant).max(idle_cutoff)
                        || pressure.evicts(&it.stream.fork_ref_permit, is_in_use)
                };
                let checkpointed = stripe.shard_set.checkpointed;
                let evicted =
                    stripe.remove(|it| is_due(it) && it.stream.is_evictable(checkpointed));
                // The evicted streams are freed outside the lock.
                drop(stripe);
                evicted.into_iter().for_each(|_| host.note(Event::StreamEvicted));
            }
        }
    }

    /// Estimates the number of each tenant's streams, from a sample of the stripes.
    fn count_by_tenant(&self) -> BTreeMap<Tenant, usize> {
        const STEP: usize = 16;
        let mut counts = BTreeMap::new();
        for stripe in self.lock_each().step_by(STEP) {
            stripe.table.iter().for_each(|entry| *counts.entry(entry.tenant).or_default() += STEP);
        }
        counts
    }
}

/// The streams under one lock.
#[derive(Default)]
pub(super) struct StreamStripe {
    /// A copy of the current set, so that one lock covers both a stream and the right to serve it.
    pub shard_set: Arc<ShardSet>,
    /// The calls for shards that are on their way to this node.
    pub awaiting_shard: Vec<PendingCall>,
    pub table: HashTable<StripeEntry>,
    /// The sum of [`ResidentStream::bytes`] over the table.
    pub bytes: usize,
}

impl StreamStripe {
    pub fn find(&mut self, name: &StreamName, key: StreamKey) -> Option<&mut ResidentStream> {
        Some(&mut self.table.find_mut(key.table_hash, |entry| entry.is_for(name, key))?.stream)
    }

    /// The streams with this key, found without comparing names. There is hardly ever more than
    /// one.
    fn with_key(&mut self, key: StreamKey) -> impl Iterator<Item = &mut ResidentStream> {
        let candidates = self.table.iter_hash_mut(key.table_hash);
        candidates.filter(move |entry| entry.key == key).map(|entry| &mut *entry.stream)
    }

    /// Frees the records before `end` of the streams with this key, and takes out all but
    /// `cached_producers` of their checkpointed producer rows, to be freed outside the lock.
    fn free_checkpointed(
        &mut self,
        key: StreamKey,
        end: BatchNo,
        cached_producers: usize,
    ) -> Vec<RowGeneration> {
        let mut evicted = Vec::new();
        let mut bytes = self.bytes;
        for stream in self.with_key(key) {
            stream.free_records_before(end);
            if let Some(cache) = &mut stream.producers {
                bytes -= cache.bytes();
                evicted.extend(cache.evict(end, cached_producers));
                bytes += cache.bytes();
            }
        }
        self.bytes = bytes;
        evicted
    }

    fn remove(&mut self, should_remove: impl FnMut(&mut StripeEntry) -> bool) -> Vec<StripeEntry> {
        let removed: Vec<_> = self.table.extract_if(should_remove).collect();
        self.bytes -= removed.iter().map(|entry| entry.stream.bytes()).sum::<usize>();
        if self.table.len() < self.table.capacity() / 4 {
            self.table.shrink_to_fit(|entry| entry.key.table_hash);
        }
        removed
    }

    /// The cutoffs that bring the stripe an eighth under `limit` bytes, if it is over that limit.
    fn eviction_cutoffs(
        &self,
        limit: usize,
        totals: &BTreeMap<Tenant, usize>,
        now: Instant,
    ) -> Option<EvictionCutoffs> {
        let excess = self.bytes.checked_sub(limit).filter(|&excess| excess > 0)? + limit / 8;
        let uses = self.table.iter().map(|entry| (entry.tenant, entry.last_used)).collect();
        Some(EvictionCutoffs::new(uses, totals, self.table.len() * excess / self.bytes + 1, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table_hash::testing::{HASHER, colliding_keys};

    #[test]
    fn names_that_share_a_hash_do_not_share_a_place_in_the_table() {
        let (seed, names) = colliding_keys();
        let mut stripe = StreamStripe::default();
        let mut keys = Vec::new();
        for name in names {
            let name = StreamName::new(&name).unwrap();
            let key = HASHER.key(&name, seed.hash(&name));
            let entry = StripeEntry {
                key,
                last_used: Instant::default(),
                tenant: Tenant::DEFAULT,
                stream: ResidentStream::new(name, key),
            };
            stripe.table.insert_unique(key.table_hash, entry, |it| it.key.table_hash);
            keys.push(key);
        }
        for key in &keys {
            assert_eq!(key.hash, keys[0].hash);
            assert!(stripe.table.iter_hash(key.table_hash).count() < 10);
        }
    }
}
