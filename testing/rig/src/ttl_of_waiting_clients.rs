//! What the tests of ttl of waiting clients share with other tests.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Patience, Tenant};
use freshet_core::StreamName;
use freshet_core::stream::{Create, Expiry, Op, Settings};
use freshet_node::Node;
use futures::future::{self, join_all};

use crate::faults::Faults;
use crate::{Rig, name};

pub const SECOND: Duration = Duration::from_secs(1);

pub const TTL: Duration = Duration::from_secs(16);

/// What it may take to notice that an outage is over, and the grace after it.
pub const GRACE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    NoMemory,
    Overload,
    CutFromPeers,
    CutFromPeersAndDatabase,
    CutWhileTheDatabaseIsDown,
}

/// An owner of all shards, and a relay that has the clients.
pub struct Cluster {
    pub rig: Rig,
    pub nodes: [Node; 2],
    pub databases: [Arc<Faults>; 2],
}

impl Cluster {
    pub async fn start() -> Self {
        let mut rig = Rig::new();
        let (owner, owners_database) = rig.start_faulty().await;
        rig.config.weight = 0;
        let (relay, relays_database) = rig.start_faulty().await;
        Self { rig, nodes: [owner, relay], databases: [owners_database, relays_database] }
    }

    pub async fn inflict(&self, fault: Fault, length: Duration) {
        let (host, relay) = (&self.rig.host, &self.nodes[1]);
        let silent = match fault {
            Fault::NoMemory => {
                let pool = &relay.admission().uploads;
                let _hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
                return host.sleep(length).await;
            }
            Fault::Overload => return overload(relay, length).await,
            Fault::CutFromPeers => &[][..],
            Fault::CutFromPeersAndDatabase => &self.databases[1..],
            Fault::CutWhileTheDatabaseIsDown => &self.databases[..],
        };
        let _silence = Vec::from_iter(silent.iter().map(|database| database.hold("sql")));
        self.rig.split.cut_off(&relay.config().peer_address);
        host.sleep(length).await;
        self.rig.split.heal();
    }
}

async fn overload(node: &Node, length: Duration) {
    let (scheduler, end) = (&node.admission().scheduler, node.host().now() + length);
    let flood = join_all((0..400).map(async |_| {
        loop {
            scheduler.acquire_cpu(Tenant::DEFAULT, Patience::GivesUp, 10_000).await;
        }
    }));
    // A paused clock does not advance by itself while the scheduler has work.
    let pass_time = async {
        while node.host().now() < end {
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    };
    future::select(pin!(pass_time), pin!(flood)).await;
}

/// A stream with a TTL, which nobody uses.
pub async fn create_abandoned(node: &Node) -> StreamName {
    let expiry = Expiry::Idle { seconds: TTL.as_secs() };
    let create =
        Create { settings: Settings { expiry, ..Settings::default() }, ..Create::default() };
    node.call(name(100), Op::Create(create)).await.unwrap();
    name(100)
}
