//! All the streams in memory, in hash tables that are divided among the lanes.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::{BatchNo, NameHash, StreamName};
use freshet_host::{Event, Instant, map_in_parallel, prefetch};
use freshet_membership::context::NodeContext;
use freshet_membership::memory::CacheParts;
use freshet_membership::table_hash::StreamKey;
use freshet_membership::timing::owner::EVICTION_INTERVAL;
use freshet_storage::lsm::{HistoryKey, RunReader};
use hashbrown::HashTable;
use parking_lot::{MappedMutexGuard, MutexGuard};
use smallvec::SmallVec;

use super::eviction::EvictionCutoffs;
use super::fork_ref_memory::{ForkRefMemory, ForkRefPressure};
use super::pending_call::PendingCall;
use super::producer_cache::RowGeneration;
use super::stream::{ResidentStream, StreamVisit, StripeEntry};
use crate::lanes::{Lane, Lanes, lane_bits};
use crate::shards::ShardSet;
use crate::wal::WalPart;

/// The number of hash tables. Each is small enough to be grown, or passed over, under its lane's lock.
const STRIPES: usize = 128;
/// How many streams are fetched into the processor's cache together, and then used under one lock.
pub(super) const KEYS_PER_LOCK: usize = 32;
/// The entries for whose freeing it is worth waking another thread.
const FREED_PER_THREAD: usize = 4096;

pub struct ResidentStreams {
    context: Arc<NodeContext>,
    lanes: Lanes<StreamLane>,
    pub(super) fork_ref_memory: Arc<ForkRefMemory>,
}

impl ResidentStreams {
    pub(super) fn new(context: &Arc<NodeContext>) -> Arc<Self> {
        let fork_ref_memory = ForkRefMemory::new(context.config.fork_ref_bytes());
        let lanes = Lanes::new(context.config.threads, StreamLane::one_of);
        Arc::new(Self { context: context.clone(), lanes, fork_ref_memory })
    }

    pub(super) fn lock_lane(&self, lane: Lane) -> MutexGuard<'_, StreamLane> {
        self.lanes.lock(lane)
    }

    /// Locks the lane of `hash`, and returns the stripe of `hash`.
    pub(super) fn lock(&self, hash: NameHash) -> MappedMutexGuard<'_, StreamStripe> {
        MutexGuard::map(self.lanes.lock(self.lanes.lane_of(hash)), |lane| lane.stripe(hash))
    }

    /// Locks each stripe in turn. Consecutive ones are in different lanes, so calls pass in between.
    pub(super) fn lock_each(&self) -> impl Iterator<Item = MappedMutexGuard<'_, StreamStripe>> {
        (0..STRIPES)
            .map(|it| MutexGuard::map(self.lanes.lock(self.lanes.nth(it)), |lane| lane.nth(it)))
    }

    /// Calls `visit` for each lane that any of the `hashes` are in, with the indexes of those in order.
    pub(super) fn visit_lanes(
        &self,
        hashes: impl Iterator<Item = NameHash>,
        visit: impl FnMut(&mut StreamLane, &[usize]),
    ) {
        self.lanes.visit(hashes, visit);
    }

    /// The number of streams in memory, and their bytes.
    pub fn count_and_bytes(&self) -> (usize, usize) {
        let fork_ref_bytes = self.fork_ref_memory.used();
        self.lock_each().fold((0, fork_ref_bytes), |(count, bytes), it| {
            (count + it.table.len(), bytes + it.bytes)
        })
    }

    /// Frees the `parts`, and the records and producer rows of their streams that are in the runs, now
    /// that a checkpoint holds the batches before `end`.
    pub fn free_checkpointed(self: &Arc<Self>, parts: Vec<WalPart>, end: BatchNo) {
        let NodeContext { host, config, .. } = &*self.context;
        let entries: usize = parts.iter().map(|part| part.entries.len()).sum();
        let threads = config.threads.min(entries / FREED_PER_THREAD);
        let this = self.clone();
        map_in_parallel(host, threads, parts, move |part| this.free_part(part, end));
    }

    fn free_part(&self, part: WalPart, end: BatchNo) {
        let cached_producers = self.context.config.tuning.cached_producers;
        let (run_reader, mut evicted) = (&*self.context.run_reader, Vec::new());
        for keys in part.keys.chunks(KEYS_PER_LOCK) {
            let mut lane = self.lock_lane(part.lane);
            lane.prefetch(keys.iter().copied(), StreamVisit::Free);
            for &key in keys {
                lane.stripe(key.hash).free_checkpointed(
                    key,
                    end,
                    run_reader,
                    cached_producers,
                    &mut evicted,
                );
            }
        }
        evicted.into_iter().for_each(|_| self.context.host.note(Event::ProducersEvicted));
    }

    /// Drops the streams of closed shards, and sends their readers and writers to the new owners.
    pub fn drop_closed_shards(&self, set: &ShardSet) {
        for mut stripe in self.lock_each() {
            let dropped = stripe.remove(|it| set.find(it.key.hash).is_some_and(|it| !it.is_open));
            drop(stripe);
            for stream in dropped.into_iter().map(|entry| entry.stream) {
                let is_checkpointed = stream.entries_end <= set.checkpointed;
                assert!(is_checkpointed, "a release must reach past its shard's last entry");
                stream.end_subscriptions();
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
            let stripe_limit = self.divide_cache_budget() / STRIPES;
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

    /// Gives the cache of blocks its present limit, and returns that of the stripes.
    fn divide_cache_budget(&self) -> usize {
        let NodeContext { config, run_reader, .. } = &*self.context;
        let limits = config.cache_budget().limits_while_lent(self.cache_use(), self.lent_bytes());
        run_reader.limit_blocks(limits.blocks);
        limits.heads - self.fork_ref_memory.used().min(limits.heads / 2)
    }

    /// Returns whether the runs that replays hold may all stay in memory, and evicts blocks for them if need be.
    pub fn make_room_for_held_runs(&self) -> bool {
        let lent = self.lent_bytes();
        if lent == 0 {
            return true;
        }
        let may_lend = lent <= self.context.config.cache_budget().lendable(self.cache_use());
        if may_lend {
            self.divide_cache_budget();
        }
        may_lend
    }

    /// What those runs take beyond their own share.
    fn lent_bytes(&self) -> usize {
        self.context.bucket.held_bytes().saturating_sub(self.context.config.held_run_bytes())
    }

    fn cache_use(&self) -> CacheParts {
        let ((indexes, blocks), (_, heads)) =
            (self.context.run_reader.index_and_block_bytes(), self.count_and_bytes());
        CacheParts { indexes, heads, blocks }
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

/// The stripes under one lane's lock.
pub(super) struct StreamLane {
    stripes: Box<[StreamStripe]>,
    /// The logarithm of the number of lanes.
    lane_bits: u32,
}

impl StreamLane {
    fn one_of(lanes: usize) -> Self {
        let stripes = (0..STRIPES / lanes).map(|_| StreamStripe::default()).collect();
        Self { stripes, lane_bits: lanes.ilog2() }
    }

    /// Where the stripe with this number among all lanes' stripes is, counting round and round.
    fn index_of(&self, number: usize) -> usize {
        (number % STRIPES) >> self.lane_bits
    }

    fn nth(&mut self, number: usize) -> &mut StreamStripe {
        &mut self.stripes[self.index_of(number)]
    }

    pub fn stripe(&mut self, hash: NameHash) -> &mut StreamStripe {
        self.nth(lane_bits(hash))
    }

    /// Starts to fetch these streams into the processor's cache. Among a million streams, finding one takes
    /// several trips to memory in a row. Here each trip is made for all of the streams at once.
    pub fn prefetch(&self, keys: impl Iterator<Item = StreamKey>, visit: StreamVisit) {
        let table_of = |key: StreamKey| &self.stripes[self.index_of(lane_bits(key.hash))].table;
        let entries = keys.filter_map(|key| table_of(key).iter_hash(key.table_hash).next());
        let entries = SmallVec::<[_; KEYS_PER_LOCK]>::from_iter(entries);
        entries.iter().for_each(|&entry| prefetch(entry));
        entries.iter().for_each(|entry| entry.stream.prefetch_fields(visit));
        entries.iter().for_each(|entry| entry.stream.prefetch_contents(visit));
    }
}

/// One hash table of streams.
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

    /// Like [`Self::find`], and also gives the set of shards.
    pub fn find_with_shards(
        &mut self,
        name: &StreamName,
        key: StreamKey,
    ) -> (&ShardSet, Option<&mut ResidentStream>) {
        let entry = self.table.find_mut(key.table_hash, |entry| entry.is_for(name, key));
        (&self.shard_set, entry.map(|entry| &mut *entry.stream))
    }

    /// Frees the records before `end` of the streams with this key, and moves all but
    /// `cached_producers` of their checkpointed producer rows to `evicted`, to be freed outside the lock.
    fn free_checkpointed(
        &mut self,
        key: StreamKey,
        end: BatchNo,
        run_reader: &RunReader,
        cached_producers: usize,
        evicted: &mut Vec<RowGeneration>,
    ) {
        let mut bytes = self.bytes;
        let Self { table, shard_set, .. } = self;
        for entry in table.iter_hash_mut(key.table_hash).filter(|entry| entry.key == key) {
            let stream = &mut entry.stream;
            if stream.may_have_history.get()
                && stream.recent.front().is_some_and(|(batch, _)| *batch < end)
                && let Some(shard) = shard_set.find(key.hash)
            {
                let history = HistoryKey::new(stream.head.id, key.hash, shard.epoch);
                let spans = stream.recent.iter().take_while(|(batch, _)| *batch < end);
                stream
                    .may_have_history
                    .set(run_reader.extend_history(history, spans.map(|(_, it)| it)));
            }
            stream.free_records_before(end);
            if let Some(cache) = &mut stream.producers {
                bytes -= cache.bytes();
                evicted.extend(cache.evict(end, cached_producers));
                bytes += cache.bytes();
            }
        }
        self.bytes = bytes;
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
    use freshet_core::HashSeed;
    use freshet_membership::table_hash::TableHasher;

    use super::*;

    const HASHER: TableHasher = TableHasher([1, 2]);

    /// A seed, and a thousand keys that have one XXH3 under it. XXH3 multiplies the first eight bytes,
    /// masked by its seed, with the next eight. So these do not count if those equal the mask.
    fn colliding_keys() -> (HashSeed, Vec<String>) {
        const XXH3_SECRET: u64 = 0xbe4b_a423_396c_feb8;
        let seed = HashSeed(u64::from_le_bytes(*b"flooding").wrapping_sub(XXH3_SECRET));
        (seed, (0..1000).map(|n| format!("flooding{n:08}-and-a-fixed-end")).collect())
    }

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
