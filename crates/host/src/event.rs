//! Counters of the code paths that are rare, or worth watching. Operators see them as metrics, and
//! the simulation uses them as coverage checks: it fails if one is never reached.

use heck::ToSnakeCase;

macro_rules! events {
    ($($(#[$doc:meta])* $event:ident,)*) => {
        /// Something that happened on a node, and is counted.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Event {
            $($(#[$doc])* $event,)*
        }

        impl Event {
            pub const ALL: &[Self] = &[$(Self::$event,)*];
        }
    };
}

impl Event {
    /// The event's label in metrics. A label never changes, even if its variant is renamed.
    pub fn name(self) -> String {
        match self {
            Self::Compacted => "merged".into(),
            Self::CompactionAbandoned => "merge_abandoned".into(),
            Self::ForkRefDropped => "anchor_dropped".into(),
            Self::ReadBarrierPassedByBatch => "confirmed_by_batch".into(),
            _ => format!("{self:?}").to_snake_case(),
        }
    }
}

events! {
    /// A WAL batch became durable because a later slot carried it.
    BatchCarried,
    /// A WAL batch was cut only to carry an overdue one.
    BatchHedged,
    /// The WAL writer had to wait, because its whole window of slots was in flight.
    WindowFull,
    /// A write found its WAL slot taken, by the writer's own earlier attempt.
    SlotFoundOwn,
    /// A write found its WAL slot taken, by a torn or damaged upload.
    SlotFoundSpoiled,
    /// A write found its WAL slot taken, by a fence.
    SlotFoundFenced,
    /// A log bucket was found to have been emptied, and was left out of a WAL's majorities.
    LogBucketLost,
    /// A recovery tried to fence a slot, and found a batch there that it had not seen.
    FenceLost,
    /// The durable prefix advanced while a recovery was fencing, so more slots had to be fenced.
    FencedAgain,
    /// A peer was probed, because it was silent on its link or in the database.
    PeerProbed,
    SealedDead,
    SealedSilent,
    SealedStalled,
    SealedIsolated,
    RecoveryFinished,
    /// Another node finished the same recovery first.
    RecoveryOvertaken,
    /// The node was sealed, and joined again under a new epoch.
    Rejoined,
    /// A change feed read a page from the runs, because it was behind the WAL in memory.
    FeedScanned,
    /// The node claimed the bucket for its database, because that is new or has restarted, or
    /// because a copy of it tried to take the bucket.
    BucketClaimed,
    CommitSentAgain,
    Checkpointed,
    Compacted,
    /// A compaction was abandoned, because its shard moved or split.
    CompactionAbandoned,
    StreamObjectWritten,
    /// A compaction combined several small stream objects.
    StreamObjectsJoined,
    PackWritten,
    /// A compaction copied the live blocks out of a pack.
    PackRewritten,
    /// A read found its records in the cached history of its stream.
    HistoryRead,
    ShardAdopted,
    ShardReleased,
    ShardSplit,
    SnapshotSaved,
    SnapshotLoaded,
    /// The garbage collector deleted an object that nothing refers to.
    OrphanCollected,
    /// A cold stream's head was read from the runs.
    StreamLoaded,
    /// A head was fetched for a call that waited for its shard to be adopted.
    HeadPrefetched,
    StreamEvicted,
    StreamExpired,
    /// A producer's row was read from the runs, for an append that had to wait for it.
    ProducerLoaded,
    /// A generation of one stream's producer rows left memory.
    ProducersEvicted,
    /// A read of a fork needed records from its source.
    InheritedRead,
    /// A source dropped the reference of a fork that is gone, or will never be created.
    ForkRefDropped,
    /// A read started again, because compaction had replaced an object that it needed.
    ReadReloaded,
    GetHedged,
    /// Nearly all requests of some priority class were late, so fewer go to the store at once.
    StoreCongested,
    ChecksumFailed,
    /// An append went into the reorder buffer, to wait for its producer's previous append.
    AppendWaited,
    /// A relay held a call back, because it could not be sent to an owner yet.
    CallHeld,
    CallSentAgain,
    /// An in-doubt append was found in its failed owner's WAL, so it had taken effect.
    AppendFoundInLog,
    /// An in-doubt change was not in its failed owner's WAL, so it had not taken effect.
    ChangeAbsentFromLog,
    OutcomeUnknown,
    /// The database was slow, so a read barrier confirmed ownership with a WAL write instead.
    ReadBarrierPassedByBatch,
    /// The database could not be reached, so the cluster map came from a peer.
    MapFromPeer,
    /// A live reader fell too far behind for its buffer.
    ReaderLagged,
    /// An owner had no room for a call, or a request was refused for want of processor time.
    Overloaded,
}
