//! What must hold in every state, and what must happen in some, lest the model prove nothing.

use stateright::Property;

use crate::Design;
use crate::bucket::{Set, Slot};
use crate::world::{Epoch, World};

pub const NOTHING_LOST: &str = "every acknowledged batch is in a checkpoint or a slot";
pub const NOTHING_BEYOND_THE_END: &str = "nothing is acknowledged beyond the committed end";
pub const NO_FALSE_DAMAGE: &str = "the commit that wins reports no damage";
/// This is also why the audit of a recovered log raises no false alarm.
pub const FENCES_STAY_HIGHEST: &str = "the slots from the committed end on stay the highest";

pub(crate) fn all() -> Vec<Property<Design>> {
    vec![
        Property::always(NOTHING_LOST, |_, world| kept(world).prefix() >= world.writer.durable()),
        Property::always(NOTHING_BEYOND_THE_END, |_, world| {
            end(world).is_none_or(|end| world.writer.durable() <= end)
        }),
        Property::always(NO_FALSE_DAMAGE, |_, world: &World| {
            !matches!(world.epoch, Epoch::Finished { damaged: true, .. })
        }),
        Property::always(FENCES_STAY_HIGHEST, |design: &Design, world: &World| {
            let from = |end| world.bucket.list().filter(move |&slot| slot >= end);
            end(world).is_none_or(|end| from(end).eq(end..end + design.fences))
        }),
        Property::sometimes(
            "every batch is acknowledged and committed",
            |design: &Design, world: &World| {
                world.writer.durable() == design.batches && end(world) == Some(design.batches)
            },
        ),
        Property::sometimes("a batch is acknowledged only by carry", |_, world: &World| {
            world.epoch == Epoch::Live
                && world.trim == 0
                && world.writer.durable() > 0
                && world.bucket.get(0) == Slot::Void
        }),
        Property::sometimes("a batch that nobody acknowledged is committed", |_, world| {
            end(world).is_some_and(|end| end > world.writer.durable())
        }),
        Property::sometimes("the sealer that lost takes collection for damage", |design, world| {
            end(world).is_some() && world.sealers.iter().flatten().any(|s| s.finds_damage(design))
        }),
    ]
}

fn end(world: &World) -> Option<u8> {
    match world.epoch {
        Epoch::Finished { end, .. } => Some(end),
        Epoch::Live | Epoch::Sealed => None,
    }
}

/// The batches that a reader can still be given. Nobody reads the log of a finished epoch.
fn kept(world: &World) -> Set {
    let checkpointed = Set::span(0..world.trim);
    if let Some(end) = end(world) {
        return checkpointed | Set::span(0..end);
    }
    let whole = world.bucket.list().filter(|&slot| world.bucket.get(slot) == Slot::Data);
    whole.fold(checkpointed, |kept, slot| kept | world.writer.object(slot).batches)
}
