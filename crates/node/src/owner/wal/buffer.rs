//! The log in memory: the batch that is being filled, and the durable ones that await a checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use freshet_admission::{MemoryPermit, MemoryPool, Tenant};
use freshet_core::BatchNo;
use freshet_core::stream::{Entry, Outcome};
use freshet_host::{Instant, watch};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::owner::Responder;
use crate::table_hash::StreamKey;
use crate::wait::until;

/// The open batch grows only while the window is full, and this is where that ends.
const LARGEST_BATCH_BYTES: usize = 32 << 20;
/// A lagging log spreads what it may take on over at least this many batches. With all of it in one
/// PUT, the log would stop and go, and get no more of the store's bandwidth than a checkpoint does.
const LEAST_BATCHES_WHILE_LAGGING: usize = 3;
/// What one tenant's changes that are not durable may cost while other tenants write too, in bytes.
/// It is half of what an object carries by default, so the others' batches keep their carry.
const TENANT_COST_LIMIT: usize = 1 << 20;
/// That limit is for a tenant whose changes cost over this many times everybody else's together.
const DOMINANCE: usize = 3;
/// What a create costs besides its records, in bytes. It is small in the log, but its head takes
/// memory from other streams, and processor time in the checkpoint.
pub(crate) const CREATE_COST: usize = 3 << 10;

pub(crate) struct WalBuffer {
    open: Mutex<WalBatch>,
    /// Whose the entries are that no checkpoint holds. Its limit is the hard one.
    usage: Arc<MemoryPool>,
    /// The cost of each tenant's changes that are not durable. Its own limit is not used.
    costs: Arc<MemoryPool>,
    /// The open batch has just stopped being empty.
    pub begun: Notify,
    durable: AtomicU64,
    /// When the oldest batch that is not durable was cut.
    pub waiting_since: Mutex<Option<Instant>>,
    backlog: watch::Sender<CheckpointBacklog>,
    /// Of the entries that no checkpoint holds, durable or not.
    bytes: AtomicUsize,
    limit: usize,
    /// The bytes of entries at which the open batch is full because the log is lagging.
    open_limit: AtomicUsize,
    /// The size of the largest entry that is cut and not durable, which that limit leaves out.
    largest_in_flight: AtomicUsize,
}

#[derive(Default)]
pub(crate) struct WalBatch {
    pub number: BatchNo,
    pub entries: Vec<Entry>,
    /// Of the entries' names. With these, most who pass over a batch need not read its entries.
    pub keys: Vec<StreamKey>,
    pub entry_bytes: usize,
    pub largest_entry_bytes: usize,
    /// Each tenant's part of the entries.
    charges: BTreeMap<Tenant, TenantCharge>,
    /// To be sent once the batch is durable.
    pub answers: Vec<(Responder, Outcome)>,
}

struct TenantCharge {
    /// Held until the entries are in a checkpoint.
    usage: MemoryPermit,
    /// Held until they are durable.
    cost: MemoryPermit,
}

impl WalBatch {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.answers.is_empty()
    }
}

#[derive(Default)]
struct CheckpointBacklog {
    batches: VecDeque<DurableBatch>,
    bytes: usize,
    end: BatchNo,
    /// These batches, and before them those of a checkpoint that is being written.
    unretired: VecDeque<(BatchNo, Arc<Vec<Entry>>)>,
}

struct DurableBatch {
    since: Instant,
    entries: Arc<Vec<Entry>>,
    keys: Vec<StreamKey>,
    bytes: usize,
    usage: Vec<MemoryPermit>,
}

/// Durable batches on their way into a checkpoint.
#[derive(Default)]
pub(crate) struct CheckpointInput {
    pub batches: Vec<Arc<Vec<Entry>>>,
    pub keys: Vec<StreamKey>,
    pub end: BatchNo,
    /// Since when its oldest batch has been waiting.
    pub since: Option<Instant>,
    bytes: usize,
    usage: Vec<MemoryPermit>,
}

pub(crate) struct OpenBatch<'a> {
    log: &'a WalBuffer,
    batch: MutexGuard<'a, WalBatch>,
}

impl OpenBatch<'_> {
    pub fn number(&self) -> BatchNo {
        self.batch.number
    }

    pub fn is_oversized(&self) -> bool {
        let answer_bytes = self.batch.answers.len() * size_of::<(Responder, Outcome)>();
        self.batch.entry_bytes + answer_bytes > LARGEST_BATCH_BYTES
    }

    pub fn has_reached_lag_limit(&self) -> bool {
        let exempt = self.log.largest_in_flight.load(Ordering::Relaxed);
        let also_exempt = self.batch.largest_entry_bytes.saturating_sub(exempt);
        self.batch.entry_bytes - also_exempt >= self.log.open_limit.load(Ordering::Relaxed)
    }

    /// Whether changes must be refused, because the store or the database is not keeping up.
    fn is_full(&self) -> bool {
        self.is_oversized()
            || self.has_reached_lag_limit()
            || self.log.bytes() + self.batch.entry_bytes > self.log.limit
    }

    /// Whether more of this tenant's changes would slow down those of other tenants.
    fn is_crowded_by(&self, tenant: Tenant) -> bool {
        let WalBuffer { usage, costs, .. } = self.log;
        let cost = costs.held_by(tenant);
        cost >= TENANT_COST_LIMIT
            && cost > DOMINANCE * costs.used().saturating_sub(cost)
            && usage.is_shared()
    }

    /// Whether this tenant's changes must be refused. Those who have filled the log go first.
    pub fn refuses(&self, tenant: Tenant) -> bool {
        let usage = &self.log.usage;
        let is_overfull = || self.log.bytes() + self.batch.entry_bytes > usage.limit();
        self.is_crowded_by(tenant)
            || self.is_full()
                && (usage.is_heavy_user(tenant) || self.is_oversized() || is_overfull())
    }

    pub fn entry_bytes(&self) -> usize {
        self.batch.entry_bytes
    }

    /// Charges the tenant for `bytes` of entries. Their `cost` is their records' bytes, and any
    /// [`CREATE_COST`].
    pub fn attribute(&mut self, tenant: Tenant, bytes: usize, cost: usize) {
        let WalBuffer { usage, costs, .. } = self.log;
        let nothing =
            || TenantCharge { usage: usage.charge(tenant, 0), cost: costs.charge(tenant, 0) };
        let charge = self.batch.charges.entry(tenant).or_insert_with(nothing);
        charge.usage.resize(charge.usage.bytes() + bytes);
        charge.cost.resize(charge.cost.bytes() + cost);
    }

    pub fn add(&mut self, key: StreamKey, entry: Entry) {
        self.begin();
        let bytes = entry.bytes();
        self.batch.entry_bytes += bytes;
        self.batch.largest_entry_bytes = self.batch.largest_entry_bytes.max(bytes);
        self.batch.entries.push(entry);
        self.batch.keys.push(key);
    }

    pub fn hold(&mut self, reply: Responder, outcome: Outcome) {
        self.begin();
        self.batch.answers.push((reply, outcome));
    }

    fn begin(&self) {
        if self.batch.is_empty() {
            self.log.begun.notify_one();
        }
    }
}

impl WalBuffer {
    /// The last eighth of `hard_limit` is kept for tenants that write little.
    pub fn new(hard_limit: usize) -> Self {
        let (usage, limit) = (MemoryPool::new(hard_limit), hard_limit - hard_limit / 8);
        let (open, begun, durable, waiting_since, backlog, bytes) = Default::default();
        let open_limit = AtomicUsize::new(usize::MAX);
        let largest_in_flight = AtomicUsize::new(0);
        Self {
            open,
            usage,
            costs: MemoryPool::new(hard_limit),
            begun,
            durable,
            waiting_since,
            backlog,
            bytes,
            limit,
            open_limit,
            largest_in_flight,
        }
    }

    /// Limits the entries that are not durable to `allowed` bytes, those `in_flight` included.
    /// The largest entry does not count: one append is no queue, however long it takes to write.
    ///
    /// The limit shrinks as the memory fills with entries that await a checkpoint. That leaves
    /// bandwidth for the checkpoints, without which every append would be refused in the end.
    pub fn limit_lag<'a>(
        &self,
        allowed: Option<usize>,
        in_flight: impl Iterator<Item = &'a WalBatch>,
    ) {
        let (total, largest) = in_flight.fold((0, 0), |(total, largest), batch| {
            (total + batch.entry_bytes, batch.largest_entry_bytes.max(largest))
        });
        self.largest_in_flight.store(largest, Ordering::Relaxed);
        let free = 1.0 - self.bytes() as f64 / self.limit as f64;
        let room = |allowed: usize| {
            let left = ((allowed as f64 * free.max(0.25)) as usize).saturating_sub(total - largest);
            left.min(allowed / LEAST_BATCHES_WHILE_LAGGING)
        };
        self.open_limit.store(allowed.map_or(usize::MAX, room), Ordering::Relaxed);
    }

    pub fn open(&self) -> OpenBatch<'_> {
        OpenBatch { log: self, batch: self.open.lock() }
    }

    pub fn durable(&self) -> BatchNo {
        BatchNo(self.durable.load(Ordering::Acquire))
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed)
    }

    pub fn has_work(&self) -> bool {
        !self.open.lock().is_empty()
    }

    pub fn cut(&self) -> WalBatch {
        let mut open = self.open.lock();
        self.bytes.fetch_add(open.entry_bytes, Ordering::Relaxed);
        let next = WalBatch {
            number: open.number + 1,
            entries: Vec::with_capacity(open.entries.len() * 9 / 8),
            keys: Vec::with_capacity(open.keys.len() * 9 / 8),
            entry_bytes: 0,
            largest_entry_bytes: 0,
            charges: BTreeMap::new(),
            answers: Vec::with_capacity(open.answers.len() * 9 / 8),
        };
        std::mem::replace(&mut open, next)
    }

    /// Readers see the batches before `durable` from here on. Call it before acknowledging them.
    pub fn show(&self, durable: BatchNo) {
        self.durable.store(durable.0, Ordering::Release);
    }

    /// Takes the next batch, which is durable and has been answered.
    pub fn shelve(&self, batch: WalBatch, now: Instant) {
        let WalBatch { entries, keys, entry_bytes: bytes, charges, .. } = batch;
        let usage = charges.into_values().map(|charge| charge.usage).collect();
        let entries = Arc::new(entries);
        self.backlog.send_modify(|backlog| {
            backlog.unretired.push_back((backlog.end, entries.clone()));
            backlog.batches.push_back(DurableBatch { since: now, entries, keys, bytes, usage });
            (backlog.bytes, backlog.end) = (backlog.bytes + bytes, backlog.end + 1);
        });
    }

    /// Waits until all that has been accepted so far is shelved, and says where that ends.
    pub async fn flush(&self) -> BatchNo {
        let end = {
            let open = self.open.lock();
            open.number + u64::from(!open.is_empty())
        };
        until(&self.backlog, |backlog| (backlog.end >= end).then_some(end)).await
    }

    /// The durable batches that have not been retired, with all that has been acknowledged so far.
    pub async fn unretired(&self) -> VecDeque<(BatchNo, Arc<Vec<Entry>>)> {
        let end = self.durable();
        until(&self.backlog, |it| (it.end >= end).then(|| it.unretired.clone())).await
    }

    /// When the oldest shelved batch became durable, and the size of them all.
    pub fn backlog(&self) -> Option<(Instant, usize)> {
        let backlog = self.backlog.borrow();
        Some((backlog.batches.front()?.since, backlog.bytes))
    }

    /// The first batch that is not shelved yet.
    pub fn shelved(&self) -> BatchNo {
        self.backlog.borrow().end
    }

    /// The oldest shelved batches, up to about `limit`.
    pub fn take_stretch(&self, limit: usize) -> CheckpointInput {
        let mut stretch = CheckpointInput::default();
        self.backlog.send_modify(|backlog| {
            while let Some(batch) = backlog.batches.pop_front_if(|_| stretch.bytes < limit) {
                stretch.since.get_or_insert(batch.since);
                stretch.bytes += batch.bytes;
                stretch.usage.extend(batch.usage);
                stretch.batches.push(batch.entries);
                stretch.keys.extend(batch.keys);
            }
            backlog.bytes -= stretch.bytes;
            stretch.end = BatchNo(backlog.end.0 - backlog.batches.len() as u64);
        });
        stretch
    }

    /// Lets go of a stretch that a committed checkpoint holds.
    pub fn retire(&self, stretch: CheckpointInput) {
        self.backlog.send_modify(|backlog| drop(backlog.unretired.drain(..stretch.batches.len())));
        self.bytes.fetch_sub(stretch.bytes, Ordering::Relaxed);
    }
}
