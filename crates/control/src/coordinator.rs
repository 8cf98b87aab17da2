//! The coordinator, which chooses the writers, places shards and keeps the command log short.
//!
//! The oldest live node is the coordinator, so that plans do not collide. There is no election and
//! no lease: if two nodes both take themselves for it, they only waste effort.

use std::sync::Arc;

use freshet_core::cluster::failure_detector::{fit_nodes, heartbeat_interval};
use freshet_core::cluster::writers::{self, Demand, FAILOVER_SPREAD, WriterCount};
use freshet_core::cluster::{ClusterMap, Command, placement, succession};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::new_owners::is_left_to_coordinator;
use freshet_membership::timing::control::{BACKUP_COORDINATOR_DELAY, JOINS_END_AFTER};
use futures::future::join;

use super::balancer::{self, BalancePause};
use super::failure_detector::{COORDINATOR_CANDIDATES, FailureDetector};

/// Every node has one, which is idle unless the node is the coordinator or one of its backups.
pub(super) struct Coordinator {
    pub context: Arc<NodeContext>,
    pub own: NodeEpoch,
    pub failure_detector: Arc<FailureDetector>,
}

impl Coordinator {
    pub async fn run_forever(self) -> ! {
        join(self.coordinate_forever(), self.act_as_backup_forever()).await.0
    }

    async fn coordinate_forever(&self) -> ! {
        let context = &self.context;
        let mut last_saved = LogPosition(0);
        let mut pause = BalancePause::default();
        let mut writers = None;
        loop {
            let map = context.map_watcher.wait_for(|map| map.coordinator() == Some(self.own)).await;
            self.save_map_if_due(&map, &mut last_saved).await;
            let writers = writers.get_or_insert_with(|| self.count_writers(&map));
            let command = self
                .follow_load(&map, writers, &mut pause)
                .or_else(|| self.next_placement(&map, writers.wanted(), &mut pause));
            if let Some(command) = command {
                context.metadata.propose_and_wait(&command).await;
            }
            context.host.sleep(heartbeat_interval(&map)).await;
        }
    }

    /// Saves a snapshot of the map and truncates the command log, as Raft's log compaction does.
    async fn save_map_if_due(&self, map: &ClusterMap, last_saved: &mut LogPosition) {
        let every = self.context.config.tuning.snapshot_every;
        if map.position - *last_saved < every {
            return;
        }
        // Some commands are kept, so that a node that is a moment behind needs no snapshot.
        let drop_through = LogPosition(map.position.0.saturating_sub(every / 2));
        if self.context.metadata.save_map_snapshot(map, drop_through).await.is_ok() {
            self.context.host.note(Event::SnapshotSaved);
            *last_saved = map.position;
        }
    }

    /// The number of writers with which this coordinator begins: as many as there have been.
    fn count_writers(&self, map: &ClusterMap) -> WriterCount {
        // A cluster's first node is the coordinator before its failure detector has seen any map.
        let heartbeats = self.failure_detector.heartbeats();
        let mut expected_nodes = self.context.expected_nodes.lock();
        expected_nodes.observe(map, &heartbeats, self.context.host.now().0);
        WriterCount::new(expected_nodes.writers())
    }

    /// Adjusts the number of writers to the load. If it rises because they are overwhelmed, returns the command that
    /// moves the new writers' shares all at once.
    fn follow_load(
        &self,
        map: &ClusterMap,
        writers: &mut WriterCount,
        pause: &mut BalancePause,
    ) -> Option<Command> {
        let now = self.context.host.now();
        let heartbeats = self.failure_detector.heartbeats();
        let demand = Demand::measure(map, &heartbeats, self.context.config.writer_load?)?;
        let nodes = map.live().filter(|(_, member)| member.weight > 0).count();
        let fewest = self.context.config.min_writers.max(1);
        let from = writers.wanted().max(fewest);
        writers.update(now.0, demand, fewest, nodes);
        let to = writers.wanted();
        if to != from {
            tracing::info!(from, to, ?demand, "changing the number of writers");
        }
        if to <= from {
            return None;
        }
        pause.lift_for_new_writers(now);
        if !demand.writers.is_some_and(|writers| demand.overwhelms(writers)) {
            return None;
        }
        let writers = writers::choose(map, &heartbeats, &fit_nodes(map, &heartbeats), to);
        let changes = placement::moves_without_splits(map, &heartbeats, &writers);
        (!changes.is_empty()).then_some(Command::ChangePlans(changes))
    }

    fn next_placement(
        &self,
        map: &ClusterMap,
        wanted: usize,
        pause: &mut BalancePause,
    ) -> Option<Command> {
        let now = self.context.host.now();
        let writers = self.context.config.writers(wanted);
        pause.observe(map, self.context.expected_nodes.lock().writers(), writers, now);
        if let Some(command) = self.place_after_mass_failure(map) {
            return Some(command);
        }
        let heartbeats = self.failure_detector.heartbeats();
        let successions = succession::replace_leaving_writers(map, &heartbeats, writers);
        if !successions.is_empty() {
            return Some(Command::ChangePlans(successions));
        }
        if pause.has_writers_to_regain() {
            let relief = succession::relieve_overloaded_owners(map, &heartbeats, writers);
            if !relief.is_empty() {
                pause.note_failover(now);
                let since_join = self.context.expected_nodes.lock().since_last_join(now.0);
                return (since_join >= JOINS_END_AFTER).then_some(Command::ChangePlans(relief));
            }
        }
        let mut changes = balancer::rebalance(map, &heartbeats, writers)?;
        let urgent = self.context.config.writer_load.map_or_else(Vec::new, |load| {
            let writers = writers::choose(map, &heartbeats, &fit_nodes(map, &heartbeats), writers);
            placement::take_urgent(map, &heartbeats, &writers, load, &mut changes)
        });
        pause.apply(map, &heartbeats, writers, now, &mut changes);
        balancer::limit_rate(map, &heartbeats, &mut changes, urgent);
        (!changes.is_empty()).then_some(Command::ChangePlans(changes))
    }

    fn place_after_mass_failure(&self, map: &ClusterMap) -> Option<Command> {
        let heartbeats = self.failure_detector.heartbeats();
        if !is_left_to_coordinator(&self.context, map, &heartbeats) {
            return None;
        }
        let expected_nodes = self.context.expected_nodes.lock().clone();
        let writers = self.context.config.writers(expected_nodes.writers() * FAILOVER_SPREAD);
        let now = self.context.host.now();
        balancer::place_after_mass_failure(map, &heartbeats, writers, &expected_nodes, now)
    }

    /// On the next oldest nodes, assigns the shards that the coordinator has left free, since the
    /// coordinator may be stuck.
    async fn act_as_backup_forever(&self) -> ! {
        let context = &self.context;
        let is_needed = |map: &ClusterMap| {
            map.live().take(COORDINATOR_CANDIDATES).skip(1).any(|(node, _)| node == self.own)
                && map.free_shards().next().is_some()
        };
        loop {
            context.map_watcher.wait_for(is_needed).await;
            context.host.sleep(BACKUP_COORDINATOR_DELAY).await;
            let command = self.place_after_mass_failure(&context.map());
            if let Some(assign @ Command::Assign(_)) = command {
                context.metadata.propose_and_wait(&assign).await;
            }
        }
    }
}
