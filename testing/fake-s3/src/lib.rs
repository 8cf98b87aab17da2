//! An S3 server with the latency and the failures of a real one, and worse on request.
//!
//! Every bucket exists and any credentials are accepted. Beside S3 it serves `/stats` and, under
//! `/_lab/`, the calls behind [`StoreControl`]. The [`LOG_BUCKETS`] imitate S3 Express.

mod body;
mod bucket;
mod conditions;
mod control;
mod control_routes;
mod express;
mod gcs;
mod limits;
mod link;
mod parts;
mod s3;
mod state;
mod stats;
mod upload;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
pub use conditions::{Conditions, Faults, Latency};
pub use control::{BUCKET, StoreControl};
pub use express::{LOG_BUCKETS, LogStores};
use http::StatusCode;
pub use limits::{Limits, SlowSpells};
use object_store::aws::AmazonS3Builder;
use parts::Parts;
use s3s::service::{S3Service, S3ServiceBuilder};
use state::Store;
pub use stats::{PrefixStats, Stats};
use tokio::net::{TcpListener, TcpSocket};

/// The credentials of every cluster that the harness starts.
pub const ACCESS_KEY: &str = "freshet";
pub const SECRET_KEY: &str = "freshet-secret";
pub const REGION: &str = "us-east-1";
/// A PUT's header with the time to give its object, in RFC 3339. Without the original times, a bucket that is
/// loaded from files is a copy to its nodes.
pub const WRITTEN_AT: &str = "lab-written-at";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The address to serve on.
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    room: Room,
}

/// Where a store keeps its objects. The default is its own memory.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Room {
    /// Keep large objects in files here, to spare memory. Nothing is synced, and a store that starts
    /// again is empty. Remove the directory afterwards.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Hold nothing, and spread the objects over these other stores. Give each such front the same
    /// list, and the parts' conditions. Its /stats are those of all parts together.
    #[arg(long, value_name = "URLS", value_delimiter = ',', conflicts_with = "dir")]
    pub parts: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let listener = listen(args.listen)?;
    eprintln!("Serving S3 on http://{} with {:?}", listener.local_addr()?, args.conditions);
    serve_in(args.room, listener, args.conditions).await
}

/// Serves an empty store on `listener` until the future is dropped.
pub async fn serve(listener: TcpListener, conditions: Conditions) -> Result<()> {
    serve_in(Room::default(), listener, conditions).await
}

/// Like [`serve`], with the objects elsewhere.
pub async fn serve_in(
    Room { dir, parts }: Room,
    listener: TcpListener,
    conditions: Conditions,
) -> Result<()> {
    if let Some(dir) = &dir {
        std::fs::create_dir_all(dir).with_context(|| format!("creating {}", dir.display()))?;
    }
    let parts = Parts::new(&parts)?;
    let fast = Conditions { latency: LogStores::default().log_latency, ..conditions };
    let log_bucket = |index| Store::new(fast, dir.clone(), parts.of_log_bucket(index), Vec::new());
    let log_buckets: [_; LOG_BUCKETS.len()] = std::array::from_fn(log_bucket);
    let store = Store::new(conditions, dir, parts.clone(), log_buckets.to_vec());
    let service_of =
        |store: &Arc<Store>| (store.clone(), S3ServiceBuilder::new(s3::Api(store.clone())).build());
    let services = Arc::new((service_of(&store), log_buckets.each_ref().map(service_of)));
    let mut routes = control_routes::routes(store.clone());
    let versions = axum::routing::get(gcs::list_old_versions).with_state(store.clone());
    routes = routes.route("/storage/v1/b/{bucket}/o", versions);
    for (index, bucket) in log_buckets.iter().enumerate() {
        routes =
            routes.nest(&control::log_bucket_path(index), control_routes::routes(bucket.clone()));
    }
    let routes = routes.fallback(async move |request: Request| {
        if let Some(part) = parts.part_for(&request) {
            return parts.forward(part, request).await;
        }
        let (main, of_log_buckets) = &*services;
        let bucket = request.uri().path().split('/').nth(1);
        let Some(index) = LOG_BUCKETS.iter().position(|&it| Some(it) == bucket) else {
            return call_s3(main, request).await;
        };
        match express::check_session(&request) {
            Some(response) => response,
            None => call_s3(&of_log_buckets[index], request).await,
        }
    });
    let links = log_buckets.iter().chain([&store]).map(|store| Box::pin(store.link.run_forever()));
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    tokio::select! {
        served = axum::serve(listener, routes) => Ok(served?),
        (never, ..) = futures::future::select_all(links) => never,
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

async fn call_s3((store, service): &(Arc<Store>, S3Service), mut request: Request) -> Response {
    let faults = store.conditions.lock().faults;
    if faults.no_route {
        return (StatusCode::NOT_FOUND, "404 page not found\n").into_response();
    }
    if let Some(tag) = request.headers_mut().get_mut(http::header::IF_MATCH) {
        let is_quoted = tag.as_bytes().starts_with(b"\"");
        if faults.demands_quotes && !is_quoted {
            return (StatusCode::BAD_REQUEST, "<Error><Code>InvalidArgument</Code></Error>")
                .into_response();
        } else if faults.refuses_quotes && is_quoted {
            *tag = http::HeaderValue::from_static("\"0\"");
        }
    }
    // `s3s` turns a signed request away unless it knows the secret.
    request.headers_mut().remove(http::header::AUTHORIZATION);
    gcs::translate(request.headers_mut());
    match service.call(request.map(s3s::Body::http_body_unsync)).await {
        Ok(mut response) => {
            gcs::add_generation(response.headers_mut());
            response.into_response()
        }
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:?}")).into_response(),
    }
}
