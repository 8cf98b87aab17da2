//! A short way to write a history of the stream `s`, and of its forks.

use std::ops::Range;

use freshet_checker::{
    Append, Expiry, Mark, Micros, Operation, Promise, Reply, Request, Stamp, View, check,
};

/// One step after the other, unless told otherwise.
#[derive(Clone, Default)]
pub struct Script(pub Vec<Operation>);

impl Script {
    pub fn created() -> Self {
        Self::default().then(create(Expiry::Never), Reply::Created(tail(0)))
    }

    pub fn then(self, request: Request, reply: Reply) -> Self {
        let start = self.0.iter().map(|op| op.end + 10).max().unwrap_or(0);
        self.during(start..start + 10, request, reply)
    }

    /// The next step, on another stream.
    pub fn on(self, stream: &str, request: Request, reply: Reply) -> Self {
        let mut script = self.then(request, reply);
        script.0.last_mut().unwrap().stream = stream.into();
        script
    }

    /// At the same time as the last step.
    pub fn meanwhile(self, request: Request, reply: Reply) -> Self {
        let last = self.0.last().unwrap();
        let time = last.start..last.end;
        self.during(time, request, reply)
    }

    pub fn during(mut self, time: Range<Micros>, request: Request, reply: Reply) -> Self {
        let Range { start, end } = time;
        self.0.push(Operation { stream: "s".into(), start, end, request, reply });
        self
    }

    #[track_caller]
    pub fn passes(&self) {
        assert_eq!(check(&self.0), []);
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise, words: &str) {
        let breach = check(&self.0).into_iter().next().expect("a breach");
        assert!(breach.promise == promise && breach.what.contains(words), "{breach}");
    }
}

pub const READ: Request = Request::Read { from: None };

pub fn create(expiry: Expiry) -> Request {
    Request::Create { marks: Vec::new(), closed: false, expiry, retention: None }
}

pub fn append(marks: &[Mark]) -> Request {
    Request::Append(Append { marks: marks.into(), ..Append::default() })
}

pub fn produce(counter: u64, mark: Mark) -> Request {
    let stamp = Some(Stamp { producer: 1, epoch: 0, counter });
    Request::Append(Append { marks: vec![mark], stamp, ..Append::default() })
}

pub fn ack(records: Range<u64>) -> Reply {
    Reply::Appended { records: Some(records), duplicate: false, view: View::default() }
}

pub fn duplicate(records: Option<Range<u64>>) -> Reply {
    Reply::Appended { records, duplicate: true, view: View::default() }
}

pub fn tail(next: u64) -> View {
    View { next: Some(next), ..View::default() }
}

/// Records up to the tail.
pub fn records(start: u64, marks: &[Mark]) -> Reply {
    Reply::Records { start, marks: marks.into(), view: tail(start + marks.len() as u64) }
}

/// All records of the stream with this ID.
pub fn stream(id: u64, marks: &[Mark]) -> Reply {
    let view = View { id: Some(id), ..tail(marks.len() as u64) };
    Reply::Records { start: 0, marks: marks.into(), view }
}
