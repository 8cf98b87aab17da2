//! The router of the clients' port: it checks a request's host, origin and token, and hands it to
//! the module for its path.

use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use freshet_admission::{MIN_RETRY_AFTER_S, Patience, Tenant};
use freshet_core::{Bodies, StreamName};
use freshet_door::framing::{Head, Name};
use freshet_door::{Application, Body, BodyError, Door, Notice, RequestId};
use freshet_host::{Duplex, Event};
use freshet_node::{Node, RefusedStreams, Requester, Timeline};
use http::{Method, StatusCode};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::auth::{Access, AuthResult, Authenticator, ConnectionAuthCache, Keyring};
use crate::envelope::{Envelope, HeldEnvelope};
use crate::error::ApiError;
use crate::explain::RequestOutline;
use crate::handler::{self, CountedConnection, RequestContext, RequestMeter, Upload};
use crate::inputs::RouteInputs;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::streams::{ChangeRequest, LiveRead, OrdinaryRequest, StreamRequest};
use crate::subscriptions::{
    SubscriptionRequest, SubscriptionService, WebhookTargets, take_over_forever,
};
use crate::tenancy::Account;
use crate::timing::PREFLIGHT_MAX_AGE_S;
use crate::turn::{COST_PER_TURN, NewRequest, PortQueue, QueuedCount, TurnWork};
use crate::{AllowedHosts, AllowedOrigins, Port, batch, cluster_id, openapi, streams, tenancy};

/// Serves clients until `closing` is cancelled, and then until their requests are answered.
pub async fn serve(port: Port, node: Node, webhooks: WebhookTargets, closing: CancellationToken) {
    let Port { listener, tls, keyring, origins, hosts } = port;
    let cache_bytes = node.config().token_cache_bytes();
    let tenants = keyring.as_ref().map(|keyring| keyring.tenants());
    keyring.iter().for_each(|keyring| keyring.follow_time_of(node.host()));
    let auth_cache = ConnectionAuthCache::new(
        keyring.clone().map(|it| Authenticator::new(it, node.tenant_key(), cache_bytes)),
    );
    let admission = node.admission().clone();
    let subscriptions =
        SubscriptionService::new(node.clone(), keyring.clone(), webhooks, closing.clone());
    let _takeover = AbortOnDropHandle::new(tokio::spawn(take_over_forever(subscriptions.clone())));
    let router = ClientRouter {
        node: node.clone(),
        subscriptions,
        keyring,
        auth_cache,
        connection: CountedConnection::default(),
        origins,
        hosts,
        is_encrypted: tls.is_some(),
    };
    let doors = ClientDoor::all(router, node.config().threads, COST_PER_TURN);
    let serving = freshet_door::Doors::open(admission, tls, doors).serve(listener, closing.clone());
    match tenants {
        Some(tenants) => tenancy::keep_accounts(tenants, node, closing, serving).await,
        None => serving.await,
    }
}

/// Serves one connection as a [`MemoryPort`] does, until it ends.
pub async fn serve_one(connection: impl Duplex + 'static, node: Node) {
    MemoryPort::open(node, 1, COST_PER_TURN).connect(connection).await.await;
}

/// The clients' port without a listener or authentication, for tests and the fuzzer.
pub struct MemoryPort(freshet_door::Doors);

impl MemoryPort {
    /// Each of the `doors` begins requests of this [cost](freshet_admission::cost) in a turn. A low one stands for a slow machine.
    pub fn open(node: Node, doors: usize, cost_per_turn: u32) -> Self {
        let admission = node.admission().clone();
        // No dispatcher is to run, so that no input can send a webhook.
        let closed = CancellationToken::new();
        closed.cancel();
        let router = ClientRouter {
            subscriptions: SubscriptionService::new(
                node.clone(),
                None,
                WebhookTargets::Public,
                closed,
            ),
            node,
            keyring: None,
            auth_cache: ConnectionAuthCache::new(None),
            connection: CountedConnection::default(),
            origins: AllowedOrigins::Any,
            hosts: AllowedHosts::Any,
            is_encrypted: false,
        };
        Self(freshet_door::Doors::open(
            admission,
            None,
            ClientDoor::all(router, doors, cost_per_turn),
        ))
    }

    /// Serves a connection, once it has its memory. The future that this returns resolves when the connection has ended.
    pub async fn connect<D: Duplex + 'static>(
        &self,
        connection: D,
    ) -> impl Future<Output = ()> + use<D> {
        self.0.connect(connection).await
    }
}

/// The application behind one door of the clients' port.
struct ClientDoor {
    router: ClientRouter,
    work: TurnWork,
}

struct ClientConnection {
    router: Arc<ClientRouter>,
    queued: QueuedCount,
}

/// Each door has a clone, and so has each connection, whose requests then share a reference count only with each other.
#[derive(Clone)]
struct ClientRouter {
    node: Node,
    subscriptions: Arc<SubscriptionService>,
    keyring: Option<Arc<Keyring>>,
    auth_cache: ConnectionAuthCache,
    connection: CountedConnection,
    origins: AllowedOrigins,
    hosts: AllowedHosts,
    is_encrypted: bool,
}

/// A request whose path and headers have been parsed. Its body has not been read yet.
enum ParsedRequest {
    /// A [turn](crate::turn) works on this and the next.
    Change(StreamName, ChangeRequest),
    Live(StreamName, LiveRead),
    Handled(HandledRequest),
}

/// A request that has an ordinary handler.
enum HandledRequest {
    Stream(OrdinaryRequest),
    Batch(batch::BatchCall),
    List(streams::ListStreamsRequest),
    Erasure(streams::ErasureRequest),
    Undo(streams::UndoRequest),
    Subscription(SubscriptionRequest),
    OpenApi,
    Preflight,
}

impl From<StreamRequest> for ParsedRequest {
    fn from(request: StreamRequest) -> Self {
        match request {
            StreamRequest::Change(name, change) => Self::Change(name, change),
            StreamRequest::Live(name, read) => Self::Live(name, read),
            StreamRequest::Ordinary(request) => Self::Handled(HandledRequest::Stream(request)),
        }
    }
}

impl ParsedRequest {
    /// Refuses the parts of the request that would have no effect.
    fn check_inputs(&self, head: &Head) -> Result<(), ApiError> {
        match self {
            Self::Change(..) | Self::Live(..) => RouteInputs::of_stream(head).check(head),
            Self::Handled(request) => request.check_inputs(head),
        }
    }
}

impl HandledRequest {
    fn check_inputs(&self, head: &Head) -> Result<(), ApiError> {
        use streams::ErasureRequest::{EraseRoots, LinkForks};
        let inputs = match self {
            Self::Stream(_) => RouteInputs::of_stream(head),
            Self::Batch(batch::BatchCall::Tail(..) | batch::BatchCall::LiveViews(_)) => {
                RouteInputs::TAIL
            }
            Self::List(_) => RouteInputs::LIST,
            Self::Erasure(EraseRoots { .. } | LinkForks) => RouteInputs::BODY,
            Self::Erasure(_) => RouteInputs::ERASURE,
            Self::Undo(_) => RouteInputs::UNDO,
            Self::Batch(_) | Self::Subscription(_) => match *head.method() {
                Method::POST | Method::PUT => RouteInputs::BODY,
                _ => RouteInputs::NONE,
            },
            Self::OpenApi | Self::Preflight => return Ok(()),
        };
        inputs.check(head)
    }
}

impl ClientRouter {
    /// Checks the request's cluster, host, origin and token, and parses it.
    fn admit(&self, head: &Head, access: AuthResult) -> Result<(ParsedRequest, Access), ApiError> {
        cluster_id::admit(head, &self.node)?;
        self.hosts.admit(head)?;
        self.origins.admit(head)?;
        // Browsers send no token with a CORS preflight.
        if head.method() == Method::OPTIONS {
            return Ok((ParsedRequest::Handled(HandledRequest::Preflight), Access::EVERYTHING));
        }
        // The OpenAPI document is public: it reveals nothing of this cluster, and says how to
        // authenticate.
        if head.method() == Method::GET && head.path() == openapi::PATH {
            return Ok((ParsedRequest::Handled(HandledRequest::OpenApi), Access::EVERYTHING));
        }
        if let Some(route) = SubscriptionRequest::route_in(head.path()) {
            return SubscriptionRequest::parse(
                route,
                head,
                access,
                &self.subscriptions,
                self.is_encrypted,
            )
            .map(|(parsed, access)| {
                (ParsedRequest::Handled(HandledRequest::Subscription(parsed)), access)
            });
        }
        let access = access?;
        Ok((route(head, &access, self.is_encrypted)?, access))
    }

    /// Counts the connection and the request against the account, and waits for the account's limits.
    async fn pay(
        &self,
        account: &Arc<Account>,
        context: &RequestContext,
        declared_bytes: Option<u64>,
        is_read: bool,
    ) -> Result<(), ApiError> {
        context.pay_for_request(self.connection.count_for(account)?, declared_bytes, is_read).await
    }
}

fn route(head: &Head, access: &Access, is_encrypted: bool) -> Result<ParsedRequest, ApiError> {
    match streams::name_in(head.path()) {
        Some(name) => StreamRequest::parse(name, head, access, is_encrypted).map(Into::into),
        None => route_to_handler(head, access).map(ParsedRequest::Handled),
    }
}

fn route_to_handler(head: &Head, access: &Access) -> Result<HandledRequest, ApiError> {
    match head.path() {
        "/v1/streams" if head.method() == Method::GET => {
            streams::ListStreamsRequest::parse(head, access).map(HandledRequest::List)
        }
        "/v1/forks" if matches!(*head.method(), Method::GET | Method::POST) => {
            streams::ErasureRequest::parse_forks(head, access).map(HandledRequest::Erasure)
        }
        "/v1/deleted" if head.method() == Method::GET => {
            streams::UndoRequest::parse_list(head, access).map(HandledRequest::Undo)
        }
        "/v1/undelete" if head.method() == Method::POST => {
            streams::UndoRequest::parse_undelete(head, access).map(HandledRequest::Undo)
        }
        "/v1/undelete" => Err(ApiError::MethodNotAllowed { allowed: "POST" }),
        "/v1/streams" | "/v1/deleted" => Err(ApiError::MethodNotAllowed { allowed: "GET" }),
        "/v1/erase" if head.method() == Method::POST => {
            streams::ErasureRequest::parse_erase(head, access).map(HandledRequest::Erasure)
        }
        "/v1/erase" if head.method() == Method::GET => {
            streams::ErasureRequest::parse_plan(head, access).map(HandledRequest::Erasure)
        }
        "/v1/erase" | "/v1/forks" => Err(ApiError::MethodNotAllowed { allowed: "GET, POST" }),
        _ if let Some(parsed) = batch::BatchCall::parse(head) => parsed.map(HandledRequest::Batch),
        "/" | "/health" | "/ready" | "/metrics" => Err(ApiError::not_found(
            "streams are at /v1/stream/{name}; the console, health checks and metrics are on the \
             admin port, which is 4438 by default",
        )),
        _ => Err(ApiError::not_found("streams are at /v1/stream/{name}")),
    }
}

/// The streams whose TTLs a request would renew, as far as its head tells.
fn used_streams(
    request: &Result<HandledRequest, ApiError>,
    keyring: Option<&Keyring>,
) -> RefusedStreams {
    match request {
        Ok(HandledRequest::Stream(request)) => request.used_stream(),
        Ok(HandledRequest::Batch(call)) if call.uses_streams() => RefusedStreams::Unknown,
        // Anybody can send a token that is put off for a fetch of keys, so only a real outage may delay TTLs.
        Err(error)
            if error.retry_after().is_some() && keyring.is_some_and(Keyring::is_provider_away) =>
        {
            RefusedStreams::Unknown
        }
        Ok(_) | Err(_) => RefusedStreams::None,
    }
}

/// Returns the `error` of a request that a limit refuses. A batch call's body is read for the streams that it `used`.
async fn refuse_for_limit(
    error: ApiError,
    request: Result<HandledRequest, ApiError>,
    upload: Upload,
    access: &Access,
    context: &RequestContext,
    used: &mut RefusedStreams,
) -> ApiError {
    if let Ok(HandledRequest::Batch(call)) = request
        && call.uses_streams()
    {
        *used = call.used_streams(upload, access, context).await;
    }
    error
}

/// The response to a CORS preflight request, which is the same for every path.
fn preflight() -> ResponseBuilder {
    ResponseBuilder::new(StatusCode::NO_CONTENT)
        .static_header(Name::AccessControlAllowMethods, streams::METHODS)
        // Browsers do not count Authorization as part of the wildcard.
        .static_header(Name::AccessControlAllowHeaders, "*, authorization")
        .static_header(Name::AccessControlMaxAge, PREFLIGHT_MAX_AGE_S)
}

impl ClientDoor {
    fn all(router: ClientRouter, count: usize, cost_per_turn: u32) -> Vec<Self> {
        let queue = PortQueue::new(&router.node, cost_per_turn);
        let door = |router: ClientRouter| Self {
            work: TurnWork::new(router.node.clone(), &queue, router.keyring.is_some()),
            router,
        };
        std::iter::repeat_n(router, count).map(door).collect()
    }

    /// Readies a request for the turn. If its connection is over its subject's limit, it is refused instead.
    fn for_turn<'a>(
        door: &mut Door,
        client: &'a ClientConnection,
        (id, head): (RequestId, &Head),
        envelope: Envelope,
        name: StreamName,
    ) -> Option<NewRequest<'a>> {
        let upload = Upload::new(head);
        let (patience, is_alone) = (envelope.requester.patience, door.arrival(id).is_alone);
        let connection =
            envelope.access.account().map(|it| client.router.connection.count_for(it)).transpose();
        let checked =
            if envelope.is_read { Ok(()) } else { upload.check(Bodies::MAX_APPEND_BYTES) };
        match checked.and(connection) {
            Ok(connection) => {
                let meter = connection
                    .map(|it| RequestMeter::new(it, patience, is_alone, upload.declared_bytes()));
                Some(NewRequest { id, envelope, meter, name, queued: &client.queued })
            }
            Err(error) => {
                let (used, node) = (|| RefusedStreams::One(name), &client.router.node);
                envelope
                    .seal(Err(error), used, Timeline::default(), node, door.now())
                    .send(door, id);
                None
            }
        }
    }
}

impl Application for ClientDoor {
    type Client = ClientConnection;

    fn connect(&mut self) -> ClientConnection {
        ClientConnection { router: self.router.clone().into(), queued: QueuedCount::default() }
    }

    fn first_tenant(&self) -> Tenant {
        self.router.auth_cache.first_tenant()
    }

    fn head(
        &mut self,
        door: &mut Door,
        client: &mut ClientConnection,
        request: RequestId,
        head: &Head,
    ) {
        let router = &client.router;
        let authentication = router.auth_cache.authenticate(head);
        if authentication.missed_cache {
            freshet_metrics::count_token_cache_miss();
        }
        handler::admit(door, request, &authentication);
        let (tenant, is_authenticated) = (authentication.tenant, authentication.auth.is_ok());
        let (route, access) = match router.admit(head, authentication.auth) {
            Ok((route, access)) => (route.check_inputs(head).map(|()| route), access),
            Err(error) => (Err(error), Access::EVERYTHING),
        };
        let patience = handler::declared_patience(head);
        if patience == Some(Patience::Waits) {
            door.note_patience(request);
        }
        let envelope = Envelope {
            access,
            requester: Requester {
                patience: patience.unwrap_or(Patience::Waits),
                arrived: Some(door.now()),
                arrival: Some(door.arrival(request).request),
                ..tenant.into()
            },
            received_at: door.arrival(request).received_at,
            is_read: head.method().is_safe(),
            outline: RequestOutline::of(head),
            cors: router.origins.cors(head),
        };
        let handled = match route {
            // A change waits for its memory.
            Ok(ParsedRequest::Change(name, change)) => {
                if let Some(request) = Self::for_turn(door, client, (request, head), envelope, name)
                {
                    self.work.open_change(door, request, change);
                }
                return;
            }
            _ if !handler::has_room(door, tenant) => {
                let refusal = router.refuse(head);
                if refusal.head().status == StatusCode::TOO_MANY_REQUESTS && is_authenticated {
                    let retry_after = Duration::from_secs(MIN_RETRY_AFTER_S.into());
                    router.node.streams(tenant).note_refusal(RefusedStreams::Unknown, retry_after);
                }
                return door.respond(request, refusal.head(), &[]);
            }
            Ok(ParsedRequest::Live(name, read)) => {
                if let Some(request) = Self::for_turn(door, client, (request, head), envelope, name)
                {
                    self.work.open_reader(door, request, read);
                }
                return;
            }
            Ok(ParsedRequest::Handled(handled)) => Ok(handled),
            Err(error) => Err(error),
        };
        handler::hand_over(door, request, head, tenant, |context, upload| {
            ClientRouter::handle(router.clone(), context, envelope, handled, head, upload)
        });
    }

    fn body(&mut self, door: &mut Door, request: RequestId, body: Result<Body<'_>, BodyError>) {
        self.work.take_body(door, request, body);
    }

    fn notice(&mut self, door: &mut Door, request: RequestId, notice: Notice) {
        self.work.notice(door, request, notice);
    }

    fn has_room(&mut self, tenant: Tenant) -> bool {
        self.work.has_room(tenant)
    }

    fn end_turn(&mut self, door: &mut Door, context: &mut Context<'_>) {
        self.work.end_turn(door, context);
    }

    /// No request of such a client has been read, so the streams that it wants are not known.
    fn note_kept_away(&mut self, retry_after: Duration) {
        self.router
            .node
            .streams(self.first_tenant())
            .note_refusal(RefusedStreams::Unknown, retry_after);
    }
}

impl ClientRouter {
    /// The response to a request for which there is no memory. It has no body, so that it holds none.
    fn refuse(&self, head: &Head) -> ResponseBuilder {
        let mut response = if head.method() == Method::OPTIONS && self.origins.admit(head).is_ok() {
            // A client that could not recognise a busy node would have others relay to it, which costs more.
            match cluster_id::admit(head, &self.node) {
                Ok(()) => preflight(),
                Err(_) => ResponseBuilder::new(StatusCode::MISDIRECTED_REQUEST),
            }
        } else {
            ResponseBuilder::from(ApiError::QueueFull { retry_after_s: MIN_RETRY_AFTER_S })
        };
        if response.head().status == StatusCode::TOO_MANY_REQUESTS {
            self.node.host().note(Event::Overloaded);
        }
        RequestOutline::of(head).explain_unadmitted(&mut response);
        self.origins.cors(head).write_headers(response.head_mut());
        response
    }

    /// The ordinary handler of a request.
    fn handle(
        router: Arc<Self>,
        context: Arc<RequestContext>,
        envelope: Envelope,
        mut route: Result<HandledRequest, ApiError>,
        head: &Head,
        upload: Upload,
    ) -> impl Future<Output = ResponseBuilder> + Send + use<> {
        let is_head = head.method() == Method::HEAD;
        Timeline::record(async move {
            let node = &router.node;
            let (access, is_read) = (&envelope.access, envelope.is_read);
            let held = HeldEnvelope { envelope: &envelope, node };
            let mut used = used_streams(&route, router.keyring.as_deref());
            let mut over_limit = None;
            if let Err(refusal) = context.begin().await {
                route = Err(refusal.into());
            } else if let Some(account) = access.account() {
                let is_get = is_read && !is_head;
                let paying = router.pay(account, &context, upload.declared_bytes(), is_get);
                // Boxed, so that a request without an account carries no room for it. The wait may
                // outlast the token.
                over_limit = Box::pin(paying).await.err().map(Box::new);
            }
            if let Err(error) = access.check_current().await {
                route = Err(error);
            }
            let response = match route {
                route if let Some(error) = over_limit => Err(Box::pin(refuse_for_limit(
                    *error, route, upload, access, &context, &mut used,
                ))
                .await),
                Ok(HandledRequest::Stream(parsed)) => {
                    parsed.respond(upload, access, node, &context).await
                }
                Ok(HandledRequest::Batch(parsed)) => {
                    Box::pin(parsed.respond(upload, access, node, &context, &mut used)).await
                }
                Ok(HandledRequest::List(parsed)) => {
                    Box::pin(parsed.respond(upload, node, &context)).await
                }
                Ok(HandledRequest::Erasure(parsed)) => {
                    Box::pin(parsed.respond(upload, access, node, &context)).await
                }
                Ok(HandledRequest::Undo(parsed)) => {
                    Box::pin(parsed.respond(upload, access, node, &context)).await
                }
                Ok(HandledRequest::Subscription(parsed)) => {
                    let subscriptions = &router.subscriptions;
                    Box::pin(parsed.respond(upload, access, subscriptions, &context)).await
                }
                Ok(HandledRequest::OpenApi) => Ok(openapi::respond()),
                Ok(HandledRequest::Preflight) => Ok(preflight()),
                Err(error) => Err(error),
            };
            // A read may have waited for an owner, and found records that are newer than its token's end.
            let response = match response {
                Ok(_) if is_read => access.check_current().await.and(response),
                Err(_) if is_read => access.check_unexpired().and(response),
                _ => response,
            };
            let mut response = held.seal(response, used);
            if matches!(response.body_mut(), ResponseBody::Streaming(_)) {
                access.guard_frames(&mut response);
                context.begin_live_response(access);
                response = response.unbuffered();
            }
            response
        })
    }
}
