//! The operations on a stream.

use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::key::{self, BadKey, KEY_EPOCH};
use super::{
    Annotate, ContentType, Expiry, ExpiryKind, FencePage, ProducerFence, ProducerId, Retention,
    Settings, Stamp,
};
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
    /// Like [`LookUp`](Self::LookUp), but also for a name that is free. An append that creates the stream, and
    /// is conditional on the answer, may be repeated: it never undoes a deletion.
    LookUpName,
    /// Fences the holders of all earlier claims, if the latest has the epoch `if_epoch`, which is 0 at first.
    Claim {
        if_epoch: Option<u64>,
    },
    Configure(Configure),
    /// Like [`LookUp`](Self::LookUp), but it gives the present time. A [`Replace`](Self::Replace) that is
    /// conditional on that is refused if an erasure of its prefix has begun since.
    LookUpToReplace,
    /// A [`Configure`](Self::Configure) whose `expiry` replaces only an expiry of this kind.
    ConfigureOnly(ExpiryKind, Configure),
    /// Follows an [`Import`](Self::Import) that has not brought all of its original's producers. The cluster must
    /// have version 3.
    FenceProducers(FencePage),
    /// Changes nothing but what its call's [terms](super::Terms::annotate) ask for, and only in this `stream`, if that is given.
    Annotate {
        stream: Option<StreamId>,
    },
}

/// Creates a stream, with its first records. It also succeeds if the same stream already exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Create {
    pub settings: Settings,
    pub bodies: Bodies,
    pub closed: bool,
}

/// Adds records, closes the stream, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    /// If the append is stored, trim all records before it, in the same commit.
    pub trim: bool,
}

impl Append {
    /// The append under a key. For at least a day, an append with that key stores nothing more in the stream. It gets the
    /// first one's numbers if it is the same, whatever its conditions, and [`KeyReused`](super::Refusal::KeyReused) otherwise.
    pub fn with_key(self, key: &str) -> Result<Self, BadKey> {
        if self.stamp.is_some() {
            return Err(BadKey::WithProducer);
        }
        let producer = ProducerId::new(key).or(Err(BadKey::Length))?;
        Ok(Self { stamp: Some(Stamp { producer, epoch: KEY_EPOCH, counter: 0 }), ..self })
    }

    /// Turns a key as its client has sent it into the stamp that is stored. The node that receives the append does this once.
    /// The digest covers all that the append would change in a stream that exists, since a repeat changes nothing.
    pub fn seal_key(&mut self, annotate: Option<&Annotate>) {
        let Some(stamp) = self.stamp.as_mut().filter(|stamp| stamp.is_key()) else { return };
        let meta = annotate.and_then(|it| it.meta.as_ref()).map(|meta| meta.as_str());
        let is_snapshot = annotate.is_some_and(|it| it.snapshot.is_some());
        let epoch = key::epoch_of(&self.bodies, &(self.close, self.trim, meta, is_snapshot));
        *stamp = Stamp { producer: key::stored_id(&stamp.producer), epoch, counter: 0 };
    }
}

/// The bits of an append's last byte.
const CLOSE: u8 = 1;
const TRIM: u8 = 2;

impl Serialize for Append {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { content_type, bodies, stamp, writer_seq, if_next, or_create, retention, .. } =
            self;
        let flags = u8::from(self.close) * CLOSE + u8::from(self.trim) * TRIM;
        (content_type, bodies, stamp, writer_seq, if_next, or_create, retention, flags)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Append {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (content_type, bodies, stamp, writer_seq, if_next, or_create, retention, flags) =
            <(_, _, _, _, _, _, _, u8)>::deserialize(deserializer)?;
        if flags & !(CLOSE | TRIM) != 0 {
            return Err(de::Error::custom("an append has an unknown flag"));
        }
        let (close, trim) = (flags & CLOSE != 0, flags & TRIM != 0);
        Ok(Self {
            content_type,
            bodies,
            stamp,
            writer_seq,
            if_next,
            or_create,
            retention,
            close,
            trim,
        })
    }
}

/// Changes some of a stream's settings. A field that is `None` leaves its setting as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configure {
    /// Change only this stream, and not a later one of the same name. A change that shortens the life of
    /// the stream or of its records needs this, or a [last deletion](super::Terms::last_deletion).
    pub stream: Option<StreamId>,
    pub expiry: Option<Expiry>,
    /// The retention in seconds. `Some(None)` keeps all records.
    pub retention: Option<Option<NonZeroU32>>,
    /// The number of newest records that the retention spares.
    pub keep_last: Option<u32>,
}

/// Reads one chunk of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedRead", into = "EncodedRead")]
pub struct Read {
    pub from: Start,
    /// Read only this stream, and not a later one of the same name.
    pub stream: Option<StreamId>,
    /// With this, the answer is a [`Page`](super::Page).
    pub paging: Option<Paging>,
}

/// A read without paging is encoded as its start and an optional stream.
#[derive(Serialize, Deserialize)]
struct EncodedRead(Start, ReadScope);

#[derive(Serialize, Deserialize)]
enum ReadScope {
    AnyStream,
    Stream(StreamId),
    Paged(Option<StreamId>, Paging),
}

impl From<Read> for EncodedRead {
    fn from(Read { from, stream, paging }: Read) -> Self {
        match paging {
            None => Self(from, stream.map_or(ReadScope::AnyStream, ReadScope::Stream)),
            Some(paging) => Self(from, ReadScope::Paged(stream, paging)),
        }
    }
}

impl From<EncodedRead> for Read {
    fn from(EncodedRead(from, scope): EncodedRead) -> Self {
        let (stream, paging) = match scope {
            ReadScope::AnyStream => (None, None),
            ReadScope::Stream(stream) => (Some(stream), None),
            ReadScope::Paged(stream, paging) => (stream, Some(paging)),
        };
        Self { from, stream, paging }
    }
}

/// Where a read's range ends, and how much of the range one page holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paging {
    /// The range ends before this record, or at the tail if that is earlier.
    pub before: Option<Offset>,
    /// The range ends before the first record with this timestamp or a later one.
    pub until: Option<Timestamp>,
    /// The most records in the page.
    pub limit: Option<NonZeroU64>,
    /// The most bytes of bodies and headers in the page. A larger record gets a page of its own.
    pub max_bytes: Option<NonZeroU64>,
    /// Whether the page is the newest part of the range. Its records are oldest first all the same.
    pub backwards: bool,
}

/// Where a read begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// The oldest record that is kept.
    Oldest,
    /// The record with this number, in whichever stream has the name.
    At(Seq),
    /// This many records before the tail, or before the [end](Paging::before) of a paged read.
    Last(u64),
    /// The first record with this timestamp or a later one.
    Time(Timestamp),
    /// A saved position. A later stream of the name [refuses](super::Refusal::OtherStream) it.
    Offset(Offset),
    /// Like [`At`](Self::At), for a read that renews no TTL, such as an export's. It does renew one in a tail.
    PeekAt(Seq),
    /// The latest snapshot, or the oldest record if the stream has never had one. The cluster must have version 3.
    Snapshot,
}

impl From<Offset> for Start {
    fn from(offset: Offset) -> Self {
        if offset.tag == StreamTag::ANY { Self::At(offset.seq) } else { Self::Offset(offset) }
    }
}

impl Op {
    pub fn read(from: Start) -> Self {
        Self::Read(Read { from, stream: None, paging: None })
    }

    pub fn page(from: Start, paging: Paging) -> Self {
        Self::Read(Read { from, stream: None, paging: Some(paging) })
    }

    /// Whether the op may change what a reader sees.
    pub fn is_change(&self) -> bool {
        !matches!(
            self,
            Self::Read(_) | Self::Inspect | Self::LookUp | Self::LookUpName | Self::LookUpToReplace
        )
    }

    /// Whether the op may log an entry that does not name its call, so that a WAL cannot show what became of it.
    pub fn logs_anonymously(&self) -> bool {
        self.is_change() && !matches!(self, Self::Create(_) | Self::Append(_) | Self::Import(_))
    }

    /// Whether the op is idempotent: on the same stream, sending it twice has the effect and the
    /// answer of sending it once.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Append(append) => append.stamp.is_some() || append.bodies.is_empty(),
            // A second attempt could undo a change that another client has made since the first.
            Self::Configure(_) | Self::ConfigureOnly(..) | Self::Annotate { .. } => false,
            // A second attempt would fence a successor, or with a condition be refused for the first's epoch.
            Self::Claim { .. } => false,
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

    /// The size in bytes of the records, or the producers, that the op would store.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Create(Create { bodies, .. })
            | Self::Append(Append { bodies, .. })
            | Self::Import(Append { bodies, .. })
            | Self::Replace(Append { bodies, .. }) => bodies.packed().len(),
            Self::FenceProducers(page) => ProducerFence::bytes_of(&page.fences),
            _ => 0,
        }
    }
}
