//! The console: a page that is built into the binary, and the calls that only it makes.

mod browse;
mod overview;

use axum::Router;
use axum::routing::get;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};

use crate::admin::state::AdminState;

/// The page shows what strangers wrote, and holds an admin's token. With Trusted Types and no
/// policy for making them, a browser refuses to turn any string into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! part {
    ($name:literal) => {
        (concat!("/console/", $name), include_str!(concat!("page/", $name)))
    };
}

const FILES: &[(&str, &str)] = &[
    ("/", include_str!("page/index.html")),
    part!("api.js"),
    part!("chart.js"),
    part!("charts.js"),
    part!("cluster.js"),
    part!("icon.svg"),
    part!("main.js"),
    part!("metrics.js"),
    part!("streams.js"),
    part!("style.css"),
    part!("view.js"),
];

pub fn routes() -> Router<AdminState> {
    let calls = Router::new()
        .route("/console/overview", get(overview::overview))
        .route("/console/streams", get(browse::streams))
        .route("/console/records", get(browse::records));
    FILES.iter().fold(calls, |routes, &(path, body)| {
        let headers = [
            (CONTENT_TYPE, media_type(path)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, body)))
    })
}

/// The files need no token: they are the same for every cluster, and they are what asks for one.
pub fn is_file(path: &str) -> bool {
    FILES.iter().any(|&(file, _)| file == path)
}

fn media_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}
