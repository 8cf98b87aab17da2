//! The bugs that seeds have found. Any change to the node sends a seed another way, so each is kept
//! as the conditions that bring it out, under enough seeds to fail several times without its fix.

use std::time::Duration;

use freshet_host::Event;

use crate::Fault::*;
use crate::plan::{Plan, Plot, WrongClocks};
use crate::world::Mishaps;
use crate::{Tally, run_plan, run_seeds};

/// The tests with the most seeds would otherwise be the last of all to end.
const SEEDS_FOR_A_THREAD: u64 = 150;

/// Runs a brief storm with no fault but those that `focus` adds.
fn holds(seeds: u64, focus: fn(&mut Plan)) {
    holds_with(seeds, focus, |_| Ok(()));
}

/// The same, with a demand on what was counted in each seed.
fn holds_with(seeds: u64, focus: fn(&mut Plan), demand: fn(Tally) -> Result<(), String>) {
    let plan = move || {
        let mut plan = Plan::draw();
        (plan.plot, plan.storm, plan.machines) = (Plot::Storm, Duration::from_secs(8), 3);
        (plan.blows, plan.order_every_ms) = (vec![ClockJump], None);
        (plan.store, plan.database, plan.skew) = Default::default();
        (plan.dabblers, plan.producers, plan.tailers, plan.streams) = (2, 0, 0, 4);
        (plan.forks_percent, plan.listings_percent, plan.feeds) = (0, 0, 0);
        (plan.retention_percent, plan.pins_percent, plan.occasional_percent) = (0, 0, 0);
        focus(&mut plan);
        plan
    };
    let mut failures = Vec::new();
    let threads = seeds.div_ceil(SEEDS_FOR_A_THREAD) as usize;
    let run = move |seed| run_plan(seed, plan).0;
    run_seeds(0..seeds, threads, run, |seed, verdict| {
        failures
            .extend(verdict.and_then(demand).err().map(|error| format!("seed {seed}: {error}")));
    });
    assert!(failures.is_empty(), "{} seeds failed, first {}", failures.len(), failures[0]);
}

#[test]
fn a_node_that_is_sealed_while_it_joins_does_not_blame_the_store() {
    holds(200, |plan| {
        (plan.blows, plan.blow_every_ms) = (vec![Crash, Pause], 800);
        (plan.storm, plan.machines) = (Duration::from_secs(15), 5);
        (plan.store.slow, plan.config.sweep_every) = (700, Duration::from_millis(100));
    });
}

#[test]
fn a_node_that_cannot_hear_the_database_loses_its_shards() {
    holds(100, |plan| {
        (plan.plot, plan.blows) = (Plot::Handoffs, vec![CutFromDatabase]);
        plan.order_every_ms = Some(50);
    });
}

#[test]
fn runs_that_are_swept_before_their_owner_hears_of_its_compaction_are_no_damage() {
    holds(100, |plan| {
        (plan.database.hangs, plan.store_ms, plan.sql_ms) = (100, 5, 1);
        (plan.dabblers, plan.rest_ms, plan.record_words) = (4, 100, 256);
        let (config, often) = (&mut plan.config, Duration::from_millis(100));
        (config.checkpoint_every, config.sweep_every) = (often, often);
        (config.memory_bytes, config.tuning.compaction_fan_in) = (256 << 10, 2);
    });
}

#[test]
fn readers_that_fill_the_waiting_budget_are_still_answered() {
    holds(100, |plan| {
        (plan.config.memory_bytes, plan.store_ms, plan.record_words) = (256 << 10, 75, 256);
        (plan.machines, plan.streams, plan.dabblers, plan.rest_ms) = (3, 60, 4, 100);
    });
}

#[test]
fn a_lost_listing_after_many_failures_does_not_prolong_an_outage() {
    holds(100, |plan| {
        plan.store = Mishaps { fails_before: 900, hangs: 1000, ..Mishaps::default() };
        plan.machines = 1;
    });
}

#[test]
fn a_restored_command_log_that_grows_back_is_still_refused() {
    holds(900, |plan| {
        (plan.plot, plan.storm) = (Plot::RestoreWhileUp, Duration::from_secs(3));
        (plan.blows, plan.blow_every_ms, plan.machines) = (vec![Pause], 800, 5);
    });
}

#[test]
fn a_restored_database_does_not_make_a_stale_node_refuse_a_feeds_position() {
    holds(100, |plan| {
        (plan.plot, plan.storm) = (Plot::RestoreWhileUp, Duration::from_secs(7));
        (plan.blows, plan.blow_every_ms) = (vec![Pause, CutFromDatabase, Join], 300);
        (plan.machines, plan.feeds) = (2, 3);
    });
}

#[test]
fn a_join_that_the_database_has_forgotten_shares_no_epoch() {
    holds(100, |plan| {
        (plan.plot, plan.storm) = (Plot::RestoreWhileUp, Duration::from_millis(500));
        (plan.database.slow, plan.machines) = (500, 5);
    });
}

#[test]
fn an_overloaded_node_shuts_no_stream_out() {
    holds(100, |plan| {
        (plan.config.memory_bytes, plan.store_ms, plan.record_words) = (256 << 10, 75, 256);
        (plan.machines, plan.storm, plan.streams) = (1, Duration::from_secs(6), 40);
        (plan.dabblers, plan.rest_ms) = (8, 100);
    });
}

#[test]
fn a_tail_does_not_wait_for_the_large_reads_on_its_link() {
    holds(400, |plan| {
        (plan.socket_bytes, plan.network_ms, plan.record_words) = (512, 20, 256);
        (plan.config.memory_bytes, plan.config.tuning.chunk_bytes) = (1 << 30, 4 << 20);
        (plan.machines, plan.streams, plan.dabblers, plan.tailers) = (2, 2, 4, 4);
        (plan.rest_ms, plan.storm) = (100, Duration::from_secs(15));
    });
}

#[test]
fn a_tail_that_is_behind_goes_first_on_an_overloaded_node() {
    holds(400, |plan| {
        (plan.config.memory_bytes, plan.store_ms, plan.record_words) = (256 << 10, 75, 256);
        (plan.machines, plan.storm, plan.streams) = (1, Duration::from_secs(4), 20);
        (plan.dabblers, plan.producers, plan.tailers, plan.rest_ms) = (6, 3, 4, 100);
    });
}

#[test]
fn nobody_waits_for_a_command_that_a_restore_has_undone() {
    holds(300, |plan| {
        (plan.plot, plan.storm) = (Plot::RestoreWhileUp, Duration::from_millis(500));
        (plan.database.slow, plan.database.fails_before, plan.machines) = (300, 200, 1);
    });
}

#[test]
fn a_node_that_is_cut_from_its_peers_takes_none_of_them_with_it() {
    let one_cut = |plan: &mut Plan| {
        (plan.plot, plan.blows, plan.machines) = (Plot::Handoffs, vec![CutFromPeers], 5);
        (plan.storm, plan.tailers, plan.streams) = (Duration::from_secs(3), 4, 20);
    };
    holds_with(200, one_cut, |Tally { faults, events, .. }| {
        let (cuts, seals) = (faults.get(&CutFromPeers), events.get(&Event::SealedIsolated));
        if seals <= cuts { Ok(()) } else { Err(format!("{seals:?} seals for {cuts:?} cuts")) }
    });
}

#[test]
fn a_node_that_is_cut_from_a_flaky_store_is_still_sealed_in_time() {
    holds(200, |plan| {
        (plan.plot, plan.blows, plan.machines) = (Plot::Handoffs, vec![CutFromStore], 3);
        (plan.store.fails_before, plan.store_ms, plan.streams) = (300, 75, 10);
        (plan.config.tuning.window, plan.config.tuning.carry_bytes) = (32, 2 << 20);
    });
}

#[test]
fn a_cluster_that_is_often_silent_loses_no_record_to_a_copy_of_its_database() {
    holds(100, |plan| {
        (plan.plot, plan.blows, plan.blow_every_ms) = (Plot::Rival, vec![Pause], 3000);
        (plan.machines, plan.storm) = (1, Duration::from_secs(20));
        plan.config.checkpoint_every = Duration::from_secs(4);
    });
}

#[test]
fn an_idle_shard_with_forks_rests_long_enough_to_be_verified() {
    holds(20, |plan| {
        plan.forks_percent = 80;
        plan.retention_percent = 20;
        plan.streams = 28;
        plan.dabblers = 5;
        plan.rest_ms = 100;
        plan.record_words = 256;
        plan.storm = Duration::from_secs(25);
        plan.store_ms = 75;
        plan.config.stream_object_bytes = 0;
        plan.config.reclaim_within = Duration::from_millis(300);
        plan.config.tuning.sizes.object_bytes = 256;
    });
}

#[test]
fn clocks_that_are_a_day_wrong_expire_nothing_early() {
    holds(60, |plan| {
        (plan.blows, plan.blow_every_ms) = (vec![ClockJump, Crash, FrozenPause], 800);
        (plan.skew, plan.retention_percent, plan.streams) = (Duration::from_secs(86_400), 50, 20);
    });
}

fn jump_a_day_under_retentions(plan: &mut Plan, wrong_clocks: WrongClocks) {
    (plan.blows, plan.blow_every_ms) = (vec![ClockJump, Crash, FrozenPause], 800);
    (plan.skew, plan.wrong_clocks) = (Duration::from_secs(86_400), wrong_clocks);
    (plan.retention_percent, plan.streams) = (50, 20);
}

#[test]
fn a_database_whose_clock_jumps_by_a_day_expires_nothing_early_or_late() {
    holds(40, |plan| jump_a_day_under_retentions(plan, WrongClocks::Database));
}

#[test]
fn a_store_whose_clock_jumps_by_a_day_expires_nothing_early_or_late() {
    holds(40, |plan| jump_a_day_under_retentions(plan, WrongClocks::Store));
}

#[test]
fn a_database_that_has_forgotten_a_seal_confirms_no_read() {
    holds(200, |plan| {
        (plan.plot, plan.storm) = (Plot::RestoreWhileUp, Duration::from_secs(12));
        (plan.blows, plan.blow_every_ms) = (vec![Pause, CutFromDatabase, CutFromPeers], 800);
        (plan.dabblers, plan.rest_ms) = (4, 100);
    });
}
