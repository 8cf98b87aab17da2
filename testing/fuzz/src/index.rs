//! A table's index, and probing whatever filter it describes.

use freshet_core::{HashSeed, StreamName};
use freshet_storage::lsm::Index;

pub fn run(input: &[u8]) -> Option<()> {
    let (index, name) = (Index::decode(input).ok()?, StreamName::new("m").ok()?);
    for seed in 0..256 {
        index.block_of(name.as_str(), HashSeed(seed).hash(&name));
    }
    Some(())
}
