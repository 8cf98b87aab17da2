//! How `--memory` is divided. Everything whose size depends on clients, peers or data has a share here,
//! which [`NodeConfig`](crate::NodeConfig) turns into a limit in bytes.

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
    /// The heads of warm streams, with their fork references.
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
