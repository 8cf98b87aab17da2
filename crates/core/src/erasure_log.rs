//! The *erasure log*: a stream of the cluster's own that tells a restore what has been erased.
//!
//! Each record is a row of [`ErasureMark`]s. A mark stands for a name or a prefix that a client has asked to
//! erase, whether or not a stream had it then: a backup may have streams that were deleted before the erasure.
//! Or it stands for one stream, whose name a newer stream may have taken.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{HashSeed, StreamId, StreamName, stand_in};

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
        Self::new(seed, &format!("{}\0{id}", stand_in::name_for(name, seed)))
    }

    /// The marks for all names [within](StreamName::is_within) `prefix`.
    pub fn of_prefix(seed: HashSeed, prefix: &str) -> impl Iterator<Item = Self> {
        let folder = (!prefix.ends_with('/')).then(|| Self::new(seed, &format!("{prefix}/")));
        folder.into_iter().chain([Self::new(seed, prefix)])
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

    fn new(HashSeed(seed): HashSeed, text: &str) -> Self {
        let keyed = Sha256::new_with_prefix(NAME).chain_update(seed.to_le_bytes());
        Self(*keyed.chain_update(text).finalize().first_chunk().expect("a digest has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mark_of_a_name_never_changes() {
        let mark = ErasureMark::of_name(HashSeed(7), &StreamName::new("users/42").unwrap());
        assert_eq!(u128::from_be_bytes(mark.0), 0x64de3ab9e0697c77ca2719e597b3755c);
    }
}
