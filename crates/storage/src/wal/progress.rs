//! Progress reports: what a WAL's writer puts into the main store while it cannot tell the database.
//!
//! A recovery uses a *witness* outside the WAL for how far the WAL went, in case the store has forgotten
//! its last objects. Usually that is the writer's last heartbeat. A report stands in for it, and also for
//! the commits that are waiting, so that the recovery need not replay their batches.
//!
//! Reports take turns in a few fixed keys, so that no listing is needed to find them, and so that an
//! upload which is torn, or lands late on top of a newer one, leaves the report before it.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::cluster::{Rings, Shard};
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{BatchNo, NodeEpoch};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::lsm::Table;
use crate::{Put, RetryingStore, StorePriority, frame, keys, timing};

/// How many keys a node epoch's reports take turns in.
pub const REPORT_KEYS: u64 = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProgressReport {
    /// Counts the writer's reports.
    pub serial: u64,
    /// The writer's durable prefix.
    pub durable: BatchNo,
    /// Oldest first.
    pub checkpoints: Vec<UncommittedCheckpoint>,
    pub rings: Rings,
}

impl Versioned for ProgressReport {
    const VERSION: u8 = 2;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if version != 1 {
            return Err(DecodeError::Version(version));
        }
        let (serial, durable, checkpoints) = codec::decode(bytes)?;
        Ok(Self { serial, durable, checkpoints, rings: Rings::default() })
    }
}

/// A checkpoint that is in the bucket, and awaits its commit. Garbage collection spares its objects
/// for as long as its writer's epoch is unfinished, since they are above that epoch's floor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UncommittedCheckpoint {
    pub batches: Range<BatchNo>,
    pub tables: Vec<Table>,
}

impl ProgressReport {
    pub async fn save(&self, bucket: &RetryingStore, node: NodeEpoch) {
        let key = keys::progress_report(node, self.serial % REPORT_KEYS);
        let bucket = bucket.with_priority(StorePriority::Recovery);
        bucket.put(&key, &[self.framed()], Put::Overwrite).await;
    }

    fn framed(&self) -> Bytes {
        let mut body = Vec::new();
        frame::write(&mut body, |payload| payload.extend(self.to_bytes()));
        body.into()
    }

    /// The latest sound report of `node`, or an empty one.
    ///
    /// A key that does not answer is waited for, unless a listing lacks it. Most nodes never write a report, so
    /// one failing key alone holds up no failover.
    pub async fn latest(bucket: &RetryingStore, node: NodeEpoch) -> Self {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let listing = async {
            bucket.host().sleep(timing::PROGRESS_REPORT_PATIENCE).await;
            let prefix = keys::progress_prefix(node);
            bucket.list(keys::PROGRESS, &prefix..&format!("{prefix}{}", keys::END)).await
        };
        let listing = listing.shared();
        let read = async |turn| {
            let key = keys::progress_report(node, turn);
            let is_listed = listing.clone().map(|listed| listed.iter().any(|it| it.key == key));
            let found = tokio::select! {
                biased;
                found = bucket.get(&key, 0) => found,
                false = is_listed => None,
            };
            Self::from_bytes(&frame::read(&found?)?).ok()
        };
        let reports = join_all((0..REPORT_KEYS).map(read)).await;
        reports.into_iter().flatten().max_by_key(|report| report.serial).unwrap_or_default()
    }

    /// Deletes the reports of all nodes. Their recoveries then rely on the heartbeats and the WALs. The
    /// [gap reports](super::GapReport) and the [copies](super::EndCopy) beside them stay.
    pub async fn delete_all(bucket: &RetryingStore) {
        let listed = bucket.list_all(keys::PROGRESS).await;
        let mut reports = Vec::from_iter(listed.into_iter().map(|object| object.key));
        reports.retain(|key| keys::parse_gap_report(key).is_none() && !keys::is_end_copy(key));
        bucket.delete(&reports).await;
    }

    /// Joins the checkpoints that a recovery can commit as they are: those that follow on from the
    /// committed `trim` point, were written for the sealed node's `shards`, and are still in the bucket.
    pub async fn reusable(
        self,
        bucket: &RetryingStore,
        trim: BatchNo,
        shards: &[Shard],
    ) -> UncommittedCheckpoint {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let checkpoints =
            Vec::from_iter(self.checkpoints.into_iter().filter(|it| it.batches.start >= trim));
        let are_usable = join_all(checkpoints.iter().map(|it| it.is_usable(&bucket, shards))).await;
        let mut joined = UncommittedCheckpoint { batches: trim..trim, tables: Vec::new() };
        for (checkpoint, is_usable) in checkpoints.into_iter().zip(are_usable) {
            if !is_usable || checkpoint.batches.start != joined.batches.end {
                break;
            }
            joined.batches.end = checkpoint.batches.end;
            joined.tables.extend(checkpoint.tables);
        }
        joined
    }
}

impl UncommittedCheckpoint {
    /// The shards differ only if the database has lost commands, such as a split.
    async fn is_usable(&self, bucket: &RetryingStore, shards: &[Shard]) -> bool {
        let has_shard = |table: &Table| {
            shards.iter().any(|it| it.range == table.hashes && it.epoch == table.rank.epoch)
        };
        // The last byte of an object shows that it is neither lost nor cut short.
        let is_present = async |tables: &[Table]| {
            let last = &tables[tables.len() - 1];
            let end = last.locate(last.index.range()).end;
            let is_one_byte = |bytes: Bytes| (bytes.len() == 1).then_some(());
            bucket.read(&last.object_key(), end - 1..end, is_one_byte).await.is_ok()
        };
        let objects = self.tables.chunk_by(|a, b| a.object == b.object);
        self.tables.iter().all(has_shard)
            && !join_all(objects.map(is_present)).await.contains(&false)
    }
}
