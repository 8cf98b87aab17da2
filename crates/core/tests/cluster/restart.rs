//! The choice of replacements after a restart of all nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::restart::{FormerSize, StoppedNodes};
use freshet_core::cluster::{Command, Member, Shard, WakeDelay};

use crate::fleet::{Fleet, member};

const UPTIME: Duration = Duration::from_secs(1);

/// An address is a zone's letter and a digit.
fn join(fleet: &mut Fleet, addresses: &[&str]) {
    for address in addresses {
        let (peer_address, zone) = (address.to_string(), address[..1].to_owned());
        fleet.map.apply(Command::Join(Member { peer_address, zone, ..member(1) }));
    }
}

/// The addresses of each former writer's replacements, or `-`, once the nodes at the `started` addresses have joined. The
/// writers were one percent busy for each thousand requests a second, and had twice as many standbys.
fn replacements(ops_per_s: f64, writers: &[&str], started: &[&str]) -> Vec<String> {
    replacements_among(3 * writers.len(), ops_per_s, writers, started, &[])
}

/// The same for a cluster of so many `nodes`. The machines at some addresses have wake delays, in microseconds.
fn replacements_among(
    nodes: usize,
    ops_per_s: f64,
    writers: &[&str],
    started: &[&str],
    delays: &[(&str, u16)],
) -> Vec<String> {
    let mut fleet = Fleet { even_ops_per_s: ops_per_s, ..Fleet::default() };
    join(&mut fleet, writers);
    fleet.settle();
    restart(fleet, nodes, started, delays)
}

/// The same for the writers of a `fleet`.
fn restart(
    mut fleet: Fleet,
    nodes: usize,
    started: &[&str],
    delays: &[(&str, u16)],
) -> Vec<String> {
    let size = FormerSize { nodes, writers: fleet.map.owners().len() };
    let ops_per_s = fleet.even_ops_per_s;
    let mut last_heartbeats = fleet.heartbeats();
    let writers = Vec::from_iter(last_heartbeats.keys().copied());
    for heartbeat in last_heartbeats.values_mut() {
        (heartbeat.age, heartbeat.report.busy_percent) = (UPTIME * 2, (ops_per_s / 1e3) as u8);
    }
    writers.iter().for_each(|&writer| fleet.map.apply(Command::Seal(writer)));
    join(&mut fleet, started);
    for (node, member) in fleet.map.live() {
        let delay = delays.iter().find(|(address, _)| *address == member.peer_address);
        let delay = delay.map(|&(_, us)| (node, WakeDelay { recent_us: us, lasting_us: us }));
        fleet.wake_delays.extend(delay);
    }
    let mut heartbeats = fleet.heartbeats();
    heartbeats.append(&mut last_heartbeats);

    let stopped = StoppedNodes::find(&fleet.map, &heartbeats, UPTIME);
    fleet.map.apply(Command::ChangePlans(stopped.announce_replacements(
        &fleet.map,
        &heartbeats,
        size,
    )));
    assert_eq!(stopped.announce_replacements(&fleet.map, &heartbeats, size), []);
    let address = |&writer: &NodeEpoch| {
        let Some(replacement) = stopped.replacement_of(&fleet.map, writer) else {
            return "-".to_owned();
        };
        let mut others =
            BTreeSet::from_iter(fleet.map.shards_of(writer).filter_map(Shard::destination));
        others.remove(&replacement);
        let address = |node| fleet.map.members[&node].peer_address.as_str();
        Vec::from_iter([replacement].into_iter().chain(others).map(address)).join(" ")
    };
    writers.iter().map(address).collect()
}

#[test]
fn a_node_inherits_from_the_writer_that_had_its_address() {
    assert_eq!(replacements(5e3, &["a1", "a2", "a3"], &["a3", "a2"]), ["-", "a2", "a3"]);
}

#[test]
fn other_replacements_leave_the_writers_spread_over_the_zones() {
    assert_eq!(replacements(5e3, &["a1", "b1", "c1"], &["b7", "b8", "c9"]), ["-", "b7", "c9"]);
    assert_eq!(replacements(5e3, &["a1", "a2", "b1"], &["c7", "c8", "b9"]), ["c7", "-", "b9"]);
    assert_eq!(replacements(5e3, &["a1"], &["b7"]), ["b7"]);
}

#[test]
fn the_writers_of_a_quiet_cluster_need_no_replacements() {
    assert_eq!(replacements(500.0, &["a1", "a2"], &["a1", "a2"]), ["-", "-"]);
}

#[test]
fn a_writer_without_cpu_for_a_backlog_waits_for_as_many_replacements_as_it_may_have() {
    assert_eq!(replacements(90e3, &["a1", "b1"], &["a1", "b1", "c1"]), ["a1 c1", "-"]);
    assert_eq!(replacements(15e3, &["a1", "b1"], &["a1", "b1", "c1"]), ["a1", "b1"]);
}

#[test]
fn writers_with_few_shards_leave_the_standbys_to_those_with_many() {
    let mut fleet = Fleet { even_ops_per_s: 70e3, ..Fleet::default() };
    let started = ["a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "b4", "b5", "b6", "b7"];
    join(&mut fleet, &started[..5]);
    for node in [1, 2].map(NodeEpoch) {
        fleet.map.apply(Command::SetWeight { node, weight: 12 });
    }
    fleet.settle();
    assert_eq!(restart(fleet, 12, &started, &[]), ["a1 b1 b2", "a2 b3 b4", "a3", "a4", "a5"]);
}

#[test]
fn further_replacements_are_the_promptest_machines_and_then_the_first_to_join() {
    let started = ["a1", "b1", "b2", "b3", "b4"];
    assert_eq!(replacements_among(5, 90e3, &["a1"], &started, &[]), ["a1 b1 b2"]);
    assert_eq!(replacements_among(5, 90e3, &["a1"], &started, &[("b1", 600)]), ["a1 b2 b3"]);
}

#[test]
fn a_late_machine_replaces_its_own_writer_only_if_no_node_is_spare() {
    let (started, late) = (["a1", "b1", "c1", "a2"], [("a1", 9000)]);
    assert_eq!(replacements_among(4, 5e3, &started[..3], &started, &late), ["a2", "b1", "c1"]);
    assert_eq!(replacements_among(3, 5e3, &started[..3], &started[..3], &late), started[..3]);
}

/// How many of twelve busy writers wait for replacements, if eleven have been silent for three seconds. The twelfth is the
/// coordinator, and has this `uptime`.
fn writers_that_wait(uptime: Duration) -> usize {
    let mut fleet = Fleet { even_ops_per_s: 200e3, ..Fleet::default() };
    fleet.join([1; 12]);
    fleet.settle();
    let mut heartbeats = fleet.heartbeats();
    heartbeats.values_mut().skip(1).for_each(|heartbeat| heartbeat.age = Duration::from_secs(3));
    StoppedNodes::find(&fleet.map, &heartbeats, uptime).without_replacements(&fleet.map).len()
}

/// Otherwise the survivor takes all shards, and is then too busy to hand them on.
#[test]
#[should_panic(expected = "bug 690")]
fn a_node_that_a_restart_has_spared_waits_for_the_others_replacements() {
    assert_eq!(writers_that_wait(UPTIME), 11);
    assert_eq!(writers_that_wait(Duration::from_secs(3600)), 11, "bug 690");
}
