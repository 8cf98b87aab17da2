//! For how many nodes the shards wait, after a failure of any share of the nodes.

use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::expected_nodes::ExpectedNodes;
use freshet_core::cluster::{Command, Heartbeats};

use crate::fleet::Fleet;

/// What the oldest node of a cluster sees of a failure.
struct Failure {
    fleet: Fleet,
    expected: ExpectedNodes,
    /// The last heartbeats of the nodes that have failed.
    silent: Heartbeats,
    survivors_percent: u8,
    now: Duration,
}

impl Failure {
    /// All but the oldest `survivors` of so many `nodes` are sealed. Their `writers` were 60% busy and their standbys 18%, or less
    /// under a small load.
    fn of(nodes: usize, writers: usize, ops_per_s: f64, survivors: usize) -> Self {
        let mut fleet =
            Fleet { writers: Some(writers), even_ops_per_s: ops_per_s, ..Fleet::default() };
        fleet.join(vec![1; nodes]);
        fleet.settle();
        let mut heartbeats = fleet.heartbeats();
        for report in heartbeats.values_mut().map(|it| &mut it.report) {
            let percent = if report.loads.is_empty() { 18.0 } else { 60.0 };
            report.busy_percent = (percent * (ops_per_s / 10e3).min(1.0)) as u8;
        }
        let (mut expected, now) = (ExpectedNodes::default(), Duration::from_secs(100));
        for seen_at in [now / 2, now].into_iter().filter(|_| survivors > 0) {
            expected.observe(&fleet.map, &heartbeats, seen_at);
        }
        let mut silent = heartbeats.split_off(&NodeEpoch(survivors as u64 + 1));
        for (&node, heartbeat) in &mut silent {
            heartbeat.age = Duration::from_secs(3);
            fleet.map.apply(Command::Seal(node));
        }
        Self { fleet, expected, silent, survivors_percent: 0, now }
    }

    fn of_eighty(survivors: usize) -> Self {
        Self::of(80, 9, 300e3, survivors)
    }

    /// For how many seconds from now the shards wait, if `joining` more nodes start in each.
    fn waits(&mut self, joining: usize) -> usize {
        let is_waiting = |_: &usize| {
            self.fleet.join(vec![1; joining]);
            let mut heartbeats = self.fleet.heartbeats();
            heartbeats.values_mut().for_each(|it| it.report.busy_percent = self.survivors_percent);
            // A slow store gives an idle node a backlog too.
            heartbeats.values_mut().for_each(|it| it.report.behind = true);
            heartbeats.extend(self.silent.clone());
            self.expected.observe(&self.fleet.map, &heartbeats, self.now);
            let is_waiting = self.expected.awaits_more(self.now);
            self.now += Duration::from_secs(1);
            is_waiting
        };
        (0..1000).take_while(is_waiting).count()
    }
}

#[test]
fn shards_wait_only_if_under_half_of_the_nodes_that_their_load_needs_are_left() {
    let waits = |survivors| Failure::of_eighty(survivors).waits(0);
    assert_eq!([1, 2, 17, 18, 40, 53, 79].map(waits), [5, 5, 5, 0, 0, 0, 0]);
}

#[test]
fn the_loss_of_a_node_or_a_zone_delays_no_small_cluster_however_busy() {
    for (nodes, survivors) in [(2, 1), (3, 2), (4, 2), (6, 4)] {
        assert_eq!(Failure::of(nodes, nodes, 300e3, survivors).waits(0), 0, "{nodes} nodes");
    }
    assert_eq!(Failure::of(3, 3, 300e3, 1).waits(0), 5);
}

#[test]
fn survivors_that_can_carry_the_load_wait_for_nobody() {
    assert_eq!(Failure::of(3, 3, 1500.0, 1).waits(0), 0);
    assert_eq!(Failure::of(80, 9, 900.0, 1).waits(0), 0);
}

#[test]
fn a_restart_waits_until_enough_nodes_are_back_or_no_more_come() {
    let mut paused = Failure::of_eighty(0);
    paused.fleet.join([1]);
    assert_eq!(paused.waits(0), 3);
    assert_eq!([1, 12, 36].map(|joining| Failure::of_eighty(0).waits(joining)), [5, 2, 0]);
}

#[test]
fn nodes_that_come_back_one_by_one_keep_survivors_waiting_for_only_a_second_more() {
    let mut failure = Failure::of_eighty(10);
    let heartbeats = failure.fleet.heartbeats().into_iter().chain(failure.silent.clone()).collect();
    failure.expected.observe(&failure.fleet.map, &heartbeats, failure.now);
    failure.now += Duration::from_secs(4);
    assert_eq!(failure.waits(1), 2);
}

#[test]
fn survivors_that_are_full_with_their_clients_alone_wait_for_a_minute_if_they_are_far_too_few() {
    let waits =
        |survivors| Failure { survivors_percent: 95, ..Failure::of_eighty(survivors) }.waits(0);
    assert_eq!([2, 8, 9].map(waits), [60, 60, 5]);
}

#[test]
fn far_too_few_survivors_leave_the_shards_to_the_nodes_that_return() {
    let Failure { mut fleet, mut expected, silent, now, .. } = Failure::of_eighty(2);
    for joining in [0, 78] {
        fleet.join(vec![1; joining]);
        let heartbeats = fleet.heartbeats().into_iter().chain(silent.clone()).collect();
        expected.observe(&fleet.map, &heartbeats, now);
    }
    let spared = fleet.fit().into_iter().filter(|&node| expected.is_spared(node, now));
    assert_eq!(Vec::from_iter(spared), [1, 2].map(NodeEpoch));
    assert!(!expected.is_spared(NodeEpoch(1), now + Duration::from_secs(6)));
}

#[test]
fn a_survivor_has_the_others_clients_for_some_seconds_after_most_are_back() {
    let seconds_with_them = |survivors, away_s| {
        let Failure { mut fleet, mut expected, silent, now, .. } = Failure::of_eighty(survivors);
        let back = now + Duration::from_secs(away_s);
        for (joining, at) in [(0, now), (80 - survivors, back)] {
            fleet.join(vec![1; joining]);
            let heartbeats = fleet.heartbeats().into_iter().chain(silent.clone()).collect();
            expected.observe(&fleet.map, &heartbeats, at);
        }
        (0..100).filter(|&it| expected.has_others_clients(back + Duration::from_secs(it))).count()
    };
    let cases = [(2, 3), (13, 30), (2, 600), (40, 3)];
    assert_eq!(cases.map(|(survivors, away_s)| seconds_with_them(survivors, away_s)), [9, 9, 0, 0]);
}

#[test]
fn nodes_that_were_only_late_beside_one_failure_end_the_wait() {
    let Failure { fleet, mut expected, silent, now, .. } = Failure::of_eighty(79);
    let mut heartbeats: Heartbeats = fleet.heartbeats().into_iter().chain(silent).collect();
    let prompt = heartbeats.clone();
    heartbeats.values_mut().skip(1).for_each(|it| it.age = Duration::from_secs(1));
    expected.observe(&fleet.map, &heartbeats, now);
    assert!(expected.awaits_more(now));

    expected.observe(&fleet.map, &prompt, now);
    assert!(!expected.is_spared(NodeEpoch(2), now));
    assert!(!expected.has_others_clients(now + Duration::from_secs(2)));
}
