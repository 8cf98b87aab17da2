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

impl Trial {
    /// Adjusts the load until the nodes use the part `cpu` of their cores, on average.
    ///
    /// The small size takes two thirds of that, since it shares its machine with other tests.
    pub async fn calibrate(&mut self, cpu: f64) -> Result<()> {
        self.phase("calibration").await;
        let cpu = self.size.pick(cpu * 2.0 / 3.0, cpu);
        self.wanted_cpu = Some(cpu);
        // The last steps each span one of every node's checkpoints.
        for &seconds in self.size.pick(&[1, 1, 1][..], &[1, 1, 2, 5, 5]) {
            let used = self.cpu_during(Duration::from_secs(seconds)).await?;
            let step = (cpu / used).powf(ECONOMY_OF_SCALE).clamp(1.0 / LARGEST_STEP, LARGEST_STEP);
            self.load.set_rate((self.load.rate() * step).max(LOWEST_RATE));
        }
        Ok(())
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
