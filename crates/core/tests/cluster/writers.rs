//! How many nodes own shards, and which.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::writers::{self, Demand, WriterCount};
use freshet_core::cluster::{Command, Heartbeat, Job, JobEvent, Member, NodeReport};

use crate::fleet::{Fleet, gap, member};

/// A [`WriterCount`] in a cluster of 80 nodes, which is told the demand once a second and moves shards in no time.
struct Scaler {
    count: WriterCount,
    now: Duration,
    /// The seconds at which the count has changed.
    changes: Vec<u64>,
}

impl Scaler {
    fn new(writers: usize) -> Self {
        Self { count: WriterCount::new(writers), now: Duration::ZERO, changes: Vec::new() }
    }

    /// Keeps up a `demand`, which may depend on the number of writers, and returns the count after so many `seconds`.
    fn run_with(&mut self, seconds: u64, demand: impl Fn(usize) -> Demand) -> usize {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let writers = self.count.wanted();
            self.count.update(self.now, demand(writers), 1, 80);
            self.changes.extend((self.count.wanted() != writers).then_some(self.now.as_secs()));
        }
        self.count.wanted()
    }

    /// The same with requests for so many writers.
    fn run(&mut self, seconds: u64, requests: f64) -> usize {
        let demand = Demand { latest: requests, average: requests, ..Demand::default() };
        self.run_with(seconds, |writers| Demand { writers: Some(writers), ..demand })
    }

    /// The same with few requests, which take the CPU of so many writers.
    fn compute(&mut self, seconds: u64, needed: f64) -> usize {
        self.run_with(seconds, |writers| {
            let cpu = needed.min(2.0 * writers as f64);
            Demand { cpu, strain: cpu, writers: Some(writers), ..Demand::default() }
        })
    }
}

fn backlog(writers: usize) -> Demand {
    Demand { strain: 1.5 * writers as f64, writers: Some(writers), ..Demand::default() }
}

#[test]
fn a_load_that_triples_is_followed_in_seconds_and_a_burst_is_not() {
    let mut scaler = Scaler::new(3);
    assert_eq!(scaler.run(2, 30.0), 3);
    assert_eq!(scaler.run(10, 2.7), 3);
    assert_eq!(scaler.run(4, 8.0), 9);
    assert_eq!(scaler.run(4, 41.0), 80);
}

#[test]
fn a_load_that_wavers_around_a_threshold_changes_the_count_once() {
    let mut scaler = Scaler::new(8);
    for seconds in [5, 50, 500, 5000] {
        assert_eq!(scaler.run(seconds, 8.1), 9);
        assert_eq!(scaler.run(seconds, 7.6), 9);
    }
}

#[test]
fn writers_are_removed_after_minutes_and_by_halves() {
    let mut scaler = Scaler::new(20);
    assert_eq!(scaler.run(100, 0.0), 20);
    assert_eq!(scaler.run(30, 0.0), 10);
    assert_eq!(scaler.run(1000, 0.0), 1);
}

#[test]
fn a_busy_cluster_drops_its_surplus_in_one_step_but_not_while_its_load_is_rising() {
    let mut scaler = Scaler::new(21);
    assert_eq!(scaler.run(60, 0.0), 21);
    assert_eq!(scaler.run(30, 7.9), 21);
    assert_eq!(scaler.run(15, 7.9), 9);
}

#[test]
fn requests_that_grow_just_after_a_removal_bring_back_only_the_writers_that_they_need() {
    let mut scaler = Scaler::new(21);
    assert_eq!(scaler.run(60, 7.0), 8);
    assert_eq!(scaler.run(10, 8.1), 9);
    assert_eq!(scaler.run(600, 7.0), 9);
}

#[test]
fn writers_are_removed_though_one_is_replaced_now_and_then_but_not_while_shards_never_rest() {
    let moving = |_| Demand { latest: 14.0, average: 14.0, ..Demand::default() };
    let mut scaler = Scaler::new(33);
    for _ in 0..7 {
        scaler.run(17, 14.0);
        scaler.run_with(3, moving);
    }
    assert_eq!(scaler.count.wanted(), 16);
    assert_eq!(Scaler::new(33).run_with(600, moving), 33);
}

#[test]
fn noise_in_single_samples_keeps_no_writer() {
    let mut scaler = Scaler::new(13);
    for _ in 0..26 {
        for (seconds, noisy) in [(4, 7.0), (1, 12.0)] {
            let demand = Demand {
                latest: noisy,
                average: 8.0,
                cpu: noisy,
                strain: noisy,
                ..Demand::default()
            };
            scaler.run_with(seconds, |writers| Demand { writers: Some(writers), ..demand });
        }
    }
    assert!((9..=10).contains(&scaler.count.wanted()), "{:?}", scaler.count);
}

#[test]
fn a_writer_whose_cpu_is_full_gets_help_in_seconds_and_one_that_is_over_half_full_once_that_lasts()
{
    let mut scaler = Scaler::new(1);
    assert_eq!(scaler.compute(600, 0.9), 1);
    assert_eq!(scaler.compute(2, 10.0), 3);
    assert_eq!(scaler.compute(30, 10.0), 11);
    assert_eq!(scaler.compute(3600, 10.0), 11);

    assert_eq!(scaler.compute(4, 13.0), 11);
    assert_eq!(scaler.compute(20, 13.0), 15);
    assert_eq!(scaler.compute(600, 0.5), 1);
}

#[test]
fn the_strain_of_moves_and_of_a_failovers_many_owners_adds_no_writer() {
    let mut scaler = Scaler::new(4);
    let full = Demand { cpu: 8.0, strain: 8.0, ..Demand::default() };
    for writers in [None, Some(16)] {
        assert_eq!(scaler.run_with(60, |_| Demand { writers, ..full }), 4);
        assert_eq!(scaler.run_with(8, |_| Demand { writers: Some(4), ..full }), 4);
    }
    assert_eq!(scaler.run_with(2, |_| Demand { writers: Some(4), ..full }), 9);
}

#[test]
fn a_failovers_backlog_adds_no_writer_unless_it_lasts() {
    let mut scaler = Scaler::new(4);
    let burst = Demand { latest: 10.0, average: 3.9, cpu: 8.0, ..backlog(4) };
    assert_eq!(scaler.run_with(2, |_| Demand { has_lost_writer: true, ..burst }), 4);
    assert_eq!(scaler.run_with(20, |_| burst), 4);
    assert_eq!(scaler.run_with(4, |_| burst), 11);
}

#[test]
fn writers_that_a_passing_backlog_has_added_go_within_minutes() {
    let mut scaler = Scaler::new(4);
    assert_eq!(scaler.run_with(9, backlog), 4);
    assert_eq!(scaler.run_with(7, backlog), 7);
    assert_eq!(scaler.run(150, 3.5), 4);
}

#[test]
fn writers_whose_removal_brings_a_backlog_back_are_kept_for_an_hour() {
    let mut scaler = Scaler::new(6);
    let demand = |writers| match writers {
        ..4 => backlog(writers),
        _ => Demand { writers: Some(writers), ..Demand::default() },
    };
    scaler.run_with(3600, demand);
    scaler.changes.clear();
    assert!(scaler.run_with(3 * 3600, demand) >= 4);
    assert!(scaler.changes.len() <= 2 * 3, "{:?}", scaler.changes);
}

#[test]
fn the_clusters_puts_follow_its_load_and_not_its_writers() {
    let puts = |writers: u32, calls_per_s: f64| {
        writers * writers::batches_per_s(writers as usize, calls_per_s / f64::from(writers), 0.0)
    };
    assert_eq!([1.0, 1_000.0, 10_000.0, 30_000.0].map(|load| puts(1, load)), [21, 21, 50, 50]);
    assert_eq!([puts(3, 1_000.0), puts(3, 10_000.0), puts(3, 100_000.0)], [63, 150, 150]);
    assert_eq!([4, 5, 6, 7, 8].map(|writers| puts(writers, 250_000.0)), [400, 450, 450, 448, 448]);
    assert!((9..=16).all(|writers| (440..460).contains(&puts(writers, 250_000.0))));
    assert!((50..=100).all(|writers| puts(writers, 2_000_000.0) < 2_750));
    assert_eq!([20e6, 80e6, 300e6].map(|it| writers::batches_per_s(1, 20.0, it)), [50, 80, 100]);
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

/// The demand on six writers of nine nodes, whose reports are changed by `edit`. It is told whether one is a standby's.
fn demand_of_six(ops_per_s: f64, edit: impl Fn(&mut NodeReport, bool)) -> Demand {
    let mut fleet = Fleet { writers: Some(6), even_ops_per_s: ops_per_s, ..Fleet::default() };
    fleet.join([1; 9]);
    fleet.settle();
    let mut heartbeats = fleet.heartbeats();
    for heartbeat in heartbeats.values_mut() {
        let is_standby = heartbeat.report.loads.is_empty();
        edit(&mut heartbeat.report, is_standby);
    }
    Demand::measure(&fleet.map, &heartbeats, NonZero::new(40_000).unwrap()).unwrap()
}

fn busy_demand(ops_per_s: f64, writers_percent: u8, standbys_percent: u8) -> Demand {
    demand_of_six(ops_per_s, |report, is_standby| {
        report.busy_percent = if is_standby { standbys_percent } else { writers_percent };
    })
}

#[test]
fn cpu_that_no_requests_explain_adds_no_writers() {
    let strain = |ops_per_s| busy_demand(ops_per_s, 80, 30).strain.round();
    assert_eq!([0.0, 80_000.0, 200_000.0].map(strain), [3.0, 4.0, 9.0]);
}

/// The figures are those of a run on 80 machines, whose writers were about as busy whatever they owned.
#[test]
fn eighty_nodes_go_from_a_bulk_loads_writers_to_a_dozen_in_one_step() {
    let demand = |writers| {
        let mut fleet =
            Fleet { writers: Some(writers), even_ops_per_s: 310_000.0, ..Fleet::default() };
        fleet.join([1; 80]);
        fleet.settle();
        let mut heartbeats = fleet.heartbeats();
        for Heartbeat { report, .. } in heartbeats.values_mut() {
            report.busy_percent = if report.loads.is_empty() { 20 } else { 55 };
        }
        Demand::measure(&fleet.map, &heartbeats, NonZero::new(40_000).unwrap()).unwrap()
    };
    let (many, few) = (demand(35), demand(12));
    let mut scaler = Scaler::new(35);
    assert_eq!(scaler.run_with(600, |writers| if writers == 35 { many } else { few }), 12);
    assert_eq!(scaler.changes, [41]);
}

#[test]
fn the_idlest_standby_becomes_a_writer() {
    let fleet = three_zones(1);
    for idle in &fleet.fit() - &fleet.map.owners() {
        let mut heartbeats = fleet.heartbeats();
        for (node, heartbeat) in &mut heartbeats {
            heartbeat.report.busy_percent = if *node == idle { 28 } else { 41 };
        }
        assert!(writers::choose(&fleet.map, &heartbeats, &fleet.fit(), 4).contains(&idle));
    }
}

#[test]
fn owning_may_take_half_of_the_cpu_that_relaying_leaves() {
    let writers_needed = |writers_percent, standbys_percent| {
        busy_demand(200_000.0, writers_percent, standbys_percent).cpu.round() as usize
    };
    assert_eq!([writers_needed(50, 0), writers_needed(70, 40), writers_needed(85, 40)], [6, 6, 9]);
    assert_eq!([writers_needed(40, 20), writers_needed(85, 80)], [3, 8]);
}

#[test]
fn a_backlog_under_a_small_load_is_put_down_to_the_store() {
    let strain = |ops_per_s| demand_of_six(ops_per_s, |report, _| report.behind = true).strain;
    assert_eq!([strain(6_000.0), strain(60_000.0)], [0.0, 9.0]);
}
