//! The priority classes of requests to the store.

/// What a request is for, most important first. When the store is the bottleneck, the later
/// classes make way for the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StorePriority {
    /// This node's own write-ahead log.
    Log,
    /// What a failover or a handoff waits for: WAL recovery, fences, markers and adoption.
    Recovery,
    /// The blanks of the log's new keys, which are made some seconds before an append needs them.
    Blank,
    /// The head of a cold stream, for which a request is waiting.
    Load,
    /// The indexes that a new owner loads ahead of use. They can be hundreds of megabytes, behind which
    /// neither a recovery nor a cold stream should queue.
    Warming,
    Checkpoint,
    /// Records that a reader has asked for.
    Replay,
    Compaction,
    GarbageCollection,
}

impl StorePriority {
    pub(super) const ALL: [Self; 9] = [
        Self::Log,
        Self::Recovery,
        Self::Blank,
        Self::Load,
        Self::Warming,
        Self::Checkpoint,
        Self::Replay,
        Self::Compaction,
        Self::GarbageCollection,
    ];

    /// Whether no client waits for requests of this class.
    pub(super) fn is_background(self) -> bool {
        self >= Self::Compaction
    }

    pub(super) fn holds_up_appends(self) -> bool {
        self <= Self::Warming
    }
}
