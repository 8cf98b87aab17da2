//! Which shard should go where, and which should be split.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::load_model::{LoadModel, NodeLoad};
use super::{ClusterMap, Heartbeats, NewOwner, Plan, PlanChange, Shard};
use crate::NodeEpoch;

/// A shard is split when it is more than this part of a node's fair load: 9 to 18 to a node.
const LARGEST_SHARD: f64 = 1.0 / 9.0;
/// Splitting cannot divide one hot stream, so it stops at this part of a node's fair range.
const NARROWEST_SHARD: f64 = 1.0 / 128.0;
const LARGEST_RUN_BYTES: u64 = 8 << 30;
/// Shards move while some node is this far from its fair load.
const TOLERANCE: f64 = 0.2;
/// Heirs are chosen among this many nodes, or among two for each shard if that is more.
const CANDIDATES: usize = 32;
/// The part of the cluster's requests whose shards may be moving at once. A move delays its shard's
/// requests for about a tenth of the time that it takes, so under one in a hundred are delayed.
const MOVING_PART: u64 = 24;
/// Shards with this many requests a second may always move together: too few wait to matter.
const LEAST_MOVING_OPS_PER_S: u64 = 100;

/// Puts the nodes in an order that all agree on, and that is different for each occasion.
pub fn rendezvous_score(node: NodeEpoch, occasion: u64) -> u64 {
    xxh3_64_with_seed(&node.0.to_le_bytes(), occasion)
}

/// Spreads `shards` over the `fit` nodes. Names no heirs if none of those has any weight. A shard
/// goes where it is planned to if it can, since that node has got ready for it.
///
/// While fewer nodes are fit than [`expected`](super::failover::expected_nodes), each is filled only
/// to its share among that many, and the lightest shards are left over.
pub fn choose_owners<'a>(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    fit: &BTreeSet<NodeEpoch>,
    expected: usize,
    shards: impl IntoIterator<Item = &'a Shard>,
) -> Vec<NewOwner> {
    let mut load_model = LoadModel::new(map, heartbeats, fit);
    let mut shards: Vec<_> = shards.into_iter().collect();
    shards.sort_by_cached_key(|shard| -load_model.load_of(shard));
    // When many nodes go at once, their heirs are chosen at once, from one map. If every choice
    // were among all nodes, the lightest few would get everything.
    let occasion = shards.first().map_or(0, |shard| shard.id().0);
    load_model.shortlist(CANDIDATES.max(2 * shards.len()), occasion);
    let full = load_model.level_among(expected);
    let new_owner = |shard: &Shard| {
        let node = match shard.plan {
            Some(Plan::Move(to)) if load_model.nodes.contains_key(&to) => to,
            _ if load_model.lightest(0).is_some_and(|(_, level)| level >= full) => return None,
            _ => load_model.place(shard)?,
        };
        Some(NewOwner { shard: shard.id(), node })
    };
    shards.into_iter().filter_map(new_owner).collect()
}

/// The next step: the moves that operators ask for, or else the splits that are due, or else the
/// moves that bring balance.
pub fn plan_changes(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    fit: &BTreeSet<NodeEpoch>,
) -> Vec<PlanChange> {
    let mut load_model = LoadModel::new(map, heartbeats, fit);
    if load_model.nodes.is_empty() {
        return Vec::new();
    }
    let hopeless =
        |shard: &&Shard| matches!(shard.plan, Some(Plan::Move(to)) if !fit.contains(&to));
    let mut orders: Vec<_> =
        map.shards().iter().filter(hopeless).map(|s| s.plan_change(None)).collect();

    let mut idle = BTreeMap::<NodeEpoch, Vec<&Shard>>::new();
    for shard in map.shards().iter().filter(|shard| shard.plan.is_none()) {
        if let Some(owner) = shard.owner().filter(|owner| fit.contains(owner)) {
            idle.entry(owner).or_default().push(shard);
        }
    }
    let to_its_pin = |shard: &&Shard| {
        let pin = shard.pin.filter(|pin| !shard.is_at_its_pin() && fit.contains(pin))?;
        Some(shard.plan_change(Some(Plan::Move(pin))))
    };
    let asked = Vec::from_iter(idle.values().flatten().filter_map(to_its_pin));
    if !asked.is_empty() {
        orders.extend(asked);
        return orders;
    }
    let splits = splits(&load_model, idle.values().flatten().copied());
    let splitting = |shard: &Shard| {
        shard.plan == Some(Plan::Split) && shard.owner().is_some_and(|owner| fit.contains(&owner))
    };
    if !splits.is_empty() || map.shards().iter().any(splitting) {
        orders.extend(splits);
        return orders;
    }
    for shard in idle.iter().filter(|(node, _)| map.members[node].weight == 0).flat_map(|(_, s)| s)
    {
        orders.extend(load_model.place(shard).map(|to| shard.plan_change(Some(Plan::Move(to)))));
    }
    orders.extend(moves(&mut load_model, idle));
    orders
}

/// Whether an order is only for balance, and would add to the work of a node that is behind. A move
/// costs both of its nodes a checkpoint or cold loads, and a backlog makes every shard look hot.
pub fn can_wait(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    order: &PlanChange,
    is_failing_over: bool,
) -> bool {
    let shard = map.shard_of(order.range.start);
    let (Some(plan), Some(owner)) = (order.plan, shard.owner()) else { return false };
    let is_behind = |node| heartbeats.get(&node).is_some_and(|heartbeat| heartbeat.report.behind);
    let is_asked_for = shard.pin.is_some() || !map.takes_shards(owner);
    !is_asked_for
        && (is_failing_over || is_behind(owner) || matches!(plan, Plan::Move(to) if is_behind(to)))
}

/// Leaves out the moves that must wait their turn, so that a node that joins takes its load gradually.
/// Shards without traffic move at once, and so does one shard when no other is moving.
pub fn pace(map: &ClusterMap, heartbeats: &Heartbeats, orders: &mut Vec<PlanChange>) {
    let loads = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.loads);
    let loads: BTreeMap<_, _> = loads.map(|load| (load.shard, u64::from(load.ops_per_s))).collect();
    let traffic = |shard, plan| match plan {
        Some(Plan::Move(_)) => loads.get(&shard).copied().unwrap_or_default(),
        _ => 0,
    };
    // Each round costs extra checkpoints, so in a small cluster half of a node's load moves at once.
    let part = MOVING_PART.min(2 * map.live().count().max(1) as u64);
    let limit = (loads.values().sum::<u64>() / part).max(LEAST_MOVING_OPS_PER_S);
    let mut moving: u64 = map.shards().iter().map(|shard| traffic(shard.id(), shard.plan)).sum();
    orders.retain(|order| {
        let traffic = traffic(order.range.start, order.plan);
        let fits = traffic == 0 || moving == 0 || moving + traffic <= limit;
        moving += if fits { traffic } else { 0 };
        fits
    });
}

/// The part of all hashes that other draining nodes have yet to hand over. It is zero if no node is
/// left to take them.
pub fn draining_ahead_of(map: &ClusterMap, node: NodeEpoch) -> f64 {
    if !map.live().any(|(other, _)| map.takes_shards(other)) {
        return 0.0;
    }
    let is_draining = |owner| owner != node && map.is_live(owner) && !map.takes_shards(owner);
    let leaving = map.shards().iter().filter(|shard| shard.owner().is_some_and(is_draining));
    leaving.map(|shard| shard.range.share()).sum()
}

fn splits<'a>(load_model: &LoadModel, shards: impl Iterator<Item = &'a Shard>) -> Vec<PlanChange> {
    let fair = load_model.total() / load_model.nodes.len() as f64;
    let due = |shard: &&Shard| {
        let hot = load_model.load_of(shard) as f64 > fair * LARGEST_SHARD;
        let divisible = load_model.width_of(shard) > NARROWEST_SHARD;
        // A lone node gains nothing from setting a hot stream apart.
        hot && divisible && load_model.nodes.len() > 1
            || load_model.reported(shard).run_bytes > LARGEST_RUN_BYTES
    };
    shards.filter(due).map(|shard| shard.plan_change(Some(Plan::Split))).collect()
}

fn moves(
    load_model: &mut LoadModel,
    mut idle: BTreeMap<NodeEpoch, Vec<&Shard>>,
) -> Vec<PlanChange> {
    // A failing node's shards are left out, or its failure would make all the others look idle.
    let placed = load_model.nodes.values().map(|node_load| node_load.load).sum::<i64>() as f64;
    let fair = placed
        / load_model.nodes.values().map(|node_load| f64::from(node_load.weight)).sum::<f64>();
    let uneven = |node_load: &NodeLoad| (node_load.level() / fair - 1.0).abs() > TOLERANCE;
    let mut orders = Vec::new();
    if !load_model.nodes.values().any(uneven) {
        return orders;
    }
    idle.retain(|node, _| load_model.nodes.contains_key(node));
    for shards in idle.values_mut() {
        shards.retain(|shard| shard.pin.is_none());
        shards.sort_by_cached_key(|shard| load_model.load_of(shard));
    }
    // Levels are never negative, so their bits sort as they do.
    let queued = |load_model: &LoadModel, node| (load_model.nodes[&node].level().to_bits(), node);
    let mut heaviest: BinaryHeap<_> = idle.keys().map(|&node| queued(load_model, node)).collect();
    while let Some((_, from)) = heaviest.pop() {
        // Only a move that leaves its target clearly below where its source was is worth making,
        // so a shard that is hot enough to sink any node stays, and its neighbours leave.
        let ceiling = load_model.nodes[&from].level() - fair * TOLERANCE / 10.0;
        let fits = |shard: &&Shard| {
            load_model.lightest(load_model.load_of(shard)).is_some_and(|(_, level)| level < ceiling)
        };
        let shards = idle.entry(from).or_default();
        let Some(largest) = shards.partition_point(fits).checked_sub(1) else { continue };
        let shard = shards.remove(largest);
        orders.extend(load_model.place(shard).map(|to| shard.plan_change(Some(Plan::Move(to)))));
        load_model.add(from, -load_model.load_of(shard));
        heaviest.push(queued(load_model, from));
    }
    orders
}
