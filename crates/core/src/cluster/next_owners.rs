//! Next owners: the nodes that a writer names in advance for its shards, and that keep their caches warm for them.
//!
//! A name is only a hint. It is followed as long as the cluster would be about as well balanced as by a fresh choice.

use std::collections::{BTreeMap, BTreeSet};

use super::load_model::LoadModel;
use super::placement::choose_owners;
use super::{ClusterMap, Heartbeats, NewOwner, Shard};
use crate::NodeEpoch;

/// How much more load the busiest new owner may have than it would by a fresh choice.
const TOLERANCE: f64 = 0.15;

/// Chooses a new owner among the `candidates` for each of a node's `shards`. It prefers the ones that are `named`, and
/// then nodes outside the `avoided_zone`, which would fail together with that node.
pub fn choose(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    candidates: &BTreeSet<NodeEpoch>,
    shards: &[&Shard],
    named: &[NewOwner],
    avoided_zone: Option<&str>,
) -> Vec<NewOwner> {
    let among = |nodes| choose_owners(map, heartbeats, nodes, 1, shards.iter().copied());
    let fresh = among(candidates);
    // A shard that is planned to move has a node that is warm for it already.
    if named.is_empty() && avoided_zone.is_none() || shards.iter().any(|shard| shard.plan.is_some())
    {
        return fresh;
    }
    let load_model = LoadModel::new(map, heartbeats, candidates);
    // `None` unless the choice gives each of the shards to a candidate.
    let highest_level = |choice: &[NewOwner]| {
        let mut loads = BTreeMap::new();
        for shard in shards {
            let node = choice.iter().find(|it| it.shard == shard.id())?.node;
            loads.entry(node).or_insert(*load_model.nodes.get(&node)?).load +=
                load_model.load_of(shard);
        }
        loads
            .into_values()
            .map(|load| load.level())
            .reduce(f64::max)
            .filter(|_| choice.len() == shards.len())
    };
    let is_in_other_zone =
        |node: &NodeEpoch| map.members.get(node).is_some_and(|it| Some(&*it.zone) != avoided_zone);
    let in_other_zones = candidates.iter().copied().filter(is_in_other_zone).collect();
    let limit = highest_level(&fresh).map(|level| level * (1.0 + TOLERANCE));
    let is_balanced =
        |choice: &Vec<NewOwner>| highest_level(choice).is_some_and(|level| Some(level) <= limit);
    [named.to_vec(), among(&in_other_zones)].into_iter().find(is_balanced).unwrap_or(fresh)
}
