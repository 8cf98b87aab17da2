//! The log of slow and refused requests.
//!
//! Each kind of request has a rate of its own for each [`Mishap`], so that a flood of one hides no other.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_metrics::RequestKind;
use opentelemetry::TraceId;

use super::allowance::ReportAllowance;
use super::summary::{Mishap, RequestSummary};
use crate::timing::REQUEST_LOG_INTERVAL;

/// How many lines of one topic are written at once after a quiet time.
const BURST_LINES: u64 = 10;

struct LogTopic {
    lines: ReportAllowance,
    /// The requests since the last line that have not been logged.
    skipped: AtomicU64,
}

impl LogTopic {
    const fn new() -> Self {
        let lines = ReportAllowance::new(REQUEST_LOG_INTERVAL, BURST_LINES);
        Self { lines, skipped: AtomicU64::new(0) }
    }
}

static TOPICS: [[LogTopic; 2]; RequestKind::COUNT] = [const { [const { LogTopic::new() }; _] }; _];

pub fn write(request: &RequestSummary, mishap: Mishap, trace_id: impl FnOnce() -> Option<TraceId>) {
    let topic = &TOPICS[request.kind as usize][mishap as usize];
    if topic.lines.is_spent() {
        topic.skipped.fetch_add(1, Relaxed);
        return;
    }
    topic.lines.take();
    let timing = request.server_timing();
    tracing::warn!(
        target: "freshet_requests",
        id = %request.id,
        call = request.kind.label(),
        status = request.status.map(|status| status.as_u16()),
        reason = request.refusal,
        timing = str::from_utf8(&timing).ok(),
        owner = request.timeline.owner().map(|owner| owner.0),
        stream_hash = request.timeline.stream().map(display),
        trace_id = trace_id().map(display),
        skipped = topic.skipped.swap(0, Relaxed),
        "{}",
        match (mishap, request.status) {
            (Mishap::Refused, _) => "a request has been refused",
            (Mishap::Slow, Some(_)) => "a request was slow",
            (Mishap::Slow, None) => "a client has given up on a slow request",
        }
    );
}
