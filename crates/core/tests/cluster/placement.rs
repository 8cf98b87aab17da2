//! Placement comes to rest, near balance, without moving much more than it must.

use std::iter::repeat_n;
use std::num::NonZero;

use freshet_core::cluster::placement::{choose_owners, pace, plan_changes, take_urgent};
use freshet_core::cluster::{Command, NewOwner, Plan, PlanChange, RecoveryOutcome, writers};
use freshet_core::{NameHash, NodeEpoch};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::fleet::Fleet;

#[test]
fn a_cluster_grows_to_a_thousand_nodes_and_moves_only_the_newcomers_share() {
    let mut fleet = Fleet::of([1]);
    assert_eq!(fleet.map.shards().len(), 16);
    for (before, after) in [(1, 3), (3, 80), (80, 1000)] {
        fleet.join(repeat_n(1, after - before));
        let moved = fleet.settle();
        fleet.assert_balanced();
        assert!(moved <= 1.05 * (after - before) as f64 / after as f64, "{moved} moved");
        assert!((9 * after..=18 * after).contains(&fleet.map.shards().len()));
    }
}

#[test]
fn nodes_that_join_one_by_one_each_get_a_share_and_disturb_little_else() {
    let mut fleet = Fleet::of([1]);
    for nodes in 2..=80 {
        fleet.join([1]);
        let moved = fleet.settle();
        fleet.assert_balanced();
        assert!(moved <= 1.2 / f64::from(nodes), "{moved} moved for node {nodes}");
    }
}

#[test]
fn shares_follow_weights() {
    for weights in [&[1, 2, 4][..], &[1, 1, 8], &[100, 100, 100, 25], &[1, 2, 3].repeat(27)] {
        Fleet::of(weights.iter().copied()).assert_balanced();
    }
}

#[test]
fn a_node_of_no_weight_gives_up_everything_unless_nobody_could_take_it() {
    let mut fleet = Fleet::of([1, 1]);
    fleet.map.apply(Command::SetWeight { node: NodeEpoch(1), weight: 0 });
    fleet.settle();
    assert_eq!(fleet.map.shards_of(NodeEpoch(1)).count(), 0);
    fleet.map.apply(Command::SetWeight { node: NodeEpoch(2), weight: 0 });
    assert_eq!(fleet.plan_changes(), []);
}

#[test]
fn a_hot_stream_stays_where_it_is_and_its_neighbours_leave() {
    let mut fleet = Fleet::of([1; 8]);
    let hot = NameHash(0x1234_5678_9abc_def0);
    let owner = fleet.map.shard_of(hot).owner().unwrap();
    fleet.hot.push((hot, 200_000));
    fleet.settle();
    assert!(fleet.map.shards_of(owner).eq([fleet.map.shard_of(hot)]));
    assert!(fleet.levels()[&owner] <= 1.0 / 128.0);
    assert!(fleet.map.shards().len() <= 18 * 8);

    fleet.hot.clear();
    fleet.settle();
    fleet.assert_balanced();
}

#[test]
fn pinned_shards_stay_where_they_were_put_until_they_are_let_go() {
    let mut fleet = Fleet::of([1; 4]);
    let (chosen, hot) = (NodeEpoch(3), NameHash(7));
    let lower_half = Vec::from_iter(fleet.map.shards().iter().map(|shard| shard.id()).take(32));
    for &shard in &lower_half {
        fleet.map.apply(Command::Pin { shard, node: Some(chosen) });
    }
    fleet.hot.push((hot, 20_000));
    fleet.settle();
    assert!(lower_half.iter().all(|&shard| fleet.map.shard_of(shard).owner() == Some(chosen)));
    assert!(fleet.map.shards_of(chosen).all(|shard| shard.pin.is_some()), "the others make room");

    fleet.hot.clear();
    for shard in fleet.map.shards().to_vec() {
        fleet.map.apply(Command::Pin { shard: shard.id(), node: None });
    }
    fleet.settle();
    fleet.assert_balanced();
}

#[test]
fn a_plan_from_before_a_pin_does_not_undo_it() {
    let mut fleet = Fleet::of([1; 2]);
    let shard = fleet.map.shards_of(NodeEpoch(1)).next().unwrap().clone();
    fleet.map.apply(Command::Pin { shard: shard.id(), node: shard.owner() });
    fleet.map.apply(Command::ChangePlans(vec![shard.plan_change(Some(Plan::Move(NodeEpoch(2))))]));
    assert_eq!(fleet.map.shard_of(shard.id()).plan, None);
}

#[test]
fn light_or_even_traffic_moves_nothing() {
    let mut fleet = Fleet::of([1; 8]);
    fleet.hot.push((NameHash(7), 300));
    assert_eq!(fleet.plan_changes(), []);
    fleet.even_ops_per_s = 1e6;
    assert_eq!(fleet.plan_changes(), []);
}

#[test]
fn plans_that_are_under_way_are_not_made_again() {
    let mut fleet = Fleet::of([1; 8]);
    fleet.join([1; 4]);
    fleet.map.apply(Command::ChangePlans(fleet.plan_changes()));
    assert!(fleet.map.shards().iter().any(|shard| matches!(shard.plan, Some(Plan::Move(_)))));
    assert_eq!(fleet.plan_changes(), []);
}

#[test]
fn a_move_to_a_node_that_has_become_unfit_is_withdrawn() {
    let mut fleet = Fleet::of([1; 8]);
    let fit = fleet.fit();
    fleet.join([1]);
    fleet.map.apply(Command::ChangePlans(fleet.plan_changes()));
    assert!(fleet.map.shards().iter().any(|shard| shard.plan.is_some()));
    fleet.map.apply(Command::ChangePlans(plan_changes(
        &fleet.map,
        &fleet.heartbeats(),
        &fit,
        &fit,
    )));
    assert!(fleet.map.shards().iter().all(|shard| shard.plan.is_none()));
}

#[test]
fn a_split_that_an_unfit_node_owes_holds_up_no_move() {
    let mut fleet = Fleet::of([1; 8]);
    let stuck = fleet.map.shards()[0].clone();
    fleet.map.apply(Command::ChangePlans(vec![stuck.plan_change(Some(Plan::Split))]));
    fleet.join([1; 2]);
    let mut fit = fleet.fit();
    fit.remove(&stuck.owner().unwrap());
    assert_ne!(plan_changes(&fleet.map, &fleet.heartbeats(), &fit, &fit), []);
}

#[test]
fn the_shards_of_dead_nodes_are_spread_so_that_none_need_move_again() {
    let mut fleet = Fleet::of([1; 80]);
    let dead = (1..=8).map(NodeEpoch);
    dead.clone().for_each(|node| fleet.map.apply(Command::Seal(node)));
    for node in dead {
        let new_owners = choose_owners(
            &fleet.map,
            &fleet.heartbeats(),
            &fleet.fit(),
            1,
            fleet.map.shards_of(node),
        );
        fleet.map.apply(Command::Finish {
            node,
            new_owners,
            outcome: RecoveryOutcome::Unread,
            nonce: 0,
        });
    }
    fleet.assert_balanced();
    assert_eq!(fleet.plan_changes(), []);
}

#[test]
fn the_wal_of_each_of_many_dead_nodes_is_read_by_few_of_those_that_replace_them() {
    let mut fleet = Fleet::of([1; 30]);
    let dead = Vec::from_iter((1..=30).map(NodeEpoch));
    dead.iter().for_each(|&node| fleet.map.apply(Command::Seal(node)));
    fleet.join([1; 30]);
    let (map, heartbeats, fit) = (&fleet.map, fleet.heartbeats(), fleet.fit());
    let new_owners = choose_owners(map, &heartbeats, &fit, 1, map.shards());
    assert_eq!(new_owners.len(), map.shards().len());
    let readings = new_owners.iter().map(|new| (map.shard_of(new.shard).owner(), new.node));
    let readings = std::collections::BTreeSet::from_iter(readings).len();
    assert!(readings <= 3 * dead.len(), "{readings} readings of {} WALs", dead.len());
}

proptest! {
    #[test]
    fn placement_comes_to_rest_under_any_weights_hot_streams_and_pins(
        weights in vec(0u16..10, 1..20),
        hot in vec((any::<u64>().prop_map(NameHash), 0u32..300_000), 0..10),
        even_ops_per_s in 0.0..1e6,
        pins in vec((any::<u64>().prop_map(NameHash), (1u64..20).prop_map(NodeEpoch)), 0..5),
    ) {
        let mut fleet = Fleet::of(weights);
        for (shard, node) in pins {
            fleet.map.apply(Command::Pin { shard, node: Some(node) });
        }
        (fleet.hot, fleet.even_ops_per_s) = (hot, even_ops_per_s);
        fleet.settle();
    }
}

#[test]
fn a_failure_moves_no_shard_between_the_nodes_that_are_well() {
    let mut fleet = Fleet::of([1; 4]);
    let shard = fleet.map.shards_of(NodeEpoch(2)).next().unwrap().id();
    let new_owners = vec![NewOwner { shard, node: NodeEpoch(3) }];
    fleet.map.apply(Command::Release { node: NodeEpoch(2), shards: vec![shard], new_owners });
    assert_eq!(fleet.plan_changes(), []);
    fleet.map.apply(Command::Seal(NodeEpoch(1)));
    assert_eq!(fleet.plan_changes(), []);
}

#[test]
fn a_planned_new_owner_is_kept_while_it_is_fit() {
    let mut fleet = Fleet::of([1; 4]);
    let (dead, named) = (NodeEpoch(1), NodeEpoch(2));
    fleet.map.apply(Command::Seal(dead));
    let orders = fleet.map.shards_of(dead).map(|shard| shard.plan_change(Some(Plan::Move(named))));
    fleet.map.apply(Command::ChangePlans(orders.collect()));
    let (map, heartbeats, mut fit) = (&fleet.map, fleet.heartbeats(), fleet.fit());
    let goes_to_named = |fit: &_| {
        Vec::from_iter(
            choose_owners(map, &heartbeats, fit, 1, map.shards_of(dead))
                .iter()
                .map(|h| h.node == named),
        )
    };
    let count = map.shards_of(dead).count();
    assert_eq!(goes_to_named(&fit), vec![true; count]);
    fit.remove(&named);
    assert_eq!(goes_to_named(&fit), vec![false; count]);
}

#[test]
fn new_owners_that_are_chosen_at_once_for_a_hundred_nodes_are_not_the_same_few() {
    let mut fleet = Fleet::of(repeat_n(1, 1000));
    let lost = (1..=100).map(NodeEpoch);
    lost.clone().for_each(|node| fleet.map.apply(Command::Seal(node)));
    let (map, heartbeats, fit) = (fleet.map.clone(), fleet.heartbeats(), fleet.fit());
    for node in lost {
        let new_owners = choose_owners(&map, &heartbeats, &fit, 1, map.shards_of(node));
        fleet.map.apply(Command::Finish {
            node,
            new_owners,
            outcome: RecoveryOutcome::Unread,
            nonce: 0,
        });
    }
    assert!(fleet.map.shards().iter().all(|shard| shard.owner().is_some()));
    let heaviest = fleet.levels().into_values().fold(0.0, f64::max);
    assert!(heaviest < 2.0, "a node has {heaviest} of its share");
}

#[test]
fn only_a_writer_far_above_both_its_share_and_its_load_is_relieved_at_once() {
    let mut fleet = Fleet { writers: Some(3), even_ops_per_s: 3000.0, ..Fleet::default() };
    fleet.join([1; 8]);
    fleet.settle();
    fleet.writers = Some(8);
    fleet.settle_until(|orders| orders.iter().any(|it| matches!(it.plan, Some(Plan::Move(_)))));
    let is_urgent = |writers, writer_load| {
        let (load, mut orders) = (NonZero::new(writer_load).unwrap(), fleet.plan_changes());
        let writers = writers::choose(&fleet.map, &fleet.heartbeats(), &fleet.fit(), writers);
        !take_urgent(&fleet.map, &fleet.heartbeats(), &writers, load, &mut orders).is_empty()
    };
    assert_eq!([is_urgent(8, 400), is_urgent(8, 1000), is_urgent(3, 400)], [true, false, false]);
}

#[test]
fn the_moves_that_may_go_at_one_time_are_those_of_the_busiest_owner() {
    let mut fleet = Fleet { even_ops_per_s: 100_000.0, ..Fleet::of([1; 16]) };
    fleet.writers = Some(4);
    let busiest = fleet.map.shard_of(fleet.plan_changes().last().unwrap().range.start).clone();
    fleet.hot.push((busiest.id(), 3000));
    let mut orders = fleet.plan_changes();
    pace(&fleet.map, &fleet.heartbeats(), &mut orders);
    let is_from_busiest =
        |it: &PlanChange| fleet.map.shard_of(it.range.start).owner() == busiest.owner();
    assert!(orders.len() > 1 && orders.iter().all(is_from_busiest), "{orders:?}");
}

#[test]
fn a_node_that_joins_a_busy_cluster_takes_its_load_a_little_at_a_time() {
    let mut fleet = Fleet::of([1; 8]);
    fleet.join([1; 8]);
    fleet.settle();
    fleet.join([1; 2]);
    let is_move = |order: &PlanChange| matches!(order.plan, Some(Plan::Move(_)));
    fleet.settle_until(|orders| orders.iter().any(is_move));
    let paced = |fleet: &Fleet| {
        let mut orders = fleet.plan_changes();
        pace(&fleet.map, &fleet.heartbeats(), &mut orders);
        orders
    };
    assert_eq!(paced(&fleet), fleet.plan_changes(), "idle shards need not wait");

    fleet.even_ops_per_s = 100_000.0;
    let share = |orders: &[PlanChange]| {
        orders.iter().filter(|it| is_move(it)).map(|it| it.range.share()).sum::<f64>()
    };
    let first = paced(&fleet);
    assert!(share(&fleet.plan_changes()) > 0.08 && (0.03..0.042).contains(&share(&first)));
    fleet.map.apply(Command::ChangePlans(first));
    assert_eq!(share(&paced(&fleet)), 0.0, "more moved before the first had arrived");
}
