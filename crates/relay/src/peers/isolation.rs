//! Noticing that this node is isolated and can serve no stream, so that its clients go elsewhere.
//!
//! A node that is cut off from everything never hears that it has been sealed. If it stayed ready,
//! the load balancer would keep sending it requests that can only time out, and its tails would
//! stay silent for as long as the partition lasted.
//!
//! A node that serves no shard of its own takes itself for isolated in these cases:
//!
//! | It cannot reach | And |
//! |---|---|
//! | Any of its peers | |
//! | Half of the nodes | Nor the database. Its whole zone may be cut off. |
//! | Any owner | Nor the database, so that it would not hear of a new one. |
//! | Some owner | Nor the database, nor the store. However many nodes share that fate, they can serve nothing. |
//! | Some peer | It has heard that it is sealed. |
//! | Some owner | The heartbeats blame this node for that, so the owner will keep its shards. |

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_core::cluster::ClusterMap;
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::ISOLATED_AFTER;
use parking_lot::Mutex;

use super::table::PeerTable;

pub struct IsolationDetector {
    context: Arc<NodeContext>,
    peers: Arc<PeerTable>,
    /// Since when the node has been cut off from its peers, and has served no shard of its own.
    suspected_since: Mutex<Option<Instant>>,
    is_isolated: AtomicBool,
    /// Whether the latest heartbeats that this node has read blame it for a partition.
    is_blamed: AtomicBool,
    /// Whether it has been blamed, and has since neither been cleared of that nor reached all of its peers.
    is_at_fault: AtomicBool,
}

impl IsolationDetector {
    pub fn new(context: Arc<NodeContext>, peers: Arc<PeerTable>) -> Self {
        let (suspected_since, is_isolated, is_blamed, is_at_fault) = Default::default();
        Self { context, peers, suspected_since, is_isolated, is_blamed, is_at_fault }
    }

    /// Takes in whether the latest heartbeats blame this node. `None` means that they show it in no partition.
    pub fn note_blame(&self, is_blamed: Option<bool>) {
        self.is_blamed.store(is_blamed == Some(true), Relaxed);
        if let Some(is_blamed) = is_blamed {
            self.is_at_fault.store(is_blamed, Relaxed);
        }
    }

    /// Whether a partition that has been blamed on this node goes on.
    pub fn is_still_at_fault(&self, map: &ClusterMap) -> bool {
        let goes_on = self.is_at_fault.load(Relaxed) && !self.peers.unreachable(map).is_empty();
        self.is_at_fault.fetch_and(goes_on, Relaxed) && goes_on
    }

    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Relaxed)
    }

    /// Looks at the evidence again. Returns whether the node has just become isolated.
    pub fn update(&self, map: &ClusterMap) -> bool {
        let Self { context, peers, .. } = self;
        let own_epoch = peers.own_epoch();
        let is_store_silent = context.bucket.stalled() >= STORE_STALL_TIMEOUT;
        // The link to itself ends with the node's epoch, which its map may never get to show.
        let serves_own_shards = || {
            map.shards_of(own_epoch).next().is_some()
                && peers.link(own_epoch).is_some()
                && !is_store_silent
        };
        // A node that still reaches some peer may hear from it that the others have sealed it.
        let is_excluded = || !map.is_live(own_epoch) && !peers.unreachable(map).is_empty();
        let is_database_silent = context.map_watcher.silence() >= STORE_STALL_TIMEOUT / 2;
        let misses_an_owner =
            || peers.unreachable(map).iter().any(|&it| map.shards_of(it).next().is_some());
        let is_cut_off = peers.reaches_nobody(map)
            || is_database_silent && peers.has_lost_half()
            || is_database_silent && peers.reaches_no_owner(map)
            || is_database_silent && is_store_silent && misses_an_owner()
            || is_excluded()
            || self.is_blamed.load(Relaxed) && misses_an_owner();
        let is_suspected = is_cut_off && !serves_own_shards();

        let now = context.host.now();
        let mut since = self.suspected_since.lock();
        *since = is_suspected.then(|| since.unwrap_or(now));
        // If the database is silent too, there is no need to wait and see whether the peers failed.
        let is_isolated =
            since.is_some_and(|since| now - since >= ISOLATED_AFTER || is_database_silent);
        let was_isolated = self.is_isolated.swap(is_isolated, Relaxed);
        is_isolated && !was_isolated
    }
}
