//! The failure detector, which decides when to seal a node. Sealing a healthy node costs time but
//! never data, so nothing here is needed for safety.
//!
//! A seal makes work for the survivors, so it must be likely to help. Being busy is never a cause:
//! all evidence is gathered on threads that client load cannot delay. A node that is gone is sealed
//! at once, however many are. A node that is alive but impaired must stay so for longer when others
//! are in trouble too, and such seals are rate-limited across the cluster. As in SWIM, a node whose
//! heartbeats are late is probed directly; as in Lifeguard, an observer allows for its own ill
//! health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{ClusterMap, Heartbeat, Heartbeats, NodeReport};
use crate::NodeEpoch;
use crate::timing::{self, STORE_STALL_TIMEOUT, WAL_STUCK_TIMEOUT, WIDESPREAD_TROUBLE_TIMEOUT};

/// How many peers must fail to reach a silent node for it to be sealed early. One may be cut off itself.
const WITNESSES_OF_SILENCE: usize = 2;

/// The interval between a node's heartbeats in this cluster.
pub fn heartbeat_interval(map: &ClusterMap) -> Duration {
    timing::heartbeat_interval(map.members.len())
}

/// How long a node that refuses connections must be silent to count as dead.
pub fn dead_after(map: &ClusterMap) -> Duration {
    timing::dead_after(map.members.len())
}

/// As [`dead_after`], but shorter if only one node refuses connections and other nodes are live.
/// Then the observer is not the one that is cut off, and one of the two has to go in any case.
pub fn dead_after_refusals(map: &ClusterMap, refusals: usize) -> Duration {
    let is_sole_refuser = refusals == 1 && map.live().nth(2).is_some();
    if is_sole_refuser {
        timing::sole_refuser_dead_after(map.members.len())
    } else {
        dead_after(map)
    }
}

/// The first-hand evidence of the node that is running the failure detector.
#[derive(Clone, Debug, Default)]
pub struct Observer {
    pub node: NodeEpoch,
    /// How long the observer's own heartbeats have reached the database without a break. Other
    /// nodes' silence from before that does not count, or the end of a database outage would seal
    /// every node.
    pub in_contact: Duration,
    /// How long the store has answered the observer's probes while other nodes reported stalls.
    pub store_healthy: Duration,
    /// The same, if slow answers count too.
    pub store_answering: Duration,
    /// The longest that one of those answers, or a step of the observer's own WAL, has taken.
    pub store_latency: Duration,
    /// How long it has taken the observer's large probes promptly, while several WALs lagged.
    pub store_has_bandwidth: Duration,
    /// How long it has answered the observer's reads of a stuck WAL's keys promptly.
    pub stuck_wal_readable: Duration,
    /// Peers whose address refuses connections, or is answered by a different node.
    pub refused: BTreeSet<NodeEpoch>,
    /// Nodes whose heartbeats are late, but that have not failed a probe.
    pub maybe_alive: BTreeSet<NodeEpoch>,
    /// Nodes that have been [partly isolated](partly_isolated) for less than [`timing::PARTIAL_ISOLATION_TIMEOUT`].
    pub briefly_isolated: BTreeSet<NodeEpoch>,
    /// How many nodes have been sealed, by any node, within [`timing::SEAL_RATE_WINDOW`].
    pub recent_seals: usize,
}

/// Why a node is to be sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealCause {
    /// The node's process is gone.
    Dead,
    /// The node is paused, or cut off from the database.
    Silent,
    /// The node is cut off from the store, although the store works for others.
    Stalled,
    /// The node is cut off from its peers.
    Isolated,
}

/// The live nodes that have missed several heartbeats while the observer was
/// [`in_contact`](Observer::in_contact).
pub fn late_nodes(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    in_contact: Duration,
) -> Vec<NodeEpoch> {
    let limit = timing::late_after(map.members.len());
    let late =
        heartbeats.iter().filter(|(_, heartbeat)| heartbeat.lateness().min(in_contact) > limit);
    late.map(|(&node, _)| node).filter(|&node| map.is_live(node)).collect()
}

/// How many live nodes have a recent heartbeat, or joined after `heartbeats` was read.
pub fn count_heartbeating(map: &ClusterMap, heartbeats: &Heartbeats) -> usize {
    let Some(newest) = heartbeats.keys().next_back() else { return 0 };
    let is_heartbeating = |node| {
        heartbeats
            .get(&node)
            .is_some_and(|it| it.lateness() < timing::late_after(map.members.len()))
    };
    map.live().filter(|&(node, _)| node > *newest || is_heartbeating(node)).count()
}

/// The size of the cluster. After a restart of all, the map has each node twice, as its old epoch
/// and its new one, so this counts the members that heartbeat or the rest, whichever are more.
pub fn cluster_size(map: &ClusterMap, heartbeats: &Heartbeats) -> usize {
    let heartbeating = count_heartbeating(map, heartbeats);
    heartbeating.max(map.members.len() - heartbeating)
}

/// The nodes to seal now: all that are gone, and as many impaired ones as the rate limit allows.
pub fn suspects(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    observer: &Observer,
) -> Vec<(NodeEpoch, SealCause)> {
    let health = ClusterHealth::new(map, heartbeats, observer);
    let nodes = || map.live().filter_map(|(node, _)| Some((node, heartbeats.get(&node)?)));
    let gone =
        nodes().filter_map(|(node, heartbeat)| Some((node, health.fatal_cause(node, heartbeat)?)));
    let mut suspects: BTreeMap<_, _> = gone.collect();

    let allowed = (map.members.len() / 3).max(2);
    let allowed = allowed.saturating_sub(observer.recent_seals + suspects.len());
    let living = nodes().filter(|(node, _)| !suspects.contains_key(node));
    let impaired =
        living.filter_map(|(node, heartbeat)| Some((node, health.impairment(node, heartbeat)?)));
    suspects.extend(impaired.take(allowed).collect::<Vec<_>>());
    suspects.into_iter().collect()
}

/// The evidence about all nodes, from one reading of the heartbeats.
struct ClusterHealth<'a> {
    map: &'a ClusterMap,
    heartbeats: &'a Heartbeats,
    observer: &'a Observer,
    isolated: Option<NodeEpoch>,
    /// Whether several nodes are in trouble, which makes the store or the database the likelier
    /// cause. Recovering those nodes would add to its load, and the shards' new owners would fare
    /// no better.
    is_widespread: bool,
}

impl<'a> ClusterHealth<'a> {
    fn new(map: &'a ClusterMap, heartbeats: &'a Heartbeats, observer: &'a Observer) -> Self {
        let is_troubled = |node| {
            observer.maybe_alive.contains(node)
                || heartbeats.get(node).is_some_and(|heartbeat| heartbeat.report.may_be_stalled())
        };
        let troubled = map.members.iter().filter(|(node, m)| m.sealed || is_troubled(node));
        let is_widespread = troubled.count() > (map.members.len() / 2).min(2);
        // A heartbeat that was stuck while the database stalled looks recent, though its node may have died since.
        let are_ages_true = observer.in_contact
            > timing::recently_alive_within(map.members.len()) + heartbeat_interval(map);
        let isolated =
            most_isolated(map, heartbeats, &observer.briefly_isolated).filter(|_| are_ages_true);
        Self { map, heartbeats, observer, isolated, is_widespread }
    }

    fn silence(&self, heartbeat: &Heartbeat) -> Duration {
        heartbeat.lateness().min(self.observer.in_contact)
    }

    fn silent_after(&self) -> Duration {
        timing::silent_after(self.map.members.len())
    }

    /// The reason to consider the node gone: dead, paused, or cut off from everything.
    fn fatal_cause(&self, node: NodeEpoch, heartbeat: &Heartbeat) -> Option<SealCause> {
        let (Observer { refused, maybe_alive, .. }, silence) =
            (self.observer, self.silence(heartbeat));
        if node == self.observer.node {
            None
        } else if refused.contains(&node) && silence > dead_after_refusals(self.map, refused.len())
        {
            Some(SealCause::Dead)
        } else {
            let is_silent = silence > self.silent_after() || self.is_silent_to_all(node, silence);
            (is_silent && !maybe_alive.contains(&node)).then_some(SealCause::Silent)
        }
    }

    /// Whether the node has been silent for long enough, given that several peers have probed it in vain.
    fn is_silent_to_all(&self, node: NodeEpoch, silence: Duration) -> bool {
        let nodes = self.map.members.len();
        let is_witness = |&(&peer, heartbeat): &(&NodeEpoch, &Heartbeat)| {
            self.map.is_live(peer)
                && heartbeat.age < timing::recently_alive_within(nodes)
                && heartbeat.report.doubted.contains(&node)
        };
        silence > timing::silent_to_all_after(nodes)
            && !self.is_widespread
            && self.heartbeats.iter().filter(is_witness).count() >= WITNESSES_OF_SILENCE
    }

    /// The reason to consider a node that may be alive cut off from the database, the store or its
    /// peers.
    fn impairment(&self, node: NodeEpoch, heartbeat: &Heartbeat) -> Option<SealCause> {
        let min_duration =
            if self.is_widespread { WIDESPREAD_TROUBLE_TIMEOUT } else { Duration::ZERO };
        let is_other = node != self.observer.node;
        // The node may have lost its connection, and a new one takes several slow round trips.
        let silent_after = self.silent_after() + heartbeat.allowance * 2;
        if is_other && self.silence(heartbeat) > silent_after.max(min_duration) {
            Some(SealCause::Silent)
        } else if is_other && self.is_cut_from_store(node, &heartbeat.report, min_duration) {
            // The coordinator needs the store for its audits, sweeps and purges.
            let needs_store =
                self.map.shards_of(node).next().is_some() || self.map.coordinator() == Some(node);
            needs_store.then_some(SealCause::Stalled)
        } else {
            (self.isolated == Some(node)).then_some(SealCause::Isolated)
        }
    }

    /// A WAL that lags although its node gets answers shows that the store leaves some requests hanging.
    /// A few in a row can then hang by chance, so a silence must last longer.
    fn is_stalled(&self, report: &NodeReport, min_duration: Duration) -> bool {
        let lags_despite_answers = |(&node, Heartbeat { report, .. }): (&NodeEpoch, &Heartbeat)| {
            self.map.is_live(node) && report.log_lag > report.stalled + STORE_STALL_TIMEOUT
        };
        report.stalled > STORE_STALL_TIMEOUT.max(min_duration)
            && (report.stalled > timing::slow_store_stall_timeout(STORE_STALL_TIMEOUT)
                || !self.heartbeats.iter().any(lags_despite_answers))
    }

    fn is_cut_from_store(
        &self,
        node: NodeEpoch,
        report: &NodeReport,
        min_duration: Duration,
    ) -> bool {
        // After a long outage of the store, each node needs time to work through its queued
        // requests.
        let outage = report.stalled.max(report.log_lag);
        let grace = (outage / 4).clamp(STORE_STALL_TIMEOUT / 2, STORE_STALL_TIMEOUT * 2)
            + heartbeat_interval(self.map);
        // A store that is short of bandwidth delays every node's WAL, and a seal would not help. So
        // if other WALs lag too, only the observer's own uploads can clear the store.
        let is_store_prompt = || {
            let mut others = self.heartbeats.iter().filter(|&(&other, _)| other != node);
            self.observer.store_has_bandwidth > STORE_STALL_TIMEOUT
                || others.all(|(_, heartbeat)| !heartbeat.report.is_lagging())
        };
        // A slow partition of the store stops the WALs that have keys in it, one after another, while most
        // probes pass. A recovery would need the same keys. The longer a writer has waited for them, the
        // rarer its retries are, and so the longer it gets once they answer again.
        let overdue = report.log_lag.saturating_sub(WAL_STUCK_TIMEOUT);
        let is_recoverable = self.observer.stuck_wal_readable
            > (overdue / 2).clamp(timing::STUCK_WAL_CATCHES_UP_WITHIN, WAL_STUCK_TIMEOUT);
        // On a slow store a healthy node is close to a stall, so it takes longer to tell them apart. On a
        // very slow one any WAL may seem stuck, and only silence counts.
        let Observer { store_healthy, store_answering, store_latency, .. } = *self.observer;
        let slow_outage = if store_latency < STORE_STALL_TIMEOUT { outage } else { report.stalled };
        let works_for_observer = store_healthy > grace.max(min_duration)
            || store_answering.min(slow_outage)
                > timing::slow_store_stall_timeout(store_latency).max(min_duration);
        works_for_observer
            && (self.is_stalled(report, min_duration)
                || report.log_lag > WAL_STUCK_TIMEOUT && is_recoverable && is_store_prompt())
    }
}

/// The nodes that can be given shards: each has a recent heartbeat, reaches the store, is not
/// blamed for a partition, and is not much further from the database than the others.
pub fn fit_nodes(map: &ClusterMap, heartbeats: &Heartbeats) -> BTreeSet<NodeEpoch> {
    let late_after = timing::late_after(map.members.len());
    // Of two nodes that cannot reach each other, only one is unfit. The other may be all that is
    // left.
    let partition_blame = partition_blame(map, heartbeats);
    let fit = |node: &NodeEpoch| {
        heartbeats.get(node).is_some_and(|heartbeat| {
            let report = &heartbeat.report;
            heartbeat.lateness() < late_after
                && report.settled
                && report.stalled < STORE_STALL_TIMEOUT
        })
    };
    let live = map.live().map(|(node, _)| node);
    let mut fit =
        BTreeSet::from_iter(live.filter(|node| fit(node) && !partition_blame.contains_key(node)));
    remove_far_from_database(map, heartbeats, &mut fit);
    fit
}

/// Leaves at least half of those `nodes` that take shards, and all if the database is as slow for all.
fn remove_far_from_database(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    nodes: &mut BTreeSet<NodeEpoch>,
) {
    let round_trip = |node: &NodeEpoch| heartbeats[node].report.database_round_trip;
    let takers = nodes.iter().filter(|&&node| map.takes_shards(node));
    let mut round_trips = Vec::from_iter(takers.map(round_trip));
    round_trips.sort_unstable();
    if let Some(median) = round_trips.get(round_trips.len().saturating_sub(1) / 2) {
        let limit = median.saturating_mul(2).max(timing::SLOW_DATABASE_ROUND_TRIP);
        nodes.retain(|node| round_trip(node) <= limit);
    }
}

/// Whether `node` is the one to give way, of two living nodes that cannot reach each other. `None` if the heartbeats
/// show it in no such pair, as they also do while they are old.
pub fn is_blamed_for_partition(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    node: NodeEpoch,
) -> Option<bool> {
    let broken = complaining_pairs(map, heartbeats, |report| &report.unreachable);
    let is_in_a_pair = broken.iter().any(|&(older, younger)| node == older || node == younger);
    is_in_a_pair.then(|| partition_blame(map, heartbeats).contains_key(&node))
}

/// The nodes that are blamed for a partition, although they reach over half of their peers.
///
/// Among thousands of busy connections, some lose a few packets in a row, and are silent until TCP sends those
/// again. That looks like a partition for a second or two. It keeps few clients from the node, and a seal would
/// keep all of them away for longer.
pub fn partly_isolated(map: &ClusterMap, heartbeats: &Heartbeats) -> BTreeSet<NodeEpoch> {
    let peers = map.live().count().saturating_sub(1);
    let blamed = partition_blame(map, heartbeats).into_iter();
    blamed.filter(|&(_, pairs)| 2 * pairs < peers).map(|(node, _)| node).collect()
}

/// The node that is blamed for the most broken pairs, among nodes that own shards and are not `spared`.
fn most_isolated(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    spared: &BTreeSet<NodeEpoch>,
) -> Option<NodeEpoch> {
    let mut partition_blame = partition_blame(map, heartbeats);
    partition_blame
        .retain(|node, _| !spared.contains(node) && map.shards_of(*node).next().is_some());
    partition_blame.into_iter().max_by_key(|&(_, count)| count).map(|(node, _)| node)
}

/// Two nodes, the older first.
type Pair = (NodeEpoch, NodeEpoch);

/// A heartbeat shows that a node is alive only if it is more recent than the peers' loss of
/// contact. Otherwise a node whose neighbours died together would be blamed for a partition.
fn is_alive(map: &ClusterMap, heartbeats: &Heartbeats, node: NodeEpoch) -> bool {
    let recent = timing::recently_alive_within(map.members.len());
    map.is_live(node) && heartbeats.get(&node).is_some_and(|it| it.age < recent)
}

/// The pairs of nodes that are both alive, and of which one lists the other in `complaints`.
fn complaining_pairs(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    complaints: fn(&NodeReport) -> &[NodeEpoch],
) -> BTreeSet<Pair> {
    let is_alive = |node| is_alive(map, heartbeats, node);
    // A new member heartbeats before it listens, and nobody needs it until it asks for shards.
    let must_answer = |&&node: &&NodeEpoch| {
        heartbeats.get(&node).is_some_and(|it| it.report.settled)
            || map.shards_of(node).next().is_some()
    };
    let complaining_pairs = heartbeats.iter().flat_map(|(&node, heartbeat)| {
        let peers = complaints(&heartbeat.report).iter().filter(must_answer);
        peers.map(move |&peer| (node.min(peer), node.max(peer)))
    });
    complaining_pairs
        .filter(|&(older, younger)| older != younger && is_alive(older) && is_alive(younger))
        .collect()
}

/// For how many *broken pairs* each node is blamed: pairs of living nodes that cannot reach each
/// other.
///
/// The blame falls on the node that is in more pairs, or else on the younger: a sealed node rejoins
/// as the youngest, and so cannot go on to get the others sealed. Pairs that are only in doubt
/// count towards "more pairs", since the pairs of one partition are reported one by one, and the
/// first would otherwise be blamed on the wrong node.
///
/// Every node links to the writers, and few to a standby, so a writer is in more pairs whichever side
/// of a partition it is on. Against a standby it is therefore blamed only if it has lost a majority.
///
/// Of two standbys, the one that [has been blamed](NodeReport::doubted) stays so, unless it alone could own shards.
/// Its clients have moved to the other, and the death of a third node changes the pairs without mending any link.
///
/// No majority helps a node that has lost every owner and cannot take shards itself. Sealing the owners for
/// its sake would leave the shards with nobody. An idle node tests the store only once it begins to lose the
/// owners, so its report proves nothing until it lists them all as unreachable. A standby that has lost the store too
/// gives way to any owner, since the fault is most likely its own.
fn partition_blame(map: &ClusterMap, heartbeats: &Heartbeats) -> BTreeMap<NodeEpoch, usize> {
    let broken = complaining_pairs(map, heartbeats, |report| &report.unreachable);
    let doubted = complaining_pairs(map, heartbeats, |report| &report.doubted);
    let counts =
        count_occurrences(broken.union(&doubted).flat_map(|&(older, younger)| [older, younger]));
    let owners = if broken.is_empty() { BTreeSet::new() } else { map.owners() };
    let live = map.live().count();
    let is_worse_off = |writer, standby| counts[&writer] > counts[&standby].max(live / 2);
    let has_store = |node| heartbeats[&node].report.stalled < STORE_STALL_TIMEOUT / 2;
    let can_own = |node| map.takes_shards(node) && has_store(node);
    let living_owners = || owners.iter().filter(|&&owner| is_alive(map, heartbeats, owner));
    let has_lost_every_owner = |node: NodeEpoch| {
        let mut pairs = living_owners().map(|&owner| (node.min(owner), node.max(owner)));
        pairs.all(|pair| broken.contains(&pair) || doubted.contains(&pair))
    };
    let has_tested_store =
        |node| living_owners().all(|owner| heartbeats[&node].report.unreachable.contains(owner));
    let gives_way_to = |node, other| {
        !has_store(node) && !owners.contains(&node) && owners.contains(&other)
            || (!can_own(node) || !has_tested_store(node))
                && can_own(other)
                && has_lost_every_owner(node)
    };
    let was_blamed = |node| heartbeats[&node].report.doubted.contains(&node);
    let stays_blamed =
        |node, other| was_blamed(node) && !was_blamed(other) && (can_own(other) || !can_own(node));
    let blame = |&(older, younger): &Pair| {
        let blames_older = match (owners.contains(&older), owners.contains(&younger)) {
            (false, false) if stays_blamed(older, younger) => true,
            (false, false) if stays_blamed(younger, older) => false,
            _ if gives_way_to(older, younger) => true,
            _ if gives_way_to(younger, older) => false,
            (true, false) => is_worse_off(older, younger),
            (false, true) => !is_worse_off(younger, older),
            _ => counts[&older] > counts[&younger],
        };
        if blames_older { older } else { younger }
    };
    count_occurrences(broken.iter().map(blame))
}

fn count_occurrences(nodes: impl Iterator<Item = NodeEpoch>) -> BTreeMap<NodeEpoch, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}
