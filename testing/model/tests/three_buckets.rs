//! A log in three buckets loses nothing in any interleaving, and needs each of its safeguards.

use std::collections::BTreeSet;

use freshet_model::{CookieCheck, NOTHING_BEYOND_THE_END, ThreeBuckets};
use stateright::{Checker, HasDiscoveries, Model};

const SOUND: ThreeBuckets = ThreeBuckets::SOUND;

/// Prints a counterexample, for `--nocapture`.
fn loses_a_batch(design: ThreeBuckets) {
    let found = HasDiscoveries::AnyOf(BTreeSet::from([NOTHING_BEYOND_THE_END]));
    let checker = design.checker().finish_when(found).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(NOTHING_BEYOND_THE_END).into_actions());
}

#[test]
fn the_design_holds_whenever_a_bucket_is_emptied() {
    let checker = SOUND.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn one_copy_is_not_enough() {
    loses_a_batch(ThreeBuckets { copies: 1, ..SOUND });
}

#[test]
fn one_fenced_bucket_is_not_enough() {
    loses_a_batch(ThreeBuckets { fenced_buckets: 1, ..SOUND });
}

#[test]
fn copies_of_a_batch_in_different_objects_are_not_enough() {
    loses_a_batch(ThreeBuckets { counts_by_object: false, ..SOUND });
}

#[test]
fn a_recovery_must_take_a_single_copy() {
    loses_a_batch(ThreeBuckets { recovers_single_copies: false, ..SOUND });
}

#[test]
fn a_recovery_must_not_count_the_silence_of_an_emptied_bucket() {
    loses_a_batch(ThreeBuckets { recovery_checks_cookie: false, ..SOUND });
}

#[test]
fn a_writer_must_look_for_the_cookie_after_each_write() {
    for writer_checks_cookie in [CookieCheck::Never, CookieCheck::Before] {
        loses_a_batch(ThreeBuckets { writer_checks_cookie, ..SOUND });
    }
}
