//! The moves that cannot wait for the [balancer](super::placement): those of a writer that leaves, and of one that has
//! far more shards than it can carry. Neither needs the shards' loads, which are unknown while any shard is moving.

use std::collections::{BTreeMap, BTreeSet};

use super::failure_detector::fit_nodes;
use super::writers::{self, FAILOVER_SPREAD};
use super::{ClusterMap, Heartbeats, Plan, PlanChange, Shard, placement};
use crate::NodeEpoch;

/// A writer with more than this many times its share of the hashes has too many for one node. One of two that are left of
/// three has less.
const MOST_SHARES: f64 = 1.75;

/// The plans that give each draining writer's place to one standby, in a cluster that should have so many `writers`.
///
/// All of its shards are planned at once, so the map shows the same number of writers throughout, to whichever node is
/// the coordinator. Their owner paces them.
pub fn replace_leaving_writers(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: usize,
) -> Vec<PlanChange> {
    let is_leaving = |node: &NodeEpoch| map.is_live(*node) && !map.takes_shards(*node);
    let mut leaving = BTreeMap::<_, Vec<&Shard>>::new();
    for shard in map.shards() {
        if let Some(node) = shard.destination().filter(is_leaving) {
            leaving.entry(node).or_default().push(shard);
        }
    }
    if leaving.is_empty() {
        return Vec::new();
    }
    let chosen = writers::choose(map, heartbeats, &fit_nodes(map, heartbeats), writers);
    let holders = BTreeSet::from_iter(map.shards().iter().filter_map(Shard::destination));
    let mut standbys = Vec::from_iter(chosen.difference(&holders).copied());
    let mut changes = Vec::new();
    for (node, shards) in leaving {
        let is_near = |it: &NodeEpoch| map.members[it].zone == map.members[&node].zone;
        let place = standbys.iter().position(is_near).or(standbys.len().checked_sub(1));
        let share: f64 = shards.iter().map(|shard| shard.range.share()).sum();
        if let Some(place) = place.filter(|_| share * (chosen.len() as f64) < MOST_SHARES) {
            let plan = Some(Plan::Move(standbys.remove(place)));
            changes.extend(shards.iter().map(|shard| shard.plan_change(plan)));
        }
    }
    changes
}

/// The plans that relieve the owners which have a backlog and far more than their share, in a cluster that should have so many
/// `writers`. That is the state of a large failure's survivors, once the other nodes have come back too late to be waited for.
///
/// The shards are spread as in a failover, since they bring the same backlog and cold streams.
pub fn relieve_overloaded_owners(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: usize,
) -> Vec<PlanChange> {
    let is_behind = |node| heartbeats.get(node).is_some_and(|it| it.report.behind);
    let owners = map.owners();
    if !owners.iter().any(is_behind) || map.is_failing_over() {
        return Vec::new();
    }
    let fit = fit_nodes(map, heartbeats);
    let chosen = writers::choose(map, heartbeats, &fit, writers);
    let weight = |node: &NodeEpoch| f64::from(map.members[node].weight);
    let weights: f64 = chosen.iter().map(weight).sum();
    let is_overloaded = |node: &NodeEpoch| {
        let staying = map.shards_of(*node).filter(|it| it.plan.is_none() && it.pin.is_none());
        let share: f64 = staying.map(|shard| shard.range.share()).sum();
        share * weights > MOST_SHARES * weight(node)
    };
    if !owners.intersection(&chosen).any(|node| is_behind(node) && is_overloaded(node)) {
        return Vec::new();
    }
    let sharers = writers::choose(map, heartbeats, &fit, writers.saturating_mul(FAILOVER_SPREAD));
    placement::moves_without_splits(map, heartbeats, &sharers)
}
