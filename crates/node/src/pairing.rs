//! Pairing a database with its bucket, and checking later that the bucket is still the same one.
//!
//! [`freshet_storage::identity`] describes the objects. A node that finds a mismatch stops.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, HashSeed};
use freshet_storage::mark::Mismatch;
use freshet_storage::{Bucket, identity};
use futures::future::join;

use crate::base::{Base, Identity};
use crate::brake::Fatal;
use crate::catalog::Catalog;
use crate::owner::Owner;

/// Writes that take longer may have been retried through an outage, and a store that comes back
/// from one may not be the store that went away.
const CHECK_COVERS: Duration = Duration::from_millis(500);
/// How often a node that is writing its log checks the bucket. Appends do not wait for the check,
/// so this is how long they can be acknowledged from a bucket that was swapped under the node.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// What may be done to a database and a bucket that are not a pair yet.
#[derive(Clone, Copy)]
pub(crate) enum Pairing {
    /// If both are unused, they become a new cluster.
    CreateIfNew,
    /// Nothing is written to either.
    ReadOnly,
}

impl Pairing {
    /// Returns the cluster's identity, once the database and the bucket are known to agree on it.
    pub async fn establish(self, catalog: &Catalog, bucket: &Bucket) -> Result<Identity, Fatal> {
        // In this order: a claim is written only after the database has its identity.
        let claimant = identity::claimant(bucket).await;
        let stored = catalog.identity().await;
        let own = match (stored, claimant, self) {
            (Some(stored), ..) => Identity::from_bytes(&stored)?,
            (None, Some(other), _) => return Err(claimed_by(other)),
            (None, None, Self::ReadOnly) => return Err(Mismatch::NoCluster.into()),
            (None, None, Self::CreateIfNew) => create_cluster(catalog, bucket).await?,
        };
        if let Some(other) = claimant.filter(|&other| other != own.cluster) {
            return Err(claimed_by(other));
        }
        identity::check(bucket, own.cluster).await?;
        if claimant.is_none() && matches!(self, Self::CreateIfNew) {
            let winner = identity::claim(bucket, own.cluster).await;
            if winner != own.cluster {
                return Err(claimed_by(winner));
            }
        }
        Ok(own)
    }
}

/// Offers the database a new identity, and returns the one that it has afterwards. The bucket is
/// written first, so a crash in between leaves an unused database that any bucket can still have.
async fn create_cluster(catalog: &Catalog, bucket: &Bucket) -> Result<Identity, Fatal> {
    let host = bucket.host();
    let offered = Identity {
        cluster: host.random(),
        seed: HashSeed(host.random()),
        secret: std::array::from_fn(|_| host.random()),
    };
    identity::create(bucket, offered.cluster).await;
    let accepted = Identity::from_bytes(&catalog.identify(offered.to_bytes()).await)?;
    if accepted.cluster == offered.cluster {
        let cluster = format!("{:016x}", offered.cluster);
        tracing::info!(cluster, "the database and the bucket are unused; creating a new cluster");
    } else {
        identity::discard(bucket, offered.cluster).await;
    }
    Ok(accepted)
}

fn claimed_by(cluster: u64) -> Fatal {
    Mismatch::OtherCluster(format!("it is claimed by cluster {cluster:016x}")).into()
}

impl Base {
    /// Stops the node unless the store still leads to the cluster's bucket.
    pub async fn check_bucket(&self) {
        self.brake.unless(identity::check(&self.bucket, self.identity.cluster).await).await;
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
        owner.base.host.sleep(CHECK_EVERY).await;
        if owner.durable() > checked {
            checked = owner.durable();
            owner.base.check_bucket().await;
        }
    }
}
