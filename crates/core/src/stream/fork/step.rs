//! The messages about forks that pass between nodes. No client sends or sees them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Ancestor, ForkRef, Lineage, Relatives, SourceRange};
use crate::stream::{Annotations, ContentType, Create, Info};
use crate::{LogPosition, LogicalTime, Offset, Seq, StreamId, StreamName, Timestamp};

/// A request to the owner of a fork's name, or to the owner of its source.
///
/// A loss can undo what an earlier step has answered. So the steps that act on such an answer have a fencing
/// token, `seen`: the position of the relay's map before it asked. An owner that knows of a later loss refuses
/// them. One that does not has yet to do its part in that loss's repair, which then mends what they have done.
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
    Create {
        id: StreamId,
        lineage: Lineage,
        originals: Vec<Offset>,
        create: Create,
        at: Timestamp,
        seen: LogPosition,
    },
    /// Asks the fork's owner to confirm that the fork exists, or else to make sure that it never
    /// will.
    Resolve { id: StreamId, since: LogicalTime, seen: LogPosition },
    /// Asks the source to drop a fork's reference, once the fork is [aborted](ForkReply::Aborted).
    DropRef { id: StreamId, seen: LogPosition },
    /// Asks a source for records on behalf of a fork, even if they are trimmed or soft-deleted.
    ReadSource(SourceRange),
    /// Asks for a stream's source, and for up to `limit` of the forks whose IDs come after `after`.
    ListRelatives { after: Option<StreamId>, limit: usize },
    /// Deletes the stream with this `id`, unless it is soft-deleted already, or releases it if it is kept. Asks for its source and up
    /// to `limit` of the forks whose IDs come after `after`.
    Erase { id: StreamId, after: Option<StreamId>, limit: usize },
    /// Asks the source to keep, for the fork with this `id`, no records but [these](ForkReply::NeedsOnly).
    NarrowRef { id: StreamId, records: Vec<Range<Seq>>, seen: LogPosition },
    /// Asks the `source` to add or widen the reference of the fork with this `id`, so that it keeps those of
    /// these records that are left. The owner must know of the `loss`, or it could take a late drop afterwards.
    RestoreRef { source: StreamId, id: StreamId, fork_ref: ForkRef, loss: Option<LogPosition> },
    /// Asks the [stand-in](crate::stand_in) of a `source` that is gone for the same. The step does the next
    /// thing that is missing, and is repeated until the reference is [intact](ForkReply::RefIntact).
    RestoreRefInStandIn {
        source: StreamId,
        content_type: ContentType,
        id: StreamId,
        fork_ref: ForkRef,
        loss: Option<LogPosition>,
    },
    /// Asks for the ID of the stream that an erasure of this name must begin with.
    FindRoot,
    /// Asks the fork with this `id` to log its lineage again, with these `distant` ancestors if they are more.
    ExtendLineage { id: StreamId, distant: Vec<Ancestor> },
    /// Asks for a new tombstone if the name is free. That refuses the first appends which are on their way,
    /// since they are conditional on an earlier [look-up](crate::stream::Op::LookUpName).
    FenceName,
    /// Asks the name's owner, whose map must have reached `seen`, to make all that it has decided durable. The name
    /// only serves to reach that owner.
    Flush { seen: LogPosition },
    /// Asks for the [originals](ForkReply::Originals) of the stream with this `id`. The cluster must have version 3.
    ListOriginals { id: StreamId },
    /// Asks the stream to which a [stand-in](crate::stand_in) refers by this `id` to log that stand-in's `ancestor`, unless it
    /// names that already. The cluster must have version 3.
    NameAncestor { id: StreamId, ancestor: StreamName },
    /// Asks to bring back the [kept stream](crate::stream::KeptStream) with this `id`, which was `deleted` at that time.
    /// The cluster must have version 3.
    Undelete { id: StreamId, deleted: Timestamp },
    /// Asks to release the kept streams of the name that were deleted before the latest request for a purge. The cluster must have version 3.
    ReleaseKept,
    /// Finds the name's streams that have been created since the call's request arrived, which an erasure of a prefix
    /// leaves out. It is refused if that is in doubt, or if one may be neither left out nor erased. It needs version 4.
    FindLater,
}

/// The reply to a [`ForkStep`], or to a read of a fork's inherited records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkReply {
    /// No stream has the name at this logical time.
    Vacant(LogicalTime),
    /// A fork has the name.
    Taken(Info, Lineage),
    /// The source holds the reference. `depth` is the depth that the fork will have, `distant` its
    /// ancestors beyond the source, and `at` is no earlier than any inherited record's timestamp.
    RefAdded {
        fork_ref: ForkRef,
        depth: u8,
        distant: Vec<Ancestor>,
        /// The fork's [originals](super::StreamAncestry::originals).
        originals: Vec<Offset>,
        at: Timestamp,
        /// The source's, from the head that has given the reference its records. Peers get these beside the answer's
        /// bytes. An owner of release 0.4.0 sends none.
        #[serde(skip)]
        annotations: Annotations,
    },
    /// The fork exists.
    Alive,
    /// The fork does not exist, and no call that is still in flight can create it.
    Aborted,
    RefDropped,
    /// The read begins before the fork point, so the relay must fetch these records from the
    /// ancestors, which are listed nearest first.
    Inherited {
        info: Info,
        sources: Vec<(StreamName, SourceRange)>,
    },
    Relatives(Relatives),
    /// The fork is soft-deleted, and its own forks inherit no records of its source but these. It can
    /// get no new fork, so it will never need more.
    NeedsOnly(Vec<Range<Seq>>),
    RefNarrowed,
    RefRestored,
    /// The reference that was to be restored is there.
    RefIntact,
    LineageExtended,
    NameFenced,
    /// All that was decided before this time is durable.
    Flushed(LogicalTime),
    /// The end of what a stream shares with each other stream or era, nearest first, once any restore of it is finished.
    /// There are none if the stream is gone.
    Originals(Vec<Offset>),
    /// What [`ForkStep::FindRoot`] finds under a name that has kept streams.
    Roots {
        stored: Option<StreamId>,
        kept: Vec<StreamId>,
    },
    Undeleted,
    KeptReleased,
    /// What [`ForkStep::FindLater`] finds.
    Later(Vec<StreamId>),
}

impl ForkStep {
    pub fn is_change(&self) -> bool {
        !matches!(
            self,
            Self::Probe
                | Self::ReadSource(_)
                | Self::ListRelatives { .. }
                | Self::FindRoot
                | Self::FindLater
                | Self::Flush { .. }
                | Self::ListOriginals { .. }
        )
    }

    /// The size in bytes of the records that the step would store.
    pub fn bytes(&self) -> usize {
        if let Self::Create { create, .. } = self { create.bodies.packed().len() } else { 0 }
    }
}
