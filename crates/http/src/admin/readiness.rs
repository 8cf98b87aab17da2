//! Whether a load balancer should send requests to this node, and what the node does while it should not.
//!
//! Many balancers steer only new connections. So an unready node also sends its clients away, by the dismissal that
//! relieves a busy node: their open requests go on, and their next ones come through the balancer again.

use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{RawQuery, State};
use freshet_core::cluster::relief::CLIENT_GROUPS;
use http::StatusCode;
use tokio::time::{Instant, sleep, timeout};

use super::state::AdminState;
use crate::error::ApiError;
use crate::timing::{APPLY_SETTINGS_TIMEOUT, DISMISS_ALL_CLIENTS_EVERY, LOOK_AT_READINESS_EVERY};

const LEAVING: &str = "the node is leaving";

/// `GET /ready`. With `?leaving=404` a node that is shutting down gives that status, by which HAProxy tells a node
/// whose requests may finish from one whose connections it should close.
pub async fn ready(
    State(admin): State<AdminState>,
    RawQuery(query): RawQuery,
) -> Result<String, ApiError> {
    *admin.readiness.last_asked_at.lock() = Some(Instant::now());
    if query.as_deref() == Some("leaving=404") && admin.readiness.is_leaving.load(Relaxed) {
        return Err(ApiError::new(StatusCode::NOT_FOUND, LEAVING));
    }
    check(&admin).await?;
    Ok(match admin.node()?.database_silence().as_secs() {
        0 => "ready\n".to_owned(),
        seconds => format!("ready, but the database has not answered for {seconds} s\n"),
    })
}

async fn check(admin: &AdminState) -> Result<(), ApiError> {
    let checking = async {
        if admin.readiness.is_leaving.load(Relaxed) {
            return Err(ApiError::unavailable(LEAVING));
        }
        if !admin.node()?.is_ready() {
            return Err(ApiError::unavailable("the node is not routing requests just now"));
        }
        if admin.tenants.is_none() {
            return Ok(());
        }
        match timeout(APPLY_SETTINGS_TIMEOUT, admin.tenants()?.catch_up()).await {
            Ok(Ok(())) => Ok(()),
            _ => {
                Err(ApiError::unavailable("the node cannot tell whether tokens have been revoked"))
            }
        }
    };
    // A checker that gives up sooner than this check has seen a failure too.
    admin.readiness.last_check_failed.store(true, Relaxed);
    checking.await.inspect(|()| admin.readiness.last_check_failed.store(false, Relaxed))
}

/// Dismisses all connections again and again for as long as the node is unready, since a balancer that has yet to
/// notice sends their clients back.
pub async fn dismiss_clients_while_unready(admin: AdminState) {
    loop {
        let Ok(node) = admin.node() else {
            sleep(LOOK_AT_READINESS_EVERY).await;
            continue;
        };
        // A whole check renews the lease for tokens, which an idle node that nobody watches has no need of.
        let is_suspect = !node.is_ready() || admin.readiness.last_check_failed.load(Relaxed);
        sleep(LOOK_AT_READINESS_EVERY).await;
        while is_suspect && check(&admin).await.is_err() {
            for _ in 0..CLIENT_GROUPS {
                node.admission().dismissals.notify_one();
                sleep(DISMISS_ALL_CLIENTS_EVERY / CLIENT_GROUPS as u32).await;
            }
        }
    }
}
