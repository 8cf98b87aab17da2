//! Fault injection between one node and its store and database. A test can see calls and hold them up.
//!
//! A call is identified by a line of text, such as `put log/1-32/r000000000000-00007` or
//! `sql commit compaction`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use freshet_host::{Host, RealMachine, watch};
use freshet_meta::{
    Answered, CatchUp, Commit, Database, DatabaseLineage, EpochRow, HeartbeatRow, MapSnapshot,
    MemoryDatabase, MetadataSnapshot, Pairing, Rebuilt, TableRow, Unavailable, Wanted,
    WriteOutcome,
};
use freshet_storage::{ListedObject, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged};

use crate::{soon, wait_for};

pub struct Faults {
    store: parking_lot::Mutex<Arc<dyn Store>>,
    diversion: parking_lot::Mutex<Option<(&'static str, Arc<dyn Store>)>>,
    database: Arc<MemoryDatabase>,
    state: watch::Sender<State>,
    heartbeat_connection: tokio::sync::Mutex<()>,
    write_connection: tokio::sync::Mutex<()>,
    read_connection: tokio::sync::Mutex<()>,
    /// Kept so that a test can deliver them late.
    pub last_finish: parking_lot::Mutex<Option<Finish>>,
    pub last_heartbeat: parking_lot::Mutex<Option<(NodeEpoch, Bytes, Bytes)>>,
}

type Finish = (LogPosition, EpochRow, Vec<TableRow>, Bytes);

#[derive(Default)]
struct State {
    /// Every call so far, at each stage that it has come to.
    passages: Vec<(Stage, String)>,
    holds: Vec<(Stage, &'static str)>,
    unconditional: bool,
    is_directory: bool,
    /// What the key begins with whose next PUT is refused.
    conflict: Option<&'static str>,
    wal_puts: Option<Vec<(String, Vec<Bytes>, Put)>>,
    failing_writes: Option<StoreError>,
    failing_reads: Option<(String, StoreError)>,
    failed_reads: usize,
    write_latency: Option<Duration>,
    read_latency: Option<Duration>,
    /// The GETs of keys with this prefix take a random time, up to this one.
    uneven_reads: Option<(&'static str, Duration, Host)>,
    page_latency: Option<Duration>,
    fails_heartbeats: bool,
    /// The size of all ranges that GETs have asked for.
    bytes_in_ranges: u64,
    database_latency: Option<Duration>,
    shares_connections: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Request,
    Answer,
}

/// Holds up some calls, until it is dropped.
#[must_use]
pub struct Hold {
    state: watch::Sender<State>,
    on: (Stage, &'static str),
    since: usize,
}

impl Faults {
    /// A store that calls itself a directory on the node's machine.
    pub fn directory(store: Arc<dyn Store>, database: Arc<MemoryDatabase>) -> Arc<Self> {
        let faults = Self::new(store, database);
        faults.state.send_modify(|state| state.is_directory = true);
        faults
    }

    pub fn new(store: Arc<dyn Store>, database: Arc<MemoryDatabase>) -> Arc<Self> {
        Arc::new(Self {
            store: store.into(),
            diversion: None.into(),
            database,
            state: watch::Sender::default(),
            heartbeat_connection: tokio::sync::Mutex::default(),
            write_connection: tokio::sync::Mutex::default(),
            read_connection: tokio::sync::Mutex::default(),
            last_finish: None.into(),
            last_heartbeat: None.into(),
        })
    }

    /// Holds up the calls whose text has this prefix, before they take effect.
    pub fn hold(&self, calls: &'static str) -> Hold {
        self.hold_at((Stage::Request, calls))
    }

    /// Lets such calls take effect, and holds up their answers.
    pub fn hold_answers(&self, calls: &'static str) -> Hold {
        self.hold_at((Stage::Answer, calls))
    }

    fn hold_at(&self, on: (Stage, &'static str)) -> Hold {
        self.state.send_modify(|state| state.holds.push(on));
        Hold { state: self.state.clone(), on, since: self.state.borrow().passages.len() }
    }

    /// Sends the calls that have yet to take effect to another store.
    pub fn swap_store(&self, store: Arc<dyn Store>) {
        *self.store.lock() = store;
    }

    /// Swaps the store for an empty one, from the next call that begins with `first` until one that begins
    /// with `last` has taken effect.
    pub async fn swap_briefly(&self, first: &'static str, last: &'static str) {
        let (request, own) = (self.hold(first), self.store());
        request.caught(1).await;
        let answer = self.hold_answers(last);
        self.swap_store(Arc::new(ObjectStoreBackend::in_memory()));
        drop(request);
        answer.caught(1).await;
        self.swap_store(own);
    }

    /// Sends the PUTs and GETs of the keys with this prefix to another store.
    pub fn divert(&self, prefix: &'static str, store: Arc<dyn Store>) {
        *self.diversion.lock() = Some((prefix, store));
    }

    fn store_of(&self, key: &str) -> Arc<dyn Store> {
        let diversion = self.diversion.lock().clone().filter(|(prefix, _)| key.starts_with(prefix));
        diversion.map_or_else(|| self.store(), |(_, store)| store)
    }

    fn store(&self) -> Arc<dyn Store> {
        self.store.lock().clone()
    }

    /// Fails the reads of keys that have this prefix, until [`mend_reads`](Self::mend_reads).
    pub fn fail_reads(&self, prefix: &str, error: StoreError) {
        self.state.send_modify(|state| state.failing_reads = Some((prefix.to_owned(), error)));
    }

    /// How many reads [`fail_reads`](Self::fail_reads) has failed. They are not among the [`calls`](Self::calls).
    pub fn failed_reads(&self) -> usize {
        self.state.borrow().failed_reads
    }

    /// Fails every PUT with this error, or none.
    pub fn fail_writes(&self, error: Option<StoreError>) {
        self.state.send_modify(|state| state.failing_writes = error);
    }

    pub fn bytes_in_ranges(&self) -> u64 {
        self.state.borrow().bytes_in_ranges
    }

    pub fn mend_reads(&self) {
        self.state.send_modify(|state| state.failing_reads = None);
    }

    pub fn delay_writes(&self, latency: Duration) {
        self.state.send_modify(|state| state.write_latency = Some(latency));
    }

    pub fn delay_reads(&self, latency: Duration) {
        self.state.send_modify(|state| state.read_latency = Some(latency));
    }

    pub fn delay_reads_unevenly(&self, prefix: &'static str, longest: Duration, dice: &Host) {
        self.state.send_modify(|state| state.uneven_reads = Some((prefix, longest, dice.clone())));
    }

    /// Refuses every heartbeat, as a database does whose disk is full. Reads go on.
    pub fn fail_heartbeats(&self) {
        self.state.send_modify(|state| state.fails_heartbeats = true);
    }

    /// Delays a listing for each thousand keys, as a store does that is slow to give a page.
    pub fn delay_pages(&self, latency: Duration) {
        self.state.send_modify(|state| state.page_latency = Some(latency));
    }

    /// Delays each answer of the database. Heartbeats and their reads then queue, as on one connection.
    pub fn delay_database(&self, latency: Duration) {
        self.state.send_modify(|state| state.database_latency = Some(latency));
    }

    /// Makes a slow database's other calls queue too, on the connections that they share in PostgreSQL.
    pub fn share_connections(&self) {
        self.state.send_modify(|state| state.shares_connections = true);
    }

    fn connection_of(&self, call: &str) -> Option<&tokio::sync::Mutex<()>> {
        match call.split(' ').nth(1)? {
            "heartbeat" | "read" => Some(&self.heartbeat_connection),
            _ if !self.state.borrow().shares_connections => None,
            "catch" => None,
            "snapshot" | "time" | "identity" => Some(&self.read_connection),
            _ => Some(&self.write_connection),
        }
    }

    pub fn ignore_conditions(&self) {
        self.state.send_modify(|state| state.unconditional = true);
    }

    /// Refuses the next PUT to a key with this prefix, whatever the key holds.
    pub fn conflict_once(&self, prefix: &'static str) {
        self.state.send_modify(|state| state.conflict = Some(prefix));
    }

    /// Keeps the PUTs to WALs from now on, so that a test can deliver them again.
    pub fn record_wal_puts(&self) {
        self.state.send_modify(|state| state.wal_puts = Some(Vec::new()));
    }

    /// Those of them that the store has taken.
    pub fn wal_puts(&self) -> Vec<(String, Vec<Bytes>, Put)> {
        self.state.borrow().wal_puts.clone().unwrap()
    }

    /// The calls so far whose text has this prefix.
    pub fn calls(&self, beginning: &str) -> Vec<String> {
        self.state.borrow().calls((Stage::Request, beginning), 0).cloned().collect()
    }

    async fn pass<T>(&self, call: &str, effect: impl Future<Output = T>) -> T {
        let latency = self.state.borrow().database_latency.filter(|_| call.starts_with("sql"));
        let _turn = match latency.and_then(|_| self.connection_of(call)) {
            Some(connection) => Some(connection.lock().await),
            None => None,
        };
        self.come_to(Stage::Request, call).await;
        let answer = effect.await;
        if let Some(latency) = latency {
            Host::new(RealMachine::on_current_runtime()).sleep(latency).await;
        }
        self.come_to(Stage::Answer, call).await;
        answer
    }

    async fn come_to(&self, stage: Stage, call: &str) {
        self.state.send_modify(|state| state.passages.push((stage, call.to_owned())));
        let is_held = |&(at, beginning): &(Stage, &str)| at == stage && call.starts_with(beginning);
        wait_for(&self.state, |state| !state.holds.iter().any(is_held)).await;
    }
}

impl State {
    fn calls(&self, of: (Stage, &str), since: usize) -> impl Iterator<Item = &String> {
        let passages = self.passages[since..].iter();
        passages.filter(move |(at, call)| *at == of.0 && call.starts_with(of.1)).map(|p| &p.1)
    }
}

impl Hold {
    /// Waits until this many calls have been held. A call that the node sends again counts again.
    pub async fn caught(&self, count: usize) {
        let has_caught = |state: &State| state.calls(self.on, self.since).count() >= count;
        soon(wait_for(&self.state, has_caught)).await;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.state.send_modify(|state| state.holds.retain(|hold| *hold != self.on));
    }
}

#[async_trait]
impl Store for Faults {
    fn is_local(&self) -> bool {
        self.state.borrow().is_directory
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        if let Some(error) = &self.state.borrow().failing_writes {
            return Err(error.clone());
        }
        let mode = if self.state.borrow().unconditional { Put::Overwrite } else { mode };
        let latency = self.state.borrow().write_latency;
        if let Some(latency) = latency {
            Host::new(RealMachine::on_current_runtime()).sleep(latency).await;
        }
        let put = async {
            let conflicts =
                |state: &mut State| state.conflict.take_if(|it| key.starts_with(*it)).is_some();
            if self.state.send_if_modified(conflicts) {
                return Err(StoreError::Exists);
            }
            let tag = self.store_of(key).put(key, body.clone(), mode.clone()).await?;
            if key.starts_with("log/") && self.state.borrow().wal_puts.is_some() {
                let put = (key.to_owned(), body, mode);
                self.state.send_modify(|state| state.wal_puts.as_mut().unwrap().push(put));
            }
            Ok(tag)
        };
        self.pass(&format!("put {key}"), put).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let failing_reads = self.state.borrow().failing_reads.clone();
        if let Some((prefix, error)) = failing_reads
            && key.starts_with(&prefix)
        {
            self.state.send_if_modified(|state| {
                state.failed_reads += 1;
                false
            });
            return Err(error);
        }
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        self.state.send_if_modified(|state| {
            state.bytes_in_ranges += bytes;
            false
        });
        let uneven = self.state.borrow().uneven_reads.clone().filter(|it| key.starts_with(it.0));
        let uneven =
            uneven.map(|(_, longest, dice)| longest * (dice.random() % 1000) as u32 / 1000);
        let latency = uneven.or(self.state.borrow().read_latency);
        if let Some(latency) = latency {
            Host::new(RealMachine::on_current_runtime()).sleep(latency).await;
        }
        self.pass(&format!("get {key}"), async { self.store_of(key).get_tagged(key, range).await })
            .await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let list = async {
            let listed = self.store().list(folder, keys).await?;
            let latency = self.state.borrow().page_latency;
            if let Some(latency) = latency {
                let pages = 1 + listed.len() as u32 / 1000;
                Host::new(RealMachine::on_current_runtime()).sleep(latency * pages).await;
            }
            Ok(listed)
        };
        self.pass(&format!("list {folder}"), list).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.pass("delete", async { self.store().delete(keys).await }).await
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        if self.is_local() {
            return Ok(None);
        }
        self.store().date(key).await
    }

    async fn sync_deletions(&self) -> Result<(), StoreError> {
        self.pass("sync deletions", async { self.store().sync_deletions().await }).await
    }
}

#[async_trait]
impl Database for Faults {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        self.pass("sql identity", self.database.identity()).await
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        self.pass("sql identify", self.database.identify(fresh)).await
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        self.pass("sql pair", self.database.pair(after, pairing)).await
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        self.pass("sql replace", self.database.replace(rebuilt)).await
    }

    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp> {
        self.pass("sql catch up", self.database.catch_up(after)).await
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        self.pass("sql snapshot", self.database.save_snapshot(snapshot)).await
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        self.pass("sql skip", self.database.skip_log(from, to, map)).await
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        self.pass("sql propose", self.database.propose(seen, command)).await
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        self.pass("sql join", self.database.join(seen, nonce, command)).await
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        let mut keys = commit.add.iter().map(|row| &row.key).chain(&commit.remove);
        let call = match commit {
            Commit { command: Some(_), .. } => "sql commit command",
            _ if keys.any(|key| key.is_of_outage()) => "sql commit outages",
            Commit { remove, .. } if remove.is_empty() => "sql commit checkpoint",
            _ => "sql commit compaction",
        };
        self.pass(call, self.database.commit(seen, commit)).await
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        self.pass("sql seal", self.database.seal(seen, node, command)).await
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        *self.last_finish.lock() = Some((seen, epoch, tables.to_vec(), command.clone()));
        self.pass("sql finish", self.database.finish(seen, epoch, tables, command)).await
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        let call = match wanted {
            Wanted::References(objects) => format!("sql snapshot references {}", objects.len()),
            Wanted::Shards(_, shards) => {
                // An odd hash ends a shard's range, and asks for its outages.
                format!("sql snapshot shards {}", shards.iter().filter(|it| it.0 % 2 == 0).count())
            }
            Wanted::Everything => "sql snapshot everything".to_owned(),
            _ => "sql snapshot".to_owned(),
        };
        self.pass(&call, self.database.metadata_snapshot(wanted)).await
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        *self.last_heartbeat.lock() = Some((node, replaced.clone(), report.clone()));
        let write = async {
            if self.state.borrow().fails_heartbeats {
                return Err(Unavailable("the disk is full".to_owned()));
            }
            self.database.write_heartbeat(node, replaced, report).await
        };
        self.pass("sql heartbeat", write).await
    }

    async fn lineage(
        &self,
        recorded: Option<DatabaseLineage>,
    ) -> Answered<Option<DatabaseLineage>> {
        self.pass("sql lineage", self.database.lineage(recorded)).await
    }

    async fn time(&self) -> Answered<Timestamp> {
        self.pass("sql time", self.database.time()).await
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        self.pass("sql read heartbeats", self.database.read_heartbeats()).await
    }
}
