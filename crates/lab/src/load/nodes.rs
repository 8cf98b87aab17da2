//! One worker's connections to the nodes, and which of the nodes are answering.
//!
//! Requests have no timeouts. A node that falls silent is probed, and if the probe goes
//! unanswered too, its connections are cut, which fails everything that was waiting on it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::uri::Authority;
use http::{HeaderMap, Request, StatusCode};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::channel::{self, Body, Channel};
use super::{Http, Setback};

const PROBE_AFTER_SILENCE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a probe's, so that a frozen node is found out by the probe.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The nodes that requests may go to.
#[derive(Default)]
pub struct Nodes(RefCell<Vec<Rc<Node>>>);

impl Nodes {
    /// Sends later requests to these nodes. Requests under way carry on where they are.
    pub fn replace(&self, addresses: &[Authority], http: Http) {
        let old = self.0.take();
        let node = |address: &Authority| {
            let kept = old.iter().find(|node| node.address == *address).cloned();
            kept.unwrap_or_else(|| Node::watched(address.clone(), http))
        };
        self.0.replace(addresses.iter().map(node).collect());
    }

    pub fn count(&self) -> usize {
        self.0.borrow().len()
    }

    /// The first node that is answering, going round from `preferred`.
    pub fn pick(&self, preferred: usize) -> Option<Rc<Node>> {
        let nodes = self.0.borrow();
        let mut round = (0..nodes.len()).map(|step| &nodes[(preferred + step) % nodes.len()]);
        round.find(|node| node.answering.get()).cloned()
    }
}

pub struct Node {
    address: Authority,
    http: Http,
    answering: Cell<bool>,
    heard_lately: Cell<bool>,
    idle: RefCell<Vec<Channel>>,
    /// Held while connecting, so that a burst opens only the connections that it needs.
    connecting: Mutex<()>,
    connections: RefCell<JoinSet<()>>,
}

impl Node {
    fn watched(address: Authority, http: Http) -> Rc<Self> {
        let node = Rc::new(Self {
            address,
            http,
            answering: Cell::new(true),
            heard_lately: Cell::new(false),
            idle: RefCell::default(),
            connecting: Mutex::new(()),
            connections: RefCell::default(),
        });
        spawn_local(watch(Rc::downgrade(&node)));
        node
    }

    pub async fn send(self: Rc<Self>, request: Request<Bytes>) -> Result<Reply, Setback> {
        let mut channel = match self.idle_channel().await {
            Some(channel) => channel,
            // Boxed to keep the rare path's state out of every request's future.
            None => Box::pin(self.new_channel()).await?,
        };
        let (head, body) = channel.send(&self.address, request).await?.into_parts();
        self.heard_lately.set(true);
        let (status, headers) = (head.status, head.headers);
        Ok(Reply { status, headers, body, channel: Some(channel), node: self })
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

/// A response, which gives its channel back when it is dropped.
pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    body: Body,
    channel: Option<Channel>,
    node: Rc<Node>,
}

impl Reply {
    pub async fn next_piece(&mut self) -> Result<Option<Bytes>, Setback> {
        let piece = self.body.next_piece().await?;
        self.node.heard_lately.set(true);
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

impl Drop for Reply {
    fn drop(&mut self) {
        self.node.idle.borrow_mut().extend(self.channel.take());
    }
}
