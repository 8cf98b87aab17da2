//! What the rules of a stream are given, and what they decide.

use std::time::Duration;

use super::{
    AgeBound, Answer, Append, Change, ClockSteps, Info, OffsetTerm, Outcome, ProducerState, Read,
    Refusal, StreamHead, UndoHorizon,
};
use crate::{BatchNo, Era, LogPosition, LogicalTime, Offset, Salt, StreamId, Timestamp};

/// Everything that a decision depends on besides the head and the op.
#[derive(Clone, Copy, Debug, Default)]
pub struct Context<'a> {
    pub now: Timestamp,
    /// What steps of the clock have skipped. It matters only to a head with a deadline that has passed.
    pub steps: ClockSteps<'a>,
    /// By how much the owner's earliest clock is behind `now`. It too matters only once a deadline has passed.
    pub clock_lag: Duration,
    /// The earliest time that a change may be given, which the owner may have promised to a change feed.
    pub floor: Timestamp,
    /// The first logical time after any change that is decided now.
    pub after: LogicalTime,
    /// The owner's, if its WAL can hold one.
    pub salt: Option<Salt>,
    /// A logical time after every deletion whose tombstone compaction has dropped from the shard.
    pub forgotten: LogicalTime,
    /// The time of the name's latest [prefix fence](crate::cluster::PrefixFences). It matters only if the name is
    /// free, or its stream is to be replaced.
    pub fenced: LogicalTime,
    /// For a step of a fork: where the range of the log ends that is in the shard's runs.
    pub stored: LogicalTime,
    /// For a step of a fork: the [last loss](crate::cluster::ClusterMap::last_loss) in the owner's map.
    pub last_loss: Option<LogPosition>,
    /// For a step of a fork, and for a deletion.
    pub undo: UndoHorizon,
    /// The call's ID, which becomes the ID of any stream that the call creates. A resent op has the
    /// same ID, so a resent create recognizes the stream that its first attempt made.
    pub call: StreamId,
    /// For a change that a relay has resent: a logical time no later than its first attempt.
    pub first_sent: Option<LogicalTime>,
    /// The last deletion of the name that the client knows of, if the op is conditional on there being
    /// no later one.
    pub last_deletion: Option<LogicalTime>,
    pub offsets: Option<&'a OffsetTerm>,
    /// The most producers that a head holds inline. Owners need not agree on it.
    pub inline_producers: usize,
    /// The row of the append's producer, if it has one. The caller must have looked for it wherever
    /// [`StreamHead::may_have_row_for`] says so.
    pub producer_row: Option<&'a ProducerState>,
    /// For an op that [shortens a retention](super::shortened_retention): how old the records are, oldest first.
    pub ages: &'a [AgeBound],
    /// For such an op: a time since which no node of release 0.2.0 has run, if one is known.
    pub upgraded_by: Option<Timestamp>,
}

impl Context<'_> {
    /// Those of the `ages` that show from when a record's retention counts.
    ///
    /// A retention can count from long after a record's timestamp, and release 0.2.0 did not keep that time in its
    /// cohorts. So nothing shows a record to be older than the upgrade, except when its cohort is due.
    pub(super) fn trusted_ages(&self) -> &[AgeBound] {
        let is_doubtful = |age: &AgeBound| self.upgraded_by.is_none_or(|time| age.time < time);
        &self.ages[self.ages.partition_point(is_doubtful)..]
    }

    /// The time of a change that is decided now, under the name whose state is `head`.
    pub(super) fn timestamp(&self, head: &StreamHead) -> Timestamp {
        self.now.max(self.floor).max(head.touched).max(head.changed)
    }

    /// The logical time before the open batch. Every deletion that is decided from now on is later.
    pub(super) fn before_open_batch(&self) -> LogicalTime {
        LogicalTime { batch: BatchNo(self.after.batch - BatchNo(1)), ..self.after }
    }

    pub fn era(&self) -> Era {
        self.after.epoch.era()
    }

    /// The offset that the stream must accept.
    pub(super) fn required_offset(&self) -> Option<Offset> {
        if let Some(&OffsetTerm::Requires(offset)) = self.offsets { Some(offset) } else { None }
    }
}

/// What the owner is to do with an op.
#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// Log this change to the stream with this ID, then give the answer.
    Log(StreamId, Change, Answer),
    /// Log this write and then this other change, in one batch of the WAL. Then give the answer.
    LogBoth(StreamId, Change, Box<Change>, Answer),
    /// Log this deletion of the stream with this ID, and then import the append.
    Replace(StreamId, Change, Append),
    /// Give this outcome. Nothing changes.
    Answer(Outcome),
    /// Read the records, and answer with them.
    Read(Read, Info),
    /// The append has arrived before its producer's previous one. Hold it in the reorder buffer,
    /// and give this refusal if the previous one does not arrive in time.
    OutOfOrder(Append, Refusal),
}

impl Decision {
    /// The stream that the answer is about, if the `call` was decided against `head`.
    pub fn stream(&self, head: &StreamHead, call: StreamId) -> StreamId {
        match self {
            Self::Log(id, ..) | Self::LogBoth(id, ..) => *id,
            Self::Replace(..) => call,
            Self::Answer(_) | Self::Read(..) | Self::OutOfOrder(..) => head.id,
        }
    }
}
