//! Names for numbered streams that sort as real ones do: in no order, and among those of every other kind.
//!
//! Neighbours by name share a directory block. If the active streams were neighbours, a few GETs would
//! load them all, and a handoff would look far quicker than it is with names such as UUIDs.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

/// A name such as `5f3a9c01-load-7`. It ends with the family and the number, so no two are alike.
pub fn scattered_name(family: &str, number: u64) -> String {
    let seed = family.bytes().fold(0_u64, |seed, byte| seed.rotate_left(7) ^ u64::from(byte));
    let place = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ number).next_u32();
    format!("{place:08x}-{family}-{number}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_streams_lie_in_nearly_every_block_of_idle_ones() {
        let family = |family, count| (0..count).map(move |number| scattered_name(family, number));
        let mut names = Vec::from_iter(family("idle", 19_000).chain(family("active", 1_000)));
        names.sort();
        let has_active = |block: &&[String]| block.iter().any(|name| name.contains("active"));
        assert!(names.chunks(100).filter(has_active).count() > 190);
    }
}
