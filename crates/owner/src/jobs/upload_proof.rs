//! An owner's [proof](freshet_storage::upload_proof) of its uploads.

use std::sync::Arc;

use freshet_host::{Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::UPLOAD_PROOF_PATIENCE;
use freshet_storage::upload_proof::CommittedObjects;
use freshet_storage::{ObjectIdLease, StorePriority};

use crate::shards::OwnedShards;

/// Repeats an `upload` under `lease` until its objects read back, and are proved to be in the cluster's bucket.
pub(super) async fn upload_and_prove<F: Future>(
    context: &Arc<NodeContext>,
    shards: &OwnedShards,
    lease: &ObjectIdLease,
    priority: StorePriority,
    upload: impl Fn() -> F,
) -> F::Output {
    loop {
        let (uploaded, proof) =
            upload_and_read_back(context, shards, lease, priority, &upload).await;
        if proof.await {
            return uploaded;
        }
        context.host.sleep(UPLOAD_PROOF_PATIENCE).await;
    }
}

/// Repeats an `upload` under `lease` until its objects read back. They may be served then, but committed only
/// once the returned proof has succeeded.
pub(super) async fn upload_and_read_back<F: Future>(
    context: &Arc<NodeContext>,
    shards: &OwnedShards,
    lease: &ObjectIdLease,
    priority: StorePriority,
    upload: impl Fn() -> F,
) -> (F::Output, Task<bool>) {
    loop {
        let uploaded = context.bucket_check.check_during(upload()).await;
        let proof = start_proof(context, shards, lease.unconfirmed_keys(), priority);
        if context.bucket_check.has_uploads(lease).await {
            return (uploaded, proof);
        }
        context.host.sleep(UPLOAD_PROOF_PATIENCE).await;
    }
}

/// Starts to prove that the objects with the keys `uploads` are in the cluster's bucket.
pub(super) fn start_proof(
    context: &Arc<NodeContext>,
    shards: &OwnedShards,
    uploads: Vec<String>,
    priority: StorePriority,
) -> Task<bool> {
    let committed = CommittedObjects {
        run_reader: context.run_reader.clone(),
        seed: context.identity.seed,
        manifests: shards
            .current()
            .committed()
            .shards
            .iter()
            .map(|it| it.manifest.clone())
            .collect(),
    };
    let own = context.clone();
    context.host.spawn(ThreadPool::Compute, async move {
        own.bucket_check.prove(&own.bucket.with_priority(priority), Some(&committed), uploads).await
    })
}
