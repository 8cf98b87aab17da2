//! One HTTP/2 connection, with a failure detector that tells a frozen node from a busy one.
//!
//! A busy node pushes back by not reading from a connection, so it leaves pings unanswered just as
//! a frozen one does. Hanging up on it would put every open call in doubt, to be sent again. So when
//! a connection falls silent we dial a second one, which only a node that is running can answer.

use std::error::Error as _;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http::uri::{Authority, Scheme};
use http::{HeaderValue, Request, Response};
use http_body_util::Full;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::rt::Executor;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use crate::draining_socket::DrainingSocket;
use crate::{Trust, timing};

/// The most requests that are open on one connection, unless the server allows fewer, as most proxies do. Beyond the
/// server's limit, hyper would queue a request unsent while its timeout ran.
const MAX_STREAMS: usize = 1024;
/// The limit that is assumed until the server's settings have come.
const STREAMS_BEFORE_SETTINGS: usize = 7;
/// The HTTP/2 window of one request, which is the most that an unread tail buffers here.
const WINDOW_BYTES: u32 = 4 << 20;
/// The HTTP/2 window of the connection. It is the largest allowed, so that unread tails do not
/// stall the calls that share their connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

type Http2Sender = SendRequest<RevocableBody>;
/// Gives the server's present limit on open requests, which is 0 once the connection has ended.
type StreamLimit = Box<dyn Fn() -> usize + Send + Sync>;

/// Where a node listens.
#[derive(Clone)]
pub struct NodeEndpoint {
    pub address: Authority,
    /// Present if the node speaks TLS.
    pub tls: Option<Trust>,
    /// The cluster whose map gave this address. The node is asked to refuse if it is of another.
    pub cluster: Option<HeaderValue>,
}

impl NodeEndpoint {
    pub fn url_of(&self, path: &str) -> String {
        let scheme = if self.tls.is_some() { Scheme::HTTPS } else { Scheme::HTTP };
        format!("{scheme}://{}{path}", self.address)
    }

    /// Opens a socket. With TLS, it offers these `protocols`.
    pub async fn connect(
        &self,
        protocols: &[&str],
    ) -> io::Result<Either<TlsStream<DrainingSocket>, DrainingSocket>> {
        let usual_port = if self.tls.is_some() { 443 } else { 80 };
        let host = self.address.host();
        let port = self.address.port_u16().unwrap_or(usual_port);
        let socket = freshet_names::connect(&format!("{host}:{port}")).await?;
        socket.set_nodelay(true)?;
        let socket = DrainingSocket(socket);
        Ok(match &self.tls {
            Some(trust) => Either::Left(trust.encrypt(host, protocols, socket).await?),
            None => Either::Right(socket),
        })
    }
}

pub struct Http2Connection {
    sender: Http2Sender,
    limit: StreamLimit,
    opened_at: Instant,
    free_streams: Arc<Semaphore>,
}

/// Room for one request on a connection. It is to be kept until the response has been read.
pub struct StreamSlot {
    sender: Http2Sender,
    permit: OwnedSemaphorePermit,
}

impl Http2Connection {
    pub async fn open(endpoint: &NodeEndpoint) -> io::Result<Self> {
        let detector = FrozenNodeDetector {
            endpoint: endpoint.clone(),
            heard: Arc::default(),
            free_streams: Arc::new(Semaphore::new(MAX_STREAMS)),
        };
        let tasks = ConnectionTasks::default();
        let free_streams = detector.free_streams.clone();
        let (sender, limit) = dial(endpoint, detector.heard.clone(), tasks.clone()).await?;
        tokio::spawn(async move {
            detector.watch().await;
            tasks.0.cancel();
        });
        Ok(Self { sender, limit, opened_at: Instant::now(), free_streams })
    }

    /// Waits for a moment, if the server has yet to say how many requests it takes.
    pub async fn wait_for_settings(&self) {
        while (self.limit)() == STREAMS_BEFORE_SETTINGS
            && self.opened_at.elapsed() < timing::SETTINGS_COME_WITHIN
        {
            sleep(timing::LOOK_FOR_SETTINGS_EVERY).await;
        }
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed() || self.free_streams.is_closed()
    }

    /// Reserves room for one request. Returns `None` if the connection is full.
    pub fn reserve(&self) -> Option<StreamSlot> {
        let permit = self.free_streams.clone().try_acquire_owned().ok()?;
        let open = MAX_STREAMS - self.free_streams.available_permits();
        (open <= (self.limit)()).then(|| StreamSlot { sender: self.sender.clone(), permit })
    }
}

impl StreamSlot {
    /// Returns `None` if the connection takes no more requests, and the node has certainly not acted on this one.
    pub async fn send(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> hyper::Result<Option<Response<Incoming>>> {
        let claim = (!request.body().is_end_stream()).then(Arc::<AtomicBool>::default);
        let request = request.map(|bytes| RevocableBody { bytes, claim: claim.clone() });
        let revoke_body = || claim.as_ref().is_some_and(|it| !it.swap(true, Relaxed));
        match self.sender.try_send_request(request).await {
            Ok(response) => Ok(Some(response)),
            Err(failed)
                if failed.message().is_some()
                    || is_beyond_goaway(failed.error())
                    || revoke_body() =>
            {
                self.permit.semaphore().close();
                Ok(None)
            }
            Err(failed) => Err(failed.into_error()),
        }
    }
}

/// A body that can be taken back until hyper asks for it. hyper fails a request whose stream is being opened when
/// `GOAWAY` comes, and does not say what it has sent. No node acts on a request that lacks its body.
struct RevocableBody {
    bytes: Full<Bytes>,
    /// Whoever sets this first has the body.
    claim: Option<Arc<AtomicBool>>,
}

impl Body for RevocableBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.claim.take().is_some_and(|it| it.swap(true, Relaxed)) {
            return Poll::Ready(Some(Err(io::Error::other("the body was taken back"))));
        }
        Pin::new(&mut self.bytes).poll_frame(context).map_err(|never| match never {})
    }

    fn is_end_stream(&self) -> bool {
        self.bytes.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.bytes.size_hint()
    }
}

/// Whether the request came after the last one that a graceful `GOAWAY` has accepted (RFC 9113, section 6.8).
fn is_beyond_goaway(error: &hyper::Error) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<h2::Error>());
    cause.is_some_and(|it| {
        it.is_go_away() && it.is_remote() && it.reason() == Some(h2::Reason::NO_ERROR)
    })
}

struct FrozenNodeDetector {
    endpoint: NodeEndpoint,
    /// Set whenever bytes arrive from the node, on the connection or on a probe.
    heard: Arc<AtomicBool>,
    free_streams: Arc<Semaphore>,
}

impl FrozenNodeDetector {
    /// Returns when the node has frozen, or when the connection has no user left.
    async fn watch(self) {
        // Silence is counted in ticks, not read off the clock, so that a pause of this process is
        // not blamed on the node.
        let mut silence = Duration::ZERO;
        let mut probe = JoinSet::new();
        while silence < timing::FROZEN_AFTER && Arc::strong_count(&self.free_streams) > 1 {
            sleep(timing::CHECK_SILENCE_EVERY).await;
            silence += timing::CHECK_SILENCE_EVERY;
            let is_idle = self.free_streams.available_permits() == MAX_STREAMS;
            if self.heard.swap(false, Relaxed) || is_idle {
                silence = Duration::ZERO;
                probe.shutdown().await;
            } else if silence >= timing::PROBE_AFTER && probe.is_empty() {
                probe.spawn(keep_open(self.endpoint.clone(), self.heard.clone()));
            }
        }
    }
}

/// Holds a probe connection open until the task is aborted. A running node sends its HTTP/2
/// settings at once, which sets `heard`.
async fn keep_open(endpoint: NodeEndpoint, heard: Arc<AtomicBool>) {
    let tasks = ConnectionTasks::default();
    let _closing = tasks.0.clone().drop_guard();
    let _sender = dial(&endpoint, heard, tasks).await;
    pending().await
}

async fn dial(
    endpoint: &NodeEndpoint,
    heard: Arc<AtomicBool>,
    tasks: ConnectionTasks,
) -> io::Result<(Http2Sender, StreamLimit)> {
    let socket = endpoint.connect(&["h2"]).await?;
    let socket =
        InspectReader::new(socket, move |bytes| _ = heard.fetch_or(!bytes.is_empty(), Relaxed));
    let (sender, connection) = Builder::new(tasks.clone())
        .timer(TokioTimer::new())
        .keep_alive_interval(timing::PING_AFTER)
        .keep_alive_timeout(timing::RESPONSE_TIMEOUT)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_max_send_streams(STREAMS_BEFORE_SETTINGS)
        .max_frame_size(256 << 10)
        .handshake(TokioIo::new(socket))
        .await
        .map_err(io::Error::other)?;
    let connection = Arc::new(Mutex::new(connection));
    let running = Arc::downgrade(&connection);
    tasks.execute(poll_fn(move |context| connection.lock().poll_unpin(context)));
    let limit = move || running.upgrade().map_or(0, |it| it.lock().current_max_send_streams());
    Ok((sender, Box::new(limit)))
}

/// Runs hyper's tasks for one connection. Cancelling them closes it, and fails its open requests.
#[derive(Clone, Default)]
struct ConnectionTasks(CancellationToken);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for ConnectionTasks {
    fn execute(&self, task: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}
