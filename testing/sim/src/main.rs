//! `freshet-sim`: runs seeds, and says which failed and which rare paths were reached.

mod replay;

use std::fmt;
use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use freshet_sim::{Suite, Tally, run_seeds};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real nodes on a simulated clock, network, store and database, under faults.
#[derive(Parser)]
#[command(arg_required_else_help = true)]
struct Arguments {
    /// Run this many seeds, and fail if any breaks a promise or some rare path is never reached.
    #[arg(long, value_name = "N", required_unless_present = "seed")]
    seeds: Option<u64>,
    /// The first of those seeds.
    #[arg(long, value_name = "S", default_value_t = 0)]
    from: u64,
    /// Run one seed. Set RUST_LOG, say to `debug`, to see what its nodes and clients do.
    #[arg(long, value_name = "S", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Which series of seeds to run.
    #[arg(long, value_enum, default_value_t)]
    suite: Suite,
    /// Keep every WAL in this many log buckets [default: each seed of `faults` chooses; 0 for others]
    #[arg(long, value_name = "N", conflicts_with = "repeat")]
    #[arg(value_parser = PossibleValuesParser::new(["0", "1", "3"]).try_map(|it| it.parse::<usize>()))]
    log_stores: Option<usize>,
    /// Also replay each seed twice in other processes, and fail if any of the three runs differs.
    #[arg(long, conflicts_with = "seed")]
    repeat: bool,
    /// Print the digest of each seed's trace. A change that keeps them all has changed no behaviour.
    #[arg(long, conflicts_with = "repeat")]
    digests: bool,
    /// How many seeds run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { seeds, from, seed, suite, log_stores, repeat, digests, threads } =
        Arguments::parse();
    if seed.is_some() {
        let stamp: fn(&mut Writer) -> fmt::Result = |out| out.write_str(&freshet_sim::stamp());
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
        log.with_ansi(false).with_timer(stamp).init();
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (first, count) = (seed.unwrap_or(from), seeds.unwrap_or(1));
    let (mut total, mut failures) = (Tally::default(), 0);
    let run = |seed| {
        if repeat {
            return replay::run_and_replay(suite, seed);
        }
        let (verdict, digest) = suite.trace(seed, log_stores);
        if digests {
            println!("digest of seed {seed}: {digest}");
        }
        verdict
    };
    run_seeds(first..first + count, threads, run, |seed, verdict| {
        match verdict {
            Ok(tally) => total.add(&tally),
            Err(failure) => {
                failures += 1;
                println!("seed {seed}: {failure}");
            }
        }
        if (seed + 1 - first).is_multiple_of(1000) {
            eprintln!("{} of {count} seeds done, {failures} failed", seed + 1 - first);
        }
    });
    println!("{total}\n{failures} of {count} seeds failed");
    let is_exhaustive = seed.is_none() && log_stores.is_none() && matches!(suite, Suite::Faults);
    let unreached = if is_exhaustive { total.never_reached() } else { Vec::new() };
    unreached.iter().for_each(|name| println!("never reached: {name}"));
    let mean_load = if seed.is_none() { total.check_mean_load() } else { Ok(()) };
    let is_cheap = mean_load.inspect_err(|error| println!("{error}")).is_ok();
    let has_passed = failures == 0 && unreached.is_empty() && is_cheap;
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
