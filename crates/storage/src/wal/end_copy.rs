//! The copy of a sealed WAL's last batches.
//!
//! A batch beyond the writer's durable prefix may be in one object, or in one of three buckets. A recovery keeps
//! it all the same, and readers see it before any checkpoint has it. So the recovery stores it a second time.
//!
//! A recovery's PUT can land at any later time, and must not bring back records that a purge has removed. So all copies of
//! one WAL share one object, which each recovery creates or extends with a condition. The sweep never deletes that
//! object. It empties it, and so leaves a fence.
//!
//! Before the cluster's version 3, each copy had a key of its own, which named the batches that were not known to be
//! durable. A copy can now begin a little earlier, with durable batches that only a witness knew of.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Backoff;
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

    /// Version 1 has fewer kinds of entry.
    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if version == 1 { codec::decode(bytes) } else { Err(DecodeError::Version(version)) }
    }
}

impl EndCopy {
    /// Stores the copy, unless one with the batches from `copied` on is there, or the WAL is no longer needed. Any two
    /// recoveries have the same frames for the batches that both keep.
    pub async fn save(
        &self,
        bucket: &RetryingStore,
        writer: NodeEpoch,
        copied: BatchNo,
        cluster: ClusterVersion,
    ) {
        let mut body = Vec::new();
        frame::write(&mut body, |payload| payload.extend(self.to_bytes_in(cluster)));
        let (body, batches) = (Bytes::from(body), copied..self.batches.end);
        let bucket = bucket.with_priority(StorePriority::Recovery);
        // A copy without batches is stored too, since the sweep fences only a key that it finds.
        add_copy(&bucket, &keys::end_copies(writer), body, &batches).await;
    }

    /// Keeps out the late copies of a WAL that no recovery will finish. Copies that have landed are left to the sweep.
    pub async fn fence(bucket: &RetryingStore, writer: NodeEpoch) {
        bucket.occupy(&keys::end_copies(writer), &[]).await;
    }

    /// `None` if there is no sound copy of these `batches`. It may have earlier ones too.
    pub(super) async fn read(
        bucket: &RetryingStore,
        writer: NodeEpoch,
        batches: Range<BatchNo>,
    ) -> Option<Self> {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        for key in [keys::end_copies(writer), keys::earlier_end_copy(writer, &batches)] {
            for _ in 0..READS_BEFORE_DAMAGE {
                let Some(found) = bucket.get(&key, USUAL_BYTES).await else { break };
                let (copies, sound_bytes) = sound_copies(&found);
                if let Some(copy) = copies.into_iter().find(|copy| copy.covers(&batches)) {
                    return Some(copy);
                } else if sound_bytes == found.len() {
                    break;
                }
            }
        }
        None
    }

    fn covers(&self, batches: &Range<BatchNo>) -> bool {
        let Range { start, end } = self.batches;
        start <= batches.start && end == batches.end && self.frames.len() as u64 == end - start
    }
}

/// Makes the object at `key` hold a copy of the `batches`, by adding the frame `body` if need be.
async fn add_copy(bucket: &RetryingStore, key: &str, body: Bytes, batches: &Range<BatchNo>) {
    let (mut parts, mut condition) = (vec![body.clone()], Put::IfAbsent);
    let mut backoff = Backoff::new(bucket.host(), "the copy of a WAL's end");
    while !bucket.put(key, &parts, condition).await {
        (parts, condition) = (vec![body.clone()], Put::IfAbsent);
        for _ in 0..READS_BEFORE_DAMAGE {
            // An object that the store denies must not hold up a failover. The WAL has the batches too.
            let Ok(found) = bucket.try_get_tagged(key, USUAL_BYTES, None).await else { return };
            let Some(found) = found else { break };
            let (copies, sound_bytes) = sound_copies(&found.body);
            if found.size == 0 || copies.iter().any(|copy| copy.covers(batches)) {
                return;
            }
            parts = vec![found.body.slice(..sound_bytes), body.clone()];
            condition = Put::IfMatch(found.tag);
            if sound_bytes == found.body.len() {
                break;
            }
        }
        backoff.wait("another write has come first").await;
    }
}

/// The copies at the front of an object, and the number of bytes that their frames take.
fn sound_copies(object: &Bytes) -> (Vec<EndCopy>, usize) {
    let (mut copies, mut rest) = (Vec::new(), object.clone());
    while let Some((size, payload)) = frame::size(&rest).zip(frame::read(&rest)) {
        copies.extend(EndCopy::from_bytes(&payload).ok());
        rest = rest.slice(size..);
    }
    (copies, object.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_host::{Host, RealMachine};

    use super::*;
    use crate::ObjectStoreBackend;

    const WRITER: NodeEpoch = NodeEpoch(7);

    async fn save(bucket: &RetryingStore, end: u64, cluster: ClusterVersion) {
        let frames = Vec::from_iter((5..end).map(|batch| Bytes::from(batch.to_string())));
        let copy = EndCopy { batches: BatchNo(5)..BatchNo(end), frames };
        copy.save(bucket, WRITER, BatchNo(5), cluster).await;
    }

    /// Such a copy has a key of its own.
    async fn save_as_version_2(bucket: &RetryingStore) {
        let batches = BatchNo(5)..BatchNo(9);
        let key = keys::earlier_end_copy(WRITER, &batches);
        let (copy, mut body) = (EndCopy { batches, frames: vec![Bytes::new(); 4] }, Vec::new());
        let bytes = codec::with_version(1, &copy, ClusterVersion(2));
        frame::write(&mut body, |payload| payload.extend(bytes));
        bucket.put(&key, &[body.into()], Put::Overwrite).await;
    }

    async fn ends_with_copies(bucket: &RetryingStore) -> Vec<u64> {
        let mut ends = Vec::new();
        for end in 5..10 {
            ends.extend(EndCopy::read(bucket, WRITER, BatchNo(5)..BatchNo(end)).await.map(|_| end));
        }
        ends
    }

    #[tokio::test(start_paused = true)]
    async fn recoveries_that_end_a_wal_differently_each_keep_their_copy_until_the_fence() {
        let bucket = RetryingStore::new(
            Arc::new(ObjectStoreBackend::in_memory()),
            Host::new(RealMachine::on_current_runtime()),
        );
        let (key, now) = (keys::end_copies(WRITER), ClusterVersion::V3);
        bucket.put(&key, &["torn".into()], Put::IfAbsent).await;
        futures::future::join_all([6, 7, 8, 7].map(|end| save(&bucket, end, now))).await;
        save_as_version_2(&bucket).await;
        assert_eq!(ends_with_copies(&bucket).await, [6, 7, 8, 9]);

        bucket.put(&key, &[], Put::Overwrite).await;
        save(&bucket, 6, now).await;
        assert_eq!(ends_with_copies(&bucket).await, [9]);
    }
}
