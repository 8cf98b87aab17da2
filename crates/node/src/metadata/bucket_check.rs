//! Detects a bucket that was emptied or swapped under a running node.
//!
//! A missing object means something only in the right bucket: an empty WAL may have no records, or
//! be on a volume that is no longer mounted. The right bucket is the one with the database's claim.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_host::Host;
use futures::future::join;

use super::claims::BucketClaims;
use crate::fatal::FatalSignal;
use crate::timing::control::{BUCKET_CHECK_INTERVAL, BUCKET_CHECK_VALIDITY};

pub(crate) struct BucketCheck {
    pub host: Host,
    pub claims: Arc<BucketClaims>,
    pub fatal: FatalSignal,
}

impl BucketCheck {
    /// Stops the node unless the store still leads to the cluster's bucket.
    pub async fn check(&self) {
        let claim = self.claims.pairing().claim;
        self.fatal.unwrap_or_stop(self.claims.check_is_in_bucket(claim).await).await;
    }

    /// Runs requests whose outcome counts only if they reached the cluster's bucket, such as reads
    /// of a WAL, fences, or the upload of a run. The check runs concurrently and so costs no time,
    /// unless the requests take so long that it has to be repeated afterwards.
    pub async fn check_during<T>(&self, requests: impl Future<Output = T>) -> T {
        let begun = self.host.now();
        let (outcome, ()) = join(requests, self.check()).await;
        if self.host.now() - begun > BUCKET_CHECK_VALIDITY {
            self.check().await;
        }
        outcome
    }

    /// Checks the bucket periodically, whenever the `durable` prefix of the owner's WAL has grown.
    /// So an idle node makes no requests.
    pub async fn check_forever(&self, durable: impl Fn() -> BatchNo) -> ! {
        let mut checked = BatchNo(0);
        loop {
            self.host.sleep(BUCKET_CHECK_INTERVAL).await;
            if durable() > checked {
                checked = durable();
                self.check().await;
            }
        }
    }
}
