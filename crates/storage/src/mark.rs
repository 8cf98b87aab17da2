//! Marks: the bucket's own record of how far the database has been.
//!
//! A database that was lost, or restored from an old backup, would call live objects garbage and
//! give shards to the wrong nodes. So a node leaves a mark before it uses a new epoch, its own or a
//! shard's, and before it deletes anything; and whoever starts, sweeps, or finds that the database
//! has been restarted checks all marks. All that the check needs is in the keys, so it takes one listing.

use std::fmt;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NameHash, NodeEpoch};
use freshet_meta::Ledger;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Priority, Put, keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub cluster: u64,
    pub node: NodeEpoch,
    pub commits: u64,
    pub position: LogPosition,
    /// Of the command log up to `position`, which a restored database can reach again by itself.
    pub fingerprint: Fingerprint,
}

/// A mark's body: its node's tables by shard, for whoever has to rebuild a lost database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifests(pub Vec<(NameHash, Bytes)>);

impl Versioned for Manifests {
    const VERSION: u8 = 1;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the bucket belongs to another cluster than the database ({0}); point --sql at that \
         cluster's database, or --store at an empty prefix"
    )]
    OtherCluster(String),
    #[error(
        "this is not the bucket of the database's cluster: it has no object {0}. Check --store, \
         and that its volume is mounted. Nothing has been recovered or deleted"
    )]
    WrongBucket(String),
    #[error("neither the database nor the bucket holds a cluster; check --sql and --store")]
    NoCluster,
    #[error(
        "the database is behind the bucket ({0}): it was lost or restored from an older backup. \
         Nothing has been deleted; restore it to its latest state"
    )]
    Behind(String),
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, node, commits, position, fingerprint } = *self;
        write!(f, "{}{cluster:016x}-{node}-{commits:012}", keys::MARKS)?;
        write!(f, "-{:012}-{:08x}", position.0, fingerprint.0)
    }
}

impl Mark {
    pub fn parse(key: &str) -> Option<Self> {
        let mut parts = key.strip_prefix(keys::MARKS)?.split('-');
        let cluster = u64::from_str_radix(parts.next()?, 16).ok()?;
        let mut number = || parts.next()?.parse().ok();
        let (node, commits, position) = (NodeEpoch(number()?), number()?, LogPosition(number()?));
        let fingerprint = Fingerprint(u32::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { cluster, node, commits, position, fingerprint })
    }

    /// Take the listing before the ledger that it is checked against.
    pub async fn list(bucket: &Bucket) -> Vec<Self> {
        let listed = bucket.with_priority(Priority::Recovery).list_all(keys::MARKS).await;
        listed.iter().filter_map(|mark| Self::parse(&mark.key)).collect()
    }

    pub async fn save(&self, bucket: &Bucket, manifests: &Manifests) {
        bucket
            .with_priority(Priority::Recovery)
            .put(&self.to_string(), &[manifests.to_bytes()], Put::Overwrite)
            .await;
    }

    /// Whether the store refuses to replace this mark, which has been saved, when asked not to.
    pub async fn is_safe_from_overwriting(&self, bucket: &Bucket) -> bool {
        !bucket.put(&self.to_string(), &[Manifests::default().to_bytes()], Put::IfAbsent).await
    }

    /// Whether any database that passes this mark also passes `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.node == other.node && self.commits >= other.commits && self.position >= other.position
    }

    pub fn check(&self, cluster: u64, ledger: &Ledger) -> Result<(), Mismatch> {
        let lost_commits = ledger.epoch(self.node).is_some_and(|row| row.commits < self.commits);
        if self.cluster != cluster {
            Err(Mismatch::OtherCluster(self.to_string()))
        } else if ledger.end < self.position || lost_commits {
            Err(Mismatch::Behind(self.to_string()))
        } else {
            Ok(())
        }
    }

    /// For a map that has reached the mark's position.
    pub fn check_fingerprint(&self, map: &ClusterMap) -> Result<(), Mismatch> {
        let diverged = map.has_diverged_from(self.position, self.fingerprint);
        if diverged { Err(Mismatch::Behind(self.to_string())) } else { Ok(()) }
    }
}
