//! Measures how busy this node is and how late its machine wakes it, and carries out its [relief](freshet_core::cluster::relief).

use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::relief::{Relief, Standing};
use freshet_core::cluster::waiver::WEIGHT_PARTS;
use freshet_core::cluster::wake_delay::WakeDelayMeter;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{BUSY_AVERAGE_WINDOW, BUSY_SAMPLE_INTERVAL};

use super::failure_detector::FailureDetector;
use super::heartbeater::{Heartbeater, Strain};

pub(super) struct Reliever {
    pub context: Arc<NodeContext>,
    pub own: NodeEpoch,
    pub heartbeater: Arc<Heartbeater>,
    pub failure_detector: Arc<FailureDetector>,
}

impl Reliever {
    pub async fn run_forever(self) -> ! {
        let host = &self.context.host;
        let mut relief = Relief::default();
        let (mut sampled_at, mut worked) = (host.now(), host.busy_time());
        let (mut woken, mut wake_delays) = (host.wake_ups(), WakeDelayMeter::default());
        let (mut busy, mut strain) = (0.0, Strain::default());
        loop {
            host.sleep(BUSY_SAMPLE_INTERVAL).await;
            let (now, busy_time) = (host.now(), host.busy_time());
            let elapsed = now - std::mem::replace(&mut sampled_at, now);
            let work = busy_time.saturating_sub(std::mem::replace(&mut worked, busy_time));
            let weight = elapsed.div_duration_f64(BUSY_AVERAGE_WINDOW).min(1.0);
            busy += (work.div_duration_f64(elapsed) - busy) * weight;
            strain.busy_percent = (busy * 100.0).min(100.0) as u8;
            let earlier = std::mem::replace(&mut woken, host.wake_ups());
            if let Some(delay) = woken.mean_delay_since(earlier) {
                // A pause of the process counts as one sample, however long it was.
                strain.wake_delay = wake_delays.add(BUSY_SAMPLE_INTERVAL, delay);
            }
            strain.waived_parts = self.relieve(&mut relief, strain);
            self.heartbeater.set_strain(strain);
        }
    }

    /// Returns how many parts of its weight the node waives from now on.
    fn relieve(&self, relief: &mut Relief, strain: Strain) -> u8 {
        let Strain { busy_percent, wake_delay, waived_parts: waived_before } = strain;
        let NodeContext { host, admission, .. } = &*self.context;
        let has_others_clients =
            self.context.expected_nodes.lock().has_others_clients(host.now().0);
        if has_others_clients && relief.must_shed_clients(host.now().0, busy_percent) {
            tracing::warn!("full with the clients of nodes that are back: closing all connections");
            admission.hang_ups.notify_one();
        }
        let (map, heartbeats) = (self.context.map(), self.failure_detector.heartbeats());
        let Some(mut standing) = Standing::of(&map, &heartbeats, self.own) else {
            return waived_before;
        };
        // In a large cluster that reading may be many seconds old.
        standing.busy_percent = standing.busy_percent.min(busy_percent);
        if relief.must_dismiss_clients(host.now().0, standing) {
            tracing::info!(
                ?standing,
                ?wake_delay,
                "much busier than its peers, or later: asking some clients to reconnect"
            );
            admission.dismissals.notify_one();
        }
        let waived = relief.waive(host.now().0, standing);
        let weight = format_args!("{}/{WEIGHT_PARTS}", WEIGHT_PARTS - waived);
        if waived > waived_before {
            tracing::warn!(%weight, ?standing, ?wake_delay, "much busier than its peers, or later: giving up shards");
        } else if waived < waived_before {
            tracing::info!(%weight, "taking back some weight");
        }
        waived
    }
}
