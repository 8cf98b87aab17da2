//! How large the cluster was before a failure, and so how many nodes are still expected.

use freshet_core::cluster::ClusterMap;
use freshet_core::cluster::failover::expected_nodes;
use freshet_host::Instant;

#[derive(Default)]
pub(super) struct Headcount {
    /// The nodes that own shards, or the most that have since the failover began.
    owners: usize,
    failing_over_since: Option<Instant>,
}

impl Headcount {
    pub fn observe(&mut self, map: &ClusterMap, now: Instant) {
        if map.is_failing_over() {
            self.owners = self.owners.max(map.count_owners());
            self.failing_over_since.get_or_insert(now);
        } else {
            *self = Self { owners: map.count_owners(), failing_over_since: None };
        }
    }

    pub fn expected(&self, now: Instant) -> usize {
        expected_nodes(self.owners, now - self.failing_over_since.unwrap_or(now))
    }
}
