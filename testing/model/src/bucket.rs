//! The slots of the epoch, and what may be in them.

use std::fmt;
use std::ops::{BitOr, Range};

pub const SLOTS: u8 = 8;

/// Numbers of batches, of slots or of buckets.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub fn of(number: u8) -> Self {
        Self(1 << number)
    }

    pub fn span(range: Range<u8>) -> Self {
        range.map(Self::of).fold(Self::default(), Self::bitor)
    }

    pub fn has(self, number: u8) -> bool {
        self.includes(Self::of(number))
    }

    pub fn includes(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |&subset| self.includes(subset))
    }

    /// The first number that is missing. Of a set of batches, this is `d`.
    pub fn prefix(self) -> u8 {
        self.0.trailing_ones() as u8
    }
}

impl BitOr for Set {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries((0..SLOTS).filter(|&number| self.has(number))).finish()
    }
}

/// What the writer sends to a slot, the same in every attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Object {
    pub batches: Set,
    /// The writer's `d` when it made the object.
    pub stated: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Slot {
    #[default]
    Absent,
    /// The writer's object for this slot, whole.
    Data,
    /// A fence or a torn upload. Either takes the slot and covers nothing.
    Void,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bucket([Slot; SLOTS as usize]);

impl Bucket {
    pub fn get(&self, slot: u8) -> Slot {
        self.0[usize::from(slot)]
    }

    pub fn set(&mut self, slot: u8, content: Slot) {
        self.0[usize::from(slot)] = content;
    }

    pub fn is_taken(&self, slot: u8) -> bool {
        self.get(slot) != Slot::Absent
    }

    /// The slots that are taken, in order.
    pub fn list(&self) -> impl DoubleEndedIterator<Item = u8> {
        (0..SLOTS).filter(|&slot| self.is_taken(slot))
    }
}
