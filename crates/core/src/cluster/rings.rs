//! Which key each slot of a write-ahead log (WAL) uses.
//!
//! A *ring* is a set of keys that slots take in turn, lap after lap. It is named by its first slot, and
//! serves every slot up to the first of the next ring. `docs/commit-protocol.md` says why.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::BatchNo;

/// The most buckets that a WAL is written to.
pub const MOST_WAL_BUCKETS: usize = 3;

/// One key of a WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RingKey {
    /// The first slot of its ring.
    pub ring: BatchNo,
    pub index: u32,
}

impl RingKey {
    /// The slot that uses this key in its ring's first lap.
    pub fn first_slot(self) -> BatchNo {
        self.ring + u64::from(self.index)
    }
}

/// What a writer states about its keys, whenever it states a durable prefix. A writer never takes a
/// choice back, so any two of its statements can be [merged](Self::merge).
///
/// The default stands for a WAL [of an earlier release](Self::is_earlier).
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rings {
    /// How many keys each ring has.
    size: u32,
    /// The first slot of each ring that has not been deleted.
    firsts: BTreeSet<BatchNo>,
    /// The first slot whose key is not fixed yet. A new ring may begin at any slot from here on.
    pub chosen: BatchNo,
    /// Each bucket has had the key of every slot from the stated prefix up to this one. A key that is
    /// missing before it has been lost. One that is missing from it on may never have been made.
    pub ready: [BatchNo; MOST_WAL_BUCKETS],
    /// Whether a batch is acknowledged only once two objects hold it. Earlier releases also
    /// acknowledged a batch that one object held and a second stated.
    pub has_two_objects: bool,
}

impl Rings {
    /// The rings of a WAL that has no key yet. Those of its first `window` are chosen from the start.
    pub fn new(size: u32, window: u16, has_two_objects: bool) -> Self {
        assert!(size > window.into(), "a ring must be larger than the window");
        let (firsts, chosen) = ([BatchNo(0)].into(), BatchNo(window.into()));
        Self { size, firsts, chosen, ready: Default::default(), has_two_objects }
    }

    /// Whether the WAL has no rings, but a key of its own for each slot, as in formats 6 to 9.
    pub fn is_earlier(&self) -> bool {
        self.size == 0
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// The first slot of each ring.
    pub fn firsts(&self) -> &BTreeSet<BatchNo> {
        &self.firsts
    }

    /// `None` if the slot's key is not chosen yet, or its ring has been deleted.
    pub fn key(&self, slot: BatchNo) -> Option<RingKey> {
        let &ring = self.firsts.range(..=slot).next_back().filter(|_| slot < self.chosen)?;
        Some(RingKey { ring, index: (slot - ring).checked_rem(self.size.into())? as u32 })
    }

    /// Adds what another statement of the same writer says.
    pub fn merge(&mut self, other: &Self) {
        self.size = self.size.max(other.size);
        self.has_two_objects |= other.has_two_objects;
        self.firsts.extend(&other.firsts);
        self.chosen = self.chosen.max(other.chosen);
        self.ready = std::array::from_fn(|bucket| self.ready[bucket].max(other.ready[bucket]));
    }

    /// What follows from the rings in the cluster map, and a `prefix` that the database has beside them:
    /// a trim point, or the end of a finished WAL.
    ///
    /// The map names every ring that had begun when such a prefix was committed. The writer had cut the
    /// slot before the prefix, and so had a whole `window` of keys ready beyond it. If there are several
    /// `buckets`, that does not tell which of them had the keys.
    pub fn with_committed(mut self, prefix: BatchNo, window: u16, buckets: usize) -> Self {
        if !self.is_earlier() && prefix > BatchNo(0) {
            let end = prefix + u64::from(window);
            self.chosen = self.chosen.max(end);
            if buckets <= 1 {
                self.ready[0] = self.ready[0].max(end);
            }
        }
        self
    }

    /// Begins a ring at the first slot whose key is not chosen yet.
    pub fn begin_ring(&mut self) {
        self.firsts.insert(self.chosen);
    }

    /// Forgets the rings that begin before `first`, which have been deleted.
    pub fn forget_before(&mut self, first: BatchNo) {
        assert!(self.firsts.contains(&first), "a ring that is in use would be forgotten");
        self.firsts = self.firsts.split_off(&first);
    }
}
