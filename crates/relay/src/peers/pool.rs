//! The pool of links to owners: it makes each link when it is first needed.

use std::sync::{Arc, OnceLock, Weak};

use freshet_core::NodeEpoch;
use freshet_core::cluster::ClusterMap;
use freshet_host::{Network, Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_peer::KeyedUpdates;
use freshet_peer::LocalOwner;
use freshet_peer::OwnRelay;
use freshet_peer::handshake::Dialer;
use tokio::sync::mpsc;

use super::connection::PeerConnection;
use super::link::{LinkObserver, PeerLink, ResponseRelay};
use super::table::PeerTable;

/// How many of the local owner's responses are received at a time. Tokio makes a task yield after
/// 128 receives, so receiving them singly would fall behind a flood of calls.
const LOCAL_RESPONSE_BATCH: usize = 1024;

pub struct PeerPool {
    context: Arc<NodeContext>,
    pub table: Arc<PeerTable>,
}

/// Removes the link to the local owner when it is dropped.
struct LocalLinkGuard<'a> {
    table: &'a PeerTable,
    epoch: NodeEpoch,
}

impl Drop for LocalLinkGuard<'_> {
    fn drop(&mut self) {
        self.table.remove(|node| node == self.epoch);
    }
}

impl PeerPool {
    pub fn new(
        context: Arc<NodeContext>,
        network: Arc<dyn Network>,
        observer: Weak<dyn LinkObserver>,
    ) -> Self {
        let dialer = Arc::new(Dialer::new(context.clone(), network));
        Self { context, table: Arc::new(PeerTable::new(dialer, observer)) }
    }

    /// The link to `node`, if calls can be sent on it now. If there is no link, one is on its way.
    pub fn ready_link(&self, node: NodeEpoch) -> Option<Arc<PeerLink>> {
        self.link_or_dial(node).filter(|link| link.is_ready())
    }

    /// Closes the links to nodes that are no longer live, and dials new neighbours and writers.
    pub fn apply_map(&self, map: &ClusterMap) {
        let own_epoch = self.table.own_epoch();
        // An epoch beyond the map's position has joined since this map was made.
        self.table
            .remove(|node| !map.is_live(node) && node.0 <= map.position.0 && node != own_epoch);
        for peer in self.table.standing_peers(map) {
            self.link_or_dial(peer);
        }
    }

    /// Links the relay to this node's own owner, until the future is dropped.
    pub async fn run_local_link(&self, owner: Arc<dyn LocalOwner>) {
        let Some(observer) = self.table.observer.upgrade() else { return };
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let own_link = Arc::new(OnceLock::<Weak<PeerLink>>::new());
        let (update_channels, _deliverers): (_, Vec<_>) = (0..self.context.config.threads)
            .map(|_| self.spawn_deliverer(observer.clone()))
            .unzip();
        let relay = OwnRelay::new(sender, update_channels, {
            let (observer, link) = (self.table.observer.clone(), own_link.clone());
            move |answers| {
                if let Some((observer, link)) =
                    observer.upgrade().zip(link.get().and_then(Weak::upgrade))
                {
                    observer.on_answers(&link, answers);
                }
            }
        });
        let link = PeerLink::local(owner, relay.clone());
        own_link.get_or_init(|| Arc::downgrade(&link));
        let _guard = LocalLinkGuard { table: &self.table, epoch: link.peer };
        self.table.add_local(link.clone());
        let mut responses = Vec::new();
        while receiver.recv_many(&mut responses, LOCAL_RESPONSE_BATCH).await > 0 {
            let refusals = responses.iter().filter(|it| it.turns_call_away()).count();
            let mut passing = ResponseRelay::new(&*observer, &link);
            responses.drain(..).for_each(|response| passing.pass(response));
            passing.flush();
            relay.note_refusals_received(refusals);
        }
    }

    /// Starts a task that hands the local owner's updates to their readers. The WAL's writer does not do
    /// that itself, since a stream with a crowd of readers would delay its next batch.
    fn spawn_deliverer(
        &self,
        observer: Arc<dyn LinkObserver>,
    ) -> (mpsc::UnboundedSender<KeyedUpdates>, Task<()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let deliver = async move {
            while let Some(updates) = receiver.recv().await {
                observer.on_own_updates(updates);
            }
        };
        (sender, self.context.host.spawn(ThreadPool::Requests, deliver))
    }

    fn link_or_dial(&self, node: NodeEpoch) -> Option<Arc<PeerLink>> {
        self.table.link_or_add(node, |silent_ticks| {
            let connection = PeerConnection {
                context: self.context.clone(),
                table: self.table.clone(),
                observer: self.table.observer.upgrade()?,
                node,
                silent_ticks,
            };
            Some(self.context.host.spawn(ThreadPool::Requests, connection.run()))
        })
    }
}
