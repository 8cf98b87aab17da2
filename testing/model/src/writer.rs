//! The node whose epoch it is. It never finds out that it has been sealed.

use crate::Design;
use crate::bucket::{Object, SLOTS, Set, Slot};
use crate::world::{Epoch, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    objects: [Object; SLOTS as usize],
    started: u8,
    /// Slots that have held their whole object. The reply or the read-back that says so may
    /// arrive at any later time, or never.
    landed: Set,
    /// The batches that it knows to be in the store.
    covered: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Start {
        carry: Set,
    },
    Land(u8),
    Tear(u8),
    Learn(u8),
    /// The moment at which the database takes a commit, however long ago it was sent.
    Checkpoint {
        trim: u8,
    },
    Delete(u8),
}

impl Writer {
    /// `d`. Every batch before it has been acknowledged.
    pub fn durable(&self) -> u8 {
        self.covered.prefix()
    }

    pub fn object(&self, slot: u8) -> Object {
        self.objects[usize::from(slot)]
    }
}

pub fn steps(world: &World, design: &Design, mut offer: impl FnMut(Step)) {
    let World { writer, bucket, .. } = world;
    let durable = writer.durable();
    if writer.started < design.batches.min(durable + design.window) {
        Set::span(durable..writer.started).subsets().for_each(|carry| offer(Step::Start { carry }));
    }
    let trimmed = if design.commits_before_trimming { world.trim } else { durable };
    for slot in 0..writer.started {
        if !bucket.is_taken(slot) {
            // An attempt may land after any delay, even in a slot that has been deleted since.
            offer(Step::Land(slot));
            offer(Step::Tear(slot));
        } else if slot < trimmed {
            offer(Step::Delete(slot));
        }
        if writer.landed.has(slot) || !design.reads_back && bucket.is_taken(slot) {
            offer(Step::Learn(slot));
        }
    }
    if world.epoch == Epoch::Live {
        (world.trim + 1..=durable).for_each(|trim| offer(Step::Checkpoint { trim }));
    }
}

pub fn take(world: &mut World, step: Step) {
    let World { writer, bucket, .. } = world;
    match step {
        Step::Start { carry } => {
            let batches = carry | Set::of(writer.started);
            writer.objects[usize::from(writer.started)] =
                Object { batches, stated: writer.durable() };
            writer.started += 1;
        }
        Step::Land(slot) => {
            bucket.set(slot, Slot::Data);
            writer.landed = writer.landed | Set::of(slot);
        }
        Step::Tear(slot) => bucket.set(slot, Slot::Void),
        Step::Learn(slot) => writer.covered = writer.covered | writer.object(slot).batches,
        Step::Checkpoint { trim } => world.trim = trim,
        Step::Delete(slot) => bucket.set(slot, Slot::Absent),
    }
    // Forgetting what can no longer matter makes equal states of those that behave alike.
    writer.landed = writer.landed.without(Set::span(0..writer.durable()));
}
