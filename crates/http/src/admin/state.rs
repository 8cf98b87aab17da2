//! The state that the admin port's routes share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use freshet_core::{NameHash, StreamName};
use freshet_node::Node;

use super::handoffs::HandoffHistory;
use crate::error::ApiError;
use crate::tenancy::{SETTINGS_STREAM, Tenants};

#[derive(Clone, Default)]
pub struct AdminState {
    /// Empty until the node has joined the cluster.
    pub node: Arc<OnceLock<Node>>,
    /// Set when the node begins to shut down.
    pub leaving: Arc<AtomicBool>,
    pub handoffs: HandoffHistory,
    /// `None` if authentication is off.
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
            None => {
                Err(ApiError::conflict("subjects need tokens: start every node with --auth-keys"))
            }
            Some(tenants) if tenants.applied().is_none() => {
                Err(ApiError::unavailable("the node has yet to read the stream _freshet/tenants"))
            }
            Some(tenants) => Ok(tenants),
        }
    }

    /// Fails while the node cannot tell whether a token has been revoked, unless the request is one
    /// that it takes to get the settings back.
    pub fn check_revocations_known(&self, path: &str) -> Result<(), ApiError> {
        if self.tenants.is_none() {
            return Ok(());
        }
        match self.tenants() {
            Err(_) if self.node.get().is_some_and(|node| repairs_settings(node, path)) => Ok(()),
            tenants => tenants.map(drop),
        }
    }
}

/// Whether the shard of the tenants' settings is damaged or stopped, and this route serves its repair.
fn repairs_settings(node: &Node, path: &str) -> bool {
    let map = node.map();
    let settings = StreamName::new(SETTINGS_STREAM).expect("it is a constant");
    let shard = map.shard_of(node.seed().hash(&settings));
    if shard.damage.is_none() && map.outage(shard).is_none() {
        return false;
    }
    let route = path.trim_start_matches('/');
    match route.split_once('/').unwrap_or((route, "")) {
        ("cluster" | "owner" | "retry", _) => true,
        ("accept-loss", hash) => {
            u64::from_str_radix(hash, 16).is_ok_and(|hash| shard.range.contains(NameHash(hash)))
        }
        ("resume", epoch) => {
            map.stop_reason(shard).is_some_and(|it| epoch.parse() == Ok(it.node.0))
        }
        _ => false,
    }
}
