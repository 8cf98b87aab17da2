//! The test rig: nodes in one process, on a clock that moves only when they all wait.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_admission::{Patience, Tenant};
use freshet_core::cluster::{Command, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Ack, Answer, Append, Create, Op, ProducerId, Refusal, Stamp, Start};
use freshet_core::{Bodies, LogPosition, NodeEpoch, StreamName, Timestamp};
use freshet_host::{Connection, Host, Network, RealMachine, watch};
use freshet_meta::{Database, DatabaseLineage, Incarnation, MemoryDatabase};
use freshet_node::{
    Environment, Fatal, Mismatch, Node, NodeConfig, Requester, Tuning, Verification, verify,
};
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use freshet_storage::{ObjectStoreBackend, Put, Store, frame, keys};
use futures::future::select;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::mpsc;

use crate::clocked_store::ClockedStore;
use crate::faults::{Faults, Hold};
use crate::log_stores::LogStores;
use crate::seeded::SeededMachine;
use crate::split_network::Split;
use crate::wal::wal_objects;

const PATIENCE: Duration = Duration::from_secs(120);

type Listeners = Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Connection>>>>;

struct Pipes {
    address: String,
    split: Split,
    socket_bytes: usize,
    listeners: Listeners,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<Connection>>,
}

#[async_trait]
impl Network for Pipes {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let (near, far) = tokio::io::duplex(self.socket_bytes);
        let sent = self.listeners.lock().get(address).and_then(|to| to.send(Box::new(far)).ok());
        sent.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(self.split.across([&self.address, address], near))
    }

    async fn accept(&self) -> io::Result<Connection> {
        Ok(self.incoming.lock().await.recv().await.expect("listeners are never removed"))
    }
}

pub struct Rig {
    pub host: Host,
    pub config: NodeConfig,
    pub store: Arc<dyn Store>,
    pub log_stores: Arc<LogStores>,
    pub database: Arc<MemoryDatabase>,
    /// How much a connection between nodes can hold, each way.
    pub socket_bytes: usize,
    pub split: Split,
    listeners: Listeners,
}

impl Rig {
    pub fn new() -> Self {
        let host = Host::new(SeededMachine::new());
        Self {
            database: new_database(&host),
            store: new_store(&host),
            host,
            config: NodeConfig {
                checkpoint_every: Duration::from_millis(200),
                // Lower than the default, so that a short test meets many compactions.
                tuning: Tuning { compaction_fan_in: 6, ..Tuning::default() },
                ..NodeConfig::default()
            },
            log_stores: Arc::default(),
            socket_bytes: 1 << 16,
            split: Split::default(),
            listeners: Listeners::default(),
        }
    }

    pub async fn try_start(&self) -> Result<Node, Fatal> {
        self.try_start_with(self.store.clone(), self.database.clone()).await
    }

    pub async fn try_start_with(
        &self,
        store: Arc<dyn Store>,
        database: Arc<dyn Database>,
    ) -> Result<Node, Fatal> {
        let (sender, incoming) = mpsc::unbounded_channel();
        let peer_address = format!("node-{}", self.listeners.lock().len());
        self.listeners.lock().insert(peer_address.clone(), sender);
        let world = Environment {
            host: self.host.clone(),
            network: Arc::new(Pipes {
                address: peer_address.clone(),
                split: self.split.clone(),
                socket_bytes: self.socket_bytes,
                listeners: self.listeners.clone(),
                incoming: incoming.into(),
            }),
            store,
            open_log_store: self.log_stores.opener(),
            database,
        };
        Node::start(world, NodeConfig { peer_address, ..self.config.clone() }).await
    }

    pub async fn start(&self, count: usize) -> Vec<Node> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(self.try_start().await.unwrap());
        }
        self.until("balance", async || nodes.iter().all(Node::is_balanced)).await;
        nodes
    }

    pub async fn start_faulty(&self) -> (Node, Arc<Faults>) {
        let faults = Faults::new(self.store.clone(), self.database.clone());
        let node = self.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        self.until("balance", async || node.is_balanced()).await;
        (node, faults)
    }

    /// Takes the node's address, and moves the node to `hidden`. A joining node's question about
    /// its bucket is passed on, so that a test gets only links and probes.
    pub fn intercept(&self, node: &Node, hidden: &str) -> impl Network + use<> {
        let address = node.map().members[&node.epoch().unwrap()].peer_address.clone();
        let (sender, incoming) = mpsc::unbounded_channel();
        let mut listeners = self.listeners.lock();
        let own = listeners.insert(address, sender).unwrap();
        listeners.insert(hidden.to_owned(), own.clone());
        let (others, intercepted) = mpsc::unbounded_channel();
        self.host.detach(divert_witness_connections(incoming, own, others));
        Pipes {
            address: hidden.to_owned(),
            split: self.split.clone(),
            socket_bytes: self.socket_bytes,
            listeners: self.listeners.clone(),
            incoming: intercepted.into(),
        }
    }

    /// Seals the epoch in the database, and starts no recovery.
    pub async fn seal(&self, node: NodeEpoch) {
        self.database.seal(LogPosition(0), node, Command::Seal(node).to_bytes()).await.unwrap();
    }

    /// Waits until every WAL entry is in a committed checkpoint, and a marker shows it trimmed.
    pub async fn until_trimmed(&self) {
        self.until_trimmed_where(|_| true).await;
    }

    /// Waits until the map of `node` has no sealed node, and no WAL that is not in a committed checkpoint.
    pub async fn until_replayed(&self, node: &Node) {
        self.until("the replay's commit", async || {
            let map = node.map();
            !map.is_failing_over() && map.shards().iter().all(|shard| shard.deferred.is_empty())
        })
        .await;
    }

    /// The same, for the WALs of some nodes.
    pub async fn until_trimmed_where(&self, is_meant: impl Fn(NodeEpoch) -> bool) {
        let is_trimmed = async || {
            let mut trims = BTreeMap::new();
            for key in self.keys(keys::MARKERS).await {
                let body = self.store.get(&key, None).await.ok().as_ref().and_then(frame::read);
                let trim = body.and_then(|it| MarkerBody::from_bytes(&it).ok()).map(|it| it.trim);
                trims.extend(ProgressMarker::parse(&key).map(|it| it.node).zip(trim));
            }
            let objects = wal_objects(&*self.store).await;
            let mut meant = objects.iter().filter(|it| is_meant(it.node) && !it.batches.is_empty());
            meant.all(|it| it.batches.last() < trims.get(&it.node))
        };
        self.until("a trimmed log", is_trimmed).await;
    }

    pub async fn until(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let deadline = self.host.now() + PATIENCE;
        while !condition().await {
            assert!(self.host.now() < deadline, "gave up waiting for {what}");
            self.host.sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn keys(&self, folder: &str) -> Vec<String> {
        self.store.list(folder, folder.."~").await.unwrap().into_iter().map(|o| o.key).collect()
    }

    /// How many stream objects have been uploaded. A blank is none yet.
    pub async fn stream_objects(&self) -> usize {
        let listed = self.store.list("streams/", "streams/".."~").await.unwrap();
        listed.iter().filter(|object| object.bytes > 0).count()
    }

    /// Waits until one stream object is in use. The run that names it is uploaded next, after a blank of its own.
    pub async fn until_spilled(&self) {
        self.until("a stream object", async || self.stream_objects().await == 1).await;
        self.host.sleep(Duration::from_millis(500)).await;
    }

    pub async fn verify(&self) -> Verification {
        self.try_verify(self.store.clone(), self.database.clone()).await.unwrap()
    }

    pub async fn try_verify(
        &self,
        store: Arc<dyn Store>,
        database: Arc<MemoryDatabase>,
    ) -> Result<Verification, Fatal> {
        verify(
            self.host.clone(),
            store,
            self.log_stores.opener(),
            database,
            &self.config.bucket_name,
            |_| {},
        )
        .await
    }

    /// A rig on the same network, with an empty database and an empty bucket.
    pub fn empty_beside(&self) -> Self {
        Self {
            socket_bytes: self.socket_bytes,
            split: self.split.clone(),
            host: self.host.clone(),
            config: self.config.clone(),
            store: new_store(&self.host),
            log_stores: self.log_stores.clone(),
            database: new_database(&self.host),
            listeners: self.listeners.clone(),
        }
    }

    /// A rig on the same network, with copies of the database and the main bucket as they are now.
    /// The claims keep their times, as in a snapshot.
    pub async fn copy(&self) -> Self {
        let store = new_store(&self.host);
        let copy = Self { store: store.clone(), ..self.empty_beside() };
        copy.database.restore(self.database.backup());
        for key in self.keys("").await {
            let body = self.store.get(&key, None).await.unwrap();
            store.put(&key, vec![body], Put::Overwrite).await.unwrap();
            if key.starts_with("claims/")
                && let Ok(Some(time)) = self.store.written_at(&key).await
            {
                store.set_written_at(&key, time);
            }
        }
        copy
    }
}

/// Sends each connection to the `node` if it asks for a witness, and else to `others`, until that closes.
async fn divert_witness_connections(
    mut incoming: mpsc::UnboundedReceiver<Connection>,
    node: mpsc::UnboundedSender<Connection>,
    others: mpsc::UnboundedSender<Connection>,
) {
    let divert = async {
        while let Some(connection) = incoming.recv().await {
            let mut connection = BufReader::new(connection);
            let is_witness = connection.fill_buf().await.is_ok_and(|it| it.starts_with(b"fwitnes"));
            let _ = if is_witness { &node } else { &others }.send(Box::new(connection));
        }
    };
    select(pin!(others.closed()), pin!(divert)).await;
}

fn new_store(host: &Host) -> Arc<ClockedStore> {
    ClockedStore::over(Arc::new(ObjectStoreBackend::in_memory()), host)
}

fn new_database(host: &Host) -> Arc<MemoryDatabase> {
    let clock = host.clone();
    let origin =
        host.wall().since(Timestamp(0)) - Duration::from_millis(host.now().0.as_millis() as u64);
    let database = MemoryDatabase::new(move || origin + clock.now().0);
    database.restart_as(Incarnation(host.random() / 2));
    database.set_lineage(Some(DatabaseLineage(host.random())));
    Arc::new(database)
}

/// Fails a test that would otherwise wait for ever.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    let host = Host::new(RealMachine::on_current_runtime());
    host.timeout(PATIENCE, work).await.expect("gave up waiting")
}

pub async fn wait_for<T>(value: &watch::Sender<T>, condition: impl Fn(&T) -> bool) {
    let mut changes = value.subscribe();
    while !condition(&value.borrow()) {
        changes.changed().await;
    }
}

/// A stream name whose shard the node owns.
pub fn name_at(node: &Node) -> StreamName {
    let is_own = |name: &_| owns(node, name);
    (0..1000).map(name).find(is_own).expect("the node has no shard")
}

pub fn name(number: usize) -> StreamName {
    StreamName::new(&format!("streams/{number}")).unwrap()
}

pub async fn plan_shard(node: &Node, shard_of: &StreamName, plan: Plan) {
    let change = node.map().shard_of(node.seed().hash(shard_of)).plan_change(Some(plan));
    node.propose(Command::ChangePlans(vec![change])).await.unwrap();
}

/// Plans a move, and returns once the shard is closed and the upload of its last run is held. The owner proposes the plan, and
/// so acts on it before an ordinary checkpoint can take the last entries.
pub async fn hold_last_upload(
    owner: &Node,
    faults: &Faults,
    new_owner: &Node,
    name: &StreamName,
) -> Hold {
    let proof = faults.hold("list runs/");
    plan_shard(owner, name, Plan::Move(new_owner.epoch().unwrap())).await;
    proof.caught(1).await;
    let upload = faults.hold("put runs/");
    drop(proof);
    upload.caught(1).await;
    upload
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

/// Whether the node owns the stream's shard, according to its own map.
pub fn owns(node: &Node, name: &StreamName) -> bool {
    node.map().shard_of(node.seed().hash(name)).owner() == node.epoch()
}

pub fn is_behind(fatal: Fatal) -> bool {
    matches!(fatal, Fatal::Mismatch(Mismatch::Behind(_)))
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

/// The note in a [`history`] for the numbers that a stream skips when its length is unknown.
pub const SKIPPED: &str = "1099511627776 lost";
/// How much later a TTL ends in a cluster of several nodes, whose owner must first have heard from the others.
pub const TTL_LAG: std::ops::Range<Duration> = Duration::from_millis(2500)..Duration::from_secs(3);

/// The stream's records, with a note wherever a reader is told of a loss.
pub async fn history(node: &Node, name: &StreamName) -> Vec<String> {
    history_from(node, name, Start::Oldest).await
}

pub async fn history_from(node: &Node, name: &StreamName, mut from: Start) -> Vec<String> {
    let mut history = Vec::new();
    loop {
        match node.call(name.clone(), Op::read(from)).await {
            Ok(Answer::Read(chunk)) => {
                history.extend(chunk.bodies().map(|it| String::from_utf8_lossy(it).into()));
                if chunk.is_up_to_date() {
                    return history;
                }
                from = Start::At(chunk.end());
            }
            Err(Refusal::Lost { first, next }) => {
                history.push(format!("{} lost", next - first));
                from = Start::At(next);
            }
            other => panic!("{other:?}"),
        }
    }
}

/// A client that gives up, and so is refused where another would be made to wait.
pub fn impatient(tenant: Tenant) -> Requester {
    Requester { patience: Patience::GivesUp, ..tenant.into() }
}
