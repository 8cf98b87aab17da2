//! The least that an owner does for one name: let time pass, decide, log and apply.

use freshet_core::stream::fork::{Step, decide_step};
use freshet_core::stream::*;
use freshet_core::{BatchNo, Bodies, Moment, NodeEpoch, StreamId, StreamName, Timestamp};

#[derive(Default)]
pub struct Owner {
    pub head: Head,
    pub log: Vec<Entry>,
    pub now_ms: u64,
    pub tailed: bool,
    pub forgotten: Moment,
}

impl Owner {
    pub fn with_stream(expiry: Expiry) -> Self {
        let mut owner = Self::default();
        owner.ask(create(expiry)).unwrap();
        owner
    }

    /// Each entry is a batch of its own.
    pub fn moment(&self) -> Moment {
        Moment { batch: BatchNo(self.log.len() as u64), ..Moment::default() }
    }

    pub fn ask(&mut self, op: Op) -> Outcome {
        self.resend(op, None)
    }

    pub fn resend(&mut self, op: Op, first_sent: Option<Moment>) -> Outcome {
        let in_use = matches!(op, Op::Read(_));
        if let Some(change) = lapse(&self.head, in_use, self.tailed, &self.context(None)) {
            self.log(self.head.id, change);
        }
        if let Some(trim) = age(&self.head, Timestamp(self.now_ms)) {
            self.log(self.head.id, trim);
        }
        self.carry_out(decide(&self.head, op, &self.context(first_sent)))
    }

    pub fn take(&mut self, step: Step) -> Outcome {
        self.carry_out(decide_step(&self.head, step, &self.context(None)))
    }

    fn carry_out(&mut self, decision: Decision) -> Outcome {
        match decision {
            Decision::Log(stream, change, answer) => {
                self.log(stream, change);
                Ok(answer)
            }
            Decision::Answer(outcome) => outcome,
            Decision::Read(_, info) => Ok(Answer::Found(info)),
            Decision::Early(_, refusal) => Err(refusal),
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

    fn context(&self, first_sent: Option<Moment>) -> Context {
        let moment = self.moment();
        Context {
            now: Timestamp(self.now_ms),
            after: Moment { batch: moment.batch + 1, ..moment },
            forgotten: self.forgotten,
            call: StreamId { node: NodeEpoch(1), serial: moment.batch.0 },
            first_sent,
        }
    }

    fn log(&mut self, stream: StreamId, change: Change) {
        let entry = Entry { name: StreamName::new("s").unwrap(), stream, change };
        self.head.apply(&entry);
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
