//! A stream's state as clients see it.

use serde::{Deserialize, Serialize};

use super::{Annotations, Settings};
use crate::{Offset, Salts, Seq, StreamEpoch, StreamId, StreamTag, Timestamp};

/// A stream's identity, settings and extent at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    pub id: StreamId,
    pub settings: Settings,
    /// The oldest record that is kept.
    pub first: Seq,
    /// The tail: the number that the next record will get.
    pub next: Seq,
    pub closed: bool,
    pub epoch: StreamEpoch,
    /// Only the answer to an inspection has this, so that reads need not carry it.
    pub activity: Option<Box<Activity>>,
    #[serde(skip)]
    pub salts: Salts,
}

impl Info {
    /// The position before this stream's record `seq`.
    pub fn offset(&self, seq: Seq) -> Offset {
        self.tag().salted(self.salts.at(seq)).at(seq)
    }

    /// When the stream's deletion was last undone, if [an inspection has told](Activity::undeleted).
    pub fn undeleted(&self) -> Option<Timestamp> {
        self.activity.as_ref()?.undeleted
    }

    /// The stream's tag, without a salt. [`Self::offset`] also names the stream's history.
    pub fn tag(&self) -> StreamTag {
        StreamTag::in_era(self.id, self.epoch.era())
    }
}

/// How much has been written to a stream, when, and with what annotations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The size of all records that have been appended, before compression. It includes those that have
    /// been trimmed since, and not those that a fork has inherited.
    pub bytes: u64,
    /// The time of a client's latest write, trim or change of the metadata.
    pub changed: Timestamp,
    /// Peers and clients get these beside the answer's bytes.
    #[serde(skip)]
    pub annotations: Annotations,
    /// When the stream's deletion was last undone, which names its present life. Only an inspection in a cluster of
    /// version 4 has it. Peers get it beside the answer's bytes, and clients only in JSON.
    #[serde(skip)]
    pub undeleted: Option<Timestamp>,
}
