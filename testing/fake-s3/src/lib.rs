//! An in-memory S3 server with the latency and the failures of a real one, and worse on request.
//!
//! Every bucket exists and any credentials are accepted. Beside S3 it serves `/stats` and, under
//! `/_lab/`, the calls behind [`StoreControl`].

mod bucket;
mod conditions;
mod control;
mod gcs;
mod limits;
mod link;
mod s3;
mod state;
mod stats;
mod upload;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
pub use conditions::{Conditions, Faults, Latency};
pub use control::StoreControl;
use http::StatusCode;
pub use limits::{Limits, SlowSpells};
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use s3s::service::{S3Service, S3ServiceBuilder};
pub use state::BUCKET;
use state::Store;
pub use stats::{PrefixStats, Stats};
use tokio::net::{TcpListener, TcpSocket};

/// The credentials of every cluster that the harness starts.
pub const ACCESS_KEY: &str = "freshet";
pub const SECRET_KEY: &str = "freshet-secret";
pub const REGION: &str = "us-east-1";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The address to serve on.
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    #[command(flatten)]
    conditions: Conditions,
}

pub async fn run(args: Args) -> Result<()> {
    let listener = listen(args.listen)?;
    eprintln!("Serving S3 on http://{} with {:?}", listener.local_addr()?, args.conditions);
    serve(listener, args.conditions).await
}

/// Serves an empty store on `listener` until the future is dropped.
pub async fn serve(listener: TcpListener, conditions: Conditions) -> Result<()> {
    let store = Arc::new(Store {
        buckets: Mutex::default(),
        stats: Mutex::default(),
        conditions: Mutex::new(conditions),
        link: link::SharedLink::unlimited(),
        prefix_rates: Mutex::default(),
        started: Instant::now(),
    });
    store.set_conditions(conditions);
    let service = S3ServiceBuilder::new(s3::Api(store.clone())).build();
    let routes = control::routes(store.clone()).fallback(move |request| call_s3(service, request));
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    tokio::select! {
        served = axum::serve(listener, routes) => Ok(served?),
        never = store.link.run_forever() => never,
    }
}

/// The settings of an `object_store` client for [`BUCKET`] on the S3 server at `url`.
pub fn client_builder(url: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(url)
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_region(REGION)
        .with_access_key_id(ACCESS_KEY)
        .with_secret_access_key(SECRET_KEY)
}

/// The same, as the environment of a `freshet` process.
pub fn client_env(address: SocketAddr) -> [(&'static str, String); 4] {
    [
        ("AWS_ENDPOINT_URL", format!("http://{address}")),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
        ("AWS_REGION", REGION.into()),
    ]
}

/// Listens with a backlog that takes a burst of connections: one that is dropped costs a second.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("listening on {address}"))?;
    Ok(socket.listen(4096)?)
}

async fn call_s3(service: S3Service, mut request: Request) -> Response {
    // `s3s` turns a signed request away unless it knows the secret.
    request.headers_mut().remove(http::header::AUTHORIZATION);
    gcs::translate(request.headers_mut());
    match service.call(request.map(s3s::Body::http_body_unsync)).await {
        Ok(response) => response.into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:?}")).into_response(),
    }
}
