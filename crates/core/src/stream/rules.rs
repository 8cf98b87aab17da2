//! The rules of a stream, as pure functions of its head.
//!
//! The head includes changes that are accepted but not yet durable. Whoever calls these functions
//! must hold back the answer until everything that it rests on is.

use super::producer::StampCheck;
use super::{
    Ack, Answer, Append, Change, Create, Creation, Info, Op, Outcome, ProducerState, Read, Refusal,
    Settings, StreamHead, Write,
};
use crate::{LogicalTime, Seq, Span, StreamId, Timestamp};

/// What the rules need to know of the world.
#[derive(Clone, Copy, Debug, Default)]
pub struct Context<'a> {
    pub now: Timestamp,
    /// The first moment after any change that is decided now.
    pub after: LogicalTime,
    /// Every deletion that the shard has forgotten came before this moment.
    pub forgotten: LogicalTime,
    /// The call's ID, and so that of any stream that it creates. It is the same when the op is sent
    /// again, which is how a create knows its own work.
    pub call: StreamId,
    /// For a change that is sent again: a moment no later than its first sending.
    pub first_sent: Option<LogicalTime>,
    /// The most producers that a head takes inline. Owners need not agree on it.
    pub inline_producers: usize,
    /// The row of the append's producer, if it has one. The caller must have looked for it wherever
    /// [`StreamHead::may_have_row_for`] says so.
    pub producer_row: Option<&'a ProducerState>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// Log this change to the stream with this ID, then give the answer.
    Log(StreamId, Change, Answer),
    /// Nothing changes.
    Answer(Outcome),
    /// Answer with records.
    Read(Read, Info),
    /// The append has overtaken its predecessor. If that does not turn up, refuse it so.
    OutOfOrder(Append, Refusal),
}

/// The trim that the stream's retention calls for, to be logged after [`lapse`](super::lapse).
///
/// It is no use of the stream, so it takes the time of the entry before it.
pub fn due_retention_trim(head: &StreamHead, now: Timestamp) -> Option<Change> {
    let before = || head.cohorts.kept_at(now).unwrap_or(head.next);
    (head.trim_due()? <= now).then(|| Change::Trim { before: before(), at: head.touched })
}

pub fn decide(head: &StreamHead, op: Op, context: &Context) -> Decision {
    if op.is_change() && may_have_ended_since(head, context) {
        return refuse(Refusal::Unknown);
    }
    match (op, head.info(context.after.epoch)) {
        (Op::Read(read), _) if read.stream.is_some_and(|id| id != head.id) => {
            refuse(Refusal::NotFound)
        }
        (_, None) if head.is_soft_deleted() => refuse(Refusal::Gone),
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
        (Op::Append(append), None) => create_by_append(head, append, context),
        (Op::Append(append), Some(info)) => self::append(head, &info.settings, append, context),
        (_, None) => refuse(Refusal::NotFound),
        (Op::Read(read), Some(info)) => Decision::Read(read, info),
        (Op::Inspect, Some(info)) => Decision::Answer(Ok(Answer::Found(info))),
        (Op::Trim { before }, Some(info)) => trim(info, before, context.now),
        (Op::Delete, Some(info)) => {
            Decision::Log(info.id, deletion(head, context), Answer::Deleted)
        }
    }
}

pub(super) fn deletion(head: &StreamHead, context: &Context) -> Change {
    let (cleared, at) = (context.after, context.now);
    if head.is_anchored() { Change::SoftDelete { cleared } } else { Change::Delete { cleared, at } }
}

/// Whether a change's first sending may have gone to a stream that has since been deleted.
pub(super) fn may_have_ended_since(head: &StreamHead, context: &Context) -> bool {
    context
        .first_sent
        .is_some_and(|sent| sent < head.soft_deleted().unwrap_or(cleared(head, context)))
}

pub(super) fn refuse(refusal: Refusal) -> Decision {
    Decision::Answer(Err(refusal))
}

pub(super) fn cleared(head: &StreamHead, context: &Context) -> LogicalTime {
    head.cleared().unwrap_or(context.forgotten)
}

fn create(head: &StreamHead, create: Create, context: &Context) -> Decision {
    let Create { settings, bodies, closed } = create;
    let span = Span { first: Seq(0), timestamp: context.now, bodies };
    let cohort = settings.retention;
    let creation =
        Creation { settings: settings.clone(), cleared: cleared(head, context), lineage: None };
    let (id, epoch) = (context.call, context.after.epoch);
    let info = Info { id, settings, first: Seq(0), next: span.end(), closed, epoch };
    let creation = Some(Box::new(creation));
    let write = Write { creation, close: closed, cohort, ..Write::of(span, id) };
    Decision::Log(id, Change::Write(write), Answer::Created(info))
}

fn create_by_append(head: &StreamHead, append: Append, context: &Context) -> Decision {
    let Some(expiry) = append.or_create else { return refuse(Refusal::NotFound) };
    let (content_type, retention) = (append.content_type.clone(), append.retention);
    let settings = Settings { content_type, expiry, retention };
    let newborn = StreamHead { id: context.call, ..StreamHead::default() };
    let mut decision = self::append(&newborn, &settings, append, context);
    if let Decision::Log(_, Change::Write(write), _) = &mut decision {
        write.creation =
            Some(Box::new(Creation { settings, cleared: cleared(head, context), lineage: None }));
    }
    decision
}

fn append(head: &StreamHead, settings: &Settings, append: Append, context: &Context) -> Decision {
    let (next, epoch) = (head.next, context.after.epoch);
    let duplicate = |records, highest_counter| {
        let closed_at = head.closed.then_some(next);
        let ack = Ack { records, duplicate: true, highest_counter, closed_at, epoch };
        Decision::Answer(Ok(Answer::Appended(ack)))
    };
    let received = append.stamp.as_ref().map(|stamp| stamp.counter);
    let inline = append.stamp.as_ref().and_then(|stamp| head.producers.get(&stamp.producer));
    let known = inline.or(context.producer_row);
    let stamp_check = append.stamp.as_ref().map(|stamp| StampCheck::of(stamp, known));
    match stamp_check {
        Some(StampCheck::Stale { epoch }) => return refuse(Refusal::StaleProducer { epoch }),
        // Before the check for closing: an append that was stored must never be told otherwise.
        Some(StampCheck::Duplicate { records, highest }) => {
            return duplicate(records, Some(highest));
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
    if append.writer_seq.is_some() && append.writer_seq <= head.writer_seq {
        return refuse(Refusal::WriterSeqRegressed);
    }
    if append.if_next.is_some_and(|wanted| wanted != next) {
        return refuse(Refusal::NotNext { next });
    }
    let Append { bodies, stamp, writer_seq, close, .. } = append;
    let span = Span { first: next, timestamp: context.now.max(head.touched), bodies };
    let ack = Ack {
        records: Some(next..span.end()),
        duplicate: false,
        highest_counter: received,
        closed_at: close.then(|| span.end()),
        epoch,
    };
    // With no record left, the runs have forgotten when the latest cohort is due.
    let joins = |retention| head.first < next && head.cohorts.admits(span.timestamp, retention);
    let cohort = settings.retention.filter(|&it| !span.bodies.is_empty() && !joins(it));
    let head_is_full = head.overflowed || head.producers.count() >= context.inline_producers;
    let overflow = stamp.is_some() && inline.is_none() && head_is_full;
    let write =
        Write { stamp, overflow, writer_seq, close, cohort, ..Write::of(span, context.call) };
    Decision::Log(head.id, Change::Write(write), Answer::Appended(ack))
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
