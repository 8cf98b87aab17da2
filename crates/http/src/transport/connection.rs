//! Serves one connection: configures hyper, admits each request, and closes the connection when it
//! is idle or the node shuts down.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use freshet_admission::{Patience, cost};
use futures::FutureExt;
use http::header::{CONNECTION, RETRY_AFTER};
use http::request::Parts;
use http::{HeaderValue, Request, Response, StatusCode, Version};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep;

use super::body::MeteredBody;
use super::socket::ThrottledSocket;
use super::state::ConnectionState;
use super::{ConnectionExecutor, RequestContext, Upload};
use crate::auth::{AuthResult, Authentication, ConnectionAuthCache};
use crate::header::PREFER;
use crate::response::ResponseBody;
use crate::timing::{HTTP1_SHUTDOWN_GRACE, IDLE_CHECK_INTERVAL, IDLE_CHECKS, PATIENT_FROM_S};

/// The most concurrent requests on an HTTP/2 connection. Any more wait in the client. A gateway
/// with more tails opens more connections, which also spreads them over the node's threads.
const MAX_HTTP2_STREAMS: u32 = 4096;

/// The application behind a port. Each connection gets a clone.
pub trait RequestHandler: Clone + Send + Sync + 'static {
    /// This connection's cache of its last token.
    fn auth_cache(&self) -> &ConnectionAuthCache;

    fn authenticate(&self, head: &Parts) -> Authentication {
        self.auth_cache().authenticate(head)
    }

    /// Responds to a request that has been admitted.
    fn handle(
        handler: Arc<ConnectionHandler<Self>>,
        context: Arc<RequestContext>,
        auth: AuthResult,
        head: Parts,
        upload: Upload,
    ) -> impl Future<Output = Response<ResponseBody>> + Send + 'static;

    /// The response to a request that is not admitted. It has no body, so that it holds no memory.
    fn refuse(&self, head: &Parts) -> Response<()>;
}

/// A connection's own clone of the handler, so that its requests share a reference count only with
/// each other, and not with every other core.
pub struct ConnectionHandler<H>(H);

impl<H> ConnectionHandler<H> {
    pub fn get(&self) -> &H {
        &self.0
    }
}

fn settings(executor: ConnectionExecutor) -> Builder<ConnectionExecutor> {
    let mut builder = Builder::new(executor);
    // Without `writev`, hyper would copy each body chunk into its buffer and drop it, and the
    // chunk's memory would count as freed before it was written.
    builder.http1().max_buf_size(64 << 10).writev(true);
    builder
        .http2()
        .max_concurrent_streams(MAX_HTTP2_STREAMS)
        // A gateway may cancel many tails at once, which h2 must not take for an attack.
        .max_pending_accept_reset_streams(4_096)
        .initial_stream_window_size(1 << 20)
        // h2 closes a connection whose small frames, counted at 256 bytes each, fill half of this
        // window. There must be room for one such frame from every stream.
        .initial_connection_window_size(16 << 20)
        .max_header_list_size(16 << 10)
        .max_send_buf_size(64 << 10);
    builder
}

pub(super) async fn serve<H: RequestHandler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    connection: Arc<ConnectionState>,
) {
    let executor = ConnectionExecutor::default();
    executor.clone().run(pin!(drive(socket, handler, connection, executor))).await;
}

/// Polls hyper until the connection ends, and shuts it down gracefully when it is idle or the node
/// is closing.
async fn drive<H: RequestHandler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    connection: Arc<ConnectionState>,
    executor: ConnectionExecutor,
) {
    let handler = Arc::new(ConnectionHandler(handler));
    let is_http2 = AtomicBool::new(false);
    let service = service_fn(|request: Request<Incoming>| {
        is_http2.store(request.version() == Version::HTTP_2, Relaxed);
        admit_and_handle(&handler, &connection, &executor, request).never_error()
    });
    let read_in_poll_bytes = Arc::<AtomicUsize>::default();
    let socket =
        TokioIo::new(ThrottledSocket::new(socket, connection.clone(), read_in_poll_bytes.clone()));
    let mut protocol =
        pin!(settings(executor.clone()).serve_connection(socket, service).into_owned());
    let account = |polled: Poll<_>| {
        read_in_poll_bytes.store(0, Relaxed);
        connection.free_finished_slots();
        polled
    };
    let shutdown = async {
        connection.closing.cancelled().await;
        // HTTP/1.1 has no GOAWAY: a request that crosses the closing of its connection is lost.
        if !is_http2.load(Relaxed) {
            sleep(HTTP1_SHUTDOWN_GRACE).await;
        }
    };
    tokio::select! {
        biased;
        // An error here is the client's fault, and hyper has told the client if it could.
        _ = poll_fn(|context| account(protocol.as_mut().poll(context))) => return,
        () = shutdown => {}
        () = until_unused(&connection, 0) => {}
    }
    protocol.as_mut().graceful_shutdown();
    tokio::select! {
        _ = poll_fn(|context| account(protocol.as_mut().poll(context))) => {}
        () = until_unused(&connection, IDLE_CHECKS - 1) => {}
    }
}

/// Admits the request and has it handled, or else refuses it at the least possible cost.
fn admit_and_handle<H: RequestHandler>(
    handler: &Arc<ConnectionHandler<H>>,
    connection: &Arc<ConnectionState>,
    executor: &ConnectionExecutor,
    request: Request<Incoming>,
) -> impl Future<Output = Response<MeteredBody>> + use<H> {
    let (head, body) = request.into_parts();
    let Authentication { tenant, auth, missed_cache } = handler.get().authenticate(&head);
    let signature = if missed_cache { cost::VERIFY_SIGNATURE } else { 0 };
    connection.cpu_debt.fetch_add(cost::PARSE_HEADERS + signature, Relaxed);
    let upload = Upload::new(&head, body);
    let is_http2 = head.version == Version::HTTP_2;
    let reset = || is_http2.then(|| executor.abort_handle());
    let context = match RequestContext::admit(
        connection.open_request(tenant),
        tenant,
        preference(&head),
        reset,
    ) {
        Ok(context) => context,
        Err((open, retry_after_s)) => {
            let mut refusal = handler.get().refuse(&head).map(|()| MeteredBody::default());
            if let Some(seconds) = refusal.headers_mut().get_mut(RETRY_AFTER) {
                *seconds = retry_after_s.into();
            }
            return upload.discard().map(move |()| (refusal, open).0).left_future();
        }
    };
    // The future is boxed here. Otherwise hyper would move its kilobytes several times, for refused
    // requests too.
    let answer = H::handle(handler.clone(), context.clone(), auth, head, upload).boxed();
    let answer = answer.map(move |mut response| {
        let should_make_room = || {
            response.status() == StatusCode::TOO_MANY_REQUESTS
                && context.connection().is_memory_wanted()
        };
        if !is_http2 && (context.connection().closing.is_cancelled() || should_make_room()) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response.map(|content| MeteredBody::new(content, context))
    });
    answer.right_future()
}

/// The patience that the client declares with `Prefer: wait=SECONDS` (RFC 7240), if it does.
fn preference(head: &Parts) -> Option<Patience> {
    let mut preferences = head.headers.get(PREFER)?.to_str().ok()?.split([',', ';']);
    let seconds: u64 = preferences.find_map(|it| it.trim().strip_prefix("wait="))?.parse().ok()?;
    Some(if seconds < PATIENT_FROM_S { Patience::GivesUp } else { Patience::Waits })
}

/// Resolves when [`IDLE_CHECKS`] checks in a row have found the connection unused. The count starts
/// at `quiet`.
async fn until_unused(connection: &ConnectionState, mut quiet: u32) {
    while quiet < IDLE_CHECKS {
        sleep(IDLE_CHECK_INTERVAL).await;
        quiet = if connection.was_used() { 0 } else { quiet + 1 };
    }
}

#[cfg(test)]
pub(super) mod tests;
