//! Accepting connections, and ending them all in good order.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Duplex;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::line::Line;
use super::{Handler, Resources, connection};

/// Longer than the node holds a request.
const FINISH_WITHIN: Duration = Duration::from_secs(15);
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// Serves until `closing` is cancelled and the requests in flight have been answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    handler: impl Handler,
    resources: Arc<Resources>,
    closing: CancellationToken,
) {
    let connections = TaskTracker::new();
    let mut quiet_until = Instant::now();
    let mut open = |socket: TcpStream| {
        // This fails only if the client is gone already, which the first read will find.
        let _ = socket.set_nodelay(true);
        let (hang_up, hung_up) = AbortHandle::new_pair();
        let (handler, closing) = (handler.clone(), closing.child_token());
        match (Line::admit(resources.clone(), handler.first_tenant(), closing, hang_up), &tls) {
            (Some(line), Some(tls)) => {
                let serving = serve_encrypted(socket, tls.clone().into(), handler, line);
                connections.spawn(Abortable::new(serving, hung_up));
            }
            (Some(line), None) => {
                connections
                    .spawn(Abortable::new(connection::serve(socket, handler, line), hung_up));
            }
            (None, _) if Instant::now() >= quiet_until => {
                quiet_until = Instant::now() + COMPLAIN_EVERY;
                tracing::warn!(open = connections.len(), "refusing connections: there is no room");
            }
            (None, _) => {}
        }
    };
    while let Some(socket) = closing.run_until_cancelled(accept(&listener)).await {
        open(socket);
    }
    // Whoever is still in the backlog believes itself connected, and would be reset.
    while let Some(Ok((socket, _))) = tokio::task::unconstrained(listener.accept()).now_or_never() {
        open(socket);
    }
    drop(listener);
    connections.close();
    if timeout(FINISH_WITHIN, connections.wait()).await.is_err() {
        tracing::warn!(connections = connections.len(), "some clients did not finish in time");
    }
}

async fn serve_encrypted(
    socket: TcpStream,
    tls: TlsAcceptor,
    handler: impl Handler,
    line: Arc<Line>,
) {
    // A failure is the client's, and rustls has told it.
    if let Ok(Ok(socket)) = timeout(HANDSHAKE_WITHIN, tls.accept(socket)).await {
        connection::serve(Box::new(socket), handler, line).await;
    }
}

pub async fn serve_one(
    socket: impl Duplex + 'static,
    handler: impl Handler,
    resources: Arc<Resources>,
) {
    let (closing, (hang_up, hung_up)) = (CancellationToken::new(), AbortHandle::new_pair());
    if let Some(line) = Line::admit(resources, handler.first_tenant(), closing, hang_up) {
        let _ = Abortable::new(connection::serve(socket, handler, line), hung_up).await;
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            // Most likely the process is out of files. The backlog holds clients until some close.
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}
