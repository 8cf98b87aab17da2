//! A node that ends another's epoch. It never finds out that a rival has finished first.

use std::ops::Range;

use crate::Design;
use crate::bucket::{Object, SLOTS, Set, Slot};
use crate::world::{Epoch, World};

/// What a sealer has learnt since it read the trim point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sealer {
    /// The batches that are before its trim point, or that it has read.
    covered: Set,
    /// Its `d`: past every `d` that an object has stated, the first batch that it has not read.
    end: u8,
    /// The slots that it need not read again.
    known: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    ReadTrim,
    Read(u8),
    /// A fence lands. To hear that it did is as good as to read it at once.
    Fence(u8),
    Finish,
}

impl Sealer {
    /// From the first batch that is said to be durable but has not turned up.
    fn doubtful(&self) -> Range<u8> {
        self.covered.prefix()..self.end
    }

    fn has_fenced(&self, design: &Design) -> bool {
        self.known.includes(Set::span(self.end..self.end + design.fences))
    }

    fn has_verdict(&self, design: &Design) -> bool {
        let is_sure = !design.looks_again || self.known.includes(Set::span(self.doubtful()));
        self.has_fenced(design) && is_sure
    }

    pub fn finds_damage(&self, design: &Design) -> bool {
        self.has_verdict(design) && !self.doubtful().is_empty()
    }

    fn read(&mut self, slot: u8, object: Object) {
        self.covered = self.covered | object.batches;
        self.end = (self.covered | Set::span(0..self.end.max(object.stated))).prefix();
        self.known = (self.known | Set::of(slot)).without(Set::span(0..self.covered.prefix()));
    }
}

pub fn steps(world: &World, who: usize, design: &Design, mut offer: impl FnMut(Step)) {
    let Some(sealer) = world.sealers[who] else {
        let early = world.epoch == Epoch::Live && !design.seals_before_reading_trim;
        if world.epoch == Epoch::Sealed || early {
            offer(Step::ReadTrim);
        }
        return;
    };
    if world.epoch == Epoch::Live {
        return;
    }
    for slot in 0..SLOTS {
        let is_taken = world.bucket.is_taken(slot);
        // Until the fences stand, to find a slot empty teaches nothing.
        let is_last_look = sealer.doubtful().contains(&slot) && sealer.has_fenced(design);
        if !sealer.known.has(slot) && (is_taken || is_last_look) {
            offer(Step::Read(slot));
        }
        // A fence that was sent for an earlier `d` may land only now.
        if !is_taken && (world.trim.min(sealer.end)..sealer.end + design.fences).contains(&slot) {
            offer(Step::Fence(slot));
        }
    }
    if world.epoch == Epoch::Sealed && sealer.has_verdict(design) {
        offer(Step::Finish);
    }
}

pub fn take(world: &mut World, who: usize, step: Step) {
    match (step, &mut world.sealers[who]) {
        (Step::ReadTrim, sealer) => {
            let covered = Set::span(0..world.trim);
            *sealer = Some(Sealer { covered, end: world.trim, known: Set::default() });
        }
        (Step::Read(slot), Some(sealer)) => match world.bucket.get(slot) {
            Slot::Data => sealer.read(slot, world.writer.object(slot)),
            Slot::Void | Slot::Absent => sealer.read(slot, Object::default()),
        },
        (Step::Fence(slot), _) => world.bucket.set(slot, Slot::Void),
        (Step::Finish, Some(sealer)) => {
            let (end, damaged) = (sealer.covered.prefix(), !sealer.doubtful().is_empty());
            (world.epoch, world.sealers[who]) = (Epoch::Finished { end, damaged }, None);
        }
        (Step::Read(_) | Step::Finish, None) => unreachable!("it has not read the trim point"),
    }
    // The sealers are alike, so it makes no difference which is which.
    world.sealers.sort();
}
