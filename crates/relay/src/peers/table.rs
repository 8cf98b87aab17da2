//! The peers that this node needs a link to, and the evidence that it has of their liveness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, Shard, failure_detector};
use freshet_host::Task;
use freshet_membership::timing::relay::{
    LINKLESS_AFTER_TICKS, PEER_TICK, PROBE_AFTER_TICKS, SUSPECTED_AFTER_TICKS,
    UNREACHABLE_AFTER_TICKS,
};
use freshet_peer::handshake::Dialer;
use parking_lot::RwLock;

use super::link::{LinkObserver, PeerLink};
use super::prober::{ProbeStatus, Prober};

/// A node always keeps links to its *neighbours*: this many successors on the ring of live node
/// epochs. So a death is noticed in an idle cluster too.
const NEIGHBOURS: usize = 4;
/// A refused connection makes a node investigate at once only for this many of its nearest
/// neighbours, because an investigation reads the heartbeat of every node.
const NEAREST_NEIGHBOURS: usize = 2;
/// While there are at most this many writers, a node keeps links to all of them too. A writer that is
/// cut off is then reported by a majority, however idle the cluster is. More writers have busy links.
const MOST_LINKED_WRITERS: usize = 32;

pub struct PeerTable {
    pub dialer: Arc<Dialer>,
    pub prober: Prober,
    pub(super) observer: Weak<dyn LinkObserver>,
    peers: RwLock<BTreeMap<NodeEpoch, PeerEntry>>,
}

#[derive(Default)]
struct PeerEntry {
    /// `None` while the link is down.
    link: Option<Arc<PeerLink>>,
    /// The link that carries the tails while `link` is silent or jammed.
    tail_link: Option<Arc<PeerLink>>,
    /// Whether the last attempt to connect was refused.
    refused: bool,
    /// Ticks for which the peer has been silent, across connections.
    silent_ticks: Arc<AtomicU32>,
    /// Ticks in a row in which no link could be opened, although the peer was well by its probe.
    linkless_ticks: u32,
    /// The task that keeps the link up. The local owner needs none.
    _connection: Option<Task<()>>,
}

impl PeerTable {
    pub(super) fn new(dialer: Arc<Dialer>, observer: Weak<dyn LinkObserver>) -> Self {
        Self { prober: Prober::new(dialer.clone()), dialer, observer, peers: RwLock::default() }
    }

    /// This node's latest epoch.
    pub fn own_epoch(&self) -> NodeEpoch {
        self.dialer.own_epoch()
    }

    /// Records that this node has joined as `epoch`. The map may have shown that epoch first, in
    /// which case the node has begun to dial itself, and stops.
    pub fn set_own_epoch(&self, epoch: NodeEpoch) {
        self.dialer.epoch.store(epoch.0, Relaxed);
        self.remove(|node| node == epoch);
    }

    /// The link to `node`, if it is up.
    pub fn link(&self, node: NodeEpoch) -> Option<Arc<PeerLink>> {
        self.peers.read().get(&node)?.link.clone()
    }

    /// Like [`Self::link`], but a peer that is not in the table is added. `connect` gets the peer's
    /// count of silent ticks, and starts the task that makes its link.
    pub(super) fn link_or_add(
        &self,
        node: NodeEpoch,
        connect: impl FnOnce(Arc<AtomicU32>) -> Option<Task<()>>,
    ) -> Option<Arc<PeerLink>> {
        if let Some(peer) = self.peers.read().get(&node) {
            return peer.link.clone();
        }
        if node != self.own_epoch() {
            self.peers.write().entry(node).or_insert_with(|| {
                let silent_ticks = Arc::<AtomicU32>::default();
                let _connection = connect(silent_ticks.clone());
                PeerEntry { silent_ticks, _connection, ..PeerEntry::default() }
            });
        }
        None
    }

    /// Adds the link to this node's own owner.
    pub(super) fn add_local(&self, link: Arc<PeerLink>) {
        self.peers
            .write()
            .insert(link.peer, PeerEntry { link: Some(link), ..PeerEntry::default() });
        self.notify(|observer| observer.on_peer_changed());
    }

    /// Records that the link to `node` has come up, or with `None` that it is down.
    pub(super) fn update(&self, node: NodeEpoch, link: Option<Arc<PeerLink>>, refused: bool) {
        let mut peers = self.peers.write();
        let Some(peer) = peers.get_mut(&node) else {
            return link.into_iter().for_each(|unwanted| unwanted.close());
        };
        peer.refused = refused;
        if link.is_some() {
            peer.linkless_ticks = 0;
        }
        let replaced = std::mem::replace(&mut peer.link, link);
        drop(peers);
        if let Some(replaced) = replaced {
            self.close(&replaced);
        }
        self.notify(|observer| observer.on_peer_changed());
    }

    /// Records that a tick has passed in vain attempts to open the link to `node`.
    pub(super) fn note_linkless_tick(&self, node: NodeEpoch, probe: ProbeStatus) {
        if let Some(peer) = self.peers.write().get_mut(&node) {
            peer.linkless_ticks = if probe.is_well() { peer.linkless_ticks + 1 } else { 0 };
        }
    }

    /// The link that stands in for the silent or jammed one to `node`, if there is one.
    pub fn tail_link(&self, node: NodeEpoch) -> Option<Arc<PeerLink>> {
        self.peers.read().get(&node)?.tail_link.clone()
    }

    pub fn has_tail_links(&self) -> bool {
        self.peers.read().values().any(|peer| peer.tail_link.is_some())
    }

    /// Records that a link for the tails has come up, or with `None` that it has ended. Then the
    /// tails have to subscribe again, if any has used it.
    pub(super) fn set_tail_link(&self, node: NodeEpoch, link: Option<Arc<PeerLink>>) {
        let is_up = link.is_some();
        let mut peers = self.peers.write();
        let Some(peer) = peers.get_mut(&node) else { return };
        let replaced = std::mem::replace(&mut peer.tail_link, link);
        drop(peers);
        match replaced {
            Some(replaced) if replaced.carries_tails() => self.close(&replaced),
            Some(unused) => unused.close(),
            None if is_up => self.notify(|observer| observer.on_peer_changed()),
            None => {}
        }
    }

    /// Forgets some peers, and closes their links.
    pub fn remove(&self, is_unwanted: impl Fn(NodeEpoch) -> bool) {
        let removed: Vec<_> =
            self.peers.write().extract_if(.., |&node, _| is_unwanted(node)).collect();
        let links = removed.into_iter().flat_map(|(_, peer)| [peer.link, peer.tail_link]);
        links.flatten().for_each(|link| self.close(&link));
    }

    fn close(&self, link: &PeerLink) {
        link.close();
        self.dialer.context.owner_progress.note_closed_link(link.peer, link.durable_prefix());
        self.notify(|observer| observer.on_link_lost(link.peer));
    }

    fn notify(&self, event: impl FnOnce(&dyn LinkObserver)) {
        if let Some(observer) = self.observer.upgrade() {
            event(&*observer);
        }
    }

    /// The number of peers, whether or not their links are up.
    pub(super) fn count(&self) -> usize {
        self.peers.read().len()
    }

    /// The links that are up.
    pub fn links(&self) -> Vec<Arc<PeerLink>> {
        self.peers.read().values().filter_map(|peer| peer.link.clone()).collect()
    }

    /// The peers to which calls can be sent just now.
    pub fn ready_peers(&self) -> Vec<NodeEpoch> {
        self.links().iter().filter(|link| link.is_ready()).map(|link| link.peer).collect()
    }

    /// The peers at whose address nobody listens, or another node does.
    pub fn refused(&self) -> BTreeSet<NodeEpoch> {
        self.peers.read().iter().filter(|(_, peer)| peer.refused).map(|(&node, _)| node).collect()
    }

    /// Those of the nearest neighbours that refuse connections.
    pub fn refused_neighbours(&self, map: &ClusterMap) -> Vec<NodeEpoch> {
        let refused = self.refused();
        if refused.is_empty() {
            return Vec::new();
        }
        let nearest = self.neighbours(map).take(NEAREST_NEIGHBOURS);
        nearest.filter(|node| refused.contains(node)).collect()
    }

    /// The peers that have answered neither on their link nor to a probe for the unreachable timeout.
    /// A peer that refuses connections is most likely dead, so it is left out until its missing
    /// heartbeats would have shown that.
    pub fn unreachable(&self, map: &ClusterMap) -> Vec<NodeEpoch> {
        let death_shows_after = failure_detector::dead_after(map) * 2;
        let death_ticks = death_shows_after.div_duration_f64(PEER_TICK) as u32;
        self.silent_peers(|peer, ticks| {
            ticks >= UNREACHABLE_AFTER_TICKS && (!peer.refused || ticks >= death_ticks)
        })
    }

    /// The peers that have been silent for half the unreachable timeout. They are reported early, so
    /// that when a partition cuts off several, the failure detector sees all of them before it picks
    /// a node to blame.
    pub fn suspected(&self) -> Vec<NodeEpoch> {
        self.silent_peers(|peer, ticks| !peer.refused && ticks >= SUSPECTED_AFTER_TICKS)
    }

    /// Whether this node has peers, and can reach none of them.
    pub(super) fn reaches_nobody(&self, map: &ClusterMap) -> bool {
        let others = self.count_others();
        others > 0 && self.unreachable(map).len() >= others
    }

    /// Whether at least half of the nodes in the table are unreachable, this one being among the rest. A peer that
    /// refuses connections is among those too, since it shows that the network works.
    pub(super) fn has_lost_half(&self) -> bool {
        let lost =
            self.silent_peers(|peer, ticks| !peer.refused && ticks >= UNREACHABLE_AFTER_TICKS);
        2 * lost.len() > self.count_others()
    }

    /// Whether some live node owns shards, and all that do are unreachable.
    pub(super) fn reaches_no_owner(&self, map: &ClusterMap) -> bool {
        has_every_live_owner(&self.unreachable(map), map)
    }

    /// The first sign of that: the links to all of those nodes have been silent for long enough to be probed.
    pub fn is_losing_every_owner(&self, map: &ClusterMap) -> bool {
        has_every_live_owner(&self.silent_peers(|_, ticks| ticks >= PROBE_AFTER_TICKS), map)
    }

    fn count_others(&self) -> usize {
        self.peers.read().keys().filter(|&&node| node != self.own_epoch()).count()
    }

    /// Whether `node` has refused a connection, or failed its probe for half the unreachable timeout.
    pub fn seems_gone(&self, node: NodeEpoch) -> bool {
        self.peers.read().get(&node).is_some_and(|peer| peer.refused)
            || self.prober.status(node).silent_ticks >= SUSPECTED_AFTER_TICKS
    }

    /// The peers that pass `test`, which gets the ticks for which each has been silent. Once a peer
    /// is being probed, only the ticks in which the probe fails too are counted. A probe excuses a peer
    /// that is busy or slow, but not one to which no link can be opened, since that peer serves this node nothing.
    fn silent_peers(&self, test: impl Fn(&PeerEntry, u32) -> bool) -> Vec<NodeEpoch> {
        let ticks = |node, peer: &PeerEntry| match peer.silent_ticks.load(Relaxed) {
            on_link if peer.refused || on_link <= PROBE_AFTER_TICKS => on_link,
            on_link if peer.linkless_ticks >= LINKLESS_AFTER_TICKS => on_link,
            on_link => on_link.min(PROBE_AFTER_TICKS + self.prober.status(node).silent_ticks),
        };
        let peers = self.peers.read();
        let silent = peers.iter().filter(|&(&node, peer)| test(peer, ticks(node, peer)));
        silent.map(|(&node, _)| node).collect()
    }

    /// Whether every neighbour has answered, refused, or been silent for the unreachable timeout.
    pub fn has_tried_neighbours(&self, map: &ClusterMap) -> bool {
        let peers = self.peers.read();
        let was_tried = |peer: &PeerEntry| {
            peer.link.is_some()
                || peer.refused
                || peer.silent_ticks.load(Relaxed) >= UNREACHABLE_AFTER_TICKS
        };
        self.neighbours(map).all(|node| peers.get(&node).is_some_and(was_tried))
    }

    /// The peers to which this node keeps links even when it has no calls for them.
    pub(super) fn standing_peers(&self, map: &ClusterMap) -> BTreeSet<NodeEpoch> {
        let mut peers = BTreeSet::new();
        for writer in map.shards().iter().filter_map(Shard::destination) {
            peers.insert(writer);
            if peers.len() > MOST_LINKED_WRITERS {
                peers.clear();
                break;
            }
        }
        peers.retain(|&writer| map.is_live(writer));
        peers.extend(self.neighbours(map));
        peers
    }

    /// This node's neighbours, the nearest first.
    fn neighbours(&self, map: &ClusterMap) -> impl Iterator<Item = NodeEpoch> {
        let own = self.own_epoch();
        let ring = map.members.range(NodeEpoch(own.0 + 1)..).chain(map.members.range(..own));
        ring.filter(|(_, member)| !member.sealed).map(|(&node, _)| node).take(NEIGHBOURS)
    }
}

fn has_every_live_owner(peers: &[NodeEpoch], map: &ClusterMap) -> bool {
    let owners = map.shards().iter().filter_map(Shard::owner);
    let mut live = owners.filter(|&owner| map.is_live(owner)).peekable();
    live.peek().is_some() && live.all(|owner| peers.contains(&owner))
}
