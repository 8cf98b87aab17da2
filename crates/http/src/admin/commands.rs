//! The admin port's routes that change the cluster. Each checks its request against the cluster
//! map, and proposes a [`Command`] to the metadata log.

use std::cmp::Ordering;
use std::fmt::Display;

use axum::extract::{Path, State};
use freshet_core::cluster::{ClusterMap, ClusterVersion, Command, JobEvent};
use freshet_core::{NameHash, NodeEpoch};
use http::StatusCode;

use super::state::AdminState;
use crate::error::ApiError;

/// Lets the stopped shards of a sealed node go on without the WAL batches that were lost.
pub async fn resume(
    State(admin): State<AdminState>,
    Path(epoch): Path<u64>,
) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    let epoch = NodeEpoch(epoch);
    if !node.map().has_stopped(epoch) {
        let advice = format!("node epoch {epoch} has no stopped shards; /cluster lists those");
        return Err(ApiError::not_found(advice));
    }
    node.propose(Command::Resume(epoch)).await.map_err(in_doubt)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Gives every quarantined or stopped job one more attempt.
pub async fn retry(State(admin): State<AdminState>) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    let jobs = Vec::from_iter(node.map().jobs().failed());
    if jobs.is_empty() {
        return Err(ApiError::not_found(
            "nothing is quarantined, or stopped in a way that a retry could end",
        ));
    }
    node.propose(Command::Jobs(JobEvent::Retried, jobs)).await.map_err(in_doubt)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Accepts the loss of a shard's damaged data. The shard need not have been reported as damaged,
/// since `freshet verify` reads objects that compaction does not.
pub async fn accept_loss(
    State(admin): State<AdminState>,
    Path(shard): Path<String>,
) -> Result<StatusCode, ApiError> {
    let command = Command::AcceptLoss(shard_at(&shard)?);
    admin.node()?.propose(command).await.map_err(in_doubt)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Sets a node's weight, which decides its share of the shards. A weight of 0 drains it. Whether
/// another node is left is decided in the log, since other drains may be under way.
pub async fn weigh(
    State(admin): State<AdminState>,
    Path((epoch, weight)): Path<(NodeEpoch, u16)>,
) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    if !node.map().is_live(epoch) {
        return Err(ApiError::not_found(format!("no live node has the epoch {epoch}")));
    }
    let command = match weight {
        0 => Command::Drain(epoch),
        _ => Command::SetWeight { node: epoch, weight },
    };
    let map = node.apply(command).await.map_err(in_doubt)?;
    if weight == 0 && map.takes_shards(epoch) {
        let advice = "no other node could take its shards; start one, or give one a weight";
        return Err(ApiError::conflict(advice));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Keeps a shard on one node, whatever the balancer would choose.
pub async fn pin(
    State(admin): State<AdminState>,
    Path((shard, epoch)): Path<(String, NodeEpoch)>,
) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    let shard = shard_at(&shard)?;
    if !node.map().takes_shards(epoch) {
        let advice = format!("node {epoch} takes no shards; choose a live node that has a weight");
        return Err(ApiError::conflict(advice));
    }
    node.apply(Command::Pin { shard, node: Some(epoch) }).await.map_err(in_doubt)?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn unpin(
    State(admin): State<AdminState>,
    Path(shard): Path<String>,
) -> Result<StatusCode, ApiError> {
    let command = Command::Pin { shard: shard_at(&shard)?, node: None };
    admin.node()?.apply(command).await.map_err(in_doubt)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Raises the cluster's version, after which no release that lacks it can start. Whether every live node
/// supports it is decided in the log, since one of an earlier release may be joining.
pub async fn finalise_upgrade(
    State(admin): State<AdminState>,
    Path(version): Path<ClusterVersion>,
) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    // An order that is bound to fail is not sent: if it were delayed, it could succeed unasked.
    let mut map = node.current_map().await;
    if map.version() < version && nodes_without(&map, version).is_empty() {
        map = node.apply(Command::RaiseVersion(version)).await.map_err(in_doubt)?;
    }
    match map.version().cmp(&version) {
        Ordering::Equal => Ok(StatusCode::NO_CONTENT),
        Ordering::Greater => Err(ApiError::conflict(format!(
            "the cluster's version is {} already, and never falls",
            map.version()
        ))),
        Ordering::Less => Err(ApiError::conflict(format!(
            "not every node supports version {version}, so nothing has been changed. Upgrade or stop: {}",
            nodes_without(&map, version).join(", ")
        ))),
    }
}

/// Names the live nodes that do not support `version`.
fn nodes_without(map: &ClusterMap, version: ClusterVersion) -> Vec<String> {
    let without = map.live().filter(|(_, member)| !member.versions.contains(version));
    without.map(|(epoch, member)| format!("node {epoch} ({})", member.url)).collect()
}

/// The error for a command whose proposal got no answer. It is no 503, after which a caller would take
/// the command for undone, or give it to another node while this copy can still be appended.
pub(super) fn in_doubt(error: impl Display) -> ApiError {
    ApiError::new(
        StatusCode::GATEWAY_TIMEOUT,
        format_args!("{error}; the order may yet be carried out"),
    )
}

/// Parses the hash by which a path names a shard.
fn shard_at(text: &str) -> Result<NameHash, ApiError> {
    let hash = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    let advice = "name a shard by the 16 hexadecimal digits of its start";
    hash.map(NameHash).ok_or_else(|| ApiError::bad_request(advice))
}
