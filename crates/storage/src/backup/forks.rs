//! Finding the forks that a backup has caught without their sources.
//!
//! A source holds its fork's reference from before the fork is created until after it is deleted. So if
//! the cut of the source's shard lacks the reference, the fork did not exist at the moment of that cut,
//! and neither did any fork of it. The backup then takes the fork as of that moment: absent.
//!
//! The exception is an *orphaned* fork, whose reference has been given up as lost, and whose own
//! records are sound. A fork that is older than a round, and has no reference in it, is either orphaned
//! or was deleted during the round. The next round still has it only in the first case.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::stream::StreamHead;
use freshet_core::{LogicalTime, StreamId, StreamName};

#[derive(Default)]
pub(super) struct ForkGraph {
    forks: BTreeMap<StreamId, ScannedFork>,
    /// The forks for which some stream holds a reference, and those that are kept without one.
    referenced: BTreeSet<StreamId>,
}

pub(super) struct ScannedFork {
    pub name: StreamName,
    pub id: StreamId,
    source: StreamId,
    /// A logical time of its shard from just before it was created.
    since: LogicalTime,
    /// Whether it may have been created before the round began.
    is_old: bool,
    /// Whether clients can see it, which they cannot once it is soft-deleted.
    pub is_visible: bool,
}

impl ForkGraph {
    pub fn add_stream(&mut self, name: &StreamName, head: &StreamHead) {
        if let Some(lineage) = head.lineage() {
            let fork = ScannedFork {
                name: name.clone(),
                id: head.id,
                source: lineage.stream,
                since: lineage.fork_ref.since,
                is_old: true,
                is_visible: !head.is_soft_deleted(),
            };
            self.forks.insert(head.id, fork);
        }
        self.referenced.extend(head.fork_refs().map(|(fork, _)| fork));
    }

    /// Notes the `end` of the cut of the one shard whose streams have been added.
    pub fn note_cut(&mut self, end: LogicalTime) {
        self.forks.values_mut().for_each(|fork| fork.is_old = fork.since <= end);
    }

    /// The forks that may be orphaned. Ask once all shards are added.
    pub fn old_and_unreferenced(&self) -> Vec<StreamId> {
        let old = self.forks.values().filter(|fork| fork.is_old).map(|fork| fork.id);
        old.filter(|fork| !self.referenced.contains(fork)).collect()
    }

    /// Keeps these forks from counting as dangling.
    pub fn keep(&mut self, forks: Vec<StreamId>) {
        self.referenced.extend(forks);
    }

    pub fn add(&mut self, other: Self) {
        self.forks.extend(other.forks);
        self.referenced.extend(other.referenced);
    }

    /// The forks that lack a reference, or descend from one that does. Ask once all shards are added.
    pub fn dangling(&self) -> impl Iterator<Item = &ScannedFork> {
        self.forks.values().filter(|&fork| {
            let mut lineage = std::iter::successors(Some(fork), |it| self.forks.get(&it.source));
            lineage.any(|ancestor| !self.referenced.contains(&ancestor.id))
        })
    }
}
