//! Detects a bucket that was emptied or swapped under a running node, or that has stopped honouring
//! conditional writes.
//!
//! A missing object means something only in the right bucket: an empty WAL may have no records, or
//! be on a volume that is no longer mounted. The right bucket is the one with the database's claim.
//!
//! No single request shows both the claim and another object. So an upload is followed by a look for the
//! claim, and *then* by a look for what was written. A swap that covers the upload and the second look
//! covers the first too, however brief it is.

use std::sync::Arc;

use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Host;
use freshet_storage::upload_proof::{CommittedObjects, UploadProofs};
use freshet_storage::wal::{WalBucket, WalBuckets};
use freshet_storage::{ObjectIdLease, RetryingStore, keys};
use futures::future::{join, join_all};

use super::claims::BucketClaims;
use crate::fatal::{Fatal, FatalSignal};
use crate::timing::control::{BUCKET_CHECK_INTERVAL, CONDITION_CHECK_INTERVAL};

pub struct BucketCheck {
    pub host: Host,
    pub bucket: RetryingStore,
    pub claims: Arc<BucketClaims>,
    pub fatal: FatalSignal,
    pub proofs: UploadProofs,
}

impl BucketCheck {
    /// Stops the node unless the store still leads to the cluster's bucket.
    pub async fn check(&self) {
        let claim = self.claims.claim();
        self.fatal.unwrap_or_stop(self.claims.check_is_in_bucket(claim).await).await;
    }

    /// Runs requests whose outcome counts only if they reached the cluster's bucket, such as reads
    /// of a WAL, fences, or the upload of a run. The bucket is checked beside them and again
    /// afterwards, since it can be swapped at any moment, however quick they are.
    pub async fn check_during<T>(&self, requests: impl Future<Output = T>) -> T {
        let (outcome, ()) = join(requests, self.check()).await;
        self.check().await;
        outcome
    }

    /// Whether the objects that were uploaded under `lease` are in the bucket. A [`check`](Self::check)
    /// must have come between the uploads and this call.
    ///
    /// Failovers wait for this, so it only reads the objects back, unless uploads have lately gone astray.
    pub async fn has_uploads(&self, lease: &ObjectIdLease) -> bool {
        if self.proofs.has_failed()
            && !self.prove(&self.bucket, None, lease.unconfirmed_keys()).await
        {
            lease.take_unconfirmed();
            // The caller uploads again, and that may well go astray too.
            self.host.sleep(BUCKET_CHECK_INTERVAL).await;
            return false;
        }
        let missing = self.bucket.find_missing_upload(lease).await;
        missing.inspect(|key| tracing::warn!(key, "an upload does not read back")).is_none()
    }

    /// Whether listings show that the `uploads` are in the cluster's bucket. `bucket` has their priority.
    pub async fn prove(
        &self,
        bucket: &RetryingStore,
        committed: Option<&CommittedObjects>,
        uploads: Vec<String>,
    ) -> bool {
        let claim = keys::claim(self.claims.claim().generation);
        Box::pin(self.proofs.prove(bucket, &claim, committed, uploads)).await
    }

    /// Like [`check`](Self::check), and also tests conditional writes in the buckets of the WAL of `node`. A
    /// recovery does this before it fences, so that no fence overwrites a batch, and again once fences are in.
    pub async fn check_fencing(&self, node: NodeEpoch, wal: &WalBuckets) {
        join(self.check_wal_conditions(node, wal), self.check()).await;
    }

    /// Stops the node unless the buckets of the WAL of `node` honour conditional writes.
    pub async fn check_wal_conditions(&self, node: NodeEpoch, wal: &WalBuckets) {
        if wal.ignore_conditions(node).await {
            self.stop_for_conditions().await
        }
    }

    /// Stops the node unless the store honours conditional writes, which fencing needs. That can
    /// change: Ceph 16 ignores the condition once a bucket's versioning is turned on.
    pub async fn check_conditions(&self, node: NodeEpoch) {
        if !self.bucket.honours_conditions(node).await {
            self.stop_for_conditions().await
        }
    }

    async fn stop_for_conditions(&self) -> ! {
        // A bucket that is emptied during the test accepts both of its writes too.
        self.check().await;
        self.fatal.stop_node(Fatal::Unconditional).await
    }

    /// Repeats the test of conditional writes, whenever the `written` part of the node's WAL has
    /// grown. So an idle node makes no requests. It also looks for the cookie of each log bucket, since
    /// no write does that in a bucket that is slower than the majority.
    pub async fn check_forever(
        &self,
        node: NodeEpoch,
        wal: &WalBuckets,
        written: impl Fn() -> BatchNo,
    ) -> ! {
        let log_buckets = wal.log_buckets().map(|it| self.check_until_lost(it, node, &written));
        let conditions = self.check_conditions_forever(node, &written);
        join(conditions, join_all(log_buckets)).await.0
    }

    /// The loss of a log bucket does not stop the node. The WAL goes on in the others, and its epoch
    /// ends if those are too few.
    async fn check_until_lost(
        &self,
        bucket: &WalBucket,
        node: NodeEpoch,
        written: impl Fn() -> BatchNo,
    ) {
        let mut next_test = self.host.now();
        loop {
            let checked = written();
            if !bucket.is_intact().await {
                return;
            }
            if self.host.now() >= next_test {
                if bucket.ignores_conditions(node).await {
                    self.fatal.stop_node(Fatal::Unconditional).await
                }
                next_test = self.host.now() + CONDITION_CHECK_INTERVAL;
            }
            self.host.sleep(BUCKET_CHECK_INTERVAL).await;
            while written() == checked {
                self.host.sleep(BUCKET_CHECK_INTERVAL).await;
            }
        }
    }

    /// The long pause follows each test, so a node that begins to write is tested promptly, and one
    /// that has stopped writing sends no late PUT.
    async fn check_conditions_forever(&self, node: NodeEpoch, written: impl Fn() -> BatchNo) -> ! {
        loop {
            let before = written();
            self.host.sleep(BUCKET_CHECK_INTERVAL).await;
            if written() > before {
                self.check_conditions(node).await;
                self.host.sleep(CONDITION_CHECK_INTERVAL - BUCKET_CHECK_INTERVAL).await;
            }
        }
    }
}
