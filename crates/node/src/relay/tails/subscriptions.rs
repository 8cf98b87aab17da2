//! This node's tailing readers, by stream. An owner sends each update to a relay once, and the relay
//! fans it out to however many readers there are.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use freshet_admission::{MemoryPool, Priority, Tenant};
use freshet_core::cluster::ClusterMap;
use freshet_core::{NameHash, NodeEpoch, StreamName};
use freshet_host::Event;
use hashbrown::HashTable;
use parking_lot::Mutex;
use slab::Slab;

use super::buffer::{SharedUpdate, UpdateBuffer, places_per_reader};
use crate::context::NodeContext;
use crate::peer::wire::Update;
use crate::relay::calls::CallTable;
use crate::relay::peers::{IsolationDetector, PeerLink};
use crate::stripes::Stripes;
use crate::table_hash::StreamKey;

pub(crate) struct Subscriptions {
    pub(super) context: Arc<NodeContext>,
    pub(super) calls: Arc<CallTable>,
    pub(super) isolation: Arc<IsolationDetector>,
    stripes: Stripes<HashTable<Subscription>>,
    /// Limits the updates that are buffered for all readers together.
    memory: Arc<MemoryPool>,
    /// The readers that wait to be [resubscribed](super::resubscribe).
    interrupted: Mutex<Vec<InterruptedReader>>,
}

/// The readers of one stream.
struct Subscription {
    name: StreamName,
    key: StreamKey,
    readers: Slab<Arc<UpdateBuffer>>,
    /// The readers that are offered updates. One that has fallen behind costs nothing until it reads again.
    listening: BTreeSet<usize>,
}

/// A reader of a stream with a TTL, whose owner may no longer know of it.
pub(super) struct InterruptedReader {
    pub name: StreamName,
    pub buffer: Weak<UpdateBuffer>,
}

impl Subscriptions {
    pub fn new(calls: Arc<CallTable>, isolation: Arc<IsolationDetector>) -> Arc<Self> {
        Arc::new(Self {
            context: calls.context.clone(),
            memory: MemoryPool::new(calls.context.config.update_buffer_bytes()),
            calls,
            isolation,
            stripes: Stripes::default(),
            interrupted: Mutex::default(),
        })
    }

    /// Adds a reader, and returns its index for [`Self::remove_reader`]. The owner learns of the
    /// subscription from the reader's first read.
    pub(super) fn add_reader(
        &self,
        name: &StreamName,
        hash: NameHash,
        buffer: Arc<UpdateBuffer>,
    ) -> usize {
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let entry = stripe.entry(key.table_hash, |it| it.name == *name, |it| it.key.table_hash);
        let new = || Subscription {
            name: name.clone(),
            key,
            readers: Slab::with_capacity(1),
            listening: BTreeSet::new(),
        };
        entry.or_insert_with(new).into_mut().readers.insert(buffer)
    }

    /// Has a reader's buffer start afresh. To be called before a read, which covers whatever has been missed.
    pub(super) fn listen(&self, name: &StreamName, hash: NameHash, index: usize) {
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let subscription = stripe
            .find_mut(key.table_hash, |it| it.name == *name)
            .expect("a subscription lasts as long as its readers");
        subscription.readers[index].reset();
        subscription.listening.insert(index);
    }

    /// Removes a reader, and ends the subscription if it was the last.
    pub(super) fn remove_reader(&self, name: &StreamName, hash: NameHash, index: usize) {
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let Ok(mut entry) = stripe.find_entry(key.table_hash, |it| it.name == *name) else {
            unreachable!("a subscription lasts as long as its readers");
        };
        entry.get_mut().readers.remove(index);
        entry.get_mut().listening.remove(&index);
        if entry.get().readers.is_empty() {
            // The lock is still held, so that the next reader's subscription is sent after this.
            self.calls.unsubscribe(entry.remove().0.name, hash);
        }
    }

    /// Takes an update from an owner, and buffers it for each of the stream's readers.
    ///
    /// A tail link lacks the updates from before it was used. So what it brings could overtake those, on their
    /// way to a reader that had subscribed earlier.
    pub fn receive(&self, link: &PeerLink, name: &StreamName, update: Update) {
        let bytes = update.bytes();
        let memory = self.memory.try_take(Tenant::DEFAULT, bytes, Priority::MAX);
        let update = memory.map(|_memory| Arc::new(SharedUpdate { update, _memory }));
        let hash = self.context.hash(name);
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let subscription = stripe.find_mut(key.table_hash, |it| it.name == *name);
        let Some(Subscription { readers, listening, .. }) = subscription else { return };
        let places = places_per_reader(readers.len());
        listening.retain(|&index| {
            let buffer = &readers[index];
            if link.is_tail_link() && buffer.is_on_main_link() {
                return true;
            }
            let is_buffered = match &update {
                Some(update) => buffer.push(update, bytes, places),
                None => {
                    buffer.mark_gap();
                    false
                }
            };
            if !is_buffered {
                self.context.host.note(Event::ReaderLagged);
            }
            is_buffered
        });
    }

    /// Tells the readers of some streams that they may have missed updates. Each then reads again,
    /// which also renews the subscription.
    pub fn interrupt(&self, is_affected: impl Fn(NameHash) -> bool) {
        for stripe in self.stripes.each() {
            for subscription in stripe.iter().filter(|it| is_affected(it.key.hash)) {
                for (_, buffer) in &subscription.readers {
                    buffer.mark_gap();
                    if buffer.has_ttl() {
                        self.queue_resubscription(&subscription.name, buffer);
                    }
                }
            }
        }
    }

    /// Whether this node has a reader of the stream, and knows that the stream has a TTL.
    pub(super) fn has_reader_with_ttl(&self, name: &StreamName) -> bool {
        let hash = self.context.hash(name);
        let key = self.context.hasher.key(name, hash);
        let stripe = self.stripes.lock(hash);
        let subscription = stripe.find(key.table_hash, |it| it.name == *name);
        subscription.is_some_and(|it| it.readers.iter().any(|(_, buffer)| buffer.has_ttl()))
    }

    pub(super) fn owners_of_streams_with_ttl(&self, map: &ClusterMap) -> BTreeSet<NodeEpoch> {
        let has_ttl = |it: &&Subscription| it.readers.iter().any(|(_, buffer)| buffer.has_ttl());
        let mut owners = BTreeSet::new();
        for stripe in self.stripes.each() {
            let shards = stripe.iter().filter(has_ttl).map(|it| map.shard_of(it.key.hash));
            owners.extend(shards.filter_map(|shard| shard.owner()));
        }
        owners
    }

    pub(super) fn queue_resubscription(&self, name: &StreamName, buffer: &Arc<UpdateBuffer>) {
        let reader = InterruptedReader { name: name.clone(), buffer: Arc::downgrade(buffer) };
        self.interrupted.lock().push(reader);
    }

    pub(super) fn take_interrupted(&self) -> Vec<InterruptedReader> {
        std::mem::take(&mut *self.interrupted.lock())
    }

    /// Discards all buffered updates if their memory has run out. Otherwise stalled readers of
    /// streams that get no further update would keep that memory for ever.
    pub fn reclaim_memory(&self) {
        if self.memory.admits(Tenant::DEFAULT, Priority::MAX) {
            return;
        }
        for stripe in self.stripes.each() {
            let buffers = stripe.iter().flat_map(|it| &it.readers).map(|(_, buffer)| buffer);
            buffers.filter(|buffer| !buffer.is_empty()).for_each(|buffer| buffer.mark_gap());
        }
    }

    pub fn count_readers(&self) -> usize {
        let stripes = self.stripes.each();
        stripes.map(|stripe| stripe.iter().map(|it| it.readers.len()).sum::<usize>()).sum()
    }
}
