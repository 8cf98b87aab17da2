//! `failure-at-peak`: nodes die, pause and are cut off while the others are busy.

use std::time::Duration;

use anyhow::Result;
use freshet_load::Clients;
use tokio::time::interval;

use crate::chaos::Size;
use crate::chaos::peak::calibration::calibrate;
use crate::chaos::peak::rate::rate_factor;
use crate::chaos::peak::report::{Limit, PeakReport};
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{Harm, Trial};

/// The longest that a stream may be unavailable while the survivors have room for the load.
const UNAVAILABLE_LIMIT_S: f64 = 4.0;
/// Impatient clients alone can keep a nearly full cluster overloaded with their retries. Once their
/// load falls to this part of the nodes' CPU, the overload must at least end by itself in time.
const EASED_CPU: f64 = 0.6;
const EASED_RECOVERY_LIMIT: Duration = Duration::from_secs(30);
/// The phase in which a node has been slow for 30 s, and the most that the p99 may then be over the quiet one.
const STILL_SLOW: &str = "still slow";
const SLOW_P99_RATIO: f64 = 1.5;
/// A slow node is stopped and runs in turn, for this long each.
const SLOW_TIME_SLICE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FailureVariant {
    /// At 65% of the nodes' CPU: a kill and return, a pause and a cut, in turn.
    Busy,
    /// At 50%: the third of the nodes that are in one zone are killed at once, and return.
    ThirdLost,
    /// The faults of `busy` at 85%, where the survivors fall behind.
    NearlyFull,
    /// At 65%: one writer gets only half of its CPU for 50 s.
    SlowNode,
    /// At 65%: one writer is cut from the store alone, and from any log buckets.
    StoreCut,
}

impl FailureVariant {
    pub const ALL: [Self; 5] =
        [Self::Busy, Self::ThirdLost, Self::NearlyFull, Self::SlowNode, Self::StoreCut];

    pub fn name(self) -> &'static str {
        match self {
            Self::Busy => "failure-at-peak-busy",
            Self::ThirdLost => "failure-at-peak-third-lost",
            Self::NearlyFull => "failure-at-peak-nearly-full",
            Self::SlowNode => "failure-at-peak-slow-node",
            Self::StoreCut => "failure-at-peak-store-cut",
        }
    }

    pub(super) fn nodes(self, size: Size, cores: usize) -> usize {
        let most = size.pick(3, (cores / 2).clamp(3, 6));
        if self == Self::ThirdLost { most - most % 3 } else { most }
    }

    fn cpu(self) -> f64 {
        match self {
            Self::Busy | Self::SlowNode | Self::StoreCut => 0.65,
            Self::ThirdLost => 0.5,
            Self::NearlyFull => 0.85,
        }
    }

    pub(super) async fn run(self, mut stage: Stage) -> Result<PeakReport> {
        stage.cluster.cuttable = matches!(self, Self::Busy | Self::NearlyFull | Self::StoreCut);
        stage.load.follows_goaway = self == Self::SlowNode;
        let is_retry_storm = self == Self::NearlyFull && stage.clients == Clients::Impatient;
        let mut trial = Trial::start(stage).await?;
        let outcome = self.play(&mut trial, is_retry_storm).await;
        let judge = async |report: &mut PeakReport| {
            if self == Self::SlowNode {
                let ratio = report.phase(STILL_SLOW).and_then(|phase| phase.p99_over_quiet);
                report.target("p99 after 30 s, over quiet", ratio, Limit::AtMost(SLOW_P99_RATIO));
            } else if matches!(self, Self::Busy | Self::ThirdLost) {
                let limit = Limit::AtMost(UNAVAILABLE_LIMIT_S);
                report.target("longest unavailable, s", report.longest_unavailable_s, limit);
            }
            Ok(())
        };
        trial.finish(outcome, judge).await
    }

    async fn play(self, trial: &mut Trial, is_retry_storm: bool) -> Result<()> {
        calibrate(trial, self.cpu()).await?;
        trial.be_quiet().await?;
        let size = trial.size;
        let faults = match self {
            Self::SlowNode => return slow_down_a_writer(trial).await,
            Self::ThirdLost => vec![("kill a third", Harm::Kill, size.seconds(4, 15))],
            Self::StoreCut => {
                vec![("cut from the store", Harm::CutFromStore, size.seconds(12, 15))]
            }
            Self::Busy | Self::NearlyFull => vec![
                ("kill -9", Harm::Kill, size.seconds(3, 15)),
                ("pause", Harm::Pause, size.seconds(6, 20)),
                ("cut", Harm::Cut, size.seconds(6, 15)),
            ],
        };
        for (turn, (name, harm, time)) in faults.into_iter().enumerate() {
            trial.phase(name).await;
            let victims = match self {
                Self::ThirdLost => trial.cluster.nodes_in_zone(0),
                _ => vec![trial.cluster.writer_from(turn).await?],
            };
            trial.hurt(&victims, harm).await?;
            trial.run_phase_for(time).await?;
            trial.recover(Trial::mend).await?;
        }
        if is_retry_storm {
            let ease = async |trial: &mut Trial| {
                trial.load.set_rate(trial.load.rate() * rate_factor(self.cpu(), EASED_CPU));
                Ok(())
            };
            trial.phase("the load falls to 60%").await;
            trial.recover_within(EASED_RECOVERY_LIMIT, ease).await?;
        }
        Ok(())
    }
}

async fn slow_down_a_writer(trial: &mut Trial) -> Result<()> {
    let (size, victim) = (trial.size, trial.cluster.writer_from(0).await?);
    for (name, time) in [("half of a CPU", size.seconds(3, 30)), (STILL_SLOW, size.seconds(3, 20))]
    {
        trial.phase(name).await;
        let mut slices = interval(SLOW_TIME_SLICE);
        // The last rounds are left out, so that the next phase begins at the very next second.
        for _ in 2..time.div_duration_f64(2 * SLOW_TIME_SLICE) as u32 {
            slices.tick().await;
            trial.cluster.pause(victim)?;
            slices.tick().await;
            trial.cluster.resume(victim)?;
        }
    }
    trial.recover(async |_| Ok(())).await
}
