//! Links that can be cut: every node reaches its peers, SQL and the store through proxies.
//!
//! A cut is a black hole, not a reset. Bytes stop, both ends wait, and what was held arrives when
//! the link heals, as it would after TCP's retransmissions.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::admin::Admin;
use super::port::Port;
use super::proxy::{Proxy, connect, forward};

/// How long an unknown caller is held while nothing is cut. A node that demands tokens shows its epoch only
/// once a link has brought it the tenants' settings, and it gives up each handshake after 2 s.
const UNKNOWN_CALLER_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Link {
    Peers,
    Sql,
    Store,
}

/// Which bytes a cut stops, as the node sees them, whoever opened the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Both,
    /// The node hears the others, but is not heard.
    Outbound,
    /// The node is heard, so its requests take effect, but it hears nothing.
    Inbound,
}

/// Nodes are numbered in the order in which they are attached.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    cuts: watch::Sender<HashSet<(usize, Link, Direction)>>,
    admin: Admin,
    admin_urls: Mutex<Vec<String>>,
    /// By the address that each advertises to its peers.
    nodes_by_address: Mutex<HashMap<String, usize>>,
    nodes_by_epoch: Mutex<HashMap<u64, usize>>,
}

/// One node's ways in and out.
pub struct Proxies {
    network: Network,
    node: usize,
    peer_listener: SocketAddr,
    peer_port: Port,
    sql: (Proxy, Port),
    store: (Proxy, Port),
}

/// A connection, and the node at each end that is one.
#[derive(Clone, Copy)]
struct Ends {
    link: Link,
    caller: ProxyCaller,
    callee: Option<usize>,
}

/// The node that has opened a connection. A peer is known only by the epoch in its greeting.
#[derive(Clone, Copy)]
enum ProxyCaller {
    Node(usize),
    Epoch(u64),
}

impl Network {
    pub fn new(admin: Admin) -> Self {
        Self(Arc::new(Shared {
            cuts: watch::Sender::default(),
            admin,
            admin_urls: Mutex::default(),
            nodes_by_address: Mutex::default(),
            nodes_by_epoch: Mutex::default(),
        }))
    }

    pub fn attach(
        &self,
        admin_url: String,
        peer_listener: SocketAddr,
        sql: SocketAddr,
        store: SocketAddr,
    ) -> Result<Proxies> {
        let mut admin_urls = self.0.admin_urls.lock();
        let node = admin_urls.len();
        let way_out = |link, target| {
            let (network, port) = (self.clone(), Port::claim()?);
            let ends = Ends { link, caller: ProxyCaller::Node(node), callee: None };
            let relay = move |socket| network.clone().relay(ends, Vec::new(), socket, target);
            anyhow::Ok((Proxy::open(port.address(), relay)?, port))
        };
        let (sql, store) = (way_out(Link::Sql, sql)?, way_out(Link::Store, store)?);
        let peer_port = Port::claim()?;
        self.0.nodes_by_address.lock().insert(peer_port.address().to_string(), node);
        admin_urls.push(admin_url);
        Ok(Proxies { network: self.clone(), node, peer_listener, peer_port, sql, store })
    }

    pub fn cut(&self, node: usize, link: Link, direction: Direction) {
        self.0.cuts.send_modify(|cuts| _ = cuts.insert((node, link, direction)));
    }

    pub fn heal(&self, node: usize) {
        self.0.cuts.send_modify(|cuts| cuts.retain(|cut| cut.0 != node));
    }

    pub fn is_cut(&self, node: usize) -> bool {
        self.0.cuts.borrow().iter().any(|cut| cut.0 == node)
    }

    /// Waits until bytes can pass over `link` from one end to the other.
    async fn passable(&self, link: Link, from: Option<usize>, to: Option<usize>) {
        let stops = |&(node, cut_link, direction): &(usize, Link, Direction)| {
            cut_link == link
                && (from == Some(node) && direction != Direction::Inbound
                    || to == Some(node) && direction != Direction::Outbound)
        };
        drop(self.0.cuts.subscribe().wait_for(|cuts| !cuts.iter().any(stops)).await);
    }

    /// Joins `socket` to `target`. `opening` is what has been read from `socket` already.
    async fn relay(
        self,
        Ends { link, caller, callee }: Ends,
        opening: Vec<u8>,
        mut socket: TcpStream,
        target: SocketAddr,
    ) -> io::Result<()> {
        let caller = || match caller {
            ProxyCaller::Node(node) => Some(node),
            ProxyCaller::Epoch(epoch) => self.0.nodes_by_epoch.lock().get(&epoch).copied(),
        };
        let there = || self.passable(link, caller(), callee);
        let back = || self.passable(link, callee, caller());
        there().await;
        let Ok(mut target) = connect(target).await else {
            back().await;
            return socket.set_zero_linger();
        };
        let ((from_caller, to_caller), (from_callee, to_callee)) = (socket.split(), target.split());
        tokio::join!(
            forward(opening.as_slice().chain(from_caller), to_callee, there),
            forward(from_callee, to_caller, back),
        );
        Ok(())
    }

    async fn relay_peer(
        self,
        callee: usize,
        mut socket: TcpStream,
        target: SocketAddr,
    ) -> io::Result<()> {
        // A peer connection opens with a magic number and the caller's node epoch.
        let (magic, epoch) = (socket.read_u64().await?, socket.read_u64().await?);
        // A node that has yet to join has no epoch, so its link could never be cut. It will dial again.
        if epoch == 0 && magic.to_be_bytes().starts_with(b"freshet") {
            return Ok(());
        }
        let opening = [magic.to_be_bytes(), epoch.to_be_bytes()].concat();
        let asked = tokio::time::timeout(UNKNOWN_CALLER_WAIT, self.node_with_epoch(epoch)).await;
        if asked.is_err() && !self.0.cuts.borrow().is_empty() {
            self.node_with_epoch(epoch).await;
        }
        let ends =
            Ends { link: Link::Peers, caller: ProxyCaller::Epoch(epoch), callee: Some(callee) };
        // A joining node shows its epoch only once a peer has answered it, so the search goes on.
        let search = async {
            while self.node_with_epoch(epoch).await.is_none() {}
            std::future::pending().await
        };
        tokio::select! {
            outcome = self.clone().relay(ends, opening, socket, target) => outcome,
            never = search => never,
        }
    }

    /// A node dials before it shows its epoch, and a link whose caller is unknown escapes its cuts.
    async fn node_with_epoch(&self, epoch: u64) -> Option<usize> {
        for _ in 0..40 {
            if let Some(node) = self.ask_for_epoch(epoch).await {
                return Some(node);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        None
    }

    /// Asks all nodes at once, because some may be paused. The caller knows its own epoch, but may not
    /// answer while it is cut off. The others know it by its address.
    async fn ask_for_epoch(&self, epoch: u64) -> Option<usize> {
        let Shared { admin, admin_urls, nodes_by_address, nodes_by_epoch, .. } = &*self.0;
        let known = || nodes_by_epoch.lock().get(&epoch).copied();
        let ask = |(node, url): (usize, String)| async move { (node, admin.view(&url).await) };
        let urls = admin_urls.lock().clone();
        let mut answers: FuturesUnordered<_> = urls.into_iter().enumerate().map(ask).collect();
        while known().is_none() {
            if let (node, Ok(view)) = answers.next().await? {
                let addresses = nodes_by_address.lock();
                let members = (view.nodes.iter())
                    .filter_map(|it| Some((it.epoch, *addresses.get(&it.peer_address)?)));
                nodes_by_epoch.lock().extend(members.chain(view.node_epoch.map(|it| (it, node))));
            }
        }
        known()
    }
}

impl Proxies {
    pub fn sql(&self) -> SocketAddr {
        self.sql.0.address()
    }

    pub fn store(&self) -> SocketAddr {
        self.store.0.address()
    }

    /// Opens the address that the node advertises to its peers.
    pub fn open_to_peers(&self) -> Result<Proxy> {
        let (network, node, target) = (self.network.clone(), self.node, self.peer_listener);
        Proxy::open(self.peer_port.address(), move |socket| {
            network.clone().relay_peer(node, socket, target)
        })
    }
}

#[cfg(test)]
mod tests;
