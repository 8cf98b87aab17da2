//! How `--memory` is divided. Everything whose size depends on clients, peers or data has a share here,
//! which [`NodeConfig`](crate::config::NodeConfig) turns into a limit in bytes.

/// The memory that the process needs whatever its size: the program, its threads, the admin port,
/// [`CLIENT_FLOOR_BYTES`] five times, and one largest request beyond each limit.
pub const FIXED_BYTES: usize = 128 << 20;
/// The memory added to each of the clients' pools and to the token cache, so that a small node can
/// serve a few large requests, and many small clients.
pub const CLIENT_FLOOR_BYTES: usize = 12 << 20;
/// The least memory for fork references, most of which a small node takes from [`FIXED_BYTES`]. One stream's
/// can take 6.7 MB, so a tenant can use four such streams at once, and leave room for another tenant's.
pub const FORK_REF_FLOOR_BYTES: usize = 40 << 20;
/// The least room for large messages from other nodes, most of which a small node takes from [`FIXED_BYTES`]. It
/// holds three of the largest appends.
pub const LINK_ROOM_FLOOR_BYTES: usize = 25 << 20;
/// Room for one more of them, which slow links do not get. It comes from [`FIXED_BYTES`] too.
pub const LINK_RESERVE_BYTES: usize = 9 << 20;

/// Declares the shares, in percent, and checks that they add up.
macro_rules! shares {
    ($($(#[$doc:meta])* $name:ident = $percent:expr,)*) => {
        $($(#[$doc])* pub const $name: usize = $percent;)*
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
    /// Calls at the owner that wait for their stream, and large answers until a link has sent them.
    WAITING_CALLS = 7,
    /// Records that wait for slow tails.
    UPDATE_BUFFERS = 2,
    /// Acknowledgements and updates that wait for slow peers.
    SEND_BUFFERS = 3,
    /// Messages that are arriving from other nodes, and are small enough to be sent without asking.
    LINK_WINDOWS = 1,
    /// The larger ones.
    LINK_ROOM = 1,
    /// WAL entries that are in no checkpoint yet.
    WAL = 12,
    /// The tables and stream objects of the checkpoints that are being written.
    CHECKPOINT = 5,
    /// Runs' indexes with their filters, the heads of warm streams with their fork references, and runs' blocks.
    /// [`CacheBudget`] divides it among them.
    CACHES = 18,
    /// The cache of objects that this node has just written.
    FRESH_CACHE = 2,
    /// Blocks that readers are waiting for.
    READS = 3,
    /// Compactions' input windows and output tables.
    COMPACTION = 4,
    /// Other nodes' WALs, as read by recoveries, new owners and the relay, and the runs that are made of them.
    RECOVERY = 8,
    /// The cache of verified tokens. It has room for a typical token for every connection.
    TOKEN_CACHE = 1,
    /// The allocator's overhead, and short-lived copies, such as WAL objects that are being uploaded.
    SLACK = 3,
}

/// The memory of all running compactions, in tables. Each holds its output table, a copy of it, and
/// about two tables' worth of windows on its inputs; two large compactions and four small ones can run at once.
pub const TABLES_IN_COMPACTION: usize = 10;

/// Each compaction passes over all cached blocks, to drop those of its inputs.
const MOST_BLOCK_BYTES: usize = 4 << 30;

/// The bytes of [`CACHES`], which go to indexes, heads and blocks by need.
///
/// Indexes come first. A stream takes a few bytes there, and without them each create fetches a whole index.
/// Of the rest, heads are sure of two thirds and blocks of one. Each may also use what the other leaves.
#[derive(Clone, Copy)]
pub struct CacheBudget {
    pub bytes: usize,
    /// What other shares cannot use on a large node. It goes to the blocks and histories alone. More heads would
    /// lengthen the passes that evict them under the lanes' locks, and more indexes would lengthen a failover.
    pub surplus: usize,
}

/// A number of bytes for each of the three.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheParts {
    pub indexes: usize,
    pub heads: usize,
    pub blocks: usize,
}

impl CacheBudget {
    /// The most that each part may hold, while they hold what is `used`.
    pub fn limits(self, used: CacheParts) -> CacheParts {
        let indexes = self.bytes / 3 * 2;
        let rest = self.bytes - used.indexes.min(indexes);
        let heads = rest - used.blocks.min(rest / 3);
        let blocks = rest - used.heads.min(rest - rest / 3) + self.surplus;
        CacheParts { indexes, heads, blocks: blocks.min(MOST_BLOCK_BYTES) }
    }

    /// The most that a replay's runs may borrow, while the parts hold what is `used`. It is two thirds of the room for blocks.
    pub fn lendable(self, used: CacheParts) -> usize {
        (self.bytes.saturating_sub(used.indexes + used.heads) + self.surplus) / 3 * 2
    }

    /// The [limits](Self::limits) while so much is `lent`. It counts as blocks that cannot be evicted.
    pub fn limits_while_lent(self, used: CacheParts, lent: usize) -> CacheParts {
        let beyond_surplus = lent.saturating_sub(self.surplus);
        let limits = self.limits(CacheParts { blocks: used.blocks + beyond_surplus, ..used });
        let left = self.bytes.saturating_sub(used.indexes.min(limits.indexes) + beyond_surplus);
        let (heads, blocks) = (limits.heads.min(left), limits.blocks.saturating_sub(lent));
        CacheParts { heads, blocks, ..limits }
    }

    /// The limits on a node with many streams, whose heads and blocks both want more than they get. Sizes that
    /// cannot follow the limits, such as that of a read-ahead, go by these. They leave out the surplus.
    pub fn usual_limits(self) -> CacheParts {
        let bytes = self.bytes;
        let used = CacheParts { indexes: bytes / 6, heads: bytes, blocks: bytes };
        Self { bytes, surplus: 0 }.limits(used)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::NodeConfig;

    fn limits([indexes, heads, blocks]: [usize; 3]) -> [usize; 3] {
        let budget = CacheBudget { bytes: 1800, surplus: 0 };
        let limits = budget.limits(CacheParts { indexes, heads, blocks });
        [limits.indexes, limits.heads, limits.blocks]
    }

    #[test]
    fn each_cache_may_use_what_the_others_leave_and_gives_it_back_when_they_grow() {
        assert_eq!(limits([0, 0, 0]), [1200, 1800, 1800]);
        assert_eq!(limits([0, 100, 1700]), [1200, 1200, 1700]);
        assert_eq!(limits([0, 1700, 100]), [1200, 1700, 600]);
        assert_eq!(limits([0, 1700, 1700]), [1200, 1200, 600]);
        assert_eq!(limits([1200, 1200, 600]), [1200, 400, 200]);
    }

    #[test]
    fn a_loan_comes_out_of_the_blocks_and_evicts_no_head() {
        let budget = CacheBudget { bytes: 1800, surplus: 0 };
        let after_loan = |heads, blocks| {
            let used = CacheParts { indexes: 0, heads, blocks };
            let lent = budget.lendable(used);
            let limits = budget.limits_while_lent(used, lent);
            [lent, limits.heads, limits.blocks]
        };
        assert_eq!(after_loan(0, 0), [1200, 600, 600]);
        assert_eq!(after_loan(1200, 600), [400, 1200, 200]);
    }

    #[test]
    fn full_caches_take_what_the_capped_shares_leave_and_no_more() {
        for mib in [128, 1 << 10, 4 << 10, 8 << 10, 16 << 10, 256 << 10] {
            let config = NodeConfig { memory_bytes: mib << 20, ..NodeConfig::default() };
            let [indexes, heads, blocks] = [usize::MAX; 3];
            let caches = config.cache_budget().limits(CacheParts { indexes, heads, blocks });
            let capped = config.log_bytes()
                + config.checkpoint_memory_bytes()
                + TABLES_IN_COMPACTION * config.sizes().object_bytes;
            let shares = config.memory_bytes / 100 * (CACHES + WAL + CHECKPOINT + COMPACTION);
            let taken = caches.indexes + caches.heads + caches.blocks + capped;
            assert!(taken <= shares, "{mib} MiB");
            assert!(taken == shares || caches.blocks == MOST_BLOCK_BYTES, "{mib} MiB");
        }
    }
}
