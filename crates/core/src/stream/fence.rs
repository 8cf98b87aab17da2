//! The producers that a restored stream takes over from its backup.
//!
//! A saved producer is *fenced*: the restored stream refuses all of its epochs so far. To take over its counters
//! instead would be unsafe. A producer that began again at counter 0, as it may in a new stream, would be told that its
//! append is a duplicate, and the record would vanish. A saved key is taken over as it is, since it names one append for good.

use serde::{Deserialize, Deserializer, Serialize};

use super::key::{KeyUse, is_key_epoch};
use super::limited_list::LimitedList;
use super::producer::ProducerState;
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
    /// The first epoch in which it may append, or a key's own.
    pub epoch: u64,
    pub key_use: Option<KeyUse>,
}

impl ProducerFence {
    /// The most in one op.
    pub const MAX_PER_OP: usize = 1000;

    pub fn of(producer: &ProducerId, saved: &ProducerState) -> Self {
        let key_use = saved.key_use();
        let epoch = if key_use.is_some() { saved.epoch() } else { saved.first_unused_epoch() };
        Self { producer: producer.clone(), epoch, key_use }
    }

    /// The producer's state in the restored stream.
    pub(super) fn state(&self) -> ProducerState {
        match self.key_use {
            Some(used) => ProducerState::of_key(self.epoch, used),
            None => ProducerState::claimed(self.epoch),
        }
    }

    fn is_valid(&self) -> bool {
        self.producer.as_str().len() <= ProducerId::MAX_BYTES
            && self.key_use.is_none_or(|it| is_key_epoch(self.epoch) && it.first.0 < 1 << 62)
    }

    /// About the memory that they take.
    pub fn bytes_of(fences: &[Self]) -> usize {
        fences.iter().map(|it| size_of::<Self>() + it.producer.as_str().len()).sum()
    }
}

pub(super) fn fences<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<ProducerFence>, D::Error> {
    let size = |it: &ProducerFence| it.is_valid().then_some(1);
    from.deserialize_seq(LimitedList(ProducerFence::MAX_PER_OP, size))
}
