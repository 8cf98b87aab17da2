//! The database's record of which bucket it goes with. `freshet_storage::claim` is the other half.

use freshet_core::Generation;
use freshet_core::codec::Versioned;
use serde::{Deserialize, Serialize};

use crate::{Answered, Unavailable};

/// Names one unbroken life of one database. A restore, a failover and a copy each get a new one,
/// and so may an ordinary restart. While it stays the same, the database has lost nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A grant of the bucket to one incarnation of the database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketClaim {
    pub generation: Generation,
    pub incarnation: Incarnation,
    /// Tells apart claims that are otherwise alike, but were made in different buckets.
    pub nonce: u64,
}

impl Versioned for BucketClaim {
    const VERSION: u8 = 1;
}

/// The bucket that a database goes with. The default, of generation 0, is no bucket yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    /// The database's latest claim on the bucket.
    pub claim: BucketClaim,
    /// Where the bucket is. A copy of it has the same objects, and differs only in this.
    pub bucket_name: String,
    /// The key of the handshake between nodes, so whoever can read the database is a peer.
    pub peer_secret: [u64; 4],
}

impl Versioned for Pairing {
    const VERSION: u8 = 1;
}

impl Pairing {
    pub fn has_bucket(&self) -> bool {
        self.claim.generation > Generation(0)
    }

    pub(crate) fn from_column(body: Option<Vec<u8>>) -> Answered<Self> {
        let decoded = body.map(|body| Self::from_bytes(&body)).transpose();
        Ok(decoded.map_err(Unavailable::because)?.unwrap_or_default())
    }
}
