//! The copy of a sealed WAL's last batches.
//!
//! A batch beyond the writer's durable prefix may be in one object, or in one of three buckets. A recovery keeps
//! it all the same, and readers see it before any checkpoint has it. So the recovery stores it a second time.
//!
//! The key names the batches that were not known to be durable. From the cluster's version 3 on, the copy can begin a
//! little earlier, with durable batches that only a witness knew of.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{BatchNo, NodeEpoch};
use serde::{Deserialize, Serialize};

use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, RetryingStore, StorePriority, frame, keys};

/// A guess at a copy's size, for the timeout of its read.
const USUAL_BYTES: u64 = 2 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct EndCopy {
    pub batches: Range<BatchNo>,
    /// One for each batch, as the WAL has it.
    pub(super) frames: Vec<Bytes>,
}

impl Versioned for EndCopy {
    const VERSION: u8 = 2;

    fn to_bytes_in(&self, cluster: ClusterVersion) -> Bytes {
        codec::with_added_variants(self, cluster)
    }

    /// Version 1 has fewer kinds of entry.
    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if version == 1 { codec::decode(bytes) } else { Err(DecodeError::Version(version)) }
    }
}

impl EndCopy {
    /// Its key names the batches from `copied` on. Recoveries that agree on those may share the key, since
    /// each has the same frames for them.
    pub async fn save(
        &self,
        bucket: &RetryingStore,
        writer: NodeEpoch,
        copied: BatchNo,
        cluster: ClusterVersion,
    ) {
        if self.batches.is_empty() {
            return;
        }
        let mut body = Vec::new();
        frame::write(&mut body, |payload| payload.extend(self.to_bytes_in(cluster)));
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let key = keys::end_copy(writer, &(copied..self.batches.end));
        bucket.put(&key, &[body.into()], Put::Overwrite).await;
    }

    /// `None` if there is no sound copy of these `batches`. It may have earlier ones too.
    pub(super) async fn read(
        bucket: &RetryingStore,
        writer: NodeEpoch,
        batches: Range<BatchNo>,
    ) -> Option<Self> {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let key = keys::end_copy(writer, &batches);
        for _ in 0..READS_BEFORE_DAMAGE {
            let found = bucket.get(&key, USUAL_BYTES).await?;
            if let Some(copy) = frame::read(&found).and_then(|it| Self::from_bytes(&it).ok()) {
                let Range { start, end } = copy.batches;
                let covers = start <= batches.start && end == batches.end;
                return (covers && copy.frames.len() as u64 == end - start).then_some(copy);
            }
        }
        None
    }
}
