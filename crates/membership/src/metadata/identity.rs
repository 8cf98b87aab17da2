//! The identity of a cluster, and the creation of a new cluster.

use freshet_core::codec::Versioned;
use freshet_core::{Generation, HashSeed};
use freshet_storage::{RetryingStore, claim};
use serde::{Deserialize, Serialize};

use super::client::MetadataClient;
use crate::fatal::{Fatal, Mismatch};

/// The constants of a cluster. Its first node draws them at random and stores them in the database.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub seed: HashSeed,
}

impl Versioned for ClusterIdentity {
    const VERSION: u8 = 2;
}

/// What to do if neither the database nor the bucket has been used.
#[derive(Clone, Copy)]
pub enum IfEmpty {
    CreateCluster,
    Fail,
}

impl ClusterIdentity {
    pub async fn load(
        metadata: &MetadataClient,
        bucket: &RetryingStore,
        if_empty: IfEmpty,
    ) -> Result<Self, Fatal> {
        if let Some(stored) = metadata.identity().await {
            return Ok(Self::from_bytes(&stored)?);
        }
        // Another node may be creating the cluster: it stores the identity, then claims the bucket.
        // Reading in the opposite order keeps its claim from looking like another cluster's.
        let is_bucket_used = claim::is_superseded(bucket, Generation(0)).await;
        let stored = match (metadata.identity().await, if_empty) {
            (Some(stored), _) => stored,
            (None, _) if is_bucket_used => return Err(Mismatch::OtherCluster.into()),
            (None, IfEmpty::Fail) => return Err(Mismatch::NoCluster.into()),
            (None, IfEmpty::CreateCluster) => {
                tracing::info!("the database and the bucket are unused; creating a new cluster");
                metadata.identify(Self { seed: HashSeed(bucket.host().random()) }.to_bytes()).await
            }
        };
        Ok(Self::from_bytes(&stored)?)
    }
}
