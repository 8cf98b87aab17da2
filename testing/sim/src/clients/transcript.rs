//! Writes down what clients sent and got back, in the checker's terms.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_checker::{
    self as checker, FeedChange, FeedHistory, Micros, Operation, Reply, Request, View,
};
use freshet_core::feed::StreamChange;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Chunk, Expiry, Info, Op, Outcome, Refusal, Retention, Start};
use freshet_core::{Seq, Span, StreamId, StreamName, Timestamp};

use super::records::{mark_of, marks_of};
use super::timestamps::Timestamps;
use crate::world::{Machine, executor};

pub struct Transcript {
    pub operations: Vec<Operation>,
    pub feeds: Vec<FeedHistory>,
    /// The first refusal that blamed damage.
    pub damage: Option<String>,
    /// How far any node's time of day may be from the truth.
    skew: Duration,
    pub timestamps: Timestamps,
    /// The names that somebody has asked to change the settings of.
    configured: BTreeSet<String>,
}

pub fn micros(time: Duration) -> Micros {
    time.as_micros() as Micros
}

pub fn start_of(from: Start) -> Option<u64> {
    match from {
        Start::At(seq) | Start::PeekAt(seq) => Some(seq.0),
        Start::Offset(offset) => Some(offset.seq.0),
        Start::Oldest | Start::Snapshot | Start::Last(_) | Start::Time(_) => None,
    }
}

impl Transcript {
    pub fn new(skew: Duration) -> Self {
        Self {
            operations: Vec::new(),
            feeds: Vec::new(),
            damage: None,
            skew,
            timestamps: Timestamps::default(),
            configured: BTreeSet::new(),
        }
    }

    /// Notes an operation whose outcome is not known yet, and returns its place.
    pub fn note(&mut self, name: &StreamName, start: Duration, request: Request) -> usize {
        let (stream, end) = (name.as_str().into(), micros(executor::now()));
        let reply = Reply::Unknown;
        if matches!(request, Request::Configure { .. }) {
            self.configured.insert(name.to_string());
        }
        self.operations.push(Operation { stream, start: micros(start), end, request, reply });
        self.operations.len() - 1
    }

    /// Gives a noted operation its outcome, which has arrived just now.
    pub fn settle(&mut self, place: usize, outcome: &Outcome) {
        if let Ok(Answer::Found(info) | Answer::Read(Chunk { info, .. })) = outcome {
            self.check_retention(&self.operations[place].stream, info);
        }
        let reply = self.reply(outcome);
        let operation = &mut self.operations[place];
        let is_about_a_source = matches!(operation.request, Request::Fork { .. })
            && matches!(reply, Reply::NotFound | Reply::Gone | Reply::Conflict(_))
            && *outcome != Err(Refusal::Exists);
        // A claim's holder is also told so if another stream has the name.
        let is_about_a_claim = reply == Reply::NotFound
            && matches!(&operation.request, Request::Append(it)
                if it.stamp.is_some_and(|stamp| stamp.producer == checker::Stamp::HOLDER));
        let reply = if is_about_a_source || is_about_a_claim { Reply::Rejected } else { reply };
        (operation.end, operation.reply) = (micros(executor::now()), reply);
        tracing::debug!(target: "client", "{operation:?}");
    }

    /// Enters what a feed has just delivered as a read, which may show a state of any age.
    pub fn note_change(&mut self, change: &StreamChange) -> FeedChange {
        let id = number_of(change.id);
        let records = change.first().0..change.next.0;
        if !change.deleted {
            let marks = Vec::from_iter(change.records().map(mark_of));
            assert_eq!(marks.len() as u64, records.end - records.start, "a gap in {change:?}");
            let view =
                View { id: Some(id), closed: change.closed.then_some(true), ..View::default() };
            let place = self.note(&change.name, Duration::ZERO, Request::Read { from: None });
            self.operations[place].reply = Reply::Records { start: records.start, marks, view };
        }
        let StreamChange { name, closed, deleted, .. } = change;
        let arrived = micros(executor::now());
        FeedChange {
            stream: name.as_str().into(),
            arrived,
            id,
            records,
            closed: *closed,
            deleted: *deleted,
        }
    }

    pub fn note_feed_failure(&mut self, refusal: Refusal) {
        let Refusal::Damaged(what) = refusal else { panic!("a feed failed with {refusal:?}") };
        self.damage.get_or_insert(what);
    }

    /// A history can count a record's age only from its sending. Its timestamp may be seconds later.
    fn check_retention(&self, name: &str, info: &Info) {
        let first = info.first.0;
        let asks_for_trim = |request: &Request| match request {
            Request::Trim { before } => *before == first,
            Request::Append(it) => it.trim && it.if_next.is_none_or(|next| next == first),
            _ => false,
        };
        if let Some(young) = self.timestamps.trimmed_young(info, self.fastest_clock()) {
            let is_asked = self.has_had(name, asks_for_trim) || self.is_configured(name);
            assert!(is_asked, "record {young} of {name} was trimmed too soon after its timestamp");
        }
        let keep_last = info.settings.retention.map_or(0, |it| it.keep_last().into());
        if first > 0 && info.next - info.first < keep_last {
            let may_begin_there = |request: &Request| {
                asks_for_trim(request) || matches!(request, Request::Fork { .. })
            };
            assert!(self.has_had(name, may_begin_there), "{name} lost its last records: {info:?}");
        }
    }

    /// Whether the name's retention may have changed, so that its present one does not say what is due.
    pub fn is_configured(&self, name: &str) -> bool {
        self.configured.contains(name)
    }

    fn has_had(&self, name: &str, is_meant: impl Fn(&Request) -> bool) -> bool {
        self.operations.iter().any(|op| is_meant(&op.request) && *op.stream == *name)
    }

    /// When the span's first record was first acknowledged or read, by the fastest clock. A producer's
    /// retry may have stored it in an earlier stream of the name too, under another number or before
    /// this timestamp.
    pub fn first_heard_of(&self, span: &Span) -> Option<Timestamp> {
        let mark = mark_of(span.bodies.records().next()?);
        let tells_of_it = |op: &&Operation| {
            let (marks, start) = match (&op.request, &op.reply) {
                (_, Reply::Records { marks, start, .. }) => (marks, Some(*start)),
                (Request::Create { marks, .. }, Reply::Created(_)) => (marks, Some(0)),
                (Request::Append(append), Reply::Appended { records, .. }) => {
                    (&append.marks, records.as_ref().map(|records| records.start))
                }
                _ => return false,
            };
            let place = marks.iter().position(|&it| it == mark);
            place.is_some_and(|place| start.is_none_or(|it| it + place as u64 == span.first.0))
        };
        let ends = self.operations.iter().filter(tells_of_it).map(|op| op.end);
        let times = ends.map(|end| Machine::ORIGIN + self.skew + Duration::from_micros(end));
        times.filter(|&time| time >= span.timestamp).min()
    }

    fn fastest_clock(&self) -> Timestamp {
        Machine::ORIGIN + self.skew + executor::now()
    }

    pub fn request(&self, op: &Op) -> Request {
        match op {
            Op::Create(create) => Request::Create {
                marks: marks_of(&create.bodies),
                closed: create.closed,
                expiry: self.expiry(create.settings.expiry),
                retention: self.retention(create.settings.retention),
            },
            Op::Append(append) => Request::Append(checker::Append {
                marks: marks_of(&append.bodies),
                stamp: append.stamp.as_ref().map(|stamp| checker::Stamp {
                    producer: match stamp.producer.is_of_claims() {
                        true => checker::Stamp::HOLDER,
                        false => stamp.producer.as_str().parse().expect("producers have numbers"),
                    },
                    epoch: stamp.epoch,
                    counter: stamp.counter,
                }),
                close: append.close,
                or_create: append.or_create.map(|expiry| self.expiry(expiry)),
                retention: self.retention(append.retention),
                if_next: append.if_next.map(|next| next.0),
                trim: append.trim,
                is_pinned: false,
            }),
            Op::Read(read) if read.paging.is_some() => Request::Page,
            Op::Read(read) => Request::Read { from: start_of(read.from) },
            Op::Inspect => Request::Inspect,
            Op::Trim { before } => Request::Trim { before: before.0 },
            Op::Delete => Request::Delete,
            Op::LookUp | Op::LookUpName | Op::LookUpToReplace => Request::LookUp,
            Op::Claim { .. } => Request::Claim,
            Op::Configure(change) => {
                let expiry = change.expiry.expect("a history needs all settings changed at once");
                let retention = change.retention.flatten().map(Retention::from);
                Request::Configure {
                    expiry: self.expiry(expiry),
                    retention: self.retention(retention),
                    settings: number_of_settings(expiry, retention),
                }
            }
            Op::Import(_)
            | Op::Skip(_)
            | Op::FenceProducers(_)
            | Op::Annotate { .. }
            | Op::DeleteUnlessForked
            | Op::Replace(_)
            | Op::ConfigureOnly(..) => {
                unreachable!("no workload imports a stream")
            }
        }
    }

    pub fn fork_request(&self, fork: &Fork) -> Request {
        Request::Fork {
            source: fork.source.as_str().into(),
            point: fork.offset.map(|offset| offset.0),
            marks: marks_of(&fork.bodies),
            closed: fork.closed,
            expiry: self.expiry(fork.expiry.expect("a history needs to know a fork's expiry")),
            retention: self.retention(fork.retention),
        }
    }

    /// Nodes tell the time in whole milliseconds.
    fn clock_error(&self) -> Duration {
        self.skew + Duration::from_millis(1)
    }

    fn retention(&self, retention: Option<Retention>) -> Option<checker::Retention> {
        let kept = Duration::from_secs(retention?.as_secs());
        Some(checker::Retention(micros(kept.saturating_sub(2 * self.clock_error()))))
    }

    fn expiry(&self, expiry: Expiry) -> checker::Expiry {
        let error = self.clock_error();
        match expiry {
            Expiry::Never => checker::Expiry::Never,
            Expiry::At(at) => {
                checker::Expiry::At(micros(at.since(Machine::ORIGIN).saturating_sub(error)))
            }
            Expiry::Idle { seconds } => checker::Expiry::Idle(micros(
                Duration::from_secs(seconds).saturating_sub(2 * error),
            )),
        }
    }

    fn records(&mut self, chunk: &Chunk) -> Reply {
        self.timestamps.check_spans(chunk, self.fastest_clock());
        let marks = chunk.records().map(mark_of).collect();
        Reply::Records { start: chunk.start.0, marks, view: view(&chunk.info) }
    }

    fn reply(&mut self, outcome: &Outcome) -> Reply {
        let nothing = View::default();
        let tail = |next: &Seq| View { next: Some(next.0), ..nothing };
        let closed = |next: &Seq| View { closed: Some(true), ..tail(next) };
        match outcome {
            Ok(Answer::Created(info)) => Reply::Created(view(info)),
            Ok(Answer::Found(info)) => Reply::Found(view(info)),
            Ok(Answer::Appended(ack)) => {
                assert!(ack.tag.names_a_stream(), "{ack:?} fits any stream, or none");
                let open = View { closed: Some(false), ..nothing };
                let view = ack.closed_at.as_ref().map_or(open, closed);
                Reply::Appended {
                    records: ack.records.as_ref().map(|records| records.start.0..records.end.0),
                    duplicate: ack.duplicate,
                    view: View { epoch: Some(ack.epoch.0), ..view },
                }
            }
            Ok(Answer::Read(chunk)) => self.records(chunk),
            Ok(Answer::Page(page)) => self.records(&page.chunk),
            Ok(Answer::Deleted | Answer::DeletedForGood(_)) => Reply::Deleted,
            Ok(Answer::Claimed { epoch, info }) => {
                Reply::Claimed { epoch: *epoch, view: view(info) }
            }
            Ok(Answer::LookedUp { .. }) | Err(Refusal::DeletedSince { .. }) => Reply::Rejected,
            Ok(word @ Answer::Fork(_)) => panic!("a client was told {word:?}"),
            Err(
                refusal @ (Refusal::TimeStepped
                | Refusal::OtherStream
                | Refusal::Unpinned { .. }
                | Refusal::MetaTooLarge
                | Refusal::KeyReused
                | Refusal::NotFinalised
                | Refusal::NoRetention),
            ) => panic!("no call gives a reason for {refusal:?}"),
            Err(Refusal::Gone) => Reply::Gone,
            Err(Refusal::BeyondRecord | Refusal::ForkTooDeep | Refusal::TooManyForks) => {
                Reply::Rejected
            }
            Err(Refusal::NotFound) => Reply::NotFound,
            Err(Refusal::Closed { next }) => Reply::Conflict(closed(next)),
            Err(Refusal::NotNext { next } | Refusal::BeyondTail { next }) => {
                Reply::Conflict(tail(next))
            }
            Err(Refusal::Trimmed { first }) => {
                Reply::Conflict(View { first: Some(first.0), ..nothing })
            }
            Err(
                Refusal::Exists
                | Refusal::WrongContentType { .. }
                | Refusal::WriterSeqRegressed
                | Refusal::StaleProducer { .. },
            ) => Reply::Conflict(nothing),
            &Err(Refusal::ProducerGap { expected, .. }) => Reply::ProducerGap { expected },
            Err(Refusal::EpochStartsLate) => Reply::Rejected,
            Err(Refusal::Overloaded(_) | Refusal::Unavailable | Refusal::StoreFull) => {
                Reply::Unavailable
            }
            Err(Refusal::Damaged(what)) => {
                self.damage.get_or_insert_with(|| what.clone());
                Reply::Unavailable
            }
            Err(Refusal::Lost { .. }) => unreachable!("no simulated operator accepts a loss"),
            Err(Refusal::Unknown) => Reply::Unknown,
        }
    }
}

fn view(info: &Info) -> View {
    View {
        id: Some(number_of(info.id)),
        first: Some(info.first.0),
        next: Some(info.next.0),
        closed: Some(info.closed),
        epoch: Some(info.epoch.0),
        settings: Some(number_of_settings(info.settings.expiry, info.settings.retention)),
    }
}

fn number_of_settings(expiry: Expiry, retention: Option<Retention>) -> u64 {
    let expiry = match expiry {
        Expiry::Never => 0,
        Expiry::Idle { seconds } => seconds,
        Expiry::At(at) => at.0,
    };
    expiry << 8 | retention.map_or(0, Retention::as_secs)
}

fn number_of(id: StreamId) -> u64 {
    id.node.0 << 32 | id.serial
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::records::pack;

    #[test]
    fn a_record_does_not_age_from_its_acknowledgement_in_an_earlier_stream_of_the_name() {
        let at = |seconds| Duration::from_secs(seconds);
        let heard = |seconds, start| Operation {
            stream: "s".into(),
            start: 0,
            end: micros(at(seconds)),
            request: Request::Read { from: None },
            reply: Reply::Records { start, marks: vec![6, 7], view: View::default() },
        };
        let mut transcript = Transcript::new(Duration::ZERO);
        transcript.operations = vec![heard(1, 4), heard(3, 0), heard(5, 4), heard(9, 4)];
        let bodies = pack([(7, 1)].into_iter());
        let span = Span { first: Seq(5), timestamp: Machine::ORIGIN + at(2), bodies };
        assert_eq!(transcript.first_heard_of(&span), Some(Machine::ORIGIN + at(5)));
    }
}
