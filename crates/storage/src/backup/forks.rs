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
//! a round has a new suspect. A fork that no earlier round has seen can be an orphan only if something has
//! been lost since the round before, so the rounds also go on after each [sign of a loss](LossSigns).
//!
//! In the same way, a reference is narrowed only to what forks still inherit. So if an ancestor's cut has
//! given up records that a fork can read, the fork had been deleted by the moment of that cut. If the
//! next round still has it as visible, that deletion has been lost, and the fork counts as orphaned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use freshet_core::stream::StreamHead;
use freshet_core::stream::fork::ForkRef;
use freshet_core::{HashRange, LogicalTime, NameHash, Seq, StreamEpoch, StreamId, StreamName};

use crate::markers::Root;

/// What changes in a shard's root when an operator accepts a loss. Moves and compactions can change it too.
#[derive(Clone, Copy)]
pub(super) struct LossSigns {
    range: HashRange,
    /// A shard that has lost a WAL's end goes on in a new epoch.
    epoch: StreamEpoch,
    /// Where the newest run ends.
    written: LogicalTime,
    /// A salvage raises it to `written`.
    forgotten: LogicalTime,
}

impl LossSigns {
    pub fn of(root: &Root) -> Self {
        let tables = &root.shard().tables;
        Self {
            range: root.range,
            epoch: root.shard().epoch,
            written: tables.iter().map(|table| table.rank).max().unwrap_or_default(),
            forgotten: tables.iter().map(|table| table.forgotten).max().unwrap_or_default(),
        }
    }

    fn rule_out_loss_since(&self, earlier: &Self) -> bool {
        self.epoch == earlier.epoch
            && (self.forgotten == earlier.forgotten || self.forgotten < earlier.written)
    }
}

#[derive(Default)]
pub(super) struct ForkGraph {
    /// By the first hash of each shard.
    loss_signs: BTreeMap<NameHash, LossSigns>,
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
    /// How many rounds there have been since the last sign of a loss.
    rounds: usize,
    /// Those of the last round.
    loss_signs: BTreeMap<NameHash, LossSigns>,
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
        let has_lost_nothing = forks.loss_signs.values().all(|now| {
            let earlier = self.loss_signs.range(..=now.range.start).next_back();
            earlier.is_some_and(|(_, earlier)| now.rule_out_loss_since(earlier))
        });
        self.loss_signs.clone_from(&forks.loss_signs);
        self.suspected.extend(suspects.iter().filter(|fork| self.old.contains(fork)));
        if has_lost_nothing {
            suspects.retain(|fork| self.old.contains(fork));
        } else {
            self.rounds = 0;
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
    pub fn note_cut(&mut self, end: LogicalTime, signs: LossSigns) {
        self.loss_signs.insert(signs.range.start, signs);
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
        self.loss_signs.extend(other.loss_signs);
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
