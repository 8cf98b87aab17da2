//! `freshet adopt-copy`: makes an independent cluster out of copies of a database and its bucket.

use std::sync::Arc;

use freshet_host::Host;
use freshet_meta::{Database, Wanted};
use freshet_storage::Store;
use freshet_storage::wal::StoreOpener;

use crate::config::NodeConfig;
use crate::context::NodeContext;
use crate::fatal::Fatal;
use crate::metadata::{Claimant, IfEmpty};

/// Pairs the copied database with the bucket called `bucket_name`, under a new secret for peers.
pub async fn adopt_copy(
    host: Host,
    store: Arc<dyn Store>,
    open_log_store: StoreOpener,
    database: Arc<dyn Database>,
    bucket_name: &str,
) -> Result<(), Fatal> {
    let config = NodeConfig { bucket_name: bucket_name.to_owned(), ..NodeConfig::default() };
    let context =
        NodeContext::open(host, store, open_log_store, database, config, IfEmpty::Fail).await?;
    context
        .run_unjoined(async {
            context.claims.claim_bucket(Claimant::AdoptCopy).await;
            // The nodes in the copied map are the original's. Sealing them keeps clients away from them.
            for row in context.metadata.snapshot(&Wanted::Epochs).await.epochs {
                context.metadata.seal_with_retries(row.node).await;
            }
        })
        .await
}
