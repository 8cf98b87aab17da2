//! `freshet init`: creates a cluster, so that its nodes can all refuse to.

use std::sync::Arc;

use freshet_host::Host;
use freshet_meta::Database;
use freshet_storage::Store;
use freshet_storage::wal::StoreOpener;

use crate::config::NodeConfig;
use crate::context::NodeContext;
use crate::fatal::Fatal;
use crate::metadata::IfEmpty;

/// Gives the database a cluster's identity, unless it has one. The first node then claims the bucket, as it does
/// after creating the cluster itself. Fails if the database is unused and the bucket is not.
pub async fn init(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
) -> Result<(), Fatal> {
    let config = NodeConfig::default();
    NodeContext::open(host, store, open_log_store, database, config, IfEmpty::CreateCluster)
        .await
        .map(drop)
}
