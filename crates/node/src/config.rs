//! What an operator sets.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_storage::lsm::TableSizes;
use freshet_storage::lsm::compaction::Tiers;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Where clients reach this node.
    pub url: String,
    /// Where its peers do.
    pub peer_address: String,
    /// What the database knows the bucket by. It is the same on all nodes, and differs for a copy.
    pub bucket_name: String,
    pub weight: u16,
    /// The number of threads that serve requests.
    pub threads: usize,
    /// What the shares in [`crate::memory`] divide: `--memory`, less what the process needs anyway.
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
    pub sizes: TableSizes,
    pub merge_fan_in: usize,
    pub lowest_tier_bytes: u64,
    /// In commands.
    pub snapshot_every: u64,
}

impl Default for NodeConfig {
    fn default() -> Self {
        const HOUR: Duration = Duration::from_secs(3600);
        Self {
            url: "http://127.0.0.1:4437".to_owned(),
            peer_address: "127.0.0.1:4439".to_owned(),
            bucket_name: "bucket".to_owned(),
            weight: 1,
            threads: 1,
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
            sizes: TableSizes::default(),
            merge_fan_in: 6,
            lowest_tier_bytes: 256 << 10,
            snapshot_every: 500,
        }
    }
}

impl NodeConfig {
    pub(crate) fn tiers(&self) -> Tiers {
        Tiers {
            fan_in: self.tuning.merge_fan_in,
            lowest_bytes: self.tuning.lowest_tier_bytes,
            reclaim_within: self.reclaim_within,
        }
    }
}
