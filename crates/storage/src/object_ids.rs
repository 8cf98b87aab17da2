//! Hands out object IDs, and knows which of them a future commit might still refer to.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use freshet_core::{BatchNo, NodeEpoch, ObjectId};
use freshet_host::Instant;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Tag;

/// Shows that a node epoch has not been recovered, or that a rebuild or a restore has not been overtaken.
pub trait EpochLiveness: Send + Sync {
    /// Returns once that is known of some moment of this call, and else never.
    fn confirm(&self) -> BoxFuture<'_, ()>;
}

/// The source of one node epoch's object IDs, whose serials only rise.
pub struct ObjectIdAllocator {
    node: NodeEpoch,
    /// `None` for the objects of a backup.
    liveness: Option<Arc<dyn EpochLiveness>>,
    state: Mutex<AllocatorState>,
}

struct AllocatorState {
    next: u64,
    /// The first serial of each open lease.
    leases: BTreeSet<u64>,
    /// The end of the last checkpoint that the node itself has begun. `None` for a sealed node, since
    /// two recoveries can end its WAL differently.
    wal_end: Option<BatchNo>,
}

/// The right to write objects and commit them. While it is held, garbage collection spares those
/// objects, so hold it until the commit's outcome is known.
pub struct ObjectIdLease {
    object_ids: Arc<ObjectIdAllocator>,
    start: u64,
    /// The key and the size of each object that has been uploaded, and not read back.
    unconfirmed: Mutex<Vec<(String, u64)>>,
    /// A blank that has been written ahead, for the next upload of a run.
    blank: Mutex<Option<Blank>>,
}

/// An object without data, which an upload replaces. Only one PUT has had its key and tag, so only one bucket has it.
pub struct Blank {
    pub key: String,
    pub(crate) object: ObjectId,
    pub(crate) tag: Tag,
    pub(crate) written: Instant,
}

impl ObjectIdAllocator {
    /// Serials begin at a `random` one of 2^40. A cluster that is put back from a copy uses its node
    /// epochs again, and must not give other objects the keys that its backups have.
    pub fn new(
        node: NodeEpoch,
        random: u64,
        liveness: Option<Arc<dyn EpochLiveness>>,
    ) -> Arc<Self> {
        Self::starting_at(node, random >> 24, Some(BatchNo(0)), liveness)
    }

    /// An allocator for the last checkpoint of a sealed node. The objects get that node's epoch,
    /// and serials above any floor of its own. So garbage collection spares them for exactly as
    /// long as the seal is unfinished.
    pub fn on_behalf_of(node: NodeEpoch, random: u64) -> Arc<Self> {
        Self::on_behalf_from(node, Self::serials_of_others(random, 0).start)
    }

    /// The same, for a command whose uploads may land only while it has this `liveness`.
    pub fn on_behalf_while(
        node: NodeEpoch,
        random: u64,
        liveness: Arc<dyn EpochLiveness>,
    ) -> Arc<Self> {
        Self::starting_at(node, Self::serials_of_others(random, 0).start, None, Some(liveness))
    }

    /// The same, for a caller that has [set serials aside](Self::serials_of_others).
    pub(crate) fn on_behalf_from(node: NodeEpoch, first_serial: u64) -> Arc<Self> {
        Self::starting_at(node, first_serial, None, None)
    }

    /// A random range of `count` serials, which lie above all that a node takes for itself.
    pub(crate) fn serials_of_others(random: u64, count: u64) -> Range<u64> {
        let first = 1 << 63 | random >> 2;
        first..first + count
    }

    fn starting_at(
        node: NodeEpoch,
        next: u64,
        wal_end: Option<BatchNo>,
        liveness: Option<Arc<dyn EpochLiveness>>,
    ) -> Arc<Self> {
        let state = AllocatorState { next, leases: BTreeSet::new(), wal_end };
        Arc::new(Self { node, liveness, state: Mutex::new(state) })
    }

    pub fn lease(self: &Arc<Self>) -> Arc<ObjectIdLease> {
        let mut state = self.state.lock();
        let start = state.next;
        state.next += 1;
        state.leases.insert(start);
        let (unconfirmed, blank) = Default::default();
        Arc::new(ObjectIdLease { object_ids: self.clone(), start, unconfirmed, blank })
    }

    /// A serial above that of every object allocated so far.
    pub fn ceiling(&self) -> u64 {
        self.state.lock().next
    }

    /// The serial below which every object has been committed already, or never will be.
    pub fn floor(&self) -> u64 {
        let state = self.state.lock();
        state.leases.first().copied().unwrap_or(state.next)
    }
}

impl ObjectIdLease {
    pub(crate) fn node(&self) -> NodeEpoch {
        self.object_ids.node
    }

    /// Notes that a checkpoint is being made of the batches before `end` in the node's own WAL.
    pub fn note_checkpoint(&self, end: BatchNo) {
        let mut state = self.object_ids.state.lock();
        state.wal_end = state.wal_end.map(|earlier| earlier.max(end));
    }

    /// A batch that the node's WAL is known to have reached.
    pub(crate) fn wal_end(&self) -> BatchNo {
        self.object_ids.state.lock().wal_end.unwrap_or_default()
    }

    pub(crate) fn liveness(&self) -> Option<&dyn EpochLiveness> {
        self.object_ids.liveness.as_deref()
    }

    /// Has the next upload of a run try this `blank` first, which must have been written under this lease.
    pub fn offer_blank(&self, blank: Blank) {
        *self.blank.lock() = Some(blank);
    }

    /// Takes the offered blank, if it is still there and `suits`.
    pub fn take_blank(&self, suits: impl FnOnce(&Blank) -> bool) -> Option<Blank> {
        self.blank.lock().take_if(|blank| suits(blank))
    }

    pub(crate) fn note_stored(&self, key: String, bytes: u64) {
        self.unconfirmed.lock().push((key, bytes));
    }

    /// Notes that uploads have been deleted again, so that they are not missed.
    pub(crate) fn note_deleted(&self, keys: &[String]) {
        self.unconfirmed.lock().retain(|(key, _)| !keys.contains(key));
    }

    /// The keys of the objects that have been uploaded, and not read back.
    pub fn unconfirmed_keys(&self) -> Vec<String> {
        self.unconfirmed.lock().iter().map(|(key, _)| key.clone()).collect()
    }

    pub fn take_unconfirmed(&self) -> Vec<(String, u64)> {
        std::mem::take(&mut self.unconfirmed.lock())
    }

    pub(crate) fn allocate(&self) -> ObjectId {
        let mut state = self.object_ids.state.lock();
        state.next += 1;
        ObjectId { node: self.object_ids.node, serial: state.next - 1 }
    }
}

impl Drop for ObjectIdLease {
    fn drop(&mut self) {
        self.object_ids.state.lock().leases.remove(&self.start);
    }
}
