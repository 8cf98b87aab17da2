//! The coordinator's decisions: which shards get which owners, and which moves must wait. Nothing
//! here does I/O. The load model that they rest on is in [`placement`].

use std::collections::BTreeSet;

use freshet_core::cluster::expected_nodes::ExpectedNodes;
use freshet_core::cluster::failure_detector::fit_nodes;
use freshet_core::cluster::{
    ClusterMap, Command, Heartbeats, NewOwner, Plan, PlanChange, placement, writers,
};
use freshet_host::Instant;
use freshet_membership::timing::control::{
    BALANCE_PAUSE_AFTER_FAILOVER, GATHER_SHARDS_AFTER_FAILOVER, LONGEST_BALANCE_PAUSE,
};

/// The most shards that have a plan at one time. Every node reads every plan, and the commands that
/// carry it out, from the one database. A cluster that starts large has many times this to do, and
/// doing it all at once would delay the heartbeats.
const MAX_PLANS: usize = 2048;

/// In a mass failure, the command that gives owners to the free shards. If there are none yet, the
/// command that announces new owners for the shards of the sealed nodes. Standbys take the place of
/// lost writers at once, up to so many `writers` in all.
pub(super) fn place_after_mass_failure(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: usize,
    expected_nodes: &ExpectedNodes,
    now: Instant,
) -> Option<Command> {
    let expected_writers = expected_nodes.at(now.0);
    let mut fit = fit_nodes(map, heartbeats);
    fit.retain(|&node| !expected_nodes.is_spared(node, now.0));
    let writers = writers::spread_over_zones(map, heartbeats, &fit, writers);
    if map.free_shards().next().is_some() {
        let new_owners = placement::choose_owners(
            map,
            heartbeats,
            &writers,
            expected_writers,
            map.free_shards(),
        );
        return (!new_owners.is_empty()).then_some(Command::Assign(new_owners));
    }
    let sealed = BTreeSet::from_iter(map.to_recover());
    let unplaced = map.shards().iter().filter(|shard| {
        shard.owner().is_some_and(|owner| sealed.contains(&owner))
            && !shard.is_moving_to_one_of(&fit)
    });
    let new_owners = placement::choose_owners(
        map,
        heartbeats,
        &writers,
        expected_writers,
        unplaced.take(MAX_PLANS),
    );
    let change = |new: &NewOwner| map.shard_of(new.shard).plan_change(Some(Plan::Move(new.node)));
    (!new_owners.is_empty()).then(|| Command::ChangePlans(new_owners.iter().map(change).collect()))
}

/// The changes of plan that bring the cluster closest to balance on so many `writers`. `None` means that it is too soon
/// to tell, because some shard has no owner or no measured load.
pub(super) fn rebalance(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writers: usize,
) -> Option<Vec<PlanChange>> {
    if map.free_shards().next().is_some() {
        return None;
    }
    let fit = fit_nodes(map, heartbeats);
    // A shard that has just arrived or split has no measured load, and its node would look idle.
    let measured = BTreeSet::from_iter(heartbeats.iter().flat_map(|(&node, heartbeat)| {
        heartbeat.report.loads.iter().map(move |load| (node, load.shard))
    }));
    let mut owned = map.shards().iter().filter_map(|shard| Some((shard.owner()?, shard.id())));
    if owned.any(|(node, shard)| fit.contains(&node) && !measured.contains(&(node, shard))) {
        return None;
    }
    Some(placement::plan_changes(
        map,
        heartbeats,
        &fit,
        &writers::choose(map, heartbeats, &fit, writers),
    ))
}

pub(super) fn is_balanced(map: &ClusterMap, heartbeats: &Heartbeats, writers: usize) -> bool {
    fit_nodes(map, heartbeats).len() == map.members.len()
        && map.shards().iter().all(|shard| shard.plan.is_none() && shard.deferred.is_empty())
        && rebalance(map, heartbeats, writers).is_some_and(|changes| changes.is_empty())
}

/// Removes the changes that would start more moves than the nodes or the database can take at once.
/// The `urgent` ones are added, and limited only for the database's sake.
pub(super) fn limit_rate(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    changes: &mut Vec<PlanChange>,
    urgent: Vec<PlanChange>,
) {
    // Among equally busy owners, moves are grouped by new owner, since adopting many shards at once
    // costs the same as adopting one.
    changes.sort_by_key(|change| change.plan);
    placement::pace(map, heartbeats, changes);
    changes.extend(urgent);
    // Cancellations sort first.
    changes.sort_by_key(|change| change.plan);
    let cancellations = changes.partition_point(|change| change.plan.is_none());
    let planned = map.shards().iter().filter(|shard| shard.plan.is_some()).count();
    changes.truncate(cancellations + MAX_PLANS.saturating_sub(planned));
}

/// Postpones the moves that serve only balance: all of them during a failover, and otherwise those
/// of nodes that are working off a backlog.
#[derive(Default)]
pub(super) struct BalancePause {
    /// When shards were last seen to await new owners, after a failure.
    last_failover: Option<Instant>,
    /// Since when there has always been some move to postpone.
    paused_since: Option<Instant>,
    /// When writers were last added.
    last_growth: Option<Instant>,
    /// How many writers there were before a failover, until the cluster has as many again, or all that it should have.
    former_writers: Option<usize>,
}

impl BalancePause {
    /// The cluster has had so many `former_writers`, and should have so many `writers`.
    pub fn observe(
        &mut self,
        map: &ClusterMap,
        former_writers: usize,
        writers: usize,
        now: Instant,
    ) {
        if map.is_failing_over() {
            self.former_writers = self.former_writers.max(Some(former_writers));
        } else {
            self.former_writers.take_if(|former| map.owners().len() >= writers.min(*former));
        }
        if writers::has_lost_writer(map) {
            self.note_failover(now);
        }
    }

    /// Whether a failover has left the shards to fewer writers than they had.
    pub fn has_writers_to_regain(&self) -> bool {
        self.former_writers.is_some()
    }

    pub fn note_failover(&mut self, now: Instant) {
        self.last_failover = Some(now);
    }

    /// Lets moves go ahead for a while. The writers' backlog is the reason for them, and would only
    /// grow while they waited.
    pub fn lift_for_new_writers(&mut self, now: Instant) {
        self.last_growth = Some(now);
    }

    /// Removes the changes that are postponed, in a cluster that should have so many `writers`.
    pub fn apply(
        &mut self,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        writers: usize,
        now: Instant,
        changes: &mut Vec<PlanChange>,
    ) {
        let is_spread = map.owners().len() > writers;
        let pause =
            if is_spread { GATHER_SHARDS_AFTER_FAILOVER } else { BALANCE_PAUSE_AFTER_FAILOVER };
        let is_failing_over = self.last_failover.is_some_and(|at| now - at < pause);
        if !is_failing_over && self.last_growth.is_some_and(|at| now - at < LONGEST_BALANCE_PAUSE) {
            return;
        }
        let can_wait =
            |change: &PlanChange| placement::can_wait(map, heartbeats, change, is_failing_over);
        self.paused_since = changes.iter().any(can_wait).then(|| self.paused_since.unwrap_or(now));
        if self.paused_since.is_some_and(|since| now - since < LONGEST_BALANCE_PAUSE) {
            changes.retain(|change| !can_wait(change));
        }
    }
}
