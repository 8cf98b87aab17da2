//! The node's client of the SQL database.
//!
//! Most calls are sent again, unchanged, until their outcome is known. Those that return
//! [`Answered`] are tried once, because what they say would be stale by the end of an outage.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Command, Heartbeat, Heartbeats, Member, NodeReport};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use freshet_host::{Event, Host, Instant, ThreadPool};
use freshet_meta::{
    Answered, Commit, Database, DatabaseLineage, EpochRow, HeartbeatRow, MapSnapshot,
    MetadataSnapshot, Pairing, TableRow, Wanted, WriteOutcome,
};
use futures::future::{Either, select};
use parking_lot::Mutex;

use super::map_watcher::MapWatcher;
use super::retry::{QueueAllowance, call_once, retry, retry_in_queue};
use crate::fatal::{Fatal, FatalSignal};
use crate::timing::control::{
    DATABASE_COUNTS_AS_SLOW_FOR, DATABASE_TIMEOUT, MAP_SNAPSHOT_TIMEOUT, PROPOSAL_TIMEOUT,
    SLOW_HEARTBEAT,
};

pub struct MetadataClient {
    host: Host,
    database: Arc<dyn Database>,
    map_watcher: Arc<MapWatcher>,
    fatal: FatalSignal,
    queue: QueueAllowance,
    /// When the oldest heartbeat was sent that no answered heartbeat has followed.
    heartbeat_unanswered_since: Mutex<Option<Instant>>,
    heartbeat_queue: Arc<HeartbeatQueue>,
    /// When a heartbeat was last answered slowly, and how long that took once it had its turn.
    last_slow_heartbeat: Mutex<Option<(Instant, Duration)>>,
    /// When the oldest commit was sent that no answered durable write has followed.
    commit_unanswered_since: Mutex<Option<Instant>>,
}

/// Heartbeats and their reads share one connection. A call's timeout begins only once the one
/// ahead of it has ended.
#[derive(Default)]
struct HeartbeatQueue {
    connection: tokio::sync::Mutex<()>,
    /// The number of the last read that was answered, and its rows. Reads take this first, so that a heartbeat has
    /// only one ahead of it.
    last_read: tokio::sync::Mutex<(u64, Vec<HeartbeatRow>)>,
    reads_begun: AtomicU64,
}

impl HeartbeatQueue {
    /// Makes a call once. Also returns how long it took after the call ahead of it had ended.
    async fn call<T>(
        &self,
        host: &Host,
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<(T, Duration)> {
        let mut call = pin!(call);
        let _turn = match select(pin!(self.connection.lock()), &mut call).await {
            Either::Left((turn, _)) => turn,
            Either::Right((answer, _)) => return Ok((answer?, Duration::ZERO)),
        };
        let began = host.now();
        Ok((call_once(host, DATABASE_TIMEOUT, call).await?, host.now() - began))
    }
}

impl MetadataClient {
    pub fn new(
        host: Host,
        database: Arc<dyn Database>,
        map_watcher: Arc<MapWatcher>,
        fatal: FatalSignal,
    ) -> Self {
        Self {
            host,
            database,
            map_watcher,
            fatal,
            queue: QueueAllowance::default(),
            heartbeat_unanswered_since: Mutex::default(),
            heartbeat_queue: Arc::default(),
            last_slow_heartbeat: Mutex::default(),
            commit_unanswered_since: Mutex::default(),
        }
    }

    pub fn database(&self) -> &dyn Database {
        &*self.database
    }

    /// For how long this node's heartbeats or commits have gone unanswered. A database can answer
    /// reads while it takes neither, as when its synchronous standby is down.
    pub fn write_silence(&self) -> Duration {
        let since = [*self.heartbeat_unanswered_since.lock(), *self.commit_unanswered_since.lock()];
        since.into_iter().flatten().min().map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// [`Database::scrub`], retrying for ever. It has no timeout, since its time grows with the database.
    pub async fn scrub(&self) {
        retry(&self.host, || self.database.scrub()).await
    }

    async fn until_answered<T, F: Future<Output = Answered<T>>>(
        &self,
        call: impl FnMut() -> F,
    ) -> T {
        retry_in_queue(&self.host, &self.queue, call).await
    }

    /// How far this node has read the command log. Every write carries this position, so that a
    /// database that has lost part of the log refuses the write.
    fn seen(&self) -> LogPosition {
        self.map_watcher.peek(|map| map.position)
    }

    /// Encodes `value` in the format of the cluster's version.
    fn encode(&self, value: &impl Versioned) -> Bytes {
        value.to_bytes_in(self.map_watcher.peek(ClusterMap::version))
    }

    /// Returns the position of the command log after a write, or `None` if the write was refused.
    /// Stops the node if the database has lost commands that this node has read.
    async fn check_outcome(&self, outcome: WriteOutcome) -> Option<LogPosition> {
        *self.commit_unanswered_since.lock() = None;
        match outcome {
            WriteOutcome::Done(position) => Some(position),
            WriteOutcome::Refused => None,
            WriteOutcome::Behind => {
                self.fatal.stop_node(Fatal::behind("it has lost what this node saw")).await
            }
        }
    }

    /// The encoded identity of the cluster, or `None` if the database has never had a cluster.
    pub async fn identity(&self) -> Option<Bytes> {
        self.until_answered(|| self.database.identity()).await
    }

    /// Stores `fresh` as the cluster's identity unless there is one, and returns the stored one.
    pub async fn identify(&self, fresh: Bytes) -> Bytes {
        self.until_answered(|| self.database.identify(fresh.clone())).await
    }

    /// Records a new claim on the bucket, if the database's claim is still of generation `after`.
    pub async fn pair(&self, after: Generation, pairing: &Pairing) {
        self.until_answered(|| self.database.pair(after, pairing)).await;
    }

    /// Makes the log go on from `map`, if it still ends at `from`.
    pub async fn skip_log(&self, from: LogPosition, map: &ClusterMap) {
        let skip = || self.database.skip_log(from, map.position, map.to_bytes());
        self.until_answered(skip).await;
    }

    pub async fn lineage(&self, recorded: Option<DatabaseLineage>) -> Option<DatabaseLineage> {
        self.until_answered(|| self.database.lineage(recorded)).await
    }

    /// Begins a node epoch. Its number is the position of its `Join` in the command log.
    pub async fn join(&self, member: Member) -> NodeEpoch {
        let nonce = self.host.random();
        let command = self.encode(&Command::Join(member));
        let join = || self.database.join(self.seen(), nonce, command.clone());
        let outcome = self.until_answered(join).await;
        NodeEpoch(self.check_outcome(outcome).await.expect("a join is never refused").0)
    }

    /// Commits an owner's change to its shards. `None` means that the owner's epoch is sealed; an
    /// earlier attempt may or may not have made the commit.
    pub async fn commit(&self, commit: &Commit) -> Option<LogPosition> {
        let mut is_retry = false;
        let send = || {
            if std::mem::replace(&mut is_retry, true) {
                self.host.note(Event::CommitSentAgain);
            }
            self.commit_unanswered_since.lock().get_or_insert(self.host.now());
            self.database.commit(self.seen(), commit)
        };
        self.check_outcome(self.until_answered(send).await).await
    }

    /// Commits the recovery of a sealed epoch. `None` means that it had been committed already.
    pub async fn finish(
        &self,
        epoch: EpochRow,
        tables: &[TableRow],
        command: &Command,
    ) -> Option<LogPosition> {
        let finish = || self.database.finish(self.seen(), epoch, tables, self.encode(command));
        self.check_outcome(self.until_answered(finish).await).await
    }

    /// Reads the `wanted` rows at one instant. Before anything is deleted or served on the strength
    /// of them, use [`BucketClaims::trusted_snapshot`](super::BucketClaims::trusted_snapshot) instead.
    pub async fn snapshot(&self, wanted: &Wanted) -> MetadataSnapshot {
        let seen = self.seen();
        let snapshot = self.until_answered(|| self.database.metadata_snapshot(wanted)).await;
        if snapshot.end < seen {
            self.check_outcome(WriteOutcome::Behind).await;
        }
        snapshot
    }

    /// Seals an epoch. Returns `false` if it had been sealed already.
    pub async fn seal(&self, node: NodeEpoch) -> Answered<bool> {
        let seal = self.database.seal(self.seen(), node, self.encode(&Command::Seal(node)));
        let outcome = self.queue.call_once(&self.host, DATABASE_TIMEOUT, seal).await?;
        Ok(self.check_outcome(outcome).await.is_some())
    }

    /// Returns once the epoch is sealed, by this node or by another.
    pub async fn seal_with_retries(&self, node: NodeEpoch) {
        retry(&self.host, || self.seal(node)).await;
    }

    /// Appends a command to the command log, and returns its position.
    pub async fn propose(&self, command: &Command) -> Answered<LogPosition> {
        let propose = self.database.propose(self.seen(), self.encode(command));
        let outcome = self.queue.call_once(&self.host, PROPOSAL_TIMEOUT, propose).await?;
        Ok(self.check_outcome(outcome).await.expect("a proposal is never refused"))
    }

    /// Appends a command, however long that takes. The command may be appended more than once.
    pub async fn propose_with_retries(&self, command: &Command) -> LogPosition {
        retry(&self.host, || self.propose(command)).await
    }

    /// Proposes a command once, and waits until this node's map reflects it. A failure is ignored,
    /// so this is for commands whose loss costs only time.
    pub async fn propose_and_wait(&self, command: &Command) {
        if let Ok(position) = self.propose(command).await {
            self.map_watcher.reach(position).await;
        }
    }

    /// Stores `map`, and truncates the command log up to and including `drop_through`.
    pub async fn save_map_snapshot(
        &self,
        map: &ClusterMap,
        drop_through: LogPosition,
    ) -> Answered<()> {
        let snapshot = MapSnapshot {
            at: map.position,
            fingerprint: map.fingerprint(),
            map: map.to_bytes(),
            drop_through,
        };
        call_once(&self.host, MAP_SNAPSHOT_TIMEOUT, self.database.save_snapshot(snapshot)).await
    }

    /// Returns whether the heartbeat came before any seal of `node`, and how long it took once it had its turn.
    /// It replaces the report that is `stored`, both in the database and here.
    pub async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        stored: &mut Bytes,
        report: &NodeReport,
    ) -> Answered<(bool, Duration)> {
        let sent = self.host.now();
        self.heartbeat_unanswered_since.lock().get_or_insert(sent);
        let report = self.encode(report);
        let write = self.database.write_heartbeat(node, stored.clone(), report.clone());
        let (is_unsealed, round_trip) = self.heartbeat_queue.call(&self.host, write).await?;
        self.queue.note_round_trip(round_trip);
        *stored = report;
        *self.heartbeat_unanswered_since.lock() = None;
        let now = self.host.now();
        if now - sent > SLOW_HEARTBEAT {
            *self.last_slow_heartbeat.lock() = Some((now, round_trip));
        }
        Ok((is_unsealed, round_trip))
    }

    /// By how much any node's heartbeats may be late through no fault of its own. A database that has
    /// lately been slow to answer this node's is probably as slow for the others.
    pub fn heartbeat_allowance(&self) -> Duration {
        let last_slow = *self.last_slow_heartbeat.lock();
        let recent =
            last_slow.filter(|&(at, _)| self.host.now() - at < DATABASE_COUNTS_AS_SLOW_FOR);
        // With a read between them, heartbeats are two round trips apart.
        recent.map_or(Duration::ZERO, |(_, round_trip)| DATABASE_TIMEOUT.max(round_trip * 2))
    }

    /// The time of day by the database's clock, at some moment during the call. It has no timeout.
    pub async fn time(&self) -> Answered<Timestamp> {
        self.database.time().await
    }

    /// Reads every node's latest heartbeat. The query shares a connection with this node's own
    /// heartbeats, so it always runs on the control pool, where a busy caller cannot hold them up.
    /// One query serves every caller that asked before it began.
    pub async fn read_heartbeat_rows(&self) -> Answered<Vec<HeartbeatRow>> {
        let host = self.host.clone();
        let database = self.database.clone();
        let queue = self.heartbeat_queue.clone();
        let earlier_reads = queue.reads_begun.load(SeqCst);
        let query = async move {
            let mut last_read = queue.last_read.lock().await;
            if last_read.0 <= earlier_reads {
                let number = queue.reads_begun.fetch_add(1, SeqCst) + 1;
                *last_read = (number, queue.call(&host, database.read_heartbeats()).await?.0);
            }
            Ok(last_read.1.clone())
        };
        self.host.spawn(ThreadPool::Control, query).await
    }

    /// [`Self::read_heartbeats`], retrying for ever. It needs no timeout of its own, and one would end it in its queue,
    /// where a slow database keeps it for several round trips.
    pub async fn read_heartbeats_with_retries(&self) -> Heartbeats {
        retry(&self.host, || self.read_heartbeats()).await
    }

    /// [`Self::read_heartbeat_rows`], with the reports decoded.
    pub async fn read_heartbeats(&self) -> Answered<Heartbeats> {
        let rows = self.read_heartbeat_rows().await?;
        let allowance = self.heartbeat_allowance();
        let heartbeats = rows.into_iter().map(|row| {
            // A node that has sent no heartbeat yet has an empty report, which asks for no shards.
            let report = NodeReport::from_bytes(&row.report);
            let is_unreadable = report.is_err() && !row.report.is_empty();
            let report = report.unwrap_or_default();
            (row.node, Heartbeat { age: row.age, allowance, report, is_unreadable })
        });
        Ok(heartbeats.collect())
    }
}
