//! Whatever was seen closed or trimmed, somebody had asked for that.

use std::collections::HashMap;

use crate::appends::{Appends, Claim};
use crate::earlier::Later;
use crate::lives::Life;
use crate::sighting::Sighting;
use crate::{Append, Breach, Micros, Operation, Promise, Reply, Request, Retention, View};

pub fn check_closings(operations: &[&Operation], sightings: &[Sighting]) -> Result<(), Breach> {
    let closes = |op: &&&Operation| match op.request {
        Request::Create { closed, .. } | Request::Fork { closed, .. } => closed && op.may_apply(),
        Request::Append(Append { close, .. }) => close && op.may_apply(),
        _ => false,
    };
    let asked = operations.iter().filter(closes).map(|op| op.start).min().unwrap_or(Micros::MAX);
    match sightings.iter().find(|seen| seen.view.closed == Some(true) && seen.op.end < asked) {
        Some(seen) => Err(Promise::P5.broken("nothing closed the stream", &[seen.op])),
        None => Ok(()),
    }
}

/// A retention asks for trims too, but only of records that are old enough.
pub fn check_trims(
    operations: &[&Operation],
    lives: &[Life],
    appends: &Appends,
) -> Result<(), Breach> {
    let asked = Trims::new(operations);
    let ageing: Vec<_> = operations.iter().copied().filter(|op| op.retention().is_some()).collect();
    for life in lives {
        let mut unasked = life.sightings.iter().filter_map(|&Sighting { op, view, .. }| {
            Some((view.first.filter(|&first| first > 0 && !asked.explain(first, op.end))?, op))
        });
        match shortest_retention(life, &ageing) {
            Some(retention) => check_ages(unasked, retention, &sendings(life, appends)?)?,
            None if let Some((first, op)) = unasked.next() => {
                return Err(Promise::P1.broken(format!("nothing trimmed up to {first}"), &[op]));
            }
            None => {}
        }
    }
    Ok(())
}

/// The shortest among the changes of settings, and the requests that may have been its creation.
fn shortest_retention(life: &Life, ageing: &[&Operation]) -> Option<Retention> {
    let may_have_set = |op: &&&Operation| match life.creation() {
        _ if matches!(op.request, Request::Configure { .. }) => true,
        Some(made) => std::ptr::eq(made, **op),
        None => op.start <= life.extent.born_by(),
    };
    ageing.iter().filter(may_have_set).filter_map(|op| op.retention()).min()
}

/// A record ages from when its owner takes it in. That may be long before it is durable and can be
/// seen, so only its sending says how old it can be.
fn check_ages<'a>(
    beginnings: impl Iterator<Item = (u64, &'a Operation)>,
    Retention(kept): Retention,
    sendings: &Later<&Operation>,
) -> Result<(), Breach> {
    for (first, op) in beginnings {
        if let Some((young, sent)) = sendings.lowest(op.end.saturating_sub(kept))
            && young < first
        {
            let what = format!("record {young} was trimmed before its time");
            return Err(Promise::P1.broken(what, &[sent, op]));
        }
    }
    Ok(())
}

/// When each append whose place is known was first sent, with the number of its first record.
fn sendings<'a>(life: &Life<'a>, appends: &Appends<'a>) -> Result<Later<&'a Operation>, Breach> {
    let mut sendings = Vec::new();
    for seen in &life.sightings {
        if seen.op.created().is_some() {
            // What a fork inherits is as old as the fork.
            sendings.extend(seen.view.first.map(|first| (seen.op.start, first, seen.op)));
        }
        for Claim { append, at, .. } in appends.claims(seen.op)? {
            let sent = appends.sent[append].op;
            sendings.extend(at.map(|at| (sent.start, at, sent)));
        }
    }
    Ok(Later::new(sendings))
}

/// Where requests may have made a stream begin, and from when on.
struct Trims {
    to: HashMap<u64, Micros>,
    /// A fork begins where its source did. If its creation went unanswered, that may be anywhere.
    to_anywhere: Micros,
}

impl Trims {
    fn new(operations: &[&Operation]) -> Self {
        let mut trims = Self { to: HashMap::new(), to_anywhere: Micros::MAX };
        for op in operations.iter().filter(|op| op.may_apply()) {
            let since = match (&op.request, &op.reply) {
                (&Request::Trim { before: first }, _)
                | (Request::Fork { .. }, &Reply::Created(View { first: Some(first), .. })) => {
                    trims.to.entry(first).or_insert(op.start)
                }
                (Request::Append(Append { trim: true, if_next, .. }), reply) => {
                    let acked = match reply {
                        Reply::Appended { records, .. } => records.as_ref().map(|it| it.start),
                        _ => None,
                    };
                    match acked.or(*if_next) {
                        Some(first) => trims.to.entry(first).or_insert(op.start),
                        None => &mut trims.to_anywhere,
                    }
                }
                (Request::Fork { .. }, Reply::Found(_)) => continue,
                (Request::Fork { .. }, _) => &mut trims.to_anywhere,
                _ => continue,
            };
            *since = op.start.min(*since);
        }
        trims
    }

    fn explain(&self, first: u64, by: Micros) -> bool {
        self.to_anywhere <= by || self.to.get(&first).is_some_and(|&since| since <= by)
    }
}
