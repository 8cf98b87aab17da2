//! One worker's connections to the nodes, and which of the nodes are answering.
//!
//! A node that falls silent is probed, and if the probe goes unanswered too, its connections are
//! cut, which fails everything that was waiting on it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_client::Token;
use http::header::AUTHORIZATION;
use http::uri::Authority;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::balancer::Backend;
use super::channel::{self, Body, Channel};
use super::{Http, Manners, Plan, Setback};

const PROBE_AFTER_SILENCE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a probe's, so that a frozen node is found out by the probe.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The nodes that requests may go to.
pub struct Nodes {
    all: RefCell<Vec<Rc<Node>>>,
    http: Http,
    manners: Manners,
    authorization: Option<HeaderValue>,
}

impl Nodes {
    pub fn new(plan: &Plan, token: Option<&Token>) -> Self {
        let authorization = token.map(Token::header);
        Self { all: RefCell::default(), http: plan.http, manners: plan.manners, authorization }
    }

    /// Sends later requests to these nodes. Requests under way carry on where they are.
    pub fn replace(&self, backends: &[Backend]) {
        let old = self.all.take();
        let node = |Backend { address, is_ready }: &Backend| {
            let kept = old.iter().find(|node| node.address == *address).cloned();
            let new = || Node::watched(address.clone(), self.http, self.authorization.clone());
            let node = kept.unwrap_or_else(new);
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
        self.pick_among(preferred, Node::is_in_service)
            .or_else(|| self.pick_among(preferred, |node| node.answering.get()))
    }

    fn pick_among(&self, preferred: usize, is_eligible: fn(&Node) -> bool) -> Option<Rc<Node>> {
        let nodes = self.all.borrow();
        let (before, from) = nodes.split_at(preferred % nodes.len());
        if is_eligible(&from[0]) {
            return Some(from[0].clone());
        }
        let mut eligible = from.iter().chain(before).filter(|node| is_eligible(node));
        eligible.nth(self.manners.substitute(preferred, eligible.clone().count())).cloned()
    }

    /// Whether `node` is out of service, while some other node is not.
    pub fn is_ejected(&self, node: &Node) -> bool {
        !node.is_in_service() && self.all.borrow().iter().any(|other| other.is_in_service())
    }
}

pub struct Node {
    address: Authority,
    http: Http,
    authorization: Option<HeaderValue>,
    /// What the balancer's health check says.
    is_ready: Cell<bool>,
    answering: Cell<bool>,
    heard_lately: Cell<bool>,
    idle: RefCell<Vec<Channel>>,
    /// Held while connecting, so that a burst opens only the connections that it needs.
    connecting: Mutex<()>,
    connections: RefCell<JoinSet<()>>,
}

impl Node {
    fn watched(address: Authority, http: Http, authorization: Option<HeaderValue>) -> Rc<Self> {
        let node = Rc::new(Self {
            address,
            http,
            authorization,
            is_ready: Cell::new(true),
            answering: Cell::new(true),
            heard_lately: Cell::new(false),
            idle: RefCell::default(),
            connecting: Mutex::new(()),
            connections: RefCell::default(),
        });
        spawn_local(watch(Rc::downgrade(&node)));
        node
    }

    fn is_in_service(&self) -> bool {
        self.answering.get() && self.is_ready.get()
    }

    pub async fn send(self: Rc<Self>, mut request: Request<Bytes>) -> Result<Reply, Setback> {
        let mut lease = match self.idle_channel().await {
            Some(channel) => Lease { channel: Some(channel), node: self },
            // In a task of its own, so that a request that times out does not end a connection
            // attempt for which others are waiting.
            None => spawn_local(self.lease_new_channel()).await.map_err(|_| Setback::Unsent)??,
        };
        let Lease { channel, node } = &mut lease;
        if let Some(authorization) = &node.authorization {
            request.headers_mut().insert(AUTHORIZATION, authorization.clone());
        }
        let sending = channel.as_mut().expect("just leased").send(&node.address, request);
        let (head, body) = sending.await.inspect_err(|_| *channel = None)?.into_parts();
        node.heard_lately.set(true);
        Ok(Reply { status: head.status, headers: head.headers, body, lease })
    }

    async fn lease_new_channel(self: Rc<Self>) -> Result<Lease, Setback> {
        Ok(Lease { channel: Some(self.new_channel().await?), node: self })
    }

    async fn idle_channel(&self) -> Option<Channel> {
        loop {
            let mut channel = self.idle.borrow_mut().pop()?;
            if channel.usable().await {
                return Some(channel);
            }
        }
    }

    async fn new_channel(&self) -> Result<Channel, Setback> {
        let was_answering = self.answering.get();
        let _turn = self.connecting.lock().await;
        if was_answering && !self.answering.get() {
            return Err(Setback::Unsent);
        }
        if let Some(channel) = self.idle_channel().await {
            return Ok(channel);
        }
        let Ok(Ok((mut channels, connection))) =
            timeout(CONNECT_TIMEOUT, channel::connect(&self.address, self.http)).await
        else {
            self.answering.set(false);
            return Err(Setback::Unsent);
        };
        let mut connections = self.connections.borrow_mut();
        while connections.try_join_next().is_some() {}
        connections.spawn_local(connection);
        let channel = channels.pop().ok_or(Setback::Unsent);
        self.idle.borrow_mut().append(&mut channels);
        channel
    }
}

async fn watch(node: Weak<Node>) {
    loop {
        sleep(PROBE_AFTER_SILENCE).await;
        let Some(node) = node.upgrade() else { return };
        if node.heard_lately.take() && node.answering.get() {
            continue;
        }
        let probe = Request::head("/").body(Bytes::new()).expect("a fixed request");
        match timeout(PROBE_TIMEOUT, node.clone().send(probe)).await {
            Ok(Ok(_any_status)) => node.answering.set(true),
            Err(_) if !node.heard_lately.get() => {
                node.answering.set(false);
                node.idle.take();
                node.connections.borrow_mut().abort_all();
            }
            _ => {}
        }
    }
}

/// A channel in use, which goes back to its node when this is dropped.
struct Lease {
    /// None once a request has failed on it.
    channel: Option<Channel>,
    node: Rc<Node>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.node.idle.borrow_mut().extend(self.channel.take());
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
