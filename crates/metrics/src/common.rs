//! Constants that all metrics share.

/// The bounds of the latency histograms, in seconds. They are densest around a store's usual
/// latency, and include the promised limits of 2 and 10.
pub const LATENCY_BUCKETS: [f64; 18] = [
    0.002, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.175, 0.2, 0.25, 0.3, 0.5, 1.0, 2.0,
    5.0, 10.0,
];

/// Why registering a metric cannot fail.
pub const VALID_METRIC: &str = "each metric has a valid name of its own";
