//! What ties a fork to its source.
//!
//! Whatever a fork shows from before its fork point, its source held when the fork was made. So
//! each such reply is restated as a reply of the source at that time, and the source's own checks
//! do the rest, up a chain of any length.

use std::collections::{HashMap, HashSet};

use crate::earlier::Later;
use crate::lives::Life;
use crate::{Breach, Mark, Micros, Operation, Promise, Reply, Request, View};

/// The requests of a whole history to fork, and what else is known across names.
pub struct Forks<'a> {
    /// By the fork's name: those that were not refused.
    made: HashMap<&'a str, Vec<&'a Operation>>,
    /// By the fork's name: the records that were sent to it.
    own: HashMap<&'a str, HashSet<Mark>>,
    /// By the source's name: when somebody first tried to fork it.
    tried: HashMap<&'a str, Micros>,
}

impl<'a> Forks<'a> {
    pub fn new(history: &'a [Operation]) -> Self {
        let mut forks = Self { made: HashMap::new(), own: HashMap::new(), tried: HashMap::new() };
        for (op, source) in history.iter().filter_map(|op| Some((op, op.source()?))) {
            let tried = forks.tried.entry(source).or_insert(op.start);
            *tried = op.start.min(*tried);
            if op.may_apply() {
                forks.made.entry(&op.stream).or_default().push(op);
            }
        }
        for op in history.iter().filter(|op| forks.made.contains_key(&*op.stream)) {
            forks.own.entry(&op.stream).or_default().extend(op.marks_sent());
        }
        forks
    }

    /// What `op` says about the sources of its stream, as operations on those.
    pub fn restate(&self, op: &Operation) -> Result<Vec<Operation>, Breach> {
        let mut restated = Vec::new();
        while let Some(older) = self.restate_once(restated.last().unwrap_or(op))? {
            if restated.len() == self.made.len() {
                return Err(Promise::P2.broken("no ancestor was sent these records", &[op]));
            }
            restated.push(older);
        }
        Ok(restated)
    }

    fn restate_once(&self, op: &Operation) -> Result<Option<Operation>, Breach> {
        let Some(made) = self.made.get(&*op.stream) else { return Ok(None) };
        let on = |source: &str, start, end, reply| {
            Some(Operation { stream: source.into(), start, end, request: Request::Inherit, reply })
        };
        let (start, marks, view) = match (&op.request, &op.reply) {
            (Request::Fork { source, point, .. }, Reply::Created(view)) => {
                if point.zip(op.fork_point()).is_some_and(|(asked, got)| asked != got) {
                    return Err(Promise::P2.broken("a fork was made at another point", &[op]));
                }
                // At a point that was asked for, the source may be longer.
                let next = op.fork_point().filter(|_| point.is_none());
                let reply = Reply::Found(View { first: view.first, next, ..View::default() });
                return Ok(on(source, op.start, op.end, reply));
            }
            (_, Reply::Records { start, marks, view }) => (*start, marks, view),
            _ => return Ok(None),
        };

        let own = &self.own[&*op.stream];
        let inherited = marks.iter().take_while(|mark| !own.contains(mark)).count();
        if !marks[inherited..].iter().all(|mark| own.contains(mark)) {
            return Err(Promise::P2.broken("a fork's own record came before another's", &[op]));
        }
        let maker = made.iter().find(|fork| view.id.is_some() && fork.created() == Some(view.id));
        if let Some((maker, point)) = maker.and_then(|maker| Some((maker, maker.fork_point()?)))
            && inherited as u64 != point.saturating_sub(start).min(marks.len() as u64)
        {
            return Err(Promise::P2.broken("a fork parts from its source elsewhere", &[maker, op]));
        }
        if inherited == 0 {
            return Ok(None);
        }

        let may_have_made = |fork: &&Operation| match maker {
            Some(maker) => fork == maker,
            None => fork.start <= op.end && view.id.and(fork.created().flatten()).is_none(),
        };
        let makers: Vec<_> = made.iter().copied().filter(may_have_made).collect();
        let Some(earliest) = makers.iter().min_by_key(|fork| fork.start) else {
            return Err(Promise::P2.broken("a stream that is no fork has inherited", &[op]));
        };
        let source = earliest.source().filter(|&it| makers.iter().all(|f| f.source() == Some(it)));
        let end = makers.iter().map(|fork| fork.settled().min(op.end)).max().unwrap_or(op.end);
        let (marks, view) = (marks[..inherited].to_vec(), View::default());
        Ok(source.and_then(|it| on(it, earliest.start, end, Reply::Records { start, marks, view })))
    }

    /// Only a stream that somebody has tried to fork is kept after its deletion.
    pub fn check_gone(&self, operations: &[&Operation]) -> Result<(), Breach> {
        let untried = |op: &Operation| self.tried.get(&*op.stream).is_none_or(|&at| op.end < at);
        match operations.iter().find(|op| op.reply == Reply::Gone && untried(op)) {
            Some(op) => Err(Promise::P2.broken("a stream without forks kept its name", &[op])),
            None => Ok(()),
        }
    }
}

/// When each name was seen free. A tail does not count: it may speak of an earlier stream.
pub struct Vacancies<'a>(HashMap<&'a str, Later<&'a Operation>>);

impl<'a> Vacancies<'a> {
    pub fn new(streams: &[Vec<&'a Operation>], forks: &Forks) -> Self {
        let is_vacancy = |op: &&Operation| {
            matches!(op.reply, Reply::NotFound | Reply::Created(_)) && !op.is_tail()
        };
        let sources = streams.iter().filter(|ops| forks.tried.contains_key(&*ops[0].stream));
        let vacancies = sources.map(|operations| {
            let vacancies = operations.iter().copied().filter(is_vacancy);
            (&*operations[0].stream, Later::new(vacancies.map(|op| (op.start, op.end, op))))
        });
        Self(vacancies.collect())
    }

    /// For as long as a fork lives, its source keeps its name.
    pub fn check(&self, life: &Life) -> Result<(), Breach> {
        let Some(made) = life.creation() else { return Ok(()) };
        let vacancy = made.source().and_then(|source| self.0.get(source)?.lowest(made.end));
        match vacancy.filter(|&(by, _)| by < life.extent.alive_at()) {
            Some((_, vacancy)) => Err(Promise::P1
                .broken("a source went before its fork", &[made, vacancy, life.extent.latest])),
            None => Ok(()),
        }
    }
}
