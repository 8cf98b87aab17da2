//! A stream's state as clients see it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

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
    #[serde(serialize_with = "encode_activity", deserialize_with = "decode_activity")]
    pub activity: Option<Box<Activity>>,
    #[serde(skip)]
    pub salts: Salts,
}

impl Info {
    /// The position before this stream's record `seq`.
    pub fn offset(&self, seq: Seq) -> Offset {
        self.tag().salted(self.salts.at(seq)).at(seq)
    }

    /// The stream's tag, without a salt. [`Self::offset`] also names the stream's history.
    pub fn tag(&self) -> StreamTag {
        StreamTag::in_era(self.id, self.epoch.era())
    }
}

/// How much has been written to a stream, when, and with what annotations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// The size of all records that have been appended, before compression. It includes those that have
    /// been trimmed since, and not those that a fork has inherited.
    pub bytes: u64,
    /// The time of a client's latest write, trim or change of the metadata.
    pub changed: Timestamp,
    pub annotations: Annotations,
}

/// The first two are the bytes of an `Option`, which is all that release 0.3.0 reads.
#[derive(Serialize, Deserialize)]
enum EncodedActivity {
    None,
    Plain { bytes: u64, changed: Timestamp },
    Annotated { bytes: u64, changed: Timestamp, annotations: Annotations },
}

fn encode_activity<S: Serializer>(
    activity: &Option<Box<Activity>>,
    to: S,
) -> Result<S::Ok, S::Error> {
    let encoded = match activity.as_deref().cloned() {
        None => EncodedActivity::None,
        Some(Activity { bytes, changed, annotations }) if annotations.is_empty() => {
            EncodedActivity::Plain { bytes, changed }
        }
        Some(Activity { bytes, changed, annotations }) => {
            EncodedActivity::Annotated { bytes, changed, annotations }
        }
    };
    encoded.serialize(to)
}

fn decode_activity<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Box<Activity>>, D::Error> {
    let (bytes, changed, annotations) = match EncodedActivity::deserialize(from)? {
        EncodedActivity::None => return Ok(None),
        EncodedActivity::Plain { bytes, changed } => (bytes, changed, Annotations::default()),
        EncodedActivity::Annotated { bytes, changed, annotations } => (bytes, changed, annotations),
    };
    Ok(Some(Box::new(Activity { bytes, changed, annotations })))
}
