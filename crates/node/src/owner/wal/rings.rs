//! The [writer's protocol](WriterProtocol) as an owner's tasks share it, and the upkeep of its keys.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::Rings;
use freshet_host::{Host, Instant, watch};
use freshet_storage::keys::WalKeys;
use freshet_storage::markers::Adoptions;
use freshet_storage::wal::{RingStore, WalBuckets, WriterProtocol};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::context::NodeContext;
use crate::wait::until;

/// How many keys beyond the window are made at first. The first append waits for the slowest of them.
const FIRST_SPARE_KEYS: usize = 16;

pub(crate) struct WalRings {
    host: Host,
    pub(super) store: RingStore,
    window: u16,
    protocol: watch::Sender<WriterProtocol>,
    /// A node that has never been about to own a shard has no keys.
    is_wanted: watch::Sender<bool>,
    /// For each bucket, when it was asked for the keys that it is making now.
    making_since: Mutex<Vec<Option<Instant>>>,
    /// The writer cuts batches, if only empty ones, until those before this one are durable.
    fill_until: Mutex<BatchNo>,
    /// Notified when the writer may have a slot to cut that it had not before.
    pub(super) unblocked: Notify,
    /// The encoded [`Adoptions`] of this epoch's latest marker, which each object repeats.
    pub adoptions: Mutex<Bytes>,
}

impl WalRings {
    pub(super) fn new(
        context: &Arc<NodeContext>,
        keys: WalKeys,
        buckets: &WalBuckets,
    ) -> Arc<Self> {
        let checker = context.clone();
        let store = RingStore::new(buckets, keys, move || {
            let context = checker.clone();
            async move { context.bucket_check.check().await }
        });
        let protocol = WriterProtocol::new(context.config.wal_shape(store.bucket_count()));
        Arc::new(Self {
            host: context.host.clone(),
            making_since: vec![None; store.bucket_count()].into(),
            store,
            window: keys.window,
            protocol: watch::Sender::new(protocol),
            is_wanted: watch::Sender::default(),
            fill_until: Mutex::default(),
            unblocked: Notify::new(),
            adoptions: Adoptions::encode(&[]).into(),
        })
    }

    /// What to state beside a durable prefix or a trim point. Read that first, and this afterwards.
    pub fn current(&self) -> Rings {
        self.protocol.borrow().rings().clone()
    }

    pub(super) fn read<T>(&self, read: impl FnOnce(&WriterProtocol) -> T) -> T {
        read(&self.protocol.borrow())
    }

    /// Makes a step of the protocol, and then chooses the keys that are due.
    pub(super) fn step<T>(&self, step: impl FnOnce(&mut WriterProtocol) -> T) -> T {
        let mut outcome = None;
        self.protocol.send_modify(|protocol| {
            outcome = Some(step(protocol));
            if self.store.damaged_ring() == Some(protocol.newest_ring()) {
                protocol.leave_ring();
            }
            while protocol.choose_key().is_some() {}
        });
        outcome.expect("the step has been made")
    }

    /// Has the first keys made, since a shard is on its way.
    pub fn prepare(&self) {
        self.is_wanted.send_if_modified(|is_wanted| !std::mem::replace(is_wanted, true));
    }

    /// Waits until the writer has the keys for its next slot.
    pub async fn until_ready(&self) {
        until(&self.protocol, |protocol| protocol.has_keys().then_some(())).await
    }

    /// Puts blanks into new keys as they are chosen. Each bucket goes at its own pace.
    pub async fn make_keys_forever(self: Arc<Self>) {
        until(&self.is_wanted, |&is_wanted| is_wanted.then_some(())).await;
        self.step(|_| {});
        join_all((0..self.store.bucket_count()).map(|it| self.make_keys_until_lost(it))).await;
        std::future::pending().await
    }

    async fn make_keys_until_lost(&self, bucket: usize) {
        let mut most = usize::from(self.window) + FIRST_SPARE_KEYS;
        loop {
            let unmade = move |protocol: &WriterProtocol| {
                let keys = Vec::from_iter(protocol.unmade_keys(bucket).take(most));
                (!keys.is_empty()).then_some(keys)
            };
            let keys = until(&self.protocol, unmade).await;
            self.making_since.lock()[bucket] = Some(self.host.now());
            let made = self.store.make_keys(bucket, &keys).await;
            self.step(|it| made.iter().flatten().for_each(|&key| it.note_ready(bucket, key)));
            self.unblocked.notify_one();
            if made.is_none() {
                return;
            }
            self.making_since.lock()[bucket] = None;
            most = usize::MAX;
        }
    }

    /// The least time between two cuts, for the spare keys to last twice as long as a majority of the
    /// buckets has taken over the next ones so far.
    ///
    /// A store that is slow to make keys thus gets fewer and larger batches. At its usual pace the writer
    /// would use up its keys, and then take no append at all until more were ready.
    pub(super) fn key_ration(&self) -> Duration {
        let now = self.host.now();
        let mut began = Vec::from_iter(self.making_since.lock().iter().map(|it| it.unwrap_or(now)));
        began.sort_unstable();
        let waited = now - began[(began.len() - 1) / 2];
        waited * 2 / self.read(WriterProtocol::spare_keys).max(1) as u32
    }

    /// Frees the keys of the slots before `marked`, a committed trim point that a marker shows. They are
    /// used again, or deleted if the writer has left their ring.
    pub async fn release(&self, marked: BatchNo) {
        let (first_kept, spent) = self.step(|protocol| {
            protocol.note_trimmed(marked);
            protocol.spent_rings()
        });
        if !spent.is_empty() {
            self.store.delete(&spent).await;
            self.step(|protocol| protocol.note_deleted(first_kept));
        }
    }

    /// Whether any slot has been cut.
    pub fn is_used(&self) -> bool {
        self.read(WriterProtocol::next_slot) > BatchNo(0)
    }

    /// Waits until some key may hold a record.
    pub async fn until_holding_records(&self) {
        until(&self.protocol, |protocol| protocol.may_hold_records().then_some(())).await
    }

    /// Begins a new ring, and waits until the earlier ones have been deleted. A trimmed record otherwise
    /// stays in its key until the next lap, which a quiet writer may never make.
    pub async fn renew(&self) {
        let first = self.step(WriterProtocol::leave_ring);
        {
            let mut fill_until = self.fill_until.lock();
            *fill_until = first.max(*fill_until);
        }
        self.unblocked.notify_one();
        self.until_deleted_before(first).await;
    }

    /// Waits until no ring is left that begins before `slot`, and returns the first slot of the oldest.
    pub async fn until_deleted_before(&self, slot: BatchNo) -> BatchNo {
        until(&self.protocol, |it| Some(it.oldest_ring()).filter(|&oldest| oldest >= slot)).await
    }

    pub(super) fn fill_until(&self) -> BatchNo {
        *self.fill_until.lock()
    }
}
