//! Finding the forks that a backup has caught without their sources.
//!
//! A source holds its fork's reference from before the fork is created until after it is deleted. So if
//! the cut of the source's shard lacks the reference, the fork did not exist at the moment of that cut,
//! and neither did any fork of it. The backup then takes the fork as of that moment: absent.
//!
//! The exception is an *orphaned* fork, whose reference has been lost and not restored, and whose own
//! records are sound. A fork that is older than a round, and has no reference in it, is either orphaned
//! or was deleted during the round. The next round still has it only in the first case. Only an earlier
//! round shows that a fork is that old, so it takes three to know an orphan, and one more whenever
//! a round has a new suspect.
//!
//! In the same way, a reference is narrowed only to what forks still inherit. So if an ancestor's cut has
//! given up records that a fork can read, the fork had been deleted by the moment of that cut. If the
//! next round still has it as visible, that deletion has been lost, and the fork counts as orphaned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use freshet_core::stream::StreamHead;
use freshet_core::stream::fork::ForkRef;
use freshet_core::{LogicalTime, Seq, StreamId, StreamName};

#[derive(Default)]
pub(super) struct ForkGraph {
    forks: BTreeMap<StreamId, ScannedFork>,
    /// The forks for which some stream holds a reference, each with that reference. Those that are kept
    /// without one, or with one that a loss has left incomplete, have `None`.
    referenced: BTreeMap<StreamId, Option<ForkRef>>,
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
    pub has_forks: bool,
    /// The records of its ancestors that it has not trimmed.
    inherited: Range<Seq>,
}

/// The forks that are first seen after so many rounds count as young in all later ones. Otherwise clients that keep
/// creating and deleting forks could make the rounds go on for ever.
const ROUNDS_THAT_AGE_FORKS: usize = 4;

/// What the rounds so far have shown of orphans.
#[derive(Default)]
pub(super) struct OrphanSearch {
    rounds: usize,
    /// The forks that are older than the next round.
    old: BTreeSet<StreamId>,
    /// The forks that were suspects in a round that they are older than. If a later round has one, it is an orphan.
    suspected: BTreeSet<StreamId>,
}

impl OrphanSearch {
    /// Keeps the known orphans in the `forks` of the next round. Returns whether that round can have no others.
    pub fn settle(&mut self, forks: &mut ForkGraph) -> bool {
        forks.keep(&self.suspected);
        let mut suspects = forks.suspects();
        if self.rounds > 0 {
            suspects.retain(|fork| self.old.contains(fork));
            self.suspected.extend(&suspects);
        }
        if self.rounds < ROUNDS_THAT_AGE_FORKS {
            self.old.extend(forks.forks.keys());
        }
        self.rounds += 1;
        suspects.is_empty()
    }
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
                has_forks: head.fork_refs().next().is_some(),
                inherited: head.first..head.fork_point(),
            };
            self.forks.insert(head.id, fork);
        }
        let if_complete = |fork_ref: &ForkRef| (!fork_ref.is_incomplete).then(|| fork_ref.clone());
        self.referenced.extend(head.fork_refs().map(|(fork, it)| (fork, if_complete(it))));
    }

    /// Notes the `end` of the cut of the one shard whose streams have been added.
    pub fn note_cut(&mut self, end: LogicalTime) {
        self.forks.values_mut().for_each(|fork| fork.is_old = fork.since <= end);
    }

    /// The forks that may be orphaned. Ask once all shards are added.
    fn suspects(&self) -> Vec<StreamId> {
        let is_suspect = |fork: &&ScannedFork| {
            fork.is_old && !self.referenced.contains_key(&fork.id)
                || fork.is_visible && self.is_narrowed_away(fork)
        };
        self.forks.values().filter(is_suspect).map(|fork| fork.id).collect()
    }

    /// Keeps those of the `orphans` that this round has, which are then no suspects.
    fn keep(&mut self, orphans: &BTreeSet<StreamId>) {
        for fork in orphans.iter().filter_map(|id| self.forks.get(id)) {
            if fork.is_visible || !self.referenced.contains_key(&fork.id) {
                self.referenced.insert(fork.id, None);
            }
        }
    }

    pub fn add(&mut self, other: Self) {
        self.forks.extend(other.forks);
        self.referenced.extend(other.referenced);
    }

    /// The forks that lack a reference, or descend from one that does. Ask once all shards are added.
    pub fn dangling(&self) -> impl Iterator<Item = &ScannedFork> {
        self.forks.values().filter(|fork| self.is_dangling(fork))
    }

    /// The other visible forks whose records an ancestor no longer keeps. Ask once all shards are added.
    pub fn narrowed_away(&self) -> impl Iterator<Item = &ScannedFork> {
        let visible = self.forks.values().filter(|fork| fork.is_visible && !self.is_dangling(fork));
        visible.filter(|fork| self.is_narrowed_away(fork))
    }

    fn is_dangling(&self, fork: &ScannedFork) -> bool {
        self.lineage(fork).any(|ancestor| !self.referenced.contains_key(&ancestor.id))
    }

    fn is_narrowed_away(&self, fork: &ScannedFork) -> bool {
        let mut needed = fork.inherited.clone();
        for ancestor in self.lineage(fork) {
            // Nothing is kept for an orphan, so what is missing beyond it shows no deletion.
            let Some(Some(kept)) = self.referenced.get(&ancestor.id) else { break };
            needed.end = needed.end.min(ancestor.inherited.end);
            if !needed.is_empty() && !kept.covers(&needed) {
                return true;
            }
        }
        false
    }

    /// The fork, and those of its ancestors that are forks.
    fn lineage<'a>(&'a self, fork: &'a ScannedFork) -> impl Iterator<Item = &'a ScannedFork> {
        std::iter::successors(Some(fork), |it| self.forks.get(&it.source))
    }
}
