//! A model cluster in which each node's threads are as busy as its shards and its speed make them.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::Duration;

use freshet_core::cluster::placement::{choose_owners, take_urgent};
use freshet_core::cluster::relief::{CLIENT_GROUPS, Relief, Standing};
use freshet_core::cluster::wake_delay::WakeDelayMeter;
use freshet_core::cluster::writers;
use freshet_core::{NameHash, NodeEpoch};

use crate::fleet::Fleet;

/// What takes 60% of a node of the usual speed.
const WRITER_OPS_PER_S: f64 = 60_000.0;

#[derive(Default)]
struct Machines {
    fleet: Fleet,
    slowdowns: BTreeMap<NodeEpoch, u64>,
    /// Each machine's wake delay in microseconds, as a standby and as a writer. The default is a good machine's.
    delays: BTreeMap<NodeEpoch, [u64; 2]>,
    reliefs: BTreeMap<NodeEpoch, (Relief, WakeDelayMeter)>,
    dismissers: BTreeSet<NodeEpoch>,
    now: Duration,
}

impl Machines {
    fn new(nodes: usize, writers: usize) -> Self {
        let even_ops_per_s = WRITER_OPS_PER_S * writers as f64;
        let mut fleet = Fleet { even_ops_per_s, writers: Some(writers), ..Fleet::default() };
        fleet.join(vec![1; nodes]);
        fleet.settle();
        Self { fleet, ..Self::default() }
    }

    fn busy_percent(&self, node: NodeEpoch) -> u8 {
        let ops_per_s = self.fleet.heartbeats()[&node].report.ops_per_s();
        (ops_per_s * self.slowdowns.get(&node).unwrap_or(&1) / 1000).min(100) as u8
    }

    /// Returns the fraction of all hashes that has moved meanwhile.
    fn run(&mut self, seconds: u64) -> f64 {
        let second = |_| {
            self.now += Duration::from_secs(1);
            let owners = self.fleet.map.owners();
            for node in self.fleet.fit() {
                let delays = self.delays.get(&node).unwrap_or(&[100, 300]);
                let delay = Duration::from_micros(delays[usize::from(owners.contains(&node))]);
                let (_, meter) = self.reliefs.entry(node).or_default();
                self.fleet.wake_delays.insert(node, meter.add(Duration::from_secs(1), delay));
            }
            let mut heartbeats = self.fleet.heartbeats();
            for (&node, heartbeat) in &mut heartbeats {
                heartbeat.report.busy_percent = self.busy_percent(node);
            }
            for &node in heartbeats.keys() {
                let standing = Standing::of(&self.fleet.map, &heartbeats, node).unwrap();
                let (relief, _) = self.reliefs.entry(node).or_default();
                self.fleet.waived_parts.insert(node, relief.waive(self.now, standing));
                if relief.must_dismiss_clients(self.now, standing) {
                    self.dismissers.insert(node);
                }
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
        ..Standing::default()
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

const LATE: [u64; 2] = [6000, 8000];

#[test]
fn late_writers_give_their_places_to_the_promptest_standbys_within_seconds() {
    for (writers, late) in [(1, 1), (3, 2), (6, 4)] {
        let mut machines = Machines::new(16, writers);
        machines.fleet.even_ops_per_s /= 2.0;
        let owners = machines.fleet.map.owners();
        let standbys = Vec::from_iter(&machines.fleet.fit() - &owners);
        let (best, middling) = standbys.split_at(late);
        machines.delays.extend(middling.iter().map(|&node| (node, [600, 900])));
        assert_eq!(machines.run(30), 0.0);

        machines.delays.extend(owners.iter().take(late).map(|&node| (node, LATE)));
        machines.run(6);
        let expected = BTreeSet::from_iter(owners.iter().skip(late).chain(best).copied());
        assert_eq!(machines.fleet.map.owners(), expected, "{late} of {writers}");
        assert_eq!(machines.run(300), 0.0);
    }
}

#[test]
fn nothing_moves_and_no_client_is_dismissed_while_all_machines_are_late_or_owning_makes_them_so() {
    for (writers, delays) in [(1, LATE), (3, LATE), (1, [100, 8000]), (3, [100, 8000])] {
        let mut machines = Machines::new(12, writers);
        machines.run(30);
        machines.delays = machines.fleet.fit().into_iter().map(|node| (node, delays)).collect();
        assert_eq!(machines.run(300), 0.0, "{writers} with {delays:?}");
        assert_eq!(machines.dismissers.len(), 0);
    }
}

#[test]
fn a_writer_that_is_a_little_late_is_replaced_only_if_that_lasts() {
    let mut machines = Machines::new(8, 3);
    machines.delays.insert(machines.a_writer(), [2000, 2500]);
    assert_eq!(machines.run(10), 0.0);
    assert!(machines.run(10) > 0.0);
}

#[test]
fn a_late_writer_keeps_its_shards_if_no_standby_is_clearly_better() {
    let mut machines = Machines::new(8, 3);
    let standbys = &machines.fleet.fit() - &machines.fleet.map.owners();
    machines.delays.extend(standbys.into_iter().map(|node| (node, [4000, 8000])));
    machines.delays.insert(machines.a_writer(), LATE);
    assert_eq!(machines.run(300), 0.0);
}

#[test]
fn a_late_standby_dismisses_clients_and_gets_no_shard_in_a_failover() {
    let mut machines = Machines::new(8, 3);
    let standbys = &machines.fleet.fit() - &machines.fleet.map.owners();
    let late = BTreeSet::from_iter(standbys.into_iter().take(2));
    machines.delays.extend(late.iter().map(|&node| (node, LATE)));
    machines.run(5);
    assert_eq!(machines.dismissers, late);

    let (fleet, dead) = (&machines.fleet, machines.a_writer());
    let fit = &fleet.fit() - &BTreeSet::from([dead]);
    let chosen = choose_owners(&fleet.map, &fleet.heartbeats(), &fit, 1, fleet.map.shards_of(dead));
    assert_eq!(chosen.len(), fleet.map.shards_of(dead).count());
    assert!(chosen.iter().all(|it| !late.contains(&it.node)), "{chosen:?}");
}

#[test]
fn a_replaced_writers_shards_move_all_at_once_only_if_their_load_is_small() {
    for (ops_per_s, are_urgent) in [(8_000.0, true), (28_000.0, false)] {
        let mut machines = Machines::new(8, 3);
        let slow = machines.a_writer();
        let fleet = &mut machines.fleet;
        fleet.even_ops_per_s = ops_per_s * 3.0;
        fleet.settle();
        fleet.waived_parts.insert(slow, 5);
        let (heartbeats, mut changes) = (fleet.heartbeats(), fleet.plan_changes());
        let writers = writers::choose(&fleet.map, &heartbeats, &fleet.fit(), 3);
        let load = NonZero::new(40_000).unwrap();
        let urgent = take_urgent(&fleet.map, &heartbeats, &writers, load, &mut changes);
        assert_eq!((changes.is_empty(), !urgent.is_empty()), (are_urgent, are_urgent));
    }
}
