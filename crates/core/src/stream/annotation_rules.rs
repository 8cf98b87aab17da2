//! The rules of a stream's [annotations](Annotations).
//!
//! Annotations change in an entry of their own, which follows the op's other entries in the same batch of the WAL. So
//! they are durable exactly when the op is, and a duplicate, which logs nothing, changes none. The cluster must have version 3.

use super::{
    Ack, Annotate, Annotations, Answer, Change, Context, Decision, OffsetTerm, Op, Refusal,
    SnapshotMark, Start, StreamHead, Write,
};
use crate::StreamId;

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
        // A second close that names no producer passes for a retry, unless its patch has not been applied.
        &Decision::Answer(Ok(Answer::Appended(Ack {
            highest_counter: None,
            closed_at: Some(next),
            ..
        }))) => {
            return match wanted.map(|wanted| changes(own, wanted, None)) {
                Some(Ok(delta)) if !delta.is_empty() => {
                    (Decision::Answer(Err(Refusal::Closed { next })), None)
                }
                Some(Err(refusal)) => (Decision::Answer(Err(refusal)), None),
                _ => (decision, None),
            };
        }
        _ => return (decision, None),
    };
    let is_import = matches!(decision, Decision::Replace(..))
        || write.is_some_and(|write| write.creation.is_some());
    let annotations = match (context.offsets, wanted) {
        (Some(OffsetTerm::Restores(saved)), _) if is_import => saved.annotations.clone(),
        (_, Some(wanted)) => match changes(before, wanted, write) {
            Ok(annotations) => annotations,
            Err(refusal) => return (Decision::Answer(Err(refusal)), None),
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
