//! Naming heirs ahead of a handoff, so that they can get ready while it is under way.

use freshet_core::NodeEpoch;
use freshet_core::cluster::{
    Command, Heartbeats, Job, NewOwner, Plan, failover, failure_detector, placement,
};

use crate::context::NodeContext;

impl NodeContext {
    /// Who should get the shards of `node`. Heirs that have been named stay so while they are fit.
    /// In a mass failure there are no others, since the steward names them all.
    pub fn heirs_of(&self, node: NodeEpoch, survey: &Heartbeats) -> Vec<NewOwner> {
        let map = self.map();
        let mut fit = failure_detector::fit_nodes(&map, survey);
        fit.remove(&node);
        // The heirs of a deferred log must read it, which a node that hangs in its recovery cannot.
        if map.jobs().must_defer(node) {
            let hung = map.jobs().overdue().filter(|&(job, ..)| job == Job::Recovery(node));
            let others = &fit - &hung.map(|(_, hung, _)| hung).collect();
            if !others.is_empty() {
                fit = others;
            }
        }
        let may_choose = map.is_live(node) || !failover::is_mass_failure(&map);
        let shards =
            map.shards_of(node).filter(|shard| may_choose || shard.is_moving_to_one_of(&fit));
        placement::choose_owners(&map, survey, &fit, 1, shards)
    }

    /// Puts that choice into the map, as planned moves.
    pub async fn name_heirs(&self, node: NodeEpoch, survey: &Heartbeats) {
        let map = self.map();
        let order = |heir: NewOwner| {
            let (shard, plan) = (map.shard_of(heir.shard), Some(Plan::Move(heir.node)));
            (shard.owner() == Some(node) && shard.plan != plan).then(|| shard.plan_change(plan))
        };
        let orders: Vec<_> = self.heirs_of(node, survey).into_iter().filter_map(order).collect();
        if !orders.is_empty() {
            self.enact(&Command::ChangePlans(orders)).await;
        }
    }
}
