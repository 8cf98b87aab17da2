//! The database's record of which bucket it belongs with. The bucket holds the matching claims, so
//! that a copy of either cannot be used by mistake.

use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{ClusterLife, Generation};
use serde::{Deserialize, Serialize};

use crate::{Answered, Unavailable};

/// The identity of one uninterrupted run of one database. A restore, a failover and a copy each get
/// a new one, and so may an ordinary restart. While it stays the same, the database has lost
/// nothing.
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
    /// The bucket's location. A copy of the bucket has the same objects, and differs only in this.
    pub bucket_name: String,
    /// The key with which nodes authenticate each other. Anyone who can read the database can act
    /// as a node.
    pub peer_secret: [u64; 4],
    /// `None` in a cluster that was created with version 1 of this type.
    pub life: Option<ClusterLife>,
}

impl Versioned for Pairing {
    const VERSION: u8 = 2;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        let 1 = version else { return Err(DecodeError::Version(version)) };
        let (claim, bucket_name, peer_secret) = codec::decode(bytes)?;
        Ok(Self { claim, bucket_name, peer_secret, ..Self::default() })
    }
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
