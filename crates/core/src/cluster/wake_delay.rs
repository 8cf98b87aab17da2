//! The measure of how well a machine runs: how late a sleeping thread wakes.
//!
//! A host that withholds its cores delays each of the dozens of wake-ups on an append's way. The node's threads
//! need not look busy for that, and a standby has no appends of its own to time. A sleeper shows the delay on both, and the
//! node's own load adds little to it. `journal/decisions/late-machines.md` has the
//! measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use super::median::median;
use super::{Heartbeats, WakeDelay};
use crate::NodeEpoch;
use crate::timing::{HARMLESS_WAKE_DELAY_US, LASTING_WAKE_DELAY_WINDOW, RECENT_WAKE_DELAY_WINDOW};

/// A machine is late if its delay is so many times another's. Becoming a writer can double a delay.
const LATE_FACTOR: u16 = 3;

/// The delay beyond which a machine is clearly worse than one with `usual_us`.
pub(super) fn limit_us(usual_us: u16) -> u16 {
    usual_us.saturating_mul(LATE_FACTOR).max(HARMLESS_WAKE_DELAY_US)
}

/// Those of the `nodes` whose machines are clearly worse than most. They are fewer than half.
pub fn late_among(
    heartbeats: &Heartbeats,
    nodes: impl IntoIterator<Item = NodeEpoch>,
) -> BTreeSet<NodeEpoch> {
    let delay = |node| Some((node, heartbeats.get(&node)?.report.wake_delay.expected_us()));
    let delays = Vec::from_iter(nodes.into_iter().filter_map(delay));
    let limit = limit_us(median(delays.iter().map(|&(_, us)| us)).unwrap_or(0));
    delays.into_iter().filter(|&(_, us)| us > limit).map(|(node, _)| node).collect()
}

/// Makes a [`WakeDelay`] of a machine's samples.
#[derive(Debug, Default)]
pub struct WakeDelayMeter {
    measured_for: Duration,
    recent_us: f64,
    lasting_us: f64,
}

impl WakeDelayMeter {
    /// Takes in the `mean` delay of the wake-ups in the last `interval`. A young meter gives the mean of all that it has had.
    pub fn add(&mut self, interval: Duration, mean: Duration) -> WakeDelay {
        self.measured_for += interval;
        let average = |average: &mut f64, window: Duration| {
            let weight = interval.div_duration_f64(window.min(self.measured_for)).min(1.0);
            *average += (mean.as_micros() as f64 - *average) * weight;
            *average as u16
        };
        WakeDelay {
            recent_us: average(&mut self.recent_us, RECENT_WAKE_DELAY_WINDOW),
            lasting_us: average(&mut self.lasting_us, LASTING_WAKE_DELAY_WINDOW),
        }
    }
}
