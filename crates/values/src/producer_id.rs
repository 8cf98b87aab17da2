//! The names of producers.

use std::cell::RefCell;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::StreamId;

/// The ID of a stream's claims is this, followed by the stream's ID.
const CLAIM_PREFIX: &str = "freshet-claim:";

/// The name that a client gives an idempotent producer. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct ProducerId(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("use a producer ID of 1 to {} bytes", ProducerId::MAX_BYTES)]
pub struct BadProducerId;

thread_local! {
    static LATEST: RefCell<ProducerId> = RefCell::new(ProducerId("".into()));
}

impl ProducerId {
    pub const MAX_BYTES: usize = 256;

    pub fn new(id: &str) -> Result<Self, BadProducerId> {
        (1..=Self::MAX_BYTES).contains(&id.len()).then(|| Self::intern(id)).ok_or(BadProducerId)
    }

    /// The producer as which the holders of this stream's claims append.
    pub fn of_claims(stream: StreamId) -> Self {
        Self(format!("{CLAIM_PREFIX}{stream}").into())
    }

    pub fn is_of_claims(&self) -> bool {
        self.0.starts_with(CLAIM_PREFIX)
    }

    /// Makes an ID that has been checked before, when it was stored or sent.
    ///
    /// It shares the memory of this thread's previous one if the two are equal. A
    /// batch call usually has one producer. A copy of its ID for each append would miss the
    /// processor's cache each time that it is compared, logged, checkpointed and freed.
    pub fn intern(id: &str) -> Self {
        if id.len() > Self::MAX_BYTES {
            return Self(id.into());
        }
        LATEST.with_borrow_mut(|latest| {
            if latest.as_str() != id {
                *latest = Self(id.into());
            }
            latest.clone()
        })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl<'de> Deserialize<'de> for ProducerId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer).map(Self::intern)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn equal_ids_that_are_decoded_in_a_row_share_their_memory() {
        let mut bytes = Vec::new();
        codec::encode(&["a", "a", "b"], &mut bytes);
        let [first, second, other]: [ProducerId; 3] = codec::decode(&bytes).unwrap();
        assert!(Arc::ptr_eq(&first.0, &second.0));
        assert_eq!((second.as_str(), other.as_str()), ("a", "b"));
    }
}
