//! When to seal a node. A wrong suspicion costs time and never data, so these are only policy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{ClusterMap, Report, Survey};
use crate::NodeEpoch;

/// A node is stalled once the store has given it nothing for this long.
pub const STALL: Duration = Duration::from_millis(1200);

/// How often a node beats: ten times a second, until the whole cluster would pass 2,000.
pub fn beat_interval(map: &ClusterMap) -> Duration {
    Duration::from_micros(500 * map.members.len() as u64).max(Duration::from_millis(100))
}

/// A node that refuses connections is dead once it has been silent for longer than this.
pub fn dead_after(map: &ClusterMap) -> Duration {
    beat_interval(map) * 5 / 2
}

/// Or as soon as a beat is overdue, if it is the only one to refuse and there are others. Then it
/// is not the observer that has been walled in, and one of the two would have to go in any case.
pub fn dead_after_refusals(map: &ClusterMap, refusals: usize) -> Duration {
    let is_singled_out = refusals == 1 && map.live().nth(2).is_some();
    if is_singled_out { beat_interval(map) * 5 / 4 } else { dead_after(map) }
}

/// What one node has seen for itself.
#[derive(Clone, Debug, Default)]
pub struct Observer {
    pub node: NodeEpoch,
    /// For how long its own heartbeats have got through without a break. Silence from before
    /// that does not count, or the end of an outage of the database would seal everyone.
    pub in_contact: Duration,
    /// For how long the store has answered its probes while others were stalled.
    pub store_well: Duration,
    /// Peers at whose address nobody listens, or somebody else does.
    pub refused: BTreeSet<NodeEpoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Its process is gone.
    Dead,
    /// It is paused, or cut off from the database.
    Silent,
    /// It is cut off from the store, which works.
    Stalled,
    /// It is cut off from its peers.
    Isolated,
}

pub fn suspects(map: &ClusterMap, survey: &Survey, observer: &Observer) -> Vec<(NodeEpoch, Cause)> {
    let beat = beat_interval(map);
    let isolated = most_isolated(map, survey);
    // When many are stalled, the store is likely short. Recovering them would add to its load, and
    // their heirs would stall too.
    let is_stalled = |node| survey.get(&node).is_some_and(|h| h.report.stalled > STALL / 3);
    let troubled = map.members.iter().filter(|&(&node, m)| m.sealed || is_stalled(node)).count();
    let is_widespread = troubled > (map.members.len() / 2).min(2);
    let patience = if is_widespread { STALL * 4 } else { Duration::ZERO };
    let dead_after = dead_after_refusals(map, observer.refused.len());
    let cause = |node| {
        let heartbeat = survey.get(&node)?;
        let silence = heartbeat.age.min(observer.in_contact);
        // After a long outage of the store, each node has a pile of requests to get through first.
        let grace = (heartbeat.report.stalled / 4).clamp(STALL / 2, STALL * 2) + beat;
        if node == observer.node {
            (isolated == Some(node)).then_some(Cause::Isolated)
        } else if observer.refused.contains(&node) && silence > dead_after {
            Some(Cause::Dead)
        } else if silence > beat * 3 + Duration::from_millis(1500) {
            Some(Cause::Silent)
        } else if heartbeat.report.stalled > STALL.max(patience)
            && observer.store_well > grace.max(patience)
        {
            map.shards_of(node).next().map(|_| Cause::Stalled)
        } else {
            (isolated == Some(node)).then_some(Cause::Isolated)
        }
    };
    map.live().filter_map(|(node, _)| Some((node, cause(node)?))).collect()
}

/// Whether `node` can be given shards: it beats, reaches the store, and is in no broken pair.
pub fn fit_nodes(map: &ClusterMap, survey: &Survey) -> BTreeSet<NodeEpoch> {
    let beat = beat_interval(map);
    // Of a broken pair, the one that is worse off is unfit. The other may be all that is left.
    let blames = blames(map, survey);
    let fit = |node: &NodeEpoch| {
        survey.get(node).is_some_and(|heartbeat| {
            let report = &heartbeat.report;
            heartbeat.age < beat * 5 && report.settled && report.stalled < STALL
        })
    };
    map.live()
        .map(|(node, _)| node)
        .filter(|node| fit(node) && !blames.contains_key(node))
        .collect()
}

/// The owner of shards that is to blame for the most broken pairs.
fn most_isolated(map: &ClusterMap, survey: &Survey) -> Option<NodeEpoch> {
    let mut blames = blames(map, survey);
    blames.retain(|&node, _| map.shards_of(node).next().is_some());
    blames.into_iter().max_by_key(|&(_, count)| count).map(|(node, _)| node)
}

type Pair = (NodeEpoch, NodeEpoch);

/// Pairs of beating nodes of which one has a complaint about the other.
fn pairs(
    map: &ClusterMap,
    survey: &Survey,
    complaints: fn(&Report) -> &[NodeEpoch],
) -> BTreeSet<Pair> {
    // A beat shows that a node is alive only if it is later than its peers' loss of it. Otherwise
    // whoever has lost several neighbours at once would be the one to blame.
    let recent = (beat_interval(map) * 3 / 2).max(Duration::from_millis(500));
    let beats = |node| map.is_live(node) && survey.get(&node).is_some_and(|h| h.age < recent);
    let pairs = survey.iter().flat_map(|(&node, heartbeat)| {
        complaints(&heartbeat.report).iter().map(move |&peer| (node.min(peer), node.max(peer)))
    });
    pairs.filter(|&(older, younger)| beats(older) && beats(younger)).collect()
}

/// For how many broken pairs each node is to blame.
///
/// It is the one in more pairs, or else the younger: a node that is sealed comes back as the
/// youngest, and so cannot go on to bring the others down. Pairs that are only in doubt count too,
/// since those of one cut are reported one by one, and each would be blamed on the wrong node.
fn blames(map: &ClusterMap, survey: &Survey) -> BTreeMap<NodeEpoch, usize> {
    let broken = pairs(map, survey, |report| &report.unreachable);
    let doubted = pairs(map, survey, |report| &report.doubted);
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
