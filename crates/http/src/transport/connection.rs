//! The life of one connection: its settings, and the ways in which it ends.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use freshet_admission::Tenant;
use futures::FutureExt;
use http::header::{CONNECTION, RETRY_AFTER};
use http::request::Parts;
use http::{HeaderValue, Request, Response, Version};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep;

use super::content::{Content, Outgoing};
use super::line::{Line, Round};
use super::scheduler::cost;
use super::socket::{Activity, Socket};
use super::{Exchange, Turns, Upload};

const ROUND: Duration = Duration::from_secs(45);
/// Longer than an SSE response can be silent, and than load balancers keep idle connections.
const IDLE_ROUNDS: u32 = 2;
/// At shutdown, how long an idle HTTP/1.1 connection waits for a request that may be on its way.
const LAST_CALL: Duration = Duration::from_secs(1);
/// A refused request holds a task until its body has run out, as well as its own slot.
const SLOTS_OF_A_REFUSAL: usize = 2;

pub trait Handler: Clone + Send + Sync + 'static {
    /// What the handler has learnt from a request's credentials.
    type Identity;

    /// Who pays for a connection before its first request.
    fn first_tenant(&self) -> Tenant;

    fn identify(&self, head: &Parts) -> (Tenant, Self::Identity);

    fn handle(
        session: Arc<Session<Self>>,
        exchange: Arc<Exchange>,
        identity: Self::Identity,
        head: Parts,
        upload: Upload,
    ) -> impl Future<Output = Response<Content>> + Send + 'static;

    /// The answer to a request that is not admitted. It has no body, so that it holds no memory.
    fn refuse(&self, identity: Self::Identity, head: &Parts) -> Response<()>;
}

/// A connection's own copy of the handler, so that its requests count references among themselves
/// and not with every other core.
pub struct Session<H>(H);

impl<H> Session<H> {
    pub fn handler(&self) -> &H {
        &self.0
    }
}

fn settings(turns: Turns) -> Builder<Turns> {
    let mut builder = Builder::new(turns);
    // Without `writev`, hyper would copy each parcel, and the line would count it as written.
    builder.http1().max_buf_size(64 << 10).writev(true);
    builder
        .http2()
        // A gateway brings all of its readers over a few connections, and drops many at once.
        .max_concurrent_streams(32_768)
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
    let turns = Turns::default();
    turns.clone().run(pin!(converse(socket, handler, line, turns))).await;
}

async fn converse<H: Handler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    line: Arc<Line>,
    turns: Turns,
) {
    let session = Arc::new(Session(handler));
    let is_http2 = AtomicBool::new(false);
    let service = service_fn(|request: Request<Incoming>| {
        is_http2.store(request.version() == Version::HTTP_2, Relaxed);
        respond(&session, &line, request).never_error()
    });
    let activity = Arc::<Activity>::default();
    let socket = TokioIo::new(Socket::new(socket, line.clone(), activity.clone()));
    let mut connection = pin!(settings(turns).serve_connection(socket, service).into_owned());
    let account = |polled: Poll<_>| {
        if activity.end_poll() {
            line.free_finished_slots();
        }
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
        round = watch(&line, 0) => if round == Round::Stalled { return },
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = poll_fn(|context| account(connection.as_mut().poll(context))) => {}
        _ = watch(&line, IDLE_ROUNDS - 1) => {}
    }
}

/// Admits the request and has it handled, or else refuses it at the least possible cost.
fn respond<H: Handler>(
    session: &Arc<Session<H>>,
    line: &Arc<Line>,
    request: Request<Incoming>,
) -> impl Future<Output = Response<Outgoing>> + use<H> {
    let (head, body) = request.into_parts();
    let (tenant, identity) = session.handler().identify(&head);
    let is_suspect = tenant == Tenant::UNAUTHENTICATED;
    let cost = if is_suspect { cost::CHECKING_A_SIGNATURE } else { cost::PARSING_A_HEAD };
    line.cpu_debt.fetch_add(cost, Relaxed);
    line.note_use();
    let upload = Upload::new(&head, body);
    let Some(exchange) = Exchange::admit(line, tenant, head.uri.path()) else {
        let mut refusal = session.handler().refuse(identity, &head).map(|()| Outgoing(None));
        if let Some(seconds) = refusal.headers_mut().get_mut(RETRY_AFTER) {
            *seconds = line.resources.scheduler.retry_after().into();
        }
        let occupancy = line.occupy(SLOTS_OF_A_REFUSAL);
        return upload.discard().map(move |()| (refusal, occupancy).0).left_future();
    };
    let is_http2 = head.version == Version::HTTP_2;
    let answer = H::handle(session.clone(), exchange.clone(), identity, head, upload);
    let answer = answer.map(move |mut response| {
        if !is_http2 && exchange.line().closing.is_cancelled() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response.map(|content| Outgoing(Some((content, exchange))))
    });
    answer.right_future()
}

/// Resolves when the client stalls, or has been quiet for too long, given `quiet` rounds so far.
async fn watch(line: &Line, mut quiet: u32) -> Round {
    while quiet < IDLE_ROUNDS {
        sleep(ROUND).await;
        match line.end_round() {
            Round::Stalled => return Round::Stalled,
            Round::Busy => quiet = 0,
            Round::Quiet => quiet += 1,
        }
    }
    Round::Quiet
}

#[cfg(test)]
mod tests;
