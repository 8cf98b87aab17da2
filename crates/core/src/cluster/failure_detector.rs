//! The failure detector: when to seal a node. A wrong suspicion costs time and never data, so this
//! is only policy.
//!
//! A seal makes work for the survivors, so it must be likely to help. Being busy is never a cause:
//! all evidence is gathered on threads that client load cannot delay. A node that is gone is sealed
//! at once, however many are. One that is alive but impaired must stay so for longer when others
//! are in trouble too, and such seals are limited in rate across the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{ClusterMap, Heartbeat, Heartbeats, NodeReport};
use crate::NodeEpoch;
use crate::timing::{self, STORE_STALL_TIMEOUT, WAL_STUCK_TIMEOUT, WIDESPREAD_TROUBLE_TIMEOUT};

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

/// What one node has seen for itself.
#[derive(Clone, Debug, Default)]
pub struct Observer {
    pub node: NodeEpoch,
    /// For how long its own heartbeats have got through without a break. Silence from before
    /// that does not count, or the end of an outage of the database would seal everyone.
    pub in_contact: Duration,
    /// For how long the store has answered its probes while others were stalled.
    pub store_healthy: Duration,
    /// Peers at whose address nobody listens, or somebody else does.
    pub refused: BTreeSet<NodeEpoch>,
    /// Nodes whose heartbeats are late, but that have not failed a probe.
    pub maybe_alive: BTreeSet<NodeEpoch>,
    /// How many nodes anybody has sealed within the [`timing::SEAL_RATE_WINDOW`].
    pub recent_seals: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealCause {
    /// Its process is gone.
    Dead,
    /// It is paused, or cut off from the database.
    Silent,
    /// It is cut off from the store, which works.
    Stalled,
    /// It is cut off from its peers.
    Isolated,
}

/// The live nodes that have missed several heartbeats, for an observer that is so long `in_contact`.
pub fn late_nodes(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    in_contact: Duration,
) -> Vec<NodeEpoch> {
    let limit = timing::late_after(map.members.len());
    let late = heartbeats.iter().filter(|(_, heartbeat)| heartbeat.age.min(in_contact) > limit);
    late.map(|(&node, _)| node).filter(|&node| map.is_live(node)).collect()
}

/// How many live nodes were beating at the survey, or have joined since.
pub fn count_heartbeating(map: &ClusterMap, heartbeats: &Heartbeats) -> usize {
    let Some(newest) = heartbeats.keys().next_back() else { return 0 };
    let is_beating = |node| {
        heartbeats.get(&node).is_some_and(|it| it.age < timing::late_after(map.members.len()))
    };
    map.live().filter(|&(node, _)| node > *newest || is_beating(node)).count()
}

/// The nodes to seal now.
pub fn suspects(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    observer: &Observer,
) -> Vec<(NodeEpoch, SealCause)> {
    let evidence = Evidence::new(map, heartbeats, observer);
    let nodes = || map.live().filter_map(|(node, _)| Some((node, heartbeats.get(&node)?)));
    let gone = nodes().filter_map(|(node, beat)| Some((node, evidence.of_death(node, beat)?)));
    let mut suspects: BTreeMap<_, _> = gone.collect();

    let allowed = (map.members.len() / 3).max(2);
    let allowed = allowed.saturating_sub(observer.recent_seals + suspects.len());
    let living = nodes().filter(|(node, _)| !suspects.contains_key(node));
    let impaired = living.filter_map(|(node, beat)| Some((node, evidence.of_a_cut(node, beat)?)));
    suspects.extend(impaired.take(allowed).collect::<Vec<_>>());
    suspects.into_iter().collect()
}

/// What one survey says of the whole cluster.
struct Evidence<'a> {
    map: &'a ClusterMap,
    heartbeats: &'a Heartbeats,
    observer: &'a Observer,
    isolated: Option<NodeEpoch>,
    /// Several nodes are in trouble, so the store or the database is the likelier cause. Recovering
    /// those nodes would add to its load, and their new owners would fare no better.
    is_widespread: bool,
}

impl<'a> Evidence<'a> {
    fn new(map: &'a ClusterMap, heartbeats: &'a Heartbeats, observer: &'a Observer) -> Self {
        let is_troubled = |node| {
            observer.maybe_alive.contains(node)
                || heartbeats.get(node).is_some_and(|beat| beat.report.may_be_stalled())
        };
        let troubled = map.members.iter().filter(|(node, m)| m.sealed || is_troubled(node));
        let is_widespread = troubled.count() > (map.members.len() / 2).min(2);
        Self { map, heartbeats, observer, isolated: most_isolated(map, heartbeats), is_widespread }
    }

    fn silence(&self, heartbeat: &Heartbeat) -> Duration {
        heartbeat.age.min(self.observer.in_contact)
    }

    fn silent_after(&self) -> Duration {
        timing::silent_after(self.map.members.len())
    }

    /// Why the node is held to be gone: dead, paused or cut off from everything.
    fn of_death(&self, node: NodeEpoch, heartbeat: &Heartbeat) -> Option<SealCause> {
        let (Observer { refused, maybe_alive, .. }, silence) =
            (self.observer, self.silence(heartbeat));
        if node == self.observer.node {
            None
        } else if refused.contains(&node) && silence > dead_after_refusals(self.map, refused.len())
        {
            Some(SealCause::Dead)
        } else {
            (silence > self.silent_after() && !maybe_alive.contains(&node))
                .then_some(SealCause::Silent)
        }
    }

    /// Why a node that may be alive is held to be cut off from something that it needs.
    fn of_a_cut(&self, node: NodeEpoch, heartbeat: &Heartbeat) -> Option<SealCause> {
        let patience = if self.is_widespread { WIDESPREAD_TROUBLE_TIMEOUT } else { Duration::ZERO };
        let is_other = node != self.observer.node;
        if is_other && self.silence(heartbeat) > self.silent_after().max(patience) {
            Some(SealCause::Silent)
        } else if is_other && self.is_cut_from_store(node, &heartbeat.report, patience) {
            self.map.shards_of(node).next().map(|_| SealCause::Stalled)
        } else {
            (self.isolated == Some(node)).then_some(SealCause::Isolated)
        }
    }

    fn is_cut_from_store(&self, node: NodeEpoch, report: &NodeReport, patience: Duration) -> bool {
        // After a long outage of the store, each node has a pile of requests to get through first.
        let outage = report.stalled.max(report.log_lag);
        let grace = (outage / 4).clamp(STORE_STALL_TIMEOUT / 2, STORE_STALL_TIMEOUT * 2)
            + heartbeat_interval(self.map);
        // A store that is short of bandwidth holds up every log, and a seal would not help that.
        let others_are_prompt = || {
            let mut others = self.heartbeats.iter().filter(|&(&other, _)| other != node);
            others.all(|(_, heartbeat)| heartbeat.report.log_lag < STORE_STALL_TIMEOUT)
        };
        self.observer.store_healthy > grace.max(patience)
            && (report.stalled > STORE_STALL_TIMEOUT.max(patience)
                || report.log_lag > WAL_STUCK_TIMEOUT && others_are_prompt())
    }
}

/// Whether `node` can be given shards: it beats, reaches the store, and is in no broken pair.
pub fn fit_nodes(map: &ClusterMap, heartbeats: &Heartbeats) -> BTreeSet<NodeEpoch> {
    let late_after = timing::late_after(map.members.len());
    // Of a broken pair, the one that is worse off is unfit. The other may be all that is left.
    let blames = blames(map, heartbeats);
    let fit = |node: &NodeEpoch| {
        heartbeats.get(node).is_some_and(|heartbeat| {
            let report = &heartbeat.report;
            heartbeat.age < late_after && report.settled && report.stalled < STORE_STALL_TIMEOUT
        })
    };
    map.live()
        .map(|(node, _)| node)
        .filter(|node| fit(node) && !blames.contains_key(node))
        .collect()
}

/// The owner of shards that is to blame for the most broken pairs.
fn most_isolated(map: &ClusterMap, heartbeats: &Heartbeats) -> Option<NodeEpoch> {
    let mut blames = blames(map, heartbeats);
    blames.retain(|&node, _| map.shards_of(node).next().is_some());
    blames.into_iter().max_by_key(|&(_, count)| count).map(|(node, _)| node)
}

type Pair = (NodeEpoch, NodeEpoch);

/// Pairs of beating nodes of which one has a complaint about the other.
fn pairs(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    complaints: fn(&NodeReport) -> &[NodeEpoch],
) -> BTreeSet<Pair> {
    // A beat shows that a node is alive only if it is later than its peers' loss of it. Otherwise
    // whoever has lost several neighbours at once would be the one to blame.
    let recent = timing::recently_alive_within(map.members.len());
    let beats = |node| map.is_live(node) && heartbeats.get(&node).is_some_and(|h| h.age < recent);
    let pairs = heartbeats.iter().flat_map(|(&node, heartbeat)| {
        complaints(&heartbeat.report).iter().map(move |&peer| (node.min(peer), node.max(peer)))
    });
    pairs.filter(|&(older, younger)| beats(older) && beats(younger)).collect()
}

/// For how many broken pairs each node is to blame.
///
/// It is the one in more pairs, or else the younger: a node that is sealed comes back as the
/// youngest, and so cannot go on to bring the others down. Pairs that are only in doubt count too,
/// since those of one cut are reported one by one, and each would be blamed on the wrong node.
fn blames(map: &ClusterMap, heartbeats: &Heartbeats) -> BTreeMap<NodeEpoch, usize> {
    let broken = pairs(map, heartbeats, |report| &report.unreachable);
    let doubted = pairs(map, heartbeats, |report| &report.doubted);
    let counts = tally(broken.union(&doubted).flat_map(|&(older, younger)| [older, younger]));
    let blame = |&(older, younger): &Pair| {
        if counts[&older] > counts[&younger] { older } else { younger }
    };
    tally(broken.iter().map(blame))
}

fn tally(nodes: impl Iterator<Item = NodeEpoch>) -> BTreeMap<NodeEpoch, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}
