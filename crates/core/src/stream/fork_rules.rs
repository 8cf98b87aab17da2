//! The rules of [forks](super::fork), as pure functions of one head: the fork's, or its source's.

use std::ops::Range;

use super::fork::{Fork, ForkRef, ForkReply, ForkStep, Lineage, Relatives, SourceRange};
use super::rules::{
    check_last_deletion, cleared, deletion, may_have_been_deleted_since_sent, refuse,
};
use super::{
    Answer, Change, CohortChoice, Context, Create, Creation, Decision, Info, Read, Refusal, Start,
    StreamHead, Write,
};
use crate::{BatchNo, LogicalTime, Seq, Span, StreamId, StreamName, Timestamp};

/// Decides one step of creating, reading or cleaning up after a fork, as [`decide`](super::decide)
/// does for a client's op.
pub fn decide_fork_step(head: &StreamHead, step: ForkStep, context: &Context) -> Decision {
    match step {
        ForkStep::Probe => probe(head, context),
        ForkStep::AddRef { source, .. }
        | ForkStep::Erase { id: source, .. }
        | ForkStep::ReadSource(SourceRange { stream: source, .. })
            if !head.is(source) =>
        {
            refuse(Refusal::NotFound)
        }
        ForkStep::AddRef { id, fork, since, point, .. } => add_ref(head, id, fork, since, point),
        ForkStep::Create { id, lineage, create, at } => {
            create_fork(head, id, lineage, create, at, context)
        }
        ForkStep::Resolve { id, since } => resolve(head, id, since, context),
        ForkStep::DropRef { id } => drop_ref(head, id, context),
        ForkStep::NarrowRef { id, records } => narrow_ref(head, id, &records),
        ForkStep::ReadSource(source_range) => read_source(head, source_range, context),
        ForkStep::ListRelatives { .. } if head.stored_settings().is_none() => {
            refuse(Refusal::NotFound)
        }
        ForkStep::ListRelatives { after, limit } => answer_with(relatives(head, after, limit)),
        ForkStep::Erase { limit, .. } if head.is_soft_deleted() => {
            answer_with(relatives(head, None, limit))
        }
        ForkStep::Erase { id, limit } => {
            Decision::Log(id, deletion(head, context), relatives(head, None, limit).into())
        }
    }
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
    let LogicalTime { epoch, batch } = context.after;
    match (head.info(epoch), head.lineage()) {
        _ if head.is_soft_deleted() => refuse(Refusal::Gone),
        _ if let Err(refusal) = check_last_deletion(head, context) => refuse(refusal),
        (Some(info), Some(lineage)) => answer_with(ForkReply::Taken(info, lineage.clone())),
        (Some(_), None) => refuse(Refusal::Exists),
        // The time is from before the open batch, so that even a deletion in that batch counts as
        // later.
        (None, _) => answer_with(ForkReply::Vacant(LogicalTime {
            epoch,
            batch: BatchNo(batch - BatchNo(1)),
        })),
    }
}

fn add_ref(
    head: &StreamHead,
    id: StreamId,
    fork: StreamName,
    since: LogicalTime,
    point: Option<Seq>,
) -> Decision {
    let depth = head.lineage().map_or(0, |lineage| lineage.depth).saturating_add(1);
    let ref_added = |fork_ref| ForkReply::RefAdded { fork_ref, depth, at: head.touched };
    let point = point.unwrap_or(head.next);
    let fork_refs = head.fork_links.as_ref().map(|links| &links.fork_refs);
    if let Some(fork_ref) = fork_refs.and_then(|refs| refs.get(&id)) {
        answer_with(ref_added(fork_ref.clone()))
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
        let fork_ref = ForkRef { fork, records: head.first..point, since };
        let change = Change::AddRef { fork: id, fork_ref: Box::new(fork_ref.clone()) };
        Decision::Log(head.id, change, ref_added(fork_ref).into())
    }
}

/// Creates the fork, unless its name has been deleted since the probe: that may have been its
/// abort.
fn create_fork(
    head: &StreamHead,
    id: StreamId,
    lineage: Lineage,
    Create { settings, bodies, closed }: Create,
    at: Timestamp,
    context: &Context,
) -> Decision {
    let (inherited, epoch) = (lineage.fork_ref.records.clone(), context.after.epoch);
    let span = Span { first: inherited.end, timestamp: context.timestamp(head).max(at), bodies };
    let (first, next) = (inherited.start, span.end());
    let info = Info { id, settings: settings.clone(), first, next, closed, epoch, activity: None };
    if head.is(id) {
        Decision::Answer(Ok(Answer::Created(info)))
    } else if may_have_been_deleted_since_sent(head, context) {
        refuse(Refusal::Unknown)
    } else if lineage.fork_ref.since < cleared(head, context) {
        refuse(Refusal::Unavailable)
    } else if head.stored_settings().is_some() {
        refuse(Refusal::Exists)
    } else {
        let (cleared, lineage) = (cleared(head, context), Some(lineage));
        // Inherited records join the first cohort, so their age in the fork counts from now.
        let cohort = settings.retention.map_or(CohortChoice::None, CohortChoice::Begin);
        let creation = Some(Box::new(Creation { settings, cleared, lineage }));
        let write =
            Write { creation, close: closed, cohort, ..Write::of(span, &info.settings, id) };
        Decision::Log(id, Change::Write(write), Answer::Created(info))
    }
}

/// Reports that the fork exists, or else aborts its creation by making sure that its name has a
/// deletion later than `since`.
fn resolve(head: &StreamHead, id: StreamId, since: LogicalTime, context: &Context) -> Decision {
    if head.is(id) {
        answer_with(needed_by_forks(head).map_or(ForkReply::Alive, ForkReply::NeedsOnly))
    } else if since >= context.after {
        // The probe was answered by a later owner than this one.
        refuse(Refusal::Unavailable)
    } else if since < cleared(head, context) || head.stored_settings().is_some() {
        // If another stream has the name, the fork could get it only after a deletion, which aborts
        // it.
        answer_with(ForkReply::Aborted)
    } else {
        let tombstone = Change::Delete { cleared: context.after, at: context.timestamp(head) };
        Decision::Log(id, tombstone, ForkReply::Aborted.into())
    }
}

/// The least range that holds all that the forks of a soft-deleted fork inherit from its source, if that
/// is less than the fork itself inherited.
fn needed_by_forks(head: &StreamHead) -> Option<Range<Seq>> {
    let own = &head.lineage().filter(|_| head.is_soft_deleted())?.fork_ref;
    let inherited = head.fork_refs().map(|(_, fork_ref)| own.overlap(&fork_ref.records));
    let needed = inherited
        .filter(|records| !records.is_empty())
        .reduce(|all, records| all.start.min(records.start)..all.end.max(records.end))
        .unwrap_or(own.records.start..own.records.start);
    (needed != own.records).then_some(needed)
}

/// Narrows a fork's reference. It never widens one, so a late copy of the step does no harm.
fn narrow_ref(head: &StreamHead, id: StreamId, records: &Range<Seq>) -> Decision {
    match head.fork_links.as_ref().and_then(|links| links.fork_refs.get(&id)) {
        Some(wide) if wide.overlap(records) != wide.records => {
            let fork_ref = Box::new(ForkRef { records: wide.overlap(records), ..wide.clone() });
            let change = Change::NarrowRef { fork: id, fork_ref };
            Decision::Log(head.id, change, ForkReply::RefNarrowed.into())
        }
        _ => answer_with(ForkReply::RefNarrowed),
    }
}

/// Drops a fork's reference. Dropping the last one completes a soft deletion.
fn drop_ref(head: &StreamHead, id: StreamId, context: &Context) -> Decision {
    if !head.fork_links.as_ref().is_some_and(|fork_links| fork_links.fork_refs.contains_key(&id)) {
        return answer_with(ForkReply::RefDropped);
    }
    let change = if head.is_soft_deleted() && head.fork_refs().nth(1).is_none() {
        Change::Delete { cleared: context.after, at: context.timestamp(head) }
    } else {
        Change::DropRef { fork: id }
    };
    Decision::Log(head.id, change, ForkReply::RefDropped.into())
}

/// Allows a read on behalf of a fork, if the records are readable or a fork reference keeps them.
fn read_source(
    head: &StreamHead,
    SourceRange { stream, records, since }: SourceRange,
    context: &Context,
) -> Decision {
    let is_kept =
        !head.is_soft_deleted() && head.first <= records.start && records.end <= head.next
            || head.fork_refs().any(|(_, fork_ref)| fork_ref.covers(&records));
    match head.stored_info(context.after.epoch) {
        Some(info) if is_kept => {
            let read = Read { from: Start::Time(since), stream: Some(stream) };
            Decision::Read(read, Info { first: records.start, next: records.end, ..info })
        }
        Some(_)
            if !head.is_soft_deleted()
                && records.start < head.first
                && head.first < records.end =>
        {
            refuse(Refusal::Trimmed { first: head.first })
        }
        _ => refuse(Refusal::NotFound),
    }
}
