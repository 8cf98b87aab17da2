//! Noticing that the store has been emptied or swapped under a running node.
//!
//! A missing object means something only in the right bucket: an empty log is a log without records,
//! or a volume that is no longer mounted. The right bucket is the one with the database's claim.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::BatchNo;
use futures::future::join;

use crate::context::NodeContext;
use crate::owner::Owner;

/// Writes that take longer may have been retried through an outage, and a store that comes back
/// from one may not be the store that went away.
const CHECK_COVERS: Duration = Duration::from_millis(500);
/// How often a node that is writing its log checks the bucket. Appends do not wait for the check,
/// so this is how long they can be acknowledged from a bucket that was swapped under the node.
const CHECK_EVERY: Duration = Duration::from_secs(1);

impl NodeContext {
    /// Stops the node unless the store still leads to the cluster's bucket.
    pub async fn check_bucket(&self) {
        let claim = self.claims.pairing().claim;
        self.fatal.unwrap_or_stop(self.check_claim_is_in_bucket(claim).await).await;
    }

    /// Runs requests whose outcome counts only if they reached the cluster's bucket, such as reads
    /// of a log, fences, or the upload of a run. The check runs beside them and so costs no time,
    /// unless they take so long that it has to be repeated afterwards.
    pub async fn in_own_bucket<T>(&self, requests: impl Future<Output = T>) -> T {
        let begun = self.host.now();
        let (outcome, ()) = join(requests, self.check_bucket()).await;
        if self.host.now() - begun > CHECK_COVERS {
            self.check_bucket().await;
        }
        outcome
    }
}

/// Checks the bucket for as long as the owner writes its log. An idle one makes no requests.
pub(crate) async fn keep_checking_bucket(owner: Arc<Owner>) {
    let mut checked = BatchNo(0);
    loop {
        owner.context.host.sleep(CHECK_EVERY).await;
        if owner.durable() > checked {
            checked = owner.durable();
            owner.context.check_bucket().await;
        }
    }
}
