//! An append is stored only where its claim and its condition allow, and together with its trim.

use std::collections::BTreeMap;

use crate::appends::Appends;
use crate::earlier::Earlier;
use crate::lives::Life;
use crate::{Append, Breach, Operation, Promise, Reply, Request, Stamp, View};

/// An append that was shown in the stream.
struct Shown<'a> {
    append: &'a Append,
    start: u64,
    by: &'a Operation,
}

pub fn check(life: &Life, appends: &Appends) -> Result<(), Breach> {
    let mut shown = BTreeMap::new();
    for seen in &life.sightings {
        for claim in appends.claims(seen.op)? {
            if let (Request::Append(append), Some(start)) =
                (&appends.sent[claim.append].op.request, claim.at)
            {
                shown.insert(append.marks[0], Shown { append, start, by: claim.by });
            }
        }
    }
    check_claims(life, &shown)?;
    check_conditions(life, &shown)?;
    shown.values().filter(|it| it.append.trim).try_for_each(|it| check_trim(life, it))
}

/// A claim divides the holders' records at its tail: those of lower epochs lie before it.
fn check_claims(life: &Life, shown: &BTreeMap<u64, Shown>) -> Result<(), Breach> {
    let claims = Vec::from_iter(life.sightings.iter().filter_map(|seen| match seen.op.reply {
        Reply::Claimed { epoch, view } => Some((epoch, view.next?, seen.op)),
        _ => None,
    }));
    let earlier = Earlier::new(claims.iter().map(|&(epoch, _, op)| (op.end, epoch, op)));
    let mut holders = BTreeMap::new();
    for &(epoch, next, op) in &claims {
        if let Some(other) = holders.insert(epoch, op) {
            return Err(Promise::P4.broken("two claims got one epoch", &[other, op]));
        }
        if let Some((_, other)) = earlier.highest(op.start).filter(|&(high, _)| high > epoch) {
            return Err(Promise::P4.broken("a later claim got a lower epoch", &[other, op]));
        }
        let is_misplaced = |it: &&Shown| match it.append.stamp {
            Some(stamp @ Stamp { producer: Stamp::HOLDER, .. }) => {
                (stamp.epoch < epoch) != (it.start < next)
            }
            _ => false,
        };
        if let Some(held) = shown.values().find(is_misplaced) {
            return Err(Promise::P4.broken("a holder wrote outside its claim", &[op, held.by]));
        }
    }
    Ok(())
}

/// A producer that is told of a later end has not been stored, by this attempt or by any other.
fn check_conditions(life: &Life, shown: &BTreeMap<u64, Shown>) -> Result<(), Breach> {
    if let Some(it) = shown.values().find(|it| it.append.if_next.is_some_and(|at| at != it.start)) {
        return Err(Promise::P5.broken("an append was stored against its condition", &[it.by]));
    }
    for seen in &life.sightings {
        if let Request::Append(Append { marks, stamp: Some(_), if_next: Some(wanted), .. }) =
            &seen.op.request
            && matches!(seen.op.reply, Reply::Conflict(View { next: Some(next), .. }) if next > *wanted)
            && let Some(stored) = marks.first().and_then(|mark| shown.get(mark))
        {
            let what = "a stored append was told that its condition had failed";
            return Err(Promise::P5.broken(what, &[seen.op, stored.by]));
        }
    }
    Ok(())
}

fn check_trim(life: &Life, trimming: &Shown) -> Result<(), Breach> {
    // A tail does not hear of trims.
    let mut views = life.sightings.iter().filter(|seen| !seen.op.is_tail());
    let shows_half = |view: View| {
        view.first
            .zip(view.next)
            .is_some_and(|(first, next)| first < trimming.start && trimming.start < next)
    };
    match views.find(|seen| shows_half(seen.view)) {
        Some(seen) => {
            Err(Promise::P2.broken("an append was shown without its trim", &[trimming.by, seen.op]))
        }
        None => Ok(()),
    }
}
