//! The state that the admin port's routes share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use freshet_core::{NameHash, StreamName};
use freshet_node::Node;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::handoffs::HandoffHistory;
use crate::auth::Access;
use crate::error::ApiError;
use crate::tenancy::{SETTINGS_STREAM, Tenants};
use crate::timing::{APPLY_SETTINGS_TIMEOUT, HEALTH_CHECKS_COME_WITHIN};

#[derive(Clone, Default)]
pub struct AdminState {
    /// Empty until the node has joined the cluster.
    pub node: Arc<OnceLock<Node>>,
    pub readiness: Arc<Readiness>,
    pub handoffs: HandoffHistory,
    /// `None` if authentication is off.
    pub tenants: Option<Arc<Tenants>>,
}

#[derive(Default)]
pub struct Readiness {
    /// Set when the node begins to shut down.
    pub is_leaving: AtomicBool,
    pub last_check_failed: AtomicBool,
    pub last_asked_at: Mutex<Option<Instant>>,
}

impl Readiness {
    /// Whether somebody, who may be a load balancer, has asked `/ready` lately.
    pub fn is_watched(&self) -> bool {
        self.last_asked_at.lock().is_some_and(|at| at.elapsed() < HEALTH_CHECKS_COME_WITHIN)
    }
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
            Err(_) if self.repairs_settings(path) => Ok(()),
            tenants => tenants.map(drop),
        }
    }

    /// Whether an operator needs the route to see or to end an outage in which no shard answers. None of these
    /// shows a record.
    pub fn is_needed_in_outages(&self, path: &str) -> bool {
        matches!(path, "/metrics" | "/cluster") || self.repairs_settings(path)
    }

    /// Checks the token of such a route. If no shard says how far the revocations go, the last settings decide.
    pub async fn check_as_far_as_known(&self, access: &Access, path: &str) -> Result<(), ApiError> {
        // A scrape must not wait. The metrics are also what shows that a node is behind.
        if let Ok(tenants) = self.tenants()
            && path != "/metrics"
            && !matches!(timeout(APPLY_SETTINGS_TIMEOUT, tenants.catch_up()).await, Ok(Ok(())))
            && tenants.is_behind()
            && !self.repairs_settings(path)
        {
            return Err(ApiError::unavailable("the node lacks a change in _freshet/tenants"));
        }
        access.check_unexpired()
    }

    fn repairs_settings(&self, path: &str) -> bool {
        self.node.get().is_some_and(|node| repairs_settings(node, path))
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
