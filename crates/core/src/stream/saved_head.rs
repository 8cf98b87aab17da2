//! What a restore by prefix tells a stream of its saved head.

use serde::{Deserialize, Deserializer, Serialize};

use super::Annotations;
use super::fence::{ProducerFence, fences};
use super::fork::{AncestorNames, StreamAncestry};
use super::limited_list::LimitedList;
use crate::{Offset, Seq, StreamName};

/// The part of a saved head that goes with the import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedHead {
    /// The new stream's [originals](StreamAncestry::originals).
    #[serde(deserialize_with = "originals")]
    pub originals: Vec<Offset>,
    /// The names whose erasure must delete the new stream.
    #[serde(deserialize_with = "ancestors")]
    pub ancestors: Vec<StreamName>,
    pub end: Seq,
    pub closed: bool,
    #[serde(deserialize_with = "fences")]
    pub fences: Vec<ProducerFence>,
    /// Whether [pages](super::FencePage) follow.
    pub has_more_fences: bool,
    pub annotations: Annotations,
}

impl SavedHead {
    /// Room for the old and new names of the deepest fork's ancestors, three times over, however long they are.
    pub const MAX_ANCESTOR_BYTES: usize = 256 << 10;

    /// About the memory that it points to.
    pub fn bytes(&self) -> usize {
        let ancestors: usize = self.ancestors.iter().map(AncestorNames::bytes_of).sum();
        size_of_val(&self.originals[..])
            + self.annotations.bytes()
            + ancestors
            + ProducerFence::bytes_of(&self.fences)
    }
}

/// Refuses more originals than an import may bring.
pub(super) fn originals<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Offset>, D::Error> {
    from.deserialize_seq(LimitedList(StreamAncestry::MAX_ORIGINALS, |_| Some(1)))
}

fn ancestors<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<StreamName>, D::Error> {
    let size = |name: &StreamName| Some(AncestorNames::bytes_of(name));
    from.deserialize_seq(LimitedList(SavedHead::MAX_ANCESTOR_BYTES, size))
}
