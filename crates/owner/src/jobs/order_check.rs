//! Sees to it that no shard is opened while its runs are [out of order](RunOrder).

use std::sync::Arc;

use freshet_core::cluster::Shard;
use freshet_core::{Era, HashRange};
use freshet_host::ThreadPool;
use freshet_membership::context::NodeContext;
use freshet_membership::run_repair::RunRepair;
use freshet_membership::timing::owner::UPLOAD_PROOF_PATIENCE;
use freshet_meta::{Commit, Wanted};
use freshet_storage::lsm::{Manifest, RunOrder};
use freshet_storage::sorted_notes::SortedNotes;
use freshet_storage::{ReadError, StorePriority};
use futures::{StreamExt, stream};

use super::upload_proof::start_proof;
use crate::shards::{Committer, OwnedShards};

/// Each holds a few windows of a directory.
const PARALLEL_CHECKS: usize = 16;

#[derive(Default)]
pub(super) struct OrderCheck(SortedNotes);

impl OrderCheck {
    /// The ranges of those shards that need a repair. A cluster that descends from no restore has none.
    pub async fn find_unsorted(
        &self,
        context: &Arc<NodeContext>,
        manifests: &[Arc<Manifest>],
    ) -> Vec<HashRange> {
        let (notes, era) = (&self.0, context.map().position.era());
        if era == Era(0) {
            return Vec::new();
        }
        if !manifests.iter().all(|manifest| notes.cover(era, manifest.range)) {
            notes.refresh(&context.bucket).await;
        }
        let if_unsorted = |manifest: Arc<Manifest>| async move {
            let (range, own) = (manifest.range, context.clone());
            let order = if notes.cover(era, range) {
                RunOrder::of_sorted_tables(&manifest)
            } else {
                let check = async move { run_repair(&own).order_of(&manifest).await };
                context.host.spawn(ThreadPool::Compute, check).await
            };
            match order {
                RunOrder::Sorted => notes.add(&context.bucket, era, range),
                RunOrder::NeedsRepair => return Some(range),
                RunOrder::Unknown => {}
            }
            None
        };
        let checks = stream::iter(Vec::from_iter(manifests.iter().cloned().map(if_unsorted)));
        let unsorted: Vec<_> = checks.buffer_unordered(PARALLEL_CHECKS).collect().await;
        unsorted.into_iter().flatten().collect()
    }
}

/// Commits one sorted run in the place of all of the shard's. The shard must not be open. An error is damage.
pub(super) async fn repair_runs(
    context: &Arc<NodeContext>,
    committer: &Committer,
    owned: &OwnedShards,
    shard: &Shard,
) -> Result<(), ReadError> {
    let wanted = Wanted::Shards(committer.epoch, vec![shard.id()]);
    let tables = committer.checked_snapshot(wanted).await.tables;
    let manifest = context.fatal.unwrap_or_stop(Manifest::from_rows(shard.range, &tables)).await;
    let remove = manifest.tables().map(|table| table.key(shard.id())).collect();
    loop {
        let (own, runs, ids) = (context.clone(), manifest.clone(), committer.object_ids.clone());
        let write = async move { run_repair(&own).write_run(&runs, &ids).await };
        let write = context.host.spawn(ThreadPool::Compute, write);
        // The lease is held until the commit, so that the new objects are not swept before then.
        let (add, lease) = context.bucket_check.check_during(write).await?;
        let proof = start_proof(context, owned, lease.unconfirmed_keys(), StorePriority::Recovery);
        if context.bucket_check.has_uploads(&lease).await && proof.await {
            committer.lock().await.commit(Commit { remove, add, ..Commit::default() }).await;
            return Ok(());
        }
        context.host.sleep(UPLOAD_PROOF_PATIENCE).await;
    }
}

fn run_repair(context: &NodeContext) -> RunRepair<'_> {
    RunRepair {
        run_reader: &context.run_reader,
        seed: context.identity.seed,
        sizes: context.table_sizes(),
        config: &context.config,
    }
}
