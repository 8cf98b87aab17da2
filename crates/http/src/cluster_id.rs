//! The ID by which a client makes sure that a URL from the map leads to the cluster that it means.

use freshet_node::Node;
use http::StatusCode;
use http::request::Parts;

use crate::error::ApiError;

/// The public ID of the node's cluster. It comes from the cluster's secret, because the hash seed is the same in a
/// cluster that was restored from its backup.
pub fn of(node: &Node) -> String {
    let bytes = *node.derive_key("public cluster id").first_chunk().expect("a key has 32 bytes");
    format!("{:016x}", u64::from_be_bytes(bytes))
}

/// Refuses a request that names another cluster.
pub fn admit(head: &Parts, node: &Node) -> Result<(), ApiError> {
    if head.headers.get("freshet-cluster").is_some_and(|named| *named != of(node)) {
        let advice = "this node is of another cluster; check the --url of that cluster's nodes";
        return Err(ApiError::new(StatusCode::MISDIRECTED_REQUEST, advice));
    }
    Ok(())
}
