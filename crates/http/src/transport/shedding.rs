//! The listener of a port that has little memory, and must answer probes whatever else connects.
//!
//! The [usual listener](super::listener) stops accepting while it has no memory, which suits a burst of
//! honest clients. This one gives a connection no memory until it has sent something, and makes room by
//! closing the connection that has been idle for the longest.

use std::sync::{Arc, Weak};

use freshet_admission::{Admission, Holder, Tenant};
use freshet_host::Newcomers;
use futures::StreamExt;
use futures::future::{AbortHandle, Abortable};
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::CancellationToken;

use super::listener::{accept, serve_socket};
use super::state::ConnectionState;
use super::{RequestHandler, priority};
use crate::timing::{IDLE_CHECK_INTERVAL, IDLE_CHECKS, SHED_CONNECTION_AFTER};

struct ServedConnection {
    state: Weak<ConnectionState>,
    task: JoinHandle<()>,
}

pub async fn serve_shedding_forever(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    handler: impl RequestHandler,
    admission: Arc<Admission>,
) -> ! {
    let tenant = handler.auth_cache().first_tenant();
    let mut newcomers = Newcomers::default();
    let mut silent = FuturesUnordered::new();
    let mut served = Vec::<ServedConnection>::new();
    loop {
        let socket = tokio::select! {
            biased;
            Some(spoken) = silent.next() => spoken,
            socket = accept(&listener, &admission, || ()) => {
                silent.push(until_it_speaks(socket, newcomers.add()));
                continue;
            }
        };
        let Some(socket) = socket else { continue };
        served.retain(|connection| !connection.task.is_finished());
        while !admission.connections.admits(tenant, priority::CONNECTION) && shed(&mut served).await
        {
        }
        let (hang_up, hung_up) = AbortHandle::new_pair();
        let opening =
            ConnectionState::open(admission.clone(), tenant, CancellationToken::new(), hang_up);
        let Some(connection) = opening.await else { continue };
        let _ = socket.set_nodelay(true);
        let state = Arc::downgrade(&connection);
        let serving =
            Abortable::new(serve_socket(socket, &tls, handler.clone(), connection), hung_up);
        served.push(ServedConnection { state, task: tokio::spawn(async { _ = serving.await }) });
    }
}

/// Returns the socket once it has sent a byte, and `None` if it has ended or must give way first.
async fn until_it_speaks(
    socket: TcpStream,
    displaced: impl Future<Output = ()>,
) -> Option<TcpStream> {
    let mut first = [0];
    let peeked = tokio::select! {
        biased;
        peeked = timeout(IDLE_CHECK_INTERVAL * IDLE_CHECKS, socket.peek(&mut first)) => peeked,
        () = displaced => return None,
    };
    matches!(peeked, Ok(Ok(1))).then_some(socket)
}

/// Closes the connection that has been idle for the longest, and first those without a valid token.
/// Returns false if none is idle.
async fn shed(served: &mut Vec<ServedConnection>) -> bool {
    let idle = served.iter().enumerate().filter_map(|(index, connection)| {
        let state = connection.state.upgrade()?;
        let since = state.idle_since()?;
        Some((state.usage().0 != Tenant::UNAUTHENTICATED, since, index, state.now() - since))
    });
    let Some((.., index, idle_for)) = idle.min() else { return false };
    if idle_for < SHED_CONNECTION_AFTER {
        sleep(SHED_CONNECTION_AFTER - idle_for).await;
        return true;
    }
    let ServedConnection { state, task } = served.swap_remove(index);
    state.upgrade().inspect(|state| state.evict());
    let _ = task.await;
    true
}
