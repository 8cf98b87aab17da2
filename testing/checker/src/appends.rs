//! The records that were sent to one name, and which requests brought them.

use std::collections::HashMap;

use crate::{Append, Breach, Mark, Operation, Promise, Reply, Request};

/// Records that are stored together or not at all, however often they are sent.
pub struct Sent<'a> {
    /// The first attempt that was not refused, or else the first of all.
    pub op: &'a Operation,
    /// How many streams may have it: one for each attempt that was not refused, unless it is pinned.
    pub chances: usize,
}

pub struct Appends<'a> {
    pub sent: Vec<Sent<'a>>,
    /// The most records that a stream of this name can have from a source, which answers for them.
    pub inherited: u64,
    /// Each mark's index in `sent`, and its place among that append's records.
    places: HashMap<Mark, (usize, u64)>,
}

/// An operation's claim that a stream holds an append.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    /// The index in [`Appends::sent`].
    pub append: usize,
    /// The number of the append's first record, if the reply tells.
    pub at: Option<u64>,
    pub by: &'a Operation,
}

impl<'a> Appends<'a> {
    pub fn new(operations: &[&'a Operation], inherited: u64) -> Self {
        let (mut sent, mut places) = (Vec::new(), HashMap::new());
        for &op in operations {
            let Some(first) = op.marks_sent().first() else { continue };
            if !places.contains_key(first) {
                places
                    .extend(op.marks_sent().iter().zip(0..).map(|(&m, at)| (m, (sent.len(), at))));
                sent.push(Sent { op, chances: 0 });
            }
            let append = &mut sent[places[first].0];
            if op.may_apply() {
                append.op = if append.chances == 0 { op } else { append.op };
                let is_pinned =
                    matches!(op.request, Request::Append(Append { is_pinned: true, .. }));
                append.chances = if is_pinned { 1 } else { append.chances + 1 };
            }
        }
        Self { sent, inherited, places }
    }

    pub fn len_of(&self, append: usize) -> u64 {
        self.sent[append].op.marks_sent().len() as u64
    }

    /// The appends that `op` was told are in the stream.
    pub fn claims(&self, op: &'a Operation) -> Result<Vec<Claim<'a>>, Breach> {
        let own = op.marks_sent().first().map(|mark| self.places[mark].0);
        let own = |at| own.map(|append| Claim { append, at, by: op }).into_iter().collect();
        match &op.reply {
            Reply::Created(_) => Ok(own(op.fork_point())),
            Reply::Appended { records: None, .. } => Ok(own(None)),
            Reply::Appended { records: Some(records), .. } => {
                if records.start + op.marks_sent().len() as u64 != records.end {
                    return Err(Promise::P1.broken("more or fewer numbers than records", &[op]));
                }
                Ok(own(Some(records.start)))
            }
            Reply::Records { start, marks, .. } => {
                let is_own = |(mark, _): &(&Mark, u64)| {
                    self.inherited == 0 || self.places.contains_key(mark)
                };
                let claims = marks
                    .iter()
                    .zip(*start..)
                    .filter(is_own)
                    .map(|(&mark, seq)| self.read(op, mark, seq));
                let mut claims = claims.collect::<Result<Vec<_>, _>>()?;
                claims.dedup_by_key(|claim| (claim.append, claim.at));
                Ok(claims)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn read(&self, by: &'a Operation, mark: Mark, seq: u64) -> Result<Claim<'a>, Breach> {
        let Some(&(append, place)) = self.places.get(&mark) else {
            return Err(Promise::P2.broken(format!("nobody sent record {seq}"), &[by]));
        };
        let Sent { op, chances } = self.sent[append];
        if chances == 0 {
            return Err(Promise::P5.broken(format!("record {seq} was refused"), &[op, by]));
        }
        match seq.checked_sub(place) {
            None => Err(Promise::P2.broken("an append lost its first records", &[op, by])),
            at => Ok(Claim { append, at, by }),
        }
    }
}
