//! Who takes the shards of a writer that leaves, or that has far too many.

use std::collections::BTreeSet;

use freshet_core::NodeEpoch;
use freshet_core::cluster::succession::{relieve_overloaded_owners, replace_leaving_writers};
use freshet_core::cluster::{Command, Plan, PlanChange, writers};

use crate::fleet::Fleet;

fn targets(changes: &[PlanChange]) -> BTreeSet<NodeEpoch> {
    let target = |change: &PlanChange| match change.plan {
        Some(Plan::Move(node)) => node,
        other => panic!("{other:?} is no move"),
    };
    changes.iter().map(target).collect()
}

#[test]
fn each_writer_that_leaves_gives_all_its_shards_to_one_of_the_youngest_standbys() {
    let mut fleet = Fleet { writers: Some(9), even_ops_per_s: 300e3, ..Fleet::default() };
    fleet.join([1; 40]);
    fleet.settle();
    fleet.join([1; 3]);
    let young = BTreeSet::from_iter(fleet.fit().into_iter().skip(40));
    let leaving = Vec::from_iter(fleet.map.owners().into_iter().take(3));
    leaving.iter().for_each(|&node| fleet.map.apply(Command::SetWeight { node, weight: 0 }));

    let changes = replace_leaving_writers(&fleet.map, &fleet.heartbeats(), 9);
    assert_eq!(targets(&changes), young);
    fleet.map.apply(Command::ChangePlans(changes));
    for node in leaving {
        let successors = BTreeSet::from_iter(fleet.map.shards_of(node).map(|it| it.destination()));
        assert_eq!(successors.len(), 1);
    }
    assert_eq!(writers::count(&fleet.map), 9);
    assert_eq!(replace_leaving_writers(&fleet.map, &fleet.heartbeats(), 9), []);
}

/// How many nodes get shards at once from so many `owners` of all shards, once 40 others have joined.
fn helpers(owners: usize, writers: usize, is_behind: bool) -> usize {
    let mut fleet = Fleet::of(vec![1; 12]);
    fleet.writers = Some(owners);
    fleet.settle();
    fleet.join([1; 40]);
    let mut heartbeats = fleet.heartbeats();
    for report in heartbeats.values_mut().map(|it| &mut it.report) {
        report.behind = is_behind && !report.loads.is_empty();
        report.loads.clear();
    }
    targets(&relieve_overloaded_owners(&fleet.map, &heartbeats, writers)).len()
}

#[test]
fn owners_with_a_backlog_and_far_too_many_shards_are_relieved_at_once_though_no_load_is_known() {
    assert_eq!([helpers(2, 9, true), helpers(2, 9, false), helpers(6, 9, true)], [34, 0, 0]);
}
