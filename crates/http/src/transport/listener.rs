//! Accepts connections, and shuts them all down gracefully.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Admission;
use freshet_host::Duplex;
use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::{FutureExt, TryFutureExt};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::dismissal::ClientGroups;
use super::state::ConnectionState;
use super::{RequestHandler, connection};
use crate::timing::{
    ACCEPT_BACKLOG_AFTER, ACCEPT_ERROR_BACKOFF, NOTE_ACCEPT_WAIT_EVERY, SHUTDOWN_TIMEOUT,
    TCP_KEEP_ALIVE_INTERVAL, TLS_HANDSHAKE_TIMEOUT,
};

/// Serves until `closing` is cancelled and the requests in flight have been answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    handler: impl RequestHandler,
    admission: Arc<Admission>,
    closing: CancellationToken,
) {
    let connections = TaskTracker::new();
    let (groups, _dismissals) = start_groups(&admission, closing.clone());
    let keep_alive = TcpKeepalive::new()
        .with_time(TCP_KEEP_ALIVE_INTERVAL)
        .with_interval(TCP_KEEP_ALIVE_INTERVAL);
    let open = async |socket: TcpStream, was_backlogged: bool| {
        // These fail only if the client is gone already, which the first read will find.
        let _ = socket.set_nodelay(true);
        let _ = SockRef::from(&socket).set_tcp_keepalive(&keep_alive);
        let (hang_up, hung_up) = AbortHandle::new_pair();
        let handler = handler.clone();
        let tenant = handler.auth_cache().first_tenant();
        let connection =
            ConnectionState::open(admission.clone(), tenant, groups.join(), hang_up).await?;
        if was_backlogged {
            connection.note_accept_backlog();
        }
        let serving = serve_socket(socket, &tls, handler, connection);
        Some(connections.spawn(Abortable::new(serving, hung_up)))
    };
    // No request of a client in the backlog has been read, so the streams that it wants are not known.
    let note_kept_away =
        || handler.note_refused_unread(handler.auth_cache().first_tenant(), NOTE_ACCEPT_WAIT_EVERY);
    // While there is no memory for one connection, the next ones wait in the kernel's backlog.
    let mut backlog_waited = Duration::ZERO;
    while !closing.is_cancelled() {
        let socket = match accept_queued(&listener) {
            Some(socket) => socket,
            None => {
                backlog_waited = Duration::ZERO;
                let next = accept(&listener, &admission, note_kept_away);
                let next = closing.run_until_cancelled(next);
                let Some(socket) = next.await else { break };
                socket
            }
        };
        let began = admission.host.now();
        let note_long_wait = async {
            sleep(NOTE_ACCEPT_WAIT_EVERY.saturating_sub(backlog_waited)).await;
            loop {
                note_kept_away();
                sleep(NOTE_ACCEPT_WAIT_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            opened = open(socket, backlog_waited > ACCEPT_BACKLOG_AFTER) => {
                if opened.is_none() {
                    note_kept_away();
                }
            }
            () = note_long_wait => {}
            () = closing.cancelled() => {}
        }
        backlog_waited += admission.host.now() - began;
        tokio::task::consume_budget().await;
    }
    // Clients in the kernel's backlog believe that they are connected, and closing the listener
    // would reset them.
    while let Some(socket) = accept_queued(&listener) {
        open(socket, false).now_or_never();
    }
    drop(listener);
    connections.close();
    if timeout(SHUTDOWN_TIMEOUT, connections.wait()).await.is_err() {
        tracing::warn!(connections = connections.len(), "some clients did not finish in time");
    }
}

/// The groups for a port's connections, and the task that dismisses them.
fn start_groups(
    admission: &Arc<Admission>,
    shutdown: CancellationToken,
) -> (Arc<ClientGroups>, AbortOnDropHandle<()>) {
    let groups = Arc::new(ClientGroups::new(shutdown));
    let dismissals = tokio::spawn(groups.clone().dismiss_on_request(admission.clone()));
    (groups, AbortOnDropHandle::new(dismissals))
}

/// Serves a socket that has been given its memory.
pub(super) fn serve_socket(
    socket: TcpStream,
    tls: &Option<Arc<ServerConfig>>,
    handler: impl RequestHandler,
    connection: Arc<ConnectionState>,
) -> BoxFuture<'static, ()> {
    match tls {
        Some(tls) => serve_encrypted(socket, tls.clone().into(), handler, connection).boxed(),
        None => connection::serve(socket, handler, connection).boxed(),
    }
}

async fn serve_encrypted(
    socket: TcpStream,
    tls: TlsAcceptor,
    handler: impl RequestHandler,
    connection: Arc<ConnectionState>,
) {
    // A failed handshake is the client's fault, and rustls has sent it an alert.
    // The handshake is boxed, so that the connection's task carries no room for it afterwards.
    let handshake = Box::pin(timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(socket).map_ok(Box::new)));
    if let Ok(Ok(socket)) = handshake.await {
        connection::serve(socket, handler, connection).await;
    }
}

/// Serves one connection that is open already, until it ends.
pub async fn serve_one(
    socket: impl Duplex + 'static,
    handler: impl RequestHandler,
    admission: Arc<Admission>,
) {
    let (groups, _dismissals) = start_groups(&admission, CancellationToken::new());
    let (hang_up, hung_up) = AbortHandle::new_pair();
    let tenant = handler.auth_cache().first_tenant();
    if let Some(connection) = ConnectionState::open(admission, tenant, groups.join(), hang_up).await
    {
        let _ = Abortable::new(connection::serve(socket, handler, connection), hung_up).await;
    }
}

/// Accepts a connection if one is waiting in the kernel's backlog.
fn accept_queued(listener: &TcpListener) -> Option<TcpStream> {
    Some(tokio::task::unconstrained(listener.accept()).now_or_never()?.ok()?.0)
}

pub(super) async fn accept(
    listener: &TcpListener,
    admission: &Admission,
    on_shortage: impl Fn(),
) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            // Most likely the process is out of files. The backlog holds clients meanwhile.
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                on_shortage();
                admission.connections.evict_some();
                sleep(ACCEPT_ERROR_BACKOFF).await;
            }
        }
    }
}
