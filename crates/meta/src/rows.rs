//! The arguments and results of the [`Database`](crate::Database)'s methods.

use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{
    BatchNo, Generation, HashRange, LogPosition, NameHash, NodeEpoch, ObjectId, Timestamp,
};

use crate::{Incarnation, Pairing};

/// The result of a conditional write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// The change is durable. Its command, if it has one, is at or before this position.
    Done(LogPosition),
    /// The write's precondition does not hold, so nothing changed.
    Refused,
    /// The database lacks changes that the caller has seen, so nothing changed.
    Behind,
}

/// What a node needs to bring its cluster map up to date.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatchUp {
    pub incarnation: Incarnation,
    /// The position of the last command in the log.
    pub end: LogPosition,
    /// The fingerprint of the command log up to `end`.
    pub fingerprint: Fingerprint,
    /// The generation of the database's claim on its bucket.
    pub generation: Generation,
    /// An encoded cluster map to start from, if the caller is too far behind for commands alone.
    pub snapshot: Option<Bytes>,
    /// In order and without gaps, up to `end`.
    pub commands: Vec<Bytes>,
}

/// One atomic change to the manifests by one node epoch: a checkpoint, a compaction, a split or a
/// release.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub node: NodeEpoch,
    /// 1 for the epoch's first commit.
    pub number: u64,
    /// The epoch's new [`EpochRow::trim`].
    pub trim: BatchNo,
    /// The epoch's new [`EpochRow::floor`].
    pub floor: u64,
    /// The rows to remove. No key is both removed and added.
    pub remove: Vec<TableKey>,
    /// The rows to add. Each replaces any row that has its key.
    pub add: Vec<TableRow>,
    /// A command to append in the same transaction.
    pub command: Option<Bytes>,
}

/// The description of one sorted table of one shard. A shard's rows are its manifest, and an
/// object's rows are the references that keep it from garbage collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableRow {
    pub key: TableKey,
    pub table: Bytes,
}

/// The shard that a table belongs to, and the object that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableKey {
    pub shard: NameHash,
    pub object: ObjectId,
}

impl TableKey {
    /// The key of a row that holds no table, but [an outage](freshet_core::stream::ShardOutage) of the shard with this
    /// range. Its `shard` is the range's last hash, so that no manifest has the row. Its object is of no node epoch.
    pub fn of_outage(range: HashRange, start: Timestamp) -> Self {
        Self { shard: range.last, object: ObjectId { node: NodeEpoch(0), serial: start.0 } }
    }

    pub fn is_of_outage(&self) -> bool {
        self.object.node == NodeEpoch(0)
    }
}

/// Which rows a [`MetadataSnapshot`] is to include.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// This epoch's row, and the manifests of these shards.
    Shards(NodeEpoch, Vec<NameHash>),
    /// This epoch's row, and the references to these objects.
    Objects(NodeEpoch, Vec<ObjectId>),
    /// Every epoch, and the references to these objects.
    References(Vec<ObjectId>),
    /// Every epoch, and no tables.
    Epochs,
    /// Every epoch and every table, but no outages. It grows with the bytes stored, so it is only for tests.
    Everything,
}

impl Wanted {
    /// The most shards whose manifests one statement should read. A shard is split before its own is large.
    pub const SHARDS_PER_STATEMENT: usize = 32;
}

/// A consistent view of the database at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MetadataSnapshot {
    pub incarnation: Incarnation,
    pub pairing: Pairing,
    pub end: LogPosition,
    /// The fingerprint of the command log up to `end`.
    pub fingerprint: Fingerprint,
    /// In the order of their epochs.
    pub epochs: Vec<EpochRow>,
    /// In no particular order.
    pub tables: Vec<TableRow>,
}

/// The database's record of one node epoch that is not finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochRow {
    pub node: NodeEpoch,
    /// If the epoch is sealed, the command log's fingerprint just after the seal. It settles which
    /// shards the epoch had.
    pub seal: Option<Fingerprint>,
    /// How many commits the epoch has made.
    pub commits: u64,
    /// Every WAL batch before this one is in a committed checkpoint.
    pub trim: BatchNo,
    /// No future commit of this epoch adds an unreferenced object with a lower serial. So the
    /// garbage collector may delete such objects.
    pub floor: u64,
}

/// An encoded cluster map, which replaces the commands that led to it, as a snapshot does in Raft.
#[derive(Clone, Debug)]
pub struct MapSnapshot {
    pub at: LogPosition,
    /// The fingerprint at `at`. A log that was restored from a backup may have reached that
    /// position by other commands, and must not be given a map that reflects the commits that it
    /// lost.
    pub fingerprint: Fingerprint,
    pub map: Bytes,
    /// The commands up to and including this one can go. It is at most `at`.
    pub drop_through: LogPosition,
}

/// All that a database holds once it has been rebuilt from its bucket.
#[derive(Clone, Debug)]
pub struct Rebuilt {
    pub identity: Bytes,
    pub pairing: Pairing,
    /// The command log is empty, and goes on after this position, with the default fingerprint.
    pub position: LogPosition,
    /// The encoded cluster map at `position`.
    pub map: Bytes,
    pub tables: Vec<TableRow>,
}

/// A node's latest heartbeat, with its report still encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeartbeatRow {
    pub node: NodeEpoch,
    /// The heartbeat's age by the database's clock. If that clock has gone back, the distance into
    /// the future counts as age, or else a dead node would seem alive until the clock had caught
    /// up.
    pub age: Duration,
    pub report: Bytes,
}

impl Commit {
    /// The outcome to return instead of applying this commit, if it is not the epoch's next.
    pub(crate) fn early_outcome(
        &self,
        row: Option<&EpochRow>,
        end: LogPosition,
    ) -> Option<WriteOutcome> {
        match row {
            Some(row) if !row.is_sealed() => match self.number.checked_sub(row.commits) {
                None => Some(WriteOutcome::Refused),
                Some(0) => Some(WriteOutcome::Done(end)),
                Some(1) => None,
                Some(_) => Some(WriteOutcome::Behind),
            },
            _ => Some(WriteOutcome::Refused),
        }
    }
}

impl EpochRow {
    pub fn is_sealed(&self) -> bool {
        self.seal.is_some()
    }

    /// The outcome to return instead of finishing this epoch, if its current `row` differs from
    /// `self`. A sealed row changes only if the database was restored and the epoch sealed again.
    pub(crate) fn early_outcome(&self, row: Option<&Self>) -> Option<WriteOutcome> {
        match row.filter(|row| row.is_sealed()) {
            Some(row) => (row != self).then_some(WriteOutcome::Behind),
            None => Some(WriteOutcome::Refused),
        }
    }
}

impl MetadataSnapshot {
    /// The generation of the database's latest claim on its bucket.
    pub fn generation(&self) -> Generation {
        self.pairing.claim.generation
    }

    /// Whether the latest claim was made for this incarnation of the database, which has therefore
    /// been checked against the bucket's progress markers.
    pub fn has_claim(&self) -> bool {
        self.pairing.has_bucket() && self.pairing.claim.incarnation == self.incarnation
    }

    pub fn epoch(&self, node: NodeEpoch) -> Option<&EpochRow> {
        self.epochs.binary_search_by_key(&node, |row| row.node).ok().map(|at| &self.epochs[at])
    }
}
