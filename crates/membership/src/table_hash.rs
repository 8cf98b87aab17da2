//! The keyed hash of in-memory tables whose keys clients choose.
//!
//! A [`NameHash`] will not do for those. Its seed is public and XXH3 is not collision resistant, so a
//! client can make any number of names with one hash, and flood a table with them.

use freshet_core::{NameHash, StreamName};
use freshet_host::Host;
use siphasher::sip::SipHasher13;

/// SipHash-1-3, as in the standard library's maps, with a secret that never leaves the process.
#[derive(Clone, Copy)]
pub struct TableHasher(pub [u64; 2]);

impl TableHasher {
    pub fn new(host: &Host) -> Self {
        Self([host.random(), host.random()])
    }

    pub fn hash(self, key: impl AsRef<[u8]>) -> u64 {
        SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(key.as_ref())
    }

    pub fn key(self, name: &StreamName, hash: NameHash) -> StreamKey {
        StreamKey { hash, table_hash: self.hash(name.as_str()) }
    }
}

/// Both hashes of a stream's name, which find it in memory without reading the name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamKey {
    /// It picks the shard and the stripe.
    pub hash: NameHash,
    /// It places the stream in the stripe's table.
    pub table_hash: u64,
}
