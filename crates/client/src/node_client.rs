//! Requests to one node, over connections that are opened as they are needed.

use std::fmt::Display;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::LogicalTime;
use freshet_core::batch::MEDIA_TYPE;
use freshet_core::stream::{Refusal, Shortage};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::uri::Scheme;
use http::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::connection::{Http2Connection, NodeEndpoint, StreamSlot};
use crate::http1::{self, Http1Pool};
use crate::last_refusal::{LastRefusal, request_id};
use crate::recognition::{self, CLUSTER_HEADER};
use crate::retry::CallBackoff;
use crate::{Config, Error, Token, timing};

/// The most requests that wait for this node's answer. Further ones wait here, for as long as the node
/// answers and gets calls further. A tail counts only until its answer begins.
const MAX_UNANSWERED: usize = 1024;

/// The connections to one node, and whether that node is answering.
pub struct NodeClient {
    endpoint: NodeEndpoint,
    token: Option<Token>,
    pub last_refusal: LastRefusal,
    /// The open connections. There is more than one only if requests have filled the first.
    connections: Arc<Mutex<Vec<Http2Connection>>>,
    /// Used in their place, once the address has turned out to be that of a proxy without HTTP/2.
    http1: OnceLock<Http1Pool>,
    window: Semaphore,
    answering: AtomicBool,
    last_answer: parking_lot::Mutex<Option<Instant>>,
    progress: parking_lot::Mutex<NodeProgress>,
}

/// Whether a node's answers get calls any further.
#[derive(Clone, Copy, Default)]
struct NodeProgress {
    /// When an answer last settled a call, or one of its items.
    moved_at: Option<Instant>,
    /// Whether a later answer has been a transient refusal.
    is_refusing: bool,
}

/// The body of a successful response, as it arrives.
pub struct IncomingBody {
    frames: Incoming,
    _slot: Option<StreamSlot>,
}

/// A request that brought no answer.
pub struct RequestFailure {
    pub error: Error,
    /// Whether the node may have acted on the request.
    pub in_doubt: bool,
}

fn unsent(failure: RequestFailure) -> RequestFailure {
    RequestFailure { in_doubt: false, ..failure }
}

impl NodeClient {
    pub fn new(url: &str, config: &Config) -> Option<Self> {
        let uri = url.parse::<Uri>().ok()?;
        // Requests would carry neither a path, a query nor a password, and so could reach another service.
        if uri.path() != "/" || url.contains(['?', '#', '@']) {
            return None;
        }
        let uri = uri.into_parts();
        let scheme = uri.scheme.filter(|scheme| [Scheme::HTTP, Scheme::HTTPS].contains(scheme))?;
        let tls = (scheme == Scheme::HTTPS).then(|| config.trust.clone());
        Some(Self {
            endpoint: NodeEndpoint { address: uri.authority?, tls, cluster: None },
            token: config.token.clone(),
            last_refusal: config.last_refusal.clone(),
            connections: Arc::default(),
            http1: OnceLock::new(),
            window: Semaphore::new(MAX_UNANSWERED),
            answering: AtomicBool::new(true),
            last_answer: None.into(),
            progress: Default::default(),
        })
    }

    /// Makes every request name the cluster that it is for, and every new connection [recognise](recognition) it.
    pub fn of_cluster(mut self, id: &str) -> Option<Self> {
        self.endpoint.cluster = Some(id.parse().ok()?);
        Some(self)
    }

    /// A client that shares no connection with this one. Behind a load balancer it may reach another node.
    pub fn unconnected(&self) -> Self {
        Self {
            endpoint: self.endpoint.clone(),
            token: self.token.clone(),
            last_refusal: self.last_refusal.clone(),
            connections: Arc::default(),
            http1: self.http1.get().map(|_| Http1Pool::default().into()).unwrap_or_default(),
            window: Semaphore::new(MAX_UNANSWERED),
            answering: AtomicBool::new(true),
            last_answer: None.into(),
            progress: Default::default(),
        }
    }

    /// Whether the node's address means the machine that uses it, whichever that is.
    pub fn is_on_loopback(&self) -> bool {
        let host = self.endpoint.address.host().trim_matches(['[', ']']).to_ascii_lowercase();
        match host.parse::<IpAddr>().map(|address| address.to_canonical()) {
            Ok(address) => address.is_loopback() || address.is_unspecified(),
            Err(_) => host.rsplit('.').next() == Some("localhost"),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.endpoint.tls.is_some()
    }

    /// Whether the node has just answered, and so has outlived any failure that is noticed now.
    pub fn has_just_answered(&self) -> bool {
        self.last_answer.lock().is_some_and(|at| at.elapsed() < timing::JUST_ANSWERED_WITHIN)
    }

    /// Whether the node is not known to have failed. One that has never been asked counts too.
    pub fn is_answering(&self) -> bool {
        self.answering.load(Relaxed)
    }

    /// Changes to HTTP/1.1 if the address has never answered, and refuses HTTP/2. Returns whether it has.
    pub async fn fall_back_to_http1(&self) -> bool {
        if self.last_answer.lock().is_some() {
            return false;
        }
        let refuses =
            timeout(timing::CONNECT_TIMEOUT, Box::pin(http1::refuses_http2(&self.endpoint))).await;
        matches!(refuses, Ok(Ok(true))) && self.http1.set(Http1Pool::default()).is_ok()
    }

    /// Sends any request, and returns the headers and the body of a successful response. `backoff` is that
    /// of its call, whose patience limits the wait for a turn.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: Bytes,
        backoff: Option<&CallBackoff>,
    ) -> Result<(HeaderMap, IncomingBody), RequestFailure> {
        let mut request = (headers.iter())
            .fold(Request::builder(), |request, &(name, value)| request.header(name, value))
            .method(method)
            .uri(self.endpoint.url_of(path))
            .header("prefer", format!("wait={}", timing::RESPONSE_TIMEOUT.as_secs()))
            .body(Full::new(body))
            .map_err(|error| RequestFailure {
                error: Error::Rejected { status: 400, message: error.to_string() },
                in_doubt: false,
            })?;
        let _in_window = self.wait_for_turn(backoff).await?;
        if let Some(token) = &self.token {
            request.headers_mut().insert(AUTHORIZATION, token.header());
        }
        if let Some(cluster) = &self.endpoint.cluster {
            request.headers_mut().insert(CLUSTER_HEADER, cluster.clone());
        }
        let (response, slot) = if let Some(pool) = self.http1.get() {
            // A TLS handshake would make the future of every request several times as large.
            let sender = Box::pin(pool.reserve(&self.endpoint));
            let sender = self.within(timing::CONNECT_TIMEOUT, sender).await.map_err(unsent)?;
            (self.within(timing::RESPONSE_TIMEOUT, pool.send(sender, request)).await?, None)
        } else {
            let (response, slot) = self.send_over_http2(request).await?;
            (response, Some(slot))
        };
        let (head, frames) = response.into_parts();
        let body = IncomingBody { frames, _slot: slot };
        self.note_answer();
        if matches!(head.status, StatusCode::OK | StatusCode::CREATED) {
            return Ok((head.headers, body));
        }
        if head.status.is_server_error() || head.status == StatusCode::TOO_MANY_REQUESTS {
            self.last_refusal.note(&head.headers);
        }
        let refused = head.headers.get("freshet-outcome").is_some_and(|is| is == "refused");
        let in_doubt = !(refused || head.status.is_client_error());
        let last_deletion = (head.headers.get("freshet-last-deletion"))
            .and_then(|value| LogicalTime::parse(value.to_str().ok()?));
        let error = match head.status.as_u16() {
            412 if let Some(last_deletion) = last_deletion => {
                Refusal::DeletedSince { last_deletion }.into()
            }
            429 => {
                let reason = head.headers.get("freshet-refusal-reason");
                let is_named = |shortage: &Shortage| reason.is_some_and(|it| it == shortage.name());
                // A proxy's 429 gives no reason.
                Refusal::Overloaded(
                    Shortage::ALL.into_iter().find(is_named).unwrap_or(Shortage::Cpu),
                )
                .into()
            }
            404 if refused => Refusal::NotFound.into(),
            421 => self.mark_unreachable("it is a node of another cluster").error,
            408 | 500.. => Refusal::Unavailable.into(),
            status => {
                let message = self.read_to_end(body).await.unwrap_or_default();
                let mut message = String::from_utf8_lossy(&message).into_owned();
                if let Some(id) = request_id(&head.headers) {
                    message = format!("{} (request {id})", message.trim_end());
                }
                Error::Rejected { status, message }
            }
        };
        if error.is_transient() {
            self.note_refusal();
        } else {
            self.note_progress();
        }
        Err(RequestFailure { error, in_doubt })
    }

    /// A node that shuts down or has too many clients sends `GOAWAY`. A request that crosses it gets one more connection.
    async fn send_over_http2(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<(Response<Incoming>, StreamSlot), RequestFailure> {
        for _ in 0..2 {
            let mut slot =
                self.within(timing::CONNECT_TIMEOUT, self.reserve()).await.map_err(unsent)?;
            if let Some(response) =
                self.within(timing::RESPONSE_TIMEOUT, slot.send(request.clone())).await?
            {
                return Ok((response, slot));
            }
        }
        Err(unsent(self.mark_unreachable("it closes its connections")))
    }

    /// Makes a batch call, and returns the whole body of a successful response.
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        backoff: Option<&CallBackoff>,
    ) -> Result<Vec<u8>, RequestFailure> {
        let headers = [(CONTENT_TYPE.as_str(), MEDIA_TYPE)];
        self.read_to_end(self.send(method, path, &headers, body, backoff).await?.1).await
    }

    /// Adds the next piece of `body` to `bytes`. Returns `false` at the end of the body.
    pub async fn receive(
        &self,
        body: &mut IncomingBody,
        bytes: &mut Vec<u8>,
    ) -> Result<bool, RequestFailure> {
        let frame = self
            .within(timing::RESPONSE_TIMEOUT, async { body.frames.frame().await.transpose() })
            .await?;
        let piece = frame.and_then(|frame| frame.into_data().ok());
        Ok(piece.map(|piece| bytes.extend_from_slice(&piece)).is_some())
    }

    pub async fn read_to_end(&self, mut body: IncomingBody) -> Result<Vec<u8>, RequestFailure> {
        let mut bytes = Vec::new();
        while self.receive(&mut body, &mut bytes).await? {}
        Ok(bytes)
    }

    pub fn note_answer(&self) {
        self.answering.store(true, Relaxed);
        *self.last_answer.lock() = Some(Instant::now());
    }

    pub fn note_progress(&self) {
        *self.progress.lock() = NodeProgress { moved_at: Some(Instant::now()), is_refusing: false };
    }

    pub fn note_refusal(&self) {
        self.progress.lock().is_refusing = true;
    }

    /// Keeps requests away from the node until it has answered again.
    pub fn mark_unreachable(&self, why: impl Display) -> RequestFailure {
        self.answering.store(false, Relaxed);
        let error = Error::Unreachable(format!("{}: {why}", self.endpoint.address));
        RequestFailure { error, in_doubt: true }
    }

    /// Waits for room in the window. If the node fails meanwhile, the request is not sent, so that those in
    /// the queue do not each wait out a timeout in turn. Nor is it if the node has only refused for its
    /// call's patience. A lack of progress alone would not do: a turn is handed on before its answer is read.
    async fn wait_for_turn(
        &self,
        backoff: Option<&CallBackoff>,
    ) -> Result<SemaphorePermit<'_>, RequestFailure> {
        if let Ok(turn) = self.window.try_acquire() {
            return Ok(turn);
        }
        let turn = self.window.acquire().await.expect("never closed");
        let NodeProgress { moved_at, is_refusing } = *self.progress.lock();
        let error = if !self.is_answering() {
            Error::turned_away(&self.endpoint.address)
        } else if is_refusing && backoff.is_some_and(|backoff| backoff.is_stalled(moved_at)) {
            Refusal::Unavailable.into()
        } else {
            return Ok(turn);
        };
        Err(RequestFailure { error, in_doubt: false })
    }

    async fn within<T, E: Display>(
        &self,
        limit: Duration,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, RequestFailure> {
        let done = timeout(limit, step).await.map_err(|_| self.mark_unreachable("timed out"))?;
        done.map_err(|error| self.mark_unreachable(error))
    }

    /// Reserves room for a request, on a new connection if need be.
    ///
    /// Waiting for the lock and dialling are left to a task. The caller may be a tail that nobody
    /// polls, which would keep the lock from every other call.
    async fn reserve(&self) -> io::Result<StreamSlot> {
        if let Some(slot) = self.connections.try_lock().ok().and_then(|mut it| free_slot(&mut it)) {
            return Ok(slot);
        }
        let connections = self.connections.clone();
        let endpoint = self.endpoint.clone();
        let dialling = async move {
            let mut connections = connections.lock().await;
            if let Some(newest) = connections.last() {
                newest.wait_for_settings().await;
            }
            if let Some(slot) = free_slot(&mut connections) {
                return Ok(slot);
            }
            let connection = Http2Connection::open(&endpoint).await?;
            if let Some(questions) = recognition::questions(&endpoint) {
                let [first, second] = questions.map(|it| status_of(&connection, it));
                recognition::check(tokio::try_join!(first, second)?.into())?;
            }
            let slot = connection.reserve().ok_or(io::ErrorKind::ConnectionAborted)?;
            connections.push(connection);
            Ok(slot)
        };
        tokio::spawn(timeout(timing::CONNECT_TIMEOUT, dialling)).await??
    }
}

async fn status_of(
    connection: &Http2Connection,
    request: Request<Full<Bytes>>,
) -> io::Result<StatusCode> {
    let mut slot = connection.reserve().ok_or(io::ErrorKind::ConnectionAborted)?;
    let response = slot.send(request).await.map_err(io::Error::other)?;
    Ok(response.ok_or(io::ErrorKind::ConnectionAborted)?.status())
}

fn free_slot(connections: &mut Vec<Http2Connection>) -> Option<StreamSlot> {
    connections.retain(|connection| !connection.is_closed());
    connections.iter().find_map(Http2Connection::reserve)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::TryFutureExt;
    use futures::future::join_all;
    use hyper::server::conn::http2::Builder;
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::watch;

    use super::*;

    /// Counts the requests, and sends `GOAWAY` after twenty.
    async fn serve_a_few(socket: TcpStream, served: watch::Sender<usize>) {
        socket.set_nodelay(true).unwrap();
        let (mut count, enough) = (served.subscribe(), *served.borrow() + 20);
        let service = service_fn(move |request: Request<Incoming>| {
            let served = served.clone();
            request.into_body().collect().map_ok(move |_| {
                served.send_modify(|count| *count += 1);
                Response::new(Full::<Bytes>::default())
            })
        });
        let mut connection = pin!(
            Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(socket), service)
        );
        tokio::select! {
            _ = &mut connection => return,
            _ = count.wait_for(|&count| count >= enough) => {}
        }
        connection.as_mut().graceful_shutdown();
        _ = connection.await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_request_that_crosses_a_goaway_neither_fails_nor_arrives_twice() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (served, count) = watch::channel(0);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve_a_few(socket, served.clone()));
            }
        });
        let node = NodeClient::new(&url, &Config::default()).unwrap();
        join_all((0..4).map(async |_| {
            for _ in 0..1000 {
                let answer = node.call(Method::POST, "/", "body".into(), None).await;
                answer.map_err(|failure| failure.error).unwrap();
            }
        }))
        .await;
        assert_eq!(*count.borrow(), 4000);
    }

    #[tokio::test]
    async fn requests_beyond_a_servers_limit_get_as_many_more_connections_as_they_need() {
        for (limit, wanted_connections) in [(4096, 1), (128, 3), (50, 6)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let (accepted, connections) = watch::channel(0);
            // No request is answered before all have arrived.
            let arrived = Arc::new(tokio::sync::Barrier::new(300));
            let service = service_fn(move |_: Request<Incoming>| {
                let arrived = arrived.clone();
                async move {
                    arrived.wait().await;
                    io::Result::Ok(Response::new(Full::<Bytes>::default()))
                }
            });
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    accepted.send_modify(|count| *count += 1);
                    let mut builder = Builder::new(TokioExecutor::new());
                    builder.max_concurrent_streams(limit);
                    tokio::spawn(builder.serve_connection(TokioIo::new(socket), service.clone()));
                }
            });
            let node = NodeClient::new(&url, &Config::default()).unwrap();
            let calls = (0..300).map(|_| node.call(Method::GET, "/", Bytes::new(), None));
            assert!(join_all(calls).await.iter().all(Result::is_ok), "with {limit}");
            assert_eq!(*connections.borrow(), wanted_connections);
        }
    }

    #[tokio::test]
    async fn a_caller_that_is_not_polled_while_it_dials_keeps_no_other_from_the_node() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let node = NodeClient::new(&url, &Config::default()).unwrap();
        let mut parked = Box::pin(node.reserve());
        assert!(futures::poll!(&mut parked).is_pending());
        assert!(matches!(timeout(timing::RESPONSE_TIMEOUT, node.reserve()).await, Ok(Ok(_))));
    }
}
