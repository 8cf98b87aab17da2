//! The clients' port: which path leads to which interface.

use std::sync::Arc;

use freshet_host::{Duplex, Event};
use freshet_metrics::{RequestKind, Stopwatch};
use freshet_node::Node;
use http::request::Parts;
use http::{Method, Response, StatusCode};
use tokio_util::sync::CancellationToken;

use crate::auth::{Access, Authenticator, Identified, Identity, Wicket};
use crate::origins::preflight;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::{self, Content, Exchange, Handler, Session, Upload};
use crate::{AllowedHosts, AllowedOrigins, Port, batch, listing, openapi, streams};

/// Serves clients until `closing` is cancelled, and then until their requests are answered.
pub async fn serve(port: Port, node: Node, closing: CancellationToken) {
    let Port { listener, tls, keyring, origins, hosts } = port;
    let cache_bytes = node.config().token_cache_bytes();
    let wicket =
        Wicket::new(keyring.map(|it| Authenticator::new(it, node.tenant_key(), cache_bytes)));
    let admission = node.admission().clone();
    let door = Door { node, wicket, origins, hosts, is_encrypted: tls.is_some() };
    transport::serve(listener, tls, door, admission, closing).await;
}

/// Serves one connection that has been made in some other way, until it ends.
pub async fn serve_one(connection: impl Duplex + 'static, node: Node) {
    let admission = node.admission().clone();
    let door = Door {
        node,
        wicket: Wicket::new(None),
        origins: AllowedOrigins::Any,
        hosts: AllowedHosts::Any,
        is_encrypted: false,
    };
    transport::serve_one(connection, door, admission).await;
}

#[derive(Clone)]
struct Door {
    node: Node,
    wicket: Wicket,
    origins: AllowedOrigins,
    hosts: AllowedHosts,
    is_encrypted: bool,
}

/// What a request asks for, as far as its head tells.
enum Route {
    Stream(streams::Ask),
    Batch(batch::Ask),
    List(listing::Ask),
    OpenApi,
    Preflight,
}

impl Door {
    fn admit(&self, head: &Parts, access: Identity) -> Result<(Route, Access), Problem> {
        self.hosts.admit(head)?;
        self.origins.admit(head)?;
        // Browsers send no token with a preflight, whose answer is the same for every path.
        if head.method == Method::OPTIONS {
            return Ok((Route::Preflight, Access::EVERYTHING));
        }
        // It tells nothing of this cluster, and says how to get in.
        if head.method == Method::GET && head.uri.path() == openapi::PATH {
            return Ok((Route::OpenApi, Access::EVERYTHING));
        }
        let access = access?;
        Ok((route(head, &access, self.is_encrypted)?, access))
    }
}

fn route(head: &Parts, access: &Access, is_encrypted: bool) -> Result<Route, Problem> {
    match head.uri.path() {
        path if let Some(name) = path.strip_prefix("/v1/stream/") => {
            streams::Ask::parse(name, head, access, is_encrypted).map(Route::Stream)
        }
        "/v1/streams" if head.method == Method::GET => {
            listing::Ask::parse(head, access).map(Route::List)
        }
        "/v1/streams" => Err(Problem::OtherMethod { allowed: "GET" }),
        _ if let Some(ask) = batch::Ask::parse(head) => ask.map(Route::Batch),
        "/" | "/health" | "/ready" | "/metrics" => Err(Problem::not_found(
            "streams are at /v1/stream/{name}; the console, health checks and metrics are on the \
             admin port, which is 4438 by default",
        )),
        _ => Err(Problem::not_found("streams are at /v1/stream/{name}")),
    }
}

/// What a request counts as in the metrics, even if it is refused before it is parsed.
fn call(head: &Parts) -> RequestKind {
    let is_live = || head.uri.query().is_some_and(|query| query.contains("live="));
    match (&head.method, head.uri.path()) {
        (&Method::POST, "/v1/batch") => RequestKind::Batch,
        (&Method::POST, "/v1/tail") => RequestKind::Live,
        (_, path) if !path.starts_with("/v1/stream/") => RequestKind::Other,
        (&Method::POST, _) => RequestKind::Append,
        (&Method::PUT, _) => RequestKind::Create,
        (&Method::GET, _) if is_live() => RequestKind::Live,
        (&Method::GET, _) => RequestKind::Read,
        _ => RequestKind::Other,
    }
}

impl Handler for Door {
    fn wicket(&self) -> &Wicket {
        &self.wicket
    }

    fn identify(&self, head: &Parts) -> Identified {
        let identified = self.wicket.identify(head);
        if identified.missed_cache {
            freshet_metrics::count_token_cache_miss();
        }
        identified
    }

    fn refuse(&self, head: &Parts) -> Response<()> {
        let mut response = if head.method == Method::OPTIONS && self.origins.admit(head).is_ok() {
            Response::<Content>::from(preflight()).map(drop)
        } else {
            Problem::not_admitted()
        };
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            self.node.host().note(Event::Overloaded);
        }
        freshet_metrics::count_response(call(head), response.status().as_u16());
        self.origins.audience(head).tell(response.headers_mut());
        response
    }

    /// The head is parsed and dropped before the future is made, so a reader waits without it.
    fn handle(
        session: Arc<Session<Self>>,
        exchange: Arc<Exchange>,
        identity: Identity,
        head: Parts,
        upload: Upload,
    ) -> impl Future<Output = Response<Content>> + Send + 'static {
        let stopwatch = Stopwatch::start(call(&head));
        let (route, access) = match session.handler().admit(&head, identity) {
            Ok((route, access)) => (Ok(route), access),
            Err(problem) => (Err(problem), Access::EVERYTHING),
        };
        let audience = session.handler().origins.audience(&head);
        let (is_read, is_head) = (head.method.is_safe(), head.method == Method::HEAD);
        async move {
            let node = &session.handler().node;
            let reply = match route {
                Ok(Route::Stream(ask)) => ask.answer(upload, &access, node, &exchange).await,
                Ok(Route::Batch(ask)) => {
                    Box::pin(ask.answer(upload, &access, node, &exchange)).await
                }
                Ok(Route::List(ask)) => Box::pin(ask.answer(upload, node, &exchange)).await,
                Ok(Route::OpenApi) => Ok(openapi::answer()),
                Ok(Route::Preflight) => Ok(preflight()),
                Err(problem) => Err(upload.refuse(problem).await),
            };
            let reply = reply.unwrap_or_else(Reply::from);
            stopwatch.stop(reply.status().as_u16());
            // hyper would send a refusal's words over HTTP/2, where clients take them for an error.
            let reply = if is_head { reply.content(Content::default()) } else { reply };
            let mut response = access.confine(reply.into(), is_read);
            audience.tell(response.headers_mut());
            response
        }
    }
}
