//! The controller: the part of a node that looks after the cluster.
//!
//! | Type | Runs on | What it does |
//! |---|---|---|
//! | [`Heartbeater`] | every node | writes this node's heartbeat to the database |
//! | [`StoreProbe`] | every node | tests whether this node can reach the store |
//! | [`FailureDetector`] | every node | reads all heartbeats, and seals the nodes that have failed |
//! | [`Failover`] | every node | starts this node's share of the [recoveries](recover) of sealed nodes |
//! | [`Reliever`] | every node | gives up clients and shards while the node is much slower than its peers |
//! | [`RelayWatch`] | every node | keeps TTLs from ending while another node may be cut off from this one |
//! | [`Coordinator`] | the oldest node | chooses the writers, places shards, and truncates the command log |
//! | [`WalAuditor`] | the oldest node | checks that recovered WALs had no gap |
//! | [`BucketSweeper`] | the oldest node | deletes the objects that crashes have left behind, and ends purges |

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

mod auditor;
mod balancer;
mod coordinator;
mod failover;
mod failure_detector;
mod heartbeater;
mod peer_witnesses;
mod recovery;
mod relay_watch;
mod reliever;
mod run_probe;
mod store_probe;
mod stuck_wal_probe;
mod sweeper;

use std::sync::Arc;

use freshet_core::cluster::failover::expected_nodes;
use freshet_core::cluster::failure_detector::{cluster_size, count_heartbeating};
use freshet_core::cluster::{Heartbeats, writers};
use freshet_host::{Instant, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_owner::Owner;
use freshet_peer::handshake::Dialer;
use freshet_relay::Relay;
use futures::future::join;

use self::auditor::WalAuditor;
use self::coordinator::Coordinator;
use self::failover::Failover;
use self::failure_detector::FailureDetector;
pub use self::heartbeater::Heartbeater;
pub use self::recovery::recover;
pub use self::relay_watch::RelayWatch;
use self::reliever::Reliever;
use self::store_probe::StoreProbe;
use self::sweeper::BucketSweeper;

/// Builds and runs the parts above, for one node epoch.
pub struct Controller {
    context: Arc<NodeContext>,
    owner: Arc<Owner>,
    dialer: Arc<Dialer>,
    /// The supervisor starts this part itself, since heartbeats must begin as soon as the node joins.
    pub heartbeater: Arc<Heartbeater>,
    store_probe: Arc<StoreProbe>,
    failure_detector: Arc<FailureDetector>,
    relay_watch: Arc<RelayWatch>,
    started_at: Instant,
}

impl Controller {
    pub fn new(
        context: Arc<NodeContext>,
        relay: Arc<Relay>,
        owner: Arc<Owner>,
        relay_watch: Arc<RelayWatch>,
    ) -> Arc<Self> {
        let dialer = relay.peers.dialer.clone();
        let heartbeater = Arc::new(Heartbeater::new(
            context.clone(),
            relay.clone(),
            owner.clone(),
            relay_watch.clone(),
        ));
        let store_probe = Arc::new(StoreProbe::new(context.clone(), owner.clone(), relay.clone()));
        let failure_detector = Arc::new(FailureDetector::new(
            context.clone(),
            owner.epoch,
            relay,
            heartbeater.clone(),
            store_probe.clone(),
        ));
        Arc::new(Self {
            started_at: context.host.now(),
            context,
            owner,
            dialer,
            heartbeater,
            store_probe,
            failure_detector,
            relay_watch,
        })
    }

    /// Runs every part but the heartbeater, until the future is dropped.
    pub async fn run_forever(&self) -> ! {
        let host = &self.context.host;
        let context = || self.context.clone();
        let own = self.owner.epoch;

        let coordinator = Coordinator {
            context: context(),
            own,
            failure_detector: self.failure_detector.clone(),
        };
        let reliever = Reliever {
            context: context(),
            own,
            heartbeater: self.heartbeater.clone(),
            failure_detector: self.failure_detector.clone(),
        };
        let auditor = WalAuditor { context: context(), own };
        let sweeper = BucketSweeper { context: context(), owner: self.owner.clone() };
        let failover = Failover::new(self.dialer.clone(), own);
        let failure_detector = self.failure_detector.clone().run_forever(failover);

        let _coordinator = host.spawn(ThreadPool::Compute, coordinator.run_forever());
        let _auditor = host.spawn(ThreadPool::Compute, auditor.run_forever());
        let _purges = host.spawn(ThreadPool::Background, sweeper.clone().finish_purges_forever());
        let _log_buckets =
            host.spawn(ThreadPool::Background, sweeper.clone().sweep_log_buckets_forever());
        let _sweeper = host.spawn(ThreadPool::Background, sweeper.run_forever());
        let _reliever = host.spawn(ThreadPool::Control, reliever.run_forever());
        let _failure_detector = host.spawn(ThreadPool::Control, failure_detector);
        let store_probe = host.spawn(ThreadPool::Control, self.store_probe.clone().run_forever());
        let relays = self
            .relay_watch
            .run_forever(&self.owner, &self.dialer, || self.failure_detector.last_read());
        join(store_probe, relays).await.0
    }

    /// Every node's heartbeat, as this node last read them.
    pub fn heartbeats(&self) -> Arc<Heartbeats> {
        self.failure_detector.heartbeats()
    }

    /// Whether this node has only just started, and most of its cluster has not yet. A load balancer
    /// would send such a node all of the cluster's clients, and their connections would stay there.
    pub fn has_started_before_cluster(&self) -> bool {
        let now = self.context.host.now();
        let map = self.context.map();
        let heartbeats = self.heartbeats();
        let awaited = self.context.expected_nodes.lock();
        let size = cluster_size(&map, &heartbeats).max(awaited.nodes());
        let expected = expected_nodes(size, now - self.started_at);
        expected > 1 && count_heartbeating(&map, &heartbeats) < expected
            || awaited.has_returned_early(now.0)
    }

    /// Whether every node is fit, and no shard is waiting to be placed, moved or split.
    pub fn is_balanced(&self) -> bool {
        let map = self.context.map();
        let heartbeats = self.heartbeats();
        // Only the coordinator knows whether a node whose shards are all pinned counts as a writer.
        let unpinned = writers::count(&map);
        (unpinned..=map.owners().len().max(unpinned)).any(|writers| {
            balancer::is_balanced(&map, &heartbeats, self.context.config.writers(writers))
        })
    }
}
