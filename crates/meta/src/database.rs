//! What Freshet asks of its database.
//!
//! Every method is atomic, sees one snapshot, and takes one round trip: no lock outlives a
//! statement, so a paused node stalls nobody, and no state lives in a session, so any pooler will
//! do. The database stores commands, tables and reports without understanding them.

use std::error::Error;
use std::iter::successors;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{BatchNo, Generation, LogPosition, NameHash, NodeEpoch, ObjectId};

use crate::{Incarnation, Pairing};

/// The call failed. It may have taken effect, or may take effect later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the database did not answer: {0}")]
pub struct Unavailable(pub String);

impl Unavailable {
    /// Drivers keep what is worth knowing in an error's sources.
    pub(crate) fn because(error: impl Error) -> Self {
        let causes = successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    }
}

pub type Answered<T> = Result<T, Unavailable>;

/// Methods that take `seen` are given the last position that the caller has read. If the log ends
/// before that, the database has lost history: they change nothing and say [`WriteOutcome::Behind`].
#[async_trait]
pub trait Database: Send + Sync + 'static {
    /// The cluster's identity, if it has one. Writes nothing, not even the schema.
    async fn identity(&self) -> Answered<Option<Bytes>>;

    /// Makes the schema if need be, and returns the cluster's identity: `fresh`, if it had none.
    async fn identify(&self, fresh: Bytes) -> Answered<Bytes>;

    /// Replaces the pairing, if the present one's claim is of generation `after` and the database is
    /// the incarnation that the new one's claim names. The ledger shows whether it did.
    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()>;

    /// The commands after `after`. If some have been dropped, the snapshot and those after that.
    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp>;

    /// Keeps it and drops the commands, unless there is a later one, or the log had another
    /// fingerprint at that position.
    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()>;

    /// Appends a command that needs no guard.
    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome>;

    /// Appends `command` and starts a node epoch, numbered by the command's position, with a first
    /// heartbeat and an empty report. If an epoch with this `nonce` exists, changes nothing and
    /// returns that epoch's position.
    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome>;

    /// Makes the change if the node's epoch is unsealed and has made exactly `commit.number - 1`
    /// commits. With `commit.number` already made, it is `Done` and changes nothing; with fewer,
    /// `Behind`; with more, `Refused`. Once sealed or finished it is always `Refused`, which
    /// does not say that an earlier attempt failed. Adding a key that exists replaces its table.
    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome>;

    /// Seals the epoch and appends `command`. `Refused` if it is sealed or finished already.
    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome>;

    /// Adds `tables`, appends `command`, and forgets the epoch and its heartbeat. `Refused` unless
    /// the epoch is there and sealed, and `Behind` unless its row is still as given.
    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome>;

    /// Every unfinished epoch, and the tables that `wanted` selects.
    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot>;

    /// Does nothing for an epoch that is finished. It need not survive a crash of the database.
    async fn write_heartbeat(&self, node: NodeEpoch, report: Bytes) -> Answered<()>;

    /// The latest heartbeat of every unfinished epoch.
    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// The change is durable. Its command, if it has one, is at or before this position.
    Done(LogPosition),
    Refused,
    Behind,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatchUp {
    /// The position of the last command in the log.
    pub end: LogPosition,
    /// Of the log up to `end`.
    pub fingerprint: Fingerprint,
    /// Of the database's claim on its bucket.
    pub generation: Generation,
    pub snapshot: Option<Bytes>,
    /// In order and without gaps, up to `end`.
    pub commands: Vec<Bytes>,
}

/// One step of one node epoch: a checkpoint, a merge, a split or a release.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub node: NodeEpoch,
    /// 1 for the epoch's first commit.
    pub number: u64,
    pub trim: BatchNo,
    pub floor: u64,
    /// No key is both removed and added.
    pub remove: Vec<TableKey>,
    /// A row replaces any that has its key.
    pub add: Vec<TableRow>,
    pub command: Option<Bytes>,
}

/// A shard's rows are its manifest, and an object's rows are the references to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableRow {
    pub key: TableKey,
    pub table: Bytes,
}

/// Hashes and serials use all 64 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableKey {
    pub shard: NameHash,
    pub object: ObjectId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// The manifests of these shards, and of their epochs only this one's row.
    Shards(NodeEpoch, Vec<NameHash>),
    /// The references to these objects, and of the epochs only this one's row.
    Objects(NodeEpoch, Vec<ObjectId>),
    /// Every epoch, and no tables.
    Epochs,
    Everything,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MetadataSnapshot {
    pub incarnation: Incarnation,
    pub pairing: Pairing,
    pub end: LogPosition,
    /// Of the log up to `end`.
    pub fingerprint: Fingerprint,
    /// In the order of their epochs.
    pub epochs: Vec<EpochRow>,
    /// In no particular order.
    pub tables: Vec<TableRow>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochRow {
    pub node: NodeEpoch,
    pub sealed: bool,
    /// Of the log up to the seal, which settles what shards the epoch had.
    pub seal_fingerprint: Fingerprint,
    pub commits: u64,
    /// Every batch before this one is in a committed checkpoint.
    pub trim: BatchNo,
    /// No future commit of this epoch adds an object with a lower serial, unless it is referred to
    /// already.
    pub floor: u64,
}

#[derive(Clone, Debug)]
pub struct MapSnapshot {
    pub at: LogPosition,
    /// A restored log may have got as far by other commands, and must not be given a map in which
    /// commits that it has lost took place.
    pub fingerprint: Fingerprint,
    pub map: Bytes,
    /// The commands up to and including this one can go. It is at most `at`.
    pub drop_through: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeartbeatRow {
    pub node: NodeEpoch,
    /// By the database's clock. If that has gone back, a beat from the future counts as that old, or
    /// a node that died before would pass for alive until the clock had caught up.
    pub age: Duration,
    pub report: Bytes,
}

impl Commit {
    /// The answer to give instead of making this commit, if its epoch's row is not ready for it.
    pub(crate) fn early_outcome(
        &self,
        row: Option<&EpochRow>,
        end: LogPosition,
    ) -> Option<WriteOutcome> {
        match row {
            Some(row) if !row.sealed => match self.number.checked_sub(row.commits) {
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
    /// The answer to give instead of finishing this epoch, if its row is not as it was read. A sealed
    /// row never changes, unless it was restored and sealed again.
    pub(crate) fn early_outcome(&self, row: Option<&Self>) -> Option<WriteOutcome> {
        match row.filter(|row| row.sealed) {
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

    /// Whether that claim was made for this very incarnation, which has therefore passed the marks.
    pub fn has_claim(&self) -> bool {
        self.pairing.has_bucket() && self.pairing.claim.incarnation == self.incarnation
    }

    pub fn epoch(&self, node: NodeEpoch) -> Option<&EpochRow> {
        self.epochs.binary_search_by_key(&node, |row| row.node).ok().map(|at| &self.epochs[at])
    }
}
