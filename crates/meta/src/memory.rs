//! The database in memory, for the simulation. It is also the shortest statement of the contract.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use parking_lot::Mutex;

use crate::rows::*;
use crate::{Answered, Database, DatabaseLineage, Incarnation, Pairing, Unavailable};

/// A deterministic [`Database`]. Every call takes effect when it is first polled, and none fails but a
/// heartbeat that is out of turn.
pub struct MemoryDatabase {
    clock: Box<dyn Fn() -> Duration + Send + Sync>,
    lineage: Mutex<Option<DatabaseLineage>>,
    state: Mutex<MemoryRows>,
}

/// All that a [`MemoryDatabase`] held at one moment. The default is an empty database.
#[derive(Clone, Debug, Default)]
pub struct MemoryBackup(MemoryRows);

#[derive(Clone, Debug, Default)]
struct MemoryRows {
    incarnation: Incarnation,
    identity: Option<Bytes>,
    pairing: Pairing,
    snapshot: Option<(LogPosition, Bytes)>,
    /// `commands` starts just after this.
    dropped: LogPosition,
    /// Each with the fingerprint of the log that it ends.
    commands: VecDeque<(Bytes, Fingerprint)>,
    fingerprint: Fingerprint,
    epochs: BTreeMap<NodeEpoch, StoredEpoch>,
    tables: BTreeMap<TableKey, Bytes>,
}

#[derive(Clone, Debug)]
struct StoredEpoch {
    row: EpochRow,
    nonce: u64,
    heartbeat_at: Duration,
    report: Bytes,
}

impl MemoryDatabase {
    /// `clock` gives the time since the Unix epoch. Heartbeats age by it.
    pub fn new(clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { clock: Box::new(clock), lineage: Mutex::default(), state: Mutex::default() }
    }

    pub fn backup(&self) -> MemoryBackup {
        MemoryBackup(self.state.lock().clone())
    }

    pub fn restore(&self, backup: MemoryBackup) {
        let mut state = self.state.lock();
        *state = MemoryRows { incarnation: Incarnation(state.incarnation.0 + 1), ..backup.0 };
    }

    /// Changes the database's incarnation, as a restart does. Every new `MemoryDatabase` has the
    /// same incarnation, so two that may use one bucket need this too.
    pub fn restart_as(&self, incarnation: Incarnation) {
        self.state.lock().incarnation = incarnation;
    }

    /// Replaces a node's heartbeat, whatever is stored. A crash can put an earlier one back.
    pub fn set_heartbeat(&self, node: NodeEpoch, report: Bytes) {
        if let Some(epoch) = self.state.lock().epochs.get_mut(&node) {
            (epoch.heartbeat_at, epoch.report) = ((self.clock)(), report);
        }
    }

    /// Gives the database a lineage, which no backup has and no restore changes.
    pub fn set_lineage(&self, lineage: Option<DatabaseLineage>) {
        *self.lineage.lock() = lineage;
    }

    fn write(
        &self,
        seen: LogPosition,
        change: impl FnOnce(&mut MemoryRows) -> WriteOutcome,
    ) -> WriteOutcome {
        let mut state = self.state.lock();
        if state.end() < seen { WriteOutcome::Behind } else { change(&mut state) }
    }
}

impl MemoryRows {
    fn end(&self) -> LogPosition {
        self.dropped + self.commands.len() as u64
    }

    fn append(&mut self, command: Option<Bytes>) -> WriteOutcome {
        if let Some(command) = command {
            self.fingerprint = self.fingerprint.after(&command);
            self.commands.push_back((command, self.fingerprint));
        }
        WriteOutcome::Done(self.end())
    }

    fn add(&mut self, tables: &[TableRow]) {
        self.tables.extend(tables.iter().map(|row| (row.key, row.table.clone())));
    }

    fn row(&self, node: NodeEpoch) -> Option<&EpochRow> {
        self.epochs.get(&node).map(|epoch| &epoch.row)
    }

    fn tables_where(&self, wanted: impl Fn(&TableKey) -> bool) -> Vec<TableRow> {
        let rows = self.tables.iter().filter(|(key, _)| wanted(key));
        rows.map(|(&key, table)| TableRow { key, table: table.clone() }).collect()
    }
}

#[async_trait]
impl Database for MemoryDatabase {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        Ok(self.state.lock().identity.clone())
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        Ok(self.state.lock().identity.get_or_insert(fresh).clone())
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        let mut state = self.state.lock();
        if state.pairing.claim.generation == after && state.incarnation == pairing.claim.incarnation
        {
            state.pairing = pairing.clone();
        }
        Ok(())
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        let Rebuilt { identity, pairing, position, map, tables } = rebuilt.clone();
        let mut state = self.state.lock();
        if state.end() < position {
            *state = MemoryRows {
                incarnation: state.incarnation,
                identity: Some(identity),
                pairing,
                snapshot: Some((position, map)),
                dropped: position,
                ..MemoryRows::default()
            };
            state.add(&tables);
        }
        Ok(())
    }

    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp> {
        let state = self.state.lock();
        let (after, snapshot) = match &state.snapshot {
            Some((at, map)) if after < state.dropped => (*at, Some(map.clone())),
            _ => (after, None),
        };
        let commands = state.commands.iter().skip((after - state.dropped) as usize);
        let commands = commands.map(|(command, _)| command.clone()).collect();
        let MemoryRows { incarnation, fingerprint, .. } = *state;
        let generation = state.pairing.claim.generation;
        Ok(CatchUp { incarnation, end: state.end(), fingerprint, generation, snapshot, commands })
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        let MapSnapshot { at, fingerprint, map, drop_through } = snapshot;
        let mut state = self.state.lock();
        let place = (at - state.dropped).checked_sub(1);
        let command = place.and_then(|n| state.commands.get(n as usize));
        let is_of_this_log = command.is_some_and(|&(_, own)| own == fingerprint);
        if is_of_this_log && state.snapshot.as_ref().is_none_or(|(kept, _)| *kept <= at) {
            state.snapshot = Some((at, map));
            let count = drop_through.min(at) - state.dropped;
            state.commands.drain(..count as usize);
            state.dropped = state.dropped + count;
        }
        Ok(())
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        let mut state = self.state.lock();
        if state.end() == from {
            (state.snapshot, state.dropped) = (Some((to, map)), to);
            state.commands.clear();
        }
        Ok(())
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        Ok(self.write(seen, |state| state.append(Some(command))))
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        let heartbeat_at = (self.clock)();
        Ok(self.write(seen, |state| {
            if let Some(epoch) = state.epochs.values().find(|epoch| epoch.nonce == nonce) {
                return WriteOutcome::Done(LogPosition(epoch.row.node.0));
            }
            let row = EpochRow { node: NodeEpoch(state.end().0 + 1), ..EpochRow::default() };
            state
                .epochs
                .insert(row.node, StoredEpoch { row, nonce, heartbeat_at, report: Bytes::new() });
            state.append(Some(command))
        }))
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        let &Commit { node, number, trim, floor, .. } = commit;
        Ok(self.write(seen, |state| {
            if let Some(answer) = commit.early_outcome(state.row(node), state.end()) {
                return answer;
            }
            let row = EpochRow { node, commits: number, trim, floor, ..EpochRow::default() };
            state.epochs.entry(node).and_modify(|epoch| epoch.row = row);
            for key in &commit.remove {
                state.tables.remove(key);
            }
            state.add(&commit.add);
            state.append(commit.command.clone())
        }))
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        Ok(self.write(seen, |state| match state.epochs.get_mut(&node) {
            Some(epoch) if !epoch.row.is_sealed() => {
                epoch.row.seal = Some(state.fingerprint.after(&command));
                state.append(Some(command))
            }
            _ => WriteOutcome::Refused,
        }))
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        Ok(self.write(seen, |state| {
            if let Some(answer) = epoch.early_outcome(state.row(epoch.node)) {
                return answer;
            }
            state.epochs.remove(&epoch.node);
            state.add(tables);
            state.append(Some(command))
        }))
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        let state = self.state.lock();
        let only = |node: &NodeEpoch| state.row(*node).into_iter().copied().collect();
        let all = || state.epochs.values().map(|epoch| epoch.row).collect();
        let (epochs, tables) = match wanted {
            Wanted::Shards(node, shards) => {
                (only(node), state.tables_where(|key| shards.contains(&key.shard)))
            }
            Wanted::Objects(node, objects) => {
                (only(node), state.tables_where(|key| objects.contains(&key.object)))
            }
            Wanted::References(objects) => {
                let objects = BTreeSet::from_iter(objects);
                (all(), state.tables_where(|key| objects.contains(&key.object)))
            }
            Wanted::Epochs => (all(), Vec::new()),
            Wanted::Everything => (all(), state.tables_where(|key| !key.is_of_outage())),
        };
        let MemoryRows { incarnation, fingerprint, .. } = *state;
        let (pairing, end) = (state.pairing.clone(), state.end());
        Ok(MetadataSnapshot { incarnation, pairing, end, fingerprint, epochs, tables })
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        let now = (self.clock)();
        let mut state = self.state.lock();
        let Some(epoch) = state.epochs.get_mut(&node) else { return Ok(false) };
        if epoch.report != replaced && epoch.report != report {
            return Err(Unavailable::other_heartbeat());
        }
        (epoch.heartbeat_at, epoch.report) = (now, report);
        Ok(!epoch.row.is_sealed())
    }

    async fn lineage(&self, _: Option<DatabaseLineage>) -> Answered<Option<DatabaseLineage>> {
        Ok(*self.lineage.lock())
    }

    async fn time(&self) -> Answered<Timestamp> {
        Ok(Timestamp(0) + (self.clock)())
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        let now = (self.clock)();
        let heartbeat = |epoch: &StoredEpoch| HeartbeatRow {
            node: epoch.row.node,
            age: now.abs_diff(epoch.heartbeat_at),
            report: epoch.report.clone(),
        };
        Ok(self.state.lock().epochs.values().map(heartbeat).collect())
    }
}
