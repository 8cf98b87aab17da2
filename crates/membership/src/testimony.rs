//! What this process has been told of other nodes' WALs, as a witness in place of the database.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Rings};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How far a writer says that its WAL goes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WalStatement {
    /// Every batch before this one has had all of its copies in the store.
    pub stored: BatchNo,
    pub rings: Rings,
}

/// What a witness tells a recovery.
#[derive(Serialize, Deserialize)]
pub struct Testimony {
    pub statement: WalStatement,
    /// For how long the witness has been running. It has forgotten whatever it was told before.
    pub uptime: Duration,
}

pub struct Testimonies {
    host: Host,
    started_at: Instant,
    writers: Mutex<BTreeMap<NodeEpoch, WitnessedWriter>>,
}

#[derive(Default)]
struct WitnessedWriter {
    statement: WalStatement,
    /// Whether a recovery has asked, and so would miss any further statement.
    has_testified: bool,
}

impl Testimonies {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), started_at: host.now(), writers: Mutex::default() }
    }

    /// Keeps a statement, unless its `writer` is known to be sealed. Returns whether it did.
    pub fn record(&self, map: &ClusterMap, writer: NodeEpoch, statement: &WalStatement) -> bool {
        self.with_writer(map, writer, |known| {
            if known.has_testified || has_joined(map, writer) && !map.is_live(writer) {
                return false;
            }
            known.statement.stored = known.statement.stored.max(statement.stored);
            known.statement.rings.merge(&statement.rings);
            true
        })
    }

    /// All that a sealed `writer` has stated here. Its later statements are refused.
    pub fn testify(&self, map: &ClusterMap, writer: NodeEpoch) -> Testimony {
        let uptime = self.host.now() - self.started_at;
        self.with_writer(map, writer, |known| {
            known.has_testified = true;
            Testimony { statement: known.statement.clone(), uptime }
        })
    }

    /// Also forgets the writers that have been recovered.
    fn with_writer<T>(
        &self,
        map: &ClusterMap,
        writer: NodeEpoch,
        work: impl FnOnce(&mut WitnessedWriter) -> T,
    ) -> T {
        let mut writers = self.writers.lock();
        writers.retain(|node, _| map.members.contains_key(node) || !has_joined(map, *node));
        work(writers.entry(writer).or_default())
    }
}

/// An epoch's number is the position of its `Join` in the command log.
fn has_joined(map: &ClusterMap, node: NodeEpoch) -> bool {
    node.0 <= map.position.0
}
