//! Metrics of clients' requests: their number, their latency, and the refusals.
//!
//! Each thread counts its own requests, under a lock that only a scrape competes for.

use std::array::from_fn;
use std::sync::LazyLock;
use std::time::Instant;

use freshet_core::stream::{Outcome, Refusal, Shortage};
use parking_lot::{Mutex, MutexGuard};
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{
    HistogramVec, IntCounter, IntCounterVec, register_histogram_vec, register_int_counter,
    register_int_counter_vec,
};
use thread_local::ThreadLocal;

use crate::common::{LATENCY_BUCKETS, VALID_METRIC};

/// The value of the `call` label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Append,
    Create,
    Read,
    Batch,
    Other,
    /// A long-poll or a tail. It lasts as long as its stream is quiet, so it is not timed.
    Live,
}

const KIND_LABELS: [&str; 6] = ["append", "create", "read", "batch", "other", "live"];
const TIMED_KINDS: usize = RequestKind::Live as usize;
const REASONS: [&str; 7] = {
    let [cpu, memory, log, link] = Shortage::ALL;
    ["unavailable", "unknown", "damaged", cpu.name(), memory.name(), log.name(), link.name()]
};

/// Times one request, from the arrival of its headers to the sending of the response's.
pub struct Stopwatch {
    kind: RequestKind,
    started: Option<Instant>,
}

impl Stopwatch {
    pub fn start(kind: RequestKind) -> Self {
        Self { kind, started: (kind != RequestKind::Live).then(Instant::now) }
    }

    pub fn stop(self, status: u16) {
        let mut metrics = TOTALS.for_this_thread();
        metrics.responses(self.kind, status).inc();
        if let Some(started) = self.started {
            metrics.seconds[self.kind as usize].observe(started.elapsed().as_secs_f64());
        }
    }
}

/// Counts a request that was answered without being timed.
pub fn count_response(kind: RequestKind, status: u16) {
    TOTALS.for_this_thread().responses(kind, status).inc();
}

/// Counts a refusal if the cluster is its cause. One that the stream's state calls for, such as
/// `NotFound`, is not counted.
pub fn count_refusal(refusal: &Refusal) {
    let reason = match refusal {
        Refusal::Unavailable | Refusal::StoreFull => 0,
        Refusal::Unknown => 1,
        Refusal::Damaged(_) => 2,
        Refusal::Overloaded(shortage) => 3 + *shortage as usize,
        _ => return,
    };
    TOTALS.for_this_thread().refusals[reason].inc();
}

pub fn count_batch(outcomes: &[Outcome]) {
    TOTALS.for_this_thread().batch_items.inc_by(outcomes.len() as u64);
    outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).for_each(count_refusal);
}

/// Adds every thread's counts to the totals.
pub fn flush() {
    for Padded(metrics) in &TOTALS.per_thread {
        let metrics = metrics.lock();
        metrics.seconds.iter().for_each(LocalHistogram::flush);
        metrics.responses.iter().for_each(|(_, counter)| counter.flush());
        metrics.refusals.iter().for_each(LocalIntCounter::flush);
        metrics.batch_items.flush();
    }
}

static TOTALS: LazyLock<Totals> = LazyLock::new(|| Totals::register().expect(VALID_METRIC));

struct Totals {
    seconds: HistogramVec,
    responses: IntCounterVec,
    refusals: IntCounterVec,
    batch_items: IntCounter,
    per_thread: ThreadLocal<Padded>,
}

/// Keeps the threads' locks on cache lines of their own.
#[repr(align(128))]
struct Padded(Mutex<ThreadMetrics>);

struct ThreadMetrics {
    seconds: [LocalHistogram; TIMED_KINDS],
    /// In the order of first sight. There are a few dozen at most.
    responses: Vec<((RequestKind, u16), LocalIntCounter)>,
    refusals: [LocalIntCounter; REASONS.len()],
    batch_items: LocalIntCounter,
}

impl Totals {
    fn register() -> prometheus::Result<Self> {
        let totals = Self {
            seconds: register_histogram_vec!(
                "freshet_request_duration_seconds",
                "The time from a request's headers to its response, for all but live reads.",
                &["call"],
                LATENCY_BUCKETS.to_vec()
            )?,
            responses: register_int_counter_vec!(
                "freshet_requests_total",
                "Requests that were answered on the clients' port.",
                &["call", "status"]
            )?,
            refusals: register_int_counter_vec!(
                "freshet_refusals_total",
                "Requests, and items of batches, that the cluster could not serve.",
                &["reason"]
            )?,
            batch_items: register_int_counter!(
                "freshet_batch_items_total",
                "Items that came in batch calls."
            )?,
            per_thread: ThreadLocal::new(),
        };
        // Registers the counters at zero: an alert sees a counter's first rise only if it has seen
        // the zero.
        drop(totals.for_this_thread());
        Ok(totals)
    }

    fn for_this_thread(&self) -> MutexGuard<'_, ThreadMetrics> {
        let fresh = || ThreadMetrics {
            seconds: from_fn(|kind| self.seconds.with_label_values(&[KIND_LABELS[kind]]).local()),
            responses: Vec::new(),
            refusals: REASONS.map(|reason| self.refusals.with_label_values(&[reason]).local()),
            batch_items: self.batch_items.local(),
        };
        self.per_thread.get_or(|| Padded(Mutex::new(fresh()))).0.lock()
    }
}

impl ThreadMetrics {
    fn responses(&mut self, kind: RequestKind, status: u16) -> &LocalIntCounter {
        let known = self.responses.iter().position(|(key, _)| *key == (kind, status));
        let at = known.unwrap_or_else(|| {
            let labels = [KIND_LABELS[kind as usize], &status.to_string()];
            let counter = TOTALS.responses.with_label_values(&labels).local();
            self.responses.push(((kind, status), counter));
            self.responses.len() - 1
        });
        &self.responses[at].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_request_is_lost_or_counted_twice_while_scrapes_go_on() {
        let serve = || (0..50_000).for_each(|_| Stopwatch::start(RequestKind::Append).stop(204));
        let threads: Vec<_> = (0..4).map(|_| std::thread::spawn(serve)).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            flush();
        }
        let text = crate::scrape(None);
        assert!(text.contains("freshet_requests_total{call=\"append\",status=\"204\"} 200000\n"));
        assert!(text.contains("freshet_request_duration_seconds_count{call=\"append\"} 200000\n"));
    }
}
