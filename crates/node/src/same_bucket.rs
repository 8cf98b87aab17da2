//! Checks that a joining node has the very bucket that the running nodes have.
//!
//! A copy of the bucket can have the original's name and claim, as when a sidecar leads to a replica.
//! But nothing that is written to the copy reaches the original. So the joining node has a running one
//! look for the progress marker that it has just saved.

use std::io;
use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::timing::late_after;
use freshet_host::{Network, Task, ThreadPool};
use freshet_membership::fatal::Mismatch;
use freshet_membership::timing::control::WITNESS_TIMEOUT;
use freshet_owner::Owner;
use freshet_peer::handshake::{Dialer, Purpose};
use freshet_peer::witness;
use freshet_storage::markers::ProgressMarker;
use futures::future::select_ok;

/// How many of the oldest nodes are asked. The first answer counts.
const WITNESSES: usize = 3;
/// How often the marker must be missing there and present here. Once is not proof: a marker can be
/// deleted when a later one covers it, and then be put back by a PUT that lands late.
const MISSES_FOR_PROOF: usize = 2;

/// Stops this node if an older one has another bucket. If none answers, it returns a task that goes on
/// asking: they may all be failing, and then their shards are waiting for this node.
pub(crate) async fn check(owner: Arc<Owner>, network: Arc<dyn Network>) -> Option<Task<()>> {
    let host = owner.context.host.clone();
    let dialer = Dialer::new(owner.context.clone(), network);
    if is_settled(&owner, &dialer).await {
        return None;
    }
    Some(host.spawn(ThreadPool::Requests, async move {
        loop {
            owner.context.host.sleep(WITNESS_TIMEOUT).await;
            if is_settled(&owner, &dialer).await {
                return;
            }
        }
    }))
}

async fn is_settled(owner: &Owner, dialer: &Dialer) -> bool {
    let compared = owner.context.host.timeout(WITNESS_TIMEOUT, compare(owner, dialer)).await;
    matches!(compared, Some(Ok(())))
}

/// Succeeds if an older node finds the marker of `owner`, or none is running.
async fn compare(owner: &Owner, dialer: &Dialer) -> io::Result<()> {
    let context = &owner.context;
    let witnesses = witnesses_for(owner).await;
    let Some(marker) = owner.markers.latest().filter(|_| !witnesses.is_empty()) else {
        return Ok(());
    };
    for _ in 0..MISSES_FOR_PROOF {
        let questions = witnesses.iter().map(|&node| Box::pin(ask(dialer, node, marker)));
        if select_ok(questions).await?.0 {
            return Ok(());
        } else if !marker.is_in(&context.bucket).await {
            return Err(io::Error::other("the marker has been deleted"));
        }
    }
    context.fatal.stop_node(Mismatch::NotPeersBucket).await
}

/// The oldest nodes that joined before `owner`, and are serving.
async fn witnesses_for(owner: &Owner) -> Vec<NodeEpoch> {
    let context = &owner.context;
    let heartbeats = context.metadata.read_heartbeats_with_retries().await;
    let map = context.map();
    let late_after = late_after(map.members.len());
    let is_serving = |node: &NodeEpoch| {
        heartbeats.get(node).is_some_and(|it| it.report.settled && it.age <= late_after)
    };
    let older = map.live().map(|(node, _)| node).filter(|&node| node < owner.epoch);
    older.filter(is_serving).take(WITNESSES).collect()
}

async fn ask(dialer: &Dialer, node: NodeEpoch, marker: ProgressMarker) -> io::Result<bool> {
    let greeted = dialer.connect(node, Purpose::Witness).await?;
    witness::ask(greeted.ok_or(io::ErrorKind::ConnectionRefused)?.connection, marker).await
}
