//! What one reply proves about a stream that exists.

use crate::{Append, Operation, Reply, Request, View};

/// Bounds on something that only ever rises. They cross when the operation itself raised it.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// It was no higher when the operation began.
    pub before: u64,
    /// It was no lower when the operation ended.
    pub after: u64,
}

impl Bounds {
    fn of(value: Option<u64>) -> Self {
        Self { before: value.unwrap_or(u64::MAX), after: value.unwrap_or(0) }
    }

    fn at_most(&mut self, before: u64) {
        self.before = self.before.min(before);
    }

    fn at_least(&mut self, after: u64) {
        self.after = self.after.max(after);
    }
}

#[derive(Clone, Copy)]
pub struct Sighting<'a> {
    pub op: &'a Operation,
    pub view: View,
    pub first: Bounds,
    pub next: Bounds,
    /// 1 for closed.
    pub closed: Bounds,
    pub epoch: Bounds,
}

fn would_create(op: &Operation) -> bool {
    matches!(op.request, Request::Append(Append { or_create: Some(_), .. }))
}

/// To an append that would create it, a missing stream is one that is empty.
pub fn is_missing_or_empty(op: &Operation) -> bool {
    would_create(op)
        && matches!(op.reply, Reply::Conflict(View { next: Some(0), closed: None, .. }))
}

impl<'a> Sighting<'a> {
    pub fn of(op: &'a Operation) -> Option<Self> {
        let view = match op.reply {
            _ if is_missing_or_empty(op) => return None,
            Reply::Created(view) | Reply::Found(view) | Reply::Conflict(view) => view,
            Reply::Appended { view, .. } | Reply::Records { view, .. } => view,
            Reply::Claimed { view, .. } => view,
            Reply::Deleted => View::default(),
            Reply::ProducerGap { .. } if !would_create(op) => View::default(),
            _ => return None,
        };
        let mut first = Bounds::of(view.first);
        let mut next = Bounds::of(view.next);
        let mut closed = Bounds::of(view.closed.map(u64::from));
        match (&op.request, &op.reply) {
            (Request::Create { marks, closed: closes, .. }, Reply::Created(_)) => {
                next.at_most(0);
                next.at_least(marks.len() as u64);
                closed.at_least((*closes).into());
            }
            (Request::Fork { closed: closes, .. }, Reply::Created(_)) => {
                closed.at_least((*closes).into());
            }
            (Request::Append(append), Reply::Appended { records, duplicate, .. }) => {
                next.at_least(records.as_ref().map_or(0, |records| records.end));
                closed.at_least(append.close.into());
                first.at_least(records.as_ref().filter(|_| append.trim).map_or(0, |it| it.start));
                if !duplicate && !append.marks.is_empty() {
                    next.at_most(records.as_ref().map_or(u64::MAX, |records| records.start));
                    closed.at_most(0);
                }
            }
            (_, Reply::Records { start, marks, .. }) if !marks.is_empty() => {
                first.at_most(*start);
                next.at_least(start + marks.len() as u64);
            }
            (&Request::Trim { before }, Reply::Found(_)) => {
                first.at_least(before);
                next.at_least(before);
            }
            _ => {}
        }
        Some(Self { op, view, first, next, closed, epoch: Bounds::of(view.epoch) })
    }

    /// Whether the reply says that this very request stored its records.
    pub fn stored(&self) -> bool {
        let fresh =
            matches!(self.op.reply, Reply::Created(_) | Reply::Appended { duplicate: false, .. });
        fresh && !self.op.marks_sent().is_empty()
    }
}
