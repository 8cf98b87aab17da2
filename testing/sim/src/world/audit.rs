//! The rules about the bucket, checked at the moment when they could be broken and not when a
//! client happens to notice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{
    ClusterMap, Command, FencedLog, LogBucket, LogBuckets, RecoveryOutcome,
};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_meta::{
    Answered, Commit, Database, MemoryDatabase, MetadataSnapshot, Pairing, TableRow, Wanted,
};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::timing::SILENT_KEY_PATIENCE;
use freshet_storage::wal::{Contents, Preamble, WalObjectKind};
use futures::FutureExt;
use parking_lot::Mutex;

use super::clock::Clock;
use super::executor;
use super::roots::RootAudit;
use super::stale::StaleAudit;

/// What the store and the database hold.
pub struct Audit {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The second of each key's last PUT, for listings.
    pub written_at: Mutex<BTreeMap<String, freshet_core::Timestamp>>,
    pub memory: MemoryDatabase,
    /// Without one, the store tells no time, like a directory.
    pub store_clock: OnceLock<Clock>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The first bytes that were sent to each slot, by its WAL's folder.
    attempts: BTreeMap<(String, BatchNo), Bytes>,
    /// The keys of the fences on which a finished seal rests.
    final_fences: BTreeSet<String>,
    /// What each key of a WAL held before its last write.
    replaced: BTreeMap<String, Bytes>,
    harmed_wals: BTreeSet<NodeEpoch>,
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
            written_at: Mutex::default(),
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

    /// A recovery has just left a WAL to be replayed, or such a replay has been committed.
    pub fn note_replay(&self) {
        self.state.lock().last_replay = Some(executor::now());
    }

    /// When a replay was last [noted](Self::note_replay).
    pub fn last_replay(&self) -> Option<Duration> {
        self.state.lock().last_replay
    }

    /// An object has been written or deleted.
    pub(super) fn changed(&self, key: &str) {
        if let Some(roots) = &mut self.state.lock().roots {
            roots.changed(key, &self.objects.lock());
        }
    }

    /// What the key of a WAL would hold if the store forgot its last write.
    pub fn replaced(&self, key: &str) -> Option<Bytes> {
        self.state.lock().replaced.get(key).cloned()
    }

    /// Notes that the WAL of `node` is to be harmed, and returns whether this is the first time.
    pub fn note_harm(&self, node: NodeEpoch) -> bool {
        self.state.lock().harmed_wals.insert(node)
    }

    pub(super) fn putting(&self, key: &str, body: &Bytes) {
        if let Some((log, _)) = WalKeys::parse_key(within_bucket(key))
            && let Some(slot) = slot_of(WalObjectKind::Batches, body)
        {
            let mut state = self.state.lock();
            let first = state.attempts.entry((log.folder(), slot)).or_insert_with(|| body.clone());
            assert!(first == body, "the bytes of slot {slot} in {key} changed between attempts");
        }
    }

    /// The object `old` is about to be deleted, or if not `for_good`, replaced.
    pub(super) fn removing(&self, full_key: &str, old: &Bytes, for_good: bool) {
        let key = within_bucket(full_key);
        let mut state = self.state.lock();
        let ring_key = WalKeys::parse_key(key);
        // A key without an object is needed too, by the first slot that uses it.
        let wal_slot = ring_key.and_then(|(log, ring_key)| {
            let unused = for_good.then_some(ring_key.first_slot());
            Some((log.node, slot_of(WalObjectKind::Batches, old).or(unused)?))
        });
        if ring_key.is_some() {
            state.replaced.insert(full_key.to_owned(), old.clone());
        }
        if let Some(roots) = &state.roots {
            roots.removing(key, wal_slot);
        }
        if state.suspended {
            return;
        }
        state.stale.removing(key, wal_slot, &self.objects.lock());
        // A fence that has gone with its bucket may have been followed by a late blank.
        let is_fence = slot_of(WalObjectKind::Fence, old).is_some();
        assert!(
            !(is_fence && state.final_fences.contains(full_key)),
            "the fence {full_key} was removed"
        );
        if let Some((node, slot)) = wal_slot {
            let needed = self.epochs().epoch(node).is_some_and(|row| slot >= row.trim);
            assert!(!needed, "{key} was removed, and slot {slot} is not before its trim point");
        } else if let Some(object) = keys::parse_run_object(key) {
            let snapshot =
                at_once(self.memory.metadata_snapshot(&Wanted::Objects(object.node, vec![object])));
            assert!(snapshot.tables.is_empty(), "{key} was removed, and a manifest refers to it");
        }
    }

    /// A commit of these tables has reached the database, which may have refused it.
    pub(super) fn committed(&self, tables: &[TableRow]) {
        let objects = self.objects.lock();
        let added = tables.iter().filter(|row| !row.key.is_of_outage()).map(|row| row.key.object);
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
        // A replay is committed with a command, and may be so before its shard is marked.
        if let (Some(roots), None) = (&state.roots, &commit.command) {
            let tables = commit.add.iter().filter(|row| !row.key.is_of_outage());
            tables.for_each(|row| roots.checkpointed(commit.node, row.key.shard));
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

    /// The log of `node`, if it has shards and rings, and so must be fenced before its seal is finished.
    pub(super) fn log_at_stake(&self, node: NodeEpoch) -> Option<(WalKeys, LogBuckets)> {
        let map = self.map();
        let shard = map.shards_of(node).next().filter(|_| !map.rings(node).is_earlier());
        let member = shard.map(|_| &map.members[&node])?;
        Some((WalKeys { node, window: member.window }, member.log_buckets.clone()))
    }

    /// The log's seal has just been finished by `command`, so a whole window of slots from its end on must
    /// be open to the writer in no majority of its buckets, or hold objects that do not extend the log.
    /// Where an acknowledgement takes two objects, one slot may stay open if it was harmed or has been silent.
    pub(super) fn finished(&self, log: WalKeys, buckets: &[LogBucket], command: &[u8]) {
        let (objects, mut state) = (self.objects.lock(), self.state.lock());
        let Ok(Command::Finish { outcome, .. }) = Command::from_bytes(command) else {
            unreachable!()
        };
        let RecoveryOutcome::Fenced(FencedLog { end, rings, .. }) = outcome else {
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
        let mut copies = BTreeMap::<BatchNo, Vec<(WalObjectKind, &String)>>::new();
        for folder in folders.iter().flatten().map(|folder| format!("{folder}{}", log.folder())) {
            for (key, body) in
                objects.range(folder.clone()..).take_while(|it| it.0.starts_with(&folder))
            {
                if let Some(Preamble { kind, slot, .. }) = whole_preamble(body) {
                    copies.entry(slot).or_default().push((kind, key));
                }
            }
        }
        let (mut open, mut longest_fenced) = (Vec::new(), Duration::ZERO);
        for slot in (end.0..end.0 + u64::from(log.window)).map(BatchNo) {
            let copies = copies.remove(&slot).unwrap_or_default();
            let keys_of =
                |kind| copies.iter().filter(move |it| it.0 == kind).map(|it| it.1.clone());
            let closed = keys_of(WalObjectKind::Fence).count() + usize::from(has_lost_bucket);
            let sent = state.attempts.get(&(log.folder(), slot));
            let sent = sent.map(|body| Contents::parse(log.node, slot, body));
            // The only copy of an object that the recovery has read may be gone with its bucket.
            let is_harmless = (keys_of(WalObjectKind::Batches).count() > 0 || has_lost_bucket)
                && matches!(sent, Some(Contents::Batches { batches, landed, .. })
                    if landed <= end && batches.iter().all(|it| it.0 != end));
            if folders.len().saturating_sub(closed) > folders.len() / 2 && !is_harmless {
                open.push(slot);
            }
            for key in keys_of(WalObjectKind::Fence) {
                let fenced_at = Duration::from_millis(self.written_at.lock()[&key].0);
                longest_fenced = longest_fenced.max(executor::now() - fenced_at);
                state.final_fences.insert(key);
            }
        }
        let has_excuse =
            state.harmed_wals.contains(&log.node) || longest_fenced >= SILENT_KEY_PATIENCE;
        let excused = usize::from(rings.has_two_objects && has_excuse);
        assert!(open.len() <= excused, "the seal of {} has left slots {open:?} open", log.node);
    }
}

/// The preamble of what a WAL's key holds, unless that is torn.
pub fn whole_preamble(body: &Bytes) -> Option<Preamble> {
    Preamble::parse(body).filter(|preamble| preamble.length == body.len() as u64)
}

fn slot_of(kind: WalObjectKind, body: &Bytes) -> Option<BatchNo> {
    whole_preamble(body).filter(|preamble| preamble.kind == kind).map(|preamble| preamble.slot)
}

/// The key as its bucket knows it, without the URL of a log bucket's folder.
fn within_bucket(key: &str) -> &str {
    key.find("/log/").map_or(key, |slash| &key[slash + 1..])
}

/// The result of a call to the database in memory, which neither waits nor fails.
pub fn at_once<T>(call: impl Future<Output = Answered<T>>) -> T {
    call.now_or_never().expect("memory never waits").expect("memory never fails")
}
