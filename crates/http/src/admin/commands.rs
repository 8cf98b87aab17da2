//! An operator's orders. Each is checked against the map, and becomes a command in the log.

use axum::extract::{Path, State};
use freshet_core::cluster::{Command, JobEvent};
use freshet_core::{NameHash, NodeEpoch};
use http::StatusCode;

use super::state::AdminState;
use crate::error::ApiError;

pub async fn resume(
    State(admin): State<AdminState>,
    Path(epoch): Path<u64>,
) -> Result<StatusCode, ApiError> {
    let (node, epoch) = (admin.node()?, NodeEpoch(epoch));
    if !node.map().has_stopped(epoch) {
        let advice = format!("node epoch {epoch} has no stopped shards; /cluster lists those");
        return Err(ApiError::not_found(advice));
    }
    node.propose(Command::Resume(epoch)).await.map_err(ApiError::unavailable)?;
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
    node.propose(Command::Jobs(JobEvent::Retried, jobs)).await.map_err(ApiError::unavailable)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Needs no report of damage: compaction does not read every stream object, and `verify` does.
pub async fn accept_loss(
    State(admin): State<AdminState>,
    Path(shard): Path<String>,
) -> Result<StatusCode, ApiError> {
    let command = Command::AcceptLoss(shard_at(&shard)?);
    admin.node()?.propose(command).await.map_err(ApiError::unavailable)?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn weigh(
    State(admin): State<AdminState>,
    Path((epoch, weight)): Path<(NodeEpoch, u16)>,
) -> Result<StatusCode, ApiError> {
    let node = admin.node()?;
    let map = node.map();
    if !map.is_live(epoch) {
        return Err(ApiError::not_found(format!("no live node has the epoch {epoch}")));
    }
    if weight == 0 && !map.live().any(|(other, member)| other != epoch && member.weight > 0) {
        let advice = "no other node could take its shards; start one, or give one a weight";
        return Err(ApiError::conflict(advice));
    }
    node.propose(Command::SetWeight { node: epoch, weight })
        .await
        .map_err(ApiError::unavailable)?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn pin(
    State(admin): State<AdminState>,
    Path((shard, epoch)): Path<(String, NodeEpoch)>,
) -> Result<StatusCode, ApiError> {
    let (node, shard) = (admin.node()?, shard_at(&shard)?);
    if !node.map().takes_shards(epoch) {
        let advice = format!("node {epoch} takes no shards; choose a live node that has a weight");
        return Err(ApiError::conflict(advice));
    }
    node.propose(Command::Pin { shard, node: Some(epoch) }).await.map_err(ApiError::unavailable)?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn unpin(
    State(admin): State<AdminState>,
    Path(shard): Path<String>,
) -> Result<StatusCode, ApiError> {
    let command = Command::Pin { shard: shard_at(&shard)?, node: None };
    admin.node()?.propose(command).await.map_err(ApiError::unavailable)?;
    Ok(StatusCode::NO_CONTENT)
}

fn shard_at(text: &str) -> Result<NameHash, ApiError> {
    let hash = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    let advice = "name a shard by the 16 hexadecimal digits of its start";
    hash.map(NameHash).ok_or_else(|| ApiError::bad_request(advice))
}
