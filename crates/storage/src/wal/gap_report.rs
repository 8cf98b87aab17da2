//! Gap reports: what the cluster has found missing in a WAL, kept in the bucket.
//!
//! The command log has the same, but a backup and a rebuild do without the database. The WAL alone may
//! look whole to them, since the proof of its gap can be a heartbeat.

use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, HashRange, NodeEpoch};
use futures::future::{join_all, join3};
use serde::{Deserialize, Serialize};

use super::{KnownLog, ProgressReport, WalBuckets, WalSurvey};
use crate::{Put, RetryingStore, StorePriority, frame, keys, timing};

#[derive(Debug, Serialize, Deserialize)]
pub struct GapReport {
    /// The WAL cannot end before this batch.
    pub stated_end: BatchNo,
    /// If an audit found the gap, the ranges of the shards that have gone on without its batches.
    pub gone_on: Vec<HashRange>,
    pub reason: String,
}

impl Versioned for GapReport {
    const VERSION: u8 = 1;
}

impl GapReport {
    /// Gives up on a store that takes no writes, so that the shards are stopped all the same.
    pub async fn save(&self, bucket: &RetryingStore, node: NodeEpoch) {
        let mut body = Vec::new();
        frame::write(&mut body, |payload| payload.extend(self.to_bytes()));
        let key = keys::gap_report(node);
        let body = [body.into()];
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let put = bucket.put(&key, &body, Put::Overwrite);
        bucket.host().timeout(timing::GAP_REPORT_PATIENCE, put).await;
    }

    /// The report of `node`'s WAL, if it has a sound one.
    pub async fn read(bucket: &RetryingStore, node: NodeEpoch) -> Option<Self> {
        let found = bucket.get(&keys::gap_report(node), 0).await?;
        Self::from_bytes(&frame::read(&found)?).ok()
    }

    /// The sound reports of all gaps that audits have found. No WAL that a root needs shows those.
    pub async fn read_audited(bucket: &RetryingStore) -> Vec<Self> {
        let listed = bucket.list_all(keys::PROGRESS).await;
        let nodes = listed.iter().filter_map(|object| keys::parse_gap_report(&object.key));
        let reports = join_all(nodes.map(|node| Self::read(bucket, node))).await;
        reports.into_iter().flatten().filter(|report| !report.gone_on.is_empty()).collect()
    }
}

/// Adds all that the buckets tell of how far a WAL went, for a reader that has no database. The main
/// `bucket` has the reports. Also returns the slot after the last one that was [written](WalSurvey::written).
pub async fn add_stored_witnesses(
    bucket: &RetryingStore,
    buckets: &WalBuckets,
    known: KnownLog,
) -> (KnownLog, BatchNo) {
    let node = known.log.node;
    let survey = WalSurvey::of(buckets, &known, StorePriority::Recovery);
    let (survey, progress, gap) =
        join3(survey, ProgressReport::latest(bucket, node), GapReport::read(bucket, node)).await;
    let mut known =
        known.witnessed(survey.stated, &survey.rings).witnessed(progress.durable, &progress.rings);
    known.stated = gap.map_or(known.stated, |gap| gap.stated_end.max(known.stated));
    let written = survey.written.max(known.stated);
    (known, written)
}
