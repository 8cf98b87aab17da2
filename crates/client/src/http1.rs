//! Connections to a proxy that speaks only HTTP/1.1, each of which carries one request at a time.

use std::io;

use bytes::Bytes;
use http::header::HOST;
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::connection::NodeEndpoint;
use crate::recognition;

/// How a client begins HTTP/2. To a server of HTTP/1.1 it is a malformed request.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub type Http1Sender = SendRequest<Full<Bytes>>;

/// Whether the server answers HTTP/2's preface with text. HTTP/2's own answer begins with a zero byte.
pub async fn refuses_http2(endpoint: &NodeEndpoint) -> io::Result<bool> {
    let mut socket = endpoint.connect(&["h2", "http/1.1"]).await?;
    socket.write_all(HTTP2_PREFACE).await?;
    socket.flush().await?;
    Ok(socket.read_u8().await?.is_ascii_graphic())
}

/// The open connections, busy or not.
#[derive(Default)]
pub struct Http1Pool(Mutex<Vec<Http1Sender>>);

impl Http1Pool {
    /// Takes an idle connection out of the pool, or opens one.
    pub async fn reserve(&self, endpoint: &NodeEndpoint) -> io::Result<Http1Sender> {
        if let Some(sender) = self.take_idle() {
            return Ok(sender);
        }
        let mut sender = open(endpoint).await?;
        if let Some([first, second]) = recognition::questions(endpoint) {
            let first = status_of(&mut sender, first).await.map_err(io::Error::other)?;
            let second = status_of(&mut sender, second).await.map_err(io::Error::other)?;
            recognition::check([first, second])?;
        }
        Ok(sender)
    }

    fn take_idle(&self) -> Option<Http1Sender> {
        let mut senders = self.0.lock();
        senders.retain(|sender| !sender.is_closed());
        let idle = senders.iter().rposition(Http1Sender::is_ready)?;
        Some(senders.remove(idle))
    }

    /// Sends a request that has a whole URL. Its connection is idle again once the response has been read.
    pub async fn send(
        &self,
        mut sender: Http1Sender,
        request: Request<Full<Bytes>>,
    ) -> hyper::Result<Response<Incoming>> {
        let response = sender.send_request(with_host_apart(request)).await?;
        self.0.lock().push(sender);
        Ok(response)
    }
}

async fn open(endpoint: &NodeEndpoint) -> io::Result<Http1Sender> {
    let socket = TokioIo::new(endpoint.connect(&["http/1.1"]).await?);
    let (sender, connection) = handshake(socket).await.map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(sender)
}

/// Sends a request, and waits until the connection can take the next.
async fn status_of(
    sender: &mut Http1Sender,
    request: Request<Full<Bytes>>,
) -> hyper::Result<StatusCode> {
    let mut response = sender.send_request(with_host_apart(request)).await?;
    while response.frame().await.transpose()?.is_some() {}
    sender.ready().await?;
    Ok(response.status())
}

/// Moves the host from the URL to a header, where HTTP/1.1 has it.
fn with_host_apart(mut request: Request<Full<Bytes>>) -> Request<Full<Bytes>> {
    let url = std::mem::take(request.uri_mut()).into_parts();
    let host = url.authority.and_then(|host| HeaderValue::from_str(host.as_str()).ok());
    request.headers_mut().extend(host.map(|host| (HOST, host)));
    *request.uri_mut() = url.path_and_query.map(Into::into).unwrap_or_default();
    request
}
