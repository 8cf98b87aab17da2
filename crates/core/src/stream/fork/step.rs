//! What nodes ask each other about forks, and answer. No client sends or sees any of it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ForkRef, Lineage};
use crate::stream::{Create, Info};
use crate::{LogicalTime, Seq, StreamId, StreamName, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkStep {
    /// To the fork's name: is it free?
    Probe,
    /// To the source: keep the records before `point`, or all so far, for the fork with this ID.
    AddRef {
        source: StreamId,
        id: StreamId,
        fork: StreamName,
        since: LogicalTime,
        point: Option<Seq>,
    },
    /// To the fork's name, once the anchor is durable. The fork's clock starts no earlier than
    /// `at`.
    Create { id: StreamId, lineage: Lineage, create: Create, at: Timestamp },
    /// To the fork's name: say that the fork exists, or see to it that it never will.
    Resolve { id: StreamId, since: LogicalTime },
    /// To the source, once the fork is [barred](Word::Barred).
    DropRef { id: StreamId },
    /// To a source: a read for one of its forks, which neither a trim nor a deletion stops.
    ReadSource(SourceRange),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRange {
    pub stream: StreamId,
    pub records: Range<Seq>,
    /// Skip the records that are older.
    pub since: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkReply {
    /// No stream has the name, as of this moment.
    Vacant(LogicalTime),
    /// A fork has the name.
    Taken(Info, Lineage),
    /// With the depth that the fork will have, and a time no earlier than any record's.
    RefAdded {
        fork_ref: ForkRef,
        depth: u8,
        at: Timestamp,
    },
    Alive,
    /// The fork does not exist, and no call that is still on its way can create it.
    Aborted,
    RefDropped,
    /// To a read that begins before the fork point: these records are to be had from the source.
    Inherited {
        info: Info,
        source: StreamName,
        source_range: SourceRange,
    },
}

impl ForkStep {
    pub fn is_change(&self) -> bool {
        !matches!(self, Self::Probe | Self::ReadSource(_))
    }

    /// The size of the records that the step brings.
    pub fn bytes(&self) -> usize {
        if let Self::Create { create, .. } = self { create.bodies.packed().len() } else { 0 }
    }
}
