//! Faults drawn by lot. A seed gives the same faults in the same order; their timing is real.

use std::time::Duration;

use anyhow::Result;
use freshet_fake_s3::Conditions;
use freshet_harness::{Direction, Link};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use super::{bad_store, burst, database, nodes, sealer};
use crate::chaos::trial::{Harm, Trial};

type Dice = Xoshiro256PlusPlus;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Random {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// [default: 1m if small, 5m if full]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
}

impl Random {
    pub(super) async fn play(self, trial: &mut Trial) -> Result<()> {
        let end = Instant::now() + self.duration.unwrap_or(trial.size.seconds(60, 300));
        let dice = &mut Dice::seed_from_u64(self.seed);
        while Instant::now() < end {
            let node = trial.cluster.writer_from(dice.random_range(trial.nodes())).await?;
            // From too short to be noticed, to too long to be waited out.
            let time = Duration::from_millis(dice.random_range(15..115_u64).pow(2));
            match dice.random_range(0..20) {
                0..11 => hurt_nodes(trial, dice, time).await?,
                11..13 => nodes::restart(trial, node).await?,
                13..15 => burst::move_everything_off(trial, node).await?,
                15..17 => {
                    let (step, harm) = (any(dice, &sealer::STEPS), any(dice, &STOPS));
                    sealer::interrupt(trial, step, harm).await?;
                }
                17 => database::take_away(trial, time).await?,
                18 => bad_store::take_away(trial, time).await?,
                _ => nodes::kill_all(trial).await?,
            }
        }
        Ok(())
    }
}

const STOPS: [Harm; 2] = [Harm::Kill, Harm::Pause];

/// One node or two, the second while the first is being recovered, and maybe on an ailing store.
/// At least one of them is a writer.
async fn hurt_nodes(trial: &mut Trial, dice: &mut Dice, time: Duration) -> Result<()> {
    if dice.random_bool(0.4) {
        let (name, conditions) = any(dice, &bad_store::ailments(trial.size));
        trial.phase(name);
        trial.store().set_conditions(conditions).await?;
        sleep(Duration::from_secs(2)).await;
    }
    let count = if dice.random_bool(0.3) { 2 } else { 1 };
    let mut victims = trial.nodes().sample(dice, count);
    let writer = trial.cluster.writer_from(victims[0]).await?;
    if !victims.contains(&writer) {
        victims[0] = writer;
    }
    let harms = Vec::from_iter(victims.into_iter().map(|node| (node, any_harm(dice))));
    trial.phase(format!("{harms:?} for {time:.1?}").to_lowercase());
    for (node, harm) in harms {
        trial.hurt(node, harm).await?;
        sleep(time.min(Duration::from_millis(dice.random_range(0..2_500)))).await;
    }
    sleep(time).await;
    trial.store().set_conditions(Conditions::default()).await?;
    nodes::come_back(trial).await
}

fn any_harm(dice: &mut Dice) -> Harm {
    let link = any(dice, &[Link::Peers, Link::Sql, Link::Store]);
    let direction = any(dice, &[Direction::Both, Direction::Inbound, Direction::Outbound]);
    if dice.random() { any(dice, &STOPS) } else { Harm::Cut(link, direction) }
}

fn any<T: Copy>(dice: &mut Dice, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is a choice")
}
