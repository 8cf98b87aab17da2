//! Which history of its cluster a feed's position has seen.
//!
//! A snapshot that is put back discards all that followed it, and the position of a reader who has had any of that
//! must be refused. After a crash nothing is discarded, so no position may be. The reader has had a change that is
//! younger than the snapshot in one of two ways:
//!
//! | The change was made | That shows in |
//! |---|---|
//! | In a stream epoch that began after the snapshot | The command log's fingerprint at that epoch. Two histories differ by then, in the nonce of a recovery or of a [`Branch`](crate::cluster::Command::Branch). |
//! | In an epoch that the snapshot has | The end of its owner's WAL, which the recovery finds to be earlier than the reader has had |
//!
//! What the map no longer remembers counts as kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterMap, Fingerprint};
use crate::{BatchNo, HashRange, LogPosition, NodeEpoch, StreamEpoch};

/// The most WALs that a position names. It names only those of present owners, and of the last to have gone.
const MAX_WALS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenHistory {
    /// The newest stream epoch that the reader has met, as a position in the command log, and the log's fingerprint there.
    log: Option<(LogPosition, Fingerprint)>,
    /// For each owner that has sent the reader a change, its durable prefix at that time.
    wals: BTreeMap<NodeEpoch, BatchNo>,
}

/// What a map shows of a [`SeenHistory`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryStatus {
    /// It has been discarded.
    Discarded,
    /// The map ends before it. If that map is current, it has been discarded.
    BeyondMap,
    /// It is kept if these members, of which there may be none, are running. A snapshot shows its dead nodes as members
    /// too, until they are recovered.
    KeptIfRunning(Vec<NodeEpoch>),
}

impl SeenHistory {
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    /// Notes that the reader has had changes from an `owner` whose WAL had this `durable` prefix.
    pub fn note_changes(&mut self, owner: NodeEpoch, durable: BatchNo) {
        self.wals.entry(owner).and_modify(|had| *had = durable.max(*had)).or_insert(durable);
        if self.wals.len() > MAX_WALS {
            self.wals.pop_first();
        }
    }

    /// Notes that an owner has served the reader of these `hashes` in this epoch. A database that has lost the command
    /// which began such an epoch is refused, so the fingerprint there is final.
    pub fn note_epoch(&mut self, epoch: StreamEpoch, hashes: HashRange, map: &ClusterMap) {
        let position = LogPosition(epoch.0);
        if position <= self.position() {
            return;
        }
        let Some(fingerprint) = map.fingerprint_at(position) else { return };
        self.log = Some((position, fingerprint));
        // The fingerprint now covers the recovery or the handoff by which each former owner has lost these shards.
        let shards = || map.shards().iter().filter(|it| it.range.overlap(hashes).is_some());
        if shards().all(|shard| shard.owner().is_some() && shard.epoch <= epoch) {
            self.wals.retain(|&node, _| shards().any(|shard| shard.owner() == Some(node)));
        }
    }

    fn position(&self) -> LogPosition {
        self.log.map_or(LogPosition(0), |(position, _)| position)
    }

    /// Judges the history by the `map` of a process that has been running since the epoch `joined`.
    pub fn status(&self, map: &ClusterMap, joined: NodeEpoch) -> HistoryStatus {
        let position = self.position();
        if map.position < position {
            return HistoryStatus::BeyondMap;
        }
        if self.log.is_some_and(|(position, had)| map.has_diverged_from(position, had)) {
            return HistoryStatus::Discarded;
        }
        // After an accepted loss the streams skip the lost numbers, so their readers may go on.
        if map.last_loss().is_some_and(|loss| loss >= position) {
            return HistoryStatus::KeptIfRunning(Vec::new());
        }
        let ends_early = |(&node, &had)| map.finished_log(node).is_some_and(|wal| wal.end < had);
        if self.wals.iter().any(ends_early) {
            return HistoryStatus::Discarded;
        }
        // No process outlives the putting back of a snapshot.
        if (1..=position.0).contains(&joined.0) {
            return HistoryStatus::KeptIfRunning(Vec::new());
        }
        // A stopped shard's recovery waits for an operator, and the feed reports that instead.
        let awaited = map.shards().iter().filter(|it| it.epoch.0 <= position.0);
        let owners = awaited.filter(|it| map.outage(it).is_none()).filter_map(|it| it.owner());
        let mut owners = Vec::from_iter(owners.filter(|owner| self.wals.contains_key(owner)));
        owners.sort();
        owners.dedup();
        HistoryStatus::KeptIfRunning(owners)
    }
}
