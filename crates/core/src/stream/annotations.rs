//! What clients say about a stream beside its records: its metadata, and which record is its latest snapshot.

use serde::{Deserialize, Serialize};

use super::{BadMeta, Meta};
use crate::Seq;

/// A stream's annotations, or a delta to them. Each that is `None` has never been set, or is left as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotations {
    /// All of the metadata, and not a patch, so that an entry can be applied without the stream's earlier state.
    pub meta: Option<Meta>,
    pub snapshot: Option<Seq>,
}

/// What a call asks of its stream's annotations, if its op changes the stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotate {
    /// A patch to [merge](Meta::merge).
    pub meta: Option<Meta>,
    pub snapshot: Option<SnapshotMark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMark {
    /// The first record that the op adds.
    FirstRecord,
    /// The snapshot of a new fork's source. No client may send it.
    Inherited(Seq),
}

impl Annotations {
    pub fn is_empty(&self) -> bool {
        self.meta.is_none() && self.snapshot.is_none()
    }

    pub fn absorb(&mut self, newer: Self) {
        self.meta = newer.meta.or(self.meta.take());
        self.snapshot = newer.snapshot.or(self.snapshot);
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.meta.as_ref().map_or(0, |meta| 16 + meta.as_str().len())
    }

    /// What a fork at `point` asks for, if its source has these annotations and its own request has the `patch`.
    pub fn for_fork(&self, point: Seq, patch: Option<&Meta>) -> Result<Annotate, BadMeta> {
        let meta = match patch {
            Some(patch) => Some(self.meta.clone().unwrap_or_default().merge(patch)?),
            None => self.meta.clone(),
        };
        // No earlier snapshot is on record. All of the history gives the same state, and a reader is told if that is trimmed.
        let inherited = |snapshot| if snapshot < point { snapshot } else { Seq(0) };
        Ok(Annotate { meta, snapshot: self.snapshot.map(inherited).map(SnapshotMark::Inherited) })
    }
}

impl Annotate {
    /// The term of a call that asks for this, if it asks for anything.
    pub fn into_term(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}
