//! How many nodes the work of a failover should be shared among.
//!
//! After a mass failure that includes nodes that are still restarting. The estimate starts from the
//! cluster's size before the failure, and [falls with time](expected_nodes).

use freshet_core::cluster::ClusterMap;
use freshet_core::cluster::failover::expected_nodes;
use freshet_host::Instant;
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct ExpectedNodes(Mutex<ClusterSize>);

#[derive(Default)]
struct ClusterSize {
    /// How many nodes own shards. During a failover, the most that have since it began.
    owners: usize,
    failing_over_since: Option<Instant>,
}

impl ExpectedNodes {
    pub fn observe(&self, map: &ClusterMap, now: Instant) {
        let mut size = self.0.lock();
        if map.is_failing_over() {
            size.owners = size.owners.max(map.count_owners());
            size.failing_over_since.get_or_insert(now);
        } else {
            *size = ClusterSize { owners: map.count_owners(), failing_over_since: None };
        }
    }

    pub fn at(&self, now: Instant) -> usize {
        let size = self.0.lock();
        expected_nodes(size.owners, now - size.failing_over_since.unwrap_or(now))
    }
}
