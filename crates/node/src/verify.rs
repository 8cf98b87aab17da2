//! `freshet verify`: checks a whole bucket against its database.
//!
//! It changes nothing, and may run beside a cluster.

use std::sync::Arc;

use freshet_core::HashRange;
use freshet_core::cluster::ClusterMap;
use freshet_host::{Host, ThreadPool};
use freshet_meta::{Database, MetadataSnapshot, Wanted};
use freshet_storage::gc::{Inventory, list_stream_objects};
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::Roots;
use freshet_storage::verify::{self, ShardVerification};
use freshet_storage::wal::audit;
use freshet_storage::{ReadError, Store};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::config::NodeConfig;
use crate::context::NodeContext;
use crate::fatal::Fatal;
use crate::metadata::IfEmpty;

const PARALLEL_SHARDS: usize = 8;

/// The result of [`verify()`]. The counts are of the runs, so records that no checkpoint has
/// reached yet are left out.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    /// Whether `problems` is empty.
    pub clean: bool,
    pub streams: u64,
    pub records: u64,
    /// The size of the records' bodies, before compression.
    pub live_bytes: u64,
    pub stored_bytes: u64,
    pub problems: Vec<String>,
    /// The keys of objects that nothing refers to. They await garbage collection, or on a running
    /// cluster perhaps a commit.
    pub unreferenced: Vec<String>,
}

/// Reads and checks every run. After each shard, calls `progress` with the fraction of the whole work
/// that the shard was.
pub async fn verify(
    host: Host,
    store: Arc<dyn Store>,
    database: Arc<dyn Database>,
    bucket_name: &str,
    progress: impl Fn(f64),
) -> Result<Verification, Fatal> {
    let config = NodeConfig { bucket_name: bucket_name.to_owned(), ..NodeConfig::default() };
    let context = NodeContext::open(host, store, database, config, IfEmpty::Fail).await?;
    context.claims.check_pairing(&context.metadata.snapshot(&Wanted::Epochs).await.pairing).await?;
    context.run_unjoined(verify_all(&context, progress)).await
}

async fn verify_all(context: &Arc<NodeContext>, progress: impl Fn(f64)) -> Verification {
    let (inventory, stream_objects) = futures::join!(
        Inventory::take(&context.bucket),
        list_stream_objects(&context.bucket, HashRange::ALL)
    );
    let (map, snapshot) = consistent_snapshot(context).await;
    context.rollback_check.check(&inventory.markers, &snapshot, &map).await;

    let mut findings = ShardVerification::default();
    let manifests = manifests(context, &map, &snapshot, HashRange::ALL).await;
    let checks = stream::iter(manifests).map(|manifest| {
        let share = manifest.range.share();
        let check =
            context.host.spawn(ThreadPool::Compute, verify_shard(context.clone(), manifest));
        async move { (check.await, share) }
    });
    let mut checks = checks.buffer_unordered(PARALLEL_SHARDS);
    while let Some((found, share)) = checks.next().await {
        findings.add(found);
        progress(share);
    }
    for shard in map.shards() {
        if let Some(reason) = map.outage(shard) {
            findings.problems.push(format!("shard {} is stopped: {reason}", shard.id()));
        }
    }
    for log in map.unaudited_logs() {
        findings.problems.extend(audit(&context.bucket, log).await);
    }

    let stored_bytes =
        inventory.bytes() + stream_objects.iter().map(|object| object.bytes).sum::<u64>();
    let roots = Roots::read(&context.bucket).await;
    findings.problems.extend(roots.damaged().iter().map(ToString::to_string));
    let orphans = inventory.orphans(&snapshot, &map, &roots);
    let mut unreferenced = [orphans.delete, orphans.held].concat();
    let stream_objects = stream_objects.into_iter().map(|object| object.key);
    unreferenced.extend(stream_objects.filter(|key| !findings.stream_objects.contains(key)));
    let ShardVerification { streams, records, live_bytes, problems, .. } = findings;
    Verification {
        clean: problems.is_empty(),
        streams,
        records,
        live_bytes,
        stored_bytes,
        problems,
        unreferenced,
    }
}

/// Reads the map and a snapshot of all rows, both as of one position of the command log.
async fn consistent_snapshot(context: &NodeContext) -> (Arc<ClusterMap>, MetadataSnapshot) {
    loop {
        let snapshot = context.metadata.snapshot(&Wanted::Everything).await;
        let map = context.map_watcher.reach_snapshot(&snapshot).await;
        if map.position == snapshot.end {
            return (map, snapshot);
        }
    }
}

async fn manifests(
    context: &NodeContext,
    map: &ClusterMap,
    snapshot: &MetadataSnapshot,
    within: HashRange,
) -> Vec<Manifest> {
    let shards = map.shards().iter().filter(|shard| within.contains(shard.id()));
    let manifests = shards.map(|shard| Manifest::from_rows(shard.range, &snapshot.tables));
    context.fatal.unwrap_or_stop(manifests.collect::<Result<_, _>>()).await
}

/// Checks one shard. Starts again from its new manifest if a compaction deletes an object meanwhile.
async fn verify_shard(context: Arc<NodeContext>, manifest: Manifest) -> ShardVerification {
    let mut findings = ShardVerification::default();
    let mut unchecked = vec![manifest];
    while let Some(manifest) = unchecked.pop() {
        let error = match verify::shard(&context.run_reader, context.identity.seed, &manifest).await
        {
            Ok(found) => {
                findings.add(found);
                continue;
            }
            Err(error) => error,
        };
        let (map, snapshot) = consistent_snapshot(&context).await;
        let current = manifests(&context, &map, &snapshot, manifest.range).await;
        let was_compacted = !current.iter().all(|now| now.runs.starts_with(&manifest.runs));
        match error {
            ReadError::Gone(_) if was_compacted => unchecked.extend(current),
            error => findings.problems.push(format!("shard {}: {error}", manifest.range.start)),
        }
    }
    findings
}
