//! An operator who cannot leave the shards alone.

use std::sync::Arc;

use freshet_core::cluster::{Command, Plan};

use crate::clients::Workload;
use crate::cluster::Cluster;
use crate::tally::{self, Fault};
use crate::world::dice;
use crate::world::executor::{self, sleep};

/// Gives orders for as long as the storm lasts.
pub async fn meddle(workload: Arc<Workload>) {
    let plan = &workload.cluster.plan;
    let Some(every) = plan.order_every_ms else { return };
    while executor::now() < plan.storm {
        give_order(&workload);
        sleep(dice::millis(every / 4..every)).await;
    }
}

fn give_order(Workload { cluster, streams, .. }: &Workload) {
    let Some(server) = cluster.any_server() else { return };
    if dice::percent(5) {
        tally::count(Fault::PurgeRequested);
        return drop(server.process.ask(async move { server.node.request_purge().await }));
    }
    let map = server.node.map();
    // Most shards hold no stream, and moving those would show little.
    let shard = map.shard_of(server.node.seed().hash(&streams[dice::below(streams.len())].name));
    let live: Vec<_> = map.live().map(|(node, _)| node).collect();
    let order = |plan| Command::ChangePlans(vec![shard.plan_change(Some(plan))]);
    let pin = |node| Command::Pin { shard: shard.id(), node };
    let pins = dice::percent(cluster.plan.pins_percent);
    let (fault, command) = match (pins, live.is_empty() || dice::percent(30)) {
        (false, true) => (Fault::SplitOrdered, order(Plan::Split)),
        (false, false) => (Fault::MoveOrdered, order(Plan::Move(dice::pick(&live)))),
        (true, true) => (Fault::Unpinned, pin(None)),
        (true, false) => (Fault::Pinned, pin(Some(dice::pick(&live)))),
    };
    tally::count(fault);
    propose(cluster, command);
}

/// Through any node, and without waiting to hear what came of it.
pub fn propose(cluster: &Cluster, command: Command) {
    if let Some(server) = cluster.any_server() {
        drop(server.process.ask(async move { server.node.propose(command).await }));
    }
}
