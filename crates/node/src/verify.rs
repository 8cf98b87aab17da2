//! Checking a whole bucket against its database. It changes nothing, and may run beside a cluster.

use std::sync::Arc;

use freshet_core::HashRange;
use freshet_core::cluster::ClusterMap;
use freshet_host::{Host, ThreadPool};
use freshet_meta::{Database, MetadataSnapshot, Wanted};
use freshet_storage::gc::{Inventory, list_stream_objects};
use freshet_storage::lsm::Manifest;
use freshet_storage::verify::{self, ShardVerification};
use freshet_storage::wal::audit;
use freshet_storage::{ReadError, Store};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::context::NodeContext;
use crate::metadata::IfEmpty;
use crate::{Fatal, NodeConfig};

const PARALLEL_SHARDS: usize = 8;

/// What the runs hold. Records that no checkpoint has reached yet are not counted.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    /// There are no problems.
    pub clean: bool,
    pub streams: u64,
    pub records: u64,
    /// Of records' bodies, before compression.
    pub live_bytes: u64,
    pub stored_bytes: u64,
    pub problems: Vec<String>,
    /// Awaiting collection, or on a running cluster perhaps a commit.
    pub unreferenced: Vec<String>,
}

/// `progress` is told the part of the work that has just been done, out of 1.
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
    let listings =
        (Inventory::take(&context.bucket), list_stream_objects(&context.bucket, HashRange::ALL));
    let (inventory, stream_objects) = futures::join!(listings.0, listings.1);
    let (map, ledger) = snapshot(context).await;
    context.rollback_check.check(&inventory.markers, &ledger, &map).await;

    let mut findings = ShardVerification::default();
    let manifests = manifests(context, &map, &ledger, HashRange::ALL).await;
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
    let mut unreferenced = inventory.orphans(&ledger, &map).delete;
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

/// The map and the ledger at one position.
async fn snapshot(context: &NodeContext) -> (Arc<ClusterMap>, MetadataSnapshot) {
    loop {
        let ledger = context.metadata.snapshot(&Wanted::Everything).await;
        let map = context.map_watcher.reach_snapshot(&ledger).await;
        if map.position == ledger.end {
            return (map, ledger);
        }
    }
}

async fn manifests(
    context: &NodeContext,
    map: &ClusterMap,
    ledger: &MetadataSnapshot,
    within: HashRange,
) -> Vec<Manifest> {
    let shards = map.shards().iter().filter(|shard| within.contains(shard.id()));
    let manifests = shards.map(|shard| Manifest::from_rows(shard.range, &ledger.tables));
    context.fatal.unwrap_or_stop(manifests.collect::<Result<_, _>>()).await
}

/// Starts again whenever a merge takes an object away.
async fn verify_shard(context: Arc<NodeContext>, manifest: Manifest) -> ShardVerification {
    let (mut findings, mut unchecked) = (ShardVerification::default(), vec![manifest]);
    while let Some(manifest) = unchecked.pop() {
        let error = match verify::shard(&context.run_reader, context.identity.seed, &manifest).await
        {
            Ok(found) => {
                findings.add(found);
                continue;
            }
            Err(error) => error,
        };
        let (map, ledger) = snapshot(&context).await;
        let current = manifests(&context, &map, &ledger, manifest.range).await;
        let merged = !current.iter().all(|now| now.runs.starts_with(&manifest.runs));
        match error {
            ReadError::Gone(_) if merged => unchecked.extend(current),
            error => findings.problems.push(format!("shard {}: {error}", manifest.range.start)),
        }
    }
    findings
}
