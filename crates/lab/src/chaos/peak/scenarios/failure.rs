//! `failure-at-peak`: nodes die, pause and are cut off while the others are busy.

use std::time::Duration;

use anyhow::Result;

use crate::chaos::Size;
use crate::chaos::peak::report::{Limit, PeakReport};
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{Harm, Trial};

/// The longest that a stream may be unavailable while the survivors have room for the load.
const UNAVAILABLE_LIMIT_S: f64 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FailureVariant {
    /// At 65% of the nodes' CPU: a kill and return, a pause and a cut, in turn.
    Busy,
    /// At 50%: a third of the nodes are killed at once, and return.
    ThirdLost,
    /// The faults of `busy` at 85%, where the survivors may have to refuse some appends.
    NearlyFull,
}

impl FailureVariant {
    pub const ALL: [Self; 3] = [Self::Busy, Self::ThirdLost, Self::NearlyFull];

    pub fn name(self) -> &'static str {
        match self {
            Self::Busy => "failure-at-peak-busy",
            Self::ThirdLost => "failure-at-peak-third-lost",
            Self::NearlyFull => "failure-at-peak-nearly-full",
        }
    }

    pub(super) fn nodes(self, size: Size, cores: usize) -> usize {
        let most = size.pick(3, (cores / 2).clamp(3, 6));
        if self == Self::ThirdLost { most - most % 3 } else { most }
    }

    fn cpu(self) -> f64 {
        match self {
            Self::Busy => 0.65,
            Self::ThirdLost => 0.5,
            Self::NearlyFull => 0.85,
        }
    }

    pub(super) async fn run(self, mut stage: Stage) -> Result<PeakReport> {
        stage.cluster.cuttable = self != Self::ThirdLost;
        let mut trial = Trial::start(stage).await?;
        let outcome = self.play(&mut trial).await;
        let judge = async |report: &mut PeakReport| {
            if self != Self::NearlyFull {
                let limit = Limit::AtMost(UNAVAILABLE_LIMIT_S);
                report.target("longest unavailable, s", report.longest_unavailable_s, limit);
            }
            Ok(())
        };
        trial.finish(outcome, judge).await
    }

    async fn play(self, trial: &mut Trial) -> Result<()> {
        trial.calibrate(self.cpu()).await?;
        trial.be_quiet().await?;
        let (size, nodes) = (trial.size, trial.cluster.state().nodes.len());
        if self == Self::ThirdLost {
            let third = Vec::from_iter(0..(nodes / 3).max(1));
            return fail(trial, "kill a third", &third, Harm::Kill, size.seconds(4, 15)).await;
        }
        fail(trial, "kill -9", &[0], Harm::Kill, size.seconds(3, 15)).await?;
        fail(trial, "pause", &[1 % nodes], Harm::Pause, size.seconds(6, 20)).await?;
        fail(trial, "cut", &[2 % nodes], Harm::Cut, size.seconds(6, 15)).await
    }
}

async fn fail(
    trial: &mut Trial,
    name: &str,
    victims: &[usize],
    harm: Harm,
    time: Duration,
) -> Result<()> {
    trial.phase(name).await;
    trial.hurt(victims, harm).await?;
    trial.run_phase_for(time).await?;
    trial.recover(Trial::mend).await
}
