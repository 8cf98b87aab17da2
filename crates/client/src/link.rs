//! One HTTP/2 connection to one node, opened when it is needed.

use std::fmt::Display;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::batch::MEDIA_TYPE;
use freshet_core::stream::Refusal;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::uri::{Authority, Scheme};
use http::{Method, Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_util::either::Either;

use crate::{Config, Error, Token, Trust};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Pings find a frozen node out long before a request to it would time out.
const PING_AFTER: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A node may hold a request for 10 s, and sends something on a tail every 5 s.
const SILENCE: Duration = Duration::from_secs(15);
/// What a tail that nobody reads can pile up here.
const WINDOW_BYTES: u32 = 4 << 20;
/// As large as can be, so that such tails do not stall the calls that share their connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

pub struct Link {
    scheme: Scheme,
    address: Authority,
    token: Option<Token>,
    trust: Trust,
    sender: Mutex<Option<SendRequest<Full<Bytes>>>>,
    answering: AtomicBool,
}

/// A request that brought no answer.
pub struct Failure {
    pub error: Error,
    /// The node may have acted on it.
    pub in_doubt: bool,
}

impl Link {
    pub fn new(url: &str, config: &Config) -> Option<Self> {
        let uri = url.parse::<Uri>().ok()?.into_parts();
        Some(Self {
            scheme: uri.scheme.filter(|scheme| [Scheme::HTTP, Scheme::HTTPS].contains(scheme))?,
            address: uri.authority?,
            token: config.token.clone(),
            trust: config.trust.clone(),
            sender: Mutex::new(None),
            answering: AtomicBool::new(true),
        })
    }

    pub fn is_encrypted(&self) -> bool {
        self.scheme == Scheme::HTTPS
    }

    pub fn is_answering(&self) -> bool {
        self.answering.load(Relaxed)
    }

    /// Makes a batch call, and returns the body of a successful response as it arrives.
    pub async fn open(&self, method: Method, path: &str, body: Bytes) -> Result<Incoming, Failure> {
        self.send(method, path, &[(CONTENT_TYPE.as_str(), MEDIA_TYPE)], body).await
    }

    /// The same for any request.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: Bytes,
    ) -> Result<Incoming, Failure> {
        let mut request = (headers.iter())
            .fold(Request::builder(), |request, &(name, value)| request.header(name, value))
            .method(method)
            .uri(format!("{}://{}{path}", self.scheme, self.address))
            .body(Full::new(body))
            .map_err(|error| Failure {
                error: Error::Rejected { status: 400, message: error.to_string() },
                in_doubt: false,
            })?;
        if let Some(token) = &self.token {
            request.headers_mut().insert(AUTHORIZATION, token.header());
        }
        let sender = self.within(CONNECT_TIMEOUT, self.sender()).await;
        let mut sender = sender.map_err(|failure| Failure { in_doubt: false, ..failure })?;
        let (head, body) = self.within(SILENCE, sender.send_request(request)).await?.into_parts();
        self.answering.store(true, Relaxed);
        if matches!(head.status, StatusCode::OK | StatusCode::CREATED) {
            return Ok(body);
        }
        let refused = head.headers.get("freshet-outcome").is_some_and(|is| is == "refused");
        let in_doubt = head.status.is_server_error() && !refused;
        let error = match head.status.as_u16() {
            429 => Refusal::Overloaded.into(),
            500.. => Refusal::Unavailable.into(),
            status => {
                let message = self.whole(body).await.unwrap_or_default();
                Error::Rejected { status, message: String::from_utf8_lossy(&message).into() }
            }
        };
        Err(Failure { error, in_doubt })
    }

    pub async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Vec<u8>, Failure> {
        self.whole(self.open(method, path, body).await?).await
    }

    /// Adds the next piece of `body` to `bytes`, or says that there is none.
    pub async fn receive(&self, body: &mut Incoming, bytes: &mut Vec<u8>) -> Result<bool, Failure> {
        let frame = self.within(SILENCE, async { body.frame().await.transpose() }).await?;
        let piece = frame.and_then(|frame| frame.into_data().ok());
        Ok(piece.map(|piece| bytes.extend_from_slice(&piece)).is_some())
    }

    async fn whole(&self, mut body: Incoming) -> Result<Vec<u8>, Failure> {
        let mut bytes = Vec::new();
        while self.receive(&mut body, &mut bytes).await? {}
        Ok(bytes)
    }

    /// Keeps requests away from the node until it has answered again.
    pub fn broken(&self, why: impl Display) -> Failure {
        self.answering.store(false, Relaxed);
        Failure { error: Error::Unreachable(format!("{}: {why}", self.address)), in_doubt: true }
    }

    async fn within<T, E: Display>(
        &self,
        limit: Duration,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Failure> {
        let done = timeout(limit, step).await.map_err(|_| self.broken("timed out"))?;
        done.map_err(|error| self.broken(error))
    }

    async fn sender(&self) -> std::io::Result<SendRequest<Full<Bytes>>> {
        let mut kept = self.sender.lock().await;
        if let Some(sender) = kept.as_ref().filter(|sender| !sender.is_closed()) {
            return Ok(sender.clone());
        }
        let usual_port = if self.is_encrypted() { 443 } else { 80 };
        let (host, port) = (self.address.host(), self.address.port_u16().unwrap_or(usual_port));
        let socket = TcpStream::connect(format!("{host}:{port}")).await?;
        socket.set_nodelay(true)?;
        let socket = if self.is_encrypted() {
            Either::Left(self.trust.encrypt(host, socket).await?)
        } else {
            Either::Right(socket)
        };
        let (sender, connection) = Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(256 << 10)
            .handshake(TokioIo::new(socket))
            .await
            .map_err(std::io::Error::other)?;
        tokio::spawn(connection);
        Ok(kept.insert(sender).clone())
    }
}
