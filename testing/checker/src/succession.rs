//! Streams of one name follow each other, and each begins and ends for a reason of its own.

use std::collections::BTreeSet;

use crate::earlier::{Earlier, Later};
use crate::endings::{Interval, endings, may_delete};
use crate::lives::{Extent, Life};
use crate::sighting::is_missing_or_empty;
use crate::{Breach, Expiry, Micros, Operation, Promise, Reply, Request};

/// Something happened between the start of one operation and the end of another.
struct Happening<'a> {
    within: Interval,
    evidence: Vec<&'a Operation>,
    /// It is none of the other distinct happenings, so it cannot share their causes.
    distinct: bool,
}

pub fn check(operations: &[&Operation], lives: &[Life]) -> Result<(), Breach> {
    // At some moment during each of these, the name had no stream that clients could see.
    let absences = operations.iter().copied();
    let absences = absences.filter(|op| {
        matches!(op.reply, Reply::NotFound | Reply::Gone | Reply::Deleted | Reply::Created(_))
    });
    let absent_before = Earlier::new(absences.clone().map(|op| (op.end, op.start, op)));
    let absent_after = Later::new(absences.map(|op| (op.start, op.end, op)));
    let blanks = operations.iter().filter(|op| is_missing_or_empty(op));
    let blank_before = Earlier::new(blanks.map(|&op| (op.end, op.start, op)));
    let named = lives.iter().map(|life| life.extent).filter(|extent| extent.id.is_some());
    let elders = Earlier::new(named.clone().map(|e| (e.born_by(), e.alive_at(), e.latest)));
    let successors = Later::new(named.map(|e| (e.alive_at(), e.born_by(), e.earliest)));
    let idle = shortest_idle(operations);

    let (mut births, mut deaths) = (Vec::new(), Vec::new());
    for life in lives {
        let Extent { id, earliest, latest } = life.extent;
        let (born_by, alive_at, distinct) = (earliest.end, latest.start, id.is_some());
        if let Some((_, absent)) = absent_before.highest(alive_at).filter(|&(at, _)| at > born_by) {
            let what = "the stream was gone between two sightings";
            return Err(Promise::P3.broken(what, &[earliest, absent, latest]));
        }
        let acks = life.sightings.iter().map(|seen| seen.op);
        let acks = acks.filter(
            |op| matches!(&op.reply, Reply::Appended { records: Some(r), .. } if r.end > 0),
        );
        if let Some(ack) = acks.min_by_key(|ack| ack.end)
            && let Some((_, blank)) = blank_before.highest(alive_at).filter(|&(at, _)| at > ack.end)
        {
            return Err(Promise::P3
                .broken("a stream with records was taken for empty", &[ack, blank, latest]));
        }
        let mut creates = life.sightings.iter().filter(|s| matches!(s.op.reply, Reply::Created(_)));
        if let (Some(one), Some(another)) = (creates.next(), creates.next()) {
            return Err(Promise::P4.broken("one stream was created twice", &[one.op, another.op]));
        }

        let elder = id.and(elders.highest(born_by.min(alive_at)));
        let before = absent_before.highest(alive_at).into_iter().chain(elder).max_by_key(|b| b.0);
        let evidence = before.map(|(_, op)| op).into_iter().chain([earliest, latest]).collect();
        births.push(Happening { within: (before.map_or(0, |b| b.0), born_by), evidence, distinct });

        let successor = id.and(successors.lowest(born_by.max(alive_at)));
        let after = absent_after.lowest(born_by).into_iter().chain(successor).min_by_key(|a| a.0);
        if let Some((gone_by, gone)) = after {
            let uses = life.sightings.iter().filter(|s| s.op.request != Request::Inherit);
            let uses = uses.filter(|s| s.stored() || matches!(s.op.reply, Reply::Records { .. }));
            if let (Some(idle), Some(used)) = (idle, uses.max_by_key(|seen| seen.op.start))
                && gone_by < used.op.start + idle
            {
                return Err(Promise::P1.broken("the stream expired in use", &[used.op, gone]));
            }
            let evidence = vec![latest, gone];
            deaths.push(Happening { within: (alive_at, gone_by), evidence, distinct });
        }
    }

    let creators = operations.iter().filter(|op| op.may_create().is_some());
    let creators: Vec<_> = creators.map(|op| (op.start, op.settled())).collect();
    let deleted = operations.iter().filter(|op| op.reply == Reply::Deleted).map(|&op| Happening {
        within: (absent_before.highest(op.start).map_or(0, |(at, _)| at), op.end),
        evidence: vec![op],
        distinct: true,
    });
    explain(deaths, endings(operations), Promise::P1, "the stream vanished, undeleted")?;
    explain(births, creators.clone(), Promise::P3, "a stream was there that nothing had created")?;
    explain(deleted.collect(), creators, Promise::P4, "one stream was deleted twice")
}

/// How long every stream of the name lasts after a use, if idleness alone can end it.
fn shortest_idle(operations: &[&Operation]) -> Option<Micros> {
    let lasts = |op: &&Operation| match op.expiry() {
        Some(Expiry::Idle(idle)) => Some(idle),
        Some(Expiry::At(_)) => Some(0),
        _ => may_delete(op).then_some(0),
    };
    operations.iter().filter_map(lasts).min().filter(|&idle| idle > 0)
}

/// Finds each happening a cause. Taking the one that runs out first leaves the most for the rest.
fn explain(
    mut happenings: Vec<Happening>,
    mut causes: Vec<Interval>,
    promise: Promise,
    what: &str,
) -> Result<(), Breach> {
    happenings.sort_by_key(|happening| happening.within.1);
    causes.sort_unstable();
    let mut causes = causes.into_iter().zip(0..).peekable();
    let (mut unused, mut longest) = (BTreeSet::<(Micros, usize)>::new(), None);
    for Happening { within: (from, until), evidence, distinct } in happenings {
        while let Some(((_, ends), index)) = causes.next_if(|&((begins, _), _)| begins <= until) {
            unused.insert((ends, index));
            longest = longest.max(Some(ends));
        }
        let explained = if distinct {
            unused.range((from, 0)..).next().copied().is_some_and(|cause| unused.remove(&cause))
        } else {
            longest >= Some(from)
        };
        if !explained {
            return Err(promise.broken(what, &evidence));
        }
    }
    Ok(())
}
