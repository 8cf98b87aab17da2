//! Choosing the new owners of a node's shards, when it hands them off or has been sealed.

use freshet_core::NodeEpoch;
use freshet_core::cluster::{
    ClusterMap, Command, Heartbeats, Job, NewOwner, Plan, Shard, failover, failure_detector,
    placement, writers,
};

use crate::context::NodeContext;

/// An only writer that has less than one in this many of a writer's full load is replaced by one node.
const LIGHT_LOAD_DIVISOR: u64 = 8;

/// Chooses a new owner for the shards of `node`. A new owner that has been announced is kept while
/// it is fit. In a mass failure no others are chosen here, since the coordinator chooses them all.
pub fn choose(context: &NodeContext, node: NodeEpoch, heartbeats: &Heartbeats) -> Vec<NewOwner> {
    let map = &context.map();
    let is_failed = !map.is_live(node);
    let mut fit = failure_detector::fit_nodes(map, heartbeats);
    fit.remove(&node);
    // The new owners must read the WAL. So avoid the nodes that have already hung while reading it.
    let hung = map.jobs().overdue().filter(|&(job, ..)| job == Job::Recovery(node));
    let others = &fit - &hung.map(|(_, hung, _)| hung).collect();
    if !others.is_empty() {
        fit = others;
    }
    let may_choose = !is_failed || !is_left_to_coordinator(context, map, heartbeats);
    let shards = map.shards_of(node).filter(|shard| may_choose || shard.is_moving_to_one_of(&fit));
    // One standby soon clears the backlog of a small cluster, whose shards then need no gathering.
    let is_light =
        heartbeats.get(&node).zip(context.config.writer_load).is_some_and(|(it, load)| {
            map.owners().len() == 1
                && it.report.ops_per_s() * LIGHT_LOAD_DIVISOR < load.get().into()
        });
    let spread = if is_light { 1 } else { writers::FAILOVER_SPREAD };
    let writers = if is_failed { map.owners().len() * spread } else { writers::count(map) };
    let mut writers =
        writers::spread_over_zones(map, heartbeats, &fit, context.config.writers(writers));
    let announced = map.shards_of(node).filter_map(Shard::destination);
    writers.extend(announced.filter(|it| fit.contains(it)));
    placement::choose_owners(map, heartbeats, &writers, 1, shards)
}

/// Whether the coordinator alone chooses the new owners of sealed nodes' shards: many have failed, or too few are left.
pub fn is_left_to_coordinator(
    context: &NodeContext,
    map: &ClusterMap,
    heartbeats: &Heartbeats,
) -> bool {
    let (mut expected_nodes, now) = (context.expected_nodes.lock(), context.host.now().0);
    expected_nodes.observe(map, heartbeats, now);
    failover::is_mass_failure(map) || expected_nodes.awaits_more(now)
}

/// Records the [choice](choose) in the map as planned moves, so that the new owners can warm their
/// caches while the handoff or the recovery is under way.
pub async fn announce(context: &NodeContext, node: NodeEpoch, heartbeats: &Heartbeats) {
    let map = context.map();
    // In a restart of all nodes more are about to join, and an announced choice would leave them out.
    let fit = failure_detector::fit_nodes(&map, heartbeats);
    if !map.is_live(node) && map.to_recover().count() > fit.len() {
        return;
    }
    let change = |new_owner: NewOwner| {
        let shard = map.shard_of(new_owner.shard);
        let plan = Some(Plan::Move(new_owner.node));
        (shard.owner() == Some(node) && shard.plan != plan).then(|| shard.plan_change(plan))
    };
    let changes: Vec<_> =
        choose(context, node, heartbeats).into_iter().filter_map(change).collect();
    if !changes.is_empty() {
        context.metadata.propose_and_wait(&Command::ChangePlans(changes)).await;
    }
}
