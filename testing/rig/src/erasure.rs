//! What the tests of erasure share with other tests.

use freshet_core::LogPosition;
use freshet_node::Node;

use crate::Rig;

pub fn has_completed(node: &Node, id: LogPosition) -> bool {
    node.map().purges().completed.is_some_and(|completed| completed.id >= id)
}

pub async fn purge(rig: &Rig, node: &Node) {
    let id = node.request_purge().await.unwrap();
    rig.until("the purge", async || has_completed(node, id)).await;
}
