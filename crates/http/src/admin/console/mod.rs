//! The console: a web page that is built into the binary, and the routes that only that page uses.

mod browse;
mod latencies;
mod overview;

use axum::Router;
use axum::routing::get;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};

pub use self::latencies::report_latencies_forever;
use crate::admin::state::AdminState;

/// The page's content security policy. The page shows untrusted records and holds an admin's token,
/// so it must be safe from XSS. With Trusted Types required and no way to make them, a browser
/// refuses to turn any string into markup.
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
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, body)))
    })
}

/// Whether the path is one of the page's files. They need no token: they are the same for every
/// cluster, and the page has to load before it can ask for one.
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
