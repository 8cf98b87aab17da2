//! Snapshots, commands and reports: applied in any order, and then planned from.

use std::time::Duration;

use freshet_core::batch::Routes;
use freshet_core::cluster::failure_detector::{self, Observer};
use freshet_core::cluster::{
    ClusterMap, Command, Heartbeat, Heartbeats, NodeReport, Ownership, placement, writers,
};
use freshet_core::codec::Versioned;
use freshet_core::{HashSeed, NameHash, NodeEpoch};
use serde::{Deserialize, Serialize};

use crate::{assert_travels, sequence};

#[derive(Serialize, Deserialize)]
pub enum ForkStep {
    Command(Command),
    Beat(NodeEpoch, Duration, Box<NodeReport>),
    Snapshot(Box<ClusterMap>),
    /// Does what the coordinator would.
    Plan,
}

pub fn run(input: &[u8]) -> Option<()> {
    let _ =
        (Command::from_bytes(input), NodeReport::from_bytes(input), ClusterMap::from_bytes(input));
    let (mut map, mut survey) = (ClusterMap::default(), Heartbeats::new());
    for step in sequence(input) {
        match step {
            ForkStep::Command(command) => map.apply(command),
            ForkStep::Beat(node, age, report) => drop(
                survey.insert(node, Heartbeat { age, report: *report, ..Heartbeat::default() }),
            ),
            ForkStep::Snapshot(snapshot) => map = *snapshot,
            ForkStep::Plan => plan(&mut map, &survey),
        }
    }
    use_map(&map);
    map.shards().iter().find_map(|shard| shard.owner()).map(drop)
}

fn plan(map: &mut ClusterMap, survey: &Heartbeats) {
    let (node, long) = (map.coordinator().unwrap_or_default(), Duration::from_secs(60));
    let refused = [node + 1].into();
    let observer =
        Observer { node, in_contact: long, store_healthy: long, refused, ..Observer::default() };
    failure_detector::suspects(map, survey, &observer);

    let fit = failure_detector::fit_nodes(map, survey);
    let free = map.shards().iter().filter(|shard| shard.ownership == Ownership::Free);
    map.apply(Command::Assign(placement::choose_owners(map, survey, &fit, 1, free)));
    map.apply(Command::ChangePlans(placement::plan_changes(
        map,
        survey,
        &fit,
        &writers::choose(map, survey, &fit, 2),
    )));
}

pub(crate) fn use_map(map: &ClusterMap) {
    assert_travels(map);
    Routes::new(String::new(), map, HashSeed(0));
    let edges = map.shards().iter().flat_map(|shard| [shard.id().0, shard.range.last.0]);
    for hash in edges.chain([0]).flat_map(|edge| [edge.wrapping_sub(1), edge]).map(NameHash) {
        assert!(map.shard_of(hash).range.contains(hash), "every hash has its shard");
    }
}
