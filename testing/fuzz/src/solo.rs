//! A real node, alone and in memory. Starting one takes longer than an input does, so it serves many.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_core::StreamName;
use freshet_core::stream::{Op, Refusal};
use freshet_host::{Connection, Host, Network, RealMachine};
use freshet_meta::MemoryDatabase;
use freshet_node::{Environment, Node, NodeConfig};
use freshet_storage::ObjectStoreBackend;
use tokio::io::{AsyncWriteExt, DuplexStream, copy, duplex, split};
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, mpsc};

use crate::shelf::runtime;

const INPUTS_PER_NODE: usize = 500;
/// By the node's clock: enough for a few changes in a row.
const PATIENCE: Duration = Duration::from_millis(100);

pub struct Solo {
    pub node: Node,
    pub database: Arc<MemoryDatabase>,
    pub peers: mpsc::Sender<Connection>,
}

struct Listener(Mutex<mpsc::Receiver<Connection>>);

#[async_trait]
impl Network for Listener {
    async fn connect(&self, _: &str) -> io::Result<Connection> {
        Err(io::ErrorKind::ConnectionRefused.into())
    }

    async fn accept(&self) -> io::Result<Connection> {
        self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl Solo {
    async fn start() -> Self {
        let (host, (peers, incoming)) =
            (Host::new(RealMachine::on_current_runtime()), mpsc::channel(1));
        let clock = host.clone();
        let database = Arc::new(MemoryDatabase::new(move || {
            clock.machine_wall().since(freshet_core::Timestamp(0))
        }));
        let (network, store) =
            (Arc::new(Listener(incoming.into())), Arc::new(ObjectStoreBackend::in_memory()));
        let open_log_store = Arc::new(|_: &str| Arc::new(ObjectStoreBackend::in_memory()) as _);
        let world =
            Environment { host, network, store, open_log_store, database: database.clone() };
        let node = Node::start(world, NodeConfig::default()).await.unwrap();
        let this = Self { node, database, peers };
        this.assert_serves().await;
        this
    }

    async fn assert_serves(&self) {
        let name = StreamName::new("a name that no input will ever stumble on").unwrap();
        assert_eq!(self.node.call(name, Op::Inspect).await, Err(Refusal::NotFound));
    }

    /// Whatever `abuse` does, the node must still serve afterwards.
    pub fn withstands<T>(abuse: impl AsyncFnOnce(&Self) -> T) -> T {
        static CURRENT: parking_lot::Mutex<Option<(Solo, Runtime, usize)>> =
            parking_lot::Mutex::new(None);
        let mut current = CURRENT.lock();
        current.take_if(|(.., inputs)| *inputs == INPUTS_PER_NODE);
        let (solo, runtime, inputs) = current.get_or_insert_with(|| {
            let runtime = runtime();
            (runtime.block_on(Self::start()), runtime, 0)
        });
        *inputs += 1;
        runtime.block_on(async {
            let outcome = abuse(solo).await;
            solo.assert_serves().await;
            outcome
        })
    }
}

pub fn connection() -> (DuplexStream, DuplexStream) {
    duplex(1 << 16)
}

/// Sends `bytes`, and hangs up after a while. Returns what came back.
pub async fn send(connection: DuplexStream, bytes: &[u8]) -> Vec<u8> {
    let ((mut from, mut to), mut reply) = (split(connection), Vec::new());
    let both = async { tokio::join!(to.write_all(bytes), copy(&mut from, &mut reply)) };
    let _ = tokio::time::timeout(PATIENCE, both).await;
    reply
}
