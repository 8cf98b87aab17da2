//! The cluster's chores: placing shards, keeping the command log short, and sweeping the bucket.
//! The oldest node does them, so that plans do not collide. Two stewards would only waste effort.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Command, Survey, Tenure, placement, suspicion};
use freshet_core::{LogPosition, NameHash};
use freshet_host::Event;
use freshet_meta::Wanted;
use freshet_storage::collect::Inventory;

use super::{Calendar, ELDERS, Watch};

/// Every node reads every order, and what comes of it, from the one database. A cluster that starts
/// large has many times this to do, which at once would crowd out the heartbeats.
const MOST_PLANS: usize = 2048;
const STAND_IN_AFTER: Duration = Duration::from_millis(500);

/// The command that brings the cluster closest to balance, or what to say if there is none.
enum Step {
    Take(Command),
    Wait,
    Balanced,
}

fn next_step(map: &ClusterMap, survey: &Survey) -> Step {
    let fit = suspicion::fit_nodes(map, survey);
    let free = map.shards().iter().filter(|shard| shard.tenure == Tenure::Free);
    if free.clone().next().is_some() {
        let heirs = placement::heirs(map, survey, &fit, free);
        return if heirs.is_empty() { Step::Wait } else { Step::Take(Command::Assign(heirs)) };
    }
    // A shard that has just arrived or split has no measured load, and its node would look idle.
    let loads = survey
        .iter()
        .flat_map(|(&node, beat)| beat.report.loads.iter().map(move |l| (node, l.shard)));
    let measured: BTreeSet<_> = loads.collect();
    let mut owned = map.shards().iter().filter_map(|shard| Some((shard.owner()?, shard.id())));
    if owned.any(|owned| fit.contains(&owned.0) && !measured.contains(&owned)) {
        return Step::Wait;
    }
    let mut orders = placement::orders(map, survey, &fit);
    // Withdrawals go first. Moves go by heir, since an adoption costs the same for many shards as for one.
    orders.sort_by_key(|order| order.plan);
    placement::pace(map, survey, &mut orders);
    let withdrawals = orders.partition_point(|order| order.plan.is_none());
    let planned = map.shards().iter().filter(|shard| shard.plan.is_some()).count();
    orders.truncate(withdrawals + MOST_PLANS.saturating_sub(planned));
    if !orders.is_empty() {
        Step::Take(Command::Order(orders))
    } else if fit.len() == map.members.len() && planned == 0 {
        Step::Balanced
    } else {
        Step::Wait
    }
}

impl Watch {
    pub fn is_balanced(&self) -> bool {
        matches!(next_step(&self.base.map(), &self.survey()), Step::Balanced)
    }

    async fn become_steward(&self) -> Arc<ClusterMap> {
        self.base.follower.wait_for(|map| map.steward() == Some(self.owner.epoch)).await
    }

    pub(super) async fn keep_order(self: Arc<Self>) {
        let (base, mut saved) = (&self.base, LogPosition(0));
        loop {
            let map = self.become_steward().await;
            let every = base.config.tuning.snapshot_every;
            if map.position - saved >= every {
                // Some commands are kept, so that a node that is a moment behind needs no snapshot.
                let drop_through = LogPosition(map.position.0.saturating_sub(every / 2));
                if base.catalog.save_snapshot(&map, drop_through).await.is_ok() {
                    base.host.note(Event::SnapshotSaved);
                    saved = map.position;
                }
            }
            if let Step::Take(command) = next_step(&map, &self.survey()) {
                base.enact(&command).await;
            }
            base.host.sleep(suspicion::beat_interval(&map)).await;
        }
    }

    /// Gives out the shards that a steward, which may be stuck, has left free.
    pub(super) async fn stand_in(self: Arc<Self>) {
        let (base, own) = (&self.base, self.owner.epoch);
        let is_needed = |map: &ClusterMap| {
            map.live().take(ELDERS).skip(1).any(|(node, _)| node == own)
                && map.shards().iter().any(|shard| shard.tenure == Tenure::Free)
        };
        loop {
            base.follower.wait_for(is_needed).await;
            base.host.sleep(STAND_IN_AFTER).await;
            if let Step::Take(assign @ Command::Assign(_)) = next_step(&base.map(), &self.survey())
            {
                base.enact(&assign).await;
            }
        }
    }

    /// Sweeps once a period, and also once a node has gone, since a crash is what leaves orphans.
    pub(super) async fn keep_sweeping(self: Arc<Self>) {
        let (base, mut calendar) = (&self.base, Calendar::new(&self.base));
        let pause = base.config.sweep_every.min(Duration::from_secs(10));
        loop {
            let before = self.become_steward().await;
            base.host.sleep(pause).await;
            self.sweep().await;
            let has_shrunk = |now: &ClusterMap| {
                before.members.keys().any(|node| !now.members.contains_key(node))
            };
            let next_period = async { while !calendar.tick().await.includes(NameHash(0)) {} };
            tokio::select! {
                biased;
                _ = base.follower.wait_for(|now| has_shrunk(now) || now.members.values().any(|m| m.sealed)) => {}
                () = next_period => {}
            }
        }
    }

    async fn sweep(&self) {
        let base = &self.base;
        let inventory = base.in_own_bucket(Inventory::take(&base.bucket)).await;
        let (ledger, map) = base.trusted_ledger(&Wanted::Everything).await;
        base.check_marks(&inventory.marks, &ledger).await;
        let orphans = inventory.orphans(&ledger, &map);
        // A sealed node would count its own mark among the orphans, and that may be the last one.
        if orphans.count() == 0 || ledger.epoch(self.owner.epoch).is_none_or(|own| own.sealed) {
            return;
        }
        futures::join!(base.vouch(&inventory.marks, &ledger), self.owner.save_mark(&ledger));
        base.check_bucket().await;
        if !base.confirm_claim(&ledger).await {
            return;
        }
        orphans.clear(&base.bucket).await;
        (0..orphans.count()).for_each(|_| base.host.note(Event::OrphanCollected));
        tracing::info!(objects = orphans.count(), "swept the bucket");
    }
}
