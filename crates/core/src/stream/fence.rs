//! The producers that a restored stream takes over from its backup.
//!
//! A saved producer is *fenced*: the restored stream refuses all of its epochs so far. To take over its counters
//! instead would be unsafe. A producer that began again at counter 0, as it may in a new stream, would be told that its
//! append is a duplicate, and the record would vanish.

use serde::{Deserialize, Deserializer, Serialize};

use super::limited_list::LimitedList;
use crate::producer_id::ProducerId;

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

impl ProducerFence {
    /// The most in one op.
    pub const MAX_PER_OP: usize = 1000;

    /// About the memory that they take.
    pub fn bytes_of(fences: &[Self]) -> usize {
        fences.iter().map(|it| size_of::<Self>() + it.producer.as_str().len()).sum()
    }
}

pub(super) fn fences<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<ProducerFence>, D::Error> {
    let size =
        |it: &ProducerFence| (it.producer.as_str().len() <= ProducerId::MAX_BYTES).then_some(1);
    from.deserialize_seq(LimitedList(ProducerFence::MAX_PER_OP, size))
}
