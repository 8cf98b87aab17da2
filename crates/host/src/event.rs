//! The paths through a node that are rare, or worth counting. Operators watch them, and the
//! simulation fails if it never reaches one.

use heck::ToSnakeCase;

macro_rules! events {
    ($($(#[$doc:meta])* $event:ident,)*) => {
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
    /// A batch became durable through an object other than its own.
    BatchCarried,
    /// A batch was cut only to carry an overdue one.
    BatchHedged,
    WindowFull,
    /// "Already exists" turned out to be the writer's own earlier attempt.
    SlotFoundOwn,
    /// It turned out to be a torn upload, or a damaged one.
    SlotFoundSpoiled,
    SlotFoundFenced,
    /// A fence lost to data that the sealer had not seen.
    FenceLost,
    /// The durable prefix moved while a sealer was fencing.
    FencedAgain,
    /// A peer was silent on its link or in the database, and so was asked whether it is alive.
    PeerProbed,
    SealedDead,
    SealedSilent,
    SealedStalled,
    SealedIsolated,
    RecoveryFinished,
    /// Another node finished the same recovery first.
    RecoveryOvertaken,
    Rejoined,
    /// The database is new or has restarted, or a copy of it has tried to take the bucket.
    BucketClaimed,
    CommitSentAgain,
    Checkpointed,
    Compacted,
    /// The shard moved or split while its runs were being merged.
    CompactionAbandoned,
    StreamObjectWritten,
    StreamObjectsJoined,
    ShardAdopted,
    ShardReleased,
    ShardSplit,
    SnapshotSaved,
    SnapshotLoaded,
    OrphanCollected,
    StreamLoaded,
    StreamEvicted,
    StreamExpired,
    /// A producer's row was read from the runs, for an append that had to wait for it.
    ProducerLoaded,
    /// A generation of one stream's producer rows left memory.
    ProducersEvicted,
    /// A read began before a fork point.
    InheritedRead,
    /// A source was told that a fork of it is gone, or will never be born.
    ForkRefDropped,
    /// An object was merged away under a reader.
    ReadReloaded,
    GetHedged,
    /// Nearly all requests of some priority class were late, so fewer go to the store at once.
    StoreCongested,
    ChecksumFailed,
    AppendWaited,
    CallHeld,
    CallSentAgain,
    /// An append that its owner never answered was found in that owner's log.
    AppendFoundInLog,
    /// A change was found not to be there.
    ChangeAbsentFromLog,
    OutcomeUnknown,
    /// The database was slow, so ownership was confirmed through the write-ahead log.
    ReadBarrierPassedByBatch,
    /// The database could not be reached, so the cluster map came from a peer.
    MapFromPeer,
    ReaderLagged,
    /// An owner had no room for a call, or a request was refused for want of processor time.
    Overloaded,
}
