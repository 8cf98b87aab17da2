//! A fixed set of seeds, and the repeatability that makes a failing one useful.

use std::process::Command;

use freshet_sim::{Tally, run_seed, run_seeds};

#[test]
fn the_first_seeds_keep_every_promise() {
    let (mut total, mut failures) = (Tally::default(), Vec::new());
    run_seeds(0..500, 8, run_seed, |seed, verdict| match verdict {
        Ok(tally) => total.add(&tally),
        Err(failure) => failures.push(format!("seed {seed}: {failure}")),
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(total.never_reached(), [""; 0]);
}

#[test]
fn a_seed_gives_the_same_trace_every_time() {
    let mut sim = Command::new(env!("CARGO_BIN_EXE_freshet-sim"));
    // So few seeds miss some rare path, so the exit code says nothing.
    let output = sim.args(["--seeds", "48", "--repeat", "--threads", "8"]).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(report.contains("\n0 of 48 seeds failed"), "{report}");
}
