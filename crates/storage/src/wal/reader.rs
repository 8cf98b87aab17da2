//! Reading a log's objects within a memory budget, and handing out its batches in order.
//!
//! Nothing says how large a slot's object is, so a first read asks only for as many bytes as the
//! budget has for each of the slots that are read together. That is usually the whole object. A larger
//! one states its length, and is fetched when there is room. Of each batch one copy is kept.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::codec::DecodeError;
use freshet_core::stream::Entry;
use freshet_host::{Task, ThreadPool};
use futures::future::select_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::WalBuckets;
use super::audit::last_written;
use super::budget::{RecoveryBudget, RecoveryReservation};
use super::object::{Contents, PREAMBLE_BYTES, decode_batch};
use super::visit::{FoundObject, ObjectSource, Visit, visit_slot};
use crate::keys::WalKeys;
use crate::{StorePriority, Unreadable, timing};

/// The most slots that are read at once.
pub(super) const PARALLEL_READS: u64 = 512;
/// The most bytes that a first read asks for. Its timeout grows with this.
const LARGEST_FIRST_READ: u64 = 2 << 20;
/// The most reads that go on after their round. Each holds memory that the next round does not count.
const MOST_STRAGGLERS: usize = 4;

pub(super) struct WalReader {
    buckets: WalBuckets,
    log: WalKeys,
    memory: RecoveryReservation,
    /// Visits that have been begun, and whose results have not been taken in.
    begun: FuturesUnordered<Task<Option<FoundObject>>>,
    /// The reads that have outlasted their round, by slot. Each is dropped once its slot can add nothing.
    stragglers: BTreeMap<BatchNo, Task<Option<FoundObject>>>,
    /// The first batch that has not been handed out. All that lies before it is forgotten.
    next: BatchNo,
    /// The first batch that, by all that has been read, the writer cannot have acknowledged.
    end: BatchNo,
    /// The highest durable prefix that the writer is known to have stated.
    stated_end: BatchNo,
    /// The batches that some object covers.
    batches: BTreeMap<BatchNo, BufferedBatch>,
    /// The size of those that are [`BufferedBatch::Held`].
    held_bytes: u64,
    /// The slots whose object is known, or that a majority of the buckets has closed to the writer.
    occupied: BTreeSet<BatchNo>,
    /// Those of them whose objects did not fit in a first read, with their lengths.
    oversized: BTreeMap<BatchNo, u64>,
    /// The highest slot that is known to hold something of the writer's.
    last_written: Option<BatchNo>,
    /// The version of an object that only another release can read.
    foreign_version: Option<u8>,
    /// The slots whose objects the store refuses to give.
    denials: BTreeMap<BatchNo, Unreadable>,
}

enum BufferedBatch {
    /// A sound copy, still compressed.
    Held(ObjectSource, Bytes),
    /// A sound copy was dropped to make room while an earlier batch was missing.
    Evicted(ObjectSource),
    /// Every copy so far is damaged.
    Damaged,
}

impl WalReader {
    /// Waits for a part of the budget. The log is known not to end before `least_end`.
    pub async fn open(
        buckets: &WalBuckets,
        budget: &RecoveryBudget,
        log: WalKeys,
        from: BatchNo,
        least_end: BatchNo,
    ) -> Self {
        Self {
            buckets: buckets.clone(),
            log,
            memory: budget.reserve().await,
            begun: FuturesUnordered::new(),
            stragglers: BTreeMap::new(),
            next: from,
            end: least_end.max(from),
            stated_end: least_end,
            batches: BTreeMap::new(),
            held_bytes: 0,
            occupied: BTreeSet::new(),
            oversized: BTreeMap::new(),
            last_written: None,
            foreign_version: None,
            denials: BTreeMap::new(),
        }
    }

    pub fn buckets(&self) -> &WalBuckets {
        &self.buckets
    }

    pub fn next(&self) -> BatchNo {
        self.next
    }

    pub fn end(&self) -> BatchNo {
        self.end
    }

    pub fn stated_end(&self) -> BatchNo {
        self.stated_end
    }

    /// Records that the writer has stated `durable` as its durable prefix.
    pub fn note_stated(&mut self, durable: BatchNo) {
        self.end = self.end.max(durable);
        self.stated_end = self.stated_end.max(durable);
        self.skip_covered();
    }

    /// The store's refusal to give an object that may hold the next batch or a later one.
    pub fn first_denial(&self) -> Option<&Unreadable> {
        self.denials.values().next()
    }

    pub fn last_written(&self) -> Option<BatchNo> {
        self.last_written
    }

    pub fn is_occupied(&self, slot: BatchNo) -> bool {
        self.occupied.contains(&slot)
    }

    /// Fails if the log is not damaged but merely not for this release to judge.
    pub fn check_format(&self) -> Result<(), DecodeError> {
        self.foreign_version.map_or(Ok(()), |version| Err(DecodeError::Version(version)))
    }

    /// The most decoded entries, in bytes, that the caller may hold. Half of the reservation is for
    /// reading, a quarter for these, and a quarter for the checkpoint that is made of them.
    pub fn entry_allowance(&self) -> usize {
        self.memory.bytes() / 4
    }

    fn read_allowance(&self) -> u64 {
        self.memory.bytes() as u64 / 2
    }

    /// The most bytes that may be asked of each bucket at once.
    fn room(&self) -> u64 {
        self.read_allowance().saturating_sub(self.held_bytes) / self.buckets.count() as u64
    }

    /// Whether the next batch is in memory.
    pub fn has_batch(&self) -> bool {
        matches!(self.batches.get(&self.next), Some(BufferedBatch::Held(..)))
    }

    /// Whether [`fetch_known`](Self::fetch_known) has anything to fetch.
    pub fn has_known_objects(&self) -> bool {
        !self.oversized.is_empty()
            || matches!(self.batches.get(&self.next), Some(BufferedBatch::Evicted(_)))
    }

    /// Hands out the next batch, if it is in memory and sound.
    pub fn take_batch(&mut self) -> Option<Vec<Entry>> {
        let batch = self.batches.get_mut(&self.next)?;
        let BufferedBatch::Held(_, frame) = batch else { return None };
        let entries = decode_batch(frame);
        self.held_bytes -= frame.len() as u64;
        *batch = BufferedBatch::Damaged;
        entries.ok().inspect(|_| self.skip_batch())
    }

    /// Moves past the next batch, which is not in memory.
    pub fn skip_batch(&mut self) {
        self.batches.remove(&self.next);
        self.occupied.remove(&self.next);
        self.oversized.remove(&self.next);
        self.denials.remove(&self.next);
        self.stragglers.remove(&self.next);
        self.next = self.next + 1;
    }

    /// Frees at least half of the memory for reading, unless the caller should do that by taking
    /// batches. Returns whether it is free.
    pub fn make_room(&mut self) -> bool {
        self.memory.grow();
        if self.held_bytes <= self.read_allowance() / 2 {
            return true;
        } else if self.has_batch() {
            return false;
        }
        for batch in self.batches.values_mut() {
            if let BufferedBatch::Held(source, _) = batch {
                *batch = BufferedBatch::Evicted(*source);
            }
        }
        self.held_bytes = 0;
        true
    }

    /// Visits all of these slots at once. Returns whether there were any.
    pub async fn visit(&mut self, visits: Vec<(BatchNo, Visit)>) -> bool {
        self.begin_visits(visits);
        self.finish_visits().await
    }

    /// The requests go on in the background, while the caller takes batches.
    pub fn begin_visits(&mut self, visits: Vec<(BatchNo, Visit)>) {
        let limit = self.first_read_bytes(visits.len());
        for (slot, visit) in visits {
            self.begun.push(self.spawn_visit(slot, visit, limit));
        }
    }

    /// Like [`visit`](Self::visit), but the last few visits become *stragglers* if they take long. One
    /// key can fail for good, and other objects may carry all that it holds.
    pub async fn visit_most(&mut self, visits: Vec<(BatchNo, Visit)>) -> bool {
        let has_any = !visits.is_empty();
        let limit = self.first_read_bytes(visits.len());
        let begin = |(slot, visit)| (slot, self.spawn_visit(slot, visit, limit));
        let mut unanswered = BTreeMap::from_iter(visits.into_iter().map(begin));
        let needed = (unanswered.len() + self.stragglers.len()).saturating_sub(MOST_STRAGGLERS);
        let host = self.buckets.host().clone();
        let reads = unanswered.iter_mut().map(|(&slot, task)| task.map(move |found| (slot, found)));
        let mut reads = FuturesUnordered::from_iter(reads);
        let mut answered = Vec::new();
        loop {
            let read = if answered.len() < needed {
                reads.next().await
            } else {
                host.timeout(timing::STRAGGLER_WAIT, reads.next()).await.flatten()
            };
            let Some((slot, found)) = read else { break };
            answered.push(slot);
            self.absorb(found);
        }
        drop(reads);
        answered.iter().for_each(|slot| drop(unanswered.remove(slot)));
        self.stragglers.extend(unanswered);
        has_any
    }

    /// Waits for one straggler, unless the caller should take a batch first. Returns whether there
    /// were any. The log must be fenced. A listing stands in for the stragglers beyond the fences, if it
    /// shows their slots to be free.
    pub async fn wait_for_straggler(&mut self) -> bool {
        if self.stragglers.is_empty() {
            return false;
        }
        if self.has_batch() {
            return true;
        }
        let fences_end = self.end + u64::from(self.log.window);
        let last_straggler = *self.stragglers.keys().next_back().expect("there are some");
        let first_free = async {
            if last_straggler >= fences_end {
                let priority = StorePriority::Recovery;
                let last = last_written(&self.buckets, priority, self.log, fences_end).await;
                if last.is_none_or(|last| last < last_straggler) {
                    return last.map_or(fences_end, |last| last + 1);
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            (found, index, _) = select_all(self.stragglers.values_mut()) => {
                let slot = *self.stragglers.keys().nth(index).expect("it has just answered");
                self.stragglers.remove(&slot);
                self.absorb(found);
            }
            first_free = first_free => self.stragglers.retain(|&slot, _| slot < first_free),
        }
        true
    }

    /// The most bytes that each of so many first reads may ask for.
    fn first_read_bytes(&self, reads: usize) -> u64 {
        (self.room() / reads.max(1) as u64).clamp(PREAMBLE_BYTES as u64, LARGEST_FIRST_READ)
    }

    fn spawn_visit(&self, slot: BatchNo, visit: Visit, bytes: u64) -> Task<Option<FoundObject>> {
        let visit = visit_slot(self.buckets.clone(), self.log, slot, visit, bytes);
        self.buckets.host().spawn(ThreadPool::Compute, visit)
    }

    pub fn has_begun_visits(&self) -> bool {
        !self.begun.is_empty()
    }

    /// Waits for the visits that have been begun. Returns whether there were any.
    pub async fn finish_visits(&mut self) -> bool {
        let had_begun = self.has_begun_visits();
        let begun = std::mem::take(&mut self.begun);
        self.absorb_all(begun).await;
        had_begun
    }

    /// Fetches objects whose lengths are known, in order, as many as there is room for and at least
    /// one. Returns whether there were any.
    pub async fn fetch_known(&mut self) -> bool {
        let mut room = self.room();
        let mut sources = BTreeSet::new();
        let mut admit = |source: ObjectSource| {
            let fits = sources.is_empty() || source.bytes <= room;
            let is_admitted = fits && sources.len() < PARALLEL_READS as usize;
            if is_admitted && sources.insert(source) {
                room = room.saturating_sub(source.bytes);
            }
            is_admitted
        };
        for number in (self.next.0..).map(BatchNo) {
            match self.batches.get(&number) {
                // It stays so only if its object can no longer be read.
                Some(&BufferedBatch::Evicted(source)) if admit(source) => {
                    self.batches.insert(number, BufferedBatch::Damaged);
                }
                _ => break,
            }
        }
        while let Some(first) = self.oversized.first_entry()
            && admit(ObjectSource { slot: *first.key(), bytes: *first.get() })
        {
            first.remove();
        }

        // An object may turn out to be a torn upload in one bucket, with the slot free in the others.
        for source in &sources {
            self.occupied.remove(&source.slot);
        }
        let reads = sources.iter().map(|it| self.spawn_visit(it.slot, Visit::Fetch, it.bytes));
        self.absorb_all(reads.collect()).await;
        !sources.is_empty()
    }

    async fn absorb_all(
        &mut self,
        mut reads: FuturesUnordered<impl Future<Output = Option<FoundObject>>>,
    ) {
        while let Some(found) = reads.next().await {
            self.absorb(found);
        }
    }

    fn absorb(&mut self, found: Option<FoundObject>) {
        let Some((source, contents)) = found else { return };
        self.stragglers.remove(&source.slot);
        self.occupied.insert(source.slot);
        if source.bytes > 0 {
            self.last_written = self.last_written.max(Some(source.slot));
        }
        match contents {
            None => drop(self.oversized.insert(source.slot, source.bytes)),
            Some(Contents::Fence | Contents::Torn) => {}
            Some(Contents::Unreadable) => self.end = self.end.max(source.slot + 1),
            Some(Contents::Denied(denial)) => {
                self.end = self.end.max(source.slot + 1);
                self.denials.insert(source.slot, denial);
            }
            Some(Contents::Foreign(version)) => self.foreign_version = Some(version),
            Some(Contents::Batches { durable, batches }) => {
                self.note_stated(durable);
                for (number, frame) in batches.into_iter().filter(|(n, _)| *n >= self.next) {
                    let batch = self.batches.entry(number).or_insert(BufferedBatch::Damaged);
                    if let (BufferedBatch::Damaged | BufferedBatch::Evicted(_), Some(frame)) =
                        (&batch, frame)
                    {
                        self.held_bytes += frame.len() as u64;
                        // A slice keeps the whole object in memory, with all that it carries.
                        let is_alone = frame.len() as u64 >= source.bytes - source.bytes / 64;
                        let frame = if is_alone { frame } else { Bytes::copy_from_slice(&frame) };
                        *batch = BufferedBatch::Held(source, frame);
                    }
                }
            }
        }
        self.skip_covered();
    }

    /// Moves the end past the batches that some object covers.
    fn skip_covered(&mut self) {
        while self.batches.contains_key(&self.end) {
            self.end = self.end + 1;
        }
    }
}
