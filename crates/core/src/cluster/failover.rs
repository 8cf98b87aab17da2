//! How the work of a failover is shared: which node recovers each sealed node's WAL, and how much
//! each node takes on.
//!
//! When a whole cluster restarts, its first nodes find every WAL unrecovered and every shard without
//! an owner. If they took it all, they would be overloaded just as the others arrive with nothing to
//! do. So each takes its share among the nodes that are [expected](super::expected_nodes).

use std::time::Duration;

use super::rendezvous::rendezvous_score;
use super::{ClusterMap, Job};
use crate::NodeEpoch;
use crate::timing::{self, RECOVERY_HEDGE_DELAY, RESTARTS_EXPECTED_WITHIN};

/// The fraction of a cluster that is expected to come back. Nodes have room for the loss of one zone
/// in three, so there is no reason to wait for more.
const EXPECTED_FRACTION: f64 = 2.0 / 3.0;
/// With up to this many sealed nodes, the node that recovers each one also places its shards.
const MAX_INDEPENDENT_FAILURES: usize = 4;
/// The fewest recoveries that a node is allowed to run at once.
const MIN_CONCURRENT_RECOVERIES: usize = 2;
/// The most recoveries that a node runs at once.
pub const MAX_CONCURRENT_RECOVERIES: usize = 8;
/// Each this many sealed nodes add one more [`RECOVERY_HEDGE_DELAY`] to the wait before a hedge. When
/// many recoveries are slow the store is the likely cause, and hedges would only double its load.
const SEALED_PER_EXTRA_DELAY: usize = 8;

/// How many nodes are likely to come back, `since_failure` after a failure in a cluster of so many
/// `nodes`. For up to four it is always 1, so a small cluster never waits.
pub fn expected_nodes(nodes: usize, since_failure: Duration) -> usize {
    // The number falls slowly at first, while most nodes may still be booting.
    let left = 1.0 - since_failure.div_duration_f64(RESTARTS_EXPECTED_WITHIN).min(1.0).powi(2);
    ((nodes as f64 * EXPECTED_FRACTION * left) as usize).saturating_sub(1).max(1)
}

/// Whether so many shards need an owner that the coordinator must place them all. If many nodes
/// chose independently from the same map, they would all pick the same lightly loaded nodes.
pub fn is_mass_failure(map: &ClusterMap) -> bool {
    map.to_recover().nth(MAX_INDEPENDENT_FAILURES).is_some() || map.free_shards().next().is_some()
}

/// How many recoveries one node may run at once.
pub fn share_of_recoveries(map: &ClusterMap, expected_nodes: usize) -> usize {
    let nodes = expected_nodes.max(map.live().count());
    let share = map.to_recover().count().div_ceil(nodes);
    share.clamp(MIN_CONCURRENT_RECOVERIES, MAX_CONCURRENT_RECOVERIES)
}

/// Whether `node` should begin to recover `sealed`. `unchanged` is the time since a node last began
/// or ended an attempt at that recovery.
///
/// The nodes take turns in rendezvous order, which differs for each sealed node, and a node that has
/// no room lets its turn pass. Turns are short while the recovery is unclaimed. Once it is running,
/// a further attempt is a hedge, and each hedge waits twice as long as the last.
pub fn is_turn_to_recover(
    map: &ClusterMap,
    node: NodeEpoch,
    sealed: NodeEpoch,
    unchanged: Duration,
) -> bool {
    let job = Job::Recovery(sealed);
    let turn = match map.jobs().live_attempts(job) as u32 {
        0 => timing::recovery_claim_turn(map.members.len()),
        running => {
            let delays = (1 + map.to_recover().count() / SEALED_PER_EXTRA_DELAY).min(3) as u32;
            (RECOVERY_HEDGE_DELAY * delays).saturating_mul(2_u32.saturating_pow(running - 1))
        }
    };
    let turns = unchanged.div_duration_f64(turn) as usize;
    let waiting = map.live().filter(|&(other, _)| !map.jobs().is_attempting(other, job));
    let ahead = waiting
        .filter(|&(other, _)| rendezvous_score(other, sealed.0) < rendezvous_score(node, sealed.0));
    ahead.take(turns).count() < turns
}
