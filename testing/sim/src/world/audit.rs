//! The rules about the bucket, checked at the moment when they could be broken and not when a
//! client happens to notice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Command, LogBucket, LogBuckets, RecoveryOutcome};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_meta::{
    Answered, Commit, Database, MemoryDatabase, MetadataSnapshot, Pairing, TableRow, Wanted,
};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::wal::Contents;
use futures::FutureExt;
use parking_lot::Mutex;

use super::clock::Clock;
use super::executor;
use super::roots::RootAudit;
use super::stale::StaleAudit;

/// What the store and the database hold.
pub struct Audit {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// What each key held before its last conditional replacement. To make the store forget that write,
    /// move this back into `objects`.
    pub replaced: Mutex<BTreeMap<String, Bytes>>,
    pub memory: MemoryDatabase,
    /// Without one, the store tells no time, like a directory.
    pub store_clock: OnceLock<Clock>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The first bytes that were sent to each slot.
    attempts: BTreeMap<String, Bytes>,
    final_slots: BTreeSet<String>,
    /// After a disaster, the bucket and the database need not agree.
    suspended: bool,
    /// `None` once objects have been damaged. No disaster to the database excuses the roots.
    roots: Option<RootAudit>,
    stale: StaleAudit,
    last_replay: Option<Duration>,
}

impl Audit {
    pub fn new(memory: MemoryDatabase) -> Arc<Self> {
        let state = State { roots: Some(RootAudit::default()), ..State::default() };
        Arc::new(Self {
            objects: Mutex::default(),
            replaced: Mutex::default(),
            memory,
            store_clock: OnceLock::new(),
            state: state.into(),
        })
    }

    /// Ends the checks that compare the bucket with the database.
    pub fn suspend(&self) {
        self.state.lock().suspended = true;
    }

    /// Ends the checks of the roots too, before the bucket is changed behind the store's back.
    pub fn suspend_all(&self) {
        self.suspend();
        self.state.lock().roots = None;
    }

    /// The replay of a WAL has just been committed.
    pub fn note_replay(&self) {
        self.state.lock().last_replay = Some(executor::now());
    }

    /// When the replay of a WAL was last committed.
    pub fn last_replay(&self) -> Option<Duration> {
        self.state.lock().last_replay
    }

    /// An object has been written or deleted.
    pub(super) fn changed(&self, key: &str) {
        if let Some(roots) = &mut self.state.lock().roots {
            roots.changed(key, &self.objects.lock());
        }
    }

    pub(super) fn putting(&self, key: &str, body: &Bytes) {
        let key = within_bucket(key);
        if key.starts_with(keys::LOG) && !body.is_empty() {
            let mut state = self.state.lock();
            let first = state.attempts.entry(key.to_owned()).or_insert_with(|| body.clone());
            assert!(first == body, "the bytes of {key} changed between attempts");
        }
    }

    /// An object is about to be deleted, or if not `for_good`, replaced.
    pub(super) fn removing(&self, full_key: &str, for_good: bool) {
        let key = within_bucket(full_key);
        let state = self.state.lock();
        if let Some(roots) = &state.roots {
            roots.removing(key);
        }
        if state.suspended {
            return;
        }
        state.stale.removing(key, &self.objects.lock());
        if let Some((log, slot)) = WalKeys::parse_slot(key) {
            let needed = self.epochs().epoch(log.node).is_some_and(|row| slot >= row.trim);
            assert!(!needed, "{key} was removed, and is not before its log's trim point");
            assert!(
                !for_good || !state.final_slots.contains(full_key),
                "final slot {full_key} was deleted"
            );
        } else if let Some(object) = keys::parse_run_object(key) {
            let snapshot =
                at_once(self.memory.metadata_snapshot(&Wanted::Objects(object.node, vec![object])));
            assert!(snapshot.tables.is_empty(), "{key} was removed, and a manifest refers to it");
        }
    }

    /// A commit of these tables has reached the database, which may have refused it.
    pub(super) fn committed(&self, tables: &[TableRow]) {
        let objects = self.objects.lock();
        let added = tables.iter().map(|row| row.key.object);
        let missing = added.filter(|&object| !objects.contains_key(&keys::run_object(object)));
        let wanted = Wanted::Objects(NodeEpoch(0), missing.collect());
        if let Some(row) = at_once(self.memory.metadata_snapshot(&wanted)).tables.first() {
            assert!(self.state.lock().suspended, "{} was committed, and is gone", row.key.object);
        }
    }

    /// An owner's commit has reached the database, whose state was `before`.
    pub(super) fn owner_committed(&self, commit: &Commit, before: MetadataSnapshot) {
        self.committed(&commit.add);
        let command = commit.command.as_ref().map(|it| Command::from_bytes(it));
        if matches!(command, Some(Ok(Command::Replayed { .. }))) {
            self.note_replay();
        }
        let mut state = self.state.lock();
        if state.suspended || self.epochs().epoch(commit.node) == before.epoch(commit.node) {
            return;
        }
        state.stale.committed(commit, before);
        // A deferred replay is committed, with a command, before its shard is marked.
        if let (Some(roots), None) = (&state.roots, &commit.command) {
            commit.add.iter().for_each(|row| roots.checkpointed(commit.node, row.key.shard));
        }
    }

    /// The seal of `node` has been finished in a database whose state was `before`.
    pub(super) fn let_go_of_wal(&self, node: NodeEpoch, before: MetadataSnapshot) {
        self.state.lock().stale.trimmed(node, before.into());
    }

    pub(super) fn epochs(&self) -> MetadataSnapshot {
        at_once(self.memory.metadata_snapshot(&Wanted::Epochs))
    }

    pub fn pairing(&self) -> Pairing {
        self.epochs().pairing
    }

    /// The cluster as the database has it.
    pub fn map(&self) -> ClusterMap {
        let news = at_once(self.memory.catch_up(LogPosition(0)));
        let snapshot = news.snapshot.map(|bytes| ClusterMap::from_bytes(&bytes).expect("a map"));
        let mut map = snapshot.unwrap_or_default();
        news.commands.iter().for_each(|c| map.apply_stored(c).expect("a command"));
        map
    }

    /// The log of `node`, if it has shards and so must be fenced before its seal is finished.
    pub(super) fn log_at_stake(&self, node: NodeEpoch) -> Option<(WalKeys, LogBuckets)> {
        let map = self.map();
        let member = map.shards_of(node).next().map(|_| &map.members[&node])?;
        Some((WalKeys { node, window: member.window }, member.log_buckets.clone()))
    }

    /// The log's seal has just been finished by `command`, so a whole window of slots from its end on must
    /// be open to the writer in no majority of its buckets, or hold objects that do not extend the log.
    pub(super) fn finished(&self, log: WalKeys, buckets: &[LogBucket], command: &[u8]) {
        self.note_replay();
        let (objects, mut state) = (self.objects.lock(), self.state.lock());
        let Ok(Command::Finish { outcome, .. }) = Command::from_bytes(command) else {
            unreachable!()
        };
        let (RecoveryOutcome::Ends(end) | RecoveryOutcome::Deferred { end, .. }) = outcome else {
            return assert!(state.suspended, "the log of {} was not read", log.node);
        };
        if state.suspended {
            return;
        }
        // `None` stands for a bucket that has been emptied, which is closed to the writer throughout.
        let folder_of = |bucket: &LogBucket| {
            let cookie = keys::cookie(bucket.cookie);
            objects.range(bucket.url.clone()..).find_map(|(key, _)| key.strip_suffix(&cookie))
        };
        let folders = if buckets.is_empty() {
            vec![Some("")]
        } else {
            buckets.iter().map(folder_of).collect()
        };
        let has_lost_bucket = folders.contains(&None);
        for slot in (end.0..end.0 + u64::from(log.window)).map(BatchNo) {
            let keys = folders.iter().flatten().map(|folder| format!("{folder}{}", log.slot(slot)));
            let copies = Vec::from_iter(keys.filter_map(|key| objects.get_key_value(&key)));
            let is_closed = |body| {
                matches!(Contents::parse(log.node, slot, body), Contents::Fence | Contents::Torn)
            };
            let closed = copies.iter().filter(|(_, body)| is_closed(body)).count()
                + usize::from(has_lost_bucket);
            let sent = state
                .attempts
                .get(&log.slot(slot))
                .map(|body| Contents::parse(log.node, slot, body));
            // The only copy of an object that the recovery has read may be gone with its bucket.
            let is_harmless = (copies.len() > closed || has_lost_bucket)
                && matches!(sent, Some(Contents::Batches { batches, .. }) if batches.iter().all(|it| it.0 != end));
            assert!(
                folders.len().saturating_sub(closed) <= folders.len() / 2 || is_harmless,
                "the seal of {} was finished with slot {slot} left open",
                log.node
            );
            state.final_slots.extend(copies.into_iter().map(|(key, _)| key.clone()));
        }
    }
}

/// The key as its bucket knows it, without the URL of a log bucket's folder.
fn within_bucket(key: &str) -> &str {
    key.find("/log/").map_or(key, |slash| &key[slash + 1..])
}

/// The result of a call to the database in memory, which neither waits nor fails.
pub fn at_once<T>(call: impl Future<Output = Answered<T>>) -> T {
    call.now_or_never().expect("memory never waits").expect("memory never fails")
}
