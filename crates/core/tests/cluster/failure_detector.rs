//! Who is suspected of what, and above all who is not.

use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::failure_detector::{
    Observer, SealCause, fit_nodes, heartbeat_interval, suspects,
};
use freshet_core::cluster::{ClusterMap, Command, Heartbeat, Heartbeats};

use crate::fleet::Fleet;

const LONG: Duration = Duration::from_secs(60);

/// A healthy cluster, as node 1 sees it.
struct Scene {
    map: ClusterMap,
    heartbeats: Heartbeats,
    observer: Observer,
}

impl Scene {
    fn of(weights: &[u16]) -> Self {
        Self::from(Fleet::of(weights.iter().copied()))
    }

    /// Of 24 nodes, of which three are writers. Returns the writers and the standbys too.
    fn with_standbys() -> (Self, Vec<u64>, Vec<u64>) {
        let mut fleet = Fleet { writers: Some(3), ..Fleet::default() };
        fleet.join([1; 24]);
        fleet.settle();
        let (writers, standbys) =
            (1..=24).partition(|&it| fleet.map.owners().contains(&NodeEpoch(it)));
        (Self::from(fleet), writers, standbys)
    }

    fn from(fleet: Fleet) -> Self {
        let observer = Observer { node: NodeEpoch(1), in_contact: LONG, ..Observer::default() };
        Self { heartbeats: fleet.heartbeats(), map: fleet.map, observer }
    }

    fn node(&mut self, node: u64) -> &mut Heartbeat {
        self.heartbeats.get_mut(&NodeEpoch(node)).unwrap()
    }

    fn cannot_reach(&mut self, node: u64, peer: u64) {
        self.node(node).report.unreachable.push(NodeEpoch(peer));
    }

    fn suspects(&self) -> Vec<(u64, SealCause)> {
        let suspects = suspects(&self.map, &self.heartbeats, &self.observer);
        suspects.into_iter().map(|(node, cause)| (node.0, cause)).collect()
    }

    fn unfit(&self) -> Vec<u64> {
        let fit = fit_nodes(&self.map, &self.heartbeats);
        self.map.live().filter(|(node, _)| !fit.contains(node)).map(|(node, _)| node.0).collect()
    }
}

#[test]
fn silence_is_suspected_in_time_for_a_handoff_and_a_refusal_shortens_the_wait() {
    for nodes in [3, 1000] {
        let mut scene = Scene::of(&vec![1; nodes]);
        let interval = heartbeat_interval(&scene.map);
        assert!(nodes as f64 / interval.as_secs_f64() <= 2000.0);
        scene.observer.refused.insert(NodeEpoch(3));
        for (age, expected) in [
            (interval, &[][..]),
            (interval * 2, &[(3, SealCause::Dead)]),
            (Duration::from_secs(4), &[(2, SealCause::Silent), (3, SealCause::Dead)]),
        ] {
            (scene.node(2).age, scene.node(3).age) = (age, age);
            assert_eq!(scene.suspects(), expected);
        }
    }
}

#[test]
fn a_node_that_all_peers_refuse_does_not_take_one_late_heartbeat_for_a_death() {
    let mut scene = Scene::of(&[1; 3]);
    scene.observer.refused.extend([NodeEpoch(2), NodeEpoch(3)]);
    scene.node(3).age = heartbeat_interval(&scene.map) * 2;
    assert_eq!(scene.suspects(), []);
    scene.node(3).age = heartbeat_interval(&scene.map) * 3;
    assert_eq!(scene.suspects(), [(3, SealCause::Dead)]);
}

#[test]
fn silence_is_suspected_sooner_only_if_several_living_peers_cannot_reach_the_node_either() {
    let suspects_at = |silent_ms, witnesses: &[(u64, u64)], answers_probes: bool| {
        let mut scene = Scene::of(&[1; 6]);
        scene.node(2).age = Duration::from_millis(silent_ms);
        scene.observer.maybe_alive.extend(answers_probes.then_some(NodeEpoch(2)));
        for &(witness, age_ms) in witnesses {
            scene.node(witness).report.doubted.push(NodeEpoch(2));
            scene.node(witness).age = Duration::from_millis(age_ms);
        }
        scene.suspects()
    };
    assert_eq!(suspects_at(1300, &[(3, 0), (4, 0)], false), [(2, SealCause::Silent)]);
    assert_eq!(suspects_at(1000, &[(3, 0), (4, 0), (5, 0)], false), []);
    assert_eq!(suspects_at(1300, &[(3, 0)], false), []);
    assert_eq!(suspects_at(1300, &[(3, 0), (4, 900)], false), []);
    assert_eq!(suspects_at(1300, &[(3, 0), (4, 0)], true), []);
}

#[test]
fn the_end_of_an_outage_of_the_database_seals_nobody() {
    let mut scene = Scene::of(&[1; 3]);
    scene.heartbeats.values_mut().for_each(|heartbeat| heartbeat.age = LONG);
    scene.observer.in_contact = Duration::from_secs(1);
    assert_eq!(scene.suspects(), []);
    scene.observer.in_contact = LONG;
    assert_eq!(scene.suspects(), [(2, SealCause::Silent), (3, SealCause::Silent)]);
}

#[test]
fn a_node_that_is_sealed_or_has_no_heartbeat_yet_is_left_alone_and_given_nothing() {
    let mut scene = Scene::of(&[1; 3]);
    scene.node(2).age = LONG;
    scene.map.apply(Command::Seal(NodeEpoch(2)));
    scene.heartbeats.remove(&NodeEpoch(3));
    assert_eq!(scene.suspects(), []);
    assert_eq!(scene.unfit(), [3]);
    scene.node(1).report.settled = false;
    assert_eq!(scene.unfit(), [1, 3]);
}

#[test]
fn a_stalled_owner_is_suspected_only_while_the_store_works_for_others() {
    let mut scene = Scene::of(&[1, 1, 0]);
    (scene.node(2).report.stalled, scene.node(3).report.stalled) = (LONG, LONG);
    assert_eq!((scene.suspects(), scene.unfit()), (vec![], vec![2, 3]));
    scene.observer.store_healthy = LONG;
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
}

#[test]
fn several_stalled_nodes_of_many_get_longer_than_one_does() {
    let mut scene = Scene::of(&[1; 12]);
    scene.observer.store_healthy = Duration::from_secs(2);
    scene.node(2).report.stalled = Duration::from_secs(2);
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
    (3..=4).for_each(|node| scene.node(node).report.stalled = Duration::from_secs(2));
    assert_eq!(scene.suspects(), []);
    scene.observer.store_healthy = Duration::from_secs(5);
    assert_eq!(scene.suspects(), []);
    (2..=4).for_each(|node| scene.node(node).report.stalled = Duration::from_secs(5));
    assert_eq!(scene.suspects().len(), 3);
    scene.observer.store_healthy = Duration::from_secs(4);
    assert_eq!(scene.suspects(), [], "the store must have been well for as long");
}

#[test]
fn a_node_gets_time_to_catch_up_after_a_long_outage_of_the_store() {
    let mut scene = Scene::of(&[1, 1]);
    scene.observer.store_healthy = Duration::from_secs(1);
    scene.node(2).report.stalled = Duration::from_secs(12);
    assert_eq!(scene.suspects(), []);
    scene.node(2).report.stalled = Duration::from_millis(1500);
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
}

#[test]
fn a_node_cut_from_its_peers_is_blamed_whichever_side_complains() {
    for complains in [true, false] {
        let mut scene = Scene::of(&[1; 4]);
        for peer in 2..=4 {
            if complains { scene.cannot_reach(1, peer) } else { scene.cannot_reach(peer, 1) }
        }
        assert_eq!((scene.suspects(), scene.unfit()), (vec![(1, SealCause::Isolated)], vec![1]));
    }
}

#[test]
fn of_one_broken_pair_the_younger_goes_and_cannot_come_back_for_the_other() {
    let mut scene = Scene::of(&[1; 3]);
    scene.cannot_reach(2, 3);
    scene.cannot_reach(3, 2);
    assert_eq!(scene.suspects(), [(3, SealCause::Isolated)]);

    let mut rejoined = Scene::of(&[1, 1, 0]);
    rejoined.cannot_reach(3, 2);
    assert_eq!((rejoined.suspects(), rejoined.unfit()), (vec![], vec![3]));
}

#[test]
fn a_standby_that_has_been_blamed_stays_so_against_a_standby_but_takes_no_owners_blame() {
    let (mut scene, writers, standbys) = Scene::with_standbys();
    let (older, younger) = (standbys[0], standbys[1]);
    scene.node(older).report.doubted.push(NodeEpoch(older));
    assert_eq!(scene.unfit(), [0; 0], "a node that misses no living peer is fit");
    scene.cannot_reach(younger, older);
    assert_eq!(scene.unfit(), [older]);
    scene.cannot_reach(younger, standbys[2]);
    assert_eq!(scene.unfit(), [older, younger]);

    scene.node(younger).report.unreachable.clear();
    standbys.iter().for_each(|&standby| scene.cannot_reach(standby, writers[0]));
    assert_eq!(scene.unfit(), [writers[0]]);
}

#[test]
fn the_silence_of_dying_writers_does_not_move_the_blame_unless_the_sound_standby_cannot_own() {
    let (mut scene, writers, standbys) = Scene::with_standbys();
    let (cut, sound) = (standbys[0], standbys[1]);
    writers.iter().chain([&sound]).for_each(|&peer| scene.cannot_reach(cut, peer));
    scene.node(cut).report.doubted.push(NodeEpoch(cut));
    scene.node(sound).report.doubted.extend(writers.iter().map(|&it| NodeEpoch(it)));
    assert_eq!(scene.unfit(), [cut]);

    writers.iter().for_each(|&writer| scene.node(writer).age = LONG);
    scene.node(sound).report.stalled = LONG;
    assert!(!scene.unfit().contains(&cut));
}

#[test]
fn failing_to_reach_the_dead_is_not_held_against_a_node() {
    let mut scene = Scene::of(&[1; 4]);
    for dead in [2, 3] {
        scene.node(dead).age = Duration::from_secs(1);
        scene.cannot_reach(4, dead);
    }
    assert_eq!((scene.suspects(), scene.unfit()), (vec![], vec![2, 3]));
}

#[test]
fn a_cluster_cut_in_two_keeps_one_side_fit() {
    for side in [&[1, 2][..], &[1, 4], &[2, 3], &[1], &[1, 3, 4]] {
        let mut scene = Scene::of(&[1; 4]);
        let other: Vec<_> = (1..=4).filter(|node| !side.contains(node)).collect();
        for &node in side {
            other.iter().for_each(|&peer| scene.cannot_reach(node, peer));
        }
        let unfit = scene.unfit();
        assert!(unfit.len() < 4);
        assert!([side, &other].iter().any(|side| side.iter().all(|node| unfit.contains(node))));
        assert_eq!(scene.suspects().len(), 1);
    }
}

#[test]
fn a_node_is_not_blamed_for_neighbours_that_died_between_the_rare_heartbeats_of_a_large_cluster() {
    let mut scene = Scene::of(&[1; 1000]);
    for dead in [8, 9] {
        scene.node(dead).age = Duration::from_secs(1);
        scene.cannot_reach(7, dead);
    }
    assert_eq!(scene.suspects(), []);
}

#[test]
fn a_dead_nodes_heartbeat_that_lands_after_a_stall_of_the_database_gets_no_peer_sealed() {
    let mut scene = Scene::of(&[1; 3]);
    scene.cannot_reach(3, 2);
    scene.observer.in_contact = Duration::from_millis(400);
    assert_eq!(scene.suspects(), []);
    // Node 2 is alive if its heartbeat is still recent by then.
    scene.observer.in_contact = Duration::from_millis(700);
    assert_eq!(scene.suspects(), [(3, SealCause::Isolated)]);
}

#[test]
fn the_first_peer_to_report_an_older_node_that_is_cut_off_is_not_blamed_for_it() {
    let mut scene = Scene::of(&[1; 4]);
    (2..=4).for_each(|node| scene.node(node).report.doubted.push(NodeEpoch(1)));
    assert_eq!((scene.suspects(), scene.unfit()), (vec![], vec![]));
    scene.cannot_reach(4, 1);
    assert_eq!((scene.suspects(), scene.unfit()), (vec![(1, SealCause::Isolated)], vec![1]));
}

#[test]
fn nodes_that_are_gone_are_all_sealed_at_once_whatever_else_is_going_on() {
    let mut scene = Scene::of(&[1; 12]);
    scene.observer.recent_seals = 12;
    (2..=12).for_each(|node| scene.node(node).age = Duration::from_secs(2));
    assert_eq!(scene.suspects().len(), 11);
}

#[test]
fn a_database_that_is_slow_for_many_living_nodes_gets_none_of_them_sealed() {
    let mut scene = Scene::of(&[1; 12]);
    for node in 2..=6 {
        scene.node(node).age = Duration::from_secs(3);
        scene.observer.maybe_alive.insert(NodeEpoch(node));
        let expected = if node <= 3 { node as usize - 1 } else { 0 };
        assert_eq!(scene.suspects().len(), expected);
    }
}

#[test]
fn living_nodes_are_sealed_no_faster_than_a_third_of_the_cluster_at_a_time() {
    let mut scene = Scene::of(&[1; 12]);
    scene.observer.store_healthy = LONG;
    (2..=12).for_each(|node| scene.node(node).report.stalled = LONG);
    for (recent_seals, allowed) in [(0, 4), (3, 1), (4, 0)] {
        scene.observer.recent_seals = recent_seals;
        assert_eq!(scene.suspects().len(), allowed);
    }
}

#[test]
fn the_allowance_for_a_slow_database_does_not_make_paused_nodes_pass_for_a_partition() {
    let mut scene = Scene::of(&[1; 3]);
    for paused in [2, 3] {
        scene.cannot_reach(1, paused);
        scene.node(paused).age = Duration::from_millis(1300);
        scene.node(paused).allowance = Duration::from_secs(1);
    }
    assert_eq!(scene.suspects(), []);
}

#[test]
fn a_stuck_log_is_a_cause_only_while_the_others_move() {
    let mut scene = Scene::of(&[1; 4]);
    scene.observer.store_healthy = LONG;
    scene.observer.stuck_wal_readable = LONG;
    scene.node(2).report.log_lag = LONG;
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
    scene.node(3).report.log_lag = Duration::from_secs(2);
    assert_eq!((scene.suspects(), scene.unfit()), (vec![], vec![]));
}

#[test]
fn a_stuck_log_is_a_cause_only_once_its_keys_answer_and_its_writer_has_had_time_to_retry() {
    let mut scene = Scene::of(&[1; 4]);
    (scene.observer.store_healthy, scene.observer.store_has_bandwidth) = (LONG, LONG);
    for (lag_ms, readable_ms, is_sealed) in [
        (6100, 0, false),
        (6100, 1700, false),
        (6100, 1900, true),
        (60_000, 5000, false),
        (60_000, 7000, true),
    ] {
        scene.node(2).report.log_lag = Duration::from_millis(lag_ms);
        scene.observer.stuck_wal_readable = Duration::from_millis(readable_ms);
        assert_eq!(scene.suspects(), Vec::from_iter(is_sealed.then_some((2, SealCause::Stalled))));
    }
}

#[test]
fn a_stall_must_last_longer_while_a_log_lags_whose_node_gets_answers() {
    let mut scene = Scene::of(&[1; 6]);
    scene.observer.store_healthy = LONG;
    scene.node(2).report.stalled = Duration::from_millis(1300);
    scene.node(2).report.log_lag = Duration::from_millis(1400);
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
    scene.node(3).report.log_lag = Duration::from_secs(2);
    assert_eq!(scene.suspects(), []);
    scene.node(2).report.stalled = Duration::from_millis(3100);
    assert_eq!(scene.suspects(), [(2, SealCause::Stalled)]);
}

#[test]
fn standbys_that_are_cut_off_get_no_writer_sealed() {
    let (mut scene, writers, standbys) = Scene::with_standbys();
    let zone = &standbys[..8];
    zone.iter().for_each(|&standby| scene.cannot_reach(standby, writers[0]));
    assert_eq!((scene.suspects(), scene.unfit()), (vec![], zone.to_vec()));
}

#[test]
fn writers_that_most_nodes_cannot_reach_are_sealed_even_if_they_reach_each_other() {
    let (mut scene, writers, standbys) = Scene::with_standbys();
    for &standby in &standbys[..16] {
        writers.iter().for_each(|&writer| scene.cannot_reach(standby, writer));
    }
    assert_eq!(scene.unfit(), writers);
    assert!(matches!(scene.suspects()[..], [(_, SealCause::Isolated)]));
}

#[test]
fn standbys_that_have_lost_the_store_get_no_writer_sealed_whichever_others_they_reach() {
    for (writers_lost, writers_stall_ms) in [(3, 700), (2, 0)] {
        let (mut scene, writers, standbys) = Scene::with_standbys();
        for &writer in &writers[..writers_lost] {
            scene.node(writer).report.stalled = Duration::from_millis(writers_stall_ms);
            for &standby in &standbys {
                scene.node(standby).report.stalled = Duration::from_secs(2);
                scene.cannot_reach(standby, writer);
            }
        }
        assert_eq!(scene.suspects(), [], "bug 464");
    }
}
