//! A channel carries one request at a time: it is an HTTP/1.1 connection, or room for one stream
//! on an HTTP/2 connection.

use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use http::header::{AUTHORIZATION, HOST};
use http::uri::{Authority, Scheme};
use http::{HeaderValue, Request, Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{Http, Setback};

/// A server handles a connection in one task, so more than this is spread over several.
const STREAMS_PER_CONNECTION: usize = 1_000;
/// Longer than a node leaves a live read silent, so that a sound connection in use is never probed.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(30);

pub struct Channel {
    sender: Sender,
    pub authorization: Option<HeaderValue>,
}

enum Sender {
    V1(http1::SendRequest<Full<Bytes>>),
    V2(h2::client::SendRequest<Bytes>),
}

/// What a load's connections are like, besides their version of HTTP.
#[derive(Clone, Debug, Default)]
pub struct Connections {
    /// With this, they speak TLS.
    pub tls: Option<Arc<ClientConfig>>,
    /// With this, each stands for a small client: it carries at most so many requests at once, and
    /// draws a token of its own.
    pub small_client_requests: Option<NonZeroUsize>,
}

impl Connections {
    /// Connections in TLS, which trust the certificate in this PEM file.
    pub fn trusting(file: &Path) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(file)?)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let tls = builder.with_root_certificates(roots).with_no_client_auth();
        Ok(Self { tls: Some(tls.into()), ..Self::default() })
    }
}

/// A connection's channels, which work while the future is being polled.
type Opened = (Vec<Channel>, LocalBoxFuture<'static, ()>);

pub async fn connect(
    node: &Authority,
    http: Http,
    connections: &Connections,
) -> anyhow::Result<Opened> {
    let socket = TcpStream::connect(node.as_str()).await?;
    socket.set_nodelay(true)?;
    // A machine that has lost power closes nothing, and a waiting reader sends nothing that it could
    // reset. Browsers, Node.js and Go find that out by TCP's keep-alive too.
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE_AFTER))?;
    let streams =
        connections.small_client_requests.map_or(STREAMS_PER_CONNECTION, NonZeroUsize::get);
    let Some(tls) = &connections.tls else { return begin(socket, http, streams).await };
    let protocol = if http == Http::V1 { "http/1.1" } else { "h2" };
    let connector = TlsConnector::from(tls.clone());
    let socket = connector
        .with_alpn(vec![protocol.into()])
        .connect(node.host().to_owned().try_into()?, socket);
    begin(socket.await?, http, streams).await
}

async fn begin(
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    http: Http,
    most_streams: usize,
) -> anyhow::Result<Opened> {
    if http == Http::V1 {
        let (sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
        return Ok((
            vec![Channel { sender: Sender::V1(sender), authorization: None }],
            connection.map(drop).boxed_local(),
        ));
    }

    let (sender, mut connection) = h2::client::Builder::new()
        .initial_window_size(4 << 20)
        .initial_connection_window_size(256 << 20)
        // Answers to requests that have timed out keep coming, and are no sign of an attack.
        .max_local_error_reset_streams(None)
        .handshake(socket)
        .await?;
    // The kernel accepts connections even for a frozen process. A pong shows that the server has
    // this one, and comes after the settings that say how many streams it allows.
    let mut pings = connection.ping_pong().expect("taken for the first time");
    tokio::select! {
        pong = pings.ping(h2::Ping::opaque()) => { pong?; }
        _ = &mut connection => anyhow::bail!("closed during the handshake"),
    }
    let streams = sender.current_max_send_streams().min(most_streams);
    let channels = (0..streams)
        .map(|_| Channel { sender: Sender::V2(sender.clone()), authorization: None })
        .collect();
    Ok((channels, connection.map(drop).boxed_local()))
}

impl Channel {
    /// False once the connection is closed or closing.
    pub async fn usable(&mut self) -> bool {
        match &mut self.sender {
            Sender::V1(sender) => sender.ready().await.is_ok(),
            Sender::V2(sender) => poll_fn(|context| sender.poll_ready(context)).await.is_ok(),
        }
    }

    /// Sends a request whose URI is only a path and a query.
    pub async fn send(
        &mut self,
        node: &Authority,
        request: Request<Bytes>,
    ) -> Result<Response<Body>, Setback> {
        let (mut head, body) = request.into_parts();
        if let Some(authorization) = &self.authorization {
            head.headers.insert(AUTHORIZATION, authorization.clone());
        }
        match &mut self.sender {
            Sender::V1(sender) => {
                head.headers.insert(HOST, node.as_str().parse().expect("an authority is ASCII"));
                match sender.try_send_request(Request::from_parts(head, Full::new(body))).await {
                    Ok(response) => Ok(response.map(Body::V1)),
                    Err(error) if error.message().is_some() => Err(Setback::Unsent),
                    Err(_) => Err(Setback::Broken),
                }
            }
            Sender::V2(sender) => {
                let mut uri = head.uri.into_parts();
                (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(node.clone()));
                head.uri = Uri::from_parts(uri).expect("every part is there");
                let (response, mut upload) = sender
                    .send_request(Request::from_parts(head, ()), body.is_empty())
                    .map_err(|_| Setback::Unsent)?;
                if !body.is_empty() {
                    upload.send_data(body, true).map_err(setback)?;
                }
                Ok(response.await.map_err(setback)?.map(Body::V2))
            }
        }
    }
}

/// HTTP/2 has two ways for a server to say that it never looked at a request.
fn setback(error: h2::Error) -> Setback {
    match error.reason() {
        Some(h2::Reason::REFUSED_STREAM) => Setback::Unsent,
        Some(h2::Reason::NO_ERROR) if error.is_go_away() => Setback::Unsent,
        _ => Setback::Broken,
    }
}

/// The body of a response.
pub enum Body {
    V1(Incoming),
    V2(h2::RecvStream),
}

impl Body {
    pub async fn next_piece(&mut self) -> Result<Option<Bytes>, Setback> {
        match self {
            Self::V1(body) => {
                let frame = body.frame().await.transpose().map_err(|_| Setback::Broken)?;
                Ok(frame.and_then(|frame| frame.into_data().ok()))
            }
            Self::V2(body) => {
                let piece = body.data().await.transpose().map_err(|_| Setback::Broken)?;
                let size = piece.as_ref().map_or(0, Bytes::len);
                body.flow_control().release_capacity(size).map_err(|_| Setback::Broken)?;
                Ok(piece)
            }
        }
    }
}
