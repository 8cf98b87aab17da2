//! The names of producers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The name that a client gives an idempotent producer. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProducerId(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("use a producer ID of 1 to {} bytes", ProducerId::MAX_BYTES)]
pub struct BadProducerId;

impl ProducerId {
    pub const MAX_BYTES: usize = 256;

    pub fn new(id: &str) -> Result<Self, BadProducerId> {
        (1..=Self::MAX_BYTES).contains(&id.len()).then(|| Self(id.into())).ok_or(BadProducerId)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}
