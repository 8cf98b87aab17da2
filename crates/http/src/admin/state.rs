//! The state that the admin port's routes share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use freshet_node::Node;

use super::handoffs::HandoffHistory;
use crate::error::ApiError;

#[derive(Clone, Default)]
pub struct AdminState {
    /// Empty until the node has joined the cluster.
    pub node: Arc<OnceLock<Node>>,
    /// Set when the node begins to shut down.
    pub leaving: Arc<AtomicBool>,
    pub handoffs: HandoffHistory,
}

impl AdminState {
    /// The node, or a 503 if it has not joined yet.
    pub fn node(&self) -> Result<&Node, ApiError> {
        self.node.get().ok_or_else(|| ApiError::unavailable("the node has not joined yet"))
    }
}
