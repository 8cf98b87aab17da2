//! The rules of [kept streams](super::kept): which deletions can be undone, and until when.

use std::time::Duration;

use super::fork::ForkReply;
use super::{Change, Context, Decision, Expiry, KeptStream, Refusal, StreamHead};
use crate::{StreamId, StreamTag, Timestamp};

/// The change to log behind a client's deletion of the stream, so that it is kept for this `time`, unless it cannot be.
pub fn keep(
    head: &StreamHead,
    by: Option<&str>,
    time: Duration,
    context: &Context,
) -> Option<Change> {
    let deleted = context.timestamp(head);
    let until = match head.settings()?.expiry {
        Expiry::At(deadline) => deadline.min(deleted + time),
        Expiry::Never | Expiry::Idle { .. } => deleted + time,
    };
    if until <= deleted || head.has_fork_refs() || may_have_ancestors(head, context) {
        return None;
    }
    let stream = KeptStream {
        id: head.id,
        deleted,
        cleared: context.after,
        until,
        by: by.map(|it| it[..it.floor_char_boundary(KeptStream::MAX_SUBJECT_BYTES)].to_owned()),
        last_loss: context.last_loss,
        head: head.encode_to_keep(),
    };
    let earlier = head.kept_streams();
    let earlier = &earlier[earlier.len().saturating_sub(KeptStream::MAX_PER_NAME - 1)..];
    Some(Change::Keep { kept: earlier.iter().cloned().chain([stream]).collect(), released: None })
}

/// Whether the erasure of another name may have to delete the stream. Its deletion drops the references by which that
/// erasure would find it, and a fork's also drops those that keep its inherited records.
fn may_have_ancestors(head: &StreamHead, context: &Context) -> bool {
    let Some(ancestry) = head.ancestry() else { return false };
    if ancestry.lineage.is_some() || head.is_untraced() || head.unmet_goal().is_some() {
        return true;
    }
    if ancestry.copy.is_some() {
        return head.ancestor_names().is_some_and(|it| it.has_unnamed || !it.names.is_empty());
    }
    // A copy from before the cluster's version 3 names no ancestors. Unlike any other stream, it has an original beyond
    // the one that is the stream itself in its first era.
    let first_tag = StreamTag::in_era(head.id, head.id.node.era());
    ancestry.shared_ends(context.era()).last().is_some_and(|end| end.tag != first_tag)
}

/// The change that releases the kept streams whose time is over, to be logged before any op is decided.
pub fn due_release(head: &StreamHead, context: &Context) -> Option<Change> {
    let due =
        head.kept_streams().iter().map(|it| it.until).min().filter(|&it| it <= context.now)?;
    Some(release(head, due, |it| it.until <= context.now))
}

/// The change that releases the chosen streams, whose records have been of no use since that `time`.
pub(super) fn release(
    head: &StreamHead,
    time: Timestamp,
    is_chosen: impl Fn(&KeptStream) -> bool,
) -> Change {
    let kept = head.kept_streams().iter().filter(|it| !is_chosen(it)).cloned().collect();
    Change::Keep { kept, released: Some(time) }
}

/// The kept streams to log again behind `change`, which would otherwise release them.
#[inline]
pub fn keep_beyond(head: &StreamHead, id: StreamId, change: &Change) -> Option<Box<[KeptStream]>> {
    if head.undo.is_none() || !change.is_fresh_start() {
        return None;
    }
    let returns = |it: &KeptStream| it.id == id && matches!(change, Change::Undelete { .. });
    let kept: Box<[_]> = head.kept_streams().iter().filter(|it| !returns(it)).cloned().collect();
    (!kept.is_empty()).then_some(kept)
}

/// Undoes the deletion at the time `deleted`. A late copy of the step undoes no later one.
///
/// The owner reads the stream's records from the runs, so those must have reached the deletion.
pub(super) fn undelete(
    head: &StreamHead,
    id: StreamId,
    deleted: Timestamp,
    context: &Context,
) -> Decision {
    let can_return = |it: &&KeptStream| {
        it.deleted == deleted && it.can_return(context.now, context.era(), context.last_loss)
    };
    let refusal = match head.kept_stream(id).filter(can_return) {
        None if head.id == id && head.settings().is_some() => {
            return Decision::Answer(Ok(ForkReply::Undeleted.into()));
        }
        None => Refusal::NotFound,
        Some(_) if !head.is_free() => Refusal::Exists,
        Some(kept) if context.stored < kept.cleared => Refusal::Unavailable,
        Some(kept) => {
            let cleared = head.cleared().unwrap_or_default().max(context.fenced);
            let (stream, at) = (Box::new(kept.clone()), context.timestamp(head));
            let change = Change::Undelete { stream, cleared, at };
            return Decision::Log(id, change, ForkReply::Undeleted.into());
        }
    };
    Decision::Answer(Err(refusal))
}
