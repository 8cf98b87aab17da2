//! Noticing that this node can serve no stream, so that its clients go elsewhere.
//!
//! A node that is cut off from everything never hears that it has been sealed. If it stayed ready,
//! the load balancer would keep sending it requests that can only time out, and its tails would
//! stay silent for as long as the cut lasted.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::cluster::ClusterMap;
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_host::Instant;
use parking_lot::Mutex;

use super::links::Links;
use crate::context::NodeContext;

/// Peers that have failed are sealed within this time of becoming unreachable. If they are not,
/// although the database answers, it is this node that is cut off.
const PEERS_SEALED_WITHIN: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct CutOff {
    /// Since when the node has been isolated and has served no shard of its own.
    useless_since: Mutex<Option<Instant>>,
    is_certain: AtomicBool,
}

impl CutOff {
    pub fn is_certain(&self) -> bool {
        self.is_certain.load(Relaxed)
    }

    /// Looks at the evidence again. Returns whether the node has just been found to be cut off.
    pub(super) fn update(&self, context: &NodeContext, links: &Links, map: &ClusterMap) -> bool {
        let serves_own_shards = || {
            map.shards_of(links.own_epoch()).next().is_some()
                && context.bucket.stalled() < STORE_STALL_TIMEOUT
        };
        let (now, mut since) = (context.host.now(), self.useless_since.lock());
        // A node that still reaches some peer may hear from it that the others have sealed it.
        let is_shut_out = || !map.is_live(links.own_epoch()) && !links.unreachable(map).is_empty();
        let is_isolated = links.reaches_nobody(map) || is_shut_out();
        *since = (is_isolated && !serves_own_shards()).then(|| since.unwrap_or(now));
        let is_certain = since.is_some_and(|since| {
            now - since >= PEERS_SEALED_WITHIN
                || context.map_watcher.silence() >= STORE_STALL_TIMEOUT / 2
        });
        !self.is_certain.swap(is_certain, Relaxed) && is_certain
    }
}
