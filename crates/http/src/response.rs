//! Responses: their bodies, and a builder for their headers.

use bytes::Bytes;
use freshet_core::Offset;
use freshet_core::stream::ContentType;
use futures::stream::BoxStream;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};

use crate::header::X_ACCEL_BUFFERING;
use crate::vectored::VectoredBytes;

/// The initial capacity of a response's header map. It fits the response to any append, which then
/// allocates the map only once.
const USUAL_HEADERS: usize = 12;
/// The initial capacity of the header map of a response to a read.
const READ_HEADERS: usize = 24;

pub enum ResponseBody {
    Full(Bytes),
    /// A whole body that lies in several buffers. Boxed, to keep every other response small.
    Vectored(Box<VectoredBytes>),
    /// A body that is produced over time. Each item is sent as one frame. It must not be silent for
    /// long, or its connection is closed as idle.
    Streaming(BoxStream<'static, Bytes>),
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Full(Bytes::new())
    }
}

/// An extension of a response, for the log: why the cluster could not serve the request, or one of its items.
#[derive(Clone, Copy)]
pub struct RefusalReason(pub &'static str);

#[must_use]
pub struct ResponseBuilder(Response<ResponseBody>);

impl ResponseBuilder {
    pub fn new(status: StatusCode) -> Self {
        Self::with_capacity(status, USUAL_HEADERS)
    }

    /// Like [`Self::new`], with capacity for the headers of a read.
    pub fn for_read(status: StatusCode) -> Self {
        Self::with_capacity(status, READ_HEADERS)
    }

    fn with_capacity(status: StatusCode, headers: usize) -> Self {
        let mut response = Response::new(ResponseBody::default());
        *response.status_mut() = status;
        *response.headers_mut() = HeaderMap::with_capacity(headers);
        Self(response).static_header(X_CONTENT_TYPE_OPTIONS, "nosniff")
    }

    pub fn refused_for(mut self, reason: Option<&'static str>) -> Self {
        if let Some(reason) = reason {
            self.0.extensions_mut().insert(RefusalReason(reason));
        }
        self
    }

    pub fn header(mut self, name: HeaderName, value: HeaderValue) -> Self {
        self.0.headers_mut().insert(name, value);
        self
    }

    pub fn static_header(self, name: HeaderName, value: &'static str) -> Self {
        self.header(name, HeaderValue::from_static(value))
    }

    /// Adds a header with the value `true` if `set`, and otherwise nothing.
    pub fn flag(self, name: HeaderName, set: bool) -> Self {
        if set { self.static_header(name, "true") } else { self }
    }

    pub fn number(self, name: HeaderName, number: u64) -> Self {
        match number {
            // Counts and epochs are mostly this small, and then need no allocation.
            0..10 => self.static_header(name, &"0123456789"[number as usize..][..1]),
            _ => self.text(name, itoa::Buffer::new().format(number)),
        }
    }

    pub fn offset(self, name: HeaderName, offset: Offset) -> Self {
        self.text(name, offset.to_ascii())
    }

    /// Adds a header. Panics if `text` has control characters.
    pub fn text(self, name: HeaderName, text: impl AsRef<[u8]>) -> Self {
        self.header(name, HeaderValue::from_bytes(text.as_ref()).expect("the text is printable"))
    }

    pub fn content_type(self, content_type: &ContentType) -> Self {
        self.text(CONTENT_TYPE, content_type.as_str())
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        self.content(ResponseBody::Full(body.into()))
    }

    pub fn content(mut self, content: ResponseBody) -> Self {
        *self.0.body_mut() = content;
        sandbox(self.0.headers_mut());
        self
    }
}

/// Adds a content security policy, unless the response has one, that keeps a browser from running
/// the body as a page of this origin. Clients choose both the bytes of a stream and its content
/// type, which may be HTML or SVG.
pub fn sandbox(headers: &mut HeaderMap) {
    let policy = HeaderValue::from_static("sandbox; default-src 'none'");
    headers.entry(CONTENT_SECURITY_POLICY).or_insert(policy);
}

/// Asks proxies to pass each piece of a live response on at once. As they come, nginx holds pieces
/// back to fill its buffers, and compressing proxies do so to compress them.
pub fn forbid_buffering(response: &mut Response<ResponseBody>) {
    if matches!(response.body(), ResponseBody::Streaming(_)) {
        let caching = HeaderValue::from_static("private, no-cache, no-store, no-transform");
        response.headers_mut().insert(CACHE_CONTROL, caching);
        response.headers_mut().insert(X_ACCEL_BUFFERING, HeaderValue::from_static("no"));
    }
}

impl From<ResponseBuilder> for Response<ResponseBody> {
    fn from(response: ResponseBuilder) -> Self {
        response.0
    }
}
