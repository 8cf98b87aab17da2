//! What a restore by prefix leaves in a stream's head, besides its originals and its producers.

use serde::{Deserialize, Serialize};

use super::lineage::MAX_ANCESTRY_BYTES;
use crate::producer_id::ProducerId;
use crate::{Seq, StreamName};

/// A delta, like the head that it is a part of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyState {
    pub goal: Option<RestoreGoal>,
    pub ancestors: Option<AncestorNames>,
}

/// What a restore must have done before any other client may append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreGoal {
    /// The restore's own.
    pub producer: ProducerId,
    /// The saved stream's tail.
    pub end: Seq,
    pub closes: bool,
    /// Whether some of the saved stream's producers have yet to be fenced.
    pub awaits_fences: bool,
}

/// The names whose erasure deletes a stream that no lineage ties to them. Their [stand-ins](crate::stand_in) refer to
/// the stream, and a repair adds those references again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AncestorNames {
    pub names: Vec<StreamName>,
    /// Whether there may be others. If a loss has left only this list, the stream is untraced.
    pub has_unnamed: bool,
}

impl CopyState {
    pub(super) fn absorb(&mut self, newer: Self) {
        self.goal = newer.goal.or(self.goal.take());
        let completeness = |it: &AncestorNames| (!it.has_unnamed, it.names.len());
        self.ancestors =
            self.ancestors.take().into_iter().chain(newer.ancestors).max_by_key(completeness);
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let producer = self.goal.as_ref().map_or(0, |goal| goal.producer.as_str().len());
        size_of::<Self>() + producer + self.ancestors.as_ref().map_or(0, AncestorNames::bytes)
    }
}

impl RestoreGoal {
    /// Whether a stream with this tail falls short of the goal. Only an accepted loss takes an unfinished copy past
    /// the `end`, and its readers are then told that those numbers are lost.
    pub(in crate::stream) fn is_ahead_of(&self, next: Seq, closed: bool) -> bool {
        next < self.end || next == self.end && (self.awaits_fences || self.closes && !closed)
    }
}

impl AncestorNames {
    /// The name of the [unknown ancestor](crate::stand_in::unknown_ancestor).
    pub const UNKNOWN: &str = "_freshet/untraced";

    /// About the memory that a name takes.
    pub fn bytes_of(name: &StreamName) -> usize {
        32 + name.as_str().len()
    }

    pub fn bytes(&self) -> usize {
        self.names.iter().map(Self::bytes_of).sum()
    }

    /// A copy that is no larger than a fork's lineage may be.
    pub fn abridged(&self) -> Self {
        let mut bytes = 0;
        let fits = |name: &&StreamName| {
            bytes += Self::bytes_of(name);
            bytes <= MAX_ANCESTRY_BYTES
        };
        let names = Vec::from_iter(self.names.iter().take_while(fits).cloned());
        Self { has_unnamed: self.has_unnamed || names.len() < self.names.len(), names }
    }
}
