//! Notices a database that is up, but keeps refusing a statement, as a standby or a full disk does, or
//! leaves it unanswered, as it does while somebody holds a lock.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use freshet_meta::{
    Answered, CatchUp, Commit, Database, DatabaseLineage, EpochRow, HeartbeatRow, MapSnapshot,
    MetadataSnapshot, Pairing, Rebuilt, TableRow, Unavailable, Wanted, WriteOutcome,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::COMMAND_STORE_PATIENCE;

pub(super) struct WatchedDatabase {
    database: Arc<dyn Database>,
    /// When each statement first failed since it last succeeded. Reads may work while writes do not.
    failing_since: Mutex<BTreeMap<&'static str, Instant>>,
    on_stall: fn(&str),
}

/// A drop guard that counts a statement as failed if its caller gives up on it.
struct RunningStatement<'a> {
    database: &'a WatchedDatabase,
    statement: &'static str,
    is_answered: bool,
}

impl Drop for RunningStatement<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            let why = "a statement got no answer in time; see whether it waits for a lock";
            _ = self.database.note::<()>(self.statement, Err(Unavailable(why.to_owned())));
        }
    }
}

impl WatchedDatabase {
    pub fn new(database: Arc<dyn Database>, on_stall: fn(&str)) -> Self {
        Self { database, failing_since: Mutex::default(), on_stall }
    }

    async fn watch<T>(
        &self,
        statement: &'static str,
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<T> {
        let mut running = RunningStatement { database: self, statement, is_answered: false };
        let outcome = call.await;
        running.is_answered = true;
        self.note(statement, outcome)
    }

    fn note<T>(&self, statement: &'static str, outcome: Answered<T>) -> Answered<T> {
        let mut failing_since = self.failing_since.lock();
        match &outcome {
            Ok(_) => _ = failing_since.remove(statement),
            Err(error) => {
                let since = failing_since.entry(statement).or_insert_with(Instant::now);
                if since.elapsed() >= COMMAND_STORE_PATIENCE {
                    (self.on_stall)(&error.to_string());
                }
            }
        }
        outcome
    }
}

#[async_trait]
impl Database for WatchedDatabase {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        self.watch("identity", self.database.identity()).await
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        self.watch("identify", self.database.identify(fresh)).await
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        self.watch("pair", self.database.pair(after, pairing)).await
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        self.watch("replace", self.database.replace(rebuilt)).await
    }

    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp> {
        self.watch("catch_up", self.database.catch_up(after)).await
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        self.watch("save_snapshot", self.database.save_snapshot(snapshot)).await
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        self.watch("skip_log", self.database.skip_log(from, to, map)).await
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        self.watch("propose", self.database.propose(seen, command)).await
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        self.watch("join", self.database.join(seen, nonce, command)).await
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        self.watch("commit", self.database.commit(seen, commit)).await
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        self.watch("seal", self.database.seal(seen, node, command)).await
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        self.watch("finish", self.database.finish(seen, epoch, tables, command)).await
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        self.watch("metadata_snapshot", self.database.metadata_snapshot(wanted)).await
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        self.watch("write_heartbeat", self.database.write_heartbeat(node, replaced, report)).await
    }

    async fn lineage(
        &self,
        recorded: Option<DatabaseLineage>,
    ) -> Answered<Option<DatabaseLineage>> {
        self.watch("lineage", self.database.lineage(recorded)).await
    }

    async fn time(&self) -> Answered<Timestamp> {
        self.watch("time", self.database.time()).await
    }

    async fn scrub(&self) -> Answered<()> {
        self.watch("scrub", self.database.scrub()).await
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        self.watch("read_heartbeats", self.database.read_heartbeats()).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Duration;

    use freshet_meta::MemoryDatabase;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_command_gives_up_on_a_database_that_answers_probes_and_refuses_a_statement() {
        static HAS_STALLED: AtomicBool = AtomicBool::new(false);
        let database = Arc::new(MemoryDatabase::new(|| Duration::ZERO));
        let database = WatchedDatabase::new(database, |_| HAS_STALLED.store(true, Relaxed));
        for _ in 0..2 {
            assert!(!HAS_STALLED.load(Relaxed));
            database.time().await.unwrap();
            _ = database.note::<()>("replace", Err(Unavailable("read-only".to_owned())));
            tokio::time::sleep(COMMAND_STORE_PATIENCE).await;
        }
        assert!(HAS_STALLED.load(Relaxed));
    }

    #[tokio::test(start_paused = true)]
    async fn a_command_gives_up_on_a_statement_that_is_never_answered() {
        static HAS_STALLED: AtomicBool = AtomicBool::new(false);
        let database = Arc::new(MemoryDatabase::new(|| Duration::ZERO));
        let database = WatchedDatabase::new(database, |_| HAS_STALLED.store(true, Relaxed));
        for _ in 0..3 {
            assert!(!HAS_STALLED.load(Relaxed));
            let blocked = database.watch::<()>("catch_up", std::future::pending());
            _ = tokio::time::timeout(COMMAND_STORE_PATIENCE / 2, blocked).await;
        }
        assert!(HAS_STALLED.load(Relaxed));
    }
}
