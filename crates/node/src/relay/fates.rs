//! What became of the changes that a lost owner never answered.
//!
//! An append without a producer must not be stored twice, and no head remembers it. But each write
//! in the log names its call, and once the owner's epoch is finished, its log is all that it ever
//! did. So the relay reads the last few batches, while the heirs are still adopting the shards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use freshet_core::cluster::{ClusterMap, FinishedLog};
use freshet_core::stream::{Ack, Change, Entry, Op};
use freshet_core::{BatchNo, LogicalTime, NodeEpoch, Seq, StreamId, StreamName};
use freshet_host::{Task, ThreadPool};
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::read_finished;

use super::Relay;
use crate::peer::wire::{Call, CallKind};

/// Bounds what a failover reads. A log has gone further only if its owner lived on unheard.
const MOST_BATCHES: u64 = 256;

pub(super) enum Fate {
    Stored(Ack),
    /// It had no effect, and can have none. If a later change to its stream may have, it would now
    /// be out of order.
    Absent {
        overtaken: bool,
    },
    Unknown,
}

/// The logs that calls wait for.
#[derive(Default)]
pub(super) struct InDoubtWrites {
    /// Those asked about in this pass over the calls, with the earliest batch that matters.
    wanted: BTreeMap<NodeEpoch, (FinishedLog, BatchNo)>,
    readings: BTreeMap<NodeEpoch, Reading>,
}

struct Reading {
    evidence: Arc<OnceLock<Evidence>>,
    _task: Task<()>,
}

/// The changes in a log's last batches.
struct Evidence {
    /// None is missing from this batch on.
    from: BatchNo,
    /// By name and call, which is the order in which each relay submitted them.
    writes: BTreeMap<(StreamName, StreamId), Written>,
    /// The batch of each name's latest trim or deletion. Those name no call, and may be anybody's.
    removals: BTreeMap<StreamName, BatchNo>,
}

struct Written {
    records: Range<Seq>,
    closed: bool,
}

impl InDoubtWrites {
    /// The fate of a call that was `sent` to `owner`, unless it is too early to tell. The relay's
    /// `own` epoch is later than the call's if it has joined again since.
    pub fn of(
        &mut self,
        call: &Call,
        owner: NodeEpoch,
        sent: LogicalTime,
        own: NodeEpoch,
        map: &ClusterMap,
    ) -> Option<Fate> {
        let Some(log) = map.finished_log(owner) else {
            return (!map.members.contains_key(&owner)).then_some(Fate::Unknown);
        };
        let (_, from) = self.wanted.entry(owner).or_insert((log, log.end));
        *from = sent.batch.min(*from);
        Some(self.readings.get(&owner)?.evidence.get()?.fate_of(call, sent, own))
    }

    /// Ends a pass: begins to read the logs that were asked about, and forgets the others.
    pub fn read_logs(&mut self, relay: &Arc<Relay>) {
        let wanted = std::mem::take(&mut self.wanted);
        self.readings.retain(|node, _| wanted.contains_key(node));
        for (node, (log, from)) in wanted {
            self.readings.entry(node).or_insert_with(|| Reading::begin(relay.clone(), log, from));
        }
    }
}

impl Reading {
    fn begin(relay: Arc<Relay>, log: FinishedLog, from: BatchNo) -> Self {
        let FinishedLog { node, window, end } = log;
        let from = from.max(BatchNo(end.0.saturating_sub(MOST_BATCHES)));
        let (host, evidence) = (relay.context.host.clone(), Arc::<OnceLock<_>>::default());
        let found = evidence.clone();
        let read = async move {
            let (context, mut evidence) = (&relay.context, Evidence::starting_at(from));
            let take = |batch, entries| match entries {
                Some(entries) => evidence.add(batch, entries),
                None => evidence = Evidence::starting_at(batch + 1),
            };
            let log = WalKeys { node, window };
            read_finished(&context.bucket, &context.recovery_budget, log, from..end, take).await;
            found.get_or_init(|| evidence);
            relay.stir();
        };
        Self { evidence, _task: host.spawn(ThreadPool::Compute, read) }
    }
}

impl Evidence {
    fn starting_at(from: BatchNo) -> Self {
        Self { from, writes: BTreeMap::new(), removals: BTreeMap::new() }
    }

    fn add(&mut self, batch: BatchNo, entries: Vec<Entry>) {
        for Entry { name, change, .. } in entries {
            match change {
                Change::Write(write) => {
                    let records = write.span.first..write.span.end();
                    self.writes
                        .insert((name, write.call), Written { records, closed: write.close });
                }
                Change::Trim { .. } | Change::Delete { .. } | Change::SoftDelete { .. } => {
                    self.removals.insert(name, batch);
                }
                _ => {}
            }
        }
    }

    fn fate_of(&self, call: &Call, sent: LogicalTime, own: NodeEpoch) -> Fate {
        // This may take in other relays' calls too, which only costs a refusal.
        let last_call = StreamId { node: own.max(call.id.node), serial: u64::MAX };
        let key = |id| (call.name.clone(), id);
        let was_removed = self.removals.get(&call.name).is_some_and(|&batch| batch >= sent.batch);
        let removes = matches!(call.kind, CallKind::Do(Op::Trim { .. } | Op::Delete));
        match self.writes.range(key(call.id)..=key(last_call)).next() {
            Some(((_, id), Written { records, closed })) if *id == call.id => Fate::Stored(Ack {
                records: Some(records.clone()),
                duplicate: false,
                highest_counter: None,
                closed_at: closed.then_some(records.end),
                epoch: sent.epoch,
            }),
            _ if self.from > sent.batch || was_removed && removes => Fate::Unknown,
            later => Fate::Absent { overtaken: later.is_some() || was_removed },
        }
    }
}
