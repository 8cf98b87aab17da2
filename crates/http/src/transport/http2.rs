//! HTTP/2, all of which is hyper's.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;

use futures::FutureExt;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

use super::request::admit_and_handle;
use super::state::ConnectionState;
use super::{ConnectionExecutor, ConnectionHandler, RequestHandler};

/// The most concurrent requests on an HTTP/2 connection. Any more wait in the client. A gateway
/// with more tails opens more connections, which also spreads them over the node's threads.
const MAX_HTTP2_STREAMS: u32 = 4096;

fn settings(executor: ConnectionExecutor) -> Builder<ConnectionExecutor> {
    let mut builder = Builder::new(executor);
    builder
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

/// Serves requests until the connection ends.
pub(super) async fn serve<H: RequestHandler>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    handler: &Arc<ConnectionHandler<H>>,
    connection: &Arc<ConnectionState>,
) {
    let executor = ConnectionExecutor::default();
    let reset = || Some(executor.reset_handle());
    let service =
        service_fn(|request| admit_and_handle(handler, connection, request, &reset).never_error());
    let mut hyper = settings(executor.clone()).serve_connection(TokioIo::new(socket), service);
    let mut has_sent_goaway = false;
    let protocol = pin!(poll_fn(|context| {
        if connection.is_draining() && !has_sent_goaway {
            has_sent_goaway = true;
            Pin::new(&mut hyper).graceful_shutdown();
        }
        // An error here is the client's fault, and hyper has told the client if it could.
        hyper.poll_unpin(context).map(drop)
    }));
    executor.run(protocol).await;
}
