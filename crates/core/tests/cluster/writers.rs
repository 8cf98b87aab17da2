//! How many nodes own shards, and which.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::writers::{self, Demand, WriterCount};
use freshet_core::cluster::{Command, Job, JobEvent, Member};

use crate::fleet::{Fleet, gap, member};

/// A [`WriterCount`] in a cluster of 80 nodes, which is told the demand once a second.
struct Scaler {
    count: WriterCount,
    now: Duration,
}

impl Scaler {
    fn new(writers: usize) -> Self {
        Self { count: WriterCount::new(writers, 3), now: Duration::ZERO }
    }

    /// Keeps up the demand for so many seconds, and returns the count after that.
    fn run(&mut self, seconds: u64, writers: f64, is_lagging: bool) -> usize {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            self.count.update(
                self.now,
                Demand { latest: writers, average: writers, is_lagging, is_busy: false },
                80,
            );
        }
        self.count.wanted()
    }
}

#[test]
fn a_load_that_triples_is_followed_in_seconds_and_a_burst_is_not() {
    let mut scaler = Scaler::new(3);
    assert_eq!(scaler.run(2, 30.0, false), 3);
    assert_eq!(scaler.run(10, 2.7, false), 3);
    assert_eq!(scaler.run(4, 8.0, false), 9);
    assert_eq!(scaler.run(4, 41.0, false), 80);
}

#[test]
fn a_load_that_wavers_around_a_threshold_changes_the_count_once() {
    let mut scaler = Scaler::new(8);
    for seconds in [5, 50, 500, 5000] {
        assert_eq!(scaler.run(seconds, 8.1, false), 9);
        assert_eq!(scaler.run(seconds, 7.6, false), 9);
    }
}

#[test]
fn writers_are_removed_after_minutes_and_by_halves() {
    let mut scaler = Scaler::new(20);
    assert_eq!(scaler.run(100, 0.0, false), 20);
    assert_eq!(scaler.run(30, 0.0, false), 10);
    assert_eq!(scaler.run(1000, 0.0, false), 3);
}

#[test]
fn noise_in_single_samples_keeps_no_writer() {
    let mut count = WriterCount::new(13, 3);
    for second in 0..130 {
        let latest = if second % 5 == 0 { 12.0 } else { 7.0 };
        count.update(
            Duration::from_secs(second),
            Demand { latest, average: 8.0, ..Demand::default() },
            80,
        );
    }
    assert_eq!(count.wanted(), 9);
}

#[test]
fn writers_that_lag_get_help_whatever_their_load_and_keep_it_for_an_hour() {
    let mut scaler = Scaler::new(4);
    assert_eq!(scaler.run(9, 1.0, true), 4);
    assert_eq!(scaler.run(2, 1.0, true), 6);
    assert_eq!(scaler.run(3500, 1.0, false), 6);
    assert_eq!(scaler.run(200, 1.0, false), 3);
}

/// Twelve nodes at rest, of which 1 to 4 are in zone `a`, 5 to 8 in `b`, and 9 to 12 in `c`.
fn three_zones(writers: usize) -> Fleet {
    let mut fleet = Fleet { writers: Some(writers), ..Fleet::default() };
    for zone in ["a", "b", "c"].into_iter().flat_map(|zone| [zone; 4]) {
        fleet.map.apply(Command::Join(Member { zone: zone.into(), ..member(1) }));
    }
    fleet.settle();
    fleet
}

fn zones(fleet: &Fleet, nodes: &BTreeSet<NodeEpoch>) -> String {
    nodes.iter().map(|node| fleet.map.members[node].zone.as_str()).collect()
}

#[test]
fn writers_are_spread_over_the_zones_and_stay_as_their_number_changes() {
    let mut fleet = three_zones(3);
    let first = fleet.map.owners();
    assert_eq!(zones(&fleet, &first), "abc");

    fleet.writers = Some(6);
    let moved = fleet.settle();
    let more = fleet.map.owners();
    assert_eq!(zones(&fleet, &more), "aabbcc");
    assert!(first.is_subset(&more) && moved < 0.55, "{moved} of the hashes moved");

    fleet.writers = Some(3);
    let moved = fleet.settle();
    assert_eq!(zones(&fleet, &fleet.map.owners()), "abc");
    assert!(fleet.map.owners().is_subset(&more) && moved < 0.55, "{moved} of the hashes moved");
}

#[test]
fn a_writer_that_is_unfit_for_a_moment_is_not_replaced() {
    let fleet = three_zones(3);
    let mut others = fleet.map.owners();
    let mut fit = fleet.fit();
    fit.remove(&others.pop_first().unwrap());
    assert_eq!(writers::choose(&fleet.map, &fleet.heartbeats(), &fit, 3), others);
}

#[test]
fn the_demand_is_unknown_during_a_failover_but_not_while_shards_are_stopped() {
    let mut fleet = Fleet { even_ops_per_s: 3000.0, ..three_zones(3) };
    let demand = |fleet: &Fleet| {
        Demand::measure(&fleet.map, &fleet.heartbeats(), NonZero::new(100).unwrap())
    };
    let mut owners = fleet.map.owners();
    let dead = owners.pop_first().unwrap();
    fleet.map.apply(Command::Seal(dead));
    assert!(demand(&fleet).is_none());

    let stopped = JobEvent::Stopped(owners.pop_first().unwrap(), gap(3));
    fleet.map.apply(Command::Jobs(stopped, vec![Job::Recovery(dead)]));
    assert!(demand(&fleet).is_some_and(|demand| demand.latest > 15.0));
}

#[test]
fn a_burst_in_a_sealed_nodes_last_heartbeat_does_not_count_as_demand() {
    let mut fleet = Fleet { even_ops_per_s: 3000.0, ..three_zones(3) };
    let (mut heartbeats, dead) = (fleet.heartbeats(), fleet.map.owners().pop_first().unwrap());
    let loads = &mut heartbeats.get_mut(&dead).unwrap().report.loads;
    loads.iter_mut().for_each(|load| load.latest_ops_per_s *= 10);
    fleet.map.apply(Command::Seal(dead));
    let demand = Demand::measure(&fleet.map, &heartbeats, NonZero::new(100).unwrap()).unwrap();
    assert!(demand.latest < 31.0, "{demand:?}");
}

#[test]
fn a_writer_that_drains_is_replaced_from_its_zone() {
    let mut fleet = three_zones(3);
    let node = *fleet.map.owners().first().unwrap();
    fleet.map.apply(Command::SetWeight { node, weight: 0 });
    let moved = fleet.settle();
    assert!(!fleet.map.owners().contains(&node) && moved < 0.45);
    assert_eq!(zones(&fleet, &fleet.map.owners()), "abc");
}

#[test]
fn writers_are_added_while_they_are_nearly_full_and_kept_while_they_are_busy() {
    let writers_after_minutes = |writers_percent, standbys_percent| {
        let mut fleet = Fleet { writers: Some(6), ..Fleet::default() };
        fleet.join([1; 9]);
        fleet.settle();
        let mut heartbeats = fleet.heartbeats();
        for heartbeat in heartbeats.values_mut() {
            let is_standby = heartbeat.report.loads.is_empty();
            heartbeat.report.busy_percent =
                if is_standby { standbys_percent } else { writers_percent };
        }
        let demand = Demand::measure(&fleet.map, &heartbeats, NonZero::new(100).unwrap()).unwrap();
        let mut count = WriterCount::new(6, 3);
        (0..200).for_each(|second| count.update(Duration::from_secs(second), demand, 9));
        count.wanted()
    };
    assert_eq!(writers_after_minutes(85, 40), 9);
    assert_eq!(writers_after_minutes(85, 80), 6);
    assert_eq!(writers_after_minutes(65, 40), 6);
    assert_eq!(writers_after_minutes(30, 20), 3);
}
