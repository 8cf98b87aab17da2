//! Nodes in one process, on a clock that moves only when they all wait.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_core::stream::{Ack, Answer, Append, Create, Op, ProducerId, Refusal, Stamp, Start};
use freshet_core::{Bodies, StreamName};
use freshet_host::{Connection, Host, Network, RealMachine};
use freshet_meta::Memory;
use freshet_node::{Config, Fatal, Node, Verification, World, verify};
use freshet_storage::{Cloud, Store};
use parking_lot::Mutex;
use tokio::sync::mpsc;

type Listeners = Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Connection>>>>;

struct Pipes {
    listeners: Listeners,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<Connection>>,
}

#[async_trait]
impl Network for Pipes {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let sent = self.listeners.lock().get(address).and_then(|to| to.send(Box::new(far)).ok());
        sent.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(near))
    }

    async fn accept(&self) -> io::Result<Connection> {
        Ok(self.incoming.lock().await.recv().await.expect("listeners are never removed"))
    }
}

pub struct Rig {
    pub host: Host,
    pub config: Config,
    pub store: Arc<dyn Store>,
    pub database: Arc<Memory>,
    listeners: Listeners,
}

impl Rig {
    pub fn new() -> Self {
        let host = Host::new(RealMachine::on_current_runtime());
        let clock = host.clone();
        Self {
            host,
            config: Config { checkpoint_every: Duration::from_millis(200), ..Config::default() },
            store: Arc::new(Cloud::in_memory()),
            database: Arc::new(Memory::new(move || clock.now().0)),
            listeners: Listeners::default(),
        }
    }

    pub async fn try_start(&self) -> Result<Node, Fatal> {
        let (sender, incoming) = mpsc::unbounded_channel();
        let peer_address = format!("node-{}", self.listeners.lock().len());
        self.listeners.lock().insert(peer_address.clone(), sender);
        let world = World {
            host: self.host.clone(),
            network: Arc::new(Pipes {
                listeners: self.listeners.clone(),
                incoming: incoming.into(),
            }),
            store: self.store.clone(),
            database: self.database.clone(),
        };
        Node::start(world, Config { peer_address, ..self.config.clone() }).await
    }

    pub async fn start(&self, count: usize) -> Vec<Node> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(self.try_start().await.unwrap());
        }
        self.until("balance", async || nodes.iter().all(Node::is_balanced)).await;
        nodes
    }

    pub async fn until(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let deadline = self.host.now() + Duration::from_secs(120);
        while !condition().await {
            assert!(self.host.now() < deadline, "gave up waiting for {what}");
            self.host.sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn keys(&self, folder: &str) -> Vec<String> {
        self.store.list(folder, folder.."~").await.unwrap().into_iter().map(|o| o.key).collect()
    }

    pub async fn verify(&self) -> Verification {
        verify(self.host.clone(), self.store.clone(), self.database.clone(), |_| {}).await.unwrap()
    }
}

pub fn name(number: usize) -> StreamName {
    StreamName::new(&format!("streams/{number}")).unwrap()
}

pub async fn create(node: &Node, name: &StreamName) {
    let created = node.call(name.clone(), Op::Create(Create::default())).await;
    assert!(matches!(created, Ok(Answer::Created(_))), "{created:?}");
}

pub fn stamped(counter: u64, body: &str) -> Op {
    let stamp = Stamp { producer: ProducerId::new("p").unwrap(), epoch: 0, counter };
    let bodies = Bodies::one(body.as_bytes()).unwrap();
    Op::Append(Append { bodies, stamp: Some(stamp), ..Append::default() })
}

pub async fn append(node: &Node, name: &StreamName, counter: u64, body: &str) -> Ack {
    match node.call(name.clone(), stamped(counter, body)).await {
        Ok(Answer::Appended(ack)) => ack,
        other => panic!("{other:?}"),
    }
}

pub async fn read_all(node: &Node, name: &StreamName) -> Result<Vec<String>, Refusal> {
    let (mut bodies, mut from) = (Vec::new(), Start::Oldest);
    loop {
        let Answer::Read(chunk) = node.call(name.clone(), Op::read(from)).await? else {
            unreachable!()
        };
        bodies.extend(chunk.bodies().map(|body| String::from_utf8_lossy(body).into_owned()));
        if chunk.is_up_to_date() {
            return Ok(bodies);
        }
        from = Start::At(chunk.end());
    }
}
