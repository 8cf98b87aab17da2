//! What the target's load is made of. Every quantity is for the whole load, over all of its shares.

use std::time::Duration;

use freshet_client::Token;

use super::population::Population;
use crate::Share;

/// An answer has 60 appends on average, a tenth of a second apart.
pub(super) const APPENDS_PER_ANSWER: std::ops::RangeInclusive<u32> = 10..=110;
pub(super) const MICROS_BETWEEN_APPENDS: std::ops::RangeInclusive<u64> = 50_000..=150_000;
/// The time that a model takes to begin. The answer's reader arrives meanwhile.
pub(super) const FIRST_APPEND_AFTER: Duration = Duration::from_millis(500);

/// How often each thing happens, in a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// A history is replayed and appended to, and an answer is created, tailed, written and closed.
    pub turns: f64,
    /// Appends to the devices that are online.
    pub device_appends: f64,
    /// Appends to idle devices, a different one each time.
    pub cold_appends: f64,
    /// Listings of any one user's chats.
    pub listings: f64,
    /// Deletions of idle streams.
    pub deletions: f64,
    /// Creates apart from those of turns.
    pub creates: f64,
    /// Replays apart from those of turns, of a different history each time.
    pub cold_replays: f64,
}

impl Rates {
    /// This part of the target's peak, at which all appends together are 2 million a second.
    pub fn of_target(scale: f64) -> Self {
        Self {
            turns: 30_000.0 * scale,
            device_appends: 162_000.0 * scale,
            cold_appends: 8_000.0 * scale,
            listings: 1_000.0 * scale,
            deletions: 300.0 * scale,
            ..Self::default()
        }
    }
}

/// The description of a load.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub population: Population,
    pub rates: Rates,
    /// Each has a tailer throughout.
    pub online_devices: u64,
    /// The part of the streams and requests that use the protocol's own calls and SSE, at any node.
    /// The rest use batch calls and `/v1/tail`, at the owner.
    pub stock_fraction: f64,
    /// The part of the turns that replay their history.
    pub replay_fraction: f64,
    /// That part rises from nothing during this time, since at first every session is cold.
    pub ramp: Duration,
    /// How long the items of batch calls are gathered.
    pub linger: Duration,
    /// The TTL of nine answers in ten.
    pub ttl: Duration,
    /// The TTL of the others, which are seen to expire.
    pub short_ttl: Duration,
    /// Which of the loads on one population this is. Each wakes and deletes idle streams of its own.
    pub round: Share,
    /// Whether an earlier load may have made the histories longer.
    pub histories_have_grown: bool,
    pub share: Share,
    /// Threads on this machine, each with its own streams and connections.
    pub workers: usize,
    /// The workers take one each, in turn.
    pub tokens: Vec<Token>,
}

impl Traffic {
    pub const TARGET_STREAMS: f64 = 2e9;
    pub const TARGET_HISTORIES: f64 = 1.6e6;
    /// With the answers that are being written, these make 2 million tailers.
    pub const TARGET_ONLINE_DEVICES: f64 = 1.81e6;
}
