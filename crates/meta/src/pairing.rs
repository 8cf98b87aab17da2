//! The database's record of which bucket it belongs with. The bucket holds the matching claims, so
//! that a copy of either cannot be used by mistake.

use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{ClusterLife, Generation};
use serde::{Deserialize, Serialize};

use crate::{Answered, Unavailable};

/// The most addresses of the database that a pairing keeps.
const MAX_ADDRESSES: usize = 64;

/// The identity of one uninterrupted run of one database. A restore, a failover and a copy each get
/// a new one, and so may an ordinary restart. While it stays the same, the database has lost
/// nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The identity of a database that outlasts its restarts and failovers, and that a restored dump or a
/// copied SQLite file does not have. A copy of a PostgreSQL server's files has it, as a standby does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseLineage(pub u64);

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
    /// The addresses at which nodes have reached the database, oldest first. A copy of the database
    /// differs from a restarted one only in this and its lineage. It is empty until a node has recorded
    /// its own.
    pub database_addresses: Vec<String>,
    /// The database's lineage when it made its claim, if that is known.
    pub lineage: Option<DatabaseLineage>,
    /// The generation of the claim that `freshet adopt-database` has last made for the database.
    pub adopted_under: Option<Generation>,
}

impl Versioned for Pairing {
    const VERSION: u8 = 5;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        match version {
            1 => {
                let (claim, bucket_name, peer_secret) = codec::decode(bytes)?;
                Ok(Self { claim, bucket_name, peer_secret, ..Self::default() })
            }
            // It lacks the last field, whose `None` is one zero.
            4 => codec::decode(&[bytes, &[0]].concat()),
            _ => Err(DecodeError::Version(version)),
        }
    }
}

impl Pairing {
    pub fn has_bucket(&self) -> bool {
        self.claim.generation > Generation(0)
    }

    /// Whether any of these is a recorded address of the database.
    pub fn is_at_any(&self, addresses: &[String]) -> bool {
        addresses.iter().any(|address| self.database_addresses.contains(address))
    }

    /// Whether a database of this `lineage` is a copy of the one that made the claim.
    pub fn is_copied_to(&self, lineage: Option<DatabaseLineage>) -> bool {
        self.lineage.zip(lineage).is_some_and(|(recorded, given)| recorded != given)
    }

    /// Whether the bucket is named from a SQLite file's folder, and so is copied along with the file.
    pub fn is_in_one_folder(&self) -> bool {
        self.bucket_name.starts_with('.')
    }

    /// Records these addresses of the database, and returns whether any was new.
    pub fn add_addresses(&mut self, addresses: &[String]) -> bool {
        let recorded = &mut self.database_addresses;
        let new = Vec::from_iter(addresses.iter().filter(|it| !recorded.contains(it)).cloned());
        recorded.extend_from_slice(&new);
        recorded.drain(..recorded.len().saturating_sub(MAX_ADDRESSES.max(addresses.len())));
        !new.is_empty()
    }

    pub(crate) fn from_column(body: Option<Vec<u8>>) -> Answered<Self> {
        let decoded = body.map(|body| Self::from_bytes(&body)).transpose();
        Ok(decoded.map_err(Unavailable::because)?.unwrap_or_default())
    }
}
