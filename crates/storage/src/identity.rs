//! The bucket's identity: the objects that tie a bucket to exactly one database.
//!
//! A missing object means something only in the right bucket: an empty log is a log without
//! records, or a typo in `--store`. Two kinds of object tell these apart.
//!
//! - The *cluster object* is empty, and has the cluster's ID in its key. The first node writes it
//!   before the database learns that ID, and nobody writes it later. So only one bucket holds the
//!   cluster object that a database names, and one GET proves that this is the one.
//! - The *claim* holds the ID of the one cluster that may use the bucket. It is written with
//!   `If-None-Match`, and settles a race between two new databases for one prefix.

use freshet_host::Backoff;

use crate::bucket::READS_BEFORE_DAMAGE;
use crate::mark::Mismatch;
use crate::{Bucket, Priority, Put, frame, keys};

/// Writes the cluster object, for an ID that no database has been told yet.
pub async fn create(bucket: &Bucket, cluster: u64) {
    bucket
        .with_priority(Priority::Recovery)
        .put(&keys::cluster_object(cluster), &[], Put::Overwrite)
        .await;
}

/// Deletes the cluster object of an ID that the database has turned down.
pub async fn discard(bucket: &Bucket, cluster: u64) {
    bucket.delete(&[keys::cluster_object(cluster)]).await;
}

/// Fails unless this is the cluster's bucket.
pub async fn check(bucket: &Bucket, cluster: u64) -> Result<(), Mismatch> {
    let key = keys::cluster_object(cluster);
    // A failover waits for this, so it does not queue behind the log's reads and fences.
    match bucket.with_priority(Priority::Load).get(&key, 0).await {
        Some(_) => Ok(()),
        None => Err(Mismatch::WrongBucket(key)),
    }
}

/// The cluster that has claimed the bucket, if one has.
pub async fn claimant(bucket: &Bucket) -> Option<u64> {
    match read_claims(bucket).await {
        Claims::Taken { cluster } => Some(cluster),
        Claims::Open { .. } => None,
    }
}

/// Claims the bucket for `cluster` unless it is taken, and returns the cluster that has it.
pub async fn claim(bucket: &Bucket, cluster: u64) -> u64 {
    let mut body = Vec::new();
    frame::write(&mut body, |payload| payload.extend(cluster.to_be_bytes()));
    let body = [body.into()];
    let mut backoff = Backoff::new(bucket.host(), "claiming the bucket");
    loop {
        let key = match read_claims(bucket).await {
            Claims::Taken { cluster } => return cluster,
            Claims::Open { key } => key,
        };
        if bucket.with_priority(Priority::Recovery).put(&key, &body, Put::IfAbsent).await {
            return cluster;
        }
        backoff.wait("the claim is taken, but does not read back").await;
    }
}

enum Claims {
    Taken { cluster: u64 },
    Open { key: String },
}

/// A torn upload spoils its key for good, so claims are numbered and the first whole one counts.
async fn read_claims(bucket: &Bucket) -> Claims {
    let mut number = 0;
    loop {
        let key = keys::claim(number);
        for _ in 0..READS_BEFORE_DAMAGE {
            let Some(body) = bucket.with_priority(Priority::Recovery).get(&key, 0).await else {
                return Claims::Open { key };
            };
            if let Some(id) = frame::read(&body).and_then(|id| id[..].try_into().ok()) {
                return Claims::Taken { cluster: u64::from_be_bytes(id) };
            }
        }
        number += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_host::{Host, RealMachine};

    use super::*;
    use crate::Cloud;

    #[tokio::test]
    async fn the_first_whole_claim_counts() {
        let host = Host::new(RealMachine::on_current_runtime());
        let bucket = Bucket::new(Arc::new(Cloud::in_memory()), host);
        bucket.put(&keys::claim(0), &["torn".into()], Put::IfAbsent).await;
        assert_eq!(claimant(&bucket).await, None);
        assert_eq!(claim(&bucket, 7).await, 7);
        assert_eq!(claim(&bucket, 8).await, 7);
    }
}
