//! In-doubt writes: finding out whether a failed owner applied the changes that it never answered.
//!
//! An append without a producer must not be stored twice, and the new owner cannot recognise a
//! repeat of one. But each write in a WAL carries the ID of its call, and once an epoch is finished,
//! its WAL is a complete record of what it did. So the relay reads the last batches of that WAL,
//! while the new owners are still adopting the shards.
//!
//! A WAL may end elsewhere for a later recovery, such as that of a rebuild, if one of the two has done
//! without a key or a bucket. So what it shows is told only once the stream's new owner has answered a
//! call. That owner has saved a progress marker by then, which makes the committed end final.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_admission::Tenant;
use freshet_core::cluster::{ClusterMap, FinishedLog};
use freshet_core::stream::{Ack, Change, Entry, Op, Refusal};
use freshet_core::{BatchNo, LogicalTime, NodeEpoch, Salts, Seq, StreamId, StreamName, StreamTag};
use freshet_host::{Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_peer::wire::{Call, CallKind};
use freshet_storage::wal::{KnownLog, ReadPurpose, WalReader};

use super::hold_signal::HoldSignal;
use super::pending::logs_anonymously;
use super::table::CallTable;

/// The most batches that are read from the end of one WAL. A call is older than that only if its
/// owner went on writing while this relay could not hear it.
const MAX_BATCHES: u64 = 256;

/// What became of an in-doubt change.
pub(super) enum WriteResolution {
    Stored(Ack),
    /// It has had no effect, and never will.
    Absent {
        /// A later write of this relay's has been applied, or the stream has been deleted. A repeat would be out of order.
        overtaken: bool,
        /// The stream has had a change without a call's ID since. Only the relay knows whether that can be a later call's,
        /// and not the owner's own trim, a part of an append or another client's.
        has_anonymous_change: bool,
    },
    Unknown,
}

pub(super) struct InDoubtWrites {
    calls: Arc<CallTable>,
    /// The WALs that calls have asked about in this scan, each with the earliest batch that matters.
    wanted: BTreeMap<NodeEpoch, (FinishedLog, BatchNo)>,
    reads: BTreeMap<NodeEpoch, WalSuffixRead>,
    /// The streams whose adoption calls have asked about in this scan, each with its last owner.
    wanted_adoptions: BTreeSet<(NodeEpoch, StreamName)>,
    adoptions: BTreeMap<(NodeEpoch, StreamName), AdoptionCheck>,
}

/// A call to a stream's new owner, which may be under way or done.
struct AdoptionCheck {
    has_passed: Arc<AtomicBool>,
    _task: Task<()>,
}

/// A read of a WAL's last batches, which may be under way or done.
struct WalSuffixRead {
    suffix: Arc<OnceLock<WalSuffix>>,
    _task: Task<()>,
}

/// The changes in a WAL's last batches.
struct WalSuffix {
    /// The batch from which on no change is missing.
    first_batch: BatchNo,
    /// By stream and call ID, which is the order in which each relay submitted them.
    writes: BTreeMap<(StreamName, StreamId), LoggedWrite>,
    /// The batch of each stream's latest trim, skip, claim, configuration or deletion. Those entries carry no call ID, so they
    /// may be from any call.
    removals: BTreeMap<StreamName, BatchNo>,
    /// The same for deletions alone.
    deletions: BTreeMap<StreamName, BatchNo>,
}

struct LoggedWrite {
    stream: StreamId,
    records: Range<Seq>,
    closed: bool,
    salts: Salts,
}

impl InDoubtWrites {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self {
            calls,
            wanted: BTreeMap::new(),
            reads: BTreeMap::new(),
            wanted_adoptions: BTreeSet::new(),
            adoptions: BTreeMap::new(),
        }
    }

    /// What became of a call that was `sent` to `owner`, or `None` if it is too early to tell.
    /// `own_epoch` is later than the epoch in the call's ID if this node has joined again since.
    pub fn resolve(
        &mut self,
        call: &Call,
        owner: NodeEpoch,
        sent: LogicalTime,
        own_epoch: NodeEpoch,
        map: &ClusterMap,
    ) -> Option<WriteResolution> {
        let Some(wal) = map.finished_log(owner) else {
            return (!map.members.contains_key(&owner)).then_some(WriteResolution::Unknown);
        };
        let (_, from) = self.wanted.entry(owner).or_insert_with(|| (wal.clone(), wal.end));
        *from = sent.batch.min(*from);
        let stream = (owner, call.name.clone());
        let check = self.adoptions.get(&stream);
        self.wanted_adoptions.insert(stream);
        check.filter(|check| check.has_passed.load(Relaxed))?;
        Some(self.reads.get(&owner)?.suffix.get()?.resolve(call, sent, own_epoch))
    }

    /// Starts the reads and checks that were asked for in this scan, and forgets all others.
    pub fn end_scan(&mut self) {
        let CallTable { context, hold_signal, .. } = &*self.calls;
        let wanted = std::mem::take(&mut self.wanted);
        self.reads.retain(|node, _| wanted.contains_key(node));
        for (node, (wal, from)) in wanted {
            self.reads.entry(node).or_insert_with(|| {
                WalSuffixRead::start(context.clone(), hold_signal.clone(), wal, from)
            });
        }
        let wanted = std::mem::take(&mut self.wanted_adoptions);
        self.adoptions.retain(|stream, _| wanted.contains(stream));
        for stream in wanted {
            let name = stream.1.clone();
            self.adoptions.entry(stream).or_insert_with(|| AdoptionCheck::start(&self.calls, name));
        }
    }
}

impl AdoptionCheck {
    /// If the check fails, the calls that wait for it end at their deadlines, with an unknown outcome.
    fn start(calls: &CallTable, name: StreamName) -> Self {
        let outcome = calls.submit(Tenant::DEFAULT, name, CallKind::Do(Op::Inspect));
        let hold_signal = calls.hold_signal.clone();
        let has_passed = Arc::<AtomicBool>::default();
        let result = has_passed.clone();
        let check = async move {
            result.store(
                matches!(outcome.await, Ok(_) | Err(Refusal::NotFound | Refusal::Gone)),
                Relaxed,
            );
            hold_signal.request_scan();
        };
        Self { has_passed, _task: calls.context.host.spawn(ThreadPool::Requests, check) }
    }
}

impl WalSuffixRead {
    fn start(
        context: Arc<NodeContext>,
        hold_signal: Arc<HoldSignal>,
        wal: FinishedLog,
        from: BatchNo,
    ) -> Self {
        let from = from.max(BatchNo(wal.end.0.saturating_sub(MAX_BATCHES)));
        let known = KnownLog::finished(&wal, context.map().rings(wal.node), from);
        let host = context.host.clone();
        let result = Arc::<OnceLock<_>>::default();
        let suffix = result.clone();
        let read = async move {
            let mut suffix = WalSuffix::starting_at(from);
            let on_batch = |batch, entries| match entries {
                Some(entries) => suffix.add(batch, entries),
                // A batch that cannot be read may have held any change.
                None => suffix = WalSuffix::starting_at(batch + 1),
            };
            let buckets = context.log_stores.buckets(&wal.log_buckets);
            let purpose = ReadPurpose::Observe { limit: wal.end };
            let reader = WalReader::open(&buckets, &context.recovery_budget, known, purpose).await;
            reader.read_past_gaps(on_batch).await;
            result.get_or_init(|| suffix);
            hold_signal.request_scan();
        };
        Self { suffix, _task: host.spawn(ThreadPool::Compute, read) }
    }
}

impl WalSuffix {
    fn starting_at(first_batch: BatchNo) -> Self {
        Self {
            first_batch,
            writes: BTreeMap::new(),
            removals: BTreeMap::new(),
            deletions: BTreeMap::new(),
        }
    }

    fn add(&mut self, batch: BatchNo, entries: Vec<Entry>) {
        for entry in entries {
            let salts = Salts::from_iter(entry.salt_range());
            let Entry { name, stream, change, .. } = entry;
            match change {
                Change::Write(write) => {
                    let records = write.span.first..write.span.end();
                    let logged = LoggedWrite { stream, records, closed: write.close, salts };
                    self.writes.insert((name, write.call), logged);
                }
                Change::Trim { .. }
                | Change::Skip { .. }
                | Change::Claim { .. }
                | Change::Configure(_)
                | Change::Annotate { .. } => {
                    self.removals.insert(name, batch);
                }
                Change::Delete { .. } | Change::SoftDelete { .. } => {
                    self.deletions.insert(name.clone(), batch);
                    self.removals.insert(name, batch);
                }
                _ => {}
            }
        }
    }

    fn resolve(&self, call: &Call, sent: LogicalTime, own_epoch: NodeEpoch) -> WriteResolution {
        // The range up to this ID covers all of this relay's later calls. It may cover other relays'
        // calls too, which at worst refuses a call that could have been sent again.
        let last_call = StreamId { node: own_epoch.max(call.id.node), serial: u64::MAX };
        let key = |id| (call.name.clone(), id);
        let [was_removed, was_deleted] = [&self.removals, &self.deletions]
            .map(|batches| batches.get(&call.name).is_some_and(|&batch| batch >= sent.batch));
        match self.writes.range(key(call.id)..=key(last_call)).next() {
            Some(((_, id), LoggedWrite { stream, records, closed, salts })) if *id == call.id => {
                WriteResolution::Stored(Ack {
                    records: Some(records.clone()),
                    duplicate: false,
                    highest_counter: None,
                    closed_at: closed.then_some(records.end),
                    epoch: sent.epoch,
                    tag: StreamTag::in_era(*stream, sent.epoch.era()),
                    salts: salts.clone(),
                })
            }
            _ if self.first_batch > sent.batch || was_removed && logs_anonymously(call) => {
                WriteResolution::Unknown
            }
            later => WriteResolution::Absent {
                overtaken: later.is_some() || was_deleted,
                has_anonymous_change: was_removed,
            },
        }
    }
}
