//! How `--memory` is divided. Everything whose size depends on clients, peers or data has a share here.

use freshet_admission::ClientMemory;
use freshet_storage::lsm::{CacheSizes, TableSizes};

use crate::NodeConfig;

/// What the process needs whatever its size: the program, its threads, the admin port,
/// [`CLIENT_FLOOR_BYTES`] five times, and one largest request beyond each limit.
const FIXED_BYTES: usize = 128 << 20;
/// Added to each of the clients' pools and to the token cache, so that a small node can serve a few
/// large requests, and many small clients.
const CLIENT_FLOOR_BYTES: usize = 12 << 20;

/// Declares the shares, in percent, and checks that they add up.
macro_rules! shares {
    ($($(#[$doc:meta])* $name:ident = $percent:expr,)*) => {
        $($(#[$doc])* const $name: usize = $percent;)*
        const _: () = assert!(0 $(+ $name)* == 100, "the shares must add up to --memory");
    };
}

shares! {
    /// Clients' connections and tails.
    CONNECTIONS = 14,
    /// Request bodies, until they have become calls.
    UPLOADS = 4,
    /// Responses that clients have not taken yet, and room for the results of batches.
    RESPONSES = 5,
    /// Requests that wait for their answers, with their calls in the relay.
    REQUESTS = 7,
    /// Calls at the owner that wait for their stream, and reads' answers until a link has sent them.
    WAITING_CALLS = 7,
    /// Records that wait for slow tails.
    INBOXES = 2,
    /// Acknowledgements and updates that wait for slow peers.
    OUTBOXES = 3,
    /// Log entries that are in no checkpoint yet.
    LOG = 12,
    /// The tables of the checkpoint that is being written.
    CHECKPOINT = 5,
    /// The heads of warm streams.
    HEADS = 10,
    /// The cache of runs' filters and indexes.
    INDEX_CACHE = 3,
    /// The cache of runs' blocks.
    BLOCK_CACHE = 5,
    /// The cache of objects that this node has just written.
    FRESH_CACHE = 2,
    /// Blocks that readers are waiting for.
    READS = 3,
    /// Compactions' input windows and output tables.
    COMPACTION = 4,
    /// Other nodes' logs: all recoveries together, and the relay's looks into finished logs.
    RECOVERY = 8,
    /// The cache of verified tokens. It holds more usual ones than [`CONNECTIONS`] holds tails.
    TOKEN_CACHE = 1,
    /// The allocator's overhead, and short-lived copies, such as log objects on their way up.
    SLACK = 5,
}

/// A compaction holds its output table, a copy of it, and three windows of each input. With those of
/// two large compactions and four small ones, that comes to about this many tables.
const TABLES_IN_COMPACTION: usize = 10;

impl NodeConfig {
    /// Keeps the whole process within `process_bytes`.
    pub fn set_process_memory(&mut self, process_bytes: usize) {
        self.memory_bytes = process_bytes - FIXED_BYTES.min(process_bytes / 2);
    }

    fn share(&self, percent: usize) -> usize {
        self.memory_bytes / 100 * percent
    }

    pub(crate) fn client_memory(&self) -> ClientMemory {
        let pool = |percent| self.share(percent) + CLIENT_FLOOR_BYTES;
        ClientMemory {
            connections: pool(CONNECTIONS),
            uploads: pool(UPLOADS),
            requests: pool(REQUESTS),
            responses: pool(RESPONSES),
        }
    }

    pub fn token_cache_bytes(&self) -> usize {
        self.share(TOKEN_CACHE) + CLIENT_FLOOR_BYTES
    }

    pub(crate) fn head_bytes(&self) -> usize {
        self.share(HEADS)
    }

    pub(crate) fn log_bytes(&self) -> usize {
        self.share(LOG).min(1 << 30)
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.share(WAITING_CALLS)
    }

    pub(crate) fn inbox_bytes(&self) -> usize {
        self.share(INBOXES)
    }

    pub(crate) fn outbox_bytes(&self) -> usize {
        self.share(OUTBOXES)
    }

    /// The floor keeps a failover quick on the smallest of budgets.
    pub(crate) fn recovery_bytes(&self) -> usize {
        self.share(RECOVERY).clamp(1 << 20, 1 << 30)
    }

    /// The most log entries that go into one checkpoint, when a backlog is worked off in parts.
    pub(crate) fn batch_range_bytes(&self) -> usize {
        4 * self.tuning.checkpoint_bytes
    }

    /// The same for this node's own log. A checkpoint's tables are no larger than its entries.
    pub(crate) fn largest_checkpoint_bytes(&self) -> usize {
        self.batch_range_bytes().min(self.share(CHECKPOINT))
    }

    pub(crate) fn cache_sizes(&self) -> CacheSizes {
        CacheSizes {
            index_bytes: self.share(INDEX_CACHE),
            block_bytes: self.share(BLOCK_CACHE).min(4 << 30),
            fresh_bytes: self.share(FRESH_CACHE).min(1 << 30),
            reading_bytes: self.share(READS).min(1 << 30),
            window_bytes: (self.sizes().object_bytes / 8).clamp(512, 1 << 20),
        }
    }

    /// A chunk is copied several times between the store and its reader.
    pub(crate) fn chunk_bytes(&self) -> usize {
        self.tuning.chunk_bytes.min(self.memory_bytes / 256)
    }

    pub(crate) fn sizes(&self) -> TableSizes {
        let most = self.share(COMPACTION) / TABLES_IN_COMPACTION;
        TableSizes { object_bytes: self.tuning.sizes.object_bytes.min(most), ..self.tuning.sizes }
    }
}
