//! A fixed set of seeds, and the repeatability that makes a failing one useful.

use std::process::Command;

use freshet_sim::{Suite, Tally, run_seeds};

/// Returns what the seeds reached.
fn keep_every_promise(suite: Suite, seeds: u64) -> Tally {
    let (mut total, mut failures) = (Tally::default(), Vec::new());
    let run = |seed| suite.run(seed);
    run_seeds(0..seeds, 8, run, |seed, verdict| match verdict {
        Ok(tally) => total.add(&tally),
        Err(failure) => failures.push(format!("seed {seed}: {failure}")),
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    total
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_eq!(keep_every_promise(Suite::Faults, 500).never_reached(), [""; 0]);
}

#[test]
fn pages_claims_conditions_and_changes_of_settings_keep_every_promise() {
    keep_every_promise(Suite::Extensions, 200);
}

#[test]
fn a_cluster_with_one_writer_keeps_every_promise() {
    keep_every_promise(Suite::OneWriter, 150);
}

#[test]
fn no_live_view_misses_a_change_or_stays_stale() {
    keep_every_promise(Suite::Views, 40);
}

#[test]
fn a_cluster_at_peak_load_recovers_from_each_kind_of_trouble() {
    let total = keep_every_promise(Suite::Peak, 7);
    assert_eq!(total.quiet_loads.len(), 7);
    assert_eq!(total.check_mean_load(), Ok(()));
}

#[test]
fn a_seed_gives_the_same_trace_every_time() {
    let mut sim = Command::new(env!("CARGO_BIN_EXE_freshet-sim"));
    // So few seeds miss some rare path, so the exit code says nothing.
    let output = sim.args(["--seeds", "48", "--repeat", "--threads", "8"]).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(report.contains("\n0 of 48 seeds failed"), "{report}");
}
