//! Salts, by which an offset names the history of its stream.
//!
//! A snapshot that is put back looks just like a power loss, and the stream then gives its next numbers to other
//! records. Nothing can notice that. So each owner draws a random salt when its node epoch begins, and adds that salt to
//! the tags of the offsets that its own writes create. The history that goes on from a snapshot has only new owners.
//!
//! A stream remembers how far it had got under each salt. An offset with a salt is valid up to that point, since
//! whoever has had it has had the same records. A restart changes no offset, and an idle stream costs nothing.
//!
//! | The offset has | It is valid |
//! |---|---|
//! | A salt that the stream knows | Up to the end of that salt's last range |
//! | Any other salt | Only as far as the stream has forgotten or lost some of its salts |
//! | No salt | Always. Release 0.3.0's Rust client makes such offsets by itself. |

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Seq;

/// A number that one owner adds to the tags of the offsets that it creates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Salt(NonZeroU32);

impl Salt {
    /// Two owners draw the same salt once in this many times. More salts would make it likelier that the tag of
    /// another stream passes for a forgotten salt, which has about the same chance now.
    pub const LIMIT: u32 = 1 << 20;

    pub fn new(random: u64) -> Self {
        let above_least = random % u64::from(Self::LIMIT - 1);
        Self(NonZeroU32::MIN.saturating_add(above_least as u32))
    }
}

impl From<Salt> for u32 {
    fn from(salt: Salt) -> Self {
        salt.0.get()
    }
}

impl TryFrom<u32> for Salt {
    type Error = &'static str;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        NonZeroU32::new(number).filter(|_| number < Self::LIMIT).map(Self).ok_or("that is no salt")
    }
}

/// The offsets with the numbers from `first` to `last`, both included, which all have one salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SaltRange {
    pub first: Seq,
    pub last: Seq,
    pub salt: Salt,
}

/// The salts of some of a stream's offsets, as ranges in the order of their numbers. An offset outside the
/// ranges is given out without a salt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedSalts", into = "EncodedSalts")]
pub struct Salts {
    /// Shared, since every answer takes a copy and only a new owner adds to these. It is never empty.
    earlier: Option<Arc<Vec<SaltRange>>>,
    latest: Option<SaltRange>,
}

impl Salts {
    /// A stream forgets a range once this many others have followed it.
    pub const MAX_RANGES: usize = 64;

    pub fn is_empty(&self) -> bool {
        self.latest.is_none()
    }

    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = SaltRange> {
        self.earlier.iter().flat_map(|earlier| earlier.iter().copied()).chain(self.latest)
    }

    /// The salt of the offset with this number.
    pub fn at(&self, seq: Seq) -> Option<Salt> {
        let range = self.ranges().rfind(|it| it.first <= seq)?;
        (seq <= range.last).then_some(range.salt)
    }

    /// The numbers among these whose offsets have another salt than the next number's, in order.
    pub fn boundaries(&self, numbers: Range<Seq>) -> impl Iterator<Item = Seq> {
        let edges =
            self.ranges().flat_map(|it| [it.first.0.checked_sub(1).map(Seq), Some(it.last)]);
        let mut previous = None;
        edges
            .flatten()
            .filter(move |&seq| previous.replace(seq) != Some(seq) && numbers.contains(&seq))
    }

    /// Whether an offset with this salt and number is known to be valid.
    pub fn cover(&self, salt: Salt, seq: Seq) -> bool {
        self.ranges().any(|it| it.salt == salt && seq <= it.last)
    }

    /// A salt that is valid for every number that the stream has reached.
    pub fn latest(&self) -> Option<Salt> {
        self.latest.map(|it| it.salt)
    }

    /// Adds a range, in place of whatever was known from its beginning on.
    pub fn add(&mut self, mut newer: SaltRange) {
        while let Some(mut latest) = self.latest {
            if latest.salt == newer.salt && newer.first <= latest.last + 1 {
                newer.first = newer.first.min(latest.first);
                if latest.first == newer.first {
                    break;
                }
            } else if latest.first < newer.first {
                latest.last = latest.last.min(Seq(newer.first.0 - 1));
                let earlier = Arc::make_mut(self.earlier.get_or_insert_default());
                earlier.push(latest);
                if earlier.len() == Self::MAX_RANGES {
                    earlier.remove(0);
                }
                break;
            }
            self.latest = self.earlier.as_mut().and_then(|earlier| Arc::make_mut(earlier).pop());
            self.earlier.take_if(|earlier| earlier.is_empty());
        }
        self.latest = Some(newer);
    }

    pub fn absorb(&mut self, newer: &Self) {
        newer.ranges().for_each(|range| self.add(range));
    }

    /// Forgets the ranges that end before `first`, but for the latest.
    pub fn trim(&mut self, first: Seq) {
        if let Some(earlier) = self.earlier.as_mut().filter(|earlier| earlier[0].last < first) {
            Arc::make_mut(earlier).retain(|it| first <= it.last);
            self.earlier.take_if(|earlier| earlier.is_empty());
        }
    }

    /// The salts of the offsets from `first` to `last`.
    pub fn within(&self, first: Seq, last: Seq) -> Self {
        // Nearly every acknowledgement has just the latest salt.
        if let Some(latest) = self.latest.filter(|it| it.first <= first && last <= it.last)
            && first <= last
        {
            return Self { earlier: None, latest: Some(SaltRange { first, last, ..latest }) };
        }
        let reaching = self.ranges().rev().take_while(|it| first <= it.last).count();
        let skipped = self.earlier.as_ref().map_or(0, |earlier| earlier.len()) + 1 - reaching;
        let overlapping = self.ranges().skip(skipped).take_while(|it| it.first <= last);
        overlapping
            .map(|it| SaltRange { first: it.first.max(first), last: it.last.min(last), ..it })
            .collect()
    }

    /// What a stream that has these salts, and ends at `next`, accepts. Without any salt it has given none out, unless it
    /// `has_lost_changes`.
    pub fn ends(&self, next: Seq, has_lost_changes: bool) -> impl Iterator<Item = SaltEnd> {
        // The last number that no range covers.
        let mut uncovered = (!self.is_empty() || has_lost_changes).then_some(next);
        for range in self.ranges().rev() {
            if uncovered.is_some_and(|seq| seq <= range.last) {
                uncovered = range.first.0.checked_sub(1).map(Seq);
            }
        }
        let known = self.ranges().rev().map(|it| SaltEnd { salt: Some(it.salt), last: it.last });
        known.chain(uncovered.map(|last| SaltEnd { salt: None, last }))
    }
}

impl FromIterator<SaltRange> for Salts {
    fn from_iter<T: IntoIterator<Item = SaltRange>>(ranges: T) -> Self {
        let mut salts = Self::default();
        ranges.into_iter().for_each(|range| salts.add(range));
        salts
    }
}

/// For each range, how far it begins after the end of the one before, how much later it ends, and its salt.
#[derive(Serialize, Deserialize)]
struct EncodedSalts(SmallVec<[(u64, u64, Salt); 1]>);

impl From<Salts> for EncodedSalts {
    fn from(salts: Salts) -> Self {
        let mut end = Seq(0);
        let relative = |SaltRange { first, last, salt }| {
            (first - std::mem::replace(&mut end, last), last - first, salt)
        };
        Self(salts.ranges().map(relative).collect())
    }
}

impl From<EncodedSalts> for Salts {
    fn from(EncodedSalts(ranges): EncodedSalts) -> Self {
        let mut last = Seq(0);
        let absolute = |(gap, length, salt)| {
            let first = last + gap;
            last = first + length;
            SaltRange { first, last, salt }
        };
        ranges.into_iter().map(absolute).collect()
    }
}

/// Says that offsets with this salt, or with any if it is `None`, are valid up to the number `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SaltEnd {
    pub salt: Option<Salt>,
    pub last: Seq,
}

impl SaltEnd {
    pub fn covers(self, salt: Salt, seq: Seq) -> bool {
        seq <= self.last && self.salt.is_none_or(|known| known == salt)
    }

    /// A bounded list that covers all that `ends` do.
    pub fn summarize(ends: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut by_salt = BTreeMap::<Option<Salt>, Seq>::new();
        for Self { salt, last } in ends {
            by_salt.entry(salt).and_modify(|end| *end = last.max(*end)).or_insert(last);
        }
        let mut any = by_salt.remove(&None);
        let mut known = Vec::from_iter(by_salt.into_iter().map(|(salt, last)| Self { salt, last }));
        known.sort_by_key(|end| std::cmp::Reverse(end.last));
        any = any.max(known.get(Salts::MAX_RANGES).map(|forgotten| forgotten.last));
        known.retain(|end| any < Some(end.last));
        known.extend(any.map(|last| Self { salt: None, last }));
        known
    }
}

/// A message whose salts are no part of its own bytes, which release 0.3.0 must go on reading. They are sent beside it.
pub trait Salted {
    fn salts(&self) -> Option<&Salts>;

    fn salts_mut(&mut self) -> Option<&mut Salts>;

    fn restore_salts(&mut self, salts: Salts) {
        if let Some(own) = self.salts_mut() {
            *own = salts;
        }
    }
}

impl<T: Salted, E> Salted for Result<T, E> {
    fn salts(&self) -> Option<&Salts> {
        self.as_ref().ok()?.salts()
    }

    fn salts_mut(&mut self) -> Option<&mut Salts> {
        self.as_mut().ok()?.salts_mut()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn each_number_has_the_salt_that_it_was_last_given(
            added in vec((0u64..20, 0u64..6, 0u64..3), 0..12),
            (from, length) in (0u64..26, 0u64..8),
        ) {
            let (mut salts, mut plain) = (Salts::default(), Vec::new());
            for (first, length, salt) in added {
                let salt = Salt::new(salt);
                salts.add(SaltRange { first: Seq(first), last: Seq(first + length), salt });
                plain.resize(first as usize, None);
                plain.extend((0..=length).map(|_| Some(salt)));
            }
            let part = salts.within(Seq(from), Seq(from + length));
            for seq in 0..26 {
                let expected = plain.get(seq as usize).copied().flatten();
                prop_assert_eq!(salts.at(Seq(seq)), expected);
                let is_within = (from..=from + length).contains(&seq);
                prop_assert_eq!(part.at(Seq(seq)), expected.filter(|_| is_within));
            }
            let numbers = from..from + length;
            let changes = numbers.clone().map(Seq).filter(|&it| salts.at(it) != salts.at(it + 1));
            let boundaries = salts.boundaries(Seq(numbers.start)..Seq(numbers.end));
            prop_assert_eq!(Vec::from_iter(boundaries), Vec::from_iter(changes));
            let mut bytes = Vec::new();
            codec::encode(&salts, &mut bytes);
            prop_assert_eq!(codec::decode(&bytes), Ok(salts));
        }
    }
}
