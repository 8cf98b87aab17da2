//! The cluster's chores: placing shards, keeping the command log short, and sweeping the bucket.
//! The oldest node does them, so that plans do not collide. Two stewards would only waste effort.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{
    ClusterMap, Command, Heartbeats, NewOwner, Plan, PlanChange, failover, failure_detector,
    placement,
};
use freshet_core::{LogPosition, NameHash};
use freshet_host::{Event, Instant};
use freshet_meta::Wanted;
use freshet_storage::gc::Inventory;

use super::{Controller, ELDERS};
use crate::sweep_schedule::SweepSchedule;

/// Every node reads every order, and what comes of it, from the one database. A cluster that starts
/// large has many times this to do, which at once would crowd out the heartbeats.
const MOST_PLANS: usize = 2048;
const STAND_IN_AFTER: Duration = Duration::from_millis(500);
/// Moves for balance wait this long after a failover, until the new owners can have said how they do.
const SETTLE_FOR: Duration = Duration::from_secs(1);
/// They never wait for longer than this. A node that stays behind may need to be relieved of shards.
const LONGEST_HOLD: Duration = Duration::from_secs(20);

/// The command that gives owners to the shards that are free, or in a mass failure, names the heirs
/// of those that soon will be.
fn rehome(map: &ClusterMap, survey: &Heartbeats, expected: usize) -> Option<Command> {
    if !failover::is_mass_failure(map) {
        return None;
    }
    let fit = failure_detector::fit_nodes(map, survey);
    if map.free_shards().next().is_some() {
        let heirs = placement::choose_owners(map, survey, &fit, expected, map.free_shards());
        return (!heirs.is_empty()).then_some(Command::Assign(heirs));
    }
    let sealed = BTreeSet::from_iter(map.to_recover());
    let orphans = map.shards().iter().filter(|shard| {
        shard.owner().is_some_and(|owner| sealed.contains(&owner))
            && !shard.is_moving_to_one_of(&fit)
    });
    let heirs = placement::choose_owners(map, survey, &fit, expected, orphans.take(MOST_PLANS));
    let order = |heir: &NewOwner| map.shard_of(heir.shard).plan_change(Some(Plan::Move(heir.node)));
    (!heirs.is_empty()).then(|| Command::ChangePlans(heirs.iter().map(order).collect()))
}

/// The orders that bring the cluster closest to balance, or `None` while that cannot be told.
fn rebalance(map: &ClusterMap, survey: &Heartbeats) -> Option<Vec<PlanChange>> {
    if map.free_shards().next().is_some() {
        return None;
    }
    let fit = failure_detector::fit_nodes(map, survey);
    // A shard that has just arrived or split has no measured load, and its node would look idle.
    let loads = survey
        .iter()
        .flat_map(|(&node, beat)| beat.report.loads.iter().map(move |l| (node, l.shard)));
    let measured: BTreeSet<_> = loads.collect();
    let mut owned = map.shards().iter().filter_map(|shard| Some((shard.owner()?, shard.id())));
    if owned.any(|owned| fit.contains(&owned.0) && !measured.contains(&owned)) {
        return None;
    }
    Some(placement::plan_changes(map, survey, &fit))
}

/// Leaves out the orders that must wait their turn.
fn pace(map: &ClusterMap, survey: &Heartbeats, orders: &mut Vec<PlanChange>) {
    // Withdrawals go first. Moves go by heir, since an adoption costs the same for many shards as for one.
    orders.sort_by_key(|order| order.plan);
    placement::pace(map, survey, orders);
    let withdrawals = orders.partition_point(|order| order.plan.is_none());
    let planned = map.shards().iter().filter(|shard| shard.plan.is_some()).count();
    orders.truncate(withdrawals + MOST_PLANS.saturating_sub(planned));
}

/// Holds back the moves for balance during a failover, and those of nodes that are behind.
#[derive(Default)]
struct BalanceHold {
    last_failover: Option<Instant>,
    /// Since when some order has been held back.
    since: Option<Instant>,
}

impl BalanceHold {
    fn observe(&mut self, map: &ClusterMap, now: Instant) {
        if map.to_recover().any(|node| map.shards_of(node).next().is_some()) {
            self.last_failover = Some(now);
        }
    }

    fn apply(
        &mut self,
        map: &ClusterMap,
        survey: &Heartbeats,
        now: Instant,
        orders: &mut Vec<PlanChange>,
    ) {
        let is_failing_over = self.last_failover.is_some_and(|at| now - at < SETTLE_FOR);
        let can_wait =
            |order: &PlanChange| placement::can_wait(map, survey, order, is_failing_over);
        self.since = orders.iter().any(can_wait).then(|| self.since.unwrap_or(now));
        if self.since.is_some_and(|since| now - since < LONGEST_HOLD) {
            orders.retain(|order| !can_wait(order));
        }
    }
}

impl Controller {
    pub fn is_balanced(&self) -> bool {
        let (map, survey) = (self.context.map(), self.survey());
        failure_detector::fit_nodes(&map, &survey).len() == map.members.len()
            && map.shards().iter().all(|shard| shard.plan.is_none())
            && rebalance(&map, &survey).is_some_and(|orders| orders.is_empty())
    }

    async fn become_coordinator(&self) -> Arc<ClusterMap> {
        self.context.map_watcher.wait_for(|map| map.coordinator() == Some(self.owner.epoch)).await
    }

    pub(super) async fn keep_order(self: Arc<Self>) {
        let (context, mut saved) = (&self.context, LogPosition(0));
        let mut hold = BalanceHold::default();
        loop {
            let map = self.become_coordinator().await;
            let every = context.config.tuning.snapshot_every;
            if map.position - saved >= every {
                // Some commands are kept, so that a node that is a moment behind needs no snapshot.
                let drop_through = LogPosition(map.position.0.saturating_sub(every / 2));
                if context.metadata.save_map_snapshot(&map, drop_through).await.is_ok() {
                    context.host.note(Event::SnapshotSaved);
                    saved = map.position;
                }
            }
            let (survey, now) = (self.survey(), context.host.now());
            hold.observe(&map, now);
            if let Some(command) = rehome(&map, &survey, self.expected_nodes()) {
                context.metadata.propose_and_wait(&command).await;
            } else if let Some(mut orders) = rebalance(&map, &survey) {
                hold.apply(&map, &survey, now, &mut orders);
                pace(&map, &survey, &mut orders);
                if !orders.is_empty() {
                    context.metadata.propose_and_wait(&Command::ChangePlans(orders)).await;
                }
            }
            context.host.sleep(failure_detector::heartbeat_interval(&map)).await;
        }
    }

    /// Gives out the shards that a steward, which may be stuck, has left free.
    pub(super) async fn stand_in(self: Arc<Self>) {
        let (context, own) = (&self.context, self.owner.epoch);
        let is_needed = |map: &ClusterMap| {
            map.live().take(ELDERS).skip(1).any(|(node, _)| node == own)
                && map.free_shards().next().is_some()
        };
        loop {
            context.map_watcher.wait_for(is_needed).await;
            context.host.sleep(STAND_IN_AFTER).await;
            let command = rehome(&context.map(), &self.survey(), self.expected_nodes());
            if let Some(assign @ Command::Assign(_)) = command {
                context.metadata.propose_and_wait(&assign).await;
            }
        }
    }

    /// Sweeps once a period, and also once a node has gone or its log is no longer kept, since a crash
    /// is what leaves orphans.
    pub(super) async fn keep_sweeping(self: Arc<Self>) {
        let (context, mut schedule) = (&self.context, SweepSchedule::new(&self.context));
        let pause = context.config.sweep_every.min(Duration::from_secs(10));
        loop {
            let before = self.become_coordinator().await;
            context.host.sleep(pause).await;
            let kept = context.map().kept_logs();
            self.sweep().await;
            let has_shrunk = |now: &ClusterMap| {
                before.members.keys().any(|node| !now.members.contains_key(node))
                    || !kept.is_empty() && !kept.is_subset(&now.kept_logs())
            };
            let next_period = async { while !schedule.tick().await.includes(NameHash(0)) {} };
            tokio::select! {
                biased;
                _ = context.map_watcher.wait_for(|now| has_shrunk(now) || now.to_recover().next().is_some()) => {}
                () = next_period => {}
            }
        }
    }

    async fn sweep(&self) {
        let context = &self.context;
        let inventory = context.bucket_check.check_during(Inventory::take(&context.bucket)).await;
        let (ledger, map) = context.claims.trusted_snapshot(&Wanted::Everything).await;
        context.rollback_check.check(&inventory.markers, &ledger, &map).await;
        let orphans = inventory.orphans(&ledger, &map);
        // A sealed node would count its own mark among the orphans, and that may be the last one.
        if orphans.count() == 0 || ledger.epoch(self.owner.epoch).is_none_or(|own| own.sealed) {
            return;
        }
        futures::join!(
            context.rollback_check.cover_commits(&inventory.markers, &ledger),
            self.owner.save_mark(&ledger)
        );
        context.bucket_check.check().await;
        if !context.claims.is_still_held(&ledger).await {
            return;
        }
        orphans.clear(&context.bucket).await;
        (0..orphans.count()).for_each(|_| context.host.note(Event::OrphanCollected));
        tracing::info!(objects = orphans.count(), "swept the bucket");
    }
}
