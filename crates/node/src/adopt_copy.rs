//! Making a cluster of its own out of a copy of a database and a copy of its bucket.

use std::sync::Arc;

use freshet_host::Host;
use freshet_meta::{Database, Wanted};
use freshet_storage::Store;

use crate::context::NodeContext;
use crate::metadata::{Claimant, IfEmpty};
use crate::{Fatal, NodeConfig};

/// Pairs the copied database with the bucket called `bucket_name`, under a new secret for peers.
pub async fn adopt_copy(
    host: Host,
    store: Arc<dyn Store>,
    database: Arc<dyn Database>,
    bucket_name: &str,
) -> Result<(), Fatal> {
    let config = NodeConfig { bucket_name: bucket_name.to_owned(), ..NodeConfig::default() };
    let context = NodeContext::open(host, store, database, config, IfEmpty::Fail).await?;
    context
        .run_unjoined(async {
            context.claims.claim_bucket(Claimant::AdoptCopy).await;
            // The nodes in the copied map are the original's. Clients are sent to no sealed node.
            for row in context.metadata.snapshot(&Wanted::Epochs).await.epochs {
                context.metadata.seal_with_retries(row.node).await;
            }
        })
        .await
}
