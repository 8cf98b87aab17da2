//! The operations on a stream.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ContentType, Expiry, ProducerId, Retention, Settings, Stamp};
use crate::{Bodies, Offset, Record, Seq, StreamId, StreamTag, Timestamp};

/// One operation of a client on one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Create(Create),
    Append(Append),
    Read(Read),
    /// Asks for the stream's state, and does not count as a use of it.
    Inspect,
    /// Removes the records before this sequence number.
    Trim {
        before: Seq,
    },
    Delete,
    /// The first append of a stream that is copied from elsewhere. It creates the stream so that its
    /// records are numbered from `if_next` on, as if the earlier ones had been trimmed. If the stream
    /// exists, it is refused, unless the append's producer has written to that stream.
    Import(Append),
    /// Gives out these numbers, which must be the next ones, to no records, for a stream whose original
    /// has lost them. Readers are told that they are lost. It also succeeds if the stream is past them.
    Skip(Range<Seq>),
    /// Deletes the stream unless it has forks, which would keep its name from being used again. If it
    /// has, the answer is [`Found`](super::Answer::Found).
    DeleteUnlessForked,
    /// Asks for the last deletion before the stream. A change that is conditional on it reaches no later stream.
    LookUp,
    /// A [`DeleteUnlessForked`](Self::DeleteUnlessForked) and then an [`Import`](Self::Import), of which
    /// both are done or neither. No other op comes between them.
    Replace(Append),
}

/// Creates a stream, with its first records. It also succeeds if the same stream already exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Create {
    pub settings: Settings,
    pub bodies: Bodies,
    pub closed: bool,
}

/// Adds records, closes the stream, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// Must be the stream's, unless there are no records.
    pub content_type: ContentType,
    pub bodies: Bodies,
    /// Makes the append idempotent.
    pub stamp: Option<Stamp>,
    /// The writer's sequence (`Stream-Seq`). It must sort after the last one that the stream
    /// accepted.
    pub writer_seq: Option<Bytes>,
    /// A condition: append only if the first record would get this sequence number.
    pub if_next: Option<Seq>,
    /// Create the stream, with this expiry, if it does not exist.
    pub or_create: Option<Expiry>,
    /// The retention of the stream, if this append creates it.
    pub retention: Option<Retention>,
    pub close: bool,
}

/// Reads one chunk of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub from: Start,
    /// Read only this stream, and not a later one of the same name.
    pub stream: Option<StreamId>,
}

/// Where a read begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// The oldest record that is kept.
    Oldest,
    /// The record with this number, in whichever stream has the name.
    At(Seq),
    /// This many records before the tail; 0 is the tail itself.
    Last(u64),
    /// The first record with this timestamp or a later one.
    Time(Timestamp),
    /// A saved position. A later stream of the name [refuses](super::Refusal::OtherStream) it.
    Offset(Offset),
}

impl From<Offset> for Start {
    fn from(offset: Offset) -> Self {
        if offset.tag == StreamTag::ANY { Self::At(offset.seq) } else { Self::Offset(offset) }
    }
}

impl Op {
    pub fn read(from: Start) -> Self {
        Self::Read(Read { from, stream: None })
    }

    /// Whether the op may change what a reader sees.
    pub fn is_change(&self) -> bool {
        !matches!(self, Self::Read(_) | Self::Inspect | Self::LookUp)
    }

    /// Whether the op is idempotent: on the same stream, sending it twice has the effect and the
    /// answer of sending it once.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Append(append) => append.stamp.is_some() || append.bodies.is_empty(),
            _ => true,
        }
    }

    /// The records that the op would store.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let bodies = match self {
            Self::Create(Create { bodies, .. })
            | Self::Append(Append { bodies, .. })
            | Self::Import(Append { bodies, .. })
            | Self::Replace(Append { bodies, .. }) => Some(bodies),
            _ => None,
        };
        bodies.into_iter().flat_map(Bodies::records)
    }

    /// The producer that the op names, if it is an append with a stamp.
    pub fn producer(&self) -> Option<&ProducerId> {
        match self {
            Self::Append(append) | Self::Import(append) => {
                append.stamp.as_ref().map(|stamp| &stamp.producer)
            }
            _ => None,
        }
    }

    /// The size in bytes of the records that the op would store.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Create(Create { bodies, .. })
            | Self::Append(Append { bodies, .. })
            | Self::Import(Append { bodies, .. })
            | Self::Replace(Append { bodies, .. }) => bodies.packed().len(),
            _ => 0,
        }
    }
}
