//! Sharing out the work of a failover: which node recovers a sealed one, and how much each takes on.
//!
//! When a whole cluster restarts, its first nodes find every log unrecovered and every shard without
//! an owner. If they took it all, they would be overloaded just as the others arrive with nothing to
//! do. So each takes its share among the nodes that are *expected*, a number that falls with time.

use std::collections::BTreeSet;
use std::time::Duration;

use super::placement::rendezvous_score;
use super::{ClusterMap, Job, Ownership, Shard};
use crate::NodeEpoch;
use crate::timing::{self, RECOVERY_HEDGE_DELAY, RESTARTS_EXPECTED_WITHIN};

/// The part of a cluster that is expected to come back. Nodes have room for the loss of one zone
/// in three, so there is no reason to wait for more.
const EXPECTED_PART: f64 = 2.0 / 3.0;
/// Up to this many sealed nodes have their shards placed one node at a time, by whoever recovers each.
const FEW_FAILURES: usize = 4;
/// A node's share of the recoveries is rounded up to the first, and never passes the second.
const LEAST_RECOVERIES: usize = 2;
pub const MAX_CONCURRENT_RECOVERIES: usize = 8;
/// That wait is as long again for this many sealed nodes. When many recoveries are slow the store is
/// the likely cause, and a helper would only double its load.
const SEALED_PER_EXTRA_WAIT: usize = 8;

/// How many nodes to share work among, so long `after` a failure in a cluster that had so many
/// `owners` of shards. It is 1 from the start for up to four, so a small cluster waits for nobody.
pub fn expected_nodes(owners: usize, after: Duration) -> usize {
    // It falls slowly at first, while most nodes can still be booting.
    let left = 1.0 - after.div_duration_f64(RESTARTS_EXPECTED_WITHIN).min(1.0).powi(2);
    ((owners as f64 * EXPECTED_PART * left) as usize).saturating_sub(1).max(1)
}

impl ClusterMap {
    /// The number of nodes, live or sealed, that own shards.
    pub fn count_owners(&self) -> usize {
        BTreeSet::from_iter(self.shards().iter().filter_map(Shard::owner)).len()
    }

    /// The sealed nodes, but for those whose recovery is suspended, or is only retried after a gap.
    pub fn to_recover(&self) -> impl Iterator<Item = NodeEpoch> {
        let sealed = self.members.iter().filter(|(_, member)| member.sealed);
        let is_expected = |job| !self.is_suspended(job) && self.unaccepted_gap(job).is_none();
        sealed.map(|(&node, _)| node).filter(move |&node| is_expected(Job::Recovery(node)))
    }

    pub fn free_shards(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.shards().iter().filter(|shard| shard.ownership == Ownership::Free)
    }

    /// Whether a sealed node waits for its recovery, or a shard for an owner.
    pub fn is_failing_over(&self) -> bool {
        self.to_recover().next().is_some() || self.free_shards().next().is_some()
    }

    /// Whether so many shards need an owner that the steward must place them all. Choices that are
    /// made side by side, from one map, would all fall on the same lightly loaded nodes.
    pub fn is_mass_failure(&self) -> bool {
        self.to_recover().nth(FEW_FAILURES).is_some() || self.free_shards().next().is_some()
    }

    /// How many recoveries one node may begin together.
    pub fn share_of_recoveries(&self, expected_nodes: usize) -> usize {
        let nodes = expected_nodes.max(self.live().count());
        self.to_recover().count().div_ceil(nodes).clamp(LEAST_RECOVERIES, MAX_CONCURRENT_RECOVERIES)
    }

    /// Whether `node` should begin to recover `sealed`, given that the nodes which have declared that
    /// recovery have stayed the same for the time `unchanged`.
    ///
    /// The nodes take turns in an order that is drawn for each sealed node. One that has no room lets
    /// its turn pass. The wait for an unclaimed recovery is just long enough for a claim to be heard of.
    pub fn is_turn_to_recover(
        &self,
        node: NodeEpoch,
        sealed: NodeEpoch,
        unchanged: Duration,
    ) -> bool {
        let job = Job::Recovery(sealed);
        let turn = match self.live_attempts(job) as u32 {
            0 => timing::recovery_claim_turn(self.members.len()),
            running => {
                let waits = (1 + self.to_recover().count() / SEALED_PER_EXTRA_WAIT).min(3) as u32;
                (RECOVERY_HEDGE_DELAY * waits).saturating_mul(2_u32.saturating_pow(running - 1))
            }
        };
        let turns = unchanged.div_duration_f64(turn) as usize;
        let waiting = self.live().filter(|&(other, _)| !self.is_attempting(other, job));
        let ahead = waiting.filter(|&(other, _)| {
            rendezvous_score(other, sealed.0) < rendezvous_score(node, sealed.0)
        });
        ahead.take(turns).count() < turns
    }
}
