//! The design keeps its promises in every interleaving, and needs each of its safeguards to do so.

use std::collections::BTreeSet;
use std::thread::available_parallelism;

use freshet_model::{
    Design, FENCES_STAY_HIGHEST, NO_FALSE_DAMAGE, NOTHING_BEYOND_THE_END, NOTHING_LOST,
};
use stateright::{Checker, HasDiscoveries, Model};

fn holds(design: Design) {
    let threads = available_parallelism().map_or(1, usize::from).min(4);
    let checker = design.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Prints a counterexample, for `--nocapture`.
fn breaks(promise: &'static str, design: Design) {
    let found = HasDiscoveries::AnyOf(BTreeSet::from([promise]));
    let checker = design.checker().finish_when(found).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(promise).into_actions());
}

fn sound() -> Design {
    Design::sound(3, 2)
}

#[test]
fn the_design_holds_for_four_batches_in_a_window_of_two() {
    holds(Design::sound(4, 2));
}

#[test]
fn the_design_holds_for_three_batches_in_a_window_of_three() {
    holds(Design::sound(3, 3));
}

#[test]
fn a_writer_without_a_window_writes_past_the_fences() {
    breaks(NOTHING_BEYOND_THE_END, Design { window: 3, ..sound() });
}

#[test]
fn any_fewer_fences_than_the_window_let_a_carried_batch_past() {
    for fences in [1, 2] {
        breaks(NOTHING_BEYOND_THE_END, Design { fences, ..Design::sound(3, 3) });
    }
}

#[test]
fn a_writer_that_does_not_read_back_acknowledges_what_is_not_there() {
    breaks(NOTHING_LOST, Design { reads_back: false, ..sound() });
    breaks(NOTHING_BEYOND_THE_END, Design { reads_back: false, ..sound() });
}

#[test]
fn collecting_any_of_the_fences_lets_the_writer_go_on() {
    for kept in [0, 1] {
        breaks(FENCES_STAY_HIGHEST, Design { kept, ..sound() });
        breaks(NOTHING_BEYOND_THE_END, Design { kept, ..sound() });
    }
}

#[test]
fn a_fence_above_the_window_makes_the_collector_keep_the_wrong_slots() {
    breaks(NOTHING_BEYOND_THE_END, Design { fences: 3, ..sound() });
}

#[test]
fn trimming_before_the_commit_loses_a_batch() {
    breaks(NOTHING_LOST, Design { commits_before_trimming: false, ..sound() });
}

#[test]
fn a_trim_point_read_before_the_seal_loses_a_batch_or_invents_damage() {
    breaks(NOTHING_LOST, Design { seals_before_reading_trim: false, ..sound() });
    breaks(NO_FALSE_DAMAGE, Design { seals_before_reading_trim: false, ..sound() });
}

#[test]
fn judging_by_a_listing_alone_invents_damage() {
    breaks(NO_FALSE_DAMAGE, Design { looks_again: false, ..sound() });
}

#[test]
fn collecting_before_the_final_commit_loses_a_batch() {
    breaks(NOTHING_LOST, Design { finishes_before_collecting: false, ..sound() });
}
