//! The *erasure log*: a stream of the cluster's own that tells a restore what has been erased.
//!
//! Each record is a row of [`ErasureMark`]s. A mark stands for a name or a prefix that a client has asked to
//! erase, whether or not a stream had it then: a backup may have streams that were deleted before the erasure.
//! Or it stands for one stream, whose name a newer stream may have taken. [`LoggedMarks`] has the rules.
//!
//! Names have no zero byte, so the texts of the other kinds of mark are no names. Release 0.2.0 passes over them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{HashSeed, StreamId, StreamName, Timestamp, stand_in};

pub const NAME: &str = "_freshet/erasures";

pub fn name() -> StreamName {
    StreamName::new(NAME).expect("it is a constant")
}

/// A keyed hash of a name, a stream, or a prefix that ends in `/`. So the log keeps no name of what it has erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ErasureMark(pub [u8; 16]);

impl ErasureMark {
    pub fn of_name(seed: HashSeed, name: &StreamName) -> Self {
        Self::new(seed, name.as_str())
    }

    /// The mark of one stream or stand-in, and of no other with its name.
    pub fn of_stream(seed: HashSeed, name: &StreamName, id: StreamId) -> Self {
        // A plan may know only as much of a long name as its stand-in's name has.
        Self::new(seed, format!("{}\0{id}", stand_in::name_for(name, seed)))
    }

    /// The marks for all names [within](StreamName::is_within) `prefix`.
    ///
    /// If it ends in a colon, as no ID does, they also cover all names that begin with it. A stored stream with
    /// such a name refuses the erasure, so the others have been deleted, and were meant to go.
    pub fn of_prefix(seed: HashSeed, prefix: &str) -> impl Iterator<Item = Self> {
        let stem = prefix.ends_with(':').then(|| Self::of_stem(seed, prefix));
        let folder = (!prefix.ends_with('/')).then(|| Self::new(seed, format!("{prefix}/")));
        folder.into_iter().chain([Self::new(seed, prefix)]).chain(stem)
    }

    fn of_stem(seed: HashSeed, stem: &str) -> Self {
        Self::new(seed, format!("\0stem\0{stem}"))
    }

    /// The marks for the names within `prefix` that sort after `after`, which begins with it.
    ///
    /// A hash keeps no order. So these are the nodes of a trie: one mark for each beginning of `after`, and one for its end.
    pub fn of_range(seed: HashSeed, prefix: &str, after: &StreamName) -> Vec<Self> {
        let path = [&after.as_str().as_bytes()[prefix.len()..], b"\0"].concat();
        (0..=path.len()).map(|end| Self::of_trie_node(seed, prefix, &path[..end])).collect()
    }

    fn of_trie_node(seed: HashSeed, prefix: &str, path: &[u8]) -> Self {
        Self::new(seed, [b"\0after\0", prefix.as_bytes(), b"\0", path].concat())
    }

    /// Says that a full page of an erasure has ended with this name. It covers nothing.
    pub fn of_page_end(seed: HashSeed, name: &StreamName) -> Self {
        Self::new(seed, format!("\0page\0{name}"))
    }

    /// Begins each record of the request with this description, and of its repeats. It covers nothing.
    pub fn of_request(seed: HashSeed, description: &str) -> Self {
        Self::new(seed, format!("\0request\0{description}"))
    }

    /// Says that the records which begin with this mark do not cover the stream with this `id`.
    pub fn sparing(self, seed: HashSeed, id: StreamId) -> Self {
        Self::new(seed, [format!("\0spared\0{id}\0").as_bytes(), &self.0].concat())
    }

    /// The marks of which any shows that this name has been erased.
    pub fn covering(seed: HashSeed, name: &StreamName) -> impl Iterator<Item = Self> {
        let name = name.as_str();
        let ends = name.match_indices('/').map(|(at, _)| at + 1).chain([name.len()]);
        ends.map(move |end| Self::new(seed, &name[..end]))
    }

    pub fn in_record(body: &[u8]) -> impl Iterator<Item = Self> {
        body.as_chunks().0.iter().copied().map(Self)
    }

    fn new(HashSeed(seed): HashSeed, text: impl AsRef<[u8]>) -> Self {
        let keyed = Sha256::new_with_prefix(NAME).chain_update(seed.to_le_bytes());
        Self(*keyed.chain_update(text).finalize().first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The marks of some records. Each is kept with the first mark of its record, and with the time before which a stream
/// must have been last changed to be covered.
#[derive(Default)]
pub struct LoggedMarks(BTreeMap<(ErasureMark, ErasureMark), Timestamp>);

impl LoggedMarks {
    pub fn add(&mut self, record: &[ErasureMark], at: Timestamp) {
        for &mark in record {
            let latest = self.0.entry((mark, record[0])).or_default();
            *latest = at.max(*latest);
        }
    }

    /// Whether the stream with this `name` and `id` has been erased since it was last `changed`.
    pub fn cover(
        &self,
        seed: HashSeed,
        name: &StreamName,
        id: StreamId,
        changed: Timestamp,
    ) -> bool {
        let stems = name.as_str().match_indices(':').map(|(at, _)| &name.as_str()[..=at]);
        let marks = ErasureMark::covering(seed, name)
            .chain(stems.map(|stem| ErasureMark::of_stem(seed, stem)))
            .chain([ErasureMark::of_stream(seed, name, id)])
            .chain(self.ranges_with(seed, name.as_str()));
        marks
            .flat_map(|mark| self.records_with(mark))
            .any(|(first, at)| changed < at && !self.has(first.sparing(seed, id)))
    }

    fn records_with(&self, mark: ErasureMark) -> impl Iterator<Item = (ErasureMark, Timestamp)> {
        let records = self.0.range((mark, ErasureMark([0; _]))..=(mark, ErasureMark([u8::MAX; _])));
        records.map(|(&(_, first), &at)| (first, at))
    }

    fn has(&self, mark: ErasureMark) -> bool {
        self.records_with(mark).next().is_some()
    }

    /// The marks of which any shows a [range](ErasureMark::of_range) with this name: the nodes that branch off the name's
    /// path through a trie, towards lower bytes.
    fn ranges_with(&self, seed: HashSeed, name: &str) -> Vec<ErasureMark> {
        let mut marks = Vec::new();
        for end in name.match_indices('/').flat_map(|(at, _)| [at, at + 1]) {
            let (prefix, path) = (&name[..end], &name.as_bytes()[end..]);
            let node = |path: &[u8]| ErasureMark::of_trie_node(seed, prefix, path);
            for at in (0..path.len()).take_while(|&at| self.has(node(&path[..at]))) {
                marks.extend((0..path[at]).map(|lower| node(&[&path[..at], &[lower]].concat())));
            }
        }
        marks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_covers_just_the_names_within_its_prefix_that_sort_after_its_start() {
        let names = ["u", "u!", "u/a", "u/a/b", "u/ab", "u/b", "u/é", "u2/z", "v/z"];
        let names = names.map(|name| StreamName::new(name).unwrap());
        for prefix in ["u", "u/", "u/a"] {
            for after in names.iter().filter(|it| it.as_str().starts_with(prefix)) {
                let mut logged = LoggedMarks::default();
                logged.add(&ErasureMark::of_range(HashSeed(7), prefix, after), Timestamp(1));
                for name in &names {
                    let is_covered = logged.cover(HashSeed(7), name, <_>::default(), Timestamp(0));
                    assert_eq!(
                        is_covered,
                        name.is_within(prefix) && name > after,
                        "{after} {name}"
                    );
                }
            }
        }
    }

    #[test]
    fn the_mark_of_a_name_never_changes() {
        let mark = ErasureMark::of_name(HashSeed(7), &StreamName::new("users/42").unwrap());
        assert_eq!(u128::from_be_bytes(mark.0), 0x64de3ab9e0697c77ca2719e597b3755c);
    }
}
