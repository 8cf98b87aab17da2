//! One progress marker: its key, and its body.

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use freshet_core::cluster::{
    ClusterMap, ClusterVersion, DeferredLog, Fingerprint, LogBuckets, Rings,
};
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::stream::OutagesByShard;
use freshet_core::{
    BatchNo, ClusterLife, Generation, HashRange, HashSeed, LogPosition, NodeEpoch, StreamEpoch,
};
use freshet_meta::MetadataSnapshot;
use serde::{Deserialize, Serialize};

use crate::lsm::{Manifest, Table};
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, ReadError, RetryingStore, StorePriority, frame, keys};

/// How far one node has seen the database advance. Its `Display` form is its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressMarker {
    /// The generation of the bucket claim under which the marker was written.
    pub generation: Generation,
    pub node: NodeEpoch,
    /// Counts the node's markers, so that each key has one body, and the latest can be told.
    pub serial: u64,
    /// How many shards the body has. One without any need not be read.
    pub shards: u64,
    /// How many commits the node had made.
    pub commits: u64,
    /// How far the node had read the command log.
    pub position: LogPosition,
    /// The fingerprint of the command log up to `position`. A restored database can reach the same
    /// position again with other commands, and then only this differs.
    pub fingerprint: Fingerprint,
}

/// All that a rebuild needs to know of one node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MarkerBody {
    /// The cluster's version. Neither the node's WAL nor any of these shards' tables has a later format.
    pub version: ClusterVersion,
    pub seed: HashSeed,
    /// The window of the node's WAL.
    pub window: u16,
    pub log_buckets: LogBuckets,
    /// The manifests hold the entries of every batch before this one.
    pub trim: BatchNo,
    /// Each of the node's objects with a lower serial is in the manifests, or will be in none.
    pub floor: u64,
    /// The shards that the node owns or is adopting, and those that it has released, until their new
    /// owners have marked them.
    pub shards: Vec<MarkedShard>,
    /// How many released shards the node has dropped from its markers so far.
    pub handed_over: u64,
    /// The name that the node had for this bucket. `None` in version 3, and in a restore's marker.
    pub bucket_name: Option<String>,
    /// As in the database's [`Pairing`](freshet_meta::Pairing).
    pub life: Option<ClusterLife>,
    /// As in the node's [map](ClusterMap::uncleared_log_buckets). Empty before version 5.
    pub uncleared_log_buckets: Vec<String>,
    /// The rings of the node's WAL. There were none before version 6.
    pub rings: Rings,
    /// The WALs of earlier owners that lie between a shard's manifest and the node's own WAL.
    pub deferred: Vec<DeferredShard>,
    pub bucket_lineage: Option<BucketLineage>,
    /// Those that may still put off an expiry. Empty before version 7.
    pub outages: OutagesByShard,
}

/// The identity of a bucket that its copies do not have. It is the time of a directory's creation, or else the time at
/// which the store got the first claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketLineage(pub u64);

impl BucketLineage {
    /// No node writes a claim twice, but a tool that puts a bucket back from a copy does.
    pub async fn of_first_claim(bucket: &RetryingStore) -> Option<Self> {
        Some(Self(bucket.written_at(&keys::claim(Generation(1))).await?.0))
    }
}

/// One adoption of a shard, whose manifest lacks the entries of these WALs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeferredShard {
    pub range: HashRange,
    pub epoch: StreamEpoch,
    /// Oldest first.
    pub logs: Vec<DeferredLog>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkedShard {
    pub range: HashRange,
    /// The generation of the bucket claim under which the node adopted the shard.
    pub adopted_under: Generation,
    pub epoch: StreamEpoch,
    /// Its manifest.
    pub tables: Vec<Table>,
}

impl MarkedShard {
    pub fn new(manifest: &Manifest, adopted_under: Generation, epoch: StreamEpoch) -> Self {
        Self {
            range: manifest.range,
            adopted_under,
            epoch,
            tables: manifest.tables().cloned().collect(),
        }
    }

    pub(crate) fn manifest(&self) -> Manifest {
        let rows = Vec::from_iter(self.tables.iter().map(|table| table.row(self.range.start)));
        Manifest::from_rows(self.range, &rows).expect("this release has just encoded them")
    }

    /// Orders the adoptions of a range. The generation comes first, since a database that loses its
    /// last commands in a failover uses their stream epochs again.
    pub(super) fn adoption(&self) -> (Generation, StreamEpoch) {
        (self.adopted_under, self.epoch)
    }
}

impl MarkerBody {
    /// The floor in the marker that a restore writes. No node reaches it.
    pub(crate) const FLOOR_OF_RESTORE: u64 = u64::MAX;

    pub fn is_of_restore(&self) -> bool {
        self.floor == Self::FLOOR_OF_RESTORE
    }

    /// Whether a bucket of this `lineage` is a copy of the one in which the marker was saved.
    pub fn is_copied_to(&self, lineage: Option<BucketLineage>) -> bool {
        self.bucket_lineage.zip(lineage).is_some_and(|(recorded, given)| recorded != given)
    }

    /// The last readable marker with shards, of the youngest node that has one.
    pub async fn read_youngest(bucket: &RetryingStore) -> Option<Self> {
        let mut markers = ProgressMarker::list(bucket).await;
        markers.sort_by_key(|it| (it.generation, it.node, it.serial));
        for marker in markers.iter().rev().filter(|it| it.shards > 0) {
            if let Ok(Some(body)) = Self::read(bucket, &marker.to_string()).await {
                return Some(body);
            }
        }
        None
    }
}

impl Versioned for MarkerBody {
    const VERSION: u8 = 7;

    fn cluster_version(&self) -> ClusterVersion {
        self.version
    }

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        // Each version has added fields at the end, and version 6 also the first. An empty list, like `None` and 0, is one zero.
        let missing: &[u8] = match version {
            3 => &[0; 4],
            5 => &[],
            6 => return codec::decode(&[bytes, &[0]].concat()),
            _ => return Err(DecodeError::Version(version)),
        };
        let mut extended = [&[0], bytes, missing].concat();
        let added = (
            Rings::default(),
            Vec::<DeferredShard>::new(),
            None::<BucketLineage>,
            OutagesByShard::default(),
        );
        codec::encode(&added, &mut extended);
        codec::decode(&extended)
    }
}

impl MarkerBody {
    pub(super) fn framed(&self) -> Bytes {
        let mut bytes = Vec::new();
        frame::write(&mut bytes, |payload| payload.extend(self.to_bytes()));
        bytes.into()
    }

    /// Reads the body at `key`. `None` means that the upload was torn, so that no node has acted on it.
    pub(super) async fn read(bucket: &RetryingStore, key: &str) -> Result<Option<Self>, ReadError> {
        let bucket = bucket.with_priority(StorePriority::GarbageCollection);
        let mut is_torn = false;
        for _ in 0..READS_BEFORE_DAMAGE {
            let found = bucket.try_get(key, 0, None).await?;
            let found = found.ok_or_else(|| ReadError::Gone(key.to_owned()))?;
            match frame::read(&found).map(|payload| Self::from_bytes(&payload)) {
                Some(Ok(body)) => return Ok(Some(body)),
                Some(Err(error)) if error.needs_later_release() => return Err(error.into()),
                Some(Err(_)) | None => is_torn = Self::is_torn(&found),
            }
        }
        if is_torn {
            return Ok(None);
        }
        Err(ReadError::Damaged(format!("{key} fails its checksum, or is of no known release")))
    }

    /// Whether `framed` ends too early. A whole body whose frame has a corrupt length does not.
    fn is_torn(framed: &[u8]) -> bool {
        frame::size(framed).is_none_or(|size| {
            framed.len() < size && Self::from_bytes(&framed[frame::HEADER_BYTES..]).is_err()
        })
    }
}

impl fmt::Display for ProgressMarker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, node, serial, shards, commits, position, fingerprint } = *self;
        write!(f, "{}{:012}-{node}-{serial:012}-{shards}", keys::MARKERS, generation.0)?;
        write!(f, "-{commits}-{}-{:08x}", position.0, fingerprint.0)
    }
}

impl ProgressMarker {
    /// The marker with which a rebuild, under its claim, has every earlier database refused.
    pub fn of_rebuild(generation: Generation) -> Self {
        Self { generation, ..Self::default() }
    }

    pub fn parse(key: &str) -> Option<Self> {
        let mut parts = key.strip_prefix(keys::MARKERS)?.split('-');
        let mut number = || parts.next()?.parse().ok();
        let generation = Generation(number()?);
        let node = NodeEpoch(number()?);
        let serial = number()?;
        let shards = number()?;
        let commits = number()?;
        let position = LogPosition(number()?);
        let fingerprint = Fingerprint(u32::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { generation, node, serial, shards, commits, position, fingerprint })
    }

    /// Lists all markers. Call this before taking the snapshot that they are checked against, or a
    /// marker written in between would make a sound database look stale.
    pub async fn list(bucket: &RetryingStore) -> Vec<Self> {
        let listed = bucket.with_priority(StorePriority::Recovery).list_all(keys::MARKERS).await;
        listed.iter().filter_map(|marker| Self::parse(&marker.key)).collect()
    }

    /// Whether the bucket has an object under this marker's key, sound or not.
    pub async fn is_in(&self, bucket: &RetryingStore) -> bool {
        bucket.get(&self.to_string(), 0).await.is_some()
    }

    /// Whether the bucket has this marker with all of its `body`.
    pub async fn reads_back(&self, bucket: &RetryingStore, body: &MarkerBody) -> bool {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        bucket.has_whole(&self.to_string(), body.framed().len() as u64).await
    }

    /// Saves the marker, and returns whether its key has this body now. If not, a torn upload has used
    /// the key up. No marker is ever overwritten, or a torn attempt could land late on top of a root.
    pub async fn save(&self, bucket: &RetryingStore, body: &MarkerBody) -> bool {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let key = self.to_string();
        let body = body.framed();
        while !bucket.put(&key, std::slice::from_ref(&body), Put::IfAbsent).await {
            if let Some(found) = bucket.get(&key, body.len() as u64).await {
                return found == body;
            }
        }
        true
    }

    /// Whether this marker makes `other` redundant: both are from one node, this one's body is no
    /// older, and any database that passes this one passes `other` too.
    pub fn covers(&self, other: &Self) -> bool {
        self.node == other.node
            && self.generation >= other.generation
            && self.serial >= other.serial
    }

    /// Whether the database has all the progress that this marker records. `map` must be at least
    /// as recent as `snapshot`.
    pub fn is_passed_by(&self, snapshot: &MetadataSnapshot, map: &ClusterMap) -> bool {
        match self.generation.cmp(&snapshot.generation()) {
            // The database passed this marker when it made its claim, or else nobody acted on it.
            Ordering::Less => true,
            Ordering::Equal => {
                self.position <= snapshot.end
                    && snapshot.epoch(self.node).is_none_or(|row| self.commits <= row.commits)
                    && !map.has_diverged_from(self.position, self.fingerprint)
            }
            // Another incarnation of the database has claimed the bucket since.
            Ordering::Greater => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_of_version_3_is_read() {
        let body = MarkerBody { seed: HashSeed(1), window: 2, floor: 4, ..MarkerBody::default() };
        assert_eq!(MarkerBody::from_bytes(&[3, 1, 2, 0, 0, 4, 0]), Ok(body));
    }
}
