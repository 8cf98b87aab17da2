//! Finds the rate of appends that takes a given part of the nodes' CPU, on this machine and now.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::trial::Trial;
use crate::procfs;

/// An append costs less CPU the more of them there are, since more share each wake-up and each
/// write. The rate is about this power of the CPU that it takes.
const ECONOMY_OF_SCALE: f64 = 1.4;
/// One step changes the rate by at most this factor, lest a bad measurement overload the nodes.
const LARGEST_STEP: f64 = 2.0;
/// On a slow machine, a node's fixed costs alone can be more than is asked for.
const LOWEST_RATE: f64 = 300.0;
/// Nodes that acknowledge less than this part of the rate have fallen behind.
const KEEPING_UP: f64 = 0.8;
/// A fine step spans one of every node's checkpoints.
const FINE_STEP: Duration = Duration::from_secs(5);
const MOST_FINE_STEPS: usize = 4;
const CLOSE_ENOUGH: f64 = 0.05;

/// The rate that takes the part `wanted` of the nodes' CPU, as a multiple of one that takes `used`.
pub fn rate_factor(used: f64, wanted: f64) -> f64 {
    (wanted / used).powf(ECONOMY_OF_SCALE)
}

impl Trial {
    /// Adjusts the load until the nodes use the part `cpu` of their cores, on average.
    ///
    /// The small size shares its machine with other tests, so it takes two thirds of that, and at
    /// most twice the rate that it began with.
    pub async fn calibrate(&mut self, cpu: f64) -> Result<()> {
        self.phase("calibration").await;
        let cpu = self.size.pick(cpu * 2.0 / 3.0, cpu);
        self.wanted_cpu = Some(cpu);
        let highest_rate = self.size.pick(2.0 * self.load.rate(), f64::MAX);
        for seconds in [1, 1, self.size.pick(1, 2)] {
            self.adjust_rate(cpu, Duration::from_secs(seconds), highest_rate).await?;
        }
        for step in 1..=self.size.pick(0, MOST_FINE_STEPS) {
            let used = self.adjust_rate(cpu, FINE_STEP, highest_rate).await?;
            if step > 1 && (used - cpu).abs() <= CLOSE_ENOUGH {
                break;
            }
        }
        Ok(())
    }

    /// Measures the nodes' CPU for a time, moves the rate towards `cpu`, and returns the measurement.
    async fn adjust_rate(&self, cpu: f64, time: Duration, highest_rate: f64) -> Result<f64> {
        let (rate, before) = (self.load.rate(), self.load.acknowledged());
        let used = self.cpu_during(time).await?;
        let acknowledged = (self.load.acknowledged() - before) as f64 / time.as_secs_f64();
        // Nodes that other programs keep from their cores use little CPU too, and need no more load.
        let largest_step = if acknowledged < KEEPING_UP * rate { 1.0 } else { LARGEST_STEP };
        let step = rate_factor(used, cpu).clamp(1.0 / LARGEST_STEP, largest_step);
        self.load.set_rate((rate * step).min(highest_rate).max(LOWEST_RATE));
        Ok(used)
    }

    /// Lets the load run, and returns the part of their CPU that the nodes used meanwhile.
    pub async fn cpu_during(&self, time: Duration) -> Result<f64> {
        let pids = Vec::from_iter(self.serving().nodes.iter().map(|node| node.pid));
        let (before, began) = (procfs::cpu_time(&pids)?, Instant::now());
        self.run_for(time).await?;
        let cores = (procfs::cpu_time(&pids)? - before).div_duration_f64(began.elapsed());
        Ok(cores / pids.len() as f64 / self.cores_per_node)
    }
}
