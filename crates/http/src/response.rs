//! A response in the making.

use bytes::Bytes;
use freshet_core::Seq;
use freshet_core::stream::ContentType;
use futures::stream::BoxStream;
use http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};

use crate::offset::Offset;

/// Enough for any acknowledgement, so that the map of an append's headers is allocated once.
const USUAL_HEADERS: usize = 12;
/// The same for the answer to a read.
const READ_HEADERS: usize = 16;

pub enum ResponseBody {
    Full(Bytes),
    /// Each item goes out as one frame. A connection on which nothing moves for minutes is closed.
    Streaming(BoxStream<'static, Bytes>),
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Full(Bytes::new())
    }
}

#[must_use]
pub struct ResponseBuilder(Response<ResponseBody>);

impl ResponseBuilder {
    pub fn new(status: StatusCode) -> Self {
        Self::with_capacity(status, USUAL_HEADERS)
    }

    pub fn for_read(status: StatusCode) -> Self {
        Self::with_capacity(status, READ_HEADERS)
    }

    fn with_capacity(status: StatusCode, headers: usize) -> Self {
        let mut response = Response::new(ResponseBody::default());
        *response.status_mut() = status;
        *response.headers_mut() = HeaderMap::with_capacity(headers);
        Self(response).static_header(X_CONTENT_TYPE_OPTIONS, "nosniff")
    }

    pub fn status(&self) -> StatusCode {
        self.0.status()
    }

    pub fn header(mut self, name: HeaderName, value: HeaderValue) -> Self {
        self.0.headers_mut().insert(name, value);
        self
    }

    pub fn static_header(self, name: HeaderName, value: &'static str) -> Self {
        self.header(name, HeaderValue::from_static(value))
    }

    /// A header that is either `true` or absent.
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

    pub fn offset(self, name: HeaderName, seq: Seq) -> Self {
        self.text(name, Offset::from(seq).as_bytes())
    }

    /// `text` must be free of control characters.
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

/// Keeps a browser from running a body as a page of this origin, unless it has a policy already.
/// Clients choose both the bytes of a stream and its content type, which may be HTML or SVG.
pub fn sandbox(headers: &mut HeaderMap) {
    let policy = HeaderValue::from_static("sandbox; default-src 'none'");
    headers.entry(CONTENT_SECURITY_POLICY).or_insert(policy);
}

impl From<ResponseBuilder> for Response<ResponseBody> {
    fn from(response: ResponseBuilder) -> Self {
        response.0
    }
}
