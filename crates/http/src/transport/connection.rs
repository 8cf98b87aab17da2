//! The life of one connection: its settings, and the ways in which it ends.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{FutureExt, future};
use http::header::CONNECTION;
use http::{HeaderValue, Request, Response, Version};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep;

use super::Ticket;
use super::content::{Content, Outgoing};
use super::line::{Line, Round};
use super::socket::Socket;
use super::turns::Turns;

const ROUND: Duration = Duration::from_secs(45);
/// Longer than an SSE response can be silent, and than load balancers keep idle connections.
const IDLE_ROUNDS: u32 = 2;
/// At shutdown, how long an idle HTTP/1.1 connection waits for a request that may be on its way.
const LAST_CALL: Duration = Duration::from_secs(1);

pub trait Handler: Clone + Send + Sync + 'static {
    fn handle(
        session: Arc<Session<Self>>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Content>> + Send + 'static;
}

/// A connection's own copy of the handler, so that its requests count references among themselves
/// and not with every other core.
pub struct Session<H> {
    handler: H,
    line: Arc<Line>,
}

impl<H> Session<H> {
    pub fn handler(&self) -> &H {
        &self.handler
    }

    pub fn line(&self) -> &Arc<Line> {
        &self.line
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
    let session = Arc::new(Session { handler, line: line.clone() });
    let is_http2 = AtomicBool::new(false);
    let service = service_fn(|request: Request<Incoming>| {
        let http2 = request.version() == Version::HTTP_2;
        is_http2.store(http2, Relaxed);
        line.note_use();
        let Ok(ticket) = Ticket::new(&line, 1) else {
            // Only HTTP/2 can ask for more than the first seat, and this resets the one stream.
            return future::err(h2::Error::from(h2::Reason::REFUSED_STREAM)).left_future();
        };
        let answer = H::handle(session.clone(), request).map(move |mut response| {
            if !http2 && ticket.line.is_closing() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(response.map(|content| Outgoing { content, ticket }))
        });
        answer.right_future()
    });
    let socket = TokioIo::new(Socket::new(socket, line.clone()));
    let mut connection = pin!(settings(turns).serve_connection(socket, service).into_owned());
    let shutdown = async {
        line.closing().await;
        // HTTP/1.1 has no GOAWAY: a request that crosses the closing of its connection is lost.
        if !is_http2.load(Relaxed) {
            sleep(LAST_CALL).await;
        }
    };
    tokio::select! {
        biased;
        // An error here is the client's, and it has been told if it could be.
        _ = &mut connection => return,
        () = shutdown => {}
        round = watch(&line, 0) => if round == Round::Stalled { return },
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        _ = watch(&line, IDLE_ROUNDS - 1) => {}
    }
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
