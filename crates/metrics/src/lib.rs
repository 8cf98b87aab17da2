//! What a node tells Prometheus: its clients' [`requests`], its own to the [`store`], and its
//! [`state`] just now. No label grows with the number of streams, shards or nodes.
//!
//! The metrics belong to the process, as a scrape does. The node itself knows nothing of them.

mod listener;
mod requests;
mod state;
mod store;

use freshet_node::Node;
use prometheus::TextEncoder;

pub use listener::{count_eviction, count_token_cache_miss};
pub use prometheus::TEXT_FORMAT as MEDIA_TYPE;
pub use requests::{RequestKind, Stopwatch, count_batch, count_refusal, count_response};
pub use store::Metered;

/// In seconds. They are closest where a store's answers fall, and end at the promised 2 and 10.
const LATENCY_BUCKETS: [f64; 18] = [
    0.002, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.175, 0.2, 0.25, 0.3, 0.5, 1.0, 2.0,
    5.0, 10.0,
];

const VALID_METRIC: &str = "each metric has a valid name of its own";

/// Every metric, as text. There are fewer until the node has joined.
pub fn scrape(node: Option<&Node>) -> String {
    requests::flush();
    let mut families = prometheus::gather();
    families.extend(state::of(node).gather());
    TextEncoder.encode_to_string(&families).expect(VALID_METRIC)
}
