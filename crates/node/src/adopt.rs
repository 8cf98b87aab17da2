//! `freshet adopt-copy` and `freshet adopt-database`: pair a database with a bucket on an operator's
//! word, where a node would refuse to.

use std::sync::Arc;

use freshet_host::Host;
use freshet_meta::{Database, Pairing, Wanted};
use freshet_storage::wal::{ProgressReport, StoreOpener, end_copied_wal};
use freshet_storage::{Store, keys};

use crate::config::NodeConfig;
use crate::context::NodeContext;
use crate::fatal::{Fatal, Mismatch};
use crate::known_log::known_to_database;
use crate::metadata::{Claimant, IfEmpty, retry_until_answered};

/// What an operator says of a database and a bucket.
#[derive(Clone, Copy, PartialEq)]
pub enum Adoption {
    /// Both are copies, and are to be a cluster of their own.
    Copies,
    /// The same, though the database may be at the original's address, or be the restarted original.
    CopiesAtSameAddress,
    /// The database is at a new address, and is to take the place of the one that has the bucket.
    Database,
}

/// Pairs the database with the bucket, under the name and the addresses in `config`. Returns the folders of log
/// buckets in which the original of a copy may have WALs. Nothing that the copy does will touch those.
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
            Adoption::Copies => {
                refuse_original_address(&context).await;
                adopt_copies(&context).await
            }
            Adoption::CopiesAtSameAddress => adopt_copies(&context).await,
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

async fn adopt_copies(context: &NodeContext) -> Vec<String> {
    let original = context.metadata.snapshot(&Wanted::Epochs).await.pairing;
    let prepare = || detach_from_original(context, &original);
    context.claims.prepare_and_claim(Claimant::AdoptCopy, prepare).await;
    let folder =
        keys::log_bucket_folder(context.identity.seed, &original.bucket_name, original.life);
    context.map().uncleared_log_buckets().iter().map(|url| format!("{url}/{folder}/")).collect()
}

/// Ends all that the copies hold of the running original. It may be repeated.
async fn detach_from_original(context: &NodeContext, original: &Pairing) {
    context.log_upgrade(original).await;
    end_copied_wals(context).await;
    // The nodes in the copied map are the original's. Sealing them keeps clients away from them.
    for row in context.metadata.snapshot(&Wanted::Epochs).await.epochs {
        context.metadata.seal_with_retries(row.node).await;
    }
}

/// A bucket is not copied at one moment, so its reports, and the WAL objects that were copied last, may tell
/// of batches that the copy lacks. The heartbeats can still be believed, since the database is copied first.
async fn end_copied_wals(context: &NodeContext) {
    ProgressReport::delete_all(&context.bucket).await;
    let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
    let map = context.map_watcher.reach_snapshot(&snapshot).await;
    let heartbeats =
        retry_until_answered(&context.host, || context.metadata.read_heartbeats()).await;
    for row in &snapshot.epochs {
        let is_in_copy = map.members.get(&row.node).is_some_and(|it| it.log_buckets.is_empty());
        // A gap that the original has found is not the copy's doing.
        if is_in_copy && map.shards_of(row.node).next().is_some() && !map.has_stopped(row.node) {
            let known = known_to_database(&map, row, &heartbeats);
            end_copied_wal(&context.bucket, &context.recovery_budget, known).await;
        }
    }
}
