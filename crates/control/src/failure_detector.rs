//! The failure detector's I/O: it reads every node's heartbeat, adds what this node has seen for
//! itself, and seals the suspects. The rules that name the suspects are in
//! [`freshet_core::cluster::failure_detector`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::failure_detector::{
    Observer, SealCause, dead_after_refusals, heartbeat_interval, is_blamed_for_partition,
    late_nodes, partly_isolated, suspects,
};
use freshet_core::cluster::{ClusterMap, Heartbeats, NodeReport};
use freshet_core::timing::{ISOLATION_FORGOTTEN_AFTER, PARTIAL_ISOLATION_TIMEOUT, late_after};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    HARMLESS_AGE_JUMP, HEARTBEAT_READ_INTERVAL_PER_NODE, longest_detector_sleep,
    shortest_detector_sleep,
};
use freshet_relay::Relay;
use parking_lot::Mutex;

use super::failover::Failover;
use super::heartbeater::Heartbeater;
use super::store_probe::StoreProbe;

/// This many of the oldest nodes read the heartbeats at every heartbeat interval: the coordinator,
/// and the backups that would take over from it. In a large cluster the others read less often.
pub(super) const COORDINATOR_CANDIDATES: usize = 3;

pub(super) struct FailureDetector {
    context: Arc<NodeContext>,
    own: NodeEpoch,
    relay: Arc<Relay>,
    heartbeater: Arc<Heartbeater>,
    store_probe: Arc<StoreProbe>,
    /// The result of the latest read, and when that began.
    last_read: Mutex<(Arc<Heartbeats>, Instant)>,
    /// When each node was first and last seen to be [partly isolated](partly_isolated).
    isolations: Mutex<BTreeMap<NodeEpoch, Range<Instant>>>,
}

impl FailureDetector {
    pub fn new(
        context: Arc<NodeContext>,
        own: NodeEpoch,
        relay: Arc<Relay>,
        heartbeater: Arc<Heartbeater>,
        store_probe: Arc<StoreProbe>,
    ) -> Self {
        let last_read = Mutex::new((Arc::default(), context.host.now()));
        let isolations = Mutex::default();
        Self { context, own, relay, heartbeater, store_probe, last_read, isolations }
    }

    /// Every node's heartbeat, as this node last read them.
    pub fn heartbeats(&self) -> Arc<Heartbeats> {
        self.last_read().0
    }

    /// The same, and when that read began.
    pub fn last_read(&self) -> (Arc<Heartbeats>, Instant) {
        self.last_read.lock().clone()
    }

    /// Reads the heartbeats at intervals, and sooner when a peer refuses connections. The same loop
    /// drives `failover`, so that a recovery starts right after its seal.
    pub async fn run_forever(self: Arc<Self>, mut failover: Failover) -> ! {
        let host = &self.context.host;
        let mut next_regular_read = host.now();
        // Applies only while some peer refuses connections.
        let mut next_urgent_read = host.now();
        let mut was_candidate = false;
        loop {
            let map = self.context.map();
            let interval = heartbeat_interval(&map);
            let refusing = self.relay.peers.refused_neighbours(&map);
            // A new candidate may be the coordinator, and must not place shards by stale heartbeats.
            let is_candidate = self.is_coordinator_candidate(&map);
            if is_candidate && !was_candidate {
                next_regular_read = host.now();
            }
            was_candidate = is_candidate;

            let now = host.now();
            if now >= next_regular_read || !refusing.is_empty() && now >= next_urgent_read {
                next_regular_read = self.regular_read_after(now, &map);
                self.seal_suspects(&mut failover).await;
                next_urgent_read = self.urgent_read_after(now, &map, &refusing);
            }
            failover.advance(&self.context.map(), &self.heartbeats());

            let wait = if refusing.is_empty() { interval } else { next_urgent_read - host.now() };
            let wait =
                wait.clamp(shortest_detector_sleep(interval), longest_detector_sleep(interval));
            host.sleep(wait).await;
        }
    }

    /// The time of the next regular read. It is jittered, so that the nodes' reads are spread out.
    fn regular_read_after(&self, last_read: Instant, map: &ClusterMap) -> Instant {
        let readers = if self.is_coordinator_candidate(map) { 1 } else { map.members.len() };
        let mean = (HEARTBEAT_READ_INTERVAL_PER_NODE * readers as u32).max(heartbeat_interval(map));
        last_read + mean / 2 + mean * (self.context.host.random() % 16) as u32 / 16
    }

    /// The earliest time at which one of the `refusing` peers can have been silent for long enough
    /// to count as dead. An earlier read could not lead to a seal.
    fn urgent_read_after(
        &self,
        last_read: Instant,
        map: &ClusterMap,
        refusing: &[NodeEpoch],
    ) -> Instant {
        let heartbeats = self.heartbeats();
        let silence =
            refusing.iter().filter_map(|node| Some(heartbeats.get(node)?.lateness())).max();
        let dead_after = dead_after_refusals(map, self.relay.peers.refused().len());
        last_read + silence.map(|age| dead_after.saturating_sub(age)).unwrap_or_default()
    }

    /// Reads the heartbeats, seals the nodes that have failed, and tells `failover` of those.
    async fn seal_suspects(&self, failover: &mut Failover) {
        let context = &self.context;
        let Some(heartbeats) = self.read_heartbeats().await else { return };
        self.store_probe.note_heartbeats(&heartbeats);
        let map = context.map();
        self.relay.isolation.note_blame(is_blamed_for_partition(&map, &heartbeats, self.own));
        context.expected_nodes.lock().observe(&map, &heartbeats, context.host.now().0);
        let observer = self.observe(&map, &heartbeats, failover);
        let mut sealed = Vec::new();
        for (node, cause) in suspects(&map, &heartbeats, &observer) {
            if !context.map_watcher.peek(|map| map.is_live(node)) {
                continue;
            }
            let Ok(is_sealed_here) = context.metadata.seal(node).await else { break };
            if is_sealed_here {
                let NodeReport { stalled, log_lag, ref unreachable, .. } = heartbeats[&node].report;
                let misses = unreachable.len();
                let missed_by =
                    heartbeats.values().filter(|it| it.report.unreachable.contains(&node)).count();
                tracing::warn!(%node, ?cause, ?stalled, ?log_lag, misses, missed_by, "sealed a node");
                context.host.note(match cause {
                    SealCause::Dead => Event::SealedDead,
                    SealCause::Silent => Event::SealedSilent,
                    SealCause::Stalled => Event::SealedStalled,
                    SealCause::Isolated => Event::SealedIsolated,
                });
                sealed.push(node);
            }
            context.map_watcher.refresh_soon();
        }
        for node in sealed {
            failover.note_own_seal(node);
        }
    }

    /// The database's clock gives the heartbeats their ages. If one has aged faster than time has
    /// passed, that clock has jumped, and no silence before now counts.
    async fn read_heartbeats(&self) -> Option<Arc<Heartbeats>> {
        let NodeContext { host, metadata, .. } = &*self.context;
        let began = host.now();
        let heartbeats = Arc::new(metadata.read_heartbeats().await.ok()?);
        let (earlier, read_at) = replace(&mut *self.last_read.lock(), (heartbeats.clone(), began));
        self.context.owner_progress.note_heartbeats(&heartbeats);
        self.heartbeater.relay_watch.learn(self.own, &heartbeats, began);
        let passed = host.now() - read_at;
        let has_jumped = heartbeats.iter().any(|(node, heartbeat)| {
            earlier.get(node).is_some_and(|it| heartbeat.age > it.age + passed + HARMLESS_AGE_JUMP)
        });
        if has_jumped {
            self.heartbeater.break_contact();
        }
        Some(heartbeats)
    }

    /// Gathers what this node has seen for itself, and starts probes of the nodes that are late.
    fn observe(
        &self,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        failover: &mut Failover,
    ) -> Observer {
        let now = self.context.host.now();
        let peers = &self.relay.peers;
        let in_contact = self.heartbeater.time_in_contact(map, heartbeats);
        let late = late_nodes(map, heartbeats, in_contact);
        if self.is_coordinator_candidate(map) {
            late.iter().for_each(|&other| _ = peers.prober.probe(other));
        }
        Observer {
            node: self.own,
            in_contact,
            store_healthy: self.store_probe.healthy_for(now),
            store_answering: self.store_probe.answering_for(),
            store_latency: self.store_probe.latency(now),
            store_has_bandwidth: self.store_probe.has_bandwidth_for(),
            stuck_wal_readable: self.store_probe.stuck_wal.readable_for(now),
            refused: peers.refused(),
            maybe_alive: late.into_iter().filter(|&other| !peers.seems_gone(other)).collect(),
            briefly_isolated: self.briefly_isolated(map, heartbeats, now),
            recent_seals: failover.count_recent_seals(now),
        }
    }

    fn briefly_isolated(
        &self,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        now: Instant,
    ) -> BTreeSet<NodeEpoch> {
        let mut isolations = self.isolations.lock();
        isolations.retain(|_, seen| {
            now - seen.end < ISOLATION_FORGOTTEN_AFTER + self.context.metadata.heartbeat_allowance()
        });
        let mut nodes = partly_isolated(map, heartbeats);
        nodes.retain(|&node| {
            let seen = isolations.entry(node).or_insert(now..now);
            seen.end = now;
            now - seen.start < PARTIAL_ISOLATION_TIMEOUT
        });
        nodes
    }

    /// Nodes whose heartbeats are late are passed over. After a restart of all, the oldest members are
    /// the dead ones, and nobody else would be quick to seal them.
    fn is_coordinator_candidate(&self, map: &ClusterMap) -> bool {
        let heartbeats = self.heartbeats();
        let late_after = late_after(map.members.len());
        let is_late = |node| heartbeats.get(&node).is_some_and(|it| it.lateness() > late_after);
        let heartbeating = map.live().filter(|&(node, _)| node == self.own || !is_late(node));
        heartbeating.take(COORDINATOR_CANDIDATES).any(|(node, _)| node == self.own)
    }
}
