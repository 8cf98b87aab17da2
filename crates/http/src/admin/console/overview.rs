//! `GET /console/overview`: the nodes, shards, handoffs and latencies of the whole cluster. It is made from
//! the map and the heartbeats that this node has already, so it calls no other node.

use std::collections::HashMap;

use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};

use super::latencies;
use crate::admin::state::AdminState;
use crate::error::ApiError;
use crate::timing::WAL_STALLED_AFTER;

pub async fn overview(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    let node = admin.node()?;
    let map = node.map();
    let heartbeats = node.heartbeats();
    let nodes = map.members.iter().map(|(epoch, member)| {
        let report = heartbeats.get(epoch).map(|heartbeat| &heartbeat.report);
        json!({
            "epoch": epoch,
            "url": member.url,
            "zone": member.zone,
            "weight": member.weight,
            "sealed": member.sealed,
            "stalled": report.is_some_and(|report| report.stalled > WAL_STALLED_AFTER),
            "batches": report.map(|report| report.durable),
            "requests": report.map(|report| report.requests),
        })
    });
    let loads: HashMap<_, _> = heartbeats
        .iter()
        .flat_map(|(&by, beat)| beat.report.loads.iter().map(move |it| ((Some(by), it.shard), *it)))
        .collect();
    let shards = map.shards().iter().map(|shard| {
        let load = loads.get(&(shard.owner(), shard.id())).copied().unwrap_or_default();
        json!({
            "start": shard.id().to_string(),
            "owner": shard.owner(),
            "stopped": map.outage(shard),
            "ops_per_s": load.ops_per_s,
            "run_bytes": load.run_bytes,
        })
    });
    Ok(Json(json!({
        "node_epoch": node.epoch(),
        "balanced": node.is_balanced(),
        "nodes": Value::from_iter(nodes),
        "shards": Value::from_iter(shards),
        "latencies": latencies::of_cluster(&map, &heartbeats),
        "handoffs": admin.handoffs.latest(),
    })))
}
