//! The real node on a simulated clock, network, store and database.
//!
//! A seed decides everything: the cluster's settings, what clients do, which faults strike and
//! when, and the order in which tasks run. So a failure can be replayed, with logging, at will.

mod calm;
mod clients;
mod cluster;
mod demands;
mod disaster;
mod nemesis;
mod operator;
mod plan;
#[cfg(test)]
mod regressions;
mod scenario;
mod tally;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc;
use std::thread;

use parking_lot::Mutex;

pub use tally::{Fault, Tally};

use crate::plan::Plan;
use crate::world::executor::{self, Process};

/// What a seed reached, or what went wrong in it.
pub type Verdict = Result<Tally, String>;

pub fn run_seed(seed: u64) -> Verdict {
    run_plan(seed, Plan::draw)
}

fn run_plan(seed: u64, plan: impl FnOnce() -> Plan + Send + 'static) -> Verdict {
    // A fresh thread has a fresh executor and dice, and no other seed's traces in any library.
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(move || {
        world::dice::seed(seed);
        executor::run(scenario::play(plan()))
    });
    thread.expect("a thread starts").join().unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        Err(format!("panic: {}", text.or(panic.downcast_ref().cloned()).unwrap_or_default()))
    })
}

/// Reports the verdicts in the order of their seeds, however many run at once.
pub fn run_seeds(seeds: Range<u64>, threads: usize, mut report: impl FnMut(u64, Verdict)) {
    let (mut next, seeds) = (seeds.start, &Mutex::new(seeds));
    let (done, verdicts) = mpsc::sync_channel(threads);
    thread::scope(|scope| {
        for done in vec![done; threads] {
            let seeds = std::iter::from_fn(|| seeds.lock().next());
            scope.spawn(move || seeds.map(|s| (s, run_seed(s))).try_for_each(|v| done.send(v)));
        }
        let mut early = BTreeMap::new();
        for (seed, verdict) in verdicts {
            early.insert(seed, verdict);
            while let Some(verdict) = early.remove(&next) {
                report(next, verdict);
                next += 1;
            }
        }
    });
}

/// The simulated time and the running process, for a line of the log.
pub fn stamp() -> String {
    format!("{:10.6} {:6}", executor::now().as_secs_f64(), Process::current_name())
}
