//! The rules about the bucket, checked at the moment when they could be broken and not when a
//! client happens to notice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Command};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_meta::{
    Answered, Commit, Database, MemoryDatabase, MetadataSnapshot, Pairing, TableRow, Wanted,
};
use freshet_storage::keys::{self, WalKeys};
use futures::FutureExt;
use parking_lot::Mutex;

use super::roots::RootAudit;
use super::stale::StaleAudit;

/// What the store and the database hold.
pub struct Audit {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub memory: MemoryDatabase,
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
}

impl Audit {
    pub fn new(memory: MemoryDatabase) -> Arc<Self> {
        let state = State { roots: Some(RootAudit::default()), ..State::default() };
        Arc::new(Self { objects: Mutex::default(), memory, state: state.into() })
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

    /// An object has been written or deleted.
    pub(super) fn changed(&self, key: &str) {
        if let Some(roots) = &mut self.state.lock().roots {
            roots.changed(key, &self.objects.lock());
        }
    }

    pub(super) fn putting(&self, key: &str, body: &Bytes) {
        if key.starts_with(keys::LOG) && !body.is_empty() {
            let mut state = self.state.lock();
            let first = state.attempts.entry(key.to_owned()).or_insert_with(|| body.clone());
            assert!(first == body, "the bytes of {key} changed between attempts");
        }
    }

    /// An object is about to be deleted, or if not `for_good`, replaced.
    pub(super) fn removing(&self, key: &str, for_good: bool) {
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
            assert!(!for_good || !state.final_slots.contains(key), "final slot {key} was deleted");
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
        news.commands.iter().for_each(|c| map.apply(Command::from_bytes(c).expect("a command")));
        map
    }

    /// The log of `node`, if it has shards and so must be fenced before its seal is finished.
    pub(super) fn log_at_stake(&self, node: NodeEpoch) -> Option<WalKeys> {
        let map = self.map();
        map.shards_of(node).next().map(|_| WalKeys { node, window: map.members[&node].window })
    }

    /// The log's seal has just been finished, so it must end in a whole window of slots.
    pub(super) fn finished(&self, log: WalKeys) {
        let (objects, mut state) = (self.objects.lock(), self.state.lock());
        if state.suspended {
            return;
        }
        let slots = objects.range(log.slot(BatchNo(0))..log.folder() + "~").map(|(key, _)| key);
        let last: Vec<_> = slots.rev().take(log.window.into()).collect();
        let number = |key: &&String| WalKeys::parse_slot(key).expect("a slot").1;
        let span = last.first().map(number).zip(last.last().map(number)).map(|(a, b)| a - b + 1);
        let is_whole = last.len() == usize::from(log.window) && span == Some(log.window.into());
        assert!(is_whole, "the seal of {} was finished with a slot left open", log.node);
        state.final_slots.extend(last.into_iter().cloned());
    }
}

/// The result of a call to the database in memory, which neither waits nor fails.
pub fn at_once<T>(call: impl Future<Output = Answered<T>>) -> T {
    call.now_or_never().expect("memory never waits").expect("memory never fails")
}
