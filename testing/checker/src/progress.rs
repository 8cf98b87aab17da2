//! A stream's tail, trim point, closing and epoch only move forward.

use std::collections::BTreeMap;

use crate::earlier::Earlier;
use crate::lives::Life;
use crate::sighting::{Bounds, Sighting};
use crate::{Append, Breach, Operation, Promise, Reply, Request};

pub fn check_life(life: &Life) -> Result<(), Breach> {
    let sightings = &life.sightings;
    if let Some([earlier, later]) = regression(sightings, |seen| seen.next) {
        let acked = matches!(earlier.reply, Reply::Appended { .. } | Reply::Created(_));
        return Err(if acked {
            Promise::P3.broken("an acknowledged record was missing", &[earlier, later])
        } else {
            Promise::P5.broken("a record that had been seen was missing", &[earlier, later])
        });
    }
    if let Some(pair) = regression(sightings, |seen| seen.first) {
        return Err(Promise::P3.broken("a trim was undone", &pair));
    }
    if let Some(pair) = regression(sightings, |seen| seen.closed) {
        return Err(Promise::P3.broken("a closed stream was open", &pair));
    }
    let closings = sightings.iter().filter(|seen| seen.closed.after == 1);
    let closing =
        closings.filter_map(|seen| Some((final_tail(seen)?, seen.op))).min_by_key(|c| c.0);
    if let Some((tail, closed)) = closing
        && let Some(beyond) = sightings.iter().find(|seen| seen.next.after > tail)
    {
        return Err(Promise::P2.broken("a record lies past the closing", &[closed, beyond.op]));
    }
    check_counters(sightings)
}

pub fn check_epochs(sightings: &[Sighting]) -> Result<(), Breach> {
    match regression(sightings, |seen| seen.epoch) {
        Some(pair) => Err(Promise::P4.broken("a former owner answered", &pair)),
        None => Ok(()),
    }
}

/// Two operations of which the later one saw less.
fn regression<'a>(
    sightings: &[Sighting<'a>],
    measure: impl Fn(&Sighting) -> Bounds,
) -> Option<[&'a Operation; 2]> {
    let known = sightings.iter().map(|seen| (seen.op.end, measure(seen).after, seen.op));
    let known = Earlier::new(known.filter(|&(_, value, _)| value > 0));
    sightings.iter().find_map(|seen| {
        let (highest, by) = known.highest(seen.op.start)?;
        (highest > measure(seen).before).then_some([by, seen.op])
    })
}

fn final_tail(closed: &Sighting) -> Option<u64> {
    match (&closed.op.request, &closed.op.reply) {
        (
            Request::Append(Append { close: true, .. }),
            Reply::Appended { records: Some(own), .. },
        ) => Some(own.end),
        _ => closed.view.next,
    }
}

/// A producer is never asked for an append that it had been told was stored.
fn check_counters(sightings: &[Sighting]) -> Result<(), Breach> {
    let mut producers = BTreeMap::<_, Vec<Sighting>>::new();
    for &seen in sightings {
        let Some(stamp) = seen.op.stamp() else { continue };
        let next = match seen.op.reply {
            Reply::Appended { .. } => Bounds { before: u64::MAX, after: stamp.counter + 1 },
            Reply::ProducerGap { expected } => Bounds { before: expected, after: expected },
            _ => continue,
        };
        producers.entry((stamp.producer, stamp.epoch)).or_default().push(Sighting { next, ..seen });
    }
    match producers.values().find_map(|sightings| regression(sightings, |seen| seen.next)) {
        Some(pair) => Err(Promise::P3.broken("a producer's append was forgotten", &pair)),
        None => Ok(()),
    }
}
