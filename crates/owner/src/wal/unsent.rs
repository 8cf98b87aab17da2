//! The batches that the writer has not cut yet: the open one, to which all lanes add at once, and any
//! full ones.
//!
//! A batch is closed with all of its parts locked, so every lane goes on to the next at the same moment.
//! A thread therefore holds at most one part, and waits for no other part meanwhile.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use freshet_admission::Tenant;
use freshet_core::stream::{Entry, Outcome, StreamHead};
use freshet_core::{BatchNo, NameHash, StreamName, Timestamp};
use freshet_host::Host;
use freshet_membership::config::NodeConfig;
use freshet_membership::table_hash::StreamKey;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::batch::{OpenPart, WalBatch};
use super::clock::{ClosedFloors, PartClock};
use super::limits::{Additions, LARGE_APPEND_BYTES, UNSETTLED_BYTES, WalLimits};
use crate::lanes::Lanes;
use crate::responder::Responder;

pub(super) struct UnsentBatches {
    host: Host,
    pub limits: WalLimits,
    /// This is locked before any of `open`.
    closed: Mutex<ClosedBatches>,
    open: Lanes<LaneLog>,
    /// Whether the open batch has an entry or an answer.
    is_begun: AtomicBool,
    /// Notified when the open batch stops being empty, or is full.
    pub batch_begun: Notify,
}

#[derive(Default)]
struct ClosedBatches {
    /// Oldest first.
    full: VecDeque<WalBatch>,
    /// The batches from this one up to the open one are empty. The last of those become durable only
    /// with the next batch that is not, so nothing may wait for them.
    empty_from: BatchNo,
    floors: ClosedFloors,
}

/// One lane's view of the open batch.
#[derive(Default)]
struct LaneLog {
    number: BatchNo,
    part: OpenPart,
    clock: PartClock,
}

impl UnsentBatches {
    pub fn new(host: &Host, config: &NodeConfig) -> Self {
        Self {
            host: host.clone(),
            limits: WalLimits::new(host, config.log_bytes()),
            closed: Mutex::default(),
            open: Lanes::new(config.threads, |_| LaneLog::default()),
            is_begun: AtomicBool::new(false),
            batch_begun: Notify::new(),
        }
    }

    /// Locks the part of the open batch that belongs to the lane of `hash`.
    pub fn open_batch(&self, hash: NameHash) -> OpenBatch<'_> {
        self.close_if_full();
        OpenBatch {
            unsent: self,
            log: self.open.lock(self.open.lane_of(hash)),
            added: Additions::default(),
            charge: UnsettledCharge::default(),
            is_admitted: false,
            expected_answers: 1,
        }
    }

    pub fn has_work(&self) -> bool {
        self.is_begun.load(SeqCst)
    }

    pub fn has_full_batch(&self) -> bool {
        !self.closed.lock().full.is_empty()
    }

    /// The number of the batch after the last closed one that is not empty.
    pub fn empty_from(&self) -> BatchNo {
        self.closed.lock().empty_from
    }

    /// The number of the batch after all that has been accepted so far.
    pub fn end(&self) -> BatchNo {
        let closed = self.closed.lock();
        let logs = self.open.lock_all();
        if self.has_work() { logs[0].number + 1 } else { closed.empty_from }
    }

    /// Takes the oldest full batch, or else the open one.
    pub fn cut(&self) -> WalBatch {
        let mut closed = self.closed.lock();
        let batch = closed.full.pop_front().unwrap_or_else(|| self.close_open(&mut closed));
        self.limits.note_cut(&batch);
        batch
    }

    fn close_if_full(&self) {
        if !self.limits.is_open_batch_full() {
            return;
        }
        let mut closed = self.closed.lock();
        // Another lane may have come first.
        if self.limits.is_open_batch_full() {
            let full = self.close_open(&mut closed);
            closed.full.push_back(full);
            self.batch_begun.notify_one();
        }
    }

    /// Takes the open batch, and opens the next.
    fn close_open(&self, closed: &mut ClosedBatches) -> WalBatch {
        let mut logs = self.open.lock_all();
        let number = logs[0].number;
        let clocks = &mut Vec::from_iter(logs.iter_mut().map(|log| &mut log.clock));
        closed.floors.push(PartClock::lowest_floor(clocks, self.host.wall()));
        PartClock::open_next(clocks);
        let size = self.limits.note_closed();
        if self.is_begun.swap(false, SeqCst) {
            closed.empty_from = number + 1;
        }
        let parts = logs.into_iter().enumerate().map(|(index, mut log)| {
            assert_eq!(log.number, number, "all lanes must add to the same batch");
            log.number = number + 1;
            (self.open.nth(index), log.part.take())
        });
        WalBatch::join(number, parts, size.entry_bytes, size.largest_entry_bytes)
    }

    /// A time that no change precedes in `batch` or any later one. `None` once a checkpoint holds it.
    pub fn floor(&self, batch: BatchNo) -> Option<Timestamp> {
        let closed = self.closed.lock();
        if batch < closed.empty_from || !closed.floors.holds(batch) {
            return closed.floors.of(batch);
        }
        // An empty batch must not hold the floor back, since it may stay in doubt while the WAL is idle.
        let mut logs = self.open.lock_all();
        let clocks = &mut Vec::from_iter(logs.iter_mut().map(|log| &mut log.clock));
        Some(PartClock::lowest_floor(clocks, self.host.wall()))
    }

    pub fn forget_floors_before(&self, end: BatchNo) {
        self.closed.lock().floors.forget_before(end);
    }
}

/// The lock on one lane's part of the batch that is being filled. The WAL's limits learn of what has been
/// added when this is dropped, and in between if that is much.
pub struct OpenBatch<'a> {
    unsent: &'a UnsentBatches,
    log: MutexGuard<'a, LaneLog>,
    added: Additions,
    charge: UnsettledCharge,
    /// Whether the limits have admitted the charged tenant since they last learned of its changes.
    is_admitted: bool,
    /// How many answers may follow for the same caller. It only saves allocations.
    pub expected_answers: usize,
}

/// What one tenant is yet to be charged, in bytes.
#[derive(Default)]
struct UnsettledCharge {
    tenant: Tenant,
    memory: usize,
    client_memory: usize,
    cost: usize,
}

impl OpenBatch<'_> {
    pub fn number(&self) -> BatchNo {
        self.log.number
    }

    /// The earliest time for a change in this batch.
    pub fn floor(&mut self, now: Timestamp) -> Timestamp {
        self.log.clock.floor_for_call(now)
    }

    /// Goes on to the next batch if this one is full, or if the writer is waiting to cut it. This must come
    /// between two calls, since the entries of one call belong in one batch.
    pub fn make_room(&mut self) {
        if self.added.entry_bytes.max(self.charge.cost) < UNSETTLED_BYTES {
            return;
        }
        self.settle();
        let unsent = self.unsent;
        if unsent.limits.is_open_batch_full() {
            MutexGuard::unlocked(&mut self.log, || unsent.close_if_full());
        } else {
            MutexGuard::bump(&mut self.log);
        }
    }

    pub fn is_oversized(&self) -> bool {
        self.unsent.limits.has_too_many_answers(self.added.answers)
    }

    /// Whether the WAL's [limits](WalLimits::refuses) refuse this tenant's change with `record_bytes`.
    pub fn refuses(&mut self, tenant: Tenant, record_bytes: usize) -> bool {
        self.charge_to(tenant);
        if !self.is_admitted || record_bytes >= LARGE_APPEND_BYTES {
            self.is_admitted = !self.unsent.limits.refuses(tenant, record_bytes);
        }
        !self.is_admitted
    }

    /// Charges the tenant for `bytes` of entries of the stream `name`. Their `cost` is their records'
    /// bytes, plus [`CREATE_COST`](super::CREATE_COST) if they create a stream.
    pub fn charge(&mut self, tenant: Tenant, name: &StreamName, bytes: usize, cost: usize) {
        self.charge_to(tenant);
        self.charge.memory += bytes;
        self.charge.cost += cost;
        if !name.is_within(StreamName::SYSTEM_PREFIX) {
            self.charge.client_memory += bytes;
        }
    }

    /// Adds an entry, and returns its bytes.
    pub fn add_entry(&mut self, key: StreamKey, entry: Entry) -> usize {
        let bytes = entry.bytes();
        self.added.entry_bytes += bytes;
        self.added.largest_entry_bytes = self.added.largest_entry_bytes.max(bytes);
        let log = &mut *self.log;
        log.clock.note_entry();
        log.part.entries.push(entry);
        log.part.keys.push(key);
        bytes
    }

    /// Notes the whole `head` that the last entry has left its stream with, for the checkpoint. Returns the
    /// note's bytes.
    pub fn note_head(&mut self, head: &StreamHead) -> usize {
        let part = &mut self.log.part;
        let bytes = part.head_notes.note(part.entries.len() - 1, head);
        self.added.entry_bytes += bytes;
        bytes
    }

    /// Holds an answer until this batch is durable.
    pub fn add_answer(&mut self, responder: Responder, outcome: Outcome) {
        self.added.answers += 1;
        self.log.part.answers.push(responder, outcome, self.expected_answers);
    }

    fn charge_to(&mut self, tenant: Tenant) {
        if self.charge.tenant != tenant {
            self.settle();
            self.charge.tenant = tenant;
        }
    }

    /// Tells the limits and the writer of what has been added.
    fn settle(&mut self) {
        let UnsentBatches { limits, is_begun, batch_begun, .. } = self.unsent;
        self.is_admitted = false;
        if self.added == Additions::default() {
            return;
        }
        limits.note_added(take(&mut self.added));
        let UnsettledCharge { tenant, memory, client_memory, cost } = &mut self.charge;
        if *memory > 0 {
            let charges = &mut self.log.part.charges;
            let charge = charges.entry(*tenant).or_insert_with(|| limits.new_charge(*tenant));
            charge.memory.resize(charge.memory.bytes() + take(memory));
            charge.client_memory.resize(charge.client_memory.bytes() + take(client_memory));
            charge.cost.resize(charge.cost.bytes() + take(cost));
        }
        if !is_begun.load(SeqCst) && !is_begun.swap(true, SeqCst) {
            batch_begun.notify_one();
        }
    }
}

impl Drop for OpenBatch<'_> {
    fn drop(&mut self) {
        self.settle();
    }
}
