//! What tells apart the clusters that descend from one another.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Era;

/// A random secret that identifies one life of a cluster.
///
/// A cluster that is restored from a backup, or made from a copy, has the original's seed and uses its
/// node epochs again, perhaps even under the same name. So it begins a new life. A rebuild of the
/// database goes on with the old one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterLife([u64; 2]);

impl ClusterLife {
    pub fn new(random: impl Fn() -> u64) -> Self {
        Self([random(), random()])
    }

    /// The life as feeds and subscriptions know it. A copy that must find its WALs by its original's life keeps
    /// that life, and differs only by its era. An upgrade is no new life.
    pub fn in_era(life: Option<Self>, era: Era) -> Option<Self> {
        if era.is_of_upgrade() {
            return life;
        }
        let Self([low, high]) = life.or((era > Era(0)).then_some(Self([0; 2])))?;
        Some(Self([low ^ era.0, high]))
    }

    pub fn to_bytes(self) -> [u8; 16] {
        let [low, high] = self.0.map(u128::from);
        (high << 64 | low).to_le_bytes()
    }

    /// A number that tells lives apart, and may be stored where clients read it.
    pub fn fingerprint(self) -> u64 {
        let digest =
            Sha256::new_with_prefix("fingerprint").chain_update(self.to_bytes()).finalize();
        u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Leaves the secret out, since logs are read more widely than the database.
impl fmt::Debug for ClusterLife {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClusterLife")
    }
}
