//! A stream's source and forks, as its owner reports them.

use serde::{Deserialize, Serialize};

use super::{ForkRef, Lineage};
use crate::StreamId;

/// A stream's source, and some of its forks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relatives {
    pub id: StreamId,
    /// Whether the stream had been deleted, and was stored only for its forks.
    pub is_soft_deleted: bool,
    pub lineage: Option<Lineage>,
    /// The first of the wanted references, in the order of their forks' IDs. A reference is added just
    /// before its fork is created, and is dropped a little after the fork has gone.
    pub fork_refs: Vec<(StreamId, ForkRef)>,
    /// Whether further references follow.
    pub has_more: bool,
}

impl Relatives {
    /// The most references in one answer.
    pub const MAX_FORK_REFS: usize = 1000;
}
