//! The rules of a stream: [`decide`] is a pure function from a head and an op to a decision.
//!
//! The head includes changes that are accepted but not yet durable. So the caller must hold back
//! each answer until every change that it depends on is durable.

use std::ops::Range;
use std::time::Duration;

use super::annotation_rules::resolve_snapshot;
use super::claim::{check_holder, claim};
use super::configure::configure;
use super::fork::StreamAncestry;
use super::producer::StampCheck;
use super::restore_rules::{after_import, fence_page};
use super::{
    Ack, Answer, Append, Change, CohortChoice, Context, Create, Creation, Decision, Expiry, Info,
    OffsetTerm, Op, Read, Refusal, Retention, Settings, Stamp, Start, StreamHead, Write,
};
use crate::{LogicalTime, Offset, Salts, Seq, Span, StreamTag, Timestamp};

/// The trim that the stream's retention calls for now, to be logged after
/// [`due_expiry_change`](super::due_expiry_change).
///
/// The trim carries the time of the last change, so that it neither extends a TTL nor shows in a feed.
///
/// It spares the records from `acknowledged` on, whose retention has not begun.
pub fn due_retention_trim(
    head: &StreamHead,
    acknowledged: Seq,
    context: &Context,
) -> Option<Change> {
    let retention = head.settings().and_then(|settings| settings.retention);
    let now =
        context.steps.discount(context.now, retention.map_or(Duration::MAX, Retention::duration));
    head.trim_due().filter(|&due| due <= now)?;
    let before = head.cohorts.kept_at(now).unwrap_or(head.next).min(acknowledged);
    let before = before.min(head.first_spared());
    (before > head.first || acknowledged == head.next)
        .then_some(Change::Trim { before, at: head.changed })
}

/// The changes that make a TTL and a retention count from `now`, when a write or a change of settings has become
/// durable. They were set from its timestamp, which is earlier by as long as the store took.
///
/// A TTL is renewed only while some write, or its repeat, waits for its acknowledgement. Otherwise each renewal would
/// call for the next.
pub fn due_renewals(
    head: &StreamHead,
    durable: &Change,
    is_write_waiting: bool,
    now: Timestamp,
) -> impl Iterator<Item = Change> + use<> {
    let retains = match (durable, head.settings().and_then(|settings| settings.retention)) {
        (Change::Write(write), Some(retention)) => due_retains(head, write, retention, now),
        _ => [None, None],
    };
    let touch = head.ttl().filter(|ttl| is_write_waiting && now > head.touched + ttl.slack());
    retains.into_iter().flatten().chain(touch.map(|_| Change::Touch { at: now }))
}

/// The changes that make the retention of the `write`'s records count from `now`, if their cohort does not.
fn due_retains(
    head: &StreamHead,
    write: &Write,
    retention: Retention,
    now: Timestamp,
) -> [Option<Change>; 2] {
    // What a fork inherits is as old as its creation.
    let from = if write.creation.is_some() { head.first } else { write.span.first.max(head.first) };
    if from >= write.span.end() {
        return [None, None];
    }
    let at = now.max(head.touched);
    // A replay has put its records' cohort ahead, for the sake of retries that have yet to be answered. The write would
    // wait behind those records, so they count from now too, unless a retry of another producer's may still come.
    let producer = write.stamp.as_ref().map(|stamp| &stamp.producer);
    let awaits_no_retry =
        |&first: &Seq| !head.overflowed && !head.producers.has_other_from(producer, first);
    let replayed = head.cohorts.first_ahead_of(at, retention).filter(awaits_no_retry);
    let needs_own =
        replayed.is_some() || !head.cohorts.keeps(from, write.span.timestamp, now, retention);
    [replayed, needs_own.then_some(from)]
        .map(|it| it.map(|from| Change::Retain { from, at, retention }))
}

/// Decides what `op` does to the stream whose state is `head`.
pub fn decide(head: &StreamHead, op: Op, context: &Context) -> Decision {
    if op.is_change() && may_have_been_deleted_since_sent(head, context) {
        return refuse(Refusal::Unknown);
    }
    if let Err(refusal) = check_last_deletion(head, context) {
        return refuse(refusal);
    }
    let offset = match op {
        Op::Read(Read { from: Start::Offset(offset), .. }) => Some(offset),
        _ => context.required_offset(),
    };
    let end = if let Op::Read(read) = &op { read.paging.and_then(|it| it.before) } else { None };
    match (resolve_snapshot(head, op), head.info(context.after.epoch)) {
        (Op::Read(read), _) if read.stream.is_some_and(|id| id != head.id) => {
            refuse(Refusal::NotFound)
        }
        (_, None) if head.is_soft_deleted() => refuse(Refusal::Gone),
        // The offset's stream is gone, so the op must not create another.
        (_, None) if offset.is_some() => refuse(Refusal::NotFound),
        (_, Some(_))
            if let Some(other) =
                offset.into_iter().chain(end).find(|&it| is_foreign(it, head, context)) =>
        {
            match head.will_accept(other, context.era()) {
                true => refuse(Refusal::Unavailable),
                false => refuse(Refusal::OtherStream),
            }
        }
        (Op::LookUp | Op::LookUpName, Some(_)) => {
            Decision::Answer(Ok(Answer::LookedUp { last_deletion: cleared(head, context) }))
        }
        // With the present time, the condition also survives the dropping of other names' older tombstones.
        (Op::LookUpName, None) | (Op::LookUpToReplace, Some(_)) => {
            Decision::Answer(Ok(Answer::LookedUp { last_deletion: present(head, context) }))
        }
        // An erasure deletes the streams that it has listed, and would miss one that took their place.
        (Op::Replace(_), Some(_))
            if context.last_deletion.is_some_and(|it| it < context.fenced) =>
        {
            refuse(Refusal::DeletedSince { last_deletion: present(head, context) })
        }
        (Op::Create(create), None) => self::create(head, create, context),
        (Op::Create(create), Some(info)) if info.id == context.call => {
            let (first, next, closed) = (Seq(0), Seq(create.bodies.count()), create.closed);
            Decision::Answer(Ok(Answer::Created(Info { first, next, closed, ..info })))
        }
        (Op::Create(create), Some(info)) => {
            let same = create.settings == info.settings && create.closed == info.closed;
            let same = same && head.lineage().is_none();
            Decision::Answer(if same { Ok(Answer::Found(info)) } else { Err(Refusal::Exists) })
        }
        (Op::Append(append), None) => {
            create_by_append(head, Seq(0), StreamAncestry::default(), append, context)
        }
        (Op::Append(append), Some(info)) => self::append(head, &info.settings, append, context),
        (Op::Import(append), None) => import(head, append, context),
        (Op::Import(append), Some(info)) => {
            let inline = append.stamp.as_ref().and_then(|it| head.producers.get(&it.producer));
            match inline.or(context.producer_row).filter(|known| known.has_appended()) {
                Some(_) => self::append(head, &info.settings, append, context),
                None => refuse(Refusal::Exists),
            }
        }
        (_, None) => refuse(Refusal::NotFound),
        (Op::Read(read), Some(_)) if head.awaits_restored_records(&read, context.era()) => {
            refuse(Refusal::Unavailable)
        }
        (Op::Read(read), Some(info)) => Decision::Read(read, info),
        (Op::Annotate { stream: Some(id) }, Some(info)) if id != info.id => {
            refuse(Refusal::NotFound)
        }
        (Op::Inspect | Op::Annotate { .. }, Some(info)) => {
            Decision::Answer(Ok(Answer::Found(info)))
        }
        (Op::Trim { before }, Some(_)) if head.will_reach(before, context.era()) => {
            refuse(Refusal::Unavailable)
        }
        // The holder would take the records so far for all that others have stored.
        (Op::Claim { .. }, Some(_)) if head.unfinished_restore(context.era()).is_some() => {
            refuse(Refusal::Unavailable)
        }
        (Op::Trim { before }, Some(info)) => trim(info, before, context.timestamp(head)),
        (Op::Claim { if_epoch }, Some(info)) => claim(head, info, if_epoch, context),
        (Op::Configure(change), Some(info)) => {
            configure(head, info, change, context).unwrap_or_else(refuse)
        }
        (Op::ConfigureOnly(kind, mut change), Some(info)) => {
            change.expiry.take_if(|_| info.settings.expiry.kind() != Some(kind));
            configure(head, info, change, context).unwrap_or_else(refuse)
        }
        (Op::Skip(numbers), Some(info)) => skip(info, numbers, context.timestamp(head)),
        (Op::FenceProducers(page), Some(info)) => fence_page(head, info, page, context),
        (Op::DeleteUnlessForked | Op::Replace(_), Some(info)) if head.has_fork_refs() => {
            Decision::Answer(Ok(Answer::Found(info)))
        }
        (Op::Delete | Op::DeleteUnlessForked, Some(info)) => {
            Decision::Log(info.id, deletion(head, context), Answer::Deleted)
        }
        (Op::Replace(append), Some(info)) => {
            match import(&StreamHead::default(), append.clone(), context) {
                Decision::Log(..) | Decision::LogBoth(..) => {
                    Decision::Replace(info.id, deletion(head, context), append)
                }
                _ => refuse(Refusal::Exists),
            }
        }
    }
}

/// Whether the offset is of another stream, or of another history of this one. One with the owner's own salt is neither,
/// even if it lies beyond the stream's end.
fn is_foreign(offset: Offset, head: &StreamHead, context: &Context) -> bool {
    let era = context.era();
    offset.tag != StreamTag::in_era(head.id, era).salted(context.salt) && !head.accepts(offset, era)
}

/// Creates an imported stream under a name that is free, or that an [`Op::Replace`] has just freed.
pub fn import(head: &StreamHead, append: Append, context: &Context) -> Decision {
    let (originals, saved) = match context.offsets {
        Some(OffsetTerm::Restores(saved)) => (saved.originals.clone(), Some(saved)),
        Some(OffsetTerm::CopyOf(originals)) => (originals.clone(), None),
        Some(OffsetTerm::Requires(_) | OffsetTerm::DeletedBy(_)) | None => (Vec::new(), None),
    };
    let ancestry = StreamAncestry { originals, ..StreamAncestry::default() };
    match create_by_append(head, append.if_next.unwrap_or_default(), ancestry, append, context) {
        Decision::Log(id, Change::Write(write), answer) => {
            match saved.and_then(|saved| after_import(&write, saved, context)) {
                Some(copy) => Decision::LogBoth(id, Change::Write(write), Box::new(copy), answer),
                None => Decision::Log(id, Change::Write(write), answer),
            }
        }
        refusal => refusal,
    }
}

/// The change that deletes the stream: a soft deletion while forks refer to it.
pub(super) fn deletion(head: &StreamHead, context: &Context) -> Change {
    let cleared = context.after;
    let at = context.timestamp(head);
    if head.has_fork_refs() {
        Change::SoftDelete { cleared, at }
    } else {
        Change::Delete { cleared, at }
    }
}

/// Whether a resent change's first attempt may have gone to a stream that has since been deleted.
/// Its outcome is then unknown, and it must not be applied to a later stream of the same name.
pub(super) fn may_have_been_deleted_since_sent(head: &StreamHead, context: &Context) -> bool {
    context
        .first_sent
        .is_some_and(|sent| sent < head.soft_deleted().unwrap_or(cleared(head, context)))
}

/// Refuses a call whose client has not heard of the name's last deletion, and tells it of that one.
///
/// This is a fencing token for the name. A refusal is sent only once the deletion is durable, so every
/// later one has a later time. Hence no copy of a request outlasts the next deletion.
pub(super) fn check_last_deletion(head: &StreamHead, context: &Context) -> Result<(), Refusal> {
    let last_deletion = cleared(head, context);
    match context.last_deletion {
        // The fence of all names rises with every erasure, and could stay ahead of a client that follows it.
        Some(known) if known < last_deletion && last_deletion == context.fenced => {
            Err(Refusal::DeletedSince { last_deletion: present(head, context) })
        }
        Some(known) if known < last_deletion => Err(Refusal::DeletedSince { last_deletion }),
        _ => Ok(()),
    }
}

pub(super) fn refuse(refusal: Refusal) -> Decision {
    Decision::Answer(Err(refusal))
}

/// A logical time after every deletion of this name, whether or not its tombstone is still there.
pub(super) fn cleared(head: &StreamHead, context: &Context) -> LogicalTime {
    let deleted = head.cleared().unwrap_or(context.forgotten);
    if head.is_free() { deleted.max(context.fenced) } else { deleted }
}

/// A logical time after every deletion of this name so far, and before every later one.
fn present(head: &StreamHead, context: &Context) -> LogicalTime {
    cleared(head, context).max(context.before_open_batch())
}

fn create(head: &StreamHead, create: Create, context: &Context) -> Decision {
    let Create { settings, bodies, closed } = create;
    let span = Span { first: Seq(0), timestamp: context.timestamp(head), bodies };
    let cohort = settings.retention.map_or(CohortChoice::None, CohortChoice::Begin);
    let creation = Creation {
        settings: settings.clone(),
        cleared: cleared(head, context),
        ancestry: StreamAncestry::default(),
    };
    let (id, epoch) = (context.call, context.after.epoch);
    let creation = Some(Box::new(creation));
    let write = Write { creation, close: closed, cohort, ..Write::of(span, &settings, id) };
    let info = Info {
        id,
        settings,
        first: Seq(0),
        next: write.span.end(),
        closed,
        epoch,
        activity: None,
        salts: Salts::default(),
    };
    Decision::Log(id, Change::Write(write), Answer::Created(info))
}

/// Creates the stream with an append, whose first record gets the number `first`.
fn create_by_append(
    head: &StreamHead,
    first: Seq,
    ancestry: StreamAncestry,
    append: Append,
    context: &Context,
) -> Decision {
    let Some(expiry) = append.or_create else { return refuse(Refusal::NotFound) };
    let (content_type, retention) = (append.content_type.clone(), append.retention);
    let settings = Settings { content_type, expiry, retention };
    let StreamHead { changed, .. } = *head;
    let created =
        StreamHead { id: context.call, first, next: first, changed, ..StreamHead::default() };
    let mut decision = self::append(&created, &settings, append, context);
    if let Decision::Log(_, Change::Write(write), _) = &mut decision {
        write.creation =
            Some(Box::new(Creation { settings, cleared: cleared(head, context), ancestry }));
    }
    decision
}

fn append(head: &StreamHead, settings: &Settings, append: Append, context: &Context) -> Decision {
    let (next, epoch) = (head.next, context.after.epoch);
    let tag = StreamTag::in_era(head.id, context.era());
    let duplicate = |records, highest_counter| {
        let closed_at = head.closed.then_some(next);
        let ack = Ack {
            records,
            duplicate: true,
            highest_counter,
            closed_at,
            epoch,
            tag,
            salts: Salts::default(),
        };
        Decision::Answer(Ok(Answer::Appended(ack)))
    };
    let producer = append.stamp.as_ref().map(|stamp| &stamp.producer);
    // The append may be a retry of one that the saved stream has stored, so no definite answer is known yet.
    if head.unmet_goal().is_some_and(|it| it.awaits_fences && Some(&it.producer) != producer) {
        return refuse(Refusal::Unavailable);
    }
    let received = append.stamp.as_ref().map(|stamp| stamp.counter);
    let inline = append.stamp.as_ref().and_then(|stamp| head.producers.get(&stamp.producer));
    let known = inline.or(context.producer_row);
    if let Some(Err(refusal)) = append.stamp.as_ref().map(|stamp| check_holder(stamp, inline)) {
        return refuse(refusal);
    }
    let stamp_check = append.stamp.as_ref().map(|stamp| StampCheck::of(stamp, known));
    let is_key = append.stamp.as_ref().is_some_and(Stamp::is_key);
    let has_other_end = append.if_next.is_some_and(|wanted| wanted != next);
    match stamp_check {
        Some(StampCheck::Stale { epoch }) => return refuse(Refusal::StaleProducer { epoch }),
        Some(StampCheck::KeyReused) => return refuse(Refusal::KeyReused),
        // A restore brings the keys before the records.
        Some(StampCheck::Duplicate { .. })
            if is_key && head.unfinished_restore(context.era()).is_some() =>
        {
            return refuse(Refusal::Unavailable);
        }
        // This comes before the check for a closed stream, since a retry of a stored append must
        // succeed.
        Some(StampCheck::Duplicate { records, highest }) => {
            return duplicate(records, Some(highest));
        }
        // This is no resent close: that has added no record, so its condition would still hold.
        None if head.closed && append.bodies.is_empty() && has_other_end => {
            return refuse(Refusal::NotNext { next });
        }
        None if head.closed && append.bodies.is_empty() => {
            return duplicate(Some(next..next), None);
        }
        _ if head.closed => return refuse(Refusal::Closed { next }),
        _ if !append.bodies.is_empty() && append.content_type != settings.content_type => {
            return refuse(Refusal::WrongContentType { expected: settings.content_type.clone() });
        }
        Some(StampCheck::OutOfOrder { expected }) => {
            let received = received.unwrap_or_default();
            return Decision::OutOfOrder(append, Refusal::ProducerGap { expected, received });
        }
        Some(StampCheck::OutOfOrderInNewEpoch) => {
            return Decision::OutOfOrder(append, Refusal::EpochStartsLate);
        }
        Some(StampCheck::Next) | None => {}
    }
    if append.writer_seq.is_some() && append.writer_seq.as_ref() <= head.writer_seq.as_deref() {
        return refuse(Refusal::WriterSeqRegressed);
    }
    let must_wait = match head.unfinished_restore(context.era()) {
        // The next numbers belong to records in the backup.
        Some(restore) => Some(restore) != producer,
        None => is_past_fixed_expiry(head, context),
    };
    let may_hold_later = |wanted| must_wait && head.will_reach(wanted, context.era());
    if has_other_end && !append.if_next.is_some_and(may_hold_later) {
        return refuse(Refusal::NotNext { next });
    }
    if must_wait {
        return refuse(Refusal::Unavailable);
    }
    let Append { bodies, stamp, writer_seq, close, trim, .. } = append;
    let at = context.timestamp(head);
    let span = Span { first: next, timestamp: at, bodies };
    let ack = Ack {
        records: Some(next..span.end()),
        duplicate: false,
        highest_counter: received,
        closed_at: close.then(|| span.end()),
        epoch,
        tag,
        salts: Salts::default(),
    };
    // A stream without records starts a new cohort, since the runs no longer say when the last is
    // due.
    let joins =
        |retention| head.first < next && head.cohorts.admits(next, span.timestamp, retention);
    let cohort = match settings.retention.filter(|_| !span.bodies.is_empty()) {
        None => CohortChoice::None,
        Some(retention) if joins(retention) => CohortChoice::Join(retention),
        Some(retention) => CohortChoice::Begin(retention),
    };
    let head_is_full = head.overflowed || head.producers.count() >= context.inline_producers;
    let overflow = stamp.is_some() && inline.is_none() && (head_is_full || is_key);
    let write = Write {
        stamp,
        overflow,
        writer_seq,
        close,
        cohort,
        ..Write::of(span, settings, context.call)
    };
    let (write, answer) = (Change::Write(write), Answer::Appended(ack));
    if trim && head.first < next {
        Decision::LogBoth(head.id, write, Box::new(Change::Trim { before: next, at }), answer)
    } else {
        Decision::Log(head.id, write, answer)
    }
}

/// Whether every clock has passed the stream's fixed expiry. The stream is then kept only because the clocks' step may
/// be wrong. If the step is right, an append was meant for the name's next stream, and would be deleted with this one.
fn is_past_fixed_expiry(head: &StreamHead, context: &Context) -> bool {
    let expiry = head.settings().map(|settings| settings.expiry);
    matches!(expiry, Some(Expiry::At(deadline)) if deadline + context.clock_lag <= context.now)
}

fn skip(info: Info, numbers: Range<Seq>, at: Timestamp) -> Decision {
    if numbers.end <= info.next {
        Decision::Answer(Ok(Answer::Found(info)))
    } else if info.closed {
        refuse(Refusal::Closed { next: info.next })
    } else if numbers.start != info.next {
        refuse(Refusal::NotNext { next: info.next })
    } else {
        let id = info.id;
        let answer = Answer::Found(Info { next: numbers.end, ..info });
        Decision::Log(id, Change::Skip { numbers, at }, answer)
    }
}

fn trim(info: Info, before: Seq, at: Timestamp) -> Decision {
    if before > info.next {
        refuse(Refusal::BeyondTail { next: info.next })
    } else if before <= info.first {
        Decision::Answer(Ok(Answer::Found(info)))
    } else {
        let id = info.id;
        Decision::Log(
            id,
            Change::Trim { before, at },
            Answer::Found(Info { first: before, ..info }),
        )
    }
}
