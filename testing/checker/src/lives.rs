//! Tells apart the streams that have had one name.
//!
//! Few replies say which of them they are about. Two sightings are of the same one if they show the
//! same ID or the same record, if nothing can have deleted it between them, or if it was seen both
//! before and after. Sightings that nothing connects are kept apart, which can hide a breach but
//! never invents one.

use std::collections::HashMap;

use crate::appends::Appends;
use crate::endings::endings;
use crate::sighting::Sighting;
use crate::{Breach, Micros, Operation, Promise};

/// Sightings that are certainly of one creation of the name.
pub struct Life<'a> {
    pub sightings: Vec<Sighting<'a>>,
    pub extent: Extent<'a>,
}

impl<'a> Life<'a> {
    /// The request that was told it had created the stream.
    pub fn creation(&self) -> Option<&'a Operation> {
        self.sightings.iter().map(|seen| seen.op).find(|op| op.created().is_some())
    }
}

#[derive(Clone, Copy)]
pub struct Extent<'a> {
    /// The stream's ID, and who showed it. Lives without one may be the same as any other.
    pub id: Option<(u64, &'a Operation)>,
    /// The stream was created before this ended.
    pub earliest: &'a Operation,
    /// The stream was still there when this began.
    pub latest: &'a Operation,
}

impl Extent<'_> {
    pub fn born_by(&self) -> Micros {
        self.earliest.end
    }

    pub fn alive_at(&self) -> Micros {
        self.latest.start
    }
}

pub fn tell_apart<'a>(
    operations: &[&'a Operation],
    sightings: &[Sighting<'a>],
    appends: &Appends<'a>,
) -> Result<Vec<Life<'a>>, Breach> {
    let mut sets = Sets::new(sightings);
    sets.join_by(
        sightings.iter().enumerate().filter_map(|(at, seen)| Some((at, seen.view.id?))),
        (Promise::P2, "one ID names two streams"),
    )?;

    let endings = merged(endings(operations));
    let calm_interval = |op: &Operation| {
        let passed = endings.partition_point(|&(_, until)| until < op.start);
        endings.get(passed).is_none_or(|&(from, _)| op.end < from).then_some(passed as u64)
    };
    sets.join_by(
        sightings.iter().enumerate().filter_map(|(at, seen)| Some((at, calm_interval(seen.op)?))),
        (Promise::P1, "the stream was replaced, though nothing deleted it"),
    )?;

    if !endings.is_empty() {
        let mut shared = Vec::new();
        for (at, seen) in sightings.iter().enumerate() {
            let claims = appends.claims(seen.op)?.into_iter();
            let sent_once = claims.filter(|claim| appends.sent[claim.append].chances == 1);
            shared.extend(sent_once.map(|claim| (at, claim.append as u64)));
        }
        sets.join_by(shared, (Promise::P5, "one request was applied to two streams"))?;
        sets.join_interleaved()?;
    }
    Ok(sets.into_lives(sightings))
}

/// Disjoint stretches of time, in order.
fn merged(mut intervals: Vec<(Micros, Micros)>) -> Vec<(Micros, Micros)> {
    intervals.sort_unstable();
    intervals.dedup_by(|later, kept| {
        let overlaps = later.0 <= kept.1;
        if overlaps {
            kept.1 = kept.1.max(later.1);
        }
        overlaps
    });
    intervals
}

/// What it means if two sightings that must be of one stream have different IDs.
type Clash = (Promise, &'static str);

/// A union-find over sightings.
struct Sets<'a> {
    parents: Vec<usize>,
    /// Up to date for roots only.
    extents: Vec<Extent<'a>>,
}

impl<'a> Sets<'a> {
    fn new(sightings: &[Sighting<'a>]) -> Self {
        let extent = |&Sighting { op, view, .. }: &Sighting<'a>| Extent {
            id: view.id.map(|id| (id, op)),
            earliest: op,
            latest: op,
        };
        let extents = sightings.iter().map(extent).collect();
        Self { parents: (0..sightings.len()).collect(), extents }
    }

    fn root(&mut self, mut at: usize) -> usize {
        while self.parents[at] != at {
            self.parents[at] = self.parents[self.parents[at]];
            at = self.parents[at];
        }
        at
    }

    fn join(&mut self, kept: usize, other: usize, (promise, what): Clash) -> Result<(), Breach> {
        let (kept, other) = (self.root(kept), self.root(other));
        let (a, b) = (self.extents[kept], self.extents[other]);
        if let (Some((one, shown)), Some((another, also))) = (a.id, b.id)
            && one != another
        {
            let evidence = [a.earliest, shown, a.latest, b.earliest, also, b.latest];
            let mut breach = promise.broken(what, &evidence);
            breach.evidence.dedup();
            return Err(breach);
        }
        self.parents[other] = kept;
        self.extents[kept] = Extent {
            id: a.id.or(b.id),
            earliest: if a.born_by() <= b.born_by() { a.earliest } else { b.earliest },
            latest: if a.alive_at() >= b.alive_at() { a.latest } else { b.latest },
        };
        Ok(())
    }

    /// Joins the sightings that have the same key.
    fn join_by(
        &mut self,
        keyed: impl IntoIterator<Item = (usize, u64)>,
        clash: Clash,
    ) -> Result<(), Breach> {
        let mut firsts = HashMap::new();
        keyed.into_iter().try_for_each(|(at, key)| {
            let first = *firsts.entry(key).or_insert(at);
            self.join(first, at, clash)
        })
    }

    /// Joins sets of which each was seen before the other.
    fn join_interleaved(&mut self) -> Result<(), Breach> {
        let clash = (Promise::P3, "a stream was seen again after its successor");
        let roots = (0..self.parents.len()).filter(|&at| self.parents[at] == at);
        let (mut lasting, brief): (Vec<_>, Vec<_>) =
            roots.partition(|&at| self.extents[at].born_by() < self.extents[at].alive_at());
        lasting.sort_by_key(|&at| self.extents[at].born_by());
        let mut apart = Vec::<usize>::new();
        for set in lasting {
            match apart.last() {
                Some(&last) if self.extents[set].born_by() < self.extents[last].alive_at() => {
                    self.join(last, set, clash)?;
                }
                _ => apart.push(set),
            }
        }
        for set in brief {
            let extent = self.extents[set];
            let born = apart.partition_point(|&at| self.extents[at].born_by() < extent.alive_at());
            if let Some(&around) = apart[..born].last()
                && extent.born_by() < self.extents[around].alive_at()
            {
                self.join(around, set, clash)?;
            }
        }
        Ok(())
    }

    fn into_lives(mut self, sightings: &[Sighting<'a>]) -> Vec<Life<'a>> {
        let (mut lives, mut indices) = (Vec::new(), vec![None; sightings.len()]);
        for (at, &seen) in sightings.iter().enumerate() {
            let root = self.root(at);
            let index = *indices[root].get_or_insert_with(|| {
                lives.push(Life { sightings: Vec::new(), extent: self.extents[root] });
                lives.len() - 1
            });
            lives[index].sightings.push(seen);
        }
        lives
    }
}
