//! The real node on a simulated clock, network, store and database.
//!
//! A seed decides everything: the cluster's settings, what clients do, which faults strike and
//! when, and the order in which tasks run. So a failure can be replayed, with logging, at will.

mod backups;
mod calm;
mod clients;
mod cluster;
mod copies;
mod demands;
mod disaster;
mod nemesis;
mod operator;
mod peak;
mod plan;
#[cfg(test)]
mod regressions;
pub mod sandbox;
mod scenario;
mod tally;
mod world;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use clap::ValueEnum;
use parking_lot::Mutex;

pub use tally::{Fault, Tally};
pub use world::trace::Digest;

use crate::plan::{MassFailure, Trouble};
use crate::plan::{Plan, Plot, WrongClocks};
use crate::world::executor::{self, Process};

/// What a seed reached, or what went wrong in it.
pub type Verdict = Result<Tally, String>;

/// A series of seeds.
#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum Suite {
    /// Faults of every kind, on machines and a store that are infinitely fast.
    #[default]
    Faults,
    /// One spell of trouble at peak load, with finite processors and bandwidth.
    Peak,
    /// The same on 30 machines, which lose a zone or are all restarted.
    Mass,
    /// The same as `faults`, with the database's clock or the store's wrong by up to a day.
    Clocks,
    /// The same as `faults`, with clients that also page, claim, change settings and append with conditions.
    Extensions,
    /// The same as `faults`, with the one writer and the rate of batches that a small load has by default.
    OneWriter,
    /// Storms and handoffs as in `faults`, under live views.
    Views,
}

impl Suite {
    pub fn run(self, seed: u64) -> Verdict {
        self.trace(seed, None).0
    }

    /// Also returns the digest of the run, which is the same whenever the seed is.
    /// With `log_buckets`, every WAL is in that many, whatever the seed would choose.
    pub fn trace(self, seed: u64, log_buckets: Option<usize>) -> (Verdict, Digest) {
        run_plan(seed, move || match log_buckets {
            Some(log_buckets) => Plan { log_buckets, log_buckets_percent: 100, ..self.plan(seed) },
            None => self.plan(seed),
        })
    }

    fn plan(self, seed: u64) -> Plan {
        match self {
            Self::Faults => Plan::draw(),
            Self::Clocks => {
                let wrong_clocks = [WrongClocks::Database, WrongClocks::Store][seed as usize % 2];
                Plan { skew: Duration::from_secs(86_400), wrong_clocks, ..Plan::draw() }
            }
            Self::Extensions => Plan { extensions_percent: 40, ..Plan::draw() },
            Self::OneWriter => {
                let mut plan = Plan::draw();
                plan.config.writer_load = NonZero::new(40_000);
                (plan.config.min_writers, plan.config.log_puts_follow_load) = (1, true);
                plan
            }
            Self::Views => {
                let plan = Plan::draw();
                let plot = if plan.plot == Plot::Handoffs { Plot::Handoffs } else { Plot::Storm };
                Plan { plot, views: 12, ..plan }
            }
            Self::Peak => peak::trouble::plan(Trouble::ALL[seed as usize % Trouble::ALL.len()]),
            Self::Mass => peak::mass::plan(MassFailure::of_seed(seed, peak::mass::MACHINES)),
        }
    }
}

fn run_plan(seed: u64, plan: impl FnOnce() -> Plan + Send + 'static) -> (Verdict, Digest) {
    simulate(seed, || scenario::play(plan()))
}

fn simulate<T: Send + 'static, F: Future<Output = Result<T, String>> + Send + 'static>(
    seed: u64,
    story: impl FnOnce() -> F + Send + 'static,
) -> (Result<T, String>, Digest) {
    // A fresh thread has a fresh executor and dice, and no other seed's traces in any library.
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(move || {
        world::dice::seed(seed);
        let play = AssertUnwindSafe(|| executor::run(story()));
        let verdict = catch_unwind(play).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
            Err(format!("panic: {}", text.or(panic.downcast_ref().cloned()).unwrap_or_default()))
        });
        let digest = world::trace::digest();
        tracing::info!("digest {digest}");
        (verdict, digest)
    });
    thread.expect("a thread starts").join().expect("a seed's panic is caught")
}

/// Calls `run` for each seed, and reports the verdicts in the order of their seeds, however many
/// run at once.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> Verdict + Copy + Send,
    mut report: impl FnMut(u64, Verdict),
) {
    let (mut next, seeds) = (seeds.start, &Mutex::new(seeds));
    let (done, verdicts) = mpsc::sync_channel(threads);
    thread::scope(|scope| {
        for done in vec![done; threads] {
            let seeds = std::iter::from_fn(|| seeds.lock().next());
            scope.spawn(move || seeds.map(|s| (s, run(s))).try_for_each(|v| done.send(v)));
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
