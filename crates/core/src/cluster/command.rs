//! The commands of the command log, and the pure function that applies them.
//!
//! A command is appended without a look at the log, so it may be stale by the time it lands.
//! Applying such a command changes nothing. Policy lives elsewhere: commands name their heirs, so
//! that releases with different ideas of balance still agree on the map.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::log_damage::AuditedLog;
use super::{
    ClusterMap, Damage, DeferredLog, FinishedLog, Job, JobEvent, Member, Ownership, Plan, Shard,
    WalGap,
};
use crate::codec::Versioned;
use crate::{BatchNo, NameHash, NodeEpoch, StreamEpoch};

/// A relay wants a log's end within moments of its finish. This is for many at once.
const REMEMBERED_LOGS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The position of this command becomes the node's epoch.
    Join(Member),
    SetWeight {
        node: NodeEpoch,
        weight: u16,
    },
    /// From here the node can commit nothing.
    Seal(NodeEpoch),
    /// The sealed node's last checkpoint is committed, and its shards leave it.
    Finish {
        node: NodeEpoch,
        new_owners: Vec<NewOwner>,
        outcome: RecoveryOutcome,
        /// Rival recoveries commit different checkpoints, so their logs must differ too.
        nonce: u64,
    },
    Release {
        node: NodeEpoch,
        shards: Vec<NameHash>,
        new_owners: Vec<NewOwner>,
    },
    Split {
        node: NodeEpoch,
        shards: Vec<NameHash>,
    },
    /// Gives away shards that are free.
    Assign(Vec<NewOwner>),
    ChangePlans(Vec<PlanChange>),
    /// An operator accepts the loss that stopped the shards of this node. Its log is read once more,
    /// and whatever has been restored up to the first gap is kept.
    Resume(NodeEpoch),
    /// An operator says where the shard with this hash is to be, or leaves that to placement again.
    Pin {
        shard: NameHash,
        node: Option<NodeEpoch>,
    },
    /// Keeps the books of the [quarantine](super::Job).
    Jobs(JobEvent, Vec<Job>),
    /// The owner has committed the shard's part of its deferred log. With a `gap` it has
    /// committed nothing, and gives the shard up.
    Replayed {
        node: NodeEpoch,
        shard: NameHash,
        gap: Option<WalGap>,
    },
    /// The owner's compaction has met this damage, or no longer meets any.
    ReportDamage {
        node: NodeEpoch,
        shard: NameHash,
        damage: Option<String>,
    },
    /// An operator gives up whatever cannot be read in the shard with this hash.
    AcceptLoss(NameHash),
    /// The shard's salvage is over: its runs have been rewritten without the loss, or cannot be.
    Salvaged(NameHash),
    /// The logs of these finished nodes have been audited, each with the damage that it showed.
    Audited(Vec<(NodeEpoch, Option<String>)>),
}

impl Versioned for Command {
    const VERSION: u8 = 5;
}

/// What became of a sealed node's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryOutcome {
    /// The node had no shards, so nobody looked.
    Unread,
    /// The batches before this one count, and no others ever will.
    Ends(BatchNo),
    /// The log is fenced, but no checkpoint was made of it: each shard's next owner replays these
    /// batches for that shard alone.
    Deferred { trim: BatchNo, end: BatchNo },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewOwner {
    pub shard: NameHash,
    pub node: NodeEpoch,
}

/// Sets or withdraws a shard's plan, if the shard is still as it was when the order was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanChange {
    pub range: crate::HashRange,
    pub epoch: StreamEpoch,
    pub plan: Option<Plan>,
}

impl Shard {
    pub fn plan_change(&self, plan: Option<Plan>) -> PlanChange {
        PlanChange { range: self.range, epoch: self.epoch, plan }
    }
}

impl ClusterMap {
    /// Applies the next command in the log.
    pub fn apply(&mut self, command: Command) {
        self.position = self.position + 1;
        self.fingerprints.extend(&command);
        match command {
            Command::Join(member) => {
                drop(self.members.insert(NodeEpoch(self.position.0), member.into()))
            }
            Command::SetWeight { node, weight } => {
                self.members.entry(node).and_modify(|member| Arc::make_mut(member).weight = weight);
                if weight == 0 {
                    self.unpin(node);
                }
            }
            Command::Seal(node) => {
                self.members.entry(node).and_modify(|member| Arc::make_mut(member).sealed = true);
                for shard in &mut self.shards {
                    shard.plan.take_if(|plan| *plan == Plan::Move(node));
                }
                self.unpin(node);
            }
            Command::Finish { node, new_owners, outcome, .. } => {
                self.finish(node, outcome, &new_owners)
            }
            Command::Release { node, shards, new_owners } => {
                for id in shards {
                    if let Some(at) = self.held_by(node, id) {
                        (self.shards[at].ownership, self.shards[at].plan) = (Ownership::Free, None);
                        self.shards[at].inherited = false;
                    }
                }
                self.assign(&new_owners);
            }
            Command::Split { node, shards } => self.split(node, &shards),
            Command::Assign(new_owners) => self.assign(&new_owners),
            Command::ChangePlans(orders) => orders.into_iter().for_each(|order| self.order(order)),
            Command::Resume(node) => self.resume(node),
            Command::Pin { shard, node } => {
                if node.is_none_or(|node| self.takes_shards(node)) {
                    let at = self.index_of(shard);
                    self.shards[at].pin = node;
                }
            }
            Command::ReportDamage { node, shard, damage } => {
                if let Some(at) = self.held_by(node, shard)
                    && self.shards[at].loss_accepted_in().is_none()
                {
                    self.shards[at].damage = damage.map(|reason| Damage::Found(reason).into());
                }
            }
            Command::AcceptLoss(hash) => {
                let at = self.index_of(hash);
                let shard = &mut self.shards[at];
                let epoch = shard.loss_accepted_in().unwrap_or(shard.epoch);
                shard.damage = Some(Damage::Accepted(epoch).into());
            }
            Command::Salvaged(id) => {
                let at = self.index_of(id);
                self.shards[at].damage = None;
            }
            Command::Jobs(event, jobs) => self.record(&event, &jobs),
            Command::Replayed { node, shard, gap } => self.replayed(node, shard, gap),
            Command::Audited(logs) => {
                logs.into_iter().for_each(|(node, damage)| self.audited(node, damage));
            }
        }
    }

    fn unpin(&mut self, node: NodeEpoch) {
        for shard in &mut self.shards {
            shard.pin.take_if(|pin| *pin == node);
        }
    }

    fn held_by(&self, node: NodeEpoch, id: NameHash) -> Option<usize> {
        let at = self.index_of(id);
        let shard = &self.shards[at];
        (self.is_live(node) && shard.id() == id && shard.owner() == Some(node)).then_some(at)
    }

    fn finish(&mut self, node: NodeEpoch, outcome: RecoveryOutcome, new_owners: &[NewOwner]) {
        if self.is_live(node) {
            return;
        }
        let Some(member) = self.members.remove(&node) else { return };
        if let RecoveryOutcome::Ends(end) | RecoveryOutcome::Deferred { end, .. } = outcome {
            let log = FinishedLog { node, window: member.window, end };
            if matches!(outcome, RecoveryOutcome::Ends(_)) {
                self.finished.truncate(REMEMBERED_LOGS - 1);
                self.finished.push_front(log);
            }
            // An audit could only find again what an operator has given up.
            if self.accepted_end(Job::Recovery(node)).is_none() {
                let ranges = self.shards_of(node).map(|shard| shard.range).collect();
                self.unaudited.insert(node, AuditedLog { log, ranges });
            }
        }
        self.attempts.remove(&Job::Recovery(node));
        for at in 0..self.shards.len() {
            if self.shards[at].owner() != Some(node) {
                continue;
            }
            let ownership = self.vacancy(self.shards[at].id());
            let shard = &mut self.shards[at];
            (shard.ownership, shard.plan, shard.inherited) = (ownership, None, true);
            // A shard that still awaits an earlier log was never served, so is not in this one.
            if let (&RecoveryOutcome::Deferred { trim, end }, None) = (&outcome, &shard.deferred) {
                let log =
                    DeferredLog { node, window: member.window, trim, end, epoch: shard.epoch };
                shard.deferred = Some(log.into());
            }
        }
        self.assign(new_owners);
    }

    fn replayed(&mut self, node: NodeEpoch, id: NameHash, gap: Option<WalGap>) {
        let Some(at) = self.held_by(node, id) else { return };
        let (shard, job) = (&mut self.shards[at], Job::Adoption(id));
        if let Some(gap) = gap {
            (shard.ownership, shard.plan) = (Ownership::Suspended, None);
            self.record(&JobEvent::Stopped(node, gap), &[job]);
        } else {
            shard.deferred = None;
            self.forget_gap(job);
        }
    }

    fn assign(&mut self, new_owners: &[NewOwner]) {
        for new_owner in new_owners {
            let (at, live) = (self.index_of(new_owner.shard), self.is_live(new_owner.node));
            let shard = &mut self.shards[at];
            if live && shard.ownership == Ownership::Free {
                (shard.ownership, shard.epoch) =
                    (Ownership::Owned(new_owner.node), shard.epoch + 1);
            }
        }
    }

    /// In one pass, since a cluster that starts large splits thousands of shards at a time.
    fn split(&mut self, node: NodeEpoch, ids: &[NameHash]) {
        let parents: BTreeSet<_> = ids.iter().filter_map(|&id| self.held_by(node, id)).collect();
        let (Some(&first), Some(&last)) = (parents.first(), parents.last()) else { return };
        let mut split = Vec::with_capacity(last + 1 - first + parents.len());
        for (at, shard) in (first..=last).zip(&self.shards[first..]) {
            match shard.range.halves().filter(|_| parents.contains(&at)) {
                Some(halves) => {
                    split.extend(halves.map(|range| Shard { range, plan: None, ..shard.clone() }))
                }
                None => split.push(shard.clone()),
            }
        }
        self.shards.splice(first..=last, split);
    }

    fn order(&mut self, order: PlanChange) {
        let at = self.index_of(order.range.start);
        let shard = &self.shards[at];
        let current = shard.range == order.range && shard.epoch == order.epoch;
        let possible = match (order.plan, shard.owner()) {
            (_, None) => false,
            (Some(Plan::Move(to)), Some(owner)) => to != owner && self.is_live(to),
            (Some(Plan::Split), _) => shard.range.halves().is_some(),
            (None, _) => true,
        };
        // An order from before a pin must not take the shard from where the operator wants it.
        let strays = shard.is_at_its_pin() && matches!(order.plan, Some(Plan::Move(_)));
        if current && possible && !strays {
            self.shards[at].plan = order.plan;
        }
    }
}
