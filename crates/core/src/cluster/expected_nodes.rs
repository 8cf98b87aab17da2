//! For how many nodes the shards of failed writers wait.
//!
//! The nodes that are left of a large failure, or that are the first to return, must not take all shards. They would be
//! overloaded just as the others arrive with nothing to do, and an overloaded node is slow to hand shards on. So each
//! takes only its share among the *sharers*: the nodes that the load and its backlog need, going by the last heartbeats
//! from before the failure. The other shards wait for more nodes, while their WALs are recovered.
//!
//! | The cluster has lost | The shards wait |
//! |---|---|
//! | So few nodes that the others can carry the load, or are half of the sharers, as with a node or a zone | Not at all |
//! | More | Until the sharers are there, or for [some seconds](RESTARTS_EXPECTED_WITHIN) |
//! | So many that under a quarter of the sharers are left | The same, and [longer](SWAMPED_SURVIVORS_WAIT) while those are full without them. Meanwhile they take none, since they have all clients. |
//!
//! Each node keeps this count for itself, since a recovery removes its node's heartbeat.

use std::num::NonZero;
use std::time::Duration;

use super::failover::expected_nodes;
use super::failure_detector::{cluster_size, count_heartbeating};
use super::relief::NEARLY_FULL_PERCENT;
use super::writers::{self, FAILOVER_SPREAD};
use super::{ClusterMap, Heartbeats};
use crate::NodeEpoch;
use crate::timing::{
    NEXT_RESTART_EXPECTED_WITHIN, RESTARTS_EXPECTED_WITHIN, RETURN_FOLLOWS_FAILURE_WITHIN,
    RETURNS_PROLONG_WAIT_BY, SHED_OTHERS_CLIENTS, SWAMPED_SURVIVORS_WAIT, late_after,
};

/// One node can take a load that is within both of these, and hand its shards on at leisure. The second is each writer's.
const QUIET_OPS_PER_S: f64 = 1000.0;
const QUIET_BUSY_PERCENT: u8 = 40;
/// There is a sharer for each so many percent of a writer's CPU. The appends of the outage come all at once, their
/// streams are cold, and a sharer must relay its own clients' backlog meanwhile.
const BUSY_PERCENT_PER_SHARER: u8 = 12;
/// The sharers leave out about one node in so many, unless all were writers. So the last to start are not needed.
const ONE_NODE_SPARED_IN: usize = 4;
/// About how many shards the balancer leaves a writer with.
const SHARDS_PER_WRITER: usize = 13;

/// A cluster as it was when all of its nodes last ran, or as it was first seen.
#[derive(Clone, Copy, Debug, Default)]
struct FormerCluster {
    nodes: usize,
    writers: usize,
    sharers: usize,
    is_busy: bool,
    /// The requests a second of all writers, and the sum of all nodes' percentages of CPU.
    ops_per_s: f64,
    busy_percent: usize,
}

impl FormerCluster {
    /// A node that `is_new` takes itself for another's replacement.
    fn of(map: &ClusterMap, heartbeats: &Heartbeats, is_new: bool) -> Self {
        // Shards without an owner are taken to have had as many owners, and as much load, as the others.
        let (shards, owners) = (map.shards().len(), map.owners());
        let owned = shards - map.free_shards().count();
        let for_all_shards = |count: usize| (count * shards).checked_div(owned).unwrap_or(0);
        let mut writers = for_all_shards(owners.len().min(writers::count(map).max(1)));
        let former_members = map.members.len().saturating_sub(is_new.into());
        let mut nodes = cluster_size(map, heartbeats).min(former_members).max(writers);
        // A rebuilt map has no members, but its shards tell how many writers there have been.
        if writers == 0 {
            writers = shards / SHARDS_PER_WRITER;
            nodes = nodes.max(writers * FAILOVER_SPREAD);
        }
        let reports = owners.iter().filter_map(|node| Some(&heartbeats.get(node)?.report));
        let loads = reports.clone().flat_map(|report| &report.loads);
        let ops_per_s: f64 = loads.map(|it| f64::from(it.ops_per_s.max(it.latest_ops_per_s))).sum();
        let is_busy = ops_per_s * shards as f64 > QUIET_OPS_PER_S * owned as f64
            || reports.clone().any(|it| it.ops_per_s() > 0 && it.busy_percent > QUIET_BUSY_PERCENT);
        let all = heartbeats.values().map(|it| usize::from(it.report.busy_percent));
        let busy_percent = if is_busy { all.sum() } else { 0 };
        let sharers = if is_busy {
            let takers = map.members.values().filter(|member| member.weight > 0).count().min(nodes);
            let usable = takers - takers.div_ceil(ONE_NODE_SPARED_IN);
            let by_cpu = reports.map(|it| it.busy_percent.div_ceil(BUSY_PERCENT_PER_SHARER));
            for_all_shards(by_cpu.map(usize::from).sum()).min(usable).max(writers)
        } else {
            expected_nodes(nodes, Duration::ZERO)
        };
        Self {
            nodes,
            writers,
            sharers: sharers.min(writers * FAILOVER_SPREAD),
            is_busy,
            ops_per_s,
            busy_percent,
        }
    }

    /// Whether so many `nodes` are under half of the sharers, and would be nearly full by their CPU or full by their requests.
    fn is_too_much_for(&self, nodes: usize, writer_load: Option<NonZero<u32>>) -> bool {
        let full_ops_per_s = writer_load.map_or(f64::INFINITY, |it| 2.0 * f64::from(it.get()));
        nodes * 2 < self.sharers
            && (self.busy_percent > nodes * usize::from(NEARLY_FULL_PERCENT)
                || self.ops_per_s > nodes as f64 * full_ops_per_s)
    }
}

/// What one node expects. Times are readings of its own clock.
#[derive(Clone, Debug, Default)]
pub struct ExpectedNodes {
    writer_load: Option<NonZero<u32>>,
    former: FormerCluster,
    /// When the node first saw any heartbeats.
    first_look: Option<Duration>,
    /// Whether it has seen all nodes run, for longer than the dead can seem to.
    has_seen_calm: bool,
    running: usize,
    /// The youngest member, and when it was first seen.
    last_join: (NodeEpoch, Duration),
    /// Since when too few nodes have been left, in the present failover.
    short_since: Option<Duration>,
    /// When the first node joined after that.
    first_return: Option<Duration>,
    /// The youngest of the nodes that were left, if those are far too few.
    few_survivors: Option<NodeEpoch>,
    /// When all of those were last nearly full.
    swamped_at: Duration,
    /// How many nodes were left of a failure that this one has outlasted, and when they were last counted.
    fewest: Option<(usize, Duration)>,
    /// When several times as many ran again.
    regrown_at: Option<Duration>,
}

impl ExpectedNodes {
    pub fn new(writer_load: Option<NonZero<u32>>) -> Self {
        Self { writer_load, ..Self::default() }
    }

    pub fn observe(&mut self, map: &ClusterMap, heartbeats: &Heartbeats, now: Duration) {
        self.running = count_heartbeating(map, heartbeats);
        let is_calm = !map.is_failing_over() && self.running == map.live().count();
        if is_calm || self.first_look.is_none() {
            self.former = FormerCluster::of(map, heartbeats, !self.has_seen_calm);
        }
        self.first_look = self.first_look.or((!heartbeats.is_empty()).then_some(now));
        self.has_seen_calm |=
            is_calm && self.first_look.is_some_and(|at| now > at + late_after(map.members.len()));

        // A node that has started in the midst of a failover cannot tell how many others have outlasted it.
        let is_short =
            !self.has_seen_calm || self.former.is_too_much_for(self.running, self.writer_load);
        // The others may only have been late, and need not join again.
        let was_mistaken = !is_short
            && self.short_since.is_some()
            && self.first_return.is_none()
            && map.members.keys().next_back() <= Some(&self.last_join.0);
        self.fewest.take_if(|_| was_mistaken);
        if is_calm || was_mistaken {
            (self.short_since, self.first_return, self.few_survivors) = (None, None, None);
        } else if is_short && map.is_failing_over() {
            self.short_since.get_or_insert(now);
        }
        let youngest = map.members.keys().next_back().copied().unwrap_or_default();
        let has_joined = youngest > self.last_join.0;
        if has_joined {
            self.last_join = (youngest, now);
        }
        if has_joined || !self.has_seen_calm {
            self.first_return = self.first_return.or(self.short_since.map(|_| now));
        }
        if self.has_seen_calm && self.short_since.is_some() && self.first_return.is_none() {
            self.fewest = Some((self.running.max(1), now));
        }
        self.fewest.take_if(|(_, at)| now > *at + RETURN_FOLLOWS_FAILURE_WITHIN);
        if self.fewest.take_if(|(fewest, _)| self.running >= *fewest * FAILOVER_SPREAD).is_some() {
            self.regrown_at = Some(now);
        }
        if self.short_since.is_some()
            && self.first_return.is_none()
            && self.running * FAILOVER_SPREAD < self.former.sharers
        {
            self.few_survivors = Some(youngest);
            let mut reports =
                map.live().filter_map(|(node, _)| Some(&heartbeats.get(&node)?.report));
            if reports.all(|it| it.busy_percent >= NEARLY_FULL_PERCENT) {
                self.swamped_at = now;
            }
        }
    }

    /// Among how many nodes the shards without an owner are to be shared. It is 1 if those that run may take them all.
    pub fn at(&self, now: Duration) -> usize {
        let Some(short_since) = self.short_since else { return 1 };
        let deadline = match self.first_return {
            None => (self.swamped_at + NEXT_RESTART_EXPECTED_WITHIN).clamp(
                short_since + RESTARTS_EXPECTED_WITHIN,
                short_since + SWAMPED_SURVIVORS_WAIT,
            ),
            // Survivors that can serve must do so in the promised time, however slowly the others come back.
            Some(_) if self.has_seen_calm && self.swamped_at < short_since => {
                short_since + RESTARTS_EXPECTED_WITHIN + RETURNS_PROLONG_WAIT_BY
            }
            Some(first) => (first + RESTARTS_EXPECTED_WITHIN)
                .min(first.max(self.last_join.1) + NEXT_RESTART_EXPECTED_WITHIN),
        };
        // After a clean stop the size is only a guess, and a quiet cluster loses little by starting on fewer nodes.
        let FormerCluster { nodes, sharers, is_busy, .. } = self.former;
        let likely =
            if is_busy { sharers } else { expected_nodes(nodes, now.saturating_sub(short_since)) };
        if now < deadline { sharers.min(likely).max(1) } else { 1 }
    }

    /// Whether the node is to get none of those shards for now.
    pub fn is_spared(&self, node: NodeEpoch, now: Duration) -> bool {
        self.at(now) > 1 && self.few_survivors.is_some_and(|youngest| node <= youngest)
    }

    /// Whether shards are waiting for more nodes to start.
    pub fn awaits_more(&self, now: Duration) -> bool {
        self.running.max(1) < self.at(now)
    }

    /// Whether that is so in a busy cluster, and this node has started after the failure.
    pub fn has_returned_early(&self, now: Duration) -> bool {
        !self.has_seen_calm && self.former.is_busy && self.awaits_more(now)
    }

    /// Whether this node has taken the clients of many others, which are now back and ready for them.
    pub fn has_others_clients(&self, now: Duration) -> bool {
        self.regrown_at.is_some_and(|at| SHED_OTHERS_CLIENTS.contains(&now.saturating_sub(at)))
    }

    /// For how long no node has joined.
    pub fn since_last_join(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_join.1)
    }

    /// The size of the cluster before the failover, or now if there is none.
    pub fn nodes(&self) -> usize {
        self.former.nodes
    }

    /// The number of writers before the failover, or now if there is none.
    pub fn writers(&self) -> usize {
        self.former.writers
    }
}
