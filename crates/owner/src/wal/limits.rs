//! The limits on what the WAL accepts, and the counts that all lanes share for them.
//!
//! A lane adds to the counts once for many changes. So each limit can be passed by [`UNSETTLED_BYTES`]
//! and one append, for each thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{MemoryPool, Tenant};
use freshet_host::Host;
use freshet_membership::timing::owner::{LAG_REFUSAL_HOLD, WAL_TARGET_LAG};
use freshet_storage::timing::slow_transfer;

use super::answers::ANSWER_BYTES;
use super::batch::{TenantCharge, WalBatch};
use crate::lanes::OwnCacheLines;

/// The bytes of entries at which a batch is full, and is cut ahead of its time. An object holds two
/// such batches. One request to S3 takes about 150 ms to transfer those, and every later batch waits for it.
const FULL_BATCH_BYTES: usize = 6 << 20;
/// The most full batches that wait for the writer. They absorb a burst, or a wait for room in the
/// window. They last longer than a relay pauses after a refusal, so the WAL does not run dry then.
const MAX_FULL_BATCHES: usize = 20;
/// The size of its answers at which the open batch accepts nothing more. They can add up to that
/// only while the window is full, so that no batch can be cut.
const MAX_ANSWER_BYTES: usize = 32 << 20;
/// The fewest batches over which a lagging WAL spreads the bytes that it may accept. With all of
/// them in one PUT, the WAL would stop and go, and get no more of the store's bandwidth than a
/// checkpoint.
const MIN_BATCHES_WHILE_LAGGING: usize = 3;
/// The most that a dominant tenant's changes may cost until they are durable, in bytes. It is half
/// of what an object carries by default, so that other tenants' batches can still be carried.
const DOMINANT_TENANT_COST_LIMIT: usize = 1 << 20;
/// A tenant is dominant if its changes cost over this many times those of all others together.
const DOMINANCE_FACTOR: usize = 3;
/// The size from which an append is a considerable part of that limit by itself.
pub(super) const LARGE_APPEND_BYTES: usize = DOMINANT_TENANT_COST_LIMIT / 16;
/// The bytes of entries, or the cost, from which a lane adds them to the counts and looks at the limits again.
pub(super) const UNSETTLED_BYTES: usize = 16 << 10;
/// What a create costs besides its records, in bytes. Its entry is small, but the new stream's head
/// takes memory from other streams, and CPU time in the checkpoint.
pub(crate) const CREATE_COST: usize = 3 << 10;

pub(super) struct WalLimits {
    host: Host,
    /// Each tenant's bytes of entries that no checkpoint holds. Its limit is the WAL's hard limit.
    memory: Arc<MemoryPool>,
    /// The part of `memory` that is not for the cluster's own streams. It shows which tenants write.
    client_memory: Arc<MemoryPool>,
    /// The cost of each tenant's changes that are not durable. The pool's own limit is not used.
    costs: Arc<MemoryPool>,
    open: OwnCacheLines<OpenBatchSize>,
    /// The full batches that wait for the writer, and the bytes of their entries.
    full_batches: AtomicUsize,
    full_bytes: AtomicUsize,
    uncheckpointed_bytes: AtomicUsize,
    /// The `uncheckpointed_bytes` above which only tenants that write little are accepted.
    soft_limit: usize,
    /// The bytes of entries at which the unsent batches take no more, because the WAL is lagging.
    unsent_limit: AtomicUsize,
    /// The size of the largest entry in flight, which that limit does not count.
    largest_entry_in_flight: AtomicUsize,
    /// Until when the lag limit counts as reached, because it has refused a change. In nanoseconds.
    refuses_until: AtomicU64,
}

#[derive(Default)]
struct OpenBatchSize {
    entry_bytes: AtomicUsize,
    largest_entry_bytes: AtomicUsize,
    answers: AtomicUsize,
}

/// What a lane has added to the open batch, and not yet to the counts.
#[derive(Default, PartialEq)]
pub(super) struct Additions {
    pub entry_bytes: usize,
    pub largest_entry_bytes: usize,
    pub answers: usize,
}

impl WalLimits {
    pub fn new(host: &Host, hard_limit: usize) -> Self {
        Self {
            host: host.clone(),
            memory: MemoryPool::new(hard_limit),
            client_memory: MemoryPool::new(hard_limit),
            costs: MemoryPool::new(hard_limit),
            open: OwnCacheLines::default(),
            full_batches: AtomicUsize::new(0),
            full_bytes: AtomicUsize::new(0),
            uncheckpointed_bytes: AtomicUsize::new(0),
            soft_limit: hard_limit - hard_limit / 8,
            unsent_limit: AtomicUsize::new(usize::MAX),
            largest_entry_in_flight: AtomicUsize::new(0),
            refuses_until: AtomicU64::new(0),
        }
    }

    /// An empty charge to the tenant.
    pub fn new_charge(&self, tenant: Tenant) -> TenantCharge {
        TenantCharge {
            memory: self.memory.charge(tenant, 0),
            client_memory: self.client_memory.charge(tenant, 0),
            cost: self.costs.charge(tenant, 0),
        }
    }

    /// Counts a lane's additions, while its part is locked.
    pub fn note_added(&self, added: Additions) {
        let open = &self.open.0;
        open.entry_bytes.fetch_add(added.entry_bytes, Relaxed);
        open.answers.fetch_add(added.answers, Relaxed);
        if added.largest_entry_bytes > open.largest_entry_bytes.load(Relaxed) {
            open.largest_entry_bytes.fetch_max(added.largest_entry_bytes, Relaxed);
        }
    }

    /// Notes that the open batch is closed, while all parts are locked, and returns its size. It counts
    /// as a full one until it is [cut](Self::note_cut).
    pub fn note_closed(&self) -> Additions {
        let open = &self.open.0;
        self.full_bytes.fetch_add(open.entry_bytes.load(Relaxed), Relaxed);
        self.full_batches.fetch_add(1, Relaxed);
        Additions {
            entry_bytes: open.entry_bytes.swap(0, Relaxed),
            largest_entry_bytes: open.largest_entry_bytes.swap(0, Relaxed),
            answers: open.answers.swap(0, Relaxed),
        }
    }

    pub fn note_cut(&self, batch: &WalBatch) {
        self.uncheckpointed_bytes.fetch_add(batch.entry_bytes, Relaxed);
        self.full_bytes.fetch_sub(batch.entry_bytes, Relaxed);
        self.full_batches.fetch_sub(1, Relaxed);
    }

    pub fn note_checkpointed(&self, entry_bytes: usize) {
        self.uncheckpointed_bytes.fetch_sub(entry_bytes, Relaxed);
    }

    pub fn uncheckpointed_bytes(&self) -> usize {
        self.uncheckpointed_bytes.load(Relaxed)
    }

    /// The room that the accepted changes may still take in the store. Each needs a checkpoint, and a compaction of
    /// that. Until it is durable, it needs its copies in the WAL too.
    pub fn bytes_to_be_stored(&self) -> usize {
        2 * self.memory.used() + 2 * self.costs.used()
    }

    pub fn is_open_batch_full(&self) -> bool {
        self.open.0.entry_bytes.load(Relaxed) >= FULL_BATCH_BYTES
    }

    /// Whether the open batch has too many answers, with those that a lane has not counted yet.
    pub fn has_too_many_answers(&self, uncounted: usize) -> bool {
        (self.open.0.answers.load(Relaxed) + uncounted) * ANSWER_BYTES > MAX_ANSWER_BYTES
    }

    fn unsent_bytes(&self) -> usize {
        self.full_bytes.load(Relaxed) + self.open.0.entry_bytes.load(Relaxed)
    }

    /// Limits the entries that are not durable to `allowed` bytes, those `in_flight` included. The
    /// largest entry does not count: one append is not a queue, however long it takes to write.
    ///
    /// The limit shrinks as memory fills with entries that await a checkpoint. That leaves
    /// bandwidth for the checkpoints, without which every append would be refused in the end. It
    /// grows by what arrives while a batch is transferred, and during the `fixed_wait` that a batch
    /// of any size has, since refusing appends would shorten neither.
    pub fn limit_lag<'a>(
        &self,
        allowed: Option<usize>,
        fixed_wait: Duration,
        in_flight: impl Iterator<Item = &'a WalBatch> + Clone,
    ) {
        let total: usize = in_flight.clone().map(|batch| batch.entry_bytes).sum();
        let largest = in_flight.clone().map(|batch| batch.largest_entry_bytes).max().unwrap_or(0);
        let transfer = slow_transfer(in_flight.map(|batch| batch.entry_bytes).max().unwrap_or(0));
        self.largest_entry_in_flight.store(largest, Relaxed);
        let free = 1.0 - self.uncheckpointed_bytes() as f64 / self.soft_limit as f64;
        let wait_share = fixed_wait.div_duration_f64(WAL_TARGET_LAG);
        let share = free.max(0.25) + transfer.div_duration_f64(WAL_TARGET_LAG) + wait_share;
        let room = |allowed: usize| {
            let left = ((allowed as f64 * share) as usize).saturating_sub(total - largest);
            left.min(allowed / MIN_BATCHES_WHILE_LAGGING + (allowed as f64 * wait_share) as usize)
        };
        self.unsent_limit.store(allowed.map_or(usize::MAX, room), Relaxed);
    }

    pub fn has_reached_lag_limit(&self) -> bool {
        let exempt = self.largest_entry_in_flight.load(Relaxed);
        let also_exempt = self.open.0.largest_entry_bytes.load(Relaxed).saturating_sub(exempt);
        self.unsent_bytes().saturating_sub(also_exempt) >= self.unsent_limit.load(Relaxed)
    }

    /// Whether the lag limit has been reached, now or within [`LAG_REFUSAL_HOLD`].
    fn is_held_back_by_lag(&self) -> bool {
        if self.unsent_limit.load(Relaxed) == usize::MAX {
            return false;
        }
        let now = self.host.now().0;
        if self.has_reached_lag_limit() {
            self.refuses_until.store((now + LAG_REFUSAL_HOLD).as_nanos() as u64, Relaxed);
        }
        now < Duration::from_nanos(self.refuses_until.load(Relaxed))
    }

    /// Whether this tenant's change with `record_bytes` must be refused, because the store or the
    /// database is not keeping up. The tenants that have filled the WAL are refused first.
    pub fn refuses(&self, tenant: Tenant, record_bytes: usize) -> bool {
        let is_held_back = self.is_held_back_by_lag();
        let bytes = self.uncheckpointed_bytes() + self.unsent_bytes();
        let is_over_soft_limit = is_held_back || bytes > self.soft_limit;
        self.is_dominated_by(tenant, record_bytes)
            || self.has_too_many_answers(0)
            || self.full_batches.load(Relaxed) >= MAX_FULL_BATCHES
            || is_over_soft_limit
                && (self.memory.is_heavy_user(tenant) || bytes > self.memory.limit())
    }

    /// Whether more of this tenant's changes would slow down those of other tenants. One large append
    /// is not a flood, so the largest counts only against other large ones. The cluster's own streams
    /// are no other tenant: every cluster with tokens writes them, and no client waits for that.
    fn is_dominated_by(&self, tenant: Tenant, record_bytes: usize) -> bool {
        let cost = self.costs.held_by(tenant);
        let largest = self.largest_entry_in_flight.load(Relaxed);
        let largest = largest.max(self.open.0.largest_entry_bytes.load(Relaxed));
        let exempt = if record_bytes < LARGE_APPEND_BYTES { largest } else { 0 };
        cost >= DOMINANT_TENANT_COST_LIMIT + exempt
            && cost > DOMINANCE_FACTOR * self.costs.used().saturating_sub(cost)
            && self.client_memory.is_shared()
    }
}
