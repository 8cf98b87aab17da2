//! The streams that are in memory. Any other is in its shard's runs, whole, and costs nothing here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::{Change, Entry, Op, ProducerId, ProducerState, StreamHead};
use freshet_core::{BatchNo, Span, StreamName};
use freshet_host::{Event, Instant};
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::owner::Owner;
use crate::owner::serve::append::PendingCall;
use crate::owner::serve::eviction::EvictionCutoffs;
use crate::owner::serve::presence::TailPresence;
use crate::owner::serve::producer_cache::{ProducerCache, RowGeneration};
use crate::owner::serve::reorder::ReorderBuffer;
use crate::owner::shards::owned::ShardSet;
use crate::peer::Caller;
use crate::peer::wire::{CallKind, PeerResponse, Update};
use crate::stripes::Stripes;
use crate::table_hash::{StreamKey, TableHasher};

const EVICT_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct StreamStripe {
    /// A copy, so that one lock covers both a stream and the right to serve it.
    pub holdings: Arc<ShardSet>,
    /// Calls for shards that are on their way here.
    pub parked: Vec<PendingCall>,
    pub table: HashTable<StripeEntry>,
    pub bytes: usize,
}

/// What eviction looks at lies in the table itself, so that a pass over it is quick.
pub(crate) struct StripeEntry {
    pub key: StreamKey,
    pub used: Instant,
    /// The tenant whose call brought it into memory.
    pub tenant: Tenant,
    pub stream: Box<ResidentStream>,
}

pub(crate) struct ResidentStream {
    pub name: StreamName,
    pub key: StreamKey,
    /// Includes changes that are not durable yet.
    pub head: StreamHead,
    /// The records that no checkpoint holds, and the batch that each is in.
    pub recent: VecDeque<(BatchNo, Span)>,
    /// The batch after that of the last entry.
    pub changed: BatchNo,
    /// The same, for the last entry that did more than add records.
    pub reshaped: BatchNo,
    pub followers: SmallVec<[Caller; 1]>,
    /// Only while the stream has a TTL, and its log says that it is tailed.
    pub presence: Option<Box<TailPresence>>,
    /// The producers that are not in the head, as far as they are in memory.
    pub producers: Option<Box<ProducerCache>>,
    /// The calls that wait, in order, while the head or some producers are being loaded.
    #[expect(clippy::box_collection, reason = "few streams have one, and there are millions")]
    pub loading: Option<Box<VecDeque<PendingCall>>>,
    pub early: ReorderBuffer,
}

impl ResidentStream {
    pub fn new(name: StreamName, key: StreamKey) -> Box<Self> {
        let (head, recent, changed, reshaped, followers, early) = Default::default();
        let (presence, producers, loading) = (None, None, None);
        Box::new(Self {
            name,
            key,
            head,
            recent,
            changed,
            reshaped,
            followers,
            presence,
            producers,
            loading,
            early,
        })
    }

    /// Roughly its memory, but for the records, which the log counts.
    pub fn bytes(&self) -> usize {
        let fixed = size_of::<Self>() + 2 * size_of::<StripeEntry>() + 64;
        let fork_links = self.head.fork_links.as_ref().map_or(0, |fork_links| fork_links.bytes());
        let cohorts =
            512 * usize::from(self.head.settings().is_some_and(|it| it.retention.is_some()));
        fixed
            + cohorts
            + fork_links
            + self.name.as_str().len()
            + 160 * self.head.producers.count().saturating_sub(1)
            + self.producers.as_ref().map_or(0, |cache| cache.bytes())
    }

    /// The producer's row, if it has one and that is in memory.
    pub fn producer_row(&self, id: &ProducerId) -> Option<&ProducerState> {
        self.producers.as_ref()?.get(id)
    }

    /// Whether the runs may have a row for the producer that is not in memory.
    pub fn lacks_producer(&self, id: &ProducerId) -> bool {
        self.head.may_have_row_for(id) && !self.producers.as_ref().is_some_and(|it| it.knows(id))
    }

    /// Whether the errand is a read that can be decided now, and cannot lead to an entry in the log.
    pub fn answers_without_logging(&self, kind: &CallKind) -> bool {
        matches!(kind, CallKind::Follow(_) | CallKind::Do(Op::Read(_) | Op::Inspect))
            && self.loading.is_none()
            && self.early.is_empty()
            && self.head.next_deadline().is_none()
    }

    /// An early append that has nothing to wait for any more.
    pub fn take_ready_append(&mut self) -> Option<PendingCall> {
        self.early.take_ready(&self.head, self.producers.as_deref())
    }

    pub fn apply(&mut self, entry: &Entry, batch: BatchNo, hasher: TableHasher) {
        self.head.apply(entry);
        self.changed = batch + 1;
        if !matches!(&entry.change, Change::Write(write) if write.creation.is_none() && !write.close)
        {
            self.reshaped = batch + 1;
        }
        if entry.change.is_fresh_start() {
            self.recent.clear();
            self.producers = None;
        }
        if let Some((id, newer)) = entry.change.producer_row() {
            self.producers
                .get_or_insert_with(|| ProducerCache::new(hasher))
                .update(id, newer, batch);
        }
        self.recent.extend(entry.change.records().map(|span| (batch, span.clone())));
    }

    /// Lets go of the records that a checkpoint holds.
    fn forget_before(&mut self, end: BatchNo) {
        while self.recent.pop_front_if(|(batch, _)| *batch < end).is_some() {}
        if self.recent.is_empty() {
            self.recent.shrink_to_fit();
        }
    }

    pub fn tell_followers(&self, update: &Update) {
        for map_watcher in &self.followers {
            map_watcher.send(PeerResponse::Update(self.name.clone(), update.clone()));
        }
    }

    fn is_followed(&mut self) -> bool {
        self.followers.retain(|map_watcher| !map_watcher.is_gone());
        !self.followers.is_empty()
    }

    /// Whether the runs hold all that there is to it.
    pub fn can_leave(&mut self, checkpointed: BatchNo) -> bool {
        self.changed <= checkpointed
            && self.loading.is_none()
            && self.early.is_empty()
            && self.presence.is_none()
            && !self.is_followed()
    }
}

impl StreamStripe {
    pub fn find(&mut self, name: &StreamName, key: StreamKey) -> Option<&mut ResidentStream> {
        let resident =
            self.table.find_mut(key.table_hash, |r| r.key == key && r.stream.name == *name);
        Some(&mut resident?.stream)
    }

    /// Hardly ever more than one. Finding them reads no name.
    pub fn with_key(&mut self, key: StreamKey) -> impl Iterator<Item = &mut ResidentStream> {
        let near = self.table.iter_hash_mut(key.table_hash);
        near.filter(move |resident| resident.key == key).map(|resident| &mut *resident.stream)
    }

    /// Lets go of the records, and all but `cached_producers` of the producer rows, that a checkpoint
    /// holds of the streams with this key. Returns those rows, to be freed outside the lock.
    pub fn forget_before(
        &mut self,
        key: StreamKey,
        end: BatchNo,
        cached_producers: usize,
    ) -> Vec<RowGeneration> {
        let (mut evicted, mut bytes) = (Vec::new(), self.bytes);
        for stream in self.with_key(key) {
            stream.forget_before(end);
            if let Some(cache) = &mut stream.producers {
                bytes -= cache.bytes();
                evicted.extend(cache.evict(end, cached_producers));
                bytes += cache.bytes();
            }
        }
        self.bytes = bytes;
        evicted
    }

    /// Takes out the streams that `leaves` picks.
    pub fn remove(&mut self, leaves: impl FnMut(&mut StripeEntry) -> bool) -> Vec<StripeEntry> {
        let removed: Vec<_> = self.table.extract_if(leaves).collect();
        self.bytes -= removed.iter().map(|resident| resident.stream.bytes()).sum::<usize>();
        if self.table.len() < self.table.capacity() / 4 {
            self.table.shrink_to_fit(|resident| resident.key.table_hash);
        }
        removed
    }

    /// What must be evicted to bring the stripe well under `limit`, if it is over.
    fn pressure(&self, limit: usize, now: Instant) -> Option<EvictionCutoffs> {
        let excess = self.bytes.checked_sub(limit).filter(|&excess| excess > 0)? + limit / 8;
        let uses = self.table.iter().map(|resident| (resident.tenant, resident.used)).collect();
        Some(EvictionCutoffs::new(uses, self.table.len() * excess / self.bytes + 1, now))
    }
}

impl Owner {
    pub(crate) async fn evict_streams(self: Arc<Self>) {
        let (host, config) = (&self.context.host, &self.context.config);
        let limit = config.head_bytes() / Stripes::<StreamStripe>::COUNT;
        let mut last_pass = host.now();
        loop {
            host.sleep(EVICT_EVERY).await;
            let now = host.now();
            let idle = (now - last_pass >= config.idle_after / 4).then(|| {
                last_pass = now;
                self.context.run_reader.release_if_idle();
                now.0.checked_sub(config.idle_after).map(Instant)
            });
            let idle = idle.flatten();
            for mut stripe in self.streams.each() {
                let cutoffs = match stripe.pressure(limit, now) {
                    None if idle.is_none() => continue,
                    pressure => pressure.unwrap_or_default(),
                };
                let is_due = |r: &StripeEntry| Some(r.used) <= cutoffs.of(r.tenant).max(idle);
                let checkpointed = stripe.holdings.checkpointed;
                let evicted = stripe.remove(|r| is_due(r) && r.stream.can_leave(checkpointed));
                // They are freed outside the lock.
                drop(stripe);
                evicted.into_iter().for_each(|_| host.note(Event::StreamEvicted));
            }
        }
    }

    /// The number of streams in memory, and their bytes.
    pub fn count_streams(&self) -> (usize, usize) {
        self.streams
            .each()
            .fold((0, 0), |sum, stripe| (sum.0 + stripe.table.len(), sum.1 + stripe.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table_hash::testing::{HASHER, colliding_keys};

    #[test]
    fn names_that_share_a_hash_do_not_share_a_place_in_the_table() {
        let (seed, names) = colliding_keys();
        let (mut stripe, mut keys) = (StreamStripe::default(), Vec::new());
        for name in names {
            let name = StreamName::new(&name).unwrap();
            let key = HASHER.key(&name, seed.hash(&name));
            let resident = StripeEntry {
                key,
                used: Instant::default(),
                tenant: Tenant::DEFAULT,
                stream: ResidentStream::new(name, key),
            };
            stripe.table.insert_unique(key.table_hash, resident, |it| it.key.table_hash);
            keys.push(key);
        }
        for key in &keys {
            assert_eq!(key.hash, keys[0].hash);
            assert!(stripe.table.iter_hash(key.table_hash).count() < 10);
        }
    }
}
