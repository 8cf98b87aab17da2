//! What the tests of takeover share with other tests.

use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_node::Node;
use freshet_storage::keys;

use crate::faults::Faults;
use crate::{Rig, append, create, name};

/// Starts a node that dies with a stream of one record, which is in no checkpoint.
pub async fn leave_a_wal(rig: &Rig) -> NodeEpoch {
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "first").await;
    // A heartbeat then tells of the record, so that the recovery leaves it to the new owner.
    rig.host.sleep(Duration::from_secs(1)).await;
    node.epoch().unwrap()
}

/// Starts a node that can upload no run, and has it append one more record.
pub async fn take_over(rig: &Rig, counter: u64, record: &str) -> Node {
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    std::mem::forget(faults.hold("put runs/"));
    let node = rig.try_start_with(faults.clone(), faults).await.unwrap();
    append(&node, &name(0), counter, record).await;
    node
}

pub fn without_checkpoints() -> Rig {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    rig
}

/// The keys of the node's WAL, and of the copy of its last batches.
pub async fn wal_keys(rig: &Rig, node: NodeEpoch) -> Vec<String> {
    let mut objects = rig.keys("").await;
    let copy = format!("progress/{node}-");
    objects.retain(|key| key.starts_with(&keys::log_prefix(node)) || key.starts_with(&copy));
    objects
}

pub async fn lose_wal(rig: &Rig, node: NodeEpoch) {
    rig.store.delete(&wal_keys(rig, node).await).await.unwrap();
}
