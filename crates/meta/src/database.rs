//! The interface to the metadata database.
//!
//! Every method is atomic, sees one snapshot, and takes one round trip. No lock outlives a
//! statement, so a paused node blocks no other. No state lives in a session, so any connection
//! pooler works. Commands, table descriptions and reports are opaque bytes to the database.

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};

use crate::rows::*;
use crate::{Answered, DatabaseLineage, Pairing};

/// A metadata database.
///
/// The argument `seen` is the last position of the command log that the caller has read. If the log
/// ends before that, the database has lost history, as after a restore from a backup. The method
/// then changes nothing, and returns [`WriteOutcome::Behind`].
#[async_trait]
pub trait Database: Send + Sync + 'static {
    /// The cluster's identity, if it has one. Writes no row and creates no schema, but completes the
    /// schema of an earlier release.
    async fn identity(&self) -> Answered<Option<Bytes>>;

    /// Creates the schema if need be, and returns the cluster's identity. If there was none,
    /// `fresh` becomes the identity.
    async fn identify(&self, fresh: Bytes) -> Answered<Bytes>;

    /// Replaces the pairing by compare-and-set: only if the current claim is of generation `after`,
    /// and the database is the incarnation that the new claim names. Read a [`MetadataSnapshot`] to
    /// learn whether it was replaced.
    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()>;

    /// Replaces all that the database holds, unless its log has reached `rebuilt.position`. So an
    /// attempt that lands late changes nothing. The schema must have been created.
    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()>;

    /// The commands after `after`. If some of them have been dropped, the map's snapshot and the
    /// commands after that. A primary that its synchronous standby has replaced gives no answer, so
    /// a node may take an answer without news for proof that it has not been sealed.
    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp>;

    /// Stores a snapshot of the cluster map, and drops old commands. Does nothing if there is a
    /// later snapshot, or if the log had a different fingerprint at the snapshot's position.
    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()>;

    /// If the log ends at `from`, makes it end at the later position `to`, and replaces its commands by this snapshot
    /// of the map. The fingerprint, the epochs and the tables stay as they are.
    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()>;

    /// Appends a command that has no precondition in the database.
    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome>;

    /// Appends `command` and starts a node epoch, numbered by the command's position, with a first
    /// heartbeat and an empty report. If an epoch with this `nonce` exists, changes nothing and
    /// returns that epoch's position.
    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome>;

    /// Applies the commit if the node's epoch is unsealed and has made exactly `commit.number - 1`
    /// commits. The number makes a retry safe. The outcome is:
    ///
    /// - `Done`, also if commit `commit.number` had already been made, and then nothing changes;
    /// - `Behind`, if earlier commits of the epoch are missing;
    /// - `Refused`, if later commits have been made, or the epoch is sealed or finished. This does
    ///   not say that an earlier attempt at the same commit failed.
    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome>;

    /// Seals the epoch and appends `command`. `Refused` if it is sealed or finished already.
    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome>;

    /// Ends a recovery: adds `tables`, appends `command`, and deletes the epoch and its heartbeat.
    /// It is `Refused` unless the epoch is there and sealed, and `Behind` unless its row still
    /// equals `epoch`.
    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome>;

    /// A consistent read of the epochs and the tables that `wanted` selects.
    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot>;

    /// Replaces the node's heartbeat, unless its epoch is finished. The write need not be durable.
    ///
    /// It fails unless the stored report is `replaced`, or is `report` already. So a call that arrives late cannot
    /// undo a later one.
    ///
    /// Returns whether the epoch was unsealed when readers could see the write. If so, whoever reads the
    /// heartbeats after the seal sees it.
    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool>;

    /// The database's lineage, if it can tell. A lineage can gain a random number, once the nodes' role may
    /// store one. If the `recorded` one is this database's from before that, it is returned instead.
    async fn lineage(&self, recorded: Option<DatabaseLineage>)
    -> Answered<Option<DatabaseLineage>>;

    /// The time of day by the database's clock, rounded down. It needs no schema.
    async fn time(&self) -> Answered<Timestamp>;

    /// Clears the database's files of the rows that have been deleted, if Freshet is in charge of those files.
    async fn scrub(&self) -> Answered<()> {
        Ok(())
    }

    /// The latest heartbeat of every unfinished epoch.
    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>>;
}
