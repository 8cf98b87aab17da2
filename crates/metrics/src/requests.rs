//! Metrics of clients' requests: their number, their latency, and the refusals.
//!
//! Each thread counts its own requests, under a lock that only a scrape competes for.

use std::sync::LazyLock;
use std::time::Duration;

use freshet_core::stream::{Outcome, Refusal, Shortage};
use parking_lot::{Mutex, MutexGuard};
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{
    Histogram, HistogramVec, IntCounter, IntCounterVec, register_histogram_vec,
    register_int_counter, register_int_counter_vec,
};
use thread_local::ThreadLocal;

use crate::common::{LATENCY_BUCKETS, VALID_METRIC};
use crate::kind::RequestKind;

const REASONS: [&str; 7] = {
    let [cpu, memory, log, link] = Shortage::ALL;
    ["unavailable", "unknown", "damaged", cpu.name(), memory.name(), log.name(), link.name()]
};

/// Counts a response, and the time that its request `took` if that was admitted.
pub fn count_response(kind: RequestKind, status: u16, took: Option<Duration>) {
    let mut metrics = TOTALS.for_this_thread();
    metrics.responses(kind, status).inc();
    if let Some(took) = took.filter(|_| !kind.is_live()) {
        let histogram = || latencies_of(kind).local();
        metrics.seconds[kind as usize].get_or_insert_with(histogram).observe(took.as_secs_f64());
    }
}

/// The histogram of one kind's latencies, as of the last [`flush`].
pub fn latencies_of(kind: RequestKind) -> Histogram {
    TOTALS.seconds.with_label_values(&[kind.label()])
}

/// Counts a refusal if the cluster is its cause. One that the stream's state calls for, such as
/// `NotFound`, is not counted. Returns the `reason` label.
pub fn count_refusal(refusal: &Refusal) -> Option<&'static str> {
    let reason = match refusal {
        Refusal::Unavailable | Refusal::StoreFull => 0,
        Refusal::Unknown => 1,
        Refusal::Damaged(_) => 2,
        Refusal::Overloaded(shortage) => 3 + *shortage as usize,
        _ => return None,
    };
    TOTALS.for_this_thread().refusals[reason].inc();
    Some(REASONS[reason])
}

/// Counts a batch call's items and their refusals. Returns the reason of the last that counted.
pub fn count_batch(outcomes: &[Outcome]) -> Option<&'static str> {
    TOTALS.for_this_thread().batch_items.inc_by(outcomes.len() as u64);
    let refusals = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
    refusals.fold(None, |last, refusal| count_refusal(refusal).or(last))
}

/// Adds every thread's counts to the totals.
pub fn flush() {
    for Padded(metrics) in &TOTALS.per_thread {
        let metrics = metrics.lock();
        metrics.seconds.iter().flatten().for_each(LocalHistogram::flush);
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
    /// A kind has none until its first request, since each histogram is some twenty series.
    seconds: [Option<LocalHistogram>; RequestKind::COUNT],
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
                "The time from a request's arrival to its response, for all but live reads.",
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
            seconds: Default::default(),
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
            let labels = [kind.label(), &status.to_string()];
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
        let serve = || {
            (0..50_000).for_each(|_| count_response(RequestKind::Append, 204, Some(Duration::ZERO)))
        };
        let threads: Vec<_> = (0..4).map(|_| std::thread::spawn(serve)).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            flush();
        }
        let text = crate::scrape(None);
        assert!(text.contains("freshet_requests_total{call=\"append\",status=\"204\"} 200000\n"));
        assert!(text.contains("freshet_request_duration_seconds_count{call=\"append\"} 200000\n"));
    }
}
