//! HTTP/1.1. hyper reads every request and writes every response's head, but the body of a live
//! read is written without it.
//!
//! hyper keeps two buffers of 8 KiB for a connection, which is several times what a waiting reader
//! needs. So once it has written the head of such a response, it is dropped, and the connection's
//! next request gets a new instance.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use bytes::Buf;
use futures::FutureExt;
use http::header::CONNECTION;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Version};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::body::MeteredBody;
use super::request::admit_and_handle;
use super::socket::ThrottledSocket;
use super::state::ConnectionState;
use super::{ConnectionHandler, RequestHandler};

/// The body of a response whose head has been given to hyper.
struct DetachedBody {
    body: MeteredBody,
    /// Whether the connection may take another request afterwards.
    keeps_alive: bool,
}

fn settings() -> Builder {
    let mut builder = Builder::new();
    // Without `writev`, hyper would copy each body chunk into its buffer and drop it, and the
    // chunk's memory would count as freed before it was written.
    builder.max_buf_size(64 << 10).writev(true);
    builder
}

/// Serves requests until the connection ends.
pub(super) async fn serve<H: RequestHandler>(
    socket: &mut ThrottledSocket<impl AsyncRead + AsyncWrite + Unpin>,
    handler: &Arc<ConnectionHandler<H>>,
    connection: &Arc<ConnectionState>,
) {
    // Boxed, so that a waiting reader carries no room for hyper.
    while let Some(DetachedBody { body, keeps_alive }) =
        Box::pin(serve_with_hyper(socket, handler, connection)).await
    {
        connection.release_buffers();
        if write_chunked(socket, body).await.is_err() {
            return;
        }
        if !keeps_alive || !connection.try_regain_buffers() {
            // This fails only if the client is gone already.
            let _ = socket.shutdown().await;
            return;
        }
    }
}

/// Serves requests until hyper has written the head of a streaming response, and returns that
/// response's body. Returns `None` if the connection ends first.
async fn serve_with_hyper<H: RequestHandler>(
    socket: &mut ThrottledSocket<impl AsyncRead + AsyncWrite + Unpin>,
    handler: &Arc<ConnectionHandler<H>>,
    connection: &Arc<ConnectionState>,
) -> Option<DetachedBody> {
    let detached = &Mutex::new(None);
    let service = service_fn(|request: Request<Incoming>| {
        // HTTP/1.0 has no chunks. And only hyper knows where a request's body ends, so without it
        // the rest of one could be taken for the next request.
        let may_detach = request.version() == Version::HTTP_11 && request.body().is_end_stream();
        let client_closes = may_detach && has_close_option(request.headers());
        let response = admit_and_handle(handler, connection, request, &|| None);
        response.map(move |mut response| {
            let server_closes = should_close(&response, connection);
            if server_closes {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            if may_detach && response.body().size_hint().exact().is_none() {
                let body = std::mem::replace(response.body_mut(), MeteredBody::endless());
                let keeps_alive = !client_closes && !server_closes;
                *detached.lock() = Some(DetachedBody { body, keeps_alive });
            }
            Ok::<_, Infallible>(response)
        })
    });
    let mut hyper = settings().serve_connection(TokioIo::new(&mut *socket), service);
    let body = poll_fn(|context| {
        if connection.is_draining() {
            Pin::new(&mut hyper).graceful_shutdown();
        }
        // An error here is the client's fault, and hyper has told the client if it could.
        if hyper.poll_unpin(context).is_ready() {
            return Poll::Ready(None);
        }
        // hyper writes all that it has buffered before it returns, unless the socket is blocked.
        match detached.lock().take_if(|_| !connection.is_write_blocked()) {
            Some(body) => Poll::Ready(Some(body)),
            None => Poll::Pending,
        }
    })
    .await?;
    let pipelined = hyper.into_parts().read_buf;
    socket.unread(&pipelined);
    Some(body)
}

fn has_close_option(headers: &HeaderMap) -> bool {
    let values = headers.get_all(CONNECTION).iter();
    let mut options = values.flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
    options.any(|option| option.trim_ascii().eq_ignore_ascii_case(b"close"))
}

/// Whether to close the connection after the response to an admitted request: because the node is
/// shutting down or has dismissed it, or to make room for a client that it could serve.
fn should_close(response: &Response<MeteredBody>, connection: &ConnectionState) -> bool {
    if !response.body().was_admitted() {
        return false;
    }
    let makes_room = !connection.may_stay_idle()
        || response.status() == StatusCode::TOO_MANY_REQUESTS && connection.is_memory_wanted();
    if makes_room {
        freshet_metrics::count_eviction();
    }
    makes_room || connection.signals.closing.is_cancelled()
}

/// Writes the body in the chunked transfer coding (RFC 9112, section 7.1). Fails if the client
/// hangs up.
async fn write_chunked(
    socket: &mut ThrottledSocket<impl AsyncRead + AsyncWrite + Unpin>,
    mut body: MeteredBody,
) -> io::Result<()> {
    loop {
        socket.flush().await?;
        let next = poll_fn(|context| match body.poll_chunk(context) {
            Poll::Ready(chunk) => Poll::Ready(Ok(chunk)),
            Poll::Pending => socket.poll_hang_up(context).map(Err),
        });
        match next.await? {
            // An empty chunk would end the body.
            Some(chunk) if !chunk.has_remaining() => {}
            Some(chunk) => {
                let size = format!("{:x}\r\n", chunk.remaining());
                let mut framed = Buf::chain(size.as_bytes(), chunk).chain(&b"\r\n"[..]);
                socket.write_all_buf(&mut framed).await?;
            }
            None => break,
        }
    }
    socket.write_all(b"0\r\n\r\n").await?;
    socket.flush().await
}

#[cfg(test)]
mod tests;
