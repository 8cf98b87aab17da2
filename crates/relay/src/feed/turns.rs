//! Fairness among a feed's owners. No I/O.
//!
//! A feed that is paused after each page gives up its other polls, so the fastest busy owner would win
//! every time. The other busy owners, and those that have not been heard for long, are therefore polled alone
//! after a pause, until each has answered.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::NodeEpoch;
use freshet_host::Instant;
use freshet_membership::timing::relay::{FEED_OWNER_NEGLECT, FEED_OWNER_TURN};

#[derive(Default)]
pub(super) struct OwnerTurns {
    /// For each owner that has been polled since its last answer, when that first was.
    unheard_since: BTreeMap<NodeEpoch, Instant>,
    /// For each owner, how many polls it has refused for overload since its last answer.
    refusals: BTreeMap<NodeEpoch, u32>,
    /// The owners whose last answer had changes, in the order of those answers.
    busy: Vec<NodeEpoch>,
    /// The owners whose turn it is. If there are none, it is everybody's.
    favoured: BTreeSet<NodeEpoch>,
    /// When their turn ends, if they have been polled since the last pause.
    turn_end: Option<Instant>,
}

impl OwnerTurns {
    pub fn note_poll(&mut self, owner: NodeEpoch, now: Instant) {
        self.unheard_since.entry(owner).or_insert(now);
    }

    pub fn note_refusal(&mut self, owner: NodeEpoch) {
        let refusals = self.refusals.entry(owner).or_default();
        *refusals = refusals.saturating_add(1);
    }

    pub fn refusals(&self, owner: NodeEpoch) -> u32 {
        self.refusals.get(&owner).copied().unwrap_or(0)
    }

    pub fn note_answer(&mut self, owner: NodeEpoch, has_changes: bool) {
        self.refusals.remove(&owner);
        self.end_turn(owner, has_changes);
    }

    fn end_turn(&mut self, owner: NodeEpoch, has_changes: bool) {
        self.unheard_since.remove(&owner);
        self.busy.retain(|&other| other != owner);
        self.busy.extend(has_changes.then_some(owner));
        self.favoured.remove(&owner);
    }

    pub fn note_pause(&mut self, now: Instant) {
        self.turn_end = None;
        if self.favoured.is_empty() {
            let neglected =
                self.unheard_since.iter().filter(|&(_, &at)| at + FEED_OWNER_NEGLECT <= now);
            self.favoured = neglected.map(|(&owner, _)| owner).collect();
            self.favoured.extend(self.busy.iter().rev().skip(1));
        }
    }

    /// Forgets the owners that have none of the feed's hashes any more, and ends a turn that has had its time.
    pub fn update(&mut self, is_owner: impl Fn(&NodeEpoch) -> bool, now: Instant) {
        self.unheard_since.retain(|owner, _| is_owner(owner));
        self.refusals.retain(|owner, _| is_owner(owner));
        self.busy.retain(&is_owner);
        self.favoured.retain(is_owner);
        if !self.favoured.is_empty() && *self.turn_end.get_or_insert(now + FEED_OWNER_TURN) <= now {
            for owner in std::mem::take(&mut self.favoured) {
                self.end_turn(owner, false);
            }
        }
    }

    pub fn allows(&self, owner: NodeEpoch) -> bool {
        self.favoured.is_empty() || self.favoured.contains(&owner)
    }
}
