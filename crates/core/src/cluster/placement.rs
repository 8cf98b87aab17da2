//! Which shard should go where, and which should be split.

use std::collections::{BTreeMap, BTreeSet};

use super::{ClusterMap, Heir, Order, Plan, Shard, ShardLoad, Survey};
use crate::{NameHash, NodeEpoch};

/// What a fair share of the hashes weighs even when nobody writes. Traffic far below this moves
/// no shard, since a move makes its streams wait and no node is busy enough for that to pay.
const RESTING_OPS_PER_S: f64 = 10_000.0;
/// A shard is split when it is more than this part of a node's fair load: 9 to 18 to a node.
const LARGEST_SHARD: f64 = 1.0 / 9.0;
/// Splitting cannot divide one hot stream, so it stops at this part of a node's fair range.
const NARROWEST_SHARD: f64 = 1.0 / 128.0;
const LARGEST_RUN_BYTES: u64 = 8 << 30;
/// Shards move while some node is this far from its fair load.
const TOLERANCE: f64 = 0.2;

/// The load of every shard, and of every node that can take more.
struct Scales<'a> {
    map: &'a ClusterMap,
    reported: BTreeMap<NameHash, ShardLoad>,
    nodes: BTreeMap<NodeEpoch, Pan>,
}

struct Pan {
    weight: f64,
    load: f64,
}

impl Pan {
    fn level_with(&self, extra: f64) -> f64 {
        (self.load + extra) / self.weight
    }
}

impl<'a> Scales<'a> {
    fn new(map: &'a ClusterMap, survey: &Survey, fit: &BTreeSet<NodeEpoch>) -> Self {
        let reported = survey.values().flat_map(|heartbeat| &heartbeat.report.loads);
        let nodes = map.live().filter(|(node, member)| member.weight > 0 && fit.contains(node));
        let mut scales = Self {
            map,
            reported: reported.map(|load| (load.shard, *load)).collect(),
            nodes: nodes
                .map(|(node, m)| (node, Pan { weight: m.weight.into(), load: 0.0 }))
                .collect(),
        };
        for shard in map.shards() {
            let load = scales.load_of(shard);
            if let Some(pan) = destination(shard).and_then(|node| scales.nodes.get_mut(&node)) {
                pan.load += load;
            }
        }
        scales
    }

    fn reported(&self, shard: &Shard) -> ShardLoad {
        self.reported.get(&shard.id()).copied().unwrap_or_default()
    }

    /// A shard's range, as a part of one node's fair range.
    fn width_of(&self, shard: &Shard) -> f64 {
        shard.range.share() * self.nodes.len() as f64
    }

    fn load_of(&self, shard: &Shard) -> f64 {
        self.width_of(shard) * RESTING_OPS_PER_S + f64::from(self.reported(shard).ops_per_s)
    }

    fn total(&self) -> f64 {
        self.map.shards().iter().map(|shard| self.load_of(shard)).sum()
    }

    /// The node that would be least loaded with `extra` on it, and how loaded that is.
    fn lightest(&self, extra: f64) -> Option<(NodeEpoch, f64)> {
        let levels = self.nodes.iter().map(|(&node, pan)| (node, pan.level_with(extra)));
        levels.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    fn add(&mut self, node: NodeEpoch, load: f64) {
        self.nodes.entry(node).and_modify(|pan| pan.load += load);
    }

    fn place(&mut self, shard: &Shard) -> Option<NodeEpoch> {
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

/// Spreads `shards` over the `fit` nodes. Names no heirs if none of those has any weight.
pub fn heirs<'a>(
    map: &ClusterMap,
    survey: &Survey,
    fit: &BTreeSet<NodeEpoch>,
    shards: impl IntoIterator<Item = &'a Shard>,
) -> Vec<Heir> {
    let mut scales = Scales::new(map, survey, fit);
    let mut shards: Vec<_> = shards.into_iter().collect();
    shards.sort_by(|a, b| scales.load_of(b).total_cmp(&scales.load_of(a)));
    let heir = |shard: &Shard| Some(Heir { shard: shard.id(), node: scales.place(shard)? });
    shards.into_iter().filter_map(heir).collect()
}

/// The next step towards balance: splits if any are due, and moves otherwise.
pub fn orders(map: &ClusterMap, survey: &Survey, fit: &BTreeSet<NodeEpoch>) -> Vec<Order> {
    let mut scales = Scales::new(map, survey, fit);
    if scales.nodes.is_empty() {
        return Vec::new();
    }
    let hopeless =
        |shard: &&Shard| matches!(shard.plan, Some(Plan::Move(to)) if !fit.contains(&to));
    let mut orders: Vec<_> = map.shards().iter().filter(hopeless).map(|s| s.order(None)).collect();

    let mut idle = BTreeMap::<NodeEpoch, Vec<&Shard>>::new();
    for shard in map.shards().iter().filter(|shard| shard.plan.is_none()) {
        if let Some(owner) = shard.owner().filter(|owner| fit.contains(owner)) {
            idle.entry(owner).or_default().push(shard);
        }
    }
    let splits = splits(&scales, idle.values().flatten().copied());
    if !splits.is_empty() || map.shards().iter().any(|shard| shard.plan == Some(Plan::Split)) {
        orders.extend(splits);
        return orders;
    }
    for shard in idle.iter().filter(|(node, _)| map.members[node].weight == 0).flat_map(|(_, s)| s)
    {
        orders.extend(scales.place(shard).map(|to| shard.order(Some(Plan::Move(to)))));
    }
    orders.extend(moves(&mut scales, idle));
    orders
}

fn splits<'a>(scales: &Scales, shards: impl Iterator<Item = &'a Shard>) -> Vec<Order> {
    let fair = scales.total() / scales.nodes.len() as f64;
    let due = |shard: &&Shard| {
        let hot = scales.load_of(shard) > fair * LARGEST_SHARD;
        let divisible = scales.width_of(shard) > NARROWEST_SHARD;
        // A lone node gains nothing from setting a hot stream apart.
        hot && divisible && scales.nodes.len() > 1
            || scales.reported(shard).run_bytes > LARGEST_RUN_BYTES
    };
    shards.filter(due).map(|shard| shard.order(Some(Plan::Split))).collect()
}

fn moves(scales: &mut Scales, mut idle: BTreeMap<NodeEpoch, Vec<&Shard>>) -> Vec<Order> {
    let fair = scales.total() / scales.nodes.values().map(|pan| pan.weight).sum::<f64>();
    let uneven = |pan: &Pan| (pan.level_with(0.0) / fair - 1.0).abs() > TOLERANCE;
    let mut orders = Vec::new();
    if !scales.nodes.values().any(uneven) {
        return orders;
    }
    idle.retain(|node, _| scales.nodes.contains_key(node));
    let level = |scales: &Scales, node: &NodeEpoch| scales.nodes[node].level_with(0.0);
    while let Some(&from) = idle.keys().max_by(|a, b| level(scales, a).total_cmp(&level(scales, b)))
    {
        // Only a move that leaves its target clearly below where its source was is worth making,
        // so a shard that is hot enough to sink any node stays, and its neighbours leave.
        let ceiling = level(scales, &from) - fair * TOLERANCE / 10.0;
        let shards = idle.entry(from).or_default();
        shards.sort_by(|a, b| scales.load_of(a).total_cmp(&scales.load_of(b)));
        let movable = shards.iter().enumerate().rev().find_map(|(at, shard)| {
            let (to, level) = scales.lightest(scales.load_of(shard))?;
            (level < ceiling).then_some((at, to))
        });
        let Some((at, to)) = movable else {
            idle.remove(&from);
            continue;
        };
        let shard = shards.remove(at);
        let load = scales.load_of(shard);
        scales.add(from, -load);
        scales.add(to, load);
        orders.push(shard.order(Some(Plan::Move(to))));
    }
    orders
}
