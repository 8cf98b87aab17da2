//! A model cluster in which each node's threads are as busy as its shards and its speed make them.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::relief::{CLIENT_GROUPS, Relief, Standing};
use freshet_core::{NameHash, NodeEpoch};

use crate::fleet::Fleet;

/// What takes 60% of a node of the usual speed.
const WRITER_OPS_PER_S: f64 = 60_000.0;

struct Machines {
    fleet: Fleet,
    slowdowns: BTreeMap<NodeEpoch, u64>,
    reliefs: BTreeMap<NodeEpoch, Relief>,
    now: Duration,
}

impl Machines {
    fn new(nodes: usize, writers: usize) -> Self {
        let even_ops_per_s = WRITER_OPS_PER_S * writers as f64;
        let mut fleet = Fleet { even_ops_per_s, writers: Some(writers), ..Fleet::default() };
        fleet.join(vec![1; nodes]);
        fleet.settle();
        Self { fleet, slowdowns: BTreeMap::new(), reliefs: BTreeMap::new(), now: Duration::ZERO }
    }

    fn busy_percent(&self, node: NodeEpoch) -> u8 {
        let ops_per_s = self.fleet.heartbeats()[&node].report.ops_per_s();
        (ops_per_s * self.slowdowns.get(&node).unwrap_or(&1) / 1000).min(100) as u8
    }

    /// Returns the fraction of all hashes that has moved meanwhile.
    fn run(&mut self, seconds: u64) -> f64 {
        let second = |_| {
            self.now += Duration::from_secs(1);
            let mut heartbeats = self.fleet.heartbeats();
            for (&node, heartbeat) in &mut heartbeats {
                heartbeat.report.busy_percent = self.busy_percent(node);
            }
            for &node in heartbeats.keys() {
                let standing = Standing::of(&self.fleet.map, &heartbeats, node).unwrap();
                let waived = self.reliefs.entry(node).or_default().waive(self.now, standing);
                self.fleet.waived_parts.insert(node, waived);
            }
            self.fleet.settle()
        };
        (0..seconds).map(second).sum()
    }

    fn a_writer(&self) -> NodeEpoch {
        *self.fleet.map.owners().first().unwrap()
    }
}

#[test]
fn a_slow_writer_gives_up_shards_comes_to_rest_and_gets_them_back_once_it_is_fast() {
    let mut machines = Machines::new(6, 6);
    let slow = machines.a_writer();
    machines.slowdowns.insert(slow, 2);
    machines.run(15);
    assert!((1..80).contains(&machines.busy_percent(slow)));
    machines.run(120);
    assert_eq!(machines.run(600), 0.0, "shards went to and fro");
    assert!(machines.busy_percent(slow) < 80);

    machines.slowdowns.clear();
    machines.run(180);
    machines.fleet.assert_balanced();
}

#[test]
fn a_standby_takes_the_place_of_a_very_slow_writer_for_good() {
    let mut machines = Machines::new(8, 3);
    let slow = machines.a_writer();
    machines.slowdowns.insert(slow, 4);
    machines.run(15);
    let owners = machines.fleet.map.owners();
    assert!(owners.len() == 3 && !owners.contains(&slow), "{owners:?}");
    assert_eq!(machines.run(600), 0.0);
}

#[test]
fn no_shard_moves_while_most_writers_are_full() {
    let mut machines = Machines::new(12, 6);
    let owners = machines.fleet.map.owners();
    machines.slowdowns = owners.into_iter().take(4).map(|node| (node, 2)).collect();
    assert_eq!(machines.run(120), 0.0);
}

#[test]
fn a_hot_stream_is_not_passed_from_node_to_node() {
    let mut machines = Machines::new(8, 3);
    machines.fleet.even_ops_per_s /= 3.0;
    machines.fleet.hot.push((NameHash(7), 100_000));
    machines.fleet.settle();
    assert_eq!(machines.run(120), 0.0);
}

#[test]
fn clients_are_dismissed_only_if_peers_have_room_and_ever_more_seldom_if_they_come_back() {
    let dismissals = |peers_percent| {
        let standing = Standing { busy_percent: 100, peers_percent, ..Standing::default() };
        let mut relief = Relief::default();
        let is_due = |&at: &u64| relief.must_dismiss_clients(Duration::from_secs(at), standing);
        Vec::from_iter((0..3600).filter(is_due))
    };
    assert!(dismissals(None).is_empty() && dismissals(Some(85)).is_empty());
    let times = dismissals(Some(60));
    assert!(times[0] >= 3 && times[CLIENT_GROUPS - 1] < 20, "{times:?}");
    assert!(times.iter().filter(|&&at| at >= 3000).count() <= 5, "{times:?}");
}

#[test]
fn writers_that_are_alike_dismiss_nobody_however_idle_the_standbys_are() {
    for writers in [1, 6] {
        let fleet = Machines::new(20, writers).fleet;
        let mut heartbeats = fleet.heartbeats();
        for heartbeat in heartbeats.values_mut() {
            heartbeat.report.busy_percent = if heartbeat.report.loads.is_empty() { 20 } else { 90 };
        }
        for &node in heartbeats.keys() {
            let standing = Standing::of(&fleet.map, &heartbeats, node).unwrap();
            let mut relief = Relief::default();
            let mut times = (0..60).map(Duration::from_secs);
            assert!(!times.any(|now| relief.must_dismiss_clients(now, standing)), "{standing:?}");
        }
    }
}

#[test]
fn a_slow_writer_dismisses_clients_before_it_gives_up_shards() {
    let (peers_percent, writers_percent) = (Some(50), Some(50));
    let standing = Standing {
        busy_percent: 100,
        peers_percent,
        writers_percent,
        shards: 9,
        may_waive: true,
        is_replaceable: false,
    };
    let (mut relief, mut dismissals) = (Relief::default(), 0);
    let has_waived = (0..100).map(|tick| Duration::from_millis(250) * tick).any(|now| {
        dismissals += usize::from(relief.must_dismiss_clients(now, standing));
        relief.waive(now, standing) > 0
    });
    assert!(has_waived && dismissals >= 3, "{dismissals} dismissals");
}

/// The readings are those of writers on 80 virtual machines, of which a few had lost a third of their CPU to neighbours.
#[test]
fn a_starved_writer_is_replaced_in_one_step_and_one_with_peaks_is_left_alone() {
    let waived_after_twenty_seconds = |readings: [u8; 8]| {
        let mut relief = Relief::default();
        let waive = |(tick, busy_percent)| {
            let (writers_percent, may_waive, is_replaceable) = (Some(71), true, true);
            let standing = Standing {
                busy_percent,
                writers_percent,
                may_waive,
                is_replaceable,
                ..Standing::default()
            };
            relief.waive(Duration::from_millis(250) * tick, standing)
        };
        (0..80).zip(readings.into_iter().cycle()).map(waive).find(|&waived| waived > 0)
    };
    assert_eq!(waived_after_twenty_seconds([94, 89, 93, 96, 91, 92, 86, 89]), Some(5));
    assert_eq!(waived_after_twenty_seconds([80, 85, 89, 82, 82, 86, 83, 91]), None);
}
