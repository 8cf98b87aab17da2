//! Rendezvous hashing (Thaler and Ravishankar's highest random weight).

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::NodeEpoch;

/// The node's pseudo-random rank for `key`. Sorting by it gives an order of the nodes that every
/// node computes alike, without a message, and that differs from key to key.
pub fn rendezvous_score(node: NodeEpoch, key: u64) -> u64 {
    xxh3_64_with_seed(&node.0.to_le_bytes(), key)
}
