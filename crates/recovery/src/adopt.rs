//! `freshet adopt-copy` and `freshet adopt-database`: pair a database with a bucket on an operator's
//! word, where a node would refuse to.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, Shard};
use freshet_host::Host;
use freshet_membership::config::NodeConfig;
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::{Fatal, Mismatch};
use freshet_membership::known_log::known_to_database;
use freshet_membership::metadata::{Claimant, IfEmpty};
use freshet_meta::{Database, Pairing, Wanted};
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::{Root, mark_wals_unused};
use freshet_storage::wal::{
    KnownLog, ProgressReport, StoreOpener, end_copied_wal, gap_in_copied_wal, note_old_log_folders,
};
use freshet_storage::{Store, keys};

/// What an operator says of a database and a bucket.
#[derive(Clone, Copy, PartialEq)]
pub enum Adoption {
    /// Both are copies, and are to be a cluster of their own.
    Copies(CopyConsent),
    /// The database is at a new address, and is to take the place of the one that has the bucket.
    Database,
}

/// What an operator allows of copies that would be refused otherwise.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct CopyConsent {
    /// The database may be at the original's address, or be the restarted original.
    pub same_address: bool,
    /// The database cannot be the restarted original, whatever its address is.
    pub is_known_copy: bool,
    /// The original was running while it was copied, so each WAL may end at the first batch that the copy lacks.
    pub of_running_cluster: bool,
}

/// Pairs the database with the bucket, under the name and the addresses in `config`. Returns the folders of log
/// buckets in which the original of a copy may have WALs. The copy never changes those, and its purges wait for them.
pub async fn adopt(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    config: NodeConfig,
    adoption: Adoption,
) -> Result<Vec<String>, Fatal> {
    let context =
        NodeContext::open(host, store, open_log_store, database, config, IfEmpty::Fail).await?;
    let adopt = async {
        match adoption {
            Adoption::Copies(consent) => adopt_copies(&context, consent).await,
            Adoption::Database => {
                context.claims.claim_bucket(Claimant::AdoptDatabase).await;
                Vec::new()
            }
        }
    };
    context.run_unjoined(adopt).await
}

/// An original that has been restarted is a new incarnation, as a copy is. Only its address differs.
async fn refuse_original_address(context: &NodeContext) {
    let pairing = context.metadata.snapshot(&Wanted::Epochs).await.pairing;
    let is_other_bucket = pairing.bucket_name != context.config.bucket_name;
    if is_other_bucket && pairing.is_at_any(&context.config.database_addresses) {
        context.fatal.stop_node(Mismatch::OriginalDatabase(pairing.bucket_name)).await
    }
}

async fn adopt_copies(context: &NodeContext, consent: CopyConsent) -> Vec<String> {
    if !consent.same_address && !consent.is_known_copy {
        refuse_original_address(context).await;
    }
    let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
    let (original, map) = (&snapshot.pairing, context.map_watcher.reach_snapshot(&snapshot).await);
    let folder =
        keys::log_bucket_folder(context.identity.seed, &original.bucket_name, original.life);
    let locate = |url| keys::log_folder_url(url, &folder);
    let folders = map.uncleared_log_buckets().into_iter().map(locate).collect();
    let prepare = || async {
        detach_from_original(context, original, consent).await;
        note_old_log_folders(&context.bucket, &folders).await;
    };
    context.claims.prepare_and_claim(Claimant::AdoptCopy, prepare).await;
    Vec::from_iter(folders)
}

/// Ends all that the copies hold of the running original. It may be repeated.
async fn detach_from_original(context: &NodeContext, original: &Pairing, consent: CopyConsent) {
    if !consent.of_running_cluster {
        refuse_unfinished_stop(context, consent).await;
    }
    end_copied_wals(context, consent).await;
    leave_log_buckets(context).await;
    context.log_upgrade(original).await;
    // The nodes in the copied map are the original's. Sealing them keeps clients away from them.
    for row in context.metadata.snapshot(&Wanted::Epochs).await.epochs {
        context.metadata.seal_with_retries(row.node).await;
    }
}

/// Lets a backup or a rebuild do without the original's log buckets, before any node has marked the shards anew.
async fn leave_log_buckets(context: &NodeContext) {
    let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
    let map = context.map_watcher.reach_snapshot(&snapshot).await;
    // For each shard that needs no WAL, where its last run ends.
    let mut ends = BTreeMap::new();
    for shards in map.shards().chunks(Wanted::SHARDS_PER_STATEMENT) {
        let wanted = Wanted::Shards(NodeEpoch(0), shards.iter().map(Shard::id).collect());
        let rows = context.metadata.snapshot(&wanted).await.tables;
        for shard in shards.iter().filter(|it| it.owner().is_none() && it.deferred.is_empty()) {
            if let Ok(manifest) = Manifest::from_rows(shard.range, &rows) {
                ends.insert(shard.id(), manifest.tables().map(|table| table.rank).max());
            }
        }
    }
    let is_whole = |root: &Root| {
        let marked = root.shard().tables.iter().map(|table| table.rank).max();
        let mut parts = map.shards().iter().filter(|it| it.range.overlap(root.range).is_some());
        parts.all(|shard| ends.get(&shard.id()).is_some_and(|&end| end <= marked))
    };
    mark_wals_unused(&context.bucket, is_whole).await;
}

/// A running cluster's bucket is not copied at one moment, so its reports, and the WAL objects that were copied
/// last, may tell of batches that the copy lacks. The heartbeats can still be believed, since the database is
/// copied first. An incomplete copy of a stopped cluster looks the same, so only an operator may have a WAL cut.
async fn end_copied_wals(context: &NodeContext, consent: CopyConsent) {
    let NodeContext { bucket, recovery_budget, .. } = context;
    let wals = copied_wals(context).await;
    for known in &wals {
        let Some(gap) = gap_in_copied_wal(bucket, recovery_budget, known.clone()).await else {
            continue;
        };
        if !consent.of_running_cluster {
            context.fatal.stop_node(Mismatch::IncompleteCopy(gap.reason)).await
        }
        tracing::warn!(
            "the copy lacks the WAL of node {} from batch {} on, of at least {} batches: {}",
            known.log.node,
            gap.from,
            gap.stated_end.max(gap.from + 1),
            gap.reason
        );
    }
    ProgressReport::delete_all(bucket).await;
    for known in wals {
        end_copied_wal(bucket, recovery_budget, known).await;
    }
}

/// Refuses an original that has not handed all of its records over to the main bucket, or that may add to them.
async fn refuse_unfinished_stop(context: &NodeContext, consent: CopyConsent) {
    let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
    let map = context.map_watcher.reach_snapshot(&snapshot).await;
    if let Some(node) = wal_in_log_buckets(&map) {
        context.fatal.stop_node(Mismatch::WalInLogBuckets(node)).await
    }
    // Once the original's database has left the old bucket, nothing would fence a WAL there.
    let may_be_original = consent.same_address && !consent.is_known_copy;
    if let Some(node) = map.shards().iter().find_map(Shard::owner).filter(|_| may_be_original) {
        context.fatal.stop_node(Mismatch::UnfencedOwner(node)).await
    }
}

/// A node whose WAL some shard still needs, and no copy of the main bucket has.
fn wal_in_log_buckets(map: &ClusterMap) -> Option<NodeEpoch> {
    let owners = map.members.iter().filter(|&(&node, _)| map.shards_of(node).next().is_some());
    let owners = owners.map(|(&node, member)| (node, &member.log_buckets));
    let deferred = map.shards().iter().flat_map(|shard| &shard.deferred);
    let mut wals = owners.chain(deferred.map(|log| (log.wal.node, &log.wal.log_buckets)));
    wals.find_map(|(node, log_buckets)| (!log_buckets.is_empty()).then_some(node))
}

/// What the database knows of each WAL that is in the copied bucket, and has yet to be recovered.
async fn copied_wals(context: &NodeContext) -> Vec<KnownLog> {
    let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
    let map = context.map_watcher.reach_snapshot(&snapshot).await;
    let heartbeats = context.metadata.read_heartbeats_with_retries().await;
    let rows = snapshot.epochs.iter().filter(|row| {
        let is_in_copy = map.members.get(&row.node).is_some_and(|it| it.log_buckets.is_empty());
        // A gap that the original has found is not the copy's doing.
        is_in_copy && map.shards_of(row.node).next().is_some() && !map.has_stopped(row.node)
    });
    rows.map(|row| known_to_database(&map, row, &heartbeats)).collect()
}
