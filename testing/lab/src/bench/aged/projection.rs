//! What a reduced run used, and what that comes to at full size.

use std::sync::LazyLock;

use freshet_load::{Content, Sizes};
use freshet_node::NodeConfig;
use freshet_storage::lsm::TableSizes;
use serde::{Deserialize, Serialize};

use super::reduction::{DAYS_PER_MONTH, Reduction, TARGET_WRITERS};
use crate::bench::store_meter::{Requests, SECONDS_PER_MONTH};

/// What a compaction fetches in one GET: 8 MiB, shared by 20 inputs.
pub const WINDOW_BYTES: f64 = (8 << 20) as f64 / 20.0;
/// The GETs that the load of a cold stream's head is taken to need: one for each run that knows the
/// stream. They cannot be counted here, where a shard's few directory blocks are all in the cache.
const GETS_PER_LOAD: f64 = 4.0;

/// How many times smaller one stream's records get in a block of their own, with nothing between
/// them. Write amplification is relative to that size.
pub static COMPRESSION: LazyLock<f64> = LazyLock::new(|| {
    let content = Content::new(0, 0, Sizes::Small);
    let raw = Vec::from_iter((0..10_000).flat_map(|number| content.record(number)));
    raw.len() as f64 / zstd::bulk::compress(&raw, 1).expect("it is in memory").len() as f64
});

/// Counts over some days of a reduced run. The WAL's objects are in none of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Before compression.
    pub appended_bytes: f64,
    pub run_record_bytes: f64,
    /// All of the runs' other bytes: heads, extents, filters and indexes.
    pub directory_bytes: f64,
    pub stream_object_bytes: f64,
    /// The requests for stream objects.
    pub streams: Requests,
    pub pack_bytes: f64,
    pub packs: Requests,
    pub run_puts: f64,
    pub run_gets: f64,
    /// The requests for markers and claims, and the listings of runs.
    pub others: Requests,
    pub checkpoints: f64,
    pub compactions: f64,
    pub cold_loads: f64,
}

/// A month at full size.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bill {
    /// Bytes written over compressed bytes appended: for records in runs, for the runs' directories,
    /// for stream objects and packs, and for markers.
    pub amplification: [f64; 4],
    /// For stream objects and packs, for runs, for loads of cold streams, and for the rest.
    pub dollars: [f64; 4],
    pub million_puts: f64,
    pub million_gets: f64,
}

impl Usage {
    /// Scales each count by what it follows. Records follow the bytes appended; directories and stream
    /// objects, the number of streams; compactions, the shards; checkpoints and markers, the writers.
    pub fn project(&self, reduction: Reduction, days: u32) -> Bill {
        let compressed = self.appended_bytes / *COMPRESSION;
        let streams = reduction.stream_factor();
        let shards = reduction.shard_factor();
        let run_bytes =
            self.run_record_bytes * reduction.byte_factor() + self.directory_bytes * streams;
        let tables = run_bytes / TableSizes::default().object_bytes as f64;
        let runs = Requests {
            put: self.checkpoints * TARGET_WRITERS + self.compactions * shards + tables,
            get: self.run_gets * shards + run_bytes / WINDOW_BYTES,
            ..Requests::default()
        };
        // At full size, packs and their listings are full.
        let pack_bytes =
            NodeConfig::default().stream_object_bytes as f64 / f64::from(reduction.shrink);
        let objects = Requests {
            put: self.streams.put + self.pack_bytes / pack_bytes,
            get: self.streams.get + self.packs.get,
            ..self.streams
        };
        let loads = Requests { get: self.cold_loads * GETS_PER_LOAD, ..Requests::default() };
        let requests =
            [objects.times(streams), runs, loads.times(streams), self.others.times(TARGET_WRITERS)];
        let requests = requests.map(|it| it.times(f64::from(DAYS_PER_MONTH) / f64::from(days)));
        let directory_bytes = self.directory_bytes / f64::from(reduction.shrink);
        Bill {
            amplification: [
                self.run_record_bytes,
                directory_bytes,
                self.stream_object_bytes + self.pack_bytes,
                0.0,
            ]
            .map(|bytes| bytes / compressed),
            dollars: requests.map(Requests::dollars),
            million_puts: requests.iter().map(|it| it.put + it.list).sum::<f64>() / 1e6,
            million_gets: requests.iter().map(|it| it.get).sum::<f64>() / 1e6,
        }
    }
}

/// The write amplification of a month's progress markers. Each writer saves its manifests in one for
/// every checkpoint.
pub fn marker_amplification(manifest_bytes: f64, appended_bytes: f64) -> f64 {
    let checkpoints = SECONDS_PER_MONTH / NodeConfig::default().checkpoint_every.as_secs_f64();
    checkpoints * manifest_bytes / (appended_bytes / *COMPRESSION)
}

impl Bill {
    /// This bill plus `factor` times the other.
    pub fn plus(&self, factor: f64, other: &Self) -> Self {
        Self {
            amplification: std::array::from_fn(|at| {
                self.amplification[at] + factor * other.amplification[at]
            }),
            dollars: std::array::from_fn(|at| self.dollars[at] + factor * other.dollars[at]),
            million_puts: self.million_puts + factor * other.million_puts,
            million_gets: self.million_gets + factor * other.million_gets,
        }
    }
}
