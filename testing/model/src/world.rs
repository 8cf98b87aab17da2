//! The whole state, and every step that can be taken from it.

use stateright::{Model, Property};

use crate::bucket::{Bucket, SLOTS, Slot};
use crate::sealer::{self, Sealer};
use crate::writer::{self, Writer};
use crate::{Design, promises};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) epoch: Epoch,
    /// Every batch before this one is in a checkpoint that the writer has committed.
    pub(crate) trim: u8,
    pub(crate) bucket: Bucket,
    pub(crate) writer: Writer,
    pub(crate) sealers: [Option<Sealer>; 2],
}

/// What the database says of the epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Epoch {
    #[default]
    Live,
    Sealed,
    /// The last checkpoint holds every batch before `end`.
    Finished {
        end: u8,
        damaged: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Writer(writer::Step),
    Seal,
    Sealer(usize, sealer::Step),
    /// The collector deletes a slot.
    Collect(u8),
    /// The collector overwrites a slot with a fence.
    Empty(u8),
}

impl Model for Design {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        assert!(self.batches + self.fences <= SLOTS);
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        writer::steps(world, self, |step| steps.push(Step::Writer(step)));
        for who in 0..world.sealers.len() {
            sealer::steps(world, who, self, |step| steps.push(Step::Sealer(who, step)));
        }
        match world.epoch {
            Epoch::Live => steps.push(Step::Seal),
            Epoch::Sealed if self.finishes_before_collecting => {}
            // The real listing is slow, and may be older than the seal. By `FENCES_STAY_HIGHEST` it
            // then condemns fewer slots than this one does, and empties lower ones.
            Epoch::Sealed | Epoch::Finished { .. } => {
                let highest_first = || world.bucket.list().rev();
                steps.extend(highest_first().skip(self.kept.into()).map(Step::Collect));
                steps.extend(highest_first().take(1).flat_map(|top| 0..=top).map(Step::Empty));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        match step {
            Step::Writer(step) => writer::take(&mut world, step),
            Step::Seal => world.epoch = Epoch::Sealed,
            Step::Sealer(who, step) => sealer::take(&mut world, who, step),
            Step::Collect(slot) => world.bucket.set(slot, Slot::Absent),
            Step::Empty(slot) => world.bucket.set(slot, Slot::Void),
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
