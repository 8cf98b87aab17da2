//! How many calls a producer may have in flight to one node.
//!
//! A wide window adds no latency while the node keeps up. A narrow one makes more records queue and
//! share a call, which is what a node with a backlog needs. So the width follows the node's latency
//! by additive increase and multiplicative decrease (AIMD), as TCP's congestion window follows loss.

use std::time::Duration;

use super::ProducerConfig;

/// The narrowest window. With a second call in flight, a node has work while one awaits the store.
const MIN_LIMIT: usize = 2;
/// The narrowest window for calls that already carry all the bytes that a call may. A narrower one would not make
/// them cheaper. Their transfer alone can make them slow, which would hold a client to 4 MB/s for each node.
const MIN_LIMIT_FOR_BULK: usize = 8;

pub struct CallWindow {
    /// The calls in flight. A call counts until it is settled, so that its retries hold back new
    /// calls.
    in_flight: usize,
    limit: usize,
    max_limit: usize,
    slow_call: Duration,
}

impl CallWindow {
    pub fn new(config: &ProducerConfig) -> Self {
        let max_limit = config.max_in_flight.max(1);
        Self { in_flight: 0, limit: max_limit, max_limit, slow_call: config.slow_call }
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.limit
    }

    pub fn start_call(&mut self) {
        self.in_flight += 1;
    }

    /// `was_bulk` says that the call was full by its bytes.
    pub fn finish_call(&mut self, took: Duration, was_bulk: bool) {
        self.in_flight -= 1;
        let limit = if took > self.slow_call { self.limit / 2 } else { self.limit + 1 };
        let min_limit = if was_bulk { MIN_LIMIT_FOR_BULK } else { MIN_LIMIT };
        self.limit = limit.max(min_limit).min(self.max_limit);
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::stream::ContentType;

    use super::*;

    /// Fills the window, lets every call take `each`, and returns how many calls there were.
    fn round_trip(window: &mut CallWindow, each: Duration, is_bulk: bool) -> usize {
        while window.has_room() {
            window.start_call();
        }
        let calls = window.in_flight;
        (0..calls).for_each(|_| window.finish_call(each, is_bulk));
        calls
    }

    #[test]
    fn the_window_narrows_at_once_for_a_slow_node_and_reopens_in_a_few_round_trips() {
        let mut window = CallWindow::new(&ProducerConfig::of(ContentType::JSON));
        let latencies_ms = [100, 900, 900, 100, 100, 100, 100, 100, 100];
        let widths =
            latencies_ms.map(|ms| round_trip(&mut window, Duration::from_millis(ms), false));
        assert_eq!(widths, [32, 32, 2, 2, 4, 8, 16, 32, 32]);
    }

    #[test]
    fn slow_calls_of_large_records_keep_several_megabytes_in_flight() {
        let mut window = CallWindow::new(&ProducerConfig::of(ContentType::BINARY));
        let widths = [900; 3].map(|ms| round_trip(&mut window, Duration::from_millis(ms), true));
        assert_eq!(widths, [32, 8, 8]);
    }
}
