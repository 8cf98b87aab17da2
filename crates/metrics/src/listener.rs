//! Counters of the HTTP listener's own work: checking tokens' signatures, and evicting clients.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

use crate::common::VALID_METRIC;

static CACHE_MISSES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Requests whose token was in no cache, so that its signature had to be checked.";
    register_int_counter!("freshet_token_cache_misses_total", help).expect(VALID_METRIC)
});

static EVICTIONS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help =
        "Connections and requests that were ended to take back their memory, or as an attack.";
    register_int_counter!("freshet_evictions_total", help).expect(VALID_METRIC)
});

pub fn count_eviction() {
    EVICTIONS.inc();
}

pub fn count_token_cache_miss() {
    CACHE_MISSES.inc();
}
