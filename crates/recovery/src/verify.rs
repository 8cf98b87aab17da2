//! `freshet verify`: checks a whole bucket against its database.
//!
//! It changes nothing, and may run beside a cluster. It holds the manifests of a few shards and one
//! page of each listing at a time.

use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_core::{HashRange, NodeEpoch};
use freshet_host::{Host, ThreadPool};
use freshet_membership::config::NodeConfig;
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::Fatal;
use freshet_membership::metadata::IfEmpty;
use freshet_meta::{Database, Wanted};
use freshet_storage::backup::check_wals;
use freshet_storage::gc::InventoryPages;
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::Roots;
use freshet_storage::pack_sweep::{may_use_packs_of, pack_pages};
use freshet_storage::verify::{self, Findings};
use freshet_storage::wal::{StoreOpener, audit};
use freshet_storage::{ReadError, Store};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::database_witness::read_witness;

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

/// Reads and checks every run, and the WALs that follow them. After each shard, calls `progress` with the fraction of the whole work
/// that the shard was.
pub async fn verify(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    bucket_name: &str,
    progress: impl Fn(f64),
) -> Result<Verification, Fatal> {
    let config = NodeConfig { bucket_name: bucket_name.to_owned(), ..NodeConfig::default() };
    let context =
        NodeContext::open(host, store, open_log_store, database, config, IfEmpty::Fail).await?;
    let pairing = context.metadata.snapshot(&Wanted::Epochs).await.pairing;
    context.claims.check_pairing(&pairing).await?;
    context.open_log_folder(&pairing);
    context.run_unjoined(verify_all(&context, progress)).await
}

async fn verify_all(context: &Arc<NodeContext>, progress: impl Fn(f64)) -> Verification {
    let mut findings = verify_inventory(context).await;
    let map = context.map();
    let ranges = Vec::from_iter(map.shards().iter().map(|shard| shard.range));
    let checks = stream::iter(ranges).map(|range| {
        let check = context.host.spawn(ThreadPool::Compute, verify_range(context.clone(), range));
        async move { (check.await, range.share()) }
    });
    let mut checks = checks.buffer_unordered(PARALLEL_SHARDS);
    while let Some((found, share)) = checks.next().await {
        findings.add(found);
        progress(share);
    }
    for ancestor in std::mem::take(&mut findings.ancestors_with_packs) {
        findings.unreferenced.extend(unused_packs_of(context, ancestor).await);
    }
    for shard in map.shards() {
        if let Some(reason) = map.outage(shard) {
            findings.problems.push(format!("shard {} is stopped: {reason}", shard.id()));
        }
    }
    for log in map.unaudited_logs() {
        let buckets = context.log_stores.buckets(&log.log_buckets);
        findings.problems.extend(audit(&buckets, log, map.rings(log.node)).await);
    }
    let witness = read_witness(&context.host, context.metadata.database()).await;
    let roots = Roots::read(&context.bucket).await;
    findings.problems.extend(roots.damaged().iter().map(ToString::to_string));
    let served = map.shards().iter().filter(|shard| map.outage(shard).is_none());
    let durable = |node| witness.wals.get(&node).map(|it| it.durable).unwrap_or_default();
    let owners =
        served.filter_map(|shard| shard.owner()).map(|node| (node, durable(node))).collect();
    findings
        .problems
        .extend(check_wals(&context.bucket, &context.log_stores, &roots, &owners).await);
    for range in witness.stale_roots(&context.bucket).await {
        findings.problems.push(format!(
            "shard {}: its last owner's object in marks/ is lost, so no backup or rebuild can be \
             made; move the shard, or restart its owner",
            range.start
        ));
    }

    let Findings { streams, records, live_bytes, stored_bytes, problems, unreferenced, .. } =
        findings;
    let clean = problems.is_empty();
    Verification { clean, streams, records, live_bytes, stored_bytes, problems, unreferenced }
}

/// Goes through the WALs and the run objects as a sweep does.
async fn verify_inventory(context: &NodeContext) -> Findings {
    let mut findings = Findings::default();
    let log_folders = context.log_stores.known_to(&context.map());
    let mut pages = InventoryPages::new(
        &context.bucket,
        log_folders,
        context.config.tuning.runs_per_sweep_page,
    );
    while let Some(inventory) = pages.next().await {
        let snapshot = context.metadata.snapshot(&inventory.wanted()).await;
        let map = context.map_watcher.reach_snapshot(&snapshot).await;
        context.rollback_check.check(&inventory.markers, &snapshot, &map).await;
        findings.stored_bytes += inventory.bytes();
        if !inventory.is_all_in_use(&snapshot) {
            let orphans = inventory.orphans(&snapshot, &map, &Roots::read(&context.bucket).await);
            let folder = inventory.log_folder.map(|it| it.url + "/").unwrap_or_default();
            let keys = orphans.delete.into_iter().chain(orphans.held);
            findings.unreferenced.extend(keys.map(|key| format!("{folder}{key}")));
        }
    }
    findings
}

/// The keys of the packs of a shard that has been split, unless a descendant may still use any.
async fn unused_packs_of(context: &NodeContext, ancestor: HashRange) -> Vec<String> {
    let map = context.map();
    for shard in Vec::from_iter(map.shards().iter().filter(|it| ancestor.contains(it.id()))) {
        let manifests = manifests(context, shard.range).await;
        if manifests.iter().flat_map(Manifest::tables).any(|it| may_use_packs_of(it, ancestor)) {
            return Vec::new();
        }
    }
    let listed = pack_pages(&context.bucket, ancestor).next(usize::MAX).await;
    listed.into_iter().map(|pack| pack.key).collect()
}

/// The current manifests of the shard that had this range, or of those that it has split into.
async fn manifests(context: &NodeContext, range: HashRange) -> Vec<Manifest> {
    let parts = |map: &ClusterMap| {
        Vec::from_iter(map.shards().iter().map(|it| it.range).filter(|it| range.contains(it.start)))
    };
    loop {
        let ranges = parts(&context.map());
        let wanted = Wanted::Shards(NodeEpoch(0), ranges.iter().map(|it| it.start).collect());
        let snapshot = context.metadata.snapshot(&wanted).await;
        let map = context.map_watcher.reach_snapshot(&snapshot).await;
        if parts(&map) == ranges {
            let manifests = ranges.iter().map(|&it| Manifest::from_rows(it, &snapshot.tables));
            return context.fatal.unwrap_or_stop(manifests.collect::<Result<_, _>>()).await;
        }
    }
}

/// Checks one shard. Starts again from its new manifest if a compaction deletes an object meanwhile.
async fn verify_range(context: Arc<NodeContext>, range: HashRange) -> Findings {
    let NodeContext { run_reader, identity, .. } = &*context;
    let mut findings = Findings::default();
    let mut unchecked = manifests(&context, range).await;
    while let Some(manifest) = unchecked.pop() {
        let error = match verify::shard(run_reader, identity.seed, &manifest).await {
            Ok(found) => {
                findings.add(found);
                continue;
            }
            Err(error) => error,
        };
        let current = manifests(&context, manifest.range).await;
        let was_compacted = !current.iter().all(|now| now.runs.starts_with(&manifest.runs));
        match error {
            ReadError::Gone(_) if was_compacted => unchecked.extend(current),
            error => findings.problems.push(format!("shard {}: {error}", manifest.range.start)),
        }
    }
    findings
}
