//! Responses: their bodies, and a builder for their headers.

use bytes::Bytes;
use freshet_core::Offset;
use freshet_core::stream::ContentType;
pub use freshet_door::ResponseBody;
use freshet_door::framing::{Name, ResponseHead};
use freshet_door::priority::SMALL_BODY_BYTES;
use freshet_door::{Door, RequestId};
use freshet_node::Node;
use http::{HeaderName, HeaderValue, Response, StatusCode};

/// A content security policy that keeps a browser from running a body as a page of this origin. Clients choose both
/// the bytes of a stream and its content type, which may be HTML or SVG.
pub const SANDBOX: &str = "sandbox; default-src 'none'";

/// A response that is being made. It is boxed, so that handing it on moves one word.
#[must_use]
pub struct ResponseBuilder(Box<Draft>);

struct Draft {
    head: ResponseHead,
    body: ResponseBody,
    /// For the log: why the cluster could not serve the request, or one of its items.
    refusal: Option<&'static str>,
    kept_alive_by: Option<Box<Node>>,
}

impl ResponseBuilder {
    pub fn new(status: StatusCode) -> Self {
        let draft = Draft {
            head: ResponseHead::new(status),
            body: ResponseBody::default(),
            refusal: None,
            kept_alive_by: None,
        };
        Self(draft.into()).static_header(Name::XContentTypeOptions, "nosniff")
    }

    pub fn head(&self) -> &ResponseHead {
        &self.0.head
    }

    pub fn head_mut(&mut self) -> &mut ResponseHead {
        &mut self.0.head
    }

    pub fn body_mut(&mut self) -> &mut ResponseBody {
        &mut self.0.body
    }

    pub fn refusal(&self) -> Option<&'static str> {
        self.0.refusal
    }

    pub fn refused_for(mut self, reason: Option<&'static str>) -> Self {
        self.0.refusal = reason;
        self
    }

    /// Sets a header, in place of an earlier static one.
    pub fn static_header(mut self, name: Name, value: &'static str) -> Self {
        self.0.head.set_constant(name, value);
        self
    }

    /// Adds a header with the value `true` if `set`, and otherwise nothing.
    pub fn flag(self, name: Name, set: bool) -> Self {
        if set { self.static_header(name, "true") } else { self }
    }

    pub fn number(mut self, name: Name, number: u64) -> Self {
        self.0.head.number(name, number);
        self
    }

    pub fn offset(self, name: Name, offset: Offset) -> Self {
        self.text(name, offset.to_ascii())
    }

    /// Adds a header. Panics if `text` has control characters.
    pub fn text(mut self, name: Name, text: impl AsRef<[u8]>) -> Self {
        self.0.head.text(name, text);
        self
    }

    pub fn content_type(self, content_type: &ContentType) -> Self {
        self.text(Name::ContentType, content_type.as_str())
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        self.content(ResponseBody::Full(body.into()))
    }

    pub fn content(mut self, content: ResponseBody) -> Self {
        self.0.body = content;
        self.static_header(Name::ContentSecurityPolicy, SANDBOX)
    }

    /// Has an empty line sent whenever a streaming body of lines has been silent. If the node is not ready then, the
    /// response ends instead.
    pub fn kept_alive_by(mut self, node: &Node) -> Self {
        self.0.kept_alive_by = Some(node.clone().into());
        self
    }

    pub(crate) fn take_keep_alive(&mut self) -> Option<Node> {
        self.0.kept_alive_by.take().map(|node| *node)
    }

    /// Asks proxies to pass each piece of a live response on at once. As they come, nginx holds pieces
    /// back to fill its buffers, and compressing proxies do so to compress them.
    pub fn unbuffered(self) -> Self {
        self.static_header(Name::CacheControl, "private, no-cache, no-store, no-transform")
            .static_header(Name::XAccelBuffering, "no")
    }

    /// Sends a whole response, and returns the size of its body.
    pub fn send(mut self, door: &mut Door, request: RequestId) -> usize {
        let Draft { head, body, .. } = &mut *self.0;
        let bytes = body.size().unwrap_or(0);
        match body {
            ResponseBody::Full(body) if body.len() <= SMALL_BODY_BYTES => {
                door.respond(request, head, body)
            }
            ResponseBody::Full(body) => {
                door.respond_shared(request, head, std::slice::from_mut(body))
            }
            ResponseBody::Pieces(pieces) => door.respond_shared(request, head, pieces),
            ResponseBody::Streaming(_) => {
                unreachable!("only an ordinary handler makes such a body")
            }
        }
        bytes
    }

    pub fn into_parts(self) -> (ResponseHead, ResponseBody) {
        (self.0.head, self.0.body)
    }
}

impl From<ResponseBuilder> for Response<ResponseBody> {
    fn from(builder: ResponseBuilder) -> Self {
        let (head, body) = builder.into_parts();
        let mut response = Response::new(body);
        *response.status_mut() = head.status;
        for (name, value) in head.headers() {
            let name = HeaderName::from_bytes(name).expect("a head's names are tokens");
            let value = HeaderValue::from_bytes(value).expect("a head's values are printable");
            response.headers_mut().append(name, value);
        }
        response
    }
}
