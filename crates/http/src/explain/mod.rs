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

use std::ops::Range;
use std::time::Duration;

use freshet_door::framing::{Head, Name};
use freshet_host::Instant;
use freshet_metrics::{RequestKind, count_response};
use freshet_node::{Node, Timeline};

use self::summary::{ReportedId, RequestSummary};
use self::trace::CallersTrace;
pub use self::trace::export_spans_to;
use crate::response::ResponseBuilder;

/// What is kept of a request's headers until it ends.
pub struct RequestOutline {
    kind: RequestKind,
    caller: CallersTrace,
}

impl RequestOutline {
    pub fn of(head: &Head) -> Self {
        Self { kind: kind::of(head), caller: CallersTrace::of(head) }
    }

    /// Explains a request that is answered by its headers alone, and so has no timing.
    pub fn explain_unadmitted(&self, response: &mut ResponseBuilder) {
        count_response(self.kind, response.head().status.as_u16(), None);
        let never = Instant::default();
        let summary = self.report(Some(response), never..never, Timeline::default(), Duration::MAX);
        response.head_mut().text(Name::FreshetRequestId, summary.id.to_ascii());
    }

    /// Explains a request that has lasted for this `span`. It has no `response` if its client has given up.
    pub fn explain(
        &self,
        response: Option<&mut ResponseBuilder>,
        span: Range<Instant>,
        timeline: Timeline,
        node: &Node,
    ) {
        let summary = self.report(response.as_deref(), span, timeline, node.config().slow_request);
        let Some(head) = response.map(ResponseBuilder::head_mut) else { return };
        count_response(self.kind, head.status.as_u16(), Some(summary.total()));
        head.text(Name::FreshetRequestId, summary.id.to_ascii());
        head.text(Name::ServerTiming, summary.server_timing());
    }

    fn report(
        &self,
        response: Option<&ResponseBuilder>,
        span: Range<Instant>,
        timeline: Timeline,
        slow_from: Duration,
    ) -> RequestSummary {
        let summary = RequestSummary {
            id: ReportedId::random(),
            kind: self.kind,
            status: response.map(|it| it.head().status),
            refusal: response.and_then(ResponseBuilder::refusal),
            arrived: span.start,
            ended: span.end,
            timeline,
        };
        let mishap = summary.mishap(slow_from);
        let trace_id = trace::export(&summary, &self.caller, mishap.is_some());
        if let Some(mishap) = mishap {
            log::write(&summary, mishap, || trace_id.or_else(|| self.caller.id()));
        }
        summary
    }
}
