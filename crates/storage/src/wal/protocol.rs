//! The writer's half of the commit protocol, without I/O or time. The node and the model both run it.
//!
//! Its caller makes the requests, and says what became of them. The protocol decides:
//!
//! | What | Rule | Otherwise |
//! |---|---|---|
//! | A slot's key | A key is used again only once a marker shows its last slot trimmed. If not, a new ring begins. | A batch would be overwritten that a recovery or a rebuild needs. |
//! | When a slot may be cut | It is less than a window past the durable prefix. | A sealer's fences would not stop the writer. |
//! | | The keys of a whole window after it are ready. | A sealer could not tell a lost key from one that was never made. |
//! | What an object must carry | The oldest batches that lack a copy. Usually that is the batch before its own. | The window could fill with batches that would never be durable. |
//! | When a batch is durable | Two landed objects hold it, and all earlier batches are durable. | One lost or forgotten object would lose it. |
//!
//! In several buckets an object has landed once a majority has it. Those are two copies already, so
//! one object is enough there.

use std::collections::{BTreeSet, VecDeque};

use freshet_core::BatchNo;
use freshet_core::cluster::{MOST_WAL_BUCKETS, RingKey, Rings};

use super::buckets::majority_of;

/// The most batches that an object must carry. One spoiled slot leaves two without their copy. The limit
/// bounds an object's size after a run of spoiled slots.
const MOST_REQUIRED_COPIES: usize = 2;

/// What is fixed for the life of a WAL, but for the lookahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WalShape {
    pub window: u16,
    /// How many keys a ring has.
    pub ring_size: u32,
    /// For how many slots, from the next one on, keys are chosen. More than the window.
    pub lookahead: u32,
    pub buckets: usize,
    pub has_two_objects: bool,
}

/// A slot that has been cut: where its object goes, what it states, and which batches it holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CutSlot {
    pub slot: BatchNo,
    pub key: RingKey,
    pub durable: BatchNo,
    pub landed: BatchNo,
    pub rings: Rings,
    /// In order, so the slot's own batch is the last.
    pub covers: Vec<BatchNo>,
}

/// The objects of a batch that has been cut, and is not durable yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum PendingBatch {
    Unsafe {
        /// How many objects with the batch have landed or still may.
        copies: usize,
        /// The slot of the one that has landed.
        landed: Option<BatchNo>,
    },
    /// Enough have landed, so the batch is durable once all before it are.
    Safe,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WriterProtocol {
    shape: WalShape,
    rings: Rings,
    /// For each bucket, the chosen keys that it is not known to have.
    unmade: Vec<BTreeSet<RingKey>>,
    /// A marker in the store shows the slots before this one trimmed.
    trimmed: BatchNo,
    durable: BatchNo,
    /// The batches from the durable prefix on.
    pending: VecDeque<PendingBatch>,
    /// The batch after the last one that is not empty. Nobody waits for the batches from here on.
    awaited_end: BatchNo,
    /// The durable prefix that the last object to be cut states.
    stated_durable: BatchNo,
}

/// Keys.
impl WriterProtocol {
    pub fn new(shape: WalShape) -> Self {
        let WalShape { window, ring_size, lookahead, buckets, has_two_objects } = shape;
        assert!(
            window > u16::from(has_two_objects),
            "the window has no room for a batch's objects"
        );
        assert!(lookahead > window.into(), "no slot could ever be cut");
        assert!((1..=MOST_WAL_BUCKETS).contains(&buckets), "a WAL has one to three buckets");
        let first_keys = (0..window.into()).map(|index| RingKey { ring: BatchNo(0), index });
        Self {
            shape,
            rings: Rings::new(ring_size, window, has_two_objects),
            unmade: vec![first_keys.collect(); buckets],
            trimmed: BatchNo(0),
            durable: BatchNo(0),
            pending: VecDeque::new(),
            awaited_end: BatchNo(0),
            stated_durable: BatchNo(0),
        }
    }

    /// What to state beside the durable prefix, or beside any earlier one.
    pub fn rings(&self) -> &Rings {
        &self.rings
    }

    /// The first slot of the newest ring.
    pub fn newest_ring(&self) -> BatchNo {
        *self.rings.firsts().last().expect("the newest ring is never forgotten")
    }

    /// The first slot of the oldest ring that has not been deleted.
    pub fn oldest_ring(&self) -> BatchNo {
        *self.rings.firsts().first().expect("the newest ring is never forgotten")
    }

    /// Whether any key may hold a batch that is not empty. A batch is carried for less than a window.
    pub fn may_hold_records(&self) -> bool {
        self.awaited_end > BatchNo(0)
            && self.awaited_end + u64::from(self.shape.window) > self.oldest_ring()
    }

    /// Sets for how many slots keys are chosen from now on. No rule depends on that, if it is more than the window.
    pub fn set_lookahead(&mut self, slots: u32) {
        assert!(slots > self.shape.window.into(), "no slot could ever be cut");
        self.shape.lookahead = slots;
    }

    /// Fixes the key of one more slot, unless enough are chosen.
    pub fn choose_key(&mut self) -> Option<(BatchNo, RingKey)> {
        let slot = self.rings.chosen;
        if slot >= self.next_slot() + u64::from(self.shape.lookahead) {
            return None;
        }
        let lap = u64::from(self.shape.ring_size);
        if slot >= self.newest_ring().max(self.trimmed) + lap {
            self.rings.begin_ring();
        }
        self.rings.chosen = slot + 1;
        let key = self.key(slot);
        if key.first_slot() == slot {
            self.unmade.iter_mut().for_each(|unmade| _ = unmade.insert(key));
        } else {
            assert!(slot < self.trimmed + lap, "a key would be used again before its trim");
        }
        self.advance_ready();
        Some((slot, key))
    }

    /// The keys that `bucket` needs blanks in, the most urgent first.
    pub fn unmade_keys(&self, bucket: usize) -> impl Iterator<Item = RingKey> {
        let slots = (self.rings.ready[bucket].0..self.rings.chosen.0).map(BatchNo);
        slots.map(|slot| self.key(slot)).filter(move |key| self.unmade[bucket].contains(key))
    }

    /// Whether any bucket needs a blank in `key`.
    pub fn is_unmade(&self, key: RingKey) -> bool {
        self.unmade.iter().any(|unmade| unmade.contains(&key))
    }

    /// Notes that `key` has been read in `bucket`, after that had shown its claim or its cookie.
    pub fn note_ready(&mut self, bucket: usize, key: RingKey) {
        self.unmade[bucket].remove(&key);
        self.advance_ready();
    }

    /// Notes that the trim point `marked` is committed, and that a marker in the store shows it.
    pub fn note_trimmed(&mut self, marked: BatchNo) {
        assert!(marked <= self.durable, "a batch was trimmed before it was durable");
        self.trimmed = self.trimmed.max(marked);
    }

    /// The trim point, if no durable batch follows it but empty ones.
    pub fn final_trim(&self) -> Option<BatchNo> {
        Some(self.trimmed).filter(|&trimmed| trimmed >= self.durable.min(self.awaited_end))
    }

    /// Begins a new ring at the first slot whose key is not chosen, and returns that slot.
    pub fn leave_ring(&mut self) -> BatchNo {
        self.rings.begin_ring();
        self.newest_ring()
    }

    /// The first ring that is still needed, and the keys of the rings before it, which may be deleted.
    pub fn spent_rings(&self) -> (BatchNo, Vec<RingKey>) {
        let firsts = Vec::from_iter(self.rings.firsts().range(..=self.trimmed).copied());
        let keys_of = |pair: &[BatchNo]| {
            let (ring, used) = (pair[0], (pair[1] - pair[0]).min(self.shape.ring_size.into()));
            (0..used as u32).map(move |index| RingKey { ring, index })
        };
        (firsts[firsts.len() - 1], firsts.windows(2).flat_map(keys_of).collect())
    }

    /// Notes that the rings before `first` have been deleted.
    pub fn note_deleted(&mut self, first: BatchNo) {
        assert!(first <= self.trimmed, "a ring was deleted before its trim");
        self.rings.forget_before(first);
        self.unmade.iter_mut().for_each(|unmade| unmade.retain(|key| key.ring >= first));
    }

    /// How many more slots could be cut with the keys that a majority of the buckets has. Each needs its
    /// own, and those of a whole window after it.
    pub fn spare_keys(&self) -> u64 {
        let mut ready = self.rings.ready;
        ready.sort_unstable();
        let end = ready[MOST_WAL_BUCKETS - majority_of(self.shape.buckets)];
        end.0.saturating_sub(self.next_slot().0 + u64::from(self.shape.window))
    }

    pub fn has_keys(&self) -> bool {
        self.spare_keys() > 0
    }

    fn key(&self, slot: BatchNo) -> RingKey {
        self.rings.key(slot).expect("the slot's key is chosen, and its ring is not trimmed")
    }

    fn advance_ready(&mut self) {
        for bucket in 0..self.shape.buckets {
            let mut ready = self.rings.ready[bucket].max(self.durable);
            while ready < self.rings.chosen && !self.unmade[bucket].contains(&self.key(ready)) {
                ready = ready + 1;
            }
            self.rings.ready[bucket] = ready;
        }
    }
}

/// Batches.
impl WriterProtocol {
    /// The first batch that may not be acknowledged or shown.
    pub fn durable(&self) -> BatchNo {
        self.durable
    }

    /// The first batch that no landed object holds.
    pub fn landed(&self) -> BatchNo {
        let is_unlanded = |it| matches!(it, PendingBatch::Unsafe { landed: None, .. });
        self.pending_where(is_unlanded).next().unwrap_or(self.next_slot())
    }

    /// How many landed objects make a batch durable.
    pub fn required_copies(&self) -> usize {
        1 + usize::from(self.shape.has_two_objects)
    }

    pub fn next_slot(&self) -> BatchNo {
        self.durable + self.pending.len() as u64
    }

    /// Whether a batch that is not empty has yet to become durable.
    pub fn is_awaited(&self) -> bool {
        self.durable < self.awaited_end
    }

    /// The batches that one more copy would bring nearer to being durable, oldest first.
    pub fn worth_carrying(&self) -> impl Iterator<Item = BatchNo> {
        self.pending_where(|batch| batch != PendingBatch::Safe)
    }

    /// Those of them that one slow object can be holding up.
    pub fn worth_rescuing(&self) -> impl Iterator<Item = BatchNo> {
        self.worth_carrying().take(self.required_copies())
    }

    /// The batches that the next object carries in any case. They would not be durable even if every object
    /// that is on its way were to land.
    pub fn must_carry(&self) -> impl Iterator<Item = BatchNo> {
        let required = self.required_copies();
        let lacks_copy =
            move |it| matches!(it, PendingBatch::Unsafe { copies, .. } if copies < required);
        self.pending_where(lacks_copy).take(MOST_REQUIRED_COPIES)
    }

    /// Whether somebody waits for a batch that needs a further slot to be cut.
    pub fn needs_carrier(&self) -> bool {
        self.must_carry().any(|batch| batch < self.awaited_end)
    }

    /// Whether the last batches that are not empty are durable, and no object says so.
    pub fn has_unstated_end(&self) -> bool {
        !self.is_awaited() && self.stated_durable < self.awaited_end
    }

    /// Whether the window has room for the next slot.
    pub fn has_room(&self) -> bool {
        self.pending.len() < self.shape.window.into()
    }

    pub fn may_cut(&self) -> bool {
        self.has_room() && self.has_keys()
    }

    /// Cuts the next slot. Its object holds a new batch, the batches that it [must carry](Self::must_carry), and
    /// those of the others that are [worth carrying](Self::worth_carrying) for which `carry` is true.
    pub fn cut(&mut self, is_empty: bool, mut carry: impl FnMut(BatchNo) -> bool) -> CutSlot {
        assert!(self.has_room(), "a slot past the window could not be fenced");
        assert!(self.has_keys(), "a sealer would take keys that were never made for lost ones");
        let (slot, durable) = (self.next_slot(), self.durable);
        let required = Vec::from_iter(self.must_carry());
        let mut covers = Vec::from_iter(self.worth_carrying());
        covers.retain(|batch| required.contains(batch) || carry(*batch));
        covers.push(slot);
        self.pending.push_back(PendingBatch::Unsafe { copies: 0, landed: None });
        self.count_copies(&covers, |copies| copies + 1);
        if !is_empty {
            self.awaited_end = slot + 1;
        }
        self.stated_durable = durable;
        // A sealer reports the loss of any batch that is stated, so none is stated while it has one copy.
        let landed = durable;
        CutSlot { slot, key: self.key(slot), durable, landed, rings: self.rings.clone(), covers }
    }

    /// Notes that a majority of the buckets has taken the slot's object. Saying so twice changes nothing.
    pub fn note_landed(&mut self, cut: &CutSlot) {
        assert!(cut.slot < self.next_slot(), "an object landed before it was cut");
        for &batch in cut.covers.iter().filter(|&&batch| batch >= self.durable) {
            let batch = &mut self.pending[(batch - self.durable) as usize];
            if let PendingBatch::Unsafe { landed, .. } = batch
                && (*landed.get_or_insert(cut.slot) != cut.slot || !self.shape.has_two_objects)
            {
                *batch = PendingBatch::Safe;
            }
        }
        while self.pending.pop_front_if(|batch| *batch == PendingBatch::Safe).is_some() {
            self.durable = self.durable + 1;
        }
        self.advance_ready();
    }

    /// Notes, once, that the slot's object will never land. Later objects make up for its copies.
    pub fn note_spoiled(&mut self, cut: &CutSlot) {
        self.count_copies(&cut.covers, |copies| copies - 1);
    }

    fn count_copies(&mut self, batches: &[BatchNo], count: impl Fn(usize) -> usize) {
        for (number, batch) in (self.durable.0..).map(BatchNo).zip(&mut self.pending) {
            if let PendingBatch::Unsafe { copies, .. } = batch
                && batches.contains(&number)
            {
                *copies = count(*copies);
            }
        }
    }

    fn pending_where(
        &self,
        is_meant: impl Fn(PendingBatch) -> bool,
    ) -> impl Iterator<Item = BatchNo> {
        let numbered = (self.durable.0..).map(BatchNo).zip(&self.pending);
        numbered.filter_map(move |(number, &batch)| is_meant(batch).then_some(number))
    }
}
