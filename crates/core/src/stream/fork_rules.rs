//! The rules of [forks](super::fork), as pure functions of one head: the fork's, or its source's.

use std::ops::Range;

use super::fork::{
    Ancestor, CopyState, Fork, ForkRef, ForkReply, ForkStep, Lineage, Relatives, SourceRange,
    StreamAncestry, is_made_up,
};
use super::rules::{
    check_last_deletion, cleared, decide, deletion, may_have_been_deleted_since_sent, refuse,
};
use super::undo_rules::{keeps_copy, release_erased, release_purged, undelete};
use super::{
    Answer, Change, CohortChoice, ContentType, Context, CopyChange, Create, Creation, Decision,
    Info, Op, Read, Refusal, Settings, Start, StreamHead, Write,
};
use crate::{LogPosition, LogicalTime, Offset, Salts, Seq, Span, StreamId, StreamName, Timestamp};

/// Decides one step of creating, reading or cleaning up after a fork, as [`decide`]
/// does for a client's op.
pub fn decide_fork_step(head: &StreamHead, step: ForkStep, context: &Context) -> Decision {
    match step {
        ForkStep::Probe => probe(head, context),
        ForkStep::FenceName => fence_name(head, context),
        ForkStep::Flush { .. } => answer_with(ForkReply::Flushed(context.after)),
        ForkStep::ListOriginals { id } => {
            // A feed remembers the answer, so it must be the same in each life of the stream, and between two.
            let kept = head.kept_stream(id).and_then(|kept| StreamHead::of_kept(kept).ok());
            let stream = if head.is(id) { Some(head) } else { kept.as_ref() };
            let ends = stream.map(|it| it.final_shared_ends(context.era()));
            answer_with(ForkReply::Originals(ends.unwrap_or_default()))
        }
        ForkStep::Undelete { id, deleted } => undelete(head, id, deleted, context),
        // A head does not show them. An owner that remembers any answers for itself.
        ForkStep::FindLater => answer_with(ForkReply::Later(Vec::new())),
        ForkStep::ReleaseKept => release_purged(head, context),
        ForkStep::FindRoot if !head.kept_streams().is_empty() => answer_with(ForkReply::Roots {
            stored: (!head.is_free()).then_some(head.id),
            kept: head.kept_streams().iter().map(|it| it.id).collect(),
        }),
        ForkStep::Erase { id, .. } if keeps_copy(head, id) => release_erased(head, id, context),
        ForkStep::Erase { id, .. } if !head.is_fork(id) => refuse(Refusal::NotFound),
        ForkStep::AddRef { source, .. }
        | ForkStep::RestoreRef { source, .. }
        | ForkStep::ReadSource(SourceRange { stream: source, .. })
            if !head.is(source) =>
        {
            refuse(Refusal::NotFound)
        }
        ForkStep::Resolve { seen, .. }
        | ForkStep::DropRef { seen, .. }
        | ForkStep::NarrowRef { seen, .. }
            if has_missed_a_loss(seen, context) =>
        {
            refuse(Refusal::Unavailable)
        }
        ForkStep::AddRef { id, fork, since, point, .. } => {
            add_ref(head, id, fork, since, point, context)
        }
        ForkStep::Create { id, lineage, originals, create, at, seen } => {
            create_fork(head, id, (lineage, originals), create, at, seen, context)
        }
        ForkStep::Resolve { id, since, .. } => resolve(head, id, since, context),
        ForkStep::DropRef { id, .. } => drop_ref(head, id, context),
        ForkStep::NarrowRef { id, records, .. } => narrow_ref(head, id, records),
        ForkStep::RestoreRef { id, fork_ref, .. } => restore_ref(head, id, &fork_ref),
        ForkStep::ExtendLineage { id, distant } => extend_lineage(head, id, distant),
        ForkStep::NameAncestor { id, ancestor } => name_ancestor(head, id, ancestor),
        ForkStep::ReadSource(source_range) => read_source(head, source_range, context),
        ForkStep::RestoreRefInStandIn { source, content_type, id, fork_ref, .. } => {
            restore_ref_in_stand_in(head, source, content_type, id, &fork_ref, context)
        }
        ForkStep::ListRelatives { .. } | ForkStep::FindRoot if head.stored_settings().is_none() => {
            refuse(Refusal::NotFound)
        }
        ForkStep::ListRelatives { after, limit } => answer_with(relatives(head, after, limit)),
        ForkStep::FindRoot => answer_with(relatives(head, None, 0)),
        ForkStep::Erase { after, limit, .. } if head.is_soft_deleted() => {
            answer_with(relatives(head, after, limit))
        }
        ForkStep::Erase { after, limit, .. } => {
            Decision::Log(head.id, deletion(head, context), relatives(head, after, limit).into())
        }
    }
}

/// Whether a loss has come since the relay's map was at `seen`.
fn has_missed_a_loss(seen: LogPosition, context: &Context) -> bool {
    Some(seen) < context.last_loss
}

fn answer_with(reply: ForkReply) -> Decision {
    Decision::Answer(Ok(reply.into()))
}

fn relatives(head: &StreamHead, after: Option<StreamId>, limit: usize) -> ForkReply {
    let mut wanted = head.fork_refs().skip_while(|&(id, _)| Some(id) <= after);
    let page = wanted.by_ref().take(limit.min(Relatives::MAX_FORK_REFS));
    ForkReply::Relatives(Relatives {
        id: head.id,
        is_soft_deleted: head.is_soft_deleted(),
        lineage: head.lineage().cloned(),
        fork_refs: page.map(|(id, fork_ref)| (id, fork_ref.clone())).collect(),
        has_more: wanted.next().is_some(),
    })
}

fn probe(head: &StreamHead, context: &Context) -> Decision {
    match (head.info(context.after.epoch), head.lineage()) {
        _ if head.is_soft_deleted() => refuse(Refusal::Gone),
        _ if let Err(refusal) = check_last_deletion(head, context) => refuse(refusal),
        (Some(_), _)
            if context.required_offset().is_some_and(|it| !head.accepts(it, context.era())) =>
        {
            refuse(Refusal::Exists)
        }
        (Some(info), Some(lineage)) => answer_with(ForkReply::Taken(info, lineage.clone())),
        (Some(_), None) => refuse(Refusal::Exists),
        (None, _) => answer_with(ForkReply::Vacant(context.before_open_batch())),
    }
}

fn add_ref(
    head: &StreamHead,
    id: StreamId,
    fork: StreamName,
    since: LogicalTime,
    point: Option<Seq>,
    context: &Context,
) -> Decision {
    let depth = head.lineage().map_or(0, |lineage| lineage.depth).saturating_add(1);
    let ref_added = |fork_ref: ForkRef| {
        let distant = head.lineage().map(Lineage::ancestors_to_pass_on).unwrap_or_default();
        let unnamed = head.shared_ends(context.era()).skip(distant.len());
        let point = fork_ref.records.end;
        let originals =
            unnamed.map(|end| end.at_most(point)).chain(head.salts_to_pass_on(point)).collect();
        let annotations = head.activity().annotations;
        ForkReply::RefAdded { fork_ref, depth, distant, originals, at: head.touched, annotations }
    };
    if head.unfinished_restore(context.era()).is_some() {
        return refuse(Refusal::Unavailable);
    }
    let point = point.unwrap_or(head.next);
    let fork_refs = head.fork_links.as_ref().map(|links| &links.fork_refs);
    if let Some(fork_ref) = fork_refs.and_then(|refs| refs.get(&id)) {
        // The step has been resent. The head's annotations fit the reference only if it would get the same records now.
        // Otherwise the relay gives this reference up.
        if head.annotations.is_none() || fork_ref.records == (head.first..point) {
            answer_with(ref_added(fork_ref.clone()))
        } else {
            refuse(Refusal::Unknown)
        }
    } else if head.is_soft_deleted() {
        refuse(Refusal::Gone)
    } else if point < head.first {
        refuse(Refusal::Trimmed { first: head.first })
    } else if point > head.next {
        refuse(Refusal::BeyondTail { next: head.next })
    } else if depth > Fork::MAX_DEPTH {
        refuse(Refusal::ForkTooDeep)
    } else if fork_refs.is_some_and(|refs| refs.len() >= Fork::MAX_PER_SOURCE) {
        refuse(Refusal::TooManyForks)
    } else {
        let fork_ref = ForkRef::new(fork, head.first..point, since);
        let change = Change::AddRef { fork: id, fork_ref: Box::new(fork_ref.clone()) };
        Decision::Log(head.id, change, ref_added(fork_ref).into())
    }
}

/// Creates the fork, unless its name has been deleted since the probe: that may have been its
/// abort. Nor must a loss have come since, which may have taken its reference.
fn create_fork(
    head: &StreamHead,
    id: StreamId,
    (lineage, originals): (Lineage, Vec<Offset>),
    Create { settings, bodies, closed }: Create,
    at: Timestamp,
    seen: LogPosition,
    context: &Context,
) -> Decision {
    let (inherited, epoch) = (lineage.fork_ref.records.clone(), context.after.epoch);
    let span = Span { first: inherited.end, timestamp: context.timestamp(head).max(at), bodies };
    let (first, next) = (inherited.start, span.end());
    let info = Info {
        id,
        settings: settings.clone(),
        first,
        next,
        closed,
        epoch,
        activity: None,
        salts: Salts::default(),
    };
    if head.is(id) {
        Decision::Answer(Ok(Answer::Created(info)))
    } else if may_have_been_deleted_since_sent(head, context) {
        refuse(Refusal::Unknown)
    } else if lineage.fork_ref.since < cleared(head, context) || has_missed_a_loss(seen, context) {
        refuse(Refusal::Unavailable)
    } else if head.stored_settings().is_some() {
        refuse(Refusal::Exists)
    } else {
        let cleared = cleared(head, context);
        let ancestry = StreamAncestry { lineage: Some(lineage), originals, copy: None };
        // Inherited records join the first cohort, so their age in the fork counts from now.
        let cohort = settings.retention.map_or(CohortChoice::None, CohortChoice::Begin);
        let creation = Some(Box::new(Creation { settings, cleared, ancestry }));
        let write =
            Write { creation, close: closed, cohort, ..Write::of(span, &info.settings, id) };
        Decision::Log(id, Change::Write(write), Answer::Created(info))
    }
}

/// Reports that the fork exists, or else aborts its creation by making sure that its name has a
/// deletion later than `since`.
fn resolve(head: &StreamHead, id: StreamId, since: LogicalTime, context: &Context) -> Decision {
    if head.is_fork(id) {
        answer_with(needed_by_forks(head).map_or(ForkReply::Alive, ForkReply::NeedsOnly))
    } else if keeps_copy(head, id) {
        // It may come back, so an erasure of its ancestor must still find it.
        answer_with(ForkReply::Alive)
    } else if since >= context.after {
        // The probe was answered by a later owner than this one.
        refuse(Refusal::Unavailable)
    } else if since < cleared(head, context) || head.stored_settings().is_some() {
        // If another stream has the name, the fork could get it only after a deletion, which aborts
        // it.
        answer_with(ForkReply::Aborted)
    } else {
        let tombstone = Change::Delete { cleared: context.after, at: context.timestamp(head) };
        // Feeds pass over a tombstone with a made-up ID, so that must not take the place of a stream's.
        let id = if head.is_deleted() && is_made_up(id) { head.id } else { id };
        Decision::Log(id, tombstone, ForkReply::Aborted.into())
    }
}

fn fence_name(head: &StreamHead, context: &Context) -> Decision {
    if head.stored_settings().is_some() {
        return answer_with(ForkReply::NameFenced);
    }
    // A feed may only see the last tombstone, so that must still name the stream which an earlier one has deleted.
    let id = if head.is_deleted() { head.id } else { context.call };
    Decision::Log(id, deletion(head, context), ForkReply::NameFenced.into())
}

/// All that the forks of a soft-deleted fork inherit from its source, if that is less than the fork
/// itself inherited.
fn needed_by_forks(head: &StreamHead) -> Option<Vec<Range<Seq>>> {
    let needed = head.needed_fork_ref()?;
    (needed != head.lineage()?.fork_ref).then(|| needed.ranges().collect())
}

/// Narrows a fork's reference. It never widens one, so a late copy of the step does no harm.
fn narrow_ref(head: &StreamHead, id: StreamId, records: Vec<Range<Seq>>) -> Decision {
    let Some(wide) = head.fork_ref(id) else { return answer_with(ForkReply::RefNarrowed) };
    let narrow = wide.narrowed_to(records.into_iter());
    if narrow == *wide {
        return answer_with(ForkReply::RefNarrowed);
    }
    let change = Change::NarrowRef { fork: id, fork_ref: Box::new(narrow) };
    Decision::Log(head.id, change, ForkReply::RefNarrowed.into())
}

/// Makes a fork's reference keep as much of what is `needed` as is left. It adds a lost one even to a source
/// that is soft-deleted, or has all the forks that it may. A late copy of the step keeps too much, until a check.
fn restore_ref(head: &StreamHead, id: StreamId, needed: &ForkRef) -> Decision {
    // Whether the records that this stream has inherited are left, only its ancestors can tell.
    let inherited = Seq(0)..head.fork_point();
    let left = needed.narrowed_to(head.kept().within(&(Seq(0)..head.next)).chain([inherited]));
    let is_incomplete = needed.is_incomplete || left != *needed && !needed.records.is_empty();
    let change = match head.fork_ref(id) {
        Some(narrow) => {
            let mut wide = narrow.widened_by(&left);
            if wide == *narrow {
                return answer_with(ForkReply::RefIntact);
            }
            wide.is_incomplete |= is_incomplete;
            Change::NarrowRef { fork: id, fork_ref: Box::new(wide) }
        }
        None => {
            let mut fork_ref = left;
            fork_ref.is_incomplete = is_incomplete;
            if fork_ref.records.is_empty() {
                let fork_point = needed.records.end.min(head.next);
                fork_ref.records = fork_point..fork_point;
            }
            Change::AddRef { fork: id, fork_ref: Box::new(fork_ref) }
        }
    };
    Decision::Log(head.id, change, ForkReply::RefRestored.into())
}

/// Creates the stand-in, adds the reference to it, or soft-deletes it, whichever is next. It gets its source's
/// ID, so that an erasure which was planned before the loss finds it.
fn restore_ref_in_stand_in(
    head: &StreamHead,
    source: StreamId,
    content_type: ContentType,
    id: StreamId,
    lost: &ForkRef,
    context: &Context,
) -> Decision {
    if head.stored_settings().is_none() {
        let context = Context { call: source, first_sent: None, ..*context };
        let settings = Settings { content_type, ..Settings::default() };
        match decide(head, Op::Create(Create { settings, ..Create::default() }), &context) {
            Decision::Log(id, change, _) => {
                Decision::Log(id, change, ForkReply::RefRestored.into())
            }
            refusal => refusal,
        }
    } else if head.fork_ref(id).is_none() || head.is_soft_deleted() {
        restore_ref(head, id, lost)
    } else {
        Decision::Log(head.id, deletion(head, context), ForkReply::RefIntact.into())
    }
}

/// A copy that was restored before the cluster's version 3 has no names of its ancestors, so only their stand-ins tie it to those.
fn name_ancestor(head: &StreamHead, id: StreamId, ancestor: StreamName) -> Decision {
    let mut ancestors = head.ancestor_names().cloned().unwrap_or_default();
    let is_copy = head.is_fork(id) && !head.is_free() && head.lineage().is_none();
    if !is_copy || ancestors.names.contains(&ancestor) {
        return answer_with(ForkReply::LineageExtended);
    }
    ancestors.names.push(ancestor);
    let state = CopyState { goal: None, ancestors: Some(ancestors) };
    let change = Change::Copy(Box::new(CopyChange { state, ..CopyChange::default() }));
    Decision::Log(head.id, change, ForkReply::LineageExtended.into())
}

fn extend_lineage(head: &StreamHead, id: StreamId, distant: Vec<Ancestor>) -> Decision {
    match head.lineage() {
        Some(lineage) if head.is(id) => {
            let change = Change::ExtendLineage(Box::new(Lineage { distant, ..lineage.clone() }));
            Decision::Log(id, change, ForkReply::LineageExtended.into())
        }
        _ => answer_with(ForkReply::LineageExtended),
    }
}

/// Drops a fork's reference. Dropping the last one completes a soft deletion.
fn drop_ref(head: &StreamHead, id: StreamId, context: &Context) -> Decision {
    if head.fork_ref(id).is_none() {
        return answer_with(ForkReply::RefDropped);
    }
    let change = if head.is_soft_deleted() && head.fork_refs().nth(1).is_none() {
        Change::Delete { cleared: context.after, at: context.timestamp(head) }
    } else {
        Change::DropRef { fork: id }
    };
    Decision::Log(head.id, change, ForkReply::RefDropped.into())
}

/// Allows a read on behalf of a fork, as far as the records are readable or fork references keep them.
fn read_source(
    head: &StreamHead,
    SourceRange { stream, records, since, paging, .. }: SourceRange,
    context: &Context,
) -> Decision {
    let is_all_kept =
        !head.is_soft_deleted() && head.first <= records.start && records.end <= head.next
            || head.fork_refs().any(|(_, fork_ref)| fork_ref.covers(&records));
    let backwards = paging.is_some_and(|paging| paging.backwards);
    let stored = records.start..records.end.min(head.next);
    let nearest_kept = match (is_all_kept, backwards) {
        (true, _) => Some(records.clone()),
        (false, false) => head.kept().within(&stored).next(),
        (false, true) => head.kept().within(&stored).last(),
    };
    match (head.stored_info(context.after.epoch), nearest_kept) {
        (Some(_), Some(kept)) if backwards && kept.end < records.end => {
            refuse(Refusal::BeyondTail { next: kept.end })
        }
        (Some(_), Some(kept)) if !backwards && kept.start > records.start => {
            refuse(Refusal::Trimmed { first: kept.start })
        }
        (Some(info), Some(kept)) => {
            let read = Read { from: Start::Time(since), stream: Some(stream), paging };
            Decision::Read(read, Info { first: kept.start, next: kept.end, ..info })
        }
        _ => refuse(Refusal::NotFound),
    }
}
