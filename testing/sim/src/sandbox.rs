//! The simulated clock and network without any faults, for benchmarks that run real nodes through
//! more time than anyone can wait.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Host;
use freshet_meta::Database;
use freshet_node::{Environment, Fatal, Node, NodeConfig};
use freshet_storage::Store;

pub use crate::world::dice::within as random_within;
use crate::world::executor::{self, Process};
pub use crate::world::executor::{now, sleep};
use crate::world::{Internet, Machine, dice};

const LONGEST_PACKET_MS: u64 = 1;
const SOCKET_BYTES: usize = 1 << 20;

/// Runs `main` to its end. Call it once on a thread; the same seed then gives the same run.
pub fn run<T: Send + 'static>(seed: u64, main: impl Future<Output = T> + Send + 'static) -> T {
    dice::seed(seed);
    executor::run(main)
}

/// The time since the Unix epoch, for a database's clock.
pub fn true_time() -> Duration {
    Machine::true_time()
}

/// The machines on one network.
pub struct Machines {
    internet: Arc<Internet>,
    started: usize,
}

/// A node in a process of its own, which is killed when this is dropped.
pub struct NodeProcess {
    pub node: Node,
    process: Process,
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            internet: Internet::new(Arc::default(), LONGEST_PACKET_MS, SOCKET_BYTES),
            started: 0,
        }
    }
}

impl Machines {
    /// Starts a node on a new machine, and returns once it has joined.
    pub async fn start(
        &mut self,
        store: Arc<dyn Store>,
        database: Arc<dyn Database>,
        config: NodeConfig,
    ) -> Result<NodeProcess, Fatal> {
        self.started += 1;
        let machine = Machine::new(format!("m{}", self.started), 0);
        let process = machine.process;
        let network = self.internet.attach(self.started, process);
        let open_log_store = Arc::new(|url: &str| -> Arc<dyn Store> {
            panic!("a sandbox has no log bucket at {url}")
        });
        let environment =
            Environment { host: Host::new(machine), network, store, open_log_store, database };
        let config = NodeConfig { peer_address: Internet::address(self.started), ..config };
        let started = process.ask(Node::start(environment, config)).await;
        Ok(NodeProcess { node: started.expect("nothing kills it yet")?, process })
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.process.kill();
    }
}
