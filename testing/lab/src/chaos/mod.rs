//! `freshet-lab chaos`: real faults, done to real processes under load, with every answer checked.
//!
//! A scenario hurts the cluster of a `trial`, which keeps the `story` of that. The `clients` keep
//! the history, and the `judge` makes a `report` of the two. The scenarios at `peak` load have a
//! harness of their own.

mod clients;
mod judge;
mod peak;
mod report;
mod scenarios;
mod size;
mod story;
mod trial;
mod waits;
mod watch;

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use freshet_fake_s3::LogStores;
use freshet_harness::FEWEST_WRITERS;
use serde::Serialize;

pub use self::peak::{
    FailureVariant, Flood, ManyNodesVariant, PeakOptions, PeakReport, PeakScenario,
    ShortStoreVariant,
};
pub use self::report::{Phase, Report};
pub use self::scenarios::Scenario;
pub use self::size::Size;

#[derive(Debug, Args)]
pub struct Chaos {
    #[command(subcommand)]
    what: What,
    #[arg(long, global = true, value_enum, default_value_t = Size::Full)]
    size: Size,
    /// Print each report as one line of JSON.
    #[arg(long, global = true)]
    json: bool,
    /// Keep each scenario's logs under this directory [default: only after a failure].
    #[arg(long, global = true, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// Keep the write-ahead log in this many fast buckets, and not in the main store.
    #[arg(long, global = true, value_name = "N", default_value = "0", value_parser = LogStores::count_parser())]
    log_stores: usize,
    /// The nodes' --min-writers. With 1, a fault hits the only writer. Scenarios at peak load take it after `--`.
    #[arg(long, global = true, value_name = "N", default_value_t = FEWEST_WRITERS)]
    min_writers: usize,
}

#[derive(Debug, Subcommand)]
enum What {
    #[command(flatten)]
    One(Scenario),
    #[command(flatten)]
    Peak(PeakScenario),
    /// Every scenario, one after another.
    All,
    /// Only the clients and the checks, against a cluster that is hurt from outside.
    Watch(watch::Watch),
}

impl Chaos {
    pub async fn run(self) -> Result<()> {
        let Self { what, size, json, logs, log_stores, min_writers } = self;
        let log_stores = LogStores { log_stores, ..LogStores::default() };
        let logs = logs.as_deref();
        let mut verdicts = Verdicts { json, failed: Vec::new() };
        let (scenarios, peak_scenarios) = match what {
            What::One(scenario) => (vec![scenario], Vec::new()),
            What::Peak(scenario) => (Vec::new(), vec![scenario]),
            What::All => (Scenario::all().to_vec(), PeakScenario::all()),
            What::Watch(watch) => {
                let report = watch.run(size).await?;
                verdicts.tell(&report, &report.scenario, report.has_passed())?;
                (Vec::new(), Vec::new())
            }
        };
        for scenario in scenarios {
            let report = scenario.run(size, log_stores, min_writers, logs).await?;
            verdicts.tell(&report, &report.scenario, report.has_passed())?;
        }
        for mut scenario in peak_scenarios {
            scenario.options_mut().log_stores = log_stores;
            let tell =
                |report: PeakReport| verdicts.tell(&report, &report.scenario, report.has_passed());
            scenario.run(size, logs, tell).await?;
        }
        ensure!(verdicts.failed.is_empty(), "failed: {}", verdicts.failed.join(", "));
        Ok(())
    }
}

/// Prints reports, and remembers which scenarios have failed.
struct Verdicts {
    json: bool,
    failed: Vec<String>,
}

impl Verdicts {
    fn tell(
        &mut self,
        report: &(impl Serialize + Display),
        name: &str,
        has_passed: bool,
    ) -> Result<()> {
        let text = if self.json { serde_json::to_string(report)? } else { report.to_string() };
        println!("{text}");
        self.failed.extend((!has_passed).then(|| name.to_owned()));
        Ok(())
    }
}
