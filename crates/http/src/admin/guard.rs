//! What stands before the admin port's routes. A route needs an admin's token unless it is named here.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use freshet_admission::{Admission, ClientMemory, TenantKey};
use freshet_host::{Host, RealMachine};
use http::header::{ORIGIN, X_CONTENT_TYPE_OPTIONS};
use http::request::Parts;
use http::{HeaderValue, Request, Response, StatusCode};
use tokio_util::sync::CancellationToken;
use tower_service::Service;

use super::console;
use crate::auth::{Access, Authenticator, Identity, Wicket};
use crate::origins::{own_page, unwelcome};
use crate::problem::Problem;
use crate::reply::{Reply, sandbox};
use crate::transport::{self, Content, Exchange, Handler, Session, Upload};
use crate::{AllowedHosts, AllowedOrigins, Port};

/// Probes cannot carry a token.
const OPEN_PATHS: [&str; 2] = ["/health", "/ready"];
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// These are apart from the clients', so that a crowd there does not keep the operators out.
const MEMORY: ClientMemory =
    ClientMemory { connections: 8 << 20, uploads: 1 << 20, requests: 1 << 20, responses: 4 << 20 };
const TOKEN_CACHE_BYTES: usize = 1 << 20;

/// Serves `routes` for ever. They find the request's [`Access`] among its extensions.
pub async fn serve(port: Port, routes: Router) {
    let Port { listener, tls, keyring, origins, hosts } = port;
    // This port opens before the node knows the cluster's key, and its tenants go to no other node.
    let mut tenant_key = TenantKey([0; _]);
    aws_lc_rs::rand::fill(&mut tenant_key.0).expect("the system has random numbers");
    let wicket =
        Wicket::new(keyring.map(|it| Authenticator::new(it, tenant_key, TOKEN_CACHE_BYTES)));
    let guard = Guard { routes, wicket, origins, hosts };
    let admission = Admission::new(&Host::new(RealMachine::on_current_runtime()), 1, MEMORY);
    transport::serve(listener, tls, guard, admission, CancellationToken::new()).await;
}

#[derive(Clone)]
struct Guard {
    routes: Router,
    wicket: Wicket,
    origins: AllowedOrigins,
    hosts: AllowedHosts,
}

impl Handler for Guard {
    fn wicket(&self) -> &Wicket {
        &self.wicket
    }

    fn refuse(&self, _: &Parts) -> Response<()> {
        Problem::not_admitted()
    }

    async fn handle(
        session: Arc<Session<Self>>,
        exchange: Arc<Exchange>,
        identity: Identity,
        head: Parts,
        upload: Upload,
    ) -> Response<Content> {
        let answer = session.handler().answer(identity, head, upload, &exchange).await;
        answer.unwrap_or_else(|problem| Reply::from(problem).into())
    }
}

impl Guard {
    async fn answer(
        &self,
        identity: Identity,
        mut head: Parts,
        upload: Upload,
        exchange: &Exchange,
    ) -> Result<Response<Content>, Problem> {
        let access = match self.admit(&head, identity) {
            Ok(access) => access,
            Err(problem) => return Err(upload.refuse(problem).await),
        };
        let body = Body::from(upload.read(MAX_REQUEST_BYTES, exchange).await?.bytes);
        access.check_unexpired()?;
        let is_read = head.method.is_safe();
        head.extensions.insert(access.clone());
        let answering = self.routes.clone().call(Request::from_parts(head, body));
        // The console's tail is a read that waits.
        let Ok(response) = tokio::select! {
            biased;
            lapsed = access.lapse(), if is_read => return Err(lapsed),
            response = answering => response,
        };
        let (mut head, body) = response.into_parts();
        sandbox(&mut head.headers);
        head.headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        let body = to_bytes(body, usize::MAX).await;
        let body = body.map_err(|error| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
        Ok(access.confine(Response::from_parts(head, Content::Whole(body)), is_read))
    }

    fn admit(&self, head: &Parts, identity: Identity) -> Result<Access, Problem> {
        let path = head.uri.path();
        if head.method.is_safe() && (OPEN_PATHS.contains(&path) || console::is_file(path)) {
            return Ok(Access::EVERYTHING);
        }
        self.hosts.admit(head)?;
        if !head.method.is_safe() && self.is_cross_site(head) {
            return Err(unwelcome());
        }
        let access = identity?;
        if path == "/metrics" { access.may_scrape() } else { access.may_administer() }?;
        Ok(access)
    }

    /// Any site can point its own name at this address, and so pass for this port's page. It has
    /// no token, but where none is asked for, only a name that it cannot own will do.
    fn is_cross_site(&self, head: &Parts) -> bool {
        let is_nobodys = |host: &str| {
            host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        };
        let is_own = own_page(head)
            .is_some_and(|page| self.wicket.has_gate() || page.host().is_some_and(is_nobodys));
        head.headers.contains_key(ORIGIN) && !is_own && self.origins.listed(head).is_none()
    }
}
