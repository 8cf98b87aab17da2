//! A node's Prometheus metrics: its clients' requests, its own requests to the store, and its
//! current state. No label has more values as streams, shards or nodes are added, but for that of
//! groups, which has a bound.
//!
//! The metrics belong to the process, as a scrape does. The `node` crate does not depend on them.

mod common;
mod kind;
mod listener;
mod recent;
mod requests;
mod state;
mod store;

use freshet_node::Node;
use prometheus::TextEncoder;

use crate::common::VALID_METRIC;

pub use common::LATENCY_BUCKETS;
pub use kind::RequestKind;
pub use listener::{count_eviction, count_token_cache_miss};
pub use prometheus::TEXT_FORMAT as MEDIA_TYPE;
pub use recent::LatencyWindow;
pub use requests::{count_batch, count_refusal, count_response};
pub use store::Metered;

/// Every metric, as text. There are fewer until the node has joined.
pub fn scrape(node: Option<&Node>) -> String {
    requests::flush();
    let mut families = prometheus::gather();
    families.extend(state::of(node).gather());
    TextEncoder.encode_to_string(&families).expect(VALID_METRIC)
}
