//! A request as OpenTelemetry's spans: one for the whole, in its caller's trace, and one for each phase.

use std::sync::OnceLock;
use std::time::SystemTime;

use freshet_door::framing::{Head, Name};
use opentelemetry::global::{self, BoxedTracer};
use opentelemetry::propagation::Extractor;
use opentelemetry::trace::{Span, SpanKind, Status, TraceContextExt, Tracer};
use opentelemetry::{Context, KeyValue, TraceId};

use super::allowance::ReportAllowance;
use super::summary::RequestSummary;
use crate::timing::TRACE_INTERVAL;

/// The most that W3C Trace Context asks a server to pass on.
const MAX_HEADER_BYTES: usize = 512;
const HEADER_NAMES: [&str; 2] = ["traceparent", "tracestate"];
const BURST_TRACES: u64 = 100;

static TRACER: OnceLock<BoxedTracer> = OnceLock::new();
/// These bound the traces whatever the sampler and the callers say. The second is for slow and refused requests,
/// which the others must not crowd out.
static ALLOWANCES: [ReportAllowance; 2] =
    [const { ReportAllowance::new(TRACE_INTERVAL, BURST_TRACES) }; _];

/// Turns tracing on for the process.
pub fn export_spans_to(tracer: BoxedTracer) {
    TRACER.get_or_init(|| tracer);
}

/// A request's `traceparent` and `tracestate`, with a line break between them. They are parsed only if the request is
/// traced or logged.
pub struct CallersTrace(Option<Box<str>>);

impl CallersTrace {
    pub fn of(head: &Head) -> Self {
        let text = |name| {
            str::from_utf8(
                head.get(name).filter(|it| it.len() <= MAX_HEADER_BYTES && it.is_ascii())?,
            )
            .ok()
        };
        Self(
            text(Name::Traceparent).map(|parent| {
                [parent, text(Name::Tracestate).unwrap_or_default()].join("\n").into()
            }),
        )
    }

    fn context(&self) -> Context {
        global::get_text_map_propagator(|propagator| propagator.extract(self))
    }

    pub fn id(&self) -> Option<TraceId> {
        Some(self.context().span().span_context().trace_id()).filter(|&id| id != TraceId::INVALID)
    }
}

impl Extractor for CallersTrace {
    fn get(&self, name: &str) -> Option<&str> {
        self.0.as_ref()?.lines().nth(HEADER_NAMES.iter().position(|&it| it == name)?)
    }

    fn keys(&self) -> Vec<&str> {
        HEADER_NAMES.into()
    }
}

/// Exports the request's spans if it is sampled, and then returns their trace's ID.
pub fn export(request: &RequestSummary, caller: &CallersTrace, is_mishap: bool) -> Option<TraceId> {
    let allowance = &ALLOWANCES[usize::from(is_mishap)];
    let tracer = TRACER.get().filter(|_| !allowance.is_spent())?;
    let ended = SystemTime::now();
    let mut start = ended - request.total();
    let whole = tracer.span_builder(request.kind.label()).with_kind(SpanKind::Server);
    let mut whole = whole.with_start_time(start).start_with_context(tracer, &caller.context());
    if !whole.is_recording() {
        return None;
    }
    allowance.take();
    whole.set_attributes(attributes(request));
    if request.status.is_some_and(|status| status.is_server_error()) {
        whole.set_status(Status::error(""));
    }
    let trace_id = whole.span_context().trace_id();
    let parent = Context::new().with_span(whole);
    for (name, took) in request.phases() {
        let phase = tracer.span_builder(name).with_start_time(start);
        start = ended.min(start + took);
        phase.start_with_context(tracer, &parent).end_with_timestamp(start);
    }
    parent.span().end_with_timestamp(ended);
    Some(trace_id)
}

fn attributes(request: &RequestSummary) -> impl Iterator<Item = KeyValue> {
    let RequestSummary { id, status, timeline, .. } = request;
    [
        Some(KeyValue::new("freshet.request_id", id.to_string())),
        status.map(|it| KeyValue::new("http.response.status_code", i64::from(it.as_u16()))),
        request.refusal.map(|it| KeyValue::new("freshet.reason", it.to_owned())),
        timeline.owner().map(|it| KeyValue::new("freshet.owner", it.0 as i64)),
        timeline.stream().map(|it| KeyValue::new("freshet.stream_hash", it.to_string())),
    ]
    .into_iter()
    .flatten()
}
