//! How many nodes the work of a failover should be shared among.
//!
//! After a mass failure that includes nodes that are still restarting. The estimate starts from the
//! cluster's size before the failure, and [falls with time](expected_nodes). For as long, the writers of a
//! busy cluster [wait for their replacements](freshet_core::cluster::restart).

use std::collections::BTreeSet;

use freshet_core::NodeEpoch;
use freshet_core::cluster::failover::expected_nodes;
use freshet_core::cluster::failure_detector::cluster_size;
use freshet_core::cluster::restart::{FormerSize, StoppedNodes};
use freshet_core::cluster::writers::FAILOVER_SPREAD;
use freshet_core::cluster::{ClusterMap, Heartbeats};
use freshet_core::timing::{NEXT_RESTART_EXPECTED_WITHIN, RESTARTS_EXPECTED_WITHIN};
use freshet_host::Instant;
use freshet_membership::timing::control::NEXT_REPLACEMENT_EXPECTED_WITHIN;
use parking_lot::Mutex;

/// About how many shards the balancer leaves a writer with.
const SHARDS_PER_WRITER: usize = 13;

#[derive(Default)]
pub(super) struct ExpectedNodes(Mutex<ClusterSize>);

/// During a failover, these stay as they were before it, or as they were first seen.
#[derive(Default)]
struct ClusterSize {
    nodes: usize,
    /// How many of the nodes own shards.
    writers: usize,
    failing_over_since: Option<Instant>,
    /// The youngest member, and when it was first seen.
    last_join: (NodeEpoch, Instant),
    stopped: StoppedNodes,
    /// When the heartbeats were first read.
    first_read: Option<Instant>,
}

impl ExpectedNodes {
    pub fn observe(&self, map: &ClusterMap, heartbeats: &Heartbeats, now: Instant) {
        let mut size = self.0.lock();
        let is_failing_over = map.is_failing_over();
        if !is_failing_over || size.nodes == 0 {
            size.nodes = cluster_size(map, heartbeats);
            size.writers = count_former_writers(map);
            size.nodes = size.nodes.max(size.writers);
            // A rebuilt map has no members, but its shards tell how many writers there have been.
            if size.writers == 0 {
                size.writers = map.shards().len() / SHARDS_PER_WRITER;
                size.nodes = size.nodes.max(size.writers * FAILOVER_SPREAD);
            }
        }
        if let Some(&youngest) = map.members.keys().next_back().filter(|&&it| it > size.last_join.0)
        {
            size.last_join = (youngest, now);
        }
        size.failing_over_since = is_failing_over.then(|| size.failing_over_since.unwrap_or(now));
    }

    /// Takes in what the latest heartbeats show.
    pub fn note_stopped(&self, stopped: StoppedNodes, now: Instant) {
        let mut size = self.0.lock();
        size.stopped = stopped;
        size.first_read.get_or_insert(now);
    }

    pub fn stopped(&self) -> StoppedNodes {
        self.0.lock().stopped.clone()
    }

    /// The stopped writers whose replacements may still be starting.
    pub fn awaiting_replacements(&self, map: &ClusterMap, now: Instant) -> BTreeSet<NodeEpoch> {
        let size = self.0.lock();
        let is_early = |start: Instant| {
            now - start < RESTARTS_EXPECTED_WITHIN
                && now - start.max(size.last_join.1) < NEXT_REPLACEMENT_EXPECTED_WITHIN
        };
        match size.first_read.is_some_and(is_early) {
            true => size.stopped.without_replacements(map),
            false => BTreeSet::new(),
        }
    }

    pub fn former_size(&self) -> FormerSize {
        let ClusterSize { nodes, writers, .. } = *self.0.lock();
        FormerSize { nodes, writers }
    }

    pub fn at(&self, now: Instant) -> usize {
        let size = self.0.lock();
        let failure = size.failing_over_since.unwrap_or(now);
        if now - failure.max(size.last_join.1) >= NEXT_RESTART_EXPECTED_WITHIN {
            return 1;
        }
        expected_nodes(size.nodes, now - failure)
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

/// The owners of shards, and as many more as would own the free shards at the same rate. A node that
/// joins while shards are being assigned must not take the first few owners for all that there were.
fn count_former_writers(map: &ClusterMap) -> usize {
    let shards = map.shards().len();
    let owned = shards - map.free_shards().count();
    (map.owners().len() * shards).checked_div(owned).unwrap_or(0)
}
