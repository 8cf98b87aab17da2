//! What is kept of a client's request from its head to its response, whether a [turn](crate::turn) works on it or an
//! [ordinary handler](crate::handler). Every response of the clients' port gets its last headers here.

use freshet_host::Instant;
use freshet_node::{Node, RefusedStreams, Requester, Timeline};

use crate::auth::{Access, CorsPolicy};
use crate::error::ApiError;
use crate::explain::RequestOutline;
use crate::response::ResponseBuilder;

pub struct Envelope {
    pub access: Access,
    pub requester: Requester,
    /// When the request reached the node, which may be before it was parsed.
    pub received_at: Instant,
    pub is_read: bool,
    pub outline: RequestOutline,
    pub cors: CorsPolicy,
}

impl Envelope {
    /// Makes the response ready to be sent `now`, and counts, logs and traces the request. If the client is told to
    /// come back later, the TTLs of the streams that it has `used` last until then.
    pub fn seal(
        &self,
        outcome: Result<ResponseBuilder, ApiError>,
        used: impl FnOnce() -> RefusedStreams,
        timeline: Timeline,
        node: &Node,
        now: Instant,
    ) -> ResponseBuilder {
        if let Some(retry_after) = outcome.as_ref().err().and_then(ApiError::retry_after)
            && self.access.check_unexpired().is_ok()
        {
            node.streams(self.requester).note_refusal(used(), retry_after);
        }
        let mut response = outcome.unwrap_or_else(ResponseBuilder::from);
        if self.is_read {
            self.access.restrict_caching(response.head_mut());
        }
        self.cors.write_headers(response.head_mut());
        self.outline.explain(Some(&mut response), self.received_at..now, timeline, node);
        response
    }

    /// Logs and traces a request whose client has given up.
    pub fn explain_given_up(&self, timeline: Timeline, node: &Node, now: Instant) {
        self.outline.explain(None, self.received_at..now, timeline, node);
    }
}

/// The envelope in the future of an ordinary handler, which must [record a timeline](Timeline::record). If it is dropped
/// unsealed, the client has given up.
pub struct HeldEnvelope<'a> {
    pub envelope: &'a Envelope,
    pub node: &'a Node,
}

impl HeldEnvelope<'_> {
    pub fn seal(
        self,
        outcome: Result<ResponseBuilder, ApiError>,
        used: RefusedStreams,
    ) -> ResponseBuilder {
        let Self { envelope, node } = self;
        std::mem::forget(self);
        envelope.seal(outcome, || used, Timeline::take(), node, node.host().now())
    }
}

impl Drop for HeldEnvelope<'_> {
    fn drop(&mut self) {
        self.envelope.explain_given_up(Timeline::take(), self.node, self.node.host().now());
    }
}
