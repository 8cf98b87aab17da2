//! When each of a name's [kept streams](super::kept) has been deleted, in this life and in earlier ones.
//!
//! An undo takes its deletion off the name's list, and a further deletion puts the stream at the list's end. Yet an undo
//! of all that has gone since some time must choose the same stream as before. So each kept stream also notes the
//! deletions of the name that came before its own. A deletion that none notes came after all of theirs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{StreamId, Timestamp};

/// In the order of their times.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeletionHistory(BTreeSet<(Timestamp, StreamId)>);

impl DeletionHistory {
    /// A kept stream notes only so many of the earliest deletions.
    const MOST_NOTED: usize = 8;

    pub(super) fn add(&mut self, stream: StreamId, deleted: Timestamp, mut noted: Self) {
        self.0.append(&mut noted.0);
        self.0.insert((deleted, stream));
    }

    /// What is worth noting, if only the streams that are `wanted` can come back.
    pub(super) fn to_note(&self, wanted: impl Fn(StreamId) -> bool) -> Self {
        Self(self.0.iter().filter(|(_, id)| wanted(*id)).take(Self::MOST_NOTED).copied().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The stream's first deletion at the time `since` or later.
    pub fn first_of(&self, stream: StreamId, since: Timestamp) -> Option<Timestamp> {
        self.0.iter().find(|&&(time, id)| id == stream && time >= since).map(|&(time, _)| time)
    }
}
