//! What must hold in every state, and what must happen in some, lest the model prove nothing.

use freshet_storage::wal::WalEnding;
use stateright::Property;

use crate::Design;
use crate::world::World;

pub const NOTHING_BEYOND_THE_END: &str = "nothing is acknowledged beyond the committed end";
pub const NOTHING_WITNESSED_BEYOND_THE_END: &str =
    "nothing is acknowledged beyond the committed end that the witness had vouched for";
pub const BACKUP_IS_WHOLE: &str = "a backup has all that was acknowledged when it began";
pub const NO_GAP: &str = "no reader reports a gap";
pub const NOBODY_IS_STUCK: &str = "whoever has all of their answers can go on";

pub const ALL_COMMITTED: &str = "every batch is committed, and all but the last are acknowledged";
pub const SECOND_LAP: &str = "a key is used again";
pub const SECOND_RING: &str = "a slot of a second ring is cut";

pub(crate) fn all() -> Vec<Property<Design>> {
    vec![
        Property::always(NOTHING_BEYOND_THE_END, |design, world: &World| {
            world.database.end.is_none_or(|end| world.acknowledged(design) <= end)
        }),
        Property::always(NOTHING_WITNESSED_BEYOND_THE_END, |_, world: &World| {
            world.database.end.is_none_or(|end| world.witness.vouched <= end)
        }),
        Property::always(BACKUP_IS_WHOLE, |_, world: &World| {
            !world
                .verdicts
                .iter()
                .any(|it| matches!(it.ending, WalEnding::Ends(end) if end < it.owed))
        }),
        Property::always(NO_GAP, |_, world: &World| {
            !world.verdicts.iter().any(|it| matches!(it.ending, WalEnding::Gap(_)))
        }),
        Property::always(NOBODY_IS_STUCK, |design, world: &World| {
            let mut answered = world.readers.iter().flatten().filter(|it| it.asked.is_empty());
            (world.writer.protocol.has_room() || !world.writer.has_heard_all())
                && answered.all(|reader| reader.conclusion(design).is_some())
        }),
        Property::sometimes(ALL_COMMITTED, |design: &Design, world: &World| {
            let end = world.database.end.filter(|end| end.0 == design.batches as u64);
            end.is_some_and(|end| world.acknowledged(design) + 1 >= end)
        }),
        Property::sometimes(SECOND_LAP, |_, world: &World| {
            world.writer.puts.iter().any(|puts| puts.cut.key.first_slot() < puts.cut.slot)
        }),
        Property::sometimes(SECOND_RING, |_, world: &World| {
            world.writer.puts.iter().any(|puts| puts.cut.key.ring.0 > 0)
        }),
    ]
}
