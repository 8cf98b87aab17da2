//! How much each shard weighs, and how much each node bears.

use std::collections::{BTreeMap, BTreeSet};

use super::placement::rendezvous_score;
use super::{ClusterMap, Heartbeats, Plan, Shard, ShardLoad};
use crate::{NameHash, NodeEpoch};

/// What a fair share of the hashes weighs even when nobody writes. Traffic far below this moves
/// no shard, since a move makes its streams wait and no node is busy enough for that to pay.
const RESTING_OPS_PER_S: f64 = 10_000.0;

/// The load of every shard, and of every node that can take more.
pub(super) struct LoadModel<'a> {
    map: &'a ClusterMap,
    reported: BTreeMap<NameHash, ShardLoad>,
    pub nodes: BTreeMap<NodeEpoch, NodeLoad>,
    /// The nodes of each weight, by load. Only the first of each can be the lightest.
    ranks: BTreeMap<u16, BTreeSet<(i64, NodeEpoch)>>,
}

#[derive(Clone, Copy)]
pub(super) struct NodeLoad {
    pub weight: u16,
    pub load: i64,
}

impl NodeLoad {
    pub fn level(self) -> f64 {
        self.load as f64 / f64::from(self.weight)
    }
}

impl<'a> LoadModel<'a> {
    pub fn new(map: &'a ClusterMap, heartbeats: &Heartbeats, fit: &BTreeSet<NodeEpoch>) -> Self {
        let reported = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.loads);
        let nodes = map.live().filter(|(node, member)| member.weight > 0 && fit.contains(node));
        let mut load_model = Self {
            map,
            reported: reported.map(|load| (load.shard, *load)).collect(),
            nodes: nodes.map(|(node, m)| (node, NodeLoad { weight: m.weight, load: 0 })).collect(),
            ranks: BTreeMap::new(),
        };
        for shard in map.shards() {
            let load = load_model.load_of(shard);
            if let Some(node_load) =
                destination(shard).and_then(|node| load_model.nodes.get_mut(&node))
            {
                node_load.load += load;
            }
        }
        for (&node, node_load) in &load_model.nodes {
            load_model.ranks.entry(node_load.weight).or_default().insert((node_load.load, node));
        }
        load_model
    }

    /// Keeps only `count` nodes in the running, drawn by `occasion`.
    pub fn shortlist(&mut self, count: usize, occasion: u64) {
        let mut lots: Vec<_> =
            self.nodes.keys().map(|&node| rendezvous_score(node, occasion)).collect();
        if count < lots.len() {
            let (_, &mut first_out, _) = lots.select_nth_unstable(count);
            for rank in self.ranks.values_mut() {
                rank.retain(|&(_, node)| rendezvous_score(node, occasion) < first_out);
            }
        }
    }

    pub fn reported(&self, shard: &Shard) -> ShardLoad {
        self.reported.get(&shard.id()).copied().unwrap_or_default()
    }

    /// A shard's range, as a part of one node's fair range.
    pub fn width_of(&self, shard: &Shard) -> f64 {
        shard.range.share() * self.nodes.len() as f64
    }

    pub fn load_of(&self, shard: &Shard) -> i64 {
        let resting = (self.width_of(shard) * RESTING_OPS_PER_S).ceil() as i64;
        resting + i64::from(self.reported(shard).ops_per_s)
    }

    pub fn total(&self) -> f64 {
        self.map.shards().iter().map(|shard| self.load_of(shard)).sum::<i64>() as f64
    }

    /// The level of each node if there were `count` like these. It is infinite if there are that many.
    pub fn level_among(&self, count: usize) -> f64 {
        if self.nodes.is_empty() || self.nodes.len() >= count {
            return f64::INFINITY;
        }
        let weights: f64 = self.nodes.values().map(|node_load| f64::from(node_load.weight)).sum();
        self.total() / (weights / self.nodes.len() as f64 * count as f64)
    }

    /// The node that would be least loaded with `extra` on it, and how loaded that is.
    pub fn lightest(&self, extra: i64) -> Option<(NodeEpoch, f64)> {
        let levels = self.ranks.iter().filter_map(|(&weight, rank)| {
            let &(load, node) = rank.first()?;
            Some((node, NodeLoad { weight, load: load + extra }.level()))
        });
        levels.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    pub fn add(&mut self, node: NodeEpoch, load: i64) {
        let Some(node_load) = self.nodes.get_mut(&node) else { return };
        let rank = self.ranks.entry(node_load.weight).or_default();
        rank.remove(&(node_load.load, node));
        node_load.load += load;
        rank.insert((node_load.load, node));
    }

    pub fn place(&mut self, shard: &Shard) -> Option<NodeEpoch> {
        let load = self.load_of(shard);
        let (node, _) = self.lightest(load)?;
        self.add(node, load);
        Some(node)
    }
}

fn destination(shard: &Shard) -> Option<NodeEpoch> {
    match shard.plan {
        Some(Plan::Move(to)) => Some(to),
        _ => shard.owner(),
    }
}
