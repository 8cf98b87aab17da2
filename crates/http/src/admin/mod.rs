//! The admin port: health probes, [`status`], the operator's [`commands`] and the [`console`].
//! Every request passes through the checks in [`handler`] first.

mod commands;
mod console;
mod handler;
mod handoffs;
mod purge;
mod readiness;
mod state;
mod status;
mod tenants;

use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::routing::{delete, get, post, put};
use freshet_node::Node;
use http::StatusCode;

use self::state::AdminState;
use crate::Port;

/// The server of the admin port. It opens before the node has joined the cluster, so that probes
/// are answered meanwhile. It is cheap to clone.
#[derive(Clone, Default)]
pub struct AdminServer(AdminState);

const NO_SUCH_PATH: &str =
    "the admin port has no such path; streams are on the clients' port, which is 4437 by default\n";

impl AdminServer {
    pub async fn serve(self, port: Port) {
        let routes = Router::new()
            .merge(console::routes())
            .route("/health", get("ok\n"))
            .route("/ready", get(readiness::ready))
            .route("/owner/{*name}", get(status::owner))
            .route("/cluster", get(status::cluster))
            .route("/stats", get(status::stats))
            .route("/metrics", get(status::metrics))
            .route("/resume/{node_epoch}", post(commands::resume))
            .route("/purge", get(purge::status).post(purge::request))
            .route("/retry", post(commands::retry))
            .route("/accept-loss/{shard}", post(commands::accept_loss))
            .route("/weigh/{node_epoch}/{weight}", post(commands::weigh))
            .route("/pin/{shard}/{node_epoch}", post(commands::pin))
            .route("/unpin/{shard}", post(commands::unpin))
            .route("/finalise-upgrade/{version}", post(commands::finalise_upgrade))
            .route("/tenants", get(tenants::list))
            .route("/tenants-position", get(tenants::position))
            .route("/tenants/{subject}", delete(tenants::forget))
            .route("/tenants/{subject}/limits", put(tenants::limit))
            .route("/tenants/{subject}/revoke", post(tenants::revoke))
            .route("/tenants/{subject}/suspend", post(tenants::suspend))
            .route("/tenants/{subject}/resume", post(tenants::resume))
            .route("/tenant", delete(tenants::forget))
            .route("/tenant/limits", put(tenants::limit))
            .route("/tenant/revoke", post(tenants::revoke))
            .route("/tenant/suspend", post(tenants::suspend))
            .route("/tenant/resume", post(tenants::resume))
            .fallback((StatusCode::NOT_FOUND, NO_SUCH_PATH));
        let tenants = port.keyring.as_ref().map(|keyring| keyring.tenants());
        let state = AdminState { tenants, ..self.0 };
        let dismissals = readiness::dismiss_clients_while_unready(state.clone());
        tokio::join!(handler::serve(port, routes, state), dismissals);
    }

    /// Provides the node once it has joined. Until then most routes answer 503.
    pub fn joined(&self, node: Node) {
        tokio::spawn(self.0.handoffs.clone().watch(node.clone()));
        tokio::spawn(console::report_latencies_forever(node.clone()));
        self.0.node.get_or_init(|| node);
    }

    /// Makes `/ready` fail from now on, so that load balancers send no more requests.
    pub fn leaving(&self) {
        self.0.readiness.is_leaving.store(true, Relaxed);
    }

    /// Whether a load balancer may be checking `/ready`.
    pub fn is_watched(&self) -> bool {
        self.0.readiness.is_watched()
    }
}
