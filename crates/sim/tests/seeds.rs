//! A fixed set of seeds, and the repeatability that makes a failing one useful.

use std::process::Command;

use freshet_sim::{Tally, run_seeds};

#[test]
fn the_first_seeds_keep_every_promise() {
    let (mut total, mut failures) = (Tally::default(), Vec::new());
    run_seeds(0..500, 8, |seed, verdict| match verdict {
        Ok(tally) => total.add(&tally),
        Err(failure) => failures.push(format!("seed {seed}: {failure}")),
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(total.never_reached(), [""; 0]);
}

#[test]
fn a_seed_gives_the_same_bytes_of_output_every_time() {
    let output = |seed: u64| {
        let mut sim = Command::new(env!("CARGO_BIN_EXE_freshet-sim"));
        sim.args(["--seed", &seed.to_string()]).env("RUST_LOG", "trace").output().unwrap().stdout
    };
    for seed in 0..16 {
        let first = output(seed);
        assert!(first.len() > 10_000, "seed {seed} logged too little to compare");
        assert!(first == output(seed), "seed {seed} did not repeat itself");
    }
}
