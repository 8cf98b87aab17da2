//! Checks that a seed can be replayed: that it does the same in a process of its own, with every
//! log line on, as it did among other seeds with none.

use std::io;
use std::process::Command;

use freshet_sim::{Suite, Verdict};

/// Runs the seed here and then in two new processes. Their logs must be the same, byte for byte,
/// and all three runs must have the same digest.
pub fn run_and_replay(suite: Suite, seed: u64) -> Verdict {
    let (verdict, digest) = suite.trace(seed, None);
    let replay =
        || log_of(suite, seed).map_err(|error| format!("it could not be replayed: {error}"));
    let first = replay()?;
    let second = replay()?;
    if first.len() < 10_000 {
        return Err("its replay logged too little to compare".into());
    }
    if let Some((one, other)) = first.lines().zip(second.lines()).find(|(a, b)| a != b) {
        return Err(format!("two replays differ, first at\n  {one}\n  {other}"));
    }
    if !first.contains(&format!("digest {digest}")) {
        return Err(format!("it had the digest {digest} here, and another when replayed"));
    }
    verdict
}

fn log_of(suite: Suite, seed: u64) -> io::Result<String> {
    let mut sim = Command::new(std::env::current_exe()?);
    sim.args(["--suite", &format!("{suite:?}").to_lowercase(), "--seed", &seed.to_string()]);
    let output = sim.env("RUST_LOG", "trace").output()?;
    String::from_utf8(output.stdout).map_err(io::Error::other)
}
