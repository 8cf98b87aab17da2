//! Access control for the admin port, in front of its routes. A route needs an admin's token unless
//! an exception is made here.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use freshet_admission::{Admission, ClientMemory, Tenant, TenantKey};
use freshet_door::framing::{Head, Name};
use freshet_door::{Application, Door, RequestId};
use freshet_host::{Host, RealMachine};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use http::{Method, Request, StatusCode};
use tower_service::Service;

use super::console;
use super::state::AdminState;
use crate::audit::AuditLine;
use crate::auth::{
    Access, AuthResult, Authenticator, ConnectionAuthCache, forbidden_origin, ip_address,
    same_origin,
};
use crate::error::ApiError;
use crate::handler::{self, RequestContext, Upload};
use crate::inputs::RouteInputs;
use crate::response::{ResponseBody, ResponseBuilder, SANDBOX};
use crate::{AllowedHosts, AllowedOrigins, Port};

/// The paths that need no token, since health probes cannot send one.
const OPEN_PATHS: [&str; 2] = ["/health", "/ready"];
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The sizes of the admin port's own memory pools. They are separate from those of the clients'
/// port, so that overload there does not keep operators out.
const MEMORY: ClientMemory =
    ClientMemory { connections: 8 << 20, uploads: 1 << 20, requests: 1 << 20, responses: 4 << 20 };
const TOKEN_CACHE_BYTES: usize = 1 << 20;

/// Serves `routes` for ever. They find the request's [`Access`] among its extensions.
pub async fn serve(port: Port, routes: Router<AdminState>, state: AdminState) {
    let Port { listener, tls, keyring, origins, hosts } = port;
    // The key for hashing tenants is random here. This port opens before the node knows the
    // cluster's key, and its tenants are never sent to another node.
    let mut tenant_key = TenantKey([0; _]);
    aws_lc_rs::rand::fill(&mut tenant_key.0).expect("the system has random numbers");
    let auth_cache = ConnectionAuthCache::new(
        keyring.map(|it| Authenticator::new(it, tenant_key, TOKEN_CACHE_BYTES)),
    );
    let routes = routes.with_state(state.clone());
    let port = AdminPort(AdminHandler { routes, state, auth_cache, origins, hosts }.into());
    let admission = Admission::new(&Host::new(RealMachine::on_current_runtime()), 1, MEMORY);
    freshet_door::Doors::open(admission, tls, [port]).serve_shedding_forever(listener).await
}

struct AdminPort(Arc<AdminHandler>);

struct AdminHandler {
    routes: Router,
    state: AdminState,
    auth_cache: ConnectionAuthCache,
    origins: AllowedOrigins,
    hosts: AllowedHosts,
}

impl Application for AdminPort {
    type Client = ConnectionAuthCache;

    fn connect(&mut self) -> ConnectionAuthCache {
        self.0.auth_cache.clone()
    }

    fn first_tenant(&self) -> Tenant {
        self.0.auth_cache.first_tenant()
    }

    fn head(
        &mut self,
        door: &mut Door,
        client: &mut ConnectionAuthCache,
        request: RequestId,
        head: &Head,
    ) {
        let authentication = client.authenticate(head);
        handler::admit(door, request, &authentication);
        if !handler::has_room(door, authentication.tenant) {
            return door.respond(
                request,
                ResponseBuilder::from(ApiError::QueueFull {
                    retry_after_s: freshet_admission::MIN_RETRY_AFTER_S,
                })
                .head(),
                &[],
            );
        }
        let (admin, owned_head) = (self.0.clone(), head.clone());
        handler::hand_over(
            door,
            request,
            head,
            authentication.tenant,
            async move |context, upload| {
                let answer = admin.answer(authentication.auth, owned_head, upload, &context).await;
                answer.unwrap_or_else(ResponseBuilder::from)
            },
        );
    }
}

impl AdminHandler {
    async fn answer(
        &self,
        auth: AuthResult,
        head: Head,
        upload: Upload,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let access = self.admit(&head, auth)?;
        context.begin().await?;
        let body = Body::from(upload.read(MAX_REQUEST_BYTES, context).await?.bytes);
        let is_needed_in_outages = self.state.is_needed_in_outages(head.path());
        match is_needed_in_outages {
            true => self.state.check_as_far_as_known(&access, head.path()).await?,
            false => access.check_current().await?,
        }
        let is_read = head.method().is_safe();
        let mut audit = (!is_read).then(|| AuditLine::begin(describe_order(&head), &access));
        let mut head = head.to_parts().map_err(ApiError::bad_request)?;
        head.extensions.insert(access.clone());
        let answering = self.routes.clone().call(Request::from_parts(head, body));
        // A read ends when its token does, because the console's live tail is a long-poll.
        let Ok(response) = tokio::select! {
            biased;
            error = access.invalidated(), if is_read => return Err(error),
            response = answering => response,
        };
        audit.iter_mut().for_each(|line| line.status = Some(response.status()));
        if is_read && !is_needed_in_outages {
            access.check_current().await?;
        }
        let (mut head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await;
        let body = body.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
        let mut response = ResponseBuilder::new(head.status);
        *response.body_mut() = ResponseBody::Full(body);
        if !head.headers.contains_key(CONTENT_SECURITY_POLICY) {
            response = response.static_header(Name::ContentSecurityPolicy, SANDBOX);
        }
        // The routes' only rule for caches is this one, which a token tightens.
        if head.headers.remove(CACHE_CONTROL).is_some() {
            response = response.static_header(Name::CacheControl, "no-cache");
        }
        response.head_mut().extend(&head.headers);
        if is_read {
            access.restrict_caching(response.head_mut());
        }
        Ok(response)
    }

    fn admit(&self, head: &Head, auth: AuthResult) -> Result<Access, ApiError> {
        let path = head.path();
        if head.method().is_safe() && (OPEN_PATHS.contains(&path) || console::is_file(path)) {
            return Ok(Access::EVERYTHING);
        }
        self.hosts.admit(head)?;
        if !head.method().is_safe() && self.is_cross_site(head) {
            return Err(forbidden_origin());
        }
        let access = auth?;
        if path == "/metrics" { access.may_scrape() } else { access.may_administer() }?;
        self.state.check_revocations_known(path)?;
        // An order that was meant to be narrower, or only a trial, must not be carried out whole. Those
        // about tenants check their own queries.
        if !head.method().is_safe() {
            if head.query().is_some() && !path.starts_with("/tenant") {
                return Err(ApiError::bad_request("this order takes no query"));
            }
            if head.method() == Method::PUT { RouteInputs::BODY } else { RouteInputs::NONE }
                .check(head)?;
        }
        Ok(access)
    }

    /// Whether the request comes from a web page other than the console or a listed origin (CSRF).
    ///
    /// With DNS rebinding, any site can pass for the same origin. If tokens are required that gains
    /// it nothing. Otherwise the origin counts as the console's only under a name that no site can
    /// own.
    fn is_cross_site(&self, head: &Head) -> bool {
        let is_unownable = |host: &str| host == "localhost" || ip_address(host).is_some();
        let is_own = same_origin(head).is_some_and(|page| {
            self.auth_cache.requires_token() || page.host().is_some_and(is_unownable)
        });
        head.contains(Name::Origin) && !is_own && self.origins.listed(head).is_none()
    }
}

/// The method and the path, and of the query only the subject whose settings are changed.
fn describe_order(head: &Head) -> String {
    let subject =
        head.query().and_then(|query| query.split('&').find(|it| it.starts_with("subject=")));
    let query = subject.map(|subject| format!("?{subject}")).unwrap_or_default();
    format!("{} {}{query}", head.method(), head.path())
}
