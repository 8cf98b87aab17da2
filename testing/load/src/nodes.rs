//! One worker's connections to the nodes, and which of the nodes are answering.
//!
//! A node that falls silent is probed, and if the probe goes unanswered too, its connections are
//! cut, which fails everything that was waiting on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_client::Token;

use http::uri::Authority;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::{Mutex, Notify};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use crate::balancer::Backend;
use crate::channel::{self, Body, Channel, Connections};
use crate::{ClientKind, Http, Plan, Setback};

const PROBE_AFTER_SILENCE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a probe's, so that a frozen node is found out by the probe.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The most HTTP/1.1 connections that a load's stock producers keep. A scenario has two loads, and
/// a process may often open only 20,000 files.
const HTTP1_POOL: usize = 4_096;

/// Which of a node's connections a request goes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Those of the plan's version of HTTP. Another is opened whenever all are full.
    Usual,
    /// A bounded pool of HTTP/1.1 connections. What finds it full goes the usual way, since a wait
    /// for the generator's own pool would be counted against the server.
    Http1,
    /// One that carries only probes, and so is not held up when the node makes a client wait.
    Probe,
}

/// The nodes that requests may go to.
pub struct Nodes {
    all: RefCell<Vec<Rc<Node>>>,
    /// Where the clients of some nodes have gone instead, if they [follow `GOAWAY`](Plan::follows_goaway).
    moved: Option<RefCell<BTreeMap<usize, usize>>>,
    http: Http,
    client_kind: ClientKind,
    connections: Connections,
    /// Each connection draws one.
    authorizations: Rc<[HeaderValue]>,
    /// This worker's part of [`HTTP1_POOL`].
    http1_pool: usize,
}

impl Nodes {
    pub fn new(plan: &Plan, client_kind: ClientKind, token: Option<&Token>) -> Self {
        let authorizations = match plan.connections.small_client_requests {
            Some(_) => plan.tokens.iter().map(Token::header).collect(),
            None => token.into_iter().map(Token::header).collect(),
        };
        let http1_pool = HTTP1_POOL / plan.workers;
        let moved = plan.follows_goaway.then(RefCell::default);
        Self {
            all: RefCell::default(),
            moved,
            http: plan.http,
            client_kind,
            connections: plan.connections.clone(),
            authorizations,
            http1_pool,
        }
    }

    /// Sends later requests to these nodes. Requests under way carry on where they are.
    pub fn replace(&self, backends: &[Backend]) {
        let old = self.all.take();
        let node = |Backend { address, is_ready }: &Backend| {
            let kept = old.iter().find(|node| node.address == *address).cloned();
            let node = kept.unwrap_or_else(|| Node::watched(address.clone(), self));
            node.http1_limit.set(self.http1_pool.div_ceil(backends.len()));
            node.is_ready.set(*is_ready);
            node
        };
        self.all.replace(backends.iter().map(node).collect());
    }

    pub fn count(&self) -> usize {
        self.all.borrow().len()
    }

    /// The `preferred` node if it is in service, or else another. If every node fails its health
    /// check, they are used regardless, as load balancers do.
    pub fn pick(&self, preferred: usize) -> Option<Rc<Node>> {
        let preferred = self.after_moves(preferred);
        self.pick_among(preferred, Node::is_in_service)
            .or_else(|| self.pick_among(preferred, |node| node.answering.get()))
    }

    /// The `preferred` node if it is in service, or else one at random.
    pub fn pick_or_any(&self, preferred: usize) -> Option<Rc<Node>> {
        let nodes = self.all.borrow();
        let serving = || nodes.iter().filter(|node| node.is_in_service()).choose(&mut rand::rng());
        Some(&nodes[preferred % nodes.len()])
            .filter(|it| it.is_in_service())
            .or_else(serving)
            .cloned()
    }

    fn pick_among(&self, preferred: usize, is_eligible: fn(&Node) -> bool) -> Option<Rc<Node>> {
        let nodes = self.all.borrow();
        let (before, from) = nodes.split_at(preferred % nodes.len());
        if is_eligible(&from[0]) {
            return Some(from[0].clone());
        }
        let mut eligible = from.iter().chain(before).filter(|node| is_eligible(node));
        eligible.nth(self.client_kind.substitute(preferred, eligible.clone().count())).cloned()
    }

    /// The node that the clients of `preferred` are connected to. A balancer gives each new connection to a node at
    /// random, which may be the node that has closed the last one.
    fn after_moves(&self, preferred: usize) -> usize {
        let Some(moved) = &self.moved else { return preferred };
        let (nodes, mut moved) = (self.all.borrow(), moved.borrow_mut());
        for (closer, _) in
            nodes.iter().enumerate().filter(|(_, it)| it.pool(Route::Usual).was_closed.take())
        {
            for first in 0..nodes.len() {
                if *moved.get(&first).unwrap_or(&first) == closer {
                    moved.insert(first, rand::random_range(0..nodes.len()));
                }
            }
        }
        *moved.get(&(preferred % nodes.len())).unwrap_or(&preferred)
    }

    /// Whether `node` is out of service, while some other node is not.
    pub fn is_ejected(&self, node: &Node) -> bool {
        !node.is_in_service() && self.all.borrow().iter().any(|other| other.is_in_service())
    }
}

pub struct Node {
    address: Authority,
    settings: Connections,
    authorizations: Rc<[HeaderValue]>,
    /// What the balancer's health check says.
    is_ready: Cell<bool>,
    answering: Cell<bool>,
    heard_lately: Cell<bool>,
    /// One for each [`Route`].
    pools: [Pool; 3],
    http1_limit: Cell<usize>,
    connections: RefCell<JoinSet<()>>,
}

/// The channels of one route to one node.
struct Pool {
    http: Http,
    idle: RefCell<Vec<Channel>>,
    /// How many requests hold a channel, or are waiting for a new one.
    leases: Cell<usize>,
    /// Held while connecting, so that a burst opens only the connections that it needs. Nothing queues for it:
    /// each waiter would be woken only by the one before it, and a busy worker needs a minute for thousands.
    connecting: Mutex<()>,
    /// Wakes all requests that have waited for an attempt to connect, once that has ended.
    attempt_ended: Notify,
    /// Whether a request has had to connect again, because the node had closed a connection.
    was_closed: Cell<bool>,
}

impl Pool {
    fn new(http: Http) -> Self {
        Self {
            http,
            idle: RefCell::default(),
            leases: Cell::new(0),
            connecting: Mutex::new(()),
            attempt_ended: Notify::new(),
            was_closed: Cell::new(false),
        }
    }

    async fn idle_channel(&self) -> Option<Channel> {
        loop {
            let mut channel = self.idle.borrow_mut().pop()?;
            if channel.usable().await {
                return Some(channel);
            }
            self.was_closed.update(|was_closed| was_closed || self.idle.borrow().is_empty());
        }
    }
}

impl Node {
    fn watched(address: Authority, nodes: &Nodes) -> Rc<Self> {
        let node = Rc::new(Self {
            address,
            settings: nodes.connections.clone(),
            authorizations: nodes.authorizations.clone(),
            is_ready: Cell::new(true),
            answering: Cell::new(true),
            heard_lately: Cell::new(false),
            pools: [nodes.http, Http::V1, nodes.http].map(Pool::new),
            http1_limit: Cell::new(0),
            connections: RefCell::default(),
        });
        let route = if nodes.client_kind.queues() { Route::Probe } else { Route::Usual };
        spawn_local(watch(Rc::downgrade(&node), route));
        node
    }

    fn is_in_service(&self) -> bool {
        self.answering.get() && self.is_ready.get()
    }

    fn pool(&self, route: Route) -> &Pool {
        &self.pools[route as usize]
    }

    pub async fn send(
        self: Rc<Self>,
        route: Route,
        request: Request<Bytes>,
    ) -> Result<Reply, Setback> {
        let is_full =
            route == Route::Http1 && self.pool(route).leases.get() >= self.http1_limit.get();
        let was_answering = self.answering.get();
        let mut lease = Lease::new(self, if is_full { Route::Usual } else { route });
        lease.channel = lease.node.pool(lease.route).idle_channel().await;
        if lease.channel.is_none() {
            // In a task of its own, so that a request that times out does not end a connection
            // attempt for which others are waiting.
            lease = spawn_local(lease.with_new_channel(was_answering))
                .await
                .map_err(|_| Setback::Unsent)??;
        }
        let Lease { channel, node, .. } = &mut lease;

        let sending = channel.as_mut().expect("just leased").send(&node.address, request);
        let (head, body) = sending.await.inspect_err(|_| *channel = None)?.into_parts();
        node.heard_lately.set(true);
        Ok(Reply { status: head.status, headers: head.headers, body, lease })
    }

    /// Fails if the node `was_answering` when the request began, and has been given up since. Such
    /// requests would otherwise take turns at waiting out a connection attempt.
    async fn new_channel(&self, pool: &Pool, was_answering: bool) -> Result<Channel, Setback> {
        loop {
            if was_answering && !self.answering.get() {
                return Err(Setback::Unsent);
            }
            if let Some(channel) = pool.idle_channel().await {
                return Ok(channel);
            }
            // An HTTP/1.1 connection serves only the request that opens it, so none waits for another.
            if pool.http == Http::V1 {
                return self.connect(pool).await;
            }
            let Ok(_turn) = pool.connecting.try_lock() else {
                pool.attempt_ended.notified().await;
                continue;
            };
            let channel = self.connect(pool).await;
            pool.attempt_ended.notify_waiters();
            return channel;
        }
    }

    /// Opens a connection. Returns one of its channels, and adds the others to the `pool`.
    async fn connect(&self, pool: &Pool) -> Result<Channel, Setback> {
        let Ok(Ok((mut channels, connection))) =
            timeout(CONNECT_TIMEOUT, channel::connect(&self.address, pool.http, &self.settings))
                .await
        else {
            self.answering.set(false);
            return Err(Setback::Unsent);
        };
        let mut connections = self.connections.borrow_mut();
        while connections.try_join_next().is_some() {}
        connections.spawn_local(connection);
        let authorization = self.authorizations.choose(&mut rand::rng());
        channels.iter_mut().for_each(|channel| channel.authorization = authorization.cloned());
        let channel = channels.pop().ok_or(Setback::Unsent);
        pool.idle.borrow_mut().append(&mut channels);
        channel
    }
}

async fn watch(node: Weak<Node>, route: Route) {
    loop {
        sleep(PROBE_AFTER_SILENCE).await;
        let Some(node) = node.upgrade() else { return };
        if node.heard_lately.take() && node.answering.get() {
            continue;
        }
        let probe = Request::head("/").body(Bytes::new()).expect("a fixed request");
        match timeout(PROBE_TIMEOUT, node.clone().send(route, probe)).await {
            Ok(Ok(_any_status)) => node.answering.set(true),
            Err(_) if !node.heard_lately.get() => {
                node.answering.set(false);
                node.pools.iter().for_each(|pool| drop(pool.idle.take()));
                node.connections.borrow_mut().abort_all();
            }
            _ => {}
        }
    }
}

/// A channel in use, which goes back to its pool when this is dropped.
struct Lease {
    /// None until one is found, and once a request has failed on it.
    channel: Option<Channel>,
    node: Rc<Node>,
    route: Route,
}

impl Lease {
    fn new(node: Rc<Node>, route: Route) -> Self {
        node.pool(route).leases.update(|count| count + 1);
        Self { channel: None, node, route }
    }

    async fn with_new_channel(mut self, was_answering: bool) -> Result<Self, Setback> {
        self.channel =
            Some(self.node.new_channel(self.node.pool(self.route), was_answering).await?);
        Ok(self)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let pool = self.node.pool(self.route);
        pool.leases.update(|count| count - 1);
        pool.idle.borrow_mut().extend(self.channel.take());
    }
}

/// A response, which holds its channel until it is dropped.
pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    body: Body,
    lease: Lease,
}

impl Reply {
    /// The node that is answering.
    pub fn address(&self) -> &Authority {
        &self.lease.node.address
    }

    pub async fn next_piece(&mut self) -> Result<Option<Bytes>, Setback> {
        let piece = self.body.next_piece().await?;
        self.lease.node.heard_lately.set(true);
        Ok(piece)
    }

    pub async fn whole_body(&mut self) -> Result<Vec<u8>, Setback> {
        let mut body = Vec::new();
        while let Some(piece) = self.next_piece().await? {
            body.extend_from_slice(&piece);
        }
        Ok(body)
    }
}
