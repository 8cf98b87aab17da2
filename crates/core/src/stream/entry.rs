//! The entries of the write-ahead log (WAL): changes that have already been decided.
//!
//! Each entry can be applied without reading the stream's earlier state, like a blind write in an
//! LSM tree. That is why any node can turn a dead node's WAL into a checkpoint without loading a
//! stream.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::encoding::next;
use super::fork::{CopyState, ForkRef, Lineage, StreamAncestry};
use super::{
    Annotations, CohortChoice, Cohorts, KeptStream, ProducerFence, ProducerId, ProducerState,
    Retention, Settings, Stamp, TailState,
};
use crate::{LogicalTime, Salt, SaltRange, Seq, Span, StreamId, StreamName, Timestamp};

/// The owner keeps a producer's row in memory for as long as the entry that has changed it.
const PRODUCER_ROW_BYTES: usize = 2 * size_of::<(ProducerId, ProducerState)>();

/// One change to one stream, as the WAL stores it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: StreamName,
    pub stream: StreamId,
    pub change: Change,
    /// A copy of the time in the stream's [creation](Creation::cleared), or else zero. It puts that time
    /// in each of the stream's rows, so that it outlasts the loss of the first.
    ///
    /// A change that [begins a stream](Change::begins_stream) has that time itself. Its entry has the time at which the
    /// stream [began](super::StreamHead::began) here.
    pub cleared: LogicalTime,
    /// For a write, the salt of the offset at its end. That is the writer's own, unless the write creates no offset.
    pub salt: Option<Salt>,
}

/// A name is never empty. So each empty string before it marks one more of the fields that entries have gained.
impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { name, stream, change, cleared, salt } = self;
        let first = (stream, change);
        match salt {
            Some(salt) => ("", "", name, first, cleared, salt).serialize(serializer),
            None if *cleared == LogicalTime::default() => (name, first).serialize(serializer),
            None => ("", name, first, cleared).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(6, EntryVisitor)
    }
}

struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = Entry;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an entry of a WAL")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Entry, A::Error> {
        let (mut name, mut marks): (&str, _) = (next(&mut fields)?, 0);
        while name.is_empty() && marks < 2 {
            (name, marks) = (next(&mut fields)?, marks + 1);
        }
        let name = StreamName::new(name).map_err(de::Error::custom)?;
        let (stream, change) = next(&mut fields)?;
        let cleared = if marks > 0 { next(&mut fields)? } else { LogicalTime::default() };
        let salt = if marks > 1 { Some(next(&mut fields)?) } else { None };
        Ok(Entry { name, stream, change, cleared, salt })
    }
}

/// What an entry does to its stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Write(Write),
    /// Removes the records before `before`. Those that forks refer to stay stored for the forks.
    Trim {
        before: Seq,
        at: Timestamp,
    },
    /// Records a read of a stream with a TTL, which puts off its expiry.
    Touch {
        at: Timestamp,
    },
    /// Deletes the stream, and leaves a tombstone. `cleared` is the first logical time after that.
    Delete {
        cleared: LogicalTime,
        at: Timestamp,
    },
    /// Deletes a stream for clients, but keeps it for its forks. A `Delete` follows once the last
    /// fork reference is dropped.
    SoftDelete {
        cleared: LogicalTime,
        at: Timestamp,
    },
    /// Adds a fork's reference to this stream's records.
    AddRef {
        fork: StreamId,
        fork_ref: Box<ForkRef>,
    },
    /// Drops the reference of a fork that no longer exists, or never will.
    DropRef {
        fork: StreamId,
    },
    /// Records that readers began to tail a stream with a TTL, or that the last one left. It also
    /// counts as a `Touch`.
    Tailed {
        at: Timestamp,
        tailed: TailState,
    },
    /// Counts the retention of the records from `from` on anew, from `at`. They became durable too
    /// late for their [cohort](super::Cohorts) to keep them for long enough.
    Retain {
        from: Seq,
        at: Timestamp,
        retention: Retention,
    },
    /// Gives the stream's next numbers to no records. They read as lost.
    Skip {
        numbers: Range<Seq>,
        at: Timestamp,
    },
    /// Replaces the reference of a soft-deleted fork with one that keeps fewer records, or undoes that
    /// once the deletion has been lost.
    NarrowRef {
        fork: StreamId,
        fork_ref: Box<ForkRef>,
    },
    /// Repeats a fork's lineage, so that it outlasts the loss of the creation. It may name more of the distant
    /// ancestors than that did.
    ExtendLineage(Box<Lineage>),
    /// Gives the stream's claims a new epoch, which fences their earlier holders.
    Claim {
        epoch: u64,
        at: Timestamp,
    },
    Configure(Box<Reconfiguration>),
    /// Gives a restored stream a part of its saved head, or repeats its ancestors' names so that they outlast the
    /// loss of its creation. Only a cluster of version 3 or later logs it.
    Copy(Box<CopyChange>),
    /// Replaces the annotations that it has. Only a cluster of version 3 or later logs it.
    Annotate {
        annotations: Box<Annotations>,
        at: Timestamp,
    },
    /// Replaces the name's [kept streams](KeptStream). A creation or a deletion ends their list, so this follows it in
    /// the same batch. Only a cluster of version 3 or later logs it.
    Keep {
        kept: Box<[KeptStream]>,
        /// Since when the streams that it leaves out have been of no use, if it is logged to release them.
        released: Option<Timestamp>,
    },
    /// Gives the name back to a kept stream. `cleared` is as in a [`Creation`].
    Undelete {
        stream: Box<KeptStream>,
        cleared: LogicalTime,
        at: Timestamp,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyChange {
    pub state: CopyState,
    /// The fences of the producers that are inline in the head.
    pub inline: Vec<ProducerFence>,
    /// The fences of those that have rows of their own.
    pub rows: Vec<ProducerFence>,
}

/// A stream's new settings, and what follows from them. It counts as a use of the stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconfiguration {
    pub settings: Settings,
    /// These replace all of the stream's cohorts.
    pub cohorts: Cohorts,
    /// Replaces what the head says of the stream's readers, unless it is [`TailState::No`].
    pub tailed: TailState,
    pub at: Timestamp,
}

/// An atomic change that may create the stream, append records and close the stream, in that order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub creation: Option<Box<Creation>>,
    pub span: Span,
    pub stamp: Option<Stamp>,
    /// Whether the stamp's producer has a row of its own, instead of being inline in the head.
    pub overflow: bool,
    pub writer_seq: Option<Bytes>,
    pub close: bool,
    /// Whether the stream holds JSON, so that the change feed can show records without the stream's head.
    pub is_json: bool,
    pub cohort: CohortChoice,
    /// The ID of the call that asked for this write. If the owner fails before it answers, the
    /// relay searches the WAL for this ID to learn whether the write took effect.
    pub call: StreamId,
}

/// What a write needs to create its stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    pub settings: Settings,
    /// A logical time after the deletion of every earlier stream of this name.
    pub cleared: LogicalTime,
    pub ancestry: StreamAncestry,
}

impl Write {
    /// A write that adds these records and does nothing else.
    pub fn of(span: Span, settings: &Settings, call: StreamId) -> Self {
        Self {
            creation: None,
            span,
            stamp: None,
            overflow: false,
            writer_seq: None,
            close: false,
            is_json: settings.content_type.is_json(),
            cohort: CohortChoice::None,
            call,
        }
    }
}

impl Change {
    /// The records that this change adds.
    pub fn records(&self) -> Option<&Span> {
        match self {
            Self::Write(write) if !write.span.bodies.is_empty() => Some(&write.span),
            _ => None,
        }
    }

    /// The change's time, if it is one that the change feed reports: a write, a deletion or the undoing of one.
    pub fn reported_at(&self) -> Option<Timestamp> {
        match self {
            Self::Write(write) => Some(write.span.timestamp),
            Self::Delete { at, .. } | Self::SoftDelete { at, .. } | Self::Undelete { at, .. } => {
                Some(*at)
            }
            _ => None,
        }
    }

    /// The change's time, if any feed must not miss it: it is [reported](Self::reported_at), or an annotation.
    pub fn followed_at(&self) -> Option<Timestamp> {
        if let Self::Annotate { at, .. } = self { Some(*at) } else { self.reported_at() }
    }

    /// Whether a TTL or a retention must count from this change's acknowledgement.
    pub fn starts_deadlines(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Configure(_))
    }

    /// The producers whose rows this change updates, each with the state to add to that row.
    pub fn producer_rows(&self) -> impl Iterator<Item = (&ProducerId, ProducerState)> {
        let (appended, fences) = match self {
            Self::Write(Write { stamp: Some(stamp), overflow: true, span, .. }) => {
                (Some((&stamp.producer, ProducerState::after(stamp, span))), &[][..])
            }
            Self::Copy(change) => (None, &change.rows[..]),
            _ => (None, &[][..]),
        };
        let fenced = fences.iter().map(|it| (&it.producer, it.state()));
        appended.into_iter().chain(fenced)
    }

    /// Whether this change may turn stored records or metadata into garbage for compaction to remove.
    pub fn obsoletes(&self) -> bool {
        if let Self::Annotate { annotations, .. } = self {
            return annotations.meta.is_some();
        }
        !matches!(
            self,
            Self::Write(_)
                | Self::Touch { .. }
                | Self::Tailed { .. }
                | Self::AddRef { .. }
                | Self::Skip { .. }
                | Self::ExtendLineage(_)
                | Self::Claim { .. }
                | Self::Configure(_)
                | Self::Copy(_)
                | Self::Keep { released: None, .. }
                | Self::Undelete { .. }
        )
    }

    /// Whether this change gives the name a stream: it is a creation, or the undoing of a deletion.
    pub fn begins_stream(&self) -> bool {
        matches!(self, Self::Undelete { .. } | Self::Write(Write { creation: Some(_), .. }))
    }

    /// Whether this change replaces all earlier state under the name: it is a creation, a
    /// deletion or the undoing of one.
    pub fn is_fresh_start(&self) -> bool {
        matches!(
            self,
            Self::Delete { .. }
                | Self::Undelete { .. }
                | Self::Write(Write { creation: Some(_), .. })
        )
    }
}

impl Entry {
    /// An entry without a copy of its stream's [`cleared`](Self::cleared).
    pub fn new(name: StreamName, stream: StreamId, change: Change) -> Self {
        Self { name, stream, change, cleared: LogicalTime::default(), salt: None }
    }

    /// The offsets that have the entry's salt. A creation also creates those of the records that it inherits.
    pub fn salt_range(&self) -> Option<SaltRange> {
        let Change::Write(write) = &self.change else { return None };
        let (salt, last) = (self.salt?, write.span.end());
        let first = if write.creation.is_some() { Seq(0) } else { last.min(write.span.first + 1) };
        Some(SaltRange { first, last, salt })
    }

    /// The entry's approximate size in memory, including everything that it points to.
    pub fn bytes(&self) -> usize {
        let fixed = size_of::<Self>() + self.name.as_str().len();
        let write = match &self.change {
            Change::Write(write) => write,
            Change::Configure(change) => {
                let cohorts = change.cohorts.starts_and_deadlines().map(|it| size_of_val(&it));
                let content_type = change.settings.content_type.as_str().len();
                return fixed
                    + size_of::<Reconfiguration>()
                    + content_type
                    + cohorts.sum::<usize>();
            }
            Change::Annotate { annotations, .. } => return fixed + annotations.bytes(),
            Change::Keep { kept, .. } => {
                return fixed + kept.iter().map(KeptStream::bytes).sum::<usize>();
            }
            Change::Undelete { stream, .. } => return fixed + stream.bytes(),
            Change::NarrowRef { fork_ref, .. } => return fixed + fork_ref.bytes(),
            Change::ExtendLineage(lineage) => {
                let source = lineage.source.as_str().len();
                return fixed + source + lineage.fork_ref.bytes() + lineage.distant_bytes();
            }
            Change::Copy(change) => {
                let CopyChange { state, inline, rows } = &**change;
                let fences = ProducerFence::bytes_of(inline) + ProducerFence::bytes_of(rows);
                return fixed + state.bytes() + fences + rows.len() * PRODUCER_ROW_BYTES;
            }
            _ => return fixed,
        };
        let producer = write.stamp.as_ref().map_or(0, |stamp| stamp.producer.as_str().len());
        let row = if write.overflow { PRODUCER_ROW_BYTES } else { 0 };
        let writer_seq = write.writer_seq.as_ref().map_or(0, Bytes::len);
        let ancestors = write.creation.as_ref().map_or(0, |creation| creation.ancestry.bytes());
        fixed
            + producer
            + row
            + writer_seq
            + ancestors
            + self.change.records().map_or(0, Span::bytes)
    }
}
