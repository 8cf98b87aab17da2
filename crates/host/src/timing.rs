//! Every timer of this crate.

use std::ops::Range;
use std::time::Duration;

/// The unit of [`Backoff`](crate::Backoff)'s waits, which are 0, 1, 3, 7, ... times this. It is about
/// the time of a fast request, so that a brief failure costs little.
pub const BACKOFF_STEP: Duration = Duration::from_millis(10);

/// The longest wait between two attempts, before jitter. It is short, so that a node notices the end
/// of an outage before the failure detector suspects the node of a stall.
pub const MAX_BACKOFF: Duration = Duration::from_millis(200);

/// The lengths of the sleeper's naps. A hundred of them fit into the time in which a writer is found to be late.
pub const SLEEPER_NAP: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(45);

/// A later wake-up counts as this late, so that one pause of the process does not pass for a bad machine.
pub const LONGEST_COUNTED_WAKE_DELAY: Duration = Duration::from_millis(30);

// Jitter adds up to a half.
const _: () = assert!(
    MAX_BACKOFF.as_millis() * 3 / 2 < freshet_core::timing::STORE_STALL_TIMEOUT.as_millis()
);

/// The time over which the [runner](crate::consolidation) measures its load. A surge is spread within half of it.
pub const LIGHT_LOAD_WINDOW: Duration = Duration::from_millis(100);

/// Once the runner has worked for this long without a break, the tasks that are woken go to other threads.
pub const LONGEST_SHARED_RUN: Duration = Duration::from_millis(3);

/// For how long the load must have been light before the runner takes the tasks back.
pub const STAY_SPREAD_FOR: Duration = Duration::from_millis(500);
