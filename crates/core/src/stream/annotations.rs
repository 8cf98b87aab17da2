//! What clients say about a stream beside its records: its metadata, and which record is its latest snapshot.
//!
//! Annotations change in an entry of their own, which follows the op's other entries in the same batch of the WAL. So
//! they are durable exactly when the op is, and a duplicate, which logs nothing, changes none. The cluster must have version 3.

use serde::{Deserialize, Serialize};

use super::rules::refuse;
use super::{
    Answer, Change, Context, Decision, Meta, OffsetTerm, Op, Refusal, Start, StreamHead, Write,
};
use crate::{Seq, StreamId};

/// A stream's annotations, or a delta to them. Each that is `None` has never been set, or is left as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotations {
    /// All of the metadata, and not a patch, so that an entry can be applied without the stream's earlier state.
    pub meta: Option<Meta>,
    pub snapshot: Option<Seq>,
}

/// What a call asks of its stream's annotations, if its op changes the stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotate {
    /// A patch to [merge](Meta::merge).
    pub meta: Option<Meta>,
    pub snapshot: Option<SnapshotMark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMark {
    /// The first record that the op adds.
    FirstRecord,
    /// The snapshot of a new fork's source. No client may send it.
    Inherited(Seq),
}

impl Annotations {
    pub fn is_empty(&self) -> bool {
        self.meta.is_none() && self.snapshot.is_none()
    }

    pub fn absorb(&mut self, newer: Self) {
        self.meta = newer.meta.or(self.meta.take());
        self.snapshot = newer.snapshot.or(self.snapshot);
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.meta.as_ref().map_or(0, |meta| 16 + meta.as_str().len())
    }

    /// What a fork at `point` asks for, if its source has these annotations and its own request has the `patch`.
    pub fn for_fork(&self, point: Seq, patch: Option<&Meta>) -> Result<Annotate, Refusal> {
        let meta = match patch {
            Some(patch) => Some(self.meta.clone().unwrap_or_default().merge(patch)?),
            None => self.meta.clone(),
        };
        // No earlier snapshot is on record. All of the history gives the same state, and a reader is told if that is trimmed.
        let inherited = |snapshot| if snapshot < point { snapshot } else { Seq(0) };
        Ok(Annotate { meta, snapshot: self.snapshot.map(inherited).map(SnapshotMark::Inherited) })
    }
}

impl Annotate {
    /// The term of a call that asks for this, if it asks for anything.
    pub fn into_term(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}

/// The op with a start that needs no annotations to be understood.
pub(super) fn resolve_snapshot(head: &StreamHead, mut op: Op) -> Op {
    if let Op::Read(read) = &mut op
        && read.from == Start::Snapshot
    {
        let snapshot = head.annotations.as_ref().and_then(|it| it.snapshot);
        read.from = snapshot.map_or(Start::Oldest, Start::At);
    }
    op
}

/// Adds a call's annotations to the `decision` on its op, which `configures` the stream or not. Also gives the change to
/// log behind the decision's own, if any.
pub fn annotate(
    head: &StreamHead,
    decision: Decision,
    configures: bool,
    wanted: Option<&Annotate>,
    context: &Context,
) -> (Decision, Option<(StreamId, Change)>) {
    let own = head.annotations.as_deref();
    let (id, before, write) = match &decision {
        Decision::Log(id, Change::Write(write), _)
        | Decision::LogBoth(id, Change::Write(write), ..) => {
            (*id, own.filter(|_| write.creation.is_none()), Some(write))
        }
        Decision::Replace(..) => (context.call, None, None),
        Decision::Log(_, Change::Configure(_), _) => (head.id, own, None),
        Decision::Answer(Ok(Answer::Found(_))) if configures => (head.id, own, None),
        _ => return (decision, None),
    };
    let is_import = matches!(decision, Decision::Replace(..))
        || write.is_some_and(|write| write.creation.is_some());
    let annotations = match (context.offsets, wanted) {
        (Some(OffsetTerm::Restores(saved)), _) if is_import => saved.annotations.clone(),
        (_, Some(wanted)) => match changes(before, wanted, write) {
            Ok(annotations) => annotations,
            Err(refusal) => return (refuse(refusal), None),
        },
        (_, None) => Annotations::default(),
    };
    if annotations.is_empty() {
        return (decision, None);
    }
    let at = write.map_or(context.timestamp(head), |write| write.span.timestamp);
    let change = Change::Annotate { annotations: Box::new(annotations), at };
    match decision {
        Decision::Answer(Ok(found)) => (Decision::Log(id, change, found), None),
        decision => (decision, Some((id, change))),
    }
}

/// The delta that turns the annotations `before` into those that are `wanted`.
fn changes(
    before: Option<&Annotations>,
    wanted: &Annotate,
    write: Option<&Write>,
) -> Result<Annotations, Refusal> {
    let old = before.and_then(|it| it.meta.clone()).unwrap_or_default();
    let meta = wanted.meta.as_ref().map(|patch| old.merge(patch)).transpose()?;
    let snapshot = wanted.snapshot.and_then(|mark| match mark {
        SnapshotMark::FirstRecord => write.map(|write| write.span.first),
        SnapshotMark::Inherited(snapshot) => Some(snapshot),
    });
    Ok(Annotations { meta: meta.filter(|new| *new != old), snapshot })
}
