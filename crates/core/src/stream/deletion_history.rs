//! When each of a name's [kept streams](super::kept) has been deleted, in this life and in earlier ones.
//!
//! An undo takes its deletion off the name's list, and a further deletion puts the stream at the list's end. Yet an undo
//! of all that has gone since some time must choose the same stream as before. So each kept stream also notes the
//! deletions of the name that came before its own. A deletion that none notes came after all of theirs.

use serde::{Deserialize, Serialize};

use crate::{StreamId, Timestamp};

/// Oldest first, also within a millisecond.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeletionHistory(Vec<(Timestamp, StreamId)>);

impl DeletionHistory {
    /// A kept stream notes only so many of the earliest deletions.
    const MOST_NOTED: usize = 8;

    /// Adds the next of the name's kept streams, with the deletions that it has `noted`.
    pub(super) fn add(&mut self, stream: StreamId, deleted: Timestamp, noted: Self) {
        for deletion in noted.0.into_iter().chain([(deleted, stream)]) {
            if !self.0.contains(&deletion) {
                self.0.insert(self.0.partition_point(|&(time, _)| time <= deletion.0), deletion);
            }
        }
    }

    /// What is worth noting, if only the streams that are `wanted` can come back.
    pub(super) fn to_note(&self, wanted: impl Fn(StreamId) -> bool) -> Self {
        Self(self.0.iter().filter(|(_, id)| wanted(*id)).take(Self::MOST_NOTED).copied().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The place among these of the stream's first deletion at the time `since` or later.
    pub fn first_of(&self, stream: StreamId, since: Timestamp) -> Option<usize> {
        self.0.iter().position(|&(time, id)| id == stream && time >= since)
    }
}
