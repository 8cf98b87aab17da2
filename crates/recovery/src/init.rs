//! `freshet init`: creates a cluster, so that its nodes can all refuse to.

use std::sync::Arc;

use freshet_host::Host;
use freshet_membership::config::NodeConfig;
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::Fatal;
use freshet_membership::metadata::IfEmpty;
use freshet_meta::{Database, Wanted};
use freshet_storage::Store;
use freshet_storage::wal::StoreOpener;

/// Gives the database a cluster's identity, unless it has one. The first node then claims the bucket, as it does
/// after creating the cluster itself. Fails if only one of the two is used, or if they are not used together.
pub async fn init(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    bucket_name: String,
) -> Result<(), Fatal> {
    let config = NodeConfig { bucket_name, ..NodeConfig::default() };
    let if_empty = IfEmpty::CreateCluster;
    let context =
        NodeContext::open(host, store, open_log_store, database, config, if_empty).await?;
    let pairing = context.metadata.snapshot(&Wanted::Epochs).await.pairing;
    if pairing.has_bucket() {
        context.claims.check_pairing(&pairing).await?;
    }
    Ok(())
}
