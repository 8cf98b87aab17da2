//! The operator's port: probes, [`facts`], [`orders`] and the [`console`], behind a [`guard`].

mod commands;
mod console;
mod handler;
mod status;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use freshet_node::Node;
use http::StatusCode;

use self::console::HandoffHistory;
use crate::Port;
use crate::error::ApiError;
use crate::response::ResponseBuilder;
use crate::transport::ResponseBody;

/// The admin port, which opens before the node has joined. Cheap to clone.
#[derive(Clone, Default)]
pub struct AdminServer {
    node: Arc<OnceLock<Node>>,
    leaving: Arc<AtomicBool>,
    handoffs: HandoffHistory,
}

const NO_SUCH_PATH: &str =
    "the admin port has no such path; streams are on the clients' port, which is 4437 by default\n";

impl AdminServer {
    pub async fn serve(self, port: Port) {
        let routes = Router::new()
            .merge(console::routes())
            .route("/health", get("ok\n"))
            .route("/ready", get(ready))
            .route("/owner/{*name}", get(status::owner))
            .route("/cluster", get(status::cluster))
            .route("/stats", get(status::stats))
            .route("/metrics", get(status::metrics))
            .route("/resume/{node_epoch}", post(commands::resume))
            .route("/retry", post(commands::retry))
            .route("/accept-loss/{shard}", post(commands::accept_loss))
            .route("/weigh/{node_epoch}/{weight}", post(commands::weigh))
            .route("/pin/{shard}/{node_epoch}", post(commands::pin))
            .route("/unpin/{shard}", post(commands::unpin))
            .fallback((StatusCode::NOT_FOUND, NO_SUCH_PATH));
        handler::serve(port, routes.with_state(self)).await;
    }

    pub fn joined(&self, node: Node) {
        tokio::spawn(self.handoffs.clone().watch(node.clone()));
        self.node.get_or_init(|| node);
    }

    /// From here `/ready` tells load balancers to send no more.
    pub fn leaving(&self) {
        self.leaving.store(true, Relaxed);
    }

    fn node(&self) -> Result<&Node, ApiError> {
        self.node.get().ok_or_else(|| unavailable("the node has not joined yet"))
    }
}

fn unavailable(why: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, why)
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        http::Response::<ResponseBody>::from(ResponseBuilder::from(self)).map(|content| {
            match content {
                ResponseBody::Full(words) => words.into(),
                ResponseBody::Streaming(_) => unreachable!("a problem is told in one line"),
            }
        })
    }
}

async fn ready(State(admin): State<AdminServer>) -> Result<String, ApiError> {
    if admin.leaving.load(Relaxed) {
        Err(unavailable("the node is leaving"))
    } else if admin.node()?.is_ready() {
        Ok(match admin.node()?.database_silence().as_secs() {
            0 => "ready\n".to_owned(),
            seconds => format!("ready, but the database has not answered for {seconds} s\n"),
        })
    } else {
        Err(unavailable("the node is not routing requests just now"))
    }
}
