//! The rules of [kept streams](super::kept): which deletions can be undone, and until when.
//!
//! The owner [keeps](keep) the stream of every [`Delete`](super::Op::Delete) and [`Replace`](super::Op::Replace), or says
//! why it cannot. Erasures, aborted forks and [`DeleteUnlessForked`](super::Op::DeleteUnlessForked) keep nothing. Nor
//! does an expiry, unless it is [in doubt](keep_expired).
//!
//! Nothing but these takes a stream off its name's list:
//!
//! | What | Where |
//! |---|---|
//! | Its time, on the clock of TTLs, or its fixed expiry | [`due_release`] |
//! | An erasure of its name, or of an ancestor's | [`release_erased`] |
//! | A purge that was requested after its deletion | [`release_purged`] |
//! | The loss of changes that may have been to its name | [`StreamHead::release_kept`], by the run that makes up for them |
//! | The fourth later deletion under its name | [`keep`] |
//!
//! After a rebuild, a move or a whole restore it stays on the list, but [cannot return](super::UndoHorizon::lets_return).

use std::time::Duration;

use super::fork::{ForkReply, Relatives};
use super::{
    Change, Context, Decision, DeletionPlace, Expiry, KeptStream, NotKept, Refusal, ShardOutages,
    StreamHead,
};
use crate::timing::SHORTEST_DOUBTED_STOP;
use crate::{StreamId, StreamName, StreamTag, Timestamp};

/// What the owner knows of a deletion, beyond the stream's head.
pub struct KeepTerms<'a> {
    pub name: &'a StreamName,
    /// The subject of the token that asks for the deletion.
    pub by: Option<&'a str>,
    pub time: Duration,
    /// On a full disk a deletion must make room.
    pub is_disk_full: bool,
}

/// The change to log behind a deletion that a user has asked for, so that the stream is kept.
///
/// The references of forks that are gone must have been dropped before.
pub fn keep(head: &StreamHead, terms: &KeepTerms, context: &Context) -> Result<Change, NotKept> {
    let end = context.timestamp(head) + terms.time;
    keep_until(fixed_expiry(head).map_or(end, |it| it.min(end)), head, terms, context)
}

/// The change to log behind the stream's expiry, if its fixed time has passed during a stop. The clocks that have shown
/// that may be wrong, so the stream is kept as if it had been deleted at the end of the stop.
///
/// A cluster with one clock lists its stops. Any other takes its clocks' word, and has a stop among the shard's `outages`.
pub fn keep_expired(
    head: &StreamHead,
    terms: &KeepTerms,
    outages: &ShardOutages,
    context: &Context,
) -> Option<Change> {
    let deadline = fixed_expiry(head)?;
    let stop = outages.as_slice().iter().map(|it| it.ended_by(context.now)).find(|it| {
        (it.start..=it.end).contains(&deadline) && it.end.since(it.start) >= SHORTEST_DOUBTED_STOP
    });
    let restarted = context.steps.end_of_stop_over(deadline).or(stop.map(|it| it.end))?;
    keep_until(restarted + terms.time, head, terms, context).ok()
}

fn keep_until(
    until: Timestamp,
    head: &StreamHead,
    &KeepTerms { name, by, is_disk_full, .. }: &KeepTerms,
    context: &Context,
) -> Result<Change, NotKept> {
    let deleted = context.timestamp(head);
    // A deletion drops the references by which the erasure of an ancestor finds a fork or a copy, and those that keep a
    // fork's inherited records. A source stays stored for its forks, under its own name.
    let obstacles = [
        (name.as_str().starts_with(StreamName::SYSTEM_PREFIX), NotKept::Internal),
        (head.lineage().is_some() || head.is_untraced(), NotKept::Fork),
        (is_copy_with_ancestors(head, context), NotKept::Copy),
        (head.has_fork_refs(), NotKept::Source),
        (until <= deleted, NotKept::NoTime),
        (is_disk_full, NotKept::DiskFull),
    ];
    if let Some((_, reason)) = obstacles.into_iter().find(|&(applies, _)| applies) {
        return Err(reason);
    }
    let earlier = head.kept_streams();
    let earlier = &earlier[earlier.len().saturating_sub(KeptStream::MAX_PER_NAME - 1)..];
    let history = head.deletion_history().to_note(|id| {
        context.undo.is_finalised() && (id == head.id || earlier.iter().any(|it| it.id == id))
    });
    let stream = KeptStream {
        id: head.id,
        deleted,
        cleared: context.after,
        until,
        by: by.map(|it| it[..it.floor_char_boundary(KeptStream::MAX_SUBJECT_BYTES)].to_owned()),
        place: context.undo.place_of_deletion().encoded(),
        head: head.encode_to_keep(&history),
    };
    Ok(Change::Keep { kept: earlier.iter().cloned().chain([stream]).collect(), released: None })
}

/// Whether to [keep] the head's stream would release one that could otherwise be brought back.
pub fn displaces_oldest(head: &StreamHead, context: &Context) -> bool {
    let (kept, undo) = (head.kept_streams(), context.undo);
    // Of a deletion before the cluster's version 4, it is not known whether the last purge is still to take it.
    let awaits_purge =
        |it: &KeptStream| matches!(it.place(), DeletionPlace::At(_)) && undo.purges(it);
    kept.len() >= KeptStream::MAX_PER_NAME && undo.lets_return(&kept[0]) && !awaits_purge(&kept[0])
}

fn fixed_expiry(head: &StreamHead) -> Option<Timestamp> {
    if let Expiry::At(deadline) = head.settings()?.expiry { Some(deadline) } else { None }
}

/// A copy from before the cluster's version 3 names no ancestors, whether or not it has any. It is kept, and
/// [so are the references to it](keeps_copy).
fn is_copy_with_ancestors(head: &StreamHead, context: &Context) -> bool {
    let Some(ancestry) = head.ancestry() else { return false };
    if ancestry.copy.is_some() {
        return head.unmet_goal().is_some()
            || head.ancestor_names().is_some_and(|it| it.has_unnamed || !it.names.is_empty());
    }
    // Unlike any other stream, such a copy has an original beyond the one that is the stream itself in its first era.
    let first_tag = StreamTag::in_era(head.id, head.id.node.era());
    !context.undo.is_finalised()
        && ancestry.shared_ends(context.era()).last().is_some_and(|end| end.tag != first_tag)
}

/// Whether a kept stream of the name is the one that an erasure or a reference means by this `id`.
pub(super) fn keeps_copy(head: &StreamHead, id: StreamId) -> bool {
    head.kept_streams().iter().any(|kept| is_meant_by(kept, id))
}

fn is_meant_by(kept: &KeptStream, id: StreamId) -> bool {
    kept.id == id || StreamHead::of_kept(kept).is_ok_and(|head| head.is_fork(id))
}

/// When the stream is due to be released, as far as is known at the time of the `context`.
pub fn end_of_undo(kept: &KeptStream, context: &Context) -> Timestamp {
    let Context { now, steps, clock_lag, .. } = *context;
    if now < kept.until {
        return kept.until;
    }
    let end = kept.until + now.since(steps.discount(now, kept.until.since(kept.deleted)));
    let expiry = StreamHead::of_kept(kept).ok().as_ref().and_then(fixed_expiry);
    expiry
        .filter(|&deadline| deadline > kept.deleted)
        .map_or(end, |deadline| end.min(steps.put_off(deadline) + clock_lag))
}

/// The change that releases the kept streams whose time is over, to be logged before any op is decided.
pub fn due_release(head: &StreamHead, context: &Context) -> Option<Change> {
    let is_due = |kept: &KeptStream| end_of_undo(kept, context) <= context.now;
    let since = head.kept_streams().iter().filter(|it| is_due(it)).map(|it| it.until).min()?;
    Some(release(head, since, is_due))
}

/// Releases the [kept stream](keeps_copy) that an erasure means by this `id`. Such a stream has no forks.
pub(super) fn release_erased(head: &StreamHead, id: StreamId, context: &Context) -> Decision {
    let (lineage, fork_refs) = (None, Vec::new());
    let gone = Relatives { id, is_soft_deleted: true, lineage, fork_refs, has_more: false };
    let change = release(head, context.now, |it| is_meant_by(it, id));
    Decision::Log(head.id, change, ForkReply::Relatives(gone).into())
}

/// Releases the streams that were deleted before the latest request for a purge.
pub(super) fn release_purged(head: &StreamHead, context: &Context) -> Decision {
    let is_purged = |kept: &KeptStream| context.undo.purges(kept);
    let reply = ForkReply::KeptReleased.into();
    match head.kept_streams().iter().any(is_purged) {
        true => Decision::Log(head.id, release(head, context.now, is_purged), reply),
        false => Decision::Answer(Ok(reply)),
    }
}

/// The change that releases the chosen streams, whose records have been of no use since that `time`.
fn release(head: &StreamHead, time: Timestamp, is_chosen: impl Fn(&KeptStream) -> bool) -> Change {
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

/// Undoes the deletion at the time `deleted`. A late copy of the step undoes no later one. A [release](due_release) that
/// is due must have been logged before.
///
/// The owner reads the stream's records from the runs, so those must have reached the deletion.
pub(super) fn undelete(
    head: &StreamHead,
    id: StreamId,
    deleted: Timestamp,
    context: &Context,
) -> Decision {
    let can_return = |it: &&KeptStream| it.deleted == deleted && context.undo.lets_return(it);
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
