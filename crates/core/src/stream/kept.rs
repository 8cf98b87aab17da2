//! Deleted streams that can still be brought back.
//!
//! A deletion leaves an ordinary tombstone, so the name is free at once. The name's head also lists the deleted stream,
//! and passes that list on to each later stream and tombstone. The runs store the records and producers of every
//! stream in the list. [The rules](super::undo_rules) say what puts a stream on the list, and what takes it off.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{LogPosition, LogicalTime, StreamId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStream {
    pub id: StreamId,
    /// The time of the deletion. It tells one deletion of the stream from another.
    pub deleted: Timestamp,
    /// The first logical time after the deletion.
    pub cleared: LogicalTime,
    /// When it is due to be released, unless a step of the clock has skipped some of its time.
    pub until: Timestamp,
    /// The subject of the token that has deleted it.
    pub by: Option<String>,
    /// A [`DeletionPlace`], in the form that release 0.4.0 can decode.
    #[serde(rename = "last_loss")]
    pub(super) place: Option<LogPosition>,
    /// Its [head](super::StreamHead::of_kept), encoded, and from the cluster's version 4 on any
    /// [earlier deletions](super::DeletionHistory). Each creation under the name logs the list again.
    pub head: Bytes,
}

impl KeptStream {
    /// A further deletion under the name releases the oldest.
    pub const MAX_PER_NAME: usize = 4;
    pub const MAX_SUBJECT_BYTES: usize = 256;

    pub(super) fn place(&self) -> DeletionPlace {
        match self.place {
            Some(LogPosition(marked)) if marked & DeletionPlace::MARK != 0 => {
                DeletionPlace::At(LogPosition(marked & !DeletionPlace::MARK))
            }
            last_loss => DeletionPlace::AfterLoss(last_loss),
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.head.len() + self.by.as_ref().map_or(0, String::len)
    }
}

/// What is known of a deletion's place among the cluster's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeletionPlace {
    /// The position of its owner's map. Every command up to that came before the deletion.
    At(LogPosition),
    /// Before the cluster's version 4, only the [last loss](crate::cluster::ClusterMap::last_loss) was noted.
    AfterLoss(Option<LogPosition>),
}

impl DeletionPlace {
    /// No position has this bit.
    const MARK: u64 = 1 << 63;

    pub(super) fn encoded(self) -> Option<LogPosition> {
        match self {
            Self::At(position) => Some(LogPosition(position.0 | Self::MARK)),
            Self::AfterLoss(last_loss) => last_loss,
        }
    }
}

/// What a deletion that a user has asked for does not keep. That is its own stream, for every reason but `Oldest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotKept {
    #[error("it was a fork")]
    Fork,
    #[error("it has forks")]
    Source,
    #[error("it was a restore's copy of another stream, or its restore was unfinished")]
    Copy,
    #[error("it was one of the cluster's own streams")]
    Internal,
    #[error("the disk is nearly full")]
    DiskFull,
    #[error("--keep-deleted is zero, or its fixed expiry had passed")]
    NoTime,
    /// The deleted stream is kept, in place of its name's oldest.
    #[error("its name keeps only {} deletions", KeptStream::MAX_PER_NAME)]
    Oldest,
}

impl NotKept {
    /// The reason's name in responses.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Fork => "fork",
            Self::Source => "has_forks",
            Self::Copy => "copy",
            Self::Internal => "internal",
            Self::DiskFull => "disk_full",
            Self::NoTime => "no_time",
            Self::Oldest => "oldest",
        }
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
