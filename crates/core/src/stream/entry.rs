//! What the write-ahead log holds: changes that have been decided, each complete in itself.
//!
//! No entry needs an earlier one to be understood. That is why any node can turn a dead node's log
//! into a checkpoint without loading a single stream.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::fork::{ForkRef, Lineage};
use super::{ProducerId, ProducerState, Retention, Settings, Stamp, TailState};
use crate::{LogicalTime, Seq, Span, StreamId, StreamName, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: StreamName,
    pub stream: StreamId,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Write(Write),
    /// Records before `before` are gone, but for those that forks have anchored.
    Trim {
        before: Seq,
        at: Timestamp,
    },
    /// Somebody read a stream that expires when it is left alone.
    Touch {
        at: Timestamp,
    },
    /// `cleared` is the first moment after this deletion.
    Delete {
        cleared: LogicalTime,
        at: Timestamp,
    },
    /// The deletion of a stream that has anchors. The real one follows when the last of them goes.
    SoftDelete {
        cleared: LogicalTime,
    },
    AddRef {
        fork: StreamId,
        fork_ref: Box<ForkRef>,
    },
    DropRef {
        fork: StreamId,
    },
    /// Readers began to tail a stream with a TTL, or the last of them left. It is also a touch.
    Tailed {
        at: Timestamp,
        tailed: TailState,
    },
}

/// Any of a creation, some records and a closing, which take effect together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub creation: Option<Box<Creation>>,
    pub span: Span,
    pub stamp: Option<Stamp>,
    /// The stamp's producer has a row of its own, and is not inline in the head.
    pub overflow: bool,
    pub writer_seq: Option<Bytes>,
    pub close: bool,
    /// The stream's retention, if these records begin a new one of its [cohorts](super::Cohorts).
    pub cohort: Option<Retention>,
    /// The call that asked for it. A relay that never got its answer looks for this in the log.
    pub call: StreamId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    pub settings: Settings,
    /// Every earlier stream of this name was deleted before this moment.
    pub cleared: LogicalTime,
    pub lineage: Option<Lineage>,
}

impl Write {
    /// A write that adds these records and does nothing else.
    pub fn of(span: Span, call: StreamId) -> Self {
        let (creation, stamp, overflow, writer_seq, close, cohort) = Default::default();
        Self { creation, span, stamp, overflow, writer_seq, close, cohort, call }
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

    /// The producer whose row this change updates, with the state to add to that row.
    pub fn producer_row(&self) -> Option<(&ProducerId, ProducerState)> {
        match self {
            Self::Write(Write { stamp: Some(stamp), overflow: true, span, .. }) => {
                Some((&stamp.producer, ProducerState::after(stamp, span)))
            }
            _ => None,
        }
    }

    /// Whether records that are stored may be of no more use after this change.
    pub fn obsoletes(&self) -> bool {
        !matches!(
            self,
            Self::Write(_) | Self::Touch { .. } | Self::Tailed { .. } | Self::AddRef { .. }
        )
    }

    /// Whether nothing that came before this change matters after it.
    pub fn is_fresh_start(&self) -> bool {
        matches!(self, Self::Delete { .. } | Self::Write(Write { creation: Some(_), .. }))
    }
}

impl Entry {
    /// Roughly the memory that the entry takes, with all that it points to.
    pub fn bytes(&self) -> usize {
        let fixed = size_of::<Self>() + self.name.as_str().len();
        let Change::Write(write) = &self.change else { return fixed };
        let producer = write.stamp.as_ref().map_or(0, |stamp| stamp.producer.as_str().len());
        // The owner keeps the producer's row in memory for as long as the entry.
        let row = if write.overflow { 2 * size_of::<(ProducerId, ProducerState)>() } else { 0 };
        let writer_seq = write.writer_seq.as_ref().map_or(0, Bytes::len);
        fixed + producer + row + writer_seq + self.change.records().map_or(0, Span::bytes)
    }
}
