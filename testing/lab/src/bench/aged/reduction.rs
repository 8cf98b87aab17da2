//! How far the target load is scaled down, and the node's settings that are scaled with it.

use std::time::Duration;

use freshet_node::{NodeConfig, Tuning};
use freshet_storage::lsm::TableSizes;

pub const TARGET_STREAMS: f64 = 40e6;
/// The writers and the shards that the target load gets.
pub const TARGET_WRITERS: f64 = 10.0;
pub const TARGET_SHARDS: f64 = 128.0;
/// A day, in the seconds of the target's life.
pub const DAY: f64 = 86_400.0;
pub const DAYS_PER_MONTH: u32 = 30;

#[derive(Clone, Copy, Debug)]
pub struct Reduction {
    /// The streams that exist at any time.
    pub streams: u32,
    /// The shards that get streams. The rest stay empty, since the smaller a table is, the more its
    /// fixed costs distort the figures.
    pub shards: u32,
    /// Each stream has this many times fewer records than at full size.
    pub shrink: u32,
    /// How long a day lasts on the nodes' clock.
    pub day: Duration,
    /// The load comes in this many steps a day, and each is followed by a checkpoint.
    pub steps_per_day: u32,
}

impl Reduction {
    /// The target's streams for each one here.
    pub fn stream_factor(self) -> f64 {
        TARGET_STREAMS / f64::from(self.streams)
    }

    /// The target's shards for each one here.
    pub fn shard_factor(self) -> f64 {
        TARGET_SHARDS / f64::from(self.shards)
    }

    /// The target's bytes of records for each one here.
    pub fn byte_factor(self) -> f64 {
        self.stream_factor() * f64::from(self.shrink)
    }

    /// How long so many seconds of the target's life last on the nodes' clock.
    pub fn on_clock(self, seconds: f64) -> Duration {
        self.day.mul_f64(seconds / DAY)
    }

    pub fn step(self) -> Duration {
        self.day / self.steps_per_day
    }

    /// Scales the times by the length of a day, and the sizes that apply to one stream by `shrink`.
    pub fn scale(self, full: &NodeConfig) -> NodeConfig {
        let shrink = self.shrink as usize;
        let time = |full: Duration| self.on_clock(full.as_secs_f64());
        let run_factor = self.byte_factor() / self.shard_factor();
        let Tuning { sizes, chunk_bytes, lowest_tier_bytes, .. } = full.tuning;
        let sizes = TableSizes {
            stream_block_bytes: sizes.stream_block_bytes / shrink,
            object_bytes: sizes.object_bytes / shrink,
            ..sizes
        };
        NodeConfig {
            // With its jitter, the interval is still shorter than a step.
            checkpoint_every: self.step().mul_f64(0.7),
            stream_object_bytes: full.stream_object_bytes / shrink,
            reclaim_within: time(full.reclaim_within),
            sweep_every: time(full.sweep_every),
            idle_after: time(full.idle_after) + self.step(),
            tuning: Tuning {
                sizes,
                chunk_bytes: chunk_bytes / shrink,
                small_object_bytes: full.tuning.small_object_bytes / shrink,
                lowest_tier_bytes: (lowest_tier_bytes as f64 / run_factor).ceil() as u64,
                ..full.tuning.clone()
            },
            ..full.clone()
        }
    }
}
