//! Explains a request when it ends: in its response's headers, in the metrics, and perhaps in the [`log`] and in a
//! [`trace`].
//!
//! All of those are made from one [`RequestSummary`]. Until then the request has only a [`Timeline`], so tracing costs
//! nothing on the way, and the choice of what to trace can depend on how the request has fared.

mod allowance;
mod kind;
mod log;
mod summary;
mod trace;

use std::time::Duration;

use freshet_host::Instant;
use freshet_metrics::{RequestKind, count_response};
use freshet_node::{Node, Timeline};
use http::request::Parts;
use http::{Response, StatusCode};

use self::summary::{RequestId, RequestSummary};
use self::trace::CallersTrace;
pub use self::trace::export_spans_to;
use crate::header::{FRESHET_REFUSAL_REASON, FRESHET_REQUEST_ID, SERVER_TIMING};
use crate::response::RefusalReason;
use crate::transport::RequestContext;

/// What is kept of a request's headers until it ends.
pub struct RequestOutline {
    kind: RequestKind,
    caller: CallersTrace,
}

/// Explains an admitted request. If it is dropped before that, the client has given up.
pub struct RequestObserver<'a> {
    outline: &'a RequestOutline,
    node: &'a Node,
    context: &'a RequestContext,
}

impl RequestOutline {
    pub fn of(head: &Parts) -> Self {
        Self { kind: kind::of(head), caller: CallersTrace::of(&head.headers) }
    }

    /// The observer must live in a future that [records a timeline](Timeline::record).
    pub fn observe<'a>(
        &'a self,
        node: &'a Node,
        context: &'a RequestContext,
    ) -> RequestObserver<'a> {
        RequestObserver { outline: self, node, context }
    }

    /// Explains a request that is answered by its headers alone, and so has no timing.
    pub fn explain_unadmitted(&self, response: &mut Response<()>) {
        count_response(self.kind, response.status().as_u16(), None);
        let summary = self.summary(Some(response), Instant::default(), Instant::default());
        self.report(&summary, Duration::MAX);
        let id = summary.id.to_header();
        response.headers_mut().insert(FRESHET_REQUEST_ID, id);
    }

    fn summary<'a, B>(
        &self,
        response: Option<&'a Response<B>>,
        arrived: Instant,
        ended: Instant,
    ) -> RequestSummary<'a> {
        RequestSummary {
            id: RequestId::random(),
            kind: self.kind,
            status: response.map(Response::status),
            refusal: response.and_then(refusal_in),
            arrived,
            ended,
            timeline: Timeline::take(),
        }
    }

    fn report(&self, summary: &RequestSummary, slow_from: Duration) {
        let mishap = summary.mishap(slow_from);
        let trace_id = trace::export(summary, &self.caller, mishap.is_some());
        if let Some(mishap) = mishap {
            log::write(summary, mishap, || trace_id.or_else(|| self.caller.id()));
        }
    }
}

fn refusal_in<B>(response: &Response<B>) -> Option<&str> {
    match response.status() {
        StatusCode::TOO_MANY_REQUESTS => {
            response.headers().get(FRESHET_REFUSAL_REASON)?.to_str().ok()
        }
        _ => response.extensions().get().map(|&RefusalReason(reason)| reason),
    }
}

impl RequestObserver<'_> {
    pub fn explain<B>(self, response: &mut Response<B>) {
        let summary = self.report(Some(response));
        count_response(summary.kind, response.status().as_u16(), Some(summary.total()));
        let (id, timing) = (summary.id.to_header(), summary.server_timing());
        response.headers_mut().insert(FRESHET_REQUEST_ID, id);
        response.headers_mut().insert(SERVER_TIMING, timing);
        std::mem::forget(self);
    }

    fn report<'a, B>(&self, response: Option<&'a Response<B>>) -> RequestSummary<'a> {
        let Self { outline, node, context } = self;
        let summary = outline.summary(response, context.received_at(), node.host().now());
        outline.report(&summary, node.config().slow_request);
        summary
    }
}

impl Drop for RequestObserver<'_> {
    fn drop(&mut self) {
        self.report::<()>(None);
    }
}
