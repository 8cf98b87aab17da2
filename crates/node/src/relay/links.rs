//! This node's links to owners: which there are, and what their state says of the peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, failure_detector};
use freshet_host::{Network, Task, ThreadPool};
use parking_lot::RwLock;
use tokio::sync::mpsc;

use super::Relay;
use super::dial::{PROBED, UNREACHABLE};
use super::link::Link;
use super::prober::{Prober, TICK};
use crate::context::NodeContext;
use crate::owner::Owner;
use crate::peer::handshake::Dialer;

/// A node keeps links to this many successors, so that a death is noticed in an idle cluster too.
const NEIGHBOURS: usize = 4;
/// It looks into the deaths of only this many at once, since a look is a survey of every node.
const WARDS: usize = 2;
const RESPONSES_AT_ONCE: usize = 1024;

pub(crate) struct Links {
    pub(super) dialer: Arc<Dialer>,
    pub prober: Prober,
    peers: RwLock<BTreeMap<NodeEpoch, Peer>>,
}

#[derive(Default)]
struct Peer {
    link: Option<Arc<Link>>,
    refused: bool,
    /// Ticks for which the peer has been wanted and silent, over all connections.
    silent: Arc<AtomicU32>,
    _dialer: Option<Task<()>>,
}

impl Links {
    pub fn new(context: Arc<NodeContext>, network: Arc<dyn Network>) -> Self {
        let dialer = Arc::new(Dialer::new(context, network));
        Self { prober: Prober::new(dialer.clone()), dialer, peers: RwLock::default() }
    }

    pub fn own_epoch(&self) -> NodeEpoch {
        NodeEpoch(self.dialer.epoch.load(Relaxed))
    }

    pub fn set_own_epoch(&self, epoch: NodeEpoch) {
        self.dialer.epoch.store(epoch.0, Relaxed);
    }

    pub fn get(&self, node: NodeEpoch) -> Option<Arc<Link>> {
        self.peers.read().get(&node)?.link.clone()
    }

    /// Of the peers that are wanted, whether or not their links are up.
    pub(super) fn count(&self) -> usize {
        self.peers.read().len()
    }

    pub fn open(&self) -> Vec<Arc<Link>> {
        self.peers.read().values().filter_map(|peer| peer.link.clone()).collect()
    }

    /// The peers to which calls can go just now.
    pub fn lively(&self) -> Vec<NodeEpoch> {
        self.open().iter().filter(|link| link.is_lively()).map(|link| link.peer).collect()
    }

    /// Peers at whose address nobody listens, or somebody else does.
    pub fn refused(&self) -> BTreeSet<NodeEpoch> {
        self.peers.read().iter().filter(|(_, peer)| peer.refused).map(|(&node, _)| node).collect()
    }

    /// Those of them whose death this node is among the first to look into.
    pub fn refused_wards(&self, map: &ClusterMap) -> Vec<NodeEpoch> {
        let refused = self.refused();
        if refused.is_empty() {
            return Vec::new();
        }
        self.neighbours(map).take(WARDS).filter(|node| refused.contains(node)).collect()
    }

    /// Peers that have answered neither on their link nor to a probe for the unreachable timeout.
    /// One that refuses connections is most likely dead, and is left out until that would have shown.
    pub fn unreachable(&self, map: &ClusterMap) -> Vec<NodeEpoch> {
        let doubt = (failure_detector::dead_after(map) * 2).div_duration_f64(TICK) as u32;
        self.silent_peers(|peer, ticks| ticks >= UNREACHABLE && (!peer.refused || ticks >= doubt))
    }

    /// Peers that have been silent for half the unreachable timeout. They are reported early, so that
    /// when a partition cuts off several, the failure detector sees all of them before it picks a
    /// node to blame.
    pub fn doubted(&self) -> Vec<NodeEpoch> {
        self.silent_peers(|peer, ticks| !peer.refused && ticks >= UNREACHABLE / 2)
    }

    /// Whether this node has peers, and can reach none of them.
    pub fn reaches_nobody(&self, map: &ClusterMap) -> bool {
        let others = self.peers.read().keys().filter(|&&node| node != self.own_epoch()).count();
        others > 0 && self.unreachable(map).len() >= others
    }

    /// Whether `node` has refused a connection, or failed its probe for half the unreachable timeout.
    pub fn seems_gone(&self, node: NodeEpoch) -> bool {
        self.peers.read().get(&node).is_some_and(|peer| peer.refused)
            || self.prober.finding(node).silent >= UNREACHABLE / 2
    }

    /// The peers that `pick` chooses, given the ticks for which nothing has been heard of each.
    fn silent_peers(&self, pick: impl Fn(&Peer, u32) -> bool) -> Vec<NodeEpoch> {
        let ticks = |node, peer: &Peer| match peer.silent.load(Relaxed) {
            on_link if peer.refused || on_link <= PROBED => on_link,
            on_link => on_link.min(PROBED + self.prober.finding(node).silent),
        };
        let peers = self.peers.read();
        let picked = peers.iter().filter(|&(&node, peer)| pick(peer, ticks(node, peer)));
        picked.map(|(&node, _)| node).collect()
    }

    /// Whether every neighbour has either answered or been reported.
    pub fn has_tried_neighbours(&self, map: &ClusterMap) -> bool {
        let peers = self.peers.read();
        let tried =
            |p: &Peer| p.link.is_some() || p.refused || p.silent.load(Relaxed) >= UNREACHABLE;
        self.neighbours(map).all(|node| peers.get(&node).is_some_and(tried))
    }

    pub(super) fn neighbours(&self, map: &ClusterMap) -> impl Iterator<Item = NodeEpoch> {
        let own = self.own_epoch();
        let ring = map.members.range(NodeEpoch(own.0 + 1)..).chain(map.members.range(..own));
        ring.filter(|(_, member)| !member.sealed).map(|(&node, _)| node).take(NEIGHBOURS)
    }
}

impl Relay {
    /// The link to `node`, if it is up. If not, it is on its way.
    pub fn link(self: &Arc<Self>, node: NodeEpoch) -> Option<Arc<Link>> {
        if let Some(peer) = self.links.peers.read().get(&node) {
            return peer.link.clone();
        }
        if node != self.links.own_epoch() {
            self.links.peers.write().entry(node).or_insert_with(|| {
                let silent = Arc::<AtomicU32>::default();
                let dialer = self
                    .context
                    .host
                    .spawn(ThreadPool::Requests, self.clone().dial(node, silent.clone()));
                Peer { silent, _dialer: Some(dialer), ..Peer::default() }
            });
        }
        None
    }

    /// Drops the links to nodes that are no longer live, and makes those to new neighbours.
    pub fn follow_members(self: &Arc<Self>, map: &ClusterMap) {
        let own = self.links.own_epoch();
        self.drop_links(|node| !map.is_live(node) && node.0 <= map.position.0 && node != own);
        self.links.neighbours(map).for_each(|node| drop(self.link(node)));
    }

    pub fn drop_links(&self, unwanted: impl Fn(NodeEpoch) -> bool) {
        let dropped: Vec<_> =
            self.links.peers.write().extract_if(.., |&node, _| unwanted(node)).collect();
        dropped.into_iter().filter_map(|(_, peer)| peer.link).for_each(|link| self.lose(&link));
    }

    /// Links the relay to this node's own owner, until this is dropped.
    pub async fn link_locally(self: &Arc<Self>, owner: Arc<Owner>) {
        struct Unlink<'a>(&'a Relay, NodeEpoch);
        impl Drop for Unlink<'_> {
            fn drop(&mut self) {
                self.0.drop_links(|node| node == self.1);
            }
        }
        let (sender, mut responses) = mpsc::unbounded_channel();
        let link = Link::local(owner, sender);
        let _unlink = Unlink(self, link.peer);
        self.links
            .peers
            .write()
            .insert(link.peer, Peer { link: Some(link.clone()), ..Peer::default() });
        self.stir();
        // Taken one by one, a turn would answer only 128, and a flood lets more than that in.
        let mut taken = Vec::new();
        while responses.recv_many(&mut taken, RESPONSES_AT_ONCE).await > 0 {
            taken.drain(..).for_each(|response| self.receive(&link, response));
        }
    }

    fn lose(&self, link: &Link) {
        link.close();
        self.reset_readers_of(link.peer);
        self.stir();
    }

    pub(super) fn update_peer(&self, node: NodeEpoch, link: Option<Arc<Link>>, refused: bool) {
        let mut peers = self.links.peers.write();
        let Some(peer) = peers.get_mut(&node) else {
            return link.inspect(|l| l.close()).map_or((), drop);
        };
        peer.refused = refused;
        let lost = std::mem::replace(&mut peer.link, link);
        drop(peers);
        lost.inspect(|link| self.lose(link));
        self.stir();
    }
}
