//! The ID by which a client makes sure that a URL from the map leads to the cluster that it means.

use freshet_door::framing::{Head, Name};
use freshet_node::Node;
use http::StatusCode;

use crate::error::ApiError;

/// The public ID of the node's cluster.
pub fn of(node: &Node) -> String {
    all_of(node).next_back().expect("a running node has a claim")
}

/// The IDs that the cluster has had while this node ran. Each comes from a claim on the bucket, since a
/// copy of the cluster has all else in common with its original. A restart of the database brings a new
/// one, and the earlier stay valid so that clients can fetch it.
fn all_of(node: &Node) -> impl DoubleEndedIterator<Item = String> {
    node.claim_nonces().into_iter().map(|nonce| format!("{nonce:016x}"))
}

/// Refuses a request that names another cluster.
pub fn admit(head: &Head, node: &Node) -> Result<(), ApiError> {
    if head
        .get(Name::FreshetCluster)
        .is_some_and(|named| all_of(node).all(|id| named != id.as_bytes()))
    {
        let advice = "this node is of another cluster; check the --url of that cluster's nodes";
        return Err(ApiError::new(StatusCode::MISDIRECTED_REQUEST, advice));
    }
    Ok(())
}
