//! WAL recovery: reads a sealed node's log one batch range at a time, and fences it so that its end
//! can never move again. This is BookKeeper's ledger fencing and recovery, with a conditional write
//! to each free slot of the window in place of the bookies' fence flag.
//!
//! In three buckets, a batch that only one of them has taken is in the log for a recovery that happens
//! to read that bucket, and not for another. Both ends lie past all that was acknowledged, but only the
//! one that is committed may be shown.
//!
//! Damage must never pass for the end of the log. A batch that was acknowledged has a
//! [receipt](super::WalReceipts), so the log ends only at a batch that has none.
//!
//! Receipts can be lost with their batches. So the writer also stays within [reach](WalKeys::reach) of a
//! durable prefix that it has reported, and every slot up to there is read. A run of lost objects is
//! noticed if it begins before that prefix, or if any object survives it. In case the report is lost
//! too, a listing looks further. If that is slow, and no report is missing, it is left to the [audit](super::audit()).

use std::ops::Range;
use std::time::Duration;

use freshet_core::BatchNo;
use freshet_core::cluster::WalGap;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{Entry, renew_replayed};
use freshet_host::{Event, Instant, Task, ThreadPool};

use super::WalBuckets;
use super::audit::last_written;
use super::budget::RecoveryBudget;
use super::reader::{PARALLEL_READS, WalReader};
use super::receipt::fence_receipts;
use super::visit::Visit;
use crate::StorePriority;
use crate::keys::WalKeys;

/// How many slots past the end of the log are always looked at, however small its window is.
const READ_AHEAD: u64 = 32;
/// The listing is given the age of the writer's last heartbeat, divided by this. In an ordinary
/// failover that is less than the fences take. After an outage the database may have lost heartbeats,
/// and the wait adds little to the time that has passed already.
const LISTING_PATIENCE_DIVISOR: u32 = 16;

/// What the database knows of a sealed node's log.
#[derive(Clone, Copy, Debug)]
pub struct SealedLog {
    pub log: WalKeys,
    /// Every batch before this one is in a committed checkpoint.
    pub trim: BatchNo,
    /// The durable prefix in the writer's last heartbeat or progress report. The log cannot end
    /// before it.
    pub reported: BatchNo,
    /// The age of that heartbeat, which the database may not have kept. Zero for a progress report.
    /// [`Duration::MAX`] if reports may be lost, so that only a listing can show where the log ends.
    pub report_age: Duration,
}

/// Consecutive batches of a log, for one checkpoint.
#[derive(Debug, PartialEq, Eq)]
pub struct BatchRange {
    /// Those that are not empty, in order.
    pub batches: Vec<Vec<Entry>>,
    /// The first batch that is not included.
    pub end: BatchNo,
}

/// The recovery of one log, from its trim point on.
pub struct WalRecovery {
    sealed: SealedLog,
    reader: WalReader,
    /// The first slot that has never been visited.
    unvisited: BatchNo,
    /// Slots up to here are read before any more are fenced.
    horizon: BatchNo,
    /// The last batch whose absence was checked by a second look.
    rechecked: Option<BatchNo>,
    listing: SurvivorListing,
    /// The last batch whose receipts have been fenced, or are being.
    receipts_fenced_at: Option<BatchNo>,
    receipt_fences: Option<Task<Option<BatchNo>>>,
}

/// The search for objects beyond the fences, which begins with the first of them.
enum SurvivorListing {
    NotBegun,
    Running { last_slot: Task<Option<BatchNo>>, deadline: Option<Instant> },
    Over,
}

impl WalRecovery {
    /// Waits for a part of the budget, which it holds until it is dropped.
    pub async fn open(buckets: &WalBuckets, budget: &RecoveryBudget, sealed: SealedLog) -> Self {
        let reader =
            WalReader::open(buckets, budget, sealed.log, sealed.trim, sealed.reported).await;
        Self {
            sealed,
            unvisited: sealed.trim,
            horizon: reader.end() + sealed.log.reach(),
            reader,
            rechecked: None,
            listing: SurvivorListing::NotBegun,
            receipts_fenced_at: None,
            receipt_fences: None,
        }
    }

    /// The next sound batches, up to about `most_bytes` of entries or as many as the budget allows.
    /// `None` once the log is fenced and there are no more. An error means that the log is not
    /// damaged, but in a format that only another release can read.
    ///
    /// Batches that landed objects cover are in the log whatever the fences turn up. So those that
    /// have been read are decoded, and can be checkpointed, while the first fences go in.
    pub async fn next_range(
        &mut self,
        most_bytes: usize,
    ) -> Result<Option<BatchRange>, DecodeError> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        loop {
            self.reader.check_format()?;
            if self.is_about_to_fence() {
                self.begin_fences();
            }
            if let Some(entries) = self.reader.take_batch() {
                let entries = renew_replayed(entries, self.reader.buckets().host().wall());
                bytes += entries.iter().map(Entry::bytes).sum::<usize>();
                batches.extend(Some(entries).filter(|entries| !entries.is_empty()));
                if bytes > most_bytes.min(self.reader.entry_allowance()) {
                    break;
                }
            } else if !batches.is_empty() && self.reader.has_begun_visits() || !self.advance().await
            {
                break;
            }
        }
        Ok((!batches.is_empty()).then(|| BatchRange { batches, end: self.reader.next() }))
    }

    /// The most bytes of entries that the caller may hold, in all of its batch ranges together.
    pub fn entry_allowance(&self) -> usize {
        self.reader.entry_allowance()
    }

    /// Makes the next round of requests, which a caller may do while it works on a batch range. Returns
    /// `false` if none is left to make.
    pub async fn advance(&mut self) -> bool {
        self.finish_fences().await
            || !self.reader.make_room()
            || self.reader.fetch_known().await
            || self.read_ahead().await
            || self.fence().await
            || self.reader.wait_for_straggler().await
            || self.recheck().await
            || self.consult_receipts().await
            || self.consult_listing().await
    }

    /// The end of the log, or else what is wrong with it. Ask when there are no more ranges.
    pub fn outcome(&self) -> Result<BatchNo, WalGap> {
        let from = self.reader.next();
        let has_lost_quorum = self.reader.buckets().has_lost_recovery_quorum();
        if from >= self.reader.end() && !has_lost_quorum {
            return Ok(from);
        }
        let slot = self.sealed.log.slot(from);
        let mut reason = format!("{slot} is lost or unreadable, and may have been acknowledged");
        if let Some(denial) = self.reader.first_denial() {
            reason += &format!(" ({denial})");
        }
        for loss in self.reader.buckets().losses() {
            reason += &format!(" ({} is missing, so its bucket does not count)", loss.key);
        }
        Err(WalGap { from, stated_end: self.reader.stated_end(), reason })
    }

    fn is_about_to_fence(&self) -> bool {
        let has_reading = self.reader.has_known_objects() || self.unvisited < self.reading_goal();
        !has_reading && matches!(self.listing, SurvivorListing::NotBegun)
    }

    /// The slot that reading should reach. While the last slot visited is the writer's, the log
    /// probably goes on, and the goal moves ahead in growing steps.
    fn reading_goal(&self) -> BatchNo {
        let goes_on = self.reader.last_written().is_some_and(|last| last + 1 >= self.unvisited);
        if goes_on && self.unvisited >= self.horizon {
            let unreported = self.unvisited - self.sealed.reported.max(self.sealed.trim);
            return self.unvisited + (4 * unreported).clamp(READ_AHEAD, PARALLEL_READS);
        }
        self.horizon.max(self.reader.end())
    }

    async fn read_ahead(&mut self) -> bool {
        self.horizon = self.reading_goal();
        let slots = next_round(&mut self.unvisited, self.horizon, Visit::Read);
        self.reader.visit_most(slots).await
    }

    /// Takes every slot that the writer could still use, if the log ends where it seems to.
    async fn fence(&mut self) -> bool {
        self.begin_fences();
        self.finish_fences().await
    }

    fn begin_fences(&mut self) {
        let end = self.reader.end();
        let window_end = end + u64::from(self.sealed.log.window);
        let free = slots(end..window_end).filter(|&slot| !self.reader.is_occupied(slot));
        let beyond = slots(self.unvisited.max(window_end)..end + READ_AHEAD);
        let visits = free.map(|slot| (slot, Visit::Fence));
        let visits = visits.chain(beyond.map(|slot| (slot, Visit::Read))).collect();
        self.unvisited = self.unvisited.max(window_end).max(end + READ_AHEAD);
        if matches!(self.listing, SurvivorListing::NotBegun) {
            self.listing = self.begin_listing();
            self.begin_receipt_fences();
        }
        self.reader.begin_visits(visits);
    }

    async fn finish_fences(&mut self) -> bool {
        let end = self.reader.end();
        let has_visited = self.reader.finish_visits().await;
        if self.reader.end() > end {
            self.reader.buckets().host().note(Event::FencedAgain);
        }
        has_visited
    }

    /// Before calling a batch lost, asks again for every object that could hold it: one may have
    /// landed after its slot was read.
    async fn recheck(&mut self) -> bool {
        let next = self.reader.next();
        if self.reader.has_batch() || self.rechecked.replace(next) == Some(next) {
            return false;
        }
        let carriers = slots(next..self.reader.end().min(next + u64::from(self.sealed.log.window)));
        let free = carriers.filter(|&slot| !self.reader.is_occupied(slot));
        self.reader.visit(free.map(|slot| (slot, Visit::Search)).collect()).await
    }

    fn begin_receipt_fences(&mut self) {
        let end = self.reader.end();
        if self.receipts_fenced_at.replace(end) != Some(end) {
            let buckets = self.reader.buckets();
            let fences = fence_receipts(buckets.clone(), self.sealed.log.node, end);
            self.receipt_fences = Some(buckets.host().spawn(ThreadPool::Compute, fences));
        }
    }

    /// Moves the end past any receipt of the batch there. That is done with the first fences, and again
    /// only if the end has moved and the log seems whole.
    async fn consult_receipts(&mut self) -> bool {
        if self.reader.next() >= self.reader.end() {
            self.begin_receipt_fences();
        }
        let Some(fences) = self.receipt_fences.take() else { return false };
        let Some(receipted) = fences.await else { return false };
        self.reader.note_stated(receipted);
        self.rechecked = None;
        true
    }

    fn begin_listing(&self) -> SurvivorListing {
        let buckets = self.reader.buckets().clone();
        let log = self.sealed.log;
        let from = self.unvisited;
        let last_slot =
            async move { last_written(&buckets, StorePriority::Recovery, log, from).await };
        let host = self.reader.buckets().host();
        let age = Some(self.sealed.report_age).filter(|&age| age < Duration::MAX);
        let deadline = age.map(|age| host.now() + age / LISTING_PATIENCE_DIVISOR);
        SurvivorListing::Running { last_slot: host.spawn(ThreadPool::Compute, last_slot), deadline }
    }

    /// Moves the horizon past any object that the listing shows beyond the slots visited.
    async fn consult_listing(&mut self) -> bool {
        let host = self.reader.buckets().host();
        let listing = std::mem::replace(&mut self.listing, SurvivorListing::Over);
        let SurvivorListing::Running { last_slot, deadline } = listing else { return false };
        let has_gap = self.reader.next() < self.reader.end() && !self.reader.has_batch();
        let last = match deadline {
            Some(deadline) => host.timeout(deadline - host.now(), last_slot).await.flatten(),
            None if has_gap => None,
            None => last_slot.await,
        };
        if let Some(last) = last {
            self.horizon = self.horizon.max(last + 1);
        }
        self.unvisited < self.horizon
    }
}

/// Reads these batches of a log that is finished, and passes each to `take` in order, with `None` for
/// one that has been collected or cannot be read.
pub async fn read_finished(
    buckets: &WalBuckets,
    budget: &RecoveryBudget,
    log: WalKeys,
    batches: Range<BatchNo>,
    mut take: impl FnMut(BatchNo, Option<Vec<Entry>>),
) {
    let mut reader = WalReader::open(buckets, budget, log, batches.start, batches.end).await;
    let mut unvisited = batches.start;
    while reader.next() < batches.end {
        let number = reader.next();
        if let Some(entries) = reader.take_batch() {
            take(number, Some(entries));
            continue;
        }
        reader.make_room();
        // A batch may be in any of the window of slots that begins with its own.
        let goal = batches.end + u64::from(log.window);
        let is_exhausted = unvisited >= goal.min(number + u64::from(log.window));
        if reader.fetch_known().await {
            continue;
        }
        if is_exhausted {
            reader.skip_batch();
            take(number, None);
        } else {
            // Every relay reads every log of a mass failure, so the fences are left out if they can be.
            let goal = if unvisited < batches.end { batches.end } else { goal };
            reader.visit(next_round(&mut unvisited, goal, Visit::Search)).await;
        }
    }
}

/// The first reads of the next slots from `unvisited` towards `goal`. They are as many however little
/// room there is: objects that do not fit state their lengths, and later rounds then fill it exactly.
pub(super) fn next_round(
    unvisited: &mut BatchNo,
    goal: BatchNo,
    visit: Visit,
) -> Vec<(BatchNo, Visit)> {
    let start = *unvisited;
    *unvisited = goal.clamp(start, start + PARALLEL_READS);
    slots(start..*unvisited).map(|slot| (slot, visit)).collect()
}

fn slots(range: Range<BatchNo>) -> impl Iterator<Item = BatchNo> {
    (range.start.0..range.end.0).map(BatchNo)
}
