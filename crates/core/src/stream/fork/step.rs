//! The messages about forks that pass between nodes. No client sends or sees them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ForkRef, Lineage, Relatives};
use crate::stream::{Create, Info};
use crate::{LogicalTime, Seq, StreamId, StreamName, Timestamp};

/// A request to the owner of a fork's name, or to the owner of its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkStep {
    /// Asks the fork's owner whether the name is free.
    Probe,
    /// Asks the source to keep its records before `point`, or all so far, for the fork with this
    /// `id`.
    AddRef {
        source: StreamId,
        id: StreamId,
        fork: StreamName,
        since: LogicalTime,
        point: Option<Seq>,
    },
    /// Asks the fork's owner to create the fork, once the source's reference is durable. The fork's
    /// timestamps start no earlier than `at`.
    Create { id: StreamId, lineage: Lineage, create: Create, at: Timestamp },
    /// Asks the fork's owner to confirm that the fork exists, or else to make sure that it never
    /// will.
    Resolve { id: StreamId, since: LogicalTime },
    /// Asks the source to drop a fork's reference, once the fork is [aborted](ForkReply::Aborted).
    DropRef { id: StreamId },
    /// Asks a source for records on behalf of a fork, even if they are trimmed or soft-deleted.
    ReadSource(SourceRange),
    /// Asks for a stream's source, and for up to `limit` of the forks whose IDs come after `after`.
    ListRelatives { after: Option<StreamId>, limit: usize },
    /// Deletes the stream with this `id`, unless it is soft-deleted already. Asks for its source and up
    /// to `limit` of its forks.
    Erase { id: StreamId, limit: usize },
    /// Asks the source to keep, for the fork with this `id`, no records but [these](ForkReply::NeedsOnly).
    NarrowRef { id: StreamId, records: Range<Seq> },
}

/// The records of a source that a read of its fork needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRange {
    pub stream: StreamId,
    pub records: Range<Seq>,
    /// Records with an earlier timestamp are skipped.
    pub since: Timestamp,
}

/// The reply to a [`ForkStep`], or to a read of a fork's inherited records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkReply {
    /// No stream has the name at this logical time.
    Vacant(LogicalTime),
    /// A fork has the name.
    Taken(Info, Lineage),
    /// The source holds the reference. `depth` is the depth that the fork will have, and `at` is no
    /// earlier than any inherited record's timestamp.
    RefAdded {
        fork_ref: ForkRef,
        depth: u8,
        at: Timestamp,
    },
    /// The fork exists.
    Alive,
    /// The fork does not exist, and no call that is still in flight can create it.
    Aborted,
    RefDropped,
    /// The read begins before the fork point, so the relay must fetch these records from the
    /// source.
    Inherited {
        info: Info,
        source: StreamName,
        source_range: SourceRange,
    },
    Relatives(Relatives),
    /// The fork is soft-deleted, and its own forks inherit no records of its source but these. It can
    /// get no new fork, so it will never need more.
    NeedsOnly(Range<Seq>),
    RefNarrowed,
}

impl ForkStep {
    pub fn is_change(&self) -> bool {
        !matches!(self, Self::Probe | Self::ReadSource(_) | Self::ListRelatives { .. })
    }

    /// The size in bytes of the records that the step would store.
    pub fn bytes(&self) -> usize {
        if let Self::Create { create, .. } = self { create.bodies.packed().len() } else { 0 }
    }
}
