//! The operator's port: probes, [`facts`], [`orders`] and the [`console`], behind a [`guard`].

mod console;
mod facts;
mod guard;
mod orders;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use freshet_node::Node;
use http::StatusCode;

use self::console::Handoffs;
use crate::Port;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::Content;

/// The admin port, which opens before the node has joined. Cheap to clone.
#[derive(Clone, Default)]
pub struct AdminServer {
    node: Arc<OnceLock<Node>>,
    leaving: Arc<AtomicBool>,
    handoffs: Handoffs,
}

const NOT_HERE: &str =
    "the admin port has no such path; streams are on the clients' port, which is 4437 by default\n";

impl AdminServer {
    pub async fn serve(self, port: Port) {
        let routes = Router::new()
            .merge(console::routes())
            .route("/health", get("ok\n"))
            .route("/ready", get(ready))
            .route("/owner/{*name}", get(facts::owner))
            .route("/cluster", get(facts::cluster))
            .route("/stats", get(facts::stats))
            .route("/metrics", get(facts::metrics))
            .route("/resume/{node_epoch}", post(orders::resume))
            .route("/retry", post(orders::retry))
            .route("/accept-loss/{shard}", post(orders::accept_loss))
            .route("/weigh/{node_epoch}/{weight}", post(orders::weigh))
            .route("/pin/{shard}/{node_epoch}", post(orders::pin))
            .route("/unpin/{shard}", post(orders::unpin))
            .fallback((StatusCode::NOT_FOUND, NOT_HERE));
        guard::serve(port, routes.with_state(self)).await;
    }

    pub fn joined(&self, node: Node) {
        tokio::spawn(self.handoffs.clone().watch(node.clone()));
        self.node.get_or_init(|| node);
    }

    /// From here `/ready` tells load balancers to send no more.
    pub fn leaving(&self) {
        self.leaving.store(true, Relaxed);
    }

    fn node(&self) -> Result<&Node, Problem> {
        self.node.get().ok_or_else(|| unavailable("the node has not joined yet"))
    }
}

fn unavailable(why: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        http::Response::<Content>::from(Reply::from(self)).map(|content| match content {
            Content::Whole(words) => words.into(),
            Content::Live(_) => unreachable!("a problem is told in one line"),
        })
    }
}

async fn ready(State(admin): State<AdminServer>) -> Result<String, Problem> {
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
