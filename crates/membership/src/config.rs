//! A node's settings, and the limits that follow from them.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use freshet_admission::ClientMemory;
use freshet_core::Bodies;
use freshet_storage::RetryingStore;
use freshet_storage::gc::STREAM_OBJECTS_PER_PAGE;
use freshet_storage::lsm::compaction::{PackPolicy, SpillPolicy, Tiers};
use freshet_storage::lsm::{CacheSizes, TableSizes};
use freshet_storage::markers::BucketLineage;
use freshet_storage::wal::WalShape;

use crate::memory::{self, CacheBudget};
use crate::timing::control::{
    DEFAULT_CHECKPOINT_INTERVAL, DEFAULT_FEED_RETENTION, DEFAULT_IDLE_AFTER,
    DEFAULT_RECLAIM_WITHIN, DEFAULT_SLOW_REQUEST, DEFAULT_SWEEP_INTERVAL,
};
use crate::timing::owner::WAL_KEYS_AHEAD;

/// The settings that an operator can change, each with a flag of `freshet serve`.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The name of this build, which the cluster's status shows. It has no flag.
    pub release: String,
    /// The URL at which clients reach this node.
    pub url: String,
    /// The address at which other nodes reach this node.
    pub peer_address: String,
    /// The name by which the database knows the bucket. All nodes share it; a copy has another.
    pub bucket_name: String,
    /// What tells the bucket from a copy of the same name, if the store has such a thing.
    pub bucket_lineage: LazyLineage,
    /// The addresses at which this node reaches the database. A copy of it is at others.
    pub database_addresses: Vec<String>,
    /// Whether to fail, rather than create a cluster, if the database and the bucket are unused.
    pub must_exist: bool,
    /// The URLs of the one or three buckets for this node's WAL. With none, it is in the main store.
    pub log_stores: Vec<String>,
    /// This node's failure domain. Writers are spread over the zones.
    pub zone: String,
    /// This node's share of the cluster's load, relative to other nodes'. With 0 it owns no shards.
    pub weight: u16,
    /// The requests a second that a writer may take before another is added. With `None`, every
    /// node that has weight is a writer.
    pub writer_load: Option<NonZero<u32>>,
    /// The fewest writers, however small the load is. Unlike its flag, this defaults to three, which the tests of
    /// faults need: one to fail, one to take over, and one that must not notice.
    pub min_writers: usize,
    /// The number of threads that serve requests.
    pub threads: usize,
    /// The memory that the node's pools and caches share: `--memory`, less the process's fixed needs.
    pub memory_bytes: usize,
    /// The largest record that this node accepts from its clients.
    pub max_record_bytes: usize,
    /// The batches a second of a WAL that is never idle.
    pub log_puts_per_s: u32,
    /// Whether that rate only sizes the WAL's rings, and the batches [follow the load](freshet_core::cluster::writers::batches_per_s).
    pub log_puts_follow_load: bool,
    /// Whether a WAL in one bucket acknowledges a batch that only one object holds. That saves about one
    /// interval between batches. It is off because a store that forgets one write then loses records
    /// without a report. Turn it on only where the store is trusted never to: see `journal/decisions/wal-rings.md`.
    pub log_single_copy: bool,
    /// A request that takes this long is logged.
    pub slow_request: Duration,
    /// The interval between checkpoints.
    pub checkpoint_every: Duration,
    /// The size at which a compaction moves a stream's records into an object of their own. Records
    /// count once more for each time that they have been rewritten to reclaim space.
    pub stream_object_bytes: usize,
    /// The time within which deleted, trimmed or expired records leave the bucket.
    pub reclaim_within: Duration,
    /// The time for which a deletion can be undone, unless that is [too long](Self::time_to_undelete).
    pub keep_deleted: Duration,
    /// The time for which the names of deleted streams are kept while a change feed is in use.
    pub feed_retention: Duration,
    /// The interval between sweeps of the bucket for orphaned objects.
    pub sweep_every: Duration,
    /// The time after which an unused stream is evicted from memory.
    pub idle_after: Duration,
    pub tuning: Tuning,
}

/// The settings that only a test has reason to change.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The number of WAL slots that may be in flight beyond the durable prefix.
    pub window: u16,
    /// The most bytes of earlier batches, not yet durable, up to which a WAL object carries spare copies.
    pub carry_bytes: usize,
    /// The growth of the WAL that triggers a checkpoint early. It bounds the work of a failover.
    pub checkpoint_bytes: usize,
    /// About the most that one read returns.
    pub chunk_bytes: usize,
    /// About the most of a run's directory that one GET fetches, when many cold streams need it.
    /// Such a GET should take little longer than that of one block.
    pub segment_bytes: usize,
    /// The most producers in a stream's head. The rest have rows of their own.
    pub inline_producers: usize,
    /// The most of those rows that a stream keeps in memory once a checkpoint holds them.
    pub cached_producers: usize,
    pub sizes: TableSizes,
    /// How many runs of one size tier a compaction combines. With 18 or more, a record is merged only
    /// twice between its checkpoint and the rewrite of its shard, at their default intervals.
    pub compaction_fan_in: usize,
    /// The size up to which all runs count as being of the lowest tier.
    pub lowest_tier_bytes: u64,
    /// The size below which a stream's objects are joined. A read fetches 64 blocks at most, so
    /// objects of a 64th of a chunk are large enough.
    pub small_object_bytes: usize,
    /// Whether short streams share packs. `freshet-lab bench aged-chats --no-packs` shows what they cost otherwise.
    pub packs_short_streams: bool,
    /// The number of commands between snapshots of the cluster map.
    pub snapshot_every: u64,
    /// The most run objects that a sweep lists, and asks the database about, at once.
    pub runs_per_sweep_page: usize,
    /// The most stream objects that the sweep of a shard holds at once.
    pub stream_objects_per_sweep_page: usize,
}

type LineageReader = Box<dyn FnOnce() -> Option<BucketLineage> + Send>;

/// A bucket's lineage, which is read at its first use. A new cluster's directory exists only once it has a claim.
#[derive(Clone, Debug)]
pub struct LazyLineage(Arc<LazyLock<Option<BucketLineage>, LineageReader>>);

impl LazyLineage {
    pub fn new(read: impl FnOnce() -> Option<BucketLineage> + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(read))))
    }

    pub fn get(&self) -> Option<BucketLineage> {
        **self.0
    }

    /// The directory's lineage, or else the one that the `bucket` itself shows.
    pub async fn or_of(&self, bucket: &RetryingStore) -> Option<BucketLineage> {
        match self.get() {
            None => BucketLineage::of_first_claim(bucket).await,
            known => known,
        }
    }
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            url: "http://127.0.0.1:4437".to_owned(),
            peer_address: "127.0.0.1:4439".to_owned(),
            bucket_name: "bucket".to_owned(),
            bucket_lineage: LazyLineage::new(|| None),
            database_addresses: Vec::new(),
            must_exist: false,
            log_stores: Vec::new(),
            zone: String::new(),
            weight: 1,
            writer_load: None,
            min_writers: 3,
            threads: 1,
            memory_bytes: 2 << 30,
            max_record_bytes: Bodies::MAX_RECORD_BYTES,
            log_puts_per_s: 50,
            log_puts_follow_load: false,
            log_single_copy: false,
            slow_request: DEFAULT_SLOW_REQUEST,
            checkpoint_every: DEFAULT_CHECKPOINT_INTERVAL,
            stream_object_bytes: 256 << 10,
            reclaim_within: DEFAULT_RECLAIM_WITHIN,
            keep_deleted: DEFAULT_RECLAIM_WITHIN / 2,
            feed_retention: DEFAULT_FEED_RETENTION,
            sweep_every: DEFAULT_SWEEP_INTERVAL,
            idle_after: DEFAULT_IDLE_AFTER,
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
            segment_bytes: 256 << 10,
            inline_producers: 8,
            cached_producers: 256,
            sizes: TableSizes::default(),
            compaction_fan_in: 20,
            lowest_tier_bytes: 256 << 10,
            small_object_bytes: 64 << 10,
            packs_short_streams: true,
            snapshot_every: 500,
            runs_per_sweep_page: 5_000,
            stream_objects_per_sweep_page: STREAM_OBJECTS_PER_PAGE,
        }
    }
}

impl NodeConfig {
    /// The number of writers to place shards on, where the load calls for `wanted`.
    pub fn writers(&self, wanted: usize) -> usize {
        self.writer_load.map_or(usize::MAX, |_| wanted.max(self.min_writers).max(1))
    }

    /// A ring lasts a busy writer for five checkpoint intervals, or for half as long on a store so quick
    /// that each batch gets a second object of its own. A slot waits for up to one interval until its
    /// checkpoint, and for up to another until a marker shows that.
    pub fn wal_shape(&self, buckets: usize) -> WalShape {
        let slots_in =
            |time: Duration| (time.as_secs_f64() * f64::from(self.log_puts_per_s)) as u32;
        let (window, lookahead) = (self.tuning.window, self.wal_lookahead(self.log_puts_per_s));
        let lap = slots_in(self.checkpoint_every.saturating_mul(5)).min(8192).max(lookahead);
        let has_two_objects = buckets == 1 && !self.log_single_copy;
        WalShape { window, ring_size: lookahead + lap, lookahead, buckets, has_two_objects }
    }

    /// For how many slots a writer has keys chosen, while it cuts so many batches a second.
    pub fn wal_lookahead(&self, batches_per_s: u32) -> u32 {
        let batches_per_s = f64::from(batches_per_s.max(self.log_puts_per_s));
        let spare = (WAL_KEYS_AHEAD.as_secs_f64() * batches_per_s) as u32;
        u32::from(self.tuning.window) + spare.clamp(16, 256)
    }

    pub fn tiers(&self) -> Tiers {
        Tiers {
            fan_in: self.tuning.compaction_fan_in,
            checkpoint_bytes: self.sizes().object_bytes as u64,
            lowest_bytes: self.tuning.lowest_tier_bytes,
            reclaim_within: self.reclaim_within,
        }
    }

    /// Half of the time within which deleted records must go is left for finding and dropping them.
    pub fn time_to_undelete(&self) -> Duration {
        self.keep_deleted.min(self.reclaim_within / 2)
    }

    pub fn spill_policy(&self) -> SpillPolicy {
        SpillPolicy {
            stream_object_bytes: self.stream_object_bytes,
            // What is joined must fit in one object, or it would be joined again and again.
            small_object_bytes: self.tuning.small_object_bytes.min(self.sizes().object_bytes / 16),
            rewrite_interval: self.tiers().rewrite_interval(),
            packs: PackPolicy {
                lasting_pack_bytes: self.stream_object_bytes
                    * usize::from(self.tuning.packs_short_streams),
                reclaim_within: self.reclaim_within,
                may_wait: true,
            },
        }
    }

    /// Sets [`Self::memory_bytes`] so that the whole process stays within `process_bytes`.
    pub fn set_process_memory(&mut self, process_bytes: usize) {
        self.memory_bytes = process_bytes - memory::FIXED_BYTES.min(process_bytes / 2);
    }

    fn share(&self, percent: usize) -> usize {
        self.memory_bytes / 100 * percent
    }

    pub fn client_memory(&self) -> ClientMemory {
        let pool = |percent| self.share(percent) + memory::CLIENT_FLOOR_BYTES;
        ClientMemory {
            connections: pool(memory::CONNECTIONS),
            uploads: pool(memory::UPLOADS),
            requests: pool(memory::REQUESTS),
            responses: pool(memory::RESPONSES),
        }
    }

    pub fn token_cache_bytes(&self) -> usize {
        self.share(memory::TOKEN_CACHE) + memory::CLIENT_FLOOR_BYTES
    }

    pub fn cache_budget(&self) -> CacheBudget {
        let capped = self.log_bytes()
            + self.checkpoint_memory_bytes()
            + memory::TABLES_IN_COMPACTION * self.sizes().object_bytes;
        let surplus = self.share(memory::WAL + memory::CHECKPOINT + memory::COMPACTION) - capped;
        CacheBudget { bytes: self.share(memory::CACHES), surplus }
    }

    /// The part of the heads' memory that much-forked streams may take. A small node adds to it.
    pub fn fork_ref_bytes(&self) -> usize {
        let head_bytes = self.cache_budget().usual_limits().heads;
        (head_bytes / 2).max(memory::FORK_REF_FLOOR_BYTES).min(self.memory_bytes / 3)
    }

    pub fn log_bytes(&self) -> usize {
        self.share(memory::WAL).min(1 << 30)
    }

    /// The bytes of WAL in checkpoints that may wait for a commit, before appends are held back. They
    /// take no memory, but a rebuild would have to replay them.
    pub fn uncommitted_bytes(&self) -> usize {
        4 * self.log_bytes()
    }

    pub fn waiting_bytes(&self) -> usize {
        self.share(memory::WAITING_CALLS)
    }

    pub fn update_buffer_bytes(&self) -> usize {
        self.share(memory::UPDATE_BUFFERS)
    }

    pub fn send_buffer_bytes(&self) -> usize {
        self.share(memory::SEND_BUFFERS)
    }

    /// The memory for the messages that other nodes send without asking.
    pub fn link_windows_bytes(&self) -> usize {
        self.share(memory::LINK_WINDOWS)
    }

    /// The memory for the larger messages that are on their way from other nodes.
    pub fn link_room_bytes(&self) -> usize {
        self.share(memory::LINK_ROOM).clamp(memory::LINK_ROOM_FLOOR_BYTES, 1 << 30)
    }

    /// The memory for reading other nodes' WALs. Its floor keeps a failover quick on a tiny node.
    pub fn recovery_bytes(&self) -> usize {
        (self.share(memory::RECOVERY) * 2 / 3).clamp(1 << 20, 1 << 30)
    }

    /// The memory for the runs that are made of those WALs, until they are uploaded. They may
    /// [borrow](CacheBudget::lendable) more.
    pub fn held_run_bytes(&self) -> usize {
        self.share(memory::RECOVERY) / 3
    }

    /// About the most bytes of a sealed node's WAL that a recovery puts into one checkpoint. It
    /// writes several at once, so that a slow upload holds only a part of its memory.
    pub fn batch_range_bytes(&self) -> usize {
        self.tuning.checkpoint_bytes * 3 / 8
    }

    /// The most bytes of this node's own WAL that go into one checkpoint. That also bounds the
    /// checkpoint's memory, since its tables are no larger than its entries.
    pub fn largest_checkpoint_bytes(&self) -> usize {
        (4 * self.tuning.checkpoint_bytes).min(self.share(memory::CHECKPOINT))
    }

    /// The memory for the checkpoints that are being written, of which there are four at most.
    pub fn checkpoint_memory_bytes(&self) -> usize {
        self.share(memory::CHECKPOINT).min(4 * self.largest_checkpoint_bytes())
    }

    /// How many checkpoints of the largest size may be written at once.
    pub fn parallel_checkpoints(&self) -> usize {
        self.checkpoint_memory_bytes() / self.largest_checkpoint_bytes()
    }

    pub fn cache_sizes(&self) -> CacheSizes {
        let limits = self.cache_budget().usual_limits();
        CacheSizes {
            index_bytes: limits.indexes,
            block_bytes: limits.blocks,
            fresh_bytes: self.share(memory::FRESH_CACHE).min(1 << 30),
            reading_bytes: self.share(memory::READS).min(1 << 30),
            window_bytes: (self.sizes().object_bytes / 12).clamp(512, 1 << 20),
        }
    }

    /// About the most that one read returns. It is a small part of the memory, since a chunk is
    /// copied several times between the store and its reader.
    pub fn chunk_bytes(&self) -> usize {
        self.tuning.chunk_bytes.min(self.memory_bytes / 256)
    }

    pub fn sizes(&self) -> TableSizes {
        let most = self.share(memory::COMPACTION) / memory::TABLES_IN_COMPACTION;
        TableSizes { object_bytes: self.tuning.sizes.object_bytes.min(most), ..self.tuning.sizes }
    }
}
