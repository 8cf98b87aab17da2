//! The latencies of the last few seconds, which heartbeats take to every node's console.

use std::collections::VecDeque;

use freshet_core::cluster::RecentLatencies;
use prometheus::Histogram;
use prometheus::core::Metric;

use crate::common::LATENCY_BUCKETS;
use crate::kind::RequestKind;
use crate::{requests, store};

/// How many of the intervals between samples a window covers.
const INTERVALS: usize = 5;

/// The count in each bucket alone. The last bucket has no bound.
type BucketCounts = [u64; LATENCY_BUCKETS.len() + 1];

/// The latest samples of two histograms.
#[derive(Default)]
pub struct LatencyWindow(VecDeque<[BucketCounts; 2]>);

impl LatencyWindow {
    /// Takes a sample, and returns what has been observed since the oldest.
    pub fn advance(&mut self) -> RecentLatencies {
        requests::flush();
        let writes = [RequestKind::Append, RequestKind::Batch].map(requests::latencies_of);
        let latest = [counts_of(&writes), counts_of(&[store::wal_put_latencies()])];
        if self.0.len() > INTERVALS {
            self.0.pop_front();
        }
        self.0.push_back(latest);
        let [writes, wal_puts] = [0, 1].map(|index| rise(&self.0[0][index], &latest[index]));
        RecentLatencies { writes, wal_puts }
    }
}

fn counts_of(histograms: &[Histogram]) -> BucketCounts {
    let mut counts = BucketCounts::default();
    for metric in histograms.iter().map(Metric::metric) {
        let histogram = metric.get_histogram();
        let bounded = histogram.get_bucket().iter().map(|bucket| bucket.cumulative_count());
        let mut below = 0;
        for (count, up_to) in counts.iter_mut().zip(bounded.chain([histogram.get_sample_count()])) {
            *count += up_to - std::mem::replace(&mut below, up_to);
        }
    }
    counts
}

fn rise(from: &BucketCounts, to: &BucketCounts) -> Vec<u64> {
    let mut counts = Vec::from_iter(to.iter().zip(from).map(|(to, from)| to - from));
    while counts.pop_if(|count| *count == 0).is_some() {}
    counts
}
