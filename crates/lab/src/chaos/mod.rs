//! `freshet-lab chaos`: real faults, done to real processes under load, with every answer checked.
//!
//! A scenario hurts the cluster of a `trial`, which keeps the `story` of that. The `clients` keep
//! the history, and the `judge` makes a `report` of the two.

mod clients;
mod judge;
mod report;
mod scenarios;
mod story;
mod trial;
mod waits;
mod watch;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, ValueEnum};

use self::clients::Mix;
pub use self::report::{Phase, Report};
pub use self::scenarios::Scenario;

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
}

#[derive(Debug, Subcommand)]
enum What {
    #[command(flatten)]
    One(Scenario),
    /// Every scenario, one after another.
    All,
    /// Only the clients and the checks, against a cluster that is hurt from outside.
    Watch(watch::Watch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Size {
    /// Few streams and short faults, as in the tests.
    Small,
    /// Up to 500,000 streams on a node.
    Full,
}

impl Size {
    fn pick<T>(self, small: T, full: T) -> T {
        if self == Self::Small { small } else { full }
    }

    fn seconds(self, small: u64, full: u64) -> Duration {
        Duration::from_secs(self.pick(small, full))
    }

    fn mix(self) -> Mix {
        Mix {
            cold_streams: self.pick(10_000, 200_000),
            busy_streams: self.pick(100, 2_000),
            requests_per_s: self.pick(150.0, 2_000.0),
            tailers: self.pick(20, 400),
            contested_names: self.pick(4, 24),
            probe_every: Duration::from_millis(self.pick(500, 100)),
        }
    }
}

impl Chaos {
    pub async fn run(self) -> Result<()> {
        let Self { what, size, json, logs } = self;
        let mut failed = Vec::new();
        let mut tell = |report: Report| {
            let text = if json { serde_json::to_string(&report)? } else { report.to_string() };
            println!("{text}");
            failed.extend((!report.has_passed()).then_some(report.scenario));
            anyhow::Ok(())
        };
        match what {
            What::One(scenario) => tell(scenario.run(size, logs.as_deref()).await?)?,
            What::Watch(watch) => tell(watch.run(size).await?)?,
            What::All => {
                for scenario in Scenario::all() {
                    tell(scenario.run(size, logs.as_deref()).await?)?;
                }
            }
        }
        ensure!(failed.is_empty(), "failed: {}", failed.join(", "));
        Ok(())
    }
}
