//! What the server offers its clients, tried on real clusters and through the loss of an owner.

mod batch_json;
mod client;
mod extensions;
mod feed;
mod forks;
mod headers;
mod late_copies;
mod offsets;

use anyhow::Result;
use freshet_harness::{Cluster, ClusterOptions};

async fn balanced_cluster(nodes: usize) -> Result<Cluster> {
    let node_flags = vec!["--threads=2".into()];
    let options = ClusterOptions { nodes, node_flags, ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    cluster.wait_balanced().await?;
    Ok(cluster)
}
