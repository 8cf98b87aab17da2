//! The least that an owner does for one name: let time pass, decide, log and apply.

use std::collections::BTreeMap;

use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::*;
use freshet_core::{BatchNo, Bodies, LogicalTime, NodeEpoch, StreamId, StreamName, Timestamp};

/// So few that of the three producers in most tests, some overflow.
pub const INLINE_PRODUCERS: usize = 1;

/// The producers that have rows of their own.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Rows(BTreeMap<ProducerId, ProducerState>);

impl Rows {
    pub fn apply(&mut self, entry: &Entry) {
        let rows = entry.change.producer_rows().map(|(id, row)| (id.clone(), row));
        self.absorb(Self(rows.collect()), entry.change.is_fresh_start());
    }

    pub fn absorb(&mut self, newer: Self, is_fresh_start: bool) {
        if is_fresh_start {
            self.0.clear();
        }
        for (id, newer) in newer.0 {
            self.0.entry(id).and_modify(|row| row.absorb(newer.clone())).or_insert(newer);
        }
    }
}

#[derive(Default)]
pub struct Owner {
    pub head: StreamHead,
    pub rows: Rows,
    pub log: Vec<Entry>,
    pub now_ms: u64,
    pub tailed: TailState,
    pub forgotten: LogicalTime,
    /// The condition that each call has.
    pub last_deletion: Option<LogicalTime>,
}

impl Owner {
    pub fn with_stream(expiry: Expiry) -> Self {
        let mut owner = Self::default();
        owner.ask(create(expiry)).unwrap();
        owner
    }

    /// Each entry is a batch of its own.
    pub fn moment(&self) -> LogicalTime {
        LogicalTime { batch: BatchNo(self.log.len() as u64), ..LogicalTime::default() }
    }

    pub fn ask(&mut self, op: Op) -> Outcome {
        self.resend(op, None)
    }

    pub fn resend(&mut self, op: Op, first_sent: Option<LogicalTime>) -> Outcome {
        let call = if matches!(op, Op::Read(_)) { Use::Once } else { Use::None };
        let usage = StreamUsage { call, tailed: self.tailed, ..StreamUsage::default() };
        if let Some(change) = due_expiry_change(&self.head, usage, &self.context(None)) {
            self.log(self.head.id, change);
        }
        if let Some(trim) = due_retention_trim(&self.head, self.head.next, &self.context(None)) {
            self.log(self.head.id, trim);
        }
        let overflowed = op.producer().filter(|id| self.head.may_have_row_for(id));
        let producer_row = overflowed.and_then(|id| self.rows.0.get(id));
        let decision =
            decide(&self.head, op, &Context { producer_row, ..self.context(first_sent) });
        self.carry_out(decision)
    }

    /// Asks for an op that brings annotations.
    pub fn ask_with(&mut self, op: Op, wanted: &Annotate) -> Outcome {
        let (context, configures) = (self.context(None), matches!(op, Op::Annotate { .. }));
        let decision = decide(&self.head, op, &context);
        let (decision, change) = annotate(&self.head, decision, configures, Some(wanted), &context);
        let outcome = self.carry_out(decision);
        change.into_iter().for_each(|(stream, change)| self.log(stream, change));
        outcome
    }

    pub fn take(&mut self, step: ForkStep) -> Outcome {
        self.carry_out(decide_fork_step(&self.head, step, &self.context(None)))
    }

    fn carry_out(&mut self, decision: Decision) -> Outcome {
        match decision {
            Decision::Log(stream, change, answer) => {
                self.log(stream, change);
                Ok(answer)
            }
            Decision::LogBoth(stream, write, trim, answer) => {
                self.log(stream, write);
                self.log(stream, *trim);
                Ok(answer)
            }
            Decision::Answer(outcome) => outcome,
            Decision::Read(_, info) => Ok(Answer::Found(info)),
            Decision::OutOfOrder(_, refusal) => Err(refusal),
            Decision::Replace(..) => unreachable!("none of these tests replaces a stream"),
        }
    }

    pub fn append(&mut self, append: Append) -> Result<Ack, Refusal> {
        match self.ask(Op::Append(append))? {
            Answer::Appended(ack) => Ok(ack),
            other => panic!("an append was answered with {other:?}"),
        }
    }

    pub fn exists_at(&mut self, now_ms: u64) -> bool {
        self.now_ms = now_ms;
        self.ask(Op::Inspect).is_ok()
    }

    pub fn context(&self, first_sent: Option<LogicalTime>) -> Context<'static> {
        let moment = self.moment();
        Context {
            fenced: LogicalTime::default(),
            steps: Default::default(),
            floor: Timestamp(0),
            now: Timestamp(self.now_ms),
            after: LogicalTime { batch: moment.batch + 1, ..moment },
            salt: None,
            forgotten: self.forgotten,
            call: StreamId { node: NodeEpoch(1), serial: moment.batch.0 },
            first_sent,
            last_deletion: self.last_deletion,
            stored: LogicalTime::default(),
            last_loss: None,
            undo: <_>::default(),
            offsets: None,
            clock_lag: Default::default(),
            inline_producers: INLINE_PRODUCERS,
            producer_row: None,
            ages: &[],
            upgraded_by: None,
        }
    }

    fn log(&mut self, stream: StreamId, change: Change) {
        let entry = Entry::new(StreamName::new("s").unwrap(), stream, change);
        self.head.apply(&entry);
        self.rows.apply(&entry);
        self.log.push(entry);
    }
}

pub fn create(expiry: Expiry) -> Op {
    Op::Create(Create { settings: Settings { expiry, ..Settings::default() }, ..Create::default() })
}

pub fn records(count: usize) -> Append {
    Append { bodies: Bodies::new(&vec!["record"; count]).unwrap(), ..Append::default() }
}

pub fn stamped(producer: usize, epoch: u64, counter: u64, count: usize) -> Append {
    let producer = ProducerId::new(&producer.to_string()).unwrap();
    Append { stamp: Some(Stamp { producer, epoch, counter }), ..records(count) }
}
