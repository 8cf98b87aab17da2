//! Serves one connection in the version of HTTP that its client speaks, and closes it when it is
//! idle or the node shuts down.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::sleep;

use super::socket::ThrottledSocket;
use super::state::ConnectionState;
use super::{ConnectionHandler, RequestHandler, coalesce_wakeups, http1, http2};
use crate::timing::{HTTP1_SHUTDOWN_GRACE, IDLE_CHECK_INTERVAL, IDLE_CHECKS};

pub(super) async fn serve<H: RequestHandler>(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: H,
    connection: Arc<ConnectionState>,
) {
    let mut socket = ThrottledSocket::new(socket, connection.clone());
    let handler = ConnectionHandler::new(handler);
    let is_http2 = AtomicBool::new(false);
    let mut protocol = pin!(async {
        let version = poll_fn(|context| match connection.is_draining() {
            true => Poll::Ready(None),
            false => socket.poll_is_http2(context).map(Result::ok),
        });
        match version.await {
            Some(true) => {
                is_http2.store(true, Relaxed);
                // It may have been dismissed before its version was known.
                if connection.signals.closing.is_cancelled() {
                    connection.begin_draining();
                }
                http2::serve(&mut socket, &handler, &connection).boxed().await;
            }
            Some(false) => http1::serve(&mut socket, &handler, &connection).await,
            None => {}
        }
        if connection.awaits_clients_close() {
            Box::pin(
                connection.signals.shutdown.run_until_cancelled(close_gracefully(&mut socket)),
            )
            .await;
        }
    });
    let mut timeouts = pin!(drain_and_time_out(&connection, &is_http2));
    coalesce_wakeups(|context| {
        // The timeouts are polled first, so that the protocol sees at once if it is to drain.
        if timeouts.as_mut().poll(context).is_ready() {
            return Poll::Ready(());
        }
        let polled = protocol.as_mut().poll(context);
        connection.end_poll();
        polled
    })
    .await;
}

/// Closes this side of the connection, and waits until the client has closed the other.
async fn close_gracefully(socket: &mut (impl AsyncRead + AsyncWrite + Unpin)) {
    // This fails if the side is closed already, or the client is gone.
    _ = socket.shutdown().await;
    while socket.read(&mut [0; 256]).await.is_ok_and(|bytes| bytes > 0) {}
}

/// Makes the connection drain when it is idle or the node is closing, and resolves if it then stays
/// unused instead of ending.
async fn drain_and_time_out(connection: &ConnectionState, is_http2: &AtomicBool) {
    let shutdown = async {
        connection.signals.closing.cancelled().await;
        // HTTP/1.1 has no GOAWAY: a request that crosses the closing of its connection is lost.
        // So a connection that is only dismissed stays open until a response has announced its end.
        if !is_http2.load(Relaxed) {
            connection.signals.shutdown.cancelled().await;
            sleep(HTTP1_SHUTDOWN_GRACE).await;
        }
    };
    tokio::select! {
        biased;
        () = shutdown => {}
        () = until_unused(connection, 0) => {}
    }
    connection.begin_draining();
    until_unused(connection, IDLE_CHECKS - 1).await;
}

/// Resolves when [`IDLE_CHECKS`] checks in a row have found the connection unused. The count starts
/// at `quiet`.
async fn until_unused(connection: &ConnectionState, mut quiet: u32) {
    while quiet < IDLE_CHECKS {
        sleep(IDLE_CHECK_INTERVAL).await;
        let is_live = Arc::strong_count(&connection.live_responses) > 1;
        quiet = if connection.was_used() || is_live { 0 } else { quiet + 1 };
    }
}

#[cfg(test)]
pub(super) mod tests;
