//! The rules of forks, as pure functions of one head: the fork's, or its source's.

use std::ops::Range;

use super::{Anchor, Fork, Lineage, Loan, Step, Word};
use crate::stream::rules::{cleared, may_have_ended_since, refuse};
use crate::stream::{
    Answer, Birth, Change, Context, Create, Decision, Head, Info, Read, Refusal, Start, Write,
};
use crate::{BatchNo, Moment, Seq, Span, StreamId, StreamName, Timestamp};

pub fn decide_step(head: &Head, step: Step, context: &Context) -> Decision {
    match step {
        Step::Probe => probe(head, context),
        Step::Anchor { source, .. } | Step::Lend(Loan { stream: source, .. })
            if !head.is(source) =>
        {
            refuse(Refusal::NotFound)
        }
        Step::Anchor { id, fork, since, point, .. } => anchor(head, id, fork, since, point),
        Step::Bear { id, lineage, create, at } => bear(head, id, lineage, create, at, context),
        Step::Settle { id, since } => settle(head, id, since, context),
        Step::Unanchor { id } => unanchor(head, id, context),
        Step::Lend(loan) => lend(head, loan, context),
    }
}

fn say(word: Word) -> Decision {
    Decision::Answer(Ok(word.into()))
}

fn probe(head: &Head, context: &Context) -> Decision {
    let Moment { epoch, batch } = context.after;
    match (head.info(epoch), head.lineage()) {
        _ if head.is_retired() => refuse(Refusal::Gone),
        (Some(info), Some(lineage)) => say(Word::Taken(info, lineage.clone())),
        (Some(_), None) => refuse(Refusal::Exists),
        // Before the open batch, so that a deletion even in that one counts as later.
        (None, _) => say(Word::Vacant(Moment { epoch, batch: BatchNo(batch - BatchNo(1)) })),
    }
}

fn anchor(
    head: &Head,
    id: StreamId,
    fork: StreamName,
    since: Moment,
    point: Option<Seq>,
) -> Decision {
    let depth = head.lineage().map_or(0, |lineage| lineage.depth).saturating_add(1);
    let anchored = |anchor| Word::Anchored { anchor, depth, at: head.touched };
    let point = point.unwrap_or(head.next);
    if let Some(anchor) = head.kin.as_ref().and_then(|kin| kin.anchors.get(&id)) {
        say(anchored(anchor.clone()))
    } else if head.is_retired() {
        refuse(Refusal::Gone)
    } else if point < head.first {
        refuse(Refusal::Trimmed { first: head.first })
    } else if point > head.next {
        refuse(Refusal::BeyondTail { next: head.next })
    } else if depth > Fork::MAX_DEPTH {
        refuse(Refusal::ForkTooDeep)
    } else if head.kin.as_ref().is_some_and(|kin| kin.anchors.len() >= Fork::MAX_PER_SOURCE) {
        refuse(Refusal::TooManyForks)
    } else {
        let anchor = Anchor { fork, records: head.first..point, since };
        let change = Change::Anchor { fork: id, anchor: Box::new(anchor.clone()) };
        Decision::Log(head.id, change, anchored(anchor).into())
    }
}

fn bear(
    head: &Head,
    id: StreamId,
    lineage: Lineage,
    Create { settings, bodies, closed }: Create,
    at: Timestamp,
    context: &Context,
) -> Decision {
    let (inherited, epoch) = (lineage.anchor.records.clone(), context.after.epoch);
    let span = Span { first: inherited.end, timestamp: context.now.max(at), bodies };
    let (first, next) = (inherited.start, span.end());
    let info = Info { id, settings: settings.clone(), first, next, closed, epoch };
    if head.is(id) {
        Decision::Answer(Ok(Answer::Created(info)))
    } else if may_have_ended_since(head, context) {
        refuse(Refusal::Unknown)
    } else if lineage.anchor.since < cleared(head, context) {
        refuse(Refusal::Unavailable)
    } else if head.stored_settings().is_some() {
        refuse(Refusal::Exists)
    } else {
        let (cleared, lineage) = (cleared(head, context), Some(lineage));
        // Inherited records join the first cohort, so their age in the fork counts from now.
        let cohort = settings.retention;
        let birth = Some(Box::new(Birth { settings, cleared, lineage }));
        let write = Write { birth, close: closed, cohort, ..Write::of(span, id) };
        Decision::Log(id, Change::Write(write), Answer::Created(info))
    }
}

fn settle(head: &Head, id: StreamId, since: Moment, context: &Context) -> Decision {
    if head.is(id) {
        say(Word::Alive)
    } else if since >= context.after {
        // The probe was answered by a later owner than this one.
        refuse(Refusal::Unavailable)
    } else if since < cleared(head, context) || head.stored_settings().is_some() {
        // Another stream makes way for the fork only by being deleted, which bars it.
        say(Word::Barred)
    } else {
        let tombstone = Change::Delete { cleared: context.after, at: context.now };
        Decision::Log(id, tombstone, Word::Barred.into())
    }
}

fn unanchor(head: &Head, id: StreamId, context: &Context) -> Decision {
    if !head.kin.as_ref().is_some_and(|kin| kin.anchors.contains_key(&id)) {
        return say(Word::Unanchored);
    }
    let change = if head.is_retired() && head.anchors().nth(1).is_none() {
        Change::Delete { cleared: context.after, at: context.now }
    } else {
        Change::Unanchor { fork: id }
    };
    Decision::Log(head.id, change, Word::Unanchored.into())
}

fn lend(head: &Head, Loan { stream, records, since }: Loan, context: &Context) -> Decision {
    let covers = |held: &Range<Seq>| held.start <= records.start && records.end <= held.end;
    let is_kept = !head.is_retired() && covers(&(head.first..head.next))
        || head.anchors().any(|(_, anchor)| covers(&anchor.records));
    match head.stored_info(context.after.epoch) {
        Some(info) if is_kept => {
            let read = Read { from: Start::Time(since), stream: Some(stream) };
            Decision::Read(read, Info { first: records.start, next: records.end, ..info })
        }
        Some(_) if !head.is_retired() && records.start < head.first && head.first < records.end => {
            refuse(Refusal::Trimmed { first: head.first })
        }
        _ => refuse(Refusal::NotFound),
    }
}
