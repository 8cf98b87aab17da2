//! Deleted streams that can still be brought back. Only a cluster of version 3 or later has any.
//!
//! A deletion leaves an ordinary tombstone, so the name is free at once. The name's head also lists the deleted stream,
//! and passes that list on to each later stream and tombstone. The runs store the records and producers of every
//! stream in the list. Only an entry of the WAL takes a stream off it, so no compaction depends on a clock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Era, LogPosition, LogicalTime, StreamId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStream {
    pub id: StreamId,
    /// The time of the deletion. It tells one deletion of the stream from another.
    pub deleted: Timestamp,
    /// The first logical time after the deletion.
    pub cleared: LogicalTime,
    /// When it is due to be released.
    pub until: Timestamp,
    /// The subject of the token that has deleted it.
    pub by: Option<String>,
    /// The cluster's [last loss](crate::cluster::ClusterMap::last_loss) before the deletion.
    pub last_loss: Option<LogPosition>,
    /// Its [head](super::StreamHead::of_kept), encoded. Each creation under the name logs the list again.
    pub head: Bytes,
}

impl KeptStream {
    /// A further deletion under the name releases the oldest.
    pub const MAX_PER_NAME: usize = 4;
    pub const MAX_SUBJECT_BYTES: usize = 256;

    /// A loss may have undone its erasure, or taken later records whose numbers only live streams skip. A new era has
    /// changed only the live streams' offsets, and its restore has applied erasures to no others.
    pub fn can_return(&self, now: Timestamp, era: Era, last_loss: Option<LogPosition>) -> bool {
        now < self.until && self.cleared.epoch.era() == era && self.last_loss == last_loss
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.head.len() + self.by.as_ref().map_or(0, String::len)
    }
}

/// What a head has to do with the undoing of deletions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoState {
    /// The name's kept streams, oldest first. They replace those of earlier deltas.
    pub kept: Vec<KeptStream>,
    /// When the head's own stream was last brought back. Its earlier records are in the runs before that.
    pub undeleted: Option<Timestamp>,
}
