//! The limits of each priority class: its window, its concurrency and its request rate.

use super::queue::QueueOrder;
use crate::StorePriority;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const UNLIMITED: u64 = 1 << 50;

/// What a request counts for in a window besides its body, in bytes.
pub(super) const REQUEST_BYTES: u64 = 8 * KIB;

#[derive(Clone, Copy)]
pub(super) struct ClassPolicy {
    /// The window of a class that has not been using more, in bytes.
    pub initial_window: u64,
    /// The least window after a cut, in bytes, so that no class starves.
    pub least_window: u64,
    /// The most requests in flight, each of which takes a connection.
    pub most_requests: usize,
    /// The least rate after a cut, in requests a second.
    pub least_rate: f64,
    /// How many attempts for each accepted one are tolerated before the rate is cut, like K in the
    /// adaptive throttling of Google's SRE book. Classes that somebody waits for tolerate more,
    /// since some stores throttle at random, whatever the rate.
    pub attempts_per_accept: f64,
    /// Whether another class sends as many requests under the same prefix. Each sees half of the
    /// throttling there, and so decides on half as many outcomes.
    pub shares_prefix: bool,
    /// The part of its accepted rate that a cut leaves. The log keeps less, since its requests come in
    /// bursts: a batch, its second object and their blanks.
    pub kept_rate_share: f64,
    pub order: QueueOrder,
}

impl ClassPolicy {
    pub fn of(priority: StorePriority) -> Self {
        use StorePriority::*;
        let (initial_window, least_requests, most_requests, least_rate) = match priority {
            // The log has no window to wait for. Its writer limits what it has in flight.
            // A store that throttles at random drives its rate down to the least. That must still pay for two
            // objects and their blanks within the lag limit: see `journal/bugs/throttled-at-random.md`.
            Log => (UNLIMITED, UNLIMITED / REQUEST_BYTES, usize::MAX, 10.0),
            Recovery => (16 * MIB, 128, 512, 50.0),
            Blank => (MIB, 4, 64, 20.0),
            Load => (8 * MIB, 128, 256, 50.0),
            Warming => (32 * MIB, 128, 256, 50.0),
            Checkpoint => (64 * MIB, 1, 256, 5.0),
            Replay => (32 * MIB, 16, 1024, 20.0),
            Compaction => (MIB, 4, 256, 5.0),
            GarbageCollection => (MIB, 4, 64, 5.0),
        };
        let is_awaited = matches!(priority, Recovery | Load | Warming | Replay);
        Self {
            initial_window,
            least_window: least_requests * REQUEST_BYTES,
            most_requests,
            least_rate,
            attempts_per_accept: if is_awaited { 1.5 } else { 1.1 },
            shares_prefix: matches!(priority, Log | Blank),
            kept_rate_share: if priority == Log { 0.9 } else { 1.0 },
            order: if priority == Log { QueueOrder::NewestFirst } else { QueueOrder::OldestFirst },
        }
    }
}
