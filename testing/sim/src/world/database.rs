//! The database in memory, at the far end of an unreliable connection.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use freshet_meta::{
    Answered, CatchUp, Commit, Database, DatabaseLineage, EpochRow, HeartbeatRow, MapSnapshot,
    MemoryDatabase, MetadataSnapshot, Pairing, Rebuilt, TableRow, Unavailable, Wanted,
    WriteOutcome,
};

use super::audit::Audit;
use super::audit::at_once;
use super::remote::Remote;
use super::{Place, Weather};

/// The driver sets no limit of its own, so a lost reply is noticed only when TCP gives up.
const PATIENCE: Duration = Duration::from_secs(120);

/// One machine's connection to the database.
pub struct Sql {
    audit: Arc<Audit>,
    remote: Remote,
}

impl Sql {
    pub fn new(audit: Arc<Audit>, weather: Arc<Weather>, caller: Place, latency_ms: u64) -> Self {
        let (service, latency_ms) = (Place::Database, 0..latency_ms);
        let remote = Remote { weather, caller, service, latency_ms, patience: PATIENCE };
        Self { audit, remote }
    }

    async fn call<T: Send + 'static>(
        &self,
        statement: impl AsyncFnOnce(&MemoryDatabase) -> Answered<T> + Send + 'static,
    ) -> Answered<T> {
        let (audit, mishaps) = (self.audit.clone(), *self.remote.weather.database.lock());
        let effect = move || at_once(statement(&audit.memory));
        self.remote.call(mishaps, effect).await.map_err(Unavailable)
    }
}

#[async_trait]
impl Database for Sql {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        self.call(async move |memory| memory.identity().await).await
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        self.call(async move |memory| memory.identify(fresh).await).await
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        let pairing = pairing.clone();
        self.call(async move |memory| memory.pair(after, &pairing).await).await
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        let rebuilt = rebuilt.clone();
        self.call(async move |memory| memory.replace(&rebuilt).await).await
    }

    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp> {
        self.call(async move |memory| memory.catch_up(after).await).await
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        self.call(async move |memory| memory.save_snapshot(snapshot).await).await
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        self.call(async move |memory| memory.skip_log(from, to, map).await).await
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        self.call(async move |memory| memory.propose(seen, command).await).await
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        self.call(async move |memory| memory.join(seen, nonce, command).await).await
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        let (commit, audit) = (commit.clone(), self.audit.clone());
        self.call(async move |memory| {
            let before = audit.epochs();
            let written = memory.commit(seen, &commit).await;
            audit.owner_committed(&commit, before);
            written
        })
        .await
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        self.call(async move |memory| memory.seal(seen, node, command).await).await
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        let (tables, audit) = (tables.to_vec(), self.audit.clone());
        self.call(async move |memory| {
            let at_stake = audit.log_at_stake(epoch.node);
            // A node that has written no WAL still passes on those that were deferred to it.
            let leaves_wal = at_stake.is_some()
                || audit.map().shards_of(epoch.node).any(|shard| !shard.deferred.is_empty());
            let before = audit.epochs();
            let written = memory.finish(seen, epoch, &tables, command.clone()).await;
            audit.committed(&tables);
            if leaves_wal && matches!(written, Ok(WriteOutcome::Done(_))) {
                audit.note_replay();
            }
            if let (Ok(WriteOutcome::Done(_)), Some((log, buckets))) = (&written, at_stake) {
                audit.finished(log, &buckets, &command);
                audit.let_go_of_wal(log.node, before);
            }
            written
        })
        .await
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        let wanted = wanted.clone();
        self.call(async move |memory| memory.metadata_snapshot(&wanted).await).await
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        self.call(async move |memory| Ok(memory.write_heartbeat(node, replaced, report).await))
            .await?
    }

    async fn lineage(
        &self,
        recorded: Option<DatabaseLineage>,
    ) -> Answered<Option<DatabaseLineage>> {
        self.call(async move |memory| memory.lineage(recorded).await).await
    }

    async fn time(&self) -> Answered<Timestamp> {
        self.call(async move |memory| memory.time().await).await
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        self.call(async move |memory| memory.read_heartbeats().await).await
    }
}
