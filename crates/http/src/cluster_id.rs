//! The ID by which a client makes sure that a URL from the map leads to the cluster that it means.

use std::sync::Arc;

use freshet_node::Node;
use http::StatusCode;
use http::request::Parts;

use crate::error::ApiError;

/// A cluster's public ID. It comes from the cluster's secret, because the hash seed is the same in a
/// cluster that was restored from its backup.
#[derive(Clone)]
pub struct PublicClusterId(Arc<str>);

impl PublicClusterId {
    pub fn of(node: &Node) -> Self {
        let bytes =
            *node.derive_key("public cluster id").first_chunk().expect("a key has 32 bytes");
        Self(format!("{:016x}", u64::from_be_bytes(bytes)).into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Refuses a request that names another cluster.
    pub fn admit(&self, head: &Parts) -> Result<(), ApiError> {
        if head.headers.get("freshet-cluster").is_some_and(|named| named != self.as_str()) {
            let advice = "this node is of another cluster; check the --url of that cluster's nodes";
            return Err(ApiError::new(StatusCode::MISDIRECTED_REQUEST, advice));
        }
        Ok(())
    }
}
