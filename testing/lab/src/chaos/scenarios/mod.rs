//! The scenarios, and the cluster that each of them needs.

mod bad_store;
mod burst;
mod database;
mod nodes;
mod overload;
mod random;
mod sealer;
mod upgrade;
mod zone;

use std::path::Path;

use anyhow::Result;
use freshet_fake_s3::LogStores;
use freshet_harness::{ClusterOptions, programs};

use super::clients::Mix;
use super::trial::Trial;
use super::{Report, Size};

#[derive(Clone, Copy, Debug, clap::Subcommand)]
pub enum Scenario {
    /// kill -9 of the node with the most streams.
    Kill,
    /// That node pauses and resumes, and then pauses until its log has been collected.
    Zombie,
    /// A recovering node is killed or paused at each step, and one pauses inside a SQL call.
    SealerDies,
    /// Half of the nodes are killed at once, and then all of them.
    MassFailure,
    /// A third of the nodes die with one of three log buckets, which later comes back empty.
    ZoneLoss,
    /// Each node in turn gets SIGTERM and is started again. No client may see an error.
    RollingRestart,
    /// The same, to the next release, back, and forward again, which is then finalised. No wait may pass 2 s.
    RollingUpgrade,
    /// Each of two releases recovers the other's killed node. After the upgrade the older one is refused.
    MixedReleases,
    /// From the last release's own executable to this one, back, and forward again, with kills while they are mixed.
    LastRelease,
    /// All of a node's streams change epoch at once, and then commands pour into the log.
    EpochBurst,
    /// A node is cut from its peers, from SQL and from the store, both ways and one way.
    Partition,
    /// PostgreSQL is killed for a while. Service goes on, and nobody is sealed.
    SqlOutage,
    /// An older or an empty database is refused, and destroys nothing.
    SqlStale,
    /// The database is lost under load, and `freshet rebuild` makes another while the old nodes run.
    SqlLost,
    /// The store fails, throttles, hangs, vanishes, tears, flips bits and loses objects.
    BadStore,
    /// Five times what a node can take, and readers that never read.
    Overload,
    /// A seeded mix of faults, some of them at once.
    Random(random::Random),
}

impl Scenario {
    pub fn all() -> [Self; 17] {
        use Scenario::*;
        [
            Kill,
            Zombie,
            SealerDies,
            MassFailure,
            ZoneLoss,
            RollingRestart,
            RollingUpgrade,
            MixedReleases,
            LastRelease,
            EpochBurst,
            Partition,
            SqlOutage,
            SqlStale,
            SqlLost,
            BadStore,
            Overload,
            Random(Default::default()),
        ]
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Zombie => "zombie",
            Self::SealerDies => "sealer-dies",
            Self::MassFailure => "mass-failure",
            Self::ZoneLoss => "zone-loss",
            Self::RollingRestart => "rolling-restart",
            Self::RollingUpgrade => "rolling-upgrade",
            Self::MixedReleases => "mixed-releases",
            Self::LastRelease => "last-release",
            Self::EpochBurst => "epoch-burst",
            Self::Partition => "partition",
            Self::SqlOutage => "sql-outage",
            Self::SqlStale => "sql-stale",
            Self::SqlLost => "sql-lost",
            Self::BadStore => "bad-store",
            Self::Overload => "overload",
            Self::Random(_) => "random",
        }
    }

    /// Fails only if the scenario could not be set up. What it found is in the report.
    pub async fn run(
        self,
        size: Size,
        mut log_stores: LogStores,
        min_writers: usize,
        logs: Option<&Path>,
    ) -> Result<Report> {
        if let Self::ZoneLoss = self {
            log_stores.log_stores = 3;
        }
        let options = ClusterOptions {
            nodes: match self {
                Self::ZoneLoss => 6,
                // With three, each is a writer.
                Self::RollingUpgrade | Self::MixedReleases | Self::LastRelease => 3,
                _ => 4,
            },
            min_writers: Some(min_writers),
            server: matches!(self, Self::LastRelease).then(programs::last_release).transpose()?,
            log_stores,
            node_flags: self.node_flags(size).split(' ').map(str::to_owned).collect(),
            cuttable: matches!(
                self,
                Self::SealerDies | Self::Partition | Self::SqlLost | Self::Random(_)
            ),
            log_dir: logs.map(|dir| dir.join(self.name())),
            ..ClusterOptions::default()
        };
        let mut mix = Mix::of(size);
        if let Self::Kill | Self::Zombie | Self::Partition | Self::RollingRestart | Self::SqlLost =
            self
        {
            mix.cold_streams = size.pick(mix.cold_streams, 500_000 * options.nodes as u64);
        }
        let mut trial = Trial::start(options, size, mix).await?;
        let outcome = self.play(&mut trial, mix).await;
        trial.finish(self.name(), outcome).await
    }

    fn node_flags(self, size: Size) -> String {
        match self {
            Self::Overload => format!("--threads 2 --memory {}MiB", overload::MEMORY_MIB),
            _ => size.pick("--threads 2 --memory 1GiB", "--threads 4 --memory 4GiB").to_owned(),
        }
    }

    async fn play(self, trial: &mut Trial, mix: Mix) -> Result<()> {
        if !matches!(self, Self::EpochBurst) {
            trial.be_quiet().await;
        }
        if let Self::Kill | Self::Zombie = self {
            let streams = trial.largest_owner().await?.1 * mix.cold_streams as f64;
            trial.story.figures.insert("streams_on_the_victim", streams.round());
        }
        match self {
            Self::Kill => nodes::kill(trial).await,
            Self::Zombie => nodes::zombie(trial).await,
            Self::SealerDies => sealer::dies(trial).await,
            Self::MassFailure => nodes::mass_failure(trial).await,
            Self::ZoneLoss => zone::lose(trial).await,
            Self::RollingRestart => nodes::rolling_restart(trial).await,
            Self::RollingUpgrade => upgrade::roll(trial).await,
            Self::MixedReleases => upgrade::kill(trial).await,
            Self::LastRelease => upgrade::from_last_release(trial).await,
            Self::EpochBurst => burst::epoch_burst(trial).await,
            Self::Partition => nodes::partition(trial).await,
            Self::SqlOutage => database::outage(trial).await,
            Self::SqlStale => database::stale(trial).await,
            Self::SqlLost => database::lost(trial).await,
            Self::BadStore => bad_store::play(trial).await,
            Self::Overload => overload::play(trial).await,
            Self::Random(random) => random.play(trial).await,
        }
    }
}
