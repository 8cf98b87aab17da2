//! How many nodes the work of a failover should be shared among.
//!
//! After a mass failure that includes nodes that are still restarting. The estimate starts from the
//! cluster's size before the failure, and [falls with time](expected_nodes).

use freshet_core::cluster::failover::expected_nodes;
use freshet_core::cluster::failure_detector::cluster_size;
use freshet_core::cluster::{ClusterMap, Heartbeats};
use freshet_host::Instant;
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct ExpectedNodes(Mutex<ClusterSize>);

/// During a failover, each count is the highest since it began.
#[derive(Default)]
struct ClusterSize {
    nodes: usize,
    /// How many of the nodes own shards.
    writers: usize,
    failing_over_since: Option<Instant>,
}

impl ExpectedNodes {
    pub fn observe(&self, map: &ClusterMap, heartbeats: &Heartbeats, now: Instant) {
        let nodes = cluster_size(map, heartbeats);
        let writers = map.owners().len();
        let mut size = self.0.lock();
        if map.is_failing_over() {
            size.nodes = size.nodes.max(nodes);
            size.writers = size.writers.max(writers);
            size.failing_over_since.get_or_insert(now);
        } else {
            *size = ClusterSize { nodes, writers, failing_over_since: None };
        }
    }

    pub fn at(&self, now: Instant) -> usize {
        let size = self.0.lock();
        expected_nodes(size.nodes, now - size.failing_over_since.unwrap_or(now))
    }

    /// The size of the cluster before the failover, or now if there is none.
    pub fn nodes(&self) -> usize {
        self.0.lock().nodes
    }

    /// The number of writers before the failover, or now if there is none.
    pub fn writers(&self) -> usize {
        self.0.lock().writers
    }
}
