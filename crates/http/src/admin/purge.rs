//! The admin port's routes for [purges](freshet_core::cluster::Purge).

use axum::Json;
use axum::extract::State;
use freshet_core::cluster::{ClusterMap, Purge, PurgeRequest, PurgeStage};
use serde_json::{Value, json};

use super::commands::in_doubt;
use super::state::AdminState;
use crate::error::ApiError;
use crate::notation;

/// `POST /purge`: asks for a purge of all that has been deleted so far.
pub async fn request(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    let id = admin.node()?.request_purge().await.map_err(in_doubt)?;
    Ok(Json(json!({ "id": id })))
}

/// `GET /purge`. A request has been carried out once `completed` has its ID, or a higher one.
pub async fn status(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    Ok(Json(describe(&admin.node()?.map())))
}

pub fn describe(map: &ClusterMap) -> Value {
    let request =
        |PurgeRequest { id, at }| json!({ "id": id, "requested_at": notation::write_time(at) });
    let running = |purge: &Purge| {
        let mut described = request(purge.request);
        described["stage"] = json!(match purge.stage {
            PurgeStage::Checkpoint => "checkpoint",
            PurgeStage::Compaction => "compaction",
            PurgeStage::Sweep => "sweep",
            PurgeStage::OldVersions => "old_versions",
        });
        described["shards_left"] = json!(map.shards().iter().filter(|it| purge.awaits(it)).count());
        described
    };
    let purges = map.purges();
    json!({
        "position": map.position,
        "completed": purges.completed.map(request),
        "running": purges.running.as_ref().map(running),
        "queued": purges.queued.map(request),
    })
}
