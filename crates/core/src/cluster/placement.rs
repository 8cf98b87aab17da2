//! The balancer's policy: which node each shard should go to, and which shards should be split.
//!
//! Placement is greedy, by the load model: the heaviest shard goes first, to the node that would
//! then be least loaded. That is the longest-processing-time rule of scheduling.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::num::NonZero;

use super::load_model::{LoadModel, NodeLoad};
use super::{ClusterMap, Heartbeats, NewOwner, NodeReport, Plan, PlanChange, Shard, waiver};
use crate::NodeEpoch;

/// A shard is split when its load passes this fraction of a node's fair load, which leaves each
/// node with 9 to 18 shards.
const MAX_SHARD_LOAD_FRACTION: f64 = 1.0 / 9.0;
/// A shard is not split for its load once its range is this fraction of a node's fair range. Its
/// load is then probably one hot stream, which no split can divide.
const MIN_SHARD_WIDTH: f64 = 1.0 / 128.0;
/// A shard is split when its runs hold more bytes than this, to bound the cost of compacting them.
const MAX_SHARD_RUN_BYTES: u64 = 8 << 30;
/// Shards are moved for balance while some node's load is further than this fraction from fair.
const IMBALANCE_TOLERANCE: f64 = 0.2;
/// New owners are chosen among this many nodes, or among two for each shard if that is more.
const MIN_CANDIDATES: usize = 32;
/// Shards that are moving may carry at most one in this many of the cluster's requests. A move
/// delays its shard's requests for about a tenth of its duration, so under 1% of all are delayed.
const MOVING_TRAFFIC_DIVISOR: u64 = 24;
/// Shards with this many requests a second in all may always move together, since so few delayed
/// requests do not matter.
const MIN_MOVING_OPS_PER_S: u64 = 100;
/// A standby can take one in this many of a writer's full load at once. With more, its cold loads queue for seconds.
const COLD_LOAD_DIVISOR: u64 = 4;
/// A WAL may have so many new owners that they read this many bytes of entries together, whatever its writer's load.
/// With the copies in its objects, that takes a store of 10 MB/s six seconds.
const REPLAYED_BYTES_IN_ALL: u64 = 16 << 20;
/// It may have one new owner for each so many percent of its writer's CPU, however long it is. Nodes that are half
/// busy can each take on that much, and the backlog too.
const BUSY_PERCENT_PER_READER: u8 = 8;

/// Chooses a new owner for each of `shards` among the `fit` nodes that have weight. A shard goes to
/// its planned destination if it can, since that node has warmed its caches for it.
///
/// Each new owner of a failed node's shards reads all of that node's WAL. So if there are several WALs, the
/// shards of each stay together, as far as that gives no node more than its share. And a long WAL has no more
/// new owners than its writer's load needs.
///
/// While fewer nodes are fit than [`expected`](super::expected_nodes), each is filled
/// only to its share among that many, and the shards of the lightest WALs get no owner yet.
pub fn choose_owners<'a>(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    fit: &BTreeSet<NodeEpoch>,
    expected: usize,
    shards: impl IntoIterator<Item = &'a Shard>,
) -> Vec<NewOwner> {
    let mut load_model = LoadModel::new(map, heartbeats, fit);
    let mut shards: Vec<_> = shards.into_iter().collect();
    let mut wal_loads = BTreeMap::<NodeEpoch, i64>::new();
    for shard in &shards {
        if let Some(wal) = wal_to_replay(shard) {
            *wal_loads.entry(wal).or_default() += load_model.load_of(shard);
        }
    }
    shards.sort_by_cached_key(|shard| {
        let (wal, load) = (wal_to_replay(shard), load_model.load_of(shard));
        (-wal.map_or(load, |wal| wal_loads[&wal]), wal, -load)
    });
    // When many nodes fail at once, their recoverers all choose from the same map. Each draws its
    // own shortlist, or else the few lightest nodes would get everything.
    let key = shards.first().map_or(0, |shard| shard.id().0);
    load_model.shortlist(heartbeats, MIN_CANDIDATES.max(2 * shards.len()), key);
    // The former writers had their shares only within the tolerance, and a WAL that nearly fits had best stay whole.
    let share = load_model.level_among(expected);
    let full = share * (1.0 - IMBALANCE_TOLERANCE);
    let most = share * (1.0 + IMBALANCE_TOLERANCE);
    let is_whole = wal_loads.values().all(|&load| load_model.level_of(load) <= most);
    let fair = load_model.fair_level().min(if is_whole { most } else { share });
    let mut readers = BTreeMap::<_, Vec<NodeEpoch>>::new();
    let new_owner = |shard: &Shard| {
        let wal = wal_to_replay(shard);
        let readers = readers.entry(wal).or_default();
        let last_reader = readers.last().copied().filter(|_| wal.is_some() && wal_loads.len() > 1);
        let writer = shard.owner().filter(|&owner| !map.is_live(owner));
        let has_all_readers = writer
            .and_then(|it| heartbeats.get(&it))
            .is_some_and(|it| readers.len() >= most_readers(&it.report));
        let node = match (shard.plan, last_reader) {
            (Some(Plan::Move(to)), _) if load_model.nodes.contains_key(&to) => to,
            (_, Some(reader)) if load_model.place_within(shard, reader, fair) => reader,
            _ if load_model.lightest(0).is_some_and(|(_, level)| level >= full) => return None,
            _ if has_all_readers => load_model.place_among(shard, readers)?,
            _ => load_model.place(shard)?,
        };
        readers.retain(|&reader| reader != node);
        readers.push(node);
        Some(NewOwner { shard: shard.id(), node })
    };
    shards.into_iter().filter_map(new_owner).collect()
}

/// The most new owners for the shards of a sealed node, given its last report.
fn most_readers(report: &NodeReport) -> usize {
    let by_bytes = REPLAYED_BYTES_IN_ALL.checked_div(report.wal_bytes).unwrap_or(u64::MAX);
    (by_bytes as usize).max(report.busy_percent.div_ceil(BUSY_PERCENT_PER_READER).into()).max(1)
}

/// The node whose WAL the shard's next owner would read last.
fn wal_to_replay(shard: &Shard) -> Option<NodeEpoch> {
    shard.owner().or(shard.deferred.last().map(|log| log.wal.node))
}

/// The balancer's next step: the moves that pins ask for, or else the splits that are due, or else
/// the moves that bring all shards to the `writers` and balance them there. Moves to nodes that are
/// unfit are always withdrawn.
pub fn plan_changes(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    fit: &BTreeSet<NodeEpoch>,
    writers: &BTreeSet<NodeEpoch>,
) -> Vec<PlanChange> {
    let mut load_model = LoadModel::new(map, heartbeats, writers);
    if load_model.nodes.is_empty() {
        return Vec::new();
    }
    let has_unfit_target =
        |shard: &&Shard| matches!(shard.plan, Some(Plan::Move(to)) if !fit.contains(&to));
    let mut changes: Vec<_> =
        map.shards().iter().filter(has_unfit_target).map(|s| s.plan_change(None)).collect();

    let unplanned = unplanned_shards(map, fit);
    let to_its_pin = |shard: &&Shard| {
        let pin = shard.pin.filter(|pin| !shard.is_at_its_pin() && fit.contains(pin))?;
        Some(shard.plan_change(Some(Plan::Move(pin))))
    };
    let asked = Vec::from_iter(unplanned.values().flatten().filter_map(to_its_pin));
    if !asked.is_empty() {
        changes.extend(asked);
        return changes;
    }
    let splits = splits(&load_model, unplanned.values().flatten().copied());
    let splitting = |shard: &Shard| {
        shard.plan == Some(Plan::Split) && shard.owner().is_some_and(|owner| fit.contains(&owner))
    };
    if !splits.is_empty() || map.shards().iter().any(splitting) {
        changes.extend(splits);
        return changes;
    }
    let former_writers = unplanned.iter().filter(|(node, _)| !load_model.nodes.contains_key(node));
    let leaving = former_writers.flat_map(|(_, shards)| shards).filter(|it| !it.is_at_its_pin());
    for shard in Vec::from_iter(leaving) {
        changes.extend(load_model.place(shard).map(|to| shard.plan_change(Some(Plan::Move(to)))));
    }
    changes.extend(moves(&mut load_model, unplanned));
    changes
}

/// The shards without a plan, of each of the `fit` nodes.
fn unplanned_shards<'a>(
    map: &'a ClusterMap,
    fit: &BTreeSet<NodeEpoch>,
) -> BTreeMap<NodeEpoch, Vec<&'a Shard>> {
    let mut unplanned = BTreeMap::<NodeEpoch, Vec<&Shard>>::new();
    for shard in map.shards().iter().filter(|shard| shard.plan.is_none()) {
        if let Some(owner) = shard.owner().filter(|owner| fit.contains(owner)) {
            unplanned.entry(owner).or_default().push(shard);
        }
    }
    unplanned
}

/// The moves that give new `writers` their shares of the shards as they are, for owners that need help at once.
/// Splitting first would balance better, but takes seconds. The next [`plan_changes`] makes up for that.
pub fn moves_without_splits(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: &BTreeSet<NodeEpoch>,
) -> Vec<PlanChange> {
    moves(&mut LoadModel::new(map, heartbeats, writers), unplanned_shards(map, writers))
}

/// Whether `change` should be put off, because it is only for balance and a failover is under way
/// or one of its nodes has a backlog. A move costs both nodes a checkpoint or cold loads, and a
/// backlog makes every shard look hot. But an owner that has waived weight will not catch up by itself.
pub fn can_wait(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    change: &PlanChange,
    is_failing_over: bool,
) -> bool {
    let shard = map.shard_of(change.range.start);
    let (Some(plan), Some(owner)) = (change.plan, shard.owner()) else { return false };
    let is_behind = |node| heartbeats.get(&node).is_some_and(|heartbeat| heartbeat.report.behind);
    let is_asked_for = shard.pin.is_some() || !map.takes_shards(owner);
    let is_catching_up =
        heartbeats.get(&owner).is_some_and(|it| it.report.behind && it.report.waived_parts == 0);
    !is_asked_for
        && (is_failing_over || is_catching_up || matches!(plan, Plan::Move(to) if is_behind(to)))
}

/// Takes out the changes to the shards of overloaded writers, which must be neither put off nor paced:
/// all streams of such a node are slow until it is relieved. It has half as much traffic again as both
/// its share among the `writers` and the `writer_load`, or a standby takes its place and can load all of its streams
/// at once. A draining node has no share, and keeps its pace.
pub fn take_urgent(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: &BTreeSet<NodeEpoch>,
    writer_load: NonZero<u32>,
    changes: &mut Vec<PlanChange>,
) -> Vec<PlanChange> {
    if map.is_failing_over() {
        return Vec::new();
    }
    let weight_of = |node: &NodeEpoch| map.members.get(node).map_or(0, |it| u64::from(it.weight));
    let total = heartbeats.values().map(|it| it.report.ops_per_s()).sum::<u64>();
    let weights = writers.iter().map(weight_of).sum::<u64>().max(1);
    let is_urgent = |change: &mut PlanChange| {
        let Some(owner) = map.shard_of(change.range.start).owner() else { return false };
        let weight = weight_of(&owner);
        let traffic = owners_traffic(map, heartbeats, change);
        let is_replaced = waiver::is_slow(heartbeats, owner)
            && !writers.contains(&owner)
            && traffic * COLD_LOAD_DIVISOR <= writer_load.get().into();
        let limit = (total * weight / weights).max(writer_load.get().into()) * 3 / 2;
        weight > 0 && (is_replaced || traffic > limit)
    };
    changes.extract_if(.., is_urgent).collect()
}

/// The requests a second of the node whose shard is to change.
fn owners_traffic(map: &ClusterMap, heartbeats: &Heartbeats, change: &PlanChange) -> u64 {
    let owner = map.shard_of(change.range.start).owner();
    owner.and_then(|owner| heartbeats.get(&owner)).map_or(0, |it| it.report.ops_per_s())
}

/// Removes the moves that would put too much traffic in transit, so that a node that joins takes on
/// its load gradually. Shards without traffic always move, and so does one shard if no other is
/// moving. The busiest owner's shards go first, and so together: each release costs it a checkpoint.
pub fn pace(map: &ClusterMap, heartbeats: &Heartbeats, changes: &mut Vec<PlanChange>) {
    changes.sort_by_cached_key(|change| Reverse(owners_traffic(map, heartbeats, change)));
    let loads = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.loads);
    let loads: BTreeMap<_, _> = loads.map(|load| (load.shard, u64::from(load.ops_per_s))).collect();
    let traffic = |shard, plan| match plan {
        Some(Plan::Move(_)) => loads.get(&shard).copied().unwrap_or_default(),
        _ => 0,
    };
    // Each round costs extra checkpoints, so among few writers half of one's load moves at once.
    let part = MOVING_TRAFFIC_DIVISOR.min(2 * (map.owners().len() as u64 + 1));
    let limit = (loads.values().sum::<u64>() / part).max(MIN_MOVING_OPS_PER_S);
    let mut moving: u64 = map.shards().iter().map(|shard| traffic(shard.id(), shard.plan)).sum();
    changes.retain(|change| {
        let traffic = traffic(change.range.start, change.plan);
        let fits = traffic == 0 || moving == 0 || moving + traffic <= limit;
        moving += if fits { traffic } else { 0 };
        fits
    });
}

/// The fraction of all hashes that draining nodes other than `node` have yet to hand off. It is
/// zero if no node is left to take them.
pub fn draining_ahead_of(map: &ClusterMap, node: NodeEpoch) -> f64 {
    if !map.live().any(|(other, _)| map.takes_shards(other)) {
        return 0.0;
    }
    let is_draining = |owner| owner != node && map.is_live(owner) && !map.takes_shards(owner);
    let leaving = map.shards().iter().filter(|shard| shard.owner().is_some_and(is_draining));
    leaving.map(|shard| shard.range.share()).sum()
}

/// The splits of those of `shards` that are too hot or too large.
fn splits<'a>(load_model: &LoadModel, shards: impl Iterator<Item = &'a Shard>) -> Vec<PlanChange> {
    let fair = load_model.total() / load_model.nodes.len() as f64;
    let due = |shard: &&Shard| {
        let hot = load_model.load_of(shard) as f64 > fair * MAX_SHARD_LOAD_FRACTION;
        let divisible = load_model.width_of(shard) > MIN_SHARD_WIDTH;
        // A lone node gains nothing from setting a hot stream apart.
        hot && divisible && load_model.nodes.len() > 1
            || load_model.reported(shard).run_bytes > MAX_SHARD_RUN_BYTES
    };
    shards.filter(due).map(|shard| shard.plan_change(Some(Plan::Split))).collect()
}

/// The moves that restore balance. Each takes the largest shard that helps from the most loaded
/// node.
fn moves(
    load_model: &mut LoadModel,
    mut unplanned: BTreeMap<NodeEpoch, Vec<&Shard>>,
) -> Vec<PlanChange> {
    // The fair level leaves out the shards of unfit nodes, or else one failure would make all the
    // other nodes look underloaded.
    let placed = load_model.nodes.values().map(|node_load| node_load.load).sum::<i64>() as f64;
    let fair = placed
        / load_model.nodes.values().map(|node_load| f64::from(node_load.weight)).sum::<f64>();
    let uneven =
        |node_load: &NodeLoad| (node_load.level() / fair - 1.0).abs() > IMBALANCE_TOLERANCE;
    let mut changes = Vec::new();
    if !load_model.nodes.values().any(uneven) {
        return changes;
    }
    unplanned.retain(|node, _| load_model.nodes.contains_key(node));
    for shards in unplanned.values_mut() {
        shards.retain(|shard| shard.pin.is_none());
        shards.sort_by_cached_key(|shard| load_model.load_of(shard));
    }
    // Levels are never negative, so their bit patterns sort in the same order as they do.
    let queued = |load_model: &LoadModel, node| (load_model.nodes[&node].level().to_bits(), node);
    let mut heaviest: BinaryHeap<_> =
        unplanned.keys().map(|&node| queued(load_model, node)).collect();
    while let Some((_, from)) = heaviest.pop() {
        // A move is worth making only if it leaves its target clearly less loaded than its source
        // was. So a shard that would overload any node stays, and the other shards leave.
        let ceiling = load_model.nodes[&from].level() - fair * IMBALANCE_TOLERANCE / 10.0;
        let fits = |shard: &&Shard| {
            load_model.lightest(load_model.load_of(shard)).is_some_and(|(_, level)| level < ceiling)
        };
        let shards = unplanned.entry(from).or_default();
        let Some(largest) = shards.partition_point(fits).checked_sub(1) else { continue };
        let shard = shards.remove(largest);
        changes.extend(load_model.place(shard).map(|to| shard.plan_change(Some(Plan::Move(to)))));
        load_model.add(from, -load_model.load_of(shard));
        heaviest.push(queued(load_model, from));
    }
    changes
}
