//! A port: it accepts connections, spreads them over its doors, dismisses them, and shuts them all down gracefully.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use freshet_admission::{Admission, Holder, MemoryPermit, Tenant};
use freshet_core::cluster::relief::CLIENT_GROUPS;
use freshet_host::{Duplex, Instant, Newcomers, Task, ThreadPool};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use mio::net::TcpStream;
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::{consume_budget, unconstrained};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::backlog::{BacklogFronts, Backlogs};
use crate::mailbox::{ConnectionStatus, Mailbox, NEW_CONNECTION_BYTES, Newcomer, Order};
use crate::socket::{MemorySocket, Socket, note_times_of_receipt, watch_with_runtime};
use crate::timing::{
    ACCEPT_BACKLOG_AFTER, ACCEPT_ERROR_BACKOFF, NOTE_KEPT_AWAY_EVERY, SHED_CONNECTION_AFTER,
    SHUTDOWN_TIMEOUT, STALL_TIMEOUT, TCP_KEEP_ALIVE_INTERVAL, next_look_after,
};
use crate::turn::Turns;
use crate::{Application, pace, priority};

type Listener = AsyncFd<mio::net::TcpListener>;

/// The doors of one port. Dropping it closes all of their connections at once.
pub struct Doors {
    admission: Arc<Admission>,
    first_tenant: Tenant,
    doors: Vec<Arc<Mailbox>>,
    _tasks: Vec<Task<()>>,
    accepted: AtomicUsize,
    _dismissals: Task<()>,
}

impl Doors {
    /// Starts one door for each application. There must be at least one. With no `tls`, the port speaks plain text.
    pub fn open<A: Application>(
        admission: Arc<Admission>,
        tls: Option<Arc<ServerConfig>>,
        applications: impl IntoIterator<Item = A>,
    ) -> Self {
        let host = &admission.host;
        let (mut doors, mut tasks, mut first_tenant) = (Vec::new(), Vec::new(), None);
        let fronts = Arc::<BacklogFronts>::default();
        for application in applications {
            first_tenant = Some(application.first_tenant());
            let mailbox = Mailbox::new(admission.clone());
            let backlogs = Backlogs::new(fronts.clone(), doors.len());
            let turns = Turns::new(application, mailbox.clone(), tls.clone(), backlogs);
            // A door yields by itself. The runtime's budget would make some handlers wait while later ones go on.
            tasks.push(host.spawn(ThreadPool::Requests, unconstrained(pace::run(turns))));
            doors.push(mailbox);
        }
        let dismissing = dismiss_on_request(admission.clone(), doors.clone());
        Self {
            _dismissals: host.spawn(ThreadPool::Requests, dismissing),
            first_tenant: first_tenant.expect("a port has a door"),
            admission,
            doors,
            _tasks: tasks,
            accepted: 0.into(),
        }
    }

    /// Serves until `closing` is cancelled and the requests in flight have been answered.
    ///
    /// While there is no memory for one connection, the next ones wait in the kernel's backlog.
    pub async fn serve(mut self, listener: TcpListener, closing: CancellationToken) {
        let listener = adopt(listener);
        // The second is when the kernel's queue of connections was last known to be empty. It has filled while the node started.
        let (mut backlog_waited, mut queued_since) = (Duration::ZERO, Instant::default());
        while !closing.is_cancelled() {
            let now = self.admission.host.now();
            let stream = match listener.get_ref().accept() {
                Ok((stream, _)) => stream,
                Err(error) => {
                    backlog_waited = Duration::ZERO;
                    let is_empty = error.kind() == ErrorKind::WouldBlock;
                    if is_empty {
                        queued_since = now;
                    }
                    tokio::select! {
                        biased;
                        () = closing.cancelled() => break,
                        stream = self.accept(&listener) => stream,
                        () = sleep(next_look_after(now) - now), if is_empty => continue,
                    }
                }
            };
            let began = self.admission.host.now();
            let note_long_wait = async {
                sleep(NOTE_KEPT_AWAY_EVERY.saturating_sub(backlog_waited)).await;
                loop {
                    self.note_kept_away();
                    sleep(NOTE_KEPT_AWAY_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                memory = self.take_memory() => match memory {
                    Some(memory) => drop(self.give(tuned(stream), memory, backlog_waited > ACCEPT_BACKLOG_AFTER, queued_since)),
                    None => self.note_kept_away(),
                },
                () = note_long_wait => {}
                () = closing.cancelled() => {}
            }
            backlog_waited += self.admission.host.now() - began;
            consume_budget().await;
        }
        // Clients in the kernel's backlog believe that they are connected, and closing the listener
        // would reset them.
        while let Ok((stream, _)) = listener.get_ref().accept() {
            if let Some(Some(memory)) = self.take_memory().now_or_never() {
                self.give(tuned(stream), memory, false, queued_since);
            }
        }
        drop(listener);
        self.shut_down().await;
    }

    /// Answers the requests in flight, and closes every connection.
    pub async fn shut_down(&mut self) {
        self.doors.iter().for_each(|door| door.post(Order::ShutDown));
        if timeout(SHUTDOWN_TIMEOUT, join_all(self.doors.iter().map(|it| it.emptied.cancelled())))
            .await
            .is_err()
        {
            let connections: usize = self.doors.iter().map(|it| it.connections.load(Relaxed)).sum();
            tracing::warn!(connections, "some clients did not finish in time");
        }
    }

    /// Serves a port that has little memory, and must answer probes whatever else connects.
    ///
    /// [`Self::serve`] suits a burst of honest clients. This gives a connection no memory until it has sent
    /// something, and makes room by closing the connection that has been idle for the longest.
    pub async fn serve_shedding_forever(self, listener: TcpListener) -> ! {
        let listener = adopt(listener);
        let mut newcomers = Newcomers::default();
        let mut silent = FuturesUnordered::new();
        let mut served = Vec::new();
        loop {
            let stream = tokio::select! {
                biased;
                Some(spoken) = silent.next() => spoken,
                stream = self.accept(&listener) => {
                    silent.push(until_it_speaks(stream, newcomers.add()));
                    consume_budget().await;
                    continue;
                }
            };
            let Some(stream) = stream else { continue };
            served.retain(|it: &Weak<ConnectionStatus>| {
                it.upgrade().is_some_and(|it| !it.is_released())
            });
            while !self.admission.connections.admits(self.first_tenant, priority::CONNECTION)
                && self.shed(&served).await
            {}
            if let Some(memory) = self.take_memory().await {
                let now = self.admission.host.now();
                served.push(Arc::downgrade(&self.give(tuned(stream), memory, false, now)));
            }
        }
    }

    /// Closes the connection that has been idle for the longest, and first those without a valid token.
    /// Returns false if none is idle.
    async fn shed(&self, served: &[Weak<ConnectionStatus>]) -> bool {
        let idle = served.iter().filter_map(Weak::upgrade).filter_map(|status| {
            Some(((status.usage().0 != Tenant::UNAUTHENTICATED, status.idle_since()?), status))
        });
        let Some(((_, since), status)) = idle.min_by_key(|(rank, _)| *rank) else { return false };
        let idle_for = self.admission.host.now() - since;
        if idle_for < SHED_CONNECTION_AFTER {
            sleep(SHED_CONNECTION_AFTER - idle_for).await;
        } else {
            status.shed();
        }
        true
    }

    /// Serves a connection that no listener has accepted, once it has its memory. The future that this returns
    /// resolves when the connection has ended.
    pub async fn connect<D: Duplex + 'static>(
        &self,
        duplex: D,
    ) -> impl Future<Output = ()> + use<D> {
        let ((_on_close, closed), since) = (oneshot::channel(), self.admission.host.now());
        let socket = MemorySocket {
            duplex: Box::new(duplex),
            waker: Waker::noop().clone(),
            woken_at: None,
            _on_close,
        };
        if let Some(memory) = self.take_memory().await {
            self.give(Socket::Memory(socket.into()), memory, false, since);
        }
        closed.map(drop)
    }

    async fn take_memory(&self) -> Option<MemoryPermit> {
        let connections = &self.admission.connections;
        connections.take(self.first_tenant, NEW_CONNECTION_BYTES, priority::CONNECTION).await
    }

    /// Gives the socket to the door that has the fewest connections. Doors with equally many take turns.
    fn give(
        &self,
        socket: Socket,
        memory: MemoryPermit,
        was_backlogged: bool,
        waiting_since: Instant,
    ) -> Arc<ConnectionStatus> {
        let accepted = self.accepted.fetch_add(1, Relaxed);
        let in_turn = self.doors.iter().cycle().skip(accepted % self.doors.len());
        let door = in_turn.take(self.doors.len()).min_by_key(|door| door.connections.load(Relaxed));
        let door = door.expect("a port has a door");
        door.connections.fetch_add(1, Relaxed);
        let (status, group) =
            (ConnectionStatus::new(door, memory), (accepted % CLIENT_GROUPS) as u8);
        door.post(Order::Open(
            Newcomer { socket, status: status.clone(), group, was_backlogged, waiting_since }
                .into(),
        ));
        status
    }

    fn note_kept_away(&self) {
        self.doors[0].post(Order::NoteKeptAway);
    }

    async fn accept(&self, listener: &Listener) -> TcpStream {
        loop {
            match listener.async_io(Interest::READABLE, mio::net::TcpListener::accept).await {
                Ok((stream, _)) => return stream,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Most likely the process is out of files. The backlog holds clients meanwhile.
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.note_kept_away();
                    self.admission.connections.evict_some();
                    sleep(ACCEPT_ERROR_BACKOFF).await;
                }
            }
        }
    }
}

impl Drop for Doors {
    fn drop(&mut self) {
        self.doors.iter().for_each(|door| door.close());
    }
}

/// Makes the listener one whose sockets the runtime does not watch, since their doors do.
fn adopt(listener: TcpListener) -> Listener {
    // So the kernel also notes the bytes that come before their connection is accepted.
    note_times_of_receipt(&listener);
    let adopt = || -> io::Result<_> {
        let listener = mio::net::TcpListener::from_std(listener.into_std()?);
        watch_with_runtime(listener)
    };
    adopt().expect("the runtime has watched this listener before")
}

fn tuned(stream: TcpStream) -> Socket {
    let keep_alive = TcpKeepalive::new()
        .with_time(TCP_KEEP_ALIVE_INTERVAL)
        .with_interval(TCP_KEEP_ALIVE_INTERVAL);
    // These fail only if the client is gone already, which the first read will find.
    let _ = stream.set_nodelay(true);
    let _ = SockRef::from(&stream).set_tcp_keepalive(&keep_alive);
    note_times_of_receipt(&stream);
    Socket::Tcp(stream)
}

/// Returns the socket once it has sent a byte, and `None` if it has ended or must give way first.
async fn until_it_speaks(
    stream: TcpStream,
    displaced: impl Future<Output = ()>,
) -> Option<TcpStream> {
    let stream = watch_with_runtime(stream).ok()?;
    let peek = stream.async_io(Interest::READABLE, |stream| stream.peek(&mut [0]));
    let peeked = tokio::select! {
        biased;
        peeked = timeout(STALL_TIMEOUT, peek) => peeked,
        () = displaced => return None,
    };
    matches!(peeked, Ok(Ok(1))).then(|| stream.into_inner())
}

/// Dismisses the next group of connections whenever the node asks for that, for its
/// [relief](freshet_core::cluster::relief) or because it is not ready.
///
/// The client of a dismissed connection is told by `GOAWAY` or `Connection: close`, and sends its next requests over
/// a new one. The open requests go on, live reads included, since no tail on a node that is well may end early. Only a
/// [hang-up](Admission::hang_ups) ends those.
async fn dismiss_on_request(admission: Arc<Admission>, doors: Vec<Arc<Mailbox>>) {
    let mut groups = (0..CLIENT_GROUPS as u8).cycle();
    loop {
        let group = tokio::select! {
            biased;
            () = admission.hang_ups.notified() => None,
            () = admission.dismissals.notified() => groups.next(),
        };
        let order = || group.map_or(Order::HangUp, |group| Order::Dismiss { group });
        doors.iter().for_each(|door| door.post(order()));
    }
}
