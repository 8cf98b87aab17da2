//! The sealer's half of the WAL's protocol: which keys to read, which to fence, and where the WAL ends.
//! No I/O. A [driver](super::reader) makes the requests in a node, and `testing/model` in every order.
//!
//! This is BookKeeper's ledger recovery, with a conditional write to each open key of one window in
//! place of the bookies' fence flag.
//!
//! The *end* is the first batch that no object read so far holds, from the highest prefix that the
//! writer has stated on. The writer starts no slot a window beyond its acknowledged prefix. So once
//! every slot of the *final window*, which begins at the end, is fenced or holds an object that has been
//! read, the writer can never acknowledge the batch at the end. An object that beats a fence may move
//! the end, and the final window moves with it.
//!
//! One key, in one bucket:
//!
//! | It holds | The sealer | It counts as |
//! |---|---|---|
//! | The slot's object | Takes its batches, its prefix and its rings | The slot, *written* |
//! | The same, with a damaged batch | Takes the rest | No vote |
//! | A fence | | A vote |
//! | A blank, a torn upload or an earlier lap | Fences it, in the final window | Elsewhere a vote |
//! | Nothing, and its bucket is not known to have had it | The same | The same |
//! | Nothing, a later lap, or bytes that cannot be read | Leaves it, so that later sealers see it too | No vote |
//! | No object, in a bucket that has been emptied | | No vote, and no answer |
//!
//! A slot that is not written is *closed* by a quorum of votes, which meets every majority. It is a
//! *hole* if a quorum has answered without closing it, and *silent* until then. When the next batch is
//! in no object that has been read:
//!
//! | The next batch | The final window | Conclusion |
//! |---|---|---|
//! | Is the end | Has only written and closed slots | The WAL ends there. |
//! | Is the end | Has one hole, or one [silent slot](Awaited::SilentKey) that is known to be unwritten, and the writer waits for two objects | The same: the other object would have shown. |
//! | Is the end | Has more holes than that | A gap: they may have held it. |
//! | Lies before a stated prefix, and was looked for since | | A gap. |
//!
//! Two sealers can differ on batches that were never acknowledged, if one of them cannot read the only
//! copy. So only the end that is committed may be shown.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use freshet_core::BatchNo;
use freshet_core::cluster::Rings;

use super::buckets::majority_of;

/// The most slots that are read ahead of the next batch, apart from those at the end.
const PARALLEL_READS: u64 = 512;

/// Why a WAL is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReadPurpose {
    /// To stop its writer and fix its end.
    Seal,
    /// To learn what had been acknowledged when the reading began, of the batches before `limit`. Nothing is
    /// fenced, so without a limit a busy writer could be followed for ever.
    Observe { limit: BatchNo },
}

/// A request for the key of one slot in one bucket. Each gets one [`KeyFinding`], unless the sealer has
/// stopped [awaiting](Sealer::awaits) it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyRequest {
    pub slot: BatchNo,
    pub bucket: usize,
    pub action: KeyAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum KeyAction {
    Read,
    /// Put a fence there, if the key is still as it was last read. Otherwise read it again.
    Fence,
}

/// What a key has been found to hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum KeyFinding {
    /// The slot's object, whose header is sound.
    Object {
        /// The writer knew that all batches before this one had landed.
        stated: BatchNo,
        rings: Rings,
        /// Those of its batches that are sound.
        batches: Vec<BatchNo>,
        /// Whether all of them are.
        is_whole: bool,
    },
    Fence,
    /// A blank, a torn upload or an earlier lap, which the writer may replace.
    Open,
    Missing,
    /// A later lap, or damaged bytes.
    Unusable,
    /// No object, in a bucket whose cookie was missing afterwards.
    BucketLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WalEnding {
    /// No batch from here on has been acknowledged. After a seal, none ever will be.
    Ends(BatchNo),
    /// This batch cannot be read, and may have been acknowledged.
    Gap(BatchNo),
}

/// The unanswered requests that a conclusion does without. They could change it only if the store has lost
/// a write as well, so they are given a while, and not for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Awaited {
    Nothing,
    /// Those to the last of several buckets, or for slots beyond the final window.
    Stragglers,
    /// The one for this slot of the final window. It may hold the only copy that the store has not
    /// forgotten, so an end needs some other proof that the key lacks the slot's object.
    SilentKey(BatchNo),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sealer {
    purpose: ReadPurpose,
    window: u16,
    buckets: usize,
    /// How many slots beyond the final window are read. They save a round trip if the end moves, and
    /// show a long run of writes that the store has forgotten.
    look_ahead: u64,
    rings: Rings,
    /// The first batch that has not been passed. All that lies before it is forgotten.
    next: BatchNo,
    /// The highest prefix that the writer is known to have stated.
    stated: BatchNo,
    end: BatchNo,
    /// The batches of which a sound copy has been read.
    batches: BTreeSet<BatchNo>,
    /// By slot and bucket.
    keys: BTreeMap<(BatchNo, usize), KeyView>,
    /// The slots whose object has been read whole, from any bucket.
    written: BTreeSet<BatchNo>,
}

/// The last request for a key, with what was known when it was made. An answer says nothing against
/// what has been learnt since, because the writer may still be running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct KeyView {
    status: KeyStatus,
    stated: BatchNo,
    /// Whether the bucket was known to have had the key.
    was_ready: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum KeyStatus {
    Asked,
    Fenced,
    Open,
    /// Missing, but it may never have been made.
    Unmade,
    /// Missing, or of no use.
    Spoiled,
    BucketLost,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotStatus {
    Written,
    Closed,
    Hole,
    Silent,
}

impl Sealer {
    /// Begins at the batch `trim`, of a WAL that cannot end before `stated`. `rings` are those that the
    /// writer has named with both.
    pub fn new(
        purpose: ReadPurpose,
        window: u16,
        buckets: usize,
        rings: Rings,
        trim: BatchNo,
        stated: BatchNo,
        look_ahead: u64,
    ) -> Self {
        assert!(window > 0 && buckets > 0);
        let stated = stated.max(trim);
        Self {
            purpose,
            window,
            buckets,
            look_ahead,
            rings,
            next: trim,
            stated,
            end: stated,
            batches: BTreeSet::new(),
            keys: BTreeMap::new(),
            written: BTreeSet::new(),
        }
    }

    pub fn purpose(&self) -> ReadPurpose {
        self.purpose
    }

    pub fn rings(&self) -> &Rings {
        &self.rings
    }

    pub fn next(&self) -> BatchNo {
        self.next
    }

    pub fn stated(&self) -> BatchNo {
        self.stated
    }

    pub fn end(&self) -> BatchNo {
        self.end
    }

    /// Whether a sound copy of the next batch has been read. It is then in the WAL, whatever the fences
    /// turn up.
    pub fn has_next(&self) -> bool {
        self.next < self.limit() && self.batches.contains(&self.next)
    }

    /// Moves past the next batch. Only an observer may pass a gap.
    pub fn pass_batch(&mut self) {
        let was_read = self.batches.remove(&self.next);
        assert!(was_read || self.purpose != ReadPurpose::Seal, "a sealer has skipped a batch");
        assert!(self.next < self.end, "the end of the WAL has been passed");
        self.forget_slot(self.next);
        self.next = self.next + 1;
    }

    /// Forgets the copy of a batch that the driver could not keep or decode. The end stays beyond it.
    pub fn forget_batch(&mut self, batch: BatchNo) {
        self.batches.remove(&batch);
    }

    /// Forgets all about a slot, so that it is read again.
    pub fn forget_slot(&mut self, slot: BatchNo) {
        self.written.remove(&slot);
        for bucket in 0..self.buckets {
            self.keys.remove(&(slot, bucket));
        }
    }

    /// The requests to make now, in the order of their slots.
    pub fn requests(&mut self) -> Vec<KeyRequest> {
        let mut requests = Vec::new();
        for slot in self.wanted_slots() {
            for bucket in 0..self.buckets {
                if let Some(action) = self.due_action(slot, bucket) {
                    let was_ready = self.is_ready(slot, bucket);
                    let view = KeyView { status: KeyStatus::Asked, stated: self.stated, was_ready };
                    self.keys.insert((slot, bucket), view);
                    requests.push(KeyRequest { slot, bucket, action });
                }
            }
        }
        requests
    }

    /// Whether the answer to a request can still add anything.
    pub fn awaits(&self, slot: BatchNo, bucket: usize) -> bool {
        self.keys.get(&(slot, bucket)).is_some_and(|view| view.status == KeyStatus::Asked)
    }

    /// Whether a conclusion on the next batch can depend on this slot. The others are only read ahead.
    pub fn is_decisive(&self, slot: BatchNo) -> bool {
        self.carriers().contains(&slot) || slot >= self.end
    }

    /// Takes the answer to a request.
    pub fn found(&mut self, slot: BatchNo, bucket: usize, finding: KeyFinding) {
        let Some(view) = self.keys.get_mut(&(slot, bucket)) else { return };
        assert_eq!(view.status, KeyStatus::Asked, "a request has been answered twice");
        view.status = match finding {
            KeyFinding::Fence => KeyStatus::Fenced,
            KeyFinding::Open => KeyStatus::Open,
            KeyFinding::Missing if !view.was_ready => KeyStatus::Unmade,
            KeyFinding::BucketLost => KeyStatus::BucketLost,
            KeyFinding::Missing | KeyFinding::Unusable | KeyFinding::Object { .. } => {
                KeyStatus::Spoiled
            }
        };
        let KeyFinding::Object { stated, rings, batches, is_whole } = finding else { return };
        assert!(stated <= slot && batches.iter().all(|&batch| batch <= slot));
        if is_whole {
            self.forget_slot(slot);
            self.written.insert(slot);
        }
        self.batches.extend(batches.into_iter().filter(|&batch| batch >= self.next));
        self.witnessed(stated, &rings);
    }

    /// Takes a prefix that the writer has stated, and the rings that it has named with that.
    pub fn witnessed(&mut self, stated: BatchNo, rings: &Rings) {
        self.rings.merge(rings);
        self.stated = self.stated.max(stated);
        self.end = self.end.max(stated);
        while self.batches.contains(&self.end) {
            self.end = self.end + 1;
        }
    }

    /// The conclusion, if there is no batch to pass and enough has been answered.
    pub fn conclusion(&self) -> Option<(WalEnding, Awaited)> {
        if self.next >= self.limit() {
            return Some((WalEnding::Ends(self.next), Awaited::Nothing));
        }
        let is_stated = self.next < self.end;
        if self.has_next() || is_stated && self.count(self.carriers(), SlotStatus::Silent) > 0 {
            return None;
        }
        let excused = usize::from(self.rings.has_two_objects);
        let silent = self.count(self.final_window(), SlotStatus::Silent);
        let unknown = silent + self.count(self.final_window(), SlotStatus::Hole);
        let ending = if silent > excused || silent > 0 && unknown > excused {
            return None;
        } else if is_stated || unknown > excused {
            WalEnding::Gap(self.next)
        } else {
            assert!(self.stated <= self.end && self.next == self.end);
            WalEnding::Ends(self.end)
        };

        let is_unsettled = |slot| (0..self.buckets).any(|bucket| self.is_pending(slot, bucket));
        let is_silent = |&slot: &BatchNo| self.status(slot) == SlotStatus::Silent;
        let awaited = if let Some(slot) = slots(self.final_window()).find(is_silent) {
            Awaited::SilentKey(slot)
        } else if self.wanted_slots().filter(|&slot| self.is_decisive(slot)).any(is_unsettled) {
            Awaited::Stragglers
        } else {
            Awaited::Nothing
        };
        Some((ending, awaited))
    }

    fn limit(&self) -> BatchNo {
        match self.purpose {
            ReadPurpose::Seal => BatchNo(u64::MAX),
            ReadPurpose::Observe { limit } => limit,
        }
    }

    /// The slots that the writer may start while the batch at the end is not acknowledged.
    fn final_window(&self) -> Range<BatchNo> {
        self.end..self.limit().min(self.end + u64::from(self.window))
    }

    /// The slots whose objects may hold the next batch.
    fn carriers(&self) -> Range<BatchNo> {
        self.next..self.next + u64::from(self.window)
    }

    /// The slots that are worth a request. None lies beyond the keys that the writer is known to have
    /// chosen: a key that is guessed may hold a batch that is still needed, and would pass for an earlier lap.
    fn wanted_slots(&self) -> impl Iterator<Item = BatchNo> + use<> {
        let horizon = self.limit().min(self.final_window().end + self.look_ahead);
        let mut first_unwanted = horizon.min(self.next + PARALLEL_READS);
        // Every relay reads every WAL of a mass failure, so the fences beyond a limit are left out if they can be.
        if self.next < self.end.min(self.limit()) && !self.has_next() {
            let is_own_slot_silent = self.status(self.next) == SlotStatus::Silent;
            let needed = if is_own_slot_silent { self.next + 2 } else { self.carriers().end };
            first_unwanted = first_unwanted.max(needed);
        }
        slots(self.next..first_unwanted).chain(slots(self.end.max(first_unwanted)..horizon))
    }

    fn due_action(&self, slot: BatchNo, bucket: usize) -> Option<KeyAction> {
        let has_key = self.rings.is_earlier() || self.rings.key(slot).is_some();
        if self.written.contains(&slot) || !has_key {
            return None;
        }
        let Some(view) = self.keys.get(&(slot, bucket)) else { return Some(KeyAction::Read) };
        let must_fence =
            || self.purpose == ReadPurpose::Seal && self.final_window().contains(&slot);
        // The next batch may have landed between that read and the statement.
        let is_outdated = || {
            (view.stated..self.stated).contains(&self.next)
                && !self.has_next()
                && self.carriers().contains(&slot)
        };
        match view.status {
            KeyStatus::Unmade if self.is_ready(slot, bucket) => Some(KeyAction::Read),
            KeyStatus::Open | KeyStatus::Unmade if must_fence() => Some(KeyAction::Fence),
            KeyStatus::Open | KeyStatus::Unmade if is_outdated() => Some(KeyAction::Read),
            _ => None,
        }
    }

    fn is_ready(&self, slot: BatchNo, bucket: usize) -> bool {
        slot < self.rings.ready[bucket]
    }

    fn is_pending(&self, slot: BatchNo, bucket: usize) -> bool {
        self.awaits(slot, bucket) || self.due_action(slot, bucket).is_some()
    }

    fn status(&self, slot: BatchNo) -> SlotStatus {
        if self.written.contains(&slot) {
            return SlotStatus::Written;
        }
        let (mut votes, mut answers, mut pending) = (0, 0, 0);
        for bucket in 0..self.buckets {
            match self.keys.get(&(slot, bucket)).map(|view| view.status) {
                _ if self.is_pending(slot, bucket) => pending += 1,
                Some(KeyStatus::Fenced | KeyStatus::Open | KeyStatus::Unmade) => {
                    (votes, answers) = (votes + 1, answers + 1);
                }
                Some(KeyStatus::Spoiled) => answers += 1,
                Some(KeyStatus::BucketLost | KeyStatus::Asked) | None => {}
            }
        }
        let quorum = self.buckets - majority_of(self.buckets) + 1;
        if votes >= quorum {
            SlotStatus::Closed
        } else if answers >= quorum || pending == 0 {
            SlotStatus::Hole
        } else {
            SlotStatus::Silent
        }
    }

    fn count(&self, range: Range<BatchNo>, status: SlotStatus) -> usize {
        slots(range).filter(|&slot| self.status(slot) == status).count()
    }
}

pub(super) fn slots(range: Range<BatchNo>) -> impl Iterator<Item = BatchNo> {
    (range.start.0..range.end.0).map(BatchNo)
}
