//! The admin port's read-only routes: the cluster map, and this node's counters.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use freshet_core::StreamName;
use freshet_core::cluster::{ClusterMap, Damage, Plan, Shard, StopReason};
use freshet_host::Event;
use http::header::CONTENT_TYPE;
use serde_json::{Map, Value, json};

use super::purge;
use super::state::AdminState;
use crate::error::ApiError;

/// `GET /owner/{name}`: the shard that a stream is in, and the node that owns it.
pub async fn owner(
    State(admin): State<AdminState>,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let name = StreamName::new(&name).map_err(ApiError::bad_request)?;
    let node = admin.node()?;
    let map = node.current_map().await;
    let hash = node.seed().hash(&name);
    let shard = map.shard_of(hash);
    let member = shard.owner().and_then(|owner| map.members.get(&owner));
    Ok(Json(json!({
        "hash": hash.to_string(),
        "shard": shard.id().to_string(),
        "stream_epoch": shard.epoch,
        "node_epoch": shard.owner(),
        "url": member.map(|member| &member.url),
    })))
}

/// `GET /cluster`: the nodes, the shards, and the jobs that need an operator.
pub async fn cluster(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    let node = admin.node()?;
    let map = node.map();
    let mut shares = BTreeMap::<_, usize>::new();
    map.shards().iter().for_each(|shard| *shares.entry(shard.owner()).or_default() += 1);
    let heartbeats = node.heartbeats();
    let nodes = map.members.iter().map(|(&epoch, member)| {
        let failing = heartbeats.get(&epoch).into_iter().flat_map(|beat| &beat.report.failing);
        let failing = failing
            .map(|it| json!({ "key": it.key, "error": it.error, "seconds": it.lasted.as_secs() }));
        json!({
            "epoch": epoch,
            "url": member.url,
            "peer_address": member.peer_address,
            "zone": member.zone,
            "weight": member.weight,
            "sealed": member.sealed,
            "release": member.release,
            "versions": member.versions,
            "shards": shares.get(&Some(epoch)).unwrap_or(&0),
            "failing_requests": Value::from_iter(failing),
        })
    });
    let quarantined = map
        .jobs()
        .quarantined()
        .map(|job| json!({ "job": job.to_string(), "crashes": map.jobs().crashes(job) }));
    let overdue = map.jobs().overdue().map(
        |(job, node, reason)| json!({ "job": job.to_string(), "node_epoch": node, "reason": reason }),
    );
    Ok(Json(json!({
        "quarantined": Value::from_iter(quarantined),
        "overdue": Value::from_iter(overdue),
        "purges": purge::describe(&map),
        "position": map.position,
        "version": map.version(),
        "node_epoch": node.epoch(),
        "balanced": node.is_balanced(),
        "nodes": Value::from_iter(nodes),
        "shards": Value::from_iter(map.shards().iter().map(|shard| describe(&map, shard))),
    })))
}

fn describe(map: &ClusterMap, shard: &Shard) -> Value {
    let mut described = json!({
        "start": shard.id().to_string(),
        "stream_epoch": shard.epoch,
        "owner": shard.owner(),
        "pin": shard.pin,
        "moving": matches!(shard.plan, Some(Plan::Move(_))),
    });
    if !shard.deferred.is_empty() {
        described["needs_logs_of"] = shard.deferred.iter().map(|log| json!(log.wal.node)).collect();
    }
    if let Some(StopReason { node, reason, is_retried }) = map.stop_reason(shard) {
        described["stopped"] =
            json!({ "node_epoch": node, "reason": reason, "retried": is_retried });
    }
    match shard.damage.as_deref() {
        Some(Damage::Found(reason)) => described["damage"] = json!(reason),
        Some(Damage::Accepted(_)) => described["salvaging"] = json!(true),
        None => {}
    }
    described
}

/// `GET /stats`: this node's gauges and counts of events, in JSON.
pub async fn stats(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    let node = admin.node()?;
    let count = |&event: &Event| (event.name(), node.host().count(event).into());
    let mut stats = json!(node.gauges());
    stats["events"] = Event::ALL.iter().map(count).collect::<Map<_, _>>().into();
    Ok(Json(stats))
}

/// `GET /metrics`: this node's metrics, for Prometheus.
pub async fn metrics(State(admin): State<AdminState>) -> Result<impl IntoResponse, ApiError> {
    // Counting the open files of a busy node takes milliseconds.
    let scrape = tokio::task::spawn_blocking(move || freshet_metrics::scrape(admin.node.get()));
    Ok((
        [(CONTENT_TYPE, freshet_metrics::MEDIA_TYPE)],
        scrape.await.map_err(ApiError::unavailable)?,
    ))
}
