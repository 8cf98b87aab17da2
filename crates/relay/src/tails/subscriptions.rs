//! This node's tailing readers, by stream. An owner sends each update to a relay once, and the relay
//! fans it out to however many readers there are.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use freshet_core::cluster::ClusterMap;
use freshet_core::{NameHash, NodeEpoch, StreamName};
use freshet_host::{Event, Instant, prefetch};
use freshet_membership::context::NodeContext;
use freshet_membership::table_hash::StreamKey;
use freshet_membership::timing::relay::SUBSCRIPTION_LINGER;
use freshet_peer::KeyedUpdates;
use freshet_peer::wire::Update;
use hashbrown::HashTable;
use parking_lot::Mutex;
use slab::Slab;
use smallvec::SmallVec;

use super::buffer::{UpdateBuffer, places_per_reader};
use super::memory::{Refund, UpdateMemory};
use super::wakeups::Wakeups;
use crate::calls::CallTable;
use crate::peers::{IsolationDetector, PeerLink};
use crate::stripes::Stripes;

/// How many subscriptions are fetched into the processor's cache together, and then used under one lock.
const UPDATES_PER_LOCK: usize = 32;

type SubscriptionStripes = Stripes<HashTable<Subscription>>;

pub struct Subscriptions {
    pub(super) context: Arc<NodeContext>,
    pub(super) calls: Arc<CallTable>,
    pub(super) isolation: Arc<IsolationDetector>,
    stripes: SubscriptionStripes,
    /// Limits the updates that are buffered for all readers together.
    pub(super) memory: UpdateMemory,
    /// The readers that wait to be [resubscribed](super::resubscribe).
    interrupted: Mutex<Vec<InterruptedReader>>,
    /// The streams whose subscriptions [linger](Subscription::lingers_until).
    lingering: Mutex<Vec<(StreamName, StreamKey)>>,
}

/// The readers of one stream.
struct Subscription {
    name: StreamName,
    key: StreamKey,
    readers: Slab<Reader>,
    /// The readers that are offered updates, each with its index. One that has fallen behind costs nothing
    /// until it reads again.
    listening: SmallVec<[(usize, Arc<UpdateBuffer>); 1]>,
    /// Set while the subscription is among [`Subscriptions::lingering`]. It lasts until then even without a reader,
    /// since one that polls is expected back.
    lingers_until: Option<Instant>,
}

struct Reader {
    buffer: Arc<UpdateBuffer>,
    /// Its place in [`Subscription::listening`], while it has one.
    place: Option<usize>,
}

impl Subscription {
    fn buffers(&self) -> impl Iterator<Item = &Arc<UpdateBuffer>> {
        self.readers.iter().map(|(_, reader)| &reader.buffer)
    }

    fn listen(&mut self, index: usize) {
        let reader = &mut self.readers[index];
        if reader.place.is_none() {
            reader.place = Some(self.listening.len());
            self.listening.push((index, reader.buffer.clone()));
        }
    }

    fn stop_listening(&mut self, index: usize) {
        let Some(place) = self.readers[index].place.take() else { return };
        self.listening.swap_remove(place);
        if let Some(&(moved, _)) = self.listening.get(place) {
            self.readers[moved].place = Some(place);
        }
    }

    /// Offers something to each listening reader. Those for whom `offer` returns false stop listening.
    fn offer(&mut self, mut offer: impl FnMut(&UpdateBuffer) -> bool) {
        let mut place = 0;
        while let Some((index, buffer)) = self.listening.get(place) {
            if offer(buffer) {
                place += 1;
            } else {
                self.stop_listening(*index);
            }
        }
    }
}

/// A reader whose stream's owner may no longer know of it.
pub(super) struct InterruptedReader {
    pub name: StreamName,
    pub buffer: Weak<UpdateBuffer>,
}

impl Subscriptions {
    pub fn new(calls: Arc<CallTable>, isolation: Arc<IsolationDetector>) -> Arc<Self> {
        Arc::new(Self {
            context: calls.context.clone(),
            memory: UpdateMemory::new(calls.context.config.update_buffer_bytes()),
            calls,
            isolation,
            stripes: Stripes::default(),
            interrupted: Mutex::default(),
            lingering: Mutex::default(),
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
            listening: SmallVec::new(),
            lingers_until: None,
        };
        entry.or_insert_with(new).into_mut().readers.insert(Reader { buffer, place: None })
    }

    /// Has a reader's buffer start afresh. To be called before a read, which covers whatever has been missed.
    pub(super) fn listen(&self, name: &StreamName, hash: NameHash, index: usize) {
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let subscription = stripe
            .find_mut(key.table_hash, |it| it.name == *name)
            .expect("a subscription lasts as long as its readers");
        subscription.readers[index].buffer.reset(&mut self.memory.refund());
        subscription.listen(index);
    }

    /// Removes a reader, and ends the subscription if it was the last and is not expected back.
    pub(super) fn remove_reader(
        &self,
        name: &StreamName,
        hash: NameHash,
        index: usize,
        is_expected_back: bool,
    ) {
        let key = self.context.hasher.key(name, hash);
        let mut stripe = self.stripes.lock(hash);
        let Ok(mut entry) = stripe.find_entry(key.table_hash, |it| it.name == *name) else {
            unreachable!("a subscription lasts as long as its readers");
        };
        entry.get_mut().stop_listening(index);
        entry.get_mut().readers.remove(index).buffer.reset(&mut self.memory.refund());
        if !entry.get().readers.is_empty() {
            return;
        }
        if is_expected_back {
            let until = self.context.host.now() + SUBSCRIPTION_LINGER;
            if entry.get_mut().lingers_until.replace(until).is_none() {
                self.lingering.lock().push((name.clone(), key));
            }
        } else if entry.get().lingers_until.is_none() {
            // The lock is still held, so that the next reader's subscription is sent after this.
            self.calls.unsubscribe(entry.remove().0.name, hash);
        }
    }

    /// Ends the subscriptions that have lingered in vain.
    pub fn end_lingering(&self) {
        let (mut lingering, now) =
            (std::mem::take(&mut *self.lingering.lock()), self.context.host.now());
        lingering.retain(|(name, key)| {
            let mut stripe = self.stripes.lock(key.hash);
            let Ok(mut entry) = stripe.find_entry(key.table_hash, |it| it.name == *name) else {
                unreachable!("only this ends a subscription that lingers");
            };
            if !entry.get().readers.is_empty() {
                entry.get_mut().lingers_until = None;
                return false;
            }
            let goes_on = entry.get().lingers_until.is_some_and(|until| now < until);
            if !goes_on {
                self.calls.unsubscribe(entry.remove().0.name, key.hash);
            }
            goes_on
        });
        self.lingering.lock().append(&mut lingering);
    }

    /// Takes updates from a link to an owner.
    pub fn receive(
        &self,
        link: &PeerLink,
        updates: impl IntoIterator<Item = (StreamName, Update)>,
    ) {
        let keyed =
            |(name, update)| (self.context.hasher.key(&name, self.context.hash(&name)), update);
        self.distribute(updates.into_iter().map(keyed), link.is_tail_link());
    }

    /// Takes updates from this node's own owner.
    pub fn receive_own(&self, updates: KeyedUpdates) {
        self.distribute(updates, false);
    }

    /// Buffers each update for its stream's readers.
    ///
    /// A subscription is found by its key alone. If two names ever shared one, a reader would see that the
    /// update is of another stream, and read.
    ///
    /// A tail link lacks the updates from before it was used. So what it brings could overtake those, on their
    /// way to a reader that had subscribed earlier.
    fn distribute(
        &self,
        updates: impl IntoIterator<Item = (StreamKey, Update)>,
        is_from_tail_link: bool,
    ) {
        let share = |(key, update)| (key, Some(Arc::new(update)));
        let mut updates: Vec<(StreamKey, Option<Arc<Update>>)> =
            updates.into_iter().map(share).collect();
        let bytes = updates.iter().filter_map(|it| it.1.as_ref()).map(|update| update.bytes());
        let mut free_bytes = self.memory.charge(bytes.sum());
        let (mut refund, mut wakeups) = (self.memory.refund(), Wakeups::default());
        // An update for which there is no memory leaves `None`, which makes its readers read.
        for (_, update) in &mut updates {
            update.take_if(|_| free_bytes == 0).into_iter().for_each(|it| refund.discard(it));
            free_bytes = free_bytes.saturating_sub(update.as_ref().map_or(0, |it| it.bytes()));
        }
        let stripe_of = |(key, _): &(StreamKey, _)| SubscriptionStripes::index_of(key.hash);
        updates.sort_by_key(stripe_of);
        let by_stripe = updates.chunk_by_mut(|a, b| stripe_of(a) == stripe_of(b));
        for updates in by_stripe.flat_map(|updates| updates.chunks_mut(UPDATES_PER_LOCK)) {
            let mut stripe = self.stripes.lock(updates[0].0.hash);
            let found = || updates.iter().filter_map(|it| stripe.iter_hash(it.0.table_hash).next());
            found().for_each(prefetch);
            found().filter_map(|it| it.listening.first()).for_each(|it| prefetch(&*it.1));
            for (key, update) in updates {
                if let Some(subscription) = stripe.find_mut(key.table_hash, |it| it.key == *key) {
                    let places = places_per_reader(subscription.readers.len().max(1));
                    subscription.offer(|buffer| {
                        is_from_tail_link && buffer.is_on_main_link()
                            || self.push(buffer, update.as_ref(), places, &mut refund, &mut wakeups)
                    });
                }
                update.take().into_iter().for_each(|update| refund.discard(update));
            }
        }
    }

    /// Returns whether the reader has the update. Otherwise it must read.
    fn push(
        &self,
        buffer: &UpdateBuffer,
        update: Option<&Arc<Update>>,
        places: usize,
        refund: &mut Refund,
        wakeups: &mut Wakeups,
    ) -> bool {
        match update {
            Some(update) if buffer.push(update, places, refund, wakeups) => return true,
            Some(_) => {}
            None => buffer.mark_gap(refund, wakeups),
        }
        self.context.host.note(Event::ReaderLagged);
        false
    }

    /// Tells the readers of some streams that they may have missed updates. Each then reads again,
    /// which also renews the subscription.
    pub fn interrupt(&self, is_affected: impl Fn(NameHash) -> bool) {
        for stripe in self.stripes.each() {
            let (mut refund, mut wakeups) = (self.memory.refund(), Wakeups::default());
            for subscription in stripe.iter().filter(|it| is_affected(it.key.hash)) {
                for buffer in subscription.buffers() {
                    buffer.mark_gap(&mut refund, &mut wakeups);
                    self.queue_resubscription(&subscription.name, buffer);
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
        subscription.is_some_and(|it| it.buffers().any(|buffer| buffer.has_ttl()))
    }

    pub(super) fn owners_of_streams_with_ttl(&self, map: &ClusterMap) -> BTreeSet<NodeEpoch> {
        // A reader that has stalled does not find out that its stream has got a TTL.
        let has_ttl = |it: &&Subscription| it.buffers().any(|it| it.has_ttl() || it.has_gap());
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
        if !self.memory.is_full() {
            return;
        }
        for stripe in self.stripes.each() {
            let (mut refund, mut wakeups) = (self.memory.refund(), Wakeups::default());
            for buffer in stripe.iter().flat_map(Subscription::buffers).filter(|it| !it.is_empty())
            {
                buffer.mark_gap(&mut refund, &mut wakeups);
            }
        }
    }

    pub fn count_readers(&self) -> usize {
        let stripes = self.stripes.each();
        stripes.map(|stripe| stripe.iter().map(|it| it.readers.len()).sum::<usize>()).sum()
    }
}
