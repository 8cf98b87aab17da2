//! The [writer's protocol](WriterProtocol) as an owner's tasks share it, and the upkeep of its keys.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::{RingKey, Rings};
use freshet_host::{Host, Instant, watch};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{
    CLEAR_RING_AFTER, KEY_GROUP_WAIT, KEY_MAKING_TICK, USUAL_KEY_MAKING,
};
use freshet_membership::wait::until;
use freshet_storage::keys::WalKeys;
use freshet_storage::markers::Adoptions;
use freshet_storage::wal::{RingStore, WalBuckets, WriterProtocol};
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How many keys beyond the window are made at first. The first append waits for the slowest of them.
const FIRST_SPARE_KEYS: usize = 16;
/// More than a writer chooses ahead. It bounds what piles up for a bucket that is down.
const MOST_KEYS_IN_MAKING: usize = 512;
/// With more spare keys than this, new ones are in no hurry.
const AMPLE_SPARE_KEYS: u64 = 64;
/// Stored blanks wait for their confirmation while the writer has this many spare keys for each.
const SPARE_KEYS_PER_UNCONFIRMED: usize = 8;
/// How many times as long as the next keys have taken the spare ones are made to last, at most.
const LARGEST_RATION_MARGIN: f64 = 12.0;

pub struct WalRings {
    host: Host,
    buckets: WalBuckets,
    pub(super) store: RingStore,
    window: u16,
    protocol: Mutex<WriterProtocol>,
    /// Changes when a key is chosen that some bucket lacks.
    keys_wanted: watch::Sender<()>,
    milestones: watch::Sender<RingMilestones>,
    /// A node that has never been about to own a shard has no keys.
    is_wanted: watch::Sender<bool>,
    /// Whether the database or a progress report has been told that the first keys exist.
    is_witnessed: AtomicBool,
    /// For each bucket, when it was asked for the oldest key that it is still making.
    making_since: Mutex<Vec<Option<Instant>>>,
    /// The writer cuts batches, if only empty ones, until those before this one are durable.
    fill_until: Mutex<BatchNo>,
    /// Notified when the writer may have a slot to cut that it had not before.
    pub(super) unblocked: Notify,
    /// The encoded [`Adoptions`] of this epoch's latest marker, which each object repeats.
    pub adoptions: Mutex<Bytes>,
}

/// What tasks wait for. It changes far less often than the protocol makes a step.
#[derive(Clone, Copy, Default, PartialEq)]
struct RingMilestones {
    has_keys: bool,
    may_hold_records: bool,
    oldest_ring: BatchNo,
    final_trim: Option<BatchNo>,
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
            buckets: buckets.clone(),
            making_since: vec![None; store.bucket_count()].into(),
            store,
            window: keys.window,
            protocol: protocol.into(),
            keys_wanted: watch::Sender::default(),
            milestones: watch::Sender::default(),
            is_wanted: watch::Sender::default(),
            is_witnessed: AtomicBool::new(false),
            fill_until: Mutex::default(),
            unblocked: Notify::new(),
            adoptions: Adoptions::encode(&[]).into(),
        })
    }

    /// What to state beside a durable prefix or a trim point. Read that first, and this afterwards.
    pub fn current(&self) -> Rings {
        self.protocol.lock().rings().clone()
    }

    pub(super) fn read<T>(&self, read: impl FnOnce(&WriterProtocol) -> T) -> T {
        read(&self.protocol.lock())
    }

    /// Makes a step of the protocol, and then chooses the keys that are due.
    pub(super) fn step<T>(&self, step: impl FnOnce(&mut WriterProtocol) -> T) -> T {
        let mut protocol = self.protocol.lock();
        let outcome = step(&mut protocol);
        if self.store.damaged_ring() == Some(protocol.newest_ring()) {
            protocol.leave_ring();
        }
        while let Some((_, key)) = protocol.choose_key() {
            self.keys_wanted.send_if_modified(|()| protocol.is_unmade(key));
        }
        let reached = RingMilestones {
            has_keys: protocol.has_keys(),
            may_hold_records: protocol.may_hold_records(),
            oldest_ring: protocol.oldest_ring(),
            final_trim: protocol.final_trim(),
        };
        self.milestones.send_if_modified(|it| std::mem::replace(it, reached) != reached);
        outcome
    }

    /// Has the first keys made, since a shard is on its way.
    pub fn prepare(&self) {
        self.is_wanted.send_if_modified(|is_wanted| !std::mem::replace(is_wanted, true));
    }

    /// Waits until the writer has the keys for its next slot.
    pub async fn until_ready(&self) {
        until(&self.milestones, |it| it.has_keys.then_some(())).await
    }

    /// Whether the next slot may be cut. The first waits until a witness knows that its keys exist. Otherwise
    /// a WAL that had lost every key would pass for one that was never begun.
    pub(super) fn may_cut(&self) -> bool {
        self.is_witnessed.load(Relaxed) && self.read(WriterProtocol::may_cut)
    }

    /// Whether the first keys exist, and no witness knows that yet.
    pub fn lacks_witness(&self) -> bool {
        !self.is_witnessed.load(Relaxed) && self.read(WriterProtocol::has_keys)
    }

    /// Notes that a witness has been told of the rings as they were once the first keys existed.
    pub fn note_witnessed(&self) {
        self.is_witnessed.store(true, Relaxed);
        self.unblocked.notify_one();
    }

    /// Puts blanks into new keys as they are chosen. Each bucket goes at its own pace.
    pub async fn make_keys_forever(self: Arc<Self>) {
        until(&self.is_wanted, |&is_wanted| is_wanted.then_some(())).await;
        self.step(|_| {});
        join_all((0..self.store.bucket_count()).map(|it| self.make_keys_lazily(it))).await;
        std::future::pending().await
    }

    /// While the writer has keys to spare, the requests for new ones are looked at on a timer. Otherwise each
    /// blank and each read would wake this task.
    async fn make_keys_lazily(&self, bucket: usize) {
        let mut making = pin!(self.make_keys_until_lost(bucket));
        let can_wait = || {
            let is_making = self.making_since.lock()[bucket].is_some();
            is_making && self.read(WriterProtocol::spare_keys) > AMPLE_SPARE_KEYS
        };
        loop {
            let attended = poll_fn(|context| match making.as_mut().poll(context) {
                Poll::Pending if can_wait() => Poll::Ready(None),
                polled => polled.map(Some),
            });
            if attended.await.is_some() || making.as_mut().now_or_never().is_some() {
                return;
            }
            self.host.sleep(KEY_MAKING_TICK).await;
        }
    }

    /// Each blank is sent as soon as its key is chosen, so blanks keep the pace of the batches and come in no
    /// bursts. Their keys are confirmed in groups, each of which takes one look for the claim.
    async fn make_keys_until_lost(&self, bucket: usize) {
        let mut wanted = self.keys_wanted.subscribe();
        // Each key has the time since which it has been waiting for the store, unless it waits for its group.
        let mut begun = BTreeMap::<RingKey, Option<Instant>>::new();
        let mut blanks = FuturesUnordered::new();
        let mut stored = Vec::new();
        let mut confirmation = FuturesUnordered::new();
        let mut is_starting = true;
        let mut group_due_at = None;
        // The most spare keys that the writer has ever had, and since when.
        let mut largest_stock = (0, self.host.now());
        loop {
            let spare_keys = self.read(|protocol| {
                is_starting &= !protocol.has_keys();
                let first_keys = usize::from(self.window) + FIRST_SPARE_KEYS;
                let most = if is_starting { first_keys } else { usize::MAX };
                for key in protocol.unmade_keys(bucket).take(most) {
                    if begun.len() >= MOST_KEYS_IN_MAKING {
                        break;
                    }
                    begun.entry(key).or_insert_with(|| {
                        blanks.push(self.store.put_blank(bucket, key).map(move |()| key));
                        Some(self.host.now())
                    });
                }
                protocol.spare_keys() as usize
            });
            if confirmation.is_empty() && !stored.is_empty() {
                let due_at = *group_due_at.get_or_insert(self.host.now() + KEY_GROUP_WAIT);
                // The first append needs nearly all of the first keys, so a part would only hold up the rest.
                let is_due = match is_starting {
                    true => blanks.is_empty() || self.has_first_window(&stored),
                    false => {
                        stored.len() * SPARE_KEYS_PER_UNCONFIRMED >= spare_keys
                            || due_at <= self.host.now()
                    }
                };
                for key in &stored {
                    begun.insert(*key, is_due.then(|| begun[key].unwrap_or(self.host.now())));
                }
                if is_due {
                    group_due_at = None;
                    let keys = std::mem::take(&mut stored);
                    confirmation
                        .push(async move { (self.store.confirm_keys(bucket, &keys).await, keys) });
                }
            }
            // A new writer asks for all of its spare keys at once. Their queue is no shortage while the stock grows.
            if spare_keys > largest_stock.0 {
                largest_stock = (spare_keys, self.host.now());
            }
            let oldest = begun.values().flatten().min();
            self.making_since.lock()[bucket] = oldest.map(|&at| at.max(largest_stock.1));
            let timer =
                OptionFuture::from(group_due_at.map(|at| self.host.sleep(at - self.host.now())));
            tokio::select! {
                biased;
                Some(key) = blanks.next() => stored.push(key),
                Some((ready, keys)) = confirmation.next() => {
                    keys.iter().for_each(|key| _ = begun.remove(key));
                    self.step(|it| ready.iter().flatten().for_each(|&key| it.note_ready(bucket, key)));
                    self.unblocked.notify_one();
                    if ready.is_none() {
                        return;
                    }
                }
                // With several blanks on their way, the next of those ends soon enough.
                () = wanted.changed(), if blanks.len() < 2 => {}
                Some(()) = timer, if !is_starting => {}
            }
        }
    }

    /// Whether `keys` include all that slot 0 needs.
    fn has_first_window(&self, keys: &[RingKey]) -> bool {
        let needed = keys.iter().filter(|key| key.index <= self.window.into());
        needed.count() > self.window.into()
    }

    /// For how long a majority of the buckets has been making the oldest key that is not ready.
    fn key_wait(&self) -> Duration {
        let now = self.host.now();
        let mut began = Vec::from_iter(self.making_since.lock().iter().map(|it| it.unwrap_or(now)));
        began.sort_unstable();
        now - began[(began.len() - 1) / 2]
    }

    /// By how much each of the three round trips that make a key is slower than usual. Those requests are tiny,
    /// so a smaller batch would be delayed just as long.
    pub(super) fn small_request_delay(&self) -> Duration {
        self.key_wait().saturating_sub(USUAL_KEY_MAKING) / 3
    }

    /// The least time between two cuts, for the spare keys to outlast the wait for the next ones. The longer
    /// a majority of the buckets has taken over those so far, the larger the margin.
    ///
    /// A store that is slow to make keys thus gets fewer and larger batches. At its usual pace the writer
    /// would use up its keys, and then take no append at all until more were ready.
    pub(super) fn key_ration(&self) -> Duration {
        let waited = self.key_wait();
        let margin = waited.div_duration_f64(USUAL_KEY_MAKING).powi(2).min(LARGEST_RATION_MARGIN);
        waited.mul_f64(margin) / self.read(WriterProtocol::spare_keys).max(1) as u32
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

    /// Gives back the room of trimmed objects whenever the writer has stood still since its last trim.
    pub async fn clear_trimmed_forever(self: Arc<Self>) {
        let mut seen = BatchNo(0);
        loop {
            seen = until(&self.milestones, |it| it.final_trim.filter(|&trim| trim > seen)).await;
            self.host.sleep(CLEAR_RING_AFTER).await;
            // A store that throttles is short of requests, not of room.
            while self.buckets.log_capacity().is_throttled {
                self.host.sleep(CLEAR_RING_AFTER).await;
            }
            if self.read(WriterProtocol::final_trim) == Some(seen) {
                self.store.clear_trimmed(seen).await;
            }
        }
    }

    /// Whether any slot has been cut.
    pub fn is_used(&self) -> bool {
        self.read(WriterProtocol::next_slot) > BatchNo(0)
    }

    /// Waits until some key may hold a record.
    pub async fn until_holding_records(&self) {
        until(&self.milestones, |it| it.may_hold_records.then_some(())).await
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
        until(&self.milestones, |it| Some(it.oldest_ring).filter(|&oldest| oldest >= slot)).await
    }

    pub(super) fn fill_until(&self) -> BatchNo {
        *self.fill_until.lock()
    }
}
