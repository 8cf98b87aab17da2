//! The life of one connection: its settings, and the ways in which it ends.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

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

use super::content::{Content, Outgoing};
use super::line::Line;
use super::socket::Socket;
use super::{ConnectionExecutor, Exchange, Upload};
use crate::auth::{Identified, Identity, Wicket};
use crate::header::PREFER;

/// Time on a connection passes in rounds, so that no request or response needs a timer for it.
const ROUND: Duration = Duration::from_secs(45);
/// Longer than an SSE response can be silent, and than load balancers keep idle connections.
const IDLE_ROUNDS: u32 = 2;
/// At shutdown, how long an idle HTTP/1.1 connection waits for a request that may be on its way.
const LAST_CALL: Duration = Duration::from_secs(1);
/// Requests beyond this many on an HTTP/2 connection wait in the client. A gateway with more tails
/// opens more connections, which also spreads them over the node's threads.
const MOST_STREAMS: u32 = 4096;
/// A client that says it will wait for less than this, in seconds, is taken to give up.
const PATIENT_FROM_S: u64 = 10;

pub trait Handler: Clone + Send + Sync + 'static {
    /// This connection's way of telling whose a request is.
    fn wicket(&self) -> &Wicket;

    fn identify(&self, head: &Parts) -> Identified {
        self.wicket().identify(head)
    }

    fn handle(
        session: Arc<Session<Self>>,
        exchange: Arc<Exchange>,
        identity: Identity,
        head: Parts,
        upload: Upload,
    ) -> impl Future<Output = Response<Content>> + Send + 'static;

    /// The answer to a request that is not admitted. It has no body, so that it holds no memory.
    fn refuse(&self, head: &Parts) -> Response<()>;
}

/// A connection's own copy of the handler, so that its requests count references among themselves
/// and not with every other core.
pub struct Session<H>(H);

impl<H> Session<H> {
    pub fn handler(&self) -> &H {
        &self.0
    }
}

fn settings(executor: ConnectionExecutor) -> Builder<ConnectionExecutor> {
    let mut builder = Builder::new(executor);
    // Without `writev`, hyper would copy each parcel, and the line would count it as written.
    builder.http1().max_buf_size(64 << 10).writev(true);
    builder
        .http2()
        .max_concurrent_streams(MOST_STREAMS)
        // A gateway drops many readers at once.
        .max_pending_accept_reset_streams(4_096)
        .initial_stream_window_size(1 << 20)
        // h2 hangs up when small frames, at 256 bytes each, fill half of this window. It must
        // have room for one from every stream.
        .initial_connection_window_size(16 << 20)
        .max_header_list_size(16 << 10)
        .max_send_buf_size(64 << 10);
    builder
}

pub(super) async fn serve<H: Handler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    line: Arc<Line>,
) {
    let executor = ConnectionExecutor::default();
    executor.clone().run(pin!(converse(socket, handler, line, executor))).await;
}

async fn converse<H: Handler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    line: Arc<Line>,
    executor: ConnectionExecutor,
) {
    let session = Arc::new(Session(handler));
    let is_http2 = AtomicBool::new(false);
    let service = service_fn(|request: Request<Incoming>| {
        is_http2.store(request.version() == Version::HTTP_2, Relaxed);
        respond(&session, &line, &executor, request).never_error()
    });
    let read_in_poll_bytes = Arc::<AtomicUsize>::default();
    let socket = TokioIo::new(Socket::new(socket, line.clone(), read_in_poll_bytes.clone()));
    let mut connection =
        pin!(settings(executor.clone()).serve_connection(socket, service).into_owned());
    let account = |polled: Poll<_>| {
        read_in_poll_bytes.store(0, Relaxed);
        line.free_finished_slots();
        polled
    };
    let shutdown = async {
        line.closing.cancelled().await;
        // HTTP/1.1 has no GOAWAY: a request that crosses the closing of its connection is lost.
        if !is_http2.load(Relaxed) {
            sleep(LAST_CALL).await;
        }
    };
    tokio::select! {
        biased;
        // An error here is the client's, and it has been told if it could be.
        _ = poll_fn(|context| account(connection.as_mut().poll(context))) => return,
        () = shutdown => {}
        () = until_unused(&line, 0) => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = poll_fn(|context| account(connection.as_mut().poll(context))) => {}
        () = until_unused(&line, IDLE_ROUNDS - 1) => {}
    }
}

/// Admits the request and has it handled, or else refuses it at the least possible cost.
fn respond<H: Handler>(
    session: &Arc<Session<H>>,
    line: &Arc<Line>,
    executor: &ConnectionExecutor,
    request: Request<Incoming>,
) -> impl Future<Output = Response<Outgoing>> + use<H> {
    let (head, body) = request.into_parts();
    let Identified { tenant, identity, missed_cache } = session.handler().identify(&head);
    let signature = if missed_cache { cost::CHECKING_A_SIGNATURE } else { 0 };
    line.cpu_debt.fetch_add(cost::PARSING_A_HEAD + signature, Relaxed);
    let (upload, is_http2) = (Upload::new(&head, body), head.version == Version::HTTP_2);
    let reset = || is_http2.then(|| executor.abort_handle());
    let exchange =
        match Exchange::admit(line.open_request(tenant), tenant, preference(&head), reset) {
            Ok(exchange) => exchange,
            Err((open, retry_after_s)) => {
                let mut refusal = session.handler().refuse(&head).map(|()| Outgoing::default());
                if let Some(seconds) = refusal.headers_mut().get_mut(RETRY_AFTER) {
                    *seconds = retry_after_s.into();
                }
                return upload.discard().map(move |()| (refusal, open).0).left_future();
            }
        };
    // Boxed here, or hyper would copy its kilobytes several times, and for each refusal too.
    let answer = H::handle(session.clone(), exchange.clone(), identity, head, upload).boxed();
    let answer = answer.map(move |mut response| {
        let is_unwelcome = || {
            response.status() == StatusCode::TOO_MANY_REQUESTS && exchange.line().is_in_the_way()
        };
        if !is_http2 && (exchange.line().closing.is_cancelled() || is_unwelcome()) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response.map(|content| Outgoing::new(content, exchange))
    });
    answer.right_future()
}

/// What the client says of its patience, in `Prefer: wait=SECONDS` (RFC 7240).
fn preference(head: &Parts) -> Option<Patience> {
    let mut preferences = head.headers.get(PREFER)?.to_str().ok()?.split([',', ';']);
    let seconds: u64 = preferences.find_map(|it| it.trim().strip_prefix("wait="))?.parse().ok()?;
    Some(if seconds < PATIENT_FROM_S { Patience::GivesUp } else { Patience::Waits })
}

/// Resolves when nothing has moved on the connection for too long, given `quiet` rounds so far.
async fn until_unused(line: &Line, mut quiet: u32) {
    while quiet < IDLE_ROUNDS {
        sleep(ROUND).await;
        quiet = if line.was_used() { 0 } else { quiet + 1 };
    }
}

#[cfg(test)]
pub(super) mod tests;
