//! The two promises about time, which hold only while the caller says that they apply.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::endings::endings;
use crate::operation::by_stream;
use crate::{Breach, Micros, Operation, Promise, Reply, Request};

/// From an acknowledgement until a tailing reader holds the record.
pub const DELIVERY_LIMIT: Micros = 2_000_000;
/// For how long a stream's requests may be held or refused.
pub const OUTAGE_LIMIT: Micros = 10_000_000;
/// Failures further apart than this are two outages: nobody knows what lay between them.
const RETRY_GAP: Micros = 2_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    pub slowest_delivery: Micros,
    pub longest_outage: Micros,
    /// At most one of each kind for a stream.
    pub breaches: Vec<Breach>,
}

/// Counts only the part of a wait for a delivery that lies within one of `healthy`, and the part
/// of an outage within one of `available`.
pub fn check_timing(
    history: &[Operation],
    healthy: &[Range<Micros>],
    available: &[Range<Micros>],
) -> Timing {
    let mut timing = Timing::default();
    for operations in by_stream(history) {
        if let Some((wait, evidence)) = longest(deliveries(&operations), healthy) {
            timing.slowest_delivery = timing.slowest_delivery.max(wait);
            if wait > DELIVERY_LIMIT {
                let what = format!("a tailing reader waited {} ms", wait / 1000);
                timing.breaches.push(Promise::P3.broken(what, &evidence));
            }
        }
        // That reads are served does not show that changes would be.
        let calls = operations.iter().filter(|op| !op.is_tail());
        let (reads, changes): (Vec<_>, Vec<_>) = calls.partition(|op| op.is_read());
        let outages = outages(&reads).into_iter().chain(outages(&changes));
        if let Some((wait, evidence)) = longest(outages, available) {
            timing.longest_outage = timing.longest_outage.max(wait);
            if wait > OUTAGE_LIMIT {
                let what = format!("the stream was unavailable for {} ms", wait / 1000);
                timing.breaches.push(Promise::P4.broken(what, &evidence));
            }
        }
    }
    timing
}

/// A stretch of waiting, and the operations at its two ends.
type Wait<'a> = (Range<Micros>, [&'a Operation; 2]);

fn longest<'a>(
    waits: impl IntoIterator<Item = Wait<'a>>,
    windows: &[Range<Micros>],
) -> Option<(Micros, [&'a Operation; 2])> {
    let counted = |(wait, evidence): Wait<'a>| {
        let overlap =
            |w: &Range<Micros>| wait.end.min(w.end).saturating_sub(wait.start.max(w.start));
        Some((windows.iter().map(overlap).max()?, evidence))
    };
    waits.into_iter().filter_map(counted).max_by_key(|&(wait, _)| wait)
}

fn deliveries<'a>(operations: &[&'a Operation]) -> Vec<Wait<'a>> {
    // A retry can store a mark again in a later stream of the name, so its number is part of the key.
    let (mut by_mark, mut by_end) = (HashMap::new(), BTreeMap::new());
    for &op in operations {
        if let Reply::Appended { records: Some(records), duplicate: false, .. } = &op.reply
            && let Some(&mark) = op.marks_sent().last()
        {
            by_mark.insert((mark, records.end), op);
            by_end.insert(records.end, op);
        }
    }
    // Otherwise a number may belong to another stream than the one that a reader tails.
    let is_one_stream = endings(operations).is_empty();
    let (mut waits, mut reached) = (Vec::new(), HashMap::new());
    for &op in operations {
        let Request::Tail { reader, from } = op.request else { continue };
        let wait = |ack: &&'a Operation| (ack.end.max(op.start)..op.end, [*ack, op]);
        if let Reply::Records { start, marks, .. } = &op.reply {
            reached.insert(reader, start + marks.len() as u64);
            let acks = marks.iter().copied().zip(start + 1..).filter_map(|last| by_mark.get(&last));
            waits.extend(acks.min_by_key(|ack| ack.end).map(wait));
        } else if let Some(reached) = reached.get(&reader).copied().or(from)
            && is_one_stream
        {
            waits.extend(by_end.range(reached + 1..).next().map(|(_, ack)| wait(ack)));
        }
    }
    waits
}

/// An outage lasts while clients keep asking, until one who asked during it has been served.
fn outages<'a>(calls: &[&'a Operation]) -> Vec<Wait<'a>> {
    let mut relief = vec![Micros::MAX; calls.len() + 1];
    for (at, op) in calls.iter().enumerate().rev() {
        relief[at] = relief[at + 1].min(if op.is_served() { op.end } else { Micros::MAX });
    }
    let mut waits = Vec::<Wait>::new();
    for (&op, relief) in calls.iter().zip(relief) {
        let until = op.end.min(relief);
        match waits.last_mut() {
            Some((wait, [_, last])) if !last.is_served() && op.start <= wait.end + RETRY_GAP => {
                (wait.end, *last) = (wait.end.max(until), op);
            }
            _ => waits.push((op.start..until, [op, op])),
        }
    }
    waits
}
