//! `freshet-lab bench`: puts a cluster under a checked load, and reports latency and cost.

mod aged;
mod bare_server;
mod batched;
mod cpu;
mod delivered;
mod fanout;
mod feed;
mod figures;
mod large;
mod live_views;
mod measure;
mod options;
mod output;
mod peer_meter;
mod report;
mod scale;
mod storage;
mod store_meter;
mod target;
mod target_load;

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::{Args, Subcommand};
use freshet_load::Workload;

use self::cpu::CpuOptions;
use self::fanout::CrowdOptions;
use self::figures::{Figures, print_figures, publish_figures};
use self::large::LargeOptions;
use self::options::LoadOptions;
use self::output::Output;
use self::report::Report;
use self::scale::ScaleOptions;
pub(crate) use self::storage::{Shelf, write};
use self::storage::{
    bulk, cold, feed_resume, first_screen, idle, producers, replay, soak, sweep, views, warm_replay,
};
pub(crate) use self::store_meter::StoreMeter;
use self::target::{Target, TargetOptions};
use self::target_load::TargetLoadOptions;

/// Each benchmark checks every answer, and fails on a wrong one.
#[derive(Debug, Subcommand)]
pub enum Bench {
    /// Single appends to long-lived streams, with tailers
    Steady(Setup),
    /// Streams that are created, tailed, written in bursts, closed and replayed
    Conversations(Setup),
    /// Nothing but new streams, at --rate a second
    Creates(Setup),
    /// The steady load, with and without a crowd of readers on one more stream
    Fanout {
        #[command(flatten)]
        setup: Setup,
        #[command(flatten)]
        crowd: CrowdOptions,
    },
    /// CPU per append at the owner and when relayed, against a bare HTTP server
    Cpu(CpuOptions),
    /// Very many light nodes on one database, and the loss of a tenth of them
    Scale(ScaleOptions),
    /// What very many idle streams cost, and how fast a cold one answers
    Idle(idle::IdleOptions),
    /// A long stream read cold, and a stream with very many producers
    Replay(replay::ReplayOptions),
    /// Failovers, and then histories and listings that no node has cached
    Cold(cold::ColdOptions),
    /// A returning user's history or listing, with nothing of it cached
    FirstScreen(first_screen::FirstScreenOptions),
    /// The time and the memory that a sweep takes with millions of manifest rows
    Sweep(sweep::SweepOptions),
    /// Cached streams read again and again, at their owners and relayed
    WarmReplay(warm_replay::WarmReplayOptions),
    /// A stream with millions of producers through a failover, and its neighbours' latency
    Producers(producers::ProducersOptions),
    /// A long run with creates, deletes and expiry, and what the store's bill comes to
    Soak(soak::SoakOptions),
    /// A year of the target's life, reduced, on a simulated clock: what grows, and what it costs
    Aged(aged::AgedOptions),
    /// Months of the same life on real processes, to check that reduction
    AgedCluster(aged::real::AgedClusterOptions),
    /// What storage writes and costs in a month of two billion streams, on a simulated clock
    AgedChats(aged::chat_month::ChatMonthOptions),
    /// How fast one node takes large records, and replays them straight afterwards
    Large(LargeOptions),
    /// What large records do to small appends on their node, and to its failover
    LargeFailover(LargeOptions),
    /// Creates and appends through the batch call, as fast as they are taken
    Bulk {
        /// End with the figures as one line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        load: bulk::BulkOptions,
    },
    /// Records at a fixed rate through the Rust client's producers, and what each costs the nodes
    Batched {
        /// End with the figures as one line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        load: batched::BatchedOptions,
    },
    /// Batch calls with tails, from a generator that is cheap enough to find a node's limit
    Delivered {
        /// End with the figures as one line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        load: delivered::DeliveredOptions,
    },
    /// The load of `batched` with workers that follow all of it in a change feed, against tails
    Feed {
        /// End with the figures as one line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        options: feed::FeedOptions,
    },
    /// A change feed that resumes when few of very many streams have changed
    FeedResume(feed_resume::FeedResumeOptions),
    /// A user's latest chats, the last values of many devices, and a state with snapshots: cold and warm
    Views(views::ViewsOptions),
    /// The load of `batched` beside idle live views, and how soon other views show changes, also through a fault
    LiveViews(live_views::LiveViewOptions),
    /// A part of the target: chats, answers and devices among very many idle streams
    Target {
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        load: TargetLoadOptions,
    },
    /// Reports on `target` from the files that its shares saved
    TargetMerge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// End with the figures as one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Reports on a load from the files that its shares saved
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// The bare HTTP server that `cpu` starts
    #[command(hide = true)]
    BareServer,
}

/// A load, where to send it, and how to report on it.
#[derive(Args, Debug)]
pub struct Setup {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    target: TargetOptions,
    #[command(flatten)]
    load: LoadOptions,
}

impl Bench {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Steady(setup) => setup.run(Workload::Steady).await,
            Self::Conversations(setup) => setup.run(Workload::Conversations).await,
            Self::Creates(setup) => setup.run(Workload::Creates).await,
            Self::Fanout { setup: Setup { output, target, load }, crowd } => {
                target.with(async |target| fanout::run(target, &load, &crowd, &output).await).await
            }
            Self::Cpu(options) => cpu::run(options).await,
            Self::Bulk { json, target, load } => {
                let run = async |target: &Target| {
                    publish_figures(bulk::run(target, &load).await?, json);
                    Ok(())
                };
                target.with(run).await
            }
            Self::Batched { json, target, load } => {
                let run = async |target: &Target| {
                    publish_figures(
                        batched::run(target, batched::Schedule::new(load)).await?.figures(),
                        json,
                    );
                    Ok(())
                };
                target.with(run).await
            }
            Self::Delivered { json, target, load } => {
                let run = async |target: &Target| {
                    publish_figures(delivered::run(target, load).await?, json);
                    Ok(())
                };
                target.with(run).await
            }
            Self::Feed { json, target, options } => {
                let run = async |target: &Target| {
                    publish_figures(feed::run(target, options).await?, json);
                    Ok(())
                };
                target.with(run).await
            }
            Self::FeedResume(options) => feed_resume::run(options).await,
            Self::Views(options) => views::run(options).await,
            Self::LiveViews(options) => live_views::run(options).await,
            Self::Scale(options) => scale::run(options).await,
            Self::Idle(options) => idle::run(options).await,
            Self::Replay(options) => replay::run(options).await,
            Self::Cold(options) => cold::run(options).await,
            Self::FirstScreen(options) => first_screen::run(options).await,
            Self::Sweep(options) => sweep::run(options).await,
            Self::WarmReplay(options) => warm_replay::run(options).await,
            Self::Producers(options) => producers::run(options).await,
            Self::Soak(options) => soak::run(options).await,
            Self::Aged(options) => aged::run(options),
            Self::AgedChats(options) => aged::chat_month::run(options),
            Self::AgedCluster(options) => aged::real::run(options).await,
            Self::Large(options) => large::run_ingest(options).await,
            Self::LargeFailover(options) => large::run_failover(options).await,
            Self::Target { target, load } => target_load::run(target, load).await,
            Self::TargetMerge { files, json } => {
                target_load::report::merge(&files).map(|all| publish_figures(all, json))
            }
            Self::Merge { files, output } => output.publish(&merge(&files)?, Figures::new()),
            Self::BareServer => bare_server::serve().await,
        }
    }
}

impl Setup {
    async fn run(self, workload: Workload) -> anyhow::Result<()> {
        let Self { output, target, load } = self;
        let run = async |target: &Target| {
            let plan = load.plan(workload, target);
            output.publish(&measure::measure(target, plan, load.timing).await?, Figures::new())
        };
        target.with(run).await
    }
}

/// All shares saw the same store, so its figures are taken from one of them.
fn merge(files: &[PathBuf]) -> anyhow::Result<Report> {
    let mut whole = Report::default();
    for file in files {
        let saved = fs::read(file).with_context(|| format!("reading {}", file.display()))?;
        let share: Report = serde_json::from_slice(&saved)?;
        whole.seed = share.seed;
        whole.tally += share.tally;
        whole.peers.merge(share.peers);
        whole.store = whole.store.or(share.store);
    }
    Ok(whole)
}
