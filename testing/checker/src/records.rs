//! All that was acknowledged and read must fit into one sequence of whole appends.

use std::collections::{BTreeMap, HashMap};

use crate::appends::{Appends, Claim};
use crate::earlier::{Earlier, Later};
use crate::lives::Life;
use crate::{Breach, Operation, Promise, Reply, Stamp};

/// An append at its place in a stream.
#[derive(Clone, Copy)]
struct Placed<'a> {
    append: usize,
    start: u64,
    end: u64,
    /// Who showed it there: its acknowledgement, if it had one.
    by: &'a Operation,
    /// The stream epoch that stored it, if that is known.
    epoch: Option<u64>,
}

/// The known appends of one stream, in order.
struct Sequence<'a, 'b> {
    life: &'b Life<'a>,
    appends: &'b Appends<'a>,
    placed: Vec<Placed<'a>>,
    /// Acknowledged as duplicates, and never seen with numbers.
    unplaced: Vec<Claim<'a>>,
}

pub fn check(lives: &[Life], appends: &Appends) -> Result<(), Breach> {
    let possible = (0..appends.sent.len()).filter(|&append| appends.sent[append].chances > 0);
    let possible = possible.map(|append| appends.len_of(append)).sum::<u64>() + appends.inherited;
    let mut homes = vec![0; appends.sent.len()];
    for life in lives {
        let sequence = Sequence::new(life, appends)?;
        sequence.check_overlaps()?;
        sequence.check_holes(possible)?;
        sequence.check_sendings()?;
        sequence.check_producers()?;
        sequence.check_owners()?;
        for placed in sequence.placed.iter().filter(|_| life.extent.id.is_some()) {
            homes[placed.append] += 1;
            let sent = &appends.sent[placed.append];
            if homes[placed.append] > sent.chances {
                let what = "an append is in more streams than it was sent to";
                return Err(Promise::P5.broken(what, &[sent.op, placed.by]));
            }
        }
    }
    Ok(())
}

fn is_ack(op: &Operation) -> bool {
    !matches!(op.reply, Reply::Records { .. })
}

impl<'a, 'b> Sequence<'a, 'b> {
    fn new(life: &'b Life<'a>, appends: &'b Appends<'a>) -> Result<Self, Breach> {
        let (mut places, mut unplaced) = (BTreeMap::new(), Vec::new());
        let mut stored = HashMap::new();
        for seen in &life.sightings {
            for claim @ Claim { append, at, by } in appends.claims(seen.op)? {
                if seen.stored()
                    && let Some(first) = stored.insert(append, by)
                {
                    return Err(Promise::P5.broken("a retry was stored again", &[first, by]));
                }
                let Some(start) = at else {
                    unplaced.push(claim);
                    continue;
                };
                let end = start + appends.len_of(append);
                let here = Placed { append, start, end, by, epoch: None };
                let known = places.entry(append).or_insert(here);
                if known.start != start {
                    let acked = is_ack(known.by) || is_ack(by);
                    let promise = if acked { Promise::P1 } else { Promise::P5 };
                    let what = format!("one append is at both {} and {start}", known.start);
                    return Err(promise.broken(what, &[known.by, by]));
                }
                if seen.stored() {
                    // A create that a relay repeats is answered, as created, by a later owner.
                    let is_append = matches!(by.reply, Reply::Appended { .. });
                    *known = Placed { epoch: seen.view.epoch.filter(|_| is_append), ..here };
                }
            }
        }
        unplaced.retain(|claim| !places.contains_key(&claim.append));
        let mut placed: Vec<_> = places.into_values().collect();
        placed.sort_by_key(|placed| placed.start);
        Ok(Self { life, appends, placed, unplaced })
    }

    fn check_overlaps(&self) -> Result<(), Breach> {
        if let Some([a, b]) = self.placed.array_windows().find(|[a, b]| a.end > b.start) {
            let promise = match (is_ack(a.by), is_ack(b.by)) {
                (true, true) => Promise::P4,
                (false, false) => Promise::P2,
                _ => Promise::P1,
            };
            let what = format!("two records have the number {}", b.start);
            return Err(promise.broken(what, &[a.by, b.by]));
        }
        for seen in &self.life.sightings {
            let Some(next) = seen.view.next else { continue };
            let below = self.placed.partition_point(|placed| placed.start < next);
            if let Some(cut) = self.placed[..below].last().filter(|placed| placed.end > next) {
                return Err(Promise::P2.broken("half an append was shown", &[cut.by, seen.op]));
            }
        }
        Ok(())
    }

    /// Numbers that nobody saw need records to fill them, and records need numbers.
    fn check_holes(&self, possible: u64) -> Result<(), Breach> {
        let sightings = self.life.sightings.iter();
        if let Some(longest) = sightings.clone().max_by_key(|seen| seen.next.after)
            && longest.next.after > possible
        {
            let what = format!("numbers were skipped: at most {possible} records were stored");
            return Err(Promise::P2.broken(what, &[longest.op]));
        }
        if self.unplaced.is_empty() {
            return Ok(());
        }
        let tails = Later::new(sightings.map(|seen| (seen.op.start, seen.next.before, seen.op)));
        let mut filled = vec![0];
        for placed in &self.placed {
            filled.push(filled[filled.len() - 1] + placed.end - placed.start);
        }
        for claim in &self.unplaced {
            let Some((tail, by)) = tails.lowest(claim.by.end) else { continue };
            let below = self.placed.partition_point(|placed| placed.end <= tail);
            if tail - filled[below] < self.appends.len_of(claim.append) {
                return Err(Promise::P1.broken("a duplicate has no original", &[claim.by, by]));
            }
        }
        Ok(())
    }

    /// An append, acknowledged or not, lies past all that was there before it was sent.
    fn check_sendings(&self) -> Result<(), Breach> {
        let sightings = self.life.sightings.iter();
        let tails = Earlier::new(sightings.map(|seen| (seen.op.end, seen.next.after, seen.op)));
        for placed in &self.placed {
            let sent = self.appends.sent[placed.append].op;
            if let Some((tail, by)) = tails.highest(sent.start)
                && tail > placed.start
            {
                let what = format!("an append got {} when the tail was {tail}", placed.start);
                return Err(Promise::P2.broken(what, &[by, sent, placed.by]));
            }
        }
        Ok(())
    }

    fn check_producers(&self) -> Result<(), Breach> {
        let mut latest = HashMap::<u64, (Stamp, &Operation)>::new();
        let (mut end, mut whole) = (0, true);
        for placed in &self.placed {
            whole &= std::mem::replace(&mut end, placed.end) == placed.start;
            let Some(stamp) = self.appends.sent[placed.append].op.stamp() else { continue };
            let last = latest.insert(stamp.producer, (stamp, placed.by));
            if let Some((last, by)) = last
                && (last.epoch, last.counter) >= (stamp.epoch, stamp.counter)
            {
                return Err(Promise::P5.broken("a producer's counter went back", &[by, placed.by]));
            }
            let last = last.filter(|(last, _)| last.epoch == stamp.epoch);
            if whole && stamp.counter != last.map_or(0, |(last, _)| last.counter + 1) {
                return Err(Promise::P2.broken("a producer's counter skipped", &[placed.by]));
            }
        }
        Ok(())
    }

    fn check_owners(&self) -> Result<(), Breach> {
        let owned: Vec<_> = self.placed.iter().filter(|placed| placed.epoch.is_some()).collect();
        match owned.array_windows().find(|[a, b]| a.epoch > b.epoch) {
            Some([a, b]) => {
                Err(Promise::P4.broken("an owner wrote after its successor", &[a.by, b.by]))
            }
            None => Ok(()),
        }
    }
}
