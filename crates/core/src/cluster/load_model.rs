//! The balancer's estimate of the load of each shard and each node, in requests a second.
//!
//! A shard's load is its reported traffic, plus a base load in proportion to its range. A node's
//! *level* is the load of its shards divided by its weight, and balance means equal levels.

use std::collections::{BTreeMap, BTreeSet};

use super::rendezvous::rendezvous_score;
use super::{ClusterMap, Heartbeats, Shard, ShardLoad, waiver, wake_delay};
use crate::{NameHash, NodeEpoch};

/// The base load of one node's fair share of the hashes. Traffic far below this moves no shard,
/// since a move delays the shard's streams and no node is busy enough for that to pay.
const BASE_OPS_PER_S: f64 = 10_000.0;

/// The load of every shard, and of every node that can be given shards. A shard that is planned to
/// move counts at its destination.
pub(super) struct LoadModel<'a> {
    map: &'a ClusterMap,
    reported: BTreeMap<NameHash, ShardLoad>,
    pub nodes: BTreeMap<NodeEpoch, NodeLoad>,
    /// The candidate nodes of each weight, ordered by load. Only the first of each weight can be
    /// the lightest.
    by_weight: BTreeMap<u32, BTreeSet<(i64, NodeEpoch)>>,
}

/// A node's weight without what it has [waived](waiver), and the total load of its shards.
#[derive(Clone, Copy)]
pub(super) struct NodeLoad {
    pub weight: u32,
    pub load: i64,
}

impl NodeLoad {
    /// The node's load for each unit of its weight.
    pub fn level(self) -> f64 {
        self.load as f64 / f64::from(self.weight)
    }
}

impl<'a> LoadModel<'a> {
    pub fn new(map: &'a ClusterMap, heartbeats: &Heartbeats, fit: &BTreeSet<NodeEpoch>) -> Self {
        let reported = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.loads);
        let nodes = map.live().filter(|(node, member)| member.weight > 0 && fit.contains(node));
        let unloaded = |node, weight: u16| {
            let weight = u32::from(weight) * u32::from(waiver::kept_parts(heartbeats, node));
            (node, NodeLoad { weight, load: 0 })
        };
        let mut load_model = Self {
            map,
            reported: reported.map(|load| (load.shard, *load)).collect(),
            nodes: nodes.map(|(node, member)| unloaded(node, member.weight)).collect(),
            by_weight: BTreeMap::new(),
        };
        for shard in map.shards() {
            let load = load_model.load_of(shard);
            if let Some(node_load) =
                shard.destination().and_then(|node| load_model.nodes.get_mut(&node))
            {
                node_load.load += load;
            }
        }
        for (&node, node_load) in &load_model.nodes {
            load_model
                .by_weight
                .entry(node_load.weight)
                .or_default()
                .insert((node_load.load, node));
        }
        load_model
    }

    /// Narrows the candidates for placement to `count` nodes: those on the best machines, and of equals those with the lowest
    /// rendezvous scores for `key`. A standby on a late machine is left out in any case.
    pub fn shortlist(&mut self, heartbeats: &Heartbeats, count: usize, key: u64) {
        let standbys = self.nodes.iter().filter(|(_, it)| it.load == 0).map(|(&node, _)| node);
        let late = wake_delay::late_among(heartbeats, standbys);
        let mut ranked = Vec::from_iter(self.nodes.keys().filter(|it| !late.contains(it)).copied());
        ranked.sort_by_cached_key(|&node| {
            let grade = heartbeats.get(&node).map(|it| it.report.wake_delay.grade());
            (grade, rendezvous_score(node, key))
        });
        let listed = BTreeSet::from_iter(ranked.into_iter().take(count));
        for same_weight in self.by_weight.values_mut() {
            same_weight.retain(|(_, node)| listed.contains(node));
        }
    }

    /// The load that the shard's owner has reported, or zero.
    pub fn reported(&self, shard: &Shard) -> ShardLoad {
        self.reported.get(&shard.id()).copied().unwrap_or_default()
    }

    /// The shard's range, as a fraction of one node's fair range.
    pub fn width_of(&self, shard: &Shard) -> f64 {
        shard.range.share() * self.nodes.len() as f64
    }

    pub fn load_of(&self, shard: &Shard) -> i64 {
        let base = (self.width_of(shard) * BASE_OPS_PER_S).ceil() as i64;
        base + i64::from(self.reported(shard).ops_per_s)
    }

    pub fn total(&self) -> f64 {
        self.map.shards().iter().map(|shard| self.load_of(shard)).sum::<i64>() as f64
    }

    /// The level that every node would have in perfect balance.
    pub fn fair_level(&self) -> f64 {
        self.total() / self.nodes.values().map(|node_load| f64::from(node_load.weight)).sum::<f64>()
    }

    /// The level of a node of the average weight that has this `load`.
    pub fn level_of(&self, load: i64) -> f64 {
        self.fair_level() * self.nodes.len() as f64 * load as f64 / self.total()
    }

    /// The level that every node would have if the cluster had `count` nodes of the present average
    /// weight. It is infinite if the cluster already has that many.
    pub fn level_among(&self, count: usize) -> f64 {
        if self.nodes.is_empty() || self.nodes.len() >= count {
            return f64::INFINITY;
        }
        self.fair_level() * self.nodes.len() as f64 / count as f64
    }

    /// The candidate whose level would be lowest with `extra` load added, and that level.
    pub fn lightest(&self, extra: i64) -> Option<(NodeEpoch, f64)> {
        let levels = self.by_weight.iter().filter_map(|(&weight, same_weight)| {
            let &(load, node) = same_weight.first()?;
            Some((node, NodeLoad { weight, load: load + extra }.level()))
        });
        levels.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    pub fn add(&mut self, node: NodeEpoch, load: i64) {
        let Some(node_load) = self.nodes.get_mut(&node) else { return };
        let same_weight = self.by_weight.entry(node_load.weight).or_default();
        same_weight.remove(&(node_load.load, node));
        node_load.load += load;
        same_weight.insert((node_load.load, node));
    }

    /// Adds the shard's load to `node`, if at least half of it fits under `level`. Returns whether it did.
    pub fn place_within(&mut self, shard: &Shard, node: NodeEpoch, level: f64) -> bool {
        let load = self.load_of(shard);
        let fits = |it: &NodeLoad| NodeLoad { load: it.load + load / 2, ..*it }.level() <= level;
        let has_room = self.nodes.get(&node).is_some_and(fits);
        if has_room {
            self.add(node, load);
        }
        has_room
    }

    /// Adds the shard's load to the lightest of these `nodes`, and returns that node.
    pub fn place_among(&mut self, shard: &Shard, nodes: &[NodeEpoch]) -> Option<NodeEpoch> {
        let level = |node| self.nodes[node].level();
        let node = *nodes.iter().min_by(|a, b| level(a).total_cmp(&level(b)))?;
        self.add(node, self.load_of(shard));
        Some(node)
    }

    /// Adds the shard's load to the lightest candidate, and returns that node.
    pub fn place(&mut self, shard: &Shard) -> Option<NodeEpoch> {
        let load = self.load_of(shard);
        let (node, _) = self.lightest(load)?;
        self.add(node, load);
        Some(node)
    }
}
