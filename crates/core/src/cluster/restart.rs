//! Who gets the shards after a restart of all nodes.
//!
//! The shards were balanced when the cluster stopped. So all shards of a former writer go to one node, its
//! *replacement*. Each WAL is then read once, the first node to start takes no more than any other, and nothing has to
//! move afterwards. Only a writer that had too little spare CPU for a backlog gets several replacements, and only if the
//! cluster had standbys to spare.
//!
//! The coordinator announces each replacement as the planned owner of the shards. A writer's recovery waits for that,
//! for a few seconds at most. Until its recovery, the writer's address, zone and last heartbeat are still there
//! to choose by.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::failure_detector::fit_nodes;
use super::placement::IMBALANCE_TOLERANCE;
use super::{ClusterMap, Heartbeats, Member, Plan, PlanChange, Shard, wake_delay};
use crate::NodeEpoch;

/// A cluster with fewer requests a second waits for no replacement. One node can take them all, and hand its shards
/// on at leisure.
const FEWEST_OPS_PER_S_TO_WAIT: f64 = 1000.0;
/// A writer has a replacement for each so many percent of its CPU. The appends of the outage come all at once, their
/// streams are cold, and a replacement must relay its own clients' backlog meanwhile.
const BUSY_PERCENT_PER_REPLACEMENT: u8 = 20;
/// Further replacements leave out about one node in so many. So neither the last to start nor the worst machines are needed.
const ONE_NODE_SPARED_IN: usize = 4;

/// The size of a cluster before it stopped.
#[derive(Clone, Copy, Debug)]
pub struct FormerSize {
    pub nodes: usize,
    pub writers: usize,
}

impl FormerSize {
    /// How many replacements a `writer` gets. The standbys are shared out by the writers' hashes, since an earlier
    /// failover may have left many writers with a few shards each.
    fn replacements(self, map: &ClusterMap, heartbeats: &Heartbeats, writer: NodeEpoch) -> usize {
        let usable = self.nodes - self.nodes.div_ceil(ONE_NODE_SPARED_IN);
        let standbys = usable.saturating_sub(self.writers) as f64;
        let share: f64 = map.shards_of(writer).map(|shard| shard.range.share()).sum();
        // A writer that is a little under its fair share must not lose a standby to rounding.
        let most = 1 + (standbys * share * (1.0 + IMBALANCE_TOLERANCE)) as usize;
        let busy_percent = heartbeats.get(&writer).map_or(0, |it| it.report.busy_percent);
        let wanted = usize::from(busy_percent.div_ceil(BUSY_PERCENT_PER_REPLACEMENT));
        wanted.min(most).min(map.shards_of(writer).count()).max(1)
    }
}

/// The members of a busy cluster that had fallen silent before this process started.
#[derive(Clone, Debug, Default)]
pub struct StoppedNodes(BTreeSet<NodeEpoch>);

impl StoppedNodes {
    /// `uptime` is that of this process when it read the `heartbeats`.
    pub fn find(map: &ClusterMap, heartbeats: &Heartbeats, uptime: Duration) -> Self {
        let stopped = heartbeats.iter().filter(|(_, heartbeat)| heartbeat.age > uptime);
        let (mut ops_per_s, mut share) = (0.0, 0.0);
        for load in stopped.clone().flat_map(|(_, heartbeat)| &heartbeat.report.loads) {
            ops_per_s += f64::from(load.ops_per_s.max(load.latest_ops_per_s));
            share += map.shard_of(load.shard).range.share();
        }
        // The writers that have been recovered have no heartbeats, so the others stand for them.
        let was_busy = ops_per_s > FEWEST_OPS_PER_S_TO_WAIT * share;
        Self(stopped.map(|(&node, _)| node).filter(|_| was_busy).collect())
    }

    /// The stopped writers with a shard that is not planned to move to a running node. One whose recovery waits
    /// for an operator is left out.
    pub fn without_replacements(&self, map: &ClusterMap) -> BTreeSet<NodeEpoch> {
        if self.0.is_empty() {
            return BTreeSet::new();
        }
        let recoverable = BTreeSet::from_iter(map.to_recover());
        let unplaced = map.shards().iter().filter(|it| self.0.contains(&self.holder(it)));
        let owners = unplaced.filter_map(Shard::owner);
        owners.filter(|node| map.is_live(*node) || recoverable.contains(node)).collect()
    }

    /// The node that is to get the first shard of a stopped `writer`, and that had best recover it.
    pub fn replacement_of(&self, map: &ClusterMap, writer: NodeEpoch) -> Option<NodeEpoch> {
        let shard = self.0.contains(&writer).then(|| map.shards_of(writer).next())??;
        Some(self.holder(shard)).filter(|&holder| holder != writer)
    }

    /// The node that has the shard, or will have. A move to a stopped node was planned before the stop.
    fn holder(&self, shard: &Shard) -> NodeEpoch {
        let destination = shard.destination().filter(|node| !self.0.contains(node));
        destination.or(shard.owner()).unwrap_or_default()
    }

    /// The plans that give sealed writers their replacements, among the fit nodes that have no shards. A writer
    /// gets all of its replacements at once. [Late machines](wake_delay) are passed over as far as there are spare nodes.
    /// Otherwise the promptest go first, and among equals those that were the quickest to join.
    ///
    /// | The first replacement is | Because |
    /// |---|---|
    /// | The node at the writer's address | It is the same machine, and clients' routes stay right. |
    /// | Else a node of its zone | The writers stay spread over the zones. |
    /// | Else a node of a zone with fewer writers | They are then spread no worse. |
    pub fn announce_replacements(
        &self,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        size: FormerSize,
    ) -> Vec<PlanChange> {
        let mut waiting = self.without_replacements(map);
        if waiting.is_empty() {
            return Vec::new();
        }
        let member = |node: &NodeEpoch| &*map.members[node];
        let holders = map.shards().iter().filter(|it| it.owner().is_some());
        let holders = BTreeSet::from_iter(holders.map(|shard| self.holder(shard)));
        let mut writers_in = BTreeMap::<&str, usize>::new();
        holders.iter().for_each(|node| *writers_in.entry(&member(node).zone).or_default() += 1);
        let fit = fit_nodes(map, heartbeats);
        let mut empty = Vec::from_iter(fit.difference(&holders).filter(|it| member(it).weight > 0));
        empty.sort_by_key(|node| heartbeats.get(node).map(|it| it.report.wake_delay.grade()));
        let late = wake_delay::late_among(heartbeats, fit.iter().copied());
        let further = |writer| size.replacements(map, heartbeats, writer) - 1;
        let needed = holders.len() + waiting.iter().copied().map(further).sum::<usize>();
        for _spare_node in needed..size.nodes {
            empty.pop_if(|node| late.contains(node));
        }

        let mut first_replacements = BTreeMap::new();
        for closeness in [Closeness::Address, Closeness::Zone, Closeness::EmptierZone] {
            waiting.retain(|node| {
                let writer = member(node);
                let suits = |replacement: &&NodeEpoch| {
                    closeness.suits(member(replacement), writer, &writers_in)
                };
                let Some(place) = empty.iter().position(suits) else { return true };
                let replacement = empty.remove(place);
                *writers_in.entry(&writer.zone).or_default() -= 1;
                *writers_in.entry(&member(replacement).zone).or_default() += 1;
                first_replacements.insert(*node, replacement);
                false
            });
        }

        let mut changes = Vec::new();
        // A writer that is not sealed yet only keeps its first replacement from the others.
        for (writer, first) in
            first_replacements.into_iter().filter(|(writer, _)| member(writer).sealed)
        {
            let further = further(writer);
            if further > empty.len() {
                continue;
            }
            let replacements = Vec::from_iter([first].into_iter().chain(empty.drain(..further)));
            let shards = map.shards_of(writer).zip(replacements.into_iter().cycle());
            changes.extend(
                shards
                    .map(|(shard, &replacement)| shard.plan_change(Some(Plan::Move(replacement)))),
            );
        }
        changes
    }
}

#[derive(Clone, Copy)]
enum Closeness {
    Address,
    Zone,
    EmptierZone,
}

impl Closeness {
    fn suits(
        self,
        replacement: &Member,
        writer: &Member,
        writers_in: &BTreeMap<&str, usize>,
    ) -> bool {
        let writers = |it: &Member| writers_in.get(it.zone.as_str()).copied().unwrap_or(0);
        match self {
            Self::Address => replacement.peer_address == writer.peer_address,
            Self::Zone => replacement.weight >= writer.weight && replacement.zone == writer.zone,
            Self::EmptierZone => {
                replacement.weight >= writer.weight && writers(replacement) < writers(writer)
            }
        }
    }
}
