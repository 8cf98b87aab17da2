//! The state that the admin port's routes share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use freshet_node::Node;

use super::handoffs::HandoffHistory;
use crate::error::ApiError;
use crate::tenancy::Tenants;

#[derive(Clone, Default)]
pub struct AdminState {
    /// Empty until the node has joined the cluster.
    pub node: Arc<OnceLock<Node>>,
    /// Set when the node begins to shut down.
    pub leaving: Arc<AtomicBool>,
    pub handoffs: HandoffHistory,
    /// `None` if the node keeps no accounts of tenants.
    pub tenants: Option<Arc<Tenants>>,
}

impl AdminState {
    /// The node, or a 503 if it has not joined yet.
    pub fn node(&self) -> Result<&Node, ApiError> {
        self.node.get().ok_or_else(|| ApiError::unavailable("the node has not joined yet"))
    }

    /// The accounts of tenants, or an error if the node keeps none or has yet to load their settings.
    pub fn tenants(&self) -> Result<&Tenants, ApiError> {
        match &self.tenants {
            None => Err(ApiError::conflict("start every node with --tenants")),
            Some(tenants) if tenants.applied().is_none() => {
                Err(ApiError::unavailable("the node has yet to read the stream _freshet/tenants"))
            }
            Some(tenants) => Ok(tenants),
        }
    }
}
