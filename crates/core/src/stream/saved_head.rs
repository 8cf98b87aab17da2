//! What a restore by prefix tells a stream of its saved head.
//!
//! A saved producer is *fenced*: the restored stream refuses all of its epochs so far. To take over its counters
//! instead would be unsafe. A producer that began again at counter 0, as it may in a new stream, would be told that its
//! append is a duplicate, and the record would vanish.

use serde::{Deserialize, Deserializer, Serialize, de};

use super::fork::{AncestorNames, StreamAncestry};
use crate::producer_id::ProducerId;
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
    /// Whether [pages](FencePage) follow.
    pub has_more_fences: bool,
}

/// Further producers of a saved stream. Any stream but a copy that waits for them ignores them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencePage {
    /// The producer of the import.
    pub restore: ProducerId,
    #[serde(deserialize_with = "fences")]
    pub fences: Vec<ProducerFence>,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerFence {
    pub producer: ProducerId,
    /// The first epoch in which it may append.
    pub epoch: u64,
}

impl SavedHead {
    /// Room for the old and new names of the deepest fork's ancestors, three times over, however long they are.
    pub const MAX_ANCESTOR_BYTES: usize = 256 << 10;

    /// About the memory that it points to.
    pub fn bytes(&self) -> usize {
        let ancestors: usize = self.ancestors.iter().map(AncestorNames::bytes_of).sum();
        size_of_val(&self.originals[..]) + ancestors + ProducerFence::bytes_of(&self.fences)
    }
}

impl ProducerFence {
    /// The most in one op.
    pub const MAX_PER_OP: usize = 1000;

    /// About the memory that they take.
    pub fn bytes_of(fences: &[Self]) -> usize {
        fences.iter().map(|it| size_of::<Self>() + it.producer.as_str().len()).sum()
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

fn fences<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<ProducerFence>, D::Error> {
    let size =
        |it: &ProducerFence| (it.producer.as_str().len() <= ProducerId::MAX_BYTES).then_some(1);
    from.deserialize_seq(LimitedList(ProducerFence::MAX_PER_OP, size))
}

/// Decodes a list whose items' sizes add up to at most a limit. An item without a size is too large by itself.
struct LimitedList<T>(usize, fn(&T) -> Option<usize>);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for LimitedList<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a list that fits in an import")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let (mut items, mut room) = (Vec::new(), self.0);
        while let Some(item) = list.next_element()? {
            let left = self.1(&item).and_then(|size| room.checked_sub(size));
            room = left.ok_or_else(|| de::Error::invalid_length(items.len() + 1, &self))?;
            items.push(item);
        }
        Ok(items)
    }
}
