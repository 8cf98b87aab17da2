//! The flags of `bench target`, and the traffic that they describe.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use freshet_load::Share;
use freshet_load::target::{LINGER, Population, Rates, Traffic};

use super::site::Site;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Step {
    /// Create the idle streams and the histories
    Seed,
    /// Replace every node, and then measure each kind of cold request alone
    Costs,
    /// Run the whole load
    Load,
}

/// Quantities are for the whole cluster and for all shares together.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Load")]
pub struct TargetLoadOptions {
    /// The part of the target to run. At 1 it has 2 billion streams, 2 million tailers, and 30,000
    /// creates, 30,000 replays and 2 million appends a second
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
    /// What to do, always in this order
    #[arg(long, value_enum, value_delimiter = ',', default_value = "seed,load")]
    pub(super) steps: Vec<Step>,
    /// Idle streams [default: by --scale]
    #[arg(long)]
    streams: Option<u64>,
    /// Those of them that have about 180 messages [default: 1.6 million, by --scale]
    #[arg(long)]
    histories: Option<u64>,
    /// Listings of one user's chats a second [default: 1,000, by --scale]
    #[arg(long)]
    listings: Option<f64>,
    /// Appends to idle devices a second [default: 8,000, by --scale]
    #[arg(long)]
    cold_appends: Option<f64>,
    /// Percentage of the streams that stock clients write and read, by HTTP/2 and SSE at any node
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(..=100))]
    stock_percent: u8,
    /// Percentage of the turns that replay their history
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(..=100))]
    replay_percent: u8,
    /// How long each thread gathers the items of its batch calls. It sends one call to each owner
    #[arg(long, default_value_t = LINGER.into())]
    linger: humantime::Duration,
    /// The TTL of nine answers in ten
    #[arg(long, default_value = "1day", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// The TTL of the others
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    short_ttl: Duration,
    /// Time under load before measuring starts. Replays begin gradually, during three quarters of it
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    pub(super) warm_up: Duration,
    /// Time to measure for
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    pub(super) duration: Duration,
    /// The time that each line of the timeline covers
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub(super) line_every: Duration,
    /// Kill a writer so long after measuring starts, and start it again 10 s later. With --urls, only
    /// say when you will cause a fault
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub(super) kill_after: Option<Duration>,
    /// Requests a second of each kind in the step `costs`
    #[arg(long, default_value_t = 1_000.0)]
    pub(super) cost_rate: f64,
    /// For how long each kind is sent
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub(super) cost_duration: Duration,
    /// Batches of 6,000 creates in flight while seeding
    #[arg(long, default_value_t = 96)]
    pub(super) seeding_batches: usize,
    /// Threads that generate the load
    #[arg(long, default_value_t = 4)]
    pub(super) workers: usize,
    /// Decides the streams' names and contents. Give the same to all steps and shares [default: fresh]
    #[arg(long)]
    seed: Option<u64>,
    /// This machine's part of a load that several generate, as in 0/4; see `bench target-merge`
    #[arg(long, default_value = "0/1")]
    pub(super) share: Share,
    /// Which of several runs on the same streams this is, as in 2/5. Each wakes idle streams of its own
    #[arg(long, default_value = "0/1")]
    round: Share,
    /// Begin the load at this time (as in 2027-01-04T10:30:00Z), so that shares begin together
    #[arg(long, value_parser = humantime::parse_rfc3339)]
    pub(super) begin_at: Option<SystemTime>,
    /// Cores to pin each node to. With 0, nodes are not pinned
    #[arg(long, default_value_t = 0, help_heading = "Cluster", conflicts_with_all = ["urls", "state"])]
    pub(super) cores: usize,
    /// Keep the load's whole histograms in this file, for `bench target-merge`
    #[arg(long, value_name = "FILE")]
    pub(super) save: Option<PathBuf>,
    /// End with the figures as one line of JSON
    #[arg(long)]
    pub(super) json: bool,
}

impl TargetLoadOptions {
    pub(super) fn traffic(&self, site: &Site) -> Result<Traffic> {
        let is_whole = self.steps.contains(&Step::Seed) && self.share == Share::WHOLE;
        ensure!(self.seed.is_some() || is_whole, "give every step and share the same --seed");
        ensure!(
            self.scale > 0.0 && self.cost_rate > 0.0,
            "--scale and --cost-rate must be above 0"
        );
        ensure!(!self.line_every.is_zero(), "--line-every must be above 0");
        ensure!(!self.linger.is_zero(), "--linger must be above 0");
        ensure!(self.seeding_batches > 0, "--seeding-batches must be above 0");
        let scaled = |whole: f64| (whole * self.scale).ceil() as u64;
        let population = Population::new(
            self.seed.unwrap_or_else(rand::random),
            self.streams.unwrap_or(scaled(Traffic::TARGET_STREAMS)),
            self.histories.unwrap_or(scaled(Traffic::TARGET_HISTORIES)),
        )?;
        let rates = Rates::of_target(self.scale);
        Ok(Traffic {
            population,
            rates: Rates {
                listings: self.listings.unwrap_or(rates.listings),
                cold_appends: self.cold_appends.unwrap_or(rates.cold_appends),
                ..rates
            },
            online_devices: scaled(Traffic::TARGET_ONLINE_DEVICES),
            stock_fraction: f64::from(self.stock_percent) / 100.0,
            replay_fraction: f64::from(self.replay_percent) / 100.0,
            ramp: self.warm_up / 4 * 3,
            linger: self.linger.into(),
            ttl: self.ttl,
            short_ttl: self.short_ttl,
            round: self.round,
            histories_have_grown: self.round.index > 0,
            share: self.share,
            workers: self.workers,
            tokens: site.target.tokens.clone(),
        })
    }

    /// The traffic of one step. The costs and the load each count as a round.
    pub(super) fn for_step(&self, step: Step, traffic: &Traffic) -> Traffic {
        let index = 2 * self.round.index + u64::from(step == Step::Load);
        Traffic { round: Share { index, count: 2 * self.round.count }, ..traffic.clone() }
    }
}
