//! Finds the rate of appends that takes a given part of the nodes' CPU, on this machine and now.

use std::time::Duration;

use anyhow::Result;

use super::rate::rate_factor;
use super::trial::Trial;

/// One step changes the rate by at most this factor, lest a bad measurement overload the nodes.
const LARGEST_STEP: f64 = 2.0;
/// On a slow machine, a node's fixed costs alone can be more than is asked for.
const LOWEST_RATE: f64 = 300.0;
/// Nodes that acknowledge less than this part of the rate have fallen behind.
const KEEPING_UP: f64 = 0.8;
/// The full size begins at this part of its plan's rate. Nodes that begin overloaded have a backlog
/// to work off, which would pass for the cost of the rates that follow.
const FIRST_RATE: f64 = 0.25;
/// The first steps aim at this part of the wanted CPU, since they are too short to be exact.
const COARSE_AIM: f64 = 0.8;
/// A fine step spans one of every node's checkpoints.
const FINE_STEP: Duration = Duration::from_secs(5);
/// Compactions come in waves, which move the CPU of one step by up to ten points. So the rate
/// follows the mean of this many steps, which span a wave.
const STEPS_AVERAGED: usize = 4;
const MOST_FINE_STEPS: usize = 10;
/// Calibration ends when that mean is this near to the wanted part of the CPU.
const CLOSE_ENOUGH: f64 = 0.03;

/// How the nodes fared at one rate.
struct Sample {
    rate: f64,
    cpu: f64,
    is_keeping_up: bool,
}

impl Sample {
    fn mean(samples: &[Self]) -> Self {
        let mean =
            |of: fn(&Self) -> f64| samples.iter().map(of).sum::<f64>() / samples.len() as f64;
        let is_keeping_up = samples.iter().all(|it| it.is_keeping_up);
        Self { rate: mean(|it| it.rate), cpu: mean(|it| it.cpu), is_keeping_up }
    }

    /// The rate to try next, in search of one that takes the part `cpu` of the nodes' CPU.
    fn rate_for(&self, cpu: f64) -> f64 {
        // Nodes that other programs keep from their cores use little CPU too, and need no more load.
        let largest_step = if self.is_keeping_up { LARGEST_STEP } else { 1.0 };
        let step = rate_factor(self.cpu, cpu).clamp(1.0 / LARGEST_STEP, largest_step);
        (self.rate * step).max(LOWEST_RATE)
    }
}

/// Raises the load until the nodes use the part `cpu` of their cores, on average.
///
/// The small size shares its machine with other tests, so it takes two thirds of that, roughly,
/// and at most twice the rate that it began with.
pub async fn calibrate(trial: &mut Trial, cpu: f64) -> Result<()> {
    let cpu = trial.size.pick(cpu * 2.0 / 3.0, cpu);
    trial.wanted_cpu = Some(cpu);
    let highest_rate = trial.size.pick(2.0 * trial.load.rate(), f64::MAX);
    trial.load.set_rate(trial.load.rate() * trial.size.pick(1.0, FIRST_RATE));
    trial.phase("calibration").await;
    for _ in 0..3 {
        let sample = sample_for(trial, trial.size.seconds(1, 2)).await?;
        let aim = cpu * trial.size.pick(1.0, COARSE_AIM);
        trial.load.set_rate(sample.rate_for(aim).min(highest_rate));
    }
    let mut samples = Vec::new();
    for _ in 0..trial.size.pick(0, MOST_FINE_STEPS) {
        samples.push(sample_for(trial, FINE_STEP).await?);
        let latest = &samples[samples.len().saturating_sub(STEPS_AVERAGED)..];
        let mean = Sample::mean(latest);
        trial.load.set_rate(mean.rate_for(cpu));
        if latest.len() == STEPS_AVERAGED && (mean.cpu - cpu).abs() <= CLOSE_ENOUGH {
            break;
        }
    }
    Ok(())
}

async fn sample_for(trial: &Trial, time: Duration) -> Result<Sample> {
    let (rate, before) = (trial.load.rate(), trial.load.acknowledged());
    let cpu = trial.cpu_during(time).await?;
    let acknowledged = (trial.load.acknowledged() - before) as f64 / time.as_secs_f64();
    eprintln!("  {rate:.0} appends/s take {:.0}% of the CPU", cpu * 100.0);
    Ok(Sample { rate, cpu, is_keeping_up: acknowledged >= KEEPING_UP * rate })
}
