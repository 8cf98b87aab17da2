//! What an operator sets, and how the memory budget is divided.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_storage::merge::Tiers;
use freshet_storage::run::{CacheSizes, Sizes};

#[derive(Clone, Debug)]
pub struct Config {
    /// Where clients reach this node.
    pub url: String,
    /// Where its peers do.
    pub peer_address: String,
    pub weight: u16,
    pub memory_bytes: usize,
    /// The largest record that this node accepts from its clients.
    pub max_record_bytes: usize,
    pub log_puts_per_s: u32,
    /// Shared evenly among the nodes that have weight.
    pub cluster_log_puts_per_s: Option<u32>,
    pub checkpoint_every: Duration,
    pub stream_object_bytes: usize,
    pub reclaim_within: Duration,
    pub sweep_every: Duration,
    pub idle_after: Duration,
    pub tuning: Tuning,
}

/// What only a test has reason to change.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub window: u16,
    pub carry_bytes: usize,
    /// With the interval, this bounds the work of a failover.
    pub checkpoint_bytes: usize,
    /// About the most that one read returns.
    pub chunk_bytes: usize,
    /// The most producers in a stream's head. The rest have rows of their own.
    pub inline_producers: usize,
    /// The most of those rows that a stream keeps in memory once a checkpoint holds them.
    pub cached_producers: usize,
    pub sizes: Sizes,
    pub merge_fan_in: usize,
    pub lowest_tier_bytes: u64,
    /// In commands.
    pub snapshot_every: u64,
}

impl Default for Config {
    fn default() -> Self {
        const HOUR: Duration = Duration::from_secs(3600);
        Self {
            url: "http://127.0.0.1:4437".to_owned(),
            peer_address: "127.0.0.1:4439".to_owned(),
            weight: 1,
            memory_bytes: 2 << 30,
            max_record_bytes: Bodies::MAX_RECORD_BYTES,
            log_puts_per_s: 50,
            cluster_log_puts_per_s: None,
            checkpoint_every: Duration::from_secs(5),
            stream_object_bytes: 256 << 10,
            reclaim_within: 24 * HOUR,
            sweep_every: 24 * HOUR,
            idle_after: HOUR,
            tuning: Tuning::default(),
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            window: 32,
            carry_bytes: 2 << 20,
            checkpoint_bytes: 32 << 20,
            chunk_bytes: 4 << 20,
            inline_producers: 8,
            cached_producers: 256,
            sizes: Sizes::default(),
            merge_fan_in: 6,
            lowest_tier_bytes: 256 << 10,
            snapshot_every: 500,
        }
    }
}

/// The shares of the budget, in percent. They come to 74: the rest is for merges, connections and
/// the allocator.
impl Config {
    fn share(&self, percent: usize) -> usize {
        self.memory_bytes / 100 * percent
    }

    pub(crate) fn head_bytes(&self) -> usize {
        self.share(25)
    }

    /// For entries that are in no checkpoint yet.
    pub(crate) fn log_bytes(&self) -> usize {
        self.share(12).min(1 << 30)
    }

    /// For reading other nodes' logs: all recoveries together, and the relay's looks into finished
    /// logs. The floor keeps a failover quick on the smallest of budgets.
    pub(crate) fn recovery_bytes(&self) -> usize {
        self.share(12).clamp(1 << 20, 1 << 30)
    }

    /// For requests that wait: in the relay for their answer, and at the owner for their stream.
    pub(crate) fn waiting_bytes(&self) -> usize {
        self.share(4)
    }

    /// On top of that, in both places, for streams that have been turned away.
    pub(crate) fn reserve_bytes(&self) -> usize {
        self.share(2)
    }

    /// For records that wait for slow readers.
    pub(crate) fn inbox_bytes(&self) -> usize {
        self.share(2)
    }

    pub(crate) fn cache_sizes(&self) -> CacheSizes {
        CacheSizes {
            index_bytes: self.share(6),
            block_bytes: self.share(10).min(4 << 30),
            fresh_bytes: self.share(4).min(1 << 30),
            reading_bytes: self.share(3).min(1 << 30),
            window_bytes: (self.sizes().object_bytes / 8).clamp(512, 1 << 20),
        }
    }

    /// The most log entries that go into one checkpoint, when a backlog is worked off in parts.
    pub(crate) fn stretch_bytes(&self) -> usize {
        4 * self.tuning.checkpoint_bytes
    }

    /// A chunk is copied several times between the store and its reader.
    pub(crate) fn chunk_bytes(&self) -> usize {
        self.tuning.chunk_bytes.min(self.memory_bytes / 256)
    }

    pub(crate) fn sizes(&self) -> Sizes {
        let object_bytes = self.tuning.sizes.object_bytes.min(self.memory_bytes / 256);
        Sizes { object_bytes, ..self.tuning.sizes }
    }

    pub(crate) fn tiers(&self) -> Tiers {
        Tiers {
            fan_in: self.tuning.merge_fan_in,
            lowest_bytes: self.tuning.lowest_tier_bytes,
            reclaim_within: self.reclaim_within,
        }
    }
}
