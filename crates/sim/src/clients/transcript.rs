//! Writes down what clients sent and got back, in the checker's terms.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Chunk, Expiry, Info, Op, Outcome, Refusal, Start};
use freshet_core::{Bodies, Seq, StreamId, StreamName, Timestamp};
use freshet_history::{self as history, Mark, Micros, Operation, Reply, Request, View};

use crate::world::{Machine, executor};

pub struct Transcript {
    pub operations: Vec<Operation>,
    /// The first refusal that blamed damage.
    pub damage: Option<String>,
    /// How far any node's time of day may be from the truth.
    skew: Duration,
    timestamps: BTreeMap<(StreamId, Seq), Timestamp>,
}

/// A record that tells its mark, and betrays any change to its bytes.
pub fn body(mark: Mark, words: usize) -> Vec<u8> {
    let word = |at: u64| if at == 0 { mark } else { (mark ^ words as u64).wrapping_mul(!at << 7) };
    (0..words as u64).flat_map(|at| word(at).to_le_bytes()).collect()
}

fn mark_of(record: &[u8]) -> Mark {
    let mark = record.first_chunk().map(|&word| Mark::from_le_bytes(word));
    mark.filter(|&mark| record == body(mark, record.len() / 8)).expect("a record came back changed")
}

fn marks_of(bodies: &Bodies) -> Vec<Mark> {
    bodies.iter().map(mark_of).collect()
}

pub fn micros(time: Duration) -> Micros {
    time.as_micros() as Micros
}

pub fn start_of(from: Start) -> Option<u64> {
    match from {
        Start::At(seq) => Some(seq.0),
        Start::Oldest | Start::Last(_) | Start::Time(_) => None,
    }
}

impl Transcript {
    pub fn new(skew: Duration) -> Self {
        Self { operations: Vec::new(), damage: None, skew, timestamps: BTreeMap::new() }
    }

    /// Notes an operation that ends now, and returns its place.
    pub fn note(
        &mut self,
        name: &StreamName,
        start: Duration,
        request: Request,
        outcome: &Outcome,
    ) -> usize {
        let (stream, end) = (name.as_str().into(), micros(executor::now()));
        let reply = self.reply(outcome);
        self.operations.push(Operation { stream, start: micros(start), end, request, reply });
        self.operations.len() - 1
    }

    /// Gives an operation that was noted as unknown its outcome.
    pub fn settle(&mut self, place: usize, outcome: &Outcome) {
        let reply = self.reply(outcome);
        let operation = &mut self.operations[place];
        let is_about_a_source = matches!(operation.request, Request::Fork { .. })
            && matches!(reply, Reply::NotFound | Reply::Gone | Reply::Conflict(_))
            && *outcome != Err(Refusal::Exists);
        let reply = if is_about_a_source { Reply::Rejected } else { reply };
        (operation.end, operation.reply) = (micros(executor::now()), reply);
        tracing::debug!(target: "client", "{operation:?}");
    }

    /// Takes back the answers since `since` that wrote nothing to the log, and so rested on the
    /// database's word that their node was still the owner. Records may then be of any age, but
    /// must still be the right ones.
    pub fn doubt_confirmations(&mut self, since: Duration) {
        for operation in &mut self.operations {
            let is_doubted = operation.end >= micros(since);
            // A tail's deliveries are kept in order by their starts, so those all move together.
            let is_tail = matches!(operation.request, Request::Tail { .. });
            operation.reply = match operation.reply {
                Reply::Records { .. } if is_doubted || is_tail => {
                    operation.start = 0;
                    continue;
                }
                _ if !is_doubted => continue,
                Reply::Found(_) | Reply::Appended { duplicate: true, .. } => Reply::Unknown,
                Reply::NotFound | Reply::Gone | Reply::Conflict(_) | Reply::ProducerGap { .. } => {
                    Reply::Rejected
                }
                _ => continue,
            };
        }
    }

    pub fn request(&self, op: &Op) -> Request {
        match op {
            Op::Create(create) => Request::Create {
                marks: marks_of(&create.bodies),
                closed: create.closed,
                expiry: self.expiry(create.settings.expiry),
            },
            Op::Append(append) => Request::Append(history::Append {
                marks: marks_of(&append.bodies),
                stamp: append.stamp.as_ref().map(|stamp| history::Stamp {
                    producer: stamp.producer.as_str().parse().expect("producers have numbers"),
                    epoch: stamp.epoch,
                    counter: stamp.counter,
                }),
                close: append.close,
                or_create: append.or_create.map(|expiry| self.expiry(expiry)),
            }),
            Op::Read(read) => Request::Read { from: start_of(read.from) },
            Op::Inspect => Request::Inspect,
            Op::Trim { before } => Request::Trim { before: before.0 },
            Op::Delete => Request::Delete,
        }
    }

    pub fn fork_request(&self, fork: &Fork) -> Request {
        Request::Fork {
            source: fork.source.as_str().into(),
            point: fork.offset.map(|offset| offset.0),
            marks: marks_of(&fork.bodies),
            closed: fork.closed,
            expiry: self.expiry(fork.expiry.expect("a history needs to know a fork's expiry")),
        }
    }

    fn expiry(&self, expiry: Expiry) -> history::Expiry {
        // Nodes tell the time in whole milliseconds.
        let error = self.skew + Duration::from_millis(1);
        match expiry {
            Expiry::Never => history::Expiry::Never,
            Expiry::At(at) => {
                history::Expiry::At(micros(at.since(Machine::ORIGIN).saturating_sub(error)))
            }
            Expiry::Idle { seconds } => history::Expiry::Idle(micros(
                Duration::from_secs(seconds).saturating_sub(2 * error),
            )),
        }
    }

    fn reply(&mut self, outcome: &Outcome) -> Reply {
        let nothing = View::default();
        let tail = |next: &Seq| View { next: Some(next.0), ..nothing };
        let closed = |next: &Seq| View { closed: Some(true), ..tail(next) };
        match outcome {
            Ok(Answer::Created(info)) => Reply::Created(view(info)),
            Ok(Answer::Found(info)) => Reply::Found(view(info)),
            Ok(Answer::Appended(ack)) => {
                let open = View { closed: Some(false), ..nothing };
                let view = ack.closed_at.as_ref().map_or(open, closed);
                Reply::Appended {
                    records: ack.records.as_ref().map(|records| records.start.0..records.end.0),
                    duplicate: ack.duplicate,
                    view: View { epoch: Some(ack.epoch.0), ..view },
                }
            }
            Ok(Answer::Read(chunk)) => {
                self.check_spans(chunk);
                let marks = chunk.bodies().map(mark_of).collect();
                Reply::Records { start: chunk.start.0, marks, view: view(&chunk.info) }
            }
            Ok(Answer::Deleted) => Reply::Deleted,
            Ok(Answer::Word(word)) => panic!("a client was told {word:?}"),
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
            Err(Refusal::Overloaded | Refusal::Unavailable) => Reply::Unavailable,
            Err(Refusal::Damaged(what)) => {
                self.damage.get_or_insert_with(|| what.clone());
                Reply::Unavailable
            }
            Err(Refusal::Unknown) => Reply::Unknown,
        }
    }

    /// A history knows where a read should begin only if it asked for a number.
    pub fn check_start(&self, from: Start, Chunk { info, start, spans }: &Chunk) {
        let is_right = match from {
            Start::At(seq) => *start == seq,
            Start::Oldest => *start == info.first,
            Start::Last(count) => *start == Seq(info.next.0.saturating_sub(count)).max(info.first),
            Start::Time(since) => {
                let mut skipped = self.timestamps.range((info.id, info.first)..(info.id, *start));
                skipped.all(|(_, &at)| at < since) && spans.iter().all(|s| s.timestamp >= since)
            }
        };
        assert!(is_right, "a read of {} from {from:?} began at {start}", info.id);
    }

    /// What a chunk shows that a history has no words for.
    fn check_spans(&mut self, chunk: &Chunk) {
        let (id, mut reached) = (chunk.info.id, chunk.start);
        for span in &chunk.spans {
            assert_eq!(span.first, reached, "a chunk of stream {id} has a gap");
            reached = span.end();
            let key = (id, span.first);
            let neighbour = |(&(of, _), &at): (&(StreamId, Seq), &_)| (of == id).then_some(at);
            let before = self.timestamps.range(..=key).next_back().and_then(neighbour);
            let after = self.timestamps.range(key..).next().and_then(neighbour);
            let in_order = before.into_iter().chain([span.timestamp]).chain(after).is_sorted();
            assert!(in_order, "the timestamp of record {} of {id} is out of order", span.first);
            self.timestamps.insert(key, span.timestamp);
        }
    }
}

fn view(info: &Info) -> View {
    View {
        id: Some(info.id.node.0 << 32 | info.id.serial),
        first: Some(info.first.0),
        next: Some(info.next.0),
        closed: Some(info.closed),
        epoch: Some(info.epoch.0),
    }
}
